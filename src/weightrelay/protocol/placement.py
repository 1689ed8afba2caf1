"""Which stores and relays keep which part of the model.

No one machine can keep or carry a large model, so it is cut into *ranges* of at most 128 MiB. The
ranges are numbered, and dealt to the groups of stores in turn. Each has PIECES_PER_RANGE indexes
for its pieces, so a piece's name says where it belongs, even before there is a manifest.

A group compacts its ranges alone, and so must keep every delta of a chunk whose keyframe it keeps.
Therefore a chunk changes group only at a trainer's keyframe, even if a version adds tensors.

In each region, two relays keep a range. They are its *owners*, and are chosen by rendezvous
hashing, so adding or removing a relay moves only that relay's share.
"""

import math
from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property, lru_cache
from itertools import groupby

from blake3 import blake3

from weightrelay.codec.piece import (
    MAX_RANGES,
    MAX_SPAN_CHUNKS,
    PIECES_PER_RANGE,
    cut_chunks,
    plan_spans,
    range_bytes,
)
from weightrelay.errors import Missing
from weightrelay.weights.layout import CHUNK_BYTES, Chunk, Layout, layer_of

Relays = tuple[tuple[str, str], ...]  # the name and the machine of each that a region lists

OWNERS = 2
# Ranges whose numbers are this far apart have the same owners, so that a table can list them all.
OWNERS_PERIOD = 1024

# Tensors of 32 bits or more are dealt over about this many ranges, unless those would be tiny.
_DENSE_RANGES, _LEAST_DENSE_BYTES = 32, 64 << 10


@dataclass(frozen=True)
class Ranges:
    """One version's ranges. Range `n` belongs to group `n % groups`."""

    layout: Layout
    groups: int
    starts: tuple[tuple[int, int], ...]  # each range's number and first chunk, in order

    @cached_property
    def chunks(self) -> dict[int, range]:
        """Those of each range, by its number. The numbers may have gaps."""
        stops = [*(start for _, start in self.starts[1:]), self.layout.chunk_count]
        return {n: range(start, stop) for (n, start), stop in zip(self.starts, stops, strict=False)}

    @cached_property
    def spans(self) -> dict[int, range]:
        """The chunks of each piece of a keyframe, by its index."""
        return {
            index: span
            for number, chunks in self.chunks.items()
            for index, span in enumerate(
                plan_spans(self.layout, slice(chunks.start, chunks.stop)), number * PIECES_PER_RANGE
            )
        }

    @property
    def stop(self) -> int:
        """Every range's number is below this."""
        return self.starts[-1][0] + 1 if self.starts else 0

    def number_at(self, chunk_index: int) -> int:
        """The range that holds this chunk."""
        return self.span_at(chunk_index) // PIECES_PER_RANGE

    def span_at(self, chunk_index: int) -> int:
        """The index of the keyframe's piece that holds this chunk."""
        indexes, starts = self._span_starts
        return indexes[bisect_right(starts, chunk_index) - 1]

    def inherited_by(self, layout: Layout) -> "Ranges":
        """The ranges of a delta on this version. Raises Missing if the numbers have run out."""
        return self if layout == self.layout else _inherit(self, layout)

    @cached_property
    def _span_starts(self) -> tuple[list[int], list[int]]:
        return list(self.spans), [span.start for span in self.spans.values()]


# Given a version's number of groups, it gives a test of whether a node keeps the piece at an index.
Keeps = Callable[[int], Callable[[int], bool]]


def keeps_all(_groups: int) -> Callable[[int], bool]:
    return lambda _: True


def kept_by_group(group: int) -> Keeps:
    return lambda groups: lambda piece_index: group_of(piece_index, groups) == group


def group_of(piece_index: int, groups: int) -> int:
    return piece_index // PIECES_PER_RANGE % groups


