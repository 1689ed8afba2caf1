"""Which worker gets the next rollout, and when one is given up for lost. No I/O."""

import math
import random
from collections import Counter
from collections.abc import Iterable, Mapping

from weightrelay.protocol.reports import Condition, Row

LOST_S = 15.0  # A host that is preempted or frozen closes no connection.
_UNHEARD_S = LOST_S / 3  # after which the worker itself is asked
_REST_S = 2.0  # after a failure, which the worker's relay may not know of yet
_ROUTER_DOUBT_S = 30.0  # A router's refusal may be that of only one of its workers.


class Balancer:
    """Workers are known by their addresses. A router counts as one worker of several times the
    capacity, and is known by its URL."""

    def __init__(self, excluded: Mapping[str, str] | None = None) -> None:
        """`excluded` has the workers that get no rollouts, each with the reason. It may change."""
        self._excluded = {} if excluded is None else excluded
        self._random = random.Random()  # The trainer's own random numbers are left alone.
        self.running = Counter[str]()
        self._conditions: dict[str, Condition] = {}
        self._behind: dict[str, int] = {}  # how many workers each router has
        self._heard_at_s: dict[str, float] = {}
        self._answered_at_s: dict[str, float] = {}
        self._rested_at_s: dict[str, float] = {}
        self._misconfigured_s: dict[str, tuple[float, float]] = {}  # first and last seen to be

    def hear(self, rows: Iterable[Row], now_s: float) -> None:
        """Each relay has a row for a worker that has ever asked it. The newest counts."""
        for row in rows:
            heard_at_s = now_s - row.silent_s
            if heard_at_s >= self._heard_at_s.get(row.address, now_s - LOST_S):
                self._heard_at_s[row.address] = heard_at_s
                self._conditions[row.address] = row.condition

    def hear_router(self, url: str, worker_count: int, now_s: float) -> None:
        reason = None if worker_count else "no worker is listed there"
        state = "serving" if worker_count else "starting"
        self._conditions[url] = Condition(url, 0, None, state, reason, False, 0)
        self._heard_at_s[url], self._behind[url] = now_s, max(worker_count, 1)

    def unheard_of(self, now_s: float) -> list[str]:
        """The silence may be only their relays'."""
        return [it for it, at_s in self._heard_at_s.items() if now_s - at_s > _UNHEARD_S]

    def note_running(self, worker: str, now_s: float) -> None:
        self._answered_at_s[worker] = now_s

    def rest(self, worker: str, now_s: float, *, is_misconfigured: bool) -> None:
        self._rested_at_s[worker] = now_s + _REST_S
        first_s, last_s = self._misconfigured_s.pop(worker, (now_s, now_s))
        if is_misconfigured:
            self._misconfigured_s[worker] = now_s if now_s - last_s > LOST_S else first_s, now_s

    def note_accepted(self, worker: str) -> None:
        self._misconfigured_s.pop(worker, None)

    def is_lost(self, worker: str, now_s: float) -> bool:
        answered_at_s = self._answered_at_s.get(worker, -math.inf)
        return now_s - max(self._heard_at_s[worker], answered_at_s) > LOST_S

    def all_are_misconfigured(self, now_s: float) -> bool:
        """Each must have said so again after its rest, by when new keys would have been loaded.
        A router of several workers must have refused for longer, with no other request running."""

        def is_misconfigured(worker: str) -> bool:
            first_s, last_s = self._misconfigured_s.get(worker, (now_s, now_s))
            if self._behind.get(worker, 1) > 1:
                is_sure = last_s - first_s >= _ROUTER_DOUBT_S and self.running[worker] <= 1
            else:
                is_sure = last_s - first_s >= _REST_S
            return is_sure and now_s - last_s < LOST_S

        present = self.present(now_s)
        return bool(present) and all(map(is_misconfigured, present))

    def choose(self, now_s: float) -> str | None:
        """The least busy. Other ranks are choosing too, so ties are broken at random."""
        rested_at_s = self._rested_at_s
        willing = [it for it in self.serving(now_s) if now_s >= rested_at_s.get(it, -math.inf)]

        def load(worker: str) -> tuple[float, float]:
            return self.running[worker] / self._behind.get(worker, 1), self._random.random()

        return min(willing, key=load, default=None)

    def why_none(self, now_s: float) -> str:
        for worker, said in self._conditions.items():
            if said.reason and not self.is_lost(worker, now_s):
                return f"{said.name}: {said.reason}"
        for worker, reason in self._excluded.items():
            return f"{worker} is excluded: {reason}"
        return "the relays know of no worker that serves"

    def present(self, now_s: float) -> list[str]:
        """List the workers that serve, or that may do so once they have started or caught up."""
        return [
            worker
            for worker, said in self._conditions.items()
            if said.is_first and said.state != "stopped" and not self.is_lost(worker, now_s)
        ]

    def serving(self, now_s: float) -> list[str]:
        known = [it for it in self._conditions.items() if it[0] not in self._excluded]
        return [it for it, said in known if _takes_requests(said) and not self.is_lost(it, now_s)]


def _takes_requests(said: Condition) -> bool:
    """Of a replica's hosts, only the first does."""
    return said.state == "serving" and said.is_first
