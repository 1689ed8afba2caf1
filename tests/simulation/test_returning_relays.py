"""Relays that fail or come back, behind an ideal link: it shares its rate evenly, loses nothing,
and charges only for pieces."""

import asyncio
import contextlib
import multiprocessing
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any, TypeVar
from unittest.mock import patch

import ml_dtypes
import numpy as np
import pytest

from tests.simulation.crowd import Crowd
from tests.simulation.fleet import STORES, Shape
from tests.simulation.runs import ignore_abandoned_coroutines
from tests.simulation.schedule import Schedule
from tests.simulation.wire import Socket
from tests.simulation.world import World
from tests.stored import stored
from weightrelay.config import Cluster
from weightrelay.errors import NoSpace
from weightrelay.net.client import Client
from weightrelay.protocol.announcements import Block
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.timing import TIMING
from weightrelay.publisher.leader import Leader
from weightrelay.publisher.previous import Options
from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.tensors import Arrays

T = TypeVar("T")

_SHAPE = Shape(regions=1, workers=2, lease_s=15, second_lease_s=15, keyframe_every=50, step_s=0)
_PIECES = 128


class Paced(Crowd):
    """Its trainer publishes only when it is told to."""

    elements = 8192
    changed = 0.02
    orders = 1
    times_without_room = 0
    stops_without_room = False
    piece_s = link_free_s = 0.0
    crossed: list[int]  # the version of each piece

    def publish(self, count: int = 1) -> int:
        self.orders += count
        assert self.world.run_until(lambda: not self.orders, 10 * count), self.world.violation
        return self.ledger.head

    def lag_s(self, version: int) -> float:
        began_s, active = self.world.now_s, self.ledger.active
        while min(active.get(worker, 0) for worker in self.workers) < version:
            assert self.world.now_s < began_s + 120 and not self.world.violation
            self.world.run(0.1)
        return self.world.now_s - began_s

    def step(self, bits: Any, draws: np.random.Generator) -> Any:
        return bits ^ (draws.random(bits.shape) < self.changed)

    async def _train(self, cluster: Cluster, client: Client) -> Any:
        draws = np.random.default_rng(self.rng.getrandbits(32))
        leader = Leader(cluster, client, threads=1, group=Group(cluster, client))
        await leader.open()
        weights = draws.normal(0, 0.02, (len(self.tensors), self.elements))
        bits = weights.astype(ml_dtypes.bfloat16).view(np.uint16)
        while True:
            while not self.orders:
                await asyncio.sleep(0.05)
            stepped = self.step(bits, draws)
            arrays = dict(zip(self.tensors, stepped.view(ml_dtypes.bfloat16), strict=True))
            draw = self.ledger.offered({name: array.tobytes() for name, array in arrays.items()})
            try:
                version = await leader.publish(Arrays(arrays), Options({"draw": draw}))
            except NoSpace:
                self.ledger.refused(draw)
                self.times_without_room += 1
                self.orders = 0 if self.stops_without_room else self.orders
                continue
            bits = stepped
            self.ledger.returned(draw, version.number, version.hash)
            self.orders -= 1


class ManyPieces(Paced):
    tensors = "".join(chr(0x100 + number) for number in range(2 * _PIECES))  # a letter each
    elements = 256


@contextlib.contextmanager
def _started(kind: type[Paced] = Paced, **shape: Any) -> Iterator[Paced]:
    send = Socket.send

    async def send_at_the_link_s_pace(end: Socket, batch: Any) -> None:
        if end.name in STORES and end.other.name in fleet.relays:
            for block in (it for it in batch if isinstance(it, Block) and it.position):
                fleet.crossed.append(block.series.version)
                fleet.link_free_s = max(fleet.link_free_s, world.now_s) + fleet.piece_s
                await asyncio.sleep(fleet.link_free_s - world.now_s)
                end.other._arrived_bytes += 1
        await send(end, batch)

    with (
        kind.running(world := World(1), replace(_SHAPE, **shape)) as fleet,
        patch.object(Socket, "send", send_at_the_link_s_pace),
    ):
        fleet.has_rollouts, fleet.crossed = False, []
        Schedule(fleet).settle()
        fleet.lag_s(fleet.publish())
        yield fleet
        assert world.violation is None


def _apart(scenario: Callable[..., T], *arguments: object) -> T:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        return pool.apply(scenario, arguments)


def _catch_up_s() -> float:
    with _started() as fleet:
        for relay in fleet.relays:
            fleet.kill(relay)
        head = fleet.publish(16)
        for relay in fleet.relays:
            fleet.start(relay)
        return fleet.lag_s(head)


def test_a_region_whose_relays_were_down_stalls_once_for_the_whole_chain() -> None:
    assert _apart(_catch_up_s) < 3 * TIMING.stall_s


