# LoRA is served as it is trained

The publisher used to add the adapter to the base and round the sum to BF16. The trainer computes with the two apart, and an RL step moves a
weight by far less than half of BF16's spacing. So workers served nearly the base, under a hash that was right. LoRA on experts, GPT-2 and Falcon was refused.
Everything here ran on a CPU, with PEFT 0.22, transformers 5.19 and vLLM 0.32.

## Apart or merged

One Llama layer of width 2048 (30M weights with BF16 values), rank 8 on every projection (229k factors), AdamW at 1e-5 on random tokens.
"Share" is the projection of the served update on the true one, and "error" the norm of their difference over the true one's. Bytes are `Version.size_bytes` of one more step.

| | Share after 10 steps | Error | Bytes | Share after 100 | Error | Bytes |
|---|---|---|---|---|---|---|
| Merged into BF16, as before | 8% | 0.97 | 143 kB | 23% | 0.92 | 148 kB |
| Merged into FP32 | 100% | 0.0002 | 39 MB | 100% | 0.00007 | 38 MB |
| **Apart, in FP32** | 100% | 0 | 568 kB | 100% | 0 | 538 kB |
| Apart, cast to BF16 | 100% | 0.0024 | 113 kB | 100% | 0.0024 | 87 kB |

A wrong guess was that the adapter would be the smaller delta. The merged one is a quarter of its size, because it leaves out 92% of the update.
Merging stays, on request. Its sum is now made in FP64 on the CPU, a chunk at a time, since a product on the device obeys the trainer's TF32 setting. What that costs a large model was not measured.

## Where the adapter's configuration goes

| Option | Verdict |
|---|---|
| A small file, as `config.json` is | The hash leaves files out, so two alphas would share a hash. Files are also inherited by the next version, dropped by `files={}`, and restart vLLM when they change. |
| No configuration, with the scale multiplied into B | The version would not hold the trainer's bits. |
| **A tensor of bytes among the weights** | It is hashed, and comes and goes with its adapter. Readers see one odd tensor. |

The first two were not built. The configuration is made from the live layers, since `peft_config` knows nothing of `set_scale`, and would make a loader run PiSSA on the base again.
It names every layer in full: given `gate_proj`, PEFT would adapt a mixture's experts too.

## Dtypes

At first `dtype=` cast the adapter too. That is harmless while B starts from zero, as in the table. But an adapter that was trained before has factors near 0.02, where BF16's
spacing is 1.2e-4, as large as ten RL steps. So the adapter keeps its dtype unless it is named, and the callback names it only under autocast, which makes the same cast.

vLLM holds factors in the base's dtype. Refusing FP32 factors would refuse PEFT's default, and rounding them brings the blur back. So each is split as `high + low`, and
`[A_high; A_low; A_high]` with `[B_high, B_high, B_low]` is one adapter of thrice the rank. Its weights are within 2^-16 of the trainer's, and PEFT's logprobs with it within 1e-4.
An exact split would take nine times the rank. The cost in tokens a second was not measured.

PEFT adds LoRA to experts as `W + BA` in W's dtype at each forward pass. An engine in BF16 would thus round away what an FP32 trainer keeps, even with the adapter apart.
The configuration therefore says when the trainer did so in FP32. PEFT warns that it doesn't know that setting.

## vLLM

| Tried on a stock server | Result |
|---|---|
| Qwen2, every projection, FP32 | Logprobs within 6e-6 of PEFT's, where the base is off by 4.1 |
| Qwen3-MoE, attention only, with the experts left out of `--lora-target-modules` | It dies at the first step: with LoRA on, experts always take the Triton kernel. |
| GPT-2 and Falcon | Their models have no LoRA. With `--model-impl transformers`, neither starts. |

