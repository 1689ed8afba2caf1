"""Checks a history against every promise. Exits 1 on a violation, and 2 if it proved too little.

It was written from the documents alone, and imports nothing from weightrelay.
"""

import argparse
import math
import sys
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec

from tests.faults import replica_promises
from tests.faults.history import History, Rollout, read
from tests.faults.promises import OF_PINS_TOO, PROMISES
from tests.faults.timeline import Outage, Timeline

# A history with none of one of these shows nothing, whatever its faults.
ESSENTIAL = (
    "publishes",
    "exports",
    "answers",
    "deadlines_30_s",
    "asked_while_connected",
    "workers_at_end",
)
OF_REPLICAS = ("http_rollouts_across_hosts", "pin_rollouts_across_hosts")
# These need a certain fault or client, so they are only reported, as zeros too.
OPTIONAL = ("pins", "restarts", "asked_past_cutoff", "fenced_calls", "revocations", "link_versions")
SHOWN = 5


@dataclass(frozen=True)
class Violation:
    promise: str
    at: float
    detail: str
    recent_fault: str

    def __str__(self) -> str:
        return f"{self.promise} at {self.at:.2f}: {self.detail} (last fault: {self.recent_fault})"


@dataclass(frozen=True)
class Report:
    violations: list[Violation]
    counts: dict[str, int]
    # The essential counts that are zero.
    vacuous: list[str]
    # From each healing until every worker has answered with the head of that time, and a publish
    # has returned if publishing was affected. Faults after which that wasn't seen are left out.
    recovery_s: dict[str, list[float]]


def check(history: History) -> Report:
    timeline = with_pins = Timeline(history)
    if any(rollout.via == "gateway" for rollout in history.of(Rollout)):
        records = [r for r in history.records if not (isinstance(r, Rollout) and r.via == "pin")]
        timeline = Timeline(replace(history, records=records))
    counts = Counter(dict.fromkeys(ESSENTIAL + OPTIONAL, 0))
    counts.update(
        faults=len(timeline.outages),
        rollouts=len(history.of(Rollout)),
        torn_lines=history.torn_lines,
    )
    violations = []
    for promise in (*PROMISES, *replica_promises.PROMISES):
        for kind, at, wrong in promise(with_pins if promise in OF_PINS_TOO else timeline):
            counts[kind] += 1
            if wrong:
                violations.append(Violation(promise.__name__, at, wrong, _last_fault(timeline, at)))
    violations.sort(key=lambda violation: violation.at)

    recovery_s: dict[str, list[float]] = {}
    for outage in timeline.outages:
        if (recovered := _recovered(timeline, outage)) < math.inf:
            recovery_s.setdefault(outage.fault.kind, []).append(round(recovered - outage.healed, 3))
    essential = [*ESSENTIAL, *OF_REPLICAS] if timeline.run.replicas else [*ESSENTIAL]
    if timeline.run.parts.keys() == timeline.run.workers.keys():
        essential.remove("answers")  # Those come from workers that hold the whole model.
    vacuous = [kind for kind in essential if not counts[kind]]
    return Report(violations, dict(sorted(counts.items())), vacuous, recovery_s)


def _last_fault(t: Timeline, at: float) -> str:
    outage = next((o for o in reversed(t.outages) if o.fault.at <= at), None)
    if outage is None:
        return "none"
    state = f"healed {at - outage.healed:.1f} s before" if outage.healed < at else "in force"
    nodes = ", ".join(outage.fault.nodes)
    return f"{outage.fault.kind} of {nodes}, begun {at - outage.fault.at:.1f} s before, {state}"


def _recovered(t: Timeline, outage: Outage) -> float:
    head = t.head_at_least(outage.healed)
    gone = {w for w, excuses in t.excuses.items() if any(e.due == math.inf for e in excuses)}
    times = [t.first_answer(w, outage.healed, head) for w in t.run.workers if w not in gone]
    if outage.fault.publishing_may_fail:
        ends = (call.end for call in t.returned if call.end > outage.healed)
        times.append(min(ends, default=math.inf))
    return max(times, default=math.inf)


def summary(report: Report) -> str:
    lines = [f"{count:>9}  {kind}" for kind, count in report.counts.items()]
    for promise, count in Counter(v.promise for v in report.violations).items():
        lines.append(f"VIOLATED {count} times: {promise}")
        lines += [f"    {v}" for v in report.violations if v.promise == promise][:SHOWN]
    if report.vacuous:
        lines.append(f"VACUOUS: checked no {', '.join(report.vacuous)}")
    return "\n".join([*lines, f"{len(report.violations)} violations"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, nargs="+")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    report = check(read(options.history))
    print(msgspec.json.encode(report).decode() if options.json else summary(report))
    return 1 if report.violations else 2 if report.vacuous else 0


if __name__ == "__main__":
    sys.exit(main())
