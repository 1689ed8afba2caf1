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

**What is left.** A region that is split in two, with a relay and a whole set of hosts on each side, has two first hosts, until a lease after it has healed. Two relays have no majority.
An independent test got two by restarting one relay while the first host was paused. So a relay that has run for less than a lease no longer outweighs another's record. By reading, restarting all relays then still does it, and so does a relay that the first host could not reach.

**Tests.** `test_a_spare_for_each_part_makes_no_second_replica`, and the rules in `tests/protocol/test_replica.py`.

**Cost.** A first host that is killed is replaced at another address after 18 s, where it took about one. Each first host sends each relay one small request a second, and needs a relay to become first. Protocol 3.
