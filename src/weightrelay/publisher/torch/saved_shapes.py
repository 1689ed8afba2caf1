"""Compares a checkpoint with the model that transformers builds from its config.json.

`files.shares` knows the usual names and widths. This needs neither, but is slow to import.
"""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from functools import lru_cache

import transformers

from weightrelay.publisher.torch.blanks import blank_of
from weightrelay.publisher.torch.checkpoint import as_saved
from weightrelay.weights.layout import Layout

_NUMBER = re.compile(r"\.([0-9]+)(?=\.)")
_MOST_OF_A_SHARE = 2 / 3  # of a list of layers. A whole model may leave out a last, unused one.

_Shape = tuple[int, ...]


def why_a_share(settings: str, layout: Layout) -> str | None:
    """None if nothing shows that these tensors are only one rank's."""
    shapes = _saved_shapes(settings)
    for tensor in layout.tensors:
        may_be_packed = not tensor.dtype.exponent_bits or tensor.dtype.bits < 8
        if not may_be_packed and _is_cut(tensor.shape, whole := shapes.get(tensor.name, ())):
            return f"its {tensor.name!r} has the shape {tensor.shape}, and not {whole}"
    wanted = _numbers_by_list(shapes)
    for name, numbers in _numbers_by_list(it.name for it in layout.tensors).items():
        if len(numbers) <= _MOST_OF_A_SHARE * (count := len(wanted.get(name, ()))):
            return f"it has {len(numbers)} of the {count} in {name!r}"
    return None


def _is_cut(shape: _Shape, whole: _Shape) -> bool:
    """Along one axis, and not always evenly."""
    if len(shape) != len(whole):
        return False
    shares = [own / full for own, full in zip(shape, whole, strict=True) if full and own != full]
    return len(shares) == 1 and 0 < shares[0] <= _MOST_OF_A_SHARE


def _numbers_by_list(names: Iterable[str]) -> dict[str, set[str]]:
    """Of the layers, and of each one's experts."""
    lists = defaultdict[str, set[str]](set)
    for name in names:
        for found in _NUMBER.finditer(name):
            lists[name[: found.start()]].add(found[1])
    return lists


@lru_cache(maxsize=2)
def _saved_shapes(settings: str) -> dict[str, _Shape]:
    """Not of tied parameters, which go under any one name. Empty if no such model can be built."""
    try:
        config = json.loads(settings)
        kind = getattr(transformers, config["architectures"][0])
        if "auto_map" in config or not kind.can_generate():  # Its own code may differ.
            return {}
        blank = blank_of(kind, config)
        named = dict(blank.named_parameters(remove_duplicate=False))
        uses = Counter(map(id, named.values()))
        saved, _ = as_saved(blank, {n: it for n, it in named.items() if uses[id(it)] == 1}, set())
    except Exception:  # transformers may raise anything.
        return {}
    return {name: tuple(it.shape) for name, it in saved.items()}
