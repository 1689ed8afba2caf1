"""After a long cut, workers need a keyframe that their relays must first make, of missed deltas."""

from typing import Any
from unittest.mock import patch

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
