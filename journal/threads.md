# Many threads, and the GIL

The goal: on 16 threads, coding with hashing is 8 times one thread, or 70% of hashing alone.
Applying stopped gaining at 8 threads. A chunk gave up the GIL once for each delta in its chain and
once for its hash, and threads get only so many handovers a second, however many cores are idle.

Figures are GB/s on `synth` at 3% changed, 800 MiB in chunks of 0.68 MB on average, with every hash
checked. They come from throwaway scripts round `make_chunks` and `Base.advance`, taking the
variants in turn, on a 32-core Xeon Sapphire Rapids VM, shared and noisy (load 9 to 23). Compare
figures only within one row or column.

## Applying: a batch for each call

`decode_chunks` takes a batch of jobs, whole chains included, for one handover. The hashes follow,
at one handover each, since they are the BLAKE3 library's.

| Chunks for each call | 16 threads, median of 5 | again and busier, of 7 | 1 thread, of 57 |
|---|---|---|---|
| before: `decode_chunk`, then its hash | 8.1 | 6.6 | 1.90 |
| 1 | 6.8 | | |
| 2 | 8.4 | | |
| 4 | 10.2 | | 1.85 |
| 8 | 11.9 | 8.7 | 1.85 |
| **16** | **13.4** | **9.8** | **1.86** |
| 64 | | 8.5 | 1.82 |
| hashing alone | 19.6 | 13.0 | |

We chose 16, which is also a piece's worth of full chunks. A model under 512 MiB has smaller pieces,
so it gets smaller batches and less of the gain.

**Hashing next to coding, or apart.** We guessed that a batch had to stay in cache for its hashes.
It hardly matters. Hashing each chunk straight after it is decoded (the first row) beats a second
pass over 64 of them (44 MB, far beyond L2) by 4% on one thread, and over 16 by 2%. BLAKE3 is slow
enough to hide the reads. We pay that 2% for about 1.5 times the speed on 16 threads. A processor
with a small L3 may pay more. Hashing inside the kernel came later: see the end.

## Publishing

The benchmark used to time only encoding and a hash. The publisher also copied each chunk and took
two XXH3 checksums, which made five handovers, so the benchmark now times that too, as "publish".

| Median of 5 | handovers | 1 thread | 8 | 16 |
|---|---|---|---|---|
| `Base.advance` | 5 | 0.83 | 2.1 | 2.2 |
| its five calls, into ready memory, with no bookkeeping | 5 | 0.88 | 2.7 | 2.9 |
| those, less the copy | 4 | 1.05 | 4.0 | 4.1 |
| those, less the encoding | 4 | 1.70 | 3.5 | 3.6 |
| those, less both checksums | 3 | 0.93 | 3.5 | 4.0 |
| encoding and the hash | 2 | 1.24 | 5.9 | 4.9 |
| the hash | 1 | 3.52 | 15.5 | 11.7 |

A batch encoder alone would have gained a quarter, as the other four calls remain. So the copy and
both checksums moved into the kernel too (`capture_chunks`), 16 chunks to a call. That leaves the hash.

The kernel then needs a checksum of its own. **Two running sums, as Fletcher's, were a wrong guess**: of
15,360 pairs of flipped bits in one lane, 160 cancelled, even with a shift mixed in. XXH64's round
misses none, and costs 89 µs a chunk.

On one core no pass is wasted. The new weights and the base each come from memory once, and the
later passes find them in cache. The copy keeps the hash and the coding in step while the trainer
writes on, and the XXH3 checksums cost about a tenth (0.84 against 0.94 without them).

## Where that stood

`python -m benchmarks.codec --only threads --rounds 3`, in GB/s. Other work started towards the end.

| | 1 thread | 8 | 16 | times one thread | of hashing alone |
|---|---|---|---|---|---|
| hash alone | 4.10 | 21.1 | 17.9 | | |
| publish | 0.87 | 5.95 | 7.39 | 8.5: met | 41% |
| apply | 1.74 | 10.9 | 12.0 | 6.9 | 67%: missed |
| apply in place | 2.13 | 13.1 | 12.7 | 5.9 | 71%: met |
| encode and hash, unbatched, as in `diff` | 1.26 | 7.90 | 7.45 | 5.9 | 42%: missed |

