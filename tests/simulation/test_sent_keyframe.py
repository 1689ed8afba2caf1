"""A keyframe that is sent whole waits for the link, and each relay waits at different pieces."""

import multiprocessing
from unittest.mock import patch

from tests.simulation.fleet import TRAINERS, Shape
from tests.simulation.groups import Groups
from tests.simulation.runs import ignore_abandoned_coroutines
from tests.simulation.schedule import Schedule
from tests.simulation.world import World
from weightrelay.protocol.announcements import Series

_SHAPE = Shape(1, workers=1, lease_s=15, second_lease_s=15, keyframe_every=1, step_s=0, relays=3)


def _send_a_keyframe() -> tuple[list[Series], list[int], int]:
    """Returns the series that stalled, how often each piece crossed, and the number of pieces."""
    stalled: list[Series] = []
    with (
        Groups.running(world := World(seed=1), _SHAPE) as fleet,
        patch("weightrelay.relay.link._log_stall", lambda series, _: stalled.append(series)),
        patch.object(fleet, "_draw_keyframe", lambda: False),
        patch.object(fleet, "_draw_layout", lambda: fleet.tensors),
    ):
        Schedule(fleet).settle()
        world.run_until(lambda: fleet.ledger.state.keyframes[-1].version >= 3, 120)
        world.run(1)
        fleet.kill(TRAINERS[0])  # Its next version stays pending, so the link is never free.
        pieces = fleet.ledger.chain()[0].pieces()
        world.run_until(lambda: all(fleet.crossings["region-0", str(it)] for it in pieces), 60)
        assert world.violation is None
        return stalled, [fleet.crossings["region-0", str(it)] for it in pieces], len(pieces)


def test_a_relay_does_not_take_over_pieces_that_another_is_holding_back_for_deltas() -> None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        stalled, crossings, count = pool.apply(_send_a_keyframe)
    assert (stalled, crossings) == ([], [1] * count)
