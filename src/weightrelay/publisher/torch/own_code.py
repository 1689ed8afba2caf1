"""Tells the trainer's own code from that of libraries, wherever it is in a model."""

import dis
import inspect
import re
import sys
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import pairwise
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType
from typing import Any

# They shard, move, quantise or fuse, and may enter collectives. They keep what a model computes.
_LIBRARIES = {"torch", "transformers", "accelerate", "deepspeed", "peft", "trl", "liger_kernel"}
_LIBRARIES |= {"bitsandbytes", "compressed_tensors", "torchao", "tokenizers", "huggingface_hub"}
_LIBRARIES |= {"transformer_engine", "flash_attn", "fla", "mamba_ssm", "causal_conv1d", "kernels"}
_LIBRARIES |= {"transformers_modules", "numpy", "typing_extensions", *sys.stdlib_module_names}
_IN_PLACE = re.compile(
    r"STORE_(SUBSCR|ATTR) .*|BINARY_OP .+=|LOAD_\w+ .*\b([a-z]\w*_|update|pop)\b.*"
)
_MOST_FUNCTIONS = 32  # that are read for one hook
HOOKS = "_forward_pre_hooks", "_forward_hooks"


def is_library(module_name: str) -> bool:
    return module_name.partition(".")[0] in _LIBRARIES


def home_of(function: FunctionType) -> str:
    """`functools.wraps` copies another function's `__module__`, but not its globals."""
    return str(function.__globals__.get("__name__", ""))


def functions_in(value: Any, depth: int = 8) -> Iterator[FunctionType]:
    """Those that calling it may run: itself, and all that it wraps."""
    if not depth or isinstance(value, type) or not callable(value) or hasattr(value, "_modules"):
        return
    if isinstance(value, FunctionType):
        yield value
        inner = list(cells_of(value).values())
    elif isinstance(value, MethodType | staticmethod):
        inner = [value.__func__]
    elif isinstance(value, partial):
        inner = [value.func, *value.args]
    else:
        call = inspect.getattr_static(value, "__call__", None)
        inner = [call] if isinstance(call, FunctionType) else []
    wrapped = None if isinstance(value, MethodType) else getattr(value, "__wrapped__", None)
    for part in {id(it): it for it in (*inner, wrapped) if it is not value}.values():
        yield from functions_in(part, depth - 1)


def cells_of(function: FunctionType) -> dict[str, Any]:
    found = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with suppress(ValueError):  # It is empty.
            found[name] = cell.cell_contents
    return found


def names_in(code: CodeType) -> list[str]:
    """Of the globals and attributes that it uses, also by `getattr`."""
    texts = (it for it in code.co_consts if isinstance(it, str) and it.isidentifier())
    inner = (it for it in code.co_consts if isinstance(it, CodeType))
    return [*code.co_names, *texts, *(name for it in inner for name in names_in(it))]


def is_own(value: Any) -> bool:
    return not all(is_library(home_of(it)) for it in functions_in(value))


def own_methods(kind: type) -> dict[str, Any]:
    """Those of a subclass, and those that were patched into a library's class."""
    methods = {name: it for base in reversed(kind.__mro__) for name, it in vars(base).items()}
    return {name: it for name, it in methods.items() if is_own(it)}


def is_a_patch(forward: Any) -> bool:
    """Also a library's function that computes, as `gelu` does. Its wrappers are none."""
    inner = forward.func if isinstance(forward, partial) else forward
    is_torch_s = isinstance(inner, FunctionType) and home_of(inner) == "torch.nn.functional"
    computes = is_torch_s or isinstance(inner, BuiltinFunctionType) or hasattr(inner, "_modules")
    return computes or is_own(forward)


def accelerate_s_hooks(layer: Any) -> list[tuple[str, Any]]:
    """The trainer's own methods of those, by name."""
    hook = vars(layer).get("_hf_hook")
    return [
        (name, method)
        for it in getattr(hook, "hooks", [hook])
        for name in ("pre_forward", "post_forward")
        if is_own(method := getattr(it, name, None))
    ]


def has_own_parts(layer: Any) -> bool:
    """Hooks, and functions that were set on this very layer."""
    hooks = (hook for kind in HOOKS for hook in getattr(layer, kind).values())
    return (
        any(map(may_change_values, hooks))
        or any(map(is_own, vars(layer).values()))
        or is_a_patch(vars(layer).get("forward"))
        or bool(accelerate_s_hooks(layer))
    )


def may_change_values(hook: Any) -> bool:
    """One that only adds to a record is never called, as it might write to a log."""
    if hasattr(hook, "_modules"):  # It is a layer.
        return True
    own = [it for it in functions_in(hook) if not is_library(home_of(it))]
    if any(_returns(it.__code__) for it in own):
        return True
    inner = hook.func if isinstance(hook, partial) else hook
    kind = type(getattr(inner, "__self__", inner))
    for function in own:  # It grows by those that they call.
        for name in names_in(function.__code__):
            for it in (function.__globals__.get(name), getattr(kind, name, None)):
                if isinstance(it, FunctionType) and is_own(it) and it not in own:
                    own += [it] * (len(own) < _MOST_FUNCTIONS)
    return any(_works_in_place(it.__code__) for it in own)


def _returns(code: CodeType) -> bool:
    steps = pairwise(dis.get_instructions(code))
    return any(b.opname == "RETURN_VALUE" and a.opname != "LOAD_CONST" for a, b in steps)


def _works_in_place(code: CodeType) -> bool:
    """On an argument or another local. A record is in a closure, a global or `self`."""
    steps = list(dis.get_instructions(code))
    values = {*code.co_varnames, *code.co_cellvars} - {"self"}
    loads = (it for it in steps if "LOAD_FAST" in it.opname or it.opname == "LOAD_DEREF")
    starts = {_start_of(it) for it in loads if it.argval in values}
    keywords = {name for it in code.co_consts if isinstance(it, tuple) for name in it}
    return bool(keywords & {"out", "inplace"}) or any(
        _IN_PLACE.fullmatch(f"{it.opname} {it.argrepr}") and _start_of(it) in starts for it in steps
    )


def _start_of(step: dis.Instruction) -> object:
    """Where its expression begins in the source."""
    return step.positions and (step.positions.lineno, step.positions.col_offset)
