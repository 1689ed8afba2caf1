"""Turns a seed into each cluster's faults. It decides everything but the machine's own timing."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from random import Random

from tests.faults import replica_kinds
from tests.faults.kinds import KINDS as USUAL_KINDS
from tests.faults.kinds import Fault, Moment
from tests.faults.rig import FLEET, SETTINGS

KINDS = USUAL_KINDS | replica_kinds.KINDS
OVERLAP_SHARE = 0.45
# Longer than the 30 s in which a version is due, so that healing can't be what saves a worker.
LONG_HOLD_S, LONG_HOLD_SHARE = 35.0, 0.03
_DELAYS_S: dict[Moment, float] = {
    "any": 2.0,
    "mid_publish": 0.12,
    "after_publish": 0.0,
    "mid_transfer": 0.3,
}


@dataclass(frozen=True)
class Strike:
    kind: str
    fault: Fault
    moment: Moment
    delay_s: float
    hold_s: float


# One fault, or two, of which the second strikes and is healed while the first lasts.
Episode = tuple[Strike, ...]


def plan(seed: int, kinds: Sequence[str], faults: int, clusters: int) -> list[list[Episode]]:
    """Every kind is dealt once before any is dealt again."""
    rng = Random(seed)
    deck: list[str] = []
    while len(deck) < faults:
        deck += rng.sample(kinds, len(kinds))
    hands = [deck[index:faults:clusters] for index in range(min(clusters, faults))]
    return [_overlap([draw(kind, rng) for kind in hand], rng) for hand in hands]


def draw(name: str, rng: Random) -> Strike:
    kind = KINDS[name]
    moments = [kind.moment] if kind.moment else list(_DELAYS_S)
    moment = rng.choice(moments)
    # Half heal before anyone is cut off, and half after.
    hold_s = rng.choice([rng.uniform(0.2, 2.5), SETTINGS.lease_s + rng.uniform(0.5, 5.0)])
    return Strike(name, kind.draw(rng), moment, rng.uniform(0, _DELAYS_S[moment]), hold_s)


def _overlap(strikes: list[Strike], rng: Random) -> list[Episode]:
    episodes: list[Episode] = []
    while strikes:
        first = strikes.pop(0)
        second = next((strike for strike in strikes[:8] if may_overlap(first, strike)), None)
        if second and rng.random() < OVERLAP_SHARE:
            strikes.remove(second)
            episodes.append((first, second))
        elif rng.random() < LONG_HOLD_SHARE:
            episodes.append((replace(first, hold_s=LONG_HOLD_S),))
        else:
            episodes.append((first,))
    return episodes


def may_overlap(first: Strike, second: Strike) -> bool:
    if KINDS[first.kind].alone or KINDS[second.kind].alone:
        return False
    if KINDS[second.kind].moment:  # The first may have stopped the publish that it waits for.
        return False
    nodes, damage = {*first.fault.nodes, *second.fault.nodes}, first.fault.damage
    if len(nodes) < len(first.fault.nodes) + len(second.fault.nodes):
        return False
    erased = (damage | second.fault.damage).erased
    stores, members = set(FLEET.having("store")), set(FLEET.having("etcd"))
    # Only the loss of one disk is promised, and a new member needs both others to let it in.
    rejoins = erased & members and (len(nodes & members) > 1 or damage.severed)
    return len(erased & stores) < 2 and not rejoins
