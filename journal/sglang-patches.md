# Patches on SGLang

The ranks' side is `integrations/sglang/patching.py`, and the worker's is `engines/sglang/ranks.py`. The trial and the choice between a patch and a full load are [shared with vLLM](vllm-patches.md). Nothing has run on a GPU.

## Reaching the ranks

| Option | Verdict |
|---|---|
| `--custom-weight-loader` | It runs only between calls that unpack and repack all the weights. |
| Routes and messages of our own | They would need their own copy of the update's lock, its label and its flush, and of the fan-out to replicas. |
| **An order in the `manifest` of `/update_weights_from_disk`, and questions as an action of `/weights_checker`** | Chosen. SGLang passes that field to its schedulers and doesn't read it. A patch then changes the label and drops the cache exactly as a full load does. |

The same field names the tensors that the loader must skip. Before that, a version with an adapter or with a spare tensor was copied to a scratch folder at each load, which would have cost more than the patch saves.

**The ranks know their base by its label, and not by its hash.** Hashes are public, so whoever has the server's key could load other weights under the base's hash.
A patch would then carry those weights into a version with a true tag, wherever it changes nothing. The server hashes every label that it is given, so no label can be given twice.

**A patch doesn't wait until the worker has written its buffer,** unless something needs values from there: a reloaded layer, a tensor that is left out, an adapter, a tied pair that the version has twice, or a tensor that is wider than SGLang's dtype.

## Layers that are reloaded

vLLM's loader tells which tensors feed a layer, and SGLang's doesn't. So with each patch the loader gets every tensor that has a place in a derived layer, and every tensor that has no place at all. Only the derived layers are unpacked and repacked.
We first meant to ignore the tensors without a place if nothing was derived. But one that feeds hidden memory, which the trial's prompt doesn't use, would then have stayed stale.

That choice can be too small, so each rank also compares its derived storages at the trial's end with those after a full load. The worker's own checksums cover only the parameters and buffers.

## What has run

All of this ran on a CPU, with random models of a few megabytes. So it shows exactness, and no pause was timed.

| Case | Compared with | Result |
|---|---|---|
| Tied Qwen3 with overlapping steps, OLMo 3, Llama | the server as it started, after 20 patches that lead back to those weights | equal checksums and logprobs |
| Qwen3 with experts, Gemma 3, and Qwen2 on two ranks, once each outside CI | the same | the same |
| Qwen3 through a real worker, under rollouts, three runs of 20 patches (CI runs 4) | the trainer's logprobs for each segment, and a full load | equal |
| FP8 by rows, dense and with experts; W8A8; DeepSeek-V3 | a fresh model's tensors, through the loader alone | equal, with nothing reloaded |
| Gemma 2 | the same | equal, with its norms reloaded |
| FP8 in blocks as on Blackwell; GPTQ | | full loads, as most weights are converted or packed |

We expected Gemma 3 to have derived norms. It has none on SGLang, so it did not test the reload, and Gemma 2 took its place.
Blackwell's layers are requantized, which changes nothing if the published scales are powers of two. But the noise has other scales, so they count as derived. Probes with such scales might make them patchable.
Data-parallel replicas and speculation have not run with patches.

## Requests across versions

SGLang refused `across_versions`, so each swap drained its rollouts for up to 10 s. The code is `engines/sglang/across.py`.

| Option | Verdict |
|---|---|
| SGLang's own `/pause_generation` with `retract`, and its spans of weight versions | Read, and not run. A paused server can't run the token by which each load is tried, so the paused requests would go on before the load had passed. An abort of the other requests reaches them too. Its OpenAI routes give only one choice's spans. |
| **Abort the request at the load, and resume it from its tokens afterwards** | Chosen. Resuming already keeps grammars, penalties and stop strings, and each part has its own label to check. |

Both read the prompt and the tokens again, since the cache is dropped. The chosen one also sends and tokenizes the request again, and is for one choice of one prompt, which is what `segments` asks for.
