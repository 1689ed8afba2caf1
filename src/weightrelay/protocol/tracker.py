"""This module decides which pieces a relay downloads, and to which workers it announces them.

A relay that served each of its workers would send 300 copies of a version. So workers supply each
other, and the relay is their tracker, as in BitTorrent. It gives each worker a few random peers,
and announces each new piece to only one or two workers, the piece's *seeds* (super-seeding). An
item is *shown* to a worker when the relay announces it to that worker.

A worker whose peers can't or won't supply it reports that it has stalled. The relay then *unchokes*
a few stalled workers, which means that it announces to them all that it holds so far. It also
introduces the stalled workers to each other.

All workers present the same certificate, so a malicious worker can connect any number of times (a
Sybil attack). Seeds, lists of peers and help are therefore shared out among the hosts that
connections come from. But the attacker may have many hosts, or share its victims' hosts. So a
worker that keeps lacking what the relay holds is *rescued*: it is unchoked outside any quota,
because of its own wait alone, and only its own report can choke it again.

A worker that accepts no inbound connection can't pass pieces on, so it is never a seed, and is
listed last. If it has no peer either, it gets each version directly, in its turn. See `reach.py`.
"""

import math
import random
from collections import Counter
from collections.abc import Container, Hashable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import chain, zip_longest
from typing import Generic, TypeVar

from weightrelay.codec.piece import Item, attempt_of
from weightrelay.codec.placement import MAX_PIECES, PIECES_PER_RANGE
from weightrelay.protocol.announcements import ItemSet, Series, locate_all

T = TypeVar("T")
W = TypeVar("W", bound=Hashable)

MAX_WORKERS = 20_000
# Each worker picks this many peers, and is picked by as many on average.
PICKED_PEERS = 3
# The relay that owns a piece seeds it to this many workers, and each other relay seeds it to one.
# The owner also sends it to the other relay, so on average each relay sends two copies.
OWNER_SEEDS = 2

_LISTED_PEERS = 6
_LEAST_UNCHOKED = 2
# The quota of unchoked workers grows by the first factor, so that 300 workers with no peers are all
# served within 30 s. If unchoked workers have stalled, the relay may be overloaded, and the quota
# grows by the second factor.
_FAST_GROWTH, _SLOW_GROWTH = 8, 2
# If more unchoked workers than this stall, the relay is overloaded. Fewer may be slow themselves.
_MOST_UNHELPED = 4
# A worker is sure to be rescued after this many more stalls. A bootstrapping worker waits longer,
# because it has a later deadline and costs far more. Until then the chance of a rescue grows from
# one in `_RESCUE_ODDS`, so that the first few rescued workers can supply the rest.
RESCUE_STALLS, _BOOTSTRAP_RESCUE_STALLS, _RESCUE_ODDS = 2, 6, 256
# A piece that the relay holds has usually reached every worker in this time.
_SPREAD_S = 4.5

# A keyframe's piece may need several times as long to spread as it took to cross the link.
_SPREADING_CROSSINGS, _MOST_SPREADING_S = 5, 20.0


def spreading_s(crossing_s: float, stall_s: float) -> float:
    """Returns how long a keyframe's piece is shown only to its seeds, given its time on the link.

    Where pieces take seconds, workers stall although nothing is wrong. If the unchoked workers took
    each new piece from the relay, the relay's NIC would fall behind the link, and all would stall.
    """
    return min(max(_SPREADING_CROSSINGS * crossing_s - stall_s, 0.0), _MOST_SPREADING_S)


def owned_by(rank: int, relay_count: int, series: Series) -> int:
    """Returns the items of a series that the relay with this `rank` downloads over the link."""
    return _turns(relay_count)[(rank + series.version) % relay_count]


