# With AMX, vLLM couldn't reload DeepSeek, and died at Phi's first token

**Found by** CI, on its first machine with AMX.

**How it showed.** DeepSeek's load raised in vLLM's attention for AMX. Behind that, Phi loaded, and then its head raised "expected scalar type Float".

**Cause.** With AMX, latent attention frees `kv_b_proj`'s weight once it has packed it, so a reload had nowhere to put the new one.
And the kernel for small matrices needs its bias in FP32. The bias that we add to Phi's head had never been packed, so it stayed BF16.

**Fix.** Each load first gives that weight memory again, and the head is packed once it has its bias (`vllm/packing.py`).

**Test.** `test_odd_layers_are_reloaded_like_a_fresh_models_or_refused`, which fails for each only on a processor with AMX. It also passes with AMX hidden from torch and oneDNN.

**Cost.** Those weights have a second copy during a load.
