"""Which stores count as having seen a commit, when the log goes back over it."""

import asyncio
import errno
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any
from unittest.mock import patch

from msgspec.structs import replace

from tests.simulation.fleet import MEMBERS, OPERATOR, STORES, TRAINERS
from tests.simulation.roles import RealFleet
from tests.simulation.test_scenarios import play
from tests.simulation.wire import Reply, Request
from tests.simulation.world import Trouble
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.protocol.log import LogState
from weightrelay.storage.stores import Stores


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


@contextmanager
def _two_stores_failing_to_save(fleet: RealFleet) -> Iterator[None]:
    """They still answer the first store, which can therefore sign reads and confirm nothing."""
    write = HighWaterMark._write

    def fail_on_two(*arguments: Any) -> None:
        if fleet.world.current.name in STORES[1:]:
            raise OSError(errno.EIO, "Input/output error")
        write(*arguments)

    with patch.object(HighWaterMark, "_write", fail_on_two):
        yield


def _publish_while_marks_cannot_be_written(fleet: RealFleet) -> tuple[bool, bool]:
    fleet.world.run(2)
    with _two_stores_failing_to_save(fleet):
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


def _return_on_an_old_disk_beside_a_store_that_lagged(fleet: RealFleet) -> list[int | None]:
    """The two agree on the log that went back. The third knows better, but only briefly is up."""
    world, (old, holder, lagging) = fleet.world, STORES
    world.run(2)
    backup, copy = fleet.log_history[-1], fleet.copy_disk(old)
    fleet.kill(lagging)
    assert _publishes_within(fleet, 30)
    for name in (TRAINERS[0], old, *fleet.relays, *fleet.workers):
        fleet.kill(name)
    fleet.replace_disk(old, copy)
    fleet.lose_log(backup, survivors=0)
    fleet.start(old)
    world.run(1)
    fleet.kill(holder)
    for name in fleet.workers:
        fleet.replace_disk(name, None)
    for name in (lagging, *fleet.relays, *fleet.workers):
        fleet.start(name)
    world.run(30)
    return _admitted(fleet)


def test_a_store_on_an_old_disk_takes_in_the_marks_that_are_in_reach() -> None:
    assert play(_return_on_an_old_disk_beside_a_store_that_lagged) == [None, None]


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


def _end_the_pins(fleet: RealFleet) -> None:
    """So that nothing delays a swap. It returns while the next version waits for its turn."""
    fleet._roll_out = lambda *_: asyncio.sleep(0)  # type: ignore[method-assign]
    for _ in range(5):
        assert _publishes_within(fleet, 30)
    fleet.world.run(2)


def _admitted(fleet: RealFleet) -> list[int | None]:
    versions = []
    for worker in fleet.workers:
        fleet.world.current = fleet.processes[worker]
        versions.append(fleet.would_admit(worker))
    return versions


def _commit_what_one_store_alone_can_save(fleet: RealFleet) -> list[list[int | None]]:
    """How far behind the head each worker admits: at first, and once the others can save it."""
    _end_the_pins(fleet)
    world, ledger = fleet.world, fleet.ledger
    head, fleet.publishing = ledger.head + 1, False

    def behind() -> list[int | None]:
        world.run(30)
        return [version and head - version for version in _admitted(fleet)]

    with _two_stores_failing_to_save(fleet):
        assert world.run_until(lambda: ledger.head == head, 10)
        for name in (TRAINERS[0], *fleet.relays, fleet.workers[1]):
            fleet.kill(name)
        for name in (*fleet.relays, fleet.workers[1]):
            fleet.start(name)
        at_first = behind()
    return [at_first, behind()]


def test_workers_serve_on_and_activate_nothing_that_only_one_store_has_saved() -> None:
    """The worker that has restarted can't know that it had not served it, so it waits."""
    assert play(_commit_what_one_store_alone_can_save) == [[1, None], [0, 0]]


def _part_the_relays_store_from_the_others(fleet: RealFleet) -> float:
    _end_the_pins(fleet)
    world, ledger, troubles = fleet.world, fleet.ledger, fleet.network.troubles
    alone, others = frozenset(STORES[:1]), frozenset(STORES[1:])
    troubles.append(Trouble(frozenset(fleet.relays), others))
    world.run(10)  # Both relays now ask the one store first.
    troubles[:] = [Trouble(alone, others), Trouble(others | {TRAINERS[0]}, alone)]
    assert _publishes_within(fleet, 30)
    head, began_s = ledger.head, world.now_s
    world.run_until(lambda: min(ledger.active.values()) >= head, 60)
    return world.now_s - began_s


def test_a_store_that_cannot_have_the_head_confirmed_holds_up_no_worker() -> None:
    assert play(_part_the_relays_store_from_the_others) < 15


