"""A copy of a module for one trial. It has the trainer's own code, and made-up weights.

Whatever that code reaches is copied too, through closures, globals and attributes. So a patch that
is bound to the model calls the twin, and keeps its records there. What libraries have added to
shard, quantise, compile or adapt the model is left out.
"""

import copy
import random
import traceback
from argparse import Namespace
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial, wraps
from types import BuiltinMethodType, CellType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
import torch

from weightrelay.publisher.torch.blanks import attributes_of
from weightrelay.publisher.torch.made_up import has_values, made_up
from weightrelay.publisher.torch.own_code import (
    HOOKS,
    accelerate_s_hooks,
    cells_of,
    functions_in,
    has_own_parts,
    home_of,
    is_a_patch,
    is_library,
    is_own,
    may_change_values,
    names_in,
    own_methods,
)
from weightrelay.publisher.torch.policy import PARALLEL, WRAPPED
from weightrelay.publisher.torch.records import MOST_ELEMENTS, MOST_ITEMS, SCALAR, Overlay, Records
from weightrelay.publisher.torch.reference import is_a_library_s_own_form, make_plain

_DEPTH = 5  # of attributes and items below a layer or a function. Deeper ones are shared.
_KEEPERS = FunctionType, classmethod, staticmethod, list, dict, set, deque
_BOUND = MethodType, BuiltinMethodType
_SEEDERS = {"manual_seed", "set_seed"}
_OF_ANY_LAYER = {*vars(torch.nn.Module()), "_compiled_call_impl"}
_ONLY_WRAPPING = "torch.", "accelerate.", "deepspeed."  # as autocast and compilers do


def counterparts(layer: Any, reference: Any) -> dict[Any, Any]:
    """For the layer and all in it, the one that engines have in its place."""
    if reference is None:
        return {}
    if (inner := _inner_of(layer)) is not None:
        return counterparts(inner, reference)
    found = {layer: reference}
    for name, part in layer._modules.items():
        found |= {} if part is None else counterparts(part, reference._modules.get(name))
    return found


def is_replaced(layer: Any, reference: Any) -> bool:
    """By a layer of another class, or one of its parts by a function."""
    is_alike = any(it.__name__ == type(reference).__name__ for it in type(layer).__mro__)
    has_functions = any(layer._modules.get(it) is None for it in dict(reference.named_children()))
    return has_functions or not (is_alike or is_a_library_s_own_form(layer))


def _inner_of(layer: Any) -> Any:
    """The layer that a library's wrapper stands for, or None."""
    parts = dict(layer._modules.items())
    if "modules_to_save" in parts and not layer.disable_adapters:  # PEFT trains a copy.
        for name in (it for it in layer.active_adapters if it in parts["modules_to_save"]):
            return parts["modules_to_save"][name]
    names = {"module"} if isinstance(layer, PARALLEL) else {*WRAPPED, "base_layer"}
    return next((parts[it] for it in (*names, "original_module") if it in parts), None)


