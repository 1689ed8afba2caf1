# A rotation made a version cross the link again

`rotate trust` during a transfer cost the link up to 1.44 times the delta, with no fault. Found by a tester of the operator's tools.

**Cause.** A subscriber reset its connection at any change under `keys/`, with whatever was on its way.

**Fix.** A connection ends at once only if the other end's authority is no longer trusted. An end that has been given a new certificate
closes it after 3 idle seconds, so that `retire` finds none with the old. One that is never idle until then is still reset.

**Test.** `test_a_rotation_ends_a_connection_only_when_it_is_idle_or_no_longer_trusted`. **Cost.** None.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
