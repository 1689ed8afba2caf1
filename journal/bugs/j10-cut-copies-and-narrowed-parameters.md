# J10: vLLM's load could drop or round part of a tensor unseen

**Found by** a review of the journal.

**How it showed.** A loader that copied a tensor and then took its first rows was passed. So was a model that narrowed an FP32 parameter to BF16 after loading it.

**Cause.** A copy counted as a use of the whole tensor, and values were followed only as far as their parameter.

**Fix.** Of a copy that is gone after the load, only what was read from it counts. In a model that is not quantized, values are followed beyond their parameter too (`vllm/reads.py`).

**Test.** "a copy with more rows" and "narrowed and rounded" in `test_a_version_that_the_model_would_not_be_is_refused_by_name`.

**Cost.** More bookkeeping in the first load of each layout, which was not measured.

**Not seen.** Tensors that are joined and then cut, rounding inside a native kernel, and a quantized model's scales, which its kernels take in dtypes of their own.
