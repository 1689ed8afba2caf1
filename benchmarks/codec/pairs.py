"""Two versions of the same BF16 weights, and the fewest bits that could tell them apart."""

import math
import re
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from benchmarks.alternatives.planes import Words
from benchmarks.update_statistics import describe_step, load
from weightrelay.errors import BadConfig
from weightrelay.files import deltafile
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.local.synth import Synth
from weightrelay.local.synth_model import Precision
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import CHUNK_BYTES

Shape = tuple[int, ...]

BF16 = DTYPES["BF16"]
BF16_NUMBER = list(DTYPES).index("BF16")
_CHUNK_WORDS = CHUNK_BYTES // 2


@dataclass(frozen=True)
class Pair:
    name: str
    base: Words
    new: Words
    tensors: list[slice]
    shapes: list[Shape]
    # The share of changes that synth was asked for. None for real weights.
    asked: float | None = None
    # What `weightrelay diff` wrote, less what it writes when nothing changed.
    net_file_bytes: int | None = None

    def repeated(self, times: int) -> "Pair":
        """Copies end to end, so that small files are timed out of memory and not out of cache."""
        if times == 1:
            return self
        base, new, shapes = np.tile(self.base, times), np.tile(self.new, times), self.shapes * times
        return Pair(self.name, base, new, _end_to_end(shapes), shapes)

    def changes(self) -> int:
        return sum(int(np.count_nonzero(self.base[t] != self.new[t])) for t in self.tensors)

    def entropy_bytes(self) -> float:
        """Given the base's exponent, with a model for each tensor and its tables free."""

        def bytes_for(tensor: slice) -> float:
            base, new = self.base[tensor], self.new[tensor]
            return describe_step({"": base}, {"": new}).smallest_delta * new.nbytes

        with ThreadPoolExecutor(4) as pool:
            return sum(pool.map(bytes_for, self.tensors))


def chunks_of(tensors: list[slice]) -> list[slice]:
    return [
        slice(start, min(start + _CHUNK_WORDS, tensor.stop))
        for tensor in tensors
        for start in range(tensor.start, tensor.stop, _CHUNK_WORDS)
    ]


def synthetic_pair(size_bytes: int, changed: float, seed: int) -> Pair:
    synth = Synth(size_bytes, changed, seed, precision=Precision.BF16)
    words = synth.data.view(np.uint16)
    base = words.copy()
    synth.step()
    shapes = [tuple(tensor.shape) for tensor in synth.layout.tensors]
    return Pair(
        f"synth {100 * changed:g}%", base, words, _end_to_end(shapes), shapes, asked=changed
    )


def versions_in(folder: Path) -> list[Path]:
    """Oldest first, by the numbers in their names."""
    paths = sorted(
        folder.glob("*.safetensors"),
        key=lambda path: ([int(n) for n in re.findall(r"\d+", path.stem)], path.stem),
    )
    if len(paths) < 2:
        raise BadConfig(f"{folder} needs two or more .safetensors files, one for each version")
    return paths


def file_pairs(versions: list[Path]) -> Iterator[Pair]:
    """Each earlier version against the last, nearest first."""
    *earlier, last = versions
    by_name, new = _load(last)
    shapes = list(by_name.values())
    tensors = _end_to_end(shapes)
    for path in reversed(earlier):
        base_by_name, base = _load(path)
        if base_by_name != by_name:
            raise BadConfig(f"{path} and {last} hold different tensors: give one model's versions")
        if np.array_equal(base, new):
            raise BadConfig(f"{path} and {last} hold the same weights: remove one")
        name = f"{path.stem} to {last.stem}"
        yield Pair(name, base, new, tensors, shapes, net_file_bytes=_net_file_bytes(path, last))


def _load(path: Path) -> tuple[dict[str, Shape], Words]:
    """Return each tensor's shape, and the words of all tensors."""
    weights = load(path)
    if not weights:
        raise BadConfig(f"{path} has no BF16 tensor, and only those are compared")
    shapes = {name: tensor.shape for name, tensor in weights.items()}
    return shapes, np.concatenate([tensor.ravel() for tensor in weights.values()])


def _net_file_bytes(base: Path, new: Path) -> int | None:
    """None if the file would also hold other dtypes, which the peers are not charged for."""
    with TensorFiles(new) as files:
        if any(tensor.dtype != BF16 for tensor in files.layout.tensors):
            return None
    with tempfile.TemporaryDirectory() as folder:
        delta, empty = Path(folder, "delta"), Path(folder, "empty")
        deltafile.diff(base, new, delta)
        deltafile.diff(new, new, empty)
        return delta.stat().st_size - empty.stat().st_size


def _end_to_end(shapes: list[Shape]) -> list[slice]:
    sizes = [math.prod(shape) for shape in shapes]
    ends = np.cumsum(sizes).tolist()
    return [slice(end - size, end) for size, end in zip(sizes, ends, strict=True)]