def _start_from_damaged_relays_s() -> float:
    with _started(ManyPieces) as fleet:
        head = fleet.ledger.head
        fleet.world.run(5)
        for node in [*fleet.workers, *fleet.relays]:
            fleet.kill(node)
        for relay in fleet.relays:
            pieces = stored(fleet._folder(relay), "attempts/*/[pk][0-9]*")
            assert len(pieces) >= _PIECES, pieces
            for path in pieces:
                data = bytearray(path.read_bytes())
                data[len(data) // 2] ^= 1
                path.write_bytes(bytes(data))
        for node in [*fleet.relays, *fleet.workers]:
            fleet.start(node)
        fleet.ledger.active.clear()
        return fleet.lag_s(head)


def test_relays_repair_all_of_a_version_s_damaged_files_after_one_stall() -> None:
    assert _apart(_start_from_damaged_relays_s) < 5 * TIMING.stall_s


def _old_pieces_and_lag_s(is_killed: bool) -> tuple[int, float]:
    with _started(ManyPieces) as fleet:
        sleeper, sibling = fleet.relays
        fleet.piece_s = 0.15
        fleet.lag_s(fleet.publish())
        fleet.processes[sleeper].freezes += 1
        fleet.piece_s = 0
        fleet.world.run(4)
        fleet.lag_s(missed := fleet.publish(2))
        fleet.piece_s, send = 0.15, Socket.send

        async def fail_in_mid_copy(end: Socket, batch: Any) -> None:
            is_piece = any(isinstance(it, Block) and it.position for it in batch)
            if is_piece and (end.name, end.other.name) == (sibling, sleeper):
                copied.append(batch)
                await asyncio.sleep(0.2)
            await send(end, batch)

        copied: list[object] = []
        with patch.object(Socket, "send", fail_in_mid_copy):
            fleet.world.thaw(fleet.processes[sleeper])
            fleet.world.run(3)
            assert copied
            if is_killed:
                fleet.kill(sibling)
            else:
                fleet.processes[sibling].freezes += 1
            fleet.crossed.clear()
            fleet.world.run(4)
            lag_s = fleet.lag_s(fleet.publish())
        fleet.world.run(3 * TIMING.stall_s)  # Nor may a compaction fetch them later.
        return sum(version <= missed for version in fleet.crossed), lag_s


@pytest.mark.parametrize("is_killed", [True, False])
def test_what_a_woken_relay_missed_does_not_hold_up_the_next_version_if_its_sibling_fails(
    is_killed: bool,
) -> None:
    old_pieces, lag_s = _apart(_old_pieces_and_lag_s, is_killed)
    assert old_pieces == 0
    assert lag_s < 30


def _lag_beyond_the_link_s_time_s() -> float:
    with _started(ManyPieces) as fleet:
        fleet.world.run(6)
        fleet.piece_s = 25 / _PIECES
        version = fleet.publish()
        fleet.world.run(2)
        fleet.kill(fleet.relays[0])
        fleet.world.run(1)
        fleet.start(fleet.relays[0])
        return 3 + fleet.lag_s(version) - 25


def test_a_relay_that_restarts_in_mid_transfer_brings_in_its_share() -> None:
    assert _apart(_lag_beyond_the_link_s_time_s) < TIMING.stall_s / 2


def _most_behind_beside_a_frozen_relay(seed: int, lease_s: float) -> int:
    with Crowd.running(world := World(seed), replace(_SHAPE, lease_s=lease_s)) as fleet:
        fleet.has_rollouts = False
        Schedule(fleet).settle()
        world.run(3 + seed / 8)
        fleet.processes[fleet.relays[seed % 2]].freezes += 1
        most = 0
        for _ in range(140):
            world.run(0.05)
            most = max(most, fleet.ledger.head - min(fleet.ledger.active.values()))
        assert world.violation is None
        return most


@pytest.mark.parametrize("seed", range(4))
def test_a_frozen_relay_is_replaced_within_a_short_lease(seed: int) -> None:
    assert _apart(_most_behind_beside_a_frozen_relay, seed, 2) <= MAX_BEHIND


def test_a_frozen_relay_is_replaced_within_a_lease_of_one_second() -> None:
    assert _apart(_most_behind_beside_a_frozen_relay, 0, 1) <= MAX_BEHIND


def _is_ever_cut_off(lease_s: float, is_relay_frozen: bool, seed: int = 0) -> bool:
    with Crowd.running(world := World(seed), replace(_SHAPE, lease_s=lease_s)) as fleet:
        fleet.has_rollouts = False
        Schedule(fleet).settle()
        fleet.processes[fleet.relays[0]].freezes += is_relay_frozen
        for _ in range(100):
            world.run(0.02)
            for name, node in fleet._workers.items():
                with patch.object(world, "current", fleet.processes[name]):
                    if node.admission._watcher.is_cut_off:
                        return True
        return False


def test_a_lease_of_half_a_second_outlasts_a_frozen_relay() -> None:
    assert not _apart(_is_ever_cut_off, 0.5, True)


@pytest.mark.parametrize("seed", range(4))
def test_a_lease_of_0_3_s_never_runs_out_with_no_fault(seed: int) -> None:
    if _apart(_is_ever_cut_off, 0.3, False, seed):
        raise TimeoutError("a lease ran out")
