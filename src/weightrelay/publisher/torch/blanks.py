"""The model that an engine would build from a configuration, without memory, to compare with."""

import copy
import importlib.util
import inspect
import json
import re
import sys
import tempfile
from contextlib import suppress
from functools import cache, lru_cache
from types import FunctionType, ModuleType
from typing import Any

import torch

from weightrelay.publisher.torch.draws import OwnDraws
from weightrelay.publisher.torch.origins import is_library, is_misplaced, is_own
from weightrelay.publisher.torch.policy import WRAPPED

Settings = dict[str, Any]
Traits = set[tuple[str, str, object]]  # a layer's path, and one of its attributes with its value
_NO_SETTING = re.compile(r"training|gradient_checkpointing|\w+_cached")
_SECOND = "_unpatched"  # It ends the name of a module's second import.
ROTARY_MODULE = "transformers.modeling_rope_utils"
# Layers are built from the tables in these modules. A model's file imports a table, or a function
# that reads it, by one of these names.
_TABLES = {
    "transformers.activations": ("ACT2FN", "ACT2CLS", "get_activation"),
    ROTARY_MODULE: ("ROPE_INIT_FUNCTIONS",),
}


def is_a_part(value: object) -> bool:
    return isinstance(value, dict) and "model_type" in value


def writable(config: Any) -> Any:
    """A copy, without the notes of a trainer's that are no JSON."""
    config = copy.copy(config)
    for name, value in list(vars(config).items()):
        if name in config.sub_configs and value is not None:
            vars(config)[name] = writable(value)
        elif not (name == "dtype" or hasattr(value, "to_dict") or _is_json(value)):
            del vars(config)[name]
    return config


def _is_json(value: object) -> bool:
    try:
        return bool(json.dumps(value, sort_keys=True))
    except (TypeError, ValueError):
        return False


def settings_of(model: Any) -> str:
    """All of its configuration, as JSON."""
    return str(writable(model.config).to_json_string(use_diff=False))


def config_from(settings: Settings, kind: Any) -> Any:
    with tempfile.NamedTemporaryFile("w", buffering=1) as file:  # `from_dict` reads less.
        print(json.dumps(settings), file=file)
        return kind.from_json_file(file.name)


def architecture_of(model: Any) -> Any:
    """Its class in transformers, or None."""
    kinds = (it for it in type(model).__mro__ if it.__module__.startswith("transformers.models."))
    return next(kinds, None)


def remote_class(model: Any) -> Any:
    """Return its class in a hub's remote code, or None."""
    kinds = (it for it in type(model).__mro__ if it.__module__.startswith("transformers_modules."))
    return next(kinds, None)


def served_class(model: Any) -> Any:
    """Return the class that engines know the model by, and not a trainer's subclass of it.

    That is its class in transformers or in a hub's remote code. Only a model whose configuration
    has a `model_type` of its own is an architecture in its own right.
    """
    import transformers

    base = architecture_of(model)
    own = next(it for it in type(model).__mro__ if not it.__name__.startswith("FSDP"))
    if remote := remote_class(model):
        return remote
    if base is None or base.config_class.model_type != model.config.model_type:
        return own
    if model.can_generate() and not base.can_generate():  # as from `LlamaPreTrainedModel`
        return transformers.MODEL_FOR_CAUSAL_LM_MAPPING.get(base.config_class, own)
    return own if base.forward is torch.nn.Module.forward else base


def blank_of(architecture: Any, settings: Settings, placement: Any = None) -> Any:
    """Build the model on the meta device, or within `placement`. transformers may raise anything.

    If the trainer has patched the architecture's file, or a table of activations or rotary
    scalings, the model is built from a second import of that file. So the blank is what an engine
    would build, and neither building nor running it calls the trainer's code.
    """
    if _is_patched(home := architecture.__module__):
        architecture = getattr(_imported_again(home), architecture.__name__)
    with OwnDraws(), placement or torch.device("meta"):
        return architecture(config_from(settings, architecture.config_class))


@lru_cache(maxsize=2)
def outline_of(kind: Any, settings: str) -> Any:
    """Return a blank model that callers share, or None if no library can build such a model."""
    try:
        with torch.inference_mode(False):
            return blank_of(kind, json.loads(settings)) if is_library(kind.__module__) else None
    except Exception:  # transformers may raise anything.
        return None


