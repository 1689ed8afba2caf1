"""How a version's tensors fit the model that its config.json describes.

Engines skip tensors that they don't know, and keep whatever they had for those that don't come. So
they need a reference that the version didn't make. This one is transformers' model, built without
memory. Only `fit_of` imports transformers, and `fit_in` calls it in an environment that has it.
"""

import asyncio
import contextlib
import gc
import json
import os
import re
import sys
import tempfile
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import msgspec

from weightrelay.errors import BadWeights
from weightrelay.weights.difference import some_of
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import Layout
from weightrelay.worker.engine import Json, Load

Shapes = Mapping[str, Sequence[int]]  # by name

_SPARE = (
    r"rotary(_pos)?_emb\.(inv_freq|cos_cached|sin_cached)$",  # Engines compute their own.
    r"\.(attn|attention)\.(masked_)?bias$",  # the causal masks of old checkpoints
    r"(^|\.)mtp(_\w+)?\.",  # for multi-token prediction, which only drafts tokens
    r"\.(q|k|v|kv|prob)_(scale|zero_point)$",  # for a quantized cache
    r"\.(weight_shape|g_idx|num_batches_tracked|position_ids)$",
)


class Fit(msgspec.Struct, frozen=True):
    """Names are the version's own, except those that it lacks."""

    # Why transformers has no such model. Only `spare` is known then.
    unknown: str | None = None
    missing: list[str] = []
    misshapen: dict[str, list[int]] = {}  # with the shape that the model has
    stray: list[str] = []  # The model has no place for these, and they aren't spare.
    spare: list[str] = []  # Releases have these, and the policy doesn't depend on them.
    placeless: list[str] = []  # Those of the spare ones that the model doesn't hold.
    copies: dict[str, str] = {}  # The configuration ties each to another, which it must equal.
    # Several of a checkpoint's tensors in one, as a state dict has a layer's experts.
    fused: list[str] = []
    # Outside the language model, as an image encoder is. An engine builds only what it uses of it.
    towers: list[str] = []

    def faults(self) -> list[str]:
        """In words."""
        return [
            *(
                f"{it} has another shape than the model's {own}"
                for it, own in self.misshapen.items()
            ),
            *(f"{it} is missing" for it in self.missing),
            *(f"{it} has no place in the model" for it in self.stray),
        ]

    @property
    def is_respelled(self) -> bool:
        """Whether it may only have other names than transformers', as in Mistral's own format."""
        return bool(self.missing and self.stray)


def refusal(faults: Sequence[str]) -> BadWeights:
    return BadWeights(f"{some_of(faults)}: publish the tensors that its config.json describes")


def check_copies(fit: Fit, load: Load) -> None:
    """An engine has one tensor for both of a tied pair. It blocks."""
    sizes = {tensor.name: tensor.size_bytes for tensor in load.layout.tensors}

    def hash_of(name: str) -> bytes:
        return hash_chunk(load.data[load.layout.starts_bytes[name] :][: sizes[name]])

    for name, first in fit.copies.items():
        if hash_of(name) != hash_of(first):
            raise BadWeights(
                f"{name} differs from {first}, to which config.json ties it: set"
                " tie_word_embeddings to false"
            )


def shapes_in(layout: Layout) -> Shapes:
    return {tensor.name: tensor.shape for tensor in layout.tensors}


async def fit_in(
    python: str, config: Json, shapes: Shapes, environment: Mapping[str, str] | None = None
) -> Fit:
    """`fit_of` in another process, which takes seconds. Keep the answer."""
    printed = await ask_python(python, ["-m", __name__], (config, shapes), environment)
    return msgspec.json.decode(printed, type=Fit)


async def ask_python(
    python: str, arguments: Sequence[str], given: object, environment: Mapping[str, str] | None
) -> bytes:
    """Runs it on some JSON, and returns the last line that it prints."""
    process = await asyncio.create_subprocess_exec(
        *(python, *arguments),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.PIPE,
        env={**os.environ, **(environment or {})},
    )
    try:
        printed, errors = await process.communicate(json.dumps(given).encode())
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
    if process.returncode:
        why = errors.decode(errors="replace").strip().rpartition("\n")[2]
        raise ChildProcessError(f"{python} failed: {why}")
    return printed.splitlines()[-1]


def blank_model(config: Json) -> Any:
    """It has no memory."""
    import torch
    import transformers

    kind = getattr(transformers, config["architectures"][0])
    with tempfile.NamedTemporaryFile("w", buffering=1) as file:  # `from_dict` reads less.
        print(json.dumps(config), file=file)
        settings = kind.config_class.from_json_file(file.name)
    with torch.device("meta"):
        return kind(settings)


