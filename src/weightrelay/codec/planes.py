"""What every call of the kernel is given: a dtype's planes, and the thread's scratch memory.

A *word* is an element's bits as an unsigned integer. A *plane* is the same few bits, 8 at most,
of every word: sign, exponent or mantissa.

With a base, the planes are those of each changed word's *step*: its difference from the base.
Nothing does floating-point arithmetic, so every bit pattern survives.
"""

import mmap
import threading

from weightrelay.codec import _kernel
from weightrelay.weights.dtypes import DTYPES, DType


class _Scratch(threading.local):
    def __init__(self) -> None:
        # Sized for the worst case, but only the pages that get used cost memory.
        self.view = memoryview(mmap.mmap(-1, _kernel.scratch_bytes(), flags=mmap.MAP_PRIVATE))


scratch = _Scratch()


def _plane_widths(dtype: DType) -> bytes:
    """In bits, from the top of the word down."""
    if dtype.name == "C64":
        return _plane_widths(DTYPES["F32"])
    is_float = dtype.exponent_bits > 0
    fields = (1, dtype.exponent_bits, dtype.mantissa_bits) if is_float else (max(dtype.bits, 8),)
    # The odd bits of a wide field go on top, so an F32 that was once a BF16 ends in zero planes.
    return bytes(width for bits in fields for width in [bits % 8, *[8] * (bits // 8)] if width)


WIDTHS = {name: _plane_widths(dtype) for name, dtype in DTYPES.items()}
