"""A worker's peers: a few that it picks from its relays' lists, and those that have picked it.

Pieces flow one way on a subscription. So a worker that is picked subscribes back, and each pair of
peers has two. A peer that fails is simply replaced: nobody has a place that others depend on.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable
from typing import Any

from aiohttp import web

from weightrelay.errors import Declined, WeightRelayError
from weightrelay.io.process.logging import logger
from weightrelay.io.process.tasks import cancel, mark_seen
from weightrelay.io.process.waiting import Changes
from weightrelay.protocol.announcements import Hello, ItemSet, Stalled
from weightrelay.protocol.scheduler import PEER, TIMING, Scheduler, State
from weightrelay.protocol.tracker import PICKED_PEERS
from weightrelay.transfer.fetcher import Fetcher
from weightrelay.transfer.uploader import Read, Subscriber, Uploader

_MOST_CALLERS = 3 * PICKED_PEERS
_MOST_SUBSCRIBERS = 32
# Fewer than it needs, so that a relay that lies can't fill all its places.
_MOST_FROM_ONE_LIST = PICKED_PEERS - 1


class Peers(Uploader):
    def __init__(
        self,
        address: str,
        relays: Callable[[], list[str]],
        scheduler: Scheduler,
        fetcher: Fetcher[Any],
        held: ItemSet,
        read: Read,
    ) -> None:
        super().__init__(held, read)
        self.hello = Hello(address)
        self._relays = relays
        self._scheduler = scheduler
        self._fetcher = fetcher
        self._subscriptions: dict[str, asyncio.Task[None]] = {}
        self._picked: list[str] = []  # oldest first
        self._callers: dict[Subscriber, str] = {}  # the peers that have picked this worker
        self._replacing = Counter[str]()  # by relay: 1 if its next list is to replace a peer
        self._losses = Changes()

    async def keep_enough(self) -> None:
        await self._losses.until(lambda: len(self._picked) < PICKED_PEERS)
        await asyncio.sleep(TIMING.deadline_s)
        if len(self._picked) < PICKED_PEERS:
            for relay in self._relays():
                self._fetcher.send(relay, self.hello)

    async def close(self) -> None:
        await cancel(self._subscriptions.values())

    def report_stall(self, stalled: Stalled) -> None:
        """The relays answer with workers that have stalled too, and which they may be feeding."""
        for relay in self._relays():
            self._replacing[relay] = 1
            self._fetcher.send(relay, stalled)

    def take_list(self, relay: str, addresses: list[str]) -> None:
        vacancies = min(PICKED_PEERS - len(self._picked), _MOST_FROM_ONE_LIST)
        known = {*self._subscriptions, *self._relays(), self.hello.address}
        strangers = [address for address in dict.fromkeys(addresses) if address not in known]
        for address in strangers[: max(vacancies, self._replacing.pop(relay, 0))]:
            if len(self._picked) < PICKED_PEERS or self._drop_one():
                self._picked.append(address)
                self._subscribe(address, [self.hello])

    async def handle(self, request: web.Request) -> web.StreamResponse:
        if len(self._subscribers) >= _MOST_SUBSCRIBERS:
            raise Declined("this worker has enough peers")
        return await super().handle(request)

    def _drop_one(self) -> bool:
        """The oldest pick that is not in the middle of sending something."""
        for address in self._picked:
            if self._scheduler.state_of(address) is not State.SENDING:
                self._picked.remove(address)
                self._subscriptions[address].cancel()
                return True
        return False

    def _subscribe(self, address: str, greeting: list[Hello]) -> None:
        async def subscribe() -> None:
            try:
                await self._fetcher.subscribe(address, PEER, greeting)
            except WeightRelayError as error:
                logger.debug("lost a peer: %s", error)

        def on_end(task: asyncio.Task[None]) -> None:
            mark_seen(task)
            del self._subscriptions[address]
            with contextlib.suppress(ValueError):
                self._picked.remove(address)
            self._losses.announce()

        self._subscriptions[address] = asyncio.create_task(subscribe())
        self._subscriptions[address].add_done_callback(on_end)

    def _on_message(self, subscriber: Subscriber, message: Hello | Stalled) -> None:
        if not isinstance(message, Hello) or subscriber in self._callers:
            return
        if len(self._callers) >= _MOST_CALLERS:
            raise Declined("this worker has enough peers")
        self._callers[subscriber] = address = message.address
        if address not in {*self._subscriptions, *self._relays(), self.hello.address}:
            self._subscribe(address, [])

    def _on_leave(self, subscriber: Subscriber) -> None:
        address = self._callers.pop(subscriber, "")
        is_wanted = address in self._picked or address in self._callers.values()
        if address in self._subscriptions and not is_wanted:
            self._subscriptions[address].cancel()