def fit_of(config: Json, shapes: Shapes) -> Fit:
    try:
        model = blank_model(config)
    except Exception as error:  # transformers may raise anything.
        why = " ".join(f"{type(error).__name__}: {error}".split())[:300]
        return Fit(unknown=why, spare=_spare(shapes, config))
    return _compare(model, config, shapes)


def _compare(model: Any, config: Json, shapes: Shapes) -> Fit:
    from transformers.conversion_mapping import get_model_conversion_mapping
    from transformers.core_model_loading import (
        WeightConverter,
        WeightRenaming,
        rename_source_key,
        revert_weight_conversion,
    )

    # A checkpoint's names are first renamed, and then some of its tensors are joined or split.
    changes, state = get_model_conversion_mapping(model), model.state_dict()
    renamings = [it for it in changes if isinstance(it, WeightRenaming)]
    model._weight_conversions = [it for it in changes if isinstance(it, WeightConverter)]
    saved = revert_weight_conversion(model, state)
    known, prefix = state | saved, f"{model.base_model_prefix}."
    stems = {it.removesuffix("weight"): it for it, tensor in known.items() if tensor.dim() > 1}
    is_quantized = bool(config.get("quantization_config") or config.get("compression_config"))

    places, packed = dict[str, str](), set[str]()
    for name in shapes:
        renamed = rename_source_key(name, renamings, [])[0]
        spellings = (renamed, prefix + renamed, renamed.removeprefix(prefix), name, prefix + name)
        if place := next((it for it in spellings if it in known), None):
            places[name] = place
        elif is_quantized and (place := _quantized_place(spellings, stems)):
            places[name] = place
            packed.add(place)

    given, ties = {place: name for name, place in places.items()}, model.all_tied_weights_keys
    rest = {it: tensor for it, tensor in state.items() if it not in given and it not in ties}
    optional = _matching(rest, model._keys_to_ignore_on_load_missing or ())
    needed = revert_weight_conversion(model, {it: rest[it] for it in rest.keys() - optional})
    places = {  # Of two tensors for one place, only one can be used.
        name: place
        for name, place in places.items()
        if (given[place] == name or place in packed) and (place in state or place in needed)
    }
    extra = [name for name in shapes if name not in places]
    spare = _spare(extra, config, model._keys_to_ignore_on_load_unexpected or ())
    missing = sorted(needed.keys() - given.keys() - set(_spare(needed, {})))
    return Fit(
        missing=missing,
        misshapen={
            name: list(known[place].shape)
            for name, place in places.items()
            if place not in packed
            and all(
                tuple(shapes[name]) != it.get(place, known[place]).shape for it in (state, saved)
            )
        },
        stray=sorted(set(extra).difference(spare)),
        spare=sorted({*spare, *_spare(places, {})}),
        placeless=spare,
        copies={given[it]: given[ties[it]] for it in ties if it in given and ties[it] in given},
        fused=[name for name, place in places.items() if place not in saved],
        towers=_towers(model, places | {it: it for it in missing}),
    )


def _quantized_place(spellings: Sequence[str], stems: Mapping[str, str]) -> str | None:
    """The weight that this is a part of: `a.qweight` of `a.weight`, or `a.b_scales` of `a.b`."""
    for name in spellings:
        for cut in re.finditer(r"(?<=\.)|(?=_)", name):
            is_own = "." not in name[cut.start() :] and not name.endswith(".bias")
            if is_own and (place := stems.get(name[: cut.start()])):
                return place
    return None


def _spare(names: Collection[str], config: Json, more: Collection[str] = ()) -> list[str]:
    """Some releases number their layers for multi-token prediction on from the model's last."""
    text = config.get("text_config") or config
    first, count = text.get("num_hidden_layers"), text.get("num_nextn_predict_layers")
    drafts = range(first, first + count) if type(first) is type(count) is int else ()
    layers = (rf"^(model\.|language_model\.)*layers\.{number}\." for number in drafts)
    return _matching(names, [*_SPARE, *layers, *more])


def _matching(names: Collection[str], patterns: Collection[str]) -> list[str]:
    pattern = re.compile("|".join(f"(?:{it})" for it in patterns))
    return [name for name in names if patterns and pattern.search(name)]


def _towers(model: Any, places: Mapping[str, str]) -> list[str]:
    text = model.config.get_text_config(decoder=True)
    parts = dict(model.named_modules())
    own = [f"{path}." for path, it in parts.items() if getattr(it, "config", None) is text]
    if text is model.config or not own:
        return []
    own += [f"{path}." for path, it in parts.items() if it is model.get_output_embeddings()]
    return [name for name, place in places.items() if not place.startswith(tuple(own))]


if __name__ == "__main__":
    gc.disable()  # It would take a third of the time.
    answer = fit_of(*json.load(sys.stdin))
    print("\n" + msgspec.json.encode(answer).decode(), flush=True)
