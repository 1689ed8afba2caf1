# L31: stores started empty if the unit's instance was not the host's name

**How it showed.** In an independent test of the operator's tools, a change to the unit of `run` left a kept version behind.

**Cause.** The first fix guessed the other unit's folder from the host.

**Fix.** A root of `run` is known by its folder of locks, whatever its name.

**Test.** `test_stores_keep_their_versions_from_one_kind_of_unit_to_the_other`.

**Cost.** None.
