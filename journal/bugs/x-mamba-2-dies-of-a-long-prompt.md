# On a CPU, one long prompt killed vLLM for a Mamba-2 model

**How it showed.** Prompts of 257 to 600 tokens killed the server for Falcon-H1, each time. Found by an independent test of the clients.

**Cause.** For the prefix cache, vLLM's Mamba-2 layer offers its state from the middle of a step, which the kernel for CPUs can't give.

**Fix.** Our ranks for CPUs withdraw that offer, so vLLM ends a step where it wants a state (`vllm/cpu_rank.py`).

**Test.** `test_mamba_2_reads_long_prompts_and_their_cached_prefixes`.

**Cost.** One more step for such a prompt.
