"""`restore` beside stores that are empty, behind, full, slow or gone.

The ledger fails any restore that loses a published version, or uses a number again.
"""

import asyncio
import contextlib
import dataclasses
import math
from collections.abc import Callable
from functools import partial
from typing import Any
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tests.simulation.fleet import OPERATOR, STORES, TRAINERS
from tests.simulation.roles import RealFleet
from tests.simulation.test_scenarios import play
from tests.stored import stored
from weightrelay.codec.piece import Item, is_compacted
from weightrelay.config import Cluster
from weightrelay.errors import Fenced, Missing, NoSpace, Unavailable, WeightRelayError
from weightrelay.operations.restore import restore
from weightrelay.operations.rollback import roll_back, unhold
from weightrelay.publisher.leader import Leader
from weightrelay.publisher.previous import Options
from weightrelay.publisher.session import Session
from weightrelay.storage.disk_files import DiskFiles
from weightrelay.storage.stores import Stores
from weightrelay.store.durable import take_stock
from weightrelay.store.intake import Intake
from weightrelay.store.replicator import Replicator
from weightrelay.worker.buffers import Buffers

FIRST, SECOND, THIRD = STORES


def _stop_training(fleet: RealFleet) -> None:
    fleet.publishing = False
    fleet.world.run(20)
    fleet.kill(TRAINERS[0])


def _train_until(fleet: RealFleet, is_done: Callable[[], object], keyframe: bool = False) -> None:
    """Publishes at least one version, and then stops."""
    publish = Leader.publish

    async def as_told(leader: Leader, weights: Any, options: Options) -> object:
        try:
            return await publish(leader, weights, dataclasses.replace(options, keyframe=keyframe))
        finally:
            fleet.publishing = not is_done()

    with patch.object(Leader, "publish", as_told):
        fleet.publishing = True
        fleet.start(TRAINERS[0])
        assert fleet.world.run_until(lambda: not fleet.publishing, 600)
    _stop_training(fleet)


def _restore(
    fleet: RealFleet, *, accept_loss: bool = False, midway: Any = None, **edits: Any
) -> str:
    """The version whose weights were restored, or the refusal."""
    said: list[str] = []

    async def once(cluster: Cluster) -> None:
        cluster = replace(cluster, **edits)
        try:
            manifest = await restore(cluster, **({"accept_loss": True} if accept_loss else {}))
            said.append(manifest.labels["restored_from"])
        except WeightRelayError as error:
            said.append(str(error))

    with patch("tests.simulation.roles.restore", once):
        fleet.start(OPERATOR)
        if midway:
            assert fleet.world.run_until(
                lambda: fleet.state_in(fleet.log_history[-1]).restoring, 60
            )
            midway()
        assert fleet.world.run_until(lambda: bool(said), 200), fleet.world.violation
    return said[0]


def _empty(fleet: RealFleet, store: str) -> None:
    fleet.kill(store)
    fleet.replace_disk(store, None)
    fleet.ledger.disk_harmed_s = fleet.world.now_s
    fleet.start(store)


def _give_up_after(fleet: RealFleet, version: int) -> None:
    """More has been lost than promise 1 covers."""
    returned_s = fleet.ledger.returned_s
    fleet.ledger.returned_s = {v: at_s for v, at_s in returned_s.items() if v <= version}


def _all_come_back(fleet: RealFleet) -> bool:
    def serve() -> bool:
        return all(fleet.ledger.active[worker] == fleet.ledger.head for worker in fleet.workers)

    return fleet.world.run_until(serve, 90)


def _lose_the_log_with_one_store_behind_and_one_empty(fleet: RealFleet) -> tuple[int, int]:
    """Returns the third store's head, and the true one, which only the second store has."""
    _stop_training(fleet)
    behind = fleet.ledger.head
    fleet.kill(THIRD)
    _train_until(fleet, lambda: fleet.ledger.head >= behind + 2)
    fleet.world.run(30)  # Until then, a store that has compacted still asks the third to copy that.
    head = fleet.ledger.head
    fleet.lose_log({})
    _empty(fleet, FIRST)
    fleet.start(THIRD)
    fleet.world.run(2)
    return behind, head


