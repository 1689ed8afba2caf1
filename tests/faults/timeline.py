"""What can be known from a history: bounds on the true head, and who was excused when.

Nothing here takes a node's word for the head or for being connected. Wherever two records may be in
either order, the doubt goes to the system, so a violation is never an artefact of the clocks.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import accumulate
from typing import NamedTuple

from tests.faults.history import (
    Fault,
    FaultStep,
    History,
    Published,
    Publishing,
    Rollout,
    Run,
    SplitVote,
)

# From docs/guarantees.md.
MAX_BEHIND = 3
ACTIVATION_S = 30.0
REJOIN_S = 90.0
CLOCK_RATE = 1.02
# A scrub runs at a tenth of a core, and BLAKE3 gives a core a gigabyte a second at least.
SCRUB_BYTES_PER_S = 100e6


class Rising:
    """The highest value so far, as time goes by."""

    def __init__(self, points: Iterable[tuple[float, int]]) -> None:
        self.steps: list[tuple[float, int]] = []
        for time, value in sorted(points):
            if value > self.last:
                self.steps.append((time, value))

    @property
    def last(self) -> int:
        return self.steps[-1][1] if self.steps else 0

    def at(self, time: float) -> int:
        index = bisect_right(self.steps, time, key=lambda step: step[0])
        return self.steps[index - 1][1] if index else 0

    def reaches(self, value: int) -> float:
        index = bisect_right(self.steps, value - 1, key=lambda step: step[1])
        return self.steps[index][0] if index < len(self.steps) else math.inf


@dataclass(frozen=True)
class Call:
    """One call of `publish`."""

    sent: Publishing
    result: Published | None

    @property
    def start(self) -> float:
        return self.sent.at

    @property
    def end(self) -> float:
        return self.result.at if self.result else math.inf

    @property
    def version(self) -> int:
        """0 unless it returned."""
        return self.result.version if self.result else 0

    @property
    def in_doubt(self) -> bool:
        return self.result is None or self.result.outcome == "uncertain"


class Outage(NamedTuple):
    """A fault, and the times of its steps. One that was never taken is at infinity."""

    fault: Fault
    struck: float
    healing: float
    healed: float


class Excuse(NamedTuple):
    """A worker need not serve from `start` to `end`: when it showed that it was back, or `due`."""

    start: float
    end: float
    due: float


class Timeline:
    def __init__(self, history: History) -> None:
        self.history = history
        self.slack_s = history.slack_s
        runs = history.of(Run)
        if not runs:
            raise ValueError("the history has no Run record")
        self.run = runs[0]
        self.end = history.records[-1].at

        results = {result.attempt: result for result in history.of(Published)}
        self.calls = [Call(sent, results.get(sent.attempt)) for sent in history.of(Publishing)]
        self.returned = [call for call in self.calls if call.version]
        self.by_version = {call.version: call for call in self.returned}
        self.by_hash: dict[str, list[Call]] = defaultdict(list)
        for call in self.calls:
            self.by_hash[call.sent.hash].append(call)
        self.weights_bytes = max((call.sent.weights_bytes for call in self.calls), default=0)
        self._returned_head = Rising((call.end, call.version) for call in self.returned)
        self._possible_head = Rising(self._possible_heads())

        self.rollouts: dict[str, list[Rollout]] = {worker: [] for worker in self.run.workers}
        for rollout in sorted(history.of(Rollout), key=lambda rollout: rollout.start):
            self.rollouts[rollout.worker].append(rollout)
        self.answers = [r for r in history.of(Rollout) if r.outcome == "answered"]
        vouched = [answer for answer in self.answers if self.source_of(answer)]
        self.served = {
            worker: Rising((a.admitted_by, a.version) for a in vouched if a.worker == worker)
            for worker in self.run.workers
        }
        self.known_head = Rising(
            self._returned_head.steps + [s for rising in self.served.values() for s in rising.steps]
        )

        steps: dict[tuple[str, str], float]
        steps = {(step.fault, step.step): step.at for step in history.of(FaultStep)}
        self.outages = [_outage(fault, steps) for fault in history.of(Fault)]
        self.split_votes = history.of(SplitVote)
        self.excuses = {worker: self._excuses_of(worker) for worker in self.run.workers}
        self._excuse_index = {
            worker: ([e.start for e in excuses], list(accumulate((e.end for e in excuses), max)))
            for worker, excuses in self.excuses.items()
        }

    def hosts_with(self, host: str) -> list[str]:
        return next(hosts for hosts in self.run.replicas if host in hosts)

    def head_at_least(self, time: float) -> int:
        return self.known_head.at(time - self.slack_s)

    def head_at_most(self, time: float) -> int:
        return self._possible_head.at(time + self.slack_s)

    def source_of(self, answer: Rollout) -> Call | None:
        """The call that may have committed this version with this hash before the answer."""
        if call := self.by_version.get(answer.version):
            calls = [call] if call.sent.hash == answer.hash else []
        else:
            calls = [
                c for c in self.by_hash.get(answer.hash, []) if self._may_be(c, answer.version)
            ]
        return next((c for c in calls if c.start <= answer.admitted_by + self.slack_s), None)

    def excused(self, worker: str, start: float, end: float) -> bool:
        starts, latest_ends = self._excuse_index[worker]
        return latest_ends[bisect_right(starts, end + self.slack_s) - 1] + self.slack_s >= start

    def overlap(self, start: float, end: float, other_start: float, other_end: float) -> bool:
        return start <= other_end + self.slack_s and other_start <= end + self.slack_s

    def scrub_due(self, outage: Outage) -> float:
        """The rot may lie just behind a pass under way, and then at the end of the next."""
        passes_s = 2 * max(self.weights_bytes / SCRUB_BYTES_PER_S, 0.5)
        return outage.struck + (self.run.scrub_pause_s + passes_s) * CLOCK_RATE

    def first_answer(self, worker: str, after: float, version: int = 0) -> float:
        """When it first admitted a rollout begun after then, on this version or a later one."""
        rollouts = self.rollouts[worker]
        first = math.inf
        for index in range(bisect_right(rollouts, after, key=lambda r: r.start), len(rollouts)):
            rollout = rollouts[index]
            if rollout.start > first:
                break
            if rollout.outcome == "answered" and rollout.version >= version:
                first = min(first, rollout.admitted_by)
        return first

    def _may_be(self, call: Call, version: int) -> bool:
        lowest = self._returned_head.at(call.start - self.slack_s) + 1
        return call.in_doubt and lowest <= version <= self.head_at_most(call.start)

    def _possible_heads(self) -> Iterable[tuple[float, int]]:
        head = 0
        for call in self.calls:
            head = max(head, call.version) + call.in_doubt
            yield call.start, head

    def _excuses_of(self, worker: str) -> list[Excuse]:
        first_due = self.known_head.reaches(1) + REJOIN_S
        excuses = [Excuse(-math.inf, min(self.served[worker].reaches(1), first_due), first_due)]
        for outage in self.outages:
            fault = outage.fault
            if worker in fault.rotted:
                over = max(outage.healed, self.scrub_due(outage))
                back = self.first_answer(worker, over + self.slack_s)
                excuses.append(Excuse(fault.at, min(back, over + REJOIN_S), over + REJOIN_S))
            if worker in (*fault.unconnected, *fault.cut_off, *fault.restarted):
                due = outage.healed + REJOIN_S
                excuses.append(Excuse(fault.at, min(self._back(worker, outage.healed), due), due))
        return excuses

    def _back(self, worker: str, healed: float) -> float:
        """A worker may answer for a while on what it knew before. It is back once it hears the
        head."""
        after = healed + self.slack_s
        past_lease = self.first_answer(worker, after + self.run.cutoff_s * CLOCK_RATE)
        with_new_version = self.served[worker].reaches(self.head_at_most(healed) + 1)
        return min(past_lease, with_new_version)


def _outage(fault: Fault, steps: dict[tuple[str, str], float]) -> Outage:
    healed = steps.get((fault.fault, "healed"), math.inf)
    healing = steps.get((fault.fault, "healing"))
    struck = steps.get((fault.fault, "struck"), healed)
    # With no record of when the healing began, no moment was certainly faulty.
    if healing is None:
        healing = struck if healed < math.inf else math.inf
    return Outage(fault, struck, healing, healed)
