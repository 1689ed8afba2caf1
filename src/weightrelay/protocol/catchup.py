"""This module plans the cheapest way to build a version from the chunks that a node holds."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cache, cached_property, partial
from itertools import compress, pairwise
from operator import attrgetter, itemgetter
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from weightrelay.codec.piece import PieceName
from weightrelay.errors import Missing
from weightrelay.protocol.announcements import lowest
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import Column, Layout, as_column

# This dtype makes a hash one element of an array. A missing hash is all zeros, and equals b"".
_HASH = f"S{HASH_BYTES}"
_MOST_JOINED_SPANS = 4  # Larger jobs would leave some threads idle at the end.


@dataclass(frozen=True, slots=True)
class Step:
    """A step is one version's pieces: the trainer's, or those of its compacted keyframe."""

    manifest: Manifest
    compacted: bool = False

    @property
    def piece_chunks(self) -> dict[int, range]:
        """Maps each piece's index to its chunks, in order. A delta's indexes have gaps."""
        return self.manifest.compacted_chunks if self.compacted else self.manifest.piece_chunks

    def pieces_of(self, chunk_index: int) -> range:
        """Returns the index of the piece that holds this chunk, or the indexes of its slices."""
        if self.compacted:
            stop = bisect_right(self.manifest.spans, chunk_index, key=attrgetter("start"))
            return range(stop - 1, stop)
        return self.manifest.pieces_of(chunk_index)

    def runs_of(self, chunks: range | Column) -> list[range]:
        """Returns `pieces_of` for these chunks, in order and without repeats. It skips any -1."""
        indexes = chunks if isinstance(chunks, range) else sorted(chunks.tolist())
        runs, stop = [], 0
        while (position := bisect_left(indexes, stop)) < len(indexes):
            runs.append(run := self.pieces_of(indexes[position]))
            stop = self.piece_chunks[run.start].stop
        return runs

    def pieces(self) -> list[PieceName]:
        return list(map(self.piece, self.piece_chunks))

    def piece(self, index: int) -> PieceName:
        return PieceName(self.manifest.attempt, index, self.compacted)

    def size_bytes(self, index: int) -> int:
        """Returns a piece's size. A compacted piece has no recorded size, and counts as raw."""
        if self.compacted:
            return self.manifest.layout.span_bytes(self.manifest.spans[index])
        return self.manifest.pieces[index].size_bytes


@dataclass(frozen=True)
class Route:
    """A route is the steps to apply in order to `origin`, which is None before a keyframe."""

    origin: Manifest | None
    steps: tuple[Step, ...]

    @cached_property
    def only_layout(self) -> Layout | None:
        """Returns the layout that all the steps share, or None if their layouts differ."""
        layouts = {step.manifest.layout for step in self.steps}
        return layouts.pop() if len(layouts) == 1 else None

    @cached_property
    def deltas(self) -> list[tuple[Step, memoryview, memoryview]]:
        """Returns each step after the first, with the chunk hashes before and after it."""
        pairs = pairwise(self.steps)
        return [(new, old.manifest.chunk_hashes, new.manifest.chunk_hashes) for old, new in pairs]


# A move names a step and the chunks to decode from it. For each row of a plan, the move has the
# chunk's index in that step's layout, or -1 to skip the row.
Move = tuple[Step, range | Column]


class Plan(NamedTuple):
    """A plan says how to build some chunks, with one row for each chunk."""

    # For each row, this is the index of the held copy to start from, or -1 for none.
    starts: Column
    moves: list[Move]


class Unclaimed:
    """Tracks the spans that a bootstrapping worker has not begun, and chooses the next one.

    If all bootstrapping workers took spans in the same order, they would want the same span from
    the few nodes that hold it, and would have nothing to give each other. So each worker begins at
    its own `start`, and wraps around. Sets of spans are bitmaps.
    """

    def __init__(self, numbers: Iterable[int], start: int) -> None:
        self._bits = sum(1 << number for number in numbers)
        self._start = start

    def has_any(self, offered: int) -> bool:
        return bool(self._bits & offered)

    def claim(self, from_peers: int, from_keyframe: int) -> int:
        """Takes the next span, and returns its number.

        A span that a peer offers is preferred to a span of the keyframe, which a relay may have to
        send. If no span is offered, every bootstrapping worker takes the lowest, because a piece
        that a relay has seeded spreads only through the workers that want that piece.
        """
        choices = self._bits & from_peers or self._bits & from_keyframe
        number = lowest(choices >> self._start << self._start or choices or self._bits)
        self._bits &= ~(1 << number)
        return number

    def give_back(self, number: int) -> None:
        self._bits |= 1 << number


def newest_keyframe(state: LogState, version: int) -> Keyframe:
    for keyframe in reversed(state.keyframes):
        if keyframe.version <= version <= state.version:
            return keyframe
    kept = f"{state.floor} to {state.version}" if state.head else "none yet"
    raise Missing(f"there is no version {version}: choose one that is kept ({kept})")


def choose_keyframe(state: LogState, held: Entry | None) -> Keyframe | None:
    """Returns the keyframe to start from, or None if the deltas after `held` are no larger."""
    keyframe = newest_keyframe(state, state.version)
    if held is None or held.version < state.floor:
        return keyframe
    # Both routes need the deltas after the keyframe, so those are left out of the comparison.
    return (
        None if keyframe.entry.total_bytes - held.total_bytes <= keyframe.size_bytes else keyframe
    )


