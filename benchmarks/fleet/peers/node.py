"""What a peer's process is told, and how it answers: by small files in a folder of its own."""

import mmap
import sys
import time
from collections.abc import Callable, Iterator
from itertools import count
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from weightrelay.local.network import Role

POLL_S = 0.01
FIRST_VERSION = 1  # which every process starts from, and which is not timed


class Job(msgspec.Struct, frozen=True):
    role: Role
    folder: str
    truth: str  # The weights. A worker may read them only before it is ready.
    upstream: list[str]  # each a host:port
    ports: list[int]
    poll_s: float

    @property
    def home(self) -> Path:
        return Path(self.folder)

    @property
    def weights_dir(self) -> Path:
        """A worker's weights are the files in here, in order of their names."""
        return self.home / "weights"

    def requests(self) -> Iterator[int]:
        """Yields each version's number once the trainer is to publish it."""
        for version in count(FIRST_VERSION + 1):
            while not (self.home / f"publish-{version}").exists():
                time.sleep(POLL_S)
            self.mark(f"called-{version}")
            yield version
            self.mark(f"done-{version}")

    def mark(self, event: str) -> None:
        """By the monotonic clock, which all of a machine's processes share."""
        write_whole(self.home / event, str(time.monotonic()).encode())


def write_whole(path: Path, data: bytes) -> None:
    draft = path.with_suffix(".draft")
    draft.write_bytes(data)
    draft.replace(path)


def mapped(path: str | Path, writable: bool = False) -> NDArray[np.uint8]:
    protection = mmap.PROT_READ | (mmap.PROT_WRITE if writable else 0)
    with Path(path).open("r+b" if writable else "rb") as file:
        memory = mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, protection)
    return np.frombuffer(memory, np.uint8)


def play(**roles: Callable[[Job], None]) -> None:
    job = msgspec.json.decode(sys.argv[1], type=Job)
    roles[job.role](job)
