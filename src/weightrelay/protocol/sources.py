"""This module holds a node's table of its sources and of the items that it wants.

`scheduler.py` and `crossing.py` decide by this table, and only they change it.

A source is IDLE until it is sent a request. It then *owes* a reply, and is SENDING. If it misses
its deadline it is OVERDUE. Any reply makes it SENDING again, or IDLE if it owes no more replies.
"""

import math
from bisect import bisect_left
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import Enum
from functools import reduce
from itertools import accumulate, islice
from operator import or_
from statistics import median_low
from typing import NamedTuple

from weightrelay.codec.piece import Item
from weightrelay.protocol.announcements import ItemSet, Series, without

# A source is making progress as long as it is at most this many times slower than usual.
SLOWDOWN = 6
# The usual pace is measured over the first number of replies, and the recent pace over the second.
_PACE_REPLIES, _RECENT_REPLIES = 16, 4
_PIPELINED_SAMPLES = 4
# A source in the region may be silent for this many times the usual silence. Bytes are counted only
# at each tick, and this many ticks are still within `deadline_s`.
_SILENCE_MARGIN = 3
TELLING_BYTES = 16 << 10
# Reading or coding a piece, sending it and checking it overlap only if requests are pipelined. So
# beyond its kind's depth, a source in the region may owe what it has sent in this time, up to this
# many bytes.
_REGION_QUEUE_S, _MOST_REGION_QUEUE_BYTES = 0.1, 64 << 20


class Kind(NamedTuple):
    """A kind holds the limits for one class of source."""

    # the number of replies that it may owe at once: see `Source.depth` and `Store.depth`
    depth: int
    is_across_link: bool = False
    # A source earns one more request for each this many bytes that it has just sent.
    least_request_bytes: int = 256 << 10


# A peer gets few requests, so that an item can still go to another peer that announces it later.
PEER = Kind(depth=2, least_request_bytes=1 << 20)
SERVER = Kind(depth=6)  # a relay or a store in the node's own region
ACROSS_LINK = Kind(depth=512, is_across_link=True)  # The limit on bytes usually applies first.
MOST_OWED_IN_REGION = SERVER.depth + _MOST_REGION_QUEUE_BYTES // SERVER.least_request_bytes


class State(Enum):
    IDLE = "owes nothing"
    SENDING = "owes replies, and is within its deadline"
    OVERDUE = "has missed its deadline"


class Pace:
    """Measures the pace, in seconds per byte, at which recent replies have come from one source.

    The pace is the median, weighted by bytes. With a mean, one slow source could set the pace
    against which it is judged.
    """

    def __init__(self) -> None:
        self._replies = deque[tuple[float, int]](maxlen=_PACE_REPLIES)
        self._s_per_byte = math.inf
        self._reply_bytes = math.inf

    def add(self, size_bytes: int, took_s: float) -> None:
        if size_bytes:
            self._replies.append((took_s / size_bytes, size_bytes))
            paces, sizes = zip(*sorted(self._replies), strict=True)
            middle = bisect_left(list(accumulate(sizes)), sum(sizes) / 2)
            self._s_per_byte, self._reply_bytes = paces[middle], sizes[middle]

    def forget_if_slower(self, size_bytes: int, took_s: float) -> None:
        """Discards the earlier samples if this reply was far slower than they predict.

        Otherwise a few large replies from before a drop in the rate would set the pace for a long
        time. A small reply is ignored, since it may just have been delayed.
        """
        if size_bytes >= TELLING_BYTES and took_s > self.allowance_s(size_bytes) / 2:
            self._replies.clear()

    def samples_wanted(self, long_s: float) -> int:
        """Returns how many more replies are needed to measure the pace. A single reply shorter than
        `long_s` may have been all round trip, and then only pipelined replies show the pace."""
        if not self._replies:
            return 1
        is_short = self._reply_bytes * self._s_per_byte < long_s
        return _PIPELINED_SAMPLES if len(self._replies) == 1 and is_short else 0

    @property
    def usual_reply_s(self) -> float:
        return self._reply_bytes * self._s_per_byte

    @property
    def recent_reply_s(self) -> float:
        """Returns how long a usual reply takes at the slowest pace of the last few replies.

        This shows sooner than the median that a link has become fast. It uses the replies' pace and
        not their duration, or a few small replies would make a slow link seem fast.
        """
        if len(self._replies) < _RECENT_REPLIES:
            return math.inf
        recent = islice(reversed(self._replies), _RECENT_REPLIES)
        return max(s_per_byte for s_per_byte, _ in recent) * self._reply_bytes

    def usual_s(self, size_bytes: int) -> float:
        """Returns how long this many bytes usually take, or infinity before any reply is timed."""
        return max(size_bytes, 1) * self._s_per_byte

    def allowance_s(self, size_bytes: int) -> float:
        return SLOWDOWN * self.usual_s(size_bytes)


