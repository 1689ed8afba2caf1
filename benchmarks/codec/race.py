"""Sizes, and speeds on one thread without hashing, with every coder held to the same rules.

The tensors are dealt into *heats* of like size. The coders take turns, a heat at a time, so a noisy
second is shared among them, and a speed is the median over the heats. Every turn moves on to the
heat that has rested longest, so nobody finds its input in the cache. Only the coder's own call is
timed, in processor seconds of all threads, so that a peer gains nothing from threads of its own.
Every byte that it gives back is checked.
"""

import math
import statistics
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

import numpy as np

from benchmarks.alternatives.planes import Coded, Words
from benchmarks.codec.coders import Coder, Ours
from benchmarks.codec.pairs import Pair, chunks_of
from benchmarks.codec.results import Score
from weightrelay.codec.isa import use_isa

_MOST_HEATS = 11


class WrongBytes(Exception):
    pass


@dataclass
class _Entrant:
    coder: Coder
    sent: dict[int, Coded] = field(default_factory=dict)  # by where the words start

    @property
    def size_bytes(self) -> int:
        return sum(len(part) for coded in self.sent.values() for part in coded)


def race(
    pair: Pair, coders: list[Coder], *, keyframe: bool, in_place: bool, rounds: int
) -> dict[str, Score]:
    _keep_freed_memory()
    entrants = [_Entrant(coder) for coder in coders]
    track = _Track(pair, entrants, keyframe=keyframe, rounds=rounds)
    encode = track.run(track.encode, start=pair.new)
    _require_one_format(entrants)
    if in_place and not keyframe:
        apply = track.run(track.in_place, start=pair.base, expected=pair.new)
    else:
        # The complement is wrong in every bit, so no byte can be right by being left alone.
        apply = track.run(track.apply, start=~pair.new, expected=pair.new)
    ways: dict[str, list[int]] = {}
    for index, coder in enumerate(coders):
        ways.setdefault(coder.name, []).append(index)
    return {
        name: Score(
            size_bytes=min(entrants[i].size_bytes for i in indexes),
            encode_gb_s=max(encode[i] for i in indexes),
            apply_gb_s=max(apply[i] for i in indexes),
        )
        for name, indexes in ways.items()
    }


class _Track:
    def __init__(
        self, pair: Pair, entrants: list[_Entrant], *, keyframe: bool, rounds: int
    ) -> None:
        self._entrants, self._rounds = entrants, rounds
        self._base = None if keyframe else pair.base
        self._work = np.empty_like(pair.new)  # the only memory that a coder may write
        self._shapes = {
            (span.start, span.stop): shape
            for span, shape in zip(pair.tensors, pair.shapes, strict=True)
        }
        self._heats = _deal(pair.tensors, len(entrants))

    def run(
        self, job: Callable[[_Entrant, slice], float], start: Words, expected: Words | None = None
    ) -> list[float]:
        """Each entrant's speed at a job that finds `start` in memory and leaves `expected`."""
        self._work[:] = start
        speeds: list[list[float]] = [[] for _ in self._entrants]
        for index, heat in self._turns():
            entrant = self._entrants[index]
            use_isa(entrant.coder.isa)
            spans = heat if entrant.coder.whole_tensors else chunks_of(heat)
            taken_s = sum(job(entrant, span) for span in spans)
            speeds[index].append(sum(start[span].nbytes for span in heat) / 1e9 / taken_s)
            for span in spans:
                if expected is not None and not np.array_equal(self._work[span], expected[span]):
                    raise WrongBytes(f"{entrant.coder.name} did not give the new weights back")
                if expected is not None or entrant.coder.scrambles_input:
                    self._work[span] = start[span]
        use_isa()
        return [statistics.median(each) for each in speeds]

    def encode(self, entrant: _Entrant, span: slice) -> float:
        new, base = self._cut(entrant, self._work, span), self._base_of(entrant, span)
        start_s = time.process_time()
        coded = entrant.coder.encode(new, base)
        taken_s = time.process_time() - start_s
        if span.start not in entrant.sent:
            # Keeping a copy frees the coder's own memory for its next call, as sending would.
            entrant.sent[span.start] = [bytes(memoryview(part)) for part in coded]
        elif entrant.coder.repeatable and entrant.sent[span.start] != coded:
            raise WrongBytes(f"{entrant.coder.name} coded the same weights in two ways")
        return taken_s

    def apply(self, entrant: _Entrant, span: slice) -> float:
        out = self._cut(entrant, self._work, span)
        return self._apply(entrant, span, self._base_of(entrant, span), out)

    def in_place(self, entrant: _Entrant, span: slice) -> float:
        words = self._cut(entrant, self._work, span)
        return self._apply(entrant, span, words, words)

    def _apply(self, entrant: _Entrant, span: slice, base: Words | None, out: Words) -> float:
        coded = entrant.sent[span.start]
        start_s = time.process_time()
        entrant.coder.apply(coded, base, out)
        return time.process_time() - start_s

    def _base_of(self, entrant: _Entrant, span: slice) -> Words | None:
        return None if self._base is None else self._cut(entrant, self._base, span)

    def _cut(self, entrant: _Entrant, words: Words, span: slice) -> Words:
        if entrant.coder.shaped:
            return words[span].reshape(self._shapes[span.start, span.stop])
        return words[span]

    def _turns(self) -> Iterator[tuple[int, list[slice]]]:
        """Every entrant on every heat, once a round."""
        heats, entrants = len(self._heats), len(self._entrants)
        for lap in range(self._rounds * heats):
            for index in range(entrants):
                yield index, self._heats[(lap * entrants + index) % heats]


def _deal(tensors: list[slice], entrants: int) -> list[list[slice]]:
    """Into a number of heats that shares no factor with `entrants`, so each meets every heat."""
    most = min(_MOST_HEATS, len(tensors))
    count = max(count for count in range(1, most + 1) if math.gcd(count, entrants) == 1)
    by_size = sorted(tensors, key=lambda tensor: tensor.start - tensor.stop)
    return [by_size[first::count] for first in range(count)]


def _require_one_format(entrants: list[_Entrant]) -> None:
    ours = [entrant for entrant in entrants if isinstance(entrant.coder, Ours)]
    for other in ours[1:]:
        if other.sent != ours[0].sent:
            raise WrongBytes(f"{other.coder.name} and {ours[0].coder.name} code differently")


def _keep_freed_memory() -> None:
    """Once glibc has freed a block this large, it reuses smaller ones instead of mapping new pages.

    Otherwise the peers that allocate as they go would be timed on their page faults.
    """
    bytearray(30 << 20)
