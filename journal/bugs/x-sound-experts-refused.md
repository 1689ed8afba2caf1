# The self-check refuses a sound model with experts, now and then (open)

**Found by** an independent test of the self-check.

**How it showed.** Of 62 tiny random Qwen3-MoEs with 4 layers and 2 of 8 experts, a worker's vLLM refused one, twice of two times. It was off by 0.062, where rounding explained 0.010. No trained model was tried.

**Likely cause, not traced.** Rounding picks another expert, which moves all later tokens, and transformers' one run in BF16 happens not to. A third of the tokens are the same one, so they move together.

**Test.** `test_sound_experts_that_round_unluckily_are_not_refused` has those two medians, and is expected to fail. It runs no model, since another processor would round otherwise.

**Left to try.** No fix was attempted. A second prompt before a refusal would help, but must be shown to refuse still the wrong models of [W45](w45-engines-compute-otherwise.md), of which the nearest was off by 8 times its rounding.
