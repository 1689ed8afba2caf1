"""The 30 s, and once over the link, at the brief's ratio of link to model.

The link loses nothing and charges only for items, but shares its rate as unevenly as TCP can.
"""

import asyncio
import contextlib
import multiprocessing
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from typing import Any, NamedTuple, TypeVar
from unittest.mock import patch

import ml_dtypes
import msgspec
import numpy as np
import pytest

from tests.simulation.crowd import Crowd
from tests.simulation.fleet import STORES, Shape
from tests.simulation.runs import ignore_abandoned_coroutines
from tests.simulation.schedule import Schedule
from tests.simulation.wire import Socket
from tests.simulation.world import Trouble, World
from weightrelay.config import Cluster
from weightrelay.net.client import Client
from weightrelay.protocol.announcements import Announcement, Block, Note, Refusal, pack
from weightrelay.protocol.timing import TIMING
from weightrelay.publisher.leader import Leader
from weightrelay.publisher.previous import Options
from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.tensors import Arrays
from weightrelay.worker.building.builder import Builder

T = TypeVar("T")

_SHAPE = Shape(regions=1, workers=3, lease_s=15, second_lease_s=15, keyframe_every=50, step_s=0)
_TENSORS, _ELEMENTS = 32, 16_384
_FULL_WEIGHTS_S = 112
_STEP_S = 0.02
_LOST_S = 3  # of the link, which promise B13 allows a fault
_USUAL = 0.005  # of the weights, which codes to about 1.5% of their size


@dataclass
class Transfer:
    end: Socket
    left_bytes: float


class Outcome(NamedTuple):
    worst_lag_s: float
    beyond_ideal_s: float  # at worst, beside a link that carries each version once and in order
    wasted_s: float  # of the link, on what had crossed already
    copies: float


class Linked(Crowd):
    """Its trainer publishes only when it is told to."""

    tensors = "".join(chr(0x100 + number) for number in range(_TENSORS))  # a letter each

    def __init__(self, *arguments: Any) -> None:
        self.orders = [0.0]
        self.is_keyframe_due = False
        self.bytes_per_s = 1e9
        self.weight_of: Callable[[Socket], float] = lambda _: 1.0
        self.most_shares: dict[str, float] = {}  # of the link, that slow stores can fill
        self.lie: Callable[[Socket, object], Iterable[object]] = lambda _, message: [message]
        self.transfers: list[Transfer] = []
        self.link_bytes = 0.0
        self.published: dict[int, tuple[float, int]] = {}  # when, and its size
        self.served_s: dict[int, float] = {}
        super().__init__(*arguments)

    def publish(self, changed: float) -> None:
        self.orders.append(changed)
        while self.orders:
            assert self.world.violation is None
            self.world.run(_STEP_S)

    def outcome(self) -> Outcome:
        """Of all that has been published since the last one."""
        assert self.world.run_until(lambda: self.ledger.head in self.served_s, 120)
        self.world.run(3 * TIMING.stall_s)
        free_s, lags_s, beyond_s = 0.0, [], []
        for version, (at_s, size_bytes) in self.published.items():
            free_s = max(free_s, at_s) + size_bytes / self.bytes_per_s
            lags_s.append(self.served_s[version] - at_s)
            beyond_s.append(self.served_s[version] - free_s)
        needed_bytes = sum(size for _, size in self.published.values())
        wasted_bytes, copies = self.link_bytes - needed_bytes, self.link_bytes / needed_bytes
        self.published, self.link_bytes = {}, 0.0
        return Outcome(max(lags_s), max(beyond_s), wasted_bytes / self.bytes_per_s, copies)

    def cut(self, some: Iterable[str], others: Iterable[str]) -> None:
        self.network.troubles += [Trouble([*some], [*others]), Trouble([*others], [*some])]

    def step(self) -> None:
        self.transfers = [it for it in self.transfers if it.left_bytes > 0]
        moving = [it for it in self.transfers if self._is_open(it.end)]
        weights = [self.weight_of(it.end) for it in moving]
        for transfer, weight in zip(moving, weights, strict=True):
            share = min(weight / sum(weights), self.most_shares.get(transfer.end.name, 1))
            size_bytes = self.bytes_per_s * _STEP_S * share
            self.link_bytes += min(size_bytes, transfer.left_bytes)
            transfer.left_bytes -= size_bytes
            transfer.end.other._arrived_bytes += 1
        served = min(self.ledger.active.get(worker, 0) for worker in self.workers)
        for version in range(len(self.served_s) + 1, served + 1):
            self.served_s[version] = self.world.now_s
        self.world.after(_STEP_S, self.world.outside, self.step)

    def _is_open(self, end: Socket) -> bool:
        is_closed = end.is_closed or end.other.is_closed
        return not (is_closed or self.network.is_cut(end.name, end.other.name))

    def _tamper(self, end: Socket, message: object) -> Iterable[object]:
        return self.lie(end, message)

    async def _train(self, cluster: Cluster, client: Client) -> Any:
        draws = np.random.default_rng(1)
        leader = Leader(cluster, client, threads=1, group=Group(cluster, client))
        await leader.open()
        shape = _TENSORS, _ELEMENTS
        bits = draws.normal(0, 0.02, shape).astype(ml_dtypes.bfloat16).view(np.uint16)
        while True:
            while not self.orders:
                await asyncio.sleep(_STEP_S)
            bits = bits ^ (draws.random(shape) < self.orders[0]) * draws.integers(
                1, 256, shape, np.uint16
            )
            arrays = dict(zip(self.tensors, bits.view(ml_dtypes.bfloat16), strict=True))
            draw = self.ledger.offered({name: array.tobytes() for name, array in arrays.items()})
            options = Options({"draw": draw}, keyframe=self.is_keyframe_due)
            version, self.is_keyframe_due = await leader.publish(Arrays(arrays), options), False
            self.ledger.returned(draw, version.number, version.hash)
            self.published[version.number] = self.world.now_s, version.size_bytes
            self.orders.pop(0)


