"""What is due while a region starts cold. See journal/cold-region.md."""

import contextlib
from collections.abc import Iterator
from dataclasses import replace
from typing import Any
from unittest.mock import patch

from tests.simulation.test_link import _ELEMENTS, _SHAPE, _USUAL, Linked, _started
from tests.simulation.test_returning_relays import _apart
from weightrelay.protocol.tracker import Tracker

_KEYFRAME_S = 28  # on the link


@contextlib.contextmanager
def _starting_cold() -> Iterator[Linked]:
    with (
        patch("weightrelay.codec.placement._LEAST_SPAN_BYTES", 2 * _ELEMENTS),
        _started(replace(_SHAPE, workers=4)) as fleet,
    ):
        region = [*fleet.relays, *fleet.workers]
        for name in region:
            fleet.kill(name)
            fleet.replace_disk(name, None)
        fleet.publish(_USUAL)
        fleet.bytes_per_s = fleet.ledger.state.keyframes[-1].size_bytes / _KEYFRAME_S
        for name in region:
            fleet.start(name)
        yield fleet


def _until_served_s(fleet: Linked, workers: list[str]) -> float:
    ledger, began_s = fleet.ledger, fleet.world.now_s
    assert fleet.world.run_until(
        lambda: all(ledger.active.get(name) == ledger.head for name in workers), 90
    )
    return fleet.world.now_s - began_s


def _ideal_and_real_lag_s() -> tuple[float, float]:
    with _starting_cold() as fleet:
        began_s = fleet.world.now_s
        fleet.world.run(1.5)
        fleet.publish(_USUAL)
        later_bytes = sum(size for version, (_, size) in fleet.published.items() if version > 1)
        ideal_end_s = began_s + 1.1 * (_KEYFRAME_S + later_bytes / fleet.bytes_per_s)
        return ideal_end_s - fleet.world.now_s, _until_served_s(fleet, fleet.workers)


def test_a_version_that_is_published_during_a_cold_start_is_in_time() -> None:
    ideal_s, lag_s = _apart(_ideal_and_real_lag_s)
    assert ideal_s <= 30, "it would be excused"
    assert lag_s <= 30


def _the_others_need_s(freezes: int) -> float:
    """Late in the keyframe, both relays happen to draw the first worker as their seed."""
    draw = Tracker._one_of_each_host

    def draw_it_first(tracker: Tracker[Any], among: Any) -> list[Any]:
        return sorted(draw(tracker, among), key=lambda it: tracker._workers[it].address)

    with _starting_cold() as fleet:
        fleet.world.run(_KEYFRAME_S - 3)
        fleet.processes[fleet.workers[0]].freezes = freezes
        with patch.object(Tracker, "_one_of_each_host", draw_it_first):
            return _until_served_s(fleet, fleet.workers[1:])


def test_a_worker_that_freezes_during_a_cold_start_costs_3_seconds_at_most() -> None:
    late_s = _apart(_the_others_need_s, 1) - _apart(_the_others_need_s, 0)
    assert late_s <= 3
