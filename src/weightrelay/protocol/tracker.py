"""A relay's decisions about its region: which pieces it brings over the link, and who gets them.

A relay that served each of its workers would send 300 copies of a version. So workers feed each
other, and the relay is their tracker, as in BitTorrent. It gives each worker a few random peers,
and announces each new piece to only one or two workers (super-seeding).

That leaves the workers whose peers can't or won't supply them. They report that they have stalled.
The relay then *unchokes* a few, which means that it announces to them all that it holds up to that
version, and it introduces the others to those few.
"""

import math
import random
from collections.abc import Hashable
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Generic, TypeVar

from weightrelay.codec.piece import MAX_PIECES, PIECES_PER_RANGE, Item
from weightrelay.protocol.announcements import ALL, ItemSet, Series

W = TypeVar("W", bound=Hashable)

MAX_WORKERS = 20_000
# Each worker picks this many peers, and is picked by as many on average.
PICKED_PEERS = 3
# A piece enters the region's mesh at this many workers from the relay that owns it, and at one
# from each other relay. With the copy for that other relay, each of two relays sends two copies.
OWNER_SEEDS = 2

_LISTED_PEERS = 6
_LEAST_UNCHOKED = 2


def owned_by(rank: int, relay_count: int, series: Series) -> int:
    """The items of a series that one of a region's relays brings over the link."""
    return _turns(relay_count)[(rank + series.version) % relay_count]


@lru_cache(maxsize=4)
def _turns(count: int) -> list[int]:
    """Relays take turns by range, and within a range, since most ranges have only one piece."""
    period = count * PIECES_PER_RANGE
    one_period = (1).to_bytes(period // 8, "little")
    repeats = int.from_bytes(one_period * (MAX_PIECES // period + 1), "little")
    turns = [0] * count
    for position in range(period):
        turns[(position + position // PIECES_PER_RANGE) % count] |= repeats << position
    return turns


@dataclass
class _Worker:
    address: str
    seeded: ItemSet = field(default_factory=ItemSet)
    unchoked_version: int = 0


class Tracker(Generic[W]):
    """A worker is known by its connection, `W`, so that none can speak in another's name."""

    def __init__(self, rng: random.Random, stall_s: float) -> None:
        self._rng = rng
        self._stall_s = stall_s
        self._workers: dict[W, _Worker] = {}
        self._turns: list[W] = []  # those that have not been seeded in this pass over them all
        # Unchoking goes in rounds, as long as the wait after which a stalled worker asks again.
        self._round_began_s = -math.inf
        self._quota = _LEAST_UNCHOKED
        self._stalled: dict[W, None] = {}  # in this round, and the first `_quota` are unchoked

    def __len__(self) -> int:
        return len(self._workers)

    def join(self, worker: W, address: str) -> list[str]:
        """Returns some peers for it. A worker calls again when it has lost one."""
        if len(self._workers) < MAX_WORKERS:
            self._workers.setdefault(worker, _Worker(address))
        return self._sample(self._workers, worker)

    def leave(self, worker: W) -> None:
        self._workers.pop(worker, None)

    def seed(self, item: Item, *, is_owner: bool) -> None:
        """Workers take turns, in random order, since a seed sends more copies than the others."""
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

    def help(self, worker: W, version: int, now_s: float) -> list[str]:
        """For a stalled worker that needs something that the relay holds. Returns peers for it.

        Usually many stall for the same reason, and the first two can feed the rest. If workers go
        on stalling they can't reach each other, so the quota doubles with each round.
        """
        if (known := self._workers.get(worker)) is None:
            return []
        if (age_s := now_s - self._round_began_s) >= self._stall_s:
            asked = len(self._stalled) if age_s < 3 * self._stall_s else 0
            self._quota = max(_LEAST_UNCHOKED, min(asked, 2 * self._quota))
            self._round_began_s, self._stalled = now_s, {}
        self._stalled[worker] = None
        if worker in list(self._stalled)[: self._quota]:
            known.unchoked_version = max(known.unchoked_version, version)
        return self._sample(self._stalled, worker) or self._sample(self._workers, worker)

    def _sample(self, among: dict[W, _Worker] | dict[W, None], but: W) -> list[str]:
        others = [self._workers[it].address for it in among if it != but and it in self._workers]
        return self._rng.sample(others, min(_LISTED_PEERS, len(others)))