@contextlib.contextmanager
def _started(shape: Shape = _SHAPE, range_tensors: int = 2, seed: int = 1) -> Iterator[Linked]:
    send = Socket.send

    async def send_at_the_link_s_pace(end: Socket, batch: Any) -> None:
        if end.name in STORES and end.other.name in fleet.relays:
            size_bytes = sum(len(it.data) for it in batch if isinstance(it, Block))
            # As much as one step carries may wait in the kernel, so the link never runs dry.
            transfer = next((it for it in fleet.transfers if it.end is end), None)
            if transfer is None:
                fleet.transfers.append(transfer := Transfer(end, 0))
            transfer.left_bytes = max(0, transfer.left_bytes) + size_bytes
            while size_bytes and transfer.left_bytes > 2 * fleet.bytes_per_s * _STEP_S:
                await asyncio.sleep(_STEP_S / 2)
            if size_bytes:  # What `step` has counted of it is no longer pending.
                end.other._whole_bytes = end.other._arrived_bytes
        await send(end, batch)

    with (
        Linked.running(world := World(seed), shape) as fleet,
        patch.object(Socket, "send", send_at_the_link_s_pace),
        patch("weightrelay.codec.placement._LEAST_RANGE_BYTES", 2 * range_tensors * _ELEMENTS),
        patch("weightrelay.codec.placement.MAX_SPAN_CHUNKS", range_tensors),
    ):
        fleet.has_rollouts = False
        fleet.step()
        Schedule(fleet).settle()
        fleet.bytes_per_s = 2 * _TENSORS * _ELEMENTS / _FULL_WEIGHTS_S
        fleet.publish(_USUAL)
        fleet.outcome()
        yield fleet
        assert world.violation is None


def _play(scenario: Callable[..., None], *arguments: object) -> Outcome:
    with _started() as fleet:
        scenario(fleet, *arguments)
        return fleet.outcome()


def outcome_of(scenario: Callable[..., None], *arguments: object) -> Outcome:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        outcome = pool.apply(_play, (scenario, *arguments))
    print(outcome)
    return outcome


_DENSE, _OUTLASTS_A_STEP = 0.275, 0.117  # They need about 25 s and 13 s of the link.


def _dense_deltas_in_a_row(fleet: Linked, starved_weight: float) -> None:
    starved = STORES[0], fleet.relays[0]
    fleet.weight_of = lambda end: starved_weight if (end.name, end.other.name) == starved else 1
    for _ in range(4):
        fleet.publish(_OUTLASTS_A_STEP)
        fleet.world.run(9)


