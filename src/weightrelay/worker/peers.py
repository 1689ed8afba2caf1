"""This module manages a worker's peers: a few *picks* from its relays' lists, and its *callers*.

A caller is a peer that has picked this worker. Pieces flow one way on a subscription, so a worker
that is picked subscribes back, and each pair of peers has two subscriptions. A peer that fails is
simply replaced, since the mesh has no structure that depends on it.

Peers hold the same part of the model. `protocol/reach.py` covers workers that accept no connection.
"""

import asyncio
import math
import statistics
import zlib
from collections.abc import Callable
from typing import Any

from weightrelay.errors import Declined, WeightRelayError
from weightrelay.protocol.announcements import (
    FromSubscriber,
    Hello,
    ItemSet,
    PeerList,
    Series,
    Stalled,
    unpack,
)
from weightrelay.protocol.reach import MOST_GUESTS, Reach
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.sources import PEER, State
from weightrelay.protocol.timing import TIMING
from weightrelay.protocol.tracker import PICKED_PEERS
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import cancel, mark_seen
from weightrelay.runtime.waiting import Notifier
from weightrelay.transfer.fetcher import Fetcher
from weightrelay.transfer.uploader import Read, Subscriber, Uploader
from weightrelay.weights.parts import WHOLE, Part

# The more peers a worker has, the sooner it gets each piece and the more copies it sends. The first
# workers to start are on every list, so without a limit they would send most of the copies.
_MOST_PEERS = 2 * PICKED_PEERS
# One caller more than the average is accepted, so that new workers find room. One of this worker's
# own picks is then dropped.
_MOST_CALLERS = PICKED_PEERS + 1
_MOST_SUBSCRIBERS = 32
# A relay's lists may name mostly workers that pass nothing on. So a stalled worker keeps its last
# picks that have really delivered, until it has stalled many times with nothing from them.
_PROVEN_KEPT, _PROOF_STALLS = PICKED_PEERS - 1, 8


