"""This module takes and renews a first host's lease. `protocol/election.py` has the rules."""

import asyncio
import contextlib
import math
from collections.abc import Callable

from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.net.hedging import Sources
from weightrelay.protocol import messages
from weightrelay.protocol.election import (
    RENEW_EVERY_S,
    Candidacy,
    Roster,
    is_quorum,
    may_succeed,
    predecessors,
    rivals,
    settling_s,
    term_s,
)
from weightrelay.protocol.replica import Host
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.runtime.waiting import Notifier
from weightrelay.worker.head_watcher import HeadWatcher

_ANSWER_S = 5.0
_STRAGGLER_S = 1.0  # Once one relay has answered, the others get this long.


class FirstHostLease:
    def __init__(
        self, replica: str, host: Host, relays: Sources, watcher: HeadWatcher, changes: Notifier
    ) -> None:
        self._replica, self._host = replica, host
        self._relays, self._watcher, self._changes = relays, watcher, changes
        self._taken_at_s = self._renewed_at_s = -math.inf
        # No earlier first host has served a later version than this.
        self._floor: int | None = None
        self._is_on_record = False  # This is true once every relay has recorded this first host.
        self._misses_a_relay = False
        self.last_first: Host | None = None  # This is the last first host that this host followed.
        # This says why the lease was refused, if an operator must act.
        self.doubt: str | None = None

    def lack(self, version: int) -> str | None:
        """Returns why the lease's holder may not serve this version, or None if it may."""
        if self._has_run_out:
            return "no relay has confirmed that it is still the first host"
        if self._floor is None or version < self._floor:
            return "it has just become the first host, and must reach the head"
        return None

    async def withdraw(self) -> list[Roster]:
        """Withdraws this host's claim, and returns what the relays know of the replica."""
        return await self._ask(claims=False, wants_hosts=True)

    async def take(self) -> None:
        known = await self.withdraw()
        asked_at_s, rosters = await self._claim_anew(known) if known else (0.0, [])
        if not rosters:
            raise Unavailable("no relay is answering")
        if others := rivals(self._host, rosters):
            await self.withdraw()
            # Both may have withdrawn, so the higher address backs off.
            if others[0].address < self._host.address:
                await asyncio.sleep(2 * (RENEW_EVERY_S + _STRAGGLER_S))
            raise Unavailable(f"{others[0].name} is becoming the first host")
        self._begin(asked_at_s)
        self.last_first = None

    def _begin(self, asked_at_s: float) -> None:
        self._taken_at_s = self._renewed_at_s = asked_at_s
        self._floor, self._is_on_record = None, False

    async def keep(self, is_follower: Callable[[Host], bool]) -> None:
        """Renews the lease until it has expired and another host may have it.

        A follower's claim is ignored, since it must have been delayed and overtaken by its
        withdrawal.
        """
        await first_of(self._renew(is_follower), self._find_floor())

    async def _renew(self, is_follower: Callable[[Host], bool]) -> None:
        while True:
            await asyncio.sleep(RENEW_EVERY_S)
            if had_run_out := self._has_run_out:
                # Withdraw first, since behind a one-way partition its claims would keep a spare
                # out.
                if not (known := await self.withdraw()):
                    continue
                try:
                    asked_at_s, rosters = await self._claim_anew(known)
                except Unavailable:
                    return
            else:
                asked_at_s, rosters = now_s(), await self._claim_again()
                if self._has_run_out:
                    continue
            if not all(map(is_follower, rivals(self._host, rosters))):
                if had_run_out:
                    return
            elif rosters:
                self._renewed_at_s = asked_at_s
                if had_run_out:  # Another host may have led meanwhile, and gone again.
                    self._begin(asked_at_s)
                    self._changes.announce()

    async def _claim_again(self) -> list[Roster]:
        """Renews the claim, and returns the rosters, or none unless enough relays answer."""
        # During the first term, a relay's record may be of an earlier term.
        may_be_on_record = not self._misses_a_relay and now_s() - self._taken_at_s > self._term_s
        rosters = await self._ask(
            claims=True, wants_hosts=may_be_on_record and not self._is_on_record
        )
        count = len(self._relays.addresses)
        self._is_on_record |= sum(self._host in it.leading for it in rosters) >= count
        return rosters if self._is_on_record or is_quorum(rosters, count) else []

    async def _claim_anew(self, known: list[Roster]) -> tuple[float, list[Roster]]:
        """Makes a new claim. Returns when it read the claims back, and what it read."""
        earlier = predecessors(self._host, known, self.last_first)
        self._check_succeeds(earlier, known)
        await self._ask(claims=True)
        asked_at_s, rosters = now_s(), await self._ask(claims=True)
        self._check_succeeds(earlier, rosters)
        return asked_at_s, rosters

    def _check_succeeds(self, earlier: set[Host], rosters: list[Roster]) -> None:
        self.doubt, count = None, len(self._relays.addresses)
        if not may_succeed(earlier, rosters, count):
            name = min(it.name for it in earlier)
            why = f"{name} may still be the first host"
            if len(rosters) < count:
                self.doubt = (
                    f"{why}, at a relay that is not answering: start that relay, or if {name} is"
                    f" gone, run `weightrelay forget {name}`"
                )
            raise Unavailable(self.doubt or why)
        read = self._watcher.read
        if not is_quorum(rosters, count, settling_s(read.lease_s if read else math.inf)):
            self.doubt = "a relay is not answering: waiting until the stores let another act alone"
            raise Unavailable(self.doubt)

    async def candidates(self) -> list[Host]:
        """Returns the other running hosts of this host's part, while it holds the lease."""
        rosters, own = await self._ask(claims=not self._has_run_out, wants_hosts=True), self._host
        hosts = (host for roster in rosters for host in roster.hosts)
        return [it for it in hosts if it.part == own.part and it.name != own.name]

    async def _find_floor(self) -> None:
        watcher = self._watcher
        while True:
            while not (watcher.read and watcher.read.asked_at_s > self._taken_at_s):
                await watcher.refresh(self._taken_at_s, _ANSWER_S)
            self._floor = watcher.read.version
            self._changes.announce()
            await self._changes.until(lambda: self._floor is None)

    @property
    def _has_run_out(self) -> bool:
        return now_s() - self._renewed_at_s >= self._term_s

    @property
    def _term_s(self) -> float:
        return term_s(self._watcher.read.lease_s if self._watcher.read else 0.0)

    async def _ask(self, *, claims: bool, wants_hosts: bool = False) -> list[Roster]:
        body = messages.encode(
            Candidacy(
                self._replica,
                self._host,
                claims,
                self.last_first,
                wants_hosts,
                self._misses_a_relay,
            )
        )
        rosters, is_answered = list[Roster](), asyncio.Event()

        async def ask(relay: str) -> None:
            with contextlib.suppress(WeightRelayError):
                client = self._relays.client
                reply = await client.ask(relay, "POST", "/replica", body, timeout_s=_ANSWER_S)
                rosters.append(messages.decode(reply, Roster))
                is_answered.set()

        async def give_up_stragglers() -> None:
            await is_answered.wait()
            await asyncio.sleep(_STRAGGLER_S)

        async def ask_all() -> None:
            await gather_or_cancel(*map(ask, self._relays.addresses))

        await first_of(ask_all(), give_up_stragglers())
        self._misses_a_relay = len(rosters) < len(self._relays.addresses)
        return rosters
