# Several engines behind one worker

## The problem

A host with eight GPUs often runs eight servers. Each needed its own worker, so the host held and built the model eight times.
With [one buffer](one-copy.md), though, every check and load pins the memory that the next version must be written to. A server that starts for ten minutes, or hangs, would stop the other seven.

## The design

Each engine has its own loader, check, drain and record of its patch's base. They share the buffer, the patch and one dispatcher.

| Question | Chosen | The other options |
|---|---|---|
| Where the engines are joined | Above the loader | One `Engine` that wraps them all needs no change to the worker, but all would drain and fail together. |
| A late engine holds the buffer | Its pin is released and its load is ignored. `Load.until_written` raises at its next step. | Cancelling a load kills the worker's own vLLM, so a server whose start outlasts a version would never come back. A private copy costs the memory that this design saves. |
| Who counts as late | An engine that is not done 1.3 drains, and a quarter of a load, after another was | If every failed load counted as done, one broken GPU would void the first start of all the others. So only a failure that follows a success counts, or one that blames the weights. |
| The oldest version that is admitted | The newest that any engine has loaded | The newest that was answered with is slightly looser, but `/status` and `weightrelay wait` would then promise a version that a later request might not get. |
| Which engine gets a request | The one that runs the fewest, leaving out any that has been silent for a second | Choosing by a prompt's prefix would keep more of the caches. It was not built. |
| The first engine to finish a swap | It takes its share of the waiting requests, and at least 32 | With no limit it would queue them all, and the others would open to nothing. |
| When the patch is dropped | Once no engine may still take it, not counting a late one's load | The next delta can't be proved until then. |

A void load may have read two versions. The worker never counts it, but vLLM and SGLang remember things about the weights: an adapter's base, the trial's verdict and the self-check's. Each of those now calls `until_written` after it has read the buffer.

## What the simulation found

The tier `laggards` makes two of each host's three engines dead, frozen or slow, while the trainer commits as fast as it may. The sound engine must have every version in time, and the worker may refuse nothing.

| Rule | Runs that failed |
|---|---|
| Late after 13 s | 12 of 30: three commits fit into that wait and the drain after it, so the sound engine went stale. |
| Also late once the host is 2 versions behind | 1 of 30: a sound engine's own full drain made it late, and it lost its load. |
| Also late once the host is 3 behind | 1 of 30, again with a refusal |
| The same, and drains count from the commit and not from the build | 0 of 100 |

## What an independent test found

The first rule counted only a sound engine as done. Five stops followed, each now with a test.

| Case | Fix |
|---|---|
| All engines fail a version with NaNs, and one hangs in it. The rollback was not written for 600 s. | A failure that the next version may cure counts as done. |
| Eight engines retry such a version. Their pins overlapped, and the rollback was never written. | An engine gives up a version that it has failed as soon as a newer one is committed. |
| A silent engine was the only one open while the others drained, and got every request. | Requests wait for the others. |
| Of identical servers that start together, the first to finish voided the others' trials, since the head was far ahead by then. | The others get a quarter of its load's time. |
| Two trials that met NaNs, or lost the buffer, meant full loads until the worker's restart. | Such a trial is put off, for twice as many versions each time. |

The tier catches a void load that counts, and a late engine that keeps the buffer. In 30 runs it did not catch a request that goes to an engine behind the others, which `test_several_engines.py` does.

## A slow engine made versions late

The manual promises the 30 s on several engines if a load and a build fit in 12 s, but no test had several engines whose loads were slow. `tests/simulation/test_slow_engine.py` now has.
Beside one engine that hung in its loads, a version waited up to 45 s. The hung engine kept the buffer for its 13 s, and the sound ones then had no time left to build and load.

So an engine is now also late once the next build must begin, for another engine to load that version in time. These are the longest waits of 150 versions, 5 to 35 s apart, on virtual time, with two seeds.

| Loads of three engines, s | Build, s | Before | Skipping alone | **The new rule alone** | Both |
|---|---|---|---|---|---|
| 11, 11, 200 | 1 | 35.6, 36.1 | 35.6, 36.1 | 28.2, 28.7 | 28.2, 28.7 |
| 9, 9, 200 | 3 | 33.6, 39.4 | | | 28.2, 28.7 |
| 7, 7, 200 | 4 | 32.6, 45.5 | | | 28.2, 28.7 |
| 9, 9, 9 | 3 | 27.5, 27.9 | | | 27.5, 27.9 |
| 13, 13, 13 | 1 | 31.7, 36.5 | 31.7, 33.5 | 30.7, 30.4 | 30.1, 29.8 |
| 14.8, 14.8, 14.8 | 0.1 | 33.8, 39.0 | | | 33.5, 42.0 |

Within the promise, no more loads were voided than before. With loads of 13 s, 47 were in place of 14, and each of those keeps a sound engine out until its next load.

We also let each engine [skip to a newer version](one-copy.md#what-it-costs) unless another was already loading, as a lone engine does. We expected that to restore the 15 s that two buffers allow, but it was not kept.
An idle engine begins its load up to 10 s before a busy one, so the engines seldom reach the choice together. The limit of 12 s therefore stays, and so does that for dense deltas, which overwrite the only whole version before all their pieces have come.
`test_the_30_seconds_hold_with_one_buffer_as_with_two` has both as expected failures.

## What it costs

`python -m benchmarks.one_copy --size-gb 0.5 --engines N` ran once each on a busy VM, with engines that only watch. The worker's peak was 1.15 models and 0.20 GB, with one engine and with four, at every density.
`python -m benchmarks.swaps --gb 0.1 --servers 2 --threads 1 --patches 5` ran once on 4 busy cores. Both vLLM servers equalled a fresh one, and the worker held 0.31 GB for a model of 0.19 GB.
The later server had staged a patch 0.058 s after a proof of 1.06 s, but that proof was paced by the publisher on the same cores. It has not run at size.

An engine whose full load takes longer than the time between versions can't rejoin while another serves. Giving it the buffer for longer would break the others' 30 s. Undoing patches into a private view would let it finish, and was not built.
The self-check of the worker's own vLLM needs one version for two starts. Servers with the same arguments share a verdict, so it is enough that one finishes. A server with other arguments than the rest may need the operator's verdict.

## New hosts

The worker's own vLLM already started while the weights arrived, but only if this host had passed the self-check before, which a new host never has. A server that the user starts needed a second start by hand on each host, and the manual's advice for Kubernetes was to turn the check off.

Verdicts are now files in one folder, and the operator may copy them beside `cluster.toml`. Fetching them from peers would need no operator, but one broken worker could then turn off the region's checks.
A verdict's name had nothing of the hardware, since it never left its host. It now covers the PCI ids of the accelerators and the processor's vector instructions. The maps for patches are still learned and tried by each server.

## When one server fails or lags

| If a server | Then |
|---|---|
| dies, freezes or fails a load | Only its own requests fail. It gets none until it has loaded again, and the worker is stale only if every server is out. |
| is still loading when the next version comes | It keeps the buffer until 1.3 times `drain_s` after the first server swapped, or until the host is 3 versions behind, and for a quarter of that server's load time more. Its load is then void, and it gets a full load of a later version. |
| needs longer for a full load than the time between versions | It stays out of service while another serves, until the trainer pauses. If only its trial is too long, it serves with full loads, and tries again after 1, 2, 4 and up to 32 versions. |
