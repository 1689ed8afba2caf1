"""Brings each piece into the region once.

For every piece, the region's relays stand in an order that they all agree on. A relay asks those
before it, which fetch on its behalf. If none of them can, it looks whether those after it already
hold the piece, and only then crosses the link. Waits point to the front of the order, so they can't
form a ring, and nobody has to be elected.

A sibling that looks healthy and doesn't deliver is given up on: see `protocol.patience`. That may
be a mistake. So a relay that has given up on all before it, and thus waits for none of them, lets
them wait for it instead, and the piece still crosses once.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator

from prometheus_client import Counter

from weightrelay.codec.piece import Attempt, Item, PieceName
from weightrelay.config import Cluster, RegionNode
from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.io.client import Client, Sources, rotated
from weightrelay.io.remote import get_item
from weightrelay.io.tasks import Budget, Changes, cancel, logger, now_s
from weightrelay.protocol.patience import Debt, LinkRate

LINK_BYTES = Counter("weightrelay_link_bytes", "Bytes fetched over the region's link.", ["kind"])

_DELTA_LANE_BYTES = 48 << 20
_KEYFRAME_LANE_BYTES = 32 << 20
_GRACE_S = 5.0  # A sibling needs 3.5 s to give up on a frozen store.
_TICK_S = 0.1


class _Account:
    """What a sibling has been asked for in one lane, and how it has done."""

    def __init__(self, debt: Debt) -> None:
        self.debt = debt
        self._requests: dict[asyncio.Future[None], int] = {}  # with each one's size

    async def await_delivery(self, request: Awaitable[None], size_bytes: int) -> None:
        task = asyncio.ensure_future(request)
        self._requests[task] = size_bytes
        try:
            await asyncio.wait([task])
        finally:
            del self._requests[task]
            await cancel([task])
        if task.cancelled():
            raise Unavailable("it is far slower than the link")
        task.result()
        self.debt.deliver(size_bytes)

    def tick(self, *, idle: bool) -> bool:
        """Whether this ends the wait for the sibling."""
        if not (idle and self._requests):
            self.debt.rest(_TICK_S)
            return False
        self.debt.wait(_TICK_S, sum(self._requests.values()))
        if self.debt.is_overdue:
            for request in self._requests:
                request.cancel()
        return self.debt.is_overdue


class Link:
    def __init__(self, cluster: Cluster, node: RegionNode, client: Client) -> None:
        self._client = client
        self._address = node.address
        self._relays = [relay.address for relay in cluster.relays_of(node.region)]
        stores = [store.address for store in cluster.stores]
        self._stores = Sources(client, stores, first=cluster.relays.index(node))
        self._yield_s = cluster.settings.cutoff_s
        # Separate lanes, so that a delta never queues behind a keyframe, and waiting for a sibling
        # never uses up the room that the sibling is waiting for.
        sizes = {False: _DELTA_LANE_BYTES, True: _KEYFRAME_LANE_BYTES}
        self._sibling_lanes = {folded: Budget(size) for folded, size in sizes.items()}
        self._link_lanes = {folded: Budget(size) for folded, size in sizes.items()}
        # Workers' requests start crossings too, so this is the one place that can bound them all.
        self._crossings = {
            folded: asyncio.Semaphore(cluster.settings.link_width) for folded in sizes
        }
        self._deltas_in_flight = 0
        self._taken_on: set[Item] = set()
        self._changes = Changes()
        self._rate = LinkRate()
        self._open_crossings = 0
        self._metered_at_s = 0.0
        # A sibling may hold a keyframe back for its deltas, as this relay does.
        graces_s = {False: _GRACE_S, True: _GRACE_S + self._yield_s}
        self._accounts = {
            (relay, folded): _Account(Debt(self._rate, grace_s))
            for relay in self._relays
            for folded, grace_s in graces_s.items()
        }

    async def watch_siblings(self) -> None:
        """Counts ticks and not the clock, so that a pause of this relay is nobody's debt."""
        await asyncio.sleep(_TICK_S)
        for (sibling, folded), account in self._accounts.items():
            if account.tick(idle=not (self._open_crossings or (folded and self._deltas_in_flight))):
                logger.warning("passing over %s, which is far slower than the link", sibling)

    async def fetch(self, item: Item, size_bytes: int, take: Callable[[bytearray], None]) -> None:
        folded = _is_folded(item)
        earlier, later = self._siblings(item)
        with self._counted(folded):
            if earlier:
                async with self._sibling_lanes[folded].claim(size_bytes):
                    if await self._from_siblings(earlier, item, size_bytes, take, held=False):
                        return
            async with self._link_lanes[folded].claim(size_bytes):
                self._taken_on.add(item)
                try:
                    if not await self._from_siblings(later, item, size_bytes, take, held=True):
                        await self._cross(item, take, folded)
                finally:
                    self._taken_on.discard(item)

    def fetches_alone(self, item: Item) -> bool:
        earlier, _ = self._siblings(item)
        debts = [self._accounts[sibling, _is_folded(item)].debt for sibling in earlier]
        return item in self._taken_on or (bool(debts) and all(d.stays_overdue for d in debts))

    def _siblings(self, item: Item) -> tuple[list[str], list[str]]:
        """Those before this relay in the item's order, and those after it."""
        turn = item.version if isinstance(item, Attempt) else item.attempt.version + item.index
        order = rotated(self._relays, turn)
        place = order.index(self._address)
        return order[:place], order[place + 1 :]

    async def _from_siblings(
        self,
        siblings: list[str],
        item: Item,
        size_bytes: int,
        take: Callable[[bytearray], None],
        *,
        held: bool,
    ) -> bool:
        for sibling in siblings:
            account = self._accounts[sibling, _is_folded(item)]
            if not (self._client.is_suspect(sibling) or account.debt.is_overdue):
                with contextlib.suppress(WeightRelayError):
                    request = get_item(self._client, sibling, item, take, held=held)
                    await account.await_delivery(request, size_bytes)
                    return True
        return False

    async def _cross(self, item: Item, take: Callable[[bytearray], None], folded: bool) -> None:
        def count_and_take(data: bytearray) -> int:
            LINK_BYTES.labels("keyframe" if folded else "version").inc(len(data))
            take(data)
            return len(data)

        if folded:  # Not for ever, though: a region that has nothing gains nothing from deltas.
            await self._changes.until(lambda: not self._deltas_in_flight, self._yield_s)
        async with self._crossings[folded]:
            await self._metered(
                self._stores.in_turn(lambda at: get_item(self._client, at, item, count_and_take))
            )

    async def _metered(self, crossing: Awaitable[int]) -> None:
        if not self._open_crossings:
            self._metered_at_s = now_s()
        self._open_crossings += 1
        try:
            self._rate.add(await crossing, now_s() - self._metered_at_s)
            self._metered_at_s = now_s()
        finally:
            self._open_crossings -= 1

    @contextlib.contextmanager
    def _counted(self, folded: bool) -> Iterator[None]:
        self._deltas_in_flight += not folded
        try:
            yield
        finally:
            self._deltas_in_flight -= not folded
            self._changes.announce()


def _is_folded(item: Item) -> bool:
    return isinstance(item, PieceName) and item.folded
