"""The publisher's event loop, which must leave its trainer free to fork."""

import socket
from contextlib import suppress
from typing import Any

import uvloop

from weightrelay.runtime.threads import DaemonThread


class PublisherLoop(uvloop.Loop):
    """uvloop looks names up on libuv's threads. libuv joins those at exit, and so crashes a forked
    child, which has none of them. This loop never starts them."""

    async def getaddrinfo(
        self,
        host: Any,
        port: Any,
        *,
        family: int = 0,
        type: int = 0,
        proto: int = 0,
        flags: int = 0,
    ) -> Any:
        # As bytes, or a name with an empty label would raise UnicodeError, which nobody expects.
        name = host.encode() if isinstance(host, str) and host.isascii() else host
        asked = name, port, family, type, proto
        with suppress(socket.gaierror):  # An address needs no lookup.
            return socket.getaddrinfo(*asked, flags | socket.AI_NUMERICHOST)
        with DaemonThread() as thread:
            return await thread.call(socket.getaddrinfo, *asked, flags)
