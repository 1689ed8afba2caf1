"""Stores whose disks fail, fill or are replaced, on virtual time."""

import asyncio
import contextlib
import dataclasses
import shutil
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any
from unittest.mock import AsyncMock, patch

import pytest

from tests.simulation.fleet import AMPLE_BYTES, STORES, TRAINERS
from tests.simulation.roles import RealFleet
from tests.simulation.test_scenarios import play
from tests.simulation.world import Trouble
from tests.stored import Stored
from weightrelay.codec.piece import Attempt, PieceName, encode_piece
from weightrelay.config import Cluster
from weightrelay.errors import Missing, NoSpace
from weightrelay.net.client import Client
from weightrelay.publisher.leader import Leader
from weightrelay.publisher.previous import Options
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.items import ItemServer
from weightrelay.storage.rebuild import Rebuilder
from weightrelay.storage.stores import Stores
from weightrelay.store.compactions import Compactions
from weightrelay.store.durable import DurableDisk
from weightrelay.store.node import Store
from weightrelay.store.replicator import Replicator


@contextlib.contextmanager
def _asking_for_no_keyframe() -> Iterator[None]:
    """Otherwise the trainer does so now and then."""
    publish = Leader.publish

    async def publish_a_delta(leader: Leader, weights: Any, options: Options) -> object:
        return await publish(leader, weights, dataclasses.replace(options, keyframe=False))

    with patch.object(Leader, "publish", publish_a_delta):
        yield


def _restart_the_trainer(fleet: RealFleet) -> None:
    fleet.kill(TRAINERS[0])
    fleet.world.run(1)
    fleet.start(TRAINERS[0])


def _are_all_deltas_after(fleet: RealFleet, version: int) -> bool:
    """Once publishing has gone on."""
    assert fleet.world.run_until(lambda: max(fleet.ledger.returned_s) > version + 2, 200)
    states = map(fleet.state_in, fleet.log_history)
    return all(k.compacted or k.version <= version for state in states for k in state.keyframes)


def _stop_with_an_older_chain(fleet: RealFleet) -> None:
    with _asking_for_no_keyframe():
        _restart_the_trainer(fleet)
        fleet.world.run(1)
        assert fleet.world.run_until(lambda: len(fleet.ledger.state.keyframes) == 2, 600)
    fleet.kill(TRAINERS[0])
    fleet.world.run(15)


def _copies_of_the_older_chain_after_repair(fleet: RealFleet) -> set[int]:
    _stop_with_an_older_chain(fleet)
    fleet.kill(STORES[0])
    fleet.replace_disk(STORES[0], None)
    fleet.start(STORES[0])
    fleet.world.run(15)
    return {fleet.copies(step) for step in fleet.ledger.chain(0)}


def test_an_older_chain_that_was_repaired_would_survive_a_power_cut() -> None:
    assert play(_copies_of_the_older_chain_after_repair) == {3}


def _claims_the_older_chain_before_it_has_looked(fleet: RealFleet) -> bool:
    _stop_with_an_older_chain(fleet)
    state, claims, missing = fleet.ledger.state, [], DurableDisk.missing

    async def note_its_claim(disk: DurableDisk, steps: Any) -> object:
        if fleet.world.current.name == STORES[0] and disk.whole_version:
            claims.append(disk.oldest_version)
        return await missing(disk, steps)

    fleet.kill(STORES[0])
    with patch.object(DurableDisk, "missing", note_its_claim):
        fleet.start(STORES[0])
        assert fleet.world.run_until(lambda: claims, 15)
    return claims[0] < state.keyframes[-1].version


def test_a_restarted_store_claims_no_older_version_until_it_has_found_that() -> None:
    assert not play(_claims_the_older_chain_before_it_has_looked)


def _cut_the_stores_off_while_the_base_is_fetched(fleet: RealFleet) -> bool:
    world, make, troubles = fleet.world, Rebuilder.make, fleet.network.troubles
    cut = Trouble(frozenset(TRAINERS), frozenset(STORES))

    async def cut_first(*arguments: Any) -> object:
        if world.current.name in TRAINERS and not troubles:
            troubles.append(cut)
        return await make(*arguments)

    with _asking_for_no_keyframe():
        _restart_the_trainer(fleet)
        head = fleet.ledger.head
        with patch.object(Rebuilder, "make", cut_first):
            assert world.run_until(lambda: troubles, 60)
        world.run(50)  # That is longer than `publish_timeout_s`.
        troubles.clear()
        return _are_all_deltas_after(fleet, head)


