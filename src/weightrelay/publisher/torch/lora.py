"""A PEFT model as the plain model that it stands for, with LoRA merged a box at a time.

PEFT's own `merge_adapter` and `unmerge_adapter` would round the frozen weights at every publish.
"""

from dataclasses import replace
from typing import Any, NoReturn

import torch
from peft import AdaptionPromptModel, PeftMixedModel, PeftModel, PeftType
from peft.tuners.lora import Linear
from peft.tuners.tuners_utils import BaseTuner, BaseTunerLayer
from peft.utils.other import AuxiliaryTrainingWrapper, ModulesToSaveWrapper

from weightrelay.errors import BadWeights
from weightrelay.publisher.tensors import Box, Rows
from weightrelay.publisher.torch.devices import Computed, wait_for_devices
from weightrelay.publisher.torch.shards import is_sharded, own_part

_Update = tuple[Any, Any, float]  # B, A, and the scale of their product


class _Merged(Computed):
    def __init__(self, name: str, frozen: Any, updates: list[_Update], first_row: int) -> None:
        super().__init__(name, frozen)
        self._updates = [(b[first_row:], a, scale) for b, a, scale in updates]
        wait_for_devices([frozen])

    def part(self, box: Box) -> Any:
        merged = super().part(box).float()
        for b, a, scale in self._updates:
            merged = merged + (b[box[0]] @ a)[box[1:]] * scale
        return merged


def merged(
    state: dict[str, Any], buffers: set[str], layers: dict[str, Any]
) -> tuple[dict[str, Any], set[str]]:
    """Takes and returns a module's tensors and its buffers' names. `layers` are by their paths."""
    wrappers = BaseTunerLayer, AuxiliaryTrainingWrapper
    adapted = {path: layer for path, layer in layers.items() if isinstance(layer, wrappers)}
    insides = tuple(f"{path}." for path in adapted)
    state = {name: it for name, it in state.items() if not name.startswith(insides)}
    for path, layer in adapted.items():
        state |= {f"{path}.{name}": it for name, it in _state_of_layer(path, layer).items()}
        buffers = buffers | {f"{path}.{name}" for name, _ in _inner(layer).named_buffers()}

    # Not every kind of adapter is a layer of those classes.
    for peft in (it for it in layers.values() if isinstance(it, PeftModel | PeftMixedModel)):
        for config in map(peft.peft_config.get, peft.active_adapters):
            if config.is_prompt_learning or "prompt_encoder" in dict(peft.named_children()):
                _refuse("a learned prompt")
            if config.peft_type != PeftType.LORA:
                _refuse(f"an adapter of the kind {PeftType(config.peft_type).name}")
    if any(isinstance(it, AdaptionPromptModel) for it in layers.values()):  # even if it is bare
        _refuse("an adapter of the kind ADAPTION_PROMPT")
    prefix = f"{path}." if (path := base_model_path(layers)) else ""
    # In the model's own order, which decides between tied names.
    order = {path: index for index, path in enumerate(layers)}
    names = sorted(state, key=lambda name: order.get(name.rpartition(".")[0], len(order)))
    return (
        {name.removeprefix(prefix): state[name] for name in names},
        {name.removeprefix(prefix) for name in buffers},
    )


def base_model_path(layers: dict[str, Any]) -> str:
    """Of the plain model, within what PEFT has wrapped it in, perhaps more than once."""
    parts: list[str] = []
    while isinstance(layer := layers[".".join(parts)], PeftModel | PeftMixedModel | BaseTuner):
        parts.append("model" if isinstance(layer, BaseTuner) else "base_model")
    return ".".join(parts)


def _inner(layer: Any) -> Any:
    """The module that takes this wrapper's place."""
    if not isinstance(layer, ModulesToSaveWrapper):
        return layer.base_layer
    copies = [] if layer.disable_adapters else layer.active_adapters
    trained = [layer.modules_to_save[it] for it in copies if it in layer.modules_to_save]
    return [*trained, layer.original_module][0]


def _state_of_layer(path: str, layer: Any) -> dict[str, Any]:
    if isinstance(layer, ModulesToSaveWrapper):
        return dict(_inner(layer).state_dict(keep_vars=True))
    if type(layer) is not Linear or type(layer.base_layer) is not torch.nn.Linear:
        _refuse(f"{type(layer).__module__}.{type(layer).__name__} at {path!r}")
    state = dict(layer.base_layer.state_dict(keep_vars=True))
    if layer.merged and layer.disable_adapters:  # PEFT takes it out at the next forward pass.
        raise BadWeights(f"the LoRA at {path!r} is disabled but still merged: call unmerge_adapter")
    if layer.merged or layer.disable_adapters:
        return state
    updates = [_update(path, layer, it) for it in layer.active_adapters if it in layer.lora_A]
    frozen = state["weight"].detach()
    if not frozen.is_floating_point() or frozen.itemsize == 1:  # The sum would be rounded to it.
        _refuse(f"an adapter into the quantised weight of {path!r}")
    own = own_part(path, frozen) if is_sharded(frozen) else frozen
    if isinstance(own, Rows):
        return state | {"weight": replace(own, array=_Merged(path, own.array, updates, own.start))}
    return state | {"weight": None if own is None else _Merged(path, own, updates, 0)}


def _update(path: str, layer: Any, adapter: str) -> _Update:
    if adapter in layer.lora_variant or layer.lora_bias[adapter]:
        _refuse(f"the variant of LoRA at {path!r}")
    factors = (it[adapter].weight.detach() for it in (layer.lora_B, layer.lora_A))
    b, a = ((it.full_tensor() if is_sharded(it) else it).float() for it in factors)
    return b, a, layer.scaling[adapter]


def _refuse(what: str) -> NoReturn:
    raise BadWeights(
        f"can't merge {what}, only plain LoRA on unquantised linear layers: publish what"
        " merge_and_unload makes of a copy of the model"
    )