def _lose_the_only_holder(is_midway: bool, fleet: RealFleet) -> None:
    _, head = _lose_the_log_with_one_store_behind_and_one_empty(fleet)
    if not is_midway:
        fleet.kill(SECOND)
    said = _restore(fleet, midway=partial(fleet.kill, SECOND) if is_midway else None)
    assert f"start {SECOND} with its own disk" in said
    assert "needs every store" in _restore(fleet, accept_loss=True)
    fleet.start(SECOND)
    fleet.world.run(2)
    assert _restore(fleet) == str(head)
    assert _all_come_back(fleet)


@pytest.mark.parametrize("is_midway", [False, True])
def test_an_empty_store_is_no_witness_for_a_restore(is_midway: bool) -> None:
    play(partial(_lose_the_only_holder, is_midway))


def _lose_two_disks(fleet: RealFleet) -> None:
    behind, _ = _lose_the_log_with_one_store_behind_and_one_empty(fleet)
    _empty(fleet, SECOND)
    fleet.world.run(2)
    assert "say --accept-loss" in _restore(fleet)
    _give_up_after(fleet, behind)
    assert _restore(fleet, accept_loss=True) == str(behind)
    assert _all_come_back(fleet)
    restored = fleet.ledger.head
    _train_until(fleet, lambda: fleet.ledger.head > restored)
    assert _all_come_back(fleet)


def test_a_restore_that_accepts_the_loss_of_two_disks_reuses_no_number() -> None:
    play(_lose_two_disks)


def _lose_two_disks_and_restore_thrice(fleet: RealFleet) -> None:
    _stop_training(fleet)
    behind = fleet.ledger.head
    fleet.kill(THIRD)
    _train_until(fleet, lambda: fleet.ledger.head >= behind + 2)
    fleet.kill(SECOND)
    fleet.lose_log({})
    _empty(fleet, FIRST)
    _empty(fleet, SECOND)
    fleet.start(THIRD)
    fleet.world.run(2)
    _give_up_after(fleet, behind)
    for _ in range(2):
        with patch(
            "weightrelay.operations.restore.finish_restore", side_effect=Fenced("cut short")
        ):
            assert _restore(fleet, accept_loss=True) == "cut short"
    assert _restore(fleet, accept_loss=True) == str(behind)
    assert _all_come_back(fleet)
    restored = fleet.ledger.head
    assert _restore(fleet) == str(restored)


def test_a_restore_does_not_name_what_an_interrupted_one_left_as_its_source() -> None:
    play(_lose_two_disks_and_restore_thrice)


def _lose_two_disks_and_list_one_spare(fleet: RealFleet) -> None:
    _stop_training(fleet)
    fleet.kill(THIRD)
    _train_until(fleet, lambda: True)
    fleet.kill(SECOND)
    fleet.lose_log({})
    _empty(fleet, FIRST)
    fleet.start(THIRD)
    fleet.world.run(2)
    stores = [store for store in fleet._cluster.stores if store.name != SECOND]
    assert "too few stores remember" in _restore(fleet, stores=stores)


def test_a_lost_store_that_is_no_longer_listed_does_not_make_one_witness_enough() -> None:
    play(_lose_two_disks_and_list_one_spare)


def _drop_pieces(fleet: RealFleet, name: str, version: int, which: slice = slice(None)) -> None:
    fleet.kill(name)
    for piece in stored(fleet._folder(name), f"attempts/{version}-*/[pk]*")[which]:
        piece.unlink()
    fleet.ledger.disk_harmed_s = fleet.world.now_s
    fleet.start(name)


def _lose_the_head_while_a_worker_makes_room_for_it(fleet: RealFleet) -> None:
    _stop_training(fleet)
    before, slow, claim = fleet.ledger.head, fleet.workers[0], Buffers.claim_standby
    has_room: list[bool] = []

    async def slowly(buffers: Buffers, *args: Any) -> object:
        while fleet.world.current.name == slow and not has_room:
            await asyncio.sleep(1)
        return await claim(buffers, *args)

    with (
        patch.object(Buffers, "claim_standby", slowly),
        patch.object(Stores, "announce"),  # so that no piece comes before it is asked for
    ):
        _train_until(fleet, lambda: True)
        head = fleet.ledger.head
        for name in (*STORES, *fleet.relays, *fleet.workers[1:]):
            _drop_pieces(fleet, name, head)
        fleet.world.run(2)
        assert f"gives up every version after {before}" in _restore(fleet)
        _give_up_after(fleet, before)
        assert _restore(fleet, accept_loss=True) == str(before)
        fleet.world.run(10)
        has_room.append(True)
        assert _all_come_back(fleet)


