# vLLM normalised images with random numbers, and kept a cache's random scales

**How it showed.** On Qwen2.5-VL, every chat with an image had other tokens than a stock vLLM's, with no error. An INT8 model with
`--kv-cache-dtype fp8` and no scales of its own died in its warm-up. Found by a tester of clients and connectors.

**Cause.** vLLM's dummy start also randomises what a model is built with and no checkpoint has: persistent buffers, and the default
scales of a cache. No load renews them, and they are too small for `Leftovers` to tell. The reload has two faults of the same kind. It
fills a buffer that is beside a weight with uninitialised memory, and it keeps a buffer or scale that only an earlier version had.

**Fix.** `vllm/defaults.py` registers a dummy loader, through vLLM's public registry, that leaves these tensors as they were built. Each
load begins by putting the buffers back to those values, and has vLLM make anew the scales that a version no longer has.

**Test.** `test_odd_layers_are_reloaded_like_a_fresh_models_or_refused`: its findings from "fp8 cache" to "and not again".

**Cost.** A copy of the persistent buffers in the host's memory.

**The attempt to break it.** A tester found Qwen2.5-VL, and INT8 with an fp8 cache, equal to a stock vLLM on a cluster. So were 11 more
setups in one process, after every reload.

**A regression.** The tester also found that a first version without a router's trained bias was now served, where it had been refused.
Only its random start had given it away. So a buffer or scale of 16 elements or more starts random again, and every load must fill such a
buffer. The exception is a buffer that the reload would blank, beside a weight, which was never refused. The findings "no bias", "no table" and "both" test it.
As before the first fix, a model with a large constant buffer that is alone in its layer is refused.

**What was left (W22).** A first version that lacked a smaller trained buffer, or one beside a weight, was served with its default, as by a stock
vLLM. Nothing in vLLM's model tells it from a constant that no checkpoint has, such as an image's normalisation. transformers' model does, and
[each rank now asks it](../engine-fit.md).
