"""This module defines the messages with which nodes announce, request and send pieces.

A node that wants pieces subscribes to a few other nodes, which are its *sources*. A source
announces what it holds, and the subscriber requests only what was announced. A source answers every
request at once, with the item or with a refusal, and never fetches on a subscriber's behalf. So a
source that stays silent has failed.

An *item* is a manifest or a piece. A *series* is a set of items of one attempt to publish: either
the manifest and the trainer's pieces, or the *compacted* pieces, which hold the whole version with
no base. A compacted piece is also called a snapshot piece. Workers copy snapshot pieces from each
other in bulk: see `donors.py`.

Sets of items are bitmaps, one for each series, held as Python integers. At 1 TB a bitmap is 16 kB
long. `&`, `|` and `^` then take a microsecond, but `~`, `>>` and any operation with a negative
operand take ten, so code that runs for each piece avoids the slow operations.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from functools import lru_cache, reduce
from operator import or_
from typing import Annotated, NamedTuple

import msgspec

from weightrelay.codec.piece import Attempt, Item, PieceName
from weightrelay.codec.placement import MAX_PIECES, PIECES_PER_RANGE
from weightrelay.protocol.address import Address
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import MAX_SEAL_BYTES

ALL = -1  # the bitmap that has every bit set, however many pieces there turn out to be
ALL_PIECES = ~1  # every piece, without the manifest

MAX_BYTES_PER_S = 1 << 48  # the highest rate that a link can be said to have
MAX_OUTLINE_BYTES = 768 << 10
_SET_BYTE = re.compile(rb"\0*+[^\0]")  # A run of zeros is skipped far faster than it is searched.

Bitmap = Annotated[bytes, msgspec.Meta(max_length=MAX_PIECES // 8 + 1)]
Position = Annotated[int, msgspec.Meta(ge=0, le=MAX_PIECES)]


class Series(NamedTuple):
    """A series is one attempt's manifest and trainer's pieces, or else its snapshot pieces.

    The manifest has position 0 in a bitmap, and piece `i` has position `i + 1`.
    """

    attempt: Attempt
    compacted: bool = False

    @property
    def version(self) -> int:
        return self.attempt.version

    def item_at(self, position: int) -> Item:
        return PieceName(self.attempt, position - 1, self.compacted) if position else self.attempt

    def items(self, bits: int) -> Iterator[Item]:
        return map(self.item_at, positions(bits))


@lru_cache(maxsize=64)  # Handling one piece's arrival calls this a dozen times.
def locate(item: Item) -> tuple[Series, int]:
    """Returns an item's series, and the item's position in that series' bitmaps."""
    if isinstance(item, Attempt):
        return Series(item), 0
    return Series(item.attempt, item.compacted), item.index + 1


def lowest(bits: int) -> int:
    return (bits ^ bits - 1).bit_length() - 1


def lowest_bits(bits: int, count: int) -> int:
    """Returns the lowest `count` set bits of a bitmap, or all that it has."""
    if count == 1 or not bits:
        return bits and 1 << lowest(bits)
    if bits < 0:
        bits &= (1 << bits.bit_length() + count) - 1
    if bits.bit_count() <= count:
        return bits
    # This is a binary search for the first set bit beyond `count`. `rest` is the part of the bitmap
    # that contains that bit, and begins at position `end`.
    rest, end = bits, 0
    while width := rest.bit_length() // 2:
        if (low_count := (low := rest & (1 << width) - 1).bit_count()) > count:
            rest = low
        else:
            rest, end, count = rest >> width, end + width, count - low_count
    return bits & (1 << end) - 1


def without(bits: int, others: int) -> int:
    return bits ^ bits & others if others else bits


def positions(bits: int) -> Iterator[int]:
    """Yields the positions of the set bits, lowest first. It scans bytes, because each operation on
    the whole integer would copy the integer."""
    first = lowest(bits) if bits else 0
    for match in _SET_BYTE.finditer(pack(bits >> first)):
        byte, start = match[0][-1], first + 8 * (match.end() - 1)
        while byte:
            yield start + lowest(byte)
            byte &= byte - 1


