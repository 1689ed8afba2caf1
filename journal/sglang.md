# SGLang: asking the server what it loads, and passing on its own replies

All of this ran on SGLang 0.5.23 on a busy CPU, with tiny models. Nothing ran on a GPU.

## Does the server run the version?

**The problem.** SGLang skips names that it doesn't know, and casts whatever it takes. We compared a
version with the server's folder, which is usually an export of that version. So a Qwen3-MoE with
fused experts was served without any experts, with logprobs off by 3.6. And a list of names said
which tensors stay in FP32, so ERNIE 4.5's router bias was rounded under the exact tag.

| Reference | Catches | Misses |
|---|---|---|
| The server's folder | A later version that lacks a tensor | All that is wrong with the first. It also refused a trainer's versions after a release with spare layers. |
| transformers' model of `config.json` | Missing, stray and misshapen tensors, one expert's too | What transformers has and SGLang ignores: Cohere2's untied head, Llama's `mlp_bias`. All rounding. |
| A list of architectures that keep a bias in FP32 (not built) | That bias | Every other tensor, and the next release of SGLang |
| Logprobs against transformers' (not built) | Large faults | Rounding. It also needs the model in the worker's memory. |
| The server's own checksums, before and after a made-up tensor | What is skipped, rounded, or never written, by kind | One layer's missing tensor, and quantized tensors |

We use the second and the last, since each covers the other's gap. The folder still counts for a
model that transformers lacks, and for a quantized one's scales.

`/weights_checker` can also fill the model with random numbers, which would show at once what a
load leaves unwritten. We didn't use that: it also overwrites constants that no load restores.

The probe loads a block's tensors together, since DeepSeek's loader writes `q_a_proj` only with
`kv_a_proj_with_mqa`. It loads each block twice before it changes anything, in case every load
repacks other weights.

**What it found.** It passed Llama, Mistral, Mixtral, Phi-3, Qwen2 (also on two ranks), Qwen3, both
their mixtures, Qwen2.5-VL, Gemma 2 and 3, OLMo 2, GPT-2, GLM-4 MoE, DeepSeek-V3 and ERNIE 4.5, with 9
to 31 kinds each. It saw GLM's and DeepSeek's router bias kept in FP32, and ERNIE's rounded. It
refused the fused experts, Cohere2's head and Llama's MLP biases. GPT-OSS, Qwen3-Next and Idefics3
did not start here, and no quantized model was tried.

**What it costs.** A worker's first load took 6 to 10 s, with the process that builds transformers'
model, and later ones 0.1 to 0.3 s. The worker now needs transformers. Each step of the probe has
SGLang hash its whole model, which was not measured at a real size. Pipeline parallelism is refused,
since by reading only the first stage would answer.

## Replies

**The problem.** The worker streamed for every client, so as to have the tokens so far at a cut, and
rebuilt whole replies. SGLang's streams repeat text, hold it back, and have no ids in a chat. Five
rounds of mending still left three known issues. Our wrong guess was that its whole replies were
right: it decodes those in steps of 50 tokens too, and a stock server gave 145 characters for 98.

Now the server must decode once, the worker always asks for a whole reply, and a cut is SGLang's own
abort. A whole reply carries `weight_version`, so the second request that proved each stream's tag
is gone too. Two checks stay: an abort's last step may hide the reply's end, and only logprobs show
a draw from logits that are NaN.

Eight clients crossed 24 swaps of full weights and adapters, two kills of the server and a pause of
13 s. All 728 choices were right: 629 had the text of their ids, and logprobs within 6e-6 of their
version's model, and 99 were cut before their first token. None of the 157 other cut ones had reached its end.

**What it costs.** A stream comes at once, and a request whose server dies loses its tokens.

## LoRA

The adapter is loaded under a name that only its load has, and each request names it. So a step that
keeps the base leaves `weight_version` alone. Setting that by a call of its own could have labelled
a server that had just been restarted.

Our wrong guess was that loaders skip the adapter's tensors in the version's file. Llama's, Qwen2's
and Qwen3-MoE's do, but Qwen3's killed the server. So a new base is copied into a file of its own,
which needs room for one more copy. Loading it in parts would need less, but SGLang repacks weights
after each part.

SGLang drops a `k_proj` that has no `q_proj`, and ignores rsLoRA and ranks by layer. The worker fills
such groups with zeros, folds rsLoRA into alpha, and refuses the rest. In FP32, eight architectures
then matched the live PEFT model's logprobs within 1e-3. A Qwen3 in BF16 with FP32 factors, served at
three times the rank, was off by 0.017 on average, where the bare base is off by 0.31. The tests'
launcher has to switch off pinned memory for all that, which SGLang's LoRA asks for even on a CPU.
By reading, adapters on experts need Triton. Gemma 2 and Qwen2-MoE made no token here. So all those
are refused.

## What an independent try found

Tiny models with random weights ran behind a real worker, started as [the manual](../docs/sglang.md)
says, in BF16. The reference was the live model in FP32. A sound one is off by 0.01 to 0.05 on average.

| Found | Now |
|---|---|
| A Mistral with a `sliding_window` of 16 was off by 1.7 to 2.0, under a right tag. By reading, SGLang's Phi, Qwen and StarCoder2 ignore their windows too. | The server's context must lie within the window. With `--context-length 64` and a window of 64 it was off by 0.013. |
| A spare `mtp.fc.weight` killed the server of an OLMo 2, whose loader raises at a name that it lacks. | The loader gets only the spare tensors that it was started on. |
| `rank_pattern`, `alpha_pattern` in BF16, and two active adapters on different layers were refused. | Ranks are filled with zeros, and scales go into the factors. All three are within 0.014. |
| SGLang read `qwen3:8b` as a model and an adapter, and refused the request. | It is not sent the model's name. |

