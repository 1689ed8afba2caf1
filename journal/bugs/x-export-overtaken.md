# An export of the head failed if a keyframe released its chain

Found by [the unlanded work](../unlanded.md), whose fix and test these are.

**Cause.** `export` chose its route once, and the stores deleted it while it was being read.

**Fix.** After a failure it reads the log, and starts again if the floor has moved. A version that was asked for by number and is no
longer kept gives the usual refusal.

**Test.** `test_an_export_of_the_head_starts_again_if_a_keyframe_releases_its_chain`. **Cost.** What was written is written again.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
