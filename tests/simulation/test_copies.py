"""Ways in which a relay once came to send a keyframe's pieces that peers had, or nobody wanted."""

import asyncio
import multiprocessing
from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from unittest.mock import AsyncMock, patch

import pytest

from tests.simulation.crowd import Crowd
from tests.simulation.fleet import TRAINERS, Shape
from tests.simulation.runs import ignore_abandoned_coroutines
from tests.simulation.schedule import Schedule
from tests.simulation.wire import Socket
from tests.simulation.world import World
from weightrelay.errors import WrongBase
from weightrelay.protocol.announcements import Block, Request, Series, Stalled
from weightrelay.protocol.catchup import Route
from weightrelay.protocol.log import Keyframe
from weightrelay.protocol.manifest import Manifest
from weightrelay.storage.chain import Supply, find_route
from weightrelay.worker.buffers import Buffers

Scenario = Callable[[Crowd], None]

_SHAPE = Shape(regions=1, workers=19, lease_s=15, second_lease_s=15, keyframe_every=5, step_s=0)


def keyframe_pieces_from_relays(scenario: Scenario) -> int:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        violation, count = pool.apply(_play, [scenario, 1])
    assert violation is None
    return count


def _play(scenario: Scenario, seed: int) -> tuple[str | None, int]:
    with Crowd.running(World(seed), _SHAPE) as fleet:
        Schedule(fleet).settle()
        scenario(fleet)
        return fleet.world.violation, sum(fleet.keyframe_pieces[relay] for relay in fleet.relays)


def _stop_trainer(
    fleet: Crowd, past_compaction: int, when: Callable[[], bool] = lambda: True
) -> None:
    """At that many versions after a compacted keyframe. Pieces are counted from then."""

    def is_there() -> bool:
        newest = fleet.ledger.state.keyframes[-1]
        return newest.compacted and fleet.ledger.head == newest.version + past_compaction and when()

    fleet.world.require(fleet.world.run_until(is_there, 300), "no keyframe was compacted")
    fleet.processes[TRAINERS[0]].freezes += 1
    fleet.keyframe_pieces.clear()


def _join(fleet: Crowd, new_workers: list[str]) -> None:
    for new_worker in new_workers:
        fleet.kill(new_worker)
        fleet.start(new_worker)
        fleet.ledger.active[new_worker] = 0
    joined = fleet.world.run_until(lambda: all(map(fleet.ledger.active.get, new_workers)), 90)
    fleet.world.require(joined, "6: a worker can't join")


def _ask_for_a_keyframe_and_leave(fleet: Crowd) -> None:
    """The worker that is asked has a silent peer, and finds that out at the next delta."""
    fleet.has_rollouts = False
    _stop_trainer(fleet, past_compaction=2)
    fleet.world.run(15)
    asked, asker = fleet.workers[:2]
    silent = next(name for name in fleet.peers_of(asked) if name != asker)
    fleet.peer_lies[silent] = "withholds"
    series = Series(fleet.ledger.state.keyframes[-1].entry.attempt, compacted=True)

    async def ask() -> None:
        async with fleet._wire.connect(f"{asked}:1", "/subscribe/worker", 3) as end:
            end.say([Request(series, 1), Request(series, 5), Stalled(series, b"\xfe")])
            await asyncio.sleep(3)

    fleet.world.after(0, fleet.processes[asker], fleet._spawn, ask())
    fleet.world.run(30)
    fleet.world.thaw(fleet.processes[TRAINERS[0]])
    fleet.world.run(8)
    # The trainer now and then publishes a keyframe of its own, which relays must send.
    for keyframe in fleet.ledger.state.keyframes:
        if not keyframe.compacted and keyframe.version > series.version:
            for relay in fleet.relays:
                fleet.keyframe_pieces[relay] -= fleet.sent[relay, keyframe.entry.attempt]


def test_a_piece_that_nobody_awaits_any_more_is_not_asked_for_anew() -> None:
    assert keyframe_pieces_from_relays(_ask_for_a_keyframe_and_leave) == 0


def _head(fleet: Crowd) -> Manifest:
    assert fleet.ledger.state.head
    return fleet.ledger._manifests[fleet.ledger.state.head.attempt][0]


def _keeps_its_layout(fleet: Crowd) -> bool:
    head = _head(fleet)
    base = fleet.ledger._manifests[head.base.attempt][0] if head.base else None
    return base is not None and base.layout == head.layout


def _join_at_a_compaction(fleet: Crowd, new_workers: int = 3) -> None:
    """Long rollouts keep many peers from that version for some seconds yet. Until one has it, their
    snapshots of its base must do, which they can't if it has another layout."""
    _stop_trainer(fleet, past_compaction=0, when=lambda: _keeps_its_layout(fleet))
    _join(fleet, fleet.workers[:new_workers])


@pytest.mark.parametrize("new_workers", [3, 13])  # So many have to feed each other.
def test_new_workers_take_a_version_that_has_just_been_compacted_from_their_peers(
    new_workers: int,
) -> None:
    assert keyframe_pieces_from_relays(partial(_join_at_a_compaction, new_workers=new_workers)) == 0


def _join_at_a_compaction_of_a_new_layout(fleet: Crowd) -> None:
    """No snapshot of its base will do, so the first few may turn to a relay, and so may workers
    that are behind. Each of the two relays may send one copy, and those must feed the rest."""
    _stop_trainer(fleet, past_compaction=0, when=lambda: not _keeps_its_layout(fleet))
    _join(fleet, fleet.workers[:13])
    copies = sum(fleet.keyframe_pieces[relay] for relay in fleet.relays) / len(_head(fleet).spans)
    fleet.world.require(copies <= 2, f"the relays sent {copies} copies")


