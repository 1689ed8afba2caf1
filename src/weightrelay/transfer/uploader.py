"""This module is a node's upload side. It announces items to subscribers, and answers requests."""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Sequence
from functools import partial
from itertools import islice, takewhile

from weightrelay.codec.piece import Attempt, Item, PieceName, is_compacted
from weightrelay.errors import Corrupt, WeightRelayError
from weightrelay.net.channel import Channel, ChannelRoute
from weightrelay.protocol.announcements import (
    ALL,
    MAX_FRAME_MESSAGES,
    Announcement,
    Block,
    Fitness,
    FromSource,
    FromSubscriber,
    ItemSet,
    Leaving,
    Note,
    PendingVersion,
    Ping,
    Refusal,
    Request,
    Series,
    Stalled,
    SubscriberFrame,
    locate,
    pack,
)
from weightrelay.protocol.sources import MOST_OWED_IN_REGION
from weightrelay.protocol.timing import TIMING
from weightrelay.protocol.tracker import MAX_WORKERS
from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import gather_or_cancel
from weightrelay.runtime.waiting import Notifier, Turns
from weightrelay.transfer.packs import Allowance, OpenPack, between_servers
from weightrelay.transfer.tcp import Counts
from weightrelay.transfer.throttle import Throttle

# A `Read` yields an item's blocks, each with a flag that marks the last. It raises if the item is
# no longer held.
Read = Callable[[Item], AsyncGenerator[tuple[memoryview, bool], None]]
# A `ReadMore` returns the first few of these pieces whole, more cheaply than a `Read` of each. It
# stops at about the given number of bytes, or at the first piece that it can't read.
ReadMore = Callable[[Sequence[Item], int], Awaitable[list[memoryview]]]

# An announcement is a whole bitmap, of 49 kB at 1 TB. Batches are spaced to keep announcements to
# this rate, which costs a relay with hundreds of workers a tenth of its event loop's time.
_ANNOUNCED_BYTES_PER_S = 40e6
# A run of packs is limited because a store checks for congestion, and for a new certificate, only
# between runs.
_LONG_QUEUE, _MOST_PACKS_IN_A_ROW = 256, 4


class Subscriber:
    """This class holds what is waiting to be sent on one connection."""

    def __init__(self, host: str = "", turns: Turns | None = None) -> None:
        self.host = host  # The connection comes from this host.
        self.turns = turns or Turns()  # All connections from that host share these turns.
        self.announced: dict[Series, Announcement] = {}  # This holds the latest for each series.
        # A later message replaces an earlier message of the same kind, which bounds the outbox.
        self.outbox: dict[object, FromSource] = {}
        # These queues are in order of request.
        self.deltas, self.snapshots = deque[Item](), deque[Item]()
        self.has_work = asyncio.Event()
        self.has_news = asyncio.Event()  # This is set when the outbox gets a message.
        self.allowance = Allowance()
        self.counted_bytes = 0
        self.unacknowledged_bytes = 0  # This covers only blocks, as of the last count.
        self.has_pinged = self.is_leaving = self.is_sending = False
        self.standing = ItemSet()  # These items are to be sent as soon as they are held.
        self.at_last_look = self.at_last_verdict = Counts()  # See `LinkUploader._after_reply`.
        self.looked_at_s = -math.inf
        self.throttle: Throttle | None = None  # See `LinkUploader._throttle_of`.

    @property
    def owed(self) -> int:
        return len(self.deltas) + len(self.snapshots)

    def send(self, message: FromSource) -> None:
        topic: object = type(message)
        if isinstance(message, Announcement):
            topic = message.series
        elif isinstance(message, Note):
            topic = message.relay, message.announcements is None
        self.outbox[topic] = message
        self.has_news.set()
        self.has_work.set()

    def enqueue(self, items: Iterable[Item]) -> None:
        for item in items:
            # A manifest is published last, but jumps the queue since a keyframe can't be built
            # without it.
            if isinstance(item, Attempt):
                self.deltas.appendleft(item)
            else:
                (self.snapshots if is_compacted(item) else self.deltas).append(item)
            self.has_work.set()

    def take_standing(self, series: Series, bits: int) -> None:
        """Queues replies for those of these items that a standing request covers."""
        if bits := bits & self.standing[series]:
            self.standing[series] ^= bits
            self.enqueue(series.items(bits))

    def take_outbox(self) -> list[FromSource]:
        """Removes and returns as many messages as fit in a frame beside one reply."""
        topics = list(islice(self.outbox, MAX_FRAME_MESSAGES - 1))
        return [self.outbox.pop(topic) for topic in topics]


