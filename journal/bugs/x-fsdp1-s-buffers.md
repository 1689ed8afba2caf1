# FSDP1 with BF16 buffers was refused only at its second publish

**Found by** an independent test of the clients.

**How it showed.** Under accelerate's policy for `bf16`, step 0 was published and step 1 refused for rounded rotary frequencies. The error's remedy didn't help.

**Cause.** FSDP1 casts buffers at its first pass, after our check.

**Fix.** Its `buffer_dtype` is checked, and the error names it. No version could be right, as engines make their own frequencies.

**Test.** `test_fsdp1_that_will_round_the_frequencies_is_refused_at_once`.

**Cost.** One more pass over the list of layers. Not measured.
