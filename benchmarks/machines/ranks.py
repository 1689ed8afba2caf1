"""One machine of a sharded trainer, which is restarted with other machines and ranks by a plan.

Every machine makes the whole model from the same seed, and gives its ranks only their rows. So it
knows, without them, the hash that one process would have published.
"""

import multiprocessing
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import pairwise
from multiprocessing.connection import Connection
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Any, Self

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

from benchmarks.machines.clock import read_offset
from benchmarks.machines.records import Called, Published, append, digest_of, tokens_of
from weightrelay import Publisher, Ranks, Rows
from weightrelay.config import load_cluster
from weightrelay.errors import WeightRelayError
from weightrelay.local.synth import Synth
from weightrelay.runtime.threads import core_count
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import hash_chunk, hash_weights
from weightrelay.weights.layout import Layout, Tensor

_FIRST_PORT = 7600  # Each job has its own, as a machine that was left out comes early to the next.
_WIDTH = 8192  # Llama 70B's
_WIDE_TENSORS = 5


@dataclass(frozen=True, slots=True)
class Job:
    """Processes that open a publisher together. They give up at their first failure."""

    machines: range
    ranks_each: int
    steps: int

    @classmethod
    def parse(cls, text: str) -> Self:
        first, last, ranks_each, steps = map(int, re.split("[-x:]", text))
        return cls(range(first, last + 1), ranks_each, steps)


@dataclass(slots=True)
class Machine:
    config: Path
    hosts: list[str]
    index: int
    clock: str
    record: Path

    def run(self, synth: Synth, layout: Layout, plan: list[Job]) -> None:
        first = 0
        with NamedTemporaryFile(dir="/dev/shm") as file:
            data = np.memmap(file.name, np.uint8, "w+", shape=layout.size_bytes)
            for port, job in enumerate(plan, _FIRST_PORT):
                with self._ranks(job, port, layout, file.name) as ranks:
                    for step in range(first, first + job.steps):
                        changed = synth.step() if step else None
                        if ranks:
                            data[:] = synth.data
                            if not self._publish(ranks, step, layout, data, changed):
                                ranks = []
                first += job.steps

    @contextmanager
    def _ranks(self, job: Job, port: int, layout: Layout, path: str) -> Iterator[list[Connection]]:
        count, pipes, processes = len(job.machines) * job.ranks_each, [], []
        leader = f"{self.hosts[job.machines[0]]}:{port}"
        for rank in range(count):
            if job.machines[rank // job.ranks_each] == self.index:
                ours, theirs = multiprocessing.Pipe()
                arguments = (theirs, job, Ranks(rank, count, leader), list(layout.tensors), path)
                # A fork would keep a second copy of whatever `synth` overwrites.
                process = multiprocessing.get_context("spawn").Process(
                    target=self._be_rank, args=arguments, daemon=True
                )
                process.start()
                theirs.close()
                pipes.append(ours)
                processes.append(process)
        for pipe in pipes:
            pipe.recv()
        yield pipes
        for pipe, process in zip(pipes, processes, strict=True):
            pipe.send(None)
            process.join()

    def _publish(
        self,
        ranks: list[Connection],
        step: int,
        layout: Layout,
        data: NDArray[np.uint8],
        changed: float | None,
    ) -> bool:
        hashes = b"".join(hash_chunk(data.data[chunk.in_data]) for chunk in layout.chunks)
        truth = hash_weights(layout, hashes), digest_of(_views(layout, data)), tokens_of(data.data)
        for rank in ranks:
            rank.send(step)
        calls: list[Called] = [rank.recv() for rank in ranks]
        for call in calls:
            append(self.record, call)
        if (own := calls[0]).rank == 0 and own.version:
            sizes = (layout.size_bytes, own.version.size_bytes, changed)
            times = (own.called_at, own.returned_at, own.offset)
            append(self.record, Published(own.version.number, *truth, *sizes, *times))
        return all(call.version for call in calls)

    def _be_rank(
        self, pipe: Connection, job: Job, ranks: Ranks, tensors: list[Tensor], path: str
    ) -> None:
        shards = {}
        for name, whole in _views(Layout(tensors), np.memmap(path, np.uint8, "r")).items():
            start, stop = (len(whole) * r // ranks.count for r in (ranks.rank, ranks.rank + 1))
            shards[name] = Rows(whole[start:stop], start=start, total=len(whole))
        threads = max(1, core_count() // job.ranks_each)
        with Publisher(self.config, ranks=ranks, threads=threads) as publisher:
            pipe.send("open")
            for step in _spaced(pipe, load_cluster(self.config).settings.min_publish_interval_s):
                offset, called_at, version, error = read_offset(self.clock), time.time(), None, None
                try:
                    version = publisher.publish(shards, step=step)
                except WeightRelayError as failure:
                    error = f"{type(failure).__name__}: {failure}"
                who = (step, ranks.rank, ranks.count, len(job.machines))
                pipe.send(Called(*who, version, error, called_at, time.time(), offset))


def widened(layout: Layout) -> Layout:
    """The same bytes as a few matrices, whose shards are many chunks long, as a 70B model's are."""
    rows, rest = divmod(layout.size_bytes // 2, _WIDTH)
    edges = [rows * index // _WIDE_TENSORS for index in range(_WIDE_TENSORS + 1)]
    shapes = [*((stop - start, _WIDTH) for start, stop in pairwise(edges)), (rest,)]
    return Layout(Tensor(f"wide.{i}", DTYPES["BF16"], shape) for i, shape in enumerate(shapes))


def _spaced(pipe: Connection, min_publish_interval_s: float) -> Iterator[int]:
    """The steps to publish, so far apart that no commit has to wait its turn."""
    while True:
        time.sleep(min_publish_interval_s)
        if (step := pipe.recv()) is None:
            return
        yield step


def _views(layout: Layout, data: NDArray[np.uint8]) -> dict[str, NDArray[Any]]:
    return {
        tensor.name: data[layout.starts_bytes[tensor.name] :][: tensor.size_bytes]
        .view(ml_dtypes.bfloat16)
        .reshape(tensor.shape)
        for tensor in layout.tensors
    }
