"""Makes new versions of a checkpoint, and takes a rank through a patch as an engine would."""

import mmap
import tempfile
from collections.abc import Container, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch

from weightrelay.codec.patch import PatchWriter, least_bytes
from weightrelay.codec.tables import Places, encode_rows
from weightrelay.integrations.patching.patcher import Patcher
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.engine import PatchFile


class Update(NamedTuple):
    old: Mapping[str, Any]
    new: Mapping[str, Any]


def bits_of(tensor: Any) -> Any:
    return tensor.view(-1).view(torch.uint8).numpy().view(f"u{tensor.itemsize}")


def step(
    checkpoint: Mapping[str, Any],
    seed: int,
    share: float = 0.03,
    only: Container[str] | None = None,
) -> Update:
    """Changes the checkpoint's floats in place, some tensors far more than others."""
    random, old = np.random.default_rng(seed), copy_of(checkpoint)
    for name, tensor in checkpoint.items():
        if tensor.is_floating_point() and (only is None or name in only):
            bits = bits_of(tensor)
            positions = np.flatnonzero(random.random(len(bits)) < share * random.exponential())
            bits[positions] ^= random.integers(1, 8, len(positions), bits.dtype)
    return Update(old, copy_of(checkpoint))


def layout_of(checkpoint: Mapping[str, Any]) -> Layout:
    dtypes = {f"torch.{it.array_name}": it for it in DTYPES.values()}
    return Layout(Tensor(n, dtypes[str(it.dtype)], tuple(it.shape)) for n, it in checkpoint.items())


def copy_of(checkpoint: Mapping[str, Any]) -> dict[str, Any]:
    return {name: it.clone() for name, it in checkpoint.items()}


class GrowingPatch:
    """A patch file from `old` to `new`, made as a worker makes it. It starts with no chunk."""

    def __init__(
        self,
        path: Path,
        old: Mapping[str, Any],
        new: Mapping[str, Any],
        base_hash: str,
        record_limit_bytes: int = 1 << 22,
    ) -> None:
        self._layout = layout = layout_of(old)
        self._old, self._new = (
            b"".join(bits_of(version[it.name]).tobytes() for it in layout.tensors)
            for version in (old, new)
        )
        with path.open("a+b") as file:  # An earlier patch's memory is reused, and never shrinks.
            size_bytes = least_bytes(layout) + 3 * layout.size_bytes + 32 * layout.chunk_count
            file.truncate(max(size_bytes, file.tell()))
            self.memory = mmap.mmap(file.fileno(), 0)
        self.writer = PatchWriter(self.memory, layout, record_limit_bytes)
        self.file = PatchFile(path, self.writer.identity, layout, base_hash)

    def publish(self, chunks: Iterable[int] | None = None) -> PatchFile:
        """Adds these chunks, or all."""
        layout = self._layout
        rows = np.fromiter(range(layout.chunk_count) if chunks is None else chunks, np.int64)
        old, new = (
            Places([it], layout.chunk_edges_bytes[rows], layout.chunk_sizes_bytes[rows])
            for it in (self._old, self._new)
        )
        coded = Places.end_to_end(*encode_rows(new, old, layout.chunk_dtypes[rows]))
        self.writer.publish(rows, self.writer.prove(rows, [coded], old))
        return self.file


def stage(patcher: Patcher, update: Update) -> None:
    """The chunks arrive in three lots, and out of order."""
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(2) as pool:
        patch = GrowingPatch(Path(folder, "patch"), *update, base_hash="")
        staging = patcher.begin(patch.writer)
        chunks = np.random.default_rng(1).permutation(patch.file.layout.chunk_count)
        for some in np.array_split(chunks, 3):
            patch.publish(some)
            staging.advance(pool)
    patcher.finish()


def swap(patcher: Patcher, update: Update) -> None:
    stage(patcher, update)
    patcher.exchange()
    patcher.check()
    patcher.accept()


def differing(one: Mapping[str, Any], other: Mapping[str, Any]) -> list[str]:
    """Returns the storages whose bytes differ. It shares no code with the patcher's checks."""
    assert one.keys() == other.keys()
    return [name for name in one if not one[name].equal(other[name])]
