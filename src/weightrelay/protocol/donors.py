"""Decides which peer a worker copies each span from, and defines the messages of that copy.

A *donor* is a peer that has announced spans of a snapshot on its subscription. Those spans don't
travel on the subscription, where they would hold up deltas and be limited to one connection. They
are copied in bulk on connections of their own (`worker/swarm/copier.py` and `donations.py`).

So a worker keeps two tables of sources. `Donors` has the spans, and applies the scheduler's rules
for deadlines to them. `WorkerScheduler` has everything else, and asks only relays for a span.
See journal/bulk-joins.md.
"""

from collections import Counter
from collections.abc import Callable, Container
from typing import Annotated

import msgspec

from weightrelay.codec.piece import Attempt, Item
from weightrelay.codec.placement import MAX_SPAN_CHUNKS
from weightrelay.protocol.announcements import Block, ItemSet, Refusal, Request, Series, locate
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.sources import PEER, SERVER, Kind, Pace, Source, State
from weightrelay.protocol.timing import Timing

MOST_OWED_SPANS = 24  # by one donor
SIZE_TYPE = "<u4"  # of each number in `Copy.sizes`
# A span counts towards a donor's depth only if it is this large. Smaller ones need no pipeline.
_LEAST_SPAN_BYTES = 1 << 20
# A donor that fails is left out for this long, by the number of its failures in a row. The first
# may be only a connection that was closed for a new certificate.
_BACKOFFS_S = (0.0, 4.0, 16.0, 60.0)
_MOST_WRONG_SPANS = 2  # in a row. A sound donor's buffer may be patched under a span or two.
# Each period of `Coding` leaves out the spans that were requested before it, and times the next.
_SETTLING_SPANS, _TIMED_SPANS, _PERIODS_PER_TRIAL = 24, 40, 32
_FAST_BYTES_PER_S = 1e9  # Below this, coding costs the donors less than one core.
_RAW_SHARE = 0.85  # of the coded rate. Behind a full NIC, raw spans reach 0.67 of it.


class CopyRequest(Request, frozen=True, tag=60):
    """Asks a donor for one span. If it has moved on to `or_later`, it may send that version's."""

    or_later: Attempt | None = None
    is_raw: bool = False  # Coding it would not make the copy quicker.


class Copy(Block, frozen=True, tag=61):
    """Carries one whole span. It has no checksum, since the receiver hashes what it stores.

    If it is coded, `sizes` has the size of each chunk's coding, which is zero outside the donor's
    part. If `sizes` is empty, the data is the part's chunks as they lie in the donor's buffer.
    """

    sizes: Annotated[bytes, msgspec.Meta(max_length=4 * MAX_SPAN_CHUNKS)] = b""


CopyRequests = Annotated[list[CopyRequest], msgspec.Meta(max_length=MOST_OWED_SPANS)]
CopyReplies = Annotated[list[Copy | Refusal], msgspec.Meta(max_length=MOST_OWED_SPANS)]


class Coding:
    """Chooses between coded and raw spans, by timing both in turn.

    A coded span has two thirds of the bytes, which wins where a NIC is the limit. Where cores are
    the limit a raw one is as quick, and leaves the donor's cores to its rollouts. Neither end can
    see which is the case, so a fast copy tries the other way now and then.
    """

    def __init__(self) -> None:
        self.is_raw = False
        self._bytes_per_s: dict[bool, float] = {}  # of the weights, by whether they were raw
        self._spans = self._size_bytes = self._periods = 0
        self._began_s = 0.0

    def stored(self, size_bytes: int, now_s: float) -> None:
        """Counts a span that has this size in the buffer, whichever way it came."""
        self._spans += 1
        self._size_bytes += size_bytes
        if self._spans == _SETTLING_SPANS:
            self._size_bytes, self._began_s = 0, now_s
        elif self._spans >= _SETTLING_SPANS + _TIMED_SPANS and now_s > self._began_s:
            self._bytes_per_s[self.is_raw] = self._size_bytes / (now_s - self._began_s)
            self._spans, self.is_raw = 0, self._choose()

    def _choose(self) -> bool:
        raw, coded = self._bytes_per_s.get(True, 0.0), self._bytes_per_s[False]
        if self._bytes_per_s[self.is_raw] < _FAST_BYTES_PER_S:
            return False
        self._periods += 1
        if self._periods % _PERIODS_PER_TRIAL == 1:
            return not self.is_raw
        return raw > _RAW_SHARE * coded


