"""Made-up checkpoints that show where an engine's loader puts each element.

A probe is zero except in a few rows and columns of each tensor, the *anchors*. Every element there
has a number. The first probe gives them all one marker, which shows their cells in the engine's
memory, and each later probe gives them one digit of their numbers. So only those cells are kept
from one load to the next. Each tensor is made when the loader asks for it, and all values are
finite.
"""

import math
import zlib
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from functools import cache
from typing import Any

import numpy as np
import torch

from weightrelay.integrations.patching.links import ABSENT, CELL_DTYPES, Table

_ANCHORS = 16  # Every slice of an eighth of a matrix's rows, or of its columns, has at least one.


@dataclass(frozen=True, slots=True)
class Code:
    """How cells of one width spell numbers. No marker is a digit, or is a part of another."""

    marker: int
    zero: int  # the bits of the digit 0
    digit_bits: int


CODES = {1: Code(0x4B, 0x08, 6), 2: Code(0x4455, 0x0400, 14), 4: Code(0x41234567, 0x30000000, 28)}


@dataclass(frozen=True, slots=True)
class Cross:
    """A tensor's anchors. Their elements are numbered along the rows, and then down the columns."""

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
    """Makes the probes and the noise for one checkpoint. All ranks make the same ones.

    Booleans and integers of several bytes keep their real values, since a loader may use them as
    sizes or indices. So do elements that are wider than any cell.
    """

    def __init__(self, checkpoint: Mapping[str, Any], ties: Mapping[str, str]) -> None:
        self._checkpoint, self._ties = checkpoint, ties
        self.crosses: dict[str, Cross] = {}
        self.names: dict[int, list[str]] = {}  # by width, in the order of their numbers
        self._firsts: dict[str, int] = {}  # each tensor's first number
        counts = dict.fromkeys(CODES, 0)
        for name, it in checkpoint.items():
            can_vary = it.is_floating_point() or it.dtype in (torch.int8, torch.uint8)
            if can_vary and it.itemsize in CODES and it.numel() and name not in ties:
                self.crosses[name] = _cross_of(tuple(it.shape))
                self.names.setdefault(it.itemsize, []).append(name)
                self._firsts[name] = counts[it.itemsize]
                counts[it.itemsize] += self.crosses[name].size
        self.starts = {  # by width, the first number of each tensor, and then the count of all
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
        return self._made(_noise)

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
        matrix = np.zeros(cross.shape, f"i{like.itemsize}")
        if power is None:
            values = np.full(cross.size, code.marker, matrix.dtype)
        else:
            numbers = np.arange(cross.size) + self._firsts[name]
            digits = numbers >> min(power * code.digit_bits, 63) & (1 << code.digit_bits) - 1
            values = (digits + code.zero).astype(matrix.dtype)
        across = len(cross.rows) * cross.shape[1]
        matrix[:, cross.columns] = values[across:].reshape(cross.shape[0], -1)
        matrix[cross.rows] = values[:across].reshape(len(cross.rows), -1)
        return torch.from_numpy(matrix).view(like.shape)


def disturbed(checkpoint: Mapping[str, Any]) -> Mapping[str, Any]:
    """Returns other weights that a model can still compute with. Even zeros and ones change."""

    def tensor(name: str) -> Any:
        it = checkpoint[name]
        return it.float().mul(0.5).add_(2**-8).to(it.dtype) if _has_floats(it) else it

    return _Lazy(checkpoint, tensor)


def _has_floats(tensor: Any) -> bool:
    """Returns whether each element is one float."""
    is_packed = tensor.dtype == getattr(torch, "float4_e2m1fn_x2", None)
    return bool(tensor.is_floating_point()) and not is_packed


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
    """A stack of experts gets as many anchor rows as its matrices would get apart."""
    rows, columns = math.prod(shape[:-1]), math.prod(shape[-1:])
    anchor_rows = _spread(rows, _ANCHORS * math.prod(shape[:-2]))
    return Cross((rows, columns), anchor_rows, _spread(columns, _ANCHORS))


def _spread(length: int, count: int) -> Table:
    """Picks one index from each of `count` equal stretches. The picks are irregular, since a loader
    may part the odd rows from the even ones, or the two halves of every head."""
    bounds = np.linspace(0, length, min(count, length) + 1).astype(np.int64)
    golden_shares = np.arange(len(bounds) - 1) * (math.sqrt(5) - 1) / 2 % 1
    picks: Table = bounds[:-1] + (np.diff(bounds) * golden_shares).astype(np.int64)
    return picks


def _noise(name: str, like: Any) -> Any:
    words = np.random.SFC64(zlib.crc32(name.encode())).random_raw(-(-like.nbytes // 8))
    bits = words.view(f"i{like.itemsize}")[: like.numel()]
    if _has_floats(like):
        bits &= ~round(1 / torch.finfo(like.dtype).eps)  # An even exponent is never NaN's.
    return torch.from_numpy(bits).view(like.shape)
