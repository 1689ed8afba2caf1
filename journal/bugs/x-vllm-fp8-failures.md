# In FP8, vLLM couldn't load Mistral 3, and with AMX died of Qwen2

**Found by** an independent test of FP8, and by our first run of vLLM's own FP8 kernel for AMX.

**Cause.** Mistral 3's loader renames a block's scales to a whole tensor's. The kernel needs its bias in FP32, and vLLM gives it one in BF16.

**Fix.** A layer that has only block scales gets them under their own name, and the bias is widened (`vllm/corrections.py`).

**Test.** `test_mistral_3_s_loader_finds_the_scales_of_fp8_blocks` and `test_the_fp8_kernel_for_amx_gets_its_bias_in_fp32`. On that kernel, a tiny Mistral 3, Qwen2 and DeepSeek-V3 were also reloaded once, and agreed with transformers.

**Cost.** A copy of the bias in each step of that kernel, which was not measured.
