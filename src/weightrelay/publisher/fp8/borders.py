"""This module finds the scales of FP8 blocks that span two or more ranks. It does no I/O.

A block's scale depends on its largest magnitude, and a shard may end in the middle of a row of
blocks. So each rank sends rank 0 the maxima of its own parts of those blocks, and gets back the
maxima of the whole blocks. A maximum is exact, so the bits are the same however the trainer is
sharded.
"""

from collections.abc import Iterator, Sequence
from functools import cached_property

import numpy as np

from weightrelay.codec.blocks import BLOCK
from weightrelay.publisher.fp8.scheme import FP8
from weightrelay.publisher.ranks.ownership import Holding
from weightrelay.weights.layout import Column


def blocks_in(size: int) -> int:
    return -(-size // BLOCK)


def borders_of(holdings: Sequence[Holding]) -> Iterator[tuple[Holding, int]]:
    """Yields each row of blocks that a rank holds only partly, in the order of its messages."""
    for it in holdings:
        if it.rows and it.dtype == FP8.name and it.rows[0] < it.rows[1]:
            cuts = {row // BLOCK for row in it.rows if row % BLOCK and row < it.shape[0]}
            yield from ((it, block_row) for block_row in sorted(cuts))


def joined(runs: Sequence[range]) -> Column:
    return np.concatenate([np.arange(0), *(np.arange(it.start, it.stop) for it in runs)])


class Borders:
    """Numbers the blocks that span ranks, on rank 0, until the sharding changes."""

    def __init__(self, holdings: Sequence[Sequence[Holding]]) -> None:
        self._holdings = holdings

    @cached_property
    def _numbers(self) -> list[Column]:
        known, count = dict[tuple[str, int], range](), 0

        def numbers(holding: Holding, block_row: int) -> range:
            nonlocal count
            if (key := (holding.name, block_row)) not in known:
                known[key] = range(count, count := count + blocks_in(holding.shape[1]))
            return known[key]

        return [joined([numbers(*it) for it in borders_of(held)]) for held in self._holdings]

    def combine(self, maxima: Sequence[bytes]) -> list[bytes]:
        """Takes each rank's partial maxima, and returns the whole blocks' maxima for each rank."""
        whole = np.zeros(max(it.max(initial=0) for it in self._numbers) + 1, np.float32)
        for numbers, own in zip(self._numbers, maxima, strict=True):
            whole[numbers] = np.maximum(whole[numbers], np.frombuffer(own, np.float32))
        return [whole[numbers].tobytes() for numbers in self._numbers]
