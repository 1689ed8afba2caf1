"""This module derives a rank's holdings from its tensors' names, dtypes and shapes."""

import math
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from weightrelay.errors import BadWeights
from weightrelay.publisher.casting import Cast, Rules, carrier_of, dtype_of
from weightrelay.publisher.ranks.ownership import Holding
from weightrelay.weights.layout import FILE_PREFIX, Column, Tensor

# A kind is a tensor's dtype and shape, and for `Rows` their start and total.
Kind = tuple[str, tuple[int, ...], tuple[int, int] | None]


class Description(NamedTuple):
    """Describes a rank's tensors. A tensor's number indexes `holdings` and `starts_bytes`."""

    numbers: dict[str, int]
    holdings: list[Holding]
    starts_bytes: Column  # where the rank's rows start within each whole tensor
    casts: list[int]  # the numbers of the tensors that are cast


def describe_kinds(kinds: dict[str, Kind], rules: Rules, scales: frozenset[str]) -> Description:
    """Describes tensors, given their names and kinds, and which are known to be scales."""
    distinct: dict[Kind, int] = {}
    numbers = tuple(distinct.setdefault(it, len(distinct)) for it in kinds.values())
    return describe(tuple(kinds), tuple(distinct), numbers, rules, scales, frozenset())


@lru_cache(maxsize=2)  # Each step has the same tensors, and matching 100,000 names takes seconds.
def describe(
    names: tuple[str, ...],
    kinds: tuple[Kind, ...],
    kind_numbers: tuple[int, ...],
    rules: Rules,
    uncast: frozenset[str],
    statistics: frozenset[str],
) -> Description:
    own = []
    for name, kind in zip(names, kind_numbers, strict=True):
        if not isinstance(name, str):
            raise BadWeights(f"name every tensor with a string, unlike {name!r}")
        if name.startswith(FILE_PREFIX):
            raise BadWeights(f"{FILE_PREFIX} is reserved for files: rename tensor {name!r}")
        own.append(Tensor(name, dtype_of(name, kinds[kind][0]), kinds[kind][1]))
    cast = Cast(rules, uncast, own) if any(to for _, to in rules) else None
    numbers = dict(zip(names, range(len(names)), strict=True))
    about = Description(numbers, [], np.zeros(len(names), np.int64), [])
    for number, tensor in enumerate(own):
        name, dtype, shape, rows = tensor.name, tensor.dtype, tensor.shape, None
        is_by_default = False
        if cast and (dtype := cast.of(name)) is not tensor.dtype:
            about.casts.append(number)
            is_by_default = cast.is_by_default(name)
        if placed := kinds[kind_numbers[number]][2]:
            shape, rows = _place_rows(name, shape, *placed)
            about.starts_bytes[number] = rows[0] * math.prod(shape[1:]) * carrier_of(dtype).itemsize
        if dtype.bits < 8:
            if len(shape) < (2 if rows else 1):
                raise BadWeights(f"{name!r} packs its elements along a last dimension: add one")
            shape = (*shape[:-1], shape[-1] * (8 // dtype.bits))
        holding = Holding(name, dtype.name, shape, rows, is_by_default, name in statistics)
        about.holdings.append(holding)
    return about


def _place_rows(
    name: str, shape: tuple[int, ...], start: int, total: int
) -> tuple[tuple[int, ...], tuple[int, int]]:
    """Returns the whole tensor's shape, and where rows of this shape start and stop in it."""
    # A rank that has no rows may report a start beyond the end.
    if not shape or start < 0 or total < 0 or (shape[0] and start + shape[0] > total):
        raise BadWeights(
            f"{name!r} has the shape {shape}, which doesn't fit from row {start} of"
            f" {total}: check its Rows"
        )
    return (total, *shape[1:]), (start, start + shape[0])
