"""New certificates in the middle of a long transfer, and the old ones retired soon after."""

from unittest.mock import patch

import pytest

from tests.simulation.fleet import STORES
from tests.simulation.test_returning_relays import _PIECES, ManyPieces, _apart, _started
from tests.simulation.wire import Socket


def _pieces_that_cross_twice(is_server: bool, retire_after_s: float = 7) -> int:
    with _started(ManyPieces) as fleet:
        fleet.world.run(6)
        fleet.piece_s = 20 / _PIECES
        fleet.crossed.clear()
        version = fleet.publish()
        fleet.world.run(3)
        ends = [end for store in STORES for end in fleet._wire.sockets[store]]
        old = [end if is_server else end.other for end in ends if end.other.name in fleet.relays]
        with patch.object(Socket, "is_outdated", lambda end: end in old, create=True):
            fleet.world.run(retire_after_s)
        assert 0 < len(fleet.crossed) < _PIECES
        for end in old:  # as retiring the old keys would
            end.close()
        assert fleet.lag_s(version) < 20
        return len(fleet.crossed) - _PIECES


@pytest.mark.parametrize("is_server", [True, False], ids=["the stores'", "the relays'"])
def test_a_busy_link_changes_certificates_and_nothing_crosses_twice(is_server: bool) -> None:
    assert _apart(_pieces_that_cross_twice, is_server) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T18: it resets the connections")
def test_nothing_crosses_twice_though_the_old_keys_are_retired_at_once() -> None:
    assert _apart(_pieces_that_cross_twice, True, 0) == 0
