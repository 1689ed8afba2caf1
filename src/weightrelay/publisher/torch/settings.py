"""Makes a version's config.json say what the live model computes with.

The file is most often the one that the model was loaded from. But `from_pretrained` takes settings
that override it, such as other rotary frequencies, and they change the logits and no tensor.
"""

import json
import re
import weakref
from collections.abc import Callable, Iterator
from functools import lru_cache
from typing import Any

from weightrelay.publisher.files import without_quantization
from weightrelay.publisher.torch.blanks import (
    Settings,
    architecture_of,
    attributes_of,
    blank_of,
    config_from,
    frequencies_of,
    is_a_part,
    layers_of,
    remote_class,
    settings_of,
)
from weightrelay.publisher.torch.constants import constant_names, digest_of
from weightrelay.publisher.torch.quantization import is_quantised
from weightrelay.runtime.logging import logger
from weightrelay.weights.difference import some_of

Files = dict[str, bytes]

# Loading and training change these, and the logits don't depend on them. Every other one counts.
_LEFT_TO_THE_FILE = re.compile(
    r"_.*|(torch_)?dtype|use_cache|transformers_\w+|architectures|auto_map|quantization_config"
    r"|(pad|bos|eos)_token_id|output_(attentions|hidden_states|router_logits)|return_dict"
    r"|\w*(dropout|pdrop)|router_\w+_loss_coef|gradient_checkpointing|distributed_config"
    r"|id2label|label2id|problem_type"
)
_TIED = "tie_word_embeddings"
_ABSENT = object()


def corrector_for(model: Any, are_given: bool = True) -> Callable[[Files], Files]:
    """What it returns enters no collective, so it may run on another thread."""
    # A dequantised model's files must not claim the quantization of the release that it was.
    drops_claim = are_given and not is_quantised(model)
    live = settings_of(model)

    def correct(files: Files) -> Files:
        if "config.json" in files:
            file, held = files["config.json"], _held_by_layers(model, live)
            files = files | {"config.json": _corrected(file, weakref.ref(model), live, held)}
        return without_quantization(files) if drops_claim else files

    return correct


def heeded_settings(model: Any) -> Settings:
    """Without the edits of its configuration that its layers never saw."""
    from weightrelay.publisher.torch.late_edits import heeded  # It imports transformers.

    live = json.loads(settings_of(model))
    return heeded(model, live, live, _counts)


def _held_by_layers(model: Any, settings: str) -> tuple[object, ...]:
    """They may be edited between two steps. A trainer's own attributes, such as counters, don't
    count."""
    layers = layers_of(model)
    buffers = [*frequencies_of(model).values()]
    attributes: list[object] = []
    kind = remote_class(model) or architecture_of(model)
    for path, (plain, constants) in _names_by_layer(kind, settings).items():
        if path in layers:
            attributes += map(attributes_of(layers[path]).get, plain)
            buffers += (getattr(layers[path], name, None) for name in constants)
    return (*map(digest_of, buffers), *attributes)


@lru_cache(maxsize=2)
def _names_by_layer(kind: Any, settings: str) -> dict[str, tuple[list[str], list[str]]]:
    """Return the names of each layer's plain attributes and of its unsaved buffers."""
    try:
        layers = layers_of(blank_of(kind, json.loads(settings)))
    except Exception:  # transformers may raise anything.
        return {}
    return {path: (list(attributes_of(it)), constant_names(it)) for path, it in layers.items()}


@lru_cache(maxsize=2)  # Each step has the same, unless what the layers hold has changed.
def _corrected(file: bytes, model: weakref.ref[Any], live_json: str, _held: object) -> bytes:
    """The same bytes, unless they describe this kind of model with other settings."""
    from weightrelay.publisher.torch.late_edits import heeded  # It imports transformers.

    live = json.loads(live_json)
    built: Any = model()
    try:
        whole = json.loads(file)
        # The trainer may have loaded only the language model of a folder that has more.
        own = next(it for it in _parts(whole) if it["model_type"] == live["model_type"])
        said = _spelled_out(own, type(built.config))
    except Exception:  # transformers may raise anything. Engines judge such a file.
        return file
    if (wanted := heeded(built, _overridden(said, live), said, _counts)) == said:
        return file
    keys = sorted(key for key in {*said, *wanted} if said.get(key) != wanted.get(key))
    logger.info("config.json is published with the model's own %s", some_of(keys))
    own.clear()
    own.update(wanted)
    return json.dumps(whole, indent=2).encode()


def _parts(settings: Any) -> Iterator[Settings]:
    if is_a_part(settings):
        yield settings
        for value in settings.values():
            yield from _parts(value)


def _counts(name: str) -> bool:
    return name != _TIED and not _LEFT_TO_THE_FILE.fullmatch(name)


def _spelled_out(settings: Settings, kind: Any) -> Settings:
    """With every default, and with today's names for older settings."""
    said: Settings = json.loads(config_from(settings, kind).to_json_string(use_diff=False))
    # transformers sorts the rules of a quantization, of which the first that matches wins.
    return said | {key: settings[key] for key in settings.keys() & {"quantization_config"}}


def _overridden(said: Settings, live: Settings) -> Settings:
    wanted = dict(said)
    for key, value in live.items():
        if is_a_part(value) and is_a_part(said.get(key)):
            wanted[key] = _overridden(said[key], value)
        elif key == _TIED and key in said:  # PEFT unties a head, and leaves the setting as it was.
            wanted[key] = said[key] and value
        elif not _LEFT_TO_THE_FILE.fullmatch(key) and said.get(key) != value:
            wanted[key] = value
    return wanted
