"""Runs in SGLang, and has it compute as the trainer does where its own models would not.

`departures` refuses what is left.
"""

from collections.abc import Callable
from typing import Any


def _unscaled_rotary_table(compute: Callable[[Any], Any], rotary: Any) -> Any:
    """SGLang applies dynamic scaling at every length, and the trainer only beyond
    `max_position_embeddings`, where the context must end."""
    rotary.scaling_factor = 1
    return compute(rotary)


def _olmo3_config(init: Callable[..., None], config: Any, *given: Any, **named: Any) -> None:
    """transformers 5 saves rotary settings for each kind of layer, and SGLang drops them."""
    rotary = named.get("rope_parameters") or {}
    if rotary and all(isinstance(it, dict) for it in rotary.values()):
        named["rotary_by_layer_type"] = named.pop("rope_parameters")
    init(config, *given, **named)


def _olmo3_attention(
    init: Callable[..., None], layer: Any, config: Any, layer_id: int = 0, *more: Any, **named: Any
) -> None:
    from sglang.srt.layers.rotary_embedding import get_rope

    init(layer, config, layer_id, *more, **named)
    if by_type := getattr(config, "rotary_by_layer_type", None):
        own, size = by_type[config.layer_types[layer_id]], layer.head_dim
        layer.rotary_emb = get_rope(
            size, size, config.max_position_embeddings, own["rope_theta"], rope_scaling=own
        )


def _load_llama(load: Callable[..., Any], model: Any, *given: Any, **named: Any) -> Any:
    """Its loader renames the scales of FP8 blocks, and then finds no parameter for them."""
    own, renamed = "weight_scale_inv", "weight_scale"
    tables = [it._parameters for it in model.modules()]
    tables = [it for it in tables if own in it and renamed not in it]
    for table in tables:
        table[renamed] = table.pop(own)
    try:
        return load(model, *given, **named)
    finally:
        for table in tables:
            table[own] = table.pop(renamed)


_DYNAMIC = "layers.rotary_embedding.rope_variant.DynamicNTKScalingRotaryEmbedding"
HOOKS: dict[str, Callable[..., Any]] = {
    f"{_DYNAMIC}._compute_cos_sin_cache": _unscaled_rotary_table,
    "configs.olmo3.Olmo3Config.__init__": _olmo3_config,
    "models.olmo2.Olmo2Attention.__init__": _olmo3_attention,
    "models.llama.LlamaForCausalLM.load_weights": _load_llama,
}
