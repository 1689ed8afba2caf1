"""The cheapest way from the bits at hand to a version."""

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

_HASH = f"S{HASH_BYTES}"  # as one element of an array. All zeros, for none, equal b"".
_MOST_JOINED_SPANS = 4  # so that the threads end together


@dataclass(frozen=True, slots=True)
class Step:
    """One version's pieces: the trainer's, or the keyframe compacted from them."""

    manifest: Manifest
    compacted: bool = False

    @property
    def piece_chunks(self) -> dict[int, range]:
        """Those of each piece, by its index, in order. A delta's indexes have gaps."""
        return self.manifest.compacted_chunks if self.compacted else self.manifest.piece_chunks

    def pieces_of(self, chunk_index: int) -> range:
        """The index of the piece that holds this chunk, or those of its slices."""
        if self.compacted:
            stop = bisect_right(self.manifest.spans, chunk_index, key=attrgetter("start"))
            return range(stop - 1, stop)
        return self.manifest.pieces_of(chunk_index)

    def runs_of(self, chunks: range | Column) -> list[range]:
        """`pieces_of` for each of these chunks, once each and in order. It passes over any -1."""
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
        """Of one piece. A compacted one has no recorded size, and is counted as if raw."""
        if self.compacted:
            return self.manifest.layout.span_bytes(self.manifest.spans[index])
        return self.manifest.pieces[index].size_bytes


@dataclass(frozen=True)
class Route:
    """Steps to apply in order, to `origin` or, where the first is a keyframe, to nothing."""

    origin: Manifest | None
    steps: tuple[Step, ...]

    @cached_property
    def only_layout(self) -> Layout | None:
        """That of every step, if they have the same."""
        layouts = {step.manifest.layout for step in self.steps}
        return layouts.pop() if len(layouts) == 1 else None

    @cached_property
    def deltas(self) -> list[tuple[Step, memoryview, memoryview]]:
        """Each step after the first, with the chunks' hashes before and after it."""
        pairs = pairwise(self.steps)
        return [(new, old.manifest.chunk_hashes, new.manifest.chunk_hashes) for old, new in pairs]


# Decode these chunks of this step. For each row of a plan, it has the index in that step's layout,
# or -1 to skip it.
Move = tuple[Step, range | Column]


class Plan(NamedTuple):
    """How to make some chunks, which are its rows."""

    starts: Column  # which of the held bits each row starts from, or -1 for none
    moves: list[Move]


class Unclaimed:
    """The spans that a bootstrapping worker has yet to begin, and which it takes next. Sets of them
    are bitmaps.

    Bootstrapping workers that all took spans in the same order would want the same one from the few
    nodes that hold it, and would have nothing to give each other. So each goes round from its own
    `start`.
    """

    def __init__(self, numbers: Iterable[int], start: int) -> None:
        self._bits = sum(1 << number for number in numbers)
        self._start = start

    def has_any(self, offered: int) -> bool:
        return bool(self._bits & offered)

    def claim(self, from_peers: int, from_keyframe: int) -> int:
        """It prefers a span that a peer offers to one of the keyframe, which a relay may have to
        send. If neither is offered it takes the lowest, as every other bootstrapping worker does: a
        piece that a relay has seeded spreads only through the workers that want it."""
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
    """The keyframe to reach the head from, or None if the chain from `held` is no larger."""
    keyframe = newest_keyframe(state, state.version)
    if held is None or held.version < state.floor:
        return keyframe
    # Both ways take the same deltas after the keyframe.
    return (
        None if keyframe.entry.total_bytes - held.total_bytes <= keyframe.size_bytes else keyframe
    )


def wanted_after(state: LogState, held: Entry | None) -> int:
    """A relay that has had every delta up to `held` wants those after this version.

    It skips to the newest keyframe only if its workers will. Until then they need the chain.
    """
    newest = state.keyframes[-1].version
    return newest if held is None or choose_keyframe(state, held) else min(held.version, newest)


