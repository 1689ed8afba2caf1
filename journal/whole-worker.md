# Where a whole worker's time goes

## The problem

On 16 threads of an idle Zen 3, a version of 20 GB took [3.84 s, where the bare kernel took 1.75](worker-passes.md). That is 46%, and the aim is 85%.
A restart one version behind took 6.0 s, and a join 52 s.

We timed every native call of a real worker, and counted the threads that were inside one in each sixteenth of the time. Unless they say otherwise, the figures are from
`python -m benchmarks.worker --size-gb 20 --threads 16,8` on that machine, with that tracing on. A version's is the median of three, and the others are single runs.

## The benchmark was unfair to both sides

| What was wrong | Now |
|---|---|
| A thawed worker asks for nothing for 0.25 s. | The time runs from the thaw of its relay. |
| It was polled every 10 ms, with a TLS handshake each time. | It is polled on one connection. |
| The stores, etcd and the trainer could run on its cores. | They have the other cores. |
| The bare kernel made one call on each thread, so the slowest set its time. | It goes through the model's size in calls of 32 MiB. |
| A virtual machine's host provides each page when it is first used. That took 67 core-seconds for 20 GB, and 3.6 the second time. | A join is timed in both kinds of memory. |

These were not timed one by one, and the transfer began to move whole pieces at the same time. Together they took the worker to 1.81 s and the bare kernel to 1.12 s,
which agrees with the spike's 1.09. That is 62%, and on 8 threads it was 2.76 s against 1.81, or 66%.

## A version: the builder waited for a manifest that it had

These were the busy threads, from the first piece to the swap: 6, 8, **0, 0, 0, 0**, 11, 16, 16, 16, 16, 16, 16, 16, 13, 14. The gap ended when the last piece had come.

If pieces pause, or go on for a second after the commit, a worker stops waiting to [assemble the manifest](seals.md), and fetches it. The builder then asked for it again, and waited
for the assembler again, for up to a second, now with nothing being built. A manifest that has arrived now ends its draft.

We had guessed at the GIL, TLS and the pieces' signatures. Of the worker's 20.0 core-seconds, the loop took 0.4, and checking the pieces 0.15.

A range is now also decoded in shares of at most 64 MiB, so that the threads end closer together. That was not timed by itself.

## A restart: Python worked once for each span

One version behind, the delta was applied in 1,200 calls of 16 MiB. The loop kept only 8 of 16 threads busy, and under a profiler that took 2.6 s. Up to four spans that begin in the same
pieces now make one call, in any chain of deltas. It costs a cancelled build up to four times as much lost work.

Mapping the old buffer took two calls for each 4 MiB. Those used 0.5 s of processor time, and kept the threads for 3.6 to 10 s, most likely in the queue for the GIL. A call now maps 64 MiB.

## A join: one connection carries 0.8 GB/s

A lone worker took 18.5 s from one relay, and 20.9 s from one peer. Its cores would need 3.3 s, and a NIC of 25 Gbit/s 4.3 s. One or two threads were decoding.
We guessed that the source was to blame, since a relay reads, checks and sends each piece in turn. These are single runs at 5 GB, in GB/s of pieces:

| | From a relay | From a peer |
|---|---|---|
| As it is (at 20 GB) | 0.83 | 0.72 |
| Every source reads five pieces ahead, and a snapshot piece is decoded in one call | 0.73 | |
| That, and the worker keeps freed memory, which costs it 215 MB | 0.71 | 0.74 |
| That read-ahead, and CUBIC in place of BBR | | 0.75 |
| All those, and windows that are two to eight times as large | 0.74 | 0.80 |

**None gained anything beyond the noise**, so only the single call was kept, as it spares the loop. With the pump held to one thread, that thread was busy for 3.4 of the 4.2 s, and two thirds
of that was outside the kernel. So a Zen 3 receives and decrypts 1 GB/s on one connection, whatever feeds it. The next limit is the loop, at about 4.5 ms for each piece, or 2.4 GB/s.
To fill 25 Gbit/s, a worker needs four connections and a cheaper loop.

## What the changes give

The run after them had two relays, where the first had one. It was on another Zen 3, whose host kept its cores waiting, and the bare kernel was a quarter slower there.

| 20 GB on 16 threads | Before | After | The aim |
|---|---|---|---|
| A version | 1.81 s (1.77 to 2.06) | 1.91 s (1.89 to 1.96) | |
| The bare kernel | 1.12 s | 1.42 s | |
| Its share | 62% | 75% | 85% |
| A restart | 2.46 s | 2.56 s | 3.9 s |
| The same, one version behind | 5.38 s, under a profiler | 3.26 s | 3.9 s |
| A join, in used memory | 18.5 s, under a profiler | 15.5 s | 5.5 s |

**A version still misses its aim, and scales to 13 s.** Threads still idle while the pieces arrive: 6, 9, 3, 9, 15, 15, 15, 16, 16, 16, 16, 16, 16, 10, 15, 14. That has not been traced.
On 8 threads a restart one version behind took 4.96 s.

**A join scales to about 100 s.** The second relay gave only 1.0 GB/s in all, so one connection's speed is not the only limit. The other has not been found.

## Memory

A worker of `standin` was once measured at 6,090 MB, where 6,080 are promised. We guessed that the heap kept the first keyframe's freed pieces. That did not repeat after the
transfer had stopped copying each piece. In `python -m benchmarks.fleet --versions 6 --regions 1`, three workers peaked at 5,851 to 5,854 MB. Their heaps
reached 270 MB in the keyframe, fell to 60, and settled at 210, of which 118 are the cache of pieces. `malloc_trim` before the second buffer gained nothing, and a fixed
threshold for `mmap` 23 MB, so neither was kept. The cause of the 6,090 MB is not shown.
