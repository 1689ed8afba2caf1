"""Behind a router, a client tells a worker that is slow from one that is frozen."""

import asyncio
from collections.abc import Awaitable, Callable
from unittest.mock import patch

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from weightrelay.client.progress import Progress
from weightrelay.errors import Rejected, Unavailable
from weightrelay.rollouts import gateway
from weightrelay.worker.serving import heartbeats
from weightrelay.worker.serving.routers import accepts_progress, unwrap


def post_to(handler: Callable[[web.Request], Awaitable[web.StreamResponse]]) -> object:
    async def post() -> object:
        app = web.Application()
        app.router.add_post("/v1/completions", handler)
        async with Server(app) as server, aiohttp.ClientSession() as session:
            url = str(server.make_url(""))
            router = gateway.RouterGateway(session, gateway.Credentials(None), url)
            return await router.post("/completions", {"prompt": "a"}, Progress())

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


def test_a_worker_that_sends_nothing_is_given_up() -> None:
    async def freeze(http: web.Request) -> web.StreamResponse:
        while http.transport and not http.transport.is_closing():
            await asyncio.sleep(0.01)
        return web.Response()

    with patch.object(gateway, "_SILENCE_S", 0.05), pytest.raises(Unavailable, match="Timeout"):
        post_to(freeze)
