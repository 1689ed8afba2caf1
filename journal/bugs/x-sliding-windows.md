# Three sliding windows were not the trainer's

**Found by** an independent test of the clients.

**How it showed.** Past a window of 80 tokens, the mean gap to the trainer's logprobs rose from about 0.015 to 1.09 for Qwen2-MoE on vLLM. It rose to 0.026 for Cohere 2 on vLLM, and to 0.11 for CWM on SGLang.

**Cause.** vLLM's Qwen2-MoE has no window. Its Cohere 2 has one that is a token too wide, and so has every model that SGLang takes from transformers.

**Fix.** Those layers are built with the configuration's window (`vllm/corrections.py`, `sglang/corrections.py`).

**Test.** `test_odd_layers_are_reloaded_like_a_fresh_models_or_refused` and `test_parts_that_no_server_here_runs_are_corrected`.

**Cost.** None.
