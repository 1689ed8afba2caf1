"""FP8 on one core: making it from two BF16 checkpoints, and coding the step between them.

    python -m benchmarks.codec.fp8 OLD.safetensors NEW.safetensors

`benchmarks.codec.grpo_steps` makes such files. Sizes include the scales. Every result is checked.
"""

import asyncio
import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import numpy.typing as npt
import zstandard

from benchmarks.alternatives.baseline import decode_baseline, encode_baseline
from weightrelay.codec.chunk import decode_chunk, encode_chunk
from weightrelay.codec.isa import Isa, use_isa
from weightrelay.codec.placement import MAX_SPAN_BYTES
from weightrelay.codec.tables import Places, decode_rows
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.publisher.base import Base
from weightrelay.publisher.extents import Extents
from weightrelay.publisher.fp8.quantized import Quantized
from weightrelay.publisher.fp8.scheme import FP8_BLOCK, FP8_BLOCK_UE8M0
from weightrelay.publisher.ranks.replicas import extents_of
from weightrelay.publisher.tensors import Arrays, Tensors
from weightrelay.weights.arrays import as_array
from weightrelay.weights.dtypes import DType
from weightrelay.weights.layout import CHUNK_BYTES

REPEATS = 5
Bytes = npt.NDArray[np.uint8]
times_s = defaultdict[str, list[float]](list)


@contextmanager
def timed(name: str) -> Iterator[None]:
    began_s = time.perf_counter()
    yield
    times_s[name].append(time.perf_counter() - began_s)


class XorZstd:
    def __init__(self) -> None:
        self._compressor = zstandard.ZstdCompressor(level=1)
        self._decompressor = zstandard.ZstdDecompressor()
        self._buffer = np.empty(CHUNK_BYTES, np.uint8)

    def encode(self, new: memoryview, base: memoryview, _: DType) -> bytes:
        return self._compressor.compress(np.bitwise_xor(new, base, self._buffer[: len(new)]).data)

    def decode(self, coded: bytes, base: memoryview, out: memoryview, _: DType) -> None:
        xor = self._buffer[: len(out)]
        self._decompressor.stream_reader(coded, read_size=len(coded)).readinto(xor.data)
        np.bitwise_xor(base, xor, np.asarray(out))


def projections(path: str) -> Tensors:
    """They are renamed so that all are quantised, whatever their shapes."""
    arrays = {}
    with TensorFiles(path) as files:
        for number, tensor in enumerate(files.layout.tensors):
            if "_proj" in tensor.name and len(tensor.shape) == 2:
                data = np.empty(tensor.size_bytes, np.uint8).data
                files.read_chunks(files.layout.chunks_of(tensor.name), data)
                arrays[f"layers.{number}.o_proj.weight"] = as_array(tensor, data)
    return Arrays(arrays)


def measured(tensors: Tensors, form: str = FP8_BLOCK) -> Tensors:
    quantized = Quantized(tensors, (("*.weight", form),))
    asyncio.run(quantized.measure(None, 1))
    return quantized


def data_of(tensors: Tensors, extents: Extents) -> Bytes:
    data = np.empty(extents.size_bytes, np.uint8)
    out = Places.end_to_end(data, extents.sizes_bytes)
    decode_rows([], tensors.places(extents), out, extents.dtypes)
    return data


def advance(base: Base, tensors: Tensors) -> int:
    """The publisher's pass, which also hashes and keeps a copy. Returns the delta's size."""
    return sum(
        len(base.advance(rows, tensors.places(base.extents[rows]), delta=True).body)
        for rows in base.extents.batches(MAX_SPAN_BYTES)
    )


def race_publishers(old: Tensors, new: Tensors) -> dict[str, int]:
    plain, base = (Base(extents_of(it.holdings)) for it in (old, measured(old)))
    advance(plain, old)
    advance(base, measured(old))
    with timed("publisher's pass, BF16"):
        size_bytes = advance(plain, new)
    with timed("publisher's passes, quantising"):
        with timed("  of that, finding the scales"):
            quantized = measured(new)
        advance(base, quantized)
    with timed("  and rounding, by itself"):
        for rows in base.extents.batches(MAX_SPAN_BYTES):
            quantized.places(base.extents[rows])
    return {"BF16 delta": size_bytes}


