"""Many chunks in one call of the kernel, with no Python object for any of them.

A *table* has a row for each chunk, and its columns are arrays. So Python's work, during which other
threads wait for the GIL, doesn't grow with the number of chunks (journal/fused-passes.md).

A *check* tells whether memory has changed, as fast as memory can be read. Each process draws its
own secret key for it, so a check means nothing to another process (kernel/digests.h).

Every call raises ValueError, before it writes anything, if a row lies outside its buffer or is no
chunk. `dtypes` gives each row's dtype by its position in DTYPES.
"""

import mmap
from collections.abc import Sequence
from enum import IntEnum
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

from weightrelay.codec import _kernel
from weightrelay.codec.planes import WIDTHS, scratch
from weightrelay.weights.dtypes import DTYPES, DType
from weightrelay.weights.layout import CHUNK_BYTES

CHECK_BYTES = 16
SHORT_CHECK_BYTES = 8  # A check's first half costs half as much, and is plenty to find rot.
ABSENT = -1
NO_CHANGES, LEFT_OUT = 0, -1  # These stand in for the start of a record.

Buffer = bytes | bytearray | memoryview | mmap.mmap | npt.NDArray[Any]  # contiguous, of any dtype
Column = npt.NDArray[np.integer[Any]] | Sequence[int]
ByteRows = npt.NDArray[np.uint8]  # one hash or check in each row
Sizes = npt.NDArray[np.int64]


class Places(NamedTuple):
    """Where each row lies, in bytes. Only the buffers that some row names are looked at."""

    buffers: Sequence[Buffer | None]
    starts: Column
    sizes: Column
    numbers: Column | int = 0  # of each row's buffer, or ABSENT

    @classmethod
    def end_to_end(cls, buffer: Buffer, sizes: Column, start: int = 0) -> "Places":
        sizes = np.asarray(sizes, np.int64)
        return cls([buffer], start + sizes.cumsum() - sizes, sizes)

    @classmethod
    def whole(cls, buffers: Sequence[Buffer | None]) -> "Places":
        """A row for each buffer."""
        sizes = [0 if it is None else _size_bytes(it) for it in buffers]
        numbers = [ABSENT if it is None else number for number, it in enumerate(buffers)]
        return cls(buffers, [0] * len(buffers), sizes, numbers)


class Digests(NamedTuple):
    hashes: ByteRows
    checks: ByteRows


class Decoded(NamedTuple):
    ok: npt.NDArray[np.bool_]
    hashes: ByteRows
    checks: ByteRows


class Proved(NamedTuple):
    ok: npt.NDArray[np.bool_]
    hashes: ByteRows
    checks: ByteRows
    record_starts: Sizes  # in the patch's memory, or NO_CHANGES, or LEFT_OUT
    base_checks: ByteRows  # short, or zeros where the row failed or had no base


class RecordSpace(NamedTuple):
    """Memory that `prove_rows` appends records to, from any number of threads at once."""

    memory: memoryview
    used_bytes: Sizes  # one number, above zero, which the kernel raises atomically
    record_limit_bytes: int  # for any one record


class Coded(NamedTuple):
    body: bytes  # the codings, end to end
    sizes: Sizes


class Captured(NamedTuple):
    body: bytes
    sizes: Sizes
    hashes: ByteRows
    checks: ByteRows  # short
    changed_bytes: Sizes  # in elements that differ from the base, or all if there is none


copy_past_caches = _kernel.copy_past_caches


def hash_rows(chunks: Places) -> ByteRows:
    return _run(_Verb.HASH, [chunks])[1]["hash"].copy()


def check_rows(chunks: Places) -> ByteRows:
    return _run(_Verb.CHECK, [chunks])[1]["check"].copy()


def digest_rows(chunks: Places) -> Digests:
    """Each chunk is read once, so its hash and its check are of the same bytes."""
    _, made = _run(_Verb.DIGEST, [chunks])
    return Digests(made["hash"].copy(), made["check"].copy())


def decode_rows(
    links: Sequence[Places], base: Places | None, out: Places, dtypes: Column
) -> Decoded:
    """Applies each row's codings to its base in turn, and stores the result in `out`.

    An empty or absent coding changes nothing. A base of another size counts as none. A row's `out`
    may be its own base, and must overlap nothing else. Where a coding is malformed or lacks its
    base, `out` is untouched, and the hash and the check are zeros.

    The hash and the check are of the bytes that were sent to `out`. Only `check_rows` can tell that
    they are there.
    """
    _, made = _run(_Verb.DECODE, [out, base or _absent(out), *links], dtypes)
    return Decoded(made["is_ok"].copy(), made["hash"].copy(), made["check"].copy())


def foresee_rows(links: Sequence[Places], base: Places, dtypes: Column) -> Digests:
    """Returns the digests that `decode_rows` would, and writes nothing."""
    no_room = RecordSpace(memoryview(bytearray()), np.ones(1, np.int64), 0)
    proved = prove_rows(links, base, base.sizes, dtypes, base.sizes, no_room)
    return Digests(proved.hashes, proved.checks)


