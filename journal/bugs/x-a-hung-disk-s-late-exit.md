# A store or relay with a hung disk exited 2 s late

Found by an independent reader of the documents, as D37 and the page on deploying disagreed.

**Cause.** The drain had all of `stop_timeout_s`, and the time for winding up came on top.

**Fix.** Both are within the limit: the drain is cut 2 s before it, and the process ends 1 s before it, whatever its threads do.

**Test.** `test_a_node_whose_disk_hangs_is_gone_by_its_limit`.

**Cost.** A transfer gets 28 s of the default 30.
