"""The README's known issues that show on virtual time."""

from dataclasses import replace

import pytest

from benchmarks.fanout.jobs import FLEET900
from benchmarks.fanout.simulation import simulate


class BugShows(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=BugShows, reason="T10: the 30 s come first")
def test_a_relay_sends_four_copies_at_most_to_workers_that_are_short_of_cpu() -> None:
    outcome = simulate(replace(FLEET900, workers=100, versions=2, loop_slowdown=600))
    if outcome.relay_copies > 4:
        raise BugShows(f"it sent {outcome.relay_copies:.1f}")
