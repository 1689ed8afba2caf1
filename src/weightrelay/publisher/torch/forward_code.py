"""Finds the trainer's own functions among those that a model's forward pass may call.

The search starts at each layer's `forward`, and follows the names that the libraries' code uses:
methods of the layers, of tensors and of caches, functions of the layers' files, and functions of
torch and transformers. So a subclass that only changes how a model is built, saved or sampled from
has no code on the way.
"""

import dis
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import is_dataclass
from functools import lru_cache
from itertools import pairwise, product
from types import CodeType, FunctionType, ModuleType
from typing import Any

import torch

from weightrelay.publisher.torch.origins import (
    functions_in,
    home_of,
    imported_by,
    is_library,
    is_misplaced,
    package_of,
)

CALLS = frozenset({"forward", "__call__", "_call_impl", "_wrapped_call_impl"})
_ENTRIES = CALLS | {"_compiled_call_impl", "__getattr__", "__getattribute__"}
# Python calls these for a loop, an index or an operator, so the code that uses them has no name.
_UNNAMED = {"__getitem__", "__setitem__", "__iter__", "__reversed__", "__len__", "__contains__"} | {
    f"__{side}{operator}__"
    for side in ("", "r", "i")
    for operator in ("add", "sub", "mul", "matmul", "truediv", "pow", "neg")
}
# A tensor has methods of the same names as a module, such as `to`. The loss comes after the logits.
_NOT_ON_THE_WAY = {*dir(torch.nn.Module), "loss_function", "_loss_function"} - _ENTRIES
_MODEL_FILES = "transformers.models.", "transformers_modules."
_SEARCHED = "transformers.", "transformers_modules.", "peft.tuners.", "torch.nn.modules."
_OF_OUTPUTS = "__init__", "__post_init__", "__getattribute__", "__getitem__"
_CACHES = "transformers.cache_utils"
_OF_TORCH = {"torch", "torch.nn", "torch.nn.functional"}


class ForwardCode:
    """The result of searching some layers, which are given with their paths."""

    def __init__(self, layers: dict[Any, str], registered: Iterable[Any]) -> None:
        """`registered` are functions that the layers look up in a registry, such as attention."""
        self.own: dict[FunctionType | type, str] = {}  # with the path of a layer that uses it
        self.misplaced = set[str]()  # the libraries' names that now lead to another's function
        self.layers_with_own = set[Any]()
        self.attributes = set[str]()  # that the layers' methods read from `self`
        kinds = {type(layer): layer for layer in reversed(layers)}
        # A package that a model's file imports, such as its kernels, is a part of that model.
        files = {it.__module__ for kind in kinds for it in kind.__mro__}
        self._imported = {it for f in files if f.startswith(_MODEL_FILES) for it in imported_by(f)}
        self._paths, self._seen = layers, set[FunctionType]()
        # The members that are not yet searched, by name, each with its layer and its owner.
        self._members = defaultdict[str, list[tuple[Any, Any, Any]]](list)
        for kind, layer in kinds.items():
            for base in kind.__mro__:
                self._add_members(base, layer)
        for layer in layers:
            self._add_members(layer, layer)
        for kind, name, value in _methods_of_values():
            self._members[name].append((value, None, kind))
        self._waiting = [(it, None) for it in registered]
        self._use(_ENTRIES | _UNNAMED)
        while self._waiting:
            self._search(*self._waiting.pop())

    def _add_members(self, owner: Any, layer: Any) -> None:
        """A member that no library's class has, such as a subclass's `values`, is only reached as
        `self.values`. Elsewhere that name means a method of a dictionary or the like."""
        is_a_library_s = isinstance(owner, type) and is_library(owner.__module__)
        for name, value in vars(owner).items():
            if callable(value) or isinstance(value, property | classmethod):
                bases = (it for it in type(layer).__mro__ if is_library(it.__module__))
                is_private = name[0] == "_" and name not in _UNNAMED
                is_usual = is_a_library_s or is_private or any(name in vars(it) for it in bases)
                self._members[name if is_usual else f"self.{name}"].append((value, layer, owner))

    def _use(self, names: Iterable[str]) -> None:
        for name in (it for it in names if it not in _NOT_ON_THE_WAY):
            for value, layer, owner in self._members.pop(name, ()):
                self._waiting.append((value, layer))
                if isinstance(owner, type):
                    self._check_place(value, owner.__module__, f"{owner.__qualname__}.{name}")

    def _check_place(self, value: Any, module_name: str, name: str) -> None:
        if is_misplaced(value, module_name, name):
            self.misplaced.add(f"{module_name}.{name}")

    def _search(self, value: Any, layer: Any, user: str = "") -> None:
        """`user` is the module that has the value among its globals, if that is where it is."""
        if isinstance(value, type) and user and not self._is_known(value.__module__, user):
            self.own.setdefault(value, "")
        if isinstance(value, type) and user and is_dataclass(value):  # such as a model's output
            for kind, name in product(value.__mro__, _OF_OUTPUTS):
                self._search(vars(kind).get(name), None)
        if isinstance(value, torch.nn.Module) and user:
            value = type(value).forward
        for function in functions_in(value):
            if not self._is_known(home := home_of(function), user):
                self.own.setdefault(function, self._paths.get(layer, ""))
                self.layers_with_own.add(layer)
            elif function not in self._seen and (layer is not None or home.startswith(_SEARCHED)):
                self._seen.add(function)
                is_a_cache_s = home == _CACHES  # Its `self` is no layer.
                attributes = frozenset() if is_a_cache_s else _read_from_self(function.__code__)
                self.attributes |= attributes
                self._use(names_in(function.__code__))
                self._use(f"self.{it}" for it in attributes - _NOT_ON_THE_WAY)
                for named, *place in _globals_of(function) if home.startswith(_SEARCHED) else ():
                    self._check_place(named, *place)
                    self._search(named, None, home)

    def _is_known(self, home: str, user: str) -> bool:
        package = package_of(home)
        return is_library(home) or package in self._imported or package in imported_by(user)