class Uploader:
    """This class announces every item to every subscriber. A subclass may show a subscriber
    less."""

    heartbeat_s = TIMING.heartbeat_s  # This is the longest interval between a subscriber's pings.
    most_owed = MOST_OWED_IN_REGION
    most_per_host = MAX_WORKERS

    def __init__(self, held: ItemSet, read: Read, crossing: ItemSet | None = None) -> None:
        self._held = held
        self.crossing = crossing or ItemSet()  # A relay has requested these items over the link.
        self._read = read
        self._subscribers: dict[Subscriber, Channel] = {}
        # These series have changed since the last batch of announcements.
        self._changed: dict[Series, None] = {}
        self._changes = Notifier()
        self._heard_at_s = -math.inf
        self._sent_bytes = 0
        self._pending_version: PendingVersion | None = None
        # While this callback raises, subscribers are rejected, and so treat this node as down.
        self.check_is_of_use: Callable[[], None] = lambda: None
        # This is called when a request arrives, which may be long before the item is read.
        self.on_request: Callable[[Item], None] = lambda _: None
        # Only a server that shows its subscribers everything may set this.
        self.read_more: ReadMore | None = None
        self.on_fitness: Callable[[Fitness], None] = lambda _: None
        held.listeners.append(self.announce)
        self.crossing.listeners.append(self.announce)

    def announce(self, series: Series) -> None:
        self._changed[series] = None
        self._changes.announce()

    def count_settled(self) -> int:
        """Counts the subscribers that have sent a heartbeat, and so know that this node is up."""
        return sum(subscriber.has_pinged for subscriber in self._subscribers)

    def hears_anyone(self) -> bool:
        """Returns whether any subscriber has sent a message recently. An open connection proves
        nothing, because it outlasts a partition by many seconds."""
        return now_s() - self._heard_at_s < self.heartbeat_s + TIMING.link_deadline_s

    def count_sent_bytes(self) -> int:
        """Returns the total of the bytes that subscribers have acknowledged."""
        for subscriber, connection in self._subscribers.items():
            new_bytes = max(0, connection.delivered_bytes() - subscriber.counted_bytes)
            subscriber.counted_bytes += new_bytes
            subscriber.unacknowledged_bytes = max(0, subscriber.unacknowledged_bytes - new_bytes)
            self._sent_bytes += new_bytes
        return self._sent_bytes

    def has_backlog(self) -> bool:
        """Returns whether sent blocks were unacknowledged at the last `count_sent_bytes`.

        One lagging subscriber among several doesn't count, since that subscriber may be the slow
        end.
        """
        behind = sum(bool(it.unacknowledged_bytes) for it in self._subscribers)
        return behind > (len(self._subscribers) > 1)

    def pass_on(self, pending: PendingVersion) -> None:
        self._pending_version = pending
        self.tell_all(pending)

    def tell_all(self, message: FromSource) -> None:
        for subscriber in self._subscribers:
            subscriber.send(message)

    async def send_announcements(self) -> None:
        """Sends one batch of announcements. The first batch after an idle period goes at once."""
        await self._changes.until(lambda: self._changed)
        size_bytes = sum(self._held[it].bit_length() for it in self._changed) // 8
        pause_s = size_bytes * len(self._subscribers) / _ANNOUNCED_BYTES_PER_S
        self._send_batch()
        await asyncio.sleep(min(max(pause_s, TIMING.announce_s), TIMING.link_announce_s))

    def route(self, path: str) -> ChannelRoute:
        return ChannelRoute(path, self.handle, check=self._check_may_subscribe)

    async def handle(self, connection: Channel) -> None:
        """Serves one subscriber until it leaves, falls silent or breaks the protocol."""
        neighbours = [other for other in self._subscribers if other.host == connection.host]
        if len(neighbours) >= self.most_per_host:
            return
        subscriber = Subscriber(connection.host, neighbours[0].turns if neighbours else None)
        self._subscribers[subscriber] = connection
        try:
            self._announce_all_to(subscriber)
            # Even an empty node must send something, so that the subscriber sees that it is up.
            subscriber.send(self._pending_version or Ping())
            with contextlib.suppress(WeightRelayError, TimeoutError):
                await gather_or_cancel(
                    self._listen(connection, subscriber),
                    self._answer(connection, subscriber),
                    _overtake(connection, subscriber),
                )
        finally:
            del self._subscribers[subscriber]
            self._on_leave(subscriber)

    # Subclasses override these hooks.

    def _check_may_subscribe(self) -> None:
        self.check_is_of_use()

    def _shown_to(self, subscriber: Subscriber, series: Series) -> int:
        return ALL

    def _is_new_to(self, subscriber: Subscriber, series: Series) -> bool:
        return True

    def _on_message(self, subscriber: Subscriber, message: FromSubscriber) -> None:
        pass

    def _on_leave(self, subscriber: Subscriber) -> None:
        pass

    def _is_leaving(self, connection: Channel, subscriber: Subscriber) -> bool:
        return False

    def _after_reply(self, connection: Channel, subscriber: Subscriber) -> None:
        pass

    def _pack_bytes(self, connection: Channel, subscriber: Subscriber) -> int:
        size_bytes = subscriber.allowance.size_bytes(connection.delivered_bytes, now_s())
        return between_servers(size_bytes) if self.read_more else size_bytes

    # These methods send announcements.

    def _send_batch(self) -> None:
        changed, self._changed = self._changed, {}
        for subscriber in self._subscribers:
            for series in changed:
                if self._is_new_to(subscriber, series):
                    self._announce_to(subscriber, series)

    def _announce_all_to(self, subscriber: Subscriber) -> None:
        for series in [*self._held.series, *self.crossing.series]:
            self._announce_to(subscriber, series)

    def _announce_to(self, subscriber: Subscriber, series: Series) -> None:
        held = self._held[series] & self._shown_to(subscriber, series)
        announcement = Announcement(series, pack(held), pack(self.crossing[series]))
        nothing = Announcement(series, b"")
        if announcement != subscriber.announced.pop(series, nothing):
            subscriber.send(announcement)
        if announcement != nothing:
            subscriber.announced[series] = announcement

    # These methods serve one connection.

    async def _listen(self, connection: Channel, subscriber: Subscriber) -> None:
        while True:
            await subscriber.turns.step()
            async with asyncio.timeout(self.heartbeat_s + TIMING.disconnect_s):
                batch: list[FromSubscriber] = await connection.receive(SubscriberFrame)
            self._heard_at_s = now_s()
            for message in batch:
                await subscriber.turns.step()
                if isinstance(message, Request):
                    self._check_may_owe(subscriber, 1)
                    subscriber.enqueue([item := message.series.item_at(message.position)])
                    self.on_request(item)
                elif isinstance(message, Ping):
                    self.check_is_of_use()
                    subscriber.has_pinged = True
                    subscriber.send(message)
                elif isinstance(message, Fitness):
                    self.on_fitness(message)
                else:
                    if isinstance(message, Stalled):
                        subscriber.announced.pop(message.series, None)
                        self._announce_to(subscriber, message.series)
                    self._on_message(subscriber, message)

    def _check_may_owe(self, subscriber: Subscriber, count: int) -> None:
        if subscriber.owed + count > self.most_owed:
            raise Corrupt("it has requested more at once than any node does")

    async def _answer(self, connection: Channel, subscriber: Subscriber) -> None:
        while True:
            await subscriber.has_work.wait()
            await subscriber.turns.step()
            if self._is_leaving(connection, subscriber):
                await connection.send([Leaving()])
                await asyncio.Future()
            elif subscriber.outbox:
                await _send_outbox(connection, subscriber)
            elif queue := subscriber.deltas or subscriber.snapshots:
                await self._reply(connection, subscriber, queue)
                self._after_reply(connection, subscriber)
            else:
                subscriber.has_work.clear()

    async def _reply(self, connection: Channel, subscriber: Subscriber, queue: deque[Item]) -> None:
        """Answers the first request in the queue, and as many after it as fit in the same pack."""
        series = locate(queue[0])[0]
        shown = self._shown_to(subscriber, series)
        room_bytes = self._pack_bytes(connection, subscriber)
        pack = OpenPack(partial(_send_blocks, connection, subscriber), room_bytes, now_s())
        # A read stays open until its blocks are sent, since a node that is stopping waits for that.
        async with contextlib.AsyncExitStack() as reads:
            while True:
                position = locate(item := queue.popleft())[1]
                if shown >> position & 1:
                    blocks = await reads.enter_async_context(contextlib.aclosing(self._read(item)))
                    is_read = await pack.add(item, blocks)
                else:  # The subscriber has been choked since it made the request.
                    self._announce_to(subscriber, series)
                    is_read = False
                if is_read and self.read_more:
                    pack.widen_for(len(queue), now_s())
                    if pack.has_room(now_s()):
                        await _add_more(pack, series, queue, self.read_more)
                        break
                has_next = queue and locate(queue[0])[0] == series
                if not (is_read and has_next and pack.has_room(now_s())):
                    break
            await pack.send()
        if not is_read:
            await _send_outbox(connection, subscriber)
            await connection.send([Refusal(series, position)])


