"""Workers with `--from`, behind a slow link. The ledger checks every byte that they activate."""

from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import pytest
from safetensors.numpy import save_file

from tests.simulation.test_returning_relays import Paced, _apart, _started
from weightrelay.protocol.timing import TIMING

_PIECES, _DELTAS = 40, 3


class WithCheckpoints(Paced):
    """Every host has the first version, but for its last few tensors."""

    tensors = "".join(chr(0x100 + number) for number in range(2 * _PIECES))  # a letter each
    elements = 1024
    piece_s = 0.5
    spoiled = 0

    def checkpoint_for(self, worker: str) -> Path:
        return self._cluster.shm_dir(worker).with_name("base.safetensors")

    def publish(self, count: int = 1) -> int:
        return super().publish(count if count > 1 else 0)  # So `_started` stops at the first.

    def step(self, bits: Any, draws: np.random.Generator) -> Any:
        stepped = super().step(bits, draws)
        if not self.ledger.head:
            saved = stepped.view(ml_dtypes.bfloat16).copy()
            saved[len(saved) - self.spoiled :] *= -1
            save_file(dict(zip(self.tensors, saved, strict=True)), self.checkpoint_for("any"))
        return stepped


def _fleet(spoiled: int) -> type[WithCheckpoints]:
    return type("Fleet", (WithCheckpoints,), {"spoiled": spoiled})


def _crossed_before_the_first_version(spoiled: int) -> int:
    with _started(_fleet(spoiled), workers=6) as fleet:
        return len(fleet.crossed)


@pytest.mark.parametrize("spoiled", [0, 5])
def test_a_region_serves_the_first_version_long_before_it_has_crossed(spoiled: int) -> None:
    assert _apart(_crossed_before_the_first_version, spoiled) < _PIECES / 2


def test_with_a_checkpoint_that_matches_nothing_the_keyframe_crosses_once() -> None:
    assert _apart(_crossed_before_the_first_version, 2 * _PIECES) == _PIECES


def _start_cold(spoiled: int, keyframe_every: int) -> tuple[float, int]:
    """How long it takes, and how many pieces of a keyframe cross."""
    with _started(_fleet(spoiled), workers=2, keyframe_every=keyframe_every) as fleet:
        for node in [*fleet.relays, *fleet.workers]:
            fleet.kill(node)
            fleet.replace_disk(node, None)
        head, fleet.piece_s = fleet.publish(_DELTAS), 0.001
        fleet.world.run(10)
        fleet.crossed.clear()
        for node in [*fleet.relays, *fleet.workers]:
            fleet.start(node)
        return fleet.lag_s(head), len(fleet.crossed) - _DELTAS * _PIECES


@pytest.mark.parametrize(("spoiled", "keyframe_every"), [(0, 50), (6, 50), (6, 2)])
def test_a_cold_region_takes_only_what_its_checkpoint_lacks(
    spoiled: int, keyframe_every: int
) -> None:
    took_s, crossed = _apart(_start_cold, spoiled, keyframe_every)
    assert crossed == spoiled / 2 and took_s < TIMING.stall_s
