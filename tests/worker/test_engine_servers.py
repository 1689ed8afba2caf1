"""What a load makes of a server that has died, or that keeps a cache beyond our reach."""

import asyncio
import json
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest

from weightrelay.errors import BadConfig
from weightrelay.integrations.sglang import _check_caches
from weightrelay.integrations.vllm import gate


def vllm(**connectors: object) -> Any:
    config = Mock(**{"kv_transfer_config": None, "ec_transfer_config": None, **connectors})
    return AsyncMock(errored=False, vllm_config=config, collective_rpc=AsyncMock(return_value=[""]))


def status_of_a_load(engine: Any) -> int:
    scope = {"type": "http", "path": gate.LOAD, "app": Mock(state=Mock(engine_client=engine))}
    receive = AsyncMock(return_value={"body": json.dumps({"path": "", "token": "a"}).encode()})
    asyncio.run(asyncio.wait_for(gate.Gate(Mock())(scope, receive, send := AsyncMock()), 20))
    return int(send.call_args_list[0].args[0]["status"])


def test_a_load_fails_when_vllm_s_core_dies_without_answering() -> None:
    async def die(*_: object, **__: object) -> None:
        engine.errored = True
        await asyncio.Event().wait()

    (engine := vllm()).collective_rpc = die
    assert status_of_a_load(engine) == 500


def test_a_server_with_a_cache_that_outlives_a_load_is_refused() -> None:
    assert status_of_a_load(vllm()) == 200
    assert status_of_a_load(vllm(kv_transfer_config=Mock(kv_connector="Any"))) == gate.UNFIT
    _check_caches({"hicache_storage_backend": None})
    with pytest.raises(BadConfig, match="--hicache-storage-backend"):
        _check_caches({"hicache_storage_backend": "file"})