def test_silent_stores_are_not_taken_to_have_lost_the_chain() -> None:
    assert play(_cut_the_stores_off_while_the_base_is_fetched)


def _lose_an_attempt_before_its_commit(fleet: RealFleet) -> bool:
    losses = [Missing("no store holds a piece of this attempt")]
    replicate = Stores.replicate

    async def lose_it(*arguments: Any, **options: Any) -> None:
        if losses and fleet.world.current.name in TRAINERS:
            raise losses.pop()
        await replicate(*arguments, **options)

    with _asking_for_no_keyframe(), patch.object(Stores, "replicate", lose_it):
        _restart_the_trainer(fleet)
        return _are_all_deltas_after(fleet, fleet.ledger.head) and not losses


def test_no_keyframe_replaces_a_chain_that_a_store_still_holds() -> None:
    assert play(_lose_an_attempt_before_its_commit)


def _publishes_again(fleet: RealFleet) -> bool:
    head = fleet.ledger.head
    fleet.start(TRAINERS[0])
    return fleet.world.run_until(lambda: max(fleet.ledger.returned_s) > head, 300)


def _prune(fleet: RealFleet) -> None:
    """As `weightrelay prune` does. Until then, the ledger fails any release of these versions."""

    async def prune(cluster: Cluster) -> None:
        await Stores(cluster, Client(cluster, fleet._keys("trainer"))).prune(1)

    fleet.ledger.kept_versions = 1
    fleet.operate(prune)


def _lose_a_store_while_another_is_full(fleet: RealFleet, lacks: str) -> bool:
    _stop_with_an_older_chain(fleet)
    lost, _, full = STORES
    with _asking_for_no_keyframe(), patch.object(Compactions, "compact", AsyncMock()):
        fleet.kill(full)
        if lacks == "the head":
            assert _publishes_again(fleet)
            fleet.kill(TRAINERS[0])
        else:
            for path in fleet._folder(full).glob("attempts/*/k*"):
                path.unlink()
        # As with a real model, the older keyframe is to be far larger than the deltas to come.
        older = fleet.ledger.state.keyframes[0].entry.attempt
        (fleet._folder(full) / "attempts" / str(older) / "ballast").write_bytes(bytes(1 << 20))
        fleet.limits_bytes[full] = fleet.used_bytes(full)
        fleet.kill(lost)
        fleet.replace_disk(lost, None)
        fleet.ledger.disk_harmed_s = fleet.world.now_s
        fleet.start(full)
        assert not _publishes_again(fleet)
        _prune(fleet)
        return _publishes_again(fleet)


@pytest.mark.parametrize("lacks", ["the head", "the newer keyframe"])
def test_the_older_chain_can_be_pruned_on_a_full_store_that_has_fallen_behind(lacks: str) -> None:
    assert play(partial(_lose_a_store_while_another_is_full, lacks=lacks))


def _copies_once_a_store_returns_full_of_garbage(fleet: RealFleet) -> set[int]:
    world, ledger, full = fleet.world, fleet.ledger, STORES[0]
    with _asking_for_no_keyframe(), patch.object(Compactions, "compact", AsyncMock()):
        _restart_the_trainer(fleet)
        world.run(15)
        fleet.kill(full)
        failed = fleet._folder(full) / "attempts" / str(Attempt(ledger.head + 1, 0, 0))
        failed.mkdir()
        (failed / "p0").write_bytes(bytes(1 << 20))
        fleet.limits_bytes[full] = fleet.used_bytes(full)
        world.run(30)
        fleet.kill(TRAINERS[0])
        fleet.start(full)
        world.run(30)
    return {fleet.copies(step) for step in ledger.chain()}


def test_a_store_needs_no_room_to_delete_a_failed_attempt() -> None:
    assert play(_copies_once_a_store_returns_full_of_garbage) == {3}


def _copies_after_rot_on_a_full_store(fleet: RealFleet) -> set[int]:
    _stop_with_an_older_chain(fleet)
    full, older = STORES[0], fleet.ledger.chain(0)[0]
    fleet.limits_bytes[full] = fleet.used_bytes(full)
    for name in older.pieces():
        path = Stored(fleet._folder(full) / "attempts" / str(name))
        path.write_bytes(path.read_bytes()[::-1])
    fleet.world.run(90)
    return {fleet.copies(step) for step in fleet.ledger.chain(0)}


