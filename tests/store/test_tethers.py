"""When a store says that it could vouch for the head alone."""

import asyncio
import math
from unittest.mock import Mock, patch

from weightrelay.log.tethers import Tethers
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import cancel


def test_a_connection_that_has_fallen_silent_does_not_count() -> None:
    async def fall_silent() -> bool:
        is_silent, is_waiting = False, asyncio.Event()

        async def post(path: str, _: bytes) -> bytes:
            if is_silent:
                is_waiting.set()
                await asyncio.Event().wait()
            if path == "/metrics":
                return b"process_start_time_seconds 1"
            return b'{"header": {"cluster_id": "1", "member_id": "1"}}'

        client = Mock(cluster=Mock(etcd=["a"]), apart=lambda *_: post)
        tethers = Tethers(Mock(cluster="test"), client)
        keeping = asyncio.ensure_future(tethers.keep())
        while not tethers.are_tied_since(math.inf):
            assert not keeping.done()
            await asyncio.sleep(0)
        is_silent = True
        await is_waiting.wait()
        with patch("weightrelay.log.tethers.now_s", return_value=now_s() + 5):
            is_tied = tethers.are_tied_since(math.inf)
        await cancel([keeping])
        return is_tied

    assert not asyncio.run(fall_silent())
