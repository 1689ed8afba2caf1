# K31: under a grammar, vLLM's logprobs were among the allowed tokens alone

**How it showed.** A token that a schema or a forced tool left no choice about had the logprob 0. Found by a review of the documents.

**Cause.** Both of vLLM's model runners write the grammar's mask into the logits before the sampler takes its "raw" logprobs.

**Fix.** A step with a grammar keeps a copy of its logits, and the logprobs, likeliest tokens and ranks are taken again from that (`vllm/grammars.py`). `--logprobs-mode processed_logprobs` is left alone.

**Test.** `test_logprobs_under_a_grammar_are_the_models_own`, on a real server. The runner that GPUs use can't start on a CPU, so `test_the_runner_for_gpus_takes_its_logprobs_from_before_a_grammar` runs its step with stand-ins for the kernels.
Drafts under the first runner are from reading.

**Cost.** A copy of the logits and one more softmax in each step that has a grammar. It was not measured on a GPU.

**Not taken.** Scoring the reply again: a rollout across versions has outlived the weights of its earlier spans.
