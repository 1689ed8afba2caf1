"""Which versions the stores keep when room is short, a compaction is slow or a keyframe comes."""

import asyncio
import contextlib
import dataclasses
import math
from collections.abc import Iterator
from typing import Any
from unittest.mock import patch

import ml_dtypes
import numpy as np
import pytest

from tests.simulation.fleet import AMPLE_BYTES, MEMBERS, STORES, TRAINERS
from tests.simulation.test_disks import _prune
from tests.simulation.test_restore import _restore
from tests.simulation.test_returning_relays import Paced, _apart, _started
from weightrelay.codec.piece import Attempt
from weightrelay.config import Cluster, Settings
from weightrelay.errors import Uncertain
from weightrelay.net.client import Client
from weightrelay.protocol.log import LogState
from weightrelay.publisher.coordinator import Coordinator
from weightrelay.publisher.leader import Leader
from weightrelay.publisher.previous import Options
from weightrelay.publisher.session import Session
from weightrelay.storage.compaction import Compactor
from weightrelay.storage.stores import Stores
from weightrelay.store.compactions import Compactions

_EVERY = 5


def _leave_the_promised_room(fleet: Paced) -> None:
    """For two keyframes and their deltas, and a hundredth more."""
    before_bytes = fleet.used_bytes(STORES[0])
    fleet.lag_s(fleet.publish())
    delta_bytes = fleet.used_bytes(STORES[0]) - before_bytes
    keyframe_bytes = before_bytes - (fleet.ledger.head - 2) * delta_bytes
    limit_bytes = int(1.01 * 2 * (keyframe_bytes + fleet.shape.keyframe_every * delta_bytes))
    fleet.limits_bytes |= dict.fromkeys(STORES, limit_bytes)


def _publish_in_the_promised_room(stores: int, piece_s: float, late: int) -> tuple[int, int]:
    """Returns the oldest version that is left, and how many calls were refused. The ledger fails
    the run if one of the last versions goes."""
    compact, begin = Compactor.compact, Compactions.compact

    async def compact_slowly(*arguments: Any) -> None:
        await asyncio.sleep(piece_s * (fleet.world.current.name in STORES[:stores]))
        await compact(*arguments)

    async def begin_late(compactions: Compactions, state: LogState) -> None:
        if state.version > _EVERY + late:
            await begin(compactions, state)

    with _started(keyframe_every=_EVERY) as fleet:
        _leave_the_promised_room(fleet)
        with (
            patch.object(Compactor, "compact", compact_slowly),
            patch.object(Compactions, "compact", begin_late),
        ):
            fleet.orders += 2 * _EVERY
            assert fleet.world.run_until(lambda: not fleet.orders, 400), fleet.world.violation
        fleet.orders += 2 * _EVERY
        assert fleet.world.run_until(lambda: not fleet.orders, 400), fleet.world.violation
        return fleet.ledger.state.oldest_kept, fleet.times_without_room


@pytest.mark.parametrize(
    ("stores", "piece_s", "late"),
    [(3, 18, 0), (2, 18, 0), (3, 65, 0), (0, 0, 3)],
    ids=["all are slow", "two are slow", "all stand still", "all begin late"],
)
def test_a_slow_compaction_holds_publishing_back_and_costs_no_version(
    stores: int, piece_s: float, late: int
) -> None:
    oldest, refusals = _apart(_publish_in_the_promised_room, stores, piece_s, late)
    assert oldest > 2 * _EVERY
    assert bool(refusals) == (piece_s > Settings().publish_timeout_s)


class _Dense(Paced):
    changed = 0.5


def _publish_large_deltas_in_the_promised_room(every: int) -> tuple[int, int]:
    with _started(_Dense, keyframe_every=every) as fleet:
        _leave_the_promised_room(fleet)
        fleet.publish(3 * every)
        return fleet.times_without_room, fleet.ledger.state.oldest_kept


def test_keyframes_that_large_deltas_bring_forward_do_not_use_up_the_promised_room() -> None:
    refusals, oldest = _apart(_publish_large_deltas_in_the_promised_room, 10)
    assert not refusals and oldest > 10


class _Spiking(Paced):
    shares: Iterator[float] = iter(())  # of the weights, that each of the next steps rewrites

    def step(self, bits: Any, draws: np.random.Generator) -> Any:
        fresh = draws.normal(0, 0.02, bits.shape).astype(ml_dtypes.bfloat16).view(np.uint16)
        is_rewritten = draws.random(bits.shape) < next(self.shares, 0)
        return np.where(is_rewritten, fresh, super().step(bits, draws))


def _spike(shares: list[float], every: int, limit_bytes: int | None) -> tuple[int, int]:
    """Returns the room for two keyframes and their deltas, and how many calls were refused."""
    with _started(_Spiking, keyframe_every=every) as fleet:
        assert isinstance(fleet, _Spiking)
        fleet.limits_bytes |= dict.fromkeys(STORES, limit_bytes or AMPLE_BYTES)
        fleet.shares, sizes = iter(shares), dict[str, int]()
        for _ in range(2 * every):
            fleet.orders += 1
            if not fleet.world.run_until(lambda: not fleet.orders, 30):
                break
            for folder in fleet._folder(STORES[0]).glob("attempts/*"):
                sent = (it for it in folder.iterdir() if not it.name.startswith("k"))
                sizes[folder.name] = sum(it.stat().st_size for it in sent)
        keyframe, *deltas = (sizes[it] for it in sorted(sizes, key=Attempt.parse))
        return 2 * keyframe + sum(deltas[: 2 * every]), fleet.times_without_room