def owners_of(piece_index: int, relays: Relays) -> list[str]:
    return rankings(relays)[piece_index // PIECES_PER_RANGE % OWNERS_PERIOD][:OWNERS]


@lru_cache(maxsize=4)
def rankings(relays: Relays) -> list[list[str]]:
    """For each range of a period, the relays' names in the order of their claim to it. Those that
    share a machine with the first come last, since they would be lost with it."""
    draws = {name: blake3(name.encode()).digest(4 * OWNERS_PERIOD) for name, _ in relays}
    machines = dict(relays)

    def ranking(number: int) -> list[str]:
        first, *rest = sorted(draws, key=lambda name: draws[name][4 * number : 4 * number + 4])
        return [first, *sorted(rest, key=lambda name: machines[name] == machines[first])]

    return list(map(ranking, range(OWNERS_PERIOD)))


@lru_cache(maxsize=4)
def deal(layout: Layout, groups: int = 1) -> Ranges:
    """The ranges of a trainer's keyframe."""
    cuts = _cut(layout, range(layout.chunk_count))
    return Ranges(layout, groups, tuple((n, chunks.start) for n, chunks in enumerate(cuts)))


@lru_cache(maxsize=4)
def _inherit(base: Ranges, layout: Layout) -> Ranges:
    """Each range takes the next number that belongs to the group that keeps its chunks."""
    if base.groups == 1:
        return deal(layout)
    starts, number = [], 0
    for group, run in _runs_by_group(base, layout):
        for chunks in _cut(layout, run):
            number += 0 if group is None else (group - number) % base.groups
            starts.append((number, chunks.start))
            number += 1
    if number > MAX_RANGES:
        raise Missing("the layout has changed too much for its chunks to stay in their groups")
    return Ranges(layout, base.groups, tuple(starts))


def _runs_by_group(base: Ranges, layout: Layout) -> list[tuple[int | None, range]]:
    """New chunks have no group yet. A few of them join the run before, and so add no range."""

    def group_at(chunk: Chunk) -> int | None:
        old = base.layout.find(chunk.key)
        return None if old is None else base.number_at(old.index) % base.groups

    runs: list[tuple[int | None, range]] = []
    for group, alike in groupby(layout.chunks, group_at):
        run = _range_of(alike)
        is_small = group is None and 2 * layout.span_bytes(run) < range_bytes(layout)
        if runs and (is_small or runs[-1][0] == group):
            runs[-1] = runs[-1][0], range(runs[-1][1].start, run.stop)
        else:
            runs.append((group, run))
    return runs


def _cut(layout: Layout, run: range) -> Iterator[range]:
    """A host that holds some layers must fetch every range that touches them. So a range is either
    some small layers, or an equal share of a large one. An embedding or a head counts as a layer.

    Nearly every element of an FP32 tensor changes at each step, so a model's few are much of its
    delta. They lie together, apart from the rest of their layers, and are cut finer.
    """
    limit_bytes, joined = range_bytes(layout), range(run.start, run.start)
    dense_bytes = sum(tensor.size_bytes for tensor in layout.tensors if tensor.dtype.bits >= 32)
    dense_limit_bytes = min(max(dense_bytes // _DENSE_RANGES, _LEAST_DENSE_BYTES), limit_bytes)

    def layer_key(chunk: Chunk) -> object:
        tensor, layer = chunk.tensor, layer_of(chunk.tensor.name)
        stands_alone = layer is None and 4 * chunk.tensor.size_bytes >= limit_bytes
        return tensor.name if stands_alone else layer

    room_bytes = 0  # what `joined` may grow to
    for _, alike in groupby(layout.chunks[run.start : run.stop], layer_key):
        layer = _range_of(alike)
        both, is_large = range(joined.start, layer.stop), 2 * layout.span_bytes(layer) > limit_bytes
        if is_large or layout.span_bytes(both) > room_bytes or len(both) > MAX_SPAN_CHUNKS:
            yield from _in_equal_shares(layout, joined, limit_bytes) if joined else ()
            is_dense = layout.chunks[layer.start].tensor.dtype.bits >= 32
            small_limit_bytes = dense_limit_bytes if is_dense else limit_bytes
            both, room_bytes = layer, 0 if is_large else small_limit_bytes
        joined = both
    if joined:
        yield from _in_equal_shares(layout, joined, limit_bytes)


def _in_equal_shares(layout: Layout, run: range, limit_bytes: int) -> list[range]:
    count = len(cut_chunks(layout, run, limit_bytes))
    share_bytes = math.ceil(layout.span_bytes(run) / count) + CHUNK_BYTES - 1
    return cut_chunks(layout, run, min(share_bytes, limit_bytes))


def _range_of(chunks: Iterable[Chunk]) -> range:
    indexes = [chunk.index for chunk in chunks]
    return range(indexes[0], indexes[-1] + 1)
