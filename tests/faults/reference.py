"""The hash of docs/format.md and the engine of docs/rollouts.md, written from those pages alone."""

import json
import re
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import numpy.typing as npt
from blake3 import blake3

Bytes = npt.NDArray[np.uint8]

CHUNK_BYTES = 1_048_576
HASH_CONTEXT = "weightrelay 2027-01-04 weights"
WINDOWS = 128
WINDOW_BYTES = 128
DTYPES = {
    "bfloat16": "BF16",
    "float16": "F16",
    "float32": "F32",
    "float8_e4m3fn": "F8_E4M3",
    "uint8": "U8",
}


class Tensor(NamedTuple):
    name: str
    dtype: str
    shape: tuple[int, ...]
    data: Bytes


def from_arrays(arrays: Mapping[str, npt.NDArray[Any]]) -> list[Tensor]:
    return _in_order(
        Tensor(name, DTYPES[array.dtype.name], array.shape, array.reshape(-1).view(np.uint8))
        for name, array in arrays.items()
    )


def from_file(path: Path) -> list[Tensor]:
    file = np.memmap(path, np.uint8, "r")
    data_at = 8 + int.from_bytes(file[:8].tobytes(), "little")
    header = json.loads(file[8:data_at].tobytes())
    header.pop("__metadata__", None)
    data = file[data_at:]
    return _in_order(
        Tensor(name, entry["dtype"], tuple(entry["shape"]), data[slice(*entry["data_offsets"])])
        for name, entry in header.items()
    )


def hash_of(tensors: list[Tensor]) -> str:
    layout = msgspec.msgpack.encode([tensor[:3] for tensor in tensors])
    whole = blake3(len(layout).to_bytes(8, "little") + layout, derive_key_context=HASH_CONTEXT)
    for tensor in tensors:
        for offset in range(0, len(tensor.data), CHUNK_BYTES):
            whole.update(blake3(tensor.data[offset : offset + CHUNK_BYTES].data).digest())
    return whole.hexdigest()


def data_of(tensors: list[Tensor]) -> Bytes:
    return np.concatenate([tensor.data for tensor in tensors])


def answer(data: Bytes, prompt: str, count: int) -> list[int]:
    stride = -(-len(data) // WINDOWS)
    state = blake3(prompt.encode()).digest()
    tokens = []
    for _ in range(count):
        draws = np.frombuffer(blake3(state).digest(8 * WINDOWS), "<u8")
        starts = np.arange(WINDOWS) * stride + (draws % np.uint64(stride)).astype(np.int64)
        windows = data.take(starts[:, None] + np.arange(WINDOW_BYTES), mode="wrap")
        state = blake3(state + windows.tobytes()).digest()
        tokens.append(int.from_bytes(state[:4], "little"))
    return tokens


def text_of(ids: Iterable[int]) -> str:
    return b"".join(bytes([i]) if i < 256 else f" {i:08x}".encode() for i in ids).decode()


def _in_order(tensors: Iterable[Tensor]) -> list[Tensor]:
    return sorted(tensors, key=lambda tensor: (-_bits(tensor.dtype), tensor.name.encode()))


def _bits(dtype: str) -> int:
    digits = re.search(r"\d+", dtype)
    return int(digits[0]) if digits else 8
