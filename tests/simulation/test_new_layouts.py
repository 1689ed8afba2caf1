"""A worker gathers the weights for many steps, while each step changes the layout."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from typing import Any
from unittest.mock import patch

import ml_dtypes
import numpy as np
import pytest

from tests.simulation.crowd import Crowd
from tests.simulation.fleet import STORES, Shape
from tests.simulation.schedule import Schedule
from tests.simulation.test_returning_relays import _apart
from tests.simulation.wire import Socket
from tests.simulation.world import World
from weightrelay.config import Cluster
from weightrelay.net.client import Client
from weightrelay.protocol.announcements import Block
from weightrelay.publisher.leader import Leader
from weightrelay.publisher.previous import Options
from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.tensors import Arrays

Tensors = dict[str, Any]
Change = Callable[[Tensors, int], object]

_TENSORS, _ELEMENTS = 256, 4096  # Two make a span.
_STEP_S, _NIC_S, _DUE_S = 7, 40, 90  # The NIC's time is for the weights.
_SMALL = np.ones(8, np.uint16)

_CHANGES: dict[str, Change] = {
    "adds one first": lambda tensors, step: tensors.update({f"a{999 - step}": _SMALL}),
    "adds one midway": lambda tensors, step: tensors.update({f"m128.{step}": _SMALL}),
    "adds one last": lambda tensors, step: tensors.update({f"z{step:03}": _SMALL}),
    "drops one": lambda tensors, step: tensors.pop(f"m{5 * step:03}"),
    "resizes one": lambda tensors, step: tensors.update(m100=np.ones(999 + step % 3, np.uint16)),
}


class Changing(Crowd):
    """Its trainer publishes only when it is told to, and some nodes receive slowly."""

    def __init__(self, *arguments: Any) -> None:
        self.orders: list[tuple[Change, bool]] = [(lambda *_: None, False)]
        self.slow: dict[tuple[str, str], str] = {}  # each pair of ends, and the queue that it uses
        self.free_s: dict[str, float] = {}
        self.slow_bytes = self.keyframe_bytes = 0
        super().__init__(*arguments)

    def publish(self, change: Change = lambda *_: None, *, keyframe: bool = False) -> None:
        self.orders.append((change, keyframe))
        assert self.world.run_until(lambda: not self.orders, 30), self.world.violation

    def copies_until_served(self, workers: list[str], change: Change) -> float:
        """Of the weights, as whole pieces that came slowly."""
        began_s, version, self.slow_bytes = self.world.now_s, self.ledger.head, 0
        while min(self.ledger.active[worker] for worker in workers) < version:
            assert self.world.now_s < began_s + _DUE_S and not self.world.violation
            self.world.run(_STEP_S)
            self.publish(change)
        assert self.ledger.head > version + 3
        return self.slow_bytes / self.keyframe_bytes

    async def _train(self, cluster: Cluster, client: Client) -> Any:
        draws = np.random.default_rng(1)
        leader = Leader(cluster, client, threads=1, group=Group(cluster, client))
        await leader.open()
        weights = draws.normal(0, 0.02, (_TENSORS, _ELEMENTS)).astype(ml_dtypes.bfloat16)
        bits = {f"m{number:03}": row for number, row in enumerate(weights.view(np.uint16))}
        while True:
            while not self.orders:
                await asyncio.sleep(0.05)
            change, keyframe = self.orders[0]
            change(bits, self.ledger.head)
            bits = {name: it ^ (draws.random(len(it)) < 0.002) for name, it in bits.items()}
            draw = self.ledger.offered({name: it.tobytes() for name, it in bits.items()})
            arrays = Arrays({name: it.view(ml_dtypes.bfloat16) for name, it in bits.items()})
            options = Options({"draw": draw}, keyframe, new_layout=True)
            version = await leader.publish(arrays, options)
            self.ledger.returned(draw, version.number, version.hash)
            self.keyframe_bytes = self.keyframe_bytes or version.size_bytes
            self.orders.pop(0)


@contextlib.contextmanager
def _started(keyframe_every: int = 50) -> Iterator[Changing]:
    send = Socket.send

    async def send_slowly(end: Socket, batch: Any) -> None:
        if queue := fleet.slow.get((end.name, end.other.name)):
            for block in (it for it in batch if isinstance(it, Block) and it.position):
                fleet.slow_bytes += len(block.data) * block.series.compacted
                took_s = _NIC_S * len(block.data) / fleet.keyframe_bytes
                fleet.free_s[queue] = max(fleet.free_s.get(queue, 0), world.now_s) + took_s
                await asyncio.sleep(fleet.free_s[queue] - world.now_s)
                end.other._arrived_bytes += 1
        await send(end, batch)

    shape = Shape(1, 3, lease_s=15, second_lease_s=15, keyframe_every=keyframe_every, step_s=0)
    with (
        Changing.running(world := World(1), shape) as fleet,
        patch.object(Socket, "send", send_slowly),
    ):
        fleet.has_rollouts = False
        Schedule(fleet).settle()
        fleet.publish()
        yield fleet
        assert world.violation is None


def _slow_nic(fleet: Changing, worker: str) -> None:
    fleet.slow = {(source, worker): worker for source in (*fleet.relays, *fleet.workers)}


def _restart(change: str) -> float:
    with _started() as fleet:
        fleet.kill(worker := fleet.workers[0])
        _slow_nic(fleet, worker)
        fleet.start(worker)
        fleet.ledger.active[worker] = 0
        return fleet.copies_until_served([worker], _CHANGES[change])


@pytest.mark.parametrize("change", _CHANGES)
def test_a_starting_worker_takes_the_weights_once_while_each_version(change: str) -> None:
    assert 0.9 < _apart(_restart, change) < 1.25


def _wake_below_the_floor() -> float:
    with _started(keyframe_every=4) as fleet:
        process = fleet.processes[worker := fleet.workers[0]]
        process.freezes += 1
        while fleet.ledger.state.floor <= fleet.ledger.active[worker] + 1:
            fleet.publish()
        _slow_nic(fleet, worker)
        fleet.world.thaw(process)
        return fleet.copies_until_served([worker], _CHANGES["adds one first"])


def test_a_worker_that_has_fallen_below_the_floor_takes_the_weights_once() -> None:
    assert 0.9 < _apart(_wake_below_the_floor) < 1.25


def _keyframe_pieces_sent_to_workers() -> float:
    """For each worker and span. The workers gather it as it crosses, ahead of the later deltas."""
    with _started() as fleet:
        fleet.slow = {(store, relay): "link" for store in STORES for relay in fleet.relays}
        fleet.keyframe_pieces.clear()
        fleet.publish(keyframe=True)
        for worker in fleet.workers:
            fleet.kill(worker)
            fleet.start(worker)
        fleet.copies_until_served(fleet.workers, _CHANGES["adds one first"])
        return fleet.keyframe_pieces.total() / len(fleet.workers) / (_TENSORS / 2)


def test_a_region_takes_a_keyframe_once_though_the_versions_after_it_add_tensors() -> None:
    with patch("weightrelay.worker.swarm.cache._CACHE_BYTES", _TENSORS * _ELEMENTS // 2):
        assert 0.9 < _apart(_keyframe_pieces_sent_to_workers) < 1.25
