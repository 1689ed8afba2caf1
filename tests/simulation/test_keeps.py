"""`weightrelay keep`, beside releases, full disks, lost stores and a log that goes back."""

import asyncio
from typing import Any
from unittest.mock import patch

from tests.simulation.fleet import MEMBERS, STORES, TRAINERS
from tests.simulation.keeping import export_trouble
from tests.simulation.test_disks import _prune
from tests.simulation.test_kept_versions import _publish_a_keyframe
from tests.simulation.test_restore import _empty, _restore
from tests.simulation.test_returning_relays import Paced, _apart, _started
from weightrelay.codec.piece import Attempt
from weightrelay.config import Cluster
from weightrelay.errors import WeightRelayError
from weightrelay.net.client import Client
from weightrelay.storage.keeping import Keeper


def _ask(fleet: Paced, verb: str, *versions: int) -> list[str]:
    """All at once. Returns each refusal, or "" for none."""
    said: list[str] = []

    async def ask(cluster: Cluster, version: int) -> str:
        try:
            await getattr(Keeper(cluster, Client(cluster, fleet._keys("trainer"))), verb)(version)
        except WeightRelayError as error:
            return f"{type(error).__name__}: {error}"
        return ""

    async def ask_all(cluster: Cluster) -> None:
        said.extend(await asyncio.gather(*(ask(cluster, it) for it in versions)))

    fleet.operate(ask_all)
    return said


def _old_versions(fleet: Paced, name: str) -> set[int]:
    held = {Attempt.parse(it.name).version for it in fleet._folder(name).glob("attempts/*")}
    return {version for version in held if version < fleet.ledger.state.oldest_kept}


def _outlast_everything() -> None:
    with _started(keyframe_every=3) as fleet:
        fleet.lag_s(fleet.publish(3))
        assert fleet.world.run_until(lambda: len(fleet.ledger.state.keyframes) == 2, 20)
        assert _ask(fleet, "keep", 2, 5) == ["", ""]
        fleet.publish(5)
        _publish_a_keyframe(fleet)
        _prune(fleet)
        for store in STORES:
            _empty(fleet, store)
            fleet.world.run(15)
        fleet.lag_s(fleet.publish(4))
        assert [_old_versions(fleet, it) for it in STORES] == [{1, 2, 4, 5}] * 3
        assert all(_old_versions(fleet, it) <= {1, 2, 4, 5} for it in fleet.relays)
        spare_bytes = fleet.ledger.state.keyframes[-1].size_bytes // 2
        fleet.limits_bytes |= {it: fleet.used_bytes(it) + spare_bytes for it in fleet.relays}
        fleet.lag_s(fleet.publish())
        assert fleet.world.run_until(
            lambda: not any(_old_versions(fleet, it) for it in fleet.relays), 20
        )
        assert "there is no version 3: choose one that is kept (2, 5, " in _ask(fleet, "keep", 3)[0]
        fleet.kill(TRAINERS[0])
        fleet.lose_log({})
        _restore(fleet)
        assert [export_trouble(fleet, it) for it in (2, 5)] == [None, None]
        assert _ask(fleet, "let_go", 2) == [""]
        fleet.world.run(10)
        assert [_old_versions(fleet, it) for it in STORES] == [{4, 5}] * 3


def test_a_keep_costs_its_own_chain_and_outlasts_every_store_and_the_log() -> None:
    _apart(_outlast_everything)


def _prune_just_before_the_change() -> tuple[list[str], list[int]]:
    change = Keeper._change

    async def prune_first(keeper: Keeper, *arguments: Any) -> object:
        await keeper._stores.prune(1)
        return await change(keeper, *arguments)

    with _started() as fleet, patch.object(Keeper, "_change", prune_first):
        _publish_a_keyframe(fleet)
        fleet.ledger.kept_versions = 1
        return _ask(fleet, "keep", 2), fleet.ledger.state.keep_versions


def test_a_keep_that_a_release_overtakes_is_refused() -> None:
    refusal = "Missing: there is no version 2: choose one that is kept (3 to 3)"
    assert _apart(_prune_just_before_the_change) == ([refusal], [])


def _ask_for_the_last_room_twice() -> None:
    with _started(keyframe_every=3) as fleet:
        other = _publish_a_keyframe(fleet)
        fleet.limits_bytes |= dict.fromkeys(STORES, 5 * fleet.ledger.state.keyframes[0].size_bytes)
        granted, refused = sorted(_ask(fleet, "keep", 2, other))
        [kept] = fleet.ledger.state.keep_versions
        assert not granted and refused.startswith("NoSpace") and f"holds version {kept}" in refused
        head = fleet.publish(10)
        assert not fleet.times_without_room and not export_trouble(fleet, kept)
        assert _ask(fleet, "let_go", kept) == _ask(fleet, "keep", head) == [""]


def test_a_keep_that_would_leave_publishing_no_room_is_refused() -> None:
    _apart(_ask_for_the_last_room_twice)


def _lose_only_the_keep() -> None:
    """The store that lagged compacts on that log, and so makes up its revision."""
    with _started(keyframe_every=3) as fleet:
        with patch("weightrelay.store.replicator.version_to_compact", return_value=None):
            fleet.lag_s(fleet.publish(2))
            backup = fleet.log_history[-1]
            for name in TRAINERS[0], STORES[0]:
                fleet.kill(name)
            assert _ask(fleet, "keep", 2) == [""]
            for store in STORES[1:]:
                fleet.kill(store)
        fleet.lose_log(backup, survivors=len(MEMBERS))
        for store in STORES:
            fleet.start(store)
            fleet.world.run(10)
        assert fleet.state_in(fleet.log_history[-1]).revision >= fleet.seen_by(STORES[1]).revision
        _restore(fleet)
        assert fleet.ledger.state.keep_versions == [2] and not export_trouble(fleet, 2)


def test_a_log_that_has_lost_a_keep_is_refused_and_restored_with_it() -> None:
    _apart(_lose_only_the_keep)
