"""The README's known issues that the real roles show on virtual time.

Any change to the code draws another run from a seed, so those that need a lucky seed aren't strict.
"""

import multiprocessing
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import pytest

from benchmarks.fanout.jobs import FLEET900
from benchmarks.fanout.simulation import simulate
from tests.simulation import test_heal as heal
from tests.simulation.runs import ignore_abandoned_coroutines


class BugShows(Exception):
    pass


def _forked(function: Callable[..., Any], *arguments: object) -> Any:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        return pool.apply(function, arguments)


@pytest.mark.xfail(strict=False, raises=BugShows, reason="T19: about one seed in 40")
def test_no_worker_is_late_after_a_long_cut() -> None:
    if violation := _forked(heal._long_cut, 26):
        assert "a worker is late" in violation
        raise BugShows(violation)


@pytest.mark.xfail(strict=True, raises=BugShows, reason="T10")
def test_a_relay_sends_four_copies_at_most_to_workers_that_are_short_of_cpu() -> None:
    outcome = simulate(replace(FLEET900, workers=100, versions=2, loop_slowdown=600))
    if outcome.relay_copies > 4:
        raise BugShows(f"it sent {outcome.relay_copies:.1f}")
