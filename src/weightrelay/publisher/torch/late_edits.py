"""Which settings a model computes with, if it or its `config` was edited after it was built.

Layers read most settings once, and never see such an edit. Others are read in each forward pass.
So the settings are first taken back to those that build the live layers. Then each edit that
changes a forward pass is made again. The search may miss, so its result is checked: a blank model
must compute the same with the live layers' attributes as with its own.
See journal/bugs/w37-config-is-not-the-model-s.md and w37-layers-edited-by-hand.md.
"""

import copy
import json
import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import reduce
from itertools import chain
from typing import Any

from transformers.activations import ACT2FN

from weightrelay.errors import BadWeights
from weightrelay.publisher.torch.blanks import (
    Settings,
    Traits,
    architecture_of,
    blank_of,
    frequencies_of,
    is_a_part,
    layers_of,
    remote_class,
    traits_of,
)
from weightrelay.publisher.torch.constants import edited_constants, is_same
from weightrelay.publisher.torch.dry_run import operations_of, operations_with
from weightrelay.weights.difference import some_of

Key = tuple[str, ...]  # a setting's name, after those of the parts that it is in
_ABSENT = object()
_USES_MASKS = ("eager", "sdpa", "flex_attention")  # FlashAttention takes its window from the layer.


def heeded(
    model: Any, edited: Settings, filed: Settings, counts: Callable[[str], bool]
) -> Settings:
    """`edited` has the values of `model.config`, and `filed` those of a file. Only settings whose
    name `counts` are looked for. It raises BadWeights if no settings describe the model."""
    search = _Search(model, edited)
    for key, value in _differences(edited, filed):
        search.try_filed(key, value)
    for key, value in chain(search.guesses(), search.solutions(counts)):
        if all(map(counts, key)):
            search.try_guess(key, value)
    search.check_frequencies()
    search.check_attributes()
    search.check_constants()
    if search.settings == edited or model.config._attn_implementation not in _USES_MASKS:
        return search.settings
    return _with_edits_that_take_effect(model, search.settings, edited)


