"""State of modules, classes and libraries' objects that the trainer's code reaches.

They can't be copied, so a twin gets an `Overlay` in place of each. Putting their state back after a
trial would undo what other threads write. Their values also tell when a trial must be repeated.
"""

import zlib
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from enum import Enum, EnumType
from functools import partial
from types import FunctionType, MemberDescriptorType, MethodType, ModuleType
from typing import Any

import numpy as np
import torch

from weightrelay.publisher.torch.made_up import has_values
from weightrelay.publisher.torch.own_code import cells_of, home_of, is_library, is_own, names_in

MOST_ITEMS = 256  # The items of a longer list are not looked into.
MOST_ELEMENTS = 1 << 20  # of a tensor whose values count among the facts
SCALAR = int | float | str | np.generic | None
_MOST_VALUES = 20_000


def _fact_of(tensor: Any) -> object:
    if not has_values(tensor) or tensor.numel() > MOST_ELEMENTS:
        return None
    flat = tensor.detach().cpu().flatten().clone(memory_format=torch.contiguous_format)
    return tensor.shape, zlib.crc32(flat.view(torch.uint8).numpy())


class Records:
    def __init__(self, shared: Iterable[Any], names: set[str]) -> None:
        roots, self.names, count = list(shared), set(names), -1
        self.of_a_batch = set[int]()  # the ids of tensors such as replayed choices of experts
        while count != len(self.names):  # A function that is found may name more.
            count = len(self.names)
            self.facts: list[object] = []
            self.holders = dict[int, Any]()  # of what that code may change, by id
            seen, waiting = dict[int, Any](), deque(roots)
            while waiting and len(seen) < _MOST_VALUES:
                if isinstance(value := waiting.popleft(), SCALAR):
                    self.facts.append(value)
                elif id(value) not in seen:
                    seen[id(value)] = value
                    with suppress(Exception):  # It may be anything.
                        waiting += self._parts_of(value)

    def _parts_of(self, value: Any) -> list[Any]:
        if torch.is_tensor(value):
            if value.dim() > 1 and not value.is_floating_point():
                self.of_a_batch.add(id(value))
            else:
                self.facts.append(_fact_of(value))
            return []
        if isinstance(value, list | deque | dict | set | tuple):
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
        return [*(scope[it] for it in names if it in scope), *cells_of(function).values()]

    def _named_in(self, owner: Any) -> list[Any]:
        slots = (
            name
            for kind in type(owner).__mro__
            for name, it in vars(kind).items()
            if isinstance(it, MemberDescriptorType) and "__slots__" in vars(kind)
        )
        names = sorted(self.names & {*getattr(owner, "__dict__", ()), *slots})
        held = getattr(owner, "__dict__", {})
        names = [it for it in names if not it.startswith("__")]
        found = [held[it] if it in held else getattr(owner, it, None) for it in names]
        if _needs_an_overlay(owner, found):
            self.holders[id(owner)] = owner
        return found


def _needs_an_overlay(owner: Any, named: list[Any]) -> bool:
    """Torch and `super` need some classes themselves."""
    if isinstance(owner, type) and issubclass(owner, torch.nn.Module | torch.autograd.Function):
        return any(isinstance(it, list | dict | set | deque) for it in named)
    return bool(named) and not isinstance(owner, Enum | EnumType)


class Overlay:
    """It reads as the real object does, but gives twins of its attributes, and keeps any write."""

    __slots__ = ("__dict__", "_real", "_twin_of")

    def __init__(self, real: Any, twin_of: Callable[[Any], Any]) -> None:
        self._real, self._twin_of = real, twin_of

    def __getattr__(self, name: str) -> Any:
        value = getattr(self._real, name)
        is_a_library_s = isinstance(value, MethodType) and not is_own(value)
        return value if is_a_library_s else self._twin_of(value)

    @property  # type: ignore[misc]
    def __class__(self) -> Any:
        return type(self._real)

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        return self._real(*args, **kwargs)

    def __instancecheck__(self, value: object) -> bool:
        return isinstance(value, self._real)

    def __getitem__(self, key: object) -> Any:
        return self._twin_of(self._real[key])

    def __bool__(self) -> bool:
        return bool(self._real)

    def __len__(self) -> int:
        return len(self._real)

    def __iter__(self) -> Any:
        return map(self._twin_of, self._real)

    def __contains__(self, item: object) -> bool:
        return item in self._real

    def __enter__(self) -> Any:
        return self._real.__enter__()

    def __exit__(self, *raised: object) -> Any:
        return self._real.__exit__(*raised)
