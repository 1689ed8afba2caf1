"""This module copies spans of the model from peers (*donors*), on several connections to each.

One connection carries about 13 Gbit/s at most, since only one thread at a time decrypts it. So
further connections are opened to a donor as it proves fast. `protocol/donors.py` chooses the donors
and keeps their deadlines, and `donations.py` is the sending side.

A donor's buffer may be patched or corrupted while it is read. So nothing that arrives is trusted
until the caller has stored it and compared its hashes with a manifest's.
"""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from itertools import chain
from typing import NamedTuple, NoReturn

import numpy as np

from weightrelay.codec.piece import (
    MAX_PIECE_BYTES,
    Attempt,
    Item,
    Piece,
    PieceName,
    decode_piece,
    encode_piece,
)
from weightrelay.codec.tables import Places, encode_rows
from weightrelay.errors import Corrupt, WeightRelayError
from weightrelay.net.channel import Channel
from weightrelay.net.client import Client
from weightrelay.protocol.announcements import ItemSet, Refusal, Series, locate
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.donors import SIZE_TYPE, Coding, Copy, CopyReplies, CopyRequest, Donors
from weightrelay.protocol.timing import TIMING
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import cancel, gather_or_cancel, mark_seen
from weightrelay.runtime.waiting import Notifier
from weightrelay.storage.checks import prove_chunks
from weightrelay.weights.layout import Column
from weightrelay.weights.parts import Part, select

COPY_PATH = "/copy"
_MOST_CONNECTIONS = 4  # This is the limit for one donor.
_OWED_PER_CONNECTION = 2  # Another connection opens once each owes this many spans.
_MOST_LATE_SPANS = 8  # This many spans are kept even though nobody awaits them.

# A `Store` writes a copy and hashes it. It raises Corrupt if the copy is not the requested span.
Store = Callable[[Copy], Awaitable[None]]


def inputs_of(
    copy: Copy, span: range, chunks: Column, sizes_bytes: Column
) -> tuple[list[Places], Places | None]:
    """Returns the codings and the base from which `decode_rows` makes these chunks of a span.

    `sizes_bytes` has the size of each of those chunks. A copy of the wrong size raises Corrupt.
    """
    if not copy.sizes and len(copy.data) == sizes_bytes.sum():
        return [], Places.end_to_end(copy.data, sizes_bytes)
    if len(copy.sizes) == len(span) * np.dtype(SIZE_TYPE).itemsize:
        coded_bytes = np.frombuffer(copy.sizes, SIZE_TYPE).astype(np.int64)
        if (ends := coded_bytes.cumsum())[-1] == len(copy.data):
            own = chunks - span.start
            return [Places([copy.data], (ends - coded_bytes)[own], coded_bytes[own])], None
    raise Corrupt("a span has the wrong size")


def piece_of(copy: Copy, step: Step, index: int, part: Part) -> tuple[bytes, Piece]:
    """Checks a copy and makes a keyframe's piece of it, for a build that can't store it in place.

    That is needed where the keyframe has another layout than the version that is built from it.
    """
    layout, span = step.manifest.layout, step.manifest.spans[index]
    own = np.fromiter(chain(*select(part, layout).clip(span)), np.int64)
    _, raw = inputs_of(copy, span, own, layout.chunk_sizes_bytes[own])
    body, sizes_bytes = copy.data, np.frombuffer(copy.sizes, SIZE_TYPE)
    if raw:
        sizes_bytes = np.zeros(len(span), SIZE_TYPE)
        coded, sizes_bytes[own - span.start] = encode_rows(raw, None, layout.chunk_dtypes[own])
        body = memoryview(coded)
    data = encode_piece(step.piece(index), span.start, [body], sizes_bytes=sizes_bytes)
    prove_chunks(step.manifest, piece := decode_piece(data), own)
    return data, piece


class _Arrival(NamedTuple):
    donor: str
    copy: Copy
    at_s: float


class _Want(NamedTuple):
    or_later: Attempt | None
    news: Notifier


