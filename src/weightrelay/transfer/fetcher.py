"""This module is a node's download side. It connects the `Scheduler` to the node's sources."""

import asyncio
import math
import socket
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from enum import Enum
from functools import partial
from itertools import product
from typing import NoReturn, TypeVar

from weightrelay.codec.piece import MAX_PIECE_BYTES, Item
from weightrelay.config import Cluster
from weightrelay.errors import Corrupt, Missing, Unavailable, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.net.keyring import Role
from weightrelay.protocol.announcements import (
    Advice,
    Announcement,
    Block,
    Congested,
    Due,
    FromSource,
    FromSubscriber,
    Intake,
    ItemSet,
    Lacking,
    Leaving,
    LinkNews,
    Note,
    PeerList,
    PendingVersion,
    Ping,
    Refusal,
    Request,
    Series,
    SourceFrame,
    Stalled,
    StandingRequest,
    WindowFull,
    locate,
    locate_all,
    pack,
    unpack,
)
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.sources import PEER, Kind, State
from weightrelay.protocol.timing import TIMING
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import Trouble, forever
from weightrelay.runtime.tasks import cancel, first_of, gather_or_cancel
from weightrelay.runtime.waiting import Notifier, Turns
from weightrelay.storage.paths import limit_of
from weightrelay.transfer.packs import in_packs
from weightrelay.transfer.subscription import (
    Reply,
    Subscription,
    end_with,
    give_up,
    speak,
    until_given_up,
)
from weightrelay.transfer.wants import Wants

T = TypeVar("T")


class LeftToRegion(Missing):
    """Another relay has downloaded the item over the link, and no worker is waiting for it."""


class Presence(Enum):
    """This is the known health of a source that the configuration lists."""

    UNKNOWN = "it has not said what it holds yet"
    UP = "it has"
    DOWN = "it can't be reached, or has missed its heartbeats"


