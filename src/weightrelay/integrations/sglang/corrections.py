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
    init(layer, config, layer_id, *more, **named)
    if by_type := getattr(config, "rotary_by_layer_type", None):
        _rotate_by(by_type[config.layer_types[layer_id]], layer, config)


def _gemma3_attention(
    init: Callable[..., None], layer: Any, layer_id: int, config: Any, *more: Any, **named: Any
) -> None:
    """Its path for AMX rotates by a table of the layer's own, which it makes with no scaling."""
    from sglang.srt.models import gemma3_causal

    init(layer, layer_id, config, *more, **named)
    if gemma3_causal._is_cpu and gemma3_causal._is_cpu_amx_available:
        _rotate_by(config.rope_parameters[config.layer_types[layer_id]], layer, config)


def _ministral3_attention(
    init: Callable[..., None], layer: Any, config: Any, *more: Any, **named: Any
) -> None:
    """It scales its queries beyond this length, which it looks for outside the rotary settings."""
    init(layer, config, *more, **named)
    if length := config.rope_parameters.get("original_max_position_embeddings"):
        layer.max_position_embeddings = length


def _generic_attentions(create: Callable[[Any], Any], model: Any) -> Any:
    """For a model that it takes from transformers, whose window counts the token itself."""
    layers = create(model)
    for layer in layers.values():
        layer.sliding_window_size -= layer.sliding_window_size > 0
    return layers


def _rotate_by(settings: dict[str, Any], layer: Any, config: Any) -> None:
    from sglang.srt.layers.rotary_embedding import get_rope

    size, length = layer.head_dim, config.max_position_embeddings
    layer.rotary_emb = get_rope(size, size, length, settings["rope_theta"], rope_scaling=settings)


def _in_the_models_dtype(init: Callable[..., None], *given: Any, **named: Any) -> None:
    """Apertus's activation would keep its parameters in BF16, and compute with them so."""
    import torch

    init(*given, **{"dtype": torch.get_default_dtype()} | named)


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
    "models.gemma3_causal.Gemma3Attention.__init__": _gemma3_attention,
    "models.ministral3.Ministral3Attention.__init__": _ministral3_attention,
    "models.transformers.TransformersBase._create_attention_instances": _generic_attentions,
    "layers.activation.XIELU.__init__": _in_the_models_dtype,
    "models.llama.LlamaForCausalLM.load_weights": _load_llama,
}
