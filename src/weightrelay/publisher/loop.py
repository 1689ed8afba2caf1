"""This module has the publisher's event loop, which must be safe in a trainer that forks."""

import socket
from contextlib import suppress
from typing import Any

import uvloop

from weightrelay.runtime.threads import DaemonThread


class PublisherLoop(uvloop.Loop):
    """This loop resolves names without libuv's threads, which uvloop would use. libuv joins those
    threads at exit, and that crashes a forked child, which has none of them."""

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
        # Pass bytes, or a name with an empty label would raise an unexpected UnicodeError.
        name = host.encode() if isinstance(host, str) and host.isascii() else host
        asked = name, port, family, type, proto
        with suppress(socket.gaierror):  # A numeric address needs no lookup.
            return socket.getaddrinfo(*asked, flags | socket.AI_NUMERICHOST)
        with DaemonThread() as thread:
            return await thread.call(socket.getaddrinfo, *asked, flags)