async def _add_more(pack: OpenPack, series: Series, queue: deque[Item], read: ReadMore) -> None:
    """Fills and sends the pack. If the queue is long, a few more packs follow at once."""

    def is_of_series(item: Item) -> bool:
        return isinstance(item, PieceName) and (item.attempt, item.compacted) == series

    for _ in range(_MOST_PACKS_IN_A_ROW):
        items = [*takewhile(is_of_series, islice(queue, pack.room_count))]
        found = await read(items, pack.room_bytes) if items else []
        for item, data in zip(items, found, strict=False):
            queue.remove(item)  # A manifest may have jumped ahead of the item meanwhile.
            await pack.add_data(item, data)
        await pack.send()
        if not found or len(queue) < _LONG_QUEUE:
            break


async def _send_blocks(connection: Channel, subscriber: Subscriber, blocks: list[Block]) -> None:
    metrics.SENT_BYTES.inc(size_bytes := sum(len(block.data) for block in blocks))
    subscriber.unacknowledged_bytes += size_bytes
    await _send_outbox(connection, subscriber)
    subscriber.is_sending = True
    await connection.send(blocks)
    subscriber.is_sending = False


async def _send_outbox(connection: Channel, subscriber: Subscriber) -> None:
    """Sends the outbox with priority. If only some sends had priority, an old announcement could
    arrive after a newer one."""
    if subscriber.outbox:
        await connection.send_ahead(subscriber.take_outbox())


async def _overtake(connection: Channel, subscriber: Subscriber) -> None:
    """Sends heartbeats and announcements ahead of a piece that is being sent on a slow link.

    They do wait behind a read from a hung disk, so that the subscriber treats this node as down.
    """
    while True:
        await subscriber.has_news.wait()
        await subscriber.turns.step()
        if subscriber.is_sending and subscriber.outbox:
            await _send_outbox(connection, subscriber)
        else:
            subscriber.has_news.clear()


async def read_no_more(_items: Sequence[Item], _room_bytes: int) -> list[memoryview]:
    return []


async def in_blocks(
    data: bytes | bytearray | memoryview,
) -> AsyncGenerator[tuple[memoryview, bool], None]:
    """Yields an item that is in memory as a single block, for a `Read`."""
    yield memoryview(data), True
