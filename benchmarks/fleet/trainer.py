"""The publisher, in a process of its own so that its cores, memory and NIC are its alone."""

import mmap
import os
import subprocess
import sys
import time
from collections.abc import Collection
from pathlib import Path
from typing import Self

import msgspec
import numpy as np

import weightrelay
from benchmarks.fleet.weights import SharedWeights, tensors_of
from weightrelay.errors import Unavailable
from weightrelay.local.launcher import LocalCluster
from weightrelay.weights.layout import Layout

REPOSITORY = Path(__file__).parents[2]


class Published(msgspec.Struct, frozen=True):
    number: int
    hash: str
    size_bytes: int
    raw_bytes: int
    # By the monotonic clock, which all of a machine's processes share.
    called_at: float
    returned_at: float


class Trainer:
    def __init__(
        self, cluster: LocalCluster, weights: SharedWeights, cpus: Collection[int]
    ) -> None:
        self._weights = weights
        self._log_path = cluster.dir / "logs" / "trainer.log"
        self._command = [
            *cluster.placements["trainer"].prefix,
            *("setpriv", "--pdeathsig", "KILL"),  # in case the harness is killed during a publish
            *("taskset", "--cpu-list", ",".join(map(str, cpus))),
            *(sys.executable, "-m", __name__, str(cluster.config_path), str(weights.fd)),
        ]

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()

    def start(self) -> None:
        with self._log_path.open("ab") as log:
            self._process = subprocess.Popen(
                self._command,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                pass_fds=[self._weights.fd],
                cwd=REPOSITORY,
                text=True,
            )
        self.pid = self._process.pid
        self._read_line()

    def kill(self) -> None:
        with self._process:
            self._process.kill()

    def publish(self) -> Published:
        """Publishes whatever the shared weights hold."""
        print(self._weights.layout.encoded.hex(), file=self._process.stdin, flush=True)
        return msgspec.json.decode(self._read_line(), type=Published)

    def _read_line(self) -> str:
        assert self._process.stdout is not None
        if line := self._process.stdout.readline():
            return str(line)
        last_words = self._log_path.read_text().strip().rpartition("\n")[2]
        raise Unavailable(f"the trainer died: {last_words}")


def publish_on_request(config_path: str, fd: int) -> None:
    # All of it is resident from the start, so any memory above its size is the publisher's.
    flags = mmap.MAP_SHARED | mmap.MAP_POPULATE
    data = np.frombuffer(mmap.mmap(fd, os.fstat(fd).st_size, flags, mmap.PROT_READ), np.uint8)
    with weightrelay.Publisher(config_path) as publisher:
        print("ready", flush=True)
        for step, line in enumerate(sys.stdin):
            tensors = tensors_of(Layout.decode(bytes.fromhex(line)), data)
            called_at = time.monotonic()
            v = publisher.publish(tensors, step=step, new_layout=True)  # as replayed files may have
            done = Published(
                v.number, v.hash, v.size_bytes, v.raw_bytes, called_at, time.monotonic()
            )
            print(msgspec.json.encode(done).decode(), flush=True)


if __name__ == "__main__":
    publish_on_request(sys.argv[1], int(sys.argv[2]))
