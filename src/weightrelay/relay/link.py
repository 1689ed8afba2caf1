"""Brings each piece into the region once.

For every piece, the region's relays stand in an order that they all agree on. A relay asks those
before it, which fetch on its behalf. If none of them can, it looks whether those after it already
hold the piece, and only then crosses the link. Waits point to the front of the order, so they can't
form a ring, and nobody has to be elected.

A sibling that looks healthy and doesn't deliver is given up on: see `protocol.patience`. That may
be a mistake. So a relay that has given up on all before it, and thus waits for none of them, lets
them wait for it instead, and the piece still crosses once.

Deltas and sent keyframes have lanes of their own, and the keyframes' stops while a delta is about.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Iterator

from weightrelay.codec.piece import Attempt, Item, PieceName
from weightrelay.config import Cluster, RegionNode, addresses_of
from weightrelay.errors import Missing, Unavailable, WeightRelayError
from weightrelay.io import metrics
from weightrelay.io.client import Client, Sources, rotated
from weightrelay.io.remote import get_item
from weightrelay.io.tasks import Budget, cancel, logger, now_s
from weightrelay.protocol.patience import Debt, LinkRate, RightOfWay
from weightrelay.protocol.window import RateLimit
from weightrelay.relay.lane import Lane, Turn
from weightrelay.relay.traffic import Traffic

_SIBLING_BYTES = 48 << 20
_SIBLING_REQUESTS = 16
_GRACE_S = 5.0  # A sibling needs 2.5 s to give up on a frozen store.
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
    def __init__(
        self, cluster: Cluster, node: RegionNode, client: Client, is_due: Callable[[Item], bool]
    ) -> None:
        """`is_due` says whether the stores should have an item by now."""
        self._client = client
        self._is_due = is_due
        self._node = node
        self._yield_s = cluster.settings.cutoff_s
        self._right_of_way = RightOfWay(self._yield_s)
        limit_mbit_per_s = cluster.settings.link_limit_mbit_per_s.get(node.region, math.inf)
        self._limit = RateLimit(limit_mbit_per_s * 1e6, len(self._relays))
        stores = Sources(client, lambda now: addresses_of(now.stores), cluster.relays.index(node))
        self._lanes = {
            False: Lane(stores, self._limit),
            True: Lane(stores, self._limit, lambda: self._right_of_way.is_taken(now_s())),
        }
        # Apart, so that a delta never queues behind a keyframe, and waiting for a sibling never
        # uses up the room that the sibling is waiting for.
        self._sibling_budgets = {
            (folded, held): Budget(_SIBLING_BYTES)
            for folded in self._lanes
            for held in (False, True)
        }
        self._taken_on: set[Item] = set()
        self.traffic = Traffic()
        self._rate = LinkRate()
        self._open_crossings = 0
        self._metered_at_s = 0.0
        self._accounts: dict[tuple[str, bool], _Account] = {}

    @property
    def _relays(self) -> list[str]:
        return addresses_of(self._client.cluster.relays_of(self._node.region))

    async def watch_siblings(self) -> None:
        """Counts ticks and not the clock, so that a pause of this relay is nobody's debt."""
        await asyncio.sleep(_TICK_S)
        for (sibling, folded), account in self._accounts.items():
            busy = self._open_crossings or (folded and self._right_of_way.open_deltas)
            if account.tick(idle=not busy):
                logger.warning("passing over %s, which is far slower than the link", sibling)
        if self._open_crossings:  # One that is merely slow may still be using its share.
            self._limit.relays = sum(not self._client.is_suspect(relay) for relay in self._relays)

    async def fetch(self, item: Item, size_bytes: int, take: Callable[[bytearray], None]) -> None:
        earlier, later = self._siblings(item)
        with self._counted(item):
            for may_think_again in (True, False):
                if await self._from_siblings(earlier, item, size_bytes, take, held=False):
                    return
                given_up = [sibling for sibling in earlier if not self._trusts(sibling, item)]
                async with self._lanes[_is_folded(item)].turn(item, size_bytes) as turn:
                    # The line can be long, and a sibling may have come back meanwhile.
                    if may_think_again and any(self._trusts(each, item) for each in given_up):
                        continue
                    self._taken_on.add(item)
                    try:
                        if not await self._from_siblings(later, item, size_bytes, take, held=True):
                            await self._cross(turn, item, take)
                        return
                    finally:
                        self._taken_on.discard(item)

    def fetches_alone(self, item: Item) -> bool:
        earlier, _ = self._siblings(item)
        debts = [self._account(sibling, item).debt for sibling in earlier]
        return item in self._taken_on or (bool(debts) and all(d.stays_overdue for d in debts))

    def _account(self, sibling: str, item: Item) -> _Account:
        folded = _is_folded(item)
        if (sibling, folded) not in self._accounts:
            # A sibling may hold a keyframe back for its deltas, as this relay does.
            grace_s = _GRACE_S + self._yield_s if folded else _GRACE_S
            self._accounts[sibling, folded] = _Account(Debt(self._rate, grace_s))
        return self._accounts[sibling, folded]

    def _siblings(self, item: Item) -> tuple[list[str], list[str]]:
        """Those before this relay in the item's order, and those after it."""
        turn = item.version if isinstance(item, Attempt) else item.attempt.version + item.index
        order = rotated(self._relays, turn)
        place = order.index(self._node.address)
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
        folded = _is_folded(item)
        claim_bytes = max(size_bytes, _SIBLING_BYTES // _SIBLING_REQUESTS)

        async def ask(sibling: str) -> None:
            request = get_item(self._client, sibling, item, take, held=held)
            await self._account(sibling, item).await_delivery(request, size_bytes)

        for sibling in siblings:
            async with self._sibling_budgets[folded, held].claim(claim_bytes):
                if self._trusts(sibling, item) and await self._gets(ask, sibling, item, held=held):
                    return True
        return False

    async def _gets(
        self, ask: Callable[[str], Awaitable[None]], sibling: str, item: Item, *, held: bool
    ) -> bool:
        """A sibling that asked a store too early will cross later, so this relay must not. It asks
        once more if the item is due by now, and otherwise lacks it too."""
        for _ in range(1 if held else 2):
            try:
                await ask(sibling)
                return True
            except Missing:
                if not (held or self._is_due(item)):
                    raise
            except WeightRelayError:
                break
        return False

    def _trusts(self, sibling: str, item: Item) -> bool:
        debt = self._account(sibling, item).debt
        return not (self._client.is_suspect(sibling) or debt.is_overdue)

    async def _cross(self, turn: Turn, item: Item, take: Callable[[bytearray], None]) -> None:
        folded = _is_folded(item)

        def count_and_take(data: bytearray) -> None:
            metrics.LINK_BYTES.labels("keyframe" if folded else "version").inc(len(data))
            take(data)

        lane, is_early = self._lanes[folded], not self._is_due(item)
        await self._metered(item, lane.cross(turn, item, count_and_take, is_early=is_early))

    async def _metered(self, item: Item, crossing: Awaitable[int]) -> None:
        if not self._open_crossings:
            self._metered_at_s = now_s()
        self._open_crossings += 1
        try:
            size_bytes = await crossing
            self._rate.add(size_bytes, now_s() - self._metered_at_s)
            self.traffic.add(item, size_bytes)
            self._metered_at_s = now_s()
        finally:
            self._open_crossings -= 1

    @contextlib.contextmanager
    def _counted(self, item: Item) -> Iterator[None]:
        if _is_folded(item):
            yield
            self._right_of_way.keyframe_moved(now_s())
            return
        self._right_of_way.begin_delta(now_s())
        try:
            yield
        finally:
            self._right_of_way.end_delta(now_s())


def _is_folded(item: Item) -> bool:
    return isinstance(item, PieceName) and item.folded
