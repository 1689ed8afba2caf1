"""What a fault breaks, and what docs/guarantees.md excuses because of it.

No injector names its own excuses. It says what is down, full or unreachable, and the excuses follow
from the definitions in the guarantees, for one fault or for the sum of two.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, fields
from itertools import combinations
from typing import TypedDict

from weightrelay.local.network import Host
from weightrelay.local.topology import BUCKET

Names = frozenset[str]


class Fleet:
    def __init__(self, hosts: Iterable[Host], replicas: Iterable[Mapping[str, str]] = ()) -> None:
        """A replica gives its hosts' parts, the first host's first."""
        replicas = list(replicas)
        self.replicas = [list(replica) for replica in replicas]
        self.parts = {host: part for replica in replicas for host, part in replica.items()}
        self.hosts = {host.name: host for host in hosts}
        self.regions = list(dict.fromkeys(h.region for h in self.hosts.values() if h.region))

    def having(self, *roles: str) -> list[str]:
        return [name for name, host in self.hosts.items() if host.role in roles]

    def within(self, region: str | None, *roles: str) -> list[str]:
        """Of every role, if none is given. None is the trainer's region."""
        names = self.having(*roles) if roles else self.hosts
        return [name for name in names if self.hosts[name].region == region]

    def with_replicas(self, workers: Iterable[str]) -> list[str]:
        """These, and the other hosts of their replicas."""
        named = set(workers)
        named.update(*(hosts for hosts in self.replicas if not named.isdisjoint(hosts)))
        return [worker for worker in self.having("worker") if worker in named]


@dataclass(frozen=True)
class Damage:
    down: Names = frozenset()  # dead or frozen
    dead: Names = frozenset()
    erased: Names = frozenset()  # has lost some or all of what was on its disk
    full: Names = frozenset()
    severed: frozenset[Names] = frozenset()  # pairs; TCP needs both directions
    starved: Names = frozenset()  # workers whose link can't carry the versions
    rotted: Names = frozenset()  # workers with bad bits in memory
    skewed: Names = frozenset()  # stores whose wall clocks the bucket refuses
    lost_a_server: Names = frozenset()  # workers with several engines

    def __or__(self, other: "Damage") -> "Damage":
        return Damage(*(getattr(self, f.name) | getattr(other, f.name) for f in fields(self)))

    def joins(self, one: str, other: str) -> bool:
        pair = Names((one, other))
        return not pair & self.down and pair not in self.severed

    def reaching(self, names: Iterable[str], any_of: list[str]) -> list[str]:
        return [n for n in names if any(n != to and self.joins(n, to) for to in any_of)]


class Excuses(TypedDict):
    unconnected: list[str]
    cut_off: list[str]
    restarted: list[str]
    rotted: list[str]
    lost_hosts: list[str]
    publishing_may_fail: bool
    publishing_must_fail: bool
    exports_may_fail: bool
    lost_a_server: list[str]


def excuses(fleet: Fleet, own: Damage, standing: Damage) -> Excuses:
    """For a fault that strikes while the `standing` damage lasts."""
    damage = own | standing
    members, workers = fleet.having("etcd"), fleet.having("worker")
    majority = damage.reaching(members, members)  # Of three, any two will do.
    stores = damage.reaching(fleet.having("store"), majority)
    signing = damage.reaching(stores, fleet.having("store"))  # A lone store signs no read.
    connected = {
        worker
        for region in fleet.regions
        for worker in damage.reaching(
            fleet.within(region, "worker"), damage.reaching(fleet.within(region, "relay"), signing)
        )
    }
    sound = [store for store in stores if store not in damage.erased]
    at_hand = [store for store in damage.reaching(stores, ["trainer"]) if store not in damage.full]
    writable = [store for store in at_hand if store in sound]
    can_publish = (
        damage.reaching(["trainer"], majority)
        and any(damage.joins(*pair) for pair in combinations(writable, 2))
        and len(set(at_hand) - damage.skewed) > 1
    )
    lost_hosts = [
        host
        for first, *others in fleet.replicas
        for host in (first, *others)
        if host in damage.down or Names((first, host)) in damage.severed
    ]
    spares_down = (damage.down.intersection(fleet.having(role)) for role in ("store", "etcd"))
    return Excuses(
        unconnected=fleet.with_replicas({*workers} - connected | damage.starved | {*lost_hosts}),
        cut_off=[w for w in workers if w not in connected and w not in damage.down],
        restarted=[w for w in workers if w in own.dead],
        rotted=sorted(fleet.with_replicas(own.rotted)),
        lost_hosts=lost_hosts,
        publishing_may_fail=not can_publish or BUCKET in damage.down,
        publishing_must_fail=BUCKET in damage.down or max(map(len, spares_down)) > 1,
        exports_may_fail=len(sound) < 2,
        lost_a_server=sorted(own.lost_a_server),
    )


def older_may_go(fleet: Fleet, own: Damage, standing: Damage) -> bool:
    """One full store releases nothing, unless a second store can't take a write either."""
    damage, stores = own | standing, Names(fleet.having("store"))
    parted = (pair for pair in damage.severed if pair.issubset(fleet.within(None)))
    harmed = damage.full.union(damage.down, damage.erased, damage.skewed, *parted)
    is_short = bool(damage.full & stores) and len(harmed & stores) > 1
    return is_short or stores | {BUCKET} <= damage.erased
