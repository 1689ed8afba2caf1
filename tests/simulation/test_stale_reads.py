"""Some releases of etcd let a deposed leader answer a linearizable read from its old state."""

import multiprocessing
from typing import Any
from unittest.mock import patch

import pytest

from tests.simulation.fleet import MEMBERS, Fleet, Shape
from tests.simulation.roles import RealFleet
from tests.simulation.runs import ignore_abandoned_coroutines
from tests.simulation.schedule import Schedule
from tests.simulation.world import World

_SHAPE = Shape(regions=1, workers=2, lease_s=15, second_lease_s=15, keyframe_every=20, step_s=0)
_SPELL_S = 5  # For so long, one member after another gives old answers. Then all are sound as long.


def _storm(seed: int) -> tuple[str | None, int, int]:
    stale_reads, frozen = 0, dict[int, int]()  # for each spell, how long the log was as it began

    def through_raft(fleet: Fleet, member: str, apply: Any, *, is_write: bool) -> None:
        nonlocal stale_reads
        spell = int(fleet.world.now_s // _SPELL_S)
        length = frozen.setdefault(spell, len(fleet.log_history))
        if is_write or spell % 2 or member != MEMBERS[spell // 2 % len(MEMBERS)]:
            sound(fleet, member, apply, is_write=is_write)
            return
        stale_reads += length < len(fleet.log_history)
        with patch.object(fleet, "log_history", fleet.log_history[:length]):
            apply()

    sound = Fleet.through_raft
    with (
        patch.object(Fleet, "through_raft", through_raft),
        RealFleet.running(World(seed), _SHAPE) as fleet,
    ):
        Schedule(fleet).storm()
        return fleet.world.violation, stale_reads, len(fleet.ledger.returned_s)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_one_member_s_stale_reads_break_no_promise(seed: int) -> None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        violation, stale_reads, published = pool.apply(_storm, [seed])
    assert violation is None
    assert stale_reads and published
