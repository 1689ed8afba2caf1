"""A region that has been cut off from the stores, so that each worker is asking both relays."""

import multiprocessing
from collections.abc import Callable
from itertools import product

import pytest

from tests.simulation.crowd import Crowd
from tests.simulation.fleet import STORES, Shape
from tests.simulation.runs import ignore_abandoned_coroutines
from tests.simulation.schedule import Schedule
from tests.simulation.world import Trouble, World

_SHAPE = Shape(1, workers=26, lease_s=15, second_lease_s=15, keyframe_every=50, step_s=0)


def _start(fleet: Crowd) -> None:
    fleet.has_rollouts = False
    Schedule(fleet).settle()


def _cut_off(fleet: Crowd, duration_s: float) -> None:
    fleet.network.troubles += [Trouble(fleet.relays, STORES), Trouble(STORES, fleet.relays)]
    fleet.world.run(duration_s)
    fleet.network.troubles.clear()


def _expect(fleet: Crowd, version: int) -> None:
    world, workers = fleet.world, fleet._workers.values()
    heard = world.run_until(lambda: all(each._watcher.version >= version for each in workers), 15)
    built = world.run_until(lambda: min(fleet.ledger.active.values()) >= version, 4)
    world.require(heard and built, "a worker is late")


def _long_cut(seed: int) -> str | None:
    with Crowd.running(world := World(seed), _SHAPE) as fleet:
        _start(fleet)
        _cut_off(fleet, 30)
        _expect(fleet, fleet.ledger.head)
        return world.violation


def _brief_cut(seed: int) -> str | None:
    """Too brief for any subscription to be given up, though workers change relays for the head."""
    with Crowd.running(world := World(seed), _SHAPE) as fleet:
        _start(fleet)
        world.run(12)
        _cut_off(fleet, world.rng.uniform(4, 9))
        for version in range(fleet.ledger.head, fleet.ledger.head + 3):
            _expect(fleet, version)
        return world.violation


def _violation(cut: Callable[[int], str | None], seed: int) -> str | None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        return pool.apply(cut, [seed])


# It matters which relay answers whom first.
@pytest.mark.parametrize(
    ("cut", "seed"),
    [*product([_long_cut], [1, 2, 3, 21, 23, 26]), *product([_brief_cut], [4, 13, 19])],
)
def test_workers_do_not_wait_for_each_other_after_a_cut(
    cut: Callable[[int], str | None], seed: int
) -> None:
    assert _violation(cut, seed) is None


def test_nor_for_a_delta_that_no_peer_offers() -> None:
    assert _violation(_long_cut, 33) is None