def in_building_order(pieces: Mapping[Step, Iterable[PieceName]]) -> list[PieceName]:
    """A worker takes each span through the whole chain before it begins the next. Given pieces in
    that order it builds as they come, where version by version it would wait for the last one."""
    placed = [
        (step.piece_chunks[name.index].start, step.manifest.version, name)
        for step, names in pieces.items()
        for name in names
    ]
    return [name for *_, name in sorted(placed, key=itemgetter(0, 1))]


def join_spans(route: Route, target: Manifest, spans: Iterable[range]) -> list[range]:
    """Joins neighbours among these spans of the target, if they begin in the same pieces. A delta's
    piece covers several spans, and with one call for each Python could not keep 16 threads busy."""
    if any(step.manifest.layout != target.layout for step in route.steps):
        return list(spans)
    runs: list[range] = []
    count = pieces_stop = 0  # of the last run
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
    """How to make these chunks of `layout`. Each of `held` has a hash for each, or zeros.

    Bits are matched by hash, never by version number, so a delta can't meet the wrong base. A chunk
    whose base is not held gets neither a start nor a move.
    """
    if isinstance(chunks, range) and not (held or route.origin) and route.only_layout == layout:
        return _from_keyframe(route, chunks)
    # Both have a line for the origin and for each step, and a column for each chunk.
    indexes, hashes = _through(route, layout, as_column(chunks))
    is_absent = hashes == b""  # Then the next version added it, and so coded it without a base.
    holders = np.full(hashes.shape, -1)
    for number, own in reversed(list(enumerate(held))):
        holders[(hashes == np.frombuffer(own.tobytes(), _HASH)) & ~is_absent] = number
    may_begin = is_absent | (holders >= 0)
    # Where there is no such line, this gives the last, after which there are no moves.
    begins = len(route.steps) - may_begin[::-1].argmax(axis=0)
    is_due = (np.arange(len(route.steps))[:, None] >= begins) & (hashes[1:] != hashes[:-1])
    moves = zip(route.steps, np.where(is_due, indexes[1:], -1), strict=True)
    starts = holders[begins, np.arange(len(chunks))]
    return Plan(starts, list(compress(moves, is_due.any(axis=1).tolist())))


def _from_keyframe(route: Route, chunks: range) -> Plan:
    """A compaction or a join of 1 TB asks this 70,000 times. The run takes each step that changes
    any of it, since the coding of an unchanged chunk is empty."""
    own = slice(first := chunks.start * HASH_BYTES, chunks.stop * HASH_BYTES)
    moves: list[Move] = [
        (step, chunks)
        for step, old, new in route.deltas
        if old[first] != new[first] or bytes(old[own]) != bytes(new[own])  # Most differ at once.
    ]
    return Plan(np.full(len(chunks), -1), [(route.steps[0], chunks), *moves])


def _through(route: Route, layout: Layout, chunks: Column) -> tuple[Column, NDArray[np.bytes_]]:
    """The index and the hash of each chunk in each version of a route, or -1 and zeros."""
    indexes = np.empty((1 + len(route.steps), len(chunks)), np.int64)
    indexes[:] = chunks
    hashes = np.zeros((*indexes.shape, HASH_BYTES), np.uint8)
    # A route may have more layouts than `Layout.chunks_in` remembers.
    chunks_in = cache(partial(layout.some_chunks_in, chunks=chunks))
    for line, manifest in enumerate([route.origin, *(step.manifest for step in route.steps)]):
        if manifest and manifest.layout == layout:
            hashes[line] = manifest.hashes.take(chunks, axis=0)
        elif manifest:
            there = indexes[line] = chunks_in(manifest.layout)
            hashes[line, there >= 0] = manifest.hashes[there[there >= 0]]
    return indexes, hashes.view(_HASH)[:, :, 0]
