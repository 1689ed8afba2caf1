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
_DECODER = "model.layers."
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


def part_of(tensors: list[Tensor], part: str) -> list[Tensor]:
    """As docs/replicas.md says, for a model whose decoder is `model.layers`, with its own head."""
    if not (fraction := re.fullmatch(r"(\d+)/(\d+)", part)):
        return [tensor for tensor in tensors if re.search(part, tensor.name)]
    number, count = map(int, fraction.groups())
    layers = {t.name: int(t.name.split(".")[2]) for t in tensors if t.name.startswith(_DECODER)}
    each, left_over = divmod(1 + max(layers.values()), count)
    longer = range(count - left_over, count)
    stages = [n for n in range(1, count + 1) for _ in range(each + (n in longer))]

    def stage_of(name: str) -> int:
        if name in layers:
            return stages[layers[name]]
        ends = {"model.embed_tokens.weight": 1, "model.norm.weight": count, "lm_head.weight": count}
        return ends.get(name, number)

    return [tensor for tensor in tensors if stage_of(tensor.name) == number]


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
