"""What a restarted trainer fetches, with its checkpoint and without."""

from collections import Counter
from typing import Any

import numpy as np
import pytest

from tests.cluster.kit import QUICK
from tests.cluster.sharded import sharded
from tests.conftest import Launch
from weightrelay import BadWeights, Publisher, Version
from weightrelay.codec.piece import PieceName
from weightrelay.local.launcher import LocalCluster
from weightrelay.net.client import Client
from weightrelay.storage import requests


@pytest.fixture
def fetched(monkeypatch: pytest.MonkeyPatch) -> Counter[str]:
    """The bytes of weights that this process has had from the stores, by the kind of request."""
    counts, transfer, get = Counter[str](), Client.transfer, requests.get

    async def counted(
        client: Client, address: str, method: str, path: str, *body: Any, **more: Any
    ) -> bytearray:
        reply = await transfer(client, address, method, path, *body, **more)
        if path.startswith("/chunks/"):
            counts["chunks"] += len(reply)
        return reply

    async def counted_get(client: Client, at: str, name: PieceName, chunks: bytes) -> memoryview:
        reply = await get(client, at, name, chunks)
        counts["excerpts" if chunks else "pieces"] += len(reply)
        return reply

    monkeypatch.setattr(requests, "get", counted_get)
    monkeypatch.setattr(Client, "transfer", counted)
    return counts


def first_run(local: LocalCluster) -> list[Version]:
    with sharded(local, 1) as trainer:
        return [trainer.publish(step) for step in (1, 2, 3, 4)]


@pytest.mark.parametrize("count", [1, 3])
def test_with_a_checkpoint_only_the_deltas_since_are_fetched(
    launch: Launch, fetched: Counter[str], count: int
) -> None:
    *_, third, fourth = first_run(local := launch(settings=QUICK))
    with sharded(local, count) as trainer:
        trainer.on_each(2, Publisher.resume)
        assert 0 < fetched.total() < 1.5 * (third.size_bytes + fourth.size_bytes)
        fetched.clear()
        version = trainer.publish(5)
    assert version.number == 5 and version.size_bytes < 1.1 * fourth.size_bytes
    assert not fetched


def test_without_one_all_the_ranks_together_fetch_the_chain_once(
    launch: Launch, fetched: Counter[str]
) -> None:
    chain = first_run(local := launch(settings=QUICK))
    with sharded(local, 5) as trainer:
        assert trainer.publish(5).size_bytes < 1.1 * chain[-1].size_bytes
    # The keyframe is nearly all of the chain, and must not hide deltas that came several times.
    assert fetched.total() - chain[0].size_bytes < 1.5 * sum(it.size_bytes for it in chain[1:])
    assert fetched["excerpts"] and not fetched["chunks"]


@pytest.mark.parametrize("wrong", ["one bit", "every chunk", "the layout"])
def test_a_checkpoint_that_is_wrong_costs_only_time(
    launch: Launch, fetched: Counter[str], wrong: str
) -> None:
    def resume(publisher: Publisher, shard: dict[str, Any]) -> None:
        if wrong == "the layout":
            del shard["big"]
        if wrong == "one bit":
            shard["replicated"].view(np.uint16)[0, 0] ^= 1
        publisher.resume(shard)

    chain = first_run(local := launch(settings=QUICK))
    with sharded(local, 2) as trainer:
        trainer.on_each(9 if wrong == "every chunk" else 2, resume)
        assert trainer.publish(5).size_bytes < 1.1 * chain[-1].size_bytes
    assert (fetched.total() > chain[0].size_bytes) == (wrong == "every chunk")


def test_a_resume_publishes_nothing_and_takes_every_rank(launch: Launch) -> None:
    with sharded(launch(settings=QUICK), 2) as trainer:

        def differ(publisher: Publisher, shard: dict[str, Any]) -> None:
            with pytest.raises(BadWeights, match="called resume"):
                is_first = publisher is trainer.publishers[0]
                publisher.publish(shard, step=1) if is_first else publisher.resume(shard)

        trainer.on_each(1, Publisher.resume)
        trainer.on_each(1, differ)
        assert trainer.publish(1).number == 1
        trainer.on_each(7, Publisher.resume)
        assert not trainer.publish(2).keyframe