def test_many_new_workers_feed_each_other_a_version_of_a_new_layout() -> None:
    keyframe_pieces_from_relays(_join_at_a_compaction_of_a_new_layout)


def _join_at_a_compaction_among_liars(fleet: Crowd) -> None:
    _stop_trainer(fleet, past_compaction=0)
    fleet.world.run(15)
    fleet.peer_lies = dict.fromkeys(fleet.workers, "withholds")
    _join(fleet, fleet.workers[:1])


def test_a_new_worker_whose_peers_all_withhold_that_version_takes_it_from_a_relay() -> None:
    assert keyframe_pieces_from_relays(_join_at_a_compaction_among_liars) > 0


def _join_as_peers_leave(fleet: Crowd, how: str) -> None:
    """About half of them. The relays still list those that froze when the new worker first asks."""
    _stop_trainer(fleet, past_compaction=2)
    fleet.world.run(15)
    new_worker, *others = fleet.workers
    relays = {name: worker._watcher._relays.addresses[0] for name, worker in fleet._workers.items()}
    for name in others:
        if relays[name] == relays[new_worker] and how == "die":
            fleet.kill(name)
        elif relays[name] == relays[new_worker]:
            fleet.processes[name].freezes += 1
    _join(fleet, [new_worker])


@pytest.mark.parametrize("how", ["die", "freeze"])
def test_a_new_worker_that_loses_half_of_its_peers_finds_the_others(how: str) -> None:
    assert keyframe_pieces_from_relays(partial(_join_as_peers_leave, how=how)) == 0


def _has_new_bits(fleet: Crowd, manifest: Manifest) -> bool:
    """One that only drops tensors, or brings old ones back, is all in the workers' buffers."""
    new = {row.tobytes() for row in manifest.hashes}
    while manifest.base:
        manifest = fleet.ledger.manifest(manifest.base.attempt)
        new -= {row.tobytes() for row in manifest.hashes}
    return bool(new)


def _find_the_chain_broken(
    fleet: Crowd, pin_s: float = _SHAPE.lease_s * 2 / 3, needy: int = 10
) -> None:
    """As after a restore, workers that seem to be one delta away need the keyframe after all."""

    async def from_a_keyframe(supply: Supply, start: Keyframe | Manifest, to: Manifest) -> Route:
        if isinstance(start, Manifest):
            raise WrongBase("it does not descend from that")
        return await find_route(supply, start, to)

    def enough_need_it() -> bool:
        """A version may change nothing, and then no worker needs any of its pieces."""
        head = fleet.ledger.state.head
        if not (head and _has_new_bits(fleet, fleet.ledger.manifest(head.attempt))):
            return False
        held = (worker._buffers.manifest for worker in fleet._workers.values())
        return sum(bool(it and head and it.entry.hash != head.hash) for it in held) >= needy

    _stop_trainer(fleet, past_compaction=0, when=enough_need_it)
    with patch("weightrelay.worker.building.builder.find_route", from_a_keyframe):
        fleet.world.run(pin_s + 3)  # A pin may take all but the 3 s.
    fleet.world.require(min(fleet.ledger.active.values()) == fleet.ledger.head, "a worker is late")
    fleet.world.require(fleet.keyframe_pieces.total() >= needy, "too few needed the keyframe")


def test_a_peer_that_needs_the_keyframe_itself_does_not_wait_to_have_built_it() -> None:
    """Some have built it from the delta, so its pieces may come from them or from a relay."""
    keyframe_pieces_from_relays(_find_the_chain_broken)


def _find_the_chain_broken_everywhere(fleet: Crowd) -> None:
    """Every standby buffer is pinned until the version has been compacted."""
    fleet.has_rollouts, pin_s, drain = False, 4.0, Buffers.drain_standby

    async def drain_slowly(buffers: Buffers) -> None:
        await asyncio.sleep(pin_s)
        await drain(buffers)

    never_idle = AsyncMock(return_value=None)
    with patch.multiple(Buffers, claim_idle_standby=never_idle, drain_standby=drain_slowly):
        fleet.world.run(30)  # until the real pins have ended
        _find_the_chain_broken(fleet, pin_s, needy=len(fleet.workers))


def test_workers_that_all_need_the_keyframe_do_not_wait_for_each_other() -> None:
    assert keyframe_pieces_from_relays(_find_the_chain_broken_everywhere) > 0


def _join_among_peers_that_refuse_every_other_piece(fleet: Crowd, after_s: float) -> None:
    """Each delivery restores a peer's credit, and each refusal comes only after a wait."""
    new_worker, tamper, asked = fleet.workers[0], fleet._tamper, Counter[str]()

    def refuse_by_turns(end: Socket, message: object) -> Iterable[object]:
        is_for_new_worker = end.name in fleet.workers and end.other.name == new_worker
        if is_for_new_worker and isinstance(message, Block) and message.series.compacted:
            asked[end.name] += 1
            if asked[end.name] % 2:
                fleet.world.after(after_s, end.process, fleet._forger.refuse, end, message)
                return []
        return tamper(end, message)

    fleet.world.run(15)
    with patch.object(fleet, "_tamper", refuse_by_turns):
        _join(fleet, [new_worker])
    fleet.world.require(asked, "no peer was asked for a snapshot")


@pytest.mark.parametrize("after_s", [0.9, 14])  # just before it is overdue, or disconnected
def test_a_new_worker_is_in_time_though_its_peers_refuse_every_other_piece(after_s: float) -> None:
    scenario = partial(_join_among_peers_that_refuse_every_other_piece, after_s=after_s)
    keyframe_pieces_from_relays(scenario)
