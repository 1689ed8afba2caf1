"""From full disks, publishing goes on if the operator does what each error says."""

import itertools
import re

import pytest

from tests.simulation.fleet import STORES
from tests.simulation.test_disks import _prune
from tests.simulation.test_kept_versions import _Spiking
from tests.simulation.test_returning_relays import _apart, _started
from weightrelay.protocol.keeps import room_advice

_EVERY = 5


def _remedies(keyframes: float, shares: list[float], versions: int) -> list[str]:
    """Those that so many versions take, on disks with room for so many keyframes."""
    with _started(_Spiking, keyframe_every=_EVERY, workers=1) as fleet:
        assert isinstance(fleet, _Spiking)
        fleet.limits_bytes |= dict.fromkeys(STORES, int(keyframes * fleet.used_bytes(STORES[0])))
        fleet.shares, remedies = itertools.cycle(shares), list[str]()
        fleet.stops_without_room = True

        def is_refused() -> bool:
            before, fleet.orders = fleet.times_without_room, 1
            assert fleet.world.run_until(lambda: not fleet.orders, 200), fleet.world.violation
            fleet.world.run(2)
            return fleet.times_without_room > before

        for _ in range(versions):
            tries = 0
            while is_refused():
                advice = room_advice(fleet.ledger.state)
                assert (tries := tries + 1) <= 3, (advice, remedies)
                if "weightrelay prune" in advice:
                    remedies.append("prune")
                    _prune(fleet)
                else:
                    remedies.append("room")
                    [size_kb] = re.findall(r"([\d.]+) kB more", advice)
                    for store in STORES:
                        fleet.limits_bytes[store] += int(1000 * float(size_kb))
                fleet.world.run(2)
        return remedies


@pytest.mark.parametrize(("keyframes", "most_additions"), [(1.3, 3), (3.5, 1)])
def test_the_room_that_an_error_asks_for_goes_to_the_keyframe(
    keyframes: float, most_additions: int
) -> None:
    """Each delta is as large as a keyframe. With room for four, `prune` is all that it takes."""
    assert _apart(_remedies, keyframes, [1], 5).count("room") <= most_additions
