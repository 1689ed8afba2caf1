"""The known issues that show on virtual time."""

from dataclasses import replace
from unittest.mock import patch

import pytest

from benchmarks.fanout.jobs import FLEET900
from benchmarks.fanout.roles import Worker
from benchmarks.fanout.simulation import simulate


class BugShows(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=BugShows, reason="T10: the 30 s come first")
def test_a_relay_sends_four_copies_at_most_to_workers_that_are_short_of_cpu() -> None:
    outcome = simulate(replace(FLEET900, workers=100, versions=2, loop_slowdown=600))
    if outcome.relay_copies > 4:
        raise BugShows(f"it sent {outcome.relay_copies:.1f}")


T24 = pytest.mark.xfail(
    strict=True, raises=BugShows, reason="T24: relays help those that might make it"
)


@pytest.mark.parametrize("slower", [16, pytest.param(20, marks=T24)])
def test_a_relay_sends_four_copies_at_most_to_workers_whose_nics_are_slow(slower: int) -> None:
    with patch.object(Worker, "nic_per_link", Worker.nic_per_link / slower):
        outcome = simulate(replace(FLEET900, workers=100, versions=1))
    if outcome.relay_copies > 4:
        raise BugShows(f"it sent {outcome.relay_copies:.1f}")


@pytest.mark.xfail(strict=True, raises=BugShows, reason="S6: the relays begin too late")
def test_workers_are_in_time_though_none_has_an_honest_peer() -> None:
    """Peers that are all an attacker's are at best as good as none. The relays' NICs need 25 s."""
    job = replace(FLEET900, workers=100, versions=1)
    outcome = simulate(replace(job, fault="no peer", victims=100))
    if outcome.worst_s > 30:
        raise BugShows(f"it took {outcome.worst_s:.0f} s")


@pytest.mark.xfail(strict=True, raises=BugShows, reason="S6: the relays help only after a stall")
def test_a_worker_with_no_honest_peer_is_3_seconds_late_at_most() -> None:
    job = replace(FLEET900, workers=6, versions=1)
    late_s = simulate(replace(job, fault="no peer", victims=1)).worst_s - simulate(job).worst_s
    if late_s > 3:
        raise BugShows(f"it took {late_s:.1f} s more")
