"""Which versions the stores keep when room is short, a compaction is slow or a keyframe comes."""

import asyncio
import contextlib
import dataclasses
from collections.abc import Iterator
from typing import Any
from unittest.mock import patch

import pytest

from tests.simulation.fleet import STORES, TRAINERS
from tests.simulation.test_returning_relays import Paced, _apart, _started
from weightrelay.publisher.leader import Leader
from weightrelay.publisher.previous import Options
from weightrelay.storage.compaction import Compactor
from weightrelay.store.replicator import Replicator

_EVERY = 5


def _leave_the_promised_room(fleet: Paced) -> None:
    """For two keyframes and their deltas, and a hundredth more."""
    keyframe_bytes = fleet.used_bytes(STORES[0])
    fleet.lag_s(fleet.publish(2))
    delta_bytes = (fleet.used_bytes(STORES[0]) - keyframe_bytes) / 2
    limit_bytes = int(1.01 * 2 * (keyframe_bytes + _EVERY * delta_bytes))
    fleet.limits_bytes |= dict.fromkeys(STORES, limit_bytes)


@contextlib.contextmanager
def _slowed(fleet: Paced, owner: type, method: str, stores: int, pause_s: float) -> Iterator[None]:
    original = getattr(owner, method)

    async def slowly(*arguments: Any) -> None:
        await asyncio.sleep(pause_s * (fleet.world.current.name in STORES[:stores]))
        await original(*arguments)

    with patch.object(owner, method, slowly):
        yield


def _publish_in_the_promised_room(owner: type, method: str, stores: int) -> int:
    """A publish that raises ends this trainer, and one of the last versions that goes the run."""
    with _started(keyframe_every=_EVERY) as fleet:
        _leave_the_promised_room(fleet)
        with _slowed(fleet, owner, method, stores, pause_s=18):
            fleet.orders += 3 * _EVERY
            assert fleet.world.run_until(lambda: not fleet.orders, 600), fleet.world.violation
        fleet.lag_s(fleet.publish(3 * _EVERY))
        return fleet.ledger.state.oldest_kept


@pytest.mark.parametrize(
    ("owner", "method", "stores"),
    [(Compactor, "compact", 3), (Compactor, "compact", 2), (Replicator, "compact", 3)],
    ids=["all are slow", "two are slow", "all begin late"],
)
def test_a_slow_compaction_holds_publishing_back_and_costs_no_version(
    owner: type, method: str, stores: int
) -> None:
    assert _apart(_publish_in_the_promised_room, owner, method, stores) > 4 * _EVERY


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
