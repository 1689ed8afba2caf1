"""This module checks the rows that several ranks hold. It does no I/O.

Such ranks take turns at coding the rows, which is correct only if they all have the same bits.
Names and shapes can't prove that, since a model that is sharded by hand has equal names and shapes
on every rank. So at each publish every rank hashes what it shares with another rank, and rank 0
compares the hashes.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import pairwise

import numpy as np

from weightrelay.codec.tables import ByteRows
from weightrelay.errors import BadWeights
from weightrelay.publisher.extents import Extents
from weightrelay.publisher.ranks.ownership import Holding, Sampled
from weightrelay.weights.difference import some_of
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import Layout, Tensor

_Part = tuple[str, tuple[int, int]]  # A part is a tensor's name, and some of its rows.


def with_statistics_once(holdings: Sequence[Sequence[Holding]]) -> list[list[Holding]]:
    """Keeps each statistic on its first rank only, as DDP does. A batch norm's statistics differ
    even between true replicas."""
    if len(holdings) == 1:
        return [list(holdings[0])]
    firsts: dict[_Part, int] = {}
    return [
        [it for it in held if firsts.setdefault(_part(it), rank) == rank or not it.is_statistic]
        for rank, held in enumerate(holdings)
    ]


def shared(holdings: Sequence[Sequence[Holding]]) -> list[list[Holding]]:
    """Returns, for each rank, those of its holdings that another rank has too."""
    if len(holdings) == 1:
        return [[]]
    counts = Counter(_part(it) for held in holdings for it in held if it.span[0] < it.span[1])
    return [[it for it in held if counts[_part(it)] > 1] for held in holdings]


def extents_of(holdings: Sequence[Holding]) -> Extents:
    """Returns the extents of one rank's holdings, in a layout of only those tensors."""
    layout = Layout([Tensor(it.name, DTYPES[it.dtype], it.shape) for it in holdings])
    held_bytes = np.zeros((len(holdings), 2), np.int64)
    for it in holdings:
        number, total = layout.numbers[it.name], max((*it.shape[:1], 1))
        held_bytes[number] = [layout.tensors[number].size_bytes * row // total for row in it.span]
    within = held_bytes[layout.chunk_tensors].T - layout.chunk_offsets_bytes
    starts, stops = within.clip(0, layout.chunk_sizes_bytes)
    return Extents(layout, np.arange(layout.chunk_count), starts, stops - starts)[starts < stops]


def by_name(extents: Extents, hashes: ByteRows) -> dict[str, bytes]:
    """Combines the hashes of the rows of `extents_of` into one hash for each tensor."""
    names = extents.layout.numbers
    rows = pairwise(extents.tensors.searchsorted(np.arange(len(names) + 1)).tolist())
    return {
        name: hash_chunk(hashes[start:stop].tobytes())
        for name, (start, stop) in zip(names, rows, strict=True)
    }


def check_alike(
    holdings: Sequence[Sequence[Holding]], hashes: Sequence[Mapping[str, bytes]]
) -> None:
    """Raises BadWeights unless the ranks' hashes agree on the holdings that `shared` returned."""
    firsts: dict[_Part, int] = {}
    for rank, held in enumerate(holdings):
        for holding in held:
            first, name = firsts.setdefault(_part(holding), rank), holding.name
            if hashes[rank][name] != hashes[first][name]:
                raise BadWeights(
                    f"ranks {first} and {rank} have different bits in {name!r}: if these are"
                    " shards, pass DTensors or weightrelay.Rows, and otherwise give it on one rank"
                )


def check_samples(by_rank: Sequence[Sampled | None]) -> None:
    """Raises BadWeights unless the ranks' replicated streams agree, or no rank has one."""
    first, *others = by_rank
    for rank, other in enumerate(others, 1):
        if first is None and other is None:
            continue
        if first is None or other is None or bool(first.columns) != bool(other.columns):
            raise BadWeights(f"ranks 0 and {rank} differ in Replicated: give it alike on all")
        if (other.count, other.digest) == (first.count, first.digest):
            continue
        how = "tensors of other names, shapes or values"
        if other.count != first.count:
            how = f"{other.count} tensors where rank 0's has {first.count}"
        raise BadWeights(
            f"nothing was published: the Replicated stream of rank {rank} has {how}. Give every"
            " rank the same whole tensors, or each its own without Replicated"
        )
    if first and first.columns:
        _check_sums(first, [it for it in others if it])


def _check_sums(first: Sampled, others: list[Sampled]) -> None:
    """Raises BadWeights unless the other ranks' checksums of their shares add up to rank 0's
    checksums of the same elements."""
    by_name, columns = dict(first.by_name), np.frombuffer(first.columns, np.int64)
    for other in others:
        columns = columns - np.frombuffer(other.columns, np.int64)
        for name, digest in other.by_name.items():
            by_name[name] = by_name.get(name, 0) ^ digest
    if (names := [name for name, it in by_name.items() if it]) or columns.any():
        raise BadWeights(
            f"nothing was published: a rank's Replicated stream has other bits than rank 0's in"
            f" {some_of(names) if names else 'some tensor'}. Keep the replicas equal, or give"
            " each tensor on one rank without Replicated"
        )


def _part(holding: Holding) -> _Part:
    return holding.name, holding.span
