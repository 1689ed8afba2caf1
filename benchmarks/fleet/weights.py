"""The versions to publish, one at a time, in memory that the trainer's process shares."""

import ctypes
import mmap
import os
import re
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from benchmarks.fleet.profiles import Profile
from weightrelay.errors import BadConfig
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.local.synth import Synth
from weightrelay.local.synth_model import Precision
from weightrelay.weights.arrays import as_array
from weightrelay.weights.hashing import hash_chunk, hash_weights
from weightrelay.weights.header import encode_header
from weightrelay.weights.layout import Chunk, Layout

T = TypeVar("T")

_memcmp = ctypes.CDLL(None).memcmp  # It is quicker than numpy's comparison.
_memcmp.argtypes = ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t

STRETCH = 2 << 20  # elements, which is more than a chunk has
SHARES = np.array([0, *np.geomspace(0.001, 0.8, 30)])  # of a chunk, that a drifting step may change


class SharedWeights:
    """The truth: what the trainer is handed, and what workers are compared with."""

    def __init__(self, capacity_bytes: int) -> None:
        self.capacity_bytes = capacity_bytes
        self.fd = os.memfd_create("weights")
        os.ftruncate(self.fd, capacity_bytes)
        self._memory = np.frombuffer(mmap.mmap(self.fd, capacity_bytes), np.uint8)
        self.layout = Layout([])

    @property
    def data(self) -> NDArray[np.uint8]:
        return self._memory[: self.layout.size_bytes]

    def load(self, layout: Layout, read: Callable[[Chunk, memoryview], None]) -> None:
        self.layout = layout
        self._each_chunk(lambda chunk: read(chunk, self.data[chunk.in_data].data))

    def hash(self) -> str:
        hashes = self._each_chunk(lambda chunk: hash_chunk(self.data[chunk.in_data].data))
        return hash_weights(self.layout, b"".join(hashes))

    def fills(self, path: Path) -> bool:
        """Whether this safetensors file is the weights, byte for byte. No hash is involved."""
        header = encode_header(self.layout)
        with path.open("rb") as file:
            mapped = mmap.mmap(
                file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ
            )
        ours, theirs = self.data, np.frombuffer(mapped, np.uint8)[len(header) :]
        if (mapped[: len(header)], len(theirs)) != (header, len(ours)):
            return False
        return bool(_memcmp(ours.ctypes.data, theirs.ctypes.data, len(ours)) == 0)

    def _each_chunk(self, work: Callable[[Chunk], T]) -> list[T]:
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            return list(pool.map(work, self.layout.chunks))


def tensors_of(layout: Layout, data: NDArray[np.uint8]) -> dict[str, NDArray[Any]]:
    starts = layout.starts_bytes
    return {
        t.name: as_array(t, data[starts[t.name] :][: t.size_bytes].data) for t in layout.tensors
    }


class Synthetic:
    def __init__(self, profile: Profile, seed: int, count: int = sys.maxsize) -> None:
        self._synth = Synth(
            profile.size_bytes,
            profile.changed,
            seed,
            precision=profile.precision,
            concentrated_every=profile.concentrated_every,
        )
        self._count = count
        self.weights = SharedWeights(self._synth.layout.size_bytes)

    def __iter__(self) -> Iterator[float | None]:
        """Loads each version in turn, and yields the share of its elements that changed."""
        for index in range(self._count):
            changed = self._synth.step() if index else None
            self.weights.load(self._synth.layout, self._read)
            yield changed

    def aim(self, changed: float) -> None:
        self._synth.aim(changed)

    def _read(self, chunk: Chunk, out: memoryview) -> None:
        np.copyto(np.asarray(out), self._synth.data[chunk.in_data])


class Drifting:
    """Synthetic weights whose steps take one pass over memory, where `Synthetic`'s take seconds.

    A changed element moves to a neighbouring value. Which ones change doesn't depend on their
    size, as it does in training, so a delta is somewhat larger than a real one with that share.
    Each tensor changes at a rate of its own, which is drawn anew at each step.
    """

    def __init__(self, profile: Profile, seed: int) -> None:
        self.changed, self._concentrated = profile.changed, False
        self._rng = rng = np.random.default_rng(seed)
        first = Synthetic(replace(profile, precision=Precision.BF16), seed, count=1)
        next(iter(first))
        self.weights = first.weights
        # A chunk takes a random stretch of the moves that have its tensor's share of changes.
        draws = rng.random(2 * STRETCH, np.float32)
        signs = rng.choice(np.array([1, 0xFFFF], np.uint16), draws.size)
        self._moves = [signs * (draws < share) for share in SHARES]

    def __iter__(self) -> Iterator[float | None]:
        yield None
        while True:
            yield self._step()

    def aim(self, changed: float, *, concentrated: bool = False) -> None:
        """A concentrated step has all its changes in a few neighbouring chunks."""
        self.changed, self._concentrated = changed, concentrated

    def _step(self) -> float:
        chunks, rng = self.weights.layout.chunks, self._rng
        sizes = np.array([chunk.in_data.stop - chunk.in_data.start for chunk in chunks])
        if self._concentrated:
            ends, width = np.cumsum(sizes) / sizes.sum(), self.changed / SHARES[-1]
            first = rng.uniform(0, 1 - width)
            shares = ((first < ends) & (ends - sizes / sizes.sum() < first + width)).astype(float)
        else:
            rates = {tensor.name: rng.lognormal() for tensor in self.weights.layout.tensors}
            shares = np.array([rates[chunk.tensor.name] for chunk in chunks])
        shares *= self.changed / np.average(shares, weights=sizes)
        levels = np.abs(shares[:, None] - SHARES).argmin(axis=1)
        starts = rng.integers(STRETCH, size=len(chunks))

        def move(chunk: Chunk, level: int, start: int) -> None:
            bits = self.weights.data[chunk.in_data].view(np.uint16)
            bits += self._moves[level][start : start + bits.size]

        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(move, chunks, levels, starts))
        self.changed = float(np.average(SHARES[levels], weights=sizes))
        return self.changed


class Replay:
    """A folder of safetensors files or of Hugging Face folders, in order of their names."""

    def __init__(self, folder: Path, count: int | None) -> None:
        found = [p for p in folder.glob("[!.]*") if p.suffix == ".safetensors" or p.is_dir()]
        self.paths = sorted(found, key=_step_9_before_step_10)[:count]
        if len(self.paths) < 2:
            raise BadConfig(f"{folder} needs at least two .safetensors files or model folders")
        self.weights = SharedWeights(max(map(_size_bytes, self.paths)))

    def __iter__(self) -> Iterator[float | None]:
        for path in self.paths:
            with TensorFiles(path) as files:
                self.weights.load(files.layout, files.read)
            yield None

    def aim(self, changed: float) -> None:
        raise BadConfig("replayed files have their own changes: drop --replay")


def _step_9_before_step_10(path: Path) -> str:
    return re.sub(r"[0-9]+", lambda digits: digits[0].zfill(20), path.name)


def _size_bytes(path: Path) -> int:
    with TensorFiles(path) as files:
        return files.layout.size_bytes
