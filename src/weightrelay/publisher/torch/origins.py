"""Tells the trainer's own functions from those of known libraries, without calling any."""

import dis
import inspect
import re
import sys
from collections.abc import Iterator
from contextlib import suppress
from functools import cache, partial, partialmethod
from itertools import pairwise
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType
from typing import Any

import torch

# These define models, or shard, move, quantise, fuse or watch them. They keep what a model
# computes, up to rounding. `transformers_modules` holds the remote code of models from a hub.
_LIBRARIES = {
    *("torch", "transformers", "transformers_modules", "tokenizers", "huggingface_hub", "timm"),
    *("accelerate", "deepspeed", "peft", "trl", "verl", "megatron", "torchtitan", "lightning"),
    *("bitsandbytes", "compressed_tensors", "torchao", "transformer_engine", "apex", "xformers"),
    *("liger_kernel", "unsloth", "unsloth_zoo", "cut_cross_entropy", "fla", "mamba_ssm"),
    *("causal_conv1d", "flash_attn", "flash_attn_3", "flash_attn_interface", "ring_flash_attn"),
    *("wandb", "einops", "numpy", "typing_extensions", *sys.stdlib_module_names),
}
# Layers and functions from these modules define what is computed. Those from the libraries' other
# modules are quantised, sharded or fused forms of a plain layer.
DEFINITIONS = (
    *("torch.nn.", "torch.jit.", "torch.fx."),
    *("transformers.models.", "transformers.activations", "transformers_modules."),
)
# These modules generate no code, except for the methods of dataclasses.
_WRITTEN_OUT = "transformers.", "transformers_modules.", "peft.", "torch.nn."
# These hold definitions that only the trainer would move. A hub's code makes its patches in the
# engine too, and transformers' integrations are fused forms.
_BUILT_IN = re.compile(r"torch\.nn\.|transformers\.(?!integrations)")
_IMPORT = re.compile(r"^\s*(?:from|import)\s+(\w+)", re.MULTILINE)
_MOST_WRAPPERS = 8  # around one function


def package_of(module_name: str) -> str:
    return module_name.partition(".")[0]


def is_library(module_name: str) -> bool:
    package = package_of(module_name)
    if package in _LIBRARIES:
        return module_name != "unittest.mock"  # A mock does whatever the trainer has told it to.
    module = sys.modules.get(package)
    held = vars(module) if module else {}
    if package == "kernels":  # Hugging Face's package has a name that trainers use for theirs.
        return "kernelize" in held
    return "--kernels-community--" in (held.get("__file__") or "")  # It loads these from the hub.


@cache
def imported_by(module_name: str) -> frozenset[str]:
    """Return the packages that a module's source imports, or none if it has no source."""
    try:
        return frozenset(_IMPORT.findall(inspect.getsource(sys.modules[module_name])))
    except (KeyError, OSError, TypeError):
        return frozenset()


def home_of(function: FunctionType) -> str:
    """Return the name of the module that defines the function.

    `__module__` would not do, because `functools.wraps` copies it from the wrapped function.
    Edited source that was executed in a library's module is not the library's, so the name of its
    file is returned instead.
    """
    scope, code = function.__globals__, function.__code__
    home = str(scope.get("__name__", ""))
    is_foreign = home.startswith(_WRITTEN_OUT) and code.co_filename != scope.get("__file__")
    return code.co_filename if is_foreign and "__create_fn__" not in code.co_qualname else home


def is_misplaced(value: Any, module_name: str, name: str) -> bool:
    """Return whether another of torch's or transformers' definitions has taken this one's place.

    `name` is a global of the module, or has the form `Class.method`. A library's fused form or
    wrapper doesn't count, and neither does the trainer's own code, which `is_own` finds.
    """
    if module_name == "torch" and isinstance(value, BuiltinFunctionType):
        return value is not getattr(torch._C._VariableFunctions, name, value)
    defined, imported = _names_in_source(module_name)
    if name not in defined and name not in imported:
        is_native = module_name == "torch.nn.functional" and hasattr(torch._C._nn, name)
        is_other = is_native and callable(value) and value is not getattr(torch._C._nn, name)
        return is_other and all(_BUILT_IN.match(home_of(it)) for it in functions_in(value))
    if isinstance(value, BuiltinFunctionType):
        return name in defined and value.__name__ != name
    found = [(home_of(it), it.__code__.co_qualname) for it in functions_in(value)]
    if isinstance(value, type) and issubclass(value, torch.nn.Module):
        found = [(value.__module__, value.__qualname__)]
    if not found or not all(_BUILT_IN.match(home) for home, _ in found):
        return False
    if (module_name, name) in found:
        return False
    held = (vars(sys.modules[home]).get(name) for home, _ in found if home in sys.modules)
    return name not in imported or all(it is not value for it in held)


@cache
def _names_in_source(module_name: str) -> tuple[frozenset[str], frozenset[str]]:
    """Return the functions, classes and methods that a module defines, and those it imports."""
    try:
        loader: Any = sys.modules[module_name].__loader__
        code = loader.get_code(module_name) if module_name.startswith(DEFINITIONS) else None
    except (AttributeError, ImportError, KeyError, OSError):
        code = None
    constants = code.co_consts if code else ()
    outer = [it for it in constants if isinstance(it, CodeType)]
    inner = [it for each in outer for it in each.co_consts if isinstance(it, CodeType)]
    steps = pairwise(dis.get_instructions(code)) if code else ()
    imported = (a.argval for a, b in steps if a.opname == "IMPORT_FROM" and a.argval == b.argval)
    return frozenset(it.co_qualname for it in outer + inner), frozenset(imported)


def is_own(value: Any) -> bool:
    """Return whether calling the value runs a function that is not from a known library."""
    return not all(is_library(home_of(it)) for it in functions_in(value))


def functions_in(value: Any, depth: int = _MOST_WRAPPERS) -> Iterator[FunctionType]:
    """Yield the functions that a callable or a method consists of: itself, and all that it wraps.

    Classes and layers yield nothing.
    """
    if not depth or isinstance(value, type):
        return
    if isinstance(value, MethodType | staticmethod | classmethod):
        inner: list[Any] = [value.__func__]
        if isinstance(owner := getattr(value, "__self__", None), type):  # as in autograd's `apply`
            inner.append(inspect.getattr_static(owner, "forward", None))
    elif isinstance(value, property):
        inner = [value.fget]
    elif isinstance(value, partial | partialmethod):
        inner = [value.func, *value.args, *value.keywords.values(), vars(value).get("__wrapped__")]
    elif isinstance(value, FunctionType):
        yield value
        inner = [*cells_of(value).values(), vars(value).get("__wrapped__")]
    elif callable(value) and inspect.getattr_static(value, "_modules", None) is None:
        # The last two are where TorchScript and `torch.library.custom_op` keep their function.
        names = "__call__", "__wrapped__", "_torchdynamo_inline", "_init_fn"
        inner = [inspect.getattr_static(value, name, None) for name in names]
        inner = [it for it in inner if isinstance(it, FunctionType | MethodType | partial)]
    else:
        return
    for part in {id(it): it for it in inner if it is not value}.values():
        yield from functions_in(part, depth - 1)


def cells_of(function: FunctionType) -> dict[str, Any]:
    """Return the variables of a function's closure that have a value."""
    found = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with suppress(ValueError):  # The cell is empty.
            found[name] = cell.cell_contents
    return found
