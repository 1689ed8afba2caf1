"""Which of the older versions a store with little room takes."""

import pytest

from tests.simulation.fleet import STORES
from tests.simulation.keeping import export_trouble
from tests.simulation.test_keeps import _ask
from tests.simulation.test_kept_versions import _leave_the_promised_room
from tests.simulation.test_restore import _empty
from tests.simulation.test_returning_relays import _apart, _started


def _copies_after_a_replacement_in_the_promised_room() -> set[int]:
    with _started(keyframe_every=4) as fleet:
        _leave_the_promised_room(fleet)
        fleet.publish(8 - fleet.ledger.head)
        fleet.world.run(10)
        _empty(fleet, STORES[0])
        fleet.world.run(30)
        assert len(fleet.ledger.state.keyframes) == 2
        copies = set(map(fleet.copies, fleet.ledger.chain(0)))
        fleet.kill(STORES[1])
        fleet.orders += 3
        assert fleet.world.run_until(lambda: not fleet.orders, 400) and not fleet.times_without_room
        return copies


def test_a_replaced_store_copies_the_older_versions_in_just_the_promised_room() -> None:
    assert _apart(_copies_after_a_replacement_in_the_promised_room) == {3}


def _older_pieces_on_a_small_store_after(verb: str) -> int:
    with _started(keyframe_every=4) as fleet:
        fleet.publish(4)
        fleet.world.run(10)
        small, state = STORES[0], fleet.ledger.state
        assert [it.version for it in state.keyframes] == [1, 5]
        fleet.limits_bytes[small] = fleet.used_bytes(small) * 4 // 5
        _empty(fleet, small)
        fleet.world.run(20)
        if verb == "keep":
            assert _ask(fleet, "keep", 3) == [""]
        else:
            assert export_trouble(fleet, 3) is None
        fleet.world.run(5)
        return len(list(fleet._folder(small).glob("attempts/[123]-*/p*")))


@pytest.mark.parametrize("verb", ["keep", "export"])
def test_no_reader_fills_a_small_store_with_older_pieces(verb: str) -> None:
    assert _apart(_older_pieces_on_a_small_store_after, verb) == 0
