"""Who takes pieces from whom inside a region. See journal/fanout.md.

A relay seats the workers that ask it for the head in rows, and the rows form a tree. Pieces are
dealt into as many stripes as a row has seats. Each seat brings one stripe into its row, from the
same seat of the row above, and hands it to the rest of its row. So the relay sends a copy for each
top row, however many workers there are, and no worker sends much more than one.

A worker waits only for those above it, or for the one in its row who brings that stripe in, so
waits can't form a ring. Joiners sit beneath all who are current, where they can hold up nobody.

All of this is advice. A worker checks what it is sent, and leaves a feeder that lets it down.
"""

from typing import Annotated, NamedTuple

import msgspec

from weightrelay.codec.piece import Attempt, Item, PieceName
from weightrelay.protocol.address import Address
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.log import LogState

STRIPES = 4
TOP_ROWS = 2
ROWS_BELOW = 3  # that each row feeds
SPARES = 2
MAX_SEATS = 20_000
# A node offers only what it has had for this long: a close race is no reason to change feeders.
RESTED_S = 0.5
# When a worker leaves a feeder. `worker/fanout/stripe.py` has the rule.
TICK_S = 0.25
PROMPT_S = 0.1  # A feeder that answers within this is not keeping anyone waiting.
PATIENCE_S = 1.0  # between two questions to the spares
ALL_LATE_WEIGHT = 0.15  # of the time for which several of its feeders are late at once
OFFER_TIMEOUT_S = 1.0
CHOSEN_S = 20.0  # for which it stays with a spare that has won
STALLED_S = 6.0  # with nothing coming, before it asks a relay although its spares are waiting too
INSIST_S = 5.0  # and after that, before it takes what the relay has declined to lend
# The copies of a version that a relay gives its workers, loans included. Its sibling gets half of
# one. The rest of the four is for uneven stripes, and for top seats that change hands.
RELAY_COPIES = 2.5

_Feeders = Annotated[list[Address], msgspec.Meta(max_length=8)]


class Guide(msgspec.Struct, frozen=True, array_like=True):
    """What a relay tells one worker."""

    # For each stripe, the worker to ask and then the spares. After them come the relays.
    feeders: Annotated[list[_Feeders], msgspec.Meta(max_length=16)] = []
    # It is a joiner, and above it sit donors, which can give it the head out of their buffers.
    has_donors: bool = False
    has_donor_each: bool = False  # There is a donor for every joiner.

    @property
    def prospects(self) -> tuple[bool, bool]:
        """A joiner is better off with the relay where this is greater."""
        return self.has_donors, self.has_donor_each

    def feeders_of(self, stripe: int) -> list[str]:
        return self.feeders[stripe] if stripe < len(self.feeders) else []


def is_current(active_version: int, head_version: int) -> bool:
    """Otherwise the worker is a joiner."""
    return active_version >= max(1, head_version - MAX_BEHIND)


def stripe_of(item: Item) -> int:
    return (item.version if isinstance(item, Attempt) else item.index) % STRIPES


def is_of_keyframe(item: Item, state: LogState | None) -> bool:
    keyframes = state.keyframes if state else ()
    return isinstance(item, PieceName) and (
        item.folded or any(k.entry.attempt == item.attempt and not k.folded for k in keyframes)
    )


