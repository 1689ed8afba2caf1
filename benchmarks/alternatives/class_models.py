"""What other ways to use the base's exponent would cost, in bits for each changed weight.

These are sizes only, worked out exactly but without tables or headers, which flatters them all
beside the kernel's real bytes. journal/classes.md discusses them.
"""

import heapq
import sys
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from weightrelay.codec.chunk import decode_chunk, encode_chunk
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.weights.dtypes import DTYPES

Ints = NDArray[np.int64]
Words = NDArray[np.uint16]


def matrices(path: Path) -> dict[str, Words]:
    with TensorFiles(path) as files:
        data = np.empty(files.layout.size_bytes, np.uint8)
        for chunk in files.layout.chunks:
            files.read(chunk, data.data[chunk.in_data])
    return {
        t.name: data[files.layout.starts_bytes[t.name] :][: t.size_bytes]
        .view("u2")
        .reshape(t.shape)
        for t in files.layout.tensors
        if t.dtype.name == "BF16" and len(t.shape) == 2
    }


def entropy_bits(counts: Ints) -> float:
    counts = counts[counts > 0]
    return float(-(counts * np.log2(counts / counts.sum())).sum())


def huffman_bits(counts: Ints) -> float:
    heap, bits = sorted(counts[counts > 0].tolist()), 0
    while len(heap) > 1:
        merged = heapq.heappop(heap) + heapq.heappop(heap)
        heapq.heappush(heap, merged)
        bits += merged
    return bits


def rice_bits(values: Ints) -> float:
    return min(float(((values >> k) + 1 + k).sum()) for k in range(17))


def bucketed(values: Ints) -> tuple[Ints, float]:
    """The counts of each value's top three bits, and the bits that are left over."""
    spare = np.maximum(np.frexp(values)[1] - 3, 0)
    return np.bincount(4 * spare + (values >> spare)), float(spare.sum())


def by_class(new: Words, base: Words, contexts: Ints) -> Iterator[tuple[Ints, Ints, int]]:
    """For each context: the gaps among its own words, the sizes of their steps, and its words."""
    for context in np.unique(contexts):
        steps = (new - base)[contexts == context].view(np.int16).astype(np.int64)
        places = np.flatnonzero(steps)
        yield np.diff(places, prepend=-1) - 1, np.abs(steps[places]) - 1, len(steps)


def ideal_bits(new: Words, base: Words, contexts: Ints) -> float:
    bits = 0.0
    for _, sizes, count in by_class(new, base, contexts):
        buckets, spare = bucketed(sizes)
        bits += entropy_bits(np.append(buckets, count - len(sizes))) + spare + len(sizes)
    return bits


def models(new: Words, base: Words) -> dict[str, float]:
    exponents = (base >> 7 & 255).astype(np.int64)
    below = np.maximum(int(np.quantile(exponents, 31 / 32)) - exponents, 0)
    bits = {
        f"ideal, {n} classes": ideal_bits(new, base, below.clip(0, n - 1))
        for n in (1, 8, 12, 16, 32)
    }
    classes, changed = below.clip(0, 15), new != base

    # Each row's changes against what its classes predict, as one of four levels that cost 2 bits.
    chance = np.bincount(classes[changed], minlength=16) / np.bincount(
        classes.ravel(), minlength=16
    ).clip(1)
    surprise = changed.sum(1) / chance[classes].sum(1)
    levels = np.searchsorted(np.quantile(surprise, [0.25, 0.5, 0.75]), surprise)
    by_row = ideal_bits(new, base, classes * 4 + levels[:, None]) + 2 * len(base)
    rice = huffman = float(changed.sum())
    for gaps, sizes, _ in by_class(new, base, classes):
        rice += rice_bits(gaps) + rice_bits(sizes)
        huffman += sum(
            huffman_bits(counts) + spare for counts, spare in map(bucketed, (gaps, sizes))
        )
    return bits | {"ideal, 16 x 4 row levels": by_row, "Rice gaps": rice, "Huffman gaps": huffman}


def kernel(new: Words, base: Words, block_words: int) -> tuple[int, float, float]:
    """Bits, and the best of five times to encode and to apply."""
    out, dtype = np.empty_like(new), DTYPES["BF16"]
    views = [
        [words[at : at + block_words].data for words in (new, base, out)]
        for at in range(0, len(new), block_words)
    ]
    encode_s = apply_s = np.inf
    for _ in range(5):
        began_s = time.perf_counter()
        sent = [encode_chunk(now, before, dtype) for now, before, _ in views]
        coded_s = time.perf_counter()
        for coded, (_, before, into) in zip(sent, views, strict=True):
            decode_chunk(coded, before, into, dtype)
        encode_s, apply_s = (
            min(encode_s, coded_s - began_s),
            min(apply_s, time.perf_counter() - coded_s),
        )
    assert np.array_equal(out, new)
    return 8 * sum(map(len, sent)), encode_s, apply_s


def main(base_path: Path, new_path: Path) -> None:
    base, new = matrices(base_path), matrices(new_path)
    changes = sum(int((new[name] != base[name]).sum()) for name in new)
    totals = Counter[str]()
    for name in new:
        totals.update(models(new[name], base[name]))
    for model, bits in totals.items():
        print(f"{model:28}{bits / changes:7.3f}")
    raw_gb = sum(words.nbytes for words in new.values()) / 1e9
    for kib in (64, 256, 1024):
        runs = [kernel(new[name].ravel(), base[name].ravel(), kib * 512) for name in new]
        bits, encode_s, apply_s = np.sum(runs, axis=0)
        speeds = f"{raw_gb / encode_s:6.2f}{raw_gb / apply_s:6.2f} GB/s"
        print(f"{f'the kernel, {kib} KiB chunks':28}{bits / changes:7.3f}{speeds}")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit("usage: python -m benchmarks.alternatives.class_models BASE NEW")
    main(*map(Path, sys.argv[1:]))
