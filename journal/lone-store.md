# A lone store signs no read of the head

**Problem.** With two stores down, the third vouched for the log by itself if a majority of etcd's members still answered on its old connections ([last-store](last-store.md)).
Members that were resumed from a snapshot of their memory under 15 s old passed that test, and the store then signed a head that had gone back ([K3](bugs/l26-memory-snapshots.md)).

**How we knew.** That page proves that the store sends and receives the same bytes whether or not a commit was lost, so no test on etcd's answers can close the gap.
We had patched the test four times: for a record that was put back, for a proxy, for a connection that fell silent, and for a member that was long unheard.

| Option | What it costs | Verdict |
|---|---|---|
| Keep the tethers, and list K3 | A stale head, after an operator's forbidden act and two failures. | Rejected. A wrong answer is worse than a refusal. |
| Shorten the 15 s | The snapshot fits between any two questions, and every election would stop the last store. | It closes nothing. |
| With a bucket, let its mark be the second opinion | A listing of the bucket for every read, several a second, and a second rule to prove. It helps only clusters with a bucket, and only while nothing can be published. | Not built. |
| **Require a second store** | Workers refuse within `lease_s` (15 s) once two of three stores are down, or one of two. | Chosen. |

**The rule.** Two stores save each commit before it is confirmed, so one of any two has seen it. A read is signed only once a second store's mark has been checked against it.
The second store needs neither etcd nor a writable disk for that. It only has to answer, and to have caught up since it last lost its disk.

**What it costs.** While two stores are down nothing can be published, so the fleet loses only rollouts on a head that is no longer moving.
There is one exception: if the two stores that run can't reach each other, and the trainer reaches both, versions are published and workers refuse.
A cluster with only two stores now stops serving when either is down, where before it only stopped publishing. `export` works from a lone store as before, with a warning.

**What stayed.** The tethers' connections also showed which member of etcd is slow, and carried the request that makes a slow leader hand over. That part is now `log/slow_members.py`, and it decides nothing about a read.
The process's start time from `/metrics`, the count of writes to the record, and the race between a second store and etcd are gone.

**A wrong guess.** We thought that the store should fail `/readyz` while it is alone. But clients take that as the sign to give up a transfer, and the last store must still give up its weights.
So it stays ready, and `status` shows the risk from its `needs_a_second`.

**Tests.** `test_a_member_that_was_resumed_from_a_recent_snapshot_is_noticed` now runs in the simulation, with real stores, relays and workers. At cd62d906 both workers serve version 8 there, after 9 was published.
Its first draft passed at cd62d906 too. It froze the relays, and so had not kept the commit from everyone who ran on. It now kills them.
Two tests of an unconfirmed head used to kill two stores. They now make those two fail to save their marks, which is the remaining way to have a signed head that is not confirmed.
The campaign's and the audit's checkers count a worker as connected only through a store that reaches a second one, and so they now require the refusal too.
