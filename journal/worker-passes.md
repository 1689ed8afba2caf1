# The worker's two passes, in tables

## The problem

A worker hashed every byte twice, with Python objects for each chunk in both passes. On an idle Zen 3 with AVX2, the kernel alone would have
needed 9.8 s for 140 GB on 16 threads, and 19.3 s when it was called from Python. At a million chunks, the views and tuples for one delta held the GIL
for 3.1 s, and the comparisons between the commit and the swap took another 1.0 s. The roofline is one non-temporal copy and one read: 3.9 s.

## The options

These are [the kernel's](fused-passes.md) spikes, scaled to 140 GB on 16 threads.

| Design | First pass + second | Verdict |
|---|---|---|
| BLAKE3 twice | 6.3 + 3.5 s | The second pass overlaps nothing. |
| **One fused pass with BLAKE3 and a keyed check, and then the check alone** | 6.1 + 1.5 s | Chosen |
| The trainer's check in both passes | 3.8 + 1.5 s | The worker would not compute the hash that its tags name. |
| No second pass | 6.1 s | Nothing else sees a lost store or rot before the swap. |
| Patching one buffer in place | at most 12% less | No good copy is left while it is written. |

## What was built

`worker/contents.py` keeps a row for each chunk of the host's part: its place, its hash and its check. A part has its tensors in the whole model's
order, so any run of the model's chunks is one run of rows, and a host of a replica needs no code of its own. Each piece is one or two native calls,
or one for each thread if it comes alone, since the swap waits for the last. Pieces used to be taken in batches, each of which waited for its slowest.
They are now taken one by one. The ceiling of 16 threads is gone.

A host says that a version is *staged* only after the second pass. If it then waits over a second for its replica, it reads every byte again before
it swaps. Reading again once a second while it waits would hide that pass, but a host whose replica is stuck would then spend most of its memory's bandwidth for nothing.

## What it gives

`python -m benchmarks.worker` times a real worker from its thaw until it serves, and compares every byte. The times include 0.25 s for which a thawed
node asks for nothing. The changes were not timed one by one in a whole worker, nor against the old worker with this benchmark.

| Machine | Model | Threads | A version | The bare kernel | Share | Without the 0.25 s |
|---|---|---|---|---|---|---|
| Zen 5, AVX-512, busy | 2.8 GB | 4 | 0.64 and 0.77 s | 0.27 and 0.41 s | 48% | 74% |
| Zen 3, AVX2, idle | 2.8 GB | 8 | 0.90 s (0.87 to 0.91) | 0.37 s | 42% | 57% |
| The same | 20 GB | 16 | 3.84 s (3.34 to 5.47) | 1.75 s (1.68 to 2.67) | 46% | 49% |

**That misses the aim of 85%**, and scales to 27 s for 140 GB, against an aim of 8. In that run the bare kernel too was far below its spikes, at 12 s for 140 GB.
The benchmark takes the first 16 processors, which may be 8 cores. The run was also cut short before 8 threads and 1.

A trace on the Zen 5 showed where the rest goes there. Every chunk was decoded once, the kernel's calls took 0.88 s of processor time, and the second pass began 1 ms
after the first had ended. But during the first pass the four threads were inside a call for only 78% of the time, and running for 58%. They share their
cores with TLS, the pieces' signatures and the event loop. With the pieces already at hand, the builder's two passes over 4.3 GB took 0.36 to 0.53 s on those
four cores, and the bare kernel 0.35 to 0.59 s, in four alternating runs. So there the loss is in getting the pieces. The larger loss on the Zen 3 [was traced later](whole-worker.md).

The number of tensors costs little. On four threads of the busy Zen 5, 1.4 GB took 0.88 s (0.83 to 0.88) in 140,000 tensors, and 0.49 s (0.47 to 0.85) in 100.
A program that attaches still needs 3 s to make that many arrays, once for each buffer.

`python -m benchmarks.worker_stalls` has 1 TB in 140,000 tensors and 980,000 chunks. On the busy Zen 5:

| Work | Time | The loop's longest stall |
|---|---|---|
| Making both buffers | 1.09 s | 0.07 s |
| Finding what a buffer lacks | 0.02 to 0.04 s | the same |
| Matching a buffer with a version | 0.13 s | 0.01 s |
| Taking up both buffers | 0.46 s | 0.07 s |

## Pages for a worker with nothing

It used to take all the pages of both buffers before it fetched anything: 36 s for 140 GB. Now it makes sure of the room, takes each span's pages just before
it writes them, and takes the second buffer's after its first swap. `MADV_POPULATE_WRITE` changes no byte, so neighbouring writers need no lock.
A snapshot piece was decoded once to prove it and once to use it, and is now decoded straight into the buffer.

`MADV_COLLAPSE` gives huge pages with no mount and no setting. For 4 GiB on four cores of the busy Zen 5, in GB/s, with three runs each:

| | Taking new pages | Mapping them again | Freeing them |
|---|---|---|---|
| Reading from `/dev/zero`, as before | 3.3 to 4.1 | 13 | 4 |
| `MADV_POPULATE_WRITE` alone | 3.0 to 3.8 | 23 to 27 | 4 |
| **With `MADV_COLLAPSE`** | 1.4 to 4.9 | 108 to 128 | 150 to 190 |

A spike had taken huge pages at 28 GB/s on 8 threads, and that did not repeat here. It had also seen 2 to 4 GB/s for memory that a virtual machine had never touched,
which is the likely cause. What huge pages surely gain is [a restart](start-from-what-you-have.md).

## The design as built

A rollout *pins* the active buffer, which is not written while a pin lasts. Decoding a whole version after its commit would add seconds. So a worker *pre-applies* each piece of a pending delta, from its
active buffer into its standby buffer, and notes the hash of each chunk that it makes. A pending version may never be committed, so this is only a guess.
A failed attempt and its retry may both be pending, so each chunk has one writer at a time. While pins still keep the standby buffer from being written, the worker only hashes what each piece will give, which halves the work that is left.

Relays keep a long poll open at a store, and workers at a relay, so the commit notification reaches all of them at once.
A worker that has pieces of the next version, and whose relay is half a second late with an answer, polls the other relay too. The worker
compares the hashes that it noted with the manifest that the log names, and builds whatever is missing or differs. A chunk that is still
wrong is fetched again, alone. Memory may have changed meanwhile, so every byte is read once more, against a keyed *check* that was made together with its hash.
The swap is then one assignment, and running rollouts keep their pins on the old buffer.
