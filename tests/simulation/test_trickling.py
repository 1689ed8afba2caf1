"""Workers to which just enough comes that nothing stalls."""

import asyncio
import contextlib
from collections.abc import Iterable, Iterator
from itertools import count
from typing import Any
from unittest.mock import patch

import pytest

from tests.simulation.test_returning_relays import ManyPieces, Paced, _apart, _started
from tests.simulation.wire import Socket
from weightrelay.codec.piece import Item
from weightrelay.protocol.announcements import Announcement, Block, pack, positions, unpack
from weightrelay.protocol.tracker import Tracker

_SPANS = 32


class SomePieces(ManyPieces):
    tensors = ManyPieces.tensors[: 2 * _SPANS]
    elements = 2048


def _restart(fleet: Paced, worker: str) -> None:
    fleet.kill(worker)
    fleet.start(worker)
    fleet.ledger.active[worker] = 0


def _joining_s() -> float:
    """Each piece takes 4 s."""
    with _started(ManyPieces) as fleet:
        (new_worker, _), tamper = fleet.workers, fleet._tamper
        fleet.world.run(5)

        def trickle(end: Socket, message: object) -> Iterable[object]:
            if isinstance(message, Block) and end.name in fleet.workers:
                fleet._forger.trickle(end, message)
                return []
            return tamper(end, message)

        _restart(fleet, new_worker)
        with (
            patch.object(fleet, "_tamper", trickle),
            patch("tests.simulation.forger._TRICKLED_BLOCKS", 8),
        ):
            return fleet.lag_s(fleet.ledger.head)


def test_a_new_worker_is_in_time_though_all_its_peers_trickle() -> None:
    assert _apart(_joining_s) < 50


@contextlib.contextmanager
def _slow_nic(fleet: Paced, worker: str, weights_s: float, delta_share: float) -> Iterator[None]:
    send, free_s = Socket.send, 0.0

    async def send_slowly(end: Socket, batch: Any) -> None:
        nonlocal free_s
        for block in (it for it in batch if isinstance(it, Block) and it.position):
            if end.other.name == worker:
                share = 1 if block.series.compacted or block.series.version == 1 else delta_share
                for _ in range(steps := round(40 * share)):  # Connections take turns.
                    free_s = max(free_s, fleet.world.now_s) + weights_s / _SPANS / 40
                    await asyncio.sleep(free_s - fleet.world.now_s)
                    end.other._arrived_bytes += len(block.data) // steps
                end.other._arrived_bytes -= len(block.data) // steps * steps
        await send(end, batch)

    with patch.object(Socket, "send", send_slowly):
        yield


def _joining_slowly_s() -> float:
    with _started(SomePieces) as fleet:
        fleet.lag_s(head := fleet.publish(8))
        _restart(fleet, fleet.workers[0])
        with _slow_nic(fleet, fleet.workers[0], 72, 0.1):
            return fleet.lag_s(head)


def test_a_new_worker_whose_own_nic_is_slow_keeps_to_snapshots() -> None:
    assert _apart(_joining_slowly_s) < 90


def _old_pieces_and_slow_lag_s(weights_s: float) -> tuple[int, float]:
    with _started(SomePieces) as fleet:
        laggard, peer = fleet.workers
        fleet.processes[laggard].freezes += 1
        head = fleet.publish(10)
        assert fleet.world.run_until(lambda: fleet.ledger.active[peer] == head, 30)
        for relay in fleet.relays:
            fleet.kill(relay)
            fleet.replace_disk(relay, None)
            fleet.start(relay)
        fleet.world.run(10)
        fleet.crossed.clear()
        fleet.world.thaw(fleet.processes[laggard])
        with _slow_nic(fleet, laggard, weights_s, 0.025):
            lag_s = fleet.lag_s(head)
        return len(fleet.crossed), lag_s


@pytest.mark.parametrize("weights_s", [55, 70])
def test_nothing_old_crosses_the_link_for_a_woken_worker_whose_nic_is_slow(weights_s: int) -> None:
    old_pieces, lag_s = _apart(_old_pieces_and_slow_lag_s, weights_s)
    assert (old_pieces, lag_s < 90) == (0, True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T6: two stalls come first")
def test_nothing_old_crosses_the_link_for_a_nic_that_is_only_just_fast_enough() -> None:
    old_pieces, lag_s = _apart(_old_pieces_and_slow_lag_s, 78)
    assert (old_pieces, lag_s < 90) == (0, True)


@pytest.mark.parametrize("weights_s", [75, 100])
def test_a_woken_worker_has_deltas_fetched_if_its_nic_is_too_slow_for_snapshots(
    weights_s: int,
) -> None:
    assert _apart(_old_pieces_and_slow_lag_s, weights_s)[1] < 90


def _only_seed(name: str) -> contextlib.AbstractContextManager[object]:
    """As if it had joined many times."""

    def seed(tracker: Tracker[Any], *pack: Item, **_: bool) -> None:
        for worker in tracker._workers.values():
            if worker.address == f"{name}:1":
                for item in pack:
                    worker.seeded.add(item)

    return patch.object(Tracker, "seed", seed)


def _lag_beside_a_dripping_peer_s() -> float:
    """It is the only seed, and announces one more piece every 3 s."""
    with _started(SomePieces) as fleet:
        (victim, dripper), tamper = fleet.workers, fleet._tamper
        version = fleet.ledger.head + 1

        def announce(end: Socket, it: Announcement) -> None:
            end.say([it])

        def drip(end: Socket, it: object) -> Iterable[object]:
            if isinstance(it, Announcement) and (end.name, end.other.name) == (dripper, victim):
                if it.series.version == version and unpack(it.held).bit_count() > _SPANS:
                    shown = 0
                    for number, position in enumerate(positions(unpack(it.held))):
                        shown |= 1 << position
                        later = Announcement(it.series, pack(shown))
                        if not it.series.compacted and not shown & dripped[0]:
                            fleet.world.after(3 * number, end.process, announce, end, later)
                    dripped[0] |= 0 if it.series.compacted else shown
                return []
            return tamper(end, it)

        dripped = [0]
        with patch.object(fleet, "_tamper", drip), _only_seed(dripper):
            return fleet.lag_s(fleet.publish())


def test_a_peer_that_drips_pieces_does_not_keep_a_worker_from_its_relays() -> None:
    assert _apart(_lag_beside_a_dripping_peer_s) < 25


def _lag_beside_a_trickling_seed_s(quick_pieces: int) -> float:
    """It takes half a second over each of these, and then two over each of the rest."""
    with _started(SomePieces) as fleet:
        (victim, trickler), tamper, sent = fleet.workers, fleet._tamper, count()

        def trickle(end: Socket, message: object) -> Iterable[object]:
            if isinstance(message, Block) and (end.name, end.other.name) == (trickler, victim):
                blocks = 1 if next(sent) < quick_pieces else 4
                with patch("tests.simulation.forger._TRICKLED_BLOCKS", blocks):
                    fleet._forger.trickle(end, message)
                return []
            return tamper(end, message)

        with patch.object(fleet, "_tamper", trickle), _only_seed(trickler):
            return fleet.lag_s(fleet.publish())


@pytest.mark.parametrize("quick_pieces", [0, 8])
def test_a_worker_is_in_time_though_the_only_seed_sends_each_piece_slowly(
    quick_pieces: int,
) -> None:
    assert _apart(_lag_beside_a_trickling_seed_s, quick_pieces) < 30
