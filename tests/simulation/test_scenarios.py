"""Schedules that once showed a bug, written out so that they don't depend on a seed's luck."""

import asyncio
import contextlib
import dataclasses
import multiprocessing
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, TypeVar
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from tests.simulation.fleet import MEMBERS, OPERATOR, STORES, TRAINERS, Shape
from tests.simulation.roles import RealFleet
from tests.simulation.runs import ignore_abandoned_coroutines
from tests.simulation.schedule import Schedule
from tests.simulation.wire import Reply, Request, Socket
from tests.simulation.world import Trouble, World
from weightrelay.codec.piece import Attempt
from weightrelay.errors import Missing
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.log.slow_members import SlowMembers
from weightrelay.protocol.announcements import Series, Stalled
from weightrelay.protocol.timing import TIMING
from weightrelay.publisher.leader import Leader
from weightrelay.publisher.previous import Options
from weightrelay.storage.stores import Stores, ask_head

T = TypeVar("T")

_SHAPE = Shape(regions=1, workers=2, lease_s=15, second_lease_s=15, keyframe_every=20, step_s=0)
_RETURNS = 24


def play(scenario: Callable[[RealFleet], T]) -> T:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        violation, outcome = pool.apply(_play, [scenario])
    assert violation is None
    return outcome  # type: ignore[no-any-return]


def _play(scenario: Callable[[RealFleet], Any]) -> tuple[str | None, Any]:
    with RealFleet.running(World(seed=1), _SHAPE) as fleet:
        Schedule(fleet).settle()
        fleet.world.run_until(lambda: len(fleet.ledger.returned_s) > 2, 60)
        outcome = scenario(fleet)
        return fleet.world.violation, outcome


def _refusals_under_long_rollouts(fleet: RealFleet) -> dict[str, str]:
    fleet.refusals.clear()
    fleet.world.run(200)
    return fleet.refusals


def test_long_rollouts_and_a_fast_trainer_do_not_make_a_healthy_worker_refuse() -> None:
    assert play(_refusals_under_long_rollouts) == {}


def _refusals_once_all_but_the_trainer_have_a_longer_lease(fleet: RealFleet) -> dict[str, str]:
    settings = replace(fleet._cluster.settings, cutoff_s=16 * _SHAPE.lease_s)
    fleet._cluster, fleet.publishing = replace(fleet._cluster, settings=settings), False
    for name in (*fleet.relays, *fleet.workers):
        fleet.kill(name)
        fleet.start(name)
    fleet.world.run(30)
    fleet.refusals.clear()
    fleet.world.run(90)
    return fleet.refusals


def test_reads_are_paced_by_the_lease_that_they_are_judged_by() -> None:
    assert play(_refusals_once_all_but_the_trainer_have_a_longer_lease) == {}


def _copies_after_repair(fleet: RealFleet) -> set[int]:
    fleet.publishing = False
    fleet.world.run(15)
    fleet.kill(STORES[0])
    fleet.replace_disk(STORES[0], None)
    fleet.start(STORES[0])
    fleet.world.run(15)
    return {fleet.copies(step) for step in fleet.ledger.chain()}


def test_what_a_store_has_repaired_would_survive_a_power_cut() -> None:
    assert play(_copies_after_repair) == {3}


def _writes_to_a_log_that_went_back(fleet: RealFleet) -> int:
    history, quorum_read = fleet.log_history, Stores.quorum_read
    rolled_back_at: list[int] = []

    async def roll_back_afterwards(stores: Stores, timeout_s: float) -> object:
        state = await quorum_read(stores, timeout_s)
        if not rolled_back_at:
            fleet.lose_log(history[-2])
            rolled_back_at.append(len(history))
        return state

    fleet.kill(TRAINERS[0])
    fleet.start(TRAINERS[0])
    with patch.object(Stores, "quorum_read", roll_back_afterwards):
        fleet.world.run(60)
    return len(history) - rolled_back_at[0]


def test_a_publisher_takes_no_fence_in_a_log_that_went_back_after_the_stores_read_it() -> None:
    assert play(_writes_to_a_log_that_went_back) == 0


