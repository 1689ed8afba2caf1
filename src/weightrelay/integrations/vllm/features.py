"""The images and sounds of a rendered request, on their way from /render to /generate.

vLLM takes a request's `features` on trust, and its ranks die if an item doesn't fit its
placeholder. Even its own don't always fit: /render leaves out which of a placeholder's tokens take
an embedding. So in vLLM's API server, that mask is put behind the item's hash, and read from there
again. The worker adds a checksum of the whole item under each of the workers' keys, and passes on
only those that still have one. vLLM's caches go by that hash, so no item can pass for another.
"""

import dataclasses
import hmac
import itertools
from collections.abc import Iterator
from typing import Any

import msgspec

from weightrelay.errors import Rejected
from weightrelay.weights.hashing import hash_chunk
from weightrelay.worker.engine import Json

_MASK, _CHECKSUM = "+weightrelay-mask-", "+checksum-"
_MOST_KEYS = 16


class _Placeholder(msgspec.Struct):
    length: int


class _Features(msgspec.Struct):
    """Each is by modality, with an entry for each item."""

    mm_hashes: dict[str, list[str]]
    mm_placeholders: dict[str, list[_Placeholder]]
    kwargs_data: dict[str, list[str | None]] | None = None
    mm_metadata: dict[str, list[str | None]] | None = None


# In the worker.


def add_checksums(features: Json, keys: list[bytes]) -> None:
    for modality, at, name, rest in _items(features):
        features["mm_hashes"][modality][at] = (
            name + _CHECKSUM + "-".join(_checksums(name, rest, keys))
        )


def check_are_as_rendered(features: object, keys: list[bytes]) -> None:
    try:
        items = list(_items(features))
    except (msgspec.ValidationError, LookupError) as error:
        raise Rejected(f"give features as /render gave them: {error}") from None
    if not all(_has_checksum(name, rest, keys) for *_, name, rest in items):
        raise Rejected(
            "vLLM would die of an image or a sound that doesn't fit its placeholder: give each"
            " item of features as a worker's /render gave it, or use content_parts"
        )


def _items(features: object) -> Iterator[tuple[str, int, str, object]]:
    given = msgspec.convert(features, _Features)
    for modality, names in given.mm_hashes.items():
        for at, name in enumerate(names):
            data = [
                it[modality][at] if it else None for it in (given.kwargs_data, given.mm_metadata)
            ]
            yield modality, at, name, [modality, given.mm_placeholders[modality][at].length, *data]


def _checksums(name: str, rest: object, keys: list[bytes]) -> list[str]:
    digest = hash_chunk(msgspec.json.encode([name, rest]))
    return [hmac.digest(key, digest, "sha256").hex() for key in keys] or [digest.hex()]


def _has_checksum(whole_name: str, rest: object, keys: list[bytes]) -> bool:
    name, _, given = whole_name.rpartition(_CHECKSUM)
    pairs = itertools.product(given.split("-", _MOST_KEYS), _checksums(name, rest, keys))
    return given.isascii() and any(itertools.starmap(hmac.compare_digest, pairs))


# In vLLM's API server.


def render_masks() -> None:
    from vllm.entrypoints.scale_out.render import serving

    extract = serving.extract_mm_features

    def extract_with_masks(prompt: Any, **options: Any) -> Any:
        if features := extract(prompt, **options):
            features.mm_hashes = {
                modality: list(map(_with_mask, names, prompt["mm_placeholders"][modality]))
                for modality, names in features.mm_hashes.items()
            }
        return features

    serving.extract_mm_features = extract_with_masks


def restore_masks(prompt: Json) -> None:
    import torch

    for modality, places in prompt["mm_placeholders"].items():
        for at, name in enumerate(prompt["mm_hashes"][modality]):
            if _MASK in name and _CHECKSUM in name and places[at].is_embed is None:
                packed = int(name.rpartition(_CHECKSUM)[0].rpartition(_MASK)[2], 16)
                mask = torch.tensor([it == "1" for it in f"{packed:0{places[at].length}b}"])
                places[at] = dataclasses.replace(places[at], is_embed=mask)


def _with_mask(name: str, place: Any) -> str:
    if place.is_embed is None:
        return name
    bits = "".join("01"[it] for it in place.is_embed.tolist())
    return f"{name}{_MASK}{int(bits, 2):x}"
