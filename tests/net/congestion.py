"""Prints the congestion control with which a node answers. It is run in a network namespace."""

import asyncio
import socket
from typing import Any

from aiohttp import web

from tests.net.stand_in import standing_in
from weightrelay.config import Cluster
from weightrelay.net.channel import Channel, ChannelRoute
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role


def _show(name: str, connection: socket.socket) -> None:
    used = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\0")
    print(f"{name}={used.decode()}")


async def _answer(request: Any) -> web.Response:
    _show("http", request.get_extra_info("socket"))
    return web.Response()


async def _serve(channel: Channel) -> None:
    _show("channel", *channel.sockets)
    channel.use_for_link()
    _show("link", *channel.sockets)
    await channel.receive(list[None])


async def _call() -> None:
    cluster = Cluster(cluster="c", etcd=["127.0.0.1:1"], stores=[])
    keys = Keyring(cluster, Role.WORKER)
    async with (
        standing_in("127.0.0.1:0", keys, _answer, ChannelRoute("/", _serve)) as port,
        Client(cluster, keys) as client,
    ):
        await client.request(f"127.0.0.1:{port}", "GET", "/", timeout_s=60)
        async with client.connect(f"127.0.0.1:{port}", "/", 60):
            pass


def main() -> None:
    asyncio.run(_call())
