"""The known issues of how relays share the link, on virtual time."""

from collections.abc import Iterable
from dataclasses import replace
from unittest.mock import patch

import pytest

from tests.known.test_simulated_bugs import BugShows
from tests.simulation.test_cold_deadlines import _ideal_and_real_lag_s
from tests.simulation.test_link import (
    _LOST_S,
    _SHAPE,
    _USUAL,
    _keyframe_follows_a_delta_that_never_comes,
    _relays_are_parted,
    _started,
    outcome_of,
)
from tests.simulation.test_returning_relays import _apart
from tests.simulation.test_slow_relay import _HEADERS
from tests.simulation.wire import Socket
from weightrelay.protocol.announcements import Announcement, Stalled
from weightrelay.relay.node import Relay


def _wasted_s_beside_a_crawling_relay(seed: int) -> float:
    """Its NIC's queue overflows, and TCP backs off on the connection that brings it its sibling's
    pieces and heartbeats. The sibling still hears it, and so sends no notes."""
    backed_off = set[Socket]()

    def hold_up(end: Socket, message: object) -> Iterable[object]:
        if [end.other.name, end.name] == fleet.relays and isinstance(message, Announcement):
            backed_off.add(end)
        return [] if end in backed_off else [message]

    with _started(seed=seed) as fleet:
        fleet.lie = hold_up
        for _ in range(6):
            fleet.publish(3 * _USUAL)
            fleet.world.run(8)
        outcome = fleet.outcome()
        assert outcome.worst_lag_s < 30
        return outcome.wasted_s


@pytest.mark.xfail(strict=True, raises=BugShows, reason="T14: it takes its sibling for dead")
def test_a_relay_that_receives_at_a_crawl_wastes_little_of_the_link() -> None:
    """About two schedules in five show it, and any change to the nodes alters which ones. All of
    these would miss it once in ten million changes, and the first that shows it ends the test."""
    for seed in range(1, 33):
        if (wasted_s := _apart(_wasted_s_beside_a_crawling_relay, seed)) > _LOST_S:
            raise BugShows(f"it wasted {wasted_s:.1f} s with seed {seed}")


def _wasted_s_for_new_workers_of_parted_relays() -> float:
    """They stall once on the keyframe, as any do that the first relay has yet to unchoke."""
    has_stalled = False

    def choke(_: Socket, message: object) -> Iterable[object]:
        nonlocal has_stalled
        has_stalled |= isinstance(message, Stalled) and message.series.compacted
        is_hidden = isinstance(message, Announcement) and message.series.compacted
        return [] if is_hidden and not has_stalled else [message]

    with _started(replace(_SHAPE, keyframe_every=6)) as fleet:
        _relays_are_parted(fleet)
        for _ in range(12):
            fleet.publish(_USUAL)
        fleet.outcome()
        for worker in fleet.workers:
            fleet.kill(worker)
            fleet.replace_disk(worker, None)
        for worker in fleet.workers:
            fleet.start(worker)
        fleet.lie = choke
        (active := fleet.ledger.active).clear()
        assert fleet.world.run_until(lambda: all(map(active.get, fleet.workers)), 90)
        fleet.world.run(20)
        return fleet.link_bytes / fleet.bytes_per_s


@pytest.mark.xfail(strict=True, raises=BugShows, reason="T1: notes leave out compacted keyframes")
def test_a_parted_relay_does_not_fetch_a_keyframe_that_the_other_has() -> None:
    if (wasted_s := _apart(_wasted_s_for_new_workers_of_parted_relays)) > _LOST_S:
        raise BugShows(f"it wasted {wasted_s:.1f} s")


def _wasted_s_for_a_compaction_by_parted_relays() -> float:
    """Each relay keeps only its own share of the dense delta, and compaction needs all of it."""
    with _started(replace(_SHAPE, keyframe_every=6)) as fleet:
        _relays_are_parted(fleet)
        fleet.publish(0.2)
        assert fleet.outcome().wasted_s < _LOST_S
        for _ in range(6):
            fleet.publish(_USUAL)
            fleet.world.run(5)
        fleet.world.run(30)
        return fleet.outcome().wasted_s


@pytest.mark.xfail(strict=True, raises=BugShows, reason="T1: it fetches its sibling's share again")
def test_a_dense_delta_does_not_cross_again_when_parted_relays_compact() -> None:
    if (wasted_s := _apart(_wasted_s_for_a_compaction_by_parted_relays)) > _LOST_S:
        raise BugShows(f"it wasted {wasted_s:.1f} s")


def _lag_s_of_the_largest_delta(freezes: int) -> float:
    """An ideal link needs 29.9 s for it, so it is only just not excused."""
    with _started() as fleet:
        fleet.publish(0.29)
        size_bytes = fleet.published[fleet.ledger.head][1]
        fleet.bytes_per_s = 1.1 * size_bytes / 29.9 / _HEADERS
        fleet.world.run(27)
        fleet.processes[fleet.relays[0]].freezes += freezes
        return fleet.outcome().worst_lag_s


@pytest.mark.xfail(strict=True, raises=BugShows, reason="T13: no time is left to notice a freeze")
def test_the_largest_delta_is_in_time_though_a_relay_freezes_near_its_end() -> None:
    assert _apart(_lag_s_of_the_largest_delta, 0) < 30
    if (lag_s := _apart(_lag_s_of_the_largest_delta, 1)) > 30:
        raise BugShows(f"it took {lag_s:.1f} s")


@pytest.mark.xfail(strict=True, raises=BugShows, reason="T44: the link idles until the first stall")
def test_a_version_is_in_time_during_a_cold_start_of_unlisted_workers() -> None:
    with patch.object(Relay, "_listed_workers", lambda _: []):
        ideal_s, lag_s = _apart(_ideal_and_real_lag_s)
    assert ideal_s <= 30, "it would be excused"
    if lag_s > 30:
        raise BugShows(f"it took {lag_s:.1f} s")


@pytest.mark.xfail(strict=True, raises=BugShows, reason="a lost delta holds the link until a stall")
def test_a_keyframe_does_not_wait_at_all_for_a_lost_delta() -> None:
    if (late_s := outcome_of(_keyframe_follows_a_delta_that_never_comes).beyond_ideal_s) > _LOST_S:
        raise BugShows(f"it was {late_s:.1f} s late")
