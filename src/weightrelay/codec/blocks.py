"""The kernel's two passes that make block-scaled FP8. docs/fp8.md has the arithmetic."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from weightrelay.codec import _kernel
from weightrelay.codec.tables import Places, packed_places
from weightrelay.weights.layout import Column

BLOCK = 128  # the rows, and the columns, that share a scale
LARGEST = np.float32(448)  # of E4M3
_LEAST_MAXIMUM = np.float32(1e-4)  # A block of zeros needs a scale too.
_ROUNDS_TO_LARGEST = 464  # the greatest value whose nearest E4M3 is LARGEST

Floats = npt.NDArray[np.float32]


class Runs(NamedTuple):
    """A table of consecutive elements of matrices. Each may start and end anywhere in a row."""

    word_bytes: Column  # 2 for BF16, or 4 for FP32
    columns: Column  # of the matrix
    firsts: Column  # counted from the start of a row of blocks
    first_blocks: Column  # the number of the first block in that row of blocks
    out_starts: Column


def measure(sources: Places, runs: Runs, maxima: Floats) -> None:
    """Raises each block's maximum to the greatest magnitude in it. Threads may share `maxima`."""
    _kernel.run_blocks(*_packed(sources, runs), maxima)


def scales_of(maxima: Floats) -> Floats:
    """Return the scales that map each block's maximum to the largest E4M3."""
    return np.asarray(maxima.clip(_LEAST_MAXIMUM) / LARGEST)


def power_of_two_scales_of(maxima: Floats) -> Floats:
    """Return the least powers of two under which each block's maximum still rounds to an E4M3.

    The rounded maximum is then above 224, so an engine that requantises the block to a power of
    two finds the same scale and the same bytes. Dividing by 448 would let it round down to 224,
    and the engine would halve the scale. See journal/fp8-powers-of-two.md.
    """
    fractions, exponents = np.frexp(maxima.clip(_LEAST_MAXIMUM))
    limit_fraction, limit_exponent = np.frexp(_ROUNDS_TO_LARGEST)
    powers = exponents - limit_exponent + (fractions > limit_fraction)
    return np.asarray(np.ldexp(np.float32(1), powers))


def quantize(sources: Places, runs: Runs, scales: Floats, out: memoryview) -> None:
    _kernel.run_blocks(*_packed(sources, runs), scales, out)


def _packed(sources: Places, runs: Runs) -> tuple[tuple[Sequence[object], bytes], bytes]:
    return (sources.buffers, packed_places(sources)), np.column_stack(runs).tobytes()