@pytest.mark.parametrize("shares", [[1] * 7, [0.1] * 5 + [1] * 8], ids=["short", "growing"])
def test_a_spike_of_dense_deltas_does_not_use_up_the_promised_room(shares: list[float]) -> None:
    room_bytes, _ = _apart(_spike, shares, 15, None)
    assert _apart(_spike, shares, 15, int(1.01 * room_bytes))[1] == 0


def _lose_a_release_under_a_commit() -> None:
    """The commit makes up the lost revision, but the stores have deleted what was released."""
    commit, steps = Session._commit, list[str]()

    async def commit_after_the_loss(*arguments: Any) -> None:
        steps.append("waits")
        while "lost" not in steps:
            await asyncio.sleep(0.01)
        with contextlib.suppress(Uncertain):
            await commit(*arguments)
        await asyncio.sleep(math.inf)

    with _started(keyframe_every=3) as fleet:
        fleet.lag_s(head := fleet.publish(3))
        with patch.object(Session, "_commit", commit_after_the_loss):
            fleet.orders += 1
            assert fleet.world.run_until(lambda: steps, 20)
            backup = fleet.log_history[-1]
            fleet.kill(lagging := STORES[0])
            _prune(fleet)
            fleet.world.run(5)
            fleet.lose_log(backup, survivors=len(MEMBERS))
            steps.append("lost")
            fleet.world.run(5)
            fleet.start(lagging)
            fleet.world.run(20)
        assert fleet.ledger.head == head + 1
        assert [fleet.seen_by(it).version for it in STORES[1:]] == [head, head]
        fleet.kill(TRAINERS[0])
        _restore(fleet)
        assert fleet.ledger.state.oldest_kept == 4 and not fleet.ledger.log_is_lost


def test_a_log_that_has_lost_a_release_is_refused_and_restored_without_those_versions() -> None:
    _apart(_lose_a_release_under_a_commit)


def _prune_after_a_restore_has_skipped_a_number() -> tuple[int, int]:
    """Returns the restored head and the oldest version that is left, of 1 to 5 and that."""
    upload = Coordinator.upload

    async def upload_pieces(ranks: Coordinator, attempt: Attempt, tensors: Any, _: Any) -> None:
        await upload(ranks, attempt, tensors, die)

    async def die(*_: object) -> None:
        await asyncio.sleep(math.inf)

    async def prune(cluster: Cluster) -> None:
        await Stores(cluster, Client(cluster, fleet._keys("trainer"))).prune(4)

    with _started(keyframe_every=3) as fleet:
        fleet.lag_s(fleet.publish(3))
        fleet.world.run(5)
        with patch.object(Coordinator, "upload", upload_pieces):
            fleet.orders += 1
            fleet.world.run(5)
            fleet.kill(TRAINERS[0])
        with patch.object(Compactions, "compact", die):
            fleet.lose_log({})
            _restore(fleet)
            fleet.operate(prune)
        return fleet.ledger.head, fleet.ledger.state.oldest_kept


def test_prune_does_not_count_the_numbers_that_a_restore_has_skipped() -> None:
    assert _apart(_prune_after_a_restore_has_skipped_a_number) == (7, 1)


def _publish_a_keyframe(fleet: Paced) -> int:
    publish = Leader.publish

    async def whole(leader: Leader, weights: Any, options: Options) -> object:
        return await publish(leader, weights, dataclasses.replace(options, keyframe=True))

    with patch.object(Leader, "publish", whole):
        return fleet.publish()


def _lose_a_store_and_a_region_after_a_keyframe() -> tuple[set[int], bool, int]:
    with _started(keyframe_every=_EVERY) as fleet:
        fleet.lag_s(fleet.publish(2))
        fleet.lag_s(keyframe := _publish_a_keyframe(fleet))
        for name in (STORES[0], *fleet.relays, *fleet.workers):
            fleet.kill(name)
            fleet.replace_disk(name, None)
            fleet.start(name)
        fleet.ledger.disk_harmed_s = fleet.world.now_s
        fleet.crossed.clear()
        fleet.world.run(40)
        assert fleet.ledger.state.oldest_kept == 1
        copies = set(map(fleet.copies, fleet.ledger.ended()))
        on_relays = any(list(fleet._folder(it).glob("attempts/[1-4]-*")) for it in fleet.relays)
        has_crossed = on_relays or min(fleet.crossed) < keyframe
        fleet.lag_s(fleet.publish(_EVERY + 1))
        return copies, has_crossed, fleet.ledger.state.oldest_kept


def test_stores_repair_the_chain_before_a_keyframe_and_no_region_fetches_it() -> None:
    assert _apart(_lose_a_store_and_a_region_after_a_keyframe) == ({3}, False, 5)


def _publish_with_stores_on_one_machine(apart: int) -> bool:
    with (
        patch.object(
            Paced, "boot_id", lambda _, store: store if store in STORES[:apart] else "one"
        ),
        _started(keyframe_every=_EVERY) as fleet,
    ):
        head = fleet.ledger.head
        fleet.kill(STORES[0])
        fleet.orders += 1
        fleet.world.run(20)
        fleet.kill(TRAINERS[0])
        if "run on one machine" in (fleet.world.violation or ""):
            fleet.world.violation = None
        return fleet.ledger.head > head


def test_two_stores_on_one_machine_are_not_enough_to_publish() -> None:
    assert _apart(_publish_with_stores_on_one_machine, 2)
    assert not _apart(_publish_with_stores_on_one_machine, 1)
