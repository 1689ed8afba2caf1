"""TCP and TLS on the event loop: aiofastnet, which costs far less than asyncio's own.

Three of its faults (in 1.2) are stepped round here. It crashes on an SNI callback, so callers are
accepted one by one, each with the credentials of the moment. And what it has received but not yet
decrypted when reading is paused stays there until more arrives, so it never receives more at once
than it hands over at once. It reads each peer's certificate by way of a temporary file, so it is
given files in memory: or a node whose disk was full could reach nobody.
"""

import asyncio
import contextlib
import importlib
import os
import socket
import ssl
from collections.abc import AsyncIterator, Callable, Iterator
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import aiofastnet
import aiohappyeyeballs

from weightrelay.config import split_address
from weightrelay.errors import BadConfig
from weightrelay.io.keys.keyring import Keyring, Role
from weightrelay.io.process import unexpected
from weightrelay.io.process.retries import forever
from weightrelay.io.process.tasks import cancel

CONTROL_TOS = 0x48  # DSCP AF21: low-latency data

_BACKLOG = 2048
_KEEPALIVE_S = 8
# Each connection has two buffers for TLS. Large ones save calls, but workers and relays have many.
_ROOMY_BYTES = 224 << 10  # With one record left over from before, still under 256 KiB.
_TIGHT_BYTES = 2 * ((16 << 10) + 64)  # two records
# What a reader that has stopped can leave waiting in the kernel, however large the send buffer.
_UNSENT_BYTES = 2 << 20


@contextlib.contextmanager
def _file_in_memory(**_: object) -> Iterator[SimpleNamespace]:
    """It stays open until it is "unlinked"."""
    fd = os.memfd_create("certificate")
    yield SimpleNamespace(name=f"/proc/self/fd/{fd}", write=lambda pem: os.write(fd, pem.encode()))


with contextlib.suppress(ImportError):  # Then it goes through the `ssl` module, and needs no file.
    vars(importlib.import_module("aiofastnet.ssl_engine_direct")).update(
        tempfile=SimpleNamespace(NamedTemporaryFile=_file_in_memory),
        os=SimpleNamespace(**vars(os) | {"unlink": lambda path: os.close(int(Path(path).name))}),
    )


def take_over_connections(role: Role) -> None:
    """Of the running loop, since aiohttp's client can't be handed a transport in any other way."""
    loop = asyncio.get_running_loop()
    vars(loop)["create_connection"] = partial(_create_connection, _buffer_bytes(role))
    loop.set_exception_handler(report_loop_error)


def report_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """A peer that hangs up is no crash. If it does so just as a reply resumes, asyncio closes the
    socket twice and trips; if during the handshake, aiofastnet reports it as a bug."""
    closed_twice = "._call_connection_lost(" in context["message"] and (
        str(context.get("exception")) == "'NoneType' object has no attribute 'close'"
    )
    if closed_twice or context["message"] == "SSL handshake failed":
        return
    error = context.get("exception")
    if error and not isinstance(error, unexpected.EXPECTED):
        unexpected.report("run a callback or a task", error)
    else:
        loop.default_exception_handler(context)


async def connect(address: str) -> socket.socket:
    loop = asyncio.get_running_loop()
    places = await loop.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)
    return await aiohappyeyeballs.start_connection(places, socket_factory=make_socket)


def make_socket(address: aiohappyeyeballs.AddrInfoType) -> socket.socket:
    """A node that lost power and came back answers probes, but never the request that it was
    holding. Only a packet on that very connection draws the reset that ends the wait."""
    made = socket.socket(*address[:3])
    made.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        made.setsockopt(socket.IPPROTO_TCP, option, _KEEPALIVE_S)
    return made


def make_control_socket(address: aiohappyeyeballs.AddrInfoType) -> socket.socket:
    """Marked, so that a network can let it pass the pieces. Replies carry the mark too where the
    server's kernel has `net.ipv4.tcp_reflect_tos`."""
    made = make_socket(address)
    if made.family == socket.AF_INET6:
        made.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_TCLASS, CONTROL_TOS)
    else:
        made.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, CONTROL_TOS)
    return made


@contextlib.asynccontextmanager
async def listening(
    address: str, keys: Keyring, make_protocol: Callable[[], asyncio.Protocol]
) -> AsyncIterator[int]:
    """Gives the port, for an address that left it to the kernel."""
    loop = asyncio.get_running_loop()
    tasks: set[asyncio.Task[None]] = set()

    async def shake_hands(connection: socket.socket) -> None:
        options = _tls_options(keys.server_context(), _buffer_bytes(keys.role))
        with contextlib.suppress(OSError):
            await aiofastnet.connect_accepted_socket(loop, make_protocol, connection, **options)

    async def accept(listener: socket.socket) -> None:
        connection = await _accept(listener)
        tasks.add(handshake := asyncio.create_task(shake_hands(connection)))
        handshake.add_done_callback(tasks.discard)
        await asyncio.sleep(0)  # A flood of callers mustn't stop everything else.

    with contextlib.ExitStack() as stack:
        listeners = bind(address, stack)
        for listener in listeners:
            tasks.add(asyncio.create_task(forever("accept a caller", partial(accept, listener))))
        try:
            yield listeners[0].getsockname()[1]
        finally:
            await cancel(tasks)


async def _accept(listener: socket.socket) -> socket.socket:
    """The loop's own `sock_accept` crashes if it is cancelled just as a caller comes."""
    loop = asyncio.get_running_loop()
    while True:
        with contextlib.suppress(BlockingIOError):
            connection, _ = listener.accept()
            connection.setblocking(False)
            return connection
        has_caller = asyncio.Event()
        loop.add_reader(listener, has_caller.set)
        try:
            await has_caller.wait()
        finally:
            loop.remove_reader(listener)


async def _create_connection(
    buffer_bytes: int, *args: Any, **options: Any
) -> tuple[asyncio.Transport, Any]:
    options |= _tls_options(options.get("ssl"), buffer_bytes)
    return await aiofastnet.create_connection(asyncio.get_running_loop(), *args, **options)


def _buffer_bytes(role: Role) -> int:
    return _TIGHT_BYTES if role in (Role.WORKER, Role.RELAY) else _ROOMY_BYTES


def _tls_options(tls: ssl.SSLContext | None, buffer_bytes: int) -> dict[str, Any]:
    sizes = dict.fromkeys(("ssl_incoming_bio_size", "ssl_outgoing_bio_size"), buffer_bytes)
    return {"ssl": tls, **sizes} if tls else {}


def bind(address: str, stack: contextlib.ExitStack) -> list[socket.socket]:
    try:
        found = socket.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)
        listeners = [
            stack.enter_context(socket.create_server(place, family=family, backlog=_BACKLOG))
            for family, *_, place in dict.fromkeys(found)
        ]
    except OSError as error:
        reason = os.strerror(error.errno) if error.errno and error.errno > 0 else error
        raise BadConfig(
            f"can't listen on {address}: {reason}; free that port, or change the address"
        ) from None
    for listener in listeners:
        listener.setblocking(False)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, _UNSENT_BYTES)
        # CUBIC, the usual default, all but stops on a long link that loses one packet in 1,000.
        with contextlib.suppress(OSError):  # `doctor` says how to allow it.
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
    return listeners
