"""Refuses a model that has the trainer's own code on the way to its logits.

An engine builds its model from the configuration and the weights, so it runs none of that code.
Only the caller can know whether the code computes the same, and says so with
`engines_compute_the_same=True`. Nothing here calls the code. See journal/own-code.md.
"""

import inspect
import json
import sys
from collections.abc import Iterator
from functools import partial
from itertools import accumulate
from typing import Any

import torch

from weightrelay.errors import BadWeights
from weightrelay.publisher.torch.blanks import ROTARY_MODULE, outline_of, served_class, settings_of
from weightrelay.publisher.torch.forward_code import CALLS, ForwardCode, names_in
from weightrelay.publisher.torch.hook_effects import Hooks, Role, only_reads
from weightrelay.publisher.torch.origins import functions_in, home_of, is_library, is_own
from weightrelay.publisher.torch.policy import is_from_transformers
from weightrelay.publisher.torch.replaced_layers import (
    counterparts,
    has_another_forward,
    is_replaced,
)
from weightrelay.publisher.torch.settings import heeded_settings
from weightrelay.weights.difference import some_of

# The modules of transformers that have a registry of functions, and the setting that selects one.
_REGISTRIES = (
    ("transformers.modeling_utils", "ALL_ATTENTION_FUNCTIONS", "_attn_implementation"),
    ("transformers.masking_utils", "ALL_MASK_ATTENTION_FUNCTIONS", "_attn_implementation"),
    ("transformers.integrations.moe", "ALL_EXPERTS_FUNCTIONS", "_experts_implementation"),
)
_LOOKUPS = "get", "get_interface", "__getitem__"
_INTERCEPTORS = "__torch_function__", "__torch_dispatch__"


def check_has_no_own_code(root: Any, model: Any) -> None:
    """Raise BadWeights if the transformers model, or a wrapper up to `root`, has such code."""
    if model.get_output_embeddings() is None and not model.can_generate():
        return  # It gives no logits of tokens.
    if found := list(dict.fromkeys(_own_code(root, model))):
        raise BadWeights(
            f"this {type(root).__name__} has code of its own on the way to the logits, which no"
            f" engine runs: {some_of(found)}. If that code changes the logits, as a temperature or"
            " a steering vector does, rollouts would come from another policy: move the change"
            " into the loss. If engines compute the same without it, say so with\n"
            "    weightrelay.Publisher(config, engines_compute_the_same=True)\n"
            "or\n"
            "    PublishCallback(config, engines_compute_the_same=True)"
        )


def has_own_code(layer: Any) -> bool:
    """Return whether calling this one layer runs the trainer's own methods or changing hooks."""
    layers = {it: path for path, it in layer.named_modules()}
    code = ForwardCode(layers, ())
    return bool(code.layers_with_own - {None}) or any(
        any(_changing_hooks(it, Hooks(code.attributes))) for it in layers
    )


def _own_code(root: Any, model: Any) -> Iterator[str]:
    """Yield a description of each piece of the trainer's own code."""
    wrappers, path = _wrappers_of(root, model)
    kind = served_class(model)
    compared = list(counterparts(model, outline_of(kind, settings_of(model)), path))
    layers = {layer: path for path, layer, _ in compared}
    registered = _registered_functions(layers)
    code = ForwardCode(layers, [*registered, *_interceptors(layers)])
    # transformers itself fixes only which kernel a registered function calls.
    for fixed in (it for it in registered if isinstance(it, partial)):
        yield from (f"a fixed {it}" for it in fixed.keywords if it != "implementation")
    for function, where in code.own.items():
        yield _name_of(function) + _at(where)
    yield from (f"a replaced {name}" for name in sorted(code.misplaced))
    for wrapper, (where, part) in wrappers.items():
        yield from (it + _at(where) for it in _code_of_a_wrapper(wrapper, part))
        layers[wrapper] = where
    hooks = Hooks(code.attributes)
    for layer in layers:  # This notes what each hook records, since any other may write to that.
        list(_changing_hooks(layer, hooks))
    list(_changing_global_hooks(hooks))
    for layer, where in layers.items():
        for hook in _changing_hooks(layer, hooks):
            yield f"the hook {_name_of(hook)}{_at(where)}"
        if has_another_forward(layer) and not (layer in wrappers or layer in code.layers_with_own):
            yield f"a replaced forward{_at(where)}"
    for name in "loss_function", "_loss_function":  # It gets the logits before the caller does.
        if not only_reads(loss := inspect.getattr_static(model, name, None)):
            yield _name_of(loss)
    for hook in _changing_global_hooks(hooks):
        yield f"the global hook {_name_of(hook)}"
    if not code.own and any(_replaced(compared)):
        # The layers may have ignored an edit of the configuration, which then isn't published.
        heeded = outline_of(kind, json.dumps(heeded_settings(model)))
        yield from _replaced(list(counterparts(model, heeded, path)))


