"""Models that are or were quantised, whose tensors or files may not say what they compute with.

Rollouts would then come from other numbers than the trainer's, with every bit in its place.
"""

import re
from collections.abc import Iterable
from typing import Any

import torch
from torch.nn.utils import parametrize, prune

from weightrelay.errors import BadWeights

# What compressed-tensors keeps on a layer beside its weight and bias.
_OF_A_SCHEME = re.compile(r"(_scale|_zero_point|_g_idx|weight_shape)$")
_FAKE_QUANTIZERS = ("weight_fake_quant", "weight_fake_quantizer", "activation_fake_quantizer")


def is_quantised(model: Any) -> bool:
    """Its configuration can't say: that may still be of the checkpoint that it came from."""
    # compressed-tensors dequantises a model at its first forward pass, and leaves the quantizer.
    has_schemes = any(hasattr(layer, "quantization_scheme") for layer in model.modules())
    if getattr(model, "hf_quantizer", None) and not has_schemes:
        return True
    tensors = [*model.named_parameters(), *model.named_buffers()]
    weights = (it for name, it in tensors if "weight" in name.rpartition(".")[2])
    return any(it.itemsize == 1 for it in model.parameters()) or any(
        it.itemsize == 1 or not it.is_floating_point() for it in weights
    )


def check_computes_with_its_state(model: Any) -> None:
    """Of a transformers model, since engines build that from its configuration alone."""
    quantizer = getattr(model, "hf_quantizer", None)
    if quantizer and "get_state_dict_and_metadata" in vars(type(quantizer)):
        raise BadWeights(
            f"{type(quantizer).__name__} keeps this model's weights in a form of its own: load it"
            " dequantised, or publish the folder that save_pretrained writes"
        )
    is_plain = not is_quantised(model)
    for path, layer in model.named_modules():
        if is_plain and _rounds_by_scheme(layer):
            raise BadWeights(
                f"{path!r} rounds its weight or activations as it computes, which an engine would"
                " not: call model.apply(compressed_tensors.quantization.disable_quantization)"
            )
        if any(getattr(layer, name, None) is not None for name in _FAKE_QUANTIZERS):
            raise BadWeights(
                f"{path!r} is fake-quantised, so it computes with other weights than it holds:"
                " publish a converted copy of the model"
            )
        if _is_derived(layer):
            raise BadWeights(
                f"{path!r} derives its weight by pruning or a parametrization, which an engine"
                " would not: publish a copy of the model in which that is made permanent"
            )
        for name, buffer in layer.named_buffers(path, recurse=False):
            if name.endswith("inv_freq") and _is_rounded(buffer):
                raise BadWeights(
                    f"a cast has rounded {name!r}, which engines compute anew in FP32, so they"
                    " would see long texts otherwise: load the model with from_pretrained(dtype="
                    "...) and don't cast it, or make that layer again from the model's config"
                )


def check_fsdp1_keeps_the_frequencies(modules: Iterable[Any]) -> None:
    """It casts buffers only at its first pass, so the first publish would not see that."""
    dtypes = {
        layer: wrapper.mixed_precision.buffer_dtype
        for wrapper in modules  # The innermost comes last, and counts.
        if "_fsdp_wrapped_module" in wrapper._modules
        for layer in wrapper.modules()
        if layer not in wrapper._ignored_modules
    }
    for layer, dtype in dtypes.items():
        if dtype and dtype.itemsize < 4 and any(it.endswith("inv_freq") for it in layer._buffers):
            raise BadWeights(
                "FSDP rounds this model's rotary frequencies, which engines compute anew in FP32,"
                " so they would see long texts otherwise: give its MixedPrecision"
                " buffer_dtype=torch.float32, or use FSDP2"
            )


def unused_scales(layers: dict[str, Any]) -> set[str]:
    """Those that compressed-tensors leaves on the layers of a model that it has dequantised."""
    return {
        f"{path}.{name}"
        for path, layer in layers.items()
        if getattr(layer, "quantization_scheme", None)
        for name, _ in layer.named_parameters(recurse=False)
        if _OF_A_SCHEME.search(name)
    }


def _rounds_by_scheme(layer: Any) -> bool:
    scheme = getattr(layer, "quantization_scheme", None)
    if scheme is None or not getattr(layer, "quantization_enabled", True):
        return False
    rounds_weight = scheme.weights and layer.quantization_status != "decompressed"
    return bool(rounds_weight or scheme.input_activations or scheme.output_activations)


def _is_rounded(frequencies: Any) -> bool:
    """Also if they were cast back. Of true frequencies, 16 bits hold only powers of two."""
    if frequencies.itemsize < 4 or frequencies.is_meta:
        return bool(frequencies.itemsize < 4)
    values = frequencies.cpu()
    values = values[values.frexp().mantissa > 0.5]
    return len(values) > 0 and any(
        (values.to(narrow) == values).all() for narrow in (torch.bfloat16, torch.float16)
    )


def _is_derived(layer: Any) -> bool:
    """Weight normalisation is left out, as audio models have it in their checkpoints."""
    if parametrize.is_parametrized(layer):
        steps = (step for steps in layer.parametrizations.values() for step in steps)
        return any(type(step).__name__ != "_WeightNorm" for step in steps)
    return not list(layer.children()) and bool(prune.is_pruned(layer))
