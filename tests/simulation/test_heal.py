"""A region that has been cut off from the stores, so that each worker is asking both relays."""

import multiprocessing

import pytest

from tests.simulation.crowd import Crowd
from tests.simulation.fleet import STORES, Shape
from tests.simulation.runs import ignore_abandoned_coroutines
from tests.simulation.schedule import Schedule
from tests.simulation.world import Trouble, World

_SHAPE = Shape(1, workers=26, cutoff_s=15, second_cutoff_s=15, keyframe_every=50, step_s=0)


def _heal(seed: int) -> str | None:
    with Crowd.running(world := World(seed), _SHAPE) as fleet:
        fleet.has_rollouts = False
        Schedule(fleet).settle()
        fleet.network.troubles += [Trouble(fleet.relays, STORES), Trouble(STORES, fleet.relays)]
        world.run(30)
        fleet.network.troubles.clear()
        head, workers = fleet.ledger.head, fleet._workers.values()
        heard = world.run_until(lambda: all(each._heads.version >= head for each in workers), 15)
        built = world.run_until(lambda: min(fleet.ledger.active.values()) >= head, 4)
        world.require(heard and built, "a worker is late")
        return world.violation


@pytest.mark.parametrize("seed", [1, 2, 3])  # It matters which relay answers whom first.
def test_workers_that_both_relays_have_seated_do_not_wait_for_each_other(seed: int) -> None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        assert pool.apply(_heal, [seed]) is None
