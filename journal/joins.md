# What a join and a restart cost

## The problem

A worker with nothing projected to 100 s from its relays at 140 GB, and to 140 s from one peer, where 90 are promised. A restart of 3.3 s at 20 GB, one version behind, had been scaled to 23 s, against a goal of 15.

All figures are from `python -m benchmarks.starts --threads 16`, on an idle VM of 32 cores with AVX2 only, over TLS on loopback, with the nodes' disks in memory.
They run from the start of the process, three times each, and every byte was compared. Each size had a VM of its own, and the variants ran one after the other, not alternately.

## A join

**The roofline.** A NIC of 25 Gbit/s needs 0.22 s for each GB of weights. The worker uses 2.5 core-seconds for each, which is 0.16 s on 16 threads. So the aim of 1.3 times the slower is 0.28 s.
But one connection carries about 1 GB/s here, which is 0.67 s for each GB of weights, and the worker's event loop alone takes 0.22.

| Change, by itself | Source | Size | Before | After |
|---|---|---|---|---|
| A peer codes pieces ahead of their turn | one peer | 8 GB | 13.1\*, 11.9, 12.1 s | 12.9\*, 8.3, 7.8 s |
| A relay reads them ahead | two relays | 8 GB | 6.3\*, 6.8, 6.3 s | 7.6\*, 5.7, 5.5 s |
| 128 MiB of a connection's pieces are checked at once, not 32 | one peer | 4 GB | 6.6\*, 4.6, 4.7 s | 4.6, 4.0, 4.1 s |
| | two peers | 4 GB | 5.2\*, 4.2, 4.2 s | 3.9, 4.1, 4.1 s |
| | two relays | 4 GB | 5.3\*, 3.8, 3.8 s | 3.6, 3.3, 3.4 s |
| Also a queue of requests three times as long (dropped) | one peer | 4 GB | 4.6, 4.0, 4.1 s | 5.6, 5.8, 5.9 s |
| | two relays | 4 GB | 3.6, 3.3, 3.4 s | 3.8, 3.8, 3.4 s |

\* These used about twice the processor time, most likely on memory that the VM had never touched.

The first row was a bug. The code was there, but the one line that called it had been deleted with an unrelated fix, and no test noticed. `transfer/read_ahead.py` now serves peers and relays, and has a test.
It holds up to 8 pieces in memory on each. The third change may hold 96 MiB more for each connection in a region, if the receiver is slow to check.

