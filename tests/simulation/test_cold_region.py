"""A region's relays and workers all start with nothing, behind a link at the brief's ratio."""

from collections.abc import Iterable
from dataclasses import replace
from typing import NamedTuple
from unittest.mock import patch

import pytest

from tests.simulation.test_link import _ELEMENTS, _LOST_S, _SHAPE, _USUAL, _started
from tests.simulation.test_returning_relays import _apart
from tests.simulation.wire import Socket
from weightrelay.protocol.announcements import Block

_MANIFESTS_S = 2.0  # of the link, which is less than one piece


class Start(NamedTuple):
    link_s: float  # that the keyframe and its deltas need
    took_s: float
    wasted_s: float  # of the link
    seeded_copies: float  # of the keyframe, from both relays to workers


def _start_cold(keyframe_every: int, fault: str = "") -> Start:
    seeded_bytes = 0

    def count(end: Socket, message: object) -> Iterable[object]:
        nonlocal seeded_bytes
        if isinstance(message, Block):
            if fault == "a worker withholds" and end.name == fleet.workers[0]:
                return []
            if end.name in fleet.relays and end.other.name in fleet.workers:
                seeded_bytes += len(message.data) * (message.series.version == keyframe.version)
        return [message]

    with (
        patch("weightrelay.codec.placement._LEAST_SPAN_BYTES", 2 * _ELEMENTS),
        _started(replace(_SHAPE, workers=6, keyframe_every=keyframe_every)) as fleet,
    ):
        world, ledger, region = fleet.world, fleet.ledger, [*fleet.relays, *fleet.workers]
        for name in region:
            fleet.kill(name)
            fleet.replace_disk(name, None)
        for _ in range(4):
            fleet.publish(_USUAL)
        newest = 1 + (ledger.head - 1) // keyframe_every * keyframe_every
        assert world.run_until(lambda: ledger.state.keyframes[-1].version == newest, 60)
        keyframe, fleet.lie, began_s = ledger.state.keyframes[-1], count, world.now_s
        later = (size for version, (_, size) in fleet.published.items() if version > newest)
        link_s = (keyframe.size_bytes + sum(later)) / fleet.bytes_per_s
        if fault == "a worker has no peer":
            fleet.cut(fleet.workers[:1], fleet.workers[1:])
        for name in region:
            fleet.start(name)
        world.run(30)
        if fault.startswith("a compaction"):
            if fault == "a compaction and a new worker":
                fleet.kill(fleet.workers[0])
            fleet.publish(_USUAL)
            link_s += fleet.published[ledger.head][1] / fleet.bytes_per_s
            assert world.run_until(lambda: ledger.state.keyframes[-1] != keyframe, 20)
            if not fleet.processes[fleet.workers[0]].alive:
                fleet.start(fleet.workers[0])
        for name in [fleet.relays[0], *fleet.workers[:2]] if fault == "three nodes die" else ():
            fleet.kill(name)
        living = [name for name in fleet.workers if fleet.processes[name].alive]
        assert world.run_until(
            lambda: all(ledger.active.get(name) == ledger.head for name in living), 300
        )
        wasted_s = fleet.link_bytes / fleet.bytes_per_s - link_s
        return Start(link_s, world.now_s - began_s, wasted_s, seeded_bytes / keyframe.size_bytes)


@pytest.mark.parametrize("keyframe_every", [50, 3], ids=["the trainer's", "compacted"])
def test_the_keyframe_crosses_once_and_spreads_as_it_does(keyframe_every: int) -> None:
    print(start := _apart(_start_cold, keyframe_every))
    assert start.took_s < start.link_s + 10
    assert start.wasted_s < _MANIFESTS_S
    assert start.seeded_copies < 2.2


@pytest.mark.parametrize("fault", ["three nodes die", "a worker withholds", "a worker has no peer"])
def test_a_fault_meanwhile_leaves_it_within_30_s_of_the_link(fault: str) -> None:
    print(start := _apart(_start_cold, 3, fault))
    assert start.took_s < start.link_s + 30
    assert start.wasted_s < _MANIFESTS_S + _LOST_S


@pytest.mark.parametrize("fault", ["a compaction", "a compaction and a new worker"])
def test_a_keyframe_that_is_compacted_meanwhile_does_not_cross_too(fault: str) -> None:
    print(start := _apart(_start_cold, 6, fault))
    assert start.took_s < start.link_s + 10
    assert start.wasted_s < _MANIFESTS_S
