"""Lies that once stalled workers. The `peer` and `hostile` tiers draw these and more by seed."""

import multiprocessing
from collections.abc import Callable

import pytest

from tests.simulation.fleet import Shape
from tests.simulation.runs import hostile, ignore_abandoned_coroutines, one_bad_peer
from tests.simulation.world import World

Tier = Callable[[World, Shape, str], object]


def violation(tier: Tier, how: str, workers: int) -> str | None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        return pool.apply(_play, [tier, how, workers])


def _play(tier: Tier, how: str, workers: int) -> str | None:
    world = World(seed=1)
    tier(world, Shape(1, workers, 15, 15, keyframe_every=20, step_s=15), how)
    return world.violation


@pytest.mark.parametrize("how", ["boasts", "pesters"])
def test_one_bad_peer_costs_the_others_3_seconds_at_most(how: str) -> None:
    assert violation(one_bad_peer, how, workers=10) is None


def test_one_honest_relay_is_enough_though_the_other_names_black_holes() -> None:
    assert violation(hostile, "black holes", workers=5) is None


def test_a_worker_whose_feeder_and_spares_all_deny_it_turns_to_a_relay() -> None:
    assert violation(hostile, "denies", workers=13) is None
