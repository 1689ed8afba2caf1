"""A replica's first host, among spares and through a rotation of keys."""

import dataclasses
import multiprocessing
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tests.simulation.fleet import STORES, Shape
from tests.simulation.replicas import Replicas
from tests.simulation.runs import ignore_abandoned_coroutines
from tests.simulation.schedule import Schedule, Undo
from tests.simulation.world import Trouble, World
from weightrelay.config import WorkerNode
from weightrelay.errors import NoSpace
from weightrelay.relay.registry_backup import RegistryBackup

_SHAPE = Shape(1, workers=4, lease_s=15, second_lease_s=15, keyframe_every=20, step_s=6, hosts=4)


class _TwoFirstHostsError(Exception):
    pass


class _Doubled(Replicas):
    """One replica of two stages, with two hosts for each."""

    def __init__(self, world: World, shape: Shape, root: Path) -> None:
        super().__init__(world, shape, root)
        self.newest = 0

    def _configure(self, trainer: str) -> Any:
        return replace(super()._configure(trainer), workers=[])

    def _worker_node(self, name: str) -> WorkerNode:
        part = f"{int(name[-1]) % 2 + 1}/2"
        region, replica = self.network.sites[name], self.replica_of[name]
        return WorkerNode(name=name, address=f"{name}:1", region=region, replica=replica, part=part)

    def _serves(self, name: str) -> bool:
        """A rollout that has to wait for a newer read of the head is not refused."""
        self.world.current, replica = self.processes[name], self._workers[name].replica
        is_first = self.world.current.is_running and replica.is_first
        return is_first and not (replica.lack() or replica.refusal())

    def serving_first_host(self) -> str | None:
        """There may be only one, and it may not be behind the last."""
        firsts = {name: it._version for name, it in self._workers.items() if self._serves(name)}
        assert len(firsts) <= 1 and min(firsts.values(), default=self.newest) >= self.newest, firsts
        self.newest = max([self.newest, *firsts.values()])
        return next(iter(firsts), None)

    def watch(self, duration_s: int) -> list[str | None]:
        seen = []
        for _ in range(20 * duration_s):
            self.world.run(0.05)
            seen.append(self.serving_first_host())
        assert self.world.violation is None
        return seen


def _apart(play: Callable[..., None], *arguments: object) -> None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        pool.apply(play, arguments)


def _lose_the_first_host(fault: str, seed: int) -> None:
    with _Doubled.running(World(seed), _SHAPE) as fleet:
        schedule = Schedule(fleet)
        schedule._start()
        lost = fleet.watch(30)[-1]
        assert lost
        if fault == "freezes":
            undo = schedule._freeze_one(lost)
        elif fault == "loses its relays":
            undo = schedule._cut(frozenset([lost]), frozenset(fleet.relays))
        else:
            undo = schedule._cut(frozenset(it.name for it in fleet._workers[lost].replica.hosts))
        heir = fleet.watch(60)[-1]
        assert heir not in (lost, None)
        undo()
        assert set(fleet.watch(30)) == {heir}


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("fault", ["freezes", "loses its relays", "is cut off with its stages"])
def test_one_first_host_serves_at_a_time_and_a_spare_takes_over_when_it(
    fault: str, seed: int
) -> None:
    _apart(_lose_the_first_host, fault, seed)


def _come_back_after_the_heir() -> None:
    with _Doubled.running(World(1), _SHAPE) as fleet:
        schedule = Schedule(fleet)
        schedule._start()
        lost = fleet.watch(30)[-1]
        assert lost
        replica = fleet._workers[lost].replica
        undo = schedule._cut(frozenset(it.name for it in replica.hosts))
        heir = fleet.watch(60)[-1]
        assert heir and heir != lost
        fleet.kill(heir)
        fleet.watch(20)
        undo()
        served = fleet.newest
        assert fleet.watch(60)[-1] == lost
        fleet.world.current = fleet.processes[lost]
        assert replica.lease.lack(served - 1)


def test_a_first_host_whose_lease_had_run_out_serves_nothing_older_than_its_heir_did() -> None:
    _apart(_come_back_after_the_heir)


def _part(schedule: Schedule, one: Iterable[str], other: Iterable[str]) -> Undo:
    sides = frozenset(one), frozenset(other)
    return schedule._trouble([Trouble(*sides), Trouble(sides[1], sides[0])])


