"""Ports for servers that bind them some time after they were chosen."""

import socket

_HELD: list[socket.socket] = []


def reserved_port() -> int:
    """A port that was bound and then freed may be given to anyone. So this one stays bound, but
    not listening, and the kernel then lets only a server that asks for it by number have it."""
    _HELD.append(holder := socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
    holder.bind(("127.0.0.1", 0))
    return int(holder.getsockname()[1])
