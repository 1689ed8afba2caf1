"""Asking one of several nodes that can all answer: in a race, in turn, or the quickest first."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from weightrelay.config import Cluster
from weightrelay.errors import BadLog, Missing, Unavailable, WeightRelayError
from weightrelay.io.net.client import Client
from weightrelay.io.process.clock import now_s
from weightrelay.io.process.tasks import cancel
from weightrelay.protocol.patience import Paces

T = TypeVar("T")

Pick = Callable[[Cluster], Sequence[str]]  # some of its members' addresses
_SECOND_OPINION_S = 2.0
_ASK_AGAIN_S = 0.25


class Sources:
    """Nodes of which any one will do."""

    def __init__(self, client: Client, pick: Pick, first: int = 0) -> None:
        self.client = client
        self._pick = pick
        self._picked_from = client.cluster
        self._order = rotated(pick(client.cluster), first)
        self._paces = Paces()
        self._second_opinion = asyncio.Lock()

    @property
    def addresses(self) -> list[str]:
        """In the order in which they are asked. A new member starts at the back."""
        if self._picked_from is not self.client.cluster:
            self._picked_from = self.client.cluster
            listed = self._pick(self._picked_from)
            self._order = [it for it in dict.fromkeys([*self._order, *listed]) if it in listed]
        return self._order

    def prefer(self, address: str) -> None:
        if address in self.addresses:
            self._order = rotated(self._order, self._order.index(address))

    async def race(self, ask: Callable[[str], Awaitable[T]], *, hedge_s: float) -> T:
        """For small questions. Asks one more node after each failure and each `hedge_s` of silence.

        The first to answer is asked first the next time. One that fails is asked again for as long
        as another is silent, since a broken connection is quicker to mend than a frozen node.
        """
        order = self.addresses
        unasked = list(order)
        first_asks: list[asyncio.Future[T]] = []
        asked: dict[asyncio.Future[T], str] = {}
        errors: list[WeightRelayError] = []

        async def ask_again(address: str) -> T:
            await asyncio.sleep(_ASK_AGAIN_S)
            return await ask(address)

        try:
            while unasked or any(task in asked for task in first_asks):
                if unasked:
                    address = unasked.pop(0)
                    first_asks.append(asyncio.ensure_future(ask(address)))
                    asked[first_asks[-1]] = address
                done, _ = await asyncio.wait(
                    asked, timeout=hedge_s if unasked else None, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    address = asked.pop(task)
                    try:
                        answer = task.result()
                    except WeightRelayError as error:
                        if task in first_asks:
                            errors.append(error)
                        if isinstance(error, Unavailable):
                            asked[asyncio.ensure_future(ask_again(address))] = address
                        continue
                    if self.addresses is order and address != order[0]:
                        self.prefer(address)
                    return answer
        finally:
            await cancel(asked)
        raise summarize(errors)

    async def in_turn(self, ask: Callable[[str], Awaitable[T]]) -> T:
        """For large answers, which must not come twice. Asks one node at a time, suspects last."""
        errors: list[WeightRelayError] = []
        for address in sorted(self.addresses, key=self.client.is_suspect):
            try:
                return await ask(address)
            except WeightRelayError as error:
                errors.append(error)
        raise summarize(errors)

    async def quickest(self, ask: Callable[[str], Awaitable[T]]) -> T:
        """For large answers from nearby nodes, of which one may be dragging its feet on purpose.

        An answer that is late is asked of the next node too, but only one such at a time, so that
        nodes that are merely busy get little more to do.
        """
        unasked = list(self.addresses)
        errors: list[WeightRelayError] = []

        async def ask_in_turn() -> T:
            while unasked:
                unasked.sort(key=self._rank)
                try:
                    return await self._paced(ask, unasked.pop(0))
                except WeightRelayError as error:
                    errors.append(error)
            raise summarize(errors)

        async def ask_too() -> T:
            await asyncio.wait([first], timeout=_SECOND_OPINION_S)
            if first.done() or not unasked:
                return await asyncio.shield(first)
            async with self._second_opinion:
                return await ask_in_turn()

        first = asyncio.create_task(ask_in_turn())
        both = [first, asyncio.create_task(ask_too())]
        try:
            for answer in asyncio.as_completed(both):
                with contextlib.suppress(WeightRelayError):
                    return await answer
        finally:
            await cancel(both)
        raise summarize(errors)

    def _rank(self, address: str) -> tuple[bool, float]:
        return self.client.is_suspect(address), self._paces.cost(address, now_s())

    async def _paced(self, ask: Callable[[str], Awaitable[T]], address: str) -> T:
        began_s, penalty_s = now_s(), 0.0
        self._paces.begin(address)
        try:
            return await ask(address)
        except WeightRelayError:
            penalty_s = _SECOND_OPINION_S  # A quick refusal is not a quick answer.
            raise
        finally:
            self._paces.end(address, now_s() - began_s + penalty_s, now_s())


def rotated(items: Sequence[T], first: int) -> list[T]:
    first %= len(items) or 1
    return [*items[first:], *items[:first]]


def summarize(errors: Sequence[WeightRelayError]) -> WeightRelayError:
    """One error for several nodes' failures. It is Missing only if every one of them said so."""
    for error in errors:
        if isinstance(error, BadLog):
            return error
    if errors and all(isinstance(error, Missing) for error in errors):
        return errors[0]
    return Unavailable("; ".join(map(str, errors)) or "there is nobody to ask")
