"""One store goes on signing an old head, for the relay that every worker asks."""

import asyncio
from dataclasses import replace
from typing import Any
from unittest.mock import patch

import pytest

from tests.simulation.crowd import Crowd
from tests.simulation.fleet import STORES
from tests.simulation.schedule import Schedule
from tests.simulation.test_returning_relays import _SHAPE, _apart
from tests.simulation.world import World
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.log import LogState
from weightrelay.protocol.signed_head import SignedHead, sign_head
from weightrelay.store.head_server import HeadServer


def _most_behind(seed: int) -> int:
    told: dict[str, LogState] = {}
    vouch, notify = HeadServer._vouch, HeadServer.get_notification

    async def lie(server: HeadServer, root: bytes) -> SignedHead:
        old = told.get(server._name)
        return sign_head(old, root, server._sign) if old else await vouch(server, root)

    async def withhold(server: HeadServer, request: Any) -> Any:
        reply = await notify(server, request)
        return await asyncio.Future() if server._name in told else reply

    with (
        patch.multiple(HeadServer, _vouch=lie, get_notification=withhold),
        Crowd.running(world := World(seed), replace(_SHAPE, step_s=6)) as fleet,
    ):
        fleet.has_rollouts = False
        Schedule(fleet)._start()
        fleet.kill(fleet.relays[1])
        world.run(30)
        told[STORES[0]], behind = fleet.seen_by(STORES[0]), list[int]()
        while fleet.ledger.head < told[STORES[0]].version + 2 * MAX_BEHIND and not world.violation:
            world.run(0.5)
            behind += [fleet.ledger.head - it._version for it in fleet._workers.values()]
        return max(behind) if not world.violation else 2 * MAX_BEHIND


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K43: a relay asks one store")
def test_one_store_cannot_keep_workers_on_an_old_version() -> None:
    if _apart(_most_behind, 1) > MAX_BEHIND:
        pytest.fail("they fell over 3 behind")
