"""Finds settings in config.json with which vLLM would compute otherwise than the trainer.

A configuration keeps whatever it is given, such as the `sliding_window` of the model that it was
converted from. transformers heeds a setting only for the architectures that have it, but vLLM heeds
some for all. The tensors fit all the same, and a fresh server is as wrong as a reloaded one.
"""

import json
import math
from pathlib import Path
from typing import Any

from weightrelay.integrations.fit import blank_model
from weightrelay.worker.engine import Json

_HEADS = ("num_key_value_heads", "num_kv_heads", "n_head_kv", "multi_query_group_num")


def described(model_config: Any) -> Json:
    """Its config.json, as vLLM has its own classes for some. Mistral's format has none."""
    path, overrides = Path(model_config.model, "config.json"), model_config.hf_overrides
    config: Json = json.loads(path.read_bytes()) if path.is_file() else {}
    return config | (overrides if isinstance(overrides, dict) else {})


def foreign_setting(model_config: Any) -> str | None:
    """Takes vLLM's `ModelConfig`, and says what to take out, if anything."""
    names = foreign_in(described(model_config), model_config.using_transformers_backend())
    if not names:
        return None
    return (
        f"config.json sets {' and '.join(names)}, which transformers ignores for this architecture"
        " and vLLM doesn't: take that out"
    )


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
    return [it for it in heeded if not hasattr(type(text), it) and is_ignored(it)]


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
