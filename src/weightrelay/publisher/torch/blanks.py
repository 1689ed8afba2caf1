"""The model that an engine would build from a configuration, without memory, to compare with."""

import copy
import json
import re
import tempfile
from contextlib import suppress
from typing import Any

import torch

from weightrelay.publisher.torch.draws import OwnDraws
from weightrelay.publisher.torch.policy import WRAPPED

Settings = dict[str, Any]
Traits = set[tuple[str, str, object]]  # a layer's path, and one of its attributes with its value
_NO_SETTING = re.compile(r"training|gradient_checkpointing|\w+_cached")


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


def blank_of(architecture: Any, settings: Settings) -> Any:
    """transformers may raise anything."""
    with OwnDraws(), torch.device("meta"):
        return architecture(config_from(settings, architecture.config_class))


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
    """The rotary ones, by layer and name. Some are changed for long prompts, beside an original."""
    found = {}
    for path, layer in model.named_modules():
        own = dict(layer.named_buffers(recurse=False)) if hasattr(layer, "config") else {}
        for name in (it for it in own if it.endswith("inv_freq") and "original" not in it):
            it = getattr(layer, name.replace("inv_freq", "original_inv_freq"), own[name])
            with suppress(Exception):  # A layer may take more than a configuration.
                it = getattr(type(layer)(layer.config), name) if it.is_meta else it
                found[_plain(path), name] = it.cpu().double()
    return found


def _is_plain(value: object) -> bool:
    if isinstance(value, list | tuple):
        return all(isinstance(it, int | float | str) for it in value)
    return isinstance(value, int | float | str | None)


def _plain(path: str) -> str:
    return ".".join(it for it in path.split(".") if it not in {*WRAPPED, "base_layer"})
