"""New certificates in the middle of a long transfer, and the old ones retired soon after."""

import asyncio
from typing import Any
from unittest.mock import patch

import pytest

from tests.simulation.fleet import STORES
from tests.simulation.test_returning_relays import _PIECES, ManyPieces, _apart, _started
from tests.simulation.wire import Socket
from weightrelay.cli.rotate import until_relays_have_reconnected
from weightrelay.config import Cluster
from weightrelay.net.client import Client


class Rotated(ManyPieces):
    """Its trainer's machine is also where `rotate retire` is run."""

    is_retiring = False

    async def _train(self, cluster: Cluster, client: Client) -> Any:
        async def retire() -> None:
            while not self.is_retiring:
                await asyncio.sleep(0.05)
            await until_relays_have_reconnected(client)
            self.is_retiring = False

        await asyncio.gather(retire(), super()._train(cluster, client))


def _pieces_that_cross_twice(is_server: bool) -> int:
    with _started(Rotated) as fleet:
        assert isinstance(fleet, Rotated)
        fleet.world.run(6)
        fleet.piece_s = 20 / _PIECES
        fleet.crossed.clear()
        version = fleet.publish()
        fleet.world.run(3)
        ends = [end for store in STORES for end in fleet._wire.sockets[store]]
        old = [end if is_server else end.other for end in ends if end.other.name in fleet.relays]
        with patch.object(Socket, "is_outdated", lambda end: end in old, create=True):
            switched_s = fleet.world.now_s
            fleet.is_retiring = True
            assert fleet.world.run_until(lambda: not fleet.is_retiring, 7)
        assert 0 < len(fleet.crossed) < _PIECES
        assert all(end.is_closed for end in old)
        for end in old:  # as retiring the old keys would
            end.close()
        assert fleet.world.now_s - switched_s + fleet.lag_s(version) < 27
        return len(fleet.crossed) - _PIECES


@pytest.mark.parametrize("is_server", [True, False], ids=["the stores'", "the relays'"])
def test_nothing_crosses_twice_though_the_old_keys_are_retired_at_once(is_server: bool) -> None:
    assert _apart(_pieces_that_cross_twice, is_server) == 0