class _Donor(Source):
    @property
    def depth(self) -> int:
        """A donor may owe as many more spans as it has just sent, so a fast one is kept busy."""
        recent = min(self.sent.count, self.sent.size_bytes // _LEAST_SPAN_BYTES)
        return min(self.kind.depth + recent, MOST_OWED_SPANS)


class Donors(Scheduler):
    def __init__(self, timing: Timing) -> None:
        super().__init__(timing=timing)
        self._offers: dict[str, ItemSet] = {}  # of every peer, also while it is left out
        self._left_out_until_s: dict[str, float] = {}
        self._failures, self._wrong_spans = Counter[str](), Counter[str]()
        # This is called when a donor's requests are forgotten, so that its connections are closed.
        self.on_dropped: Callable[[str], None] = lambda _: None

    def offered(self, name: str, series: Series, spans: int) -> None:
        if name not in self._offers:
            self._offers[name], self._sources[name] = ItemSet(), _Donor(name, PEER)
        self._offers[name][series] = spans
        if name in self._sources:
            self.announced(name, series, spans)

    def left(self, name: str, now_s: float) -> None:
        """The peer's subscription has ended."""
        self._drop(name, now_s)
        for record in (self._offers, self._left_out_until_s, self._failures, self._wrong_spans):
            record.pop(name, None)

    def failed(self, name: str, now_s: float) -> None:
        """Leaves a donor out for a while. It stays a peer, since its deltas may be sound."""
        if name in self._sources:
            self._drop(name, now_s)
            backoff_s = _BACKOFFS_S[min(self._failures[name], len(_BACKOFFS_S) - 1)]
            self._left_out_until_s[name] = now_s + backoff_s
            self._failures[name] += 1
            self.readmit(now_s)

    def refused(self, name: str, item: Item, now_s: float) -> None:
        super().refused(name, item, now_s)
        if self._sources[name].refusals > PEER.depth:
            self.failed(name, now_s)

    def checked(self, name: str, item: Item, now_s: float, *, is_right: bool) -> None:
        """A span that the donor delivered has been hashed. A wrong one is not asked of it again."""
        if name not in self._sources:
            return
        if is_right:
            del self._failures[name], self._wrong_spans[name]
            return
        series, position = locate(item)
        self.announced(name, series, self.announced_by(name, series) & ~(1 << position))
        self._wrong_spans[name] += 1
        if self._wrong_spans[name] > _MOST_WRONG_SPANS:
            self.failed(name, now_s)

    def readmit(self, now_s: float) -> None:
        for name in [it for it, until_s in self._left_out_until_s.items() if until_s <= now_s]:
            del self._left_out_until_s[name]
            self._sources[name] = _Donor(name, PEER)
            for series in self._offers[name].series:
                self.announced(name, series, self._offers[name][series])

    def forget_pace(self) -> None:
        """The next copy may come days later, so it must not be held to the speed of the last."""
        self._region_pace = Pace()

    def state_of(self, name: str) -> State:
        return State.OVERDUE if name in self._left_out_until_s else super().state_of(name)

    def _drop(self, name: str, now_s: float) -> None:
        if name in self._sources:
            self.disconnected(name, now_s)
            self.on_dropped(name)


class WorkerScheduler(Scheduler):
    """A worker's scheduler. It leaves its peers' spans to `donors`, and answers for both."""

    def __init__(self, timing: Timing) -> None:
        super().__init__(timing=timing)
        self.donors = Donors(timing)

    def announced(self, name: str, series: Series, held: int, crossing: int = 0) -> None:
        super().announced(name, series, held, crossing)
        if series.compacted and self._sources[name].kind is PEER:
            self.donors.offered(name, series, held)

    def disconnected(self, name: str, now_s: float) -> ItemSet:
        self.donors.left(name, now_s)
        return super().disconnected(name, now_s)

    def copied(self, item: Item, size_bytes: int, now_s: float) -> None:
        """A span from a donor is progress, like any delivery from a peer."""
        self._from_peers.append((now_s, size_bytes))
        self._put_off_stalls(item, size_bytes, now_s)

    def state_of(self, name: str) -> State:
        states = super().state_of(name), self.donors.state_of(name)
        return next((it for it in (State.OVERDUE, State.SENDING) if it in states), State.IDLE)

    def available(self, series: Series) -> int:
        if series.compacted:  # The two tables change apart, so the union can't be remembered.
            return self.available_from(series, (PEER, SERVER))
        return super().available(series)

    def available_from(self, series: Series, kinds: Container[Kind]) -> int:
        if not series.compacted:
            return super().available_from(series, kinds)
        from_relays = super().available_from(series, [SERVER]) if SERVER in kinds else 0
        return from_relays | (self.donors.available(series) if PEER in kinds else 0)

    def _may_ask(self, source: Source, series: Series, unrequested: int) -> int:
        if series.compacted and source.kind is PEER:
            return 0
        return super()._may_ask(source, series, unrequested)
