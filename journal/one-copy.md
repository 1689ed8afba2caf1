# One copy of the model in a worker

## The problem

A worker kept two buffers, which is 280 GB for a model of 140 GB, although vLLM and SGLang serve from a third copy of their own. They also reloaded every weight at each step.
[patches](patches.md) built the codec's part. This page covers the worker's.

## The design

**One buffer takes both roles in turn.** `SingleBuffer` is the active buffer while it holds one whole version, and becomes the standby buffer for a committed version, once nothing pins it.
So the bootstrap, chains, repairs, new layouts and restarts use the code that they had: each already went by the hashes of single chunks, and could use a chunk as its own base.
While there is no active buffer, `manifest` still names the overwritten version, since the engine serves that one and admission must go on.

| Question | Chosen | The other options |
|---|---|---|
| A load and a write both want the buffer | The write waits. | If a write voided the load, an engine that is slower than the trainer would finish none. |
| A program attaches | It is refused, and told to set `allow_attach`. | Pins on the one buffer could not last `pin_limit_s`, and would hold up the engine. Taking a second buffer at the first pin would double a host's memory by surprise, and leave the hosts of a replica with different counts. |
| When a replica overwrites | Each later host proves the version and says that it is ready. The first host then begins, and the others follow its order. | With no agreement, one starved host would cost the replica its only whole version, so a restarted engine could load nothing. If the first host swapped before the others began, the writes would take twice as long. |
| A delta that is too dense | The proof stops once an eighth of the weights is left out. What it has proved is still applied, and the rest is decoded in place. | Proving all of it would keep the buffer whole until every piece had come, but would fetch and decode a dense delta twice. |
| A chain | It is proved like one delta, and is a patch if it fits. | Decoding it in place is simpler by ten lines, but an engine that skipped one version would need a full load. |
| Deleted files | The bytes move to a new file through 32 MB of private memory, and the old pages are freed before the new ones are taken. | Fetching the model again would have every host of a region do so at once after one cleaner's run. We first copied directly and freed behind, which needed up to 36 MB of room. A worker of 10 MB with the advised room then failed with ENOSPC for ever. |

**A patch keeps whatever damage its base has.** So it is offered only if the engine's last load succeeded with that base, and the worker has seen no rot and no failure since.
Rot must also be found before it is overwritten, or nothing could tell that the engine had loaded it. So each chunk is read against its check: in its proof, or else before the write,
and any chunk that needs a repair during the write counts as rot too.

