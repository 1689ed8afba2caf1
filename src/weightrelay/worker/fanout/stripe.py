"""One stripe's feeders, and when to leave one for another.

Silence proves nothing: the piece may not have been coded yet, or be on the link. So after each
second spent waiting, the spares are asked whether they have had the piece for a while. One that
has is asked for it *as well*, and the stripe stays with whoever delivers. A false offer therefore
costs nothing, and a dead, frozen, slow or lying feeder loses in the same way.

A relay is the last spare, and has little help to give (`relay/usher.py`).
"""

import asyncio
import math
from collections.abc import Callable, Container, Coroutine, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Generic, TypeVar

from weightrelay.codec.piece import Attempt, Item, attempt_of
from weightrelay.errors import Declined, Missing, WeightRelayError
from weightrelay.io.client import Sources, summarize
from weightrelay.io.remote import offer_path
from weightrelay.io.tasks import Changes, cancel, mark_seen, now_s
from weightrelay.protocol import fanout

T = TypeVar("T")

_KEYFRAME_PATIENCE_S = 20.0  # while bytes are flowing: a second copy of a large piece is dear
_GIFT_PATIENCE_S = 4.0  # A donor lets deltas go first.
_LOST_S = 20.0  # of a race that nobody wins: a feeder may have lost the request
_LAST_CHANCE_S = 2.5  # for a spare to show that a refusal was a lie


@dataclass(eq=False)
class Want(Generic[T]):
    item: Item
    ask: Callable[[str], Coroutine[Any, Any, T]]
    is_of_keyframe: bool
    is_gift: bool
    is_expired: Callable[[], bool]  # whether those who had it may have let it go
    home: str = ""  # the relay that this worker had when it last looked
    since_s: float = field(default_factory=now_s)
    hopeful_at_s: float = field(default_factory=now_s)  # when somebody last might have sent it
    looked_at_s: float = field(default_factory=now_s)
    asked_at_s: float = 0.0  # of the latest in the race
    asks: dict[str, asyncio.Task[T]] = field(default_factory=dict)  # by feeder; they race
    offers: set[str] = field(default_factory=set)  # the spares that were asked on their word
    errors: dict[str, WeightRelayError] = field(default_factory=dict)
    outcome: asyncio.Future[T] = field(default_factory=asyncio.Future)

    def drop(self, feeders: Iterable[str]) -> None:
        for feeder in self.asks.keys() & feeders:
            self.asks.pop(feeder).cancel()