def test_a_head_is_dropped_only_on_request_and_no_worker_then_waits_for_it() -> None:
    play(_lose_the_head_while_a_worker_makes_room_for_it)


def _give_up_a_restore_that_accepts_a_loss(fleet: RealFleet) -> None:
    async def fail(*_: object) -> None:
        raise Unavailable("interrupted")

    _stop_training(fleet)
    _train_until(fleet, lambda: True)
    head = fleet.ledger.head
    fleet.lose_log({})
    disks = {name: fleet.copy_disk(name) for name in (FIRST, SECOND)}
    for name in STORES:
        _drop_pieces(fleet, name, head)
    fleet.world.run(2)
    with patch.object(Stores, "replicate", fail):
        assert _restore(fleet, accept_loss=True) == "interrupted"
    assert "say --accept-loss" in _restore(fleet)
    for name, disk in disks.items():
        fleet.kill(name)
        fleet.replace_disk(name, disk)
        fleet.start(name)
    fleet.world.run(2)
    assert _restore(fleet) == str(head)
    assert _all_come_back(fleet)


def test_what_an_interrupted_restore_leaves_does_not_accept_a_loss_for_the_next() -> None:
    play(_give_up_a_restore_that_accepts_a_loss)


def _spread_the_head(fleet: RealFleet) -> None:
    _stop_training(fleet)
    _train_until(fleet, lambda: True, keyframe=True)
    head = fleet.ledger.head
    fleet.lose_log({})
    fleet.kill(THIRD)
    _drop_pieces(fleet, FIRST, head, slice(0, 1))
    _drop_pieces(fleet, SECOND, head, slice(1, 2))
    fleet.world.run(5)
    assert _restore(fleet) == str(head)


def test_a_head_that_two_stores_hold_only_between_them_is_restored() -> None:
    play(_spread_the_head)


def _restore_two_keyframes(fleet: RealFleet) -> None:
    _stop_training(fleet)
    _train_until(fleet, lambda: len(fleet.ledger.state.keyframes) == 2)
    state = fleet.ledger.state
    fleet.lose_log({})
    assert _restore(fleet) == str(state.version)
    assert fleet.ledger.state.keyframes == state.keyframes


def test_a_restore_keeps_the_older_chain() -> None:
    play(_restore_two_keyframes)


def _roll_back_past_a_keyframe_and_lose_the_log(fleet: RealFleet) -> None:
    """The trainer starts again whenever it is fenced off."""
    ledger = fleet.ledger
    _stop_training(fleet)
    good = ledger.state.head
    assert good
    _train_until(fleet, lambda: True, keyframe=True)
    fleet.publishing = True
    fleet.start(TRAINERS[0])
    fleet.world.run(8)
    fleet.operate(lambda cluster: roll_back(cluster, good.version, threads=1))
    fleet.world.run(40)
    fleet.lose_log({})
    _restore(fleet)
    fleet.world.run(40)
    assert ledger.state.head and ledger.state.head.hash == good.hash
    assert ledger.state.oldest_kept <= good.version and _all_come_back(fleet)
    held = ledger.head
    fleet.operate(unhold)
    assert fleet.world.run_until(lambda: ledger.head > held, 60)


def test_neither_a_restart_nor_a_restore_undoes_a_rollback() -> None:
    play(_roll_back_past_a_keyframe_and_lose_the_log)


def _lose_the_log_after_a_rollback_has_died(fleet: RealFleet) -> None:
    _stop_training(fleet)
    with patch("weightrelay.operations.rollback._Undo.upload", side_effect=SystemExit):
        fleet.operate(_roll_back_until_it_dies)
    begun = fleet.ledger.state
    fleet.lose_log({})
    _restore(fleet)
    restored = fleet.ledger.state
    assert restored.is_rolling_back and (restored.hold, restored.pinned) == (begun.hold, 1)


async def _roll_back_until_it_dies(cluster: Cluster) -> None:
    with contextlib.suppress(SystemExit):
        await roll_back(cluster, 1, threads=1)


