"""Deltas that queue for the link, so that each one's manifest arrives after the next commit."""

import asyncio
import dataclasses
import multiprocessing
from typing import Any
from unittest.mock import AsyncMock, patch

import pytest

from tests.simulation.crowd import Crowd
from tests.simulation.fleet import Shape
from tests.simulation.replicas import Replicas
from tests.simulation.runs import ignore_abandoned_coroutines
from tests.simulation.schedule import Schedule
from tests.simulation.world import World
from weightrelay.codec.piece import Attempt
from weightrelay.protocol.manifest import Manifest
from weightrelay.publisher.previous import Options
from weightrelay.runtime.clock import now_s
from weightrelay.worker.swarm.supply import Swarm

_SHAPE = Shape(1, workers=2, lease_s=15, second_lease_s=15, keyframe_every=50, step_s=0)


def _deltas_only(labels: dict[str, str], _keyframe: bool, **others: Any) -> Options:
    """A worker rightly skips to a keyframe."""
    return Options(labels, False, **others)


def _served_versions() -> list[int]:
    manifest, served = Swarm.manifest, set[int]()

    async def late(swarm: Swarm, attempt: Attempt) -> Manifest:
        await swarm._watcher.changes.until(lambda: swarm._watcher.version > attempt.version)
        return await manifest(swarm, attempt)

    def has_served_several() -> bool:
        served.add(fleet.ledger.active[fleet.workers[0]])
        return len(served) > 4

    with (
        Crowd.running(world := World(seed=1), _SHAPE) as fleet,
        patch("tests.simulation.roles.Options", _deltas_only),
        # Dense deltas would bring an early keyframe from the stores.
        patch("weightrelay.store.replicator.version_to_compact", lambda *_: None),
    ):
        fleet.has_rollouts = False
        Schedule(fleet).settle()
        with patch.multiple(Swarm, manifest=late, is_within_reach=lambda *_: False):
            assert world.run_until(has_served_several, 120)
        assert world.violation is None
    return sorted(served)


def test_a_worker_serves_each_version_as_it_arrives() -> None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        served = pool.apply(_served_versions)
    assert served == list(range(served[0], served[-1] + 1))


def _serves_what_has_arrived(hosts: int) -> bool:
    manifest, is_within_reach = Swarm.manifest, Swarm.is_within_reach

    async def queued(swarm: Swarm, attempt: Attempt) -> Manifest:
        while attempt.version > arrived:
            await asyncio.sleep(1)
            if attempt.version > first + 1:
                swarm.stalls.late_at_s = now_s()
                swarm.changes.announce()
        return await manifest(swarm, attempt)

    def has_arrived(swarm: Swarm, item: Any) -> bool:
        return getattr(item, "attempt", item).version <= arrived and is_within_reach(swarm, item)

    shape = dataclasses.replace(_SHAPE, hosts=hosts)
    with (
        (Crowd if hosts == 1 else Replicas).running(world := World(seed=1), shape) as fleet,
        patch("tests.simulation.roles.Options", _deltas_only),
        patch("weightrelay.store.replicator.version_to_compact", lambda *_: None),
        patch("weightrelay.worker.building.builder._DENSE_SHARE", 99),  # The link is just slow.
        patch.object(fleet, "_roll_out", AsyncMock()),
    ):
        Schedule(fleet).settle()
        arrived = first = fleet.ledger.head
        with patch.multiple(Swarm, manifest=queued, is_within_reach=has_arrived):
            assert world.run_until(lambda: fleet.ledger.head == first + 3, 60)
            world.run(0.5)
            arrived, active = first + 2, fleet.ledger.active
            return world.run_until(lambda: all(active[it] == arrived for it in fleet.workers), 8)


@pytest.mark.parametrize("hosts", [1, 2])
def test_a_version_that_has_arrived_does_not_wait_for_the_next(hosts: int) -> None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        assert pool.apply(_serves_what_has_arrived, [hosts])


def _serves_what_it_was_copying() -> bool:
    manifest, piece, is_within_reach = Swarm.manifest, Swarm.piece, Swarm.is_within_reach

    async def queued(swarm: Swarm, attempt: Attempt) -> Manifest:
        while attempt.version > copied:
            await asyncio.sleep(1)
            swarm.changes.announce()
        return await manifest(swarm, attempt)

    async def slow(swarm: Swarm, *arguments: Any) -> Any:
        await swarm._watcher.changes.until(lambda: swarm._watcher.version > copied)
        return await piece(swarm, *arguments)

    def has_arrived(swarm: Swarm, item: Any) -> bool:
        return getattr(item, "attempt", item).version <= copied and is_within_reach(swarm, item)

    with (
        Crowd.running(world := World(seed=1), _SHAPE) as fleet,
        patch("tests.simulation.roles.Options", _deltas_only),
        patch("weightrelay.store.replicator.version_to_compact", lambda *_: None),
    ):
        fleet.has_rollouts = False
        Schedule(fleet).settle()
        copied, joiner = fleet.ledger.head + 1, fleet.workers[1]
        fleet.kill(joiner)
        fleet.replace_disk(joiner, None)
        assert world.run_until(lambda: fleet.ledger.active[fleet.workers[0]] == copied, 30)
        with patch.multiple(Swarm, manifest=queued, piece=slow, is_within_reach=has_arrived):
            fleet.start(joiner)
            return world.run_until(lambda: fleet.ledger.active[joiner] == copied, 19)


def test_a_new_worker_serves_what_its_peer_has_while_the_head_is_crossing() -> None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        if not pool.apply(_serves_what_it_was_copying):
            raise TimeoutError("it waits for the head")
