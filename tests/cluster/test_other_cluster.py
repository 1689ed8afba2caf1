"""Without keys, a dead worker's address may pass to a worker of another cluster."""

import asyncio

import pytest

from tests.cluster.kit import Train
from tests.conftest import Launch
from weightrelay import Unavailable
from weightrelay.config import EngineSettings
from weightrelay.rollouts.gateway import Credentials, Gateway, open_session


def test_a_worker_gives_no_rollout_to_another_cluster_s_trainer(
    launch: Launch, train: Train
) -> None:
    local = launch(engine=EngineSettings("standin"))
    local.wait_for_version(train(local).publish().number)
    body = {"prompt": "a", "max_tokens": 1, "min_weights_version": 1}

    async def ask(cluster_name: str, is_own: bool) -> object:
        async with open_session(cluster_name) as session:
            gateway = Gateway(
                session, Credentials(local.cluster.keys_dir), local.url("us-worker-1")
            )
            assert await gateway.is_running() == is_own
            return await gateway.post("/completions", body)

    assert asyncio.run(ask(local.cluster.cluster, is_own=True))
    with pytest.raises(Unavailable, match="another cluster"):
        asyncio.run(ask("other", is_own=False))