We first guessed that a proof that matches the manifest shows that its base was sound. An independent test showed otherwise: raw chunks don't read their base, so the patch left out an element that rot had already set to its new value.
The same test found that a keyframe overwrote the buffer unchecked, so `make_writable` now asks for the check. Checking the whole buffer after the commit would be simpler, but would put a whole pass on the critical path.
A check shows nothing about a load that reads the buffer after it, as one may while the host waits for its replica. So the buffer counts its pins, and is checked again, whole, if any has ended since the first chunk was checked.
That second check is logged. Nine usual versions on a replica of three copying stand-ins needed none, since each load had ended before the next proof began. [The first is part of the proof's own pass](proof-speed.md).

**The last pass is the patch.** Chunks without a record are decoded first. One pass then stores the new bits and reads every chunk back, so it replaces the second pass of a worker with two buffers.

**The engine may swap before that pass.** It touches most cache lines of the model, so memory's speed bounds it: 3 to 9 s at 140 GB, which is as long as the proof.
A complete patch has been verified by BLAKE3 against the manifest, and an engine checks its own memory, so the worker swaps first and writes behind. `Load.until_written` waits for the write.
Engines read the buffer in their checks and their fallbacks, so the worker makes that call for every engine that doesn't say `awaits_data`. If the read-back finds rot, the load is void as for any rot.
Peers are offered the new version only after the write, since a snapshot piece that is refused is not announced again.

## What it costs

A load pins the only buffer, and its patch is the only patch, so the next version can't be built meanwhile. `tests/simulation/test_slow_engine.py` publishes 300 versions, 5 to 35 s apart, beside rollouts that never end.
These are the longest waits for a version, on virtual time.

| Load, s | Build, s | Two buffers | One buffer, at first | With shorter drains | And skipping, as built |
|---|---|---|---|---|---|
| 0.25 | 1 | 12.2 | 18.4 | 11.4 | 11.4 |
| 0.25 | 4 | 15.4 | 22.2 | 14.4 | 14.4 |
| 0.25 | 7 | 21.9 | 29.1 | 22.6 | 22.6 |
| 0.25 | 11 | 33.4 | 37.0 | 28.2 | 28.2 |
| 5 | 5 | 25.1 | 33.9 | 26.4 | 26.4 |
| 9 | 3 | 25.0 | 38.6 | 29.1 | 27.7 |
| 11 | 1 | 24.4 | 38.6 | 29.1 | 27.8 |
| 13 | 1 | 27.1 | 45.3 | 42.6 | 28.7 |
| 14.8 | 0.1 | under 30 | | over 30 | 29.8 |

Two more seeds changed the last column by 0.3 s at most.

At first a drain was counted from the moment when a second buffer would have had the version. The simulation then found a worker that refused with no fault, 4 versions behind: it had served a version that was already two behind, and drained that one in full.
So once a load has held up a build, the drain counts from the commit that replaced the engine's version, and leaves time to load before the worker would be too far behind.

That left slow loads. A version that came during a drain waited for the rest of it, for the older version's load, and then for its own. Proving it during that load would save only its build, which may be 0.1 s.
So when a drain ends, the loader **skips to a newer version** if that would otherwise be late, and if the older one can afford to wait for the build. It releases its pin, and the engine checks whatever the buffer then holds.

Skipping gives up a version that was ready, so it is kept to the cases where little can go wrong.

| The risk | What is done |
|---|---|
| The engine would lose its patch. | An engine that takes patches never skips one. Its loads are quick. |
| The newer version's pieces may be slow. | Only sparse deltas are skipped to. They are proved before the buffer is written, so the older version is still there when the wait ends. |
| The newer version may be unfit. | The door opens again, and the engine serves on. The older version is lost then, which a second buffer would have kept. |
| Other engines may be loading the older version. | A host with several engines doesn't skip, so there a load and a build must still fit in 12 s. [Skipping was tried there](several-engines.md#a-slow-engine-made-versions-late), and gained little. |

On real processes, with loads of 13 s and versions 5.5 and 8 s apart, the second version waited 17.4 s in place of 32.6. The first try did nothing there, although the simulation passed.
The time since a stage that had not ended came from two readings of the clock, so it was a tiny negative number and not 0. For the same reason, every real drain on one buffer had been counted as if a load had held up its build.

A first try gave 90 s for builds of 7 s. The builder could claim the buffer again before the loader had pinned the version that it had just built, so the loader starved.

## A whole worker

`python -m benchmarks.one_copy --size-gb 1 --threads 3` ran on a busy VM, at a load of over 150 on 32 cores, with 3% changed. Every byte was compared. It has not run at 12 GB on 16 threads.

| Seconds, three times | |
|---|---|
| The bare kernel's proof | 0.22, 0.22, 0.21 |
| From the relays' thaw until the patch is proved | 0.30, 0.31, 0.31 |
| Until the engine is given the load | 0.31, 0.33, 0.32 |
| Until the buffer is written | 0.39, 0.40, 0.39 |

The worker had 71% of the bare speed, against a target of 85%. At this size its 0.09 s more include the wait for the first piece, and we did not split them further. Swapping before the write saved 0.07 s, or a fifth.

Peak memory was 1.15 times the model plus 0.16 GB for the first version, a usual one and three versions behind, and plus 0.20 GB with every weight changed.
On a large model a dense delta may take more, since the cache of pieces may overrun by 512 MB and each thread holds 24 MB of pieces. That has not been measured.

## The design as built

An engine that takes a copy needs no second buffer beside it. Its worker *proves* a pending delta: it decodes and hashes each chunk in the cache, and keeps only a *patch* of the changed weights, which the engine reads as it grows.
After the commit, and once no load pins the buffer, the worker applies the patch in place and reads every byte back. An engine that has said `awaits_data` swaps to the patch meanwhile. Whatever the patch lacks is decoded in place. The hosts of a replica overwrite their version only once all of them are ready.
A worker that is killed meanwhile leaves chunks of two versions, which the next one tells apart by their hashes.
