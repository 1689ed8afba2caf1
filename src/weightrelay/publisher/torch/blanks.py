"""The model that an engine would build from a configuration, without memory, to compare with."""

import json
import tempfile
from typing import Any

import torch

from weightrelay.publisher.torch.policy import WRAPPED

Settings = dict[str, Any]
Traits = set[tuple[str, str, object]]  # a layer's path, and one of its attributes with its value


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
    with torch.random.fork_rng(devices=[]), torch.device("meta"):
        return architecture(config_from(settings, architecture.config_class))


def traits_of(model: Any) -> Traits:
    """What its layers took from the configuration as they were built."""
    traits = Traits()
    for path, layer in model.named_modules():
        own = {n: it for n, it in vars(layer).items() if isinstance(it, int | float | str | None)}
        shapes = {n: tuple(it.shape) for n, it in layer.named_parameters(recurse=False)}
        kind = {"class": type(layer).__name__, "parts": len(list(layer.children()))}
        plain = ".".join(it for it in path.split(".") if it not in {*WRAPPED, "base_layer"})
        found = {**own, **shapes, **kind, "frequencies": _frequencies_of(layer)}
        traits.update((plain, name, value) for name, value in found.items())
    return traits


def _frequencies_of(layer: Any) -> str | None:
    """In few digits, since devices differ in the last ones."""
    frequencies = getattr(layer, "original_inv_freq", getattr(layer, "inv_freq", None))
    if frequencies is None or not hasattr(layer, "config"):
        return None
    if frequencies.is_meta:
        frequencies = type(layer)(layer.config).inv_freq
    return f"{frequencies.cpu().double().sqrt().sum():.4g}"
