"""A request may outlive its client, as a background task's does when a node stops."""

import asyncio
from typing import Any
from unittest.mock import patch

import pytest

from tests.net.stand_in import NUMBER_LINE
from weightrelay.config import Cluster
from weightrelay.errors import Unavailable
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role


def test_a_reply_whose_connection_is_closed_between_two_reads_is_unavailable() -> None:
    cluster, read = Cluster(cluster="test", etcd=[], stores=[]), Client._read

    async def send_half(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\n" + NUMBER_LINE + b"Content-Length: 8\r\n\r\nhalf")
        await reader.read()
        writer.close()

    async def close_and_read(client: Client, *arguments: Any) -> bytearray:
        await client._pool.close()
        return await read(client, *arguments)

    async def scenario() -> None:
        async with (
            await asyncio.start_server(send_half, "127.0.0.1") as server,
            Client(cluster, Keyring(cluster, Role.STORE)) as client,
        ):
            address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
            with patch.object(Client, "_read", close_and_read), pytest.raises(Unavailable):
                await client.request(address, "GET", "/", timeout_s=30)

    asyncio.run(scenario())