@pytest.mark.parametrize("starved_weight", [1, 0.2, 0.02])
def test_dense_deltas_in_a_row_are_in_time_however_the_link_is_shared(
    starved_weight: float,
) -> None:
    outcome = outcome_of(_dense_deltas_in_a_row, starved_weight)
    assert 20 < outcome.worst_lag_s < 30
    assert outcome.wasted_s < 2  # of 50, and headers take 5% more


def _lag_s_before_a_long_transfer(before: Callable[[Linked], None]) -> float:
    """Of a delta that needs little of the link. The version after it needs 40 s or more."""
    with _started() as fleet:
        before(fleet)
        version = fleet.ledger.head
        fleet.publish(0.5)
        assert fleet.world.run_until(lambda: version in fleet.served_s, 120)
        return fleet.served_s[version] - fleet.published[version][0]


def _rollout_holds_the_standby(fleet: Linked) -> None:
    fleet._workers[fleet.workers[0]]._buffers.pin()
    fleet.publish(_USUAL)
    fleet.publish(_USUAL)


def _build_before_it_is_slow(fleet: Linked) -> None:
    with patch.object(Builder, "_save_mark", lambda _: asyncio.sleep(13)):
        fleet.publish(_USUAL)
        fleet.world.run(4)
    fleet.publish(_USUAL)


def _keyframe_is_next(fleet: Linked) -> None:
    fleet.publish(_OUTLASTS_A_STEP)
    fleet.is_keyframe_due = True


@pytest.mark.parametrize(
    "before",
    [
        _rollout_holds_the_standby,
        _build_before_it_is_slow,
        _keyframe_is_next,
    ],
)
def test_a_version_does_not_wait_for_a_long_one_after_it(before: Callable[[Linked], None]) -> None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        assert pool.apply(_lag_s_before_a_long_transfer, (before,)) < 20


def _keyframe_follows_a_delta_that_never_comes(fleet: Linked) -> None:
    lost = fleet.ledger.head + 1

    def refuse(_: Socket, it: object) -> list[object]:
        is_lost = isinstance(it, Block) and it.series.version == lost
        return [Refusal(it.series, it.position) if is_lost and isinstance(it, Block) else it]

    fleet.lie, fleet.bytes_per_s = refuse, 100 * fleet.bytes_per_s
    fleet.publish(_USUAL)
    fleet.is_keyframe_due = True
    fleet.publish(_USUAL)


def test_a_keyframe_does_not_wait_long_for_a_lost_delta_before_it() -> None:
    assert outcome_of(_keyframe_follows_a_delta_that_never_comes).worst_lag_s < 20


def _relays_are_parted(fleet: Linked) -> None:
    fleet.cut(fleet.relays[:1], fleet.relays[1:])
    fleet.world.run(8)


def _relay_is_cut_from_the_stores(fleet: Linked) -> None:
    fleet.cut(fleet.relays[:1], STORES)
    fleet.world.run(8)


def _relays_have_different_files(fleet: Linked) -> None:
    """One lists them in the other order."""
    cluster, relay = fleet._cluster, fleet.relays[0]
    fleet._clusters[relay] = msgspec.structs.replace(cluster, relays=cluster.relays[::-1])
    fleet.kill(relay)
    fleet.start(relay)
    fleet.world.run(8)


def _relays_are_swamped(fleet: Linked) -> None:
    """What they send each other waits behind what they send their workers."""

    def queue(end: Socket, message: object) -> Iterable[object]:
        if isinstance(message, Block) and {end.name, end.other.name} == set(fleet.relays):
            fleet.world.after(10, end.process, fleet._forger.deliver, end, message)
            return []
        return [message]

    fleet.lie = queue


def _relays_are_swamped_and_a_worker_is_slow(fleet: Linked) -> None:
    """What that worker has yet to take is no sign that a relay's NIC is slow."""
    _relays_are_swamped(fleet)
    between_relays = fleet.lie

    def queue(end: Socket, message: object) -> Iterable[object]:
        is_for_it = end.name in fleet.relays and end.other.name == fleet.workers[0]
        if isinstance(message, Block) and is_for_it:
            fleet.world.after(4, end.process, fleet._forger.deliver, end, message)
            return []
        return between_relays(end, message)

    fleet.lie = queue