def test_a_full_store_repairs_an_older_keyframe_that_has_rotted() -> None:
    assert play(_copies_after_rot_on_a_full_store) == {3}


def _restart_the_trainer_while_a_piece_hangs(fleet: RealFleet) -> bool:
    """Only one read does, so the store stays ready."""
    get_piece, hung = ItemServer._get, list[ItemServer]()

    async def hang(store: ItemServer, *request: Any) -> None:
        if not hung:
            hung.append(store)
            await asyncio.Event().wait()
        await get_piece(store, *request)

    with patch.object(ItemServer, "_get", hang), _asking_for_no_keyframe():
        for name in (TRAINERS[0], *STORES):
            fleet.kill(name)
        fleet.world.run(1)
        head = fleet.ledger.head
        for name in (TRAINERS[0], *STORES):
            fleet.start(name)
        is_published = fleet.world.run_until(lambda: max(fleet.ledger.returned_s) > head, 60)
    return is_published and bool(hung)


def test_one_file_that_hangs_on_a_ready_store_is_read_from_another() -> None:
    assert play(_restart_the_trainer_while_a_piece_hangs)


def _status_after_rot_with_no_room_for_the_older_chain(fleet: RealFleet) -> dict[str, object]:
    _stop_with_an_older_chain(fleet)
    full, run, stores = STORES[0], Store.run, []
    attempts = fleet._folder(full) / "attempts"
    older, newer = (fleet.ledger.chain(index)[0] for index in (0, -1))

    async def note(store: Store) -> None:
        stores.append(store)
        await run(store)

    fleet.kill(full)
    for name in older.pieces():
        Stored(attempts / str(name)).unlink()
    rotten = Stored(attempts / str(newer.pieces()[0]))
    rotten.write_bytes(rotten.read_bytes()[::-1])
    fleet.limits_bytes[full] = fleet.used_bytes(full)
    with patch.object(Store, "run", note):
        fleet.start(full)
        fleet.world.run(90)
    return stores[0].status(ready=True)


def test_a_store_with_no_room_for_the_older_chain_says_when_its_rot_is_repaired() -> None:
    status = play(_status_after_rot_with_no_room_for_the_older_chain)
    assert status["version"] == status["head"] and not status["is_rotting"]


def _restart_full_and_lacking_the_head(fleet: RealFleet, store: str) -> None:
    fleet.kill(store)
    Stored(fleet._folder(store) / "attempts" / str(fleet.ledger.chain()[-1].pieces()[0])).unlink()
    fleet.limits_bytes[store] = fleet.used_bytes(store)
    fleet.start(store)


def _fewest_copies(fleet: RealFleet) -> int:
    """Of all that the log keeps."""
    return min(map(fleet.copies, [*fleet.ledger.chain(0), *fleet.ledger.chain()]))


def _copies_once_two_stores_have_left_the_older_chain(fleet: RealFleet) -> int:
    """The first is slow to delete, and has come into some room by the time that it is asked."""
    _stop_with_an_older_chain(fleet)
    (first, second, _), world, remove = STORES, fleet.world, PieceCache.remove
    older, slowed = fleet.ledger.chain(0)[0].manifest.attempt, list[str]()

    async def remove_slowly(cache: PieceCache, is_doomed: Callable[[Attempt], bool]) -> None:
        if world.current.name == first and is_doomed(older) and not slowed:
            slowed.append(first)
            await asyncio.sleep(20)
        await remove(cache, is_doomed)

    def fill_up(replicator: Replicator, *_: object) -> None:
        raise NoSpace("there is none to spare for the older chain")

    with (
        patch.object(PieceCache, "remove", remove_slowly),
        patch.object(Replicator, "_check_room_for_older", fill_up),
    ):
        _restart_full_and_lacking_the_head(fleet, first)
        assert world.run_until(lambda: slowed, 60)
        fleet.limits_bytes[first] = AMPLE_BYTES
        _restart_full_and_lacking_the_head(fleet, second)
        world.run(90)
    return _fewest_copies(fleet)


