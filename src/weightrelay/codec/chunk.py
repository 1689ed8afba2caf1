"""One chunk to bytes and back. See docs/format.md, and journal/classes.md for the reasons.

The kernel estimates each coding from a sample, and makes only the smallest (kernel/chunk.c). That
is one call, because threads queue for every microsecond that a chunk holds the GIL.
"""

from enum import IntEnum

from weightrelay.codec import _kernel
from weightrelay.codec.planes import WIDTHS, scratch
from weightrelay.errors import Corrupt
from weightrelay.weights.dtypes import DType

UNCHANGED = b""


class Coding(IntEnum):
    """The first byte of a coded chunk."""

    UNCHANGED = 0  # never written: such a chunk has no bytes at all
    RAW = 1
    PLANES = 2  # of the words themselves
    STEPS = 3  # which words differ from the base, and the planes of the differences
    BY_CLASS = 4  # the same for 16-bit floats, given the base's exponents
    KEYFRAME = 5  # BF16 words themselves, faster than by planes
    SPARSE = 6  # as STEPS, for so few changes that its tables would outweigh them
    BY_BAND = 7  # the changes of 8-bit floats, given the base's exponents


def coding_of(coded: bytes | memoryview) -> Coding:
    if not coded:
        return Coding.UNCHANGED
    if not Coding.UNCHANGED < coded[0] <= max(Coding):
        raise Corrupt(f"a chunk has the unknown coding {coded[0]}: upgrade weightrelay")
    return Coding(coded[0])


def encode_chunk(new: memoryview, base: memoryview | None, dtype: DType) -> bytes:
    """At most one byte longer than `new`. Without a base, the result needs none."""
    return _kernel.encode_chunk(WIDTHS[dtype.name], new, base, scratch.view)


def decode_chunk(
    coded: bytes | memoryview, base: memoryview | None, out: memoryview, dtype: DType
) -> None:
    """Fills `out`, which may be the very same memory as `base`.

    Raises only Corrupt, and only before `out` is touched.
    """
    fitting = base if base is not None and base.nbytes == out.nbytes else None
    if not _kernel.decode_chunk(WIDTHS[dtype.name], coded, fitting, out, scratch.view):
        name = coding_of(coded).name
        raise Corrupt(f"a chunk coded as {name} is malformed, or lacks its base")
