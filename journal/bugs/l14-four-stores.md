# L14: four or more stores were accepted

**How it showed.** By reading. With four, the two stores that a trainer asks need not include one of the two that saw the last commit, so a log that
had gone back could pass. Found by the review of durability.

**Fix.** `cluster.toml` may list two or three. A majority of more would change every count of copies, and nobody has asked for it.

**Test.** `test_four_stores_are_refused_since_two_pairs_of_them_need_not_overlap`.

**Cost.** A file with more is refused. Take them out one at a time, with `weightrelay wait` between, before an upgrade.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
