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

At that stage, honest workers with slow NICs or a slow link were not late, and drew at most 2.2 copies from a relay. The next rule [changed that](#honest-workers-with-slow-nics).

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
Such a region draws more copies than before ([T10](t10-starved-workers.md)). The worker's clock stands still while it is short of CPU, so [such workers](t10-starved-workers.md) draw little more.

A worker whose peers are all the attacker's needs a copy from a relay, like one that reaches no peer. The relays' NICs bound how many of those can be served in time.
**That is still open.** In the model, 100 workers with no usable peer take 39 s over a usual delta, for which the NICs need 25 (`test_workers_are_in_time_though_none_has_an_honest_peer`).
The relays serve most of them only once they are late. With a delta of 5% it is impossible: 100 copies of 1.4 MB need 117 s of two NICs of 625 kB/s. The test once used that delta, and so could never have passed.

**The rule for lateness made this worse at first.** A late worker with no peers still queued six requests at each relay. With 100 of them the end of each queue grew 15 s old, the relay counted as overdue,
and the other was asked too: 1,257 of 3,114 requests. Every late worker now asks for one item at a time (`test_in_a_hurry_a_worker_with_no_peers_…`). That costs a round trip in the region for each item.

| In the model, with two seeds: seconds; copies from the busier relay | Without the rule | With it, at first (one seed) | Now |
|---|---|---|---|
| 100 victims, a delta of 5% | 156 to 166; 61 to 65 | 216; 91 | 135; 54 |
| 100 victims, a usual delta | 48 to 49; 70 to 72 | 47; 75 | 39; 56 |
| 20 victims, 5% | 34 to 48; 12 to 18 | 50; 19 | 33 to 41; 12 to 15 |

**Tests.** `test_one_that_joins_many_times_…` in `tests/protocol/test_tracker.py`, `tests/simulation/test_many_joins.py`, `test_a_worker_is_in_time_though_the_only_seed_…`, and `test_stalls_do_not_cost_…` in `tests/worker/test_peers.py`.

**Cost.** `Stalled` has three more fields, which may be left out. A host with few workers is seeded as often as one with many. In eight simulated regions of 100, part 2 changed little:
a cold one with empty relays took 247 s and not 293, and one whose loops were 600 times slower drew 6.9 copies and not 5.6.

## Honest workers with slow NICs

**How it showed.** Found by a tester of the rule for lateness. Real workers whose own NICs were full were all late, so a relay sent each what it lacked, and none was the earlier for it.
With 12 workers, a delta of 22% and NICs that needed 12 or 18 s were as before the rule. NICs of 24 s drew 3.3 copies there, and 1.9 before.

**Fix.** A late worker leaves a relay alone while its peers, over the last 5 s, have delivered more bytes a second than that relay's last reply did. Only checked pieces count, so an attacker can keep
a victim from a relay only by being the quicker. The relay is tried again as soon as the peers slow down, or after 15 s (`test_in_a_hurry_a_relay_is_left_alone_…`). The 8 real workers that send at 8 kB/s take 20 to 21 s.

| 20 real workers, whose NICs need 24 s for the delta | Copies from the busier relay | Served after |
|---|---|---|
| Before the rule for lateness | 3.0 | 39 s |
| With it, four runs | 4.5 to 7.0 | 42 to 49 s |
| Trying a relay again after 5 s, two runs | 3.1 and 3.7 | 44 to 45 s |
| After 15 s, two runs | 3.0 and 3.3 | 43 s |

**Cost.** A relay that was slow over one piece may go unused for 15 s, if peers keep above that pace. They need only beat each relay, and not both together.

**Trying to break it.** A tester found that a late worker then shunned a relay even for pieces that it was to seed. With one relay dead and the other paused for 1.5 s, a delta of 25 s took 31 to 33.
A relay is now left alone only for what a peer has, and six such deltas took 26 to 29 s (`test_in_a_hurry_a_slow_relay_is_still_asked_…`). The model's copies did not change. The 20 real workers were not measured again.

**Still open (T24).** Each late worker tries each relay, so the copies still grow with the workers. And in the model of `benchmarks/fanout` the fix changes little: with 100 workers and NICs 16 times slower, a relay
sends 10 to 14 copies, and 11 to 15 without it (`test_a_relay_sends_four_copies_at_most_to_workers_whose_nics_are_slow`). [A hard limit](t10-starved-workers.md) shows that 3.5 would have done there, but it makes slower regions late.

With four seeds there, a relay sends 9.6 copies on average without the rule for lateness, and 11.7 with it. The difference is a late worker's last pieces, which it asks a relay for though a peer is sending them.
Leaving those to the peer for 5 s gave 10.1, but a peer that trickles would gain the same 5 s, which is all that the rule has to spare. So the rule stays as it is: without it one attacker makes a delta a minute late,
and the 30 s come before the 4 copies, which were broken there anyway.

**Trying to break it again.** With one relay dead, late workers shunned the other, and deltas of 21% took up to 36 s. That was a regression, and is fixed. A lone worker whose NIC is the bottleneck had dense deltas in a row within 23 s.

A second reader accepted the change of `test_workers_are_in_time_though_none_has_an_honest_peer` to a usual delta: the old one needed 112 s or more of the relays' NICs, and the limit, the victims and the seed are the same.
