"""A subscription's connection."""

import asyncio
import socket
from unittest.mock import Mock

import uvloop

from weightrelay.net.channel import Channel, reset_on_close


def test_a_connection_that_has_just_closed_can_still_be_counted_and_reset() -> None:
    async def close_and_count() -> None:
        with socket.create_server(("127.0.0.1", 0)) as server:
            _, writer = await asyncio.open_connection(*server.getsockname())
            plain = writer.get_extra_info("socket")
            writer.close()
            await writer.wait_closed()
        channel = Channel(Mock(get_extra_info=lambda _: plain), lambda: True, lambda: True)
        assert channel.delivered_bytes() == channel.arrived_bytes() == 0
        reset_on_close(plain)

    uvloop.run(close_and_count())
