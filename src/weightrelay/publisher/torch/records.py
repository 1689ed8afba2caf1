"""State that a twin shares with the trainer: that of modules, classes and libraries' objects.

They can't be copied. So the attributes that the trainer's code names are noted before a trial, and
put back after it. Their values also tell when a trial must be repeated.
"""

import copy
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from types import FunctionType, MemberDescriptorType, MethodType, ModuleType
from typing import Any

import numpy as np
import torch

from weightrelay.publisher.torch.made_up import has_values
from weightrelay.publisher.torch.own_code import cells_of, home_of, is_library, names_in

MOST_ITEMS = 256  # The items of a longer list are not looked into.
MOST_ELEMENTS = 1 << 20  # of a tensor whose values count among the facts
SCALAR = int | float | str | np.generic | None
_MOST_VALUES = 20_000


def fact_of(tensor: Any) -> object:
    is_small = has_values(tensor) and tensor.numel() <= MOST_ELEMENTS
    return is_small and (tensor.shape, tensor.detach().double().sum().item())


class Records:
    def __init__(self, shared: Iterable[Any], names: set[str]) -> None:
        roots, self.names, count = list(shared), set(names), -1
        while count != len(self.names):  # A function that is found may name more.
            count = len(self.names)
            self.facts: list[object] = []
            self._attributes: list[tuple[Any, str, Any]] = []
            self._containers: list[tuple[Any, Any]] = []
            seen, waiting = dict[int, Any](), deque(roots)
            while waiting and len(seen) < _MOST_VALUES:
                if isinstance(value := waiting.popleft(), SCALAR):
                    self.facts.append(value)
                elif id(value) not in seen:
                    seen[id(value)] = value
                    with suppress(Exception):  # It may be anything.
                        waiting += self._parts_of(value)

    @contextmanager
    def kept(self) -> Iterator[None]:
        try:
            yield
        finally:
            for owner, name, value in self._attributes:
                if type(owner) is dict:
                    owner[name] = value
                elif _own_value(owner, name) is not value:
                    (setattr if isinstance(owner, type) else object.__setattr__)(owner, name, value)
            for container, before in self._containers:
                if _ids_in(container) != _ids_in(before):
                    container.clear()
                    (getattr(container, "extend", None) or container.update)(before)

    def _parts_of(self, value: Any) -> list[Any]:
        if torch.is_tensor(value):
            self.facts.append(fact_of(value))
            return []
        if isinstance(value, list | deque | dict | set | tuple):
            if not isinstance(value, tuple):
                self._containers.append((value, copy.copy(value)))
            self.facts.append(len(value))
            items = value.values() if isinstance(value, dict) else value
            return list(items) if len(value) <= MOST_ITEMS else []
        if isinstance(value, MethodType | classmethod | staticmethod):
            return [value.__func__, getattr(value, "__self__", None)]
        if isinstance(value, partial):
            return [value.func, value.args, *value.keywords.values()]
        if isinstance(value, property):
            return [value.fget]
        if isinstance(value, FunctionType):
            return [] if is_library(home_of(value)) else self._used_by(value)
        if isinstance(value, ModuleType) and is_library(value.__name__):
            return []
        if isinstance(value, type):
            return [] if is_library(value.__module__) else [*self._named_in(value), value.__bases__]
        is_a_layer = isinstance(value, torch.nn.Module)  # It has a twin.
        return [type(value), *([] if is_a_layer else self._named_in(value))]

    def _used_by(self, function: FunctionType) -> list[Any]:
        self.names.update(names := names_in(function.__code__))
        scope = function.__globals__
        used = [(scope, name, scope[name]) for name in names if name in scope]
        self._attributes += used
        return [*(it for _, _, it in used), *cells_of(function).values()]

    def _named_in(self, owner: Any) -> list[Any]:
        slots = (
            name
            for kind in type(owner).__mro__
            for name, it in vars(kind).items()
            if isinstance(it, MemberDescriptorType) and "__slots__" in vars(kind)
        )
        names = sorted(self.names & {*getattr(owner, "__dict__", ()), *slots})
        found = [(owner, it, _own_value(owner, it)) for it in names if not it.startswith("__")]
        self._attributes += found
        return [it for _, _, it in found]


def _own_value(owner: Any, name: str) -> Any:
    held = getattr(owner, "__dict__", {})
    return held[name] if name in held else getattr(owner, name, None)


def _ids_in(container: Any) -> list[int]:
    items = [*container, *container.values()] if isinstance(container, dict) else container
    return sorted(map(id, items)) if isinstance(container, set) else list(map(id, items))