def _is_patched(module_name: str) -> bool:
    if not module_name.startswith("transformers.models."):
        return False
    values = dict(vars(sys.modules[module_name]))
    for name, kind in list(values.items()):
        if isinstance(kind, type) and issubclass(kind, torch.nn.Module):
            values |= {f"{name}.{member}": it for member, it in vars(kind).items()}
    return any(
        (isinstance(it, FunctionType | staticmethod | classmethod) and is_own(it))
        or is_misplaced(it, module_name, name)
        for name, it in values.items()
    ) or any(
        _entries_of(sys.modules[home], table) != _entries_of(_imported_again(home), table)
        for home, (table, *_) in _TABLES.items()
        if home in sys.modules
    )


def _entries_of(module: ModuleType, table: str) -> dict[str, object]:
    """Describe a table's entries in a way that is the same for both imports of its module."""

    def described(it: Any) -> object:
        if isinstance(it, tuple):
            return [*map(described, it)]
        if isinstance(it, type | FunctionType):
            return is_own(it), it.__module__.removesuffix(_SECOND), it.__qualname__
        return it

    return {name: described(it) for name, it in dict.items(vars(module)[table])}


@cache
def _imported_again(module_name: str) -> ModuleType:
    """The copy has another name, because transformers keeps notes by the names of classes."""
    path = inspect.getfile(sys.modules[module_name])
    spec: Any = importlib.util.spec_from_file_location(module_name + _SECOND, path)
    sys.modules[spec.name] = module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    for home, names in _TABLES.items() if module_name not in _TABLES else ():
        for name in (it for it in names if home in sys.modules and it in vars(module)):
            if vars(module)[name] is vars(sys.modules[home])[name]:
                vars(module)[name] = vars(_imported_again(home))[name]
    return module


def traits_of(model: Any) -> Traits:
    """What its layers took from the configuration as they were built."""
    # In few digits, since devices differ in the last ones.
    traits: Traits = {
        (path, name, f"{it.sqrt().sum():.4g}") for (path, name), it in frequencies_of(model).items()
    }
    for path, layer in model.named_modules():
        own = attributes_of(layer)
        shapes = {n: tuple(it.shape) for n, it in layer.named_parameters(recurse=False)}
        kind = {"class": type(layer).__name__, "parts": len(list(layer.children()))}
        plain = _plain(path)
        traits.update((plain, name, value) for name, value in {**own, **shapes, **kind}.items())
    return traits


def attributes_of(layer: Any) -> dict[str, object]:
    return {
        name: tuple(it) if isinstance(it, list) else it
        for name, it in vars(layer).items()
        if not name.startswith("_") and _is_plain(it) and not _NO_SETTING.fullmatch(name)
    }


def layers_of(model: Any) -> dict[str, Any]:
    """The innermost one at each path."""
    return {_plain(path): layer for path, layer in model.named_modules()}


def frequencies_of(model: Any) -> dict[tuple[str, str], Any]:
    """Return the rotary frequencies that a short prompt would get, by layer and name."""
    found = {}
    for path, layer in model.named_modules():
        own = dict(layer.named_buffers(recurse=False)) if hasattr(layer, "config") else {}
        for name in (it for it in own if it.endswith("inv_freq") and "original" not in it):
            it, prefix = own[name], name.removesuffix("inv_freq")
            if _will_restore(layer, prefix):
                it = getattr(layer, f"{prefix}original_inv_freq", it)
            with suppress(Exception):  # A layer may take more than a configuration.
                it = getattr(type(layer)(layer.config), name) if it.is_meta else it
                found[_plain(path), name] = it.cpu().double()
    return found


def _will_restore(layer: Any, prefix: str) -> bool:
    """Return whether the next short prompt makes a rotary layer go back to its first frequencies.

    Two types of scaling replace the frequencies for long prompts, and keep the original beside.
    """
    held = vars(layer)
    kind = held.get("rope_type")
    kind = kind.get(prefix.removesuffix("_")) if isinstance(kind, dict) else kind
    longest = held.get(f"{prefix}max_seq_len_cached", held.get("max_seq_len_cached"))
    has_grown = longest != held.get("original_max_seq_len")
    return kind == "longrope" or ("dynamic" in str(kind) and bool(has_grown))


def _is_plain(value: object) -> bool:
    if isinstance(value, list | tuple):
        return all(isinstance(it, int | float | str) for it in value)
    return isinstance(value, int | float | str | None)


def _plain(path: str) -> str:
    return ".".join(it for it in path.split(".") if it not in {*WRAPPED, "base_layer"})
