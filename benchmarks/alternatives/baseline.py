"""The first codec: the planes of each changed word's step, with no context (journal/planes.md).

No delta of the package's may be more than 1% larger than this one's.
"""

import numpy as np

from weightrelay.codec import _kernel
from weightrelay.codec.planes import WIDTHS, scratch
from weightrelay.errors import Corrupt
from weightrelay.weights.dtypes import DType

_RAW, _PLANES, _STEPS = b"\1", b"\2", b"\3"


def encode_baseline(new: memoryview, base: memoryview | None, dtype: DType) -> bytes:
    if base is None:
        planes = _encode_planes(new, None, dtype)
        return _PLANES + planes if len(planes) < new.nbytes else _RAW + new
    steps = _encode_planes(new, base, dtype)
    delta = _STEPS + steps if steps else b""
    if len(delta) <= new.nbytes // 2:
        return delta
    # A delta this large may mean that the base has nothing to do with the new words.
    return min(encode_baseline(new, None, dtype), delta, key=len)


def decode_baseline(coded: bytes, base: memoryview | None, out: memoryview, dtype: DType) -> None:
    """Fills `out`, which may be the very same memory as `base`."""
    coding, body = coded[:1], memoryview(coded)[1:]
    if coding in (_PLANES, _STEPS):
        _decode_planes(body, base if coding == _STEPS else None, out, dtype)
        return
    source = body if coding == _RAW else base
    assert source is not None
    np.frombuffer(out, np.uint8)[:] = np.frombuffer(source, np.uint8)


def _encode_planes(new: memoryview, base: memoryview | None, dtype: DType) -> bytes:
    """Empty if `new` equals `base`."""
    return _kernel.encode_planes(WIDTHS[dtype.name], new, base, scratch.view)


def _decode_planes(
    coded: memoryview, base: memoryview | None, out: memoryview, dtype: DType
) -> None:
    if not _kernel.decode_planes(WIDTHS[dtype.name], coded, base, out, scratch.view):
        raise Corrupt("a coded chunk is malformed")
