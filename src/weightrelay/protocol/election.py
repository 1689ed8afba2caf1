"""Which host of a replica is its first, when a spare could be too.

Two first hosts would each gather hosts and serve versions of their own. So the first host holds a
lease, which its region's relays record. A host *claims* it at every relay, and then reads the
claims back. Of two that do so at once, one is sure to see the other. The relays decide nothing.

A rival counts only if every relay that could know of it names it, so one honest relay gets a
first host. The price is that a region which is split in two, relays and all, can have two.
"""

from collections.abc import Iterable, Sequence
from typing import Annotated

import msgspec

from weightrelay.protocol.freshness import DRIFT_MARGIN
from weightrelay.protocol.replica import Holding, Host
from weightrelay.protocol.reports import Word
from weightrelay.protocol.tracker import MAX_WORKERS
from weightrelay.weights.parts import MAX_PARTS, Part

RENEW_EVERY_S = 1.0
_TRIED_OF_EACH_RELAY = 2  # so that a relay that lies can't hide the true first host for long

_Hosts = Annotated[list[Host], msgspec.Meta(max_length=MAX_PARTS)]


class Candidacy(msgspec.Struct, frozen=True, array_like=True):
    """A host's question to a relay."""

    replica: Word
    host: Host
    claims: bool  # If not, it withdraws any claim that was made from its address.


class Roster(msgspec.Struct, frozen=True, array_like=True):
    """The relay's answer, about that replica."""

    hosts: _Hosts  # that it has heard from
    claimants: _Hosts
    is_new: bool = False  # It has run for less than a term, so it may have forgotten a claim.


def term_s(head_lease_s: float) -> float:
    """Of a claim. It outlasts a read of the head, so a cut from the relays costs no more."""
    return head_lease_s + 3 * RENEW_EVERY_S


class Claims:
    """A relay's record."""

    def __init__(self) -> None:
        self._by_address: dict[str, tuple[Candidacy, float]] = {}  # the longest silent first

    def take(self, asked: Candidacy, now_s: float, head_lease_s: float) -> list[Host]:
        """Returns that replica's claimants."""
        self._by_address.pop(asked.host.address, None)
        if len(self._by_address) >= MAX_WORKERS:
            del self._by_address[next(iter(self._by_address))]
        if asked.claims:
            self._by_address[asked.host.address] = asked, now_s
        since_s = now_s - term_s(head_lease_s) * DRIFT_MARGIN
        live = (claim for claim, at_s in self._by_address.values() if at_s > since_s)
        return [claim.host for claim in live if claim.replica == asked.replica][:MAX_PARTS]

    def drop(self, name: str) -> None:
        """That worker has said goodbye."""
        claims = self._by_address.items()
        self._by_address = {at: it for at, it in claims if it[0].host.name != name}


def first_part(own: Host, others: Iterable[Host], listed: Sequence[Host]) -> str:
    """The one that the first host has: stage 1, or the pattern that is listed or sorts first."""
    if (ours := Part.parse(own.part)).pattern is None:
        return str(Part(1, ours.count))
    if listed:  # That host's flags may give it another pattern than the file does.
        return own.part if listed[0].name == own.name else listed[0].part
    return min(it.part for it in (own, *_peers(own, others)))


def rivals(own: Host, rosters: Sequence[Roster]) -> list[Host]:
    informed = [roster for roster in rosters if not roster.is_new] or rosters
    named = [set(_peers(own, roster.claimants)) for roster in informed]
    return sorted(set.intersection(*named), key=lambda it: it.address) if named else []


def may_claim(own: Host, rosters: Sequence[Roster], listed: Sequence[Host]) -> bool:
    is_eligible = any(first_part(own, it.hosts, listed) == own.part for it in rosters)
    return is_eligible and not rivals(own, rosters)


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

    def fitness(it: Holding) -> tuple[bool, ...]:
        return bool(it.holds), not it.is_cut_off, not it.refusal

    return not holder.is_draining and fitness(spare) > fitness(holder)


def _peers(own: Host, hosts: Iterable[Host]) -> list[Host]:
    return [it for it in hosts if it.address != own.address and it.goes_with(own)]