class Silences:
    """Tracks how long the region's sources have lately been silent while they owed a reply.

    If all the sources are silent for long, the replies are queued in front of this node's own NIC.
    Asking a second source would then only lengthen that queue. The allowance comes from the median
    of the recent replies, so that one frozen source does not earn time for the others.
    """

    def __init__(self) -> None:
        self._longest_s = deque([0.0] * _PACE_REPLIES, maxlen=_PACE_REPLIES)
        self.allowance_s = 0.0

    def add(self, longest_s: float) -> None:
        self._longest_s.append(longest_s)
        self.allowance_s = _SILENCE_MARGIN * median_low(self._longest_s)


class Window:
    """A window counts the replies that a source has sent in the last `length_s`."""

    def __init__(self, length_s: float) -> None:
        self._length_s, self._replies = length_s, deque[tuple[float, int, int]]()
        self.count = self.size_bytes = 0  # These are totals over the items in the window.

    def add(self, size_bytes: int, now_s: float, count: int = 1) -> None:
        self._replies.append((now_s, size_bytes, count))
        self.size_bytes += size_bytes
        self.count += count
        self.move_to(now_s)

    def move_to(self, now_s: float) -> None:
        while self._replies and self._replies[0][0] < now_s - self._length_s:
            _, size_bytes, count = self._replies.popleft()
            self.size_bytes -= size_bytes
            self.count -= count

    def count_in(self, duration_s: float) -> int:
        """Returns how many items the source has lately sent in `duration_s`, on average."""
        return int(self.count * duration_s / self._length_s)

    def count_within(self, limit_bytes: int) -> int:
        is_over = self.size_bytes > limit_bytes
        return self.count * limit_bytes // self.size_bytes if is_over else self.count


@dataclass(eq=False)
class Source:
    name: str
    kind: Kind
    state: State = State.IDLE
    announced: ItemSet = field(default_factory=ItemSet)
    requested: ItemSet = field(default_factory=ItemSet)
    requested_at_s: dict[Item, float] = field(default_factory=dict)  # oldest first
    refusals: int = 0  # how many announced items it has refused since its last delivery
    deadline_s: float = 0.0
    replied_at_s: float = -math.inf
    reply_began_s: float = 0.0
    reply_bytes: int = 0  # the bytes that have arrived since `reply_began_s`
    heard_at_s: float = 0.0  # when the current reply last made progress
    longest_silence_s: float = 0.0  # the longest silence during the current reply
    # This is the rate of the last reply, or infinity if that reply was old, small or brief.
    last_bytes_per_s: float = math.inf
    sent: Window = field(default_factory=lambda: Window(_REGION_QUEUE_S))
    # The remaining fields are used only where a relay's source is another relay.
    crossing: ItemSet = field(default_factory=ItemSet)  # what it has requested over the link
    silent_ticks: int = 0  # the number of ticks for which it has missed its heartbeats
    least_depth: int = 0  # see `Crossing.copying_depth`

    @property
    def owed(self) -> int:
        return len(self.requested_at_s)

    @property
    def room(self) -> int:
        return 0 if self.state is State.OVERDUE else max(0, self.depth - self.owed)

    @property
    def depth(self) -> int:
        """Returns how many replies the source may owe at present."""
        if most := self.sent.size_bytes // self.kind.least_request_bytes:
            most = min(
                most,
                self.sent.count_within(_MOST_REGION_QUEUE_BYTES),
                _MOST_REGION_QUEUE_BYTES // self.kind.least_request_bytes,
            )
        return max(self.kind.depth + most, self.least_depth)

    def asked_for(self, series: Series) -> int:
        return self.requested[series]


