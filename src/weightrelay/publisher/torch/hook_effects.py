"""Decides from a hook's bytecode whether it only records, without calling it.

This is a taint analysis. A value is *live* if the forward pass may use it: the hook's arguments,
views and items of them, and the layers' weights and settings. A hook only records if it writes to
nothing live, hands nothing live to code that can't be read, and returns None or what it was given.
Whatever the analysis can't follow counts as a change. It reads bytecode because a hook's source may
be missing, or edited since it was imported. See journal/own-code.md.
"""

import builtins
import dis
import inspect
import re
import sys
from collections import defaultdict, deque
from collections.abc import Container, Hashable, Iterable
from dataclasses import dataclass
from enum import Enum, auto
from functools import partial
from itertools import count, islice
from types import (
    BuiltinFunctionType,
    CodeType,
    FunctionType,
    MemberDescriptorType,
    MethodDescriptorType,
    MethodType,
    ModuleType,
    WrapperDescriptorType,
)
from typing import Any

import torch

from weightrelay.publisher.torch.bytecode import NOTHING, Value, run
from weightrelay.publisher.torch.operators import is_harmless, is_pure_layer, makes_a_copy
from weightrelay.publisher.torch.origins import cells_of, functions_in, home_of, is_library, is_own

# These change their object, or their first argument. So does a name that ends in "_".
_WRITES = re.compile(
    r"[a-z]\w*_|_\w+[a-z]_|(__)?(set|del)(item|attr)(__)?|__i(?!ter|n[dti])\w+__|i(add|sub|mul)"
    r"|itruediv|update|pop|popitem|clear|setdefault|append|extend|insert|remove|fill|copyto"
    r"|all_reduce|broadcast"
)
_FOR_GRADIENTS = {"requires_grad_", "retain_grad", "register_hook"}
# These keep their arguments in a record, and return None.
_APPENDS = {"append", "appendleft", "extend", "update", "__setitem__"}
_LOGS = re.compile(r"add(_[a-z]+)?|put(_nowait)?|log|print|debug|info|warn(ing)?|error|setattr")
_MOST_DEPTH = 12  # of calls within a hook
_MOST_CALLS = 500  # that are followed for one hook
_MOST_LINKS = 4  # in a chain of attributes and items, which a loop could lengthen for ever
_MOST_ITEMS = 256  # that are looked at in a list or a dictionary that a hook uses
_MISSING = object()


class Role(Enum):
    """What torch gives to a hook."""

    LAYER = auto()
    ARGS = auto()
    KWARGS = auto()
    OUTPUT = auto()
    BOTH = auto()  # the tuple `args, kwargs`
    PART = auto()  # anything else that is live


@dataclass(frozen=True, eq=False)
class _Known:
    """An object that exists now, such as a global or a constant."""

    it: Any

    def __hash__(self) -> int:
        return id(self.it)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _Known) and other.it is self.it


@dataclass(frozen=True)
class _Made:
    """An object that the hook makes at one place in its code."""

    place: Hashable


@dataclass(frozen=True)
class _Member:
    """An attribute or an item whose value is not known. An item has no name."""

    owner: Hashable
    name: str | None


@dataclass(frozen=True)
class _Nested:
    """A lambda, a comprehension or an inner function, with the function whose scope it shares."""

    code: CodeType
    outer: FunctionType


@dataclass(frozen=True)
class _Pure:
    """One of torch's layers that the hook builds, and that writes to none of its arguments."""

    kind: type


class _MayChangeError(Exception):
    pass


_NONE, _LIVE = Value({_Known(None)}), Value({Role.PART})


class Hooks:
    """Judges the hooks of one model, and remembers where they keep live values for each other.

    `attributes` are the names that layers compute with, so that a hook may keep its records on a
    layer under any other name.
    """

    def __init__(self, attributes: Container[str]) -> None:
        self._attributes = attributes
        self._live_records = set[tuple[Hashable, str | None]]()

    def only_records(self, hook: Any, roles: list[Role]) -> bool:
        """Return whether the hook is a library's, or leaves the forward pass as it is."""
        if not (is_own(hook) or isinstance(hook, torch.nn.Module)):
            return True
        analysis = _Analysis(self._attributes, self._live_records)
        returned = _result_of(analysis, hook, [Value({it}) for it in roles], NOTHING)
        self._live_records |= analysis.lasting_live_records()
        unchanged = Role.BOTH if roles[-1] is Role.KWARGS else roles[-1]
        return returned is not None and returned <= _NONE | {unchanged}


