"""What a worker and a reader on its host say to each other.

A pin is a connection to the worker's socket, so a reader that dies lets go of it. The worker sends
three lines: its greeting, the grant or its refusal, and then `sound` if the reader hangs up in
time, or `revoked`. A reader that needs one exact version uses a second socket, and begins with a
line that names it. One that wants a folder (see `loans`) sends its grant's token to a third.

It is apart from the reader's side, whose array types would double the time a worker takes to start.
"""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import msgspec

from weightrelay.release import PROTOCOL, mismatch

SOCKET, EXACT_SOCKET, LOAN_SOCKET = "socket", "exact-socket", "loan-socket"
SOUND = b"sound\n"
REVOKED = b"revoked\n"


class Greeting(msgspec.Struct, frozen=True):
    protocol: int | None = None


# A reader that knows of no greeting takes it for the grant, and shows this refusal.
GREETING = msgspec.json.encode(
    {"protocol": PROTOCOL, "refusal": mismatch("the worker", "this program", None)}
)


class Exactly(msgspec.Struct, frozen=True):
    version: Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)]
    hash: str | None  # With it, the pin may be a later stage of a rollout that is running.


class Grant(msgspec.Struct, frozen=True):
    version: int = 0
    hash: str = ""
    file: Annotated[str, msgspec.Meta(pattern=r"^([0-9a-f]+\.safetensors)?\Z")] = ""
    refusal: str | None = None
    labels: dict[str, str] = {}
    header_hash: bytes = b""  # of that file's header, which a reader parses only once
    file_names: tuple[str, ...] = ()  # of the small files
    token: str = ""


class Loan(msgspec.Struct, frozen=True):
    folder: Annotated[str, msgspec.Meta(pattern=r"^(pin-[0-9a-f]+)?\Z")] = ""
    refusal: str = ""


@contextlib.contextmanager
def socket_path(folder: Path, name: str = SOCKET) -> Iterator[str]:
    """A short name for the socket in `folder`, since a socket's may have only 107 bytes."""
    fd = os.open(folder, os.O_PATH)
    try:
        yield f"/proc/self/fd/{fd}/{name}"
    finally:
        os.close(fd)
