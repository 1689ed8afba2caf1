"""This module runs OpenSSH's client for a worker that has no inbound port.

One connection to the router's host forwards both ways: a port there leads to the worker's plain
port, and a socket here leads to the router. See journal/routers.md.
"""

import asyncio
import contextlib
import os
import re
import shlex
import shutil
from collections.abc import AsyncIterator
from pathlib import Path
from subprocess import DEVNULL, PIPE
from typing import NoReturn
from urllib.parse import urlsplit

from weightrelay.config import RegionSettings, join_address
from weightrelay.errors import BadConfig, Unavailable
from weightrelay.protocol.reports import printable

LOOPBACK = "127.0.0.1"

_OPTIONS = (
    *("BatchMode=yes", "ExitOnForwardFailure=yes", "StreamLocalBindUnlink=yes"),
    *("ConnectTimeout=10", "ServerAliveInterval=5", "ServerAliveCountMax=3"),
    "LogLevel=INFO",  # At this level ssh says which port the server has picked.
    "ControlPath=none",  # A shared connection would keep the forwards after this process.
)
_ALLOCATED = re.compile(rf"Allocated port (\d+) for remote forward to {LOOPBACK}:")
_OPEN_S = 30.0


class Tunnel:
    def __init__(self, log: asyncio.StreamReader, router_socket: str) -> None:
        self._log, self._last_words = log, ""
        self.router_socket = router_socket
        self.far_address = ""  # The router's host reaches this worker at this address.

    async def opened(self) -> None:
        while not (allocated := _ALLOCATED.match(await self._read_line())):
            pass
        self.far_address = join_address(LOOPBACK, int(allocated[1]))

    async def broken(self) -> NoReturn:
        while True:
            await self._read_line()

    async def _read_line(self) -> str:
        if not (line := await self._log.readline()):
            raise Unavailable(f"ssh has ended: {self._last_words}")
        self._last_words = printable(line.decode(errors="replace").strip())
        return self._last_words


def _command(tunnel: str, *forwards: str) -> list[str]:
    """Returns the command for a region's `tunnel`. The kernel ends it when its parent dies."""
    for program, package in ("ssh", "openssh-client"), ("setpriv", "util-linux"):
        if not shutil.which(program):
            raise BadConfig(f"this region's tunnel needs {program}: install {package}")
    options = (f"-o{option}" for option in _OPTIONS)
    return ["setpriv", "--pdeathsig=KILL", "ssh", "-N", *options, *forwards, *shlex.split(tunnel)]


@contextlib.asynccontextmanager
async def open_tunnel(
    region: RegionSettings, root_dir: Path, socket_dir: Path, port: int
) -> AsyncIterator[Tunnel]:
    """Forwards to this host's `port`. Paths among ssh's arguments start at `root_dir`."""
    router = urlsplit(str(region.router))
    target = join_address(str(router.hostname), router.port or 80)
    async with contextlib.AsyncExitStack() as stack:
        # A socket's path may have only 107 bytes, so the folder is named by a descriptor.
        stack.callback(os.close, folder := os.open(socket_dir, os.O_PATH))
        socket_path = f"/proc/{os.getpid()}/fd/{folder}/router.socket"
        forwards = f"-R{LOOPBACK}:0:{LOOPBACK}:{port}", f"-L{socket_path}:{target}"
        ssh = await asyncio.create_subprocess_exec(
            *_command(str(region.tunnel), *forwards),
            cwd=root_dir,
            stdin=DEVNULL,
            stdout=DEVNULL,
            stderr=PIPE,
        )
        stack.push_async_callback(_end, ssh)
        assert ssh.stderr is not None
        tunnel = Tunnel(ssh.stderr, socket_path)
        try:
            await asyncio.wait_for(tunnel.opened(), _OPEN_S)
        except TimeoutError:
            raise Unavailable(f"ssh has opened no port within {_OPEN_S:g} s") from None
        yield tunnel


async def _end(ssh: asyncio.subprocess.Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        ssh.kill()
    await ssh.wait()
