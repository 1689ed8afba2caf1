# Workers that accept no inbound connection

## The problem

Many GPU clouds put their hosts behind a NAT. At cd62d906, 32 such workers got each version 16 s after its commit, and `status` said that all was well.
The relays seeded each piece at three workers that could pass it to nobody. All the others waited 5 s for a stall, and the relays' quota then needed two more rounds to grow from 2 to 32.

**The limit** is what the senders' NICs need together. The senders are the two relays and whichever workers can be reached. For 32 workers that is 16 copies' time with none reachable, and 6.4 with three.

## The options

| Question | Chosen | Not chosen |
|---|---|---|
| Who finds out | The worker. Every peer that it picks subscribes back, so 5 s with no subscriber show that it can't be reached. | A relay could dial it. But a firewall may let workers reach each other and keep relays out, and the relays would then serve the whole region. |
| Who feeds it | One reachable worker, which takes only its share of such guests. The relays feed the rest at once. | With the usual four places on each worker, three reachable ones would feed 12 at most, and each relay 10 or more. A fixed larger number suits only one ratio of the two kinds. |
| Whether it sends too | No. It is never a seed, and so has nothing that its feeder lacks. | A second connection with the roles reversed would let it send to reachable workers, but those are a tenth of the receivers. It would also make a worker believe a caller's word for its address. |

The last two rows are by arithmetic, and their alternatives were not built.

## What it gives

In the simulation, 32 real workers and two relays have NICs that carry a delta in 0.5 s, as 25 Gbit/s do 1.6 GB. Times run from the first piece that a relay sends until every worker serves.

| Reachable workers | The NICs need | Before | With guests | Also with a link that needs 1.3 s, and the relays' exchange first |
|---|---|---|---|---|
| None | 8.0 s | 19.1 s | 8.4 s | 9.5 s |
| Three, and the others refuse connections | 3.2 s | 17.3 s | 3.8 s | 3.8 or 4.1 s |
| Three, and the others drop them silently | 3.2 s | 13.5 s | 3.9 s | 3.8 or 4.1 s |
| The same, 1 s after one of the three has died | 3.9 s | 16.8 s | 4.7 s | 5.1 s |

"Before" is the same code with the worker's finding switched off.

**What the simulation missed.** At first the relays showed each piece to the lone workers at once. With real nodes in namespaces, 32 connections then left each relay's sibling a thirty-third of its NIC.
The relays took each other for slow, and the link carried 1.3 to 1.5 copies. On a starved machine a version took 17.5 and 20.0 s with none reachable, where the NICs need 9.3, and a third took 95 s while etcd stalled.
So lone workers are now shown a version once it is whole at the relay, or after 2 s.

**Real nodes still miss the aim of 1.3.** This is one run of `benchmarks.fleet --profile fleet900 --workers 20 --scenario no-inbound --rest 2`, beside another cluster on 4 cores at a load of about 170. NICs have 5 Mbit/s. Times include the publish and the link, and a version took 3.9 to 4.4 s with every port open.

| Reachable | The NICs need | Time-to-fleet | Copies that the relays served | The link carried |
|---|---|---|---|---|
| Two of 20 | 2.9 s | 6.5, 12.8, 7.5 s | 11.9, 11.0, 10.9 | 1.05 each |
| None | 5.8 s | 16.9, 15.5, 11.0 s | 29.3, 26.5, 21.9 | 1.07, 1.05, 1.32 |

With none reachable the relays served up to 45% more than the 20 copies. The likely cause, which was not traced, is that a reply which waits in a full NIC misses its deadline and is requested from the other relay too.
In the run of 12.8 s one relay had taken itself for slow, and the other served all. Serving only a few lone workers at a time should help with both, and was not built.

## Upload slots

With 32 real workers the relays' NICs were seldom the limit. Every lone worker was shown the version at once, so 32 connections overflowed the NIC's queue of 64 packets.
Whenever that happened in the runs below, up to 44% of a connection's bytes were resent, some connections stayed at a twentieth of the NIC for seconds, and overdue replies were requested from the other relay too.

A relay now shows a new version to three lone workers at a time, as BitTorrent's upload slots do. The worker whose last turn is oldest goes first. When no lone worker is waiting, the guests get turns, which evens out the senders.
This replaces the wait of up to 2 s for the relays' exchange, so the NICs also work while the version crosses.

These runs had 32 real workers on 4 cores of a busy VM, with NICs of 5 Mbit/s. Times are from the call of `publish`, and the first piece reached the region 0.6 to 1.3 s later.

| | None reachable, where the NICs need 9.3 s | Three reachable, where they need 3.7 s |
|---|---|---|
| Before | 18.3, 18.4, 22.2 s | 6.7, 7.9, 13.3 s |
| Three slots, each for 2 s at most, and twice as many turns after each idle 50 ms | 17.2, 18.0, 21.3 s | 6.3, 6.6, 6.9 s |
| A slot more only while the NIC is under 70% of its best half second | 12.7, 19.7 s | |
| **The best is an average, and a lone worker's stall doesn't unchoke it** | **11.3, 11.8 s**, and 9.6 for a smaller delta | **6.4, 6.4, 6.4, 6.5 s** |
| The same with four slots, while the VM's host took a tenth of the NICs' time | 13.0, 13.1 s | 6.0, 6.5, 6.6, 7.1 s |

The first try failed because a turn takes 1.8 s here. Slots expired, the queue overflowed, every turn grew longer, and so more slots expired. The second failed because workers that waited for their turn stalled after 5 s, and were then unchoked in batches of 16.
Such a worker is still rescued after two more stalls, so workers that abuse their turns can't keep it waiting.

In the simulation, over three seeds, a version now takes 1.06 to 1.07 times what the NICs need with none reachable, and 1.10 to 1.15 with three. Over four seeds it took 1.19 to 1.21, and 1.17 to 1.27.

**The real figure with three reachable misses 1.3, and can't reach it.** The relays' own copy, the manifests and the packet headers bring the 3.7 s to 4.15, and the aim of 4.8 s leaves 0.65 s for coding, the link's first piece and the swap.

**Pieces still flow one way on a connection.** With none reachable there is no connection between workers to use. With three, the other 29 could send only to those three, and would have nothing that the three lack.

**What is left.** For its first 5 s a worker is taken to be reachable, so a version of that moment may still stall. No guest is a donor, so a new worker that can reach no peer takes its weights from a relay's keyframe.

## The design as built

A worker finds that out when no peer has subscribed to it for 5 s, and tells its relays. They then seed no piece at it, since it could pass none on.
It becomes the *guest* of a worker that can be reached. Each of those takes only its share of the guests, so that it sends as many copies as a relay does.
Each relay feeds the workers that are left with no peer, three at a time, so that its sibling keeps a fair share of its NIC. It then helps with the guests.

## What the NICs need

These times are computed for a delta of 1.6 GB, two relays, and NICs of 25 Gbit/s:

| Workers | Reachable | Copies that each sender sends | Time on the NICs |
|---|---|---|---|
| 32 | none | 16 | 8 s |
| 32 | 3 | 7 | 4 s |
| 300 | none | 150 | 77 s, which misses the 30 s |
| 300 | 30 | 10 | 5 s |
| 300 | 100 | 3 | 2 s |
