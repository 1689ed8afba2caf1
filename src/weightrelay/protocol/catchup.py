"""The cheapest way from the bits at hand to a version."""

from bisect import bisect_right
from collections.abc import Container, Iterable, Mapping, Sequence
from dataclasses import dataclass
from operator import attrgetter, itemgetter
from typing import NamedTuple

from weightrelay.codec.piece import PieceName
from weightrelay.errors import Missing, WrongBase
from weightrelay.protocol.announcements import lowest
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.weights.layout import Chunk, ChunkKey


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

    def pieces(self) -> list[PieceName]:
        return list(map(self.piece, self.piece_chunks))

    def piece(self, index: int) -> PieceName:
        return PieceName(self.manifest.attempt, index, self.compacted)

    def size_bytes(self, index: int) -> int:
        """Of one piece. A compacted one has no recorded size, and is counted as if raw."""
        if self.compacted:
            return self.manifest.layout.span_bytes(self.manifest.spans[index])
        return self.manifest.pieces[index].size_bytes


@dataclass(frozen=True, slots=True)
class Route:
    """Steps to apply in order, to `origin` or, where the first is a keyframe, to nothing."""

    origin: Manifest | None
    steps: tuple[Step, ...]


class Move(NamedTuple):
    """Decode this chunk of this step."""

    step: Step
    chunk_index: int

    @property
    def piece_indexes(self) -> range:
        return self.step.pieces_of(self.chunk_index)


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


def spans_held(
    target: Manifest, holds: Sequence[bytes | None], versions: Iterable[Manifest]
) -> dict[int, Manifest]:
    """Which of the target's spans need only deltas, given the hash of each chunk at hand. Each
    comes with the newest of `versions` whose later deltas are enough. Their layouts may be any.

    A chunk that a version lacked is whole in a later delta. But a span of only such chunks is
    better taken from a snapshot.
    """
    newest_first = sorted(versions, key=attrgetter("version"), reverse=True)

    def start_of(chunk: Chunk) -> Manifest | None:
        hashes = holds[chunk.index], None
        return next((it for it in newest_first if it.hash_at(chunk.key) in hashes), None)

    held = {}
    for number, span in enumerate(target.spans):
        if any(holds[span.start : span.stop]):
            starts = [*filter(None, map(start_of, target.layout.chunks[span.start : span.stop]))]
            if len(starts) == len(span):
                held[number] = min(starts, key=attrgetter("version"))
    return held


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


def trace(route: Route, key: ChunkKey, held: Container[bytes]) -> tuple[bytes | None, list[Move]]:
    """How to make one chunk: the hash of the held bits to start from, if any, and what to decode.

    Bits are matched by hash, never by version number, so a delta can't meet the wrong base.
    """
    moves: list[Move] = []
    later_hash = None
    for step in reversed(route.steps):
        chunk = step.manifest.layout.find(key)
        if chunk is None:  # The next version added it, and so coded it without a base.
            return None, moves[::-1]
        chunk_hash = step.manifest.chunk_hash(chunk.index)
        if chunk_hash in held:
            return chunk_hash, moves[::-1]
        if chunk_hash == later_hash:
            moves.pop()
        moves.append(Move(step, chunk.index))
        later_hash = chunk_hash
    origin_hash = route.origin.hash_at(key) if route.origin else None
    if origin_hash is not None and origin_hash not in held:
        raise WrongBase(f"the bits held for {key.tensor!r} are not the base of the next delta")
    return origin_hash, moves[::-1]