@dataclass(eq=False)
class _Connection:
    used_at_s: float
    channel: Channel | None = None  # This is set once the connection is open.
    task: asyncio.Task[None] | None = None
    owed: set[Item] = field(default_factory=set)
    outbox: list[CopyRequest] = field(default_factory=list)
    has_work: Notifier = field(default_factory=Notifier)
    counted_bytes: int = 0

    def request(self, request: CopyRequest) -> None:
        self.owed.add(request.series.item_at(request.position))
        self.outbox.append(request)
        self.has_work.announce()


class Copier:
    def __init__(
        self, client: Client, donors: Donors, clock_s: Callable[[], float], changes: Notifier
    ) -> None:
        """Makes a copier. `changes` must fire whenever a peer offers something, and at every
        tick."""
        self._client, self._donors, self._clock_s, self._changes = client, donors, clock_s, changes
        self._wants: dict[Item, _Want] = {}
        self._wanted = ItemSet()  # These wanted items have yet to arrive.
        self._wanted.listeners.append(self._update_want)
        # A reply is kept briefly if nobody awaits it, or a slow donor's work would all be wasted.
        self._arrivals: dict[Item, _Arrival] = {}
        self._connections: dict[str, list[_Connection]] = {}
        self._full: set[str] = set()  # These donors have declined a further connection.
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_dispatch_due, self._ticked_at_s = False, clock_s()
        self.coding = Coding()  # The caller reports each stored span to this object.
        self.on_copied: Callable[[str, PieceName, int], None] = lambda *_: None
        donors.on_dropped = self._close_all_to

    def offers(self, name: Item) -> bool:
        return name in self._arrivals or self._donors.is_available(name)

    def has_arrived(self, name: Item) -> bool:
        return name in self._arrivals

    async def copy(self, name: PieceName, store: Store, or_later: Attempt | None = None) -> bool:
        """Fetches a span until `store` accepts it, or returns False once no donor offers it."""
        while name in self._wants:
            await self._changes.next()
        self._wants[name] = want = _Want(or_later, Notifier())
        try:
            while self.offers(name):
                if arrival := self._arrivals.pop(name, None):
                    if await self._store(name, arrival, store):
                        return True
                else:
                    self._wanted.add(name)
                    await want.news.next()
            return False
        finally:
            del self._wants[name]
            self._wanted.discard(name)

    async def follow_changes(self) -> None:
        await self._changes.next()
        if (now_s := self._clock_s()) - self._ticked_at_s >= TIMING.tick_s:
            self._ticked_at_s = now_s
            self._tick(now_s)
        if self._wants:
            self._reconsider()

    async def close(self) -> None:
        await cancel(self._tasks)

    async def _store(self, name: PieceName, arrival: _Arrival, store: Store) -> bool:
        try:
            await store(arrival.copy)
        except Corrupt as error:
            logger.warning("%s sent a wrong copy of %s: %s", arrival.donor, name, error)
            self._donors.checked(arrival.donor, name, self._clock_s(), is_right=False)
            return False
        self._donors.checked(arrival.donor, name, self._clock_s(), is_right=True)
        self.on_copied(arrival.donor, name, len(arrival.copy.data))
        return True

    # These methods send requests.

    def _update_want(self, series: Series) -> None:
        self._donors.want(series, self._wanted[series], self._clock_s(), is_awaited=False)
        self._dispatch_soon()

    def _reconsider(self) -> None:
        self._dispatch_soon()
        for name, want in self._wants.items():
            if not self.offers(name):
                want.news.announce()

    def _dispatch_soon(self) -> None:
        if not self._is_dispatch_due:
            self._is_dispatch_due = True
            asyncio.get_running_loop().call_soon(self._dispatch)

    def _dispatch(self) -> None:
        self._is_dispatch_due = False
        for donor, name in self._donors.requests(self._clock_s()):
            request = CopyRequest(*locate(name), self._wants[name].or_later, self.coding.is_raw)
            self._connection_to(donor).request(request)

    def _connection_to(self, donor: str) -> _Connection:
        connections = self._connections.setdefault(donor, [])
        idlest = min(connections, key=lambda it: len(it.owed), default=None)
        has_enough = len(connections) >= _MOST_CONNECTIONS or donor in self._full
        if idlest and (has_enough or len(idlest.owed) < _OWED_PER_CONNECTION):
            return idlest
        connections.append(connection := _Connection(self._clock_s()))
        connection.task = task = asyncio.create_task(self._use(donor, connection))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(mark_seen)
        return connection

    def _tick(self, now_s: float) -> None:
        for donor, connections in list(self._connections.items()):
            for connection in connections:
                self._count_bytes(donor, connection)
            if all(not it.owed and it.used_at_s < now_s - TIMING.stall_s for it in connections):
                self._close_all_to(donor)
        for donor in self._donors.tick(now_s).to_disconnect:
            self._give_up(donor, "it has not sent what it announced")
        self._donors.readmit(now_s)
        for age_rank, (name, arrival) in enumerate(reversed(list(self._arrivals.items()))):
            is_old = age_rank >= _MOST_LATE_SPANS or arrival.at_s < now_s - TIMING.disconnect_s
            if is_old and name not in self._wants:
                del self._arrivals[name]
        if not (self._connections or self._wants):
            self._donors.forget_pace()
            self.coding = Coding()

    # These methods manage connections.

    async def _use(self, donor: str, connection: _Connection) -> None:
        opening = self._client.connect(
            donor, COPY_PATH, TIMING.heartbeat_s, data_bytes=MAX_PIECE_BYTES
        )
        try:
            async with opening as channel:
                connection.channel, connection.counted_bytes = channel, channel.arrived_bytes()
                await gather_or_cancel(
                    _speak(connection, channel), self._listen(donor, connection, channel)
                )
        except WeightRelayError as error:
            if connection in (connections := self._connections.get(donor, [])):
                connections.remove(connection)
                self._make_up_for(donor, connection, str(error))

    def _make_up_for(self, donor: str, lost: _Connection, reason: str) -> None:
        if not lost.channel and any(it.channel for it in self._connections[donor]):
            self._full.add(donor)
            for request in lost.outbox:
                self._connection_to(donor).request(request)
        elif lost.owed:
            self._give_up(donor, reason)

    def _give_up(self, donor: str, reason: str) -> None:
        logger.debug("not copying from %s for now: %s", donor, reason)
        self._donors.failed(donor, self._clock_s())
        self._reconsider()

    def _close_all_to(self, donor: str) -> None:
        self._full.discard(donor)
        for connection in self._connections.pop(donor, []):
            connection.owed.clear()  # It must accept no reply before its task has ended.
            if connection.task:
                connection.task.cancel()

    async def _listen(self, donor: str, connection: _Connection, channel: Channel) -> NoReturn:
        while True:
            replies: list[Copy | Refusal] = await channel.receive(CopyReplies)
            if not replies:
                raise Corrupt("it has sent an empty message")
            while replies:  # Popping leaves no variable that keeps a span's memory during the wait.
                self._take_reply(donor, connection, replies.pop(0))

    def _take_reply(self, donor: str, connection: _Connection, reply: Copy | Refusal) -> None:
        if (name := reply.series.item_at(reply.position)) not in connection.owed:
            raise Corrupt(f"it has sent {name}, which was not requested")
        self._count_bytes(donor, connection)
        connection.owed.remove(name)
        connection.used_at_s = now_s = self._clock_s()
        if isinstance(reply, Refusal):
            self._donors.refused(donor, name, now_s)
            self._reconsider()
            return
        self._donors.delivered(donor, name, len(reply.data), now_s)
        self._arrivals[name] = _Arrival(donor, reply, now_s)
        self._wanted.discard(name)
        self._dispatch_soon()
        if want := self._wants.get(name):
            want.news.announce()

    def _count_bytes(self, donor: str, connection: _Connection) -> None:
        if connection.channel and connection.owed:
            new_bytes = max(0, connection.channel.arrived_bytes() - connection.counted_bytes)
            connection.counted_bytes += new_bytes
            self._donors.received(donor, new_bytes, self._clock_s())


async def _speak(connection: _Connection, channel: Channel) -> NoReturn:
    while True:
        await connection.has_work.until(lambda: connection.outbox)
        requests, connection.outbox = connection.outbox, []
        await channel.send(requests)
