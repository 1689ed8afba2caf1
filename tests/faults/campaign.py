"""One cluster's share of a campaign: strike, heal, wait for recovery, and check the history."""

import re
import shutil
import sys
import time
from collections.abc import Iterable
from contextlib import ExitStack
from dataclasses import replace
from itertools import takewhile
from pathlib import Path
from random import Random

import msgspec

from tests.faults import checker, history
from tests.faults.damage import Damage, excuses, older_may_go
from tests.faults.elections import record_split_votes
from tests.faults.history import Published, Publishing, now
from tests.faults.injectors.disks import back_up
from tests.faults.injectors.processes import killed
from tests.faults.kinds import DISKS
from tests.faults.machines import provided
from tests.faults.rig import (
    FLEET,
    IS_CROWD,
    IS_SPLIT,
    LONG_ROLLOUT_S,
    SETTINGS,
    Broken,
    NoEffect,
    Rig,
    within,
)
from tests.faults.schedule import Episode, Strike, draw, plan
from weightrelay.errors import WeightRelayError

_CRASH = re.compile(r"Traceback \(most recent call last\)|^Fatal Python error|^panic: ", re.M)
_ROT = re.compile(r"has rotted in memory|changed in memory before the swap")
_MOMENT_TIMEOUT_S = 4.0
_TRIES = 3  # A fault may miss: a partition may part two nodes that have nothing to say.
_AUDIT_EVERY_S = 15
_ROLLOUTS_PER_WORKER_PER_S = 1 if IS_CROWD else 2 if IS_SPLIT else 4
_READERS = 4
_CALM_VERSIONS = 5  # in which a crowd shows how many copies its relays send


class Order(msgspec.Struct, frozen=True):
    seed: int
    kinds: list[str]
    faults: int
    clusters: int
    size: str
    index: int
    folder: str
    is_crowd: bool
    until_s: float | None  # No episode begins after this time.

    def is_open(self, _: Episode) -> bool:
        return self.until_s is None or now() < self.until_s


class Outcome(msgspec.Struct):
    struck: list[str] = []  # the kind of each fault that was confirmed
    overlapping: int = 0
    unconfirmed: list[str] = []
    violations: list[str] = []
    counts: dict[str, int] = {}
    vacuous: list[str] = []
    recovery_s: dict[str, list[float]] = {}


