"""This module elects a replica's leader, the *first host*, when a spare could lead too.

Two first hosts would be a split brain: each would gather hosts and serve its own versions. So the
first host holds a lease, which its region's relays record. A host *claims* the lease at every
relay, and then reads the claims back. If two hosts claim at once, at least one sees the other. The
relays decide nothing.

Two relays have no majority, and a host can't tell a dead relay from a partitioned relay. So a
quorum is either all the relays, or the one relay with the region's *casting vote*. That vote is a
tie-breaker which a majority of the stores lend to one relay at a time. A host needs a quorum to
take the lease. It needs a quorum to renew the lease too, until all the relays have recorded it as
the first host and have told the stores, since a relay may lose its disk.

From then on any one relay can renew the lease. So before a host *succeeds* another that is not
known to have resigned, all the relays must confirm that the old lease has expired.

A rival's claim counts if the relay with the casting vote reports it, or if every relay that could
know of the claim reports it.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import Annotated

import msgspec

from weightrelay.protocol.freshness import DRIFT_MARGIN
from weightrelay.protocol.replica import Holding, Host
from weightrelay.protocol.reports import Row, Word
from weightrelay.protocol.tracker import MAX_WORKERS
from weightrelay.weights.parts import MAX_PARTS, Part

RENEW_EVERY_S = 1.0
VOTE_S = 10.0  # A store lends its vote for this long.
_FAILURES_IN_A_TURN = 3
_TRIED_OF_EACH_RELAY = 2  # With this limit, a lying relay can't hide the true first host for long.

_Hosts = Annotated[list[Host], msgspec.Meta(max_length=MAX_PARTS)]


class Candidacy(msgspec.Struct, frozen=True, array_like=True):
    """A host sends this to a relay, to claim the lease or to learn who has claimed it."""

    replica: Word
    host: Host
    claims: bool  # If False, the host withdraws any claim that was made from its address.
    last_first: Host | None = None  # the last first host that this host followed
    wants_hosts: bool = True
    wants_vote: bool = False  # Some relay did not answer the host's last request.


class Roster(msgspec.Struct, frozen=True, array_like=True):
    """A relay answers a `Candidacy` with what it knows of that replica."""

    hosts: _Hosts  # the hosts that the relay has heard from
    claimants: _Hosts
    # The relay has run for less than a term, so it may have forgotten a claim.
    is_new: bool = False
    leading: _Hosts = []  # the hosts whose last report said that they were the first host
    # These hosts have not said goodbye, and may be running out of the relay's reach.
    silent: _Hosts = []
    vote_held_s: float | None = None  # how long the relay has held the casting vote


class Ballot(msgspec.Struct, frozen=True, array_like=True):
    """A relay asks a store for its region's casting vote."""

    region: Word
    relay: Word


def term_s(head_lease_s: float) -> float:
    """Returns how long a claim lasts. A claim outlasts the lease on a read of the head, so a
    partition from the relays stops a replica no sooner than it stops any worker."""
    return head_lease_s + 3 * RENEW_EVERY_S


class Claims:
    """Holds the claims that one relay has received."""

    def __init__(self) -> None:
        # The key is the replica and the address, so that a host can't end a claim in another
        # replica. The claims that were renewed longest ago come first.
        self._by_address: dict[tuple[str, str], tuple[Candidacy, float]] = {}

    def take(self, asked: Candidacy, now_s: float, head_lease_s: float) -> list[Host]:
        """Records or withdraws a claim, and returns the replica's live claimants."""
        self._by_address.pop(key := (asked.replica, asked.host.address), None)
        if len(self._by_address) >= MAX_WORKERS:
            del self._by_address[next(iter(self._by_address))]
        if asked.claims:
            self._by_address[key] = asked, now_s
        live = self._live(now_s, head_lease_s).values()
        return [claim.host for claim in live if claim.replica == asked.replica][:MAX_PARTS]

    def succeeded(self, firsts: Sequence[Row], now_s: float, head_lease_s: float) -> list[Row]:
        """Returns the first hosts whose claims have ended and whose successors are serving."""
        live = self._live(now_s, head_lease_s)

        def claims(row: Row) -> bool:
            return (row.condition.replica, row.address) in live

        led = {
            it.condition.replica for it in firsts if claims(it) and it.condition.state == "serving"
        }
        return [it for it in firsts if it.condition.replica in led and not claims(it)]

    def _live(self, now_s: float, head_lease_s: float) -> dict[tuple[str, str], Candidacy]:
        since_s = now_s - term_s(head_lease_s) * DRIFT_MARGIN
        return {key: claim for key, (claim, at_s) in self._by_address.items() if at_s > since_s}

    def drop(
        self,
        name: str,
        address: str | None = None,
        may_speak_for: Callable[[str], bool] = lambda _: True,
    ) -> None:
        """Drops the claims of a worker that has said goodbye.

        Only claims in replicas that the worker's keys `may_speak_for` are dropped. If `address` is
        given it must match too, since a worker of the same name may still be running elsewhere.
        """
        for key, (claim, _) in list(self._by_address.items()):
            is_its_own = claim.host.name == name and address in (None, claim.host.address)
            if is_its_own and may_speak_for(claim.replica):
                del self._by_address[key]


