"""The stores' open bugs."""

import pytest

from tests.known.test_open_bugs import BugShows
from tests.simulation.fleet import STORES
from tests.simulation.test_disks import _prune
from tests.simulation.test_returning_relays import _apart, _started


def _publishes_after_one_chain_has_filled_the_disks() -> bool:
    with _started(keyframe_every=3) as fleet:
        fleet.limits_bytes |= dict.fromkeys(STORES, fleet.used_bytes(STORES[0]) * 3 // 2)
        fleet.orders += 100
        assert fleet.world.run_until(lambda: fleet.times_without_room, 600)
        head = fleet.ledger.head
        _prune(fleet)
        return fleet.world.run_until(lambda: fleet.ledger.head > head, 10)


@pytest.mark.xfail(strict=True, raises=BugShows, reason="H33: K60, J31")
def test_stores_that_one_chain_has_filled_go_on_without_more_room() -> None:
    if not _apart(_publishes_after_one_chain_has_filled_the_disks):
        raise BugShows
