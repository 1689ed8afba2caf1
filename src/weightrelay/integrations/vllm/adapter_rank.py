"""Runs in each of vLLM's ranks, and gives it the adapter that `adapter.write` has left."""

import contextlib
import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import torch
from safetensors.torch import load_file
from transformers.core_model_loading import revert_weight_conversion
from vllm.lora.layers import BaseLayerWithLoRA
from vllm.lora.request import LoRARequest
from vllm.lora.utils import parse_fine_tuned_lora_name

from weightrelay.integrations.fit import blank_model
from weightrelay.integrations.vllm.wire import NO_PLACE, TARGETS
from weightrelay.weights.adapter import ADAPTER_FILE, CONFIG_FILE, PREFIX


class Unfit(Exception):
    """The adapter is not for this model. The server is still sound."""


def request_for(name: str, folder: str) -> Any:
    """It is the same for every load, so no request can bring an old adapter back into a rank."""
    return LoRARequest(name, 1, folder, is_3d_lora_weight=True)


def remove_adapters(worker: Any) -> None:
    """vLLM only marks a removed adapter's slot as free. On a CPU, its head still adds the last
    slot's factors to a request that has no adapter."""
    if not worker.lora_config:
        return
    for number in worker.list_loras():
        worker.remove_lora(number)
    with torch.inference_mode():
        for layer in worker.get_model().lora_manager.modules.values():
            for slot in range(worker.lora_config.max_loras):
                layer.reset_lora(slot)


def add_adapter(worker: Any, folder: str) -> set[str]:
    """Returns the adapter's layers that this rank has no place for. vLLM only skips them."""
    request = request_for("adapter", folder)
    try:
        targets = _targets(folder)
        worker.add_lora(request)
    except (ValueError, RuntimeError, AssertionError) as error:
        why = str(error)[-250:]  # It begins with all the names that it knows.
        raise Unfit(f"{NO_PLACE} these ({why}): use the transformers engine") from error
    except Exception as error:  # The folder may have gone with its worker.
        raise Unfit(f"a rank can't read the adapter: {error}"[:300]) from error
    model = worker.get_model()
    manager, mapper = model.lora_manager, getattr(model, "hf_to_vllm_mapper", None)
    places = {*manager.modules, *(it for parts in manager.packed_modules.values() for it in parts)}
    renamer = mapper and mapper.get_rename_mapper()

    def has_place(layer: str) -> bool:
        name, _ = parse_fine_tuned_lora_name(f"{PREFIX}{layer}.lora_A.weight", renamer)
        return name.removesuffix(".base_layer") in places

    return {layer for layer in targets if not has_place(layer)}


@contextlib.contextmanager
def without_lora(model: Any) -> Iterator[None]:
    """A model's loader goes by its layers' paths, which vLLM's LoRA layers lengthen."""
    wrapped = [
        (parent, name, layer)
        for parent in model.modules()
        for name, layer in parent._modules.items()  # `named_children` would leave out aliases.
        if isinstance(layer, BaseLayerWithLoRA)
    ]
    for parent, name, layer in wrapped:
        setattr(parent, name, layer.base_layer)
    experts = [it for it in model.modules() if getattr(it, "lora_base_layer_prefix", "")]
    for each in experts:
        each.lora_base_layer_prefix = ""
    try:
        yield
    finally:
        for parent, name, layer in wrapped:
            setattr(parent, name, layer)
        for each in experts:
            each.lora_base_layer_prefix = "base_layer."


def with_adapter(tensors: dict[str, Any], folder: str, config: dict[str, Any]) -> dict[str, Any]:
    """The base with the adapter added to it, in FP32. transformers' model says how each weight is
    laid out, and what the checkpoint makes of it."""
    try:
        blank = blank_model(config)
    except Exception as error:  # transformers may raise anything.
        raise Unfit(f"neither vLLM nor transformers has LoRA for it: {error!r}"[:300]) from error
    factors, summed = load_file(Path(folder, ADAPTER_FILE)), dict(tensors)
    weights, ties = blank.state_dict(), blank.all_tied_weights_keys
    for layer, target in _targets(folder).items():
        name = target if target in weights else f"{target}.weight"
        if name not in weights or name in {*ties, *ties.values()}:
            raise Unfit(
                f"the LoRA on {layer} must be added to its weight, which is tied or isn't there:"
                " train without that layer, or use the transformers engine"
            )
        a, b = (factors[it] for it in sorted(factors) if it.startswith(f"{PREFIX}{layer}.lora_"))
        update = _update(blank.get_submodule(name.rpartition(".")[0]), weights[name], a, b)
        if update.shape != weights[name].shape:
            raise Unfit(f"the LoRA on {layer} has another shape than the model's")
        for saved, part in revert_weight_conversion(blank, {name: update}).items():
            if (
                saved not in tensors
                or tensors[saved].itemsize == 1
                or tensors[saved].shape != part.shape
            ):
                raise Unfit(
                    f"the LoRA on {layer} must be added to {saved}, which is quantized or isn't"
                    " there: publish an unquantized base, or use the transformers engine"
                )
            summed[saved] = summed[saved] + part
    return summed


def _update(layer: Any, weight: Any, a: Any, b: Any) -> Any:
    if weight.dim() == 3:
        experts = len(weight)
        update = b.unflatten(1, (-1, experts)).permute(2, 0, 1) @ a.unflatten(0, (experts, -1))
        return update.mT if getattr(layer, "is_transposed", False) else update
    is_transposed = isinstance(layer, torch.nn.Embedding) or type(layer).__name__ == "Conv1D"
    return (b @ a).T if is_transposed else b @ a


def _targets(folder: str) -> dict[str, str]:
    return dict(json.loads(Path(folder, CONFIG_FILE).read_bytes())[TARGETS])