def _hide_the_first_host(fault: str) -> None:
    with _Doubled.running(World(1), _SHAPE) as fleet:
        schedule = Schedule(fleet)
        schedule._start()
        first = fleet.watch(30)[-1]
        assert first
        hosts = {it.name for it in fleet._workers[first].replica.hosts}
        spares, (near, far) = set(fleet.workers) - hosts, fleet.relays
        undos = [_part(schedule, hosts, [*spares, far])]
        if fault == "the region is split":
            undos.append(_part(schedule, [near], [*spares, far]))
        elif fault == "the relays lose their disks":
            undos.append(_part(schedule, hosts, [near]))
            for relay in fleet.relays:
                fleet.kill(relay)
                fleet.replace_disk(relay, None)
                fleet.start(relay)
        fleet.watch(40)
        for undo in undos:
            undo()
        assert fleet.watch(40)[-1]


@pytest.mark.parametrize(
    "fault", ["it reaches only one relay", "the region is split", "the relays lose their disks"]
)
def test_no_spare_leads_beside_a_first_host_that_it_has_lost_when(fault: str) -> None:
    _apart(_hide_the_first_host, fault)


def _pause_the_heir_beside_a_dead_relay() -> None:
    with _Doubled.running(World(1), _SHAPE) as fleet:
        schedule = Schedule(fleet)
        schedule._start()
        fleet.kill(str(fleet.watch(30)[-1]))
        heir = fleet.watch(40)[-1]
        assert heir
        for relay in fleet.relays:
            fleet.kill(relay)
        fleet.replace_disk(relay, None)
        fleet.start(relay)
        thaw = schedule._freeze_one(heir)
        fleet.watch(25)
        thaw()
        assert fleet.watch(40)[-1] == heir


def test_a_first_host_no_longer_waits_for_the_one_that_it_succeeded() -> None:
    _apart(_pause_the_heir_beside_a_dead_relay)


def _restart_the_heir_beside_a_dead_relay() -> None:
    with _Doubled.running(World(1), _SHAPE) as fleet:
        Schedule(fleet)._start()
        fleet.kill(str(fleet.watch(10)[-1]))
        heir = fleet.watch(30)[-1]
        assert heir
        for name in (*fleet.relays, heir):
            fleet.kill(name)
        for name in (fleet.relays[0], heir):
            fleet.start(name)
        assert fleet.watch(45)[-1] == heir


def test_nor_does_it_after_a_restart() -> None:
    _apart(_restart_the_heir_beside_a_dead_relay)


def _start_apart(fault: str) -> None:
    with _Doubled.running(World(1), _SHAPE) as fleet:
        schedule, (near, far) = Schedule(fleet), fleet.relays
        heal = _part(schedule, [near, *fleet.workers[:2]], [far, *fleet.workers[2:]])
        schedule._start()
        if fault == "a tie":  # One store is out of reach, and each relay gets to another first.
            _part(schedule, fleet.relays, STORES[:1])
            undos = _part(schedule, [near], STORES[1:2]), _part(schedule, [far], STORES[2:])
            fleet.watch(10)
            for undo in undos:
                undo()
        fleet.watch(40)
        assert sum(it.replica.is_first for it in fleet._workers.values()) <= 1
        first = fleet.watch(30)[-1]
        assert first
        if fault == "the winner loses the stores":
            undo = _part(schedule, [near if first in fleet.workers[:2] else far], STORES)
            assert fleet.watch(70)[-1] not in (first, None)
            undo()
            assert first not in fleet.watch(30)
        heal()
        assert fleet.watch(30)[-1]


@pytest.mark.parametrize("fault", ["none", "a tie", "the winner loses the stores"])
def test_hosts_that_start_in_a_split_region_form_one_replica(fault: str) -> None:
    _apart(_start_apart, fault)


def _start_beside_a_dead_relay() -> None:
    with _Doubled.running(World(1), _SHAPE) as fleet:
        Schedule(fleet)._start()
        fleet.kill(fleet.relays[0])
        first = fleet.watch(50)[-1]
        fleet.start(fleet.relays[0])
        assert first and set(fleet.watch(5)) == {first}
        fleet.kill(fleet.relays[1])
        assert set(fleet.watch(30)) == {first}