def first_part(own: Host, others: Iterable[Host], listed: Sequence[Host]) -> str:
    """Returns the first host's part: stage 1, or the pattern that is listed or sorts first."""
    if (ours := Part.parse(own.part)).pattern is None:
        return str(Part(1, ours.count))
    if listed:  # The listed host's flags may override the pattern in the configuration.
        return own.part if listed[0].name == own.name else listed[0].part
    return min(it.part for it in (own, *_peers(own, others)))


def rivals(own: Host, rosters: Sequence[Roster]) -> list[Host]:
    named = _agreed(rosters, lambda roster: set(_peers(own, roster.claimants)))
    for roster in rosters:
        if roster.vote_held_s is not None:
            named.update(_peers(own, roster.claimants))
    return sorted(named, key=lambda it: it.address)


def is_quorum(rosters: Sequence[Roster], relay_count: int, least_held_s: float = 0.0) -> bool:
    votes_s = (it.vote_held_s for it in rosters if it.vote_held_s is not None)
    return len(rosters) >= relay_count or any(it >= least_held_s for it in votes_s)


def settling_s(head_lease_s: float) -> float:
    """Returns how long a relay must have held the casting vote before it can grant a lease alone.

    Stores that have restarted may have lent the vote to both relays, and a lease that the other
    relay granted must first run out.
    """
    return (VOTE_S + term_s(head_lease_s)) * DRIFT_MARGIN


def may_claim(own: Host, rosters: Sequence[Roster], listed: Sequence[Host]) -> bool:
    is_eligible = any(first_part(own, it.hosts, listed) == own.part for it in rosters)
    return is_eligible and not rivals(own, rosters)


def predecessors(own: Host, rosters: Sequence[Roster], last_first: Host | None) -> set[Host]:
    """Returns the other hosts that may hold the lease, if only at a relay that hasn't answered."""

    def named_by(roster: Roster) -> set[Host]:
        known = (it for it in (*roster.silent, *roster.claimants) if it == last_first)
        return set(_peers(own, [*roster.leading, *known]))

    followed = {it for roster in rosters for it in named_by(roster) if it == last_first}
    return followed | _agreed(rosters, named_by)


def may_succeed(hosts: set[Host], rosters: Sequence[Roster], relay_count: int) -> bool:
    """Says whether the relays confirm that none of `hosts` has an unexpired lease."""
    clear = [it for it in rosters if not it.is_new and hosts.isdisjoint(it.claimants)]
    return not hosts or len(clear) >= relay_count


def possible_firsts(own: Host, rosters: Sequence[Roster], listed: Sequence[Host]) -> list[Host]:
    """Returns the other hosts that may be the first host, in the order to try them. The list goes
    beyond the claimants, because a relay that has just started knows of no claim."""
    part = first_part(own, (), listed)
    found = [*rivals(own, rosters), *(it for it in listed if it.part == part)]
    found = [it for it in found if it not in listed or it.name != own.name]
    for roster in rosters:
        part = first_part(own, roster.hosts, listed)
        named = [*roster.claimants, *(it for it in roster.hosts if it.part == part)]
        found += _peers(own, dict.fromkeys(named))[:_TRIED_OF_EACH_RELAY]
    return [it for it in dict.fromkeys(found) if it.address != own.address]


def is_fitter(spare: Holding, holder: Holding) -> bool:
    """Says whether `spare` should take over the part, because it can serve where `holder` can't. A
    holder that is draining keeps its part until its rollouts have ended."""

    def fitness(it: Holding) -> tuple[int, ...]:
        # A spare swaps only when the replica does, so it falls behind if the holder is stuck.
        can_catch_up = not (it.refusal and it.is_stuck)
        # A spare's engine is untested, so if all the hosts' engines fail, the hosts take turns.
        turns = it.engine_failures // _FAILURES_IN_A_TURN
        return bool(it.holds), not it.is_cut_off, not it.refusal, can_catch_up, -turns

    return not holder.is_draining and fitness(spare) > fitness(holder)


def _agreed(rosters: Sequence[Roster], named_by: Callable[[Roster], set[Host]]) -> set[Host]:
    informed = [roster for roster in rosters if not roster.is_new] or rosters
    return set.intersection(*map(named_by, informed)) if informed else set()


def _peers(own: Host, hosts: Iterable[Host]) -> list[Host]:
    return [it for it in hosts if it.address != own.address and it.goes_with(own)]
