# Telling that vLLM's model is the version

**Problem.** A rank checked that each parameter was filled, and nothing checked that each tensor was used. vLLM's Cohere2 has no head and drops
`lm_head.weight`, so a trained head gave logprobs that were off by 4.2 under the right tag. The same loaders skip any unknown `.bias`, and take the first rows
of a `k_proj` that has too many. The other way round, the worker took the last version's names for what vLLM needs, and skipped a trainer's sound versions
after a GLM-4 release, because they lacked its layer for multi-token prediction.

**Options.**

| | Result |
|---|---|
| The names that `load_weights` returns | Read, not built. They are the parameters' names and not the tensors', and some models return none. |
| transformers' model alone | It has Cohere2's head, so it misses the very case. It also lacks some of vLLM's architectures, and Mistral's names. |
| vLLM's model alone | It can't say whether an unread tensor matters, or whether a small buffer is trained or a constant. |
| A load into vLLM's model without memory, before each new layout | Not built: it needs another import of vLLM, and shows nothing that depends on values. |
| **Both: watch the real load, and ask transformers what is spare or missing** | Chosen. |

**How.** `integrations/fit.py` builds the configuration's model on the meta device, and applies transformers' own renamings to the version's names.
It is the one reference of all three engines. `vllm/reads.py` is a dispatch mode that notes which views of the buffer each operation reads, and into which
dtypes they go. Ranks join their notes, since each reads only a share. Reads depend only on names, shapes and dtypes, so only the first load of a layout is watched.
Every load then checks values: a cast must change nothing, an unread head must equal the embedding, and an unread bias must be zeros.

transformers decides alone only where it is sure. In a load, a tensor that it has no place for is still offered to vLLM. Before a load, only a fault that the
served version didn't have counts. For a model that it lacks, or a quantized one, the served version's tensors without the spare ones stand in, as vLLM has used just those.

**False refusals.** With their default configurations, 237 of transformers' text and multimodal models fit, both as saved and as state dicts. Of 39 tiny
architectures, a stock vLLM ran 33, and all 33 were accepted and answered as it did.

**Cost.** For a tiny Qwen3-MoE of 3,100 tensors, the first load took 1.3 s and later ones 0.73 s, on one core of a busy Xeon. A version with other names or
shapes waits for two processes that import transformers.

**Wrong guesses.** A configuration's `from_dict` can't read what its own `to_json_string` writes for infinity, so six Mamba-2 families were "unknown" until the
file was read as a file. And the old check for rounding watched only tensors wider than the model's dtype, which missed BF16 going into a parameter of 8 bits.

**Not seen.** A tensor that a loader first copies whole and then cuts, in a model that transformers lacks. A kernel that narrows a parameter after its load, as a stock server would too. [Both are seen now](bugs/j10-cut-copies-and-narrowed-parameters.md).

## What an independent try found

Real workers ran vLLM and the transformers engine, and the reference was the live model's logprobs. The versions were GPT-2 and SmolLM2, from a folder and from
the callback, and a tiny Qwen3-MoE with 14 kinds of edit. Then 38 tiny configurations of 25 architectures went through a rank's load in one process.

| Found | Largest gap in logprobs | Now |
|---|---|---|
| vLLM heeds a setting that transformers ignores: `num_key_value_heads` in GPT-NeoX, `partial_rotary_factor` in Llama. By its source, so do `sliding_window` and `logit_scale`. | 1.6, 2.5 | Refused by name (`vllm/foreign.py`). |
| vLLM's own model has a constant for a setting: GPT-2's `scale_attn_weights`, OLMoE's `norm_topk_prob`, `clip_qkv` and `rms_norm_eps`, and `hidden_act` in Mixtral, StableLM and Cohere. | 0.04 to 5.8 | Refused by name, from a table. |
| A head that parts from the embedding, or a value that would be rounded, showed only in the load. | None, but the worker went stale | Skipped. Each load reports the values that it relied on (`vllm/conditions.py`). |
| A spare `mtp` tensor failed the loader of a model whose releases have none. | None, but it was refused | The load is repeated without the spare tensors. |
| Integers in a floating parameter were rounded, on both engines. | | Refused. |
| The transformers engine named no tensor for a missing part of an expert. | | It does. |

The table of constants came from searching vLLM's models for each setting that transformers' model reads. It can't be complete. Comparing with transformers'
own forward pass in the self-check would be, and was not built. It needs a copy of a mixture's experts, and no tolerance is safe: in BF16 a right SmolLM2 was off by 0.15 and a right
Granite MoE by 0.21, while the wrong OLMoE was off by only 0.6. Taking a foreign setting out, instead of refusing it, would fail where vLLM's model needs it.
A first rule refused a foreign count of heads everywhere, but vLLM's own GPT-2 never reads it, so that rule now holds only for vLLM's transformers backend.

The values are checked in the worker and not in the rank, since a call to a hung server would hold up its replacement.