@lru_cache(maxsize=4)
def _turns(count: int) -> list[int]:
    """Returns one bitmap for each of `count` relays. Ownership rotates from range to range as well
    as within a range, because most ranges have only one piece."""
    period = count * PIECES_PER_RANGE
    one_period = (1).to_bytes(period // 8, "little")
    repeats = int.from_bytes(one_period * (MAX_PIECES // period + 1), "little")
    turns = [0] * count
    for position in range(period):
        turns[(position + position // PIECES_PER_RANGE) % count] |= repeats << position
    return turns


@dataclass
class _Wait:
    """Tracks one worker's consecutive stalls for items that the relay held."""

    stalled_at_s: float = -math.inf
    # The wait begins with the first stall that was later repeated for the same item. Until a stall
    # is repeated, the worker's peers are bringing what it lacks, however slowly.
    began_s: float = math.inf
    # This has the items that the worker asked for in each series, and when it asked.
    asked: dict[Series, tuple[int, float]] = field(default_factory=dict)

    def add(self, series: Series, items: int, now_s: float, stall_s: float) -> None:
        before, at_s = self.asked.get(series, (0, now_s))
        if not before & items:
            self.asked[series] = items, now_s
        elif now_s - at_s > stall_s / 2:
            self.began_s = min(self.began_s, at_s)
        self.stalled_at_s = now_s


@dataclass
class _Worker:
    address: str
    host: str
    seeded: ItemSet = field(default_factory=ItemSet)
    is_alone: bool = False
    turn_at_s: float = -math.inf  # when the worker was last shown the rationed items
    unchoked_version: int = 0
    wait: _Wait = field(default_factory=_Wait)
    rescued_version: int = 0
    # This has the items that the worker lacked while it was late with a delta, and when.
    lacked: dict[Series, tuple[int, float]] = field(default_factory=dict)


@dataclass
class _Round(Generic[W]):
    """Holds the quota for one round of unchoking. A round lasts one stall timeout, after which a
    stalled worker asks again."""

    began_s: float
    quota: int = _LEAST_UNCHOKED
    # These workers were refused in the previous round, and get a larger quota.
    refused: Container[W] = ()
    # This maps each worker that has stalled to whether it was admitted.
    stalled: dict[W, bool] = field(default_factory=dict)
    admitted: Counter[Hashable] = field(default_factory=Counter)  # by host
    # These are the hosts of workers that stalled although they were already unchoked.
    unhelped: set[Hashable] = field(default_factory=set)

    def admit(self, worker: W, host: Hashable, extra: int = 0) -> bool:
        """Says whether a stalled worker fits in this round's quota, and counts it if so.

        Each other host uses one place of the quota, however many of its workers were admitted. If
        `extra` places are given, a worker that was refused is considered again.
        """
        if worker not in self.stalled or (extra > 0 and not self.stalled[worker]):
            growth = _SLOW_GROWTH if len(self.unhelped) > 1 else _FAST_GROWTH
            quota = growth * self.quota if worker in self.refused else self.quota
            other_hosts = len(self.admitted) - (host in self.admitted)
            self.stalled[worker] = other_hosts + self.admitted[host] < quota + extra
            if self.stalled[worker]:
                self.admitted[host] += 1
        return self.stalled[worker]

    def next(self, now_s: float, stall_s: float) -> "_Round[W]":
        if now_s - self.began_s >= 3 * stall_s:
            return _Round(now_s)
        refused = {worker for worker, was_admitted in self.stalled.items() if not was_admitted}
        return _Round(now_s, max(self.quota, len(self.stalled) - len(refused)), refused)


class Tracker(Generic[W]):
    """Tracks a region's workers. A worker is identified by its connection, `W`, so that no worker
    can impersonate another."""

    def __init__(
        self,
        rng: random.Random,
        stall_s: float,
        spreading: ItemSet | None = None,
        held_back: ItemSet | None = None,
        rationed: ItemSet | None = None,
    ) -> None:
        """Makes a tracker, with three sets of items that limit what is shown.

        Items in `spreading` are shown only to their seeds: see `spreading_s`. A part's only worker
        is shown those too, but not the items that are `held_back` for another relay to send. A
        worker with no peer is shown everything, but `rationed` items only in its turn.
        """
        self._rng = rng
        self._stall_s = stall_s
        self._workers: dict[W, _Worker] = {}
        self._unreachable: dict[W, None] = {}
        self._hosts = Counter[str]()  # the number of workers on each host
        self._turns: list[W] = []  # one worker of each host not yet seeded in this pass
        self._round = _Round[W](-math.inf)
        self._newest_version = 0
        self.spreading = spreading or ItemSet()
        self._held_back = held_back or ItemSet()
        self._rationed = rationed or ItemSet()

    def __len__(self) -> int:
        return len(self._workers)

    def __iter__(self) -> Iterator[W]:
        return iter(self._workers)

    def join(self, worker: W, address: str, host: str = "") -> list[str]:
        """Registers a worker, and returns some peers. A worker calls again when it loses a peer.

        `address` is what the worker claims, and `host` is where its connection really comes from.
        """
        if worker not in self._workers and len(self._workers) < MAX_WORKERS:
            self._workers[worker] = _Worker(address, host)
            self._hosts[host] += 1
        return self._sample(self._workers, worker)

    def note_reach(self, worker: W, *, is_unreachable: bool, is_alone: bool) -> bool:
        """Records a worker's reachability, and returns whether that changes what it is shown."""
        if (known := self._workers.get(worker)) is None:
            return False
        self._unreachable.pop(worker, None)
        if is_unreachable:
            self._unreachable[worker] = None
        was_alone, known.is_alone = known.is_alone, is_unreachable and is_alone
        return was_alone != known.is_alone

    def count_by_reach(self) -> tuple[int, int]:
        """Returns how many workers accept inbound connections, and how many don't."""
        return len(self._workers) - len(self._unreachable), len(self._unreachable)

    def is_alone(self, worker: W) -> bool:
        return worker in self._workers and self._workers[worker].is_alone

    def has_lone_worker(self) -> bool:
        return any(map(self.is_alone, self._unreachable))

    def awaiting_turns(self) -> dict[W, tuple[bool, float]]:
        """Returns the unreachable workers that have yet to be shown some rationed item, each with
        its rank in the queue. Guests come last, and are listed only if some worker has no peer."""
        ranks, rationed = {}, [(it, self._rationed[it]) for it in self._rationed.series]
        for worker in self._unreachable if self.has_lone_worker() else ():
            known = self._workers[worker]
            if any(bits & ~known.seeded[series] for series, bits in rationed):
                ranks[worker] = not known.is_alone, known.turn_at_s
        return ranks

    def give_turn(self, worker: W, now_s: float) -> None:
        known = self._workers[worker]
        known.turn_at_s = now_s
        for series in self._rationed.series:
            known.seeded[series] |= self._rationed[series]

    def leave(self, worker: W) -> None:
        self._unreachable.pop(worker, None)
        if known := self._workers.pop(worker, None):
            self._hosts -= Counter([known.host])

    def seed(self, item: Item, *more: Item, is_owner: bool) -> None:
        """Chooses the seeds of these items. A seed sends more copies than other workers do, so the
        workers take turns, in random order."""
        self._newest_version = max(self._newest_version, attempt_of(item).version)
        count = min(OWNER_SEEDS if is_owner else 1, len(self._workers))
        hosts: set[Hashable] = set()
        series, bits = locate_all([item, *more])
        while len(hosts) < count:
            if not self._turns:
                self._turns = self._one_of_each_host(self._workers)
                if len(hosts) >= len(self._turns):  # The other hosts' workers are unreachable.
                    return
            worker = self._turns.pop()
            if self._may_seed(worker) and self._host_of(worker) not in hosts:
                hosts.add(self._host_of(worker))
                self._workers[worker].seeded[series] |= bits

    def seed_among(self, item: Item, workers: Iterable[W], *, is_owner: bool) -> None:
        """Chooses a seed for a keyframe's piece that only these workers want.

        Each relay chooses only one seed, because the link may be full for minutes, and a second
        seed would leave the relay's NIC no spare capacity. The owner draws from one half of the
        hosts and the other relays from the other half, or both seeds could be the same frozen
        worker.
        """
        drawn = self._one_of_each_host(workers)
        ranked = sorted(drawn, key=lambda it: (self._workers[it].host, self._workers[it].address))
        middle = len(ranked) // 2
        half = set(ranked[middle:] if is_owner else ranked[: max(middle, 1)])
        for worker in [it for it in drawn if it in half][:1]:
            self._workers[worker].seeded.add(item)

    def forget(self, series: Series) -> None:
        for worker in self._workers.values():
            worker.seeded[series] = 0
            worker.wait.asked.pop(series, None)
            worker.lacked.pop(series, None)

    def shown_to(self, worker: W, series: Series) -> int:
        """Returns the items of a series that may be announced to this worker."""
        if (known := self._workers.get(worker)) is None:
            return 0
        last_shown = max(known.unchoked_version, known.rescued_version)
        if len(self._workers) == 1:
            return ~self._held_back[series] | known.seeded[series]
        # No worker can have a peer.
        if known.is_alone and len(self._workers) == len(self._unreachable):
            return ~self._rationed[series] | known.seeded[series]
        unchoked = ~self.spreading[series] if series.version <= last_shown else 0
        if known.is_alone:
            unchoked |= ~(self.spreading[series] | self._rationed[series])
        return unchoked | known.seeded[series]

    def help(
        self,
        worker: W,
        version: int,
        now_s: float,
        *,
        is_owed: bool = True,
        is_repeated: bool = False,
        is_compacted: bool = False,
    ) -> list[str]:
        """Unchokes a stalled worker if the quota allows, and returns peers for the worker.

        Call this only if the relay holds an item that the worker needs. Usually many workers stall
        for the same reason, and the first two can supply the rest. If the rest keep stalling, they
        can't reach those two, so the quota grows. But if many unchoked workers stall too, the relay
        is overloaded, so it chokes them all and starts again. Only a worker that `is_owed` replies
        counts as such evidence, or a few lying workers could deny the rest any help.

        If the series `is_compacted`, the quota is one less. Each unchoked worker may then download
        a whole model before it hears of the others' pieces, and each relay unchokes its own
        workers.
        """
        if (known := self._workers.get(worker)) is None:
            return []
        if now_s - self._round.began_s >= self._stall_s:
            self._round = self._round.next(now_s, self._stall_s)
        if is_owed and version <= known.unchoked_version and worker not in self._round.stalled:
            self._round.unhelped.add(self._host_of(worker))
        if is_owed and version <= known.rescued_version:
            known.wait, known.rescued_version = _Wait(), 0
        if len(self._round.unhelped) > _MOST_UNHELPED:
            self._round = _Round(now_s)
            for other in self._workers.values():
                other.unchoked_version = 0
        extra = _LEAST_UNCHOKED * math.ceil(now_s - self._round.began_s) if is_repeated else 0
        if self._round.admit(worker, self._host_of(worker), extra - is_compacted):
            # A worker that lacks a version needs the later versions too.
            known.unchoked_version = max(known.unchoked_version, version, self._newest_version)
        elif is_repeated:
            # List only unchoked workers, since the others may not want these items or pass them on.
            return self._sample(filter(self._round.stalled.get, self._round.stalled), worker)
        return self._sample(self._round.stalled, worker) or self._sample(self._workers, worker)

    def rescue(
        self, worker: W, series: Series, items: int, now_s: float, *, is_bootstrapping: bool
    ) -> None:
        """Counts a worker's stall for items that the relay holds, and rescues it after a few.

        Other workers can use up the quota of `help`, and get its workers choked, merely by claiming
        to have stalled. Their reports have no effect here. A worker that has just been rescued is
        rescued again without a wait, or it would soon be too far behind.
        """
        if (known := self._workers.get(worker)) is None:
            return
        if now_s - known.wait.stalled_at_s > 3 * self._stall_s:
            known.wait = _Wait()
        wait = known.wait
        wait.add(series, items, now_s, self._stall_s)
        if wait.began_s == math.inf:
            return
        most = _BOOTSTRAP_RESCUE_STALLS if is_bootstrapping else RESCUE_STALLS
        stalls = round(min((now_s - wait.began_s) / self._stall_s, most))
        if self._rng.random() < _RESCUE_ODDS ** (stalls / most - 1):
            known.rescued_version = max(known.rescued_version, series.version, self._newest_version)
            wait.began_s = -math.inf

    def make_up(self, worker: W, series: Series, needed: int, held: int, now_s: float) -> None:
        """Shows a worker that is late with a delta the items that it has lacked for `_SPREAD_S`.

        The link may be the cause of the delay, while the mesh is healthy. So the worker is shown
        only items that have had time to spread, and only once the relay holds all that it needs, so
        that seeding is not delayed. Other workers' reports have no effect here.
        """
        if (known := self._workers.get(worker)) is None or not needed & held:
            return
        before, at_s = known.lacked.get(series, (0, -math.inf))
        if now_s - at_s >= _SPREAD_S or not before & needed:
            known.lacked[series] = needed & held, now_s
            if needed & held == needed:
                known.seeded[series] |= before & needed

    def _host_of(self, worker: W) -> Hashable:
        """Returns the worker's host, or its connection if all share one host, as behind a proxy."""
        return self._workers[worker].host if len(self._hosts) > 1 else worker

    def _may_seed(self, worker: W) -> bool:
        return worker in self._workers and worker not in self._unreachable

    def _one_of_each_host(self, among: Iterable[W]) -> list[W]:
        """Returns one worker of each host that can be a seed, in random order."""
        known = list(filter(self._may_seed, among))
        return list({self._host_of(it): it for it in self._rng.sample(known, len(known))}.values())

    def _sample(self, among: Iterable[W], but: W) -> list[str]:
        """Returns the addresses of random peers for the worker `but`. Unreachable workers fill up a
        short list, since some may count as unreachable only because no peer has tried them."""
        others = [it for it in among if it != but and it in self._workers]
        listed = self._across_hosts(it for it in others if it not in self._unreachable)
        if self._unreachable and len(listed) < _LISTED_PEERS:
            listed += self._across_hosts(it for it in others if it in self._unreachable)
        return listed[:_LISTED_PEERS]

    def _across_hosts(self, workers: Iterable[W]) -> list[str]:
        """Returns the addresses of some of these workers, from as many hosts as possible."""
        by_host: dict[Hashable, list[str]] = {}
        for other in workers:
            by_host.setdefault(self._host_of(other), []).append(self._workers[other].address)
        hosts = self._some_of(list(by_host.values()))
        drawn = [self._some_of(addresses) if addresses[1:] else addresses for addresses in hosts]
        return list(filter(None, chain(*zip_longest(*drawn))))[:_LISTED_PEERS]

    def _some_of(self, choices: list[T]) -> list[T]:
        return self._rng.sample(choices, min(_LISTED_PEERS, len(choices)))
