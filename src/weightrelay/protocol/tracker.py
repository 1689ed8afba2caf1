"""A relay's decisions about its region: which pieces it brings over the link, and who gets them.

A relay that served each of its workers would send 300 copies of a version. So workers feed each
other, and the relay is their tracker, as in BitTorrent. It gives each worker a few random peers,
and announces each new piece to only one or two workers (super-seeding).

That leaves the workers whose peers can't or won't supply them. They report that they have stalled.
The relay then *unchokes* a few, which means that it announces to them all that it holds so far,
and it introduces the stalled workers to each other.
"""

import math
import random
from collections.abc import Container, Hashable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Generic, TypeVar

from weightrelay.codec.piece import MAX_RANGES, PIECES_PER_RANGE, Item, attempt_of
from weightrelay.protocol.announcements import ALL, ItemSet, Series
from weightrelay.protocol.placement import OWNERS, OWNERS_PERIOD, Relays, rankings

W = TypeVar("W", bound=Hashable)

MAX_WORKERS = 20_000
# Each worker picks this many peers, and is picked by as many on average.
PICKED_PEERS = 3
# A piece enters the region's mesh at this many workers from the relay that owns it, and at one
# from each other relay. The owner also sends it to that relay, so on average each sends two copies.
OWNER_SEEDS = 2

_LISTED_PEERS = 6
_LEAST_UNCHOKED = 2
# The quota grows by the first factor, so that 300 workers with no peers at all are served within
# 30 s. It grows by the second if unchoked workers have stalled, since the relay may be overloaded.
_FAST_GROWTH, _SLOW_GROWTH = 8, 2
_MOST_UNHELPED = 4  # Fewer may just be slow themselves.


