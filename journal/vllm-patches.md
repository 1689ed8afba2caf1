# How vLLM takes patches

[patch-maps](patch-maps.md) has the maps, the staging and the checksums. This page is about joining them to a real server: `engines/patches.py` on the worker's side, and `integrations/vllm/patching.py` in a rank. **Nothing has run on a GPU.**

## The problem

Every swap reloaded the whole model, for an estimated 4 to 35 s at 140 GB. A spike had patched vLLM exactly, but only in one process, with no worker, trial, vote or traffic.
It had also once given wrong logprobs with every checksum right, so a server must prove on its own hardware that patches reach everything it computes from.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who falls back to a full load? | The worker, in a second call, or the ranks, within the first. | The ranks. Under data parallelism only the first engine's answer reaches the worker, so an engine that failed alone could not be told to reload. A second call would also open the gate on nothing in between. |
| Does a patch wait for the worker's own buffer? | Always, so that the ranks can fall back, or only if they need it. | Only if they need it, since that write is a projected 3 to 9 s at 140 GB. Before the pause the ranks say whether the staged patch suffices. If it then fails its check, they refuse the load, the requests stay paused, and a second order loads in full. Replicas and data parallelism always wait. |
| When does a server learn? | At its first patch, or in its first load. | In its first load. Learning takes several loads' time, which would break the 30 s of a version that is being served, and would end the requests that go on across versions. |
| What does the trial compare? | Logprobs alone, or every tensor too. | Both. The self-check already lists every tensor and every plain float of a layer, and a stale scale of a quantized cache may not move 48 logprobs. |
| How close must the logprobs be? | Equal, or within the self-check's 0.03. | Equal, unless a second full load shows that the kernels add in any order. That load is made only if they differ. |
| Does the trial step in the middle? | Noise and then the weights, as the spike proposed, or other weights and a step between them. | With the step. A model that copies a weight at its first step after each load passes the shorter trial, and is then wrong from the first patch on. `HidingAtAStep` in the tests is such a model. |
| How is a hidden copy found? | Only by the trial, or by oneDNN's handles too. | Both. The handles spare every ordinary CPU server the learning and the reserve. The trial remains the guard, and the tests give it copies that no listing finds. |
| What if the trial kills the server? | Try at each start, or give up. | Give up after two. A stale copy holds noise, and a router's kernel may die of the NaNs that follow. Without the count, that server would never serve. |
| Which tensors feed a derived layer? | Guess from names, or watch a load. | Watch. vLLM's reload collects each layer's parts in a list, and ours notes the tensor in hand at each append. The trial reloads those layers in the same way, so a wrong note fails it. |
| How does a replica learn? | All stages together, or each by itself. | Each by itself, with one vote afterwards. Stages have different numbers of anchors, and so of probes, and would wait for each other for ever. |

**The probes must not pile up.** vLLM keeps a layer's tensors until it has all of its elements, and a padded layer's until the load ends. With padded experts, each rank would hold a whole made-up model on the host.
So a load of probes ends each layer once it has had as many parts as in the real load. A loader that still keeps over a quarter of them is refused.

**The scrub was a second pause.** After each load it read all weights again for its first checksums, between two steps. Those are now the sums that the patch has just been checked against, so it reads nothing.
It also keeps its old checksums for the memory that no patch writes, such as rotary tables. Otherwise each patch would have made any rot there the new truth.

**The reserve** is 15% of a rank's weights, and at most a quarter of the room for the cache. Without that limit, 70 GB of weights on an 80 GB GPU would have left no cache, and a server that started before would have failed.

## The pause

