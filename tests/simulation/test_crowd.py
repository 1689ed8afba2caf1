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


@pytest.mark.parametrize("how", ["boasts", "pesters", "misleads", "trickles"])
def test_one_bad_peer_costs_the_others_3_seconds_at_most(how: str) -> None:
    assert violation(one_bad_peer, how, workers=10) is None


@pytest.mark.parametrize("workers", [5, 19])
def test_one_honest_relay_is_enough_though_the_other_names_black_holes(workers: int) -> None:
    assert violation(hostile, "black holes", workers) is None


def test_workers_are_in_time_though_half_of_them_deny_every_piece() -> None:
    assert violation(hostile, "denies", workers=13) is None