@dataclass(frozen=True)
class Share:
    """One relay's part of its region's work. Sets of items are bitmaps."""

    name: str
    relays: Relays
    living: tuple[str, ...]  # the names of those that are not known to be down

    def keeps(self, piece_index: int) -> bool:
        return self.name in _keepers(self)[piece_index // PIECES_PER_RANGE % OWNERS_PERIOD]

    def foreign(self) -> int:
        """The items of any series that only other relays keep."""
        return _foreign(self)

    def to_cross(self, series: Series) -> int:
        """The items of a series that it brings over the link."""
        return _to_cross(self, series.version % len(self.living))


@lru_cache(maxsize=16)
def _keepers(share: Share) -> list[list[str]]:
    """Those of each range of a period: its living owners, or else the next relay in line."""
    return [
        [name for name in ranking[:OWNERS] if name in share.living]
        or [next(name for name in ranking if name in share.living)]
        for ranking in rankings(share.relays)
    ]


@lru_cache(maxsize=16)
def _foreign(share: Share) -> int:
    firsts = _first_pieces(share.name not in keepers for keepers in _keepers(share))
    return (firsts << PIECES_PER_RANGE) - firsts


@lru_cache(maxsize=64)
def _to_cross(share: Share, turn: int) -> int:
    """The turn moves on with each version, and with each piece of a range, so that all relays have
    work even if the model or its changes are in one range."""
    bits = int(share.living[turn] == share.name)  # the manifest
    for within in range(PIECES_PER_RANGE):
        bits |= _firsts_to_cross(share, (turn + 1 + within) % len(share.living)) << within
    return bits


@lru_cache(maxsize=64)
def _firsts_to_cross(share: Share, turn: int) -> int:
    """Hashing deals ranges unevenly, and the busiest relay would hold up the region. So of a
    range's keepers, the one crosses that has had fewer of the ranges before it."""
    count = len(share.living)
    loads = {name: (place - turn) % count for place, name in enumerate(share.living)}
    is_own = []
    for keepers in _keepers(share):
        name = min(keepers, key=loads.__getitem__)
        loads[name] += count
        is_own.append(name == share.name)
    return _first_pieces(is_own)


def _first_pieces(is_chosen: Iterable[bool]) -> int:
    """The first piece of each chosen range of a period, in every period."""
    period = b"".join(int(it).to_bytes(PIECES_PER_RANGE // 8, "little") for it in is_chosen)
    return int.from_bytes(period * (MAX_RANGES // OWNERS_PERIOD), "little") << 1


@dataclass
class _Worker:
    address: str
    seeded: ItemSet = field(default_factory=ItemSet)
    unchoked_version: int = 0


@dataclass
class _Round(Generic[W]):
    """Unchoking goes in rounds, as long as the wait after which a stalled worker asks again."""

    began_s: float
    quota: int = _LEAST_UNCHOKED
    refused: Container[W] = ()  # in the round before. For these the quota is larger.
    stalled: dict[W, bool] = field(default_factory=dict)  # each with whether it was admitted
    unhelped: int = 0  # how many of those were unchoked already

    def admit(self, worker: W) -> bool:
        growth = _SLOW_GROWTH if self.unhelped > 1 else _FAST_GROWTH
        quota = growth * self.quota if worker in self.refused else self.quota
        return self.stalled.setdefault(worker, sum(self.stalled.values()) < quota)

    def next(self, now_s: float, stall_s: float) -> "_Round[W]":
        if now_s - self.began_s >= 3 * stall_s:
            return _Round(now_s)
        refused = {worker for worker, was_admitted in self.stalled.items() if not was_admitted}
        return _Round(now_s, max(self.quota, len(self.stalled) - len(refused)), refused)


class Tracker(Generic[W]):
    """A worker is known by its connection, `W`, so that none can speak in another's name."""

    def __init__(self, rng: random.Random, stall_s: float) -> None:
        self._rng = rng
        self._stall_s = stall_s
        self._workers: dict[W, _Worker] = {}
        self._turns: list[W] = []  # those that have not been seeded in this pass over them all
        self._round = _Round[W](-math.inf)
        self._newest_version = 0

    def __len__(self) -> int:
        return len(self._workers)

    def __iter__(self) -> Iterator[W]:
        return iter(self._workers)

    def join(self, worker: W, address: str) -> list[str]:
        """Returns some peers for it. A worker calls again when it has lost one."""
        self._workers.setdefault(worker, _Worker(address))
        return self._sample(self._workers, worker)

    def leave(self, worker: W) -> None:
        self._workers.pop(worker, None)

    def seed(self, item: Item, *, is_owner: bool) -> None:
        """Workers take turns, in random order, since a seed sends more copies than the others."""
        self._newest_version = max(self._newest_version, attempt_of(item).version)
        count = min(OWNER_SEEDS if is_owner else 1, len(self._workers))
        seeds: set[W] = set()
        while len(seeds) < count:
            if not self._turns:
                self._turns = self._rng.sample(list(self._workers), len(self._workers))
            if (worker := self._turns.pop()) in self._workers:
                seeds.add(worker)
                self._workers[worker].seeded.add(item)

    def forget(self, series: Series) -> None:
        for worker in self._workers.values():
            worker.seeded[series] = 0

    def shown_to(self, worker: W, series: Series) -> int:
        """The items of a series that may be announced to this worker."""
        if (known := self._workers.get(worker)) is None:
            return 0
        is_unchoked = series.version <= known.unchoked_version or len(self._workers) == 1
        return ALL if is_unchoked else known.seeded[series]

    def help(self, worker: W, version: int, now_s: float, *, is_owed: bool = True) -> list[str]:
        """For a stalled worker that needs something that the relay holds. Returns peers for it.

        Usually many stall for the same reason, and the first two can feed the rest. If the rest go
        on stalling they can't reach those, so the quota grows. But if many that are unchoked
        stall too, it is the relay that can't keep up, so it chokes them all and starts again. Only
        a worker that `is_owed` replies counts for that, or a few that lie could deny the rest help.
        """
        if (known := self._workers.get(worker)) is None:
            return []
        if now_s - self._round.began_s >= self._stall_s:
            self._round = self._round.next(now_s, self._stall_s)
        if is_owed and version <= known.unchoked_version and worker not in self._round.stalled:
            self._round.unhelped += 1
        if self._round.unhelped > _MOST_UNHELPED:
            self._round = _Round(now_s)
            for other in self._workers.values():
                other.unchoked_version = 0
        if self._round.admit(worker):  # One that lacks a version needs the later ones too.
            known.unchoked_version = max(known.unchoked_version, version, self._newest_version)
        return self._sample(self._round.stalled, worker) or self._sample(self._workers, worker)

    def _sample(self, among: Iterable[W], but: W) -> list[str]:
        others = [self._workers[it].address for it in among if it != but and it in self._workers]
        return self._rng.sample(others, min(_LISTED_PEERS, len(others)))
