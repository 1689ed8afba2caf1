# A join as a bulk copy

## The problem

A new worker got 1.0 to 1.4 GB/s on 16 threads, which projects to 88 to 125 s at 140 GB. A NIC of 25 Gbit/s needs 31 s for the coded bytes, and 90 s are promised.
[The earlier page](joins.md) has those runs. A review at cd62d906 then found three limits in a row, on 8 cores of a busy Xeon VM with AVX-512, with TLS on loopback:

- A lone peer spent 1.7 to 2.4 processor seconds for each GB, where coding needs 0.6. It also copied each piece twice into new memory, and hashed it for the piece's checksum.
- One connection carries 12 to 14 Gbit/s at most, because one thread decrypts it at a time.
- The new worker's event loop needed about 0.2 s for each GB, which would stop it near 5 GB/s on any hardware.

**The roofline.** Plain TCP from buffer to buffer, with the hash, costs the new worker 0.5 s/GB. TLS and the pump's copies bring that to about 1.0, and new pages to 1.3.

## The spike

It asked for runs of 16 MiB outside the product, with no failures, no deltas and no last pass. One call of the existing kernel stored, hashed and checked each run.

| 4 cores at each end, unless it says | Connections | GB/s of weights | New worker, s/GB | Source, s/GB |
|---|---|---|---|---|
| The product, from a peer | 1 | 0.7 to 1.2 | 1.8 to 3.5 | 1.7 to 2.4 |
| The product, from two relays | 2 | 1.2 to 1.7 | 1.7 to 2.3 | 0.8 to 1.0 |
| Coded by the peer | 1 | 1.8 to 2.0 | 1.5 | 1.6 to 1.9 |
| The same | 4 | 2.2 to 2.5 | 1.4 | 1.4 to 1.7 |
| Raw | 1 | 1.4 to 1.8 | 1.2 to 1.4 | 0.6 to 0.7 |
| The same | 4 | 2.4 to 2.9 | 1.3 to 1.6 | 0.6 to 0.8 |
| The same on 5 cores, in a tmpfs with `huge=always` | 4 | 3.2 to 3.6 | 1.2 to 1.4 | 0.6 |
| The same on 4 cores, with its pages there already | 4 | 3.4 to 3.9 | 0.9 to 1.1 | 0.7 |
| Coded already, as from a relay; 6 cores | 1 | 1.8 to 1.9 | 1.6 to 1.9 | 0.5 |
| The same | 4 | 3.1 to 3.7 | 1.5 to 1.8 | 0.5 |
| Raw, into memory that the VM's host had taken back | 4 | 1.4 to 1.8 | 2.0 to 2.6 | 0.7 |
| The floor: no TLS, no pump, pages there | 4 | 5.5 to 6.6 | 0.5 | 0.35 |

So raw bytes help the source and not the new worker. At 25 Gbit/s raw needs 47 s, and coded 31.

## What was built

A worker asks a peer for a span on connections that carry nothing else, up to four to each peer. The reply is the span's coded chunks, or a view of the donor's buffer. It has no envelope and no checksum.
The new worker writes it into its buffer with one call of the kernel, and compares the hashes with the manifest's. Peers no longer code snapshot pieces on their subscriptions.

| Decision | What was chosen | What was not, and why |
|---|---|---|
| Who keeps the deadlines | A second table of the scheduler's class, with only donors and spans in it. | A new class would have had to repeat the rules for trickling peers and for a queue in front of a slow NIC. Further subscriptions to one peer would have kept the piece's two copies and its checksum. |
| Coded or raw | The donor codes two spans ahead on each connection, on threads of low priority. A third goes raw only if the connection would otherwise be idle. | A threshold on the rate can't tell a slow NIC from a donor whose coders get no core. A setting would be wrong for some of a mixed fleet. |
| A donor that moves on | The request names the head too, and the donor sends whichever of the two versions it holds. | With refusals alone, donors that patch one buffer in place would all fail at once after each commit, and the new worker would turn to the relays. |
| A wrong span | That donor is not asked for it again. Three in a row leave the donor out for a while. | Hanging up on it, as for a wrong delta, would lose a sound donor for one span that was patched in flight. |
| The donor's own work | While it takes in a version, it sends each host one span at a time. | A full pause would miss the new worker's deadline of 1 s. |

**Wrong guesses.** The first version dropped a late reply after 1 s, and remembered the pace of the last join. In the simulation a worker that had once joined quickly, and now had a slow NIC, took its only donor for a trickler.
It fetched three spans twice in the first eight, and then had old deltas fetched over the link. Late replies are now kept, and each join learns its own pace.

It also passed a copied span on only once the deltas had been applied to it. But an old delta spreads only through the workers that want it, and they want it only once they have the span.
After a long cut, 26 workers so waited for each other until they stalled. A keyframe's span is now cached and offered while it waits.

## What it gives