class Fetcher(Wants[T]):
    def __init__(
        self,
        client: Client,
        scheduler: Scheduler,
        accept: Callable[[str, Item, memoryview], Awaitable[T]],
        *,
        sources_show_all: bool,
    ) -> None:
        """Makes a fetcher. `accept` checks and stores a received item, or raises Corrupt.

        Stores and relays announce everything that they hold to each other, and so they set
        `sources_show_all`. A fetch of an item that no source announces then fails after a timeout.
        """
        super().__init__(scheduler)
        self._client = client
        self._accept = accept
        self._sources_show_all = sources_show_all
        self._subscriptions: dict[str, Subscription] = {}
        self._presence: dict[str, Presence] = {}
        # This is what each configured source had announced when its last connection ended.
        self._last_announced: dict[str, ItemSet] = {}
        self._redials: dict[str, asyncio.Event] = {}
        self._is_dispatch_due = False
        self._ticks, self._ticked_at_s = 0, now_s()
        self.changes = Notifier()  # This fires when the available items may have changed.
        # If this callback is set, it replaces `accept`, and its result applies to every item of the
        # pack.
        self.accept_pack: Callable[[str, dict[Item, memoryview]], Awaitable[T]] | None = None
        self.on_message: Callable[[str, Advice], None] = lambda *_: None
        self.on_note: Callable[[str, Note], None] = lambda *_: None
        self.on_link_news: Callable[[str, LinkNews], None] = lambda *_: None
        self.on_stalled: Callable[[Series, int], None] = lambda *_: None
        self.on_left: Callable[[Series], None] = lambda _: None

    # These methods manage the connections to sources.

    async def subscribe(
        self,
        address: str,
        kind: Kind,
        greeting: Sequence[FromSubscriber] = (),
        heartbeat_s: float = TIMING.heartbeat_s,
    ) -> NoReturn:
        """Downloads from a source until the connection fails, and then raises the reason."""
        if kind is PEER and self._client.role_at(address) is not Role.WORKER:
            raise Unavailable(f"{address}: it was named as a peer, but is no worker")
        path = f"/subscribe/{self._client.keys.role}"
        async with self._client.connect(
            address, path, TIMING.heartbeat_s, data_bytes=MAX_PIECE_BYTES
        ) as channel:
            if address in self._subscriptions:
                raise Unavailable(f"{address}: it is a source already")
            subscription = Subscription(channel, heartbeat_s, self.clock_s(), list(greeting))
            subscription.is_across_link = subscription.may_ask_to_leave = kind.is_across_link
            self._subscriptions[address] = subscription
            self._scheduler.connected(address, kind)
            try:
                await gather_or_cancel(
                    self._listen(address, subscription),
                    speak(subscription),
                    until_given_up(subscription),
                )
            except WeightRelayError as error:
                raise type(error)(f"{address}: {error}") from None
            finally:
                del self._subscriptions[address]
                announced = self._scheduler.disconnected(address, self.clock_s())
                if address in self._presence:
                    self._last_announced[address] = announced
                self._changed()
        raise AssertionError("a subscription ends only by an error")

    async def follow(
        self,
        pick: Callable[[Cluster], Sequence[str]],
        kind: Kind,
        greeting: Sequence[FromSubscriber] = (),
        heartbeat_s: float = TIMING.heartbeat_s,
    ) -> NoReturn:
        """Stays subscribed to the members that `pick` selects, as the membership changes."""

        async def stay_subscribed(address: str, trouble: Trouble) -> None:
            began_s = self.clock_s()
            try:
                subscribing = self.subscribe(address, kind, greeting, heartbeat_s)
                await first_of(subscribing, self._until_redialled(address))
            finally:  # A source that hung up may still be alive. The next attempt will tell.
                was_up = self._presence.get(address) is Presence.UP
                self._presence[address] = Presence.UNKNOWN if was_up else Presence.DOWN
                if was_up:
                    trouble.note_respite(self.clock_s() - began_s)
                self._changed()

        loops: dict[str, asyncio.Task[NoReturn]] = {}
        try:
            while True:
                listed = pick(self._client.cluster)
                for address in [address for address in loops if address not in listed]:
                    await cancel([loops.pop(address)])
                    self._presence.pop(address, None)
                    self._last_announced.pop(address, None)
                for address in [address for address in listed if address not in loops]:
                    self._presence[address] = Presence.UNKNOWN
                    trouble = Trouble(what := "reach a source")
                    work = partial(stay_subscribed, address, trouble)
                    loops[address] = asyncio.create_task(forever(what, work, trouble))
                await self._client.member_changes.next()
        finally:
            await cancel(loops.values())

    def redial(self, addresses: list[str]) -> None:
        """Reconnects at once to those of these sources that are silent or still connecting.

        After a network outage, TCP's backoff may otherwise delay the next retry by many seconds.
        """
        since_s = self.clock_s() - max(TIMING.deadline_s, self._scheduler.link.queue_s())
        for address in addresses:
            subscription = self._subscriptions.get(address)
            if subscription is None or subscription.heard_at_s < since_s:
                self.hang_up(address)

    def hang_up(self, address: str) -> None:
        """Closes the connection and reconnects, which is the only way to cancel requests."""
        self._redials.get(address, asyncio.Event()).set()

    async def _until_redialled(self, address: str) -> None:
        self._redials[address] = asyncio.Event()
        await self._redials[address].wait()

    def presence_of(self, address: str) -> Presence:
        presence = self._presence.get(address, Presence.UNKNOWN)
        has_hung_up = presence is Presence.UP and address not in self._subscriptions
        return Presence.UNKNOWN if has_hung_up else presence

    def last_announced(self, address: str, series: Series) -> int:
        """Returns the items that a member has announced, or had announced before it failed."""
        if address in self._subscriptions or address not in self._last_announced:
            return self._scheduler.announced_by(address, series)
        return self._last_announced[address][series]

    def send(self, address: str, message: FromSubscriber) -> None:
        if subscription := self._subscriptions.get(address):
            subscription.send(message)

    def connection_to(self, address: str) -> object:
        """Returns a token that identifies the current connection, or None if there is none."""
        return self._subscriptions.get(address)

    def sockets_to(self, address: str) -> Sequence[socket.socket]:
        return self._subscriptions[address].channel.sockets

    @property
    def sources(self) -> list[str]:
        return list(self._subscriptions)

    # These methods handle deadlines and heartbeats.

    async def tick(self) -> None:
        await asyncio.sleep(TIMING.tick_s)
        if self._was_paused():  # Read what arrived during the pause before judging any source.
            await asyncio.sleep(TIMING.tick_s)
        self._scheduler.link.late_ticks_s.append(now_s() - self._ticked_at_s - TIMING.tick_s)
        self._ticks, self._ticked_at_s = self._ticks + 1, now_s()
        for address, subscription in self._subscriptions.items():
            if self._scheduler.state_of(address) is not State.IDLE:
                self._count_bytes(address, subscription)
            if subscription.is_across_link and subscription.is_in_mid_reply():
                subscription.arriving_since_s = min(subscription.arriving_since_s, self.clock_s())
            self._check_heartbeat(address, subscription)
            if subscription.may_ask_to_leave and subscription.channel.is_outdated():
                subscription.may_ask_to_leave = False
                subscription.send(Leaving())
        overdue = self._scheduler.tick(self.clock_s())
        for address in overdue.to_disconnect:
            give_up(self._subscriptions[address], "it has not sent what it announced")
        for series in overdue.stalled:
            self.on_stalled(series, self._awaited[series])
        for series in overdue.left:
            self.on_left(series)
            self.prefetch(series, 0)
            for item in series.items(self._awaited[series]):
                self._fail(item, LeftToRegion(f"another relay has {item}, and has not sent it"))
        if self._sources_show_all:
            self._fail_unannounced()
        self._changed()

    def clock_s(self) -> float:
        """Returns the scheduler's time. This clock stops while the node is paused or starved of
        CPU, so that no source is blamed for that time."""
        return self._ticks * TIMING.tick_s + min(now_s() - self._ticked_at_s, TIMING.tick_s)

    def _was_paused(self) -> bool:
        return now_s() - self._ticked_at_s > TIMING.deadline_s

    def _count_bytes(self, address: str, subscription: Subscription, more_bytes: int = 0) -> None:
        """Reports the newly arrived bytes of a reply to the scheduler.

        Any byte shows that the source is alive. But only the reply's blocks, and the frame that is
        still arriving, count as progress. Otherwise control messages could postpone a deadline.
        `more_bytes` is the size of the pack's other pieces.
        """
        arrived_bytes = max(subscription.channel.arrived_bytes(), subscription.arrived_bytes)
        if arrived_bytes > subscription.arrived_bytes or subscription.replies:
            subscription.arrived_bytes, subscription.heard_at_s = arrived_bytes, self.clock_s()
        arriving_bytes = max(0, arrived_bytes - subscription.framed_bytes)
        reply_bytes = len(subscription.reply) + more_bytes + arriving_bytes
        if (new_bytes := reply_bytes - subscription.credited_bytes) > 0:
            subscription.credited_bytes = reply_bytes
            self._scheduler.received(address, new_bytes, self.clock_s())
        if subscription.replies:
            self._scheduler.checking(address, self.clock_s())

    def _check_heartbeat(self, address: str, subscription: Subscription) -> None:
        if now_s() - subscription.pinged_at_s >= subscription.heartbeat_s:
            subscription.pinged_at_s = now_s()
            subscription.send(Ping())
        late_s = self.clock_s() - subscription.heard_at_s - subscription.heartbeat_s
        if late_s > TIMING.disconnect_s:
            give_up(subscription, "it has fallen silent")
        # Behind a very slow link the NICs may be slow too, and heartbeats wait in their queues.
        link = self._scheduler.link
        silence_s = TIMING.link_deadline_s if subscription.is_across_link else link.silence_s()
        if late_s > max(silence_s, link.queue_s() / 3) and address in self._presence:
            self._presence[address] = Presence.DOWN
            self._scheduler.link.siblings.fell_silent(address)

    def _fail_unannounced(self) -> None:
        """Fails the fetches of items that no source has announced in time.

        The error is Missing if every source is up and so has shown that it lacks the item.
        Otherwise the error is Unavailable.
        """
        is_sure = all(presence is Presence.UP for presence in self._presence.values())
        doubted, limit_s = ItemSet(), max(TIMING.link_deadline_s, self._scheduler.link.queue_s())
        for series in self._awaited.series:
            unannounced = self._awaited[series] & ~self._scheduler.announced_by_any(series)
            for item in series.items(unannounced):
                waited_s = self.clock_s() - self._waiters[item].since_s
                if waited_s > limit_s:
                    unsure = Unavailable(f"no node that can be reached holds {item}")
                    self._fail(item, Missing(f"{item} is not held") if is_sure else unsure)
                elif waited_s > TIMING.deadline_s:
                    doubted.add(item)
        for series, source in product(doubted.series, self._subscriptions):
            self.send(source, Stalled(series, pack(doubted[series])))

    # These methods send requests.

    def place_standing_requests(self, series: Series, ranges: int, stores: list[str]) -> None:
        if self._was_paused():  # The other relays' latest announcements are still unread.
            return
        for store, bits in self._scheduler.link.place_standing_requests(series, ranges, stores):
            self.send(store, StandingRequest(series, pack(bits)))

    def _changed(self) -> None:
        self._dispatch_soon()
        self.changes.announce()

    def _dispatch_soon(self) -> None:
        """Schedules one dispatch for all the events of this turn of the event loop."""
        if not self._is_dispatch_due:
            self._is_dispatch_due = True
            asyncio.get_running_loop().call_soon(self._dispatch)

    def _dispatch(self) -> None:
        for series in list(self._grown):
            self._update_want(series)
        self._is_dispatch_due = False
        if self._was_paused():
            return
        for address, series, bits in self._scheduler.fall_due(self.clock_s()):
            self.send(address, Due(series, pack(bits)))
        for address, item in self._scheduler.requests(self.clock_s()):
            logger.debug("requesting %s from %s", item, address)
            self.send(address, Request(*locate(item)))

    # These methods receive replies.

    async def _listen(self, address: str, subscription: Subscription) -> None:
        try:
            await self._read_messages(address, subscription)
        except Unavailable:  # Finish checking complete replies, so that they need not be resent.
            await subscription.reports.until(lambda: not subscription.replies)
            raise
        finally:
            await self._end_checks(subscription)

    async def _end_checks(self, subscription: Subscription) -> None:
        checks = {it: check for reply in subscription.replies for it, check in reply.checks.items()}
        subscription.replies = deque()
        try:
            await cancel(checks.values())
        finally:
            self._provide_passed(checks)

    async def _read_messages(self, address: str, subscription: Subscription) -> None:
        turns = Turns()
        while True:
            await turns.step()
            batch: list[FromSource] = await subscription.channel.receive(SourceFrame)
            subscription.framed_bytes = subscription.channel.arrived_bytes()
            pending_bytes = subscription.channel.pending_bytes()
            subscription.heard_at_s = self.clock_s()
            for message in in_packs(batch):
                match message:
                    case Announcement():
                        subscription.count_announced(message)
                        held, crossing = unpack(message.held), unpack(message.crossing)
                        self._scheduler.announced(address, message.series, held, crossing)
                    case list():
                        await self._take_replies(address, subscription, message)
                    case Refusal():
                        await self._take_replies(address, subscription, [message])
                    case Leaving():
                        raise Unavailable("the keys have changed since the connection was made")
                    case PendingVersion() | PeerList() | Lacking():
                        self.on_message(address, message)
                    case Intake() | Congested() | WindowFull():
                        self.on_link_news(address, message)
                    case Note():
                        self.on_note(address, message)
                await turns.step()
            subscription.framed_bytes -= pending_bytes  # These bytes belong to later replies.
            if not subscription.reply:
                subscription.arriving_since_s = math.inf
            if address in self._presence:
                self._presence[address] = Presence.UP
            self._changed()

    async def _take_replies(
        self, address: str, subscription: Subscription, pack: list[Block] | list[Refusal]
    ) -> None:
        """Handles one refusal, one block, or the blocks of a pack."""
        first = pack[0]
        items = [first.series.item_at(message.position) for message in pack]
        unreported = (it for reply in subscription.replies for it in reply.items)
        is_repeated = len(named := set(items)) < len(items) or not named.isdisjoint(unreported)
        if is_repeated or not self._scheduler.is_reply(
            address, items[0], self.clock_s(), items[1:]
        ):
            raise Corrupt(f"it has sent {', '.join(map(str, items))}, which was not requested")
        blocks = [message.data for message in pack if isinstance(message, Block)]
        if isinstance(first, Refusal):
            subscription.take_reply()
            subscription.replies.append(Reply(items, {}))
            self._report(address, subscription)
        elif len(subscription.reply) + len(first.data) > limit_of(items[0]):
            raise Corrupt(f"its {items[0]} is too long")
        else:
            subscription.add_block(first.data)
            if first.is_last:
                self._count_bytes(address, subscription, sum(map(len, blocks[1:])))
                blocks[0] = subscription.take_reply()
                self._begin_checks(address, subscription, dict(zip(items, blocks, strict=True)))
        while not subscription.may_read_on():
            await subscription.reports.next()

    def _begin_checks(
        self, address: str, subscription: Subscription, pack: dict[Item, memoryview]
    ) -> None:
        for item, data in pack.items():
            logger.debug("received %s from %s: %d bytes", item, address, len(data))
        checks: dict[Item, asyncio.Future[T]]
        if self.accept_pack:
            checks = dict.fromkeys(pack, asyncio.ensure_future(self.accept_pack(address, pack)))
        else:
            checks = {it: asyncio.ensure_future(self._accept(address, it, pack[it])) for it in pack}
        running = dict.fromkeys(checks.values())

        def on_done(check: asyncio.Future[T]) -> None:
            del running[check]
            if not running:
                self._report(address, subscription)

        for check in running:
            check.add_done_callback(on_done)
        size_bytes, since_s = sum(map(len, pack.values())), subscription.arriving_since_s
        subscription.replies.append(Reply([*pack], checks, size_bytes, since_s, self.clock_s()))

    def _report(self, address: str, subscription: Subscription) -> None:
        """Reports the checked replies to the scheduler, in their order of arrival.

        Checks finish in any order, but the scheduler times each reply from the previous reply.
        """
        replies = subscription.replies
        try:
            while replies and all(check.done() for check in replies[0].checks.values()):
                if (reply := replies.popleft()).checks:
                    self._deliver(address, reply)
                else:
                    self._scheduler.refused(address, reply.items[0], self.clock_s())
        except Exception as error:
            end_with(subscription, error)
        subscription.reports.announce()
        self._changed()

    def _deliver(self, address: str, reply: Reply) -> None:
        (first, *more), checks, size_bytes, since_s, arrived_s = reply
        series, bits = locate_all(reply.items)
        self._hand_over(series, bits, checks)
        now = self.clock_s()
        self._scheduler.delivered(address, first, size_bytes, now, since_s, arrived_s, more)
        if self._prefetched[series]:
            self._arrived[series] |= bits
