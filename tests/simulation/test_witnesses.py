"""Which stores count as having seen a commit, when the log goes back over it."""

import errno
from typing import Any
from unittest.mock import patch

from tests.simulation.fleet import OPERATOR, STORES, TRAINERS
from tests.simulation.roles import RealFleet
from tests.simulation.test_scenarios import play
from weightrelay.storage.high_water_mark import HighWaterMark


def _wipe(fleet: RealFleet, store: str) -> None:
    fleet.kill(store)
    fleet.replace_disk(store, None)
    fleet.ledger.disk_harmed_s = fleet.world.now_s


def _publishes_within(fleet: RealFleet, seconds: float) -> bool:
    before = len(fleet.ledger.returned_s)
    return fleet.world.run_until(lambda: len(fleet.ledger.returned_s) > before, seconds)


def _lose_a_commit_that_no_store_has_read(fleet: RealFleet) -> tuple[int, int]:
    world, ledger, stores = fleet.world, fleet.ledger, [fleet.processes[it] for it in STORES]
    world.run(2)  # The next version is on the stores by now, and waits for its turn.
    backup, head, fleet.publishing = fleet.log_history[-1], ledger.head, False
    for store in stores:
        store.freezes += 1
    assert world.run_until(lambda: ledger.head > head, 10)
    world.run(0.1)  # The publisher hears of it.
    fleet.lose_log(backup, survivors=0)
    for store in stores:
        world.thaw(store)
    world.run(60)
    return max(ledger.returned_s) - head, ledger.counts["uncertain publishes"]


def test_publish_does_not_return_a_version_whose_commit_was_lost() -> None:
    assert play(_lose_a_commit_that_no_store_has_read) == (0, 1)


def _publish_while_marks_cannot_be_written(fleet: RealFleet) -> tuple[bool, bool]:
    write = HighWaterMark._write

    def fail_on_two(*arguments: Any) -> None:
        if fleet.world.current.name in STORES[1:]:
            raise OSError(errno.EIO, "Input/output error")
        write(*arguments)

    fleet.world.run(2)
    with patch.object(HighWaterMark, "_write", fail_on_two):
        meanwhile = _publishes_within(fleet, 60)
    return meanwhile, _publishes_within(fleet, 60)


def test_a_store_that_cannot_save_a_commit_does_not_confirm_it() -> None:
    assert play(_publish_while_marks_cannot_be_written) == (False, True)


def _return_empty_beside_a_store_that_lagged(fleet: RealFleet) -> list[int]:
    """The log has lost a commit too, as it does if an empty member elects one that lagged."""
    world, ledger, (emptied, rebooting, lagging) = fleet.world, fleet.ledger, STORES
    world.run(2)
    backup = fleet.log_history[-1]
    fleet.kill(lagging)
    assert _publishes_within(fleet, 30)
    published = ledger.head
    for name in (TRAINERS[0], rebooting, *fleet.relays):
        fleet.kill(name)
    _wipe(fleet, emptied)
    fleet.lose_log(backup, survivors=0)
    writes = len(fleet.log_history)
    for name in (emptied, lagging, TRAINERS[0]):
        fleet.start(name)
    world.run(30)
    fleet.kill(emptied)  # It must not take what it has read meanwhile for its own mark.
    fleet.start(emptied)
    world.run(30)
    fleet.start(rebooting)
    world.run(30)
    writes = len(fleet.log_history) - writes
    fleet.start(OPERATOR)
    assert _publishes_within(fleet, 120)
    return [writes, ledger.counts["restores"], ledger.head > published]


def test_an_empty_store_is_no_witness_until_it_has_heard_from_all_the_others() -> None:
    assert play(_return_empty_beside_a_store_that_lagged) == [0, 1, True]


def _replace_two_stores(fleet: RealFleet) -> list[bool]:
    fleet.world.run(2)
    fleet.kill(TRAINERS[0])
    for store in STORES[:2]:
        _wipe(fleet, store)
    fleet.start(STORES[0])
    fleet.start(TRAINERS[0])
    with_one = _publishes_within(fleet, 60)
    fleet.start(STORES[1])
    with_both = _publishes_within(fleet, 60)
    fleet.world.run(2)
    fleet.kill(STORES[2])
    return [with_one, with_both, _publishes_within(fleet, 60)]


def test_two_empty_stores_do_not_wait_for_each_other() -> None:
    assert play(_replace_two_stores) == [False, True, True]
