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

## The check as it was built

vLLM's reload is silently wrong for some kinds of layer. The worker corrects
those that are known, and refuses a model that still has a copy of the random weights that its server
started on. For the rest, it first starts a server on the version's own weights, and asks it about one text, and about one image if it takes images.
The server that will serve then loads other weights, and loads the version. It must have the same checksum for every tensor, and give the same
logprobs, within 0.03 on average. Otherwise the worker refuses the version, and names the tensors that differ.

The checksums cover the parameters, the buffers, and the floating-point copies that layers keep in attributes, closures and kernel objects. A tensor that the request itself changes is scratch space, and is left out.
If a refusal names scratch space that only larger batches use, list it in `scratch_tensors`. State inside a kernel shows only in the logprobs.

Then transformers scores the same 48 tokens on the CPU, from the worker's buffer, in FP32 and in the weights' dtype. In a pipeline each host computes its own layers. The version is refused if vLLM's median
token is off by over 0.02, and by over five times what rounding explains. The last 16 tokens are made one by one, and their median may be off by 0.1, or ten times that. For LoRA that is done again, with a made-up adapter on the same layers, apart from experts. If vLLM computes that otherwise,
the adapter is added to the base instead. A server that you start is compared too, in its own environment.

The worker logs a warning and leaves this out for a quantized cache, and for a model that transformers lacks. Of quantized weights it compares only blocks of FP8, MXFP4, GPTQ and AWQ of 4 or 8 bits,
and compressed-tensors with one scheme of integers or FP8, whose inputs are unquantized or have 8 bits and a scale for each token or group.
transformers needs memory for one layer in FP32, and may take three quarters of what its container and its host have free.
If that is too little, or it fails otherwise or takes over 300 s, the worker serves with that warning, and tries again after its own next start.

This costs one more start, the first time that a host meets a `config.json`, a dtype, `arguments`,
`environment` or a set of installed packages. A verdict remembers the result. That start
must fit in the engine's `load_timeout_s`, so raise it for a model that takes over 10 minutes. transformers is shown no image.

A server that you start is checked once after each start, for the cost of two loads. The worker asks it the prompt, has it load
other weights and then those in its own folder, and asks again. It is refused if the checksums or the logprobs differ, or if the other weights left
any tensor of a layer as it was.

That can't see a value which a layer derived at the start and keeps elsewhere, such as inside a kernel. So it is enough only for
models that are known to keep none: unquantized Llama, Qwen2 and Qwen3 without experts, in vLLM 0.32. They were tested on a CPU.

**Any other model or release needs a second start**, and the worker is stale and says so until then:

1. Start the server as usual, and wait until the worker's `/status` asks for a second start. It has then kept the server's answer.
2. Restart the server on the same folder, with `--load-format dummy` added. The check is now as strict as that of the worker's own server.

Do that on one host, and share its verdict. Later starts need no check, and may be on the weights of any step, or on dummies.
The self-check can mistake a constant tensor for a stale copy of the weights. A second start lets it tell them apart.
