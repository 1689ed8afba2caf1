"""A dead worker's address, or a cluster's name, may pass to another cluster."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from tests.cluster.kit import Train
from tests.conftest import Launch
from weightrelay import BadConfig, Unavailable
from weightrelay.config import Cluster, EngineSettings
from weightrelay.machine.data import claim_default_root
from weightrelay.net.compatibility import for_this_cluster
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


def named_lab(id: str | None) -> Cluster:
    return Cluster(cluster="lab", id=id, etcd=[], stores=[])


@pytest.mark.parametrize(("id", "status"), [("1", 200), (None, 200), ("2", 421)])
def test_nor_to_that_of_another_cluster_of_the_same_name(id: str | None, status: int) -> None:
    async def ask() -> int:
        async with open_session("lab", id) as session:
            request = make_mocked_request("POST", "/v1/completions", session.headers)
        handler = AsyncMock(return_value=web.Response())
        return (await for_this_cluster(named_lab("1"))(request, handler)).status

    assert asyncio.run(ask()) == status


def test_a_cluster_does_not_start_on_the_data_of_another_of_the_same_name(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    for id in (None, "1", "1", None):
        claim_default_root(named_lab(id))
    with pytest.raises(BadConfig, match="data of another cluster"):
        claim_default_root(named_lab("2"))
