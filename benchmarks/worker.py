"""One real worker beside its bare kernel: a version, a restart after a kill, and a cold join.

The worker is frozen while a version is published and reaches its relay. So it is timed with the
trainer at rest, from its thaw until it serves, with the fetching over TLS and on its own cores. The
model is one synthetic tile many times over, so that the trainer needs no memory for it. After each
timing, every byte that the worker serves is compared with the tile.

A node that finds it was frozen asks for nothing for a quarter of a second, which the times include.
"""

import mmap
import os
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ml_dtypes
import numpy as np

import weightrelay
from benchmarks.command import run
from weightrelay.codec.tables import Places, check_rows, decode_rows, encode_rows, hash_rows
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.synth import Synth
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import CHUNK_BYTES

_WORKER, _RELAY = "us-worker-1", "us-relay-1"
_TILE_BYTES = 256 << 20
_BARE_TILES = 16  # far more than any cache holds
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

    def check(self, local: LocalCluster, version: int) -> None:
        attachment = weightrelay.attach(local.config_path, _WORKER)
        with attachment.pin() as weights, ThreadPoolExecutor(8) as pool:

            def is_exact(name: str) -> bool:
                served, own = weights.tensors[name], self.tensors[name]
                return np.array_equal(served.view(np.uint16), own.view(np.uint16))

            shares = (map(is_exact, list(self.tensors)[first::8]) for first in range(8))
            assert weights.version == version and all(pool.map(all, shares))


class BareKernel:
    """The worker's two passes, with one native call for each tile and nothing else running."""

    def __init__(self, model: Model, tiles: int) -> None:
        self._model, before = model, model.tile.copy()
        model.step()
        self._sizes = np.full(_TILE_BYTES // CHUNK_BYTES, CHUNK_BYTES)
        self._dtypes = np.full_like(self._sizes, list(DTYPES).index("BF16"))
        old, new = (Places.end_to_end(it, self._sizes) for it in (before, model.tile))
        self._delta = Places.end_to_end(*encode_rows(new, old, self._dtypes))
        self._hashes = hash_rows(new)
        self._pairs = [(self._copy(before.data), self._copy(before.data)) for _ in range(tiles)]

    def _copy(self, data: memoryview) -> Places:
        memory = mmap.mmap(-1, _TILE_BYTES, mmap.MAP_PRIVATE)
        memory.madvise(mmap.MADV_HUGEPAGE)
        memory[:] = data
        return Places.end_to_end(memory, self._sizes)

    def version_s(self, cores: list[int]) -> float:
        def decode(base: Places, out: Places) -> None:
            made = decode_rows([self._delta], base, out, self._dtypes)
            assert np.array_equal(made.hashes, self._hashes)

        return self._pass_s(cores, decode) + self._pass_s(cores, lambda _, out: check_rows(out))

    def hash_s(self, cores: list[int]) -> float:
        return self._pass_s(cores, lambda _, out: hash_rows(out))

    def _pass_s(self, cores: list[int], work: Callable[[Places, Places], object]) -> float:
        """Scaled to the model's size."""
        with ThreadPoolExecutor(len(cores), "bare", os.sched_setaffinity, (0, cores)) as pool:
            began_s = time.monotonic()
            list(pool.map(work, *zip(*self._pairs, strict=True)))
            took_s = time.monotonic() - began_s
        return took_s * self._model.size_bytes / (len(self._pairs) * _TILE_BYTES)


def _wait(condition: Callable[[], object]) -> None:
    deadline_s = time.monotonic() + _PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline_s, "the cluster is stuck"
        time.sleep(0.01)


def _until_served_s(local: LocalCluster, model: Model, version: int) -> float:
    """Thaws or starts the worker."""

    def is_served() -> bool:
        status = local.status(_WORKER)
        return bool(status["version"] == version and status["state"] == "serving")

    began_s = time.monotonic()
    (local.resume if local.running(_WORKER) else local.start)(_WORKER)
    _wait(is_served)
    took_s = time.monotonic() - began_s
    model.check(local, version)
    return took_s


def _publish(local: LocalCluster, publisher: weightrelay.Publisher, model: Model) -> int:
    model.step()

    def arrived() -> list[bytes]:
        lines = local.probe(_RELAY).ask("/metrics").splitlines()
        return [line for line in lines if line.startswith(b"weightrelay_version_bytes_total")]

    before, version = arrived(), publisher.publish(model.tensors).number
    _wait(lambda: arrived() != before)
    return version


def _has_all_pages(local: LocalCluster) -> bool:
    """A new worker takes those of its second buffer after its first swap."""
    files = map(Path.stat, local.cluster.shm_dir(_WORKER).glob("*.safetensors"))
    return all(512 * file.st_blocks >= file.st_size for file in files)


def _spell(times_s: list[float]) -> str:
    return f"{statistics.median(times_s):.2f} s ({min(times_s):.2f} to {max(times_s):.2f})"


def main(
    size_gb: float = 2.0,
    tensors: int = 100,
    threads: str = "1,4",
    repeats: int = 3,
    folder: Path = Path("/var/tmp"),
) -> None:
    """It needs three times the size in memory and 9 GB more, and three times the size on disk."""
    counts, every_core = [*map(int, threads.split(","))], sorted(os.sched_getaffinity(0))
    model, cores = Model(int(size_gb * 1e9), tensors), every_core[: max(counts)]
    bare = BareKernel(model, min(_BARE_TILES, 2 * max(counts)))
    settings = Settings(keyframe_every=100)
    cpus = {_WORKER: cores, _RELAY: every_core[max(counts) :] or every_core}
    with (
        tempfile.TemporaryDirectory(dir=folder) as root,
        LocalCluster(root, 1, 1, settings, cpus=cpus, relays=1) as local,
        weightrelay.Publisher(local.config_path) as publisher,
    ):
        local.stop(_WORKER)
        join_s = _until_served_s(local, model, version := _publish(local, publisher, model))
        print(f"{model.size_bytes / 1e9:.1f} GB in {tensors} tensors: a join takes {join_s:.2f} s")
        _wait(lambda: _has_all_pages(local))
        for count in counts:
            cores[:] = every_core[:count]
            restarts_s, versions_s, bare_s = [], [], []
            for missed in (0, 1):
                local.kill(_WORKER)
                version = _publish(local, publisher, model) if missed else version
                restarts_s.append(_until_served_s(local, model, version))
            for _ in range(repeats):
                bare_s.append(bare.version_s(cores))
                local.pause(_WORKER)
                version = _publish(local, publisher, model)
                versions_s.append(_until_served_s(local, model, version))
            took_s = statistics.median(versions_s)
            print(
                f"{count} threads: a version {_spell(versions_s)}, bare {_spell(bare_s)},"
                f" {statistics.median(bare_s) / took_s:.0%};"
                f" 140 GB would take {took_s * 140e9 / model.size_bytes:.1f} s;"
                f" a restart {restarts_s[0]:.2f} s, or {restarts_s[1]:.2f} s one version behind,"
                f" where hashing takes {bare.hash_s(cores):.2f} s",
                flush=True,
            )


if __name__ == "__main__":
    run(main)
