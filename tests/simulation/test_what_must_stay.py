"""Keeps, rollbacks and recent versions, beside lost versions, short disks and repeated commands."""

import contextlib
from collections.abc import Awaitable, Callable
from typing import Any
from unittest.mock import patch

import pytest

from tests.simulation.fleet import STORES, TRAINERS
from tests.simulation.keeping import export_trouble
from tests.simulation.test_disks import _prune
from tests.simulation.test_keeps import _ask, _old_versions
from tests.simulation.test_kept_versions import _leave_the_promised_room, _publish_a_keyframe
from tests.simulation.test_restore import _empty, _restore
from tests.simulation.test_returning_relays import Paced, _apart, _started
from tests.stored import Stored
from weightrelay.config import Cluster
from weightrelay.errors import Fenced
from weightrelay.operations.rollback import roll_back, unhold
from weightrelay.store.node import Store


def _rollback_to(version: int) -> Callable[[Cluster], Awaitable[None]]:
    async def run(cluster: Cluster) -> None:
        with contextlib.suppress(SystemExit):
            await roll_back(cluster, version, threads=1)

    return run


def _kill_a_rollback(fleet: Paced, version: int) -> None:
    fleet.kill(TRAINERS[0])
    with patch("weightrelay.operations.rollback._Undo.upload", side_effect=SystemExit):
        fleet.operate(_rollback_to(version))


def _let_go_under_a_rollback() -> None:
    with _started(keyframe_every=3) as fleet:
        good = fleet.ledger.state.head
        assert good and _ask(fleet, "keep", 2) == [""]
        fleet.lag_s(fleet.publish(6))
        _kill_a_rollback(fleet, 2)
        assert _ask(fleet, "let_go", 2) == [""]
        _prune(fleet)
        for store in STORES:
            _empty(fleet, store)
            fleet.world.run(15)
        fleet.lose_log({})
        _restore(fleet)
        assert export_trouble(fleet, 2) is None and fleet.ledger.state.oldest_kept == 7
        fleet.operate(_rollback_to(2))
        assert fleet.ledger.state.head and fleet.ledger.state.head.hash == good.hash
        assert fleet.world.run_until(lambda: not any(_old_versions(fleet, it) for it in STORES), 20)


def test_a_rollback_s_version_outlasts_letting_go_a_prune_every_store_and_the_log() -> None:
    _apart(_let_go_under_a_rollback)


def _restore_twice(fleet: Paced, accept_loss: bool = False) -> None:
    with patch("weightrelay.operations.restore.finish_restore", side_effect=Fenced("cut short")):
        assert _restore(fleet, accept_loss=accept_loss) == "cut short"
    assert _restore(fleet, accept_loss=accept_loss).isdigit()


def _restore_twice_after_a_rollback(is_lifted: bool) -> tuple[int, bool]:
    with _started() as fleet:
        _kill_a_rollback(fleet, 1)
        if is_lifted:
            fleet.operate(_rollback_to(1))
            fleet.operate(unhold)
        fleet.world.run(5)
        fleet.lose_log({})
        _restore_twice(fleet)
        return fleet.ledger.state.hold, fleet.ledger.state.is_rolling_back


@pytest.mark.parametrize(("is_lifted", "after"), [(False, (3, True)), (True, (0, False))])
def test_a_repeated_restore_leaves_a_hold_as_it_was(is_lifted: bool, after: object) -> None:
    assert _apart(_restore_twice_after_a_rollback, is_lifted) == after


def _keyframes_after_restores_that_skip_numbers() -> list[int]:
    """How many there are, as the fifth, the sixth and the seventh version is the head."""
    with _started(keyframe_every=6) as fleet:
        fleet.kill(TRAINERS[0])
        fleet.world.run(10)
        fleet.lose_log({})
        for store in STORES[:2]:
            _empty(fleet, store)
        _restore_twice(fleet, accept_loss=True)
        counts = []
        for _ in range(3):
            fleet.operate(_rollback_to(1))
            fleet.world.run(15)
            counts.append(len(fleet.ledger.state.keyframes))
        return counts


