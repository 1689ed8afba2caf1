# W33: a replica went back

**Found by** two independent tests, of the record of clients' requests and of the workers.

## After a pin on a later host

**How it showed.** A plain pin on a later host had version 2, and the first host's engine then answered with version 1 for 9 s.

**Cause.** Each host admitted its own pins, so the first host's engine never learned of them ([W4](w4-pin-then-gateway.md)).

**Fix.** The first host admits every pin ([W32](w32-pin-with-a-hash.md)). That also keeps a version that the engine skips from a later host's readers.

**Test.** `test_no_request_goes_back_after_a_pin_on_a_later_host`.

## Since its spares formed a second one

**How it showed.** With a spare for each part, four hosts served as one replica, which answered with version 3 and then with 2.

**Cause.** Every host of part 1 led, and the others followed the one whose name sorted first.

**Fix.** The first host holds a lease that the relays record (`protocol/election.py`). It claims at all of them, reads back, and leads only if there is no rival. A spare of part 1 follows like any other spare.
The holder refuses once its lease has run out, which is before any relay forgets the claim. A new holder serves nothing older than a head that it has read since, because a spare is not waited for and may lag. Nor does one whose lease had run out.

| Other designs, judged on paper | Why not |
|---|---|
| Prefer the first host that has followers, by the workers' reports | Reports are seconds old. Four hosts that start together still form two replicas. |
| A rival counts if any one relay names it | One lying relay could keep every replica of its region from starting. |
| A lease in etcd | Workers have no way to etcd, and each renewal would cross the link. |

**A mistake on the way.** The first listed host was known by the file's pattern, so one whose `--tensors` overrode that never led. An independent test found it. It is now known by its name.

An independent test got two first hosts by restarting one relay while the first was paused. So a relay that has run for less than a lease no longer outweighs another's record.

**Tests.** `test_a_spare_for_each_part_makes_no_second_replica`, and the rules in `tests/protocol/test_replica.py`.

**Cost.** A first host that is killed is replaced at another address after 18 s, where it took about one. Each first host sends each relay one small request a second, and needs a relay to become first. Protocol 3.

## Since one relay's word was enough to succeed a first host

**Found by** reading, and by an independent test of the core, which needed only one spare.

**How it showed.** The first host could not reach one relay, and was paused for 7 s. The spare took the lease at once and served version 2, and the woken host then gave pins on version 1.
A region that was split in two, or whose relays had all restarted, had two first hosts as well.

**Cause.** One relay was enough both to renew the lease and to take it, so the two quorums need not meet.

**Fix.** They are now unequal. One relay still renews. But a host that might have a *predecessor* takes the lease only if all the relays answer, have run for a whole term, and have no claim of that host's.
A predecessor is a host that last reported itself first, or the last that the asker followed, if that fell silent without a goodbye. Relays copy those rows and keep them on disk, and a host names the last that it followed to a relay that has lost them.
A holder whose lease has run out takes it again by the same rule.

**What was left.** Hosts that all *start* in a region that is already split. That has [its own page](w33-a-start-in-a-split-region.md).

**Test.** `test_no_spare_leads_beside_a_first_host_that_it_has_lost_when`.

**Cost.** With both a first host and a relay lost, no other address takes over until that relay is back, or the host is forgotten. Just after a relay's start a takeover waits up to 18 s more. A relay that lies can hold off a takeover, though not a start.
At first any silent host of the first part counted too. An independent test then saw a restarted first host wait for good beside a dead spare and a dead relay. That clause guarded only the start in a split region, and the seconds before a new first host's report, so it was taken out.

**A mistake on the way.** A host went on naming the one that it had succeeded, after the relays had dropped that row, and an independent test saw it wait for good (`test_a_first_host_no_longer_waits_for_the_one_that_it_succeeded`).
