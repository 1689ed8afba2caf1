# LoRA under FSDP1's `rank0_only` raised `KeyError`

Found by an independent test of the clients.

**Cause.** The other ranks get an empty state dict, and looked for their adapter's factors in it.

**Fix.** Such a rank offers nothing. Overriding the setting would gather the whole model on every rank.

**Test.** `test_lora_that_a_rank_has_little_of_has_the_whole_model_s_hash`.

**Cost.** None.
