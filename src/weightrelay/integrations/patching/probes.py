"""This module makes *probes*: synthetic checkpoints that show where a loader puts each element.

A probe is zero except in a few rows and columns of each tensor, the *anchors*. Every element there
has a number. The first probe gives them all one marker, which shows their cells in the engine's
memory, and each later probe gives them one digit of their numbers. So only those cells are kept
from one load to the next. Each tensor is made when the loader asks for it, and all values are
finite.
"""

import math
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from functools import cache
from typing import Any

import numpy as np
import torch

from weightrelay.integrations.patching.links import ABSENT, CELL_DTYPES, Table
from weightrelay.integrations.patching.pools import MatrixPool, RandomPool

_ANCHORS = 16  # Every slice of an eighth of a matrix's rows, or of its columns, has at least one.
_NOISE_SHIFT_BYTES = 64  # Each tensor's noise begins this much later in the pool than the last's.
_MANY_ELEMENTS, _SMALL = 1 << 16, 2.0**-6  # These are for `disturbed`.


@dataclass(frozen=True, slots=True)
class Code:
    """This is how cells of one width encode numbers. No marker is a digit, or is a part of another
    marker."""

    marker: int
    zero: int  # These are the bits of the digit 0.
    digit_bits: int


CODES = {1: Code(0x4B, 0x08, 6), 2: Code(0x4455, 0x0400, 14), 4: Code(0x41234567, 0x30000000, 28)}


@dataclass(frozen=True, slots=True)
class Cross:
    """These are a tensor's anchors, numbered along the rows and then down the columns."""

    shape: tuple[int, int]
    rows: Table
    columns: Table

    @property
    def size(self) -> int:
        return len(self.rows) * self.shape[1] + self.shape[0] * len(self.columns)

    def fit(self, cells: Table) -> tuple[Table, Table] | None:
        """Takes the cell of each number, and returns the cells of one whole column and of one whole
        row. It returns None unless those two predict the cell of every other number."""
        across = cells[: len(self.rows) * self.shape[1]].reshape(len(self.rows), -1)
        down = cells[across.size :].reshape(-1, len(self.columns)).copy()
        down[self.rows] = crossings = across[:, self.columns]
        at_row, at_column = divmod(int(crossings.argmax()), len(self.columns))
        if (crossing := crossings[at_row, at_column]) == ABSENT:
            return None
        rows, columns = down[:, at_column], across[at_row]

        def predicted(some_rows: Table, some_columns: Table) -> Table:
            is_absent = (some_rows == ABSENT)[:, None] | (some_columns == ABSENT)
            return np.where(is_absent, ABSENT, some_rows[:, None] + (some_columns - crossing))

        fits = np.array_equal(across, predicted(rows[self.rows], columns))
        fits = fits and np.array_equal(down, predicted(rows, columns[self.columns]))
        return (rows, columns) if fits else None


class Probes:
    """This class makes the probes and the noise for one checkpoint. All ranks make the same ones.

    Booleans and integers of several bytes keep their real values, since a loader may use them as
    sizes or indices. So do elements that are wider than any cell.
    """

    def __init__(self, checkpoint: Mapping[str, Any], ties: Mapping[str, str]) -> None:
        self._checkpoint, self._ties = checkpoint, ties
        self.crosses: dict[str, Cross] = {}
        self.names: dict[int, list[str]] = {}  # These are by width, in the order of their numbers.
        self._firsts: dict[str, int] = {}  # This has each tensor's first number.
        self._matrices = MatrixPool()
        self._noise_pool = cache(_noise_pool)
        self._noise_starts = {name: at * _NOISE_SHIFT_BYTES for at, name in enumerate(checkpoint)}
        counts = dict.fromkeys(CODES, 0)
        for name, it in checkpoint.items():
            can_vary = it.is_floating_point() or it.dtype in (torch.int8, torch.uint8)
            if can_vary and it.itemsize in CODES and it.numel() and name not in ties:
                self.crosses[name] = _cross_of(tuple(it.shape))
                self.names.setdefault(it.itemsize, []).append(name)
                self._firsts[name] = counts[it.itemsize]
                counts[it.itemsize] += self.crosses[name].size
        # For each width, this has the first number of each tensor, and then the total count.
        self.starts = {
            width: np.array([*(self._firsts[it] for it in names), counts[width]])
            for width, names in self.names.items()
        }
        self.digit_count = max(
            math.ceil(count.bit_length() / CODES[width].digit_bits)
            for width, count in counts.items()
        )

    def markers(self) -> Mapping[str, Any]:
        return self._made(lambda name, like: self._probe(name, like, None))

    def digits(self, place: int) -> Mapping[str, Any]:
        """Returns the probe with that digit of each number, counted from the most significant."""
        return self._made(lambda name, like: self._probe(name, like, self.digit_count - 1 - place))

    def noise(self) -> Mapping[str, Any]:
        """Returns random bits in every element, which a loader that computes would not keep."""

        def noise(name: str, like: Any) -> Any:
            own = self._noise_pool(like.dtype).bytes_at(self._noise_starts[name], like.nbytes)
            return own.view(like.dtype).view(like.shape)

        self._matrices = MatrixPool()  # Free the probes' matrices.
        return self._made(noise)

    def zeros(self) -> Mapping[str, Any]:
        def zero(_: str, like: Any) -> Any:
            cell = torch.zeros((), dtype=CELL_DTYPES[like.itemsize], device="cpu")
            return cell.expand(like.shape)

        return self._made(zero)

    def _made(self, make: Callable[[str, Any], Any]) -> Mapping[str, Any]:
        def tensor(name: str) -> Any:
            like, first = self._checkpoint[name], self._ties.get(name, name)
            return make(first, like).view(like.dtype) if first in self.crosses else like

        return _Lazy(self._checkpoint, tensor)

    def _probe(self, name: str, like: Any, power: int | None) -> Any:
        cross, code = self.crosses[name], CODES[like.itemsize]
        matrix = self._matrices.borrow(cross.shape, like.itemsize, tuple(like.shape))
        if power is None:
            values = np.full(cross.size, code.marker, matrix.dtype)
        else:
            values = _digits(self._firsts[name], cross.size, power, code, matrix.dtype)
        across = len(cross.rows) * cross.shape[1]
        matrix[:, cross.columns] = values[across:].reshape(cross.shape[0], -1)
        matrix[cross.rows] = values[:across].reshape(len(cross.rows), -1)
        return torch.from_numpy(matrix).view(like.shape)


