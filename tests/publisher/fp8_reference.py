"""The arithmetic of docs/fp8.md, in numpy."""

from collections.abc import Container, Mapping
from typing import Any

import ml_dtypes
import numpy as np
import numpy.typing as npt

Array = npt.NDArray[Any]

ANY_WIDTH = {
    "*.weight": "fp8_block"
}  # "*" would leave matrices with short blocks of columns alone.


def quantize(matrix: Array, form: str = "fp8_block") -> tuple[Array, Array]:
    """The FP8 weights and their scales."""
    weights, (rows, columns) = matrix.astype(np.float32), matrix.shape
    maxima = np.maximum.reduceat(abs(weights), range(0, rows, 128), axis=0)
    maxima = np.maximum.reduceat(maxima, range(0, columns, 128), axis=1)
    scales = np.maximum(maxima, np.float32(1e-4)) / np.float32(448)
    if form == "fp8_block_ue8m0":
        powers = np.exp2(np.arange(-22.0, 121))
        scales = powers[np.searchsorted(464 * powers, maxima)].astype(np.float32)
    factors = (1 / scales).repeat(128, 0).repeat(128, 1)[:rows, :columns]
    return (weights * factors).astype(ml_dtypes.float8_e4m3fn, "C"), scales.copy("C")


def quantized(
    arrays: Mapping[str, Array], names: Container[str], form: str = "fp8_block"
) -> dict[str, Array]:
    result = dict(arrays)
    for name in filter(names.__contains__, arrays):
        result[name], result[f"{name}_scale_inv"] = quantize(arrays[name], form)
    return result
