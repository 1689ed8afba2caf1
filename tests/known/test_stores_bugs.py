"""The stores' open bugs."""

from unittest.mock import Mock

import pytest

from tests.known.test_open_bugs import BugShows
from tests.simulation.fleet import STORES
from tests.simulation.test_disks import _prune
from tests.simulation.test_returning_relays import _apart, _started
from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.storage.bucket import BucketBlobStore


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


@pytest.mark.xfail(strict=True, raises=BugShows, reason="S28: K51")
def test_the_bucket_s_keys_alone_do_not_give_the_weights() -> None:
    bucket, weights = Mock(), bytes(range(256))
    BucketBlobStore(bucket).put(PieceName(Attempt(1, 1, 1), 0), envelope.seal([weights]))
    if weights in bucket.put.call_args.args[1]:
        raise BugShows
