"""A relay's NIC turns slow just before a delta that needs 21 s of the link."""

from typing import Any
from unittest.mock import patch

import pytest

from tests.simulation.test_link import (
    _SHAPE,
    Outcome,
    _relay_is_cut_from_the_stores,
    _slow_down_relay,
    _started,
)
from tests.simulation.test_returning_relays import _apart
from weightrelay.relay.link import _WIRE_BITS_PER_BYTE, Link

_CHANGED = 0.22
_HEADERS = 1.06  # what real packets add to the simulated link's bytes
_DUE_S = 28  # of the 30, as the simulated link charges nothing for headers


def _beside_a_slow_relay(share: float, is_limited: bool = False) -> Outcome:
    """Under a limit, that has the link's usual rate, and the link itself is four times as fast.
    With a share of 0, the relay reaches no store."""
    links, run = list[Link](), Link.run

    def note(link: Link) -> Any:
        links.append(link)
        return run(link)

    with patch.object(Link, "run", note), _started(_SHAPE, range_tensors=4) as fleet:
        if share:
            _slow_down_relay(fleet, share)
        else:
            _relay_is_cut_from_the_stores(fleet)
        if is_limited:
            for link in links:
                link._limit_bits_per_s = fleet.bytes_per_s * _WIRE_BITS_PER_BYTE
            fleet.bytes_per_s *= 4
        fleet.publish(_CHANGED)
        return fleet.outcome()


@pytest.mark.parametrize("share", [0.05, 0.2, 0.5, 0.8])
def test_the_first_dense_delta_is_in_time_however_slow_the_relay_has_turned(share: float) -> None:
    print(outcome := _apart(_beside_a_slow_relay, share))
    assert outcome.worst_lag_s < _DUE_S
    assert outcome.wasted_s < 4


@pytest.mark.parametrize("share", [0.05, 0])
def test_a_slow_relay_leaves_its_part_of_a_limit_to_its_sibling(share: float) -> None:
    print(outcome := _apart(_beside_a_slow_relay, share, True))
    assert 19 < outcome.worst_lag_s < _DUE_S


def _lag_s_beside_a_relay_whose_acknowledgements_queue(seed: int) -> float:
    with _started(_SHAPE, range_tensors=4, seed=seed) as fleet:
        _slow_down_relay(fleet, 0.2)
        fleet.weight_of = lambda end: 0.1 if end.other.name == fleet.relays[0] else 1
        fleet.publish(0.29)
        fleet.bytes_per_s = 1.1 * fleet.published[fleet.ledger.head][1] / 29.9 / _HEADERS
        return fleet.outcome().worst_lag_s


@pytest.mark.parametrize("seed", range(1, 6))
def test_the_largest_delta_is_in_time_though_a_slow_relay_also_downloads_slowly(seed: int) -> None:
    assert _apart(_lag_s_beside_a_relay_whose_acknowledgements_queue, seed) <= 30
