"""Which host of a replica is its first, when a spare could be too.

Two first hosts would each gather hosts and serve versions of their own. So the first host holds a
lease, which its region's relays record. A host *claims* it at every relay, and then reads the
claims back. Of two that do so at once, one is sure to see the other. The relays decide nothing.

Two relays have no majority, and a host can't tell a dead one from one across a split. So it takes
the lease only from all the relays, or from the one that has the region's *casting vote*, which a
majority of the stores lend to one relay at a time. It renews the lease in the same way, until all
the relays have it on record as the first host, and have told the stores, as they may lose their
disks.

From then on any one relay is enough. So a host that might *succeed* another, which has not been
heard to resign, needs the word of all the relays that its lease has run out.

A rival counts if the relay with the vote names it, or if every relay does that could know of it.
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
VOTE_S = 10.0  # for which a store lends its voice
_FAILURES_IN_A_TURN = 3
_TRIED_OF_EACH_RELAY = 2  # so that a relay that lies can't hide the true first host for long

_Hosts = Annotated[list[Host], msgspec.Meta(max_length=MAX_PARTS)]


class Candidacy(msgspec.Struct, frozen=True, array_like=True):
    """A host's question to a relay."""

    replica: Word
    host: Host
    claims: bool  # If not, it withdraws any claim that was made from its address.
    last_first: Host | None = None  # the last that it has followed
    wants_hosts: bool = True
    wants_vote: bool = False  # Some relay did not answer its last question.


class Roster(msgspec.Struct, frozen=True, array_like=True):
    """The relay's answer, about that replica."""

    hosts: _Hosts  # that it has heard from
    claimants: _Hosts
    is_new: bool = False  # It has run for less than a term, so it may have forgotten a claim.
    leading: _Hosts = []  # whose last word was that they are the first host
    silent: _Hosts = []  # that have not said goodbye, and may be running out of its reach
    vote_held_s: float | None = None  # for how long it has had the casting vote


class Ballot(msgspec.Struct, frozen=True, array_like=True):
    """A relay asks a store for its region's casting vote."""

    region: Word
    relay: Word


def term_s(head_lease_s: float) -> float:
    """Of a claim. It outlasts a read of the head, so a cut from the relays costs no more."""
    return head_lease_s + 3 * RENEW_EVERY_S


class Claims:
    """A relay's record."""

    def __init__(self) -> None:
        # By replica too, so that none can end another's. The longest silent come first.
        self._by_address: dict[tuple[str, str], tuple[Candidacy, float]] = {}

    def take(self, asked: Candidacy, now_s: float, head_lease_s: float) -> list[Host]:
        """Returns that replica's claimants."""
        self._by_address.pop(key := (asked.replica, asked.host.address), None)
        if len(self._by_address) >= MAX_WORKERS:
            del self._by_address[next(iter(self._by_address))]
        if asked.claims:
            self._by_address[key] = asked, now_s
        live = self._live(now_s, head_lease_s).values()
        return [claim.host for claim in live if claim.replica == asked.replica][:MAX_PARTS]

    def succeeded(self, firsts: Sequence[Row], now_s: float, head_lease_s: float) -> list[Row]:
        """Of these first hosts, those whose claim has ended, and in whose place another serves."""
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
        """That worker has said goodbye, with the keys of the replicas that it may speak for.
        One of its name at another address may still be running."""
        for key, (claim, _) in list(self._by_address.items()):
            is_its_own = claim.host.name == name and address in (None, claim.host.address)
            if is_its_own and may_speak_for(claim.replica):
                del self._by_address[key]


def first_part(own: Host, others: Iterable[Host], listed: Sequence[Host]) -> str:
    """The one that the first host has: stage 1, or the pattern that is listed or sorts first."""
    if (ours := Part.parse(own.part)).pattern is None:
        return str(Part(1, ours.count))
    if listed:  # That host's flags may give it another pattern than the file does.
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
    """For how long a relay must have had the vote, to give the lease by itself. Stores that have
    restarted may have lent it twice, and the other relay's hosts then still have a term."""
    return (VOTE_S + term_s(head_lease_s)) * DRIFT_MARGIN


def may_claim(own: Host, rosters: Sequence[Roster], listed: Sequence[Host]) -> bool:
    is_eligible = any(first_part(own, it.hosts, listed) == own.part for it in rosters)
    return is_eligible and not rivals(own, rosters)


def predecessors(own: Host, rosters: Sequence[Roster], last_first: Host | None) -> set[Host]:
    """Other hosts that may have the lease, be it only at a relay that has not answered."""

    def named_by(roster: Roster) -> set[Host]:
        known = (it for it in (*roster.silent, *roster.claimants) if it == last_first)
        return set(_peers(own, [*roster.leading, *known]))

    followed = {it for roster in rosters for it in named_by(roster) if it == last_first}
    return followed | _agreed(rosters, named_by)


def may_succeed(hosts: set[Host], rosters: Sequence[Roster], relay_count: int) -> bool:
    """Whether none of these can have a lease that is still running."""
    clear = [it for it in rosters if not it.is_new and hosts.isdisjoint(it.claimants)]
    return not hosts or len(clear) >= relay_count


def possible_firsts(own: Host, rosters: Sequence[Roster], listed: Sequence[Host]) -> list[Host]:
    """Other hosts, in the order to try them. A relay that has just started knows of no claim."""
    part = first_part(own, (), listed)
    found = [*rivals(own, rosters), *(it for it in listed if it.part == part)]
    found = [it for it in found if it not in listed or it.name != own.name]
    for roster in rosters:
        part = first_part(own, roster.hosts, listed)
        named = [*roster.claimants, *(it for it in roster.hosts if it.part == part)]
        found += _peers(own, dict.fromkeys(named))[:_TRIED_OF_EACH_RELAY]
    return [it for it in dict.fromkeys(found) if it.address != own.address]


def is_fitter(spare: Holding, holder: Holding) -> bool:
    """Whether it should have the part instead, since it can serve where the holder can't. One that
    is draining keeps its part until its rollouts have ended."""

    def fitness(it: Holding) -> tuple[int, ...]:
        # A spare swaps only when the replica does, so it falls behind with a holder that is stuck.
        can_catch_up = not (it.refusal and it.is_stuck)
        # A spare's engine is untried, so hosts whose engines all fail take turns.
        turns = it.engine_failures // _FAILURES_IN_A_TURN
        return bool(it.holds), not it.is_cut_off, not it.refusal, can_catch_up, -turns

    return not holder.is_draining and fitness(spare) > fitness(holder)


def _agreed(rosters: Sequence[Roster], named_by: Callable[[Roster], set[Host]]) -> set[Host]:
    informed = [roster for roster in rosters if not roster.is_new] or rosters
    return set.intersection(*map(named_by, informed)) if informed else set()


def _peers(own: Host, hosts: Iterable[Host]) -> list[Host]:
    return [it for it in hosts if it.address != own.address and it.goes_with(own)]
