"""A worker that reaches its relays, and one peer or none, while versions come every 1.3 s."""

import multiprocessing

import pytest

from tests.simulation.crowd import Crowd, worst_lag_s
from tests.simulation.fleet import Shape
from tests.simulation.runs import ignore_abandoned_coroutines
from tests.simulation.schedule import Schedule
from tests.simulation.world import Trouble, World

_SHAPE = Shape(1, workers=26, lease_s=4, second_lease_s=4, keyframe_every=6, step_s=0)


def _part(seed: int, reached: int) -> str | None:
    with Crowd.running(world := World(seed), _SHAPE) as fleet:
        fleet.has_rollouts = False
        Schedule(fleet).settle()
        world.run(5)
        victim = [world.rng.choice(fleet.workers)]
        kept = world.rng.sample(fleet.peers_of(victim[0]), reached)
        lost = [worker for worker in fleet.workers if worker not in kept]
        fleet.network.troubles += [Trouble(victim, lost), Trouble(lost, victim)]
        Schedule(fleet).expect_service(victim)
        return world.violation


@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.parametrize("reached", [0, 1])
def test_a_worker_that_is_partitioned_from_its_peers_keeps_up(seed: int, reached: int) -> None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        assert pool.apply(_part, [seed, reached]) is None


def _isolate_all(seed: int) -> tuple[float, str | None]:
    with Crowd.running(world := World(seed), Shape(1, 100, 15, 15, 20, step_s=60)) as fleet:
        fleet.has_rollouts = False
        Schedule(fleet).settle()
        world.run(5)
        fleet.network.troubles += [Trouble(fleet.workers, fleet.workers)]
        return worst_lag_s(fleet, fleet.workers, 150), world.violation


def test_a_hundred_workers_that_reach_no_peer_are_still_served_within_30_seconds() -> None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        lag_s, violation = pool.apply(_isolate_all, [2])
    assert (lag_s < 30, violation) == (True, None), lag_s
