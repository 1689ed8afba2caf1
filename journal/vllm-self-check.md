# Checking vLLM's reload against a fresh server

**Problem.** vLLM's reload was [silently wrong](vllm.md) for several kinds of layer, and each was found only by comparing with a fresh server. For any other
model, kernel or kind of parallelism, the documents asked the user to make that comparison.

**Options.** Only the last was built.

| | Why not, or why |
|---|---|
| Refuse what is not on a tested list | It costs no time. But the list would have six architectures, on a CPU alone, so it would refuse nearly every real user. |
| A second model in the rank | It needs the device's memory twice, and shares no CUDA graph or kernel state with the first. |
| transformers as the reference | It needs a tolerance for other kernels, and a forward pass of the whole model on the host. |
| Start on the version, reload it, and compare | It needs no second start, but a stale copy then holds the right values. |
| **A fresh server first, then the usual one** | It is the comparison that found each bug. It costs one start, once for each host and configuration. |

**A wrong guess.** The first draft compared right after the server's first load. A test model that keeps a number from its first step passed it: an eager server
on a CPU takes no step before that load, so the number was right, and would have been stale from the second version on. Now the server first loads half of each
value and answers the prompt, and only then loads the version. Halving needs no second copy of the model, and keeps scales and ties valid.

**Results**, with tiny models on a busy Xeon. The two servers' logprobs were equal to the last digit in each case.

| Setup | Both starts and the check |
|---|---|
| Qwen2, data parallel over 2 | 43 s |
| Idefics3 with `--language-model-only` | 44 s |
| Qwen2, 2 pipeline stages, compiled | 72 s |
| Qwen3-MoE, compiled | 78 s |

Expert parallelism, data parallelism with experts, and eager pipeline stages kill even the fresh server on a CPU, so the worker never serves them.

**What is a guess.** The tolerance of 0.03 in mean logprob is for GPUs, where two starts may tune other kernels. It has not been run on one, and `self_check = false` is there
in case it is too tight. The prompt has 32 tokens and no image, so it reaches neither every expert nor an image encoder.
