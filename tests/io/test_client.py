import asyncio
import gc
from types import SimpleNamespace
from typing import Any, cast
from unittest.mock import patch

import pytest

from weightrelay.config import Cluster
from weightrelay.errors import Unavailable
from weightrelay.io.client import Client
from weightrelay.io.keyring import Role


def test_a_question_that_fails_just_as_it_is_given_up_logs_nothing(
    caplog: pytest.LogCaptureFixture,
) -> None:
    async def give_up() -> None:
        async def fail(*_: object) -> bytearray:
            asking.cancel()
            raise Unavailable("the connection broke")

        cluster = Cluster(cluster="test", etcd=[], stores=[])
        async with Client(cluster, cast(Any, SimpleNamespace(role=Role.WORKER))) as client:
            with patch.object(client, "_send", fail):
                asking = asyncio.create_task(client.ask("relay:1", "GET", "/head", timeout_s=60))
                await asyncio.wait([asking])
        assert asking.cancelled()

    asyncio.run(give_up())
    gc.collect()  # An error that nobody has seen is reported when its task is freed.
    assert "the connection broke" not in caplog.text
