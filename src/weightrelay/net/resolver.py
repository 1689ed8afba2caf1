"""This module resolves host names, so that a hung lookup of a worker delays no store or relay.

Any worker can make other nodes look up a name of its choice, and a lookup can't be cancelled. The
event loop has few threads for lookups: uvloop makes two at a time. So workers' names get their own
threads.
"""

import asyncio
import ipaddress
import socket
from collections.abc import Callable

from aiohappyeyeballs import AddrInfoType
from aiohttp import ThreadedResolver
from aiohttp.abc import ResolveResult

from weightrelay.config import split_address
from weightrelay.runtime.tasks import mark_seen
from weightrelay.runtime.threads import DaemonThread

_MOST_THREADS = 64
# aiohttp never abandons a lookup, so without this timeout the queue could grow for ever.
_TURN_S = 5.0


class Resolver(ThreadedResolver):
    def __init__(self, is_worker: Callable[[str, int], bool]) -> None:
        super().__init__()
        self._is_worker = is_worker
        self._turns = asyncio.Semaphore(_MOST_THREADS)

    async def places_of(self, address: str) -> list[AddrInfoType]:
        """Resolves an address for a connection that aiohttp doesn't make."""
        host, port = split_address(address)
        try:
            hosts = [ipaddress.ip_address(host)]
        except ValueError:
            # If the caller gives up, the lookup must keep its slot for as long as its thread runs.
            lookup = asyncio.ensure_future(self.resolve(host, port, socket.AF_UNSPEC))
            lookup.add_done_callback(mark_seen)
            hosts = [ipaddress.ip_address(it["host"]) for it in await asyncio.shield(lookup)]
        families = {4: socket.AF_INET, 6: socket.AF_INET6}
        return [(families[it.version], socket.SOCK_STREAM, 0, "", (str(it), port)) for it in hosts]

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        if not self._is_worker(host, port):
            return await super().resolve(host, port, family)
        async with asyncio.timeout(_TURN_S):
            await self._turns.acquire()
        try:
            with DaemonThread() as thread:
                found = await thread.call(
                    socket.getaddrinfo, host, port, family, socket.SOCK_STREAM
                )
        except UnicodeError:
            raise socket.gaierror("its name has an empty or overlong label") from None
        finally:
            self._turns.release()
        flags = socket.AI_NUMERICHOST | socket.AI_NUMERICSERV
        return [
            ResolveResult(
                hostname=host, host=str(at[0]), port=port, family=kind, proto=proto, flags=flags
            )
            for kind, _, proto, _, at in found
        ]