**The aim is missed.** At 8 GB, before the third change, a GB took 0.61 s from two relays and 0.90 s from one peer, once the worker listened. That is 2.2 and 3.2 times the aim, and projects to 86 and 127 s.
At 4 GB the third change took 15% off both, which would give about 75 and 110 s. One connection alone needs 94 s on this processor, so [T11](bugs/t11-full-size.md) stays open.
Two peers were hardly quicker than one, which [the last section](#what-an-independent-try-found) explains. The next things to try are a second connection to a lone peer, and less work on the loop for each span.

## The engine starts meanwhile

vLLM starts on dummy weights, and needs only the layout and the small files. So a worker with such an engine takes the files' spans first, and hands them over once their hashes match.
The load finds that server, or replaces it if the version has changed since. On a real vLLM with a tiny model, the server that was started so took the load, and its tokens were those of transformers.
We have not timed the gain, which is at most the shorter of the join and the start.

It does not help yet where the first server must be another one: with a LoRA adapter, across hosts, or while the self-check is due, as it is on a host with an empty disk. SGLang has no early start.

## A restart

| Part | 4 GB | 8 GB | At 140 GB |
|---|---|---|---|
| Python's imports, until it listens | 0.72 to 0.96 s | 0.67 to 0.86 s | fixed |
| Hashing the old buffer | 0.15 to 0.17 s | 0.26 to 0.32 s | 5.5 s |
| The rest: its turn for a read of the head, and the last pass | 0.17 to 0.47 s | 0.12 to 0.26 s | 2.1 s, if 0.12 s is the pass |
| In all | 1.20 to 1.35 s | 1.12 to 1.29 s | **8.5 s** |

So the earlier projections were too high, as they scaled the fixed parts too. A new worker waits up to 2 s for its relay's next read of the head, which at 140 GB is over before the hashing is.
The largest part that grows is the hashing, at 26 GB/s, and the bare kernel [does 29](start-from-what-you-have.md#what-it-gives).
A version that was missed adds what any version costs, less the last pass: 11 s on this processor, by the earlier projection. **That case would take 19 s, and still misses the goal.** We did not time it again.

We built the removal of the last pass, for a buffer that has just been hashed and needed no write. At 8 GB a restart then took 1.09 to 1.15 s. But the promise is that every byte is read after the commit is known,
and the simulation's ledger objected to a swap without that pass. It is not worth 2 s of 8.5, so it is kept only as `benchmarks/alternatives/restart_without_last_pass.patch`.

## With `--from`

With the first version of 8 GB in memory, ten versions later, a worker served after 4.99, 4.30 and 4.68 s. Of that, 0.7 to 0.8 s were imports, 0.9 to 1.5 s were the first read of the head and
reading and hashing the file, and 2.7 to 2.9 s were fetching and applying the deltas. One version later it took 2.7 to 3.0 s.
The aim is 1.5 times the reading and the deltas, and 3 s. We did not time those two alone, but the aim holds if they need 1.4 s, where the worker took 3.6 to 4.2.

## What an independent try found

[At 12 GB](earlier-figures.md#starts-and-joins-at-12-gb), a restart and `--from` meet their aims, and a join takes 2.5 to 3.4 times its aim. It projects to 88 s from two relays and 125 s from one peer,
so the 75 and 110 s above were too hopeful. Two peers project to 96 s.

**Why two peers give so little.** They share the pieces about evenly, so the scheduler is not at fault. We timed only the filling of a buffer of 4 GB, with the variants in turn, in three rounds. Two runs on memory that the VM had never touched (6.6 s from one peer and 4.2 from two) are not in the table.

| Variant | One peer | Two peers |
|---|---|---|
| As built: a span takes its pages once its piece has come | 3.2 to 3.6 s | 2.8 to 3.6 s |
| All pages are taken first, which needs 0.3 to 0.4 s more | 3.0 to 3.6 s | 2.0 to 2.2 s |
| A span takes its pages before it asks for its piece | 3.2 to 3.9 s | 2.4 to 2.9 s |
| 40 spans at once, not 23 | | 2.7 to 3.2 s |
| The last two together | | 2.4 to 2.8 s |
| No huge pages | | 3.2 to 3.8 s |

One peer gives about 0.8 GB/s whatever the new worker does. With two, taking pages while the pieces arrive costs most of what the second could give: the threads spend 5.2 to 6.3 s in those calls, and only 1 s of it on a processor.
With one peer they spend 1.5 to 1.8 s. They probably wait for each other in the kernel, which we did not trace. The event loop comes next, with 3.6 of the 8.9 s at 12 GB.

Nothing was changed. Taking all pages first gains about a fifth from two peers, but costs a tenth from one, which is the slowest case. Where the NIC is the limit it would add 10 s at 140 GB.
On a busy machine at 1.2 GB, neither a sweep that takes pages beside the fetching nor keeping freed memory showed a gain above the noise.

## Looking for what is serial

We traced each piece of a join of 3 GB. All nodes shared eight cores of a busy Zen 5, so these figures can't be set beside those above, and we project nothing from them.

From one peer, a piece of 11 MB waits 35 ms for its reply, 4 for its checksum, 6 to 9 for its pages, 8 for its decoding and 2 for its report. One arrives every 7.5 ms.
The pump's threads, which take turns on the one connection, use about 5 ms for each at either end. The event loop uses 3 to 4. From two relays a piece arrives every 5 ms, and the loop is busy for over half of that.

These are the seconds from the first request to the swap, with the variants in turn, in three rounds. Each row adds one change to the row before.

| Variant | One peer | Two relays |
|---|---|---|
| A request that finds `ReadAhead` full waits for a place | 2.28\*, 1.61, 1.51 | 1.43\*, 1.15, 1.11 |
| A source may owe 256 MiB, not 64 | 1.60, 1.57, 1.74 | 1.21, 1.14, 1.02 |
| A turn of the pump moves 4 MiB, not 0.5 | 1.76, 1.55, 1.52 | 1.02, 1.10, 1.13 |
| Pages are taken 16 MiB at a time, not 4 | 1.59, 1.71, 1.56 | 0.99, 1.05, 1.13 |
| The heap keeps 512 MiB of freed memory, not 64 | 1.56, 1.57, 1.46 | 1.10, 1.03, 1.09 |

In a later, busier run, the second row took 2.73\*, 1.90 and 1.85 s from one peer. With a pump that reads 32 MiB ahead of the loop, not 4, it took 1.80, 1.81 and 1.84. With that and all the other rows it took 1.74, 1.69 and 1.46.
The first row was not timed by itself against the code as built. With the second, a whole start took 2.53 and 2.61 s, against 3.54\* and 2.66.

**Nothing was kept,** since no change by itself gained more than the noise. Together they may give a tenth, where one peer needs 28%. The first is `benchmarks/alternatives/read_ahead_queue.patch`.
**The wrong guess** was that the queue of requests is the limit: with a longer one, each piece just waits 60 ms for its reply. So the limit lies between the request and the arrival.
The likeliest is the connection's one thread at a time, but on eight shared cores we could not tell that from the peer's coding. A second connection to a lone source is still the next thing to try.
