# K26: the self-check passed a reload that was wrong only for images

**Found by** a review of the documents.

**How it showed.** A model that keeps a number from its first weights, and uses it only for images, was served.

**Cause.** The fresh server and the reloaded one were asked only about text.

**Fix.** A model that takes images is also shown one (`vllm/self_check.py`). A server that fails on it may be meant for text alone, so it is served with a warning, and is not shown the image again.

**Test.** The end of `test_a_rollout_whose_image_was_cached_goes_on_across_versions`. The model above was refused too, in a run of its own, which costs two starts and is not kept.

**Cost.** Three more short requests for each setup.

**Still open.** Sounds, a model with no chat template, and a stale value that moves the logprobs by under 0.03. transformers' reference has no image.

| Judged, not built | Why not |
|---|---|
| Compare two loads on one server, bit for bit | A value from the first load is the same in both. Only another process shows it, and on a GPU that may tune other kernels. |
| Allow no gap on a CPU | It helps no GPU, and a server that you start may have kept its answer from a start with other threads. |
| Play the model a sound | The tests' vLLM has no library that reads one, so it could not be tried. |

**A vLLM that you start** was listed as missing a value that a layer derived from its first weights. It doesn't serve such a model: all but unquantized Llama, Qwen2 and Qwen3, which keep none, are refused until a start on dummy weights has been compared (`test_a_model_that_keeps_a_value_from_its_start_is_never_served`).
A plugin could still put a layer of its own into those three. They now need that start too ("untested with a plugin's layer" in `test_odd_layers_are_reloaded_like_a_fresh_models_or_refused`).