These figures are from a busy machine: every node shared 4 cores, at a load of 60 to 80 on 32. A worker copied 2.1 GB in 200 spans from one peer, over TLS, and every byte was compared. The two commits ran one after the other, three times each.

| Filling the buffer | Before | The bulk copy |
|---|---|---|
| Seconds | 3.27, 3.31, 3.37 | 2.15, 2.09, 2.14 |
| The new worker's processor seconds | 4.6 to 4.8 | 3.7 to 3.8 |
| Its event loop's, with about 0.05 for the benchmark's polling | 0.67 to 0.68 | 0.45 to 0.47 |
| The donor's processor seconds, over the whole start | 5.7 to 6.0 | 3.7 to 3.9 |
| The new worker's memory beside its buffers | 166 to 180 MB | 209 to 230 MB |

Behind a NIC of 0.7 Gbit/s, a join of 1 GB from two peers took 1.08 times what the coded bytes need, counted from when the worker listened. Packet headers are 0.05 of that. The donors sent 0.67 of the model's size, so nothing went raw or came twice.
Their rollouts took 3.7 ms at the median and 10.5 at the 99th percentile, against 3.5 and 10.8 with no join.

[A later page](join-speed.md) has the runs on an idle machine, and the wave with 300 workers.

**The next limit is the event loop.** The spike's loop took 0.02 s/GB, and the product's still takes 2 ms for each span on this machine, which is 0.13 s/GB with spans of 16 MiB. A profile is flat: choosing the span, its route, five tasks, two hops to a thread, and the scheduler's tables.
One request for a run of several spans would share that cost. It was not built.

Two small changes were tried together and dropped, since the join then took 2.17 to 2.33 s. One compared a span's hashes as bytes, which the profile put at 8% of the loop. The other asked for a span's huge pages in one call in place of four, which by itself takes 1 GB in 0.12 s in place of 0.15.

**Not built.** A store that refills and a worker that fills from its relays still take pieces through the scheduler. The threads that encrypt a donor's spans have the usual priority, so only its coding gives way to rollouts.

## A compaction during a cold start

A cold region whose stores compacted a keyframe meanwhile brought 1.35 to 1.50 copies over its link, and served after 124 to 138 s. Without the compaction it brought 1.05, and served after 96 s.
The review blamed the relays, which requested each new piece from a store and then also got it from each other. But the relays only did what they were asked:
the workers turned to the newest keyframe for every span that they had yet to begin, stalled on it, and so had both keyframes fetched.

Now a new worker keeps to a keyframe that it has seen partly on offer, until all of the next one is on offer. A relay doesn't begin the next one while the older is still crossing for its workers, and then compacts it locally.
In the simulation, where the link needs 81.0 s, the region served after 92.7 s and wasted 10.6 s of the link. It now serves after 83.7 s, and the 1.6 s beyond the pieces include the manifests.

At first any worker kept to any older keyframe on offer. In 2 of 36 schedules, workers that came back from a cut then began on a keyframe that their relays still held, and waited for deltas that the region had skipped.

With real nodes on a very busy machine, the script of the review now counts 1.06 copies. Its region served after 110 s, where the link needs about 93 for those bytes.

## A wave of preemptions

Nothing was built for this but its benchmark, `benchmarks.fleet --profile fleet900 --scenario wave`. It has run once, with only 12 workers, on 4 busy cores. Four workers and a relay were replaced, behind NICs that need 31 s for the coded bytes.
The new workers served after 40 to 43 s, all from peers. The survivors' versions took 3.9 s at the median, against 4.1 before, and 5.7 s at worst. The surviving relay served 10 to 15 deltas' worth at each of five versions, which adds up to about the keyframe that the new relay copies.

## The design as built

A new worker needs the whole model, and a relay can't send that to hundreds. So each worker announces a *snapshot* of the version that it
holds, and the new worker copies that in bulk from several such *donors*. It asks for one *span* at a time, which is a run of chunks of up to 16 MiB.
The copy has connections of its own, up to four to each donor, so that it holds up no delta and can use several cores.

A donor codes spans ahead of their turn, on threads of low priority. A fast copy times coded and raw spans in turn, and asks for raw ones if they are about as quick.
So spans travel coded where the network is the limit, and raw where cores are. While a donor takes in a new version, it sends each host only one span at a time.
It pins nothing, and its buffer may change under a copy. The new worker hashes each span as it stores it, and asks another donor for any that doesn't match the manifest.

The transfer may outlast many versions. So a bootstrapping worker takes each span at the head of that moment, and keeps it up to date
with deltas. It announces each finished span at once, and takes the spans in an order of its own, so workers that start
together feed each other. A span that no peer announces is built from the relays' keyframe and its chain.
A relay that has no room for the keyframe asks the worker which pieces it needs next, up to a quarter of the relay's memory cache, and fetches only those.

It does not move on to a version that is still crossing the link, whether a delta or a keyframe. It first serves the one that it has begun, if that is at most 3 behind.
