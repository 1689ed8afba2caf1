# A buffer's file that is cut short kills its readers (open)

**Found by** a review of the documents.

**How it shows.** Someone with the worker's rights truncates the file, and a reader that touches a page beyond its end gets SIGBUS. The worker gives the file its size back within a second, revokes the pins and repairs it.

**Not fixed.** These were judged on paper:

| Design | Why not |
|---|---|
| Seal the size | Only a memfd can be sealed. It has no name, and doesn't outlast a worker that is killed. |
| Make the file read-only | It doesn't stop root, as which containers often run. |
| Catch SIGBUS in the reader, and map zeros | It needs a native handler in the user's process, where torch and `faulthandler` put their own. |

**Test.** `test_a_reader_outlives_a_file_that_was_cut_short`, expected to fail.
