"""This module chooses the peer from which a worker copies each span, and defines the messages.

A *donor* is a peer that has announced spans of a snapshot on its subscription. The spans don't
travel on the subscription, where they would delay deltas and be limited to one connection. They are
copied in bulk on separate connections (`worker/swarm/copier.py` and `donations.py`).

So a worker keeps two tables of sources. `Donors` schedules the spans from peers, with the
scheduler's usual deadlines. `WorkerScheduler` schedules everything else, and requests spans only
from relays. See journal/bulk-joins.md.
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

MOST_OWED_SPANS = 24  # This limits the outstanding requests to one donor.
SIZE_TYPE = "<u4"  # This is the dtype of each number in `Copy.sizes`.
# A donor earns one more outstanding request for each this many bytes. Smaller spans need no
# pipelining.
_LEAST_SPAN_BYTES = 1 << 20
# These are the backoffs after a donor's consecutive failures. The first is zero, because that
# failure may be only a connection that was closed for a new certificate.
_BACKOFFS_S = (0.0, 4.0, 16.0, 60.0)
# A donor fails after more consecutive wrong spans than this. A healthy donor may send one or two,
# if its buffer is patched during the copy.
_MOST_WRONG_SPANS = 2
# Each period of `Coding` skips the spans that were requested before it began, and times the next
# spans. Once in this many periods, it tries the other encoding.
_SETTLING_SPANS, _TIMED_SPANS, _PERIODS_PER_TRIAL = 24, 40, 32
_FAST_BYTES_PER_S = 1e9  # Below this rate, coding costs the donors less than one core.
# Raw spans are chosen above this share of the coded rate. If the NIC is the limit, they reach 0.67.
_RAW_SHARE = 0.85


class CopyRequest(Request, frozen=True, tag=60):
    """Asks a donor for one span. A donor that has moved on to `or_later` may send that version."""

    or_later: Attempt | None = None
    is_raw: bool = False  # The receiver has found that coding doesn't make the copy quicker.


class Copy(Block, frozen=True, tag=61):
    """Carries one whole span. It has no checksum, since the receiver hashes what it stores.

    For a coded span, `sizes` has the size of each chunk's coding, which is zero for a chunk outside
    the donor's part. If `sizes` is empty, the data is the part's raw chunks from the donor's
    buffer.
    """

    sizes: Annotated[bytes, msgspec.Meta(max_length=4 * MAX_SPAN_CHUNKS)] = b""


CopyRequests = Annotated[list[CopyRequest], msgspec.Meta(max_length=MOST_OWED_SPANS)]
CopyReplies = Annotated[list[Copy | Refusal], msgspec.Meta(max_length=MOST_OWED_SPANS)]


class Coding:
    """Chooses between coded and raw spans, by timing each in turn.

    A coded span has two thirds of the bytes, so it wins where a NIC is the bottleneck. Where cores
    are the bottleneck, a raw span is as quick, and leaves the donor's cores to its rollouts.
    Neither end can see which case applies, so a fast copy tries the other encoding now and then.
    """

    def __init__(self) -> None:
        self.is_raw = False
        self._bytes_per_s: dict[bool, float] = {}  # the rate of decoded bytes, keyed by `is_raw`
        self._spans = self._size_bytes = self._periods = 0
        self._began_s = 0.0

    def stored(self, size_bytes: int, now_s: float) -> None:
        """Counts a stored span, coded or raw. `size_bytes` is its size in the buffer."""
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
        """Grows the limit on requests by the spans just sent, which keeps a fast donor busy."""
        recent = min(self.sent.count, self.sent.size_bytes // _LEAST_SPAN_BYTES)
        return min(self.kind.depth + recent, MOST_OWED_SPANS)


class Donors(Scheduler):
    def __init__(self, timing: Timing) -> None:
        super().__init__(timing=timing)
        self._offers: dict[str, ItemSet] = {}  # what each peer offers, even during its backoff
        self._left_out_until_s: dict[str, float] = {}
        self._failures, self._wrong_spans = Counter[str](), Counter[str]()
        # This callback closes a donor's connections when its outstanding requests are dropped.
        self.on_dropped: Callable[[str], None] = lambda _: None

    def offered(self, name: str, series: Series, spans: int) -> None:
        if name not in self._offers:
            self._offers[name], self._sources[name] = ItemSet(), _Donor(name, PEER)
        self._offers[name][series] = spans
        if name in self._sources:
            self.announced(name, series, spans)

    def left(self, name: str, now_s: float) -> None:
        """Forgets a peer whose subscription has ended."""
        self._drop(name, now_s)
        for record in (self._offers, self._left_out_until_s, self._failures, self._wrong_spans):
            record.pop(name, None)

    def failed(self, name: str, now_s: float) -> None:
        """Backs off from a donor. The donor stays a peer, since it may still deliver deltas."""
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
        """Records whether a delivered span had the right hash. The donor is not asked again for a
        span that was wrong."""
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
        """Forgets the measured rate, which must not set the deadlines of a copy days later."""
        self._region_pace = Pace()

    def state_of(self, name: str) -> State:
        return State.OVERDUE if name in self._left_out_until_s else super().state_of(name)

    def _drop(self, name: str, now_s: float) -> None:
        if name in self._sources:
            self.disconnected(name, now_s)
            self.on_dropped(name)


class WorkerScheduler(Scheduler):
    """Schedules a worker's requests. It delegates spans from peers to `donors`, and its queries
    cover both tables."""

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
        """Counts a span from a donor as progress, like any other delivery from a peer."""
        self._from_peers.append((now_s, size_bytes))
        self._put_off_stalls(item, size_bytes, now_s)

    def state_of(self, name: str) -> State:
        states = super().state_of(name), self.donors.state_of(name)
        return next((it for it in (State.OVERDUE, State.SENDING) if it in states), State.IDLE)

    def available(self, series: Series) -> int:
        if series.compacted:  # The two tables change independently, so their union can't be cached.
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
