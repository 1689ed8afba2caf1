# Stores followed a log that had been published on from an old copy, and deleted their own head

[The chain of hashes](../hash-chain.md) has since replaced this fix, and closed what it left.

**How it showed.** In an independent test of [the fix before](x-restored-from-an-old-copy.md), all servers' data had been copied at version 2, and 3 and 4 were published. After a power cut they started on the copy, and the trainer went on to version 8. Each store was then restarted on its real disk, and replaced its 3 and 4 with the others.

**Cause.** A fork was seen only while both heads had the same number. A later head passed for a future of this one. It must, if this one was never confirmed, and a mark doesn't say whether it was.

**Fix, in part.** The publisher gives the stores its account of a version only once that is confirmed. A store that starts with an account of its head looks that number up in etcd's history, before its mark first moves on. If other weights are there, it refuses the log.
A restore records the head that it went on from, so the real stores accept their own. The history no longer counts skipped numbers among its 10,000, or a restore that skips a million would erase it.

A first try also took another store's mark with the same head as proof, so only the first store that was put right refused.

**Tests.** `tests/store/test_forks.py`. On real processes, with and without a restore on the copy, all three stores kept their versions, and `restore --accept-loss` brought them back.

**Cost.** One read of etcd when a store starts behind the others. Until that succeeds it takes in no later mark.

**Left.** Only the first is shown by a test, `test_a_fork_is_noticed_though_etcd_has_lost_its_history`. The rest are from reading.

| The store still follows if | What is left to try |
|---|---|
| etcd has lost the other branch's history, or has the real one's while another store has the other branch's mark | Follow the manifests back from the later head, as `find_kept` does. |
| it has no account of its head, since the publisher closed first, or power was lost before `history` was on the disk | Save in the mark that the head is confirmed. |
| its `seen` is damaged | Go by the newest account alone. |
| the copy has the same head, and lacks only a later `keep` | Have a restore record the keeps' revision that it knew. |
| a first restore on the copy died after its upload, whose number the second then knew of | Leave a restore's own uploads out of what it knew. |
