"""Stores that have missed much of the log, or have seen another branch of it."""

import asyncio
import math
from functools import partial
from unittest.mock import patch

from tests.simulation.fleet import STORES, TRAINERS
from tests.simulation.roles import RealFleet
from tests.simulation.test_restore import (
    FIRST,
    SECOND,
    THIRD,
    _empty,
    _give_up_after,
    _restore,
    _stop_training,
    _train_until,
)
from tests.simulation.test_scenarios import play
from weightrelay.operations.branches import release
from weightrelay.protocol.ancestry import RECENT_LINKS
from weightrelay.storage.stores import Stores


def _follows(fleet: RealFleet, store: str) -> bool:
    return fleet.world.run_until(lambda: fleet.seen_by(store).version == fleet.ledger.head, 30)


def _return_after_the_log_and_the_other_disks_were_replaced(fleet: RealFleet) -> None:
    """The third store's disk is moved away, so the links that it needs were copied twice."""
    _stop_training(fleet)
    behind, disk = fleet.ledger.head, fleet.copy_disk(THIRD)
    _train_until(fleet, lambda: fleet.ledger.head > behind + RECENT_LINKS)
    fleet.lose_log({})
    _restore(fleet)
    for store in FIRST, SECOND:
        _empty(fleet, store)
        fleet.world.run(30)
    fleet.kill(THIRD)
    fleet.replace_disk(THIRD, disk)
    fleet.start(THIRD)
    assert _follows(fleet, THIRD) and not fleet.ledger.state.set_aside


def test_the_links_outlive_etcd_and_every_disk_that_first_had_them() -> None:
    play(_return_after_the_log_and_the_other_disks_were_replaced)


def _restore_without_the_only_store_that_saw_a_commit(fleet: RealFleet) -> None:
    async def never(*_: object, **__: object) -> None:
        await asyncio.sleep(math.inf)

    _stop_training(fleet)
    head, others = fleet.ledger.head, [fleet.processes[it] for it in (FIRST, SECOND)]

    def freeze_the_others() -> None:
        for process in others:
            process.freezes += 1

    with patch.object(Stores, "confirm", never), fleet.before_each_commit(freeze_the_others):
        fleet.publishing = True
        fleet.start(TRAINERS[0])
        assert fleet.world.run_until(lambda: fleet.seen_by(THIRD).version > head, 60)
    for name in (TRAINERS[0], *STORES):
        fleet.kill(name)
    fleet.lose_log({})
    for store in FIRST, SECOND:
        assert fleet.seen_by(store).version == head
        fleet.start(store)
    assert _restore(fleet) == str(head + 1)
    fleet.start(THIRD)
    assert _follows(fleet, THIRD) and not fleet.ledger.state.set_aside


def test_a_silent_store_follows_a_restore_that_built_on_the_commit_that_it_alone_saw() -> None:
    play(_restore_without_the_only_store_that_saw_a_commit)


def _restore_the_branch_of_a_backup(fleet: RealFleet) -> None:
    def put_back(store: str, disk: object) -> None:
        fleet.ledger.disk_harmed_s = fleet.world.now_s
        fleet.kill(store)
        fleet.replace_disk(store, disk)
        fleet.start(store)

    def holds_the_branch() -> bool:
        needed = (fleet._folder(FIRST) / f"attempts/{it.manifest.attempt}" for it in steps)
        return all(it.exists() for it in needed)

    _stop_training(fleet)
    saved, backups = fleet.ledger.head, {store: fleet.copy_disk(store) for store in STORES}
    _train_until(fleet, lambda: fleet.ledger.head >= saved + 2)
    head, steps, real = fleet.ledger.head, fleet.ledger.chain(), fleet.copy_disk(FIRST)
    _give_up_after(fleet, saved)
    fleet.lose_log({})
    for store in STORES:
        put_back(store, backups[store])
    assert _restore(fleet, accept_loss=True) == str(saved)
    put_back(FIRST, real)
    assert "two different logs" in _restore(fleet)
    _restore(fleet, accept_loss=True)
    branches = fleet.ledger.state.set_aside
    assert (branches[0].first, branches[-1].last) == (saved + 1, head) and _follows(fleet, FIRST)
    _train_until(fleet, lambda: fleet.ledger.state.oldest_kept > head, keyframe=True)
    fleet.lose_log({})
    _restore(fleet)
    fleet.world.run(30)
    assert holds_the_branch()
    for branch in branches:
        fleet.operate(partial(release, name=branch.name))
    assert fleet.world.run_until(lambda: not holds_the_branch(), 30)


def test_a_branch_that_a_restore_gives_up_stays_until_it_is_released() -> None:
    play(_restore_the_branch_of_a_backup)
