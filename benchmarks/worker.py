"""One real worker beside its bare kernel: a version, a restart after a kill, and a cold join.

A version is timed with the trainer at rest: it waits at the relays, which are frozen before the
worker can ask for any of it. The time runs from the relays' thaw until the worker serves. The
worker has its cores to itself, and fetches over TLS on them too. The model is one synthetic tile
many times over, so that the trainer needs no memory for it. After each timing, every byte that the
worker serves is compared with the tile.
"""

import json
import mmap
import os
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import cycle, islice
from pathlib import Path
from typing import NamedTuple

import ml_dtypes
import numpy as np

import weightrelay
from benchmarks.command import run
from benchmarks.process import loop_cpu_s, memory_status, process_cpu_s
from weightrelay.codec.tables import (
    Buffer,
    ByteRows,
    Places,
    RecordSpace,
    check_rows,
    decode_rows,
    encode_rows,
    hash_rows,
    prove_rows,
)
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.synth import Synth
from weightrelay.net.compatibility import HEADERS
from weightrelay.protocol.timing import TIMING
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import CHUNK_BYTES
from weightrelay.worker.room import PATCH_SHARE

WORKER, NEWCOMER = "us-worker-1", "us-worker-2"
_TILE_BYTES = 256 << 20
_BARE_TILES = 8  # far more than any cache holds
_BARE_CHUNKS = 32  # in one call
_PATIENCE_S = 300.0


