"""A PEFT model as the plain model that it wraps, and the LoRA that it computes with.

The layers say what that is, and not `peft_config`: adapters are switched, merged and scaled there.
"""

from collections import defaultdict
from typing import Any, NoReturn

import torch
from peft import AdaptionPromptModel, PeftMixedModel, PeftModel, PeftType
from peft.tuners.lora.layer import LoraLayer, MultiheadAttention
from peft.tuners.trainable_tokens import TrainableTokensLayer
from peft.tuners.tuners_utils import BaseTuner, BaseTunerLayer
from peft.utils.other import AuxiliaryTrainingWrapper, ModulesToSaveWrapper, TrainableTokensWrapper

from weightrelay.errors import BadWeights
from weightrelay.publisher.torch.adapted import Adapted
from weightrelay.publisher.torch.adapter import tensors_of
from weightrelay.publisher.torch.merging import Merged, has_its_own_forward, ignored_by
from weightrelay.publisher.torch.shards import whole

Named = dict[str, Any]


def without_peft(
    state: Named, buffers: set[str], layers: Named, merge: bool
) -> tuple[Named, set[str], Named]:
    """Takes a module's tensors, its buffers' names and its layers by their paths. Returns the plain
    model's tensors and buffers' names, and the adapter's tensors, if it isn't merged into those."""
    _check_kinds(layers)
    inners = {path: inner for path, it in layers.items() if (inner := _inner(path, it))}
    if not inners:
        return state, buffers, {}
    # In the model's own order, which decides between tied names.
    base = {plain: it for name, it in state.items() if (plain := _plain(name, inners))}
    adapted = defaultdict[str, list[Adapted]](list)
    for path, layer in layers.items():
        if not (isinstance(layer, BaseTunerLayer) and (adapters := _in_use(path, layer))):
            continue
        if (plain := _plain(path, inners)) is None:  # within a copy that isn't in use
            continue
        if isinstance(layer, TrainableTokensLayer):
            for adapter in adapters:
                rows, name = state[f"{path}.trainable_tokens_delta.{adapter}"], f"{plain}.weight"
                base[name] = _with_rows(base[name], layer.token_indices[adapter], rows)
        else:
            adapted[plain].append(Adapted(plain, layer, adapters, state, path))
    buffers = {plain for name in buffers if (plain := _plain(name, inners))}
    if not merge:
        return base, buffers, tensors_of(adapted)
    ignored = ignored_by(layers[base_model_path(layers)])
    for each in (it for nested in adapted.values() for it in nested):
        parent = layers[each.path_in_state.rpartition(".")[0]]
        if not (each.path in ignored and has_its_own_forward(parent)):
            base[each.weight_name] = Merged.of(each, base.get(each.weight_name))
    return base, buffers, {}


def base_model_path(layers: Named) -> str:
    """Of the plain model, within what PEFT has wrapped it in, perhaps more than once."""
    parts: list[str] = []
    while isinstance(layer := layers[".".join(parts)], PeftModel | PeftMixedModel | BaseTuner):
        parts.append("model" if isinstance(layer, BaseTuner) else "base_model")
    return ".".join(parts)


def _check_kinds(layers: Named) -> None:
    """Not every kind of adapter is a layer of its own."""
    for layer in layers.values():
        if isinstance(layer, PeftModel | PeftMixedModel):
            for config in map(layer.peft_config.get, layer.active_adapters):
                if config.is_prompt_learning or "prompt_encoder" in dict(layer.named_children()):
                    _refuse("a learned prompt")
                if config.peft_type not in (PeftType.LORA, PeftType.TRAINABLE_TOKENS):
                    _refuse(f"an adapter of the kind {PeftType(config.peft_type).name}")
        if isinstance(layer, AdaptionPromptModel):  # even if it is bare
            _refuse("an adapter of the kind ADAPTION_PROMPT")


def _inner(path: str, layer: Any) -> list[str]:
    """The way from a wrapper of PEFT's to the module that takes its place."""
    if isinstance(layer, PeftModel | PeftMixedModel):
        return ["base_model"]
    if isinstance(layer, BaseTuner):
        return ["model"]
    if isinstance(layer, ModulesToSaveWrapper):
        copies = [] if layer.disable_adapters else layer.active_adapters
        trained = [["modules_to_save", it] for it in copies if it in layer.modules_to_save]
        return [*trained, ["original_module"]][0]
    if isinstance(layer, TrainableTokensWrapper):
        return ["token_adapter"]
    if not isinstance(layer, BaseTunerLayer | AuxiliaryTrainingWrapper):
        return []
    # FSDP2 gives a module a class of its own.
    kind = next(it for it in type(layer).__mro__ if not it.__module__.startswith("torch."))
    is_lora = kind.__module__.startswith("peft.tuners.lora.") and "tp_layer" not in kind.__module__
    if kind is MultiheadAttention or not (is_lora or kind is TrainableTokensLayer):
        _refuse(f"{kind.__module__}.{kind.__name__} at {path!r}")
    return ["base_layer"]


def _plain(name: str, inners: dict[str, list[str]]) -> str | None:
    """None if it is a wrapper's own."""
    parts, plain, at = name.split("."), [], 0
    while at < len(parts):
        if (inner := inners.get(".".join(parts[:at]))) is None:
            plain.append(parts[at])
            at += 1
        elif parts[at : at + len(inner)] == inner:
            at += len(inner)
        else:
            return None
    return ".".join(plain)


def _in_use(path: str, layer: Any) -> list[str]:
    """The adapters that its forward pass adds to its weight."""
    if layer.merged and layer.disable_adapters:  # PEFT takes it out at the next forward pass.
        raise BadWeights(f"the LoRA at {path!r} is disabled but still merged: call unmerge_adapter")
    if layer.merged or layer.disable_adapters:
        return []
    held = layer.r if isinstance(layer, LoraLayer) else layer.trainable_tokens_delta
    return [it for it in layer.active_adapters if it in held]


def _with_rows(frozen: Any, tokens: list[int], rows: Any) -> Any:
    """Trained rows replace the frozen ones, so nothing is lost by putting them in their places."""
    weight = whole(frozen)
    return weight.index_copy(0, torch.tensor(tokens, device=weight.device), whole(rows).to(weight))


def _refuse(what: str) -> NoReturn:
    raise BadWeights(
        f"can't publish {what}, only LoRA: publish what merge_and_unload makes of a copy of the"
        " model"
    )
