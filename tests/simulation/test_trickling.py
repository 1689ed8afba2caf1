"""A new worker whose peers all send just enough that nothing stalls."""

from collections.abc import Iterable
from unittest.mock import patch

from tests.simulation.test_returning_relays import ManyPieces, _apart, _started
from tests.simulation.wire import Socket
from weightrelay.protocol.announcements import Block


def _joining_s() -> float:
    """Each piece takes 4 s."""
    with _started(ManyPieces) as fleet:
        (new_worker, _), tamper = fleet.workers, fleet._tamper
        fleet.world.run(5)

        def trickle(end: Socket, message: object) -> Iterable[object]:
            if isinstance(message, Block) and end.name in fleet.workers:
                fleet._forger.trickle(end, message)
                return []
            return tamper(end, message)

        fleet.kill(new_worker)
        fleet.start(new_worker)
        fleet.ledger.active[new_worker] = 0
        with (
            patch.object(fleet, "_tamper", trickle),
            patch("tests.simulation.forger._TRICKLED_BLOCKS", 8),
        ):
            return fleet.lag_s(fleet.ledger.head)


def test_a_new_worker_is_in_time_though_all_its_peers_trickle() -> None:
    assert _apart(_joining_s) < 50
