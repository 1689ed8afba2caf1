"""Many versions, among everything that can delay one. `benchmarks.fleet.slowest` explains them."""

import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from dataclasses import dataclass

from benchmarks.fleet.faults import FAULTS, Ambush, Fault, has_caught_up
from benchmarks.fleet.report import Figures
from benchmarks.fleet.rough_link import RoughLinks
from benchmarks.fleet.run import Round, Run
from benchmarks.fleet.weights import Drifting
from weightrelay.errors import BadConfig, Unavailable

# The periods have no common factor, so the conditions meet in ever new combinations.
LOSS_EVERY, LOSSES = 23, {8: 0.001, 9: 0.001, 10: 0.001, 11: 0.01, 12: 0.01}
RIVALS_EVERY, RIVALS_AT = 29, (15, 16, 17)
DENSE_EVERY, DENSE_CHANGED = 47, 0.3
CONCENTRATED_EVERY = 5
USUAL_CHANGED = (0.02, 0.04)
JOIN_EVERY = 13
FAULT_EVERY, LEAST_FAULT_GAP = 7, 2
STRUCK = [fault for fault in FAULTS if fault.moment != "quorum"]
CALM_VERSIONS = 3  # These come first, and show how large a delta is.
MOST_S = 780.0  # No version is begun after this, so that a run ends within a quarter of an hour.


@dataclass(frozen=True)
class Plan:
    """What is done to one version."""

    step: str = "usual"  # or "concentrated", or "dense"
    loss: float = 0.0
    rivals: bool = False
    fault: Fault | None = None

    @property
    def labels(self) -> list[str]:
        return [
            *([self.step] if self.step != "usual" else []),
            *([f"loss {self.loss:.1%}"] if self.loss else []),
            *(["rivals"] if self.rivals else []),
            *([f"{self.fault.way} {self.fault.moment}"] if self.fault else []),
        ]


def plan(versions: int) -> dict[int, Plan]:
    """Plans each version after the first. A fault waits for a usual step on a quiet link, so that
    what it adds can be told. It may still meet a join or a compaction."""
    plans, faults, struck_last = {}, 0, CALM_VERSIONS
    for number in range(2, versions + 1):
        step = "usual" if number % CONCENTRATED_EVERY else "concentrated"
        plans[number] = Plan(
            step if number % DENSE_EVERY else "dense",
            LOSSES.get(number % LOSS_EVERY, 0.0),
            number % RIVALS_EVERY in RIVALS_AT,
        )
        is_due = number > max(faults * FAULT_EVERY, struck_last + LEAST_FAULT_GAP)
        if is_due and not plans[number].labels:
            plans[number] = Plan(fault=STRUCK[faults % len(STRUCK)])
            faults, struck_last = faults + 1, number
    return plans


def tail(run: Run) -> Figures:
    network, source = run.cluster.network, run.source
    if not (isinstance(network, RoughLinks) and isinstance(source, Drifting)):
        raise BadConfig("this scenario needs root and iproute2, and replays no files")
    if run.profile.relays < 2 or run.profile.workers < 3:
        raise BadConfig("this scenario needs two relays and three workers in a region")
    plans, struck, began_at = plan(run.profile.versions), dict[int, str](), time.monotonic()
    joined_last, has_rivals = 0, False
    with ExitStack() as rivals:
        while (now := plans.get(number := run.head + 1)) and time.monotonic() < began_at + MOST_S:
            if now.rivals != has_rivals:
                rivals.enter_context(network.rivals()) if now.rivals else rivals.close()
                has_rivals = now.rivals
            network.lose(now.loss)
            if number >= joined_last + JOIN_EVERY and not run.registry.returning():
                # The last worker is left for the faults.
                run.replace(run.random.choice(run.registry.workers[:-1]), "join")
                joined_last = number
            outage = _outage(run, now.fault, source.changed, struck) if now.fault else nullcontext()
            following = plans.get(number + 1, Plan())
            source.aim(
                DENSE_CHANGED if following.step == "dense" else run.random.uniform(*USUAL_CHANGED),
                concentrated=following.step == "concentrated",
            )
            run.publish(", ".join(now.labels) or None, outage)
    network.lose(0.0)
    run.wait_for(run.registry.workers, run.head)
    run.publish(last=True)  # This checks the bytes of the workers that came back last.
    rows = [_row(run, it, plans.get(it.published.number, Plan()), struck) for it in run.rounds[1:]]
    joins_s = [absence.return_s for absence in run.registry.absences("join")]
    return {"tail": rows[:-1], "tail_joins_s": joins_s}


@contextmanager
def _outage(run: Run, fault: Fault, changed: float, struck: dict[int, str]) -> Iterator[None]:
    """The victim stays down until the fleet serves the version, and catches up during the next."""
    number, first = run.head + 1, run.rounds[1]
    expected_bytes = first.published.size_bytes * changed / (first.changed or changed)
    ambush = Ambush(run.cluster, fault, number, int(0.85 * expected_bytes))
    run.down.update(ambush.suspects)
    workers = run.down.intersection(run.registry.workers)
    for name in workers:
        run.registry.send_away(name, "fault")
    with ambush:
        yield
    try:
        struck[number] = victim = ambush.result().victim
    except Unavailable:  # Nobody moved enough bytes, and the version's row says so.
        run.each(workers, run.registry.let_back)
    else:
        (run.resume if fault.way == "freeze" else run.start)(victim)
        if run.cluster.hosts[victim].role == "etcd":  # The harness itself reads the log.
            run.wait(lambda: None if has_caught_up(run.cluster, victim, number) else victim, "lags")
    run.down.clear()


def _row(run: Run, done: Round, planned: Plan, struck: dict[int, str]) -> Figures:
    """Says what else was going on while the version was on its way."""
    number, called_at = done.published.number, done.published.called_at
    previous = run.rounds[number - 2]
    before = previous.log
    served_at = called_at + done.time_to_fleet_s
    joins = run.registry.absences("join")
    beside = {
        "join": any(it.left_at < served_at and called_at < it.serving_at for it in joins),
        "newcomer": any(previous.published.called_at < it.serving_at < called_at for it in joins),
        "compaction": bool(before.compacting) or before.keyframes[-1] != done.log.keyframes[-1],
        "keyframe": any(done.spent.keyframe_bytes.values()),
        "recovery": number - 1 in struck,
        "NOT STRUCK": planned.fault is not None and number not in struck,
    }
    return {
        "version": number,
        "beside": planned.labels + [name for name, is_so in beside.items() if is_so],
        "victim": struck.get(number),
        "last_worker": max(done.serving_since, key=done.serving_since.__getitem__),
    }