def test_two_full_stores_do_not_each_delete_on_the_word_of_the_other() -> None:
    assert play(_copies_once_two_stores_have_left_the_older_chain) == 2


def _holders_of_an_older_piece_that_has_rotted_on_one(fleet: RealFleet) -> list[str]:
    """That store has found other damage, and its scrub has not come this far."""
    _stop_with_an_older_chain(fleet)
    full, rotting, _ = STORES
    name = str(fleet.ledger.chain(0)[0].pieces()[0])
    paths = {store: Stored(fleet._folder(store) / "attempts" / name) for store in STORES}
    good = paths[full].read_bytes()

    async def scrub_slowly(*_: object, **__: object) -> None:
        await asyncio.sleep(1000)

    with patch.object(PieceCache, "scrub", scrub_slowly):
        fleet.kill(rotting)
        paths[rotting].write_bytes(good[::-1])
        (fleet._folder(rotting) / "rotting").touch()
        fleet.start(rotting)
        _restart_full_and_lacking_the_head(fleet, full)
        fleet.world.run(90)
    return [it for it, path in paths.items() if path.exists() and path.read_bytes() == good]


def test_no_copy_is_deleted_on_the_word_of_a_store_that_is_known_to_rot() -> None:
    assert len(play(_holders_of_an_older_piece_that_has_rotted_on_one)) == 2


def _copies_once_a_second_store_is_full(fleet: RealFleet) -> int:
    _stop_with_an_older_chain(fleet)
    for store in STORES[:2]:
        _restart_full_and_lacking_the_head(fleet, store)
        fleet.world.run(30)
        fleet.limits_bytes[store] = fleet.used_bytes(store) + 100
    assert len(fleet.ledger.state.keyframes) == 2 and _fewest_copies(fleet) == 2
    _prune(fleet)
    fleet.world.run(30)
    return _fewest_copies(fleet)


def test_the_older_chain_is_released_only_on_request_once_a_second_store_is_full() -> None:
    assert play(_copies_once_a_second_store_is_full) == 3


def _copies_once_every_store_has_lost_the_newest_keyframe(fleet: RealFleet) -> int:
    _stop_with_an_older_chain(fleet)
    for store in STORES:
        for name in fleet.ledger.chain()[0].pieces():
            Stored(fleet._folder(store) / "attempts" / str(name)).unlink()
    fleet.ledger.disk_harmed_s = fleet.world.now_s
    fleet.world.run(40)
    return _fewest_copies(fleet)


def test_a_keyframe_that_every_store_has_lost_is_made_again_from_the_older_chain() -> None:
    assert play(_copies_once_every_store_has_lost_the_newest_keyframe) == 3


def _rot_the_newest_keyframe_everywhere(fleet: RealFleet) -> None:
    _rot_everywhere(fleet, fleet.ledger.chain()[0].pieces()[0])


def _rot_everywhere(fleet: RealFleet, name: PieceName) -> None:
    for store in STORES:
        path = Stored(fleet._folder(store) / "attempts" / str(name))
        path.write_bytes(path.read_bytes()[::-1])
    fleet.ledger.disk_harmed_s = fleet.world.now_s


def _copies_after_rot_on_both_stores_that_are_up(fleet: RealFleet) -> int:
    _stop_with_an_older_chain(fleet)
    fleet.kill(STORES[0])
    _rot_the_newest_keyframe_everywhere(fleet)
    fleet.world.run(60)
    return _fewest_copies(fleet)


def test_a_rotten_keyframe_is_made_again_though_a_store_is_down() -> None:
    assert play(_copies_after_rot_on_both_stores_that_are_up) >= 2


def _copies_after_a_deletion_on_both_stores_that_are_up(fleet: RealFleet) -> int:
    _stop_with_an_older_chain(fleet)
    fleet.kill(STORES[0])
    for store in STORES[1:]:
        Stored(
            fleet._folder(store) / "attempts" / str(fleet.ledger.chain()[0].pieces()[0])
        ).unlink()
    fleet.ledger.disk_harmed_s = fleet.world.now_s
    fleet.world.run(60)
    return _fewest_copies(fleet)


def test_a_deleted_piece_of_a_keyframe_is_made_again_though_a_store_is_down() -> None:
    assert play(_copies_after_a_deletion_on_both_stores_that_are_up) >= 2


