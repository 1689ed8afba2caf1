"""Who counts as connected, and who serves what. The harness decides this, never the system.

A worker is away from when the harness strikes it until its first right answer after the harness
has let it back. Only meanwhile may it be late, refuse or fail. It may never be wrong.
"""

import math
import time
from collections.abc import Iterable
from dataclasses import dataclass


@dataclass
class Absence:
    worker: str
    cause: str
    left_at: float
    let_back_at: float = math.inf
    serving_at: float = math.inf
    first_version: int = 0  # that it then served

    @property
    def return_s(self) -> float:
        return self.serving_at - self.let_back_at


class WorkerRegistry:
    def __init__(self, workers: Iterable[str]) -> None:
        self.workers = list(workers)
        self._absences = {name: [Absence(name, "start", 0.0, 0.0)] for name in self.workers}
        # For each worker, when it first gave a right answer from each version.
        self._first_answers: dict[str, dict[int, float]] = {name: {} for name in self.workers}

    def send_away(self, worker: str, cause: str) -> Absence:
        """One that is away already stays so, for this new cause."""
        absences = self._absences[worker]
        left_at = time.monotonic() if absences[-1].first_version else absences.pop().left_at
        absences.append(Absence(worker, cause, left_at))
        return absences[-1]

    def let_back(self, worker: str) -> None:
        self._absences[worker][-1].let_back_at = time.monotonic()

    def hear(self, worker: str, version: int, sent_at: float, answered_at: float) -> None:
        self._first_answers[worker].setdefault(version, answered_at)
        absence = self._absences[worker][-1]
        if absence.let_back_at < sent_at and not absence.first_version:
            absence.first_version, absence.serving_at = version, answered_at

    def connected(self, since: float = math.inf) -> list[str]:
        """Those who are connected, and have been since then."""
        return [name for name in self.workers if self._absences[name][-1].serving_at < since]

    def returning(self) -> list[str]:
        latest = [absences[-1] for absences in self._absences.values()]
        return [a.worker for a in latest if a.let_back_at < math.inf and not a.first_version]

    def is_held_away(self, name: str) -> bool:
        return name in self._absences and self._absences[name][-1].let_back_at == math.inf

    def absences(self, cause: str) -> list[Absence]:
        return [a for absences in self._absences.values() for a in absences if a.cause == cause]

    def serving_since(self, worker: str, version: int) -> float:
        """When it first answered from this version or a later one, which may be never."""
        answers = self._first_answers[worker].copy()  # It is written by another thread.
        return min((at for v, at in answers.items() if v >= version), default=math.inf)

    def excuses(self, worker: str, sent_at: float, answered_at: float) -> bool:
        return any(
            a.left_at < answered_at and sent_at < a.serving_at for a in self._absences[worker]
        )