def only_reads(function: Any) -> bool:
    """Return whether the function is a library's, or writes to none of its arguments."""
    return not is_own(function) or _result_of(_Analysis(()), function, [], _LIVE) is not None


def _result_of(
    analysis: "_Analysis", function: Any, args: list[Value], more: Value
) -> Value | None:
    """Return what a call may return, or None if it may write to something live."""
    size = -1
    try:
        # A record may be read before the code that fills it, so repeat until none grows.
        while size != (size := sum(map(len, analysis.stored.values()))):
            returned = analysis.call_own(function, args, {}, more)
    except (_MayChangeError, IndexError):  # A later Python's bytecode may be misread.
        return None
    return returned


class _Analysis:
    """The effects of one hook. Each `Value` is the set of things that an expression may be."""

    def __init__(
        self, attributes: Container[str], live_records: Container[tuple[Hashable, str | None]] = ()
    ) -> None:
        self._attributes, self.live_records = attributes, live_records
        # What the hook has put into its records, by their owner and the attribute's or item's name.
        self.stored = defaultdict[tuple[Hashable, str | None], set[Hashable]](set)
        self._calls: list[Hashable] = []  # that are under way
        self._followed = count()

    def lasting_live_records(self) -> set[tuple[Hashable, str | None]]:
        """Return the places that outlive this call, and into which it has put live values."""
        places = [it for it, held in self.stored.items() if self.holds_live(held)]
        lasting = [(at, name) for at, name in places if not isinstance(at, _Made | FunctionType)]
        return {*lasting, *((at, None) for at, _ in lasting if isinstance(at, _Known | _Member))}

    def is_live(self, thing: Hashable) -> bool:
        if isinstance(thing, _Member):
            if thing.owner is Role.LAYER:
                return thing.name is None or thing.name in self._attributes
            return isinstance(thing.owner, Role)
        if isinstance(thing, _Known):
            return isinstance(thing.it, torch.nn.Parameter)
        return isinstance(thing, Role)

    def holds_live(self, value: Iterable[Hashable]) -> bool:
        """Return whether the value is live, or is a container that the hook has filled with any."""
        found = set(value)
        while more := {it for (at, _), held in self.stored.items() if at in found for it in held}:
            if more <= found:
                break
            found |= more
        return any(map(self.is_live, found))

    def read(self, value: Value, name: str | None, is_item: bool) -> Value:
        found = set[Hashable]()
        for thing in value:
            for (owner, at), held in self.stored.items():
                if owner == thing and (at == name or (is_item and None in (at, name))):
                    found |= held
            if (thing, None if is_item else name) in self.live_records:
                found.add(Role.PART)
            if self._is_a_layer(thing) and name in self._attributes:
                found.add(_Member(Role.PART, name))
            elif self.is_live(thing) and (is_item or thing is not Role.LAYER):
                found.add(_Member(Role.PART, None if is_item else name))
            elif isinstance(thing, _Known) and (known := _parts_of(thing.it, name, is_item)):
                found.update(map(_Known, known))
            else:
                found.add(_Member(_shortened(thing), None if is_item else name))
        return Value(found)

    def write(self, target: Value, name: str | None, value: Value, is_item: bool) -> None:
        for thing in target:
            is_a_layer = self._is_a_layer(thing)
            if (is_item or name in self._attributes) if is_a_layer else self.is_live(thing):
                raise _MayChangeError
            self.stored[thing, name] |= value

    def call(
        self, callee: Value, args: list[Value], keywords: dict[str, Value], more: Value, at: _Made
    ) -> Value:
        """`more` are the arguments that `*` and `**` unpack, and `at` stands for a new result."""
        results = NOTHING
        for thing in callee:
            if isinstance(thing, _Nested):
                results |= self._run(thing.code, thing.outer, args, keywords, more, {})
            elif (
                isinstance(thing, _Known) and isinstance(thing.it, type) and is_pure_layer(thing.it)
            ):
                results |= {_Pure(thing.it)}
            elif isinstance(thing, _Known) and _can_be_read(thing.it):
                results |= self.call_own(thing.it, args, keywords, more)
            else:
                results |= self._call_other(thing, args, keywords, more, at)
        return results

    def call_own(
        self, function: Any, args: list[Value], keywords: dict[str, Value], more: Value
    ) -> Value:
        if isinstance(function, partial):
            given = {name: _known(it) for name, it in function.keywords.items()}
            args = [*map(_known, function.args), *args]
            return self.call(_known(function.func), args, given | keywords, more, _Made(function))
        if isinstance(function, MethodType):
            args = [_known(function.__self__), *args]
            return self.call_own(function.__func__, args, keywords, more)
        if isinstance(function, FunctionType) and not is_library(home_of(function)):
            for name, value in cells_of(function).items():
                self.stored[function, name].add(_Known(value))
            names = function.__code__.co_varnames[: function.__code__.co_argcount]
            defaults = dict(zip(names[::-1], (function.__defaults__ or ())[::-1], strict=False))
            defaults |= function.__kwdefaults__ or {}
            return self._run(function.__code__, function, args, keywords, more, defaults)
        # What is left is a callable object, or a library's decorator such as `torch.no_grad()`.
        entry = "forward" if isinstance(function, torch.nn.Module) else "__call__"
        for inner in _parts_of(function, "__wrapped__", False) or _parts_of(function, entry, False):
            if is_own(inner):
                return self.call_own(inner, args, keywords, more)
        raise _MayChangeError

    def _call_other(
        self, thing: Hashable, args: list[Value], keywords: dict[str, Value], more: Value, at: _Made
    ) -> Value:
        """Judge by its name a call of a library's function, or of a method of an unknown object."""
        name, owner, is_a_library_s = _describe(thing)
        if name in _FOR_GRADIENTS:
            return _LIVE if name == "register_hook" else _NONE
        given = more.union(*args, *keywords.values())
        takes_live, is_of_live = self.holds_live(given), self.is_live(thing)
        is_of_live |= owner is not Role.LAYER and self.is_live(owner)
        first = args[0] if args else more
        if not name and is_of_live:
            raise _MayChangeError
        if {"out", "inplace"} & {*keywords, *_parameters_of(thing)[: len(args)]}:
            self.write(keywords.get("out", first), None, NOTHING, is_item=True)
        if _WRITES.fullmatch(name):
            if is_of_live or (owner is None and "foreach" in name and self.holds_live(first)):
                raise _MayChangeError
            if owner is None:
                key = _text_of(args[1]) if len(args) > 1 else None
                self.write(first, key, NOTHING.union(*args[2:]), is_item=key is None)
        elif takes_live and not (
            is_a_library_s or is_of_live or is_harmless(name) or _LOGS.fullmatch(name)
        ):
            raise _MayChangeError
        for callback in given:  # A library may call a function that it is given, as `map` does.
            if isinstance(callback, _Nested | _Known) and _is_a_callback(callback):
                self.call(Value({callback}), [], {}, _LIVE if takes_live else Value({at}), at)
        if owner is not None and not is_of_live and (name in _APPENDS or _LOGS.fullmatch(name)):
            self.stored[owner, None] |= given
        if _returns_none(name, thing, owner):
            return _NONE
        is_a_number = name == "float" and owner is None
        if is_a_number or makes_a_copy(name):
            return Value({at})
        is_shared = is_of_live or self.holds_live([owner])
        if name in ("setdefault", "get") and not is_shared:
            return Value({_Member(owner, None)}).union(*args[1:])
        return _LIVE if is_shared or takes_live else Value({at})

    def _run(
        self,
        code: CodeType,
        outer: FunctionType,
        args: list[Value],
        keywords: dict[str, Value],
        more: Value,
        defaults: dict[str, Any],
    ) -> Value:
        call = code, *args, *keywords.items(), more
        takes_live = self.holds_live(more.union(*args, *keywords.values()))
        if call in self._calls:  # It is recursive, and the outer call sees the same effects.
            return _LIVE if takes_live else NOTHING
        # A function that is given nothing live is only read for what it returns.
        reaches_live = takes_live or code is not outer.__code__
        if not reaches_live and len(self._calls) > 2:
            return Value({_Made(code)})
        if len(self._calls) >= _MOST_DEPTH or next(self._followed) >= _MOST_CALLS:
            raise _MayChangeError
        names = inspect.getargs(code)
        variables = dict(zip(code.co_varnames[: code.co_argcount], args, strict=False))
        variables |= {name: it for name, it in keywords.items() if name in names.args}
        for name in (it for it in names.args if it not in variables):
            variables[name] = more | (_known(defaults[name]) if name in defaults else NOTHING)
            variables[name] = variables[name] or _LIVE
        for name in filter(None, (names.varargs, names.varkw)):
            variables[name] = Value({rest := _Made((code, name))})
            self.stored[rest, None] |= more.union(*args[code.co_argcount :], *keywords.values())
        for name in variables.keys() & code.co_cellvars:
            self.stored[outer, name] |= variables[name]
        self._calls.append(call)
        returned = run(code, variables, _Operations(self, code, outer))
        self._calls.pop()
        return returned

    def _is_a_layer(self, thing: Hashable) -> bool:
        is_known = isinstance(thing, _Known) and isinstance(thing.it, torch.nn.Module)
        return is_known or thing is Role.LAYER