`benchmarks/swaps` gave a median of 0.142 s against 1.10 s for a full load, in one run on an idle machine ([the table](#the-pause-on-an-idle-machine)). So the target of 0.15 s is met narrowly, and the slowest of 20 took 0.241 s.
A second run was cut off by the time limit that it shared with another benchmark.

On four busy cores of a Xeon VM, with three threads, the medians were 0.305 s and 2.38 s. These are the medians of those six patched swaps, in milliseconds:

| The worker, before its order | The running step ends | Zeroing the cache | The exchange | The check | The calls after that |
|---|---|---|---|---|---|
| 22 | 75 | 15 | 67 | 90 | 9 |

The step makes tokens, so the engine itself is idle for less than the worker's pause. The worker's part is mostly a second reading of the small files, and two questions to the server. We left it, since it doesn't stop the rollouts that go on across versions.

## What learning costs

Each rank is given every tensor of every probe, though under tensor parallelism it reads an eighth of each. So the first probes, which filled each tensor anew, cost every rank as much as the whole model.
`pools.py` now lends the same zeroed matrices again and rewrites only their anchors. Noise, and the trial's other weights, are copy-on-write mappings of one pool, so a loader may write to them.

These are processor seconds on one thread of a busy Xeon VM, for the 1.59 GB of experts in `benchmarks/patches.py`, with one run each. The new learning was timed under a profiler.

| | Learning | The trial's noise | Its other weights | A load |
|---|---|---|---|---|
| The first of eight ranks, before | 4.5 | 0.96 | 3.25 | 0.05 |
| The same, with pools | 2.9 | 0.14 | 0.15 | 0.06 |
| The only rank, before | 14.0 | 1.21 | 3.10 | 0.36 |
| The same, with pools | 13.6 | 0.51 | 0.53 | 0.35 |

Before, 140 GB on eight ranks would have taken about 13 minutes, and every server would have given up. About 1.3 s of what is left would stay on the host beside a GPU: the anchors' values, their decoding, and page faults.
That projects to two minutes for 140 GB of small experts, and to much less for a dense model, which has a tenth as many anchors. The rest is scans of the rank's own memory, which a GPU does itself.

In real vLLM with AMX, which tiles the experts, a profile of the trial at 0.5 GB had 26 of its 43 processor seconds in the passes that index each cell of a tiled link, and 12 in its eight loads. A link whose tiles are even is now one strided view.
On four busy cores, before that change, a start at 1.6 GB took 116 s with the trial and 54 s without. On the idle machine, which has no AMX, it took 56 and 51 s. The start without the trial shares its machine with the start of the fresh server, so both gaps are somewhat too small.

Two savings were not built:

- **Keeping the map on disk** would spare later starts five of the eight loads. It would need no trust, since the trial proves a map anyway. It would not help a new host.
- **Proving the map with the trial's own noise** would spare every start two loads and three passes: write the weights over the noise, and compare each storage's checksum with the first full load's.

## Wrong guesses

- We expected a server in FP32 to derive all of its BF16 weights. It doesn't: the two bytes are the high half of a cell whose low half stays zero, so the tables fit. The same holds for the biases that AMX widens.
- We expected AMX's tiles and its FP8 kernel to need reloading. Both only move bytes.

## The pause on an idle machine

`python -m benchmarks.swaps` swaps a model of 1.6 GB with experts through a real worker and vLLM, under traffic, and writes `results/swaps.json`. Each version changes 3% of the weights, and the busiest expert eight times as much.
This is one run on an idle 32-core EPYC VM, with eight threads for vLLM. The bits and logprobs after the last patch equalled a fresh server's, and no rollout failed.

| Seconds | 20 patches | 5 full loads |
|---|---|---|
| The pause, at the median | 0.142 | 1.10 |
| The shortest and the longest | 0.123 to 0.241 | 1.05 to 1.15 |
| The rank's part, at the median | 0.080 | 1.04 |
| The server's start | 56 with the trial | 51 |

The pause is the worker's `swap_pause_s`, and includes the wait for the step that is running. The rollouts go on across versions, so it has no drain. The worker held at most 2.07 GB.

## The steps of the patch trial

A server takes patches only after it has passed a trial, as part of its first load of a layout:

1. It loads the version in full. The worker notes the logprobs of 48 tokens, and a checksum of every tensor.
2. Its ranks learn their maps and load noise. They write other weights over that through the maps alone, and the server generates.
3. They write the version through the maps alone. The checksums and the logprobs must now equal those of step 1.

If two full loads give different logprobs, as some GPU kernels do, the patched ones may be off by three times that, and at most by 0.03 on average.
The trial shows no image, and can't vouch for a hidden copy of an expert that its prompt never picks.

The trial costs eight loads and some more passes over the weights. That projects to a few minutes for 140 GB, at every start of a server. It must fit in the engine's `load_timeout_s`. vLLM's ranks that have learned for 300 s give up.
If a trial twice kills the server or times out, the worker keeps to full loads until it is restarted. One that meets NaNs is put off to a later version. A server that you start keeps its result when its worker restarts.

No map is written for any model. Each rank learns where every element of the checkpoint lies by loading made-up weights through the engine's own loader.
That covers fused and sharded matrices, experts, tied weights, and FP8 with its scales, wherever the engine only moves bytes.
A tensor that has changed too densely for the patch is copied whole. A layer that computes its memory from the weights, as Mamba's does from `A_log`, is reloaded alone with each patch. If such layers have over half of the weights, the server gets full loads.

## Which models were patched

After 20 patches, every tensor and the logprobs equal those of a server that was started on the same weights. That is tested on a CPU with small random models:
Qwen2, tied Qwen3, Qwen3 with experts, Qwen3 in blocks of FP8, and Falcon-H1. Servers with two ranks are compared with a full load.
`tests/engines/vllm_patches.py` also has Llama, Gemma 3, DeepSeek-V3, gpt-oss and AMX's tiles, which passed outside CI. So did two stages of a replica, in `tests/engines/vllm_stage_models.py`.

On SGLang, the same comparison with a fresh server is tested for tied Qwen3, OLMo 3 and Llama. Qwen3 with experts, Gemma 3, and Qwen2 on two ranks, passed outside CI.
Quantized layers, Gemma 2 and DeepSeek-V3 are also patched through SGLang's loader alone, and compared with a fresh model's tensors.

`python -m tests.engines.vllm_swaps --patches` kills vLLM's rank, its API and the worker among patches, under load, and checks every sample against transformers.
