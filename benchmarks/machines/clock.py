"""One clock for all the machines, read as NTP would."""

import contextlib
import socket
import struct
import time

from benchmarks.machines.records import Offset
from weightrelay.config import split_address

UNREAD_S = 1000.0  # the error, if the clock is out of reach
_READINGS = 5
_TIME = struct.Struct("!d")


def tell_time(address: str) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(split_address(address))
        while True:
            _, asker = server.recvfrom(1)
            server.sendto(_TIME.pack(time.time()), asker)


def read_offset(address: str) -> Offset:
    """From the quickest exchange. Its error assumes nothing about the two directions."""
    offsets = [Offset(0.0, UNREAD_S)]
    for _ in range(_READINGS):
        with socket.socket(type=socket.SOCK_DGRAM) as link, contextlib.suppress(OSError):
            link.settimeout(0.5)
            link.connect(split_address(address))
            asked_at = time.time()
            link.send(b"?")
            [told] = _TIME.unpack(link.recv(_TIME.size))
            half_s = (time.time() - asked_at) / 2
            offsets.append(Offset(told - asked_at - half_s, half_s))
    return min(offsets, key=lambda offset: offset.error_s)