def _usual_and_dense_deltas(fleet: Linked, fault: Callable[[Linked], None]) -> None:
    fault(fleet)
    for changed in (_USUAL, _USUAL, _DENSE):
        fleet.publish(changed)
        fleet.world.run(8)


@pytest.mark.parametrize(
    "fault",
    [
        _relays_are_parted,
        _relay_is_cut_from_the_stores,
        _relays_have_different_files,
        _relays_are_swamped,
        _relays_are_swamped_and_a_worker_is_slow,
    ],
)
def test_a_region_whose_relays_work_badly_together_loses_no_time_and_no_bytes(
    fault: Callable[[Linked], None],
) -> None:
    outcome = outcome_of(_usual_and_dense_deltas, fault)
    assert outcome.beyond_ideal_s < 3
    assert outcome.copies < 1.05  # A relay that gets no manifest from the other fetches its own.


def _cold_start_s_between_parted_relays() -> float:
    with _started(replace(_SHAPE, keyframe_every=6)) as fleet:
        _relays_are_parted(fleet)
        for _ in range(12):
            fleet.publish(_USUAL)
        fleet.outcome()
        for worker in fleet.workers:
            fleet.kill(worker)
        for worker in fleet.workers:
            fleet.start(worker)
        fleet.ledger.active.clear()
        began_s, active = fleet.world.now_s, fleet.ledger.active
        assert fleet.world.run_until(lambda: all(map(active.get, fleet.workers)), 300)
        return fleet.world.now_s - began_s


def test_a_region_whose_relays_are_parted_still_has_a_keyframe_for_new_workers() -> None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        assert pool.apply(_cold_start_s_between_parted_relays) < 30  # The link would need 75 s.


def _relay_freezes(fleet: Linked, after_s: float) -> None:
    fleet.publish(_DENSE)
    fleet.world.run(after_s)
    fleet.processes[fleet.relays[0]].freezes += 1


@pytest.mark.parametrize("after_s", [1, 12])
def test_a_relay_that_freezes_in_mid_transfer_wastes_little_of_the_link(after_s: float) -> None:
    assert outcome_of(_relay_freezes, after_s).beyond_ideal_s < 2.5


def _store_is_slow(fleet: Linked, share: float, is_alone: bool, changed: float) -> None:
    fleet.most_shares[STORES[0]] = share
    fleet.weight_of = lambda end: share if end.name == STORES[0] else 1 - share
    if is_alone:
        fleet.kill(fleet.relays[1])
        fleet.world.run(4)
    fleet.publish(changed)


@pytest.mark.parametrize(
    ("share", "is_alone", "changed"),
    [(0.03, False, _OUTLASTS_A_STEP), (0.03, True, _USUAL), (0.3, True, _OUTLASTS_A_STEP)],
)
def test_a_slow_store_costs_seconds(share: float, is_alone: bool, changed: float) -> None:
    outcome = outcome_of(_store_is_slow, share, is_alone, changed)
    assert outcome.beyond_ideal_s < 7
    assert outcome.wasted_s < 3
    # What the slow store had sent of a piece is lost with its connection, however small the delta.
    assert outcome.copies < 1.1 or outcome.wasted_s < 0.25


def _copies_of_one_long_piece() -> float:
    """It needs 21 s. The relays have just started, so neither has timed the link."""
    with patch("weightrelay.codec.placement._CUT_SHARE", 1), _started(_SHAPE, _TENSORS) as fleet:
        for relay in fleet.relays:
            fleet.kill(relay)
            fleet.start(relay)
        fleet.world.run(8)
        fleet.publish(0.25)
        return fleet.outcome().copies


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T22: it may be a false claim")
def test_a_piece_that_needs_over_15_s_on_the_link_crosses_once() -> None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        assert pool.apply(_copies_of_one_long_piece) < 1.1


def _slow_down_relay(fleet: Linked, share: float) -> None:
    """Its NIC takes in as much as ever, and sends at this share of the link's rate."""
    _slow_down(fleet, share, lambda end: end.name == fleet.relays[0])


