"""New workers that have no donor, behind relays that have no room to keep the keyframe."""

from typing import NamedTuple
from unittest.mock import patch

import pytest

from tests.simulation.test_returning_relays import _PIECES, ManyPieces, _apart, _started
from weightrelay.protocol.timing import TIMING

_PIECE_S = 0.05  # on the link
_KEYFRAME_BYTES = 2 * ManyPieces.elements * len(ManyPieces.tensors)


class SmallRelays(ManyPieces):
    changed = 0.001

    def start(self, name: str) -> None:
        if name in self.relays:
            self.limits_bytes[name] = _KEYFRAME_BYTES
        super().start(name)


class Join(NamedTuple):
    took_s: float
    copies: float  # of the keyframe, over the link


def _join(workers: int, is_compacted: bool) -> Join:
    with (
        patch("weightrelay.relay.node.memory_budget_bytes", lambda: _KEYFRAME_BYTES // 2),
        _started(SmallRelays, workers=workers, keyframe_every=2 if is_compacted else 50) as fleet,
    ):
        if is_compacted:
            fleet.lag_s(fleet.publish(3))  # The trainer's own keyframe is then no longer kept.
        fleet.world.run(15)
        assert fleet.ledger.state.keyframes[0].compacted == is_compacted
        for worker in fleet.workers:
            fleet.kill(worker)
        fleet.world.run(1)
        fleet.piece_s, fleet.crossed = _PIECE_S, []
        for worker in fleet.workers:
            fleet.ledger.active[worker] = 0
            fleet.start(worker)
        took_s = fleet.lag_s(fleet.ledger.head)
        return Join(took_s, len(fleet.crossed) / _PIECES)


@pytest.mark.parametrize(("workers", "is_compacted"), [(1, False), (1, True), (3, False)])
def test_the_keyframe_crosses_once_and_at_the_link_s_speed(
    workers: int, is_compacted: bool
) -> None:
    print(join := _apart(_join, workers, is_compacted))
    stalls = 1 if workers == 1 else 3  # Several first wait for each other, for two manifests.
    assert 0.3 < join.copies < 1.1
    assert join.took_s < join.copies * _PIECES * _PIECE_S + stalls * TIMING.stall_s
