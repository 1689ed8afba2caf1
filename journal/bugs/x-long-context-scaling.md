# Ministral 3 and Llama 4 were another policy in a long context

**Found by** an independent test of the clients.

**How it showed.** On vLLM, the mean gap to the trainer's logprobs rose from 0.022 to 0.088 at Ministral 3's token 16,384, and from 0.012 to 0.035 at Llama 4's token 8,192. The self-check ends long before.

**Cause.** Both scale their queries by position. vLLM reads Ministral's setting only in Mistral's own format, and replaces Llama 4's by whether the context exceeds 32,768. SGLang looks for Ministral's length in the wrong place.

**Fix.** Each engine's ranks now give the model the configuration's values (`vllm/corrections.py`, `sglang/corrections.py`). Mistral 4 has the same setting, and neither engine has a model of its own for it under transformers' name.

**Test.** `test_odd_layers_are_reloaded_like_a_fresh_models_or_refused`, with those lengths at 8, and `test_parts_that_no_server_here_runs_are_corrected`.

**Cost.** One multiplication in each layer, which the trainer has too.
