# A quicker proof

## The problem

A whole worker proved 12 GB at [69% of its bare kernel's speed](packs-and-patches-timed.md) on 16 threads, against a target of 85%. That projects to 9.7 s at 140 GB, where the aim is 7.
The worker read each share of the base a second time to check it for rot. A share is 64 MiB, so that read came from memory.

## How the kernel was timed

The machine was a busy Zen 4 VM, on which two runs of one program differed by 10%. So a throwaway program loaded the old and the new kernel into one process, and gave them turns of six chunks each.
The figures are the medians of the ratios of their processor time, on 120 MB of `synth` at 3% changed. They repeat within about 0.01. Every hash and check was compared.

## What was kept

**The base is checked in the same pass.** The kernel computes the base's short check while each stretch is in the first cache, and the worker compares it with the one that it has noted.
The short check misses a change with a chance of 2^-63, as the publisher's does. A row that failed, had no base or has another check is read again in full, as all were before.
We considered leaving the check out for codings that add steps to their base. But the decoder takes its chances from the base's exponents, so a right result is only very strong evidence of a sound base, and no proof.

**The decoder lists the changes.** The proof used to visit every group of 64 words three times for its two changes: to pack their classes, to spread their steps, and to list them for the record.
It now lists their positions once, and gathers their old bits. The classes, the new bits and the whole record follow from that list with vector instructions.
A stretch is then the copy that the base's check makes anyway, with the new bits stored over it.

| The proof's time with a list, as a share of that without | 0.5% changed | 3% | 8% | 15% | 30% |
|---|---|---|---|---|---|
| AVX2 | 0.88 | 0.89 | 0.91 | 0.90 | 0.94 |
| AVX-512 | 0.90 | 0.91 | 0.96 | 1.00 | 1.06 |
| 128 bits | | 0.93 | | | |

A patch has no room for dense deltas, so the proof always lists. Other codings are compared with their base as before, and now share the listing loop, which left their time as it was.

**The hash fetches the next stretch into the first cache,** and not the second. The publisher's pass took 0.95 of its time with AVX-512, and 0.97 to 0.99 with AVX2. The worker's passes did not change.

## What failed

| Tried on the pass into a second buffer | AVX2 | AVX-512 | Why we think it failed |
|---|---|---|---|
| The same list | 0.97 to 1.00 | 1.03 to 1.07 | It needs no record, and its copy waits for the base as long as the old loop did. |
| That, with a loop of vectors in place of `memcpy` | 1.00 | 1.04 | |
| Streaming the result out a few lines at a time from within the hash, in place of 8 KiB at once | 1.01 to 1.02 | 1.04 | We had guessed that the bursts stall the core. They don't. |

With AVX2 the hash is now 43% of the proof, and the two checks 17%. The hash's loop has about 1,250 instructions for the 1,008 that BLAKE3's rounds need, so little is left there.

We also merged the patch's stores into the pass that reads the buffer back, 4 KiB at a time. That took 0.85 of the time if the check fetched 8 KiB ahead, which slowed every other check by 3 to 9%, and 1.05 otherwise.
The write is off the critical path, so it stays as it was.

## After the proof

A trace of a whole worker with 6 GB showed 5 ms from the proof's end to the swap, and then up to 90 ms until the engine had its load. The worker undoes an engine's writes to its private mapping before the check and again before the load.
That took a call of `madvise` for each 4 MiB, and each call queued for the GIL and a core behind the 16 threads that write the patch. At 140 GB it would have been 67,000 calls. A call now covers 256 MiB.

## Memory with a dense delta

`python -m benchmarks.one_copy --size-gb 4 --threads 16 --repeats 1` ran once on the busy VM. The limit is 1.15 times the model plus 0.5 GB.

| The delta | Its size | The peak, over 1.15 times the model |
|---|---|---|
| 3% changed | 1.2% | 0.13 GB |
| Three such versions behind | | 0.22 GB |
| All changed a little | 16% | 0.45 GB, and the same at 3 GB |
| Every low byte replaced | 55% | 0.47 GB |

## A whole worker

`python -m benchmarks.one_copy --size-gb 12 --threads 16 --no-dense` ran once on an idle 32-core VM with AVX2, with both changes to the proof. It did not run in turn with the old code.

| Seconds | Before | After |
|---|---|---|
| The bare kernel, which now also checks the base | 0.50 to 0.59 | 0.51 to 0.55 |
| Until the patch is proved | 0.82 to 0.83 | 0.71, 0.79, 0.75, 0.71 |

**That is 72% of the bare speed and projects to 8.5 s at 140 GB, so both targets are missed.** The bare kernel alone projects to 6.2 s.
On the busy VM, a trace at 6 GB showed only 7 to 11 of the 16 threads at work until the last piece had come, and about 16 afterwards. The pieces came at about 300 MB/s, which is just what the kernel uses up.
So the fetch from the relays is the next suspect. We have not found what limits it, and have no such trace from an idle machine.
