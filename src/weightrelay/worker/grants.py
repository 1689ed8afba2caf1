"""What a worker and a reader on its host say to each other.

A pin is a connection to the worker's socket, so a reader that dies lets go of it. The worker sends
one line to grant or refuse it, and one more: `sound` if the reader hangs up in time, or `revoked`.

It is apart from the reader's side, whose array types would double the time a worker takes to start.
"""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import msgspec

SOCKET = "socket"
SOUND = b"sound\n"
REVOKED = b"revoked\n"


class Grant(msgspec.Struct, frozen=True):
    version: int = 0
    hash: str = ""
    file: Annotated[str, msgspec.Meta(pattern=r"^([0-9a-f]+\.safetensors)?\Z")] = ""
    refusal: str | None = None
    labels: dict[str, str] = {}
    header_hash: bytes = b""  # of that file's header, which a reader parses only once
    file_names: tuple[str, ...] | None = None  # of the small files. An older worker gives none.


@contextlib.contextmanager
def socket_path(folder: Path) -> Iterator[str]:
    """A short name for the socket in `folder`, since a socket's may have only 107 bytes."""
    fd = os.open(folder, os.O_PATH)
    try:
        yield f"/proc/self/fd/{fd}/{SOCKET}"
    finally:
        os.close(fd)
