"""A worker that reaches its relays, and none of its peers, while versions come quickly."""

import multiprocessing

import pytest

from tests.simulation.crowd import Crowd
from tests.simulation.fleet import Shape
from tests.simulation.runs import ignore_abandoned_coroutines
from tests.simulation.schedule import Schedule
from tests.simulation.world import Trouble, World

_SHAPE = Shape(1, workers=26, cutoff_s=4, second_cutoff_s=4, keyframe_every=6, step_s=0)


def _part(seed: int) -> str | None:
    with Crowd.running(world := World(seed), _SHAPE) as fleet:
        fleet.has_rollouts = False
        Schedule(fleet).settle()
        world.run(5)
        victim = [world.rng.choice(fleet.workers)]
        fleet.network.troubles += [Trouble(victim, fleet.workers), Trouble(fleet.workers, victim)]
        Schedule(fleet).expect_service(victim)
        return world.violation


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_worker_that_is_parted_from_its_peers_keeps_up(seed: int) -> None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        assert pool.apply(_part, [seed]) is None