class Twins:
    def __init__(
        self, root: Any, model: Any, reference: Any, records: Records | None = None
    ) -> None:
        """With the `records()` of earlier twins, these keep their state to themselves."""
        self._records = records
        self.facts: list[object] = []  # If they are as before, so is the trial's outcome.
        self.failures: list[Exception] = []  # of the trainer's code, which was then left out
        self._model, self._references = model, counterparts(model, reference)
        self._made: dict[int, tuple[Any, Any]] = {}  # with the original, so that its id lasts
        self._shared: list[Any] = []  # with the trainer, as it can't be copied
        self._names = set[str]()  # that the trainer's code uses
        self._own_methods: Callable[[Any], dict[str, Any]] = cache(own_methods)
        for layer, plain in self._references.items():
            for name, weight in layer._parameters.items():
                if weight is not None and plain._parameters.get(name) is not None:
                    self._note(weight, plain._parameters[name])
        for name, weight in root.named_parameters():
            if id(weight) not in self._made:
                self._note(weight, made_up(name, weight.shape))
        self._weights = list(self._made.values())
        self.root = self.of(root)

    def of(self, value: Any, depth: int = _DEPTH) -> Any:
        if isinstance(value, SCALAR):
            self.facts.append(value)
            return value
        if id(value) in self._made:
            return self._made[id(value)][1]
        if self._records and (drawing := self._for_draws(value, self._records.names)) is not None:
            return self._note(value, drawing)
        if isinstance(value, torch.nn.Module):
            return self._layer(value)
        if isinstance(value, FunctionType | MethodType | partial):
            return self._function(value, depth)
        if torch.is_tensor(value):
            return self._tensor(value)
        made = value
        with suppress(Exception):  # Not everything can be copied.
            made = self._data(value, depth - 1) if depth else value
        if made is value and self._records and id(value) in self._records.holders:
            return self._note(value, Overlay(value, self.of))
        self._shared.append(value if made is value else type(value))
        return made

    def records(self) -> Records:
        return Records({id(it): it for it in self._shared}.values(), self._names)

    def begin_training(self) -> None:
        """For the trainer's own code. A library's only adds noise in training."""
        for layer, twin in self._made.values():
            if isinstance(layer, torch.nn.Module) and (
                layer is self._model or self._own_methods(type(layer)) or has_own_parts(layer)
            ):
                vars(twin).update(training=layer.training, gradient_checkpointing=False)

    def _note(self, original: Any, twin: Any) -> Any:
        self._made[id(original)] = original, twin
        return twin

    def _for_draws(self, value: Any, names: set[str]) -> Any:
        """In place of what draws from the process's generators, or seeds them."""
        if value is random or value is np.random:
            return _Random(0) if value is random else _NumpyRandom(0)
        is_a_library = isinstance(value, ModuleType) and is_library(value.__name__)
        if (value is np and "random" in names) or (is_a_library and names & _SEEDERS):
            return Overlay(value, self.of)
        if isinstance(value, FunctionType) and value.__name__ in _SEEDERS and not is_own(value):
            return lambda seed, *_, **__: torch.Generator().manual_seed(seed)
        owner = getattr(value, "__self__", None) if isinstance(value, _BOUND) else None
        if isinstance(owner, random.Random | np.random.RandomState):
            return getattr(self.of(owner), value.__name__)
        return None

    def _tensor(self, tensor: Any) -> Any:
        """Code may hold a weight's `data`, its transpose or a copy. The trial copies any other."""
        for real, weight in self._weights if has_values(tensor) and tensor.dim() else ():
            if _is_alike(tensor, real):
                return weight
            if real.dim() == 2 == tensor.dim() and _is_alike(tensor.T, real):
                return weight.T
        self._shared.append(tensor)
        return tensor

    def _data(self, value: Any, depth: int) -> Any:
        kind: Any = type(value)
        if kind is tuple and len(value) <= MOST_ITEMS:
            return tuple(self.of(it, depth) for it in value)
        if isinstance(value, torch.Generator):
            return self._note(value, value.clone_state())
        if isinstance(value, random.Random | np.random.Generator | np.random.RandomState):
            return self._note(value, copy.deepcopy(value))
        if isinstance(value, set) or (kind is np.ndarray and value.size <= MOST_ELEMENTS):
            self.facts.append(set(value) if isinstance(value, set) else value.tobytes())
            return self._note(value, value.copy())
        if isinstance(value, list | deque | dict):
            made = self._note(value, copy.copy(value))
            keys = list(value) if isinstance(value, dict) else range(len(value))
            for key in keys if len(keys) <= MOST_ITEMS else ():
                if (item := self.of(value[key], depth)) is not value[key]:
                    made[key] = item
            return made
        is_a_config = hasattr(kind, "sub_configs")
        is_plain = kind in (SimpleNamespace, Namespace) or not is_library(kind.__module__)
        if not (is_plain or is_a_config) or isinstance(value, type) or hasattr(kind, "__del__"):
            return value
        held, made = dict(vars(value)), kind.__new__(kind)
        if _has_state_elsewhere(kind):
            return value
        self._note(value, made)
        vars(made).update(
            {n: self.of(it, _DEPTH if is_a_config else depth) for n, it in held.items()}
        )
        if is_a_config:
            make_plain(made)
        self._add_its_class_s(made, value)
        return made

    def _add_its_class_s(self, twin: Any, original: Any) -> None:
        """Methods that use globals, and records that all of its kind share."""
        own = [it for it in type(original).__mro__ if not is_library(it.__module__)]
        for name, value in (it for kind in own for it in vars(kind).items()):
            is_named = self._records and name in self._records.names and name[:2] != "__"
            if is_named and name not in vars(twin) and isinstance(value, _KEEPERS):
                vars(twin)[name] = self.of(getattr(original, name))

    def _function(self, function: Any, depth: int) -> Any:
        if isinstance(function, MethodType):
            owner, code = self.of(function.__self__, depth), function.__func__
            if type(owner) is not type(function.__self__) and not is_own(code):
                return MethodType(type(owner).forward, owner)  # in place of a library's
            return MethodType(self.of(code, depth), owner)
        outermost = next(functions_in(function), None)
        if outermost and home_of(outermost).startswith(_ONLY_WRAPPING):
            wrapped = function
            while hasattr(wrapped, "__wrapped__") and (
                wrapped is function or not isinstance(wrapped, FunctionType | MethodType | partial)
            ):
                wrapped = wrapped.__wrapped__
            return function if wrapped is function else self.of(wrapped, depth)
        if isinstance(function, partial):
            given = {name: self.of(it, depth) for name, it in function.keywords.items()}
            return partial(self.of(function.func, depth), *self.of(function.args, depth), **given)
        if not is_own(function) and not any(map(_is_bound, cells_of(function).values())):
            return function
        return self._rebound(function)

    def _rebound(self, function: FunctionType) -> FunctionType:
        code, scope = function.__code__, function.__globals__
        if has_own_scope := not is_library(home_of(function)):
            self.facts.append(code)
            self._names.update(names_in(code))
            scope = (self._made.get(id(scope)) or (None, self._note(scope, dict(scope))))[1]
        cells = {name: CellType() for name in code.co_freevars}
        made = FunctionType(code, scope, function.__name__, None, tuple(cells.values()))
        self._note(function, made)
        vars(made).update(vars(function))
        made.__defaults__ = self.of(function.__defaults__)
        made.__kwdefaults__ = self.of(function.__kwdefaults__)
        for name, value in cells_of(function).items():
            cells[name].cell_contents = value if name == "__class__" else self.of(value)
        for name in names_in(code) if has_own_scope else ():
            if name in function.__globals__ and self._follows(function.__globals__[name], function):
                scope[name] = self.of(function.__globals__[name])
            elif name in function.__globals__:
                self._shared.append(function.__globals__[name])
        return made

    def _follows(self, value: Any, user: FunctionType) -> bool:
        return _is_near(value, user) or bool(self._records and _names_a_record(value))

    def _layer(self, layer: Any) -> Any:
        plain, inner = self._references.get(layer), _inner_of(layer)
        methods, source = self._own_methods(type(layer)), layer
        if inner is not None and "forward" not in methods:
            source = _Through(inner)
        elif plain is not None and (is_a_library_s_own_form(layer) or _lacks(layer, plain)):
            source = plain
        twin = self._note(layer, object.__new__(type(source)))
        self.facts.append(type(source))
        self._shared.append(type(layer))
        held = vars(twin)
        held.update(vars(torch.nn.Module()), training=layer.training and plain is None)
        own = {name: it for name, it in vars(source).items() if name not in _OF_ANY_LAYER}
        own.pop("forward", None)
        if is_a_patch(patched := vars(layer).get("forward")):
            own["forward"] = patched
        for name, method in methods.items() if source is layer else ():
            if isinstance(method, FunctionType) and not name.startswith("__"):
                own.setdefault(name, MethodType(method, layer))
        twin._parameters.update({name: self.of(it) for name, it in source._parameters.items()})
        twin._buffers.update(source._buffers)
        parts = {} if source is plain else source._modules
        twin._modules.update({name: self.of(it) for name, it in parts.items()})
        held.update({name: self.of(it) for name, it in own.items()})
        if source is layer:
            self._add_its_class_s(twin, layer)
        self._add_hooks(twin, layer)
        if plain is not None:
            self._make_whole(twin, plain)
            if layer is not self._model:
                forwards = twin.forward, partial(type(plain).forward, twin), plain.forward
                held["forward"] = self._first_that_runs(*forwards)
        return twin

    def _add_hooks(self, twin: Any, layer: Any) -> None:
        for kind in HOOKS:
            getattr(twin, f"{kind}_with_kwargs").update(getattr(layer, f"{kind}_with_kwargs"))
            for key, hook in getattr(layer, kind).items():
                if may_change_values(hook):
                    hook = self._first_that_runs(self.of(hook), lambda *_: None)
                elif getattr(hook, "__module__", "") != "transformers.utils.output_capturing":
                    continue
                getattr(twin, kind)[key] = hook
        for name, hook in accelerate_s_hooks(layer):
            is_before = name == "pre_forward"
            call = partial(_before if is_before else _after, self.of(hook))
            register = twin.register_forward_pre_hook if is_before else twin.register_forward_hook
            register(self._first_that_runs(call, lambda *_: None), with_kwargs=True)

    def _make_whole(self, twin: Any, plain: Any) -> None:
        """Sharding takes weights and layers away, and changes counts. Edits of attributes are
        judged in `late_edits.py`."""
        held = vars(twin)
        held.update({name: vars(plain)[name] for name in attributes_of(plain)})
        for name in (*plain._parameters, *plain._buffers):
            held.pop(name, None)
        twin._parameters.update(plain._parameters)
        twin._buffers.update(plain._buffers)
        for name, part in plain._modules.items():
            if twin._modules.get(name) is None and name not in held:
                twin._modules[name] = self.of(part)

    def _first_that_runs(self, first: Callable[..., Any], *others: Callable[..., Any]) -> Any:
        """So code that can't be tried, as a GPU's kernel, doesn't hide what other code does."""

        def call(*args: Any, **kwargs: Any) -> Any:
            for function in (first, *others[:-1]):
                try:
                    return function(*args, **kwargs)
                except Exception as error:  # It is anyone's code.
                    self.failures += [error] * _came_through_own_code(error)
            return others[-1](*args, **kwargs)

        return wraps(first)(call)


