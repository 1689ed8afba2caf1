# A request with a seed killed vLLM on a CPU

**How it showed.** Twelve seeded rollouts at a time, cut by swaps, killed the server in 6 of 9 runs: "CPU Generator does not use offset". Found while trying to break
[another fix](x-vllm-stop-and-reasoning.md), and it was there before that.

**Cause.** vLLM samples even for a prompt that it has only partly read, and then winds that request's generator back. A CPU's generator can't be wound.

**Fix.** Our CPU rank keeps such a request's generator out of that step.

**Test.** `test_a_seeded_prompt_may_be_read_in_two_steps`.

**Cost.** The rank reads two more of vLLM's fields. Nothing changes on a GPU.

**Trying to break it.** Nobody has.
