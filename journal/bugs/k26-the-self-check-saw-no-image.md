# K26: the self-check passed a reload that was wrong only for images

**Found by** a review of the documents.

**How it showed.** A model that keeps a number from its first weights, and uses it only for images, was served.

**Cause.** The fresh server and the reloaded one were asked only about text.

**Fix.** A model that takes images is also shown one (`vllm/self_check.py`). A server that fails on it may be meant for text alone, so it is served with a warning, and is not shown the image again.

**Test.** The end of `test_a_rollout_whose_image_was_cached_goes_on_across_versions`. The model above was refused too, in a run of its own, which costs two starts and is not kept.

**Cost.** Three more short requests for each setup.

That still missed sounds, a model with no chat template, and a stale value that moves the logprobs by under 0.03. The checksums below close most of that.

| Judged, not built | Why not |
|---|---|
| Compare two loads on one server, bit for bit | A value from the first load is the same in both. Only another process shows it, and on a GPU that may tune other kernels. |
| Allow no gap on a CPU | It helps no GPU, and a server that you start may have kept its answer from a start with other threads. |
| Play the model a sound | The tests' vLLM has no library that reads one, so it could not be tried. The trainer's logprob check compares real rollouts with sounds. |

**A vLLM that you start** was listed as missing a value that a layer derived from its first weights. It doesn't serve such a model: all but unquantized Llama, Qwen2 and Qwen3, which keep none, are refused until a start on dummy weights has been compared (`test_a_model_that_keeps_a_value_from_its_start_is_never_served`).
A plugin could still put a layer of its own into those three. They now need that start too ("untested with a plugin's layer" in `test_odd_layers_are_reloaded_like_a_fresh_models_or_refused`).

## Checksums of every tensor

The fresh and the reloaded server now each give a checksum of every tensor that their layers lead to, and of each layer's plain floats. No request has to use a tensor for it to count.
The test is "slightly stale" in `test_odd_layers_are_reloaded_like_a_fresh_models_or_refused`, where no logprob differs at all.

| Choice | Why |
|---|---|
| By a tensor's path and its own elements, and not by storage | After a reload, gpt-oss's kernel has copies of its biases, where a fresh one has views. Padding is uninitialised. |
| A tensor that the probe changes is left out | It is scratch space, whose unused part differs between processes. |
| Integers count only in parameters and buffers | oneDNN's handles are tensors that hold an address. |
| A packed matrix that oneDNN hides is sampled by one-hot inputs | A sum could depend on the number of threads, which may differ between the two starts of a user's server. |

On a CPU with AMX, 24 sound setups showed no difference, in 52 to 97 checksums each. They covered experts, latent attention, Mamba 2, a gated delta net, LoRA's slots, an FP8 cache, the transformers backend, GPTQ, AWQ, INT4, INT8, and FP8 by block and by channel.
vLLM's CPU build can't start on FP8 with a scale for each tensor. MXFP4 and GPUs were not tried, so `scratch_tensors` lets an operator pass over scratch space that the probe doesn't touch.

## What no fix can remove

A value inside a library's private memory or a compiled kernel can't be read, and a kernel's own integers can't be told from its addresses and workspace.
Those show only through logprobs. Two starts on a GPU may tune different kernels, so that comparison needs a tolerance, and it sees only the inputs that it is given.