def wanted_after(state: LogState, held: Entry | None) -> int:
    """Returns the version after which a relay wants deltas, if it has had all up to `held`.

    The relay skips to the newest keyframe only if its workers will skip too. Until then the workers
    need every delta.
    """
    newest = state.keyframes[-1].version
    return newest if held is None or choose_keyframe(state, held) else min(held.version, newest)


def in_building_order(pieces: Mapping[Step, Iterable[PieceName]]) -> list[PieceName]:
    """Sorts pieces by their first chunk and then by version, which is how a worker uses them.

    A worker takes each span through the whole chain before it begins the next span. In this order
    it can build as the pieces arrive. In order of version it would have to wait for the last delta.
    """
    placed = [
        (step.piece_chunks[name.index].start, step.manifest.version, name)
        for step, names in pieces.items()
        for name in names
    ]
    return [name for *_, name in sorted(placed, key=itemgetter(0, 1))]


def join_spans(route: Route, target: Manifest, spans: Iterable[range]) -> list[range]:
    """Merges adjacent spans of the target that begin in the same pieces. A delta's piece covers
    several spans, and with one call for each span Python could not keep 16 threads busy."""
    if any(step.manifest.layout != target.layout for step in route.steps):
        return list(spans)
    runs: list[range] = []
    count = pieces_stop = 0  # These describe the last entry of `runs`.
    for span in spans:
        if runs and runs[-1].stop == span.start < pieces_stop and count < _MOST_JOINED_SPANS:
            runs[-1], count = range(runs[-1].start, span.stop), count + 1
            continue
        pieces = (step.piece_chunks[step.pieces_of(span.start).start] for step in route.steps)
        count, pieces_stop = 1, min((chunks.stop for chunks in pieces), default=0)
        runs.append(span)
    return runs


def trace(
    route: Route, layout: Layout, chunks: range | Column, held: Sequence[NDArray[np.uint8]] = ()
) -> Plan:
    """Returns the plan for building these chunks of `layout` along `route`.

    Each array in `held` describes one local copy, with a hash for each chunk, or zeros if the copy
    lacks the chunk. Chunks are matched by hash and never by version number, so a delta can't be
    applied to the wrong base. A chunk whose base is not held gets neither a start nor a move.
    """
    if isinstance(chunks, range) and not (held or route.origin) and route.only_layout == layout:
        return _from_keyframe(route, chunks)
    # Both arrays have a line for the origin and for each step, and a column for each chunk.
    indexes, hashes = _through(route, layout, as_column(chunks))
    # If a version lacks a chunk, the version that adds the chunk codes it without a base.
    is_absent = hashes == b""
    holders = np.full(hashes.shape, -1)
    for number, own in reversed(list(enumerate(held))):
        holders[(hashes == np.frombuffer(own.tobytes(), _HASH)) & ~is_absent] = number
    may_begin = is_absent | (holders >= 0)
    # This finds the latest line at which each chunk may begin. If there is none, it gives the last
    # line, after which there are no moves.
    begins = len(route.steps) - may_begin[::-1].argmax(axis=0)
    is_due = (np.arange(len(route.steps))[:, None] >= begins) & (hashes[1:] != hashes[:-1])
    moves = zip(route.steps, np.where(is_due, indexes[1:], -1), strict=True)
    starts = holders[begins, np.arange(len(chunks))]
    return Plan(starts, list(compress(moves, is_due.any(axis=1).tolist())))


def _from_keyframe(route: Route, chunks: range) -> Plan:
    """Plans the simple case of `trace`: a route that begins at a keyframe and has one layout.

    A compaction or a join of 1 TB calls this 70,000 times. All the chunks go through every step
    that changes any of them, which is cheap because the coding of an unchanged chunk is empty.
    """
    own = slice(first := chunks.start * HASH_BYTES, chunks.stop * HASH_BYTES)
    moves: list[Move] = [
        (step, chunks)
        for step, old, new in route.deltas
        # Changed chunks usually differ in the first byte, which is quicker to compare.
        if old[first] != new[first] or bytes(old[own]) != bytes(new[own])
    ]
    return Plan(np.full(len(chunks), -1), [(route.steps[0], chunks), *moves])


def _through(route: Route, layout: Layout, chunks: Column) -> tuple[Column, NDArray[np.bytes_]]:
    """Returns each chunk's index and hash in each version of a route, or -1 and zeros if absent."""
    indexes = np.empty((1 + len(route.steps), len(chunks)), np.int64)
    indexes[:] = chunks
    hashes = np.zeros((*indexes.shape, HASH_BYTES), np.uint8)
    # A route may have more layouts than the cache of `Layout.chunks_in` holds.
    chunks_in = cache(partial(layout.some_chunks_in, chunks=chunks))
    for line, manifest in enumerate([route.origin, *(step.manifest for step in route.steps)]):
        if manifest and manifest.layout == layout:
            hashes[line] = manifest.hashes.take(chunks, axis=0)
        elif manifest:
            there = indexes[line] = chunks_in(manifest.layout)
            hashes[line, there >= 0] = manifest.hashes[there[there >= 0]]
    return indexes, hashes.view(_HASH)[:, :, 0]
