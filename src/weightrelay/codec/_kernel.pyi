# Built from kernel/. The coders raise ValueError if the sizes of their arguments do not agree.

from typing import Protocol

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

def decode_chunks(
    jobs: tuple[tuple[bytes, bytes | memoryview, memoryview | None, memoryview, bool], ...],
    scratch: memoryview,
    /,
) -> list[bytes | None]:
    """`decode_chunk` on each job's arguments, in order. None where that fails. Otherwise the hash
    of `out` if the job's last item asks for it, or else empty."""

def capture_chunks(
    jobs: tuple[tuple[bytes, memoryview, memoryview, memoryview | None, int], ...],
    scratch: memoryview,
    /,
) -> list[tuple[bytes, bytes, int]]: ...
def hash_chunks(chunks: tuple[memoryview, ...], /) -> list[bytes]: ...
def checksum(data: memoryview, /) -> int: ...
def scratch_bytes() -> int: ...
def use_isa(wanted: int, /) -> int:
    """Returns the one now in use: the best that the processor has, up to `wanted`."""
