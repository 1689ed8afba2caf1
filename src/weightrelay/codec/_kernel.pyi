# Built from kernel/. The coders raise ValueError if the sizes of their arguments do not agree.

from collections.abc import Sequence
from typing import Protocol

import numpy as np
import numpy.typing as npt

class _Encoder(Protocol):
    def __call__(
        self, widths: bytes, new: memoryview, base: memoryview | None, scratch: memoryview, /
    ) -> bytes:
        """Empty if nothing changed."""

class _Decoder(Protocol):
    def __call__(
        self,
        widths: bytes,
        coded: bytes | memoryview,
        base: memoryview | None,
        out: memoryview,
        scratch: memoryview,
        /,
    ) -> bool:
        """False, with `out` untouched, if `coded` is malformed."""

encode_chunk: _Encoder
decode_chunk: _Decoder
encode_classes: _Encoder
encode_planes: _Encoder
decode_planes: _Decoder

def run_table(
    verb: int,
    columns: tuple[tuple[Sequence[object], bytes], ...],
    widths: bytes,
    results: npt.NDArray[np.void],
    scratch: memoryview,
    labels: bytes = ...,
    patch: memoryview = ...,
    used_bytes: memoryview = ...,
    record_limit_bytes: int = ...,
    /,
) -> bytes:
    """Fills `results`, and returns the codings that it made, end to end. A column is its buffers,
    and for each row the buffer's number, the start and the size. See tables.py."""

def expand_records(
    patch: memoryview,
    starts: bytes,
    first_label: int,
    element_bytes: int,
    size_bytes: int,
    scratch: memoryview,
    /,
) -> tuple[bytearray, bytearray, bytearray] | None:
    """Returns one tensor's positions, old bits and new bits, or None if a record is damaged."""

def stage_blocks(
    patch: object,
    jobs: npt.NDArray[np.void],
    entries: npt.NDArray[np.int64],
    blocks: npt.NDArray[np.void],
    sums: npt.NDArray[np.int64],
    room: object,
    used_bytes: npt.NDArray[np.int64],
    spare: object,
    scratch: memoryview,
    /,
) -> int:
    """This and the next two are described in cells.py."""

def exchange_blocks(
    storages: tuple[object, ...], blocks: npt.NDArray[np.void], room: object, wanted: bool, /
) -> None: ...
def add_spans(
    storages: tuple[object, ...], spans: npt.NDArray[np.void], sums: npt.NDArray[np.int64], /
) -> None: ...
def run_blocks(
    sources: tuple[Sequence[object], bytes],
    runs: bytes,
    blocks: npt.NDArray[np.float32],
    out: memoryview = ...,
    /,
) -> None:
    """Quantises into `out` by the blocks' scales, or else raises their maxima. See blocks.py."""

def copy_past_caches(out: object, source: object, /) -> None:
    """Copies between two buffers that don't overlap, for bytes that won't be read soon."""

def scratch_bytes() -> int: ...
def use_isa(wanted: int, /) -> int:
    """Returns the one now in use: the best that the processor has, up to `wanted`."""