class _Bench:
    """Seats without gaps. One who leaves is replaced by the last, so nobody else has to move."""

    def __init__(self) -> None:
        self._workers: list[str] = []
        self.seats: dict[str, int] = {}

    @property
    def row_count(self) -> int:
        return -(-len(self._workers) // STRIPES)

    def add(self, worker: str) -> None:
        if worker not in self.seats:
            self.seats[worker] = len(self._workers)
            self._workers.append(worker)

    def remove(self, worker: str) -> None:
        if (seat := self.seats.pop(worker, None)) is not None:
            last = self._workers.pop()
            if last != worker:
                self._workers[seat], self.seats[last] = last, seat

    def bringer(self, row: int, stripe: int) -> str:
        """In a row that isn't full, some bring in more than one stripe."""
        width = min(STRIPES, len(self._workers) - row * STRIPES)
        return self._workers[row * STRIPES + stripe % width]


class _Row(NamedTuple):
    bench: _Bench
    number: int

    def bringer(self, stripe: int) -> str:
        return self.bench.bringer(self.number, stripe)


class Seating:
    def __init__(self) -> None:
        self._current, self._joiners = _Bench(), _Bench()
        self._seen_at_s: dict[str, float] = {}  # longest ago first

    def __contains__(self, worker: str) -> bool:
        return worker in self._seen_at_s

    @property
    def has_current(self) -> bool:
        return bool(self._current.seats)

    @property
    def rows_fed(self) -> int:
        """By the relay itself."""
        return min(TOP_ROWS, self._current.row_count) or min(1, self._joiners.row_count)

    def attend(self, worker: str, now_s: float, *, current: bool) -> None:
        if self._seen_at_s.pop(worker, None) is None and len(self._seen_at_s) >= MAX_SEATS:
            return
        self._seen_at_s[worker] = now_s
        (self._joiners if current else self._current).remove(worker)
        (self._current if current else self._joiners).add(worker)

    def unseat_absent(self, since_s: float) -> None:
        while self._seen_at_s:
            worker, seen_at_s = next(iter(self._seen_at_s.items()))
            if seen_at_s >= since_s:
                return
            self.unseat(worker)

    def unseat(self, worker: str) -> None:
        self._seen_at_s.pop(worker, None)
        self._current.remove(worker)
        self._joiners.remove(worker)

    def outlook(self) -> Guide:
        """What a joiner would find here, if it came from another relay."""
        donors = len(self._current.seats) // STRIPES * STRIPES
        return Guide(has_donors=self.has_current, has_donor_each=len(self._joiners.seats) < donors)

    def guide(self, worker: str) -> Guide:
        bench = self._joiners if worker in self._joiners.seats else self._current
        if (seat := bench.seats.get(worker)) is None:
            return Guide()
        full_rows = len(self._current.seats) // STRIPES
        if bench is self._joiners and len(bench.seats) <= full_rows * STRIPES:
            # Joiners seldom want the same piece at once, so they share only if they have to.
            donors = _Row(self._current, ~seat % full_rows)  # The last have least to do.
            rows = [donors, *self._beside(donors, seat)]
            feeders = [[row.bringer(stripe) for row in rows] for stripe in range(STRIPES)]
            return Guide(feeders, has_donors=True, has_donor_each=True)
        feeders = self._feeders_in_tree(worker, _Row(bench, seat // STRIPES), seat)
        return Guide(feeders, has_donors=bench is self._joiners and self.has_current)

    def _feeders_in_tree(self, worker: str, row: _Row, seat: int) -> list[list[str]]:
        """It takes the stripes that it brings in from above, and the rest from its own row."""
        above = self._above(row)
        # Spares are as near to the relay as the feeder, and so don't depend on it.
        own = [row, *self._beside(row, seat), *filter(None, [above])][: 1 + SPARES]
        outer = [above, *self._beside(above, seat)] if above else []
        return [
            [feeder.bringer(stripe) for feeder in (outer if row.bringer(stripe) == worker else own)]
            for stripe in range(STRIPES)
        ]

    def _top_rows(self, bench: _Bench) -> int:
        """A row of joiners hangs from each current row. With none, one row hangs from the relay,
        which would take twice as long to send a keyframe to two."""
        return max(1, self._current.row_count) if bench is self._joiners else TOP_ROWS

    def _above(self, row: _Row) -> _Row | None:
        top_rows = self._top_rows(row.bench)
        if row.number >= top_rows:
            return _Row(row.bench, (row.number - top_rows) // ROWS_BELOW)
        if row.bench is self._joiners and self.has_current:
            return _Row(self._current, top_rows - 1 - row.number)  # The last have least to do.
        return None

    def _beside(self, row: _Row, seat: int) -> list[_Row]:
        """Near rows at the same depth, so that they stay the same as rows come and go at the end.
        Each seat gets different ones, to spread the load."""
        first, count = 0, self._top_rows(row.bench)
        while row.number >= first + count:
            first, count = first + count, count * ROWS_BELOW
        level = range(first, min(first + count, row.bench.row_count))
        near = [row.number + step for step in (-1, 2, -2, 1) if row.number + step in level]
        picks = range(seat, seat + min(SPARES, len(near)))
        return [_Row(row.bench, near[each % len(near)]) for each in picks]
