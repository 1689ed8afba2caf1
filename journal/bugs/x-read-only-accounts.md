# A disk that was read-only for a while ruined a store's accounts

**How it showed.** Found by the fault campaign, in its first run with failing writes. Afterwards `status` called the store unreachable for good, as it said that it kept fewer than 0 bytes.
It would also have gone over `disk_limit_bytes`.

**Cause.** Each try at deleting an attempt took its size off the count, whether or not the files went.

**Fix.** Only what is gone is taken off. **Test.** `test_what_could_not_be_deleted_still_counts`. **Cost.** None.

**Trying to break it.** A tester read it and saw no fault.
