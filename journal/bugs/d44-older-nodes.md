# D44: older stores acted on a log that they only half understood

**How it showed.** Found by reading. The log's record had gained `pinned` and `given_up`, and kept more keyframes. A store of e7a5425 ignored those, so its next
compaction would release a rollback's chain, or the last 20 versions, and drop both fields.

**Fix.** The record has [a numbered format](../../docs/format.md#the-logs-record). To an older node it reads as another cluster's log, whose name says to upgrade. It is then
unready, and deletes and writes nothing. An older `publish` or `rollback` fails with the same words. The older record is still read.

A record that they can't decode at all would have been simpler. But their advice for that is to delete the log.

**Tests.** `tests/storage/test_log_format.py`. With real nodes of e7a5425, a cluster was upgraded store by store, and every version was exported afterwards.

**Cost.** From the first change that a newer node makes to the log, older stores and trainers stop until they are upgraded. While an older store runs, its refusal can fail a newer `publish` too.
There is no way back but to delete the
log and restore it. An older `restore` reads nothing before it writes. Newer nodes refuse what it leaves, and a newer `restore` then loses nothing.

**Trying to break it.** Nodes of c58c655 read two more fields, so they still advised deleting the log. That is fixed.

**A rolling upgrade stalled at its first `wait`,** as a tester found. Older stores give no second opinion, so the one new store never settled, and once it had changed the log every worker refused.
`wait` now names the stores to upgrade at once, and the procedure says so (`test_a_store_that_older_ones_give_no_second_opinion_has_them_upgraded`). Workers may still refuse until a second store is upgraded.
