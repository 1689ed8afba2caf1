"""Keeps the values that a model is built with, and that a checkpoint need not have.

A stock load leaves such a tensor alone: an image's normalisation, say, or the scale of a quantized
cache. But vLLM's dummy start randomises it, and its reload may fill it with uninitialised memory.

A large buffer is likely to be trained, as a router's bias is. It stays random wherever the reload
would leave it so, and `Leftovers` then refuses a version that lacks it.
"""

from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

import torch
from vllm.config import LoadConfig
from vllm.model_executor.layers.attention import is_deferred_attention_layer
from vllm.model_executor.model_loader import register_model_loader
from vllm.model_executor.model_loader.default_loader import DefaultModelLoader
from vllm.model_executor.model_loader.dummy_loader import DummyModelLoader
from vllm.model_executor.model_loader.reload import layerwise
from vllm.model_executor.model_loader.reload.meta import SKIP_TENSORS

from weightrelay.integrations.vllm.leftovers import can_tell


@register_model_loader("dummy")  # By this name other parts of vLLM know that no weights are read.
class _DummyWeightsOnly(DummyModelLoader):  # type: ignore[misc]
    def load_weights(self, model: Any, model_config: Any) -> None:
        if model_config.runner_type == "draft":
            load_draft(model, model_config)
            return
        tensors = [it for layer in model.modules() for it in _with_defaults(layer)]
        values = [it.detach().clone() for it in tensors]
        super().load_weights(model, model_config)
        for tensor, value in zip(tensors, values, strict=True):
            tensor.data.copy_(value)


def load_draft(model: Any, model_config: Any) -> None:
    """Gives a draft model the weights in its own folder, whatever the policy starts on.

    No load reaches a draft, and none needs to: vLLM checks each drafted token against the policy.
    Layers for multi-token prediction have the policy's folder, which may have no weights.
    """
    folder = Path(model_config.model)
    has_weights = any(it.suffix in (".safetensors", ".bin", ".pt") for it in folder.glob("*"))
    loader = DefaultModelLoader if has_weights or not folder.is_dir() else DummyModelLoader
    loader(LoadConfig()).load_weights(model, model_config)


class Defaults:
    def __init__(self, model: Any) -> None:
        """Call it before the first load."""
        self._attentions = list(filter(is_deferred_attention_layer, model.modules()))
        self._scaled: set[Any] = set()  # those to which some version has given scales
        self._buffers = [
            (layer, name, buffer, buffer.to("cpu", copy=True))
            for layer in model.modules()
            if not is_deferred_attention_layer(layer)
            for name, buffer in _persistent_buffers(layer)
        ]

    def restore_buffers(self, layers: Collection[Any]) -> None:
        """Call it once these layers' reload has begun. A checkpoint then writes them in place."""
        for layer, name, buffer, value in self._buffers:
            built = layer._buffers.get(name)  # A kernel may have added it, or changed its form.
            is_alike = built is not None and (built.shape, built.dtype) == (
                value.shape,
                value.dtype,
            )
            if is_alike and layer in layers:
                layer._buffers[name] = buffer.copy_(value)

    def forget_scales(self) -> None:
        """Call it before a reload ends. vLLM makes a cache's scales anew only if it has counted
        some as loaded, so a version that has none would keep an earlier one's."""
        for layer in self._attentions:
            waiting = layerwise.get_layerwise_info(layer)
            if waiting.load_numel:
                self._scaled.add(layer)
            elif layer in self._scaled:
                waiting.load_numel = 1


def _with_defaults(layer: Any) -> Iterator[torch.Tensor]:
    is_attention = is_deferred_attention_layer(layer)
    has_weights = not is_attention and bool(list(layer.parameters(recurse=False)))
    for name, buffer in _persistent_buffers(layer):
        if not can_tell(buffer) or (has_weights and name not in SKIP_TENSORS):
            yield buffer
    if is_attention:
        for name, parameter in layer.named_parameters(recurse=False):
            if name.endswith(("_scale", "_zero_point")) and not can_tell(parameter):
                yield parameter


def _persistent_buffers(layer: Any) -> Iterator[tuple[str, Any]]:
    for name, buffer in layer.named_buffers(recurse=False):
        if name not in layer._non_persistent_buffers_set and not buffer.is_meta:
            yield name, buffer