Through our own engine, 10 more dense architectures were within 2e-5 in FP32, as was Llama on two ranks. GLM-4's `gate_up_proj` and GPTBigCode's `c_attn` have no place in vLLM.
GPT-NeoX was once off by 4.0, which looked like a misplaced adapter. It was off without one too: the test's configuration had a stray `num_key_value_heads`.

For such layers, and for the last two rows, the rank adds the adapter to the base in FP32 as it loads. Forward hooks of our own were not built: they would not survive compilation, and would repeat vLLM's sharding.

vLLM picks an adapter by a request's `model`, so the adapter is registered under the served name, and under no name. It has one id and one path for all loads.
With an id for each load, a request that was still with the tokenizer could have brought an old adapter back. The pause of each load drops the prefix cache.
vLLM skips factors that it has no layer for, so the ranks compare notes. Loaders go by paths that LoRA layers lengthen, so those layers are taken out while a base loads.

## Keeping the base

The manifest's chunk hashes give the base's hash without reading it. Comparing two manifests would not be safe: if memory had rotted before the engine took its copy, every later step would keep
that copy. So the engine hashes the bytes once, after it has copied them, and keeps the base only while later manifests agree with that. A base that is trained too pays for this hash at each step.
Through a real worker, a tiny Qwen2 on vLLM was served 0.7 s after each publish, and 54 s after the first adapter, which restarts the server and runs the self-check.

## What an independent try found

A tester who had not read this page compared real workers' logprobs with the live PEFT model's, on the transformers engine and on vLLM's CPU build with default settings.
The models were SmolLM2-135M and GPT-2 under TRL's GRPO and SFT trainers at 1e-5, and about 25 tiny architectures, among them five mixtures of experts and both Falcons.
Sixteen of those ran on the vLLM engine alone, without a cluster or the self-check. Most runs on transformers had a shorter lease.

In FP32 the tiny models were within 2e-5, except Apertus on vLLM, which was off by 1.5e-3 with its adapter and by 1e-3 without.
Two steps moved SmolLM2's logprobs by 1.9e-4, and the worker was within 8e-6 (root mean square).
In BF16 on vLLM it was within 0.05 to 0.11, where the adapter's effect was 0.2 to 0.5. The same figure without an adapter was not measured.
rsLoRA, patterns, saved modules, embeddings, two adapters, TRL's reference adapter, the prefix cache, `segments` across a swap, a killed vLLM, `attach` and `export` were right.
So were an adapter that came, changed its rank and went, rollbacks across those, and a cluster that the last release had filled with a merged version.

| Fault | How it showed | Fix |
|---|---|---|
| With verl's default for LoRA, every update was the untrained base. | In verl's source: it asks its training engine for the base alone, and drops the adapter's configuration. | We take the training engine, and refuse if it has such a configuration. Looking for `.base_layer` in the names would have rested on one exporter's spelling. |
| Served apart, Llama 4's adapter was wrong. | vLLM permutes the rows of queries and keys as it loads them, and not an adapter's. A Llama 4 without experts, made to take a GPU's path, was off by 2.0. | B is permuted likewise. The sum in FP32 would also be right, but doubles a very large model. |
| Under mixed precision, the callback rounded DoRA's updates away. | Three steps changed 99.98% of SmolLM2's magnitudes, and none after the cast. Autocast doesn't touch them. | DoRA is left uncast. |
| A PEFT state dict made the transformers engine stale, where it should be skipped. | The check raised before it had let go of the buffer. | It lets go first. |
| So would a LoRA version of a model that vLLM can't import. | The question whether it has LoRA raised an error that was no refusal. | The trial of a start answers for it. |

Llama 4 was found by searching vLLM's loaders for permutations, so a model that is added later may go wrong in the same way. A check at run time, of an adapter apart against
its sum, would cover that and the GPU's kernels. It was not built: the sum can't be made for tied or quantised weights, and in 16 bits it needs a tolerance that only a GPU can tell.
Qwen3.5 was not tried on vLLM, which needs torchvision for it.
