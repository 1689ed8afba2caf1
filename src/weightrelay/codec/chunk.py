"""One chunk to bytes and back. See docs/format.md, and journal/classes.md for the reasons.

The kernel estimates each coding from a sample, and makes only the smallest (kernel/chunk.c). That
is one call, because threads queue for every microsecond that a chunk holds the GIL.
"""

from collections.abc import Iterable, Sequence
from enum import IntEnum
from itertools import islice

from blake3 import blake3

from weightrelay.codec import _kernel
from weightrelay.codec.planes import WIDTHS, scratch
from weightrelay.errors import Corrupt
from weightrelay.weights.dtypes import DType

UNCHANGED = b""

Decoding = tuple[bytes | memoryview, memoryview | None, memoryview, DType]


class Coding(IntEnum):
    """The first byte of a coded chunk."""

    UNCHANGED = 0  # never written: such a chunk has no bytes at all
    RAW = 1
    PLANES = 2  # of the words themselves
    STEPS = 3  # which words differ from the base, and the planes of the differences
    BY_CLASS = 4  # the same for 16-bit floats, given the base's exponents
    KEYFRAME = 5  # BF16 words themselves, faster than by planes
    SPARSE = 6  # as STEPS, for so few changes that its tables would outweigh them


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
    if not _kernel.decode_chunk(WIDTHS[dtype.name], coded, _fitting(base, out), out, scratch.view):
        name = coding_of(coded).name
        raise Corrupt(f"a chunk coded as {name} is malformed, or lacks its base")


def decode_chains(chains: Sequence[Sequence[Decoding]]) -> list[bytes | None]:
    """`decode_chunks` on every link of each chain. Returns the hash of what the last link left in
    its `out`, or None if any link failed. That is quicker than hashing afterwards."""
    made = iter(
        _decode(
            (job, number == len(chain)) for chain in chains for number, job in enumerate(chain, 1)
        )
    )
    by_chain = (list(islice(made, len(chain))) for chain in chains)
    return [None if None in links else links[-1] for links in by_chain]


def _decode(jobs: Iterable[tuple[Decoding, bool]]) -> list[bytes | None]:
    made: list[bytes | None] = []
    for (coded, base, out, dtype), is_hashed in jobs:
        if _kernel.decode_chunk(WIDTHS[dtype.name], coded, _fitting(base, out), out, scratch.view):
            made.append(blake3(out).digest() if is_hashed else b"")
        else:
            made.append(None)
    return made


def _fitting(base: memoryview | None, out: memoryview) -> memoryview | None:
    return base if base is not None and base.nbytes == out.nbytes else None
