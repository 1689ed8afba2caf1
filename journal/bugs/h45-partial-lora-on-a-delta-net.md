# H45: Qwen3.5 with LoRA on only some projections restarted vLLM again and again

**How it showed.** With factors on `in_proj_z` and none on `in_proj_qkv`, vLLM refused the adapter. The worker fell back to FP32, in which that model's kernel dies. Found by an independent test of a lab's whole loop.

**Cause.** vLLM joins the two layers, and takes a missing first part to cover all of the joined one.

**Fix.** The worker adds factors of zeros for the first part, so vLLM takes the adapter as it is.

**Test.** `test_a_gated_delta_net_takes_factors_for_only_some_of_its_projections`, against the layer that places vLLM's factors. One run of a whole server, with torchvision added, was within 1% of the adapter's effect.

**Cost.** None: vLLM has room for those factors anyway.

**Still open.** Any other fault that shows only in a load still makes the worker refuse, where it could have served the older version.
