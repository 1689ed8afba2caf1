"""One stripe's feeders, and when to leave one for another.

Silence proves nothing: the piece may not have been coded yet, or be on the link. So after each
second spent waiting, the spares are asked whether they have had the piece for a while. One that
has is asked for it *as well*, and the stripe stays with whoever delivers. A false offer therefore
costs nothing, and a dead, frozen, slow or lying feeder loses in the same way.

A relay is the last spare. It has little help to lend (`relay/usher.py`), and declines once that is
used up. A worker to which nothing comes for long after that *insists*: it asks the relay anyway.

A worker that had to borrow because its feeder and its spares were all silent is *parted* from them.
Until a peer next delivers it turns to the relay at once, or each version would cost it every wait.
"""

import asyncio
import math
from collections.abc import Callable, Container, Sequence
from functools import partial
from typing import Generic, NamedTuple, TypeVar

from weightrelay.codec.piece import Attempt, Item, attempt_of
from weightrelay.errors import Declined, Missing, Unavailable, WeightRelayError
from weightrelay.io.net.sources import Sources, summarize
from weightrelay.io.process.clock import now_s
from weightrelay.io.process.tasks import cancel, mark_seen
from weightrelay.io.process.waiting import Changes
from weightrelay.protocol import fanout
from weightrelay.worker.fanout.offers import poll
from weightrelay.worker.fanout.want import Want

T = TypeVar("T")

_KEYFRAME_PATIENCE_S = 20.0  # while bytes are flowing: a second copy of a large piece is dear
_GIFT_PATIENCE_S = 4.0  # A donor lets deltas go first.
_GIFT_TIMEOUT_S = 60.0  # It has no relay to fall back on, however often its feeders are changed.
_LOST_S = 20.0  # of a race that nobody wins: a feeder may have lost the request
_LAST_CHANCE_S = 2.5  # for a spare to show that a refusal was a lie


class _Winner(NamedTuple):
    """The spare that last won a race. For a while it comes first, whatever the guide says."""

    feeder: str = ""
    attempt: Attempt = Attempt(0, 0, 0)
    until_s: float = 0.0


