# A member of etcd whose log file gave EIO never joined again

**How it showed.** An independent test of the operator's tools found it in [L26's fix](l26-old-disk-votes.md).

**Cause.** `run` reads the WAL before it asks the others, and took only wrong bytes for damage. An error ended each try.

**Fix.** A file that can't be read is damaged too, so the member joins anew beside a majority. A lack of permission stays an error, since that disk may be sound.

**Test.** `test_a_file_that_the_disk_cannot_read_is_damage`.

**Cost.** None.