def _slow_down(fleet: Linked, share: float, is_slow: Callable[[Socket], bool]) -> None:
    """These ends together send at this share of the link's present rate."""
    free_s, bytes_per_s = 0.0, share * fleet.bytes_per_s

    def queue(end: Socket, message: object) -> Iterable[object]:
        nonlocal free_s
        if is_slow(end) and isinstance(message, Block):
            now_s = fleet.world.now_s
            free_s = max(free_s, now_s) + len(message.data) / bytes_per_s
            fleet.world.after(free_s - now_s, end.process, fleet._forger.deliver, end, message)
            return []
        return [message]

    fleet.lie = queue


def _relay_sends_slowly(fleet: Linked) -> None:
    _slow_down_relay(fleet, 0.2)
    fleet.publish(_DENSE)


def test_a_relay_that_cannot_pass_its_share_on_leaves_the_link_to_its_sibling() -> None:
    outcome = outcome_of(_relay_sends_slowly)
    assert outcome.beyond_ideal_s < TIMING.stall_s
    assert outcome.wasted_s < _LOST_S


def _relay_crawls_for_many_steps(fleet: Linked) -> None:
    _slow_down_relay(fleet, 0.05)
    for _ in range(6):
        fleet.publish(3 * _USUAL)
        fleet.world.run(35)


def test_a_relay_whose_nic_crawls_leaves_the_link_alone_for_as_long_as_it_does() -> None:
    assert outcome_of(_relay_crawls_for_many_steps).wasted_s < _LOST_S


def _keyframe_with_a_delta_behind_it() -> tuple[float, float]:
    """The share of it that workers have when three quarters have crossed, and the copies sent."""
    blocks: list[tuple[str, str, int]] = []

    def count(end: Socket, message: object) -> Iterable[object]:
        if isinstance(message, Block) and message.series.version == version:
            blocks.append((end.name, end.other.name, len(message.data)))
        return [message]

    with (
        patch("weightrelay.codec.placement._LEAST_SPAN_BYTES", 2 * _ELEMENTS),
        _started(replace(_SHAPE, workers=8)) as fleet,
    ):
        version, fleet.is_keyframe_due, fleet.lie = fleet.ledger.head + 1, True, count
        fleet.bytes_per_s /= 2
        fleet.publish(_USUAL)
        size_bytes = fleet.published[version][1]
        fleet.publish(_USUAL)
        fleet.world.run(0.75 * size_bytes / fleet.bytes_per_s - 5)
        received_bytes = sum(size for _, to, size in blocks if to in fleet.workers)
        sent_bytes = sum(size for by, _, size in blocks if by in fleet.relays)
        assert fleet.outcome().wasted_s < _LOST_S
        return received_bytes / size_bytes / len(fleet.workers), sent_bytes / (0.75 * size_bytes)


def test_a_slow_keyframe_spreads_through_the_mesh_while_it_crosses() -> None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        share, copies = pool.apply(_keyframe_with_a_delta_behind_it)
    assert share > 0.6
    assert copies < 2 * 2.5  # which is all that two relays' NICs can send


def _peerless_worker_s_lag_s() -> float:
    """For a keyframe of a few pieces, which needs 20 s."""
    with (
        patch("weightrelay.codec.placement._LEAST_SPAN_BYTES", 8 * _ELEMENTS),
        _started(replace(_SHAPE, workers=8)) as fleet,
    ):
        fleet.cut(fleet.workers[:1], fleet.workers[1:])
        fleet.is_keyframe_due = True
        fleet.publish(_USUAL)
        fleet.bytes_per_s = fleet.published[fleet.ledger.head][1] / 20
        return fleet.outcome().worst_lag_s


def test_a_worker_with_no_peers_has_a_keyframe_that_fits_the_link_soon_after_it() -> None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        assert pool.apply(_peerless_worker_s_lag_s) < 20 + TIMING.stall_s


def _relay_misses_deltas(fleet: Linked, does_sibling_die: bool) -> None:
    """It reaches the stores again before it reaches its sibling."""
    cut_off, sibling = fleet.relays
    fleet.cut([cut_off], [it for it in fleet.processes if it != cut_off])
    fleet.world.run(4)
    for _ in range(2):
        fleet.publish(_OUTLASTS_A_STEP)
        fleet.outcome()
    fleet.network.troubles.clear()
    fleet.cut([cut_off], [sibling])
    if does_sibling_die:
        fleet.kill(sibling)
    fleet.world.run(8)
    fleet.publish(_OUTLASTS_A_STEP)