def test_a_rollback_that_has_died_is_still_known_to_be_unfinished_after_a_restore() -> None:
    play(_lose_the_log_after_a_rollback_has_died)


def _restore_beside_an_uncommitted_keyframe(fleet: RealFleet) -> None:
    async def die(*_: object) -> None:
        fleet.publishing = False
        await asyncio.sleep(math.inf)

    _stop_training(fleet)
    state = fleet.ledger.state
    with patch.object(Session, "finish", die):
        _train_until(fleet, lambda: True, keyframe=True)
    fleet.lose_log({})
    assert _restore(fleet) == str(state.version)
    assert fleet.ledger.state.floor == state.floor


def test_a_restore_does_not_give_up_every_version_for_a_keyframe_that_was_never_committed() -> None:
    play(_restore_beside_an_uncommitted_keyframe)


def _restore_beside_a_keyframe_that_one_store_holds(fleet: RealFleet) -> None:
    write = DiskFiles.write

    def with_room_on_one(files: DiskFiles, items: dict[Item, Any], *args: Any) -> None:
        if any(map(is_compacted, items)) and fleet.world.current.name in (SECOND, THIRD):
            raise NoSpace("full")
        write(files, items, *args)

    _stop_training(fleet)
    _train_until(fleet, lambda: True, keyframe=True)
    with patch.object(DiskFiles, "write", with_room_on_one):
        _train_until(fleet, lambda: fleet.ledger.state.compacting)
        assert list(fleet._folder(FIRST).glob("attempts/*/k*"))
        head = fleet.ledger.head
        fleet.lose_log({})
        assert _restore(fleet) == str(head)


def test_a_restore_does_not_insist_on_a_keyframe_that_only_one_store_has_room_for() -> None:
    play(_restore_beside_a_keyframe_that_one_store_holds)


def _restore_beside_a_full_store(fleet: RealFleet) -> None:
    keep = Intake._keep

    async def unless_full_slowly(store: Intake, *args: Any) -> None:
        await asyncio.sleep(0 if fleet.world.current.name in fleet.full else 0.5)
        await keep(store, *args)

    _stop_training(fleet)
    head = fleet.ledger.head
    fleet.full.append(THIRD)
    fleet.lose_log({})
    with patch.object(Intake, "_keep", unless_full_slowly):
        assert _restore(fleet) == str(head)


def test_a_restore_goes_on_without_a_full_store() -> None:
    play(_restore_beside_a_full_store)


def _restore_beside_slow_stores(fleet: RealFleet) -> None:
    replicate = Replicator.replicate

    async def list_slowly(*args: Any) -> None:
        await asyncio.sleep(1000 if fleet.world.current.name == THIRD else 25)
        await take_stock(*args)

    async def replicate_slowly(*args: Any) -> object:
        await asyncio.sleep(5)
        return await replicate(*args)

    _stop_training(fleet)
    head = fleet.ledger.head
    fleet.lose_log({})
    with (
        patch("weightrelay.store.node.take_stock", list_slowly),
        patch.object(Replicator, "replicate", replicate_slowly),
    ):
        assert _restore(fleet) == str(head)


def _go_back_to_a_backup(fleet: RealFleet, lost: int, has_a_part: bool = False) -> int:
    """Returns the backup's head."""
    _stop_training(fleet)
    saved = fleet.ledger.head
    backups = {store: fleet.copy_disk(store) for store in STORES}
    _train_until(fleet, lambda: fleet.ledger.head >= saved + lost)
    head = fleet.ledger.state.head
    assert head and head.version == saved + lost
    _give_up_after(fleet, saved)
    fleet.ledger.disk_harmed_s = fleet.world.now_s
    fleet.lose_log({})
    for store in STORES:
        fleet.kill(store)
        manifest = fleet._folder(store) / f"attempts/{head.attempt}/manifest"
        data = manifest.read_bytes()
        fleet.replace_disk(store, backups[store])
        if has_a_part:
            manifest.parent.mkdir()
            manifest.write_bytes(data)
        fleet.start(store)
    fleet.world.run(2)
    return saved