class Peers(Uploader):
    heartbeat_s = TIMING.peer_heartbeat_s

    def __init__(
        self,
        address: str,
        relays: Callable[[], list[str]],
        scheduler: Scheduler,
        fetcher: Fetcher[Any],
        held: ItemSet,
        read: Read,
        part: Part = WHOLE,
    ) -> None:
        super().__init__(held, read)
        tag = 0 if part == WHOLE else 1 + zlib.crc32(str(part).encode())
        # The worker sends this on each new connection to a relay, and keeps it up to date.
        self.greeting = [Hello(address, tag, part.count if part.pattern is None else 0)]
        self._reach = Reach()
        # These were the connections to its picks when reachability was last reviewed.
        self._connections: set[object] = set()
        self._relays = relays
        self._scheduler = scheduler
        self._fetcher = fetcher
        self._subscriptions: dict[str, asyncio.Task[None]] = {}
        # This maps each pick, oldest first, to the relay that listed it.
        self._picked: dict[str, str] = {}
        self._untried: dict[str, list[str]] = {}  # This is the rest of each relay's last list.
        self._addresses: dict[Subscriber, str] = {}
        self._callers: dict[Subscriber, str] = {}  # These subscribers have picked this worker.
        self._guests: dict[Subscriber, str] = {}  # These say that they accept no connection.
        self._replacing: set[str] = set()  # These relays' next lists are to replace a peer.
        self._stalls = 0
        # This is the count of stalls at each peer's last delivery.
        self._delivered_at: dict[str, int] = {}
        self._losses = Notifier()

    @property
    def hello(self) -> Hello:
        return self.greeting[0]

    async def review_reach(self) -> None:
        """Tells the relays if no peer can reach this worker, or if that has changed."""
        await self._losses.until(lambda: not self._addresses or self.hello.is_unreachable)
        await asyncio.sleep(TIMING.tick_s)
        self._reach.review(now_s(), has_subscriber=bool(self._addresses))
        if self._reach.is_unreachable and not self.hello.is_unreachable:
            logger.info("no peer has connected to %s, so it feeds none", self.hello.address)
            for address in list(self._picked):  # Free places that two-way peers could use.
                self._drop(address)
        self._update_greeting()

    def _update_greeting(self) -> None:
        """Tells the relays if this worker's reachability, or its having a peer, has changed.

        A connection counts once it has lasted a tick, since a peer with no room hangs up at once.
        """
        former, self._connections = (
            self._connections,
            {*map(self._fetcher.connection_to, self._picked)},
        )
        has_peer = any(former & self._connections)
        before, self.greeting[0] = self.hello, self._reach.said_in(self.hello, has_peer=has_peer)
        for relay in self._relays() if self.hello != before else ():
            self._fetcher.send(relay, self.hello)

    async def keep_enough(self) -> None:
        await self._losses.until(lambda: len(self._picked) < self._reach.picks)
        await asyncio.sleep(TIMING.deadline_s)
        for relay in filter(self._has_place_for, self._relays()):
            self._fetcher.send(relay, self.hello)

    async def close(self) -> None:
        await cancel(self._subscriptions.values())

    def report_stall(self, stalled: Stalled) -> None:
        """Reports a stall to every source. Peers then repeat their announcements, and relays answer
        with a list of workers that have stalled too."""
        self._stalls += 1
        self._replacing.update(self._relays())
        for source in self._fetcher.sources:
            self._fetcher.send(source, stalled)

    def note_delivery(self, source: str) -> None:
        if source in self._subscriptions:
            self._delivered_at[source] = self._stalls

    def forget_deliveries(self) -> None:
        """Forgets which peers have delivered, so that any idle peer may be replaced."""
        self._delivered_at.clear()

    def take_list(self, relay: str, peers: PeerList) -> None:
        self._untried[relay] = addresses = list(peers.addresses)
        self._reach.listed(relay, peers, len(self._relays()))
        if relay in self._replacing:
            self._replacing.remove(relay)
            if any(map(self._is_stranger, addresses)) and not self._has_place_for(relay):
                self._drop_one(relay)
        self._pick_from(relay)

    def _check_may_subscribe(self) -> None:
        if len(self._subscribers) >= _MOST_SUBSCRIBERS:
            raise Declined("this worker has enough peers")
        super()._check_may_subscribe()

    def _is_stranger(self, address: str) -> bool:
        return address not in {*self._subscriptions, *self._relays(), self.hello.address}

    def _has_place_for(self, relay: str) -> bool:
        """Returns whether to pick another peer from this relay's list. One place is kept for the
        other relays' lists, so that a lying relay can't fill every place."""
        own = list(self._picked.values()).count(relay)
        places = min(self._reach.picks, _MOST_PEERS - len(self._callers))
        return len(self._picked) < places and own < PICKED_PEERS - (len(self._relays()) > 1)

    def _pick_from(self, relay: str) -> None:
        untried = self._untried.get(relay)
        while untried and self._has_place_for(relay):
            if self._is_stranger(address := untried.pop(0)):
                self._picked[address] = relay
                self._subscribe(address)

    def _drop_one(self, relay: str) -> None:
        """Drops the oldest pick from that relay's lists that is overdue, or else idle."""
        own = [address for address, lister in self._picked.items() if lister == relay]
        overdue = [it for it in own if self._scheduler.state_of(it) is State.OVERDUE]
        idle = [it for it in own if self._scheduler.state_of(it) is State.IDLE]
        proven = list(filter(self._is_proven, self._picked))
        spare = idle if len(proven) > _PROVEN_KEPT else [it for it in idle if it not in proven]
        for address in [*overdue, *spare][:1]:
            self._drop(address)

    def _drop(self, address: str) -> None:
        del self._picked[address]
        self._subscriptions[address].cancel()

    def _is_proven(self, address: str) -> bool:
        return self._stalls - self._delivered_at.get(address, -math.inf) < _PROOF_STALLS

    def _subscribe(self, address: str) -> None:
        async def subscribe() -> None:
            try:
                await self._fetcher.subscribe(address, PEER, [self.hello], self.heartbeat_s)
            except WeightRelayError as error:
                logger.debug("lost a peer: %s", error)

        def on_end(task: asyncio.Task[None]) -> None:
            mark_seen(task)
            del self._subscriptions[address]
            self._delivered_at.pop(address, None)
            if (relay := self._picked.pop(address, None)) and not task.cancelled():
                self._pick_from(relay)
            self._losses.announce()

        self._subscriptions[address] = asyncio.create_task(subscribe())
        self._subscriptions[address].add_done_callback(on_end)

    def _is_new_to(self, subscriber: Subscriber, series: Series) -> bool:
        """Returns whether to announce a change, which is needless if the peer holds those items.

        That saves half of all announcements. The end of a series is always announced, so that the
        peer forgets the series.
        """
        last = subscriber.announced.get(series)
        changed = self._held[series] ^ (unpack(last.held) if last else 0)
        address = self._addresses.get(subscriber, "")
        lacked = changed & ~self._scheduler.announced_by(address, series)
        return bool(lacked) or not self._held[series]

    def _on_message(self, subscriber: Subscriber, message: FromSubscriber) -> None:
        if not isinstance(message, Hello) or subscriber in self._addresses:
            return
        if message.part_tag != self.hello.part_tag:
            return  # That peer holds another part, and will replace this worker like any idle peer.
        self._addresses[subscriber] = address = message.address
        if message.is_unreachable:
            self._admit_guest(subscriber, message)
        elif address in self._picked:  # The peer is subscribing back.
            return
        elif len(self._callers) >= _MOST_CALLERS:
            raise Declined("this worker has enough peers")
        else:
            self._callers[subscriber] = address
        if self._is_stranger(address):  # Try a guest too, since it may be reachable after all.
            self._subscribe(address)
        if self._picked and len(self._picked) + len(self._callers) > _MOST_PEERS:
            self._drop_one(statistics.mode(self._picked.values()))

    def _admit_guest(self, subscriber: Subscriber, hello: Hello) -> None:
        """Admits an unreachable worker as a guest, within this worker's share of the guests.

        The share falls as more reachable workers are found, and surplus guests are then dropped.
        """
        most = min(max(hello.most_guests, 1), MOST_GUESTS)
        if len(self._guests) > most + 1:  # The relays' counts may differ a little.
            self._subscribers[next(reversed(self._guests))].close()
        if len(self._guests) >= most:
            raise Declined("this worker has enough guests")
        self._guests[subscriber] = hello.address

    def _on_leave(self, subscriber: Subscriber) -> None:
        if self._addresses.pop(subscriber, None) and not self._addresses:
            self._losses.announce()
        address = self._callers.pop(subscriber, "") or self._guests.pop(subscriber, "")
        is_wanted = address in {*self._picked, *self._callers.values(), *self._guests.values()}
        if address in self._subscriptions and not is_wanted:
            self._subscriptions[address].cancel()
