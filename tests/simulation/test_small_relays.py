"""Workers that have no donor, behind relays that have no room to keep the keyframe."""

import asyncio
import contextlib
from collections.abc import Iterator
from typing import Any, NamedTuple
from unittest.mock import patch

import numpy as np
import pytest

from tests.simulation.test_returning_relays import _PIECES, ManyPieces, Paced, _apart, _started
from weightrelay.protocol.timing import TIMING
from weightrelay.publisher.session import Session

_PIECE_S = 0.05  # on the link
_KEYFRAME_BYTES = 2 * ManyPieces.elements * len(ManyPieces.tensors)


class SmallRelays(ManyPieces):
    changed = 0.001
    disk_bytes = _KEYFRAME_BYTES

    def start(self, name: str) -> None:
        if name in self.relays:
            self.limits_bytes[name] = self.disk_bytes
        super().start(name)


class Join(NamedTuple):
    took_s: float
    copies: float  # of the keyframe, over the link


def _restart_workers(fleet: Paced) -> Join:
    for worker in fleet.workers:
        fleet.kill(worker)
    fleet.world.run(1)
    fleet.piece_s, fleet.crossed = _PIECE_S, []
    for worker in fleet.workers:
        fleet.ledger.active[worker] = 0
        fleet.start(worker)
    took_s = fleet.lag_s(fleet.ledger.head)
    return Join(took_s, len(fleet.crossed) / _PIECES)


def _join(workers: int, is_compacted: bool) -> Join:
    with (
        patch("weightrelay.relay.node.memory_budget_bytes", lambda: _KEYFRAME_BYTES // 2),
        _started(SmallRelays, workers=workers, keyframe_every=2 if is_compacted else 50) as fleet,
    ):
        if is_compacted:
            fleet.lag_s(fleet.publish(3))  # The trainer's own keyframe is then no longer kept.
        fleet.world.run(15)
        assert fleet.ledger.state.keyframes[0].compacted == is_compacted
        return _restart_workers(fleet)


@pytest.mark.parametrize(("workers", "is_compacted"), [(1, False), (1, True), (3, False)])
def test_the_keyframe_crosses_once_and_at_the_link_s_speed(
    workers: int, is_compacted: bool
) -> None:
    print(join := _apart(_join, workers, is_compacted))
    stalls = 1 if workers == 1 else 3  # Several first wait for each other, for two manifests.
    assert 0.3 < join.copies < 1.1
    assert join.took_s < join.copies * _PIECES * _PIECE_S + stalls * TIMING.stall_s


class OneVersion(SmallRelays):
    piece_s, disk_bytes = _PIECE_S, _KEYFRAME_BYTES // 3

    def publish(self, count: int = 1) -> int:
        return self.ledger.head  # The trainer makes its first version unasked.

    def step(self, bits: Any, draws: np.random.Generator) -> Any:
        if not self.ledger.head:
            return super().step(bits, draws)
        return bits ^ draws.integers(0, 1 << 14, bits.shape, bits.dtype)


@contextlib.contextmanager
def _committing_late(commit_after_s: float) -> Iterator[Paced]:
    finish = Session.finish

    async def finish_late(*arguments: Any) -> Any:
        await asyncio.sleep(commit_after_s)
        return await finish(*arguments)

    with (
        patch("weightrelay.relay.node.memory_budget_bytes", lambda: _KEYFRAME_BYTES // 4),
        patch.object(Session, "finish", finish_late),
        _started(OneVersion, workers=1) as fleet,
    ):
        fleet.world.run(30)
        assert fleet.ledger.head == 1
        yield fleet


def _first_version(commit_after_s: float) -> tuple[float, Join]:
    """Returns the copies of it that have crossed, and how a worker then joins."""
    with _committing_late(commit_after_s) as fleet:
        return len(fleet.crossed) / _PIECES, _restart_workers(fleet)


@pytest.mark.parametrize("commit_after_s", [5.0, 8.0], ids=["half way", "at its end"])
def test_what_was_passed_on_before_the_commit_does_not_cross_again(commit_after_s: float) -> None:
    copies, join = _apart(_first_version, commit_after_s)
    print(copies, join)
    assert 1 <= copies < 1.1
    assert 0.3 < join.copies < 1.1
    assert join.took_s < join.copies * _PIECES * _PIECE_S + TIMING.stall_s


def _copies_of_a_dense_delta() -> float:
    with _committing_late(8.0) as fleet:
        fleet.lag_s(version := Paced.publish(fleet))
        fleet.world.run(30)
        return fleet.crossed.count(version) / _PIECES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/real-keyframe.md")
def test_a_delta_that_no_relay_has_room_for_crosses_once() -> None:
    print(copies := _apart(_copies_of_a_dense_delta))
    assert copies < 1.1
