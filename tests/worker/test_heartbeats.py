"""Behind a router, a client tells a worker that is slow from one that is frozen."""

import asyncio
from collections.abc import Awaitable, Callable
from unittest.mock import Mock, patch

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from weightrelay.client.progress import Progress
from weightrelay.errors import Rejected, Unavailable
from weightrelay.rollouts import gateway
from weightrelay.worker.engine import Request
from weightrelay.worker.serving import heartbeats
from weightrelay.worker.serving.asked import Asked
from weightrelay.worker.serving.gateway import _reply_to
from weightrelay.worker.serving.routers import accepts_progress, unwrap


def post_to(
    handler: Callable[[web.Request], Awaitable[web.StreamResponse]], wants_progress: bool = True
) -> object:
    async def post() -> object:
        app = web.Application()
        app.router.add_post("/v1/completions", handler)
        async with Server(app) as server, aiohttp.ClientSession() as session:
            url = str(server.make_url(""))
            router = gateway.RouterGateway(session, gateway.Credentials(None), url)
            progress = Progress() if wants_progress else None
            return await router.post("/completions", {"prompt": "a"}, progress)

    return asyncio.run(post())


def test_a_refusal_after_heartbeats_keeps_its_status_and_reason() -> None:
    async def answer(http: web.Request) -> web.StreamResponse:
        async def refuse_late() -> web.StreamResponse:
            while not http[heartbeats.BEATING].prepared:
                await asyncio.sleep(0)
            accepts_progress(http, is_one_whole=False)
            raise AssertionError("it must have been rejected")

        unwrap(http, "completions", "", await http.read())
        return await heartbeats.with_heartbeats(http, refuse_late())

    with patch.object(heartbeats, "HEARTBEAT_S", 0), pytest.raises(Rejected, match="one choice"):
        post_to(answer)


def test_a_reply_without_progress_comes_after_heartbeats_with_its_tag() -> None:
    async def answer(http: web.Request) -> web.StreamResponse:
        async def reply_late() -> web.StreamResponse:
            while not http[heartbeats.BEATING].prepared:
                await asyncio.sleep(0)
            turn = Mock(load=Mock(version=7, hash="ab", step=None, run=1, files_hash=""))
            reply = _reply_to(http, turn, Request("", "completions", {}), Asked(), 1)
            await reply.add({"choices": []})
            await reply.end(None)
            return reply.response

        assert (await http.json())["stream"], "a router would hold the heartbeats back"
        unwrap(http, "completions", "", await http.read())
        assert not accepts_progress(http, is_one_whole=True)
        with pytest.raises(Rejected, match="unwrapped"):
            accepts_progress(http, is_one_whole=False, is_streamed=True)
        return await heartbeats.with_heartbeats(http, reply_late())

    with patch.object(heartbeats, "HEARTBEAT_S", 0):
        made = post_to(answer, wants_progress=False)
    assert isinstance(made, dict) and (made["choices"], made["weights_version"]) == ([], 7)


@pytest.mark.parametrize("wants_progress", [True, False])
def test_a_worker_that_sends_nothing_is_given_up(wants_progress: bool) -> None:
    async def freeze(http: web.Request) -> web.StreamResponse:
        while http.transport and not http.transport.is_closing():
            await asyncio.sleep(0.01)
        return web.Response()

    with patch.object(gateway, "_SILENCE_S", 0.05), pytest.raises(Unavailable, match="Timeout"):
        post_to(freeze, wants_progress)