class Stripe(Generic[T]):
    def __init__(
        self,
        relays: Sources,
        peers: Callable[[Want[T]], list[str]],
        own: Container[Item],
        stripes: Sequence["Stripe[T]"],
    ) -> None:
        """`peers` gives the guide's feeder for a want, and then its spares. `own` is what this
        worker is waiting for itself, and not just for its peers. `stripes` is all of them."""
        self._client = relays.client
        self._relays = relays
        self._peers = peers
        self._own = own
        self._stripes = stripes
        self._wants: list[Want[T]] = []  # oldest first
        self._winner = _Winner()
        self._waited_s = 0.0  # since the spares were last asked
        self._stalled_s = 0.0  # since the last delivery
        self._declined_at_s = math.inf  # when a relay first declined, since the last delivery
        self._insisted_at_s = -math.inf
        self._parted_at_s = self._fed_at_s = -math.inf  # The latter is when a peer last delivered.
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
        if self._waited_s >= fanout.PATIENCE_S or self._is_parted():
            self._waited_s = 0.0
            for want in _worth_a_look(late):
                want.looked_at_s = now_s()
                await self._look_elsewhere(want)

    # Who is late.

    @property
    def late_feeders(self) -> set[str]:
        return {feeder for want in self._late(fanout.TICK_S) for feeder in want.asks}

    def _late_peers(self) -> set[str]:
        return self.late_feeders - {*self._relays.addresses}

    def _late(self, after_s: float) -> list[Want[T]]:
        """Not what only peers asked for. It may be an invention, and they have their own spares."""
        return [w for w in self._wants if w.item in self._own and w.age_s > after_s]

    def _are_all_late(self) -> bool:
        """One bad peer holds up only its own stripes. When several are late the cause is shared,
        and if it is a shortage of cores, then asking round would add to it."""
        own = self._late_peers()
        others = set().union(*(stripe._late_peers() for stripe in self._stripes)) - own
        return len(own) == 1 and len(others) > 1

    def _is_parted(self) -> bool:
        parted_at_s = max(stripe._parted_at_s for stripe in self._stripes)
        return parted_at_s > max(stripe._fed_at_s for stripe in self._stripes)

    def _is_arriving(self, want: Want[T]) -> bool:
        """A large piece that is on its way in good time."""
        in_time = want.is_of_keyframe and want.age_s < _KEYFRAME_PATIENCE_S
        return in_time and not all(map(self._client.is_quiet, want.asks))

    # Whom to ask.

    def _relays_for(self, want: Want[T]) -> list[str]:
        return [] if want.is_gift() else self._relays.addresses

    def _feeders(self, want: Want[T]) -> list[str]:
        """Those that may be asked without an offer. Relays are among them only for a stripe that
        has no spare. What nobody awaits any more may still arrive, but is not asked for anew."""
        if not want.is_awaited():
            return []
        peers, relays, winner = self._peers(want), self._relays_for(want), self._winner
        # A relay lends its help for one version. Otherwise a few slow moments would add up.
        is_lent = winner.feeder in relays and attempt_of(want.item) <= winner.attempt
        holds = (is_lent or winner.feeder in peers) and now_s() < winner.until_s
        return [*([winner.feeder] if holds else []), *peers, *(relays if len(peers) < 2 else [])]

    def _spares(self, want: Want[T]) -> list[str]:
        everyone = [*self._peers(want), *self._relays_for(want)]
        return [spare for spare in everyone if spare not in want.asks and spare not in want.errors]

    def _steer(self, want: Want[T]) -> None:
        """Sees that somebody is being asked, or gives the want up."""
        if want.outcome.done():
            return
        if not self._is_arriving(want):
            self._drop_former_feeders(want)
        if not want.asks and not self._was_refused(want):
            untried = (feeder for feeder in self._feeders(want) if feeder not in want.errors)
            if feeder := next(untried, None):
                self._ask(want, feeder)
        self._give_up_if_hopeless(want)

    def _drop_former_feeders(self, want: Want[T]) -> None:
        """The worker may have been given another seat, or have moved to another relay."""
        named = {*self._peers(want), *self._relays.addresses}
        if want.relay != self._relays.addresses[0]:
            named.discard(want.relay)
            want.relay = self._relays.addresses[0]
        want.drop(want.asks.keys() - named)

    def _was_refused(self, want: Want[T]) -> bool:
        """A peer that answers has tried its own feeders. Trying ours too would multiply that."""
        peers = want.errors.keys() - self._relays.addresses
        return any(isinstance(want.errors[peer], Missing | Declined) for peer in peers)

    def _give_up_if_hopeless(self, want: Want[T]) -> None:
        if want.is_gift() and want.age_s > _GIFT_TIMEOUT_S:
            want.outcome.set_exception(Unavailable(f"no peer gave {want.item} in time"))
            return
        if self._is_arriving(want) or (want.asks and not want.is_expired()):
            want.hopeful_at_s = now_s()
            return
        may_yet_come = want.asks or (want.item in self._own and self._spares(want))
        if not may_yet_come or now_s() - want.hopeful_at_s > _LAST_CHANCE_S:
            gone = Missing(f"{want.item} is no longer kept")
            want.outcome.set_exception(gone if want.asks else summarize([*want.errors.values()]))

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
            if feeder not in self._relays.addresses:
                self._fed_at_s = now_s()
            elif feeder in want.offerers and want.spares_were_silent:
                self._parted_at_s = now_s()
            if want.errors or feeder in want.offerers:
                self._move_to(feeder, want)

    def _move_to(self, winner: str, won: Want[T]) -> None:
        """The stripe's other wants leave the losers too."""
        self._winner = _Winner(winner, attempt_of(won.item), now_s() + fanout.CHOSEN_S)
        if winner in won.offerers and winner in self._relays.addresses:
            self._relays.prefer(winner)  # If that is not the worker's own, its own has failed it.
        losers = {*won.asks, *won.errors}
        for want in self._wants:
            if not want.outcome.done() and not self._is_arriving(want):
                want.drop(losers)
                if not want.asks and winner in self._feeders(want) and winner not in want.errors:
                    self._ask(want, winner)

    # Finding a spare to join the race.

    async def _look_elsewhere(self, want: Want[T]) -> None:
        donor_may_be_busy = want.is_gift() and want.asks and want.age_s < _GIFT_PATIENCE_S
        if donor_may_be_busy or self._is_arriving(want):
            return
        spare = await self._find_spare(want)
        if spare and not want.outcome.done() and spare not in want.asks:
            want.offerers.add(spare)
            self._ask(want, spare)
        elif want.asks and self._stalled_s > fanout.STALLED_S:
            want.errors.clear()  # Those that failed may have recovered.
            if len(want.asks) > 1 and now_s() - want.asked_at_s > _LOST_S:
                want.drop([next(iter(want.asks))])  # The oldest is a spare again.

    async def _find_spare(self, want: Want[T]) -> str | None:
        """A peer that offers it, or else a relay to borrow it from."""
        spares = self._spares(want)
        relays = [spare for spare in spares if spare in self._relays.addresses]
        is_hopeless = self._is_parted() and not want.is_of_keyframe
        asked = [] if is_hopeless else [spare for spare in spares if spare not in relays]
        peers = await poll(self._client, asked, want.item)
        want.spares_were_silent = peers.is_silent
        if peers.offerer:
            return peers.offerer
        # A spare that lacks it too shows that the trouble, if any, is for the rows above to mend.
        is_above = peers.heard(Missing)
        if want.is_of_keyframe:
            # It rightly takes long to get down the rows, so only spares that all fail show a fault.
            may_insist = len(peers.errors) > 1 and not is_above
        elif is_above and self._stalled_s < fanout.STALLED_S and not self._has_just_insisted():
            return None
        else:
            may_insist = True
        for relay in relays:
            if await self._may_borrow(want, relay, may_insist):
                return relay
        return None

    async def _may_borrow(self, want: Want[T], relay: str, may_insist: bool) -> bool:
        """A relay may have the piece and no help to spare. But a worker to which nothing comes
        for long after that has no honest feeder, and the 30 s matter more than the ration."""
        if want.outcome.done():
            return True  # That ends the search.
        answer = await poll(self._client, [relay], want.item)
        if answer.offerer:
            return True
        if not (may_insist and answer.heard(Declined)):
            return False
        want.hopeful_at_s = now_s()  # To give up first would start the build, and the wait, anew.
        self._declined_at_s = min(self._declined_at_s, now_s())
        if now_s() - self._declined_at_s > fanout.INSIST_S:
            self._insisted_at_s = now_s()
            return True
        return not want.is_of_keyframe and self._has_just_insisted()

    def _has_just_insisted(self) -> bool:
        """On any stripe. If so the worker doesn't wait again: it needs a manifest before its pieces
        and one version before the next, so a wait for each would add up to more than 30 s."""
        return now_s() - max(stripe._insisted_at_s for stripe in self._stripes) < fanout.CHOSEN_S


def _worth_a_look(late: list[Want[T]]) -> list[Want[T]]:
    """The oldest want of the newest attempt, and that of each other attempt in turn: a stalled
    draft's piece will never come, and mustn't hide a delay."""
    oldest = {attempt_of(want.item): want for want in reversed(late)}
    in_turn = min(oldest.values(), key=lambda want: want.looked_at_s)
    return list(dict.fromkeys([oldest[max(oldest)], in_turn]))
