# H3: one store's hung disk stopped `export`, a restarted trainer, or `publish`

**How it showed.** With one store's fsyncs hanging, neither `export` nor a restarted trainer had finished after 100 s. With another store
dead as well, `publish` waited for minutes instead of raising. Found by the reviews of durability and of the publisher.

**Cause.** A transfer may take 300 s as long as its node says that it is ready, and a store said so whatever its disk did.

**Fix.** A store watches its reads, its writes and its syncs of folders. It is not ready once one of them has waited `publish_timeout_s`
with no other of its kind ending, so a disk that is slow and moving is not given up. Transfers then end within seconds, as for a frozen
store, and `status` gives the reason.

**What it missed.** A tester hung three files on a store whose other reads went on, so it stayed ready. A reader now also asks another
store for a piece that has taken `publish_timeout_s` (`test_one_file_that_hangs_on_a_ready_store_is_read_from_another`). On a link so slow
that pieces take that long, each may be sent up to three times.

**Test.** `test_a_store_whose_disk_hangs_says_so_and_holds_up_no_export`.

**Cost.** A reader may still wait for up to `publish_timeout_s` from the moment that the disk hung. A store on which a single write takes
longer than that no longer counts.

**Trying to break it.** It held on an idle store. A few hung files still held up `export` while that store's other reads went on
ending.