def restore_rows(
    links: Sequence[Places], base: Places | None, out: Places, dtypes: Column, foreseen: Digests
) -> Decoded:
    """Does `decode_rows` in about half the time, by computing no hash.

    A row gets its foreseen hash if its bytes have the foreseen check, and zeros otherwise.
    """
    _, made = _run(_Verb.RESTORE, [out, base or _absent(out), *links], dtypes)
    is_foreseen = (made["check"] == foreseen.checks).all(axis=1, keepdims=True)
    return Decoded(made["is_ok"].copy(), foreseen.hashes * is_foreseen, made["check"].copy())


def prove_rows(
    links: Sequence[Places],
    base: Places | None,
    sizes: Column,
    dtypes: Column,
    labels: Column,
    space: RecordSpace,
) -> Proved:
    """Decodes and digests each row as `decode_rows` does, but stores only a record of its changes.

    The base is never written. A row that has no base, or whose record doesn't fit, is still proved,
    and is LEFT_OUT. A record can be read only with its label. `patch.PatchWriter` is the caller.
    """
    shapes = Places([_ANY_CHUNK], np.zeros(len(sizes), np.int64), sizes)
    columns = [shapes, base or _absent(shapes), *links]
    room = space.memory, space.used_bytes.data, space.record_limit_bytes
    _, made = _run(_Verb.PROVE, columns, dtypes, _packed(labels), *room)
    fields = "is_ok", "hash", "check", "record_start", "base_check"
    return Proved(*(made[field].copy() for field in fields))


def apply_rows(records: Places, out: Places, dtypes: Column, labels: Column) -> ByteRows:
    """Stores each record's new bits in its row of `out`, and returns the check of what is there.

    A record's place may extend beyond its end. An absent or damaged record stores nothing.
    """
    return _run(_Verb.APPLY, [out, records], dtypes, _packed(labels))[1]["check"].copy()


def element_bytes(dtype: DType) -> int:
    """Returns the size of what a record counts: an element, or a byte if elements share bytes."""
    return max(dtype.bits // 8, 1)


def encode_rows(new: Places, base: Places | None, dtypes: Column) -> Coded:
    """`encode_chunk` of each row."""
    body, made = _run(_Verb.ENCODE, [new, base or _absent(new)], dtypes)
    return Coded(body, made["coded_bytes"].copy())


def capture_rows(source: Places, kept: Places, dtypes: Column, checks: ByteRows | None) -> Captured:
    """Copies `source` over `kept`, and codes it against what `kept` held before.

    `source` is read once, so the coding, the hash and the copy agree even if others write there.
    A row of `kept` that doesn't have its short check in `checks` is not used as a base.
    """
    columns = [kept, source]
    if checks is not None:
        sizes = np.full(len(checks), checks.shape[1])
        columns.append(Places.end_to_end(checks.tobytes(), sizes))
    body, made = _run(_Verb.CAPTURE, columns, dtypes)
    hashes, short = made["hash"].copy(), made["check"][:, :SHORT_CHECK_BYTES].copy()
    return Captured(body, made["coded_bytes"].copy(), hashes, short, made["changed_bytes"].copy())


# These three are as in kernel/module_tables.c.
_Verb = IntEnum("_Verb", "HASH CHECK DIGEST DECODE RESTORE ENCODE CAPTURE PROVE APPLY", start=0)
_WIDTHS = np.array(
    [
        bytes([len(widths), *widths.ljust(14, b"\0"), element_bytes(DTYPES[name])])
        for name, widths in WIDTHS.items()
    ],
    "S16",
)
_RESULT = np.dtype(
    [
        ("hash", np.uint8, 32),
        ("check", np.uint8, CHECK_BYTES),
        ("coded_bytes", np.int64),
        (("record_start", "changed_bytes"), np.int64),  # one field, with a name for each verb
        ("base_check", np.uint8, SHORT_CHECK_BYTES),
        ("is_ok", np.bool_),
    ],
    align=True,
)
_ANY_CHUNK = bytes(CHUNK_BYTES)  # Rows that only have a size lie in this.


def _run(
    verb: _Verb, columns: Sequence[Places], dtypes: Column = (), *patch: Any
) -> tuple[bytes, npt.NDArray[np.void]]:
    results = np.empty(len(columns[0].sizes), _RESULT)
    widths = _WIDTHS[np.asarray(dtypes, np.intp)].tobytes()
    packed = tuple((places.buffers, packed_places(places)) for places in columns)
    return _kernel.run_table(verb, packed, widths, results, scratch.view, *patch), results


def _packed(column: Column) -> bytes:
    return np.asarray(column, np.int64).tobytes()


def packed_places(places: Places) -> bytes:
    rows = np.empty((len(places.sizes), 3), np.int64)
    rows[:, 0], rows[:, 1], rows[:, 2] = places.numbers, places.starts, places.sizes
    return rows.tobytes()


def _absent(like: Places) -> Places:
    return Places((), like.starts, like.sizes, ABSENT)


def _size_bytes(buffer: Buffer) -> int:
    return buffer.nbytes if isinstance(buffer, memoryview | np.ndarray) else len(buffer)
