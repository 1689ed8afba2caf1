"""This module makes a LoRA adapter's tensors, as `weights.adapter` describes them.

The adapter's configuration is derived from the layers, and names each layer in full. So it omits
how the adapter was initialized or trained, which PEFT would repeat when it loads the adapter.
"""

from typing import Any

import torch

from weightrelay.errors import BadWeights
from weightrelay.publisher.lora_targets import Target, encoded, settings_of
from weightrelay.publisher.torch.adapted import Adapted
from weightrelay.weights.adapter import CONFIG_TENSOR, PARAMETERS_DTYPE, PREFIX


def tensors_of(adapted: dict[str, list[Adapted]]) -> dict[str, Any]:
    """Returns the adapter's tensors, given each layer's wrappers from the outermost inwards. A
    layer of experts has one wrapper for each parameter."""
    every = [it for nested in adapted.values() for it in nested]
    if not every:
        return {}
    config = bytearray(encoded(_config(every)))
    tensors = {CONFIG_TENSOR: torch.frombuffer(config, dtype=torch.uint8)}
    for path, nested in adapted.items():
        for depth, each in enumerate(nested):
            stem = PREFIX + path + ".base_layer" * depth
            tensors |= {f"{stem}.{name}": it for name, it in _own_tensors(each).items()}
    return tensors


def _own_tensors(each: Adapted) -> dict[str, Any]:
    first, *others = each.adapters
    if others:
        return dict(zip(each.factor_names, each.joined(_scale(each)), strict=True))
    tensors = {name: each.tensor(first, name) for name in each.factor_names}
    if each.has_bias:
        tensors["lora_B.bias"] = each.tensor(first, "lora_B.bias")
    if each.has_dora:
        tensors["lora_magnitude_vector"] = each.tensor(first, "lora_magnitude_vector.weight")
    return tensors


def _scale(each: Adapted) -> float:
    scales = (each.layer.scaling[it] for it in each.adapters)
    return float(next(filter(None, scales), len(each.adapters) > 1))


def _config(every: list[Adapted]) -> dict[str, Any]:
    kinds = {(it.has_dora, it.has_bias) for it in every}
    if kinds != {(False, False)} and (len(kinds) > 1 or any(it.adapters[1:] for it in every)):
        raise BadWeights("DoRA or lora_bias can't be joined with another adapter: activate one")
    [(has_dora, has_bias)] = kinds
    targets = {it.weight_name if it.is_on_parameter else it.path: _target(it) for it in every}
    is_wide = any(it.is_on_parameter and it.layer.get_param().itemsize > 2 for it in every)
    return ({PARAMETERS_DTYPE: "float32"} if is_wide else {}) | {
        "peft_type": "LORA",
        **settings_of(targets),
        "fan_in_fan_out": all(getattr(it.layer, "is_target_conv_1d_layer", 0) for it in every),
        "use_dora": has_dora,
        "lora_bias": has_bias,
    }


def _target(each: Adapted) -> Target:
    rank = sum(map(each.layer.r.get, each.adapters))
    # PEFT divides by the rank again, and engines compute with far fewer than 14 digits.
    return Target(rank, float(f"{_scale(each) * rank:.14g}"), each.is_on_parameter)
