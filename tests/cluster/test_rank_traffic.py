"""What the ranks of a sharded trainer send each other. Here they are threads of one process."""

from collections import Counter
from collections.abc import Iterator
from typing import Any

import pytest

import weightrelay
from tests.cluster.kit import QUICK, flatten
from tests.cluster.rank import model
from tests.cluster.sharded import Sharded, sharded
from tests.conftest import Launch
from weightrelay.net.client import Client
from weightrelay.storage.stores import Stores


@pytest.fixture
def trainer(launch: Launch) -> Iterator[Sharded]:
    with sharded(launch(settings=QUICK), 3) as made:
        yield made


@pytest.fixture
def sent(monkeypatch: pytest.MonkeyPatch) -> Counter[str]:
    """The bytes of the messages between ranks, by kind, and the watches that were cut off."""
    counts, request = Counter[str](), Client.request

    async def counted(
        client: Client, address: str, method: str, path: str, body: bytes | None = None, **more: Any
    ) -> bytearray:
        if path.startswith("/messages/"):
            kind, _, number = path.rpartition("/")[2].partition("-")
            counts[kind if number else "orders"] += len(body or b"")
        is_answered = False
        try:
            reply, is_answered = await request(client, address, method, path, body, **more), True
            return reply
        finally:
            counts["cut off"] += path.startswith("/endings/") and not is_answered

    monkeypatch.setattr(Client, "request", counted)
    return counts


def test_ranks_send_each_other_less_than_a_delta_s_size_and_keep_their_connections(
    sent: Counter[str], trainer: Sharded
) -> None:
    trainer.publish(1)
    whole_edges_bytes = sent["edges"]
    trainer.publish(2)
    sent.clear()
    version = trainer.publish(3)
    assert sent["edges"] + sent["piece"] < version.size_bytes < whole_edges_bytes / 5
    # The hashes of the model's 29 chunks take most of this, and no tensor's name is in it.
    assert sent["orders"] < 2000
    assert not sent["cut off"]


@pytest.mark.parametrize("whose", ["lenders'", "owners'"])
def test_a_copy_of_an_edge_that_has_rotted_costs_only_bytes(
    trainer: Sharded, monkeypatch: pytest.MonkeyPatch, whose: str
) -> None:
    trainer.publish(1)
    for share in (publisher._role.share for publisher in trainer.publishers):
        base = share._base if whose == "owners'" else share._edges._copies
        for bits in map(base.view, range(len(base.extents))):
            bits[0] ^= 1
            bits[-1] ^= 1
    assert not trainer.publish(2).keyframe
    assert trainer.publish(3).size_bytes < len(flatten(model(3))) / 500


def test_edges_are_not_coded_against_a_version_that_failed(
    trainer: Sharded, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    async def refuse(*_: object, **__: object) -> None:
        raise weightrelay.Unavailable("the stores are away")

    trainer.publish(1)
    with monkeypatch.context() as patch, pytest.raises(weightrelay.Unavailable):
        patch.setattr(Stores, "replicate", refuse)
        trainer.publish(2)
    assert not trainer.publish(3).keyframe
    assert "rotted" not in caplog.text


def test_ranges_that_are_packed_in_bundles_give_the_same_version(
    trainer: Sharded, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("weightrelay.publisher.ranks.ownership._LEAST_BUNDLES", 2)
    trainer.publish(1)
    assert not trainer.publish(2).keyframe
    tasks = [task for it in trainer.publishers for task in it._role.share._assignment.tasks]
    assert any(len(task.packs) > 1 and task.helpers for task in tasks)


def test_a_message_that_has_to_wait_is_not_sent_again_and_nothing_deadlocks(
    trainer: Sharded, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Here every message waits until it has been read."""
    held, again, transfer = set[tuple[str, str]](), list[bytes](), Client.transfer

    async def noted(
        client: Client, address: str, method: str, path: str, body: bytes = b"", **more: Any
    ) -> bytearray:
        if (address, path) in held:
            again.append(body)
        reply = await transfer(client, address, method, path, body, **more)
        if path.startswith("/messages/") and not reply:
            held.add((address, path))
        return reply

    monkeypatch.setattr(Client, "transfer", noted)
    monkeypatch.setattr("weightrelay.publisher.ranks.group._UNREAD_MESSAGES", 0)
    monkeypatch.setattr("weightrelay.publisher.ranks.group.HOLD_S", 0.001)
    trainer.publish(1)
    trainer.publish(2)
    assert again and not any(again)