def bitmap_of(indexes: Collection[int]) -> int:
    """Returns the bitmap of the pieces with these indexes. It fills a bytearray, because setting
    each bit in an integer would copy the integer each time."""
    bitmap = bytearray(max(indexes, default=0) // 8 + 1)
    for index in indexes:
        bitmap[index // 8] |= 1 << index % 8
    return unpack(bytes(bitmap)) << 1


def locate_all(items: Sequence[Item]) -> tuple[Series, int]:
    """Returns the series and the bitmap of these items, which must all be of one series."""
    places = [item.index + 1 if isinstance(item, PieceName) else 0 for item in items]
    first = min(places)  # With this offset, only the last shift makes a long integer.
    return locate(items[0])[0], reduce(or_, (1 << place - first for place in places)) << first


def pack(bits: int) -> bytes:
    return bits.to_bytes((bits.bit_length() + 7) // 8, "little")


def unpack(bitmap: bytes) -> int:
    return int.from_bytes(bitmap, "little")


class ItemSet:
    """Holds a set of items as bitmaps, and calls its listeners with each series that changes."""

    def __init__(self, items: Iterable[Item] = ()) -> None:
        self._bits: dict[Series, int] = {}
        self.listeners: list[Callable[[Series], None]] = []
        places = defaultdict[Series, list[int]](list)
        for series, position in map(locate, items):
            places[series].append(position)
        for series, found in places.items():
            self._bits[series] = bitmap_of(found) >> 1

    def __getitem__(self, series: Series) -> int:
        return self._bits.get(series, 0)

    def __setitem__(self, series: Series, bits: int) -> None:
        if bits != self[series]:
            self._change(series, bits)

    def _change(self, series: Series, bits: int) -> None:
        if bits:
            self._bits[series] = bits
        else:
            del self._bits[series]
        for listener in self.listeners:
            listener(series)

    def __contains__(self, item: Item) -> bool:
        series, position = locate(item)
        return bool(self._bits.get(series, 0) & 1 << position)

    @property
    def series(self) -> list[Series]:
        return list(self._bits)

    def discard_bits(self, series: Series, bits: int) -> None:
        if held := self[series]:
            self[series] = without(held, bits)

    def add(self, item: Item) -> None:
        series, position = locate(item)
        if not (bits := self._bits.get(series, 0)) & (bit := 1 << position):
            self._change(series, bits | bit)

    def discard(self, item: Item) -> None:
        series, position = locate(item)
        if (bits := self._bits.get(series, 0)) and bits & (bit := 1 << position):
            self._change(series, bits ^ bit)


class _Message(msgspec.Struct, frozen=True, array_like=True):
    pass


class Ping(_Message, frozen=True, tag=0):
    """A subscriber sends this heartbeat, and the source echoes it."""


class Leaving(_Message, frozen=True, tag=11):
    """This message ends a connection over the link, so that it reopens with a new certificate.

    A relay may send it to ask for that. A store sends it between two replies and then sends nothing
    more, so no data is in flight when the relay closes the connection.
    """


# A subscriber sends the following messages to a source.


class Hello(_Message, frozen=True, tag=1):
    """A subscriber introduces itself with the address at which it listens.

    A relay answers a worker with a list of peers, and a peer subscribes back. A store uses the
    address to decide which other relays' notes to forward to this relay.
    """

    address: Address
    # This is equal for workers that hold the same part of the model, and 0 for the whole model.
    part_tag: int = 0
    stages: int = 1  # the number of stages in its replica, or 0 if that is split by patterns
    # The remaining fields are for a worker that accepts no inbound connection: see `reach.py`.
    is_unreachable: bool = False
    is_alone: bool = False  # The worker has no peer at all.
    # A peer accepts the worker only if it has fewer unreachable subscribers than this.
    most_guests: int = 0


class Request(_Message, frozen=True, tag=2):
    series: Series
    position: Position


class StandingRequest(_Message, frozen=True, tag=9):
    """A relay asks a store to push these items of a pending version as soon as each arrives.

    Pushing saves the round trip over the link that an announcement and a request would take.
    """

    series: Series
    items: Bitmap


class Due(_Message, frozen=True, tag=10):
    """A relay says that some store has announced these items of a standing request.

    The items are now owed, with a deadline, like any requested item. The store refuses each item
    that it has not sent and does not hold.
    """

    series: Series
    items: Bitmap


class Stalled(_Message, frozen=True, tag=3):
    """A subscriber reports that it needs these items, and that no source is sending them.

    The source repeats its announcement, because the subscriber has forgotten any item that was
    refused, and the cause of the refusal may have passed. A relay may also decide to announce more
    items to the worker.
    """

    series: Series
    needed: Bitmap
    # The worker needs the later versions too, and none of its peers seems to hold them.
    needs_later: bool = False
    is_bootstrapping: bool = False
    # The worker has an alternative, so the relay must not download these items over the link.
    only_if_held: bool = False
    # Items arrive, but the worker is mostly idle, and no peer has the needed items. Such a report
    # counts only towards `Tracker.rescue`.
    is_dripping: bool = False
    # This is set together with `is_dripping` if a delta is arriving too slowly for the 30 s
    # deadline. `needed` then lists every item that the worker lacks.
    is_late: bool = False
    # The worker has found nearly all of this keyframe on its own host, and needs only the rest.
    is_the_rest: bool = False
    # The worker sent an urgent report a second or two ago, and has received nothing since.
    is_repeated: bool = False
    # This is not a stall: the worker lists the pieces that it needs next, as a `Lacking` asked.
    is_ahead: bool = False


class Waiting(_Message, frozen=True, tag=20):
    """A worker tells its relays that it is waiting for items which none of its peers has.

    The worker sends this every second, even while other items arrive, so a relay can't suppress it
    by sending an item now and then. Unlike `Stalled`, it asks for no help, and only shows that the
    series is needed.
    """

    series: Series
    is_late: bool  # The worker has been waiting for as long as the stall timeout.
    # The worker needs this whole keyframe, and no source offers it any weights.
    has_nothing: bool = False


class Pace(_Message, frozen=True, tag=40):
    """A relay sets a store's rate limit on this connection. See `pacing.py`."""

    bytes_per_s: Annotated[int, msgspec.Meta(ge=1, le=1 << 62)] | None  # None lifts the limit.


class WarmUp(_Message, frozen=True, tag=45):
    """A relay lets a store send `Padding` on this new connection. See `transfer/throttle.py`."""


class Fitness(_Message, frozen=True, tag=44):
    """A relay tells the other relays of its region whether its NIC is too slow to share the link.

    The relay sends this as a subscriber. If it sent it as a source, the message would queue behind
    the very pieces that the relay is slow to send. See `yielding.py`.
    """

    relay: Address
    is_slow: bool
    # If False, the other relays may use this relay's share of the region's rate limit.
    uses_link: bool


# A source sends the following messages to a subscriber.


class Announcement(_Message, frozen=True, tag=4):
    """A source lists the items of a series that it holds. Each announcement replaces the previous
    one for the series, so an evicted item needs no message of its own."""

    series: Series
    held: Bitmap
    crossing: Bitmap = b""  # A relay tells other relays which items it has requested over the link.


class Block(_Message, frozen=True, tag=5):
    """A block is part of the reply to a request. The blocks of two replies never interleave.

    A piece is usually one block. Several such blocks of one series in one frame form a *pack*,
    which the subscriber checks and accounts for as a unit.
    """

    series: Series
    position: Position
    data: memoryview
    is_last: bool


class Refusal(_Message, frozen=True, tag=6):
    """A source refuses a request. A refusal may follow some blocks, if the item proves corrupt."""

    series: Series
    position: Position


class PeerList(_Message, frozen=True, tag=7):
    addresses: Annotated[list[Address], msgspec.Meta(max_length=16)]
    # These count the workers with the same part that do and don't accept inbound connections.
    reachable: Annotated[int, msgspec.Meta(ge=0)] = 0
    unreachable: Annotated[int, msgspec.Meta(ge=0)] = 0


class Lacking(_Message, frozen=True, tag=30):
    """A relay says that it holds none of the items that a worker asked for with `only_if_held`.

    The worker can then stop waiting for them. If `ahead_bytes` is set, the series is a keyframe
    that the relay has no room to keep. The worker must then say which pieces it needs next, up to
    that many bytes ahead.
    """

    series: Series
    ahead_bytes: Annotated[int, msgspec.Meta(ge=0, le=1 << 40)] = 0


class PendingVersion(_Message, frozen=True, tag=8):
    """A source says that the trainer has begun this attempt, whose pieces are worth prefetching.

    The message is an unsigned hint. At worst, a false hint makes a worker fill its standby buffer
    with bits that no manifest will match.
    """

    attempt: Attempt
    base: Attempt | None  # This is set only for a delta that has the same layout as its base.
    # the delta's count
    ranges: Annotated[int, msgspec.Meta(ge=0, le=MAX_PIECES // PIECES_PER_RANGE)] = 0
    # Only a cluster's first version has an outline: see `outline.py`.
    outline: Annotated[bytes, msgspec.Meta(max_length=MAX_OUTLINE_BYTES)] = b""
    # Once all pieces are coded, the message is sent again with the seal: see
    # `transfer/assembler.py`.
    seal: Annotated[bytes, msgspec.Meta(max_length=MAX_SEAL_BYTES)] = b""


class Intake(_Message, frozen=True, tag=41):
    """A busy relay tells the region's other relays the total that it has received over the link."""

    received_bytes: Annotated[int, msgspec.Meta(ge=0, le=1 << 62)]
    capacity_bytes_per_s: Annotated[int, msgspec.Meta(ge=0, le=MAX_BYTES_PER_S)]  # see `pacing.py`


class Congested(_Message, frozen=True, tag=42):
    """A store reports many retransmissions. The relay forwards this to the other relays."""


class Padding(_Message, frozen=True, tag=46):
    """A store sends these bytes only to open TCP's congestion window. The relay drops them."""

    data: memoryview


class WindowFull(_Message, frozen=True, tag=43):
    """A store reports that it has mostly been limited by the relay's TCP receive window."""


# The following messages travel in both directions.

NOTE_SERIES = 5


class Note(_Message, frozen=True, tag=21):
    """A note carries a relay's announcements to another relay of its region, through the stores.

    A relay sends notes when it can't hear the other relay directly. So two relays can tell a
    partition between them from a crash.
    """

    relay: Address
    # These cover the relay's newest series. None means no change, so the note is only a heartbeat.
    announcements: Annotated[list[Announcement], msgspec.Meta(max_length=NOTE_SERIES)] | None
    # This is False if a store has kept the note for a relay that has only now subscribed.
    is_fresh: bool = True


FromRelay = StandingRequest | Due | Note | Pace | WarmUp | Fitness
FromSubscriber = Ping | Leaving | Hello | Request | Stalled | Waiting | FromRelay
Advice = PeerList | PendingVersion | Lacking
LinkNews = Intake | Congested | WindowFull
FromSource = Ping | Leaving | Announcement | Block | Refusal | Advice | Note | LinkNews | Padding

# A frame is a list of messages, and is decoded in one go. A message can be as short as two bytes.
MAX_FRAME_MESSAGES = 4096
SubscriberFrame = Annotated[list[FromSubscriber], msgspec.Meta(max_length=MAX_FRAME_MESSAGES)]
SourceFrame = Annotated[list[FromSource], msgspec.Meta(max_length=MAX_FRAME_MESSAGES)]


def may_commit(attempt: Attempt, state: LogState) -> bool:
    return attempt.version > state.version and attempt.fence >= state.fence