@dataclass
class Want:
    _bits: int = 0
    # These bits are removed from `_bits` lazily, because that is slow while `_bits` is negative.
    _delivered: int = 0
    is_awaited: bool = False  # If False, the series is only being prefetched, and can't stall.
    stalls_at_s: float = math.inf
    stalled: int = 0  # the items that were wanted when the series stalled
    awaited_since_s: float = math.inf
    was_pending: bool = False
    # The worker is late with the series, so a relay may send what a peer owes.
    is_hurried: bool = False
    # The remaining fields are for `Crossing`.
    largest_bytes: int = 0  # the largest known size of an awaited item
    withheld_ticks: int = 0  # the ticks for which an idle sibling has not passed on what it holds
    # For each recent tick, newest first, this has the items at a store that no sibling claimed.
    untaken: deque[int] = field(default_factory=deque)
    ripe: int = 0  # These items have been unclaimed for longer than a claim can take to arrive.

    @property
    def bits(self) -> int:
        self._bits, self._delivered = without(self._bits, self._delivered), 0
        return self._bits

    @bits.setter
    def bits(self, bits: int) -> None:
        self._bits, self._delivered = bits, 0

    def deliver(self, bits: int) -> None:
        self._delivered |= bits

    @property
    def is_pending(self) -> bool:
        """Says whether the series' pieces aren't all known yet. The bits then derive from ALL,
        which is negative."""
        return self._bits < 0


class Table:
    def __init__(self) -> None:
        self.sources: dict[str, Source] = {}
        self.wants: dict[Series, Want] = {}
        self._open: dict[Series, int] | None = None
        self.available: dict[Series, int] = {}  # This caches `Scheduler.available`.

    @property
    def open(self) -> dict[Series, int]:
        """Returns the items of each series that are wanted, announced and not yet requested.

        The result is cached. Code that requests an item removes it from the result, and a delivery
        leaves the result valid. After any other event, call `changed`.
        """
        if self._open is None:
            self._open = {
                series: self._unasked(
                    series, want.bits & self.announced(series), self.sources.values()
                )
                for series, want in self.wants.items()
            }
        return self._open

    def changed(self) -> None:
        self._open = None
        self.available.clear()

    def announced(self, series: Series) -> int:
        return union([source.announced[series] for source in self.sources.values()])

    def in_region(self) -> list[Source]:
        return [source for source in self.sources.values() if not source.kind.is_across_link]

    def unrequested(self, series: Series, of: Iterable[Source] | None = None) -> int:
        """Returns the wanted items that have not been requested from the sources `of`, by default
        all. An overdue source's items count as unrequested, so that another source is asked too."""
        bits = self.wants[series].bits if series in self.wants else 0
        return self._unasked(series, bits, self.sources.values() if of is None else of)

    def _unasked(self, series: Series, bits: int, sources: Iterable[Source]) -> int:
        for source in sources:
            if bits and source.state is not State.OVERDUE:
                bits = without(bits, source.asked_for(series))
        return bits


def union(bitmaps: list[int]) -> int:
    return reduce(or_, filter(None, bitmaps), 0)