class Campaign:
    def __init__(self, rig: Rig, seed: int, outcome: Outcome) -> None:
        self._rig = rig
        self._seed = seed
        self._rng = Random(seed)
        self._outcome = outcome

    def run(self, episodes: Iterable[Episode]) -> None:
        rig = self._rig
        if IS_CROWD:  # Its workers move to the other relay, and stay there.
            with killed(rig, FLEET.having("relay")[1:]):
                time.sleep(1.0)
        rig.start_trainer()
        clients = self._start_load()
        rig.settle()
        kept = "--kept", SETTINGS.keyframe_every
        audit = rig.start_client("audit", *kept, "--every-s", _AUDIT_EVERY_S, lasting=True)
        for name in FLEET.having(*DISKS):
            back_up(rig, name)
        rig.settle()
        rig.wait_for_versions(_CALM_VERSIONS * IS_CROWD)
        rig.is_calm = False
        for episode in episodes:
            self._play(episode, _TRIES)
        if "objects_then_stores_lost" in self._outcome.struck:
            # It may lose an older chain, which `status` reports until new versions release that.
            # Any other risk must pass with no further publish.
            lost = "an older version is neither in"
            rig.wait_for("the log to release what is lost", lambda: not rig.is_at_risk(of=lost))
        rig.stop_clients(rig.trainer, audit)
        rig.converge()
        last_audit = rig.start_client("audit", *kept)
        rig.wait_for("the last audit", lambda: not rig.is_running(last_audit))
        rig.stop_clients(*clients)
        rig.wait_for("`status` to find no risk", lambda: not rig.is_at_risk())

    def _play(self, episode: Episode, tries: int) -> None:
        confirmed = self._strike(episode, Damage())
        back_up(self._rig, self._rng.choice(FLEET.having(*DISKS)))
        self._rig.settle()
        for strike in episode:
            if strike not in confirmed and tries > 1:
                again = draw(strike.kind, self._rng)
                if tries == 2 and again.moment == "mid_publish":
                    # A small model's publish may be over before most delays are.
                    again = replace(again, delay_s=0.0)
                self._play((again,), tries - 1)

    def _start_load(self) -> list[str]:
        options = ("--seed", self._seed, "--long-s", LONG_ROLLOUT_S)
        workers = [f"--worker={name}" for name in FLEET.having("worker")[:_READERS]]
        for hosts in FLEET.replicas:
            workers += ["--replica", *hosts]
        rate = ("--rate", _ROLLOUTS_PER_WORKER_PER_S)
        load = self._rig.start_client("load", *options, *rate, lasting=True)
        if "one buffer" in provided():
            return [load]
        return [load, self._rig.start_client("reader", *options, *workers, lasting=True)]

    def _strike(self, episode: Episode, standing: Damage) -> list[Strike]:
        """Returns those that took effect."""
        confirmed: list[Strike] = []
        strike, inner, recorder = episode[0], episode[1:], self._rig.recorder
        fault = strike.fault.aim(self._rig) if strike.fault.aim else strike.fault
        damage = fault.damage
        self._await_moment(strike)
        may_go = older_may_go(FLEET, damage, standing)
        name = recorder.fault(
            strike.kind, fault.nodes, older_may_go=may_go, **excuses(FLEET, damage, standing)
        )
        print(f"{time.strftime('%X')} {now():.2f} {strike.kind} {fault.nodes}", flush=True)
        try:
            with ExitStack() as stack:
                stack.enter_context(fault.inject(self._rig))
                recorder.step(name, "struck")
                until_s = now() + strike.hold_s
                if inner:
                    confirmed = self._strike(inner, damage)
                time.sleep(max(0.0, until_s - now()))
                recorder.step(name, "healing")
        except NoEffect as lack:
            self._outcome.unconfirmed.append(f"{strike.kind}: {lack}")
        else:
            self._outcome.struck.append(strike.kind)
            self._outcome.overlapping += len(confirmed)
            confirmed.append(strike)
        recorder.step(name, "healed")
        print(f"{time.strftime('%X')} {now():.2f} healed {strike.kind}", flush=True)
        return confirmed

    def _await_moment(self, strike: Strike) -> None:
        if strike.moment != "any":
            kind, began_s = Publishing if strike.moment == "mid_publish" else Published, now()
            within(_MOMENT_TIMEOUT_S, lambda: self._rig.publishes.of(kind, began_s), 0.003)
        time.sleep(strike.delay_s)


def carry_out(order: Order) -> Outcome:
    folder, seed, outcome = Path(order.folder), order.seed * 1000 + order.index, Outcome()
    episodes = plan(order.seed, order.kinds, order.faults, order.clusters)[order.index]
    rig = Rig(folder, seed, order.size)
    try:
        with rig.running():
            Campaign(rig, seed, outcome).run(takewhile(order.is_open, episodes))
    except (Broken, WeightRelayError) as error:
        outcome.violations.append(str(error))
    shutil.rmtree(folder / "data", ignore_errors=True)
    for log in sorted(folder.glob("logs/*.log")):
        if crashes := _CRASH.findall(log.read_text(errors="replace")):
            outcome.violations.append(f"{log.stem} logged a traceback, {len(crashes)} in all")
    if not (histories := list(folder.glob("*.jsonl"))):  # The cluster never started.
        return outcome
    record_split_votes(folder)
    recorded = history.read(histories)
    # A worker repairs its own wrong writes as it does rot, and then no client would see them.
    rotted = {worker for fault in recorded.of(history.Fault) for worker in fault.rotted}
    for log in sorted(folder.glob("logs/*.log")):
        is_unharmed = log.stem in FLEET.having("worker") and log.stem not in rotted
        if is_unharmed and _ROT.search(log.read_text(errors="replace")):
            outcome.violations.append(f"{log.stem} found wrong bits that no fault had put there")
    report = checker.check(recorded)
    outcome.violations += map(str, report.violations)
    outcome.counts, outcome.vacuous = dict(report.counts), list(report.vacuous)
    outcome.recovery_s = dict(report.recovery_s)
    return outcome


if __name__ == "__main__":
    given = msgspec.json.decode(sys.argv[1], type=Order)
    Path(given.folder, "outcome.json").write_bytes(msgspec.json.encode(carry_out(given)))