def race_codecs(old: Bytes, new: Bytes, extents: Extents) -> dict[str, int]:
    out, zstd, sizes_bytes = old.copy(), XorZstd(), {}
    cuts = extents.sizes_bytes.cumsum()[:-1]
    olds, news, outs = ([it.data for it in np.split(data, cuts)] for data in (old, new, out))
    dtypes = [chunk.tensor.dtype for chunk in extents.layout.chunks]
    for name, encode, decode in [
        ("XOR + zstd", zstd.encode, zstd.decode),
        ("gaps and steps", encode_baseline, decode_baseline),
        ("ours", encode_chunk, decode_chunk),
    ]:
        with timed(f"encode, {name}"):
            coded = list(map(encode, news, olds, dtypes))
        out[:] = 0
        with timed(f"decode, {name}"):
            list(map(decode, coded, olds, outs, dtypes))
        assert np.array_equal(out, new)
        sizes_bytes[name] = sum(map(len, coded))
    link = Places.whole(coded)
    before, after, made = (Places.end_to_end(it, extents.sizes_bytes) for it in (old, new, out))
    out[:] = 0
    with timed("worker's pass"):
        decode_rows([link], before, made, extents.dtypes)
    assert np.array_equal(out, new)
    (base := Base(extents)).load(slice(None), before)
    with timed("publisher's pass, given FP8"):
        body = base.advance(slice(None), after, delta=True).body
    assert body == b"".join(coded)
    return sizes_bytes


def error_of(given: Tensors, quantized: Tensors) -> float:
    """Return the norm of the rounding error, as a share of the norm of the weights."""
    plain, rounded = arrays_of(given), arrays_of(quantized)
    errors = norms = 0.0
    for name, weight in plain.items():
        scales = rounded[f"{name}_scale_inv"].repeat(128, 0).repeat(128, 1)
        values = rounded[name] * scales[: weight.shape[0], : weight.shape[1]]
        errors += float(np.square(values - weight).sum(dtype=float))
        norms += float(np.square(weight).sum(dtype=float))
    return float(np.sqrt(errors / norms))


def arrays_of(tensors: Tensors) -> dict[str, npt.NDArray[np.float32]]:
    layout = extents_of(tensors.holdings).layout
    datas = (
        data_of(tensors, Extents.whole(layout, layout.chunks_of(it.name))) for it in layout.tensors
    )
    return {
        tensor.name: as_array(tensor, data.data).astype(np.float32)
        for tensor, data in zip(layout.tensors, datas, strict=True)
    }


def compare_forms(old: Tensors, new: Tensors) -> None:
    for form in (FP8_BLOCK, FP8_BLOCK_UE8M0):
        before, after = measured(old, form), measured(new, form)
        advance(base := Base(extents_of(before.holdings)), before)
        changed = np.mean(data_of(before, base.extents) != data_of(after, base.extents))
        print(
            f"{form}: an error of {error_of(new, after):.3%}; {changed:.4%} of the bytes change,"
            f" in a delta of {advance(base, after):,} bytes"
        )


def main(paths: list[str]) -> None:
    old, new = map(projections, paths)
    compare_forms(old, new)
    extents = extents_of(measured(old).holdings)
    before, after = (data_of(measured(it), extents) for it in (old, new))
    print(f"{len(after):,} bytes, of which {np.mean(before != after):.4%} change")
    speeds, sizes_bytes = defaultdict[str, str](str), {}
    for isa in (it for it in reversed(Isa) if use_isa(it) is it):
        times_s.clear()
        speeds["10^9 weights a second"] += f"{isa.name:>22}"
        for _ in range(REPEATS):
            sizes_bytes = race_publishers(old, new) | race_codecs(before, after, extents)
        for name, each_s in times_s.items():
            rates = sorted(len(after) / it / 1e9 for it in each_s)
            speeds[name] += f"{statistics.median(rates):10.1f} ({rates[0]:4.1f}-{rates[-1]:4.1f})"
    for name, size in sizes_bytes.items():
        print(f"{name:32}{size:12,} bytes, {size / sizes_bytes['ours']:.2f} of ours")
    for name, line in speeds.items():
        print(f"{name:32}{line}")


if __name__ == "__main__":
    main(sys.argv[1:])