class _Random(random.Random):
    """The module `random`, with a generator of its own."""

    def __getattr__(self, name: str) -> Any:
        return getattr(random, name)


class _NumpyRandom(np.random.RandomState):
    def __getattr__(self, name: str) -> Any:
        return getattr(np.random, name)


class _Through(torch.nn.Module):  # type: ignore[misc]
    def __init__(self, inner: Any) -> None:
        super().__init__()
        self.inner = inner

    def forward(self, *args: Any, **kwargs: Any) -> Any:
        return self.inner(*args, **kwargs)

    def __getattr__(self, name: str) -> Any:
        if (inner := self._modules.get("inner")) is None:
            raise AttributeError(name)
        is_inner = name in {*WRAPPED, "inner", "module", "base_layer", "original_module"}
        return inner if is_inner else getattr(inner, name)


def _before(hook: Any, layer: Any, args: Any, kwargs: Any) -> Any:
    return hook(layer, *args, **kwargs)


def _after(hook: Any, layer: Any, *call: Any) -> Any:
    return hook(layer, call[-1])


def _lacks(layer: Any, plain: Any) -> bool:
    """As a pipeline's placeholder does. `lacking.py` judges that."""
    names = {name.partition(".")[0] for name, _ in plain.named_parameters()}
    return not isinstance(layer, type(plain)) and not all(hasattr(layer, it) for it in names)


