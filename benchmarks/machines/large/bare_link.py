"""What the machines can carry: a delta's worth of random bytes, in plain TCP on kept connections.

Each hop of a delta's way is timed alone, and then all of them at once.
"""

import os
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from benchmarks.machines.large.barrier import connect_when_up
from benchmarks.machines.large.plan import Role
from weightrelay.config import split_address

_BLOCK_BYTES = 1 << 20


class Hop(NamedTuple):
    senders: Role
    receivers: Role
    is_divided: bool  # among the receivers. Otherwise each takes all of it.


HOPS = {
    "link": Hop("store", "relay", is_divided=True),
    "upload": Hop("trainer", "store", is_divided=False),
    "exchange": Hop("relay", "relay", is_divided=True),
    "spread": Hop("relay", "worker", is_divided=True),
}
TRIALS = {name: [name] for name in HOPS} | {"all": list(HOPS)}


def send_on_request(address: str) -> None:
    block = memoryview(os.urandom(_BLOCK_BYTES))

    def answer(link: socket.socket) -> None:
        with link:
            while request := link.recv(8, socket.MSG_WAITALL):
                for left_bytes in range(int.from_bytes(request), 0, -_BLOCK_BYTES):
                    link.sendall(block[:left_bytes])

    with socket.create_server(split_address(address)) as server:
        while True:
            threading.Thread(target=answer, args=[server.accept()[0]], daemon=True).start()


class Receiver:
    def __init__(self, senders: list[str]) -> None:
        self._pool = ThreadPoolExecutor(len(senders))
        self._links = list(self._pool.map(connect_when_up, senders))

    def take(self, size_bytes: int) -> None:
        def receive(link: socket.socket) -> None:
            left_bytes, buffer = size_bytes // len(self._links), bytearray(_BLOCK_BYTES)
            link.sendall(left_bytes.to_bytes(8))
            while left_bytes:
                if not (count := link.recv_into(buffer)):
                    raise ConnectionError("a connection over the link closed early")
                left_bytes -= count

        list(self._pool.map(receive, self._links))
