# H43: a worker exited for a version that was never published, or though its bytes were sound

**Found by** an independent test of the workers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A first attempt that was too large, and was never committed, ended every worker. | Too little room is fatal for a worker with no version, and building ahead let that error through. | Only the build of a committed version raises it. The same goes for reading `--from` ahead. | `test_a_first_version_that_is_too_large_ends_no_worker_until_it_is_committed` |
| `worker --version` exited after one failed repair of deleted files, with the last copy of its version. | After any trouble it asked the relays, which no longer had the version. | It builds from memory unless that has been found rotten. | `test_a_worker_of_one_version_makes_its_files_again_from_memory_once_there_is_room` |

**Cost.** None.