def _lose_the_log_while_the_base_is_fetched(fleet: RealFleet) -> bool:
    recall = Leader._recall

    async def lose_it_first(*arguments: Any) -> None:
        fleet.lose_log(fleet.log_history[0])
        await recall(*arguments)

    fleet.kill(TRAINERS[0])
    fleet.start(TRAINERS[0])
    with patch.object(Leader, "_recall", lose_it_first):
        fleet.world.run(30)
    return fleet.ledger.log_is_lost


def test_a_publisher_that_loses_the_log_while_fetching_its_base_raises_a_declared_error() -> None:
    assert play(_lose_the_log_while_the_base_is_fetched)


def _wake_a_fenced_publisher_in_a_log_that_went_back(fleet: RealFleet, survivors: int = 0) -> int:
    """Only a store and a worker that slept through the takeover are there to see its commit."""
    world, nodes = fleet.world, fleet.processes
    sleepers = [TRAINERS[0], STORES[0], *fleet.relays, *fleet.workers]
    world.run(2)  # The next version is on the stores by now, and waits for its turn.
    backup, head = fleet.log_history[-1], fleet.ledger.head
    for name in sleepers:
        nodes[name].freezes += 1
    fleet.start(TRAINERS[1])
    world.run_until(lambda: head + 1 in fleet.ledger.returned_s, 60)
    for name in (TRAINERS[1], *STORES[1:]):
        fleet.kill(name)
    fleet.lose_log(backup, survivors)
    for name in sleepers:
        world.thaw(nodes[name])
    world.run(60)
    return fleet.ledger.counts["forks"]


@pytest.mark.parametrize("survivors", [0, 1, 3])
def test_a_store_that_lagged_does_not_vouch_for_a_log_that_went_back(survivors: int) -> None:
    """However many of etcd's members ran on."""
    assert play(partial(_wake_a_fenced_publisher_in_a_log_that_went_back, survivors=survivors)) > 0


def _admitting_after_two_stores_lagged(
    fleet: RealFleet, frozen: tuple[str, ...], has_rollouts: bool
) -> int:
    world, nodes = fleet.world, fleet.processes
    if not has_rollouts:  # Nothing can then hold the worker back, so it must admit at once.
        vars(fleet).update(_roll_out=lambda *_: asyncio.sleep(0))
        world.run(6 * _SHAPE.lease_s)
    for name in (STORES[2], MEMBERS[0]):
        fleet.kill(name)
    for name in frozen:
        nodes[name].freezes += 1
    world.run(_SHAPE.lease_s / 2)
    for name in frozen:
        world.thaw(nodes[name])
    world.run(2 * _SHAPE.lease_s)
    world.current = nodes[name := fleet.workers[0]]
    worker = fleet._workers[name]
    is_held_back = worker._buffers.standby_pins and fleet.ledger.head - worker._version > 2
    assert fleet.would_admit(name) or (has_rollouts and is_held_back)

    async def admit_on_a_new_read() -> int:
        """While long rollouts keep a worker 3 behind, it admits others only after such a read."""
        await worker._watcher.refresh(arrived_at_s := world.clock_s(), _SHAPE.lease_s / 3)
        assert (read := worker._watcher.read) and read.asked_at_s > arrived_at_s
        return worker._version if worker.admission.check(arrived_at_s) is None else 0

    admitting = fleet._wire.loops[name].create_task(admit_on_a_new_read())
    assert world.run_until(admitting.done, _SHAPE.lease_s)
    return int(admitting.result())


@pytest.mark.parametrize("has_rollouts", [True, False])
@pytest.mark.parametrize("frozen", [STORES[:1], MEMBERS[1:]])
def test_the_last_two_stores_vouch_after_a_break(
    frozen: tuple[str, ...], has_rollouts: bool
) -> None:
    scenario = partial(_admitting_after_two_stores_lagged, frozen=frozen, has_rollouts=has_rollouts)
    assert play(scenario) > 0


def _have_the_relays_ask_as_a_publisher_does(fleet: RealFleet) -> int:
    """A store answers that question on its own."""
    with patch("weightrelay.relay.head_watcher.ask_head", partial(ask_head, remember=True)):
        return _wake_a_fenced_publisher_in_a_log_that_went_back(fleet)


