# W33: hosts that started in a split region formed two replicas

**Found by** reading [the earlier fix](w33-replica-goes-back.md), and shown in simulation.

**How it showed.** With a spare for each part, each side of the split had a first host. A client that reached both could go back.

**Cause.** One relay could give the lease to a host with no known predecessor. Two relays have no majority.

**Fix.** The stores break the tie. A majority of them lend a region's *casting vote* to one relay at a time, for 10 s. A host takes the lease from all the relays, or from the one with the vote.
It renews it in the same way until every relay has it on record, after which the earlier rule for a predecessor protects it.
A relay asks for the vote only while some host misses a relay, and once for all its replicas. So a sound link carries nothing more, which had been the objection to a lease at the stores.
Stores keep votes only in memory. So a relay gives a lease alone only once it has had the vote for 10 s and a term, by when any lease from an earlier holder has ended.

| Other designs, judged on paper | Why not |
|---|---|
| Always need all the relays | No replica could start while one is down. |
| The first relay decides | The same, for half of the failures. |
| Take a refused connection for a dead relay | A firewall refuses too, and a dead machine doesn't. |
| Only a listed first host may start alone | Unlisted replicas have none, and a spare may lead out of its sight. |

**Tests.** `test_hosts_that_start_in_a_split_region_form_one_replica`, `test_a_replica_starts_beside_a_dead_relay_and_then_outlasts_the_other`.

**Cost.** In simulation, a replica that starts beside a dead relay served after 30, 29 and 29 s, where it took 2, 1 and 2. A first host whose lease has run out there waits as long.
Such a start needs two stores. In a split region no replica can start on the side that lacks the vote, and a hostile relay can hold off a start. Replicas that are on record serve on.
Meanwhile the relay sends each store a small request every 2 s.

**A relay that loses its disk during the split** knew of no predecessor, and could give a second lease if it won the vote. So [the stores' copy of the relays' rows](k33-silent-workers-forgotten.md) now has replicas' hosts too (`test_a_relay_that_restarts_in_a_split_remembers_the_first_host`).

**The same, before any relay had told the stores.** The first host took itself to be on record, and renewed at one relay alone, though that record could still be lost.
Now a relay tells a host that it is on record only once two of the three stores have that row, so that any two which a relay recalls from include one. Until then the host needs all the relays or the vote, and so gives way when the other side wins that.
A relay also recalls once it has the vote, even if its disk takes no row. No message has changed.
The tests are `test_no_second_replica_forms_though_the_stores_never_heard_of_the_first`, which was expected to fail, `test_a_first_host_is_backed_up_once_…` and `test_a_relay_that_can_save_nothing_…`. It was shown and checked in simulation only.

Making every renewal need the vote would have closed it too. But then a split, or one hostile relay, would stop running replicas that have no spare at all.

**Its cost.** In simulation a first host was on record after 18.0, 18.25 and 18.0 s, both before and after, since it waits for a term anyway. By reading, one that a relay can't save or back up stays dependent on the vote while a relay is out of reach.
