# A relay took another cluster's data for its own

**How it showed.** Machines were used again under a new cluster's name. The relays kept the old versions for good, and `weightrelay log`
listed them above the head. Found by a tester of the operator's tools.

**Cause.** Stores and workers know their folder by their mark of the log, and a relay keeps none.

**Fix.** A relay writes its cluster's name into its folder, and refuses to start on one that has another's.

**Test.** `test_a_relay_refuses_another_clusters_folder`. The fuzzed routes' list of a node's files has gained this one, for relays.

**Cost.** One small file, `cluster`. A folder of the release before has none, and is taken over by whichever relay starts on it first.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