def test_a_replica_starts_beside_a_dead_relay_and_then_outlasts_the_other() -> None:
    _apart(_start_beside_a_dead_relay)


def _start_beyond_a_split(lost: str) -> None:
    with _Doubled.running(World(1), _SHAPE) as fleet:
        schedule, (near, far) = Schedule(fleet), fleet.relays
        schedule._start()
        fleet.kill(near)  # The other then knows the hosts before any is first.
        fleet.world.run(5)
        fleet.start(near)
        fleet.world.run(30)
        [first] = (it.replica for it in fleet._workers.values() if it.replica.is_first)
        hosts = {it.name for it in first.hosts}
        others = [far, *sorted(set(fleet.workers) - hosts)]
        _part(schedule, [near, *hosts], others)
        undo = _part(schedule, [near], STORES)  # So the other wins the vote.
        for name in others:
            fleet.kill(name)
            if lost != "nothing":
                fleet.replace_disk(name, None)
            fleet.start(name)
        fleet.world.run(10)
        undo()
        fleet.world.run(40)
        if sum(it.replica.is_first for it in fleet._workers.values()) > 1:
            raise _TwoFirstHostsError


@pytest.mark.parametrize("lost", ["nothing", "its disk"])
def test_a_relay_that_restarts_in_a_split_remembers_the_first_host(lost: str) -> None:
    _apart(_start_beyond_a_split, lost)


def test_no_second_replica_forms_though_the_stores_never_heard_of_the_first() -> None:
    with patch.object(RegistryBackup, "_tell", return_value=0):  # Its next copy is not yet due.
        _apart(_start_beyond_a_split, "its disk")


def _wake_the_first_host() -> None:
    with _Doubled.running(World(1), dataclasses.replace(_SHAPE, workers=2, hosts=2)) as fleet:
        (schedule := Schedule(fleet)).settle()
        first = fleet.watch(1)[-1]
        assert first
        thaw = schedule._freeze_one(first)
        fleet.world.run(6)
        fleet.world.current = fleet.processes[first]
        assert fleet._workers[first].replica.lack()
        thaw()
        assert fleet.watch(5)[-1] == first


def test_a_first_host_refuses_as_it_wakes_if_its_hosts_have_left_it() -> None:
    _apart(_wake_the_first_host)


def _desert_the_first_host() -> None:
    with _Doubled.running(World(1), _SHAPE) as fleet:
        schedule = Schedule(fleet)
        schedule._start()
        first = fleet.watch(30)[-1]
        assert first
        _part(schedule, [first], set(fleet.workers) - {first})
        assert fleet.watch(60)[-1] not in (first, None)


def test_a_first_host_that_only_its_relays_reach_gives_way_to_a_spare() -> None:
    _apart(_desert_the_first_host)


def _run_out_of_room(place: int) -> None:
    async def fail(_: object) -> None:
        raise NoSpace("too little shared memory")

    with _Doubled.running(World(1), _SHAPE) as fleet:
        Schedule(fleet)._start()
        first = fleet.watch(30)[-1]
        assert first
        stuck = fleet._workers[first].replica.hosts[place].name
        vars(fleet._workers[stuck]._buffers).update(claim_standby=fail)
        served = fleet.newest
        assert fleet.watch(90)[-1] and fleet.newest > served + 3


@pytest.mark.parametrize("place", [0, 1])
def test_a_spare_takes_over_from_a_host_that_cannot_build(place: int) -> None:
    _apart(_run_out_of_room, place)


def _rotate() -> None:
    with _Doubled.running(World(1), dataclasses.replace(_SHAPE, workers=2, hosts=2)) as fleet:
        Schedule(fleet).settle()
        first = fleet.watch(1)[-1]
        assert first
        replica = fleet._workers[first].replica
        loss = fleet._wire.loops[first].create_task(replica.until_lost(replica.hosts[1:]))
        fleet._wire.generations.append(2)
        fleet.watch(3)  # An idle connection with old keys lasts no longer.
        for end in list(fleet._wire.sockets[first]):
            if end.is_outdated():
                end.close()
        fleet.watch(3)
        assert not loss.done()


def test_new_keys_cost_a_replica_none_of_its_hosts() -> None:
    _apart(_rotate)