class _Search:
    """For the settings that build layers most like the live ones."""

    def __init__(self, model: Any, settings: Settings) -> None:
        self._model, self._live = model, traits_of(model)
        self.settings = settings
        self._blank, self._traits = _built(model, settings)

    def try_filed(self, key: Key, value: object) -> None:
        """A key that the file lacks is some library's note, unless the layers show otherwise."""
        blank, traits = _built(self._model, settings := _with(self.settings, key, value))
        gain = len(traits & self._live) - len(self._traits & self._live)
        if gain > 0 or (gain == 0 and value is _ABSENT):
            self.settings, self._blank, self._traits = settings, blank, traits

    def try_guess(self, key: Key, value: object) -> None:
        """Sharding changes layers' attributes too. So a guess may spoil one that was alike only if
        the forward pass goes by those that it mends."""
        blank, traits = _built(self._model, settings := _with(self.settings, key, value))
        mended, spoiled = (traits - self._traits) & self._live, (self._traits - traits) & self._live
        if not mended or (self._blank is not None and _shapes_of(blank) != _shapes_of(self._blank)):
            return
        if not spoiled or (
            _settable(blank, spoiled) == spoiled
            and _is_heeded(self._blank, mended)
            and operations_with(blank, spoiled) == operations_of(blank)
        ):
            self.settings, self._blank, self._traits = settings, blank, traits

    def guesses(self) -> Iterator[tuple[Key, object]]:
        """What the model may have been made from, and what its layers have in a setting's place."""
        live = defaultdict[tuple[str, str], list[object]](list)
        for path, name, value in self._live:
            live[path, name].append(value)
        unlike = self._traits - self._live
        swaps = {(value, it) for path, name, value in unlike for it in live[path, name]}
        if not swaps and self._blank is not None:
            return
        for origin in _origins_of(self._model.config):
            yield from list(_differences(self.settings, origin))
        for key, value in list(_each(self.settings)):
            if isinstance(value, dict) and "rope_theta" in value and self._other_frequencies():
                yield from ((key, it) for it in _plain_rotations(self._model, value))
            for blanks, own in sorted(swaps, key=repr):
                if type(blanks) is type(value) and blanks == value:
                    yield key, own
                elif isinstance(value, str) and value in ACT2FN and blanks == _class_of(value):
                    yield from ((key, it) for it in ACT2FN if _class_of(it) == own)

    def solutions(self, counts: Callable[[str], bool]) -> Iterator[tuple[Key, object]]:
        """A layer may keep only what it derived from settings, as attention's scale is. Doubling a
        setting shows by which power it goes into that."""
        live = _positive_floats(self._live)
        for key, value in list(_each(self.settings)):
            unlike = _positive_floats(self._traits - self._live)
            is_a_number = type(value) in (int, float) and all(map(counts, key))
            if not (is_a_number and unlike.keys() & live.keys()):
                continue
            blank, traits = _built(self._model, _with(self.settings, key, 2 * value))
            if blank is not None and _shapes_of(blank) == _shapes_of(self._blank):
                doubled = _positive_floats(traits - self._traits)
                places = unlike.keys() & live.keys() & doubled.keys()
                for values in sorted({(unlike[it], doubled[it], live[it]) for it in places}):
                    yield from ((key, it) for it in _solved(value, *values))

    def check_attributes(self) -> None:
        """Sharding's are left out: a count of heads breaks the pass, and one of experts is a size
        of the layer's weights."""
        if self._blank is None:
            return
        layers, by_name = layers_of(self._blank), defaultdict[str, Traits](set)
        for path, name, value in _settable(self._blank, self._live - self._traits):
            if not _is_a_share(layers[path], name, value):
                by_name[name].add((path, name, value))
        # The blank runs eager attention, which goes by the mask alone. Kernels ask the layer.
        kernel = self._model.config._attn_implementation
        read_by_kernel = {
            "is_causal": kernel != "eager",
            "sliding_window": kernel not in _USES_MASKS,
        }
        for name, traits in sorted(by_name.items()):
            if read_by_kernel.get(name) or _is_heeded(self._blank, traits):
                paths = sorted(f"{path}.{name}".removeprefix(".") for path, _, _ in traits)
                raise BadWeights(
                    f"no settings that were found give {some_of(paths)} the value that it has, so"
                    " no engine would compute as this model does: give settings to from_pretrained,"
                    " and don't edit them or the layers later"
                )

    def check_frequencies(self) -> None:
        if names := self._other_frequencies():
            raise BadWeights(
                f"the rotary frequencies of {some_of(names)} are not those of model.config, from"
                " which engines make theirs: give such settings to from_pretrained, and don't edit"
                " them later"
            )

    def check_constants(self) -> None:
        if (blank := self._fresh()) is None:
            return
        if names := edited_constants(self._model, blank, self.settings):
            raise BadWeights(
                f"no checkpoint holds {some_of(names)}, and model.config gives another value, which"
                " engines would use: give settings to from_pretrained, and don't edit them or the"
                " buffers later"
            )

    def _fresh(self) -> Any:
        """Return the blank model whose buffers an engine would have, or None."""
        if kind := remote_class(self._model):
            with suppress(Exception):  # Remote code may raise anything.
                return blank_of(kind, self.settings)
        return self._blank

    def _other_frequencies(self) -> list[str]:
        made = {} if (blank := self._fresh()) is None else frequencies_of(blank)
        return [
            key[0]
            for key, own in frequencies_of(self._model).items()
            if not is_same(own, made.get(key, own))
        ]


def _with_edits_that_take_effect(model: Any, built: Settings, edited: Settings) -> Settings:
    """A blank model is put through what the live one went through."""
    if (blank := _built(model, built)[0]) is None:
        return built
    settings, operations, names = built, operations_of(blank), []
    for key, _ in _differences(edited, built):
        value = reduce(dict.__getitem__, key, edited)
        with suppress(Exception):  # JSON may have changed its type to one that the class refuses.
            setattr(reduce(getattr, key[:-1], blank.config), key[-1], value)
        before, operations = operations, operations_of(blank)
        if operations != before:
            settings = _with(settings, key, value)
            names.append(key[-1])
    if names and (
        (again := _built(model, settings)[0]) is None or operations_of(again) != operations
    ):
        raise BadWeights(
            f"only a part of this model heeds the edit of {some_of(names)} in model.config, so no"
            " engine could compute as it does: give such settings to from_pretrained"
        )
    return settings


