"""Relays that are far slower than the stores at making a keyframe."""

import asyncio
from typing import Any
from unittest.mock import patch

import pytest

from tests.simulation.test_copies import _join
from tests.simulation.test_returning_relays import _apart, _started
from weightrelay.storage.compaction import Compactor

_EVERY = 3


def _pieces_that_cross_for_new_workers(restart_after: int, burst: int) -> int:
    with (
        patch("weightrelay.relay.prefetch.is_sent", return_value=False),
        patch("weightrelay.relay.node.is_sent", return_value=False),
        _started(keyframe_every=_EVERY) as fleet,
    ):
        world, compact, is_slow = fleet.world, Compactor.compact, True

        async def compact_slowly(*arguments: Any) -> None:
            while world.current.name in fleet.relays and is_slow:
                await asyncio.sleep(1)
            await compact(*arguments)

        with patch.object(Compactor, "compact", compact_slowly):
            for count in range(burst, 4 * _EVERY + 1, burst):
                fleet.lag_s(fleet.publish(burst))
                for relay in fleet.relays if count == restart_after else ():
                    fleet.kill(relay)
                    fleet.start(relay)
                world.run(3 if burst == 1 else 0)
            is_slow = False
            world.run(10)
        for relay in fleet.relays:  # They keep nothing old for longer than they need it.
            kept = [int(it.name.split("-")[0]) for it in fleet._folder(relay).glob("attempts/*")]
            assert min(kept) >= fleet.ledger.state.floor > 2 * _EVERY
        fleet.crossed.clear()
        _join(fleet, fleet.workers)
        return len(fleet.crossed)


@pytest.mark.parametrize("burst", [1, 4 * _EVERY])
def test_a_relay_that_falls_several_compactions_behind_still_has_a_keyframe(burst: int) -> None:
    assert _apart(_pieces_that_cross_for_new_workers, 0, burst) == 0


@pytest.mark.parametrize(
    ("restart_after", "burst"), [(_EVERY + 1, 1), (4 * _EVERY, 1), (4 * _EVERY, 4 * _EVERY)]
)
def test_a_relay_that_restarts_while_it_is_behind_still_has_a_keyframe(
    restart_after: int, burst: int
) -> None:
    assert _apart(_pieces_that_cross_for_new_workers, restart_after, burst) == 0
