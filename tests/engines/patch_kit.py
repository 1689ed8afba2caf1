"""Makes new versions of a checkpoint, and takes a rank through a patch as an engine would."""

import mmap
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import torch

from weightrelay.codec.patch import PatchWriter, least_bytes
from weightrelay.codec.tables import Places, encode_rows
from weightrelay.integrations.patching.patcher import Patcher
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.engine import PatchFile

Batch = tuple[str, Any, Any, Any]  # a tensor's name, and positions with their old and new bits
_BATCH_CHANGES = 5000


def bits_of(tensor: Any) -> Any:
    return tensor.view(-1).view(torch.uint8).numpy().view(f"u{tensor.itemsize}")


def step(checkpoint: Mapping[str, Any], seed: int, share: float = 0.03) -> list[Batch]:
    """Changes the checkpoint's floats in place, some tensors far more than others. Returns the
    changes in batches that are out of order."""
    random = np.random.default_rng(seed)
    batches = []
    for name, tensor in checkpoint.items():
        if tensor.is_floating_point():
            bits = bits_of(tensor)
            positions = np.flatnonzero(random.random(len(bits)) < share * random.exponential())
            old = bits[positions]
            bits[positions] ^= random.integers(1, 8, len(positions), bits.dtype)
            columns = positions.astype(np.uint32), old, bits[positions]
            for at in range(0, len(positions), _BATCH_CHANGES):
                places, olds, news = (it[at : at + _BATCH_CHANGES] for it in columns)
                batches.append((name, places, olds, news))
    return [batches[at] for at in random.permutation(len(batches))]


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


def stage(patcher: Patcher, batches: Iterable[Batch]) -> None:
    staging, count = patcher.begin(), 0
    for batch in batches:
        staging.add(*batch)
        count += len(batch[1])
    patcher.finish(count)


def swap(patcher: Patcher, batches: Iterable[Batch]) -> None:
    stage(patcher, batches)
    patcher.exchange()
    patcher.check()
    patcher.accept()


def differing(one: Mapping[str, Any], other: Mapping[str, Any]) -> list[str]:
    """Returns the storages whose bytes differ. It shares no code with the patcher's checks."""
    assert one.keys() == other.keys()
    return [name for name in one if not one[name].equal(other[name])]