def test_a_lying_relay_cannot_get_a_head_that_no_store_vouches_for() -> None:
    assert play(_have_the_relays_ask_as_a_publisher_does) > 0


def _versions_lost_by_a_worker_whose_store_blinked(fleet: RealFleet) -> int:
    """The log goes back within one publish interval of a commit, and the worker loses its disk as
    well."""
    world, ledger = fleet.world, fleet.ledger
    with patch.object(fleet, "_roll_out", lambda *_: asyncio.sleep(0)):  # A pin delays a swap.
        world.run_until(lambda: len(ledger.returned_s) > 7, 60)
        world.run(4)
    backup, head = fleet.log_history[-1], ledger.head
    fleet.network.troubles.append(Trouble(frozenset(STORES[:1]), frozenset(MEMBERS)))
    assert world.run_until(lambda: max(ledger.active.values()) > head, 4)
    served, worker = max((version, name) for name, version in ledger.active.items())
    for name in (TRAINERS[0], *STORES[1:], *fleet.relays, worker):
        fleet.kill(name)
    fleet.lose_log(backup)
    fleet.network.troubles.clear()
    for name in (*fleet.relays, worker):
        fleet.replace_disk(name, None)
        fleet.start(name)
    world.run(30)
    world.current = fleet.processes[worker]
    return served - (fleet.would_admit(worker) or served)


def test_a_store_that_missed_one_commit_of_a_lost_log_costs_no_version() -> None:
    assert play(_versions_lost_by_a_worker_whose_store_blinked) == 0


def _restore_beside_a_rival_of_the_head(fleet: RealFleet) -> int:
    """A publisher that had slept takes a fence in the old log, and uploads under a used number."""
    world, ledger, quorum_read = fleet.world, fleet.ledger, Stores.quorum_read
    backup, head, stale = fleet.log_history[-1], ledger.head, ledger.state

    async def slept_through_a_commit(stores: Stores, timeout_s: float) -> object:
        is_rival = world.current.name == TRAINERS[1]
        return stale if is_rival else await quorum_read(stores, timeout_s)

    async def upload_a_keyframe(leader: Leader, weights: Any, options: Options) -> object:
        return await publish(leader, weights, dataclasses.replace(options, keyframe=True))

    publish, fleet.publishing = Leader.publish, False  # after the call that is under way
    world.run_until(lambda: head + 1 in ledger.returned_s, 60)
    fleet.kill(TRAINERS[0])
    fleet.lose_log(backup)
    with (
        patch.object(Stores, "quorum_read", slept_through_a_commit),
        patch.object(Leader, "publish", upload_a_keyframe),
    ):
        fleet.publishing = True
        fleet.start(TRAINERS[1])
        world.run(1)
    fleet.kill(TRAINERS[1])
    fleet.start(OPERATOR)
    world.run(60)
    return ledger.counts["restores"]


def test_a_restore_prefers_the_published_version_to_a_rival_for_its_number() -> None:
    assert play(_restore_beside_a_rival_of_the_head) == 1


def _publishes_returned_with_the_stores_down(fleet: RealFleet) -> int:
    fleet.world.run(2)  # The next version is on the stores by now, and waits for its turn.
    head = fleet.ledger.head
    for store in STORES[1:]:
        fleet.kill(store)
    fleet.world.run(60)
    assert fleet.ledger.head == head + 1
    return max(fleet.ledger.returned_s) - head


def test_publish_does_not_return_until_two_stores_have_seen_the_commit() -> None:
    assert play(_publishes_returned_with_the_stores_down) == 0


def _crossed_twice_as_relays_return(fleet: RealFleet) -> list[str]:
    """Each comes back in the moments around a commit, after which the next pending version flows at
    once."""
    world, ledger, twice = fleet.world, fleet.ledger, []
    for turn in range(_RETURNS):
        relay = fleet.relays[turn % 2]
        fleet.kill(relay)
        world.run(6)
        head = ledger.head
        while ledger.head == head and not world.violation:
            world.run(0.01)
        world.run(_SHAPE.lease_s / 3 + 0.6 * turn / _RETURNS)
        before = set(fleet.crossings)
        fleet.start(relay)
        world.run(3)
        twice += [
            key[1] for key, count in fleet.crossings.items() if count > 1 and key not in before
        ]
    return twice


