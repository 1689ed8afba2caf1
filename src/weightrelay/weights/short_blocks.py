"""Lets transformers read FP8 matrices that don't divide into whole blocks.

When transformers 5.19 dequantises, it takes a block to be an equal share of its matrix. So it reads
192 rows with two scales as twice 96, and not as 128 and 64. Such a version's config.json therefore
names an index of its own under `transformers_weights`, a setting that vLLM and SGLang ignore. That
index adds a file that repeats the scales for smaller blocks, which do divide their matrices, and
transformers takes a tensor from the last file that has it. The two files are made for each folder,
and are no part of the version. See journal/bugs/k24-short-blocks-in-transformers.md.
"""

import json
import math
from collections.abc import Callable, Iterator

import numpy as np

from weightrelay.weights.header import encode_header
from weightrelay.weights.layout import WEIGHTS_FILE, Layout, Tensor

# Engines take every safetensors file at the top of a folder for weights, so these lie below it.
INDEX_FILE = "short_blocks/model.safetensors.index.json"
_SCALES_FILE = "short_blocks/scales.safetensors"  # It must sort after WEIGHTS_FILE.
_BLOCK = 128


def would_be_misread(layout: Layout) -> bool:
    """Tell whether transformers would give some matrix the wrong scales without failing.

    It fails by itself on a matrix whose rows or columns don't divide by the number of their scales.
    """
    return any(
        not any(size % count for size, count in zip(matrix.shape, scales.shape, strict=True))
        for matrix, scales in _with_short_blocks(layout)
    )


def is_asked_for(config: bytes) -> bool:
    """Tell whether the text of a config.json names INDEX_FILE."""
    return f'"{INDEX_FILE}"'.encode() in config


def files_for_transformers(
    layout: Layout, read: Callable[[Tensor], bytes | bytearray | memoryview]
) -> dict[str, bytes]:
    """Return the index and the repeated scales. `layout` is that of WEIGHTS_FILE."""
    tensors, contents = [], {}
    for matrix, scales in _with_short_blocks(layout):
        # Opaque elements will do, and a worker then need not import `ml_dtypes`.
        repeated = np.frombuffer(read(scales), f"V{scales.dtype.bits // 8}").reshape(scales.shape)
        for axis, size in enumerate(matrix.shape):
            starts = np.arange(0, size, math.gcd(size, _BLOCK))
            repeated = repeated.take(starts // _BLOCK, axis)
        tensors.append(Tensor(scales.name, scales.dtype, repeated.shape))
        contents[scales.name] = repeated.tobytes()
    places = dict.fromkeys(layout.weights.starts_bytes, WEIGHTS_FILE)
    places |= dict.fromkeys(contents, _SCALES_FILE)
    files = {INDEX_FILE: json.dumps({"metadata": {}, "weight_map": places}).encode()}
    if tensors:
        own = Layout(tensors)
        files[_SCALES_FILE] = encode_header(own) + b"".join(contents[it.name] for it in own.tensors)
    return files


def _with_short_blocks(layout: Layout) -> Iterator[tuple[Tensor, Tensor]]:
    """Yield each matrix that ends in a short block after whole ones, with its scales."""
    for matrix in layout.tensors:
        number = layout.numbers.get(f"{matrix.name}_scale_inv")
        if number is None or len(matrix.shape) != 2 or 0 in matrix.shape:
            continue
        scales, blocks = layout.tensors[number], tuple(-(-it // _BLOCK) for it in matrix.shape)
        if scales.shape == blocks and any(it > _BLOCK and it % _BLOCK for it in matrix.shape):
            yield matrix, scales
