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

**Slow pieces with no pause.** An attacker that had all the seeds could also keep its victims busy, which to them looked like a slow NIC. Every rule so far asked whether anything was arriving.
A worker now asks whether it will be in time (`protocol/lateness.py`), which no peer can dress up. For deltas that replaces the reports of dripping.

| Seconds for a delta | Before | Now |
|---|---|---|
| On virtual time, 2 s for each of 32 pieces | 62 | 19 |
| The first 16 are quicker, to stay within the allowance | 38 | 23 |
| 8 real workers that all send at 8 kB/s | 61 to 64 | 22 |

The first version had the relay serve what had been lacking for 2.5 s, while the link was still bringing the rest. In the model of `benchmarks/fanout`, that took an honest delta of 50 s to 67, as it held up the seeding.
So the relay waits until it has all that the worker lacks. And at first a late worker queued six requests at each relay, which made a region with very slow NICs late (28 s became 38). It now asks for one at a time.
Such a region draws more copies than before ([T10](bug-t10-starved-workers.md)). The worker's clock stands still while it is short of CPU, so [such workers](bug-t10-starved-workers.md) draw little more.

A worker whose peers are all the attacker's needs a copy from a relay, like one that reaches no peer. The relays' NICs bound how many of those can be served in time.

**Tests.** `test_one_that_joins_many_times_…` in `tests/protocol/test_tracker.py`, `tests/simulation/test_many_joins.py`, `test_a_worker_is_in_time_though_the_only_seed_…`, and `test_stalls_do_not_cost_…` in `tests/worker/test_peers.py`.

**Cost.** `Stalled` has three more fields, which may be left out. A host with few workers is seeded as often as one with many. In eight simulated regions of 100, part 2 changed little:
a cold one with empty relays took 247 s and not 293, and one whose loops were 600 times slower drew 6.9 copies and not 5.6.
