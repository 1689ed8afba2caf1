"""When a store says that it could vouch for the head alone."""

import asyncio
import math
from contextlib import suppress
from unittest.mock import Mock, patch

import pytest

from tests.known.test_open_bugs import BugShows
from weightrelay.errors import Unavailable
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


def _counts_after(unheard_s: int) -> bool:
    """A member that answers as it did before, on the same connection and as the same process."""

    async def post(path: str, _: bytes) -> bytes:
        if path == "/metrics":
            return b"process_start_time_seconds 1"
        return b'{"header": {"cluster_id": "1", "member_id": "1"}}'

    async def is_believed() -> bool:
        client = Mock(cluster=Mock(etcd=["a"]), apart=lambda *_: post)
        tethers = Tethers(Mock(cluster="test"), client)
        with patch("weightrelay.log.tethers.now_s", return_value=0) as clock:
            keeping = asyncio.ensure_future(tethers.keep())
            while not tethers.are_tied_since(1):
                await asyncio.sleep(0)
            await cancel([keeping])
            clock.return_value = unheard_s
            with suppress(Unavailable):
                return bool(await tethers.read(since_s=1, timeout_s=0))
        return False

    return asyncio.run(is_believed())


@pytest.mark.parametrize(("unheard_s", "counts"), [(10, True), (20, False)])
def test_a_member_that_was_long_unheard_may_have_been_resumed(unheard_s: int, counts: bool) -> None:
    assert _counts_after(unheard_s) == counts


@pytest.mark.xfail(strict=True, raises=BugShows, reason="K3: it answers as one that ran on")
def test_a_member_that_was_resumed_from_a_recent_snapshot_is_noticed() -> None:
    """The snapshot has undone a commit, and every trace of it."""
    if _counts_after(10):
        raise BugShows
