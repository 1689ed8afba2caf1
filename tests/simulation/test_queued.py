"""Deltas that queue for the link, so that each one's manifest arrives after the next commit."""

import multiprocessing
from typing import Any
from unittest.mock import patch

from tests.simulation.crowd import Crowd
from tests.simulation.fleet import Shape
from tests.simulation.runs import ignore_abandoned_coroutines
from tests.simulation.schedule import Schedule
from tests.simulation.world import World
from weightrelay.codec.piece import Attempt
from weightrelay.protocol.manifest import Manifest
from weightrelay.publisher.previous import Options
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
