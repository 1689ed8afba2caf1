"""This module lists the other names under which vLLM's models look up an unquantised layer."""

import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

from weightrelay.errors import BadWeights

# A step is a regular expression and its replacement. A name may go through several, in order.
_Step = tuple[str, str | Callable[[re.Match[str]], str]]

_OF_ANY_MODEL: list[_Step] = [
    (r"\.q_proj$", ".qkv_proj"),  # StableLM, and any model that doesn't list its fused layers
    (r"\.gate_proj$", ".gate_up_proj"),  # GLM-4V's tower
    (r"\.attn\.q$", ".attn.qkv"),  # Qwen2.5-Omni's tower
    (r"vision_tower\.encoder\.", "vision_tower.vision_model.encoder."),  # Gemma 3, LLaVA
    (r"^language_model\.model\.model\.", "language_model.model."),  # Qwen2-Audio
    (r"\.mamba\.(?=\w+_proj$)", ".mixer."),  # Granite 4
]


def with_respellings(layers: Iterable[str], config: Mapping[str, Any]) -> list[str]:
    names = set(layers)
    for pattern, other in _OF_ANY_MODEL + _own_steps(config):
        names |= {re.sub(pattern, other, it) for it in names}
    return sorted(names)


def check_are_told_apart(
    kept: Sequence[str], quantised: Sequence[str], config: Mapping[str, Any], form: str
) -> None:
    """Raises BadWeights if vLLM gives a quantised layer and an unquantised layer the same name, as
    it does in Zamba 2 and MiniCPM3."""
    if not _own_steps(config):
        return
    listed = set(with_respellings(kept, config))
    for name in quantised:
        if listed.intersection(with_respellings([name], config)):
            pattern = f"*.{name.split('.')[-2]}.*"
            raise BadWeights(
                f"vLLM can't tell {name!r} from a layer that is not quantised: keep all of that"
                f" kind, as in quantize={{{pattern!r}: None, '*': {form!r}}} (--unquantized)"
            )


def _own_steps(config: Mapping[str, Any]) -> list[_Step]:
    """Returns the steps that apply only to this type of model. SGLang matches a listed name against
    any part of a layer's name, so these could match the wrong layers in other models."""
    match config.get("model_type"):
        case "falcon_h1":
            count = config.get("num_hidden_layers", 32)
            return [
                (r"\.self_attn\.", "."),
                (r"layers\.(\d+)(?=\.mixer\.)", lambda it: str(count + int(it[1]))),
            ]
        case "zamba2":
            count = len(config.get("hybrid_layer_ids") or ())
            return [
                (r"\.mamba_decoder\.", "."),
                (
                    r"^model\.layers\.(\d+)(?=\.mixer|\.linear$)",
                    lambda it: str(count + int(it[1])),
                ),
                (r"layers\.\d+\.shared_transformer\.(self_attn\.)?", ""),
                (r"(_adapter_list\.\d+\.)([01])$", lambda it: it[1] + "AB"[int(it[2])]),
                (r"(linear_[qkv]_adapter)_list\.\d+", r"\1"),
            ]
        case "blip-2":
            return [(r"^vision_model(?=\.encoder\.)", "")]
        case "minicpm3":
            return [(r".*\.q_a_proj$", "")]
        case "whisper":
            return [
                (r"\.(?=fc[12]$)", ".mlp."),
                (r"encoder_attn\.k_proj$", "encoder_attn.kv_proj"),
                (r"^model(\.\w+\.layers\.\d+)", r"\1.layers"),
            ]
        case "cosmos3_edge":
            return [
                (r"\.to_([qkv])$", r".\1_proj"),
                (r"\.q_proj$", ".qkv_proj"),
                (r"\.to_out$", ".o_proj"),
                (
                    r"^layers\.(\d+)\.self_attn",
                    lambda it: f"language_model.model.layers.{2 * int(it[1])}.mixer",
                ),
                (r"(visual\..*)\.up_proj$", r"\1.fc1"),
                (r"(visual\..*)\.down_proj$", r"\1.fc2"),
            ]
    return []
