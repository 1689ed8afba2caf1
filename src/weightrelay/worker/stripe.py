"""One stripe's feeders, and when to leave one for another.

Silence proves nothing: the piece may not have been coded yet, or be on the link. So after each
second spent waiting, on one piece or on many, the spares are asked whether they have had the piece
for a while. If one has, the feeder is behind it, whether dead, frozen, slow or lying.
"""

import asyncio
from collections.abc import Awaitable, Callable, Container, Sequence
from dataclasses import dataclass
from itertools import filterfalse
from typing import TypeVar

from weightrelay.codec.piece import Attempt, Item, attempt_of
from weightrelay.errors import Declined, Missing, WeightRelayError
from weightrelay.io.client import Client, Sources, summarize
from weightrelay.io.remote import offer_path
from weightrelay.io.tasks import Changes, cancel, now_s

T = TypeVar("T")

_TICK_S = 0.25
_PROMPT_S = 0.1  # A feeder that answers within this is not keeping anyone waiting.
_ALL_LATE_WEIGHT = 0.15
_PATIENCE_S = 1.0
_BULK_PATIENCE_S = 20.0  # while bytes are flowing: leaving would waste those of a large piece
_PASSED_OVER_S = 20.0
_OFFER_TIMEOUT_S = 1.0
_INSIST_S = 5.0
_ROUNDS_IF_EXPIRED = 3
_LURES = 3


@dataclass(slots=True)
class Want:
    item: Item
    bulk: bool  # part of a keyframe
    peers_only: bool
    is_newest: bool
    is_expired: Callable[[], bool]  # whether stores and relays may have deleted it
    feeder: str = ""
    asked_at_s: float = 0.0
    request: asyncio.Future[object] | None = None
    home: str = ""  # the relay that this worker had when it made the request
    moves: int = 0
    left: str = ""  # the feeder before the last move
    rounds: int = 0  # of asking the spares
    spares_lack_it: bool = False  # One said so in this round. Silence says nothing.

    @property
    def is_hopeless(self) -> bool:
        return self.rounds > _ROUNDS_IF_EXPIRED and self.is_expired()


