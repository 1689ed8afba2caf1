"""A tensor's bytes as a numpy array."""

import mmap
from typing import Any

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

from weightrelay.weights.dtypes import DType
from weightrelay.weights.layout import Tensor

Buffer = bytes | bytearray | memoryview | mmap.mmap | NDArray[np.uint8]


def numpy_dtype(dtype: DType) -> np.dtype[Any]:
    assert dtype.array_name is not None
    return np.dtype(getattr(ml_dtypes, dtype.array_name, dtype.array_name))


def as_array(tensor: Tensor, data: Buffer) -> NDArray[Any]:
    """A view of `data`, which holds this tensor and nothing else. It is read-only if `data` is.

    Elements that are packed across bytes have no numpy dtype, and come as flat uint8.
    """
    flat = np.frombuffer(data, np.uint8)
    if tensor.dtype.array_name is None:
        return flat.reshape(tensor.size_bytes)
    return flat.view(numpy_dtype(tensor.dtype)).reshape(tensor.shape)