def _built(model: Any, settings: Settings) -> tuple[Any, Traits]:
    try:
        blank = blank_of(architecture_of(model), settings)
        return blank, traits_of(blank)
    except Exception:  # transformers may raise anything.
        return None, Traits()


def _shapes_of(blank: Any) -> list[object]:
    return [it.shape for it in blank.parameters()]


def _origins_of(config: Any) -> list[Settings]:
    """The file that it was loaded from, and its class's defaults."""
    origins = []
    with suppress(Exception):  # It may have been made in memory, or its folder may have gone.
        if config.name_or_path:
            origins.append(config.from_pretrained(config.name_or_path, local_files_only=True))
    with suppress(Exception):  # Not every class has defaults.
        origins.append(type(config)())
    return [json.loads(it.to_json_string(use_diff=False)) for it in origins]


def _settable(blank: Any, traits: Traits) -> Traits:
    layers = layers_of(blank)
    return {it for it in traits if it[0] in layers and it[1] in vars(layers[it[0]])}


def _is_heeded(blank: Any, traits: Traits) -> bool:
    return operations_with(blank, _settable(blank, traits)) not in (None, operations_of(blank))


def _is_a_share(blank_layer: Any, name: str, own: object) -> bool:
    whole = vars(blank_layer)[name]
    is_smaller = type(own) is int and type(whole) is int and own < whole
    return is_smaller and any(it.dim() > 2 and len(it) == whole for it in blank_layer.parameters())


def _positive_floats(traits: Traits) -> dict[tuple[str, str], float]:
    return {(path, name): it for path, name, it in traits if isinstance(it, float) and it > 0}


def _solved(setting: float, derived: float, doubled: float, live: float) -> Iterator[float]:
    with suppress(ArithmeticError, ValueError):
        old = setting * (live / derived) ** (1 / math.log2(doubled / derived))
        if isinstance(setting, int):
            yield round(old)
        yield from (float(f"{old:.12g}"), old)


def _class_of(activation: str) -> str:
    kind = ACT2FN.get(activation)  # Unlike indexing, this builds nothing.
    return str((kind[0] if isinstance(kind, tuple) else kind).__name__)


def _plain_rotations(model: Any, edited: Settings) -> Iterator[Settings]:
    """Unscaled frequencies are powers of their base, so the last one gives it away."""
    kept = {key: edited[key] for key in edited.keys() & {"partial_rotary_factor", "mrope_section"}}
    for own in frequencies_of(model).values():
        if own.dim() == 1 and len(own) > 1 and own[-1] > 0:
            base = float(own[-1]) ** (len(own) / (1 - len(own)))
            yield kept | {"rope_type": "default", "rope_theta": float(f"{base:.6g}")}


def _each(settings: Settings) -> Iterator[tuple[Key, Any]]:
    for name, value in settings.items():
        yield (name,), value
        if isinstance(value, dict) and "rope_theta" not in value:
            yield from (((name, *key), it) for key, it in _each(value))


def _differences(settings: Settings, others: Settings) -> Iterator[tuple[Key, object]]:
    """With the others' values."""
    for name, value in settings.items():
        other = others.get(name, _ABSENT)
        if is_a_part(value) and is_a_part(other):
            yield from (((name, *key), it) for key, it in _differences(value, other))
        elif other != value:
            yield (name,), other


def _with(settings: Settings, key: Key, value: object) -> Settings:
    settings = copy.deepcopy(settings)
    part = reduce(dict.__getitem__, key[:-1], settings)
    part[key[-1]] = value
    if value is _ABSENT:
        del part[key[-1]]
    return settings
