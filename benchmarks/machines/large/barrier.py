"""Where every member of a run waits for the others. If one dies, the run ends."""

import json
import socket
import time
from contextlib import ExitStack
from typing import Any

from weightrelay.config import split_address

CONNECT_WITHIN_S = 300.0


def serve_barrier(address: str, members: int) -> None:
    with (
        socket.create_server(split_address(address), backlog=members) as server,
        ExitStack() as stack,
    ):
        links = [stack.enter_context(server.accept()[0]) for _ in range(members)]
        readers = [stack.enter_context(link.makefile("rb")) for link in links]
        while True:
            facts: dict[str, Any] = {}
            for reader in readers:
                if not (line := reader.readline()):
                    return
                facts |= json.loads(line)
            reply = json.dumps(facts | {"now": time.time()}).encode() + b"\n"
            for link in links:
                link.sendall(reply)


def connect_when_up(address: str) -> socket.socket:
    give_up_s = time.monotonic() + CONNECT_WITHIN_S
    while True:
        try:
            return socket.create_connection(split_address(address))
        except ConnectionError:
            if time.monotonic() > give_up_s:
                raise
            time.sleep(0.1)


class Barrier:
    def __init__(self, address: str) -> None:
        self._link = connect_when_up(address)
        self._reader = self._link.makefile("rb")

    def meet(self, **facts: object) -> dict[str, Any]:
        """Returns the facts that all have brought, and `now` by the common clock."""
        self._link.sendall(json.dumps(facts).encode() + b"\n")
        if not (line := self._reader.readline()):
            raise ConnectionError("another member of the run has failed: see its log")
        reply: dict[str, Any] = json.loads(line)
        return reply
