"""Takes pieces from the region's other relays, and gives up on one that is far too slow.

`link.py` says when they are asked, and `protocol/patience.py` how long they are given.
"""

import asyncio
from collections.abc import Awaitable, Callable

from weightrelay.codec.piece import Attempt, Item, is_folded
from weightrelay.config import RegionNode, addresses_of
from weightrelay.errors import Missing, Unavailable, WeightRelayError
from weightrelay.io.net.client import Client
from weightrelay.io.net.sources import rotated
from weightrelay.io.pieces.remote import get_item
from weightrelay.io.process.logging import logger
from weightrelay.io.process.tasks import cancel
from weightrelay.io.process.waiting import Budget
from weightrelay.protocol.patience import Debt, LinkRate

# Time is counted in ticks and not by the clock, so that a pause of this relay is nobody's debt.
TICK_S = 0.1

_BUDGET_BYTES = 48 << 20
_MOST_REQUESTS = 16  # in each budget
_GRACE_S = 5.0  # A sibling needs 2.5 s to give up on a frozen store.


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
            self.debt.rest(TICK_S)
            return False
        self.debt.wait(TICK_S, sum(self._requests.values()))
        if self.debt.is_overdue:
            for request in self._requests:
                request.cancel()
        return self.debt.is_overdue


class Siblings:
    def __init__(
        self,
        node: RegionNode,
        client: Client,
        rate: LinkRate,
        yield_s: float,
        is_due: Callable[[Item], bool],
    ) -> None:
        """A sibling may hold a keyframe back for `yield_s`, for its deltas, as this relay does."""
        self._node = node
        self._client = client
        self._rate = rate
        self._yield_s = yield_s
        self._is_due = is_due
        self._accounts: dict[tuple[str, bool], _Account] = {}  # by sibling and `is_folded`
        # Apart, so that a delta never queues behind a keyframe, and waiting for a sibling never
        # uses up the room that the sibling is waiting for.
        self._budgets = {
            (folded, held): Budget(_BUDGET_BYTES)
            for folded in (False, True)
            for held in (False, True)
        }

    @property
    def relays(self) -> list[str]:
        """All of the region's, this one among them."""
        return addresses_of(self._client.cluster.relays_of(self._node.region))

    def around(self, item: Item) -> tuple[list[str], list[str]]:
        """Those before this relay in the item's order, and those after it."""
        first = item.version if isinstance(item, Attempt) else item.attempt.version + item.index
        order = rotated(self.relays, first)
        place = order.index(self._node.address)
        return order[:place], order[place + 1 :]

    def trusts(self, sibling: str, item: Item) -> bool:
        debt = self._account(sibling, item).debt
        return not (self._client.is_suspect(sibling) or debt.is_overdue)

    def has_given_up_on_earlier(self, item: Item) -> bool:
        debts = [self._account(sibling, item).debt for sibling in self.around(item)[0]]
        return bool(debts) and all(debt.stays_overdue for debt in debts)

    def tick(self, *, is_crossing: bool, has_deltas: bool) -> None:
        """A sibling runs up no debt while this relay waits for the link itself, nor for a keyframe
        while deltas are about."""
        for (sibling, folded), account in self._accounts.items():
            if account.tick(idle=not (is_crossing or (folded and has_deltas))):
                logger.warning("passing over %s, which is far slower than the link", sibling)

    async def get(
        self,
        siblings: list[str],
        item: Item,
        size_bytes: int,
        take: Callable[[bytearray], None],
        *,
        held: bool,
    ) -> bool:
        """Whether one of them delivered. With `held`, they fetch nothing on this relay's behalf."""
        claim_bytes = max(size_bytes, _BUDGET_BYTES // _MOST_REQUESTS)
        for sibling in siblings:
            async with self._budgets[is_folded(item), held].claim(claim_bytes):
                is_trusted = self.trusts(sibling, item)
                if is_trusted and await self._ask(sibling, item, size_bytes, take, held=held):
                    return True
        return False

    async def _ask(
        self,
        sibling: str,
        item: Item,
        size_bytes: int,
        take: Callable[[bytearray], None],
        *,
        held: bool,
    ) -> bool:
        """A sibling that asked a store too early will cross later, so this relay must not. If the
        item is due by now the sibling is asked once more, and if not, Missing is passed on."""
        query = {"held": self._node.address} if held else {}
        for _ in range(1 if held else 2):
            try:
                request = get_item(self._client, sibling, item, take, **query)
                await self._account(sibling, item).await_delivery(request, size_bytes)
                return True
            except Missing:
                if not (held or self._is_due(item)):
                    raise
            except WeightRelayError:
                break
        return False

    def _account(self, sibling: str, item: Item) -> _Account:
        folded = is_folded(item)
        if (sibling, folded) not in self._accounts:
            grace_s = _GRACE_S + self._yield_s if folded else _GRACE_S
            self._accounts[sibling, folded] = _Account(Debt(self._rate, grace_s))
        return self._accounts[sibling, folded]
