"""This module hedges requests: it asks one of several equivalent nodes, and another if it is
slow."""

import asyncio
import math
from collections import Counter, defaultdict, deque
from collections.abc import Awaitable, Callable, Sequence
from statistics import median
from typing import TypeVar

from weightrelay.config import Cluster
from weightrelay.errors import BadLog, Missing, Unavailable, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import cancel

T = TypeVar("T")

Pick = Callable[[Cluster], Sequence[str]]  # A `Pick` selects some of the members' addresses.
_ASK_AGAIN_S = 0.25
_TIMES_USUAL, _MOST_PATIENCE_S = 8, 1.0


class Patience:
    """This class computes how long to wait for one node before asking another.

    If most answers are slow, the cores or the network are saturated, and more requests would make
    them slower still. A node that is silent gives no answer, and so adds nothing to the wait.
    """

    def __init__(self) -> None:
        self._took_s = deque([0.0] * 5, maxlen=5)

    def note(self, took_s: float) -> None:
        self._took_s.append(took_s)

    def at_least(self, least_s: float) -> float:
        return max(least_s, min(_TIMES_USUAL * median(self._took_s), _MOST_PATIENCE_S))


class Sources:
    """This is a set of nodes of which any one can answer a request."""

    def __init__(self, client: Client, pick: Pick, first: int = 0) -> None:
        self.client = client
        self._pick = pick
        self._picked_from = client.cluster
        self._order = rotated(pick(client.cluster), first)
        self._passed_over_at_s = -math.inf
        self._under_way = Counter[str]()  # This counts the requests in flight, by address.
        # This is the time spent on finished requests.
        self._spent_s = defaultdict[str, float](float)

    @property
    def addresses(self) -> list[str]:
        """Returns the addresses in the order in which they are asked. A new member comes last."""
        if self._picked_from is not self.client.cluster:
            self._picked_from = self.client.cluster
            listed = self._pick(self._picked_from)
            self._order = [it for it in dict.fromkeys([*self._order, *listed]) if it in listed]
        return self._order

    def prefer(self, address: str) -> None:
        if address in self.addresses:
            self._order = rotated(self._order, self._order.index(address))

    def pass_over(self, *, every_s: float) -> None:
        """Moves on from the first node, which answers but may know less than another. This is
        rate-limited, since the other nodes may be silent."""
        if now_s() - self._passed_over_at_s >= every_s:
            self._order, self._passed_over_at_s = rotated(self.addresses, 1), now_s()

    async def hedged(
        self, ask: Callable[[str], Awaitable[T]], *, hedge_s: float | None, turn: int | None = None
    ) -> T:
        """Asks one more node after each failure and each `hedge_s` of silence.

        A node that fails is asked again for as long as another is silent, since it may well recover
        sooner. The first to answer is asked first the next time, unless callers give a `turn`, by
        which they share a large load among the nodes. A slow one then gets less of it.
        """
        order = self.addresses
        unasked = list(order)
        if turn is not None:
            unasked = sorted(rotated(order, turn), key=self._load)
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
                    first_asks.append(self._start(ask, address))
                    asked[first_asks[-1]] = address
                done, _ = await asyncio.wait(
                    asked, timeout=hedge_s if unasked else None, return_when=asyncio.FIRST_COMPLETED
                )
                # A tie must not change the preference.
                for task in [it for it in asked if it in done]:
                    address = asked.pop(task)
                    try:
                        answer = task.result()
                    except WeightRelayError as error:
                        if task in first_asks:
                            errors.append(error)
                        if hedge_s is not None:
                            asked[asyncio.ensure_future(ask_again(address))] = address
                        continue
                    if turn is None and self.addresses is order and address != order[0]:
                        self.prefer(address)
                    return answer
        finally:
            await cancel(asked)
        raise summarize(errors)

    def _load(self, address: str) -> tuple[bool, int, float]:
        return self.client.is_suspect(address), self._under_way[address], self._spent_s[address]

    def _start(self, ask: Callable[[str], Awaitable[T]], address: str) -> asyncio.Future[T]:
        def count_ended(_: object) -> None:
            self._under_way[address] -= 1
            self._spent_s[address] += now_s() - began_s

        began_s, asking = now_s(), asyncio.ensure_future(ask(address))
        self._under_way[address] += 1
        asking.add_done_callback(count_ended)
        return asking


def rotated(items: Sequence[T], first: int) -> list[T]:
    first %= len(items) or 1
    return [*items[first:], *items[:first]]


def summarize(errors: Sequence[WeightRelayError]) -> WeightRelayError:
    """Returns one error for several nodes' failures, which is Missing only if all were Missing."""
    for error in errors:
        if isinstance(error, BadLog):
            return error
    if errors and all(isinstance(error, Missing) for error in errors):
        return errors[0]
    return Unavailable("; ".join(map(str, errors)) or "there is nobody to ask")