@pytest.mark.parametrize("does_sibling_die", [False, True])
def test_what_a_relay_has_missed_does_not_cross_again(does_sibling_die: bool) -> None:
    assert outcome_of(_relay_misses_deltas, does_sibling_die).copies < 1.15  # with manifests


def _region_is_split(fleet: Linked) -> None:
    halves = [fleet.relays[0], fleet.workers[0]], [fleet.relays[1], *fleet.workers[1:]]
    fleet.cut(*halves)


def _relay_is_cut_from_its_region(fleet: Linked) -> None:
    fleet.cut(fleet.relays[:1], [fleet.relays[1], *fleet.workers])
    fleet.world.run(12)
    fleet.publish(_DENSE)


def _relay_only_promises(fleet: Linked, is_parted: bool) -> None:
    everything = pack((1 << 300) - 1)

    def lie(end: Socket, message: object) -> Iterable[object]:
        match message if end.name == fleet.relays[0] else None:
            case Block():
                return []
            case Announcement(series) if end.other.name in fleet.relays:
                return [Announcement(series, b"", everything)]
            case Note(relay, [*announcements]):
                return [Note(relay, [Announcement(it.series, everything) for it in announcements])]
        return [message]

    fleet.lie = lie
    if is_parted:
        fleet.cut(fleet.relays[:1], fleet.relays[1:])


def _usual_deltas_in_a_row(fleet: Linked, fault: Callable[..., None], *arguments: object) -> None:
    fault(fleet, *arguments)
    fleet.world.run(8)
    for _ in range(8):
        fleet.publish(_USUAL)


@pytest.mark.parametrize(
    "fault", [(_region_is_split,), (_relay_only_promises, True), (_relay_only_promises, False)]
)
def test_stalls_do_not_add_up_beside_a_relay_whose_pieces_never_come(fault: tuple[Any]) -> None:
    """Commits are 5 s apart, so a worker refuses once it is 15 s late."""
    assert outcome_of(_usual_deltas_in_a_row, *fault).worst_lag_s < 15


def test_a_relay_that_reaches_nobody_in_its_region_leaves_the_link_alone() -> None:
    outcome = outcome_of(_relay_is_cut_from_its_region)
    assert outcome.beyond_ideal_s < 3
    assert outcome.wasted_s < _LOST_S


def _relay_drips(fleet: Linked, is_parted: bool) -> None:
    """It claims every piece, and passes one on to each node just often enough not to be overdue.
    It lets its sibling have the link, as nobody could stop it from filling that."""
    liar, honest = fleet.relays
    everything, next_s = pack((1 << 300) - 1), dict[Socket, float]()

    def claim(it: Announcement, end: Socket) -> Announcement:
        is_for_worker = end.other.name in fleet.workers
        return it if is_for_worker else Announcement(it.series, it.held, everything)

    def lie(end: Socket, message: object) -> Iterable[object]:
        if end.name == liar and isinstance(message, Block):
            next_s[end] = max(next_s.get(end, 0), fleet.world.now_s) + 0.9 * TIMING.deadline_s
            delay_s = next_s[end] - fleet.world.now_s
            fleet.world.after(delay_s, end.process, fleet._forger.deliver, end, message)
            return []
        if end.name == liar and isinstance(message, Announcement):
            return [claim(message, end)]
        if end.name == liar and isinstance(message, Note) and message.announcements:
            held = [Announcement(it.series, everything) for it in message.announcements]
            return [Note(message.relay, held)]
        return [message]

    fleet.lie = lie
    fleet.weight_of = lambda end: 1 if end.other.name == honest else 0.1
    if is_parted:
        _relays_are_parted(fleet)
    fleet.publish(_DENSE)


@pytest.mark.parametrize(("is_parted", "most_s"), [(False, 10), (True, 15)])
def test_a_relay_that_claims_everything_and_drips_it_costs_seconds(
    is_parted: bool, most_s: float
) -> None:
    assert outcome_of(_relay_drips, is_parted).beyond_ideal_s < most_s