class Stripe:
    def __init__(
        self,
        relays: Sources,
        peers: Callable[[Want], list[str]],
        own: Container[Item],
        stripes: Sequence["Stripe"],
    ) -> None:
        """`own` is what this worker is waiting for itself. The rest, only peers have asked for."""
        self._client: Client = relays.client
        self._relays = relays
        self._peers = peers
        self._own = own
        self._stripes = stripes
        self._wants: dict[Item, Want] = {}  # oldest first
        self._passed_over_until_s: dict[str, float] = {}
        self._chosen = ""  # the spare that it moved to, which comes first whatever the relay says
        self._chosen_until_s = 0.0
        self._lent_for = Attempt(0, 0, 0)
        self._waited_s = 0.0
        self._held_by: dict[str, float] = {}  # since when each relay has had what didn't come
        self._was_refused = False  # A refusal ends a want before its rounds can reach a relay.
        self._changes = Changes()

    async def fetch(self, want: Want, ask: Callable[[str], Awaitable[T]]) -> T:
        errors: dict[str, WeightRelayError] = {}
        self._wants[want.item] = want
        self._changes.announce()
        try:
            while untried := [f for f in self._feeders(want) if f not in errors]:
                want.feeder, want.asked_at_s = untried[0], now_s()
                want.home = self._relays.addresses[0]
                request = asyncio.ensure_future(self._ask(want.feeder, ask))
                want.request = request  # type: ignore[assignment]
                try:
                    await asyncio.wait([request])
                finally:
                    await cancel([request])
                if request.cancelled():
                    if want.is_hopeless:
                        raise Missing(f"{want.item} is no longer kept")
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
        self._waited_s += _TICK_S * (_ALL_LATE_WEIGHT if self._are_others_late_too() else 1)
        for want in filterfalse(self._is_arriving, self._wants.values()):
            has_left = want.feeder == want.home != self._relays.addresses[0]
            if want.request and (has_left or want.feeder not in self._feeders(want)):
                want.request.cancel()  # It has been seated elsewhere.
        # What will never come, be it a stalled draft's or a peer's invention, mustn't hide a delay.
        wants = [w for w in self._wants.values() if w.item in self._own] or [*self._wants.values()]
        oldest, newest = wants[0], max(wants, key=lambda want: attempt_of(want.item))
        if self._waited_s >= min(map(self._patience_s, (oldest, newest))):
            self._waited_s = 0.0
            for want in (oldest,) if newest is oldest else (oldest, newest):
                if not self._is_arriving(want):
                    await self._look_elsewhere(want)

    @property
    def late_peers(self) -> set[str]:
        """Not counting what only others asked for, which may be an invention."""
        own = (want for want in self._wants.values() if want.item in self._own)
        late = (want for want in own if now_s() - want.asked_at_s > _TICK_S)
        return {want.feeder for want in late}.difference(self._relays.addresses)

    def _are_others_late_too(self) -> bool:
        """One bad peer holds up only its own stripes. When several are late the cause is shared,
        and if it is a shortage of cores, then asking round and changing feeders would add to it."""
        own = self.late_peers
        others = set().union(*(stripe.late_peers for stripe in self._stripes)) - own
        return bool(own) and len(others) > 1 and not self._was_refused

    def _is_arriving(self, want: Want) -> bool:
        """A large piece that is on its way in good time. Leaving would waste its bytes."""
        in_time = now_s() - want.asked_at_s < _BULK_PATIENCE_S
        return want.bulk and in_time and not self._client.is_quiet(want.feeder)

    async def _ask(self, feeder: str, ask: Callable[[str], Awaitable[T]]) -> T:
        try:
            answer = await ask(feeder)
        except WeightRelayError as error:
            if self._is_from_upstream(feeder, error):  # It may be a lie, which `watch` can show.
                await asyncio.sleep(_PATIENCE_S + 2 * _TICK_S)
                self._was_refused = True
            raise
        self._held_by, self._was_refused = {}, False
        return answer

    def _is_from_upstream(self, feeder: str, error: WeightRelayError) -> bool:
        """A peer that answers has tried its own feeders. Trying ours too would multiply that."""
        return feeder not in self._relays.addresses and isinstance(error, Missing | Declined)

    def _feeders(self, want: Want) -> list[str]:
        feeders = [*self._peers(want), *([] if want.peers_only else self._relays.addresses)]
        relays, chosen = self._relays.addresses, self._chosen
        # A relay lends its help for one version. Otherwise a few slow moments would add up.
        is_spent = chosen in relays and want.is_newest and attempt_of(want.item) > self._lent_for
        holds = not (is_spent or self._passed_over_s(chosen))
        chosen = chosen if holds and now_s() < self._chosen_until_s else ""
        return sorted(feeders, key=lambda f: (f != chosen, f in relays, self._passed_over_s(f)))

    def _patience_s(self, want: Want) -> float:
        """It grows with each move, so that some transfer ends. False offers mustn't add to it."""
        if self._client.is_quiet(want.feeder):
            return _PATIENCE_S * (1 << min(want.moves, 2 if want.bulk else 0))
        return (_BULK_PATIENCE_S if want.bulk else _PATIENCE_S) * (1 << want.moves)

    async def _look_elsewhere(self, want: Want) -> None:
        feeder, want.rounds = want.feeder, want.rounds + 1
        feeders = self._feeders(want)
        spares = [f for f in feeders if f != feeder and not self._passed_over_s(f)]
        if want.moves == 1 and want.left in feeders:
            spares.append(want.left)  # The offer was a lure, and the first may have caught up.
        if not spares:  # All have let it down before, and still one may do better than this one.
            spares = [f for f in feeders if f != feeder and want.rounds > 2]
        peers = [spare for spare in spares if spare not in self._relays.addresses]
        want.spares_lack_it = False
        # After a few offers that came to nothing, peers are asked only in every third round.
        is_wary = want.moves >= _LURES and peers != spares and want.rounds % 3
        spare = await self._first_to_offer([] if is_wary else peers, want)
        are_silent = len(peers) > 1 and not (spare or is_wary or want.spares_lack_it)
        # A relay's help is rationed. It has the newest long before the lowest rows rightly do.
        is_early = want.spares_lack_it and want.rounds <= (3 if want.is_newest else 1)
        if self._was_refused or not is_early:
            for relay in (spare for spare in spares if spare not in peers):
                spare = spare or await self._first_to_offer([relay], want)
        if spare:
            want.moves, want.left = want.moves + 1, feeder
            self._lent_for = attempt_of(want.item)
            is_second_loan = self._chosen == spare and now_s() < self._chosen_until_s
            self._move(feeder, spare)
            if are_silent and self._client.is_quiet(feeder):
                self._relays.prefer(spare)  # Nobody that its own relay named has answered.
            elif is_second_loan and spare in self._relays.addresses[1:]:
                self._relays.prefer(spare)  # Its own has let it down twice running.
        elif want.request and want.is_hopeless:
            want.request.cancel()  # No spare will ever show that the feeder is withholding it.

    def _move(self, feeder: str, spare: str) -> None:
        if spare not in self._relays.addresses:
            self._pass_over(feeder)
        self._passed_over_until_s.pop(spare, None)
        self._chosen, self._chosen_until_s = spare, now_s() + _PASSED_OVER_S
        for want in self._wants.values():
            if want.request and want.feeder == feeder:
                want.request.cancel()

    async def _first_to_offer(self, spares: list[str], want: Want) -> str | None:
        """All are asked at once, since any of them may be silent."""
        asked = [asyncio.ensure_future(self._offer(spare, want)) for spare in spares]
        try:
            for answer in asyncio.as_completed(asked):
                if spare := await answer:
                    return spare
        finally:
            await cancel(asked)
        return None

    async def _offer(self, spare: str, want: Want) -> str | None:
        path = offer_path(want.item)
        try:
            await self._client.ask(spare, "GET", path, timeout_s=_OFFER_TIMEOUT_S)
        except WeightRelayError as error:
            want.spares_lack_it |= isinstance(error, Missing)
            is_held = isinstance(error, Declined) and spare in self._relays.addresses
            return spare if is_held and self._must_insist(spare, want) else None
        return spare

    def _must_insist(self, relay: str, want: Want) -> bool:
        """It has the piece, and no help to spare. But a worker to which nothing has come for this
        long has no honest feeder, and the 30 s matter more than the relay's ration."""
        held_at_s = self._held_by.setdefault(relay, now_s())
        silent = want.feeder in self._relays.addresses or self._client.is_quiet(want.feeder)
        return silent and not want.bulk and now_s() - held_at_s > _INSIST_S

    def _pass_over(self, feeder: str) -> None:
        ends_s = self._passed_over_until_s
        self._passed_over_until_s = {f: ends_s[f] for f in ends_s if self._passed_over_s(f)}
        self._passed_over_until_s[feeder] = now_s() + _PASSED_OVER_S

    def _passed_over_s(self, feeder: str) -> float:
        """When it will be trusted again, or 0 if it is now."""
        until_s = self._passed_over_until_s.get(feeder, 0.0)
        return until_s if until_s > now_s() else 0.0
