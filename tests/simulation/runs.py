"""The tiers, and how seeds of one are run."""

import contextlib
import gc
import math
import multiprocessing
import os
import sys
import tempfile
import traceback
import warnings
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import partial

from tests.simulation.crowd import FALSE_ADVICE, PEER_LIES, SYBIL, Crowd, CrowdSchedule, worst_lag_s
from tests.simulation.engines import Engines, EnginesSchedule, SplitEngines
from tests.simulation.fleet import STORES, Shape
from tests.simulation.hosts import Hosts, HostsSchedule
from tests.simulation.keeping import Keeping
from tests.simulation.quantizing import Quantizing
from tests.simulation.replicas import Replicas, ReplicasSchedule
from tests.simulation.resumes import Resumes
from tests.simulation.roles import RealFleet
from tests.simulation.schedule import Schedule
from tests.simulation.sketch import SketchedFleet
from tests.simulation.world import World

_PROTOCOL_BATCH = 100
_PEER_DELAY_S, _RELAY_COPIES = 3.0, 4
# A relay waits 2.5 s for a store, and then asks another. That must not take as long as a stall.
_FROZEN_STORE_S = 5.0


@dataclass(frozen=True)
class Outcome:
    seed: int
    violation: str | None
    counts: Counter[str]
    next_draw: float  # Two runs that agree on this have almost surely agreed on everything.


def _protocol(world: World, shape: Shape) -> Counter[str]:
    fleet = SketchedFleet(world, shape)
    Schedule(fleet).storm()
    return fleet.ledger.counts


def _roles(world: World, shape: Shape, kind: type[RealFleet] = RealFleet) -> Counter[str]:
    with kind.running(world, shape) as fleet:
        Schedule(fleet).storm()
    return fleet.ledger.counts


def _keeps(world: World, shape: Shape) -> Counter[str]:
    with Keeping.running(world, replace(shape, keyframe_every=world.rng.choice((2, 3)))) as fleet:
        schedule = Schedule(fleet)
        world.rng.choice((schedule.storm, schedule.storm, schedule.forget))()
        fleet.check_promised()
    return fleet.ledger.counts


def _amnesia(world: World, shape: Shape) -> Counter[str]:
    with RealFleet.running(world, shape) as fleet:
        Schedule(fleet).forget()
    return fleet.ledger.counts


def _service(world: World, shape: Shape) -> Counter[str]:
    """The promises of speed and thrift: under the default lease, with one failure or none."""
    with RealFleet.running(world, replace(shape, lease_s=15.0)) as fleet:
        schedule = Schedule(fleet)
        schedule.settle()
        fleet.refusals.clear()
        failed = schedule.fail_one() if world.rng.random() < 0.8 else None
        schedule.expect_service([worker for worker in fleet.workers if worker != failed])
    for worker, refusal in fleet.refusals.items():
        world.require(worker == failed, f"5: with {failed} down, {worker} refused {refusal}")
    for (region, path), count in fleet.crossings.items():
        world.require(failed or count == 1, f"7: {path} crossed to {region} {count} times")
    return fleet.ledger.counts


def _ambush(world: World, shape: Shape) -> Counter[str]:
    """A store or relay freezes in mid-transfer, which a random moment almost never is."""
    with RealFleet.running(world, replace(shape, lease_s=15.0)) as fleet:
        schedule = Schedule(fleet)
        schedule.settle()
        fleet.refusals.clear()
        fleet.ambushed.append(failed := world.rng.choice([*STORES, *fleet.relays]))
        schedule.expect_service(fleet.workers)
    for worker, refusal in fleet.refusals.items():
        world.require(False, f"5: with {failed} frozen, {worker} refused {refusal}")
    late_s = fleet.recrossed_s or 0.0
    world.require(
        late_s <= _FROZEN_STORE_S, f"6: {failed} froze, which cost a piece {late_s:.1f} s"
    )
    return fleet.ledger.counts


def _crowded(world: World, shape: Shape) -> Shape:
    """One region, from so few workers that all are each other's peers to several hops across."""
    if shape.workers > 4:
        return replace(shape, regions=1)
    return replace(shape, regions=1, workers=world.rng.choice((5, 8, 10, 13, 19, 26, 44)))


def _crowd(world: World, shape: Shape) -> Counter[str]:
    with Crowd.running(world, _crowded(world, shape)) as fleet:
        CrowdSchedule(fleet).storm()
    return fleet.ledger.counts


