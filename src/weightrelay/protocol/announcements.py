"""What nodes say to each other about pieces.

A node that wants pieces subscribes to a few others, which are its sources. A source announces what
it holds, and the subscriber requests only that. Every request is answered at once, with the item or
with a refusal, and nobody fetches on a subscriber's behalf. So a source that is silent has failed.

An *item* is a manifest or a piece. A *series* is the items of one attempt to publish: either its
own pieces, or its *compacted* ones, which hold the whole version with no base. A compacted piece
is also called a snapshot piece. Between workers those are copied in bulk: see `donors.py`.

Sets of items are bitmaps, one for each series, and are held as Python integers. At 1 TB one is
16 kB long. `&`, `|` and `^` then take a microsecond, but `~`, `>>` and whatever has a negative
operand take ten, so what is done for each piece avoids those.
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
ALL_PIECES = ~1  # and not the manifest

MAX_BYTES_PER_S = 1 << 48  # of a link
MAX_OUTLINE_BYTES = 768 << 10
_SET_BYTE = re.compile(rb"\0*+[^\0]")  # A run of zeros is skipped far faster than it is searched.

Bitmap = Annotated[bytes, msgspec.Meta(max_length=MAX_PIECES // 8 + 1)]
Position = Annotated[int, msgspec.Meta(ge=0, le=MAX_PIECES)]


class Series(NamedTuple):
    """One attempt's manifest and the trainer's pieces, or else its snapshot pieces.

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


@lru_cache(maxsize=64)  # One piece's arrival asks a dozen times.
def locate(item: Item) -> tuple[Series, int]:
    """An item's series, and its position there."""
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
    rest, end = bits, 0  # `rest` begins at `end`, and has the first bit that is one too many.
    while width := rest.bit_length() // 2:
        if (low_count := (low := rest & (1 << width) - 1).bit_count()) > count:
            rest = low
        else:
            rest, end, count = rest >> width, end + width, count - low_count
    return bits & (1 << end) - 1


def without(bits: int, others: int) -> int:
    return bits ^ bits & others if others else bits


def positions(bits: int) -> Iterator[int]:
    """A byte at a time, since each operation on the whole integer would copy it."""
    first = lowest(bits) if bits else 0
    for match in _SET_BYTE.finditer(pack(bits >> first)):
        byte, start = match[0][-1], first + 8 * (match.end() - 1)
        while byte:
            yield start + lowest(byte)
            byte &= byte - 1


