"""Swaps made-up deltas into an engine both as patches and in full, and compares the results.

It needs no cluster. It plays the worker's part with one buffer and a patch in shared memory, so
that an operator can see on their own hardware that patches are exact, and how long they pause.
"""

import mmap
import secrets
import shutil
import zlib
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Protocol, runtime_checkable

import numpy as np

from weightrelay.codec.patch import PatchWriter, least_bytes
from weightrelay.codec.tables import Places, encode_rows, hash_rows
from weightrelay.engines.patches import Observation
from weightrelay.errors import BadConfig
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.publisher.files import read_files
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.threads import core_count, in_thread
from weightrelay.weights.folder import write_files
from weightrelay.weights.hashing import HASH_BYTES, hash_weights
from weightrelay.weights.header import encode_header
from weightrelay.weights.layout import Chunk
from weightrelay.worker.engine import CheckingEngine, Engine, Load, PatchFile, PatchingEngine

# The bit that a step flips, by dtype. In FP32 it is BF16's last, so that rounding stays lossless.
_LAST_BITS = {"BF16": 1, "F16": 1, "F32": 1 << 16, "F8_E4M3": 1}
_LARGEST_FP8 = 0x7E  # Its neighbour is a NaN.
_BUSIEST = 4.0  # times the mean share
_PATCH_BYTES_PER_CHANGE = 3  # for each byte of an element, at the most


@runtime_checkable
class ObservableEngine(PatchingEngine, CheckingEngine, Protocol):
    async def observe(self, load: Load) -> Observation:
        """Returns what the engine computes and holds, under the token of its last load."""


@dataclass(frozen=True, slots=True)
class Round:
    """One made-up version, which the engine has taken twice."""

    changed_share: float  # of the elements
    staging_s: float
    offered: str  # `last_load`, when it was offered the patch
    patched_pause_s: float
    full_pause_s: float
    differing_tensors: list[str]
    tensor_count: int
    are_logprobs_equal: bool
    # Since the version before. If neither has, even a patch that did nothing would seem exact.
    have_logprobs_moved: bool
    have_tensors_moved: bool