The first shows a gap that remains: the probe sees tensors, and not arithmetic. The windows are a
list, made by searching both libraries' models. Only logprobs against transformers' would close it.
By reading, Gemma 3 also loses its rotary scaling in SGLang's kernels for AMX, which were not run.

These were right, from a live model and from a folder: Llama 3's rotary scaling, YaRN, a partial
rotary factor, Gemma 3's linear scaling, Qwen2, Qwen3-MoE, Phi-3, OLMo 2, StableLM, GLM-4, SmolLM3,
StarCoder2, Cohere and Gemma. A missing, stray, fused or wider tensor, a tied head that had been
trained, and Llama's MLP biases were refused by name. Gemma 2, Gemma 3 with a cap on its logits, and
a Phi-3 with LongRoPE and its partial factor only in `rope_parameters` did not start.

An adapter came, went, changed its rank and its base, and outlasted restarts of the worker and of the
server. Our wrong guess was that the server loses small updates. It loses what a BF16 trainer's own
forward pass does, where a small term is added to an output that is already rounded:

| Steps of AdamW at 1e-5 | Gain in the mean logprob: served | The live model, in BF16 | In FP32 |
|---|---|---|---|
| 10 | 0.0016 | 0.0033 | 0.0148 |
| 40 | 0.0380 | 0.0367 | 0.0635 |
| 70 | 0.1076 | 0.1058 | 0.1218 |

With `--dtype float32` the server was within 1e-4 of the last column's model.

A model that had learnt replies with reasoning, tool calls and split characters answered 20 kinds of
request through a minute of swaps. Each of about 1,700 rollouts was the uncut reply or ended with
`abort`. Those ended so at every cut that stop at `</think>` or `</tool_call>`, or that go on with a
message whose reasoning has begun.

## Why each setting is required or refused

| It needs | Because otherwise |
|---|---|
| Our launcher | Logprobs would be from after penalties and grammars, a NaN in one logit would go unseen, and some models would compute otherwise than the trainer. The launcher also shuts the routes that the worker has no use for, except those for health, metrics and profiles. It doesn't work with `--use-ray`. |
| `--api-key` | Anyone who reaches it could make the worker's requests fail. Give the key only to the worker, and to the server in a `--config` file, since every user can read a command line. |
| `--sampling-defaults openai` | Chats would sample by `generation_config.json`, which their logprobs don't describe. |
| `SGLANG_RETURN_ORIGINAL_LOGPROB=1` | Logprobs would be after temperature, unlike every other engine's. |
| `SGLANG_FORCE_STREAM_INTERVAL=1000000000` | It would decode a reply in steps, and can repeat text between two of them. |
| `SGLANG_EXPOSE_OWN_ENV_VARS=1` | The worker could not see these variables. |
| The weights' `--dtype`, or a wider one | It would round them. If `config.json` says `float32`, SGLang picks FP16 by itself. |
| `--context-length` within the `sliding_window`, if a Mistral, Phi, Qwen or StarCoder2 has one | It ignores their window, so longer rollouts would not be the trainer's. |
| `--context-length` within LongRoPE's original length, and with dynamic rotary scaling within `max_position_embeddings` | Its rotary frequencies would not be the trainer's. |

| Setting | Reason |
|---|---|
| A cache outside the server, such as `--hicache-storage-backend` or LMCache | A load can't empty it. |
| `--quantization` for weights that aren't quantized, and `--modelopt-quant` | They round the weights. |
| `--enable-eplb`, `--elastic-ep-backend` | They move experts between loads, so the worker can't check the server's memory. |
| `--kt-weight-path`, `--weight-cache-mode`, `--dcp-replicate-q-proj`, `SGLANG_OPT_FUSE_SWIGLU_INTERLEAVED` | They keep or arrange weights in a way that a load doesn't repeat. |
| `--json-model-override-args`, `--preferred-sampling-params`, a watermark, and speculative decoding that is inexact or gives no logprobs | The samples would not be the version's. |
| `--grpc-port`, `--enable-custom-logit-processor` | Whoever has the key could change the weights under a version's tag. |
| `--load-format dummy`, if both the weights and the cache are quantized | The cache would keep random scales. |
| Pipeline parallelism | Only the first stage would report what it holds. |

## How a version is checked

SGLang skips a tensor that it has no place for, keeps the old bits of one that it isn't given, and
rounds one that is wider than its parameter. It tells of none of that. So the worker checks every
version, the first one too:

- It must have the tensors that transformers' model of its `config.json` has, and no others. Known
  spare tensors may come and go, such as a release's layers for multi-token prediction. A tied
  `lm_head.weight` may be left out, or must equal the embedding.
- SGLang's own model must take each kind of tensor, without rounding it, and each of its weights
  must be written. To find out, the worker's first load tries a few dozen made-up tensors, and
  watches the checksums that `/weights_checker` gives. That needs room in `scratch_dir` for one
  copy of the embedding. If only an image encoder is skipped, the worker serves text alone.
- It may have no names or shapes that `model_dir` lacks, and its configuration and tokenizer must be
  those of `model_dir`.

## The first load after a worker's restart

A test on busy cores saw a restarted worker refuse for 19 to 30 s, although its server had run on. On five quiet cores with a tiny model, that first load took 6.4, 7.0 and 7.2 s, and the next took 0.17 s.
Of those, 5.3 to 6.3 s went to the process that imports transformers to tell which tensors the configuration calls for, and 0.7 to 0.9 s to the probe. The server had kept its trial of patches, and the worker its self-check.

Keeping that answer on disk would save most of the time. It was not built, since the answer depends on another interpreter's transformers, and a stale one could let a missing tensor pass. The 90 s for a worker that starts still hold.