def bitmap_of(indexes: Collection[int]) -> int:
    """Of these pieces. Setting each bit in the integer itself would copy it each time."""
    bitmap = bytearray(max(indexes, default=0) // 8 + 1)
    for index in indexes:
        bitmap[index // 8] |= 1 << index % 8
    return unpack(bytes(bitmap)) << 1


def locate_all(items: Sequence[Item]) -> tuple[Series, int]:
    """Returns the series of these items, which must all have the same, and their bitmap."""
    places = [item.index + 1 if isinstance(item, PieceName) else 0 for item in items]
    first = min(places)  # Only the last shift then makes a long integer.
    return locate(items[0])[0], reduce(or_, (1 << place - first for place in places)) << first


def pack(bits: int) -> bytes:
    return bits.to_bytes((bits.bit_length() + 7) // 8, "little")


def unpack(bitmap: bytes) -> int:
    return int.from_bytes(bitmap, "little")


class ItemSet:
    """A set of items, kept as bitmaps. Its listeners are told of each series that changes."""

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
    """A subscriber's heartbeat. The source sends it back."""


class Leaving(_Message, frozen=True, tag=11):
    """A connection over the link is to be made again, with a new certificate. A relay may ask for
    this. A store says it between two replies and then sends no more, so nothing is on its way when
    the relay hangs up."""


# From a subscriber to a source.


class Hello(_Message, frozen=True, tag=1):
    """A subscriber says where it listens. A relay answers a worker with peers, and a peer
    subscribes back. A store learns whose notes a relay is to be given."""

    address: Address
    part_tag: int = 0  # the same for workers that hold the same part of the model: 0 for all of it
    stages: int = 1  # of its replica, or 0 if that is split by patterns
    # The rest is for a worker that accepts no inbound connection: see `reach.py`.
    is_unreachable: bool = False
    is_alone: bool = False  # It has no peer at all.
    most_guests: int = 0  # A peer is to accept it only if that has fewer such subscribers.


class Request(_Message, frozen=True, tag=2):
    series: Series
    position: Position


class StandingRequest(_Message, frozen=True, tag=9):
    """A relay asks a store to send these items of a pending version as each arrives there.

    That saves the round trip over the link that an announcement and a request would take.
    """

    series: Series
    items: Bitmap


class Due(_Message, frozen=True, tag=10):
    """These items of a standing request have been announced by some store, so they are now owed
    like any that were requested. The store refuses those that it has neither sent nor holds."""

    series: Series
    items: Bitmap


class Stalled(_Message, frozen=True, tag=3):
    """The subscriber needs these items, and nobody is bringing them.

    The source repeats its announcement, since the subscriber has struck out whatever was refused,
    and the cause may have passed. A relay may also decide to show a worker more.
    """

    series: Series
    needed: Bitmap
    needs_later: bool = False  # the later versions too, which no peer of this worker seems to hold
    is_bootstrapping: bool = False
    only_if_held: bool = False  # It has another way, so nothing is to cross the link for this.
    # Items do arrive, but it is mostly idle, and no peer has these. That counts only for a rescue.
    is_dripping: bool = False
    # With that, for a delta: these are all that it lacks, and they come too slowly for the 30 s.
    is_late: bool = False
    is_the_rest: bool = False  # of a keyframe, nearly all of which the worker has found on its host
    is_repeated: bool = False  # An urgent report of a second or two ago has brought nothing.
    is_ahead: bool = False  # It is no stall: these are the next pieces that a `Lacking` asked for.


class Waiting(_Message, frozen=True, tag=20):
    """A worker tells its relays that it awaits items which none of its peers has.

    It says so each second, also while other items arrive, so no relay can keep it quiet by sending
    one now and then. Unlike `Stalled` it asks for no help: it only shows that the series is needed.
    """

    series: Series
    is_late: bool  # It has been saying so for as long as a stall takes.
    has_nothing: bool = False  # It needs this whole keyframe, and nobody offers it any weights.


class Pace(_Message, frozen=True, tag=40):
    """A relay tells a store how fast it may send on this connection. See `pacing.py`."""

    bytes_per_s: Annotated[int, msgspec.Meta(ge=1, le=1 << 62)] | None  # None lifts the cap.


class WarmUp(_Message, frozen=True, tag=45):
    """A relay lets a store send `Padding` on this new connection. See `transfer/throttle.py`."""


class Fitness(_Message, frozen=True, tag=44):
    """A relay tells another of its region whether its NIC is too slow for a share of the link.

    It says so as a subscriber. As a source it could only queue the news behind the very pieces that
    it is slow to send. See `yielding.py`.
    """

    relay: Address
    is_slow: bool
    uses_link: bool  # If not, the others may have its part of the region's limit.


# From a source to a subscriber.


class Announcement(_Message, frozen=True, tag=4):
    """It replaces the last one for the series, so an item that has been evicted just drops out."""

    series: Series
    held: Bitmap
    crossing: Bitmap = b""  # Between relays: what the sender has requested over the link.


class Block(_Message, frozen=True, tag=5):
    """Part of the reply to a request. The blocks of two replies are never interleaved.

    A piece is usually one block. Several such blocks of one series in one frame are a *pack*, which
    the subscriber checks and accounts for together.
    """

    series: Series
    position: Position
    data: memoryview
    is_last: bool


class Refusal(_Message, frozen=True, tag=6):
    """The other reply to a request. It may follow some blocks, if the item turns out damaged."""

    series: Series
    position: Position


class PeerList(_Message, frozen=True, tag=7):
    addresses: Annotated[list[Address], msgspec.Meta(max_length=16)]
    # These count the workers of the part that accept inbound connections, and those that don't.
    reachable: Annotated[int, msgspec.Meta(ge=0)] = 0
    unreachable: Annotated[int, msgspec.Meta(ge=0)] = 0


class Lacking(_Message, frozen=True, tag=30):
    """A relay holds none of what a worker asked for `only_if_held`, so it needn't wait for that.

    With `ahead_bytes`, the series is a keyframe that the relay has no room to keep. The worker is
    then to say which pieces it needs next, up to that many bytes ahead.
    """

    series: Series
    ahead_bytes: Annotated[int, msgspec.Meta(ge=0, le=1 << 40)] = 0


class PendingVersion(_Message, frozen=True, tag=8):
    """The trainer has begun this attempt, so its pieces are worth fetching before the commit.

    This is a hint, and nobody signs it. The most that a false one can do is have a worker fill its
    standby buffer with bits that no manifest will match.
    """

    attempt: Attempt
    base: Attempt | None  # only if it is a delta, and has the same layout as its base
    ranges: Annotated[int, msgspec.Meta(ge=0, le=MAX_PIECES // PIECES_PER_RANGE)] = 0  # of a delta
    # Only of a cluster's first version: see `outline.py`.
    outline: Annotated[bytes, msgspec.Meta(max_length=MAX_OUTLINE_BYTES)] = b""
    # The message is sent again with this once all is coded: see `transfer/assembler.py`.
    seal: Annotated[bytes, msgspec.Meta(max_length=MAX_SEAL_BYTES)] = b""


class Intake(_Message, frozen=True, tag=41):
    """A busy relay tells the others of its region what it has received over the link in all."""

    received_bytes: Annotated[int, msgspec.Meta(ge=0, le=1 << 62)]
    capacity_bytes_per_s: Annotated[int, msgspec.Meta(ge=0, le=MAX_BYTES_PER_S)]  # see `pacing.py`


class Congested(_Message, frozen=True, tag=42):
    """A store has had to send much again. A relay passes this on to the others of its region."""


class Padding(_Message, frozen=True, tag=46):
    """Bytes that a store sends only to open TCP's window. The relay drops them."""

    data: memoryview


class WindowFull(_Message, frozen=True, tag=43):
    """A store has mostly been waiting for room in the relay's socket buffers."""


# Both ways.

NOTE_SERIES = 5


class Note(_Message, frozen=True, tag=21):
    """What a relay would announce to another of its region that it can't hear. It sends this to
    the stores, and they pass it on. So relays that are only cut off from each other can tell."""

    relay: Address
    # Of its newest series. None if they are as before, and it is just a heartbeat.
    announcements: Annotated[list[Announcement], msgspec.Meta(max_length=NOTE_SERIES)] | None
    is_fresh: bool = True  # If not, a store has kept it for a relay that has only now subscribed.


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