def _replaced(compared: list[tuple[str, Any, Any]]) -> Iterator[str]:
    for path, layer, plain in compared:
        if plain is not None and is_replaced(layer, plain):
            yield f"a replaced layer{_at(path)}"


def _wrappers_of(root: Any, model: Any) -> tuple[dict[Any, tuple[str, str]], str]:
    """Return the modules around the model, and the model's path.

    Each module comes with its own path, and the name of its part that leads to the model.
    """
    path = next(path for path, it in root.named_modules() if it is model)
    names = path.split(".") if path else []
    paths = ["", *accumulate(names, "{}.{}".format)]
    return {root.get_submodule(at): (at, it) for at, it in zip(paths, names, strict=False)}, path


def _code_of_a_wrapper(wrapper: Any, part: str) -> Iterator[str]:
    if isinstance(wrapper, torch.nn.Sequential) and len(wrapper) > 1:
        yield "the other layers of a Sequential"
    elif type(wrapper).forward is not torch.nn.Module.forward or is_own(wrapper.forward):
        yield from map(_name_of, ForwardCode({wrapper: ""}, ()).own)
    else:  # It has no `forward`, so the trainer reaches the model through its other methods.
        usual = sys.modules["transformers.modeling_utils"].PreTrainedModel
        for name, method in (it for kind in type(wrapper).__mro__ for it in vars(kind).items()):
            is_new = not (hasattr(usual, name) or name.startswith("__") or name == "generate")
            if name in CALLS or (is_new and callable(method)):
                own = (it for it in functions_in(method) if not is_library(home_of(it)))
                uses = (it for it in own if name in CALLS or part in names_in(it.__code__))
                yield from map(_name_of, uses)


def _registered_functions(layers: dict[Any, str]) -> list[Any]:
    configs = [it.config for it in layers if is_from_transformers(it)]
    # A rotary layer has one type of scaling, or one for each type of layer.
    types = (vars(it).get("rope_type") for it in layers)
    names = [name for it in types for name in (it.values() if isinstance(it, dict) else [it])]
    scalings = getattr(sys.modules.get(ROTARY_MODULE), "ROPE_INIT_FUNCTIONS", {})
    found = [scalings.get(it) for it in names if isinstance(it, str)]
    files = {it.__module__ for layer in layers for it in type(layer).__mro__}
    for module, name, setting in _REGISTRIES:
        for file in filter(None, map(sys.modules.get, {module, *files})):
            if (registry := vars(file).get(name)) is not None:
                lookups = [inspect.getattr_static(registry, it, None) for it in _LOOKUPS]
                found += lookups
                if not any(map(is_own, lookups)):
                    found += (registry.get(getattr(it, setting, None)) for it in configs)
    return found


def _interceptors(layers: dict[Any, str]) -> list[Any]:
    """Return the methods by which a weight's class or an active mode sees torch's every call."""
    weights = (
        it for layer in layers for it in (*layer._parameters.values(), *layer._buffers.values())
    )
    kinds = {*map(type, weights), *map(type, torch.overrides._get_current_function_mode_stack())}
    return [inspect.getattr_static(kind, it, None) for kind in kinds for it in _INTERCEPTORS]


def _changing_hooks(layer: Any, judge: Hooks) -> Iterator[Any]:
    """Yield the trainer's own hooks on a layer, except for those that only record."""
    before = layer._forward_pre_hooks, layer._forward_pre_hooks_with_kwargs
    after = layer._forward_hooks, layer._forward_hooks_with_kwargs
    if before[0] or after[0]:
        yield from _changing(*before, [], judge)
        yield from _changing(*after, [Role.OUTPUT], judge)
    if (accelerate_s := vars(layer).get("_hf_hook")) is not None:
        for hook in getattr(accelerate_s, "hooks", [accelerate_s]):
            if is_own(hook.pre_forward):
                yield hook.pre_forward
            if not judge.only_records(hook.post_forward, [Role.LAYER, Role.OUTPUT]):
                yield hook.post_forward


def _changing_global_hooks(judge: Hooks) -> Iterator[Any]:
    held = torch.nn.modules.module
    yield from _changing(held._global_forward_pre_hooks, {}, [], judge)
    with_kwargs = held._global_forward_hooks_with_kwargs
    yield from _changing(held._global_forward_hooks, with_kwargs, [Role.OUTPUT], judge)


def _changing(
    hooks: dict[int, Any], with_kwargs: dict[int, bool], last: list[Role], judge: Hooks
) -> Iterator[Any]:
    for key, hook in list(hooks.items()):
        roles = [Role.LAYER, Role.ARGS, *[Role.KWARGS] * (key in with_kwargs), *last]
        if not judge.only_records(hook, roles):
            yield hook


def _name_of(code: Any) -> str:
    if isinstance(code, type):
        return f"{code.__module__}.{code.__qualname__}"
    for function in (it for it in functions_in(code) if not is_library(home_of(it))):
        return f"{home_of(function)}.{function.__code__.co_qualname}"
    return type(code).__name__


def _at(path: str) -> str:
    return f" at {path}" if path else ""