Applying sits on the line: four runs gave 76, 77, 68 and 67% of hashing alone. Publishing was 1.7 to
1.9 GB/s on 16 threads before its batches. Hashing alone is slower on 16 threads than on 8, so the
hash's own handover is now the limit, and only a BLAKE3 inside the kernel, or processes, will lift it.

## A BLAKE3 in the kernel

`python -m benchmarks.publish` times the real publish against three TLS stores, beside
`encode_chunk` and the library's hash on the same cores. It showed the publisher at 43% of that on
one core, and no faster on 16 threads than on 8. There were two causes: a handover for every hash,
and passes over memory that the figures above had wrongly written off as free.

The library can't hash a batch, and exports nothing to C. Its C sources are thousands of lines, and
could not share a pass with anything. Ours is one file of compiler vectors, built for three widths,
and a test holds it to the library's answers for every number of leaves. GB/s on one core:

| | in cache | from memory |
|---|---|---|
| the library, with AVX-512 | 6.1 | 5.0 |
| ours, AVX-512 | 5.1 | 5.1 |
| ours, AVX2 | 2.6 | 2.6 |
| that, with byte shuffles for two of the rotations | 2.7 | 2.7 |
| ours, portable (here SSE2) | 1.4 | 1.4 |
| the checksum, now XXH32's round in 64 lanes, AVX-512 | 46 | 9.3 |

The library was not timed without AVX-512, and is probably the quicker there, on one core.

Then `Base.advance` on one core, in processor seconds for each GB, by a throwaway script that takes
it in turns with the codec, span by span (900 MB, 3% changed, median of 6, load 40 to 490):

| | `advance` | codec and hash | ratio |
|---|---|---|---|
| hash in the kernel; each chunk is copied into the base of the one before | 1.10 | 0.86 | 1.28 |
| buffers of every size are reused | 1.06 | 0.81 | 1.30 |
| the copy in steps within the hash, which prefetches the whole base | 1.03 | 0.87 | 1.19 |
| **both checksums in the same steps** | **0.90** | 0.84 | **1.07** |

We guessed at page faults, and the second row shows that they weren't it. `perf` put a third of the
time in the copy and the base's checksum, both waiting for memory, while the hash leaves memory
idle. Prefetching the whole base hardly helped its checksum, since three megabytes overflow L2. Taking
16 KiB of everything at a time, while the next 16 KiB arrive, did.

## Round the coding

At 141 GB, in processor time on one core, by a throwaway script:

| | |
|---|---|
| the old passes before the first piece (`keep_only`, `lacks`, `plan_spans`), each publish | 245 ms |
| now: the plan, once for a sharding | 0.8 s, or 1.5 s for 64 ranks |
| now: comparing offers and writing orders, each publish | 1 ms, or about 60 ms for 64 ranks |
| the manifest, after the last piece | 15 ms |

A rank remembers which attempt its base is, and looks at no chunk if that is the head. Coding and
storing used to share lanes, so a lane's next piece waited for two fsyncs; now an outbox lies between.

## The whole publish

`python -m benchmarks.publish --size SIZE --threads N`, median of 3. The machine was never quiet.

| | threads | publish | of the codec's speed | load |
|---|---|---|---|---|
| before, 2.8 GB | 1 | 4.53 s | 43% | 5 |
| before, 7 GB | 8 | 2.17 s | 31% | 6 |
| before, 7 GB | 16 | 2.39 s | 35% | 18 |
| batched hashes and the outbox, 2.8 GB | 1 | 3.27 s | 61% | 25 |
| the same, 7 GB | 8 | 1.33 s | 53% | 23 |
| the same, 7 GB | 16 | 2.18 s | 43% | 22 |
| one pass, and wider pieces, 2.8 GB | 1 | 3.56 s | 74% | 187 |
| the same | 2 | 1.77 s | 82% | 139 |

The publisher's peak was 1.06 times the model on one thread and 1.12 on two, the first keyframe
included. What is left is the event loop: 0.3 to 0.45 s for those 2.8 GB, a quarter of it writing to TLS.