@lru_cache(maxsize=4096)
def names_in(code: CodeType) -> frozenset[str]:
    """Return the names of the globals and attributes that the code uses, also through `getattr`."""
    texts = (it for it in code.co_consts if isinstance(it, str) and it.isidentifier())
    inner = (names_in(it) for it in code.co_consts if isinstance(it, CodeType))
    return frozenset([*code.co_names, *texts]).union(*inner)


@lru_cache(maxsize=4096)
def _read_from_self(code: CodeType) -> frozenset[str]:
    def loads_self(step: dis.Instruction) -> bool:
        last = step.argval[-1:] if isinstance(step.argval, tuple) else (step.argval,)
        return "LOAD_" in step.opname and last == ("self",)

    steps = pairwise(dis.get_instructions(code))
    return frozenset(b.argval for a, b in steps if b.opcode in dis.hasname and loads_self(a))


def _methods_of_values() -> Iterator[tuple[type, str, Any]]:
    """Yield the methods of what layers pass to each other: tensors and transformers' caches."""
    for name, value in vars(torch.Tensor).items():
        if hasattr(torch.Tensor.__base__, name) or name in _UNNAMED:  # Debuggers add other names.
            yield torch.Tensor, name, value
    if caches := sys.modules.get(_CACHES):
        for kind in (it for it in vars(caches).values() if isinstance(it, type)):
            if kind.__module__ == caches.__name__:
                yield from ((kind, name, it) for name, it in vars(kind).items() if callable(it))


def _globals_of(function: FunctionType) -> Iterator[tuple[Any, str, str]]:
    """Yield the globals that a function names, and what it names in torch and transformers.

    Each comes with the name of the module that holds it, and its name there.
    """
    names, scopes = names_in(function.__code__), [function.__globals__]
    for scope in scopes:  # The list grows by the modules that are found.
        for name in (it for it in names if it in scope):
            if not isinstance(value := scope[name], ModuleType):
                yield value, scope["__name__"], name
            elif value.__name__ in _OF_TORCH or value.__name__.startswith(_SEARCHED):
                scopes += [vars(value)] * all(it is not vars(value) for it in scopes)