class _Operations:
    """What the instructions of one function do to the values of an analysis."""

    def __init__(self, analysis: _Analysis, code: CodeType, outer: FunctionType) -> None:
        self._analysis, self._code, self._outer = analysis, code, outer

    def new(self, step: dis.Instruction, items: list[Value]) -> Value:
        if step.opname == "BUILD_TUPLE" and items == [{Role.ARGS}, {Role.KWARGS}]:
            return Value({Role.BOTH})
        made = _Made((self._code, step.offset))
        self._analysis.stored[made, None].update(*items)
        return Value({made})

    def computed(self, step: dis.Instruction, operands: list[Value]) -> Value:
        """A sum of tensors is a new tensor, but a sum of lists has the items of both."""
        stored = self._analysis.stored
        return self.new(
            step, [Value(stored.get((it, None), ())) for it in NOTHING.union(*operands)]
        )

    def constant(self, it: Any) -> Value:
        return Value({_Nested(it, self._outer)}) if isinstance(it, CodeType) else _known(it)

    def module(self, name: str) -> Value:
        return _known(sys.modules.get(name))

    def load(self, name: str, is_global: bool) -> Value:
        held = Value(self._analysis.stored.get((self._outer, name), ()))
        held |= _LIVE if (None, name) in self._analysis.live_records else NOTHING
        if not is_global:
            return held
        return held | _known(self._outer.__globals__.get(name, vars(builtins).get(name)))

    def store(self, name: str, value: Value) -> None:
        self._analysis.stored[self._outer, name] |= value
        if name not in self._code.co_cellvars:  # Other functions may share it.
            self._analysis.stored[None, name] |= value

    def attribute(self, step: dis.Instruction, owner: Value) -> Value:
        if step.argval in ("shape", "dtype", "device", "ndim", "__name__"):
            return self.new(step, [])
        return self._analysis.read(owner, step.argval, is_item=False)

    def item(self, owner: Value, key: Value) -> Value:
        return self._analysis.read(owner, _text_of(key), is_item=True)

    def set_attribute(self, owner: Value, name: str, value: Value) -> None:
        self._analysis.write(owner, name, value, is_item=False)

    def set_item(self, owner: Value, key: Value, value: Value) -> None:
        self._analysis.write(owner, _text_of(key), value, is_item=True)

    def in_place(self, target: Value) -> None:
        self._analysis.write(target, None, NOTHING, is_item=True)

    def call(
        self,
        step: dis.Instruction,
        callee: Value,
        args: list[Value],
        keywords: dict[str, Value],
        more: Value,
    ) -> Value:
        return self._analysis.call(callee, args, keywords, more, _Made((self._code, step.offset)))