def _publishes_after_both_stores_that_are_up_lose_the_keyframe(fleet: RealFleet) -> bool:
    _stop_with_an_older_chain(fleet)
    head = fleet.ledger.head
    fleet.kill(STORES[0])
    for store in STORES[1:]:
        for name in fleet.ledger.chain()[0].pieces():
            Stored(fleet._folder(store) / "attempts" / str(name)).unlink()
    fleet.ledger.disk_harmed_s = fleet.world.now_s
    with _asking_for_no_keyframe():
        return _publishes_again(fleet) and _are_all_deltas_after(fleet, head)


def test_publishing_goes_on_with_a_store_down_and_the_keyframe_deleted_on_the_others() -> None:
    assert play(_publishes_after_both_stores_that_are_up_lose_the_keyframe)


def _keeps_the_chain_if_the_trainer_finds_the_rot_first(fleet: RealFleet, is_lost: bool) -> bool:
    _stop_with_an_older_chain(fleet)
    head = fleet.ledger.head
    with _asking_for_no_keyframe(), patch.object(Replicator, "repair", AsyncMock()):
        _rot_the_newest_keyframe_everywhere(fleet)
        if is_lost:
            _rot_everywhere(fleet, fleet.ledger.chain(0)[0].pieces()[0])
        fleet.start(TRAINERS[0])
        assert fleet.world.run_until(lambda: fleet.ledger.head > head, 60)
    return fleet.ledger.state.floor <= head


def test_no_keyframe_replaces_a_chain_that_the_stores_have_yet_to_make_again() -> None:
    assert play(partial(_keeps_the_chain_if_the_trainer_finds_the_rot_first, is_lost=False))


def test_a_keyframe_replaces_a_chain_that_the_older_one_does_not_give_either() -> None:
    assert not play(partial(_keeps_the_chain_if_the_trainer_finds_the_rot_first, is_lost=True))


def _keeps_what_a_crash_left_of_an_unrecorded_keyframe(fleet: RealFleet) -> bool:
    """Pieces are made side by side, so the first may be the one that it lacks."""
    _stop_with_an_older_chain(fleet)
    store, unnamed = STORES[0], fleet.ledger.chain(0)[1].manifest.attempt
    left = fleet._folder(store) / "attempts" / str(PieceName(unnamed, 1, compacted=True))
    fleet.kill(store)
    left.write_bytes(encode_piece(PieceName(unnamed, 1, compacted=True), 1, [bytes(500)]))
    fleet.start(store)
    fleet.world.run(10)
    return left.exists()


def test_a_keyframe_that_can_never_be_recorded_goes_though_it_lacks_its_first_piece() -> None:
    assert not play(_keeps_what_a_crash_left_of_an_unrecorded_keyframe)


def _copies_after_a_full_store_is_emptied_while_it_runs(fleet: RealFleet) -> int:
    _stop_with_an_older_chain(fleet)
    store = STORES[0]
    fleet.kill(store)
    fleet.limits_bytes[store] = fleet.used_bytes(store) * 5 // 4
    fleet.start(store)
    fleet.world.run(5)
    shutil.rmtree(fleet._folder(store) / "attempts")
    fleet.world.run(40)
    return _fewest_copies(fleet)


def test_a_store_does_not_stay_full_of_files_that_somebody_has_deleted() -> None:
    assert play(_copies_after_a_full_store_is_emptied_while_it_runs) == 3


def _publishes_after_deletions_that_no_repair_lacks_room_for(fleet: RealFleet) -> bool:
    _stop_with_an_older_chain(fleet)
    floor = fleet.ledger.state.floor
    for store in STORES:
        fleet.kill(store)
        (ballast := fleet._folder(store) / "attempts" / "ballast").write_bytes(bytes(1 << 20))
        fleet.limits_bytes[store] = 1 << 20  # With the ballast, no garbage frees enough.
        fleet.start(store)
        fleet.world.run(10)
        ballast.unlink()
    refused = set(fleet.ledger._refused)
    with _asking_for_no_keyframe(), patch.object(Compactions, "compact", AsyncMock()):
        assert _publishes_again(fleet) and fleet.ledger._refused == refused
    return fleet.ledger.state.floor == floor


def test_no_version_is_refused_or_released_over_files_that_somebody_has_deleted() -> None:
    assert play(_publishes_after_deletions_that_no_repair_lacks_room_for)