class Model:
    def __init__(self, size_bytes: int, count: int) -> None:
        self._synth = Synth(_TILE_BYTES + (8 << 20), 0.03, seed=1)
        self.tile = self._synth.data[-_TILE_BYTES:]  # The few FP32 tensors come first.
        words, each = self.tile.view(ml_dtypes.bfloat16), size_bytes // count // 2
        if each > len(words):
            raise weightrelay.BadConfig("a tensor can't be larger than the tile: ask for more")
        starts = (number % (len(words) // each) * each for number in range(count))
        self.tensors = {f"t{number:06}": words[it:][:each] for number, it in enumerate(starts)}
        self.size_bytes = 2 * each * count

    def step(self) -> None:
        self._synth.step()

    def check(self, local: LocalCluster, worker: str, version: int) -> None:
        attachment = weightrelay.attach(local.config_path, worker)
        with attachment.pin() as weights, ThreadPoolExecutor(8) as pool:

            def is_exact(name: str) -> bool:
                served, own = weights.tensors[name], self.tensors[name]
                return np.array_equal(served.view(np.uint16), own.view(np.uint16))

            shares = (map(is_exact, list(self.tensors)[first::8]) for first in range(8))
            assert weights.version == version and all(pool.map(all, shares))


class _Call(NamedTuple):
    delta: Places
    base: Places
    out: Places
    hashes: ByteRows


class BareKernel:
    """The worker's two passes over as many bytes as the model has, with nothing else running."""

    def __init__(self, model: Model, tiles: int) -> None:
        self._model, before = model, model.tile.copy()
        model.step()
        self._sizes = np.full(_BARE_CHUNKS, CHUNK_BYTES)
        self._dtypes = np.full_like(self._sizes, list(DTYPES).index("BF16"))
        starts = range(0, _TILE_BYTES, _BARE_CHUNKS * CHUNK_BYTES)

        def cut(tile: Buffer) -> list[Places]:
            return [Places.end_to_end(tile, self._sizes, start) for start in starts]

        pairs = zip(cut(model.tile), cut(before), strict=True)
        deltas = [Places.end_to_end(*encode_rows(*pair, self._dtypes)) for pair in pairs]
        hashes = [*map(hash_rows, cut(model.tile))]
        self._calls = [
            call
            for _ in range(tiles)
            for call in map(_Call, deltas, cut(_copy(before.data)), cut(_copy(before.data)), hashes)
        ]

    def version_s(self, cores: list[int]) -> float:
        return self.apply_s(cores) + self._pass_s(cores, lambda it: check_rows(it.out))

    def apply_s(self, cores: list[int]) -> float:
        def decode(call: _Call) -> None:
            made = decode_rows([call.delta], call.base, call.out, self._dtypes)
            assert np.array_equal(made.hashes, call.hashes)

        return self._pass_s(cores, decode)

    def prove_s(self, cores: list[int]) -> float:
        """Times the one pass of a worker with one buffer, into a patch whose pages exist."""
        memory = np.ones(int(PATCH_SHARE * self._model.size_bytes), np.uint8).data
        space = RecordSpace(memory, np.ones(1, np.int64) * 8, CHUNK_BYTES)

        def prove(call: _Call) -> None:
            made = prove_rows(
                [call.delta], call.base, self._sizes, self._dtypes, self._sizes, space
            )
            assert np.array_equal(made.hashes, call.hashes) and min(made.record_starts) > 0

        return self._pass_s(cores, prove)

    def hash_s(self, cores: list[int]) -> float:
        return self._pass_s(cores, lambda it: hash_rows(it.out))

    def _pass_s(self, cores: list[int], work: Callable[[_Call], object]) -> float:
        count = round(self._model.size_bytes / self._sizes.sum())
        with ThreadPoolExecutor(len(cores), "bare", os.sched_setaffinity, (0, cores)) as pool:
            began_s = time.monotonic()
            list(pool.map(work, islice(cycle(self._calls), count)))
            return time.monotonic() - began_s


def _copy(data: memoryview) -> mmap.mmap:
    memory = mmap.mmap(-1, len(data), mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_HUGEPAGE)
    memory[:] = data
    return memory


class _Took(NamedTuple):
    wall_s: float
    cpu_s: float  # of all the worker's threads
    loop_s: float  # of its event loop
    own_bytes: int  # its memory at the end, without the buffers

    def __str__(self) -> str:
        used = f"cores {self.cpu_s:.1f} s, loop {self.loop_s:.2f} s, {self.own_bytes / 1e6:.0f} MB"
        return f"{self.wall_s:.2f} s [{used}]"


def _relays(local: LocalCluster) -> list[str]:
    return [relay.name for relay in local.cluster.relays]


def wait(condition: Callable[[], object]) -> None:
    deadline_s = time.monotonic() + _PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline_s, "the cluster is stuck"
        time.sleep(0.02)


def until_served(
    local: LocalCluster,
    model: Model,
    version: int,
    name: str = WORKER,
    options: Sequence[str] = (),
    on_served: Callable[[], object] = bool,
) -> _Took:
    """Thaws the relays, or else starts the worker."""

    def used() -> list[float]:
        is_up = local.running(name)
        cpu_s = [read(local.pid(name)) if is_up else 0 for read in (process_cpu_s, loop_cpu_s)]
        return [time.monotonic(), *cpu_s]

    def is_served() -> bool:
        connection.request("GET", "/status", headers=HEADERS)
        status = json.load(connection.getresponse())
        return bool(status["version"] == version and status["state"] == "serving")

    # One connection, or the handshakes would take a share of the worker's cores.
    with closing(local.probe(name).connect(_PATIENCE_S)) as connection:
        before = used()
        for relay in list(local.paused):
            local.resume(relay)
        if not local.running(name):
            local.start(name, options=options)
        wait(is_served)
        wall_s, cpu_s, loop_s = np.subtract(used(), before)
    on_served()
    memory = memory_status(local.pid(name))
    model.check(local, name, version)
    return _Took(wall_s, cpu_s, loop_s, memory["RssAnon"] + memory["RssFile"])


def publish(local: LocalCluster, publisher: weightrelay.Publisher, model: Model) -> int:
    model.step()

    def arrived() -> set[tuple[str, bytes]]:
        return {
            (relay, line)
            for relay in _relays(local)
            for line in local.probe(relay).ask("/metrics").splitlines()
            if line.startswith(b"weightrelay_version_bytes_total")
        }

    before, version = arrived(), publisher.publish(model.tensors).number
    wait(lambda: not arrived() & before)
    return version


def _time_version(local: LocalCluster, publisher: weightrelay.Publisher, model: Model) -> _Took:
    local.pause(WORKER)
    version = publish(local, publisher, model)
    for relay in _relays(local):
        local.pause(relay)
    local.resume(WORKER)
    time.sleep(2 * TIMING.tick_s)  # A node that finds it was frozen asks for nothing for one tick.
    return until_served(local, model, version)


def has_all_pages(local: LocalCluster, name: str = WORKER) -> bool:
    """A new worker takes those of its second buffer after its first swap."""
    files = map(Path.stat, local.cluster.shm_dir(name).glob("*.safetensors"))
    return all(512 * file.st_blocks >= file.st_size for file in files)


def _range_of(times_s: list[float]) -> str:
    return f"({min(times_s):.2f} to {max(times_s):.2f})"


def main(
    size_gb: float = 2.0,
    tensors: int = 100,
    threads: str = "1,4",
    repeats: int = 3,
    relays: int = 2,
    folder: Path = Path("/var/tmp"),
) -> None:
    """It needs four times the size in memory and 5 GB more, and four times the size on disk."""
    counts, every_core = [*map(int, threads.split(","))], sorted(os.sched_getaffinity(0))
    model, cores = Model(int(size_gb * 1e9), tensors), every_core[: max(counts)]
    bare = BareKernel(model, min(_BARE_TILES, 1 + max(counts) // 2))
    os.sched_setaffinity(0, others := every_core[max(counts) :] or every_core)
    settings, cpus = Settings(keyframe_every=100), {WORKER: cores, NEWCOMER: list(cores)}
    print(f"{model.size_bytes / 1e9:.1f} GB in {tensors} tensors")
    with (
        tempfile.TemporaryDirectory(dir=folder) as root,
        LocalCluster(root, 1, 2, settings, cpus=cpus, relays=relays) as local,
        weightrelay.Publisher(local.config_path) as publisher,
    ):
        local.stop(WORKER)
        local.stop(NEWCOMER)
        version = publish(local, publisher, model)
        # A virtual machine's host provides each page when it is first used, which is far slower.
        for memory in ("new", "used"):
            local.stop(WORKER)
            took = until_served(local, model, version)
            print(f"a join from a relay, in {memory} memory: {took}", flush=True)
            wait(lambda: has_all_pages(local))
        for count in counts:
            cores[:] = every_core[:count]
            restarts, versions, bare_s = [], [], []
            for missed in (0, 1):
                local.kill(WORKER)
                version = publish(local, publisher, model) if missed else version
                restarts.append(until_served(local, model, version))
            for _ in range(repeats):
                bare_s.append(bare.version_s(cores))
                versions.append(_time_version(local, publisher, model))
                version += 1
            took, usual_bare_s = sorted(versions)[repeats // 2], sorted(bare_s)[repeats // 2]
            print(
                f"{count} threads: a version {took} {_range_of([it.wall_s for it in versions])},"
                f" bare {usual_bare_s:.2f} s {_range_of(bare_s)}, {usual_bare_s / took.wall_s:.0%};"
                f" 140 GB would take {took.wall_s * 140e9 / model.size_bytes:.1f} s\n"
                f"  a restart {restarts[0]}, or one version behind {restarts[1]},"
                f" where hashing takes {bare.hash_s(cores):.2f} s",
                flush=True,
            )
        publisher.close()
        cores[:] = others
        local.kill(WORKER)
        until_served(local, model, version)
        for memory in ("new", "used"):
            took = until_served(local, model, version, NEWCOMER)
            print(f"a join from a peer, in {memory} memory: {took}", flush=True)
            local.stop(NEWCOMER)


if __name__ == "__main__":
    run(main)