def _is_alike(tensor: Any, weight: Any) -> bool:
    if tensor.shape != weight.shape or not has_values(weight):
        return False
    if tensor.data_ptr() == weight.data_ptr() and tensor.stride() == weight.stride():
        return True
    return tensor.dim() > 1 and bool(weight[:1].any() and weight[:1].equal(tensor[:1].to(weight)))


def _is_bound(value: Any) -> bool:
    return isinstance(value, torch.nn.Module | MethodType | partial)


def _has_state_elsewhere(kind: type) -> bool:
    """Than in its `__dict__`."""
    in_c = (it for it in kind.__mro__ if "__new__" in vars(it) or vars(it).get("__slots__"))
    return any(it not in (object, SimpleNamespace) for it in in_c)


def _names_a_record(function: FunctionType) -> bool:
    named = map(function.__globals__.get, names_in(function.__code__))
    return any(isinstance(it, list | dict | set | deque) for it in named)


def _is_near(value: Any, user: FunctionType) -> bool:
    """A function from another package seldom keeps a record, and may reach very far."""
    package = home_of(user).partition(".")[0]
    is_far = isinstance(value, FunctionType) and not value.__closure__
    return (
        not is_far
        or "site-packages" not in value.__code__.co_filename
        or (home_of(value).partition(".")[0] == package)
    )


def _came_through_own_code(error: Exception) -> bool:
    homes = (it.f_globals.get("__name__", "") for it, _ in traceback.walk_tb(error.__traceback__))
    return not all(is_library(it) or it.startswith("weightrelay.") for it in homes)
