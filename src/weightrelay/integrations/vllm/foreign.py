"""Finds settings in config.json with which vLLM would compute otherwise than the trainer.

A configuration keeps whatever it is given, such as the `sliding_window` of the model that it was
converted from. transformers heeds a setting only for the architectures that have it, but vLLM heeds
some for all. The other way round, some of vLLM's own models have a constant where transformers'
have a setting. The tensors fit all the same, and a fresh server is as wrong as a reloaded one.
"""

import json
import math
from pathlib import Path
from typing import Any

from weightrelay.integrations.fit import blank_model
from weightrelay.worker.engine import Json

_HEADS = ("num_key_value_heads", "num_kv_heads", "n_head_kv", "multi_query_group_num")
_ROTARY_SHARE = "partial_rotary_factor"
_SILU = {"hidden_act": "silu"}
# What vLLM's own models compute with, whatever the configuration says. They are by `model_type`.
_CONSTANTS: dict[str, Json] = {
    **dict.fromkeys(("cohere", "cohere2", "minimax_m2", "mixtral", "stablelm"), _SILU),
    "gpt2": {"scale_attn_weights": True},
    "gpt_oss": {"rms_norm_eps": 1e-5, "swiglu_limit": 7},
    "olmoe": _SILU | {"norm_topk_prob": False, "clip_qkv": None, "rms_norm_eps": 1e-5},
}


def described(model_config: Any) -> Json:
    """Its config.json, as vLLM has its own classes for some. Mistral's format has none."""
    path, overrides = Path(model_config.model, "config.json"), model_config.hf_overrides
    config: Json = json.loads(path.read_bytes()) if path.is_file() else {}
    return config | (overrides if isinstance(overrides, dict) else {})


def foreign_setting(model_config: Any) -> str | None:
    """Takes vLLM's `ModelConfig`, and says what to change, if anything."""
    config, is_backend = described(model_config), model_config.using_transformers_backend()
    if names := foreign_in(config, is_backend):
        return (
            f"config.json sets {' and '.join(names)}, which transformers ignores for this"
            " architecture and vLLM doesn't: take that out"
        )
    if not is_backend and (names := unheeded_in(config)):
        return (
            f"config.json sets {' and '.join(names)}, which vLLM's own model ignores: give it"
            " --model-impl transformers, or use another engine"
        )
    return None


def unheeded_in(config: Json) -> list[str]:
    constants = _CONSTANTS.get(config.get("model_type", ""), {})
    return [name for name, value in constants.items() if config.get(name, value) != value]


def foreign_in(config: Json, is_transformers_backend: bool) -> list[str]:
    if (model := _built(config)) is None:
        return []
    text = model.config.get_text_config(decoder=True)
    part = next((it for it in config if vars(model.config).get(it) is text), None)
    own = config[part] if part else config

    def is_ignored(name: str) -> bool:
        """A model may read a setting that its configuration's class lacks, as Qwen2 does
        `head_dim`. Its tensors' shapes then depend on it."""
        rest = {key: value for key, value in own.items() if key != name}
        other = _built(config | {part: rest} if part else rest)
        if other is None or hasattr(other.config.get_text_config(decoder=True), name):
            return False
        return _shapes(other) == _shapes(model)

    heeded = _heeded(own, text, is_transformers_backend)
    names = [it for it in heeded if not hasattr(type(text), it) and is_ignored(it)]
    if not is_transformers_backend and _rotates_too_much(model, text):
        names.append(_ROTARY_SHARE)
    return names


def _rotates_too_much(model: Any, text: Any) -> bool:
    """Whether transformers rotates all of each head, though the configuration says a part."""
    rope = getattr(text, "rope_parameters", None) or {}
    if rope.get("rope_type") != "default" or (rope.get(_ROTARY_SHARE) or 1) >= 1:
        return False
    size = getattr(text, "head_dim", None) or text.hidden_size // text.num_attention_heads
    tables = [it for name, it in model.get_decoder().named_buffers() if name.endswith("inv_freq")]
    return bool(tables) and all(2 * len(it) == size for it in tables)


def _heeded(own: Json, text: Any, is_transformers_backend: bool) -> list[str]:
    """Those of its settings that vLLM reads for any architecture, if they have an effect."""
    harmless: Json = {"logit_scale": 1}
    window, layers = own.get("sliding_window"), getattr(text, "layer_types", None)
    if isinstance(window, int) and (not layers or "sliding_attention" in layers):
        harmless["sliding_window"] = max(window, getattr(text, "max_position_embeddings", math.inf))
    # vLLM's own models size their attention by their tensors.
    if is_transformers_backend and (heads := getattr(text, "num_attention_heads", None)):
        harmless |= dict.fromkeys(_HEADS, heads)
        harmless |= {"head_dim": text.hidden_size // heads}
        harmless |= {"attn_logit_softcapping": None, "final_logit_softcapping": None}
    return [name for name, value in harmless.items() if own.get(name) and own[name] != value]


def _built(config: Json) -> Any:
    try:
        return blank_model(config)
    except Exception:  # transformers has no such model, and may raise anything.
        return None


def _shapes(model: Any) -> dict[str, object]:
    return {name: it.shape for name, it in model.state_dict().items()}
