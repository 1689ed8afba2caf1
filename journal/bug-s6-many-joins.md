# S6: a worker that joined 40 times stopped its region

**How it showed.** Found by the review of security. No version was served in 90 s.

**Cause.** The tracker dealt seeds, peers and help to connections, and a worker can open any number. By saying that they had stalled, these also
had the relay choke everybody, again and again.

**Fix,** in three parts.

1. The tracker deals among the hosts that connections come from. A tester showed that this does nothing against an attacker with 40 addresses, or with that of its victims.
2. A worker that stalls three times for the same item, which the relay holds, is unchoked beside the quota. Nothing that another says can delay or undo that.
   A bootstrapping worker needs seven stalls. A few are drawn sooner by lot, and feed the rest.
3. A stall replaces one of a worker's peers, so the attacker soon had every place, and each victim needed a copy from a relay. A worker now keeps two picks that have really delivered.

We did not have workers vouch for each other, since an attacker's names would vouch for each other too.

| 25 victims and 200 joins at each relay, on virtual time; one run each | Worst lag, from one address; from many | Copies of a delta from both relays |
|---|---|---|
| Part 1 alone | 41; 32 s, and a new worker had not joined after 60 s | up to 26 |
| With part 2 | 21; 16 s | up to 26 |
| With part 3 | 11; 11 s | about 2, and at most 7 |

**What is left.** A worker can still load a relay, as the threat model says. One that fills a relay's NIC with downloads slows what the relay sends to others.

**Trying to break it.** More seeds showed that the wait began anew for each version that a worker came to need. One new worker had not joined after 60 s, and old ones took 26.
The wait now lasts for as long as the stalls do, and 12 seeds gave 9 to 16 s. On real processes, a tester's attack from 40 addresses was served in 15 s, and an honest cold start was unchanged.

A tester then had the attacker pass on one true piece every 3 s, so that nobody stalled: a delta took 107 s. One name was enough against a worker that had been paused. A worker that is mostly idle
now tells its relays every 5 s what no peer has, though it hasn't stalled. That counts only towards a rescue (`test_a_peer_that_drips_pieces_…`: 15 s, and 92 before).

Honest workers with slow NICs or a slow link were not late, and drew at most 2.2 copies from a relay.

A review found that a relay unpacked the bitmap of every waiting connection, of up to 64 kB, for each piece that arrived. It now does so once
(`test_a_waiting_worker_s_bitmap_…`).

**Still open.** An attacker that has all the seeds, and sends each piece slowly but without a pause, keeps its victims busy. To them that looks like a slow NIC, and a delta took 62 s
(`test_a_worker_is_in_time_though_the_only_seed_…`). Reporting every delta that is awaited for 10 s should cure it, so we tried that rule on honest regions of 100, in a copy of the model in `benchmarks/fanout`, with two seeds.
Dense deltas cost at most 0.2 copies more. But for workers whose loops were 300 times slower it took a relay from 3.3 copies to 4.0, and at 400 times from 9.3 to 11.4. We left it out.

**Tests.** `test_one_that_joins_many_times_…` in `tests/protocol/test_tracker.py`, `tests/simulation/test_many_joins.py`, and `test_stalls_do_not_cost_…` in `tests/worker/test_peers.py`.

**Cost.** `Stalled` has two more fields, which may be left out. A host with few workers is seeded as often as one with many. In eight simulated regions of 100, part 2 changed little:
a cold one with empty relays took 247 s and not 293, and one whose loops were 600 times slower drew 6.9 copies and not 5.6.
