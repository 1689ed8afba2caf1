"""A new worker copies from peers that fail in mid-copy. The ledger checks every byte it serves."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Iterable
from typing import Any, NamedTuple
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tests.simulation.test_returning_relays import ManyPieces, _apart, _started
from tests.simulation.wire import Socket
from weightrelay.protocol.donors import Copy
from weightrelay.worker.swarm import donations

_SPANS = 32
_SPAN_S = 0.25  # of each donor's NIC


class SomeSpans(ManyPieces):
    tensors = ManyPieces.tensors[: 2 * _SPANS]
    elements = 2048


class Join(NamedTuple):
    took_s: float
    coded: int  # the spans that donors sent so
    raw: int
    from_relays: int  # the pieces of a keyframe


def _join(fault: str, is_raw: bool) -> Join:
    """The fault strikes the first donor to send its third span."""
    sent, by_donor, send = Counter[bool](), Counter[str](), Socket.send
    struck: list[str] = []

    async def send_slowly(end: Socket, batch: Any) -> None:
        if isinstance(batch[0], Copy):
            await asyncio.sleep(_SPAN_S)
        await send(end, batch)

    def strike(donor: str) -> None:
        if fault == "dies":
            fleet.kill(donor)
        elif fault == "freezes":
            fleet.processes[donor].freezes += 1
        elif fault == "moves on":
            fleet.orders += 1

    def watch(end: Socket, message: object) -> Iterable[object]:
        if isinstance(message, Copy):
            sent[bool(message.sizes)] += 1
            by_donor[end.name] += 1
            if by_donor[end.name] == 3 and not struck:
                struck.append(end.name)
                fleet.world.after(0, fleet.world.outside, strike, end.name)
            if end.name in struck and fault in ("rots", "sends less"):
                data = bytearray(message.data)
                data[len(data) // 2] ^= 1
                return [replace(message, data=memoryview(data)[fault == "sends less" :])]
        return [message]

    with (
        _started(SomeSpans, workers=3) as fleet,
        patch.object(fleet, "_tamper", watch),
        patch.object(Socket, "send", send_slowly),
        patch.object(donations, "_MOST_CODED", 0) if is_raw else contextlib.nullcontext(),
    ):
        world, active, new_worker = fleet.world, fleet.ledger.active, fleet.workers[0]
        fleet.kill(new_worker)
        world.run(5)
        fleet.keyframe_pieces.clear()
        active[new_worker], began_s = 0, world.now_s
        fleet.start(new_worker)
        assert world.run_until(lambda: active[new_worker] and not fleet.orders, 90)
        assert struck
        from_relays = sum(fleet.keyframe_pieces[relay] for relay in fleet.relays)
        return Join(world.now_s - began_s, sent[True], sent[False], from_relays)


@pytest.mark.parametrize("is_raw", [False, True], ids=["coded", "raw"])
@pytest.mark.parametrize("fault", ["none", "dies", "freezes", "rots", "sends less", "moves on"])
def test_a_donor_s_fault_costs_a_new_worker_only_a_few_spans(fault: str, is_raw: bool) -> None:
    print(join := _apart(_join, fault, is_raw))
    assert (join.coded if is_raw else join.raw, join.from_relays) == (0, 0)
    assert _SPANS <= join.coded + join.raw <= _SPANS + (0 if fault == "none" else 12)
    assert join.took_s < _SPANS * _SPAN_S + 5  # One donor alone would need the first term.