def disturbed(checkpoint: Mapping[str, Any]) -> Mapping[str, Any]:
    """Returns other weights that a model can still compute with. Even zeros and ones change."""
    pool_of = cache(_pool_of_small_values)

    def tensor(name: str) -> Any:
        if not _has_floats((it := checkpoint[name]).dtype):
            return it
        if it.dim() < 2 or it.numel() < _MANY_ELEMENTS or it.itemsize not in CELL_DTYPES:
            return it.float().mul(0.5).add_(2**-8).to(it.dtype)
        return pool_of(it.dtype).bytes_at(0, it.nbytes).view(it.dtype).view(it.shape)

    return _Lazy(checkpoint, tensor)


def _has_floats(dtype: Any) -> bool:
    """Returns whether each element is one float."""
    is_packed = dtype == getattr(torch, "float4_e2m1fn_x2", None)
    return bool(dtype.is_floating_point) and not is_packed


class _Lazy(Mapping[str, Any]):
    def __init__(self, names: Mapping[str, Any], make: Callable[[str], Any]) -> None:
        self._names, self._make = names, make

    def __getitem__(self, name: str) -> Any:
        return self._make(name)

    def __contains__(self, name: object) -> bool:
        return name in self._names

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)


@cache
def _cross_of(shape: tuple[int, ...]) -> Cross:
    """Chooses a tensor's anchors. A stack of experts gets as many as its matrices would apart."""
    rows, columns = math.prod(shape[:-1]), math.prod(shape[-1:])
    anchor_rows = _spread(rows, _ANCHORS * math.prod(shape[:-2]))
    return Cross((rows, columns), anchor_rows, _spread(columns, _ANCHORS))


def _spread(length: int, count: int) -> Table:
    """Picks one index from each of `count` equal stretches. The picks are irregular, since a loader
    may separate the odd rows from the even rows, or the two halves of every head."""
    bounds = np.linspace(0, length, min(count, length) + 1).astype(np.int64)
    golden_shares = np.arange(len(bounds) - 1) * (math.sqrt(5) - 1) / 2 % 1
    picks: Table = bounds[:-1] + (np.diff(bounds) * golden_shares).astype(np.int64)
    return picks


def _digits(first: int, count: int, power: int, code: Code, dtype: Any) -> Any:
    """Returns the bits for one digit of `count` consecutive numbers, without listing those."""
    shift, mask = power * code.digit_bits, (1 << code.digit_bits) - 1
    low, high = first >> shift, first + count - 1 >> shift
    period = np.arange(low, min(high, low + mask) + 1) & mask
    digits = np.resize((period + code.zero).astype(dtype), high - low + 1)
    if not shift:
        return digits
    edges = [first, *(it << shift for it in range(low + 1, high + 1)), first + count]
    return digits.repeat(np.diff(edges))


def _noise_pool(dtype: Any) -> RandomPool:
    # An even exponent is never NaN's.
    mask = ~round(1 / torch.finfo(dtype).eps) if _has_floats(dtype) else -1
    return RandomPool(dtype.itemsize, lambda bits: np.bitwise_and(bits, mask, out=bits))


def _pool_of_small_values(dtype: Any) -> RandomPool:
    """Returns a pool whose values have one exponent, and a random sign and mantissa."""
    sign = -(1 << 8 * dtype.itemsize - 1) if torch.finfo(dtype).min < 0 else 0
    kept = sign | round(1 / torch.finfo(dtype).eps) - 1
    exponent = int(torch.tensor(_SMALL, device="cpu").to(dtype).view(CELL_DTYPES[dtype.itemsize]))
    return RandomPool(dtype.itemsize, lambda bits: np.copyto(bits, bits & kept | exponent))