def _known(it: Any) -> Value:
    return Value({_Known(it)})


def _text_of(key: Value) -> str | None:
    texts = [it.it for it in key if isinstance(it, _Known) and isinstance(it.it, str)]
    return texts[0] if len(texts) == len(key) == 1 else None


def _shortened(thing: Hashable, links: int = _MOST_LINKS) -> Hashable:
    """Return the thing, or its owner if it lies at the end of too long a chain."""
    root = thing
    while isinstance(root, _Member):
        root, links = root.owner, links - 1
    return thing.owner if links <= 0 and isinstance(thing, _Member) else thing


def _parameters_of(callee: Hashable) -> tuple[str, ...]:
    if isinstance(callee, _Known) and isinstance(callee.it, FunctionType):
        return callee.it.__code__.co_varnames[: callee.it.__code__.co_argcount]
    return ()


def _can_be_read(function: Any) -> bool:
    if isinstance(function, torch.nn.Module):
        return is_own(type(function).forward)
    return isinstance(function, partial) or is_own(function)


def _is_a_callback(thing: _Nested | _Known) -> bool:
    return isinstance(thing, _Nested) or isinstance(thing.it, partial) or is_own(thing.it)


def _parts_of(owner: Any, name: str | None, is_item: bool) -> list[Any]:
    """Return what an attribute or an item may be now. It runs no property and no `__getattr__`."""
    if is_item:
        kind = next((it for it in (dict, list, tuple, deque) if isinstance(owner, it)), None)
        held: Any = dict.values(owner) if kind is dict else kind.__iter__(owner) if kind else ()
        # Lists and numbers in a record are many, and come and go. Only code needs to be found.
        return [it for it in list(islice(held, _MOST_ITEMS)) if _is_or_has_code(it)]
    assert name is not None
    found = inspect.getattr_static(owner, name, _MISSING)
    if isinstance(found, staticmethod):
        return [found.__func__]
    if isinstance(found, classmethod):
        return [MethodType(found.__func__, owner if isinstance(owner, type) else type(owner))]
    if isinstance(owner, type) or found is not inspect.getattr_static(type(owner), name, None):
        return [] if found is _MISSING else [found]
    if isinstance(found, MemberDescriptorType):
        return [getattr(owner, name, None)]
    if is_own(found) and isinstance(found, FunctionType):
        return [MethodType(found, owner)]
    return [] if hasattr(type(found), "__get__") else [found]


