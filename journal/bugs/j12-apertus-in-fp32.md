# J12: Apertus was off by 1e-3 in FP32

**Found by** a review of the journal, in an earlier measurement.

**Cause.** vLLM and SGLang keep the parameters of its activation in BF16, whatever the model's dtype, and take their softplus so.

**Fix.** Both now build it in the model's dtype, as transformers does (`vllm/corrections.py`, `sglang/corrections.py`). vLLM is then within 1e-4.

**Test.** "apertus" in `test_odd_layers_are_reloaded_like_a_fresh_models_or_refused` and in `test_parts_that_no_server_here_runs_are_corrected`.

**Cost.** None.
