"""Which instructions the kernel's hot loops use. All give the same bytes."""

from enum import IntEnum

from weightrelay.codec import _kernel


class Isa(IntEnum):
    PORTABLE = 0  # vectors of 128 bits: NEON on arm64, and SSE4.1 on x86
    AVX2 = 1
    AVX512 = 2


def use_isa(at_most: Isa = Isa.AVX512) -> Isa:
    """For the whole process. Returns the best that this processor has, up to `at_most`."""
    return Isa(_kernel.use_isa(at_most))
