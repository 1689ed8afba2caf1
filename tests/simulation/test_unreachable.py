"""Workers that accept no inbound connection, behind NICs that carry a delta in half a second."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator
from typing import Any, NamedTuple
from unittest.mock import patch

import pytest

from tests.simulation.test_donors import SomeSpans
from tests.simulation.test_returning_relays import _apart, _started
from tests.simulation.wire import Socket, Wire
from weightrelay.errors import Unavailable
from weightrelay.protocol.announcements import Block

_WORKERS, _PIECES = 32, 32
_COPY_S, _LINK_S = 0.5, 1.3  # as for 1.6 GB at 25 and at 10 Gbit/s


class Outcome(NamedTuple):
    lag_s: float  # from the first piece that a relay sends until every worker serves
    least_s: float  # that the NICs of the relays and the reachable workers need together
    unreachable: int  # by the workers' own account
    alone: int
    crossings: int  # of pieces


def _spread(reachable: int, is_refused: bool, loses_a_feeder: bool = False) -> Outcome:
    connect = Wire.connect
    free_s, began_s = Counter[str](), list[float]()

    @contextlib.asynccontextmanager
    async def connect_if_open(
        wire: Wire, address: str, path: str, timeout_s: float, **options: int
    ) -> AsyncIterator[Socket]:
        if address.split(":")[0] in wire._fleet.workers[reachable:]:
            await asyncio.sleep(0.001 if is_refused else timeout_s)
            raise Unavailable(f"{address}: can't connect")
        async with connect(wire, address, path, timeout_s, **options) as end:
            yield end

    async def send_through_a_nic(end: Socket, batch: Any) -> None:
        pieces = sum(isinstance(it, Block) and it.position > 0 for it in batch)
        if pieces and end.name in (*fleet.relays, *fleet.workers):
            began_s.append(now_s := fleet.world.now_s)
            busy_s = max(free_s[end.name], now_s) + pieces * _COPY_S / _PIECES
            free_s[end.name] = busy_s  # type: ignore[assignment]
            await asyncio.sleep(busy_s - now_s)
        await send(end, batch)

    with (
        patch.object(Wire, "connect", connect_if_open),
        _started(SomeSpans, workers=_WORKERS) as fleet,
    ):
        send = Socket.send  # By now this paces the link.
        fleet.world.run(20)
        fleet.piece_s, fleet.crossed = _LINK_S / _PIECES, []
        if loses_a_feeder:
            fleet.kill(fleet.workers.pop(0))
            fleet.world.run(1)
        with patch.object(Socket, "send", send_through_a_nic):
            fleet.lag_s(fleet.publish())
        said = [worker.status(ready=True) for worker in fleet._workers.values()]
        least_s = _COPY_S * len(said) / (len(fleet.relays) + reachable - loses_a_feeder)
        unreachable, alone = (sum(it[key] for it in said) for key in ("is_unreachable", "is_alone"))
        return Outcome(
            fleet.world.now_s - began_s[0], least_s, unreachable, alone, len(fleet.crossed)
        )


@pytest.mark.parametrize(("reachable", "is_refused"), [(0, True), (3, True), (3, False)])
def test_a_version_takes_little_longer_than_the_senders_nics_need(
    reachable: int, is_refused: bool
) -> None:
    print(outcome := _apart(_spread, reachable, is_refused))
    assert outcome.lag_s < 1.3 * outcome.least_s
    assert outcome.crossings == _PIECES
    assert outcome.unreachable == _WORKERS - reachable
    assert outcome.alone == _WORKERS if not reachable else 0 < outcome.alone < _WORKERS / 2


def test_the_guests_of_a_worker_that_dies_do_not_wait_for_a_stall() -> None:
    print(outcome := _apart(_spread, 3, False, True))
    assert outcome.lag_s < outcome.least_s + 2