@contextlib.contextmanager
def _calm_crowd(world: World, shape: Shape) -> Iterator[tuple[Crowd, float]]:
    """Yields the worst lag so far too. No pin and no wait to commit hides a delay, or adds one."""
    with Crowd.running(world, replace(_crowded(world, shape), lease_s=15.0, step_s=15.0)) as fleet:
        fleet.has_rollouts = False
        Schedule(fleet).settle()
        world.run(8)
        fleet.sent.clear()
        calm_s = worst_lag_s(fleet, fleet.workers, 25)
        for (sender, attempt), count in fleet.sent.items():
            copies = count / -(-len(fleet.tensors) // 2)
            world.require(copies <= _RELAY_COPIES, f"9: {sender} sent {attempt} {copies} times")
        yield fleet, calm_s


def one_bad_peer(world: World, shape: Shape, how: str = "") -> Counter[str]:
    """One worker dies, freezes or lies, for good. It costs the others 3 s at most."""
    with _calm_crowd(world, shape) as (fleet, calm_s):
        bad = world.rng.choice((fleet.busiest_worker(), world.rng.choice(fleet.workers)))
        how = how or world.rng.choice(("dies", "freezes", *PEER_LIES))
        if how == "dies":
            fleet.kill(bad)
        elif how == "freezes":
            fleet.processes[bad].freezes += 1
        else:
            fleet.peer_lies[bad] = how
        delay_s = worst_lag_s(fleet, [w for w in fleet.workers if w != bad], 60) - calm_s
    world.require(delay_s <= _PEER_DELAY_S, f"9: {bad} {how}, which costs {delay_s:.2f} s")
    fleet.ledger.counts.update(["faults", f"{how}: under {math.ceil(max(delay_s, 0.1))} s"])
    return fleet.ledger.counts


def hostile(world: World, shape: Shape, how: str = "") -> Counter[str]:
    """One relay gives false advice, or half the workers lie. All are still in time, new workers
    too."""
    with _calm_crowd(world, shape) as (fleet, _):
        how = how or world.rng.choice((*FALSE_ADVICE, *FALSE_ADVICE, *PEER_LIES, SYBIL))
        new_worker, *others = world.rng.sample(fleet.workers, len(fleet.workers))
        if how in FALSE_ADVICE:
            fleet.false_advice[world.rng.choice(fleet.relays)] = how
        else:
            fleet.peer_lies = dict.fromkeys(others[::2], how)
            others = others[1::2]
        fleet.kill(new_worker)
        fleet.start(new_worker)
        head = fleet.ledger.head
        fleet.ledger.active[new_worker] = 0
        lag_s = worst_lag_s(fleet, others, 90)
        flights = max(map(fleet.open_requests, fleet.workers))
    world.require(flights <= 300, f"8: with {how!r}, a worker has {flights} requests open")
    world.require(lag_s <= 30, f"6: with {how!r}, a worker is {lag_s:.0f} s late")
    world.require(
        fleet.ledger.active[new_worker] >= head, f"6: with {how!r}, {new_worker} can't join"
    )
    fleet.ledger.counts.update(["faults", f"{how}: under {5 * math.ceil(lag_s / 5)} s"])
    return fleet.ledger.counts


def _in_replicas(world: World, shape: Shape) -> Shape:
    hosts, replicas = world.rng.choice((2, 2, 3)), world.rng.choice((shape.regions, 2))
    if shape.workers > 4:  # Enough of each part for a mesh.
        shape, replicas = replace(shape, regions=1), shape.workers // hosts
    return replace(shape, hosts=hosts, workers=hosts * replicas)


def _replicas(world: World, shape: Shape) -> Counter[str]:
    with Replicas.running(world, _in_replicas(world, shape)) as fleet:
        ReplicasSchedule(fleet).storm()
    return fleet.ledger.counts


def _stages(world: World, shape: Shape) -> Counter[str]:
    """As `service`, for replicas: with no trouble, or with one that is to be ridden out.
    A replica that has lost a host refuses, and names it."""
    with Replicas.running(world, replace(_in_replicas(world, shape), lease_s=15.0)) as fleet:
        schedule = ReplicasSchedule(fleet)
        schedule.settle()
        fleet.refusals.clear()
        fleet.lapses.clear()
        trouble = schedule.fail_one() if world.rng.random() < 0.7 else ""
        lamed = fleet.hosts.get(fleet.replica_of.get(trouble, ""), [])
        schedule.expect_service([worker for worker in fleet.workers if worker not in lamed])
    for worker, refusal in fleet.refusals.items():
        world.require(worker in lamed, f"5: with trouble {trouble!r}, {worker} refused {refusal}")
    for worker in (it for it in lamed if it != trouble):
        refusal = fleet.refusals.get(worker, "nothing")
        is_named = f"waiting for {trouble}" in refusal
        world.require(is_named, f"11: without {trouble}, {worker} refused {refusal}")
    for worker, lapse in fleet.lapses.items():
        world.require(worker in lamed, f"11: the first host had a pin, but {worker} failed {lapse}")
    for (region, path), count in fleet.crossings.items():
        world.require(trouble or count == 1, f"7: {path} crossed to {region} {count} times")
    return fleet.ledger.counts


def _patches(world: World, shape: Shape) -> Counter[str]:
    """A storm among workers with engines, which in half of the runs span replicas."""
    kind, shape = _with_engines(world, shape)
    with kind.running(world, shape) as fleet:
        EnginesSchedule(fleet).storm()
    return fleet.ledger.counts


def _loads(world: World, shape: Shape) -> Counter[str]:
    """With no trouble, engines have each version in time, and nobody is refused."""
    kind, shape = _with_engines(world, replace(shape, lease_s=15.0))
    with kind.running(world, shape) as fleet:
        schedule = Schedule(fleet)
        schedule.settle()
        fleet.refusals.clear()
        schedule.expect_service(fleet.workers)
    for worker, refusal in fleet.refusals.items():
        world.require(False, f"5: with no trouble, {worker} refused {refusal}")
    return fleet.ledger.counts


def _hosts(world: World, shape: Shape) -> Counter[str]:
    """A storm among workers with several engines each, which also fail one by one."""
    with Hosts.running(world, shape) as fleet:
        (schedule := HostsSchedule(fleet)).storm()
        schedule.expect_every_engine()
    return fleet.ledger.counts


def _laggards(world: World, shape: Shape) -> Counter[str]:
    """Engines that are dead, frozen or slow keep no version from the others of their host."""
    with Hosts.running(world, replace(shape, lease_s=15.0)) as fleet:
        (schedule := HostsSchedule(fleet)).ail_all_but_the_first()
        for worker, refusal in fleet.refusals.items():
            world.require(False, f"5: with a sound engine, {worker} refused {refusal}")
        schedule.expect_every_engine()
    return fleet.ledger.counts


def _with_engines(world: World, shape: Shape) -> tuple[type[Engines], Shape]:
    is_split = world.rng.random() < 0.5
    return (SplitEngines, _in_replicas(world, shape)) if is_split else (Engines, shape)


TIERS: dict[str, Callable[[World, Shape], Counter[str]]] = {
    "protocol": _protocol,
    "roles": _roles,
    "resumes": partial(_roles, kind=Resumes),
    "fp8": partial(_roles, kind=Quantizing),
    "keeps": _keeps,
    "amnesia": _amnesia,
    "service": _service,
    "ambush": _ambush,
    "crowd": _crowd,
    "peer": one_bad_peer,
    "hostile": hostile,
    "replicas": _replicas,
    "stages": _stages,
    "patches": _patches,
    "loads": _loads,
    "hosts": _hosts,
    "laggards": _laggards,
}


def run(tier: str, seeds: range, workers: int | None, jobs: int) -> Iterator[Outcome]:
    """Each batch has a process of its own, which ends without running any `finally`.

    That is how killed nodes end too. It also keeps one seed of the real roles from touching the
    next, through a cache for instance.
    """
    size = _PROTOCOL_BATCH if tier == "protocol" and not workers else 1
    batches = (seeds[start : start + size] for start in range(0, len(seeds), size))
    memory = "/dev/shm" if os.access("/dev/shm", os.W_OK) else None
    with (
        tempfile.TemporaryDirectory(prefix="simulation-", dir=memory) as scratch,
        multiprocessing.get_context("fork").Pool(jobs, maxtasksperchild=1) as pool,
    ):
        for outcomes in pool.imap(partial(_run_batch, tier, workers, scratch), batches):
            yield from outcomes


def ignore_abandoned_coroutines() -> None:
    sys.unraisablehook = lambda _: None
    warnings.simplefilter("ignore")


def _run_batch(tier: str, workers: int | None, scratch: str, seeds: range) -> list[Outcome]:
    tempfile.tempdir = scratch
    ignore_abandoned_coroutines()
    gc.freeze()
    return [run_one(tier, seed, workers) for seed in seeds]


def run_one(tier: str, seed: int, workers: int | None) -> Outcome:
    world, counts = World(seed), Counter[str]()
    try:
        counts = TIERS[tier](world, Shape.draw(world.rng, workers))
    except Exception:
        world.require(False, f"crash: {traceback.format_exc()}")
    counts.update({"events": world.events, "virtual seconds": round(world.now_s)})
    return Outcome(seed, world.violation, counts, world.rng.random())