def _is_or_has_code(it: Any) -> bool:
    return callable(it) or not is_library(type(it).__module__)


def _describe(callee: Hashable) -> tuple[str, Hashable, bool]:
    """Return a callee's name, the object that it is a method of, and whether it is a library's."""
    if isinstance(callee, _Member):
        owner = callee.owner
        if isinstance(owner, _Known) and isinstance(owner.it, ModuleType):  # It imports lazily.
            home = owner.it.__name__
            return callee.name or "", None, is_library(home) and not home.startswith("torch.ops")
        is_known = isinstance(owner, _Known) and is_library(type(owner.it).__module__)
        return callee.name or "", owner, is_known and callee.name is not None
    if isinstance(callee, _Pure):
        return callee.kind.__name__, None, True
    if not isinstance(callee, _Known):
        return "", None, False
    it = callee.it
    if isinstance(it, torch.nn.Module) and is_pure_layer(it):
        return type(it).__name__, None, True
    if isinstance(it, type) and issubclass(it, BaseException):
        return it.__name__, None, not is_own(it.__init__)
    if isinstance(it, BuiltinFunctionType | MethodType):
        bound = it.__self__
        if bound is None or isinstance(bound, ModuleType | type):
            return it.__name__, None, is_library(it.__module__ or "")
        return it.__name__, _Known(bound), is_library(type(bound).__module__)
    if isinstance(it, type | FunctionType):
        return it.__name__, None, is_library(it.__module__ or "")
    if isinstance(it, MethodDescriptorType | WrapperDescriptorType):  # as `torch.Tensor.mul_` is
        return it.__name__, None, is_library(it.__objclass__.__module__)
    # An operator of `torch.ops`, a compiled kernel or a layer may write to its arguments.
    is_plain = type(it).__module__ in ("numpy", "builtins") or any(functions_in(it))
    name = str(inspect.getattr_static(it, "__name__", "")) if it is not None else "print"
    return name, None, is_plain and not type(it).__module__.startswith("torch.")


def _returns_none(name: str, callee: Hashable, owner: Hashable) -> bool:
    """Tensors have methods of the same names as logs have, such as `add` and `log`."""
    if name in _APPENDS or name in ("print", "setattr"):
        return True
    if isinstance(owner, _Known):
        is_a_log = not hasattr(type(owner.it), "__array__")
    else:
        home = getattr(callee.it, "__module__", "") if isinstance(callee, _Known) else ""
        is_a_log = owner is None and (home or "").startswith(("wandb", "logging", "_warnings"))
    return is_a_log and bool(_LOGS.fullmatch(name))
