"""After a long cut, workers need a keyframe that their relays must first make, of missed deltas."""

from dataclasses import replace
from typing import Any
from unittest.mock import patch

import pytest

from tests.simulation import test_link
from tests.simulation.fleet import STORES
from tests.simulation.test_returning_relays import _apart, _started
from tests.simulation.world import Trouble
from weightrelay.codec.piece import PieceName
from weightrelay.protocol.catchup import in_building_order
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.protocol.timing import TIMING


def _as_if_deltas_were_dense(state: LogState, held: Entry | None) -> Keyframe | None:
    newest = state.keyframes[-1]
    return newest if held is None or held.version < newest.version - 2 else None


def _lag_s() -> float:
    """Each relay makes a few pieces at a time, and the two begin with different ones."""
    with (
        patch("weightrelay.protocol.catchup.choose_keyframe", _as_if_deltas_were_dense),
        patch("weightrelay.worker.building.builder.choose_keyframe", _as_if_deltas_were_dense),
        _started(keyframe_every=6) as fleet,
    ):
        fleet.network.troubles += [Trouble(fleet.relays, STORES), Trouble(STORES, fleet.relays)]
        head = fleet.publish(6)
        fleet.network.troubles.clear()
        watchers = [worker._watcher for worker in fleet._workers.values()]

        def in_its_own_order(pieces: Any) -> list[PieceName]:
            is_first = fleet.world.current.name == fleet.relays[0]
            return in_building_order(pieces)[:: 1 if is_first else -1]

        with patch("weightrelay.relay.prefetch.in_building_order", in_its_own_order):
            assert fleet.world.run_until(lambda: all(it.version == head for it in watchers), 15)
            assert [keyframe.version for keyframe in fleet.ledger.state.keyframes] == [1, 7]
            return fleet.lag_s(head)


def test_relays_fetch_the_deltas_for_a_keyframe_that_workers_need_without_a_stall() -> None:
    assert _apart(_lag_s) < TIMING.stall_s * 0.6


def _after_a_missed_keyframe(missed_deltas: int) -> tuple[float, float]:
    """Returns the copies that cross, and the time until all serve as a share of the link's."""
    with test_link._started(replace(test_link._SHAPE, keyframe_every=4)) as fleet:
        fleet.cut(fleet.relays, STORES)
        fleet.is_keyframe_due = True
        for _ in range(1 + missed_deltas):
            fleet.publish(test_link._USUAL)
        fleet.network.troubles.clear()
        began_s = fleet.world.now_s
        for _ in range(6 - missed_deltas):
            fleet.publish(test_link._USUAL)
        assert fleet.world.run_until(lambda: fleet.ledger.head in fleet.served_s, 300)
        assert [it.compacted for it in fleet.ledger.state.keyframes] == [False, True]
        size_bytes = sum(size for _, size in fleet.published.values())
        took_s = fleet.world.now_s - began_s
        return fleet.link_bytes / size_bytes, took_s * fleet.bytes_per_s / size_bytes


@pytest.mark.parametrize("missed_deltas", [3, 4], ids=["soon after the cut", "as the cut ends"])
def test_a_missed_keyframe_and_the_one_compacted_from_it_do_not_both_cross(
    missed_deltas: int,
) -> None:
    print(outcome := _apart(_after_a_missed_keyframe, missed_deltas))
    assert max(outcome) < 1.1
