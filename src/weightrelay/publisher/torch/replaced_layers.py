"""Compares a model's layers with those that an engine would build from its configuration.

A layer may be replaced with no code of the trainer's at all, as when `nn.GELU()` takes the place of
another activation.
"""

import inspect
from collections.abc import Iterator
from functools import partial
from types import BuiltinFunctionType, FunctionType, MethodType
from typing import Any

import torch

from weightrelay.publisher.torch.origins import DEFINITIONS, functions_in, home_of, is_library
from weightrelay.publisher.torch.policy import PARALLEL, WRAPPED

_CONTAINERS = torch.nn.Sequential, torch.nn.ModuleList, torch.nn.ModuleDict


def counterparts(layer: Any, plain: Any, path: str = "") -> Iterator[tuple[str, Any, Any]]:
    """Yield each layer that the forward pass may call, with its path and the plain model's layer.

    The plain layer is None for a library's wrapper and what that adds, such as LoRA's factors. A
    layer that the trainer has only attached to the model, such as a value head, is left out.
    """
    inner = _inner_of(layer)
    yield path, layer, plain if inner is None else None
    for name, part in layer._modules.items():
        below = f"{path}.{name}" if path else name
        if part is None:
            continue
        if inner is not None:
            yield from _below_a_wrapper(part, inner, plain, below)
        elif plain is None or name in plain._modules:
            yield from counterparts(part, None if plain is None else plain._modules[name], below)
        elif name in vars(plain) or isinstance(layer, _CONTAINERS) or not _is_alike(layer, plain):
            yield from counterparts(part, None, below)


def _below_a_wrapper(
    part: Any, inner: Any, plain: Any, path: str
) -> Iterator[tuple[str, Any, Any]]:
    if isinstance(part, torch.nn.ModuleDict) and part is not inner:  # PEFT's layers, by adapter
        yield path, part, None
        for name, each in part.items():
            yield from counterparts(each, plain if each is inner else None, f"{path}.{name}")
    else:
        yield from counterparts(part, plain if part is inner else None, path)


def is_replaced(layer: Any, plain: Any) -> bool:
    """Return whether the layer, or a function that it holds, is not what an engine has there."""
    if not _is_alike(layer, plain):
        is_no_dropout = isinstance(plain, torch.nn.Dropout) and type(layer) is torch.nn.Identity
        return not (is_no_dropout or _is_a_library_s_form(layer) or _lacks_weights(layer, plain))
    if isinstance(layer, torch.nn.Sequential) and len(layer) != len(plain):
        return True
    held = vars(layer)
    if any(callable(held.get(name)) for name in plain._modules):
        return True
    functions = ((name, it) for name, it in vars(plain).items() if callable(it))
    return any(
        name in layer._modules or (_is_torch_s(own := held.get(name)) and own is not function)
        for name, function in functions
    )


def has_another_forward(layer: Any) -> bool:
    """Return whether `forward` was set to a library's function or layer that computes otherwise.

    A library's wrapper around the layer's own `forward`, and a fused form of it, don't count.
    """
    forward = vars(layer).get("forward")
    if forward is None or _inner_of(layer) is not None:
        return False
    has_fixed_arguments = False
    while not isinstance(forward := inspect.unwrap(forward, stop=_is_bound), FunctionType):
        if isinstance(forward, partial):
            has_fixed_arguments |= bool(forward.keywords) or any(
                it is not layer for it in forward.args
            )
            forward = forward.func
        elif isinstance(forward, MethodType) and forward.__self__ is layer:
            forward = forward.__func__
        else:
            return True
    usual = (vars(kind).get("forward") for kind in type(layer).__mro__)
    is_usual = any(forward in functions_in(it) for it in usual)
    return has_fixed_arguments if is_usual else home_of(forward).startswith(DEFINITIONS)


def _is_bound(function: Any) -> bool:
    return isinstance(function, MethodType)


def _is_torch_s(function: Any) -> bool:
    if isinstance(function, FunctionType):
        return home_of(function) == "torch.nn.functional"
    return isinstance(function, BuiltinFunctionType)


def _is_alike(layer: Any, plain: Any) -> bool:
    """Classes are compared by name, because the plain model may be from a second import."""
    kind = type(plain)
    return type(layer) is kind or any(it.__name__ == kind.__name__ for it in type(layer).__mro__)


def _is_a_library_s_form(layer: Any) -> bool:
    home = next(it for it in type(layer).__mro__ if "forward" in vars(it)).__module__
    return is_library(home) and not home.startswith(DEFINITIONS)


def _lacks_weights(layer: Any, plain: Any) -> bool:
    """A pipeline's placeholder lacks them. `lacking.py` checks that another rank has them."""
    names = {name.partition(".")[0] for name, _ in plain.named_parameters()}
    return not names <= {*layer._parameters, *layer._modules, *layer._buffers, *vars(layer)}


def _inner_of(layer: Any) -> Any:
    """Return the layer that a library's wrapper stands for, or None if this is no such wrapper."""
    parts = layer._modules
    if "modules_to_save" in parts and not layer.disable_adapters:  # PEFT trains a copy.
        for name in (it for it in layer.active_adapters if it in parts["modules_to_save"]):
            return parts["modules_to_save"][name]
    names = ("module",) if isinstance(layer, PARALLEL) else (*WRAPPED, "base_layer")
    return next((parts[it] for it in (*names, "original_module") if it in parts), None)