class Stripe(Generic[T]):
    def __init__(
        self,
        relays: Sources,
        peers: Callable[[Want[T]], list[str]],
        own: Container[Item],
        stripes: Sequence["Stripe[T]"],
    ) -> None:
        """`own` is what this worker is waiting for itself. The rest, only peers have asked for."""
        self._client = relays.client
        self._relays = relays
        self._peers = peers
        self._own = own
        self._stripes = stripes
        self._wants: list[Want[T]] = []  # oldest first
        self._chosen = ""  # the spare that last won, which comes first whatever the relay says
        self._chosen_for = Attempt(0, 0, 0)
        self._chosen_until_s = 0.0
        self._waited_s = 0.0  # since the spares were last asked
        self._stalled_s = 0.0  # since the last delivery
        self._declined_at_s = math.inf  # when a relay first had what hasn't come, and kept it
        self.insisted_at_s = -math.inf  # after waiting that out in full
        self._changes = Changes()

    async def fetch(self, want: Want[T]) -> T:
        self._wants.append(want)
        self._changes.announce()
        try:
            self._steer(want)
            return await want.outcome
        finally:
            self._wants.remove(want)
            await cancel(want.asks.values())

    async def watch(self) -> None:
        """Counts ticks and not the clock, so that a pause of this worker is nobody's fault."""
        await self._changes.until(lambda: self._wants)
        await asyncio.sleep(fanout.TICK_S)
        for want in self._wants:
            self._steer(want)
        if not (late := self._late(fanout.PROMPT_S)):
            return
        self._stalled_s += fanout.TICK_S
        self._waited_s += fanout.TICK_S * (fanout.ALL_LATE_WEIGHT if self._are_all_late() else 1)
        if self._waited_s >= fanout.PATIENCE_S:
            self._waited_s = 0.0
            # The first of the newest attempt, and of each other in turn: a stalled draft's piece
            # will never come, and mustn't hide a delay.
            firsts = {attempt_of(want.item): want for want in reversed(late)}
            in_turn = min(firsts.values(), key=lambda want: want.looked_at_s)
            for want in dict.fromkeys([firsts[max(firsts)], in_turn]):
                want.looked_at_s = now_s()
                await self._look_elsewhere(want)

    @property
    def late_feeders(self) -> set[str]:
        return {feeder for want in self._late(fanout.TICK_S) for feeder in want.asks}

    @property
    def late_peers(self) -> set[str]:
        return self.late_feeders - {*self._relays.addresses}

    def _late(self, after_s: float) -> list[Want[T]]:
        """Not what only peers asked for. It may be an invention, and they have their own spares."""
        return [w for w in self._wants if w.item in self._own and now_s() - w.since_s > after_s]

    def _are_all_late(self) -> bool:
        """One bad peer holds up only its own stripes. When several are late the cause is shared,
        and if it is a shortage of cores, then asking round would add to it."""
        own = self.late_peers
        others = set().union(*(stripe.late_peers for stripe in self._stripes)) - own
        return len(own) == 1 and len(others) > 1

    def _is_let_down(self, want: Want[T]) -> bool:
        """A worker waits before it insists, but not for each item: it needs a manifest before its
        pieces and one version before the next, so the waits would add up to more than 30 s."""
        insisted_at_s = max(stripe.insisted_at_s for stripe in self._stripes)
        return not want.is_of_keyframe and now_s() - insisted_at_s < fanout.CHOSEN_S

    # Whom to ask.

    def _feeders(self, want: Want[T]) -> list[str]:
        """Those that may be asked without an offer. A worker that has spares spares the relays."""
        peers, relays = self._peers(want), [] if want.is_gift else self._relays.addresses
        # A relay lends its help for one version. Otherwise a few slow moments would add up.
        is_lent = self._chosen in relays and attempt_of(want.item) <= self._chosen_for
        holds = (is_lent or self._chosen in peers) and now_s() < self._chosen_until_s
        return [*([self._chosen] if holds else []), *peers, *(relays if len(peers) < 2 else [])]

    def _spares(self, want: Want[T]) -> list[str]:
        everyone = [*self._peers(want), *([] if want.is_gift else self._relays.addresses)]
        return [spare for spare in everyone if spare not in want.asks and spare not in want.errors]

    def _steer(self, want: Want[T]) -> None:
        """Sees that somebody is being asked, or gives the want up."""
        if want.outcome.done():
            return
        if not self._is_arriving(want):  # The worker may have been seated elsewhere.
            home, want.home = want.home, self._relays.addresses[0]
            named = {*self._peers(want), *self._relays.addresses} - ({home} - {want.home})
            want.drop(want.asks.keys() - named)
        untried = [feeder for feeder in self._feeders(want) if feeder not in want.errors]
        if untried and not want.asks and not self._was_refused(want):
            self._ask(want, untried[0])
        may_be_offered = want.item in self._own and self._spares(want)
        if self._is_arriving(want) or (want.asks and not want.is_expired()):
            want.hopeful_at_s = now_s()
        elif now_s() - want.hopeful_at_s > _LAST_CHANCE_S or not (want.asks or may_be_offered):
            gone = Missing(f"{want.item} is no longer kept")
            want.outcome.set_exception(gone if want.asks else summarize([*want.errors.values()]))

    def _was_refused(self, want: Want[T]) -> bool:
        """A peer that answers has tried its own feeders. Trying ours too would multiply that."""
        peers = want.errors.keys() - self._relays.addresses
        return any(isinstance(want.errors[peer], Missing | Declined) for peer in peers)

    def _is_arriving(self, want: Want[T]) -> bool:
        """A large piece that is on its way in good time."""
        in_time = want.is_of_keyframe and now_s() - want.since_s < _KEYFRAME_PATIENCE_S
        return in_time and not all(map(self._client.is_quiet, want.asks))

    # The race.

    def _ask(self, want: Want[T], feeder: str) -> None:
        want.asks[feeder], want.asked_at_s = asyncio.create_task(want.ask(feeder)), now_s()
        want.asks[feeder].add_done_callback(partial(self._on_answer, want, feeder))

    def _on_answer(self, want: Want[T], feeder: str, ask: asyncio.Task[T]) -> None:
        mark_seen(ask)
        if want.outcome.done() or want.asks.get(feeder) is not ask or ask.cancelled():
            return
        del want.asks[feeder]
        if isinstance(error := ask.exception(), WeightRelayError):
            want.errors[feeder], want.hopeful_at_s = error, now_s()
            self._steer(want)
        elif error:
            want.outcome.set_exception(error)
        else:
            want.outcome.set_result(ask.result())
            self._stalled_s, self._declined_at_s = 0.0, math.inf
            if want.errors or feeder in want.offers:
                self._move(want, feeder)

    def _move(self, won: Want[T], winner: str) -> None:
        self._chosen, self._chosen_for = winner, attempt_of(won.item)
        self._chosen_until_s = now_s() + fanout.CHOSEN_S
        if winner in won.offers and winner in self._relays.addresses:
            self._relays.prefer(winner)  # If that is another, its own relay has let it down.
        losers = {*won.asks, *won.errors}
        for want in self._wants:
            if not want.outcome.done() and not self._is_arriving(want):
                want.drop(losers)
                if not want.asks and winner in self._feeders(want) and winner not in want.errors:
                    self._ask(want, winner)

    # Offers.

    async def _look_elsewhere(self, want: Want[T]) -> None:
        is_yielding = want.is_gift and want.asks and now_s() - want.since_s < _GIFT_PATIENCE_S
        if is_yielding or self._is_arriving(want):
            return
        spares, errors = self._spares(want), list[WeightRelayError]()
        relays = [spare for spare in spares if spare in self._relays.addresses]
        spare = await self._first_to_offer(want, [s for s in spares if s not in relays], errors)
        # A spare that lacks it too shows that the trouble, if any, is for those above to mend.
        is_above = any(isinstance(error, Missing) for error in errors)
        is_stalled = self._stalled_s >= fanout.STALLED_S or self._is_let_down(want)
        if want.is_of_keyframe or not is_above or is_stalled:
            # A keyframe rightly takes long to get down the rows, so silent spares must show it.
            may_insist = not want.is_of_keyframe or (len(errors) > 1 and not is_above)
            for relay in relays:
                spare = spare or await self._borrow(want, relay, may_insist)
        if spare and not want.outcome.done() and spare not in want.asks:
            want.offers.add(spare)
            self._ask(want, spare)
        elif want.asks and self._stalled_s > fanout.STALLED_S:
            want.errors.clear()  # Those that failed may have recovered.
            if len(want.asks) > 1 and now_s() - want.asked_at_s > _LOST_S:
                want.drop([next(iter(want.asks))])  # It is a spare again.

    async def _borrow(self, want: Want[T], relay: str, may_insist: bool) -> str | None:
        """A relay may have the piece and no help to spare. But a worker to which nothing comes
        for long after that has no honest feeder, and the 30 s matter more than the ration."""
        errors: list[WeightRelayError] = []
        if want.outcome.done() or await self._first_to_offer(want, [relay], errors):
            return relay
        if not (may_insist and isinstance(errors[0], Declined)):
            return None
        want.hopeful_at_s = now_s()  # To give up first would start the build, and the wait, anew.
        self._declined_at_s = min(self._declined_at_s, now_s())
        if now_s() - self._declined_at_s > fanout.INSIST_S:
            self.insisted_at_s = now_s()
            return relay
        return relay if self._is_let_down(want) else None

    async def _first_to_offer(
        self, want: Want[T], spares: list[str], errors: list[WeightRelayError]
    ) -> str | None:
        """All are asked at once, since any of them may be silent."""

        async def offer(spare: str) -> str:
            path = offer_path(want.item)
            await self._client.ask(spare, "GET", path, timeout_s=fanout.OFFER_TIMEOUT_S)
            return spare

        asked = [asyncio.create_task(offer(spare)) for spare in spares]
        try:
            for answer in asyncio.as_completed(asked):
                try:
                    return await answer
                except WeightRelayError as error:
                    errors.append(error)
        finally:
            await cancel(asked)
        return None
