"""The stores' open bugs."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from tests.known.test_open_bugs import BugShows
from tests.simulation.fleet import STORES
from tests.simulation.test_disks import _prune
from tests.simulation.test_returning_relays import _apart, _started
from weightrelay.errors import Forbidden, Unavailable
from weightrelay.store.replicator import Replicator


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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="L30: J4")
def test_a_keyframe_under_an_old_key_is_refused_though_the_head_is_out_of_reach() -> None:
    store = Mock(_keys=Mock(is_rotating=True, generation_of=lambda *_: 1))
    store._cache.manifest = AsyncMock(side_effect=Unavailable("out of reach"))
    with pytest.raises((Forbidden, Unavailable)):
        asyncio.run(Replicator.check_key(store, Mock(version=2, base=None), Mock(version=1)))
