"""Runs in each of vLLM's ranks before it builds its model, and mends models of vLLM's own."""

import contextlib
import pkgutil
from functools import wraps
from typing import Any

import torch
from vllm.config import get_current_vllm_config
from vllm.model_executor.models.utils import extract_layer_index

_BLOCK_SCALES, _RENAMED = "weight_scale_inv", "weight_scale"


def correct_models() -> None:
    """Call it once."""
    for name, correction in _CORRECTIONS.items():
        owner, _, method = name.rpartition(".")
        with contextlib.suppress(ModuleNotFoundError):  # A later release may have dropped it.
            kind = pkgutil.resolve_name(f"vllm.model_executor.{owner}")
            setattr(kind, method, correction(getattr(kind, method)))


def _in_the_models_dtype(init: Any) -> Any:
    """Apertus's activation keeps its parameters in BF16, and computes with them so, whatever the
    model's dtype is."""

    @wraps(init)
    def corrected(*given: Any, **named: Any) -> None:
        init(*given, **{"dtype": torch.get_default_dtype()} | named)

    return corrected


def _with_block_scales(load: Any) -> Any:
    """Mistral 3 gives the scales of FP8 blocks the name of a whole tensor's scale, and then finds
    no parameter for them."""

    @wraps(load)
    def corrected(loader: Any, prefix: str, layer: Any, weights: Any) -> Any:
        if hasattr(layer, _BLOCK_SCALES) and not hasattr(layer, _RENAMED):
            weights = ((_BLOCK_SCALES if name == _RENAMED else name, it) for name, it in weights)
        return load(loader, prefix, layer, weights)

    return corrected


def _with_scaled_queries(init: Any) -> Any:
    """Ministral 3 scales its queries in a long context. vLLM knows that setting only as Mistral's
    own format spells it."""

    @wraps(init)
    def corrected(layer: Any, config: Any, *given: Any, **named: Any) -> None:
        rotary = config.rope_parameters if config.model_type == "ministral3" else {}
        if beta := rotary.get("llama_4_scaling_beta"):
            length = rotary["original_max_position_embeddings"]
            config.llama_4_scaling = {"beta": beta, "original_max_position_embeddings": length}
        init(layer, config, *given, **named)

    return corrected


def _tuned_as_configured(init: Any) -> Any:
    """Llama 4 does so too. vLLM decides that by the context's length, whatever config.json says."""

    @wraps(init)
    def corrected(model: Any, *, vllm_config: Any, **named: Any) -> None:
        config, name = vllm_config.model_config, "attn_temperature_tuning"
        own = config.override_generation_config
        config.override_generation_config = own | {name: getattr(config.hf_config, name)}
        try:
            init(model, vllm_config=vllm_config, **named)
        finally:
            config.override_generation_config = own

    return corrected


def _in_the_configured_window(init: Any) -> Any:
    """vLLM's Qwen2-MoE has no sliding window, and its Cohere 2 has one that is a token wider."""

    @wraps(init)
    def corrected(layer: Any, *given: Any, **named: Any) -> None:
        config = getattr(get_current_vllm_config().model_config, "hf_text_config", None)
        if config and config.model_type in ("qwen2_moe", "cohere2", "cohere2_moe"):
            kinds = dict(enumerate(config.layer_types))  # A draft's layers come after those.
            if kinds.get(extract_layer_index(named["prefix"])) == "sliding_attention":
                named["per_layer_sliding_window"] = config.sliding_window
        init(layer, *given, **named)

    return corrected


def _with_a_wide_bias(multiply: Any) -> Any:
    """Its FP8 kernel for AMX dies of a bias that is not in FP32."""

    @wraps(multiply)
    def corrected(kernel: Any, layer: Any, x: Any, bias: Any = None, **named: Any) -> Any:
        return multiply(kernel, layer, x, None if bias is None else bias.float(), **named)

    return corrected


_CORRECTIONS = {
    "layers.activation:XIELU.__init__": _in_the_models_dtype,
    "layers.attention:Attention.__init__": _in_the_configured_window,
    "models.utils:AutoWeightsLoader._load_module": _with_block_scales,
    "models.mistral:MistralAttention.__init__": _with_scaled_queries,
    "models.llama4:Llama4ForCausalLM.__init__": _tuned_as_configured,
    "kernels.linear:CPUFp8BlockScaledMMKernel.apply_weights": _with_a_wide_bias,
}
