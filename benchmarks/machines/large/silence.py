"""A machine that is lost says nothing. One whose process is killed resets each connection."""

import socket
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager


@contextmanager
def towards(hosts: Iterable[str]) -> Iterator[None]:
    """Drops all that this machine sends to those. It needs root, unless there are none."""
    addresses = set(map(socket.gethostbyname, hosts))

    def routes(verb: str) -> None:
        lines = "".join(f"route {verb} blackhole {address}\n" for address in addresses)
        subprocess.run(["ip", "-batch", "-"], input=lines, text=True, check=True)

    routes("add")
    try:
        yield
    finally:
        routes("del")