def _bring_every_store_back_from_a_backup(
    fleet: RealFleet, relays_restart: bool = False, has_a_part: bool = False
) -> None:
    saved = _go_back_to_a_backup(fleet, 1 if has_a_part else 3, has_a_part)
    if relays_restart:
        for relay in fleet.relays:
            fleet.kill(relay)
            fleet.start(relay)
        fleet.world.run(2)
    with patch("weightrelay.operations.restore.begin_restore", side_effect=Missing("it went on")):
        assert "has seen version" in _restore(fleet)
    assert _restore(fleet, accept_loss=True) == str(saved)
    assert _all_come_back(fleet)


def test_a_restore_from_a_backup_reuses_no_number_that_a_relay_has_seen() -> None:
    play(_bring_every_store_back_from_a_backup)


def test_nor_one_that_a_relay_saw_before_its_restart() -> None:
    play(partial(_bring_every_store_back_from_a_backup, relays_restart=True))


def test_nor_one_of_which_the_backup_has_a_part() -> None:
    play(partial(_bring_every_store_back_from_a_backup, has_a_part=True))


def _restore_a_backup_that_only_the_workers_disks_outdate(fleet: RealFleet) -> None:
    saved = _go_back_to_a_backup(fleet, 3)
    for name in (*fleet.relays, *fleet.workers):
        fleet.kill(name)
    for relay in fleet.relays:
        fleet.replace_disk(relay, None)
    for name in (*fleet.relays, *fleet.workers):
        fleet.start(name)
    with patch("weightrelay.operations.restore.begin_restore", side_effect=Missing("it went on")):
        assert f"has seen version {saved + 3}" in _restore(fleet)
    assert _restore(fleet, accept_loss=True) == str(saved)
    assert _all_come_back(fleet)


def test_nor_one_that_a_worker_saw_before_its_restart() -> None:
    play(_restore_a_backup_that_only_the_workers_disks_outdate)


def _restore_a_backup_while_the_relays_are_down(fleet: RealFleet) -> None:
    saved = _go_back_to_a_backup(fleet, 3)
    for relay in fleet.relays:
        fleet.kill(relay)
    assert _restore(fleet) == str(saved)
    for relay in fleet.relays:
        fleet.start(relay)
    assert fleet.ledger.head > saved + 3 and _all_come_back(fleet)


def test_nor_one_that_only_a_silent_region_has_seen() -> None:
    play(_restore_a_backup_while_the_relays_are_down)


def _put_the_latest_disks_back_after_a_restore_from_a_backup(fleet: RealFleet) -> None:
    _stop_training(fleet)
    saved = fleet.ledger.head
    backups = {store: fleet.copy_disk(store) for store in STORES}
    _train_until(fleet, lambda: fleet.ledger.head >= saved + 3)
    head, latest = fleet.ledger.head, {store: fleet.copy_disk(store) for store in STORES}
    _give_up_after(fleet, saved)
    fleet.lose_log({})
    for relay in fleet.relays:
        fleet.kill(relay)

    def put_back(store: str, disk: object) -> None:
        fleet.ledger.disk_harmed_s = fleet.world.now_s
        fleet.kill(store)
        fleet.replace_disk(store, disk)
        fleet.start(store)

    for store in STORES:
        put_back(store, backups[store])
    assert _restore(fleet) == str(saved)
    _give_up_after(fleet, saved)
    for store in STORES:
        put_back(store, latest[store])
        fleet.world.run(15)
        assert list(fleet._folder(store).glob(f"attempts/{head}-*/manifest"))
        if store == FIRST:
            assert "two different logs" in _restore(fleet)
    assert _restore(fleet) == str(head)


def test_stores_keep_the_versions_of_which_a_restore_from_a_backup_knew_nothing() -> None:
    play(_put_the_latest_disks_back_after_a_restore_from_a_backup)


def test_a_restore_waits_for_two_slow_stores_and_not_for_a_hung_third() -> None:
    play(_restore_beside_slow_stores)


def _restore_as_the_stores_start(fleet: RealFleet) -> None:
    _stop_training(fleet)
    head = fleet.ledger.head
    fleet.lose_log({})
    for store in STORES:
        fleet.kill(store)
        fleet.world.after(5, fleet.processes[fleet.workers[0]], fleet.start, store)
    assert _restore(fleet) == str(head)


def test_a_restore_waits_for_stores_that_are_starting() -> None:
    play(_restore_as_the_stores_start)