class _Buffer:
    """The version, laid out in `folder` as a worker lays it out."""

    def __init__(self, model: Path, folder: Path, changed_share: float) -> None:
        self._folder, self._share = folder, changed_share
        self._files = read_files(model)
        with TensorFiles(model, whole=True) as source:
            self._layout = layout = source.layout
            header = encode_header(layout)
            room_bytes = _PATCH_BYTES_PER_CHANGE * layout.size_bytes * changed_share * _BUSIEST
            self._patch_bytes = least_bytes(layout) + int(room_bytes) + (1 << 20)
            needed_bytes = layout.size_bytes + self._patch_bytes // int(_BUSIEST)
            if needed_bytes > shutil.disk_usage(folder).free:
                raise BadConfig(f"{folder.parent} needs room for {needed_bytes:,} bytes")
            write_files(folder, self._files)
            memory = _mapped(folder / "model.safetensors", len(header) + layout.size_bytes)
            memory[: len(header)], self._data = header, memoryview(memory)[len(header) :]
            with ThreadPoolExecutor(core_count()) as pool:
                list(pool.map(lambda it: source.read(it, self._data[it.in_data]), layout.chunks))
        self._hashes = hash_rows(Places.end_to_end(self._data, layout.chunk_sizes_bytes))
        self._version = 1

    def load(self, patch: PatchFile | None = None) -> Load:
        hashes, path = self._hashes.tobytes(), self._folder / "model.safetensors"
        own = secrets.token_hex(16), self._version, hash_weights(self._layout, hashes), path
        given = self._layout, self._data.toreadonly(), self._folder, tuple(self._files)
        return Load(*own, *given, chunk_hashes=hashes, patch=patch)

    def step(self) -> tuple[Load, float]:
        """Changes the weights in place. Returns them with their patch, and the share changed."""
        base_hash, path = self.load().hash, self._folder / "patch"
        writer = PatchWriter(_mapped(path, self._patch_bytes), self._layout)
        firsts = self._hashes[self._layout.tensor_chunk_edges[self._layout.chunk_tensors]]
        change = partial(self._change, writer, secrets.randbits(32))
        with ThreadPoolExecutor(core_count()) as pool:
            counts = np.sum(list(pool.map(change, self._layout.chunks, firsts)), axis=0)
        self._version += 1
        patch = PatchFile(path, writer.identity, self._layout, base_hash)
        return self.load(patch), counts[0] / counts[1]

    def _change(
        self, writer: PatchWriter, seed: int, chunk: Chunk, first_hash: np.ndarray
    ) -> tuple[int, int]:
        """Returns how many of the chunk's elements it has changed, and how many there are.

        The changes follow from the tensor's bits, so tied tensors stay equal. Zeros and scales are
        left alone, since an engine may require them to stay zeros or powers of two.
        """
        dtype, rows, old = chunk.tensor.dtype, [chunk.index], self._data[chunk.in_data]
        count = 8 * chunk.size_bytes // dtype.bits
        if dtype.name not in _LAST_BITS or "scale" in chunk.tensor.name:
            writer.publish_unchanged(np.array(rows))
            return 0, count
        key = [seed, zlib.crc32(first_hash[:HASH_BYTES].tobytes())]
        share = self._share * min(np.random.default_rng(key).exponential(), _BUSIEST)
        random = np.random.default_rng([*key, chunk.offset_bytes])
        new = np.frombuffer(old, f"u{dtype.bits // 8}").copy()
        places = np.unique(random.integers(count, size=round(share * count)))
        places = places[
            (new[places] != 0) & ((dtype.bits > 8) | (new[places] & 0x7F < _LARGEST_FP8))
        ]
        new[places] ^= _LAST_BITS[dtype.name]
        base, dtypes = Places.whole([old]), self._layout.chunk_dtypes[rows]
        coded = Places.end_to_end(*encode_rows(Places.whole([new]), base, dtypes))
        writer.publish(np.array(rows), proved := writer.prove(np.array(rows), [coded], base))
        old[:], self._hashes[chunk.index] = new.view(np.uint8).data, proved.hashes[0]
        return len(places), count


async def rehearse(
    engine: Engine, model: Path, folder: Path, changed_share: float, rounds: int
) -> AsyncIterator[Round]:
    """Starts the engine on the Hugging Face folder `model`, and yields each round as it ends.

    `folder` must be empty, in shared memory that the engine's ranks can read.
    """
    if not isinstance(engine, ObservableEngine):
        raise BadConfig("this kind of engine takes no patches: use vllm")

    async def pause_s(load: Load) -> float:
        await engine.check(load)
        began_s = now_s()
        await engine.load(load)
        return now_s() - began_s

    buffer = await in_thread(None, _Buffer, model, folder, changed_share)
    await engine.load(load := buffer.load())
    loaded = await engine.observe(load)
    for _ in range(rounds):
        load, share = await in_thread(None, buffer.step)
        assert load.patch
        began_s = now_s()
        await engine.stage(load.patch)
        staging_s, patched_s, offered = now_s() - began_s, await pause_s(load), engine.last_load
        before, patched = loaded, await engine.observe(load)
        full_s = await pause_s(load := replace(load, token=secrets.token_hex(16), patch=None))
        loaded = await engine.observe(load)
        yield Round(
            *(share, staging_s, offered, patched_s, full_s),
            differing_tensors=patched.tensors_unlike(loaded),
            tensor_count=len(loaded.checksums),
            are_logprobs_equal=patched.logprobs == loaded.logprobs,
            have_logprobs_moved=loaded.logprobs != before.logprobs,
            have_tensors_moved=bool(before.tensors_unlike(loaded)),
        )


def _mapped(path: Path, size_bytes: int) -> mmap.mmap:
    """Maps the file, which takes memory only where it is written."""
    with path.open("a+b") as file:
        file.truncate(size_bytes)
        return mmap.mmap(file.fileno(), size_bytes)
