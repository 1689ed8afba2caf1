"""This module defines the messages between a worker and a *reader*, another process on its host.

A pin is a connection to the worker's socket, so a reader that dies releases its pin. The worker
sends three lines: its greeting, the grant or a refusal, and then `sound` if the reader hangs up in
time, or `revoked`. A reader that needs one exact version uses a second socket, and begins with a
line that names the version. A reader that wants a folder (see `loans`) sends its grant's token to a
third socket. A program that serves its own copy of the weights reports to a fourth (see `loader`).

This module is separate from the reader's side, whose array types would double a worker's start
time.
"""

import contextlib
import os
import socket
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import msgspec

from weightrelay.config import Cluster
from weightrelay.release import PROTOCOL, mismatch

SOCKET, EXACT_SOCKET, LOAN_SOCKET = "socket", "exact-socket", "loan-socket"
LOADER_SOCKET = "loader-socket"
SOUND = b"sound\n"
REVOKED = b"revoked\n"


class Greeting(msgspec.Struct, frozen=True):
    """This names a worker's release and cluster. A reader finds the socket by names alone, and two
    clusters on one host may have been given the same names."""

    protocol: int | None = None
    # An older reader takes the greeting for the grant, and shows this refusal.
    refusal: str | None = None
    cluster: str = ""
    cluster_id: str | None = None
    members: frozenset[str] = frozenset()

    @classmethod
    def of(cls, cluster: Cluster) -> "Greeting":
        refusal = mismatch("the worker", "this program", None)
        return cls(PROTOCOL, refusal, cluster.cluster, cluster.id, frozenset(cluster.members))

    def is_of(self, cluster: Cluster) -> bool:
        """Returns whether the worker belongs to this cluster.

        A file that was written by hand has no id, and a copy has its original's. So the two must
        also share a server's address. One is enough, since servers are moved one at a time.
        """
        shares_a_server = not self.members.isdisjoint(cluster.members)
        return cluster.may_be(self.cluster, self.cluster_id) and shares_a_server


class Exactly(msgspec.Struct, frozen=True):
    version: Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)]
    hash: str | None  # With a hash, the pin may be a later stage of a running rollout.


class Grant(msgspec.Struct, frozen=True):
    version: int = 0
    hash: str = ""
    file: Annotated[str, msgspec.Meta(pattern=r"^([0-9a-f]+\.safetensors)?\Z")] = ""
    refusal: str | None = None
    labels: dict[str, str] = {}
    header_hash: bytes = b""  # This is of that file's header, which a reader parses only once.
    file_names: tuple[str, ...] = ()  # These name the small files.
    token: str = ""
    # This counts the whole version's, of which a replica's host has only some.
    tensor_count: int = 0


class Loan(msgspec.Struct, frozen=True):
    folder: Annotated[str, msgspec.Meta(pattern=r"^(pin-[0-9a-f]+)?\Z")] = ""
    refusal: str = ""


class Serving(msgspec.Struct, frozen=True):
    """A `Loader` sends this repeatedly on one connection. Version 0 means none."""

    version: Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)] = 0
    hash: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{0,64}\Z")] = ""
    epoch: str = ""  # This was the worker's epoch just before that version was pinned.
    asks_to_serve: bool = False  # This asks whether a new rollout may be served.
    is_leaving: bool = False


class Advice(msgspec.Struct, frozen=True):
    newest: int  # The worker has this version.
    epoch: str  # A copy from any other epoch may be damaged, and must be loaded again.
    refusal: str | None = None  # This says why the program must refuse that rollout.


def read_line(link: socket.socket) -> bytes:
    """Reads one line, and leaves the next in the socket, where `revoked` looks for it."""
    line = b""
    while not line.endswith(b"\n") and (peeked := link.recv(8192, socket.MSG_PEEK)):
        line += link.recv(peeked.find(b"\n") + 1 or len(peeked))
    return line


@contextlib.contextmanager
def socket_path(folder: Path, name: str = SOCKET) -> Iterator[str]:
    """Yields a short path to the socket in `folder`, since a socket's may have only 107 bytes."""
    fd = os.open(folder, os.O_PATH)
    try:
        yield f"/proc/self/fd/{fd}/{name}"
    finally:
        os.close(fd)
