# A full store deleted a set-aside file that it couldn't rewrite (L28)

Found by reading the journal, and shown by the test.

**Cause.** If writing over the file failed, it was deleted to make room, though the good copy might find none.

**Fix.** It is read once more, and deleted only if it can be read and is wrong.

**Tests.** `tests/storage/test_mending.py`: `test_a_file_that_can_be_neither_read_nor_rewritten_stays`.

**Cost.** Such a file keeps its room until it can be read or written, or is deleted by hand.
