"""This module makes the sockets that nodes call and listen on, and sets their options."""

import asyncio
import contextlib
import itertools
import os
import socket
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from typing import TypeVar

import aiohappyeyeballs

from weightrelay.config import split_address
from weightrelay.errors import BadConfig
from weightrelay.net.keyring import Keyring
from weightrelay.runtime import limits
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import cancel

T = TypeVar("T")

CONTROL_TOS = 0x48  # This is DSCP AF21, for low-latency data.
CHANNEL_PREAMBLE = b"\xf7"  # Neither TLS nor HTTP can begin with it.
HANDSHAKE_S = 60.0  # This counts from the connection, and equals asyncio's timeout for TLS.

_BACKLOG = 2048
_KEEPALIVE_S = 8
_LOOK_FOR_DESCRIPTORS_S = 0.05
_LOOKS_BEFORE_A_WARNING, _LOOKS_FOR_A_WARNING = 10, 200
# A stalled reader can leave this much waiting in the kernel, however large the send buffer is.
_UNSENT_BYTES = 2 << 20
_TCP_NOTSENT_LOWAT = 25  # This is Linux's number. conda-forge's Python lacks the name.


def make_socket(address: aiohappyeyeballs.AddrInfoType) -> socket.socket:
    """Makes a socket with TCP keepalive.

    A node that lost power and came back answers probes, but never the request that it was holding.
    Only a packet on that very connection draws the reset that ends the wait.
    """
    made = socket.socket(*address[:3])
    made.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        made.setsockopt(socket.IPPROTO_TCP, option, _KEEPALIVE_S)
    return made


def make_control_socket(address: aiohappyeyeballs.AddrInfoType) -> socket.socket:
    """Makes a socket whose packets are marked, so that a network can let them overtake pieces.

    Replies carry the mark too where the server's kernel has `net.ipv4.tcp_reflect_tos`.
    """
    made = make_socket(address)
    if made.family == socket.AF_INET6:
        made.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_TCLASS, CONTROL_TOS)
    else:
        made.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, CONTROL_TOS)
    return made


async def _hang_up(connection: socket.socket, _host: str, _left_s: float) -> None:
    connection.close()


@contextlib.asynccontextmanager
async def listening(
    address: str,
    keys: Keyring,
    make_protocol: Callable[[], asyncio.Protocol],
    serve_channel: Callable[[socket.socket, str, float], Awaitable[None]] = _hang_up,
    is_plain: bool = False,
) -> AsyncIterator[int]:
    """Listens on an address, and yields the port, for an address that left it to the kernel.

    The loop's `create_server` would keep one TLS context for ever. Callers are accepted here
    instead, each with the current certificates, so that those can be rotated. A port that
    `is_plain` takes only HTTP, without TLS.
    """
    loop = asyncio.get_running_loop()
    tasks: set[asyncio.Task[None]] = set()

    async def serve(connection: socket.socket) -> None:
        deadline_s = loop.time() + HANDSHAKE_S
        with contextlib.suppress(OSError):
            with contextlib.ExitStack() as on_failure:
                on_failure.enter_context(connection)
                async with asyncio.timeout_at(deadline_s):
                    peek = partial(connection.recv, 1, socket.MSG_PEEK)
                    is_channel = await _when_readable(connection, peek) == CHANNEL_PREAMBLE
                if is_channel:
                    connection.recv(1)
                else:
                    _tune_for_http(connection)
                host = connection.getpeername()[0]
                on_failure.pop_all()
            left_s = max(deadline_s - loop.time(), 0.001)  # TLS takes no limit of 0.
            if is_channel:
                await (_hang_up if is_plain else serve_channel)(connection, host, left_s)
            else:
                tls = None if is_plain else keys.server_context()
                await loop.connect_accepted_socket(
                    make_protocol,
                    connection,
                    ssl=tls,
                    ssl_handshake_timeout=left_s if tls else None,
                )

    async def accept(listener: socket.socket) -> None:
        connection, _ = await _when_readable(listener, listener.accept)
        connection.setblocking(False)
        tasks.add(serving := asyncio.create_task(serve(connection)))
        serving.add_done_callback(tasks.discard)
        # The kernel gives out the lowest free descriptor, so all those below this one are in use.
        if connection.fileno() >= limits.most_files_for_callers():
            await _wait_for_descriptors(listener)
        await asyncio.sleep(0)  # A flood of callers mustn't stop everything else.

    limits.raise_open_files_limit()
    with contextlib.ExitStack() as stack:
        listeners = bind(address, stack)
        for listener in listeners:
            tasks.add(asyncio.create_task(forever("accept a caller", partial(accept, listener))))
        try:
            yield listeners[0].getsockname()[1]
        finally:
            await cancel(tasks)


async def _wait_for_descriptors(listener: socket.socket) -> None:
    """Leaves further callers in the kernel's queue, so that they can't starve the node's work."""
    for look in itertools.count(1):
        os.close(lowest_free := os.dup(listener.fileno()))
        if lowest_free < limits.most_files_for_callers():
            return
        if look % _LOOKS_FOR_A_WARNING == _LOOKS_BEFORE_A_WARNING:
            limit = limits.open_files_limit()
            logger.warning("callers wait, as only %d files may be open: %s", limit, limits.ADVICE)
        await asyncio.sleep(_LOOK_FOR_DESCRIPTORS_S)


async def _when_readable(it: socket.socket, read: Callable[[], T]) -> T:
    """Retries `read` until it succeeds. The loop's own `sock_accept` crashes if it is cancelled
    just as a caller connects."""
    loop = asyncio.get_running_loop()
    while True:
        with contextlib.suppress(BlockingIOError):
            return read()
        is_readable = asyncio.Event()
        loop.add_reader(it, is_readable.set)
        try:
            await is_readable.wait()
        finally:
            loop.remove_reader(it)


def _tune_for_http(connection: socket.socket) -> None:
    """Tunes a connection for the link, since a server can't tell whether the caller is there."""
    connection.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _UNSENT_BYTES)
    use_bbr(connection)


def use_bbr(connection: socket.socket) -> None:
    """Turns on BBR. The usual CUBIC almost stops on a long link that loses one packet in 1,000."""
    with contextlib.suppress(OSError):  # `doctor` says how to allow it.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")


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
        _LISTENERS.add(listener)
        listener.setblocking(False)
    return listeners


def _close_listeners() -> None:
    """Closes listeners in a trainer's forked child, which would otherwise keep the ports bound."""
    for listener in _LISTENERS:
        if (fd := listener.detach()) >= 0:  # The event loop would put off a plain `close`.
            os.close(fd)


_LISTENERS = weakref.WeakSet[socket.socket]()
os.register_at_fork(after_in_child=_close_listeners)