def test_a_relay_that_comes_back_crosses_for_nothing_that_its_sibling_does() -> None:
    assert play(_crossed_twice_as_relays_return) == []


def _repair_beside_a_relay_that_holds_the_chunk(fleet: RealFleet, liar: str) -> list[str]:
    """No peer has it. The liar says that it is ready, and the other relay fails once. Returns who
    was asked."""
    world, servers, asked = fleet.world, dict(fleet._wire.servers), list[str]()

    async def handle(request: Request) -> Reply:
        if request.path.startswith("/chunks"):
            if request.receiver in fleet.workers:
                return Reply(404)
            asked.append(request.receiver)
            if request.receiver == liar:
                await asyncio.Event().wait()
            if asked.count(request.receiver) == 1:
                return Reply(503)
        return await servers[request.receiver](request)

    fleet.publishing = False
    world.run(30)
    fleet._wire.servers |= dict.fromkeys([*fleet.relays, *fleet.workers], handle)
    buffers = fleet._workers[fleet.workers[0]]._buffers
    for buffer in filter(None, (buffers.active, buffers._standby)):
        buffer.data[0] ^= 1
        fleet._rotten.add(buffer)
    world.require(world.run_until(lambda: asked, 30), "no chunk was asked for")
    world.require(world.run_until(lambda: not buffers.damaged, 5), "6: the worker is not repaired")
    return asked


def test_a_relay_that_failed_once_is_asked_again_while_the_other_holds_a_chunk() -> None:
    """Whichever of them is asked first."""
    one, other = relays = "relay-0", "relay-1"
    scenarios = (partial(_repair_beside_a_relay_that_holds_the_chunk, liar=it) for it in relays)
    first, second = map(play, scenarios)
    assert first[0] == second[0]
    assert (first.count(other) >= 2, second.count(one) >= 2) == (True, True)


def _ask_for_a_deleted_manifest(fleet: RealFleet) -> bool:
    """As a build does if the log moves on between two of its steps."""
    world, ledger, worker = fleet.world, fleet.ledger, fleet.workers[0]
    first = ledger.state.keyframes[0].entry.attempt
    world.run_until(lambda: ledger.state.floor > first.version and ledger.head > 12, 300)
    fleet.publishing, ended = False, []
    world.run(30)

    async def ask() -> None:
        with contextlib.suppress(Missing):
            await fleet._workers[worker]._swarm.manifest(first)
        ended.append(True)

    world.after(0, fleet.processes[worker], fleet._spawn, ask())
    return world.run_until(lambda: ended, 30)


def test_a_worker_does_not_begin_to_wait_for_what_has_been_deleted() -> None:
    assert play(_ask_for_a_deleted_manifest)


def _wait_s_before_asking_for_help(fleet: RealFleet) -> float:
    """It begins to await an item that nobody announces while it is 1 behind, and falls 2 behind."""
    world, ledger, worker = fleet.world, fleet.ledger, fleet.workers[0]
    with patch.object(fleet, "_roll_out", lambda *_: asyncio.sleep(0)):  # A pin delays a swap.
        world.run(2 * fleet.shape.lease_s)
        assert world.run_until(lambda: ledger.active[worker] == ledger.head, 60)
        fleet.starved.append(worker)
        while ledger.head == ledger.active[worker]:  # It may have all of the next version already.
            head = ledger.head
            assert world.run_until(lambda head=head: ledger.head > head, 60)  # type: ignore[misc]
            world.run(fleet.shape.lease_s / 3 - 2)
    assert ledger.head == ledger.active[worker] + 1
    unannounced, began_s, asked_s = Attempt(ledger.head, 0, 0), world.now_s, []

    def note(end: Socket, message: object) -> Iterable[object]:
        if isinstance(message, Stalled) and message.series == Series(unannounced):
            asked_s.append(world.now_s)
        return [message]

    with patch.object(fleet, "_tamper", note):
        wait = fleet._workers[worker]._swarm.manifest(unannounced)
        world.after(0, fleet.processes[worker], fleet._spawn, wait)
        world.run_until(lambda: asked_s, 30)
    return asked_s[0] - began_s


