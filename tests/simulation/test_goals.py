"""A worker that is gathering a version does not leave it for one that has yet to cross the link."""

from dataclasses import replace
from unittest.mock import patch

import msgspec
import pytest

from tests.simulation.test_link import _ELEMENTS, _SHAPE, _USUAL, Linked, _slow_down, _started
from tests.simulation.test_returning_relays import _apart
from weightrelay.config import Cluster

_KEYFRAME_S = 65  # on the link


def _lags_of_two_keyframes_s(crossed_share: float) -> list[float]:
    with (
        patch("weightrelay.codec.placement._LEAST_SPAN_BYTES", 2 * _ELEMENTS),
        _started() as fleet,
    ):
        fleet.is_keyframe_due = True
        fleet.publish(_USUAL)
        began_s, size_bytes = fleet.published[first := fleet.ledger.head]
        fleet.bytes_per_s = size_bytes / _KEYFRAME_S
        fleet.world.run(crossed_share * _KEYFRAME_S)
        fleet.is_keyframe_due = True
        fleet.publish(_USUAL)
        assert fleet.world.run_until(lambda: first + 1 in fleet.served_s, 300)
        return [fleet.served_s[it] - began_s for it in (first, first + 1)]


@pytest.mark.parametrize("crossed_share", [0.1, 0.8])
def test_a_keyframe_is_not_given_up_for_the_next(crossed_share: float) -> None:
    first_s, second_s = _apart(_lags_of_two_keyframes_s, crossed_share)
    assert first_s < _KEYFRAME_S + 10
    assert second_s < 2 * _KEYFRAME_S + 10


def _join_s(next_is_keyframe: bool, workers: int = 2, seed: int = 1) -> float:
    """Its NIC needs about 40 s. Half way, a version is published that needs 80 s of the link."""
    with (
        patch("weightrelay.codec.placement._LEAST_SPAN_BYTES", 2 * _ELEMENTS),
        _started(replace(_SHAPE, workers=workers), seed=seed) as fleet,
    ):
        world, active, joiner = fleet.world, fleet.ledger.active, fleet.workers[-1]
        fleet.kill(joiner)
        fleet.replace_disk(joiner, None)
        active[joiner], began_s = 0, world.now_s
        _slow_down(fleet, 2, lambda end: end.other.name == joiner)
        fleet.start(joiner)
        world.run(20)
        assert not active[joiner]
        fleet.is_keyframe_due = next_is_keyframe
        fleet.publish(1)
        fleet.bytes_per_s = fleet.published[fleet.ledger.head][1] / 80
        assert world.run_until(lambda: bool(active[joiner]), 200)
        assert active[joiner] < fleet.ledger.head, "it has waited for the head"
        took_s = world.now_s - began_s
        assert fleet.outcome().beyond_ideal_s < 10
        return took_s


@pytest.mark.parametrize("next_is_keyframe", [False, True])
def test_a_new_worker_finishes_its_copy_while_a_long_version_crosses(
    next_is_keyframe: bool,
) -> None:
    """Its NIC also carries what has crossed of a delta, so it needs 60 s. Waiting takes 100."""
    assert _apart(_join_s, next_is_keyframe) < 70


def test_a_worker_s_slow_nic_is_not_filled_with_second_copies() -> None:
    """Under this seed, the version after the join was once 12.7 s later than it need be."""
    assert _apart(_join_s, True, 2, 701) < 70


def _join_as_a_later_host_s() -> float:
    configure = Linked._configure

    def with_a_replica(fleet: Linked, trainer: str) -> Cluster:
        peer, *hosts = (cluster := configure(fleet, trainer)).workers
        hosts = [
            msgspec.structs.replace(host, replica="pair", tensors=pattern)
            for host, pattern in zip(hosts, (".", ".+"), strict=True)
        ]
        return msgspec.structs.replace(cluster, workers=[peer, *hosts])

    with patch.object(Linked, "_configure", with_a_replica):
        return _join_s(next_is_keyframe=False, workers=3)


def test_so_does_a_replica_s_later_host() -> None:
    """With three workers, even a whole one needs 61 to 70 s. Both have the promised 90."""
    assert _apart(_join_as_a_later_host_s) < 90