def test_skipped_numbers_bring_no_compaction_forward() -> None:
    assert _apart(_keyframes_after_restores_that_skip_numbers) == [1, 1, 2]


def _lose_everywhere(fleet: Paced, pattern: str) -> None:
    for store in STORES:
        fleet.kill(store)
        for path in fleet._folder(store).glob(f"attempts/{pattern}"):
            path.unlink()
        fleet.start(store)
    fleet.ledger.disk_harmed_s = fleet.world.now_s


def _export_what_comes_before_a_lost_head(lost: str) -> list[str | None]:
    with _started() as fleet:
        assert _ask(fleet, "keep", 2) == [""]
        fleet.lag_s(head := fleet.publish(3))
        _lose_everywhere(fleet, f"{head}-*/{lost}")
        fleet.world.run(10)
        _publish_a_keyframe(fleet)
        for store in STORES:
            fleet.world.run(40)
            _empty(fleet, store)
        return [export_trouble(fleet, version) for version in range(1, head)]


@pytest.mark.parametrize("lost", ["*", "p*"])
def test_the_versions_before_a_lost_one_are_repaired_and_exported(lost: str) -> None:
    assert _apart(_export_what_comes_before_a_lost_head, lost) == [None] * 4


def _return_to_a_release_whose_keyframe_is_lost() -> set[int]:
    with _started(keyframe_every=3) as fleet:
        fleet.world.run(5)
        fleet.kill(STORES[0])
        fleet.lag_s(fleet.publish(3))
        _prune(fleet)
        assert fleet.ledger.state.oldest_kept == 4
        _lose_everywhere(fleet, "4-*/k*")
        fleet.world.run(30)
        return _old_versions(fleet, STORES[0])


def test_no_chain_is_deleted_for_a_keyframe_that_no_store_has() -> None:
    assert _apart(_return_to_a_release_whose_keyframe_is_lost) >= {1, 2}


def _keeps_claimed_and_held_by_a_small_store() -> tuple[list[int], list[int]]:
    small, run, stores = STORES[2], Store.run, dict[str, Store]()

    async def note(store: Store) -> None:
        stores[store._name] = store
        await run(store)

    with patch.object(Store, "run", note), _started(keyframe_every=3) as fleet:
        for version in 2, 5, 8:
            assert _ask(fleet, "keep", version) == [""]
            fleet.lag_s(fleet.publish(3))
        fleet.world.run(10)
        fleet.limits_bytes[small] = fleet.used_bytes(small) * 3 // 4
        fleet.publish()
        fleet.world.run(60)
        status: dict[str, Any] = stores[small].status(ready=True)
        folder = fleet._folder(small) / "attempts"
        held = [
            keep.head.version
            for keep in fleet.ledger.state.keeps
            if all(
                Stored(folder / str(name)).exists()
                for step in fleet.ledger.steps_of(keep)
                for name in step.pieces()
            )
        ]
        return [it for it in status["keeps"] if it not in status["lacking_keeps"]], held


def test_a_store_that_has_left_keeps_to_the_others_claims_only_those_that_it_holds() -> None:
    claimed, held = _apart(_keeps_claimed_and_held_by_a_small_store)
    assert claimed == held and 2 not in held


def _publish_after_one_store_was_short_and_one_down() -> bool:
    with _started(keyframe_every=4) as fleet:
        _leave_the_promised_room(fleet)
        down, _, short = STORES
        room_bytes = fleet.limits_bytes[short]
        fleet.limits_bytes[short] = room_bytes * 4 // 5
        fleet.kill(down)
        fleet.orders += 30
        assert fleet.world.run_until(lambda: fleet.times_without_room, 600)
        assert not fleet.ledger.state.given_up
        fleet.start(down)
        fleet.limits_bytes[short] = room_bytes
        return fleet.world.run_until(lambda: not fleet.orders, 400)


def test_no_compaction_is_given_up_on_the_word_of_one_store() -> None:
    assert _apart(_publish_after_one_store_was_short_and_one_down)
