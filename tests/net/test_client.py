import asyncio
import gc
import socket
import threading
from functools import partial
from typing import Any
from unittest.mock import patch

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tests.net.stand_in import as_a_node
from weightrelay.config import Cluster
from weightrelay.errors import Unavailable
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role


def plain_client() -> Client:
    cluster = Cluster(cluster="test", etcd=[], stores=[])
    return Client(cluster, Keyring(cluster, Role.WORKER))


def test_the_connections_that_a_burst_opened_are_left_idle_to_expire() -> None:
    callers: list[object] = []
    burst = asyncio.Barrier(4)

    async def answer(request: web.BaseRequest) -> web.Response:
        callers.append(request.get_extra_info("peername"))
        if request.path == "/burst":
            await burst.wait()
        return web.Response()

    async def call() -> None:
        async with RawTestServer(as_a_node(answer)) as server, plain_client() as client:
            get = partial(client.request, f"{server.host}:{server.port}", "GET", timeout_s=60)
            await asyncio.gather(*(get("/burst") for _ in range(4)))
            for _ in range(4):
                await get("/")

    asyncio.run(call())
    assert (len(set(callers[:4])), len(set(callers[4:]))) == (4, 1)


def test_a_question_that_fails_just_as_it_is_given_up_logs_nothing(
    caplog: pytest.LogCaptureFixture,
) -> None:
    async def give_up() -> None:
        async def fail(*_: object) -> bytearray:
            asking.cancel()
            raise Unavailable("the connection broke")

        async with plain_client() as client:
            with patch.object(client, "_send", fail):
                asking = asyncio.create_task(client.ask("relay:1", "GET", "/head", timeout_s=60))
                await asyncio.wait([asking])
        assert asking.cancelled()

    asyncio.run(give_up())
    gc.collect()  # An error that nobody has seen is reported when its task is freed.
    assert "the connection broke" not in caplog.text


@pytest.mark.parametrize(("role", "hung_count"), [(Role.RELAY, 100), (Role.WORKER, 40)])
def test_peers_whose_names_hang_in_dns_keep_no_other_node_from_being_reached(
    role: Role, hung_count: int
) -> None:
    look_up, is_over = socket.getaddrinfo, threading.Event()

    def hang(host: str, *arguments: Any) -> Any:
        if host.endswith(".hung"):
            is_over.wait()
            raise socket.gaierror(socket.EAI_AGAIN, "no answer")
        return look_up("127.0.0.1", *arguments)

    async def answer(_: web.BaseRequest) -> web.Response:
        return web.Response(body=b"here")

    async def call() -> bytearray:
        async with RawTestServer(as_a_node(answer)) as server, plain_client() as client:
            get, address = partial(client.request, method="GET", path="/"), f"Lab:{server.port}"
            if role is not Role.WORKER:
                client.introduce(address, role)
            with patch("socket.getaddrinfo", hang):
                try:
                    hung = (get(f"{n}.hung:1", timeout_s=0.1) for n in range(hung_count))
                    await asyncio.gather(*hung, return_exceptions=True)
                    return await get(address, timeout_s=20)
                finally:
                    is_over.set()

    assert asyncio.run(call()) == b"here"
