"""The header of a safetensors file: an 8-byte length, then that much JSON. The data follows."""

import json
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from weightrelay.errors import Corrupt
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import FILE_PREFIX, Layout, Tensor

LENGTH_BYTES = 8
MAX_HEADER_BYTES = LENGTH_BYTES + 100_000_000  # the reference implementation's limit
PAGE_BYTES = 4096


@dataclass(frozen=True, slots=True)
class Header:
    encoded: bytes
    layout: Layout
    starts_bytes: dict[str, int]  # where each tensor begins, from the start of the file

    @property
    def file_bytes(self) -> int:
        return len(self.encoded) + self.layout.size_bytes


class _Row(msgspec.Struct):
    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


def encode_header(layout: Layout, rename: Callable[[str], str] = str) -> bytes:
    """A whole number of pages. Followed by the weights' data, it makes a safetensors file."""
    # transformers refuses a file that doesn't name its framework.
    rows: dict[str, object] = {"__metadata__": {"format": "pt"}}
    for tensor in layout.weights.tensors:
        start = layout.starts_bytes[tensor.name]
        offsets = (start, start + tensor.size_bytes)
        rows[rename(tensor.name)] = _Row(tensor.dtype.name, tensor.shape, offsets)
    text = msgspec.json.encode(rows)
    text += b" " * (-(LENGTH_BYTES + len(text)) % PAGE_BYTES)
    return len(text).to_bytes(LENGTH_BYTES, "little") + text


def header_size_bytes(start: bytes | memoryview) -> int:
    """The size of the whole header, which is where the data begins, from a file's first 8 bytes."""
    size_bytes = LENGTH_BYTES + int.from_bytes(start[:LENGTH_BYTES], "little")
    if len(start) < LENGTH_BYTES or size_bytes > MAX_HEADER_BYTES:
        raise Corrupt("it does not begin with the length of a header")
    return size_bytes


def decode_header(encoded: bytes) -> Header:
    """Raises Corrupt unless the tensors cover the data exactly, with no gap and no overlap."""
    if header_size_bytes(encoded) != len(encoded):
        raise Corrupt("its header is cut short")
    rows = _parse_rows(encoded[LENGTH_BYTES:])
    layout = Layout(_tensor(name, row) for name, row in rows.items())
    if layout.files:
        raise Corrupt(f"it has tensors under {FILE_PREFIX}, which is reserved")
    edge = 0
    for tensor in sorted(layout.tensors, key=lambda tensor: rows[tensor.name].data_offsets):
        start, end = rows[tensor.name].data_offsets
        if end - start != tensor.size_bytes:
            raise Corrupt(f"the size of tensor {tensor.name!r} does not match its shape")
        if start != edge:
            raise Corrupt(f"tensor {tensor.name!r} overlaps another or leaves a gap")
        edge = end
    starts = {name: len(encoded) + row.data_offsets[0] for name, row in rows.items()}
    return Header(encoded, layout, starts)


def guess_tensors(encoded: bytes) -> list[Tensor]:
    """Several times as fast as `decode_header`, since it doesn't check where they lie."""
    try:
        rows = msgspec.json.decode(encoded[LENGTH_BYTES:], type=dict[str, msgspec.Raw])
        rows.pop("__metadata__", None)
        return [_tensor(name, msgspec.json.decode(it, type=_Row)) for name, it in rows.items()]
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise Corrupt(f"its header is malformed ({error})") from None


def _parse_rows(text: bytes) -> dict[str, _Row]:
    try:
        # msgspec's parser would let the last of two equal names win.
        rows = json.loads(text.decode(), object_pairs_hook=_without_repeats)
        rows = msgspec.convert(rows, dict[str, object])
        msgspec.convert(rows.pop("__metadata__", None), dict[str, str] | None)
        "".join(rows).encode()  # JSON can spell half a surrogate pair, and UTF-8 can't.
        return msgspec.convert(rows, dict[str, _Row])
    except (ValueError, RecursionError, msgspec.ValidationError) as error:
        raise Corrupt(f"its header is malformed ({error})") from None


def _without_repeats(pairs: list[tuple[str, object]]) -> dict[str, object]:
    if len(unique := dict(pairs)) != len(pairs):
        raise ValueError("a name appears twice")
    return unique


def _tensor(name: str, row: _Row) -> Tensor:
    if row.dtype not in DTYPES:
        raise Corrupt(f"tensor {name!r} has the unknown dtype {row.dtype[:40]!r}")
    return Tensor(name, DTYPES[row.dtype], row.shape)
