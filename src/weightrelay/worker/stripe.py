"""One stripe's feeders, and when to leave one for another.

Silence proves nothing: the piece may not have been coded yet, or be on the link. So after each
second spent waiting, on one piece or on many, the spares are asked whether they have had the piece
for a while. If one has, the feeder is behind it, whether dead, frozen, slow or lying.
"""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TypeVar

from weightrelay.codec.piece import Item, attempt_of
from weightrelay.errors import Declined, Missing, WeightRelayError
from weightrelay.io.client import Client, Sources, summarize
from weightrelay.io.remote import offer_path
from weightrelay.io.tasks import Changes, cancel, now_s

T = TypeVar("T")

_TICK_S = 0.25
_PROMPT_S = 0.1  # A feeder that answers within this is not keeping anyone waiting.
_PATIENCE_S = 1.0
_BULK_PATIENCE_S = 10.0  # while bytes are flowing: leaving would waste those of a large piece
_PASSED_OVER_S = 20.0
_OFFER_TIMEOUT_S = 1.0


@dataclass(slots=True)
class Want:
    item: Item
    bulk: bool  # part of a keyframe
    peers_only: bool
    is_newest: bool
    feeder: str = ""
    asked_at_s: float = 0.0
    request: asyncio.Future[object] | None = None
    moves: int = 0
    rounds: int = 0  # of asking the spares


class Stripe:
    def __init__(self, relays: Sources, peers: Callable[[], list[str]]) -> None:
        self._client: Client = relays.client
        self._relays = relays
        self._peers = peers
        self._wants: dict[Item, Want] = {}  # oldest first
        self._passed_over_until_s: dict[str, float] = {}
        self._waited_s = 0.0
        self._changes = Changes()

    async def fetch(self, want: Want, ask: Callable[[str], Awaitable[T]]) -> T:
        errors: dict[str, WeightRelayError] = {}
        self._wants[want.item] = want
        self._changes.announce()
        try:
            while untried := [f for f in self._feeders(want) if f not in errors]:
                want.feeder, want.asked_at_s = untried[0], now_s()
                request = asyncio.ensure_future(self._ask(want.feeder, ask))
                want.request = request  # type: ignore[assignment]
                try:
                    await asyncio.wait([request])
                finally:
                    await cancel([request])
                if request.cancelled():
                    continue
                try:
                    return request.result()
                except WeightRelayError as error:
                    if self._is_from_upstream(want.feeder, error):
                        raise
                    errors[want.feeder] = error
                    if not isinstance(error, Missing):
                        self._pass_over(want.feeder)
        finally:
            del self._wants[want.item]
        raise summarize(list(errors.values()))

    async def watch(self) -> None:
        """Counts ticks and not the clock, so that a pause of this worker is nobody's fault."""
        await self._changes.until(lambda: self._wants)
        await asyncio.sleep(_TICK_S)
        if all(now_s() - want.asked_at_s < _PROMPT_S for want in self._wants.values()):
            return
        self._waited_s += _TICK_S
        for want in self._wants.values():
            if want.request and want.feeder not in self._feeders(want):
                want.request.cancel()  # The relay has seated it elsewhere.
        # A draft that has stalled mustn't hide a delay to an older version, nor the reverse.
        oldest = next(iter(self._wants.values()))
        newest = max(self._wants.values(), key=lambda want: attempt_of(want.item))
        if self._waited_s >= min(map(self._patience_s, (oldest, newest))):
            self._waited_s = 0.0
            for want in (oldest,) if newest is oldest else (oldest, newest):
                await self._look_elsewhere(want)

    async def _ask(self, feeder: str, ask: Callable[[str], Awaitable[T]]) -> T:
        try:
            return await ask(feeder)
        except WeightRelayError as error:
            if self._is_from_upstream(feeder, error):  # It may be a lie, which `watch` can show.
                await asyncio.sleep(_PATIENCE_S + 2 * _TICK_S)
            raise

    def _is_from_upstream(self, feeder: str, error: WeightRelayError) -> bool:
        """A peer that answers has tried its own feeders. Trying ours too would multiply that."""
        return feeder not in self._relays.addresses and isinstance(error, Missing | Declined)

    def _feeders(self, want: Want) -> list[str]:
        feeders = [*self._peers(), *([] if want.peers_only else self._relays.addresses)]
        return sorted(feeders, key=self._passed_over_s)

    def _patience_s(self, want: Want) -> float:
        flowing = want.bulk and not self._client.is_quiet(want.feeder)
        return (_BULK_PATIENCE_S if flowing else _PATIENCE_S) * (1 << want.moves)

    async def _look_elsewhere(self, want: Want) -> None:
        feeder, want.rounds = want.feeder, want.rounds + 1
        feeders = self._feeders(want)
        spares = [f for f in feeders if f != feeder and not self._passed_over_s(f)]
        peers = [spare for spare in spares if spare not in self._relays.addresses]
        # A relay's help is rationed. It has the newest long before the lowest rows rightly do.
        if peers and want.rounds <= (3 if want.is_newest else 1):
            spares = peers
        if not spares:  # All have let it down before, and still one may do better than this one.
            spares = [f for f in feeders if f != feeder and want.rounds > 2]
        for spare in spares:
            if await self._offers(spare, want.item):
                want.moves += 1
                self._passed_over_until_s.pop(spare, None)
                for slower in {feeder, *feeders[: feeders.index(spare)]}:
                    self._pass_over(slower)
                for other in self._wants.values():
                    if other.request and other.feeder == feeder:
                        other.request.cancel()
                return

    async def _offers(self, spare: str, item: Item) -> bool:
        try:
            await self._client.request(spare, "GET", offer_path(item), timeout_s=_OFFER_TIMEOUT_S)
        except WeightRelayError:
            return False
        return True

    def _pass_over(self, feeder: str) -> None:
        ends_s = self._passed_over_until_s
        self._passed_over_until_s = {f: ends_s[f] for f in ends_s if self._passed_over_s(f)}
        self._passed_over_until_s[feeder] = now_s() + _PASSED_OVER_S

    def _passed_over_s(self, feeder: str) -> float:
        """When it will be trusted again, or 0 if it is now."""
        until_s = self._passed_over_until_s.get(feeder, 0.0)
        return until_s if until_s > now_s() else 0.0