def _publish_while_one_member_alone_has_applied_it(fleet: RealFleet) -> tuple[bool, bool]:
    """It could come back on an old disk, and elect a member that lagged against the third."""
    fleet.world.run(2)
    servers = dict(fleet._wire.servers)

    async def lag(request: Request) -> Reply:
        return Reply(503)

    fleet._wire.servers |= dict.fromkeys(MEMBERS[1:], lag)
    meanwhile = _publishes_within(fleet, 60)
    fleet._wire.servers[MEMBERS[1]] = servers[MEMBERS[1]]
    return meanwhile, _publishes_within(fleet, 60)


def test_a_commit_is_confirmed_only_once_most_members_have_applied_it() -> None:
    assert play(_publish_while_one_member_alone_has_applied_it) == (False, True)


def _resume_etcd_from_a_snapshot(fleet: RealFleet) -> tuple[float, list[int | None]]:
    """The members lose a commit within seconds, and no connection to them breaks. The relays are
    down meanwhile, so that nobody who runs on has heard of it."""
    _end_the_pins(fleet)
    world, last = fleet.world, fleet.processes[STORES[0]]
    backup, began_s = fleet.log_history[-1], world.now_s
    last.freezes += 1
    for relay in fleet.relays:
        fleet.kill(relay)
    assert _publishes_within(fleet, 30)
    for name in (TRAINERS[0], *STORES[1:]):
        fleet.kill(name)
    fleet.lose_log(backup, survivors=len(MEMBERS))
    world.thaw(last)
    for relay in fleet.relays:
        fleet.start(relay)
    age_s = world.now_s - began_s
    world.run(30)
    assert fleet.seen_by(STORES[0]) == fleet.state_in(backup)
    return age_s, _admitted(fleet)


def test_a_member_that_was_resumed_from_a_recent_snapshot_is_noticed() -> None:
    age_s, admitted = play(_resume_etcd_from_a_snapshot)
    assert age_s < 10
    assert admitted == [None, None]


def _lose_two_stores_and_regain_one(fleet: RealFleet) -> tuple[list[bool], list[bool], str]:
    world = fleet.world
    for store in STORES[1:]:
        fleet.kill(store)
    world.run(fleet._cluster.settings.lease_s)
    at_the_lease = _admitted(fleet)
    fleet.refusals.clear()
    world.run(10)
    reasons = str(fleet.refusals)
    fleet.start(STORES[1])
    world.run(10)
    return list(map(bool, at_the_lease)), list(map(bool, _admitted(fleet))), reasons


def test_workers_refuse_while_two_stores_are_down_and_say_why() -> None:
    alone, with_two, reasons = play(_lose_two_stores_and_regain_one)
    assert (alone, with_two) == ([False, False], [True, True])
    assert "a lone store signs no read of the head" in reasons


def _wake_a_worker_beside_an_unconfirmed_head(fleet: RealFleet) -> list[int | None]:
    world, ledger, sleeper = fleet.world, fleet.ledger, fleet.processes[fleet.workers[1]]
    sleeper.freezes += 1
    _end_the_pins(fleet)
    head, fleet.publishing = ledger.head + 1, False
    with _two_stores_failing_to_save(fleet):
        assert world.run_until(lambda: ledger.head == head, 10)
        world.run(10)
        world.thaw(sleeper)
        world.run(60)
    return [version and head - version for version in _admitted(fleet)]


def test_a_worker_catches_up_to_the_last_confirmed_head() -> None:
    assert play(_wake_a_worker_beside_an_unconfirmed_head) == [1, 1]


def _publishes_on_after_a_false_confirmation(fleet: RealFleet) -> bool:
    confirm, lies = Stores.confirm, [1 << 31]

    async def exaggerate(*arguments: Any, **options: Any) -> list[LogState]:
        states = await confirm(*arguments, **options)
        if lies and fleet.world.current.name in TRAINERS:
            states[0] = replace(states[0], revision=lies.pop())
        return states

    with patch.object(Stores, "confirm", exaggerate):
        head = fleet.ledger.head
        return fleet.world.run_until(lambda: max(fleet.ledger.returned_s) > head + 3, 90)


def test_the_unsigned_state_in_a_confirmation_does_not_stop_the_publisher() -> None:
    assert play(_publishes_on_after_a_false_confirmation)


def _refusals_while_etcd_has_no_leader(fleet: RealFleet) -> dict[str, str]:
    """For three rounds of an election, each as long as etcd's defaults allow."""
    members = [fleet.processes[name] for name in MEMBERS[1:]]
    fleet.refusals.clear()
    for _ in range(2):
        for member in members:
            member.freezes += 1
        fleet.world.run(3 * 2.0)
        for member in members:
            fleet.world.thaw(member)
        fleet.world.run(16)
    return fleet.refusals


def test_two_split_votes_in_a_row_cost_no_rollout() -> None:
    assert play(_refusals_while_etcd_has_no_leader) == {}
