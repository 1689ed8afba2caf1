"""Relays and workers make a delta's manifest themselves, and fetch it whenever they can't."""

from collections.abc import Iterable
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tests.simulation.fleet import STORES
from tests.simulation.test_link import _SHAPE, _USUAL, _started
from tests.simulation.test_returning_relays import _apart
from tests.simulation.wire import Socket
from weightrelay.codec.piece import Attempt
from weightrelay.protocol.announcements import Block, PendingVersion
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime.clock import now_s
from weightrelay.worker.swarm.supply import Swarm


def _who_fetches_manifests(spoiler: str | None, how: str = "") -> tuple[set[str], float]:
    """Also how late the versions are. The stores, or the relays, lose or change each seal."""
    fetchers: set[str] = set()

    def watch(end: Socket, message: object) -> Iterable[object]:
        if isinstance(message, Block) and message.position == 0 and end.other.name not in STORES:
            fetchers.add("relay" if end.other.name in fleet.relays else "worker")
        is_spoiler = spoiler == ("store" if end.name in STORES else "relay")
        if isinstance(message, PendingVersion) and message.seal and is_spoiler:
            changed = message.seal[:-1] + bytes([message.seal[-1] ^ 1])
            return {"loses": [], "changes": [replace(message, seal=changed)]}[how]
        return [message]

    with (
        patch("weightrelay.transfer.assembler._LEAST_RANGES_FOR_WORKERS", 1),
        _started(_SHAPE) as fleet,
    ):
        fleet.lie, fleet.bytes_per_s = watch, 4 * fleet.bytes_per_s
        for changed in (_USUAL, 0, _USUAL):
            fleet.publish(changed)
        return fetchers, fleet.outcome().beyond_ideal_s


@pytest.mark.parametrize(
    ("spoiler", "how", "expected"),
    [
        (None, "", set()),
        ("store", "loses", {"relay", "worker"}),
        ("store", "changes", {"relay", "worker"}),
        ("relay", "changes", {"worker"}),
    ],
)
def test_a_manifest_is_fetched_only_without_its_true_seal(
    spoiler: str | None, how: str, expected: set[str]
) -> None:
    fetchers, late_s = _apart(_who_fetches_manifests, spoiler, how)
    assert fetchers == expected
    assert late_s < 2


def _waits_for_manifests_at_hand() -> list[float]:
    waits_s, manifest = [], Swarm.manifest

    async def timed(swarm: Swarm, attempt: Attempt) -> Manifest:
        began_s, at_hand = now_s(), swarm._manifest_at_hand(attempt)
        found = await manifest(swarm, attempt)
        if at_hand and attempt.version > 1:
            waits_s.append(now_s() - began_s)
        return found

    with (
        patch("weightrelay.transfer.assembler._LEAST_RANGES_FOR_WORKERS", 1),
        patch.object(Swarm, "manifest", timed),
        _started(_SHAPE) as fleet,
    ):
        fleet.bytes_per_s /= 4
        fleet.publish(_USUAL)
        fleet.outcome()
    return waits_s


def test_a_manifest_that_has_overtaken_the_pieces_is_used_at_once() -> None:
    """Or a large model's builder would stand idle until the last piece had come."""
    assert max(_apart(_waits_for_manifests_at_hand)) == 0