def test_a_worker_that_falls_2_behind_while_it_waits_asks_for_help_before_it_stalls() -> None:
    assert 1 < play(_wait_s_before_asking_for_help) < TIMING.stall_s - 1


def _replace_the_trainer_under_a_long_rollout(fleet: RealFleet) -> int:
    """The pin keeps the pieces of the first trainer's attempt waiting until the second's have come
    too. Returns how many attempts then had pieces waiting."""
    world, ledger, name = fleet.world, fleet.ledger, fleet.workers[0]
    buffers, swarm = fleet._workers[name]._buffers, fleet._workers[name]._swarm
    offer, publish = fleet._publish, Leader.publish

    async def offer_the_same_tensors(leader: Leader, _: object) -> None:
        await offer(leader, {it: np.frombuffer(fleet.rng.randbytes(2048), "u2") for it in "abcd"})

    async def upload_a_delta(leader: Leader, weights: Any, options: Options) -> object:
        return await publish(leader, weights, dataclasses.replace(options, keyframe=False))

    with (
        patch.object(fleet, "_publish", offer_the_same_tensors),
        patch.object(fleet, "_roll_out", lambda *_: asyncio.sleep(0)),
        patch.object(Leader, "publish", upload_a_delta),
        # The worker doesn't know of the new fence, as it doesn't until its next read.
        patch("weightrelay.worker.swarm.pending.may_commit", lambda *_: True),
    ):
        world.run(2 * _SHAPE.lease_s)
        assert world.run_until(lambda: buffers.version == ledger.head, 30)
        pin = buffers.pin()
        assert world.run_until(lambda: buffers.version > pin.version, 30)
        world.run(2)
        fleet.kill(TRAINERS[0])
        fleet.start(TRAINERS[1])
        world.run(4)
        assert buffers.manifest
        attempts = {names[0].attempt for names in swarm.pending._arrived(buffers.manifest.attempt)}
        world.after(0, fleet.processes[name], pin.release)
        world.require(world.run_until(lambda: buffers.version > pin.version + 1, 30), "6: no swap")
    return len(attempts)


def test_a_failed_attempt_and_its_retry_never_write_one_chunk_at_once() -> None:
    assert play(_replace_the_trainer_under_a_long_rollout) == 2


def _rot_just_before_the_swap(fleet: RealFleet, in_header: bool) -> list[bool]:
    """The last write is over, and the commit is known. Returns whether each header was whole."""
    world, name, headers = fleet.world, fleet.workers[0], list[bool]()
    buffers, save = fleet._workers[name]._buffers, HighWaterMark.save

    async def rot_meanwhile(mark: HighWaterMark, *arguments: Any) -> None:
        await save(mark, *arguments)
        if world.current.name == name and (standby := buffers._standby):
            headers.append(buffers.active is not None and buffers.active.header_is_intact())
            (standby._file if in_header else standby.data)[20] ^= 1
            fleet._rotten.add(standby)  # A rollout may still be reading it. A swap is checked anew.

    with patch.object(HighWaterMark, "save", rot_meanwhile):
        version = buffers.version
        world.require(world.run_until(lambda: buffers.version > version + 2, 60), "6: no swap")
    return headers


@pytest.mark.parametrize("in_header", [False, True])
def test_what_rots_between_its_building_and_the_swap_is_never_activated(in_header: bool) -> None:
    assert set(play(partial(_rot_just_before_the_swap, in_header=in_header))) == {True}


def _stores_that_look_for_a_slow_leader_once_etcd_is_silent(fleet: RealFleet) -> set[str]:
    looked = set[str]()

    async def note(_: SlowMembers) -> None:
        looked.add(fleet.world.current.name)

    with patch.object(SlowMembers, "replace_slow_leader", note):
        fleet.network.troubles.append(Trouble(frozenset(STORES), frozenset(MEMBERS)))
        fleet.world.run(5)
    return looked


def test_every_running_store_watches_the_leader_of_etcd() -> None:
    """tests/cluster/test_slow_etcd.py shows what it then does."""
    assert play(_stores_that_look_for_a_slow_leader_once_etcd_is_silent) == set(STORES)
