# Three leads about the stores

All three were found by reading, and none was run on real processes.

| Lead | Verdict |
|---|---|
| A store that changes between `run` and its own unit leaves its data behind if its mark is damaged. | Real, and fixed. Only the mark said whose folder it was, and now [the file `origin`](x-real-log-erased.md#a-wrong-log-whose-first-commit-is-a-restore) does too. If there is a second candidate, the store can't tell which is the backup, and asks. The test is `test_a_change_of_unit_takes_data_whose_mark_is_damaged`. |
| With a bucket, `wait` and `status` may count copies that are not there. | A store reports what its last listing found, and lists the bucket after each change of the log, or else every 30 s. So a deleted object counts for up to that long. `wait` also asks for every version on two machines' disks, whatever the bucket has, so we found no way for it to pass with too few copies. |
| `RELEASE` is still 0.2.0, though the log's format and the protocol have changed. | True. Nodes go by the protocol's number, so the two builds do refuse each other. But `--version` doesn't tell them apart. It is to be raised with the release, together with the tags in `deploy/`. |
