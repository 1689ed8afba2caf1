"""Chunks that lie side by side in a file are read, or written, at one go."""

from itertools import pairwise
from typing import NamedTuple

import numpy as np

from weightrelay.weights.layout import Column, Layout, as_column


class Run(NamedTuple):
    file: int
    start_bytes: int  # in the file
    part: slice  # of the chunks, laid end to end


def runs_of(
    layout: Layout, chunks: range | Column, files: Column, starts_bytes: Column
) -> list[Run]:
    """Where these chunks are, given the file of each tensor and where it starts there."""
    indexes = as_column(chunks)
    tensors, sizes = layout.chunk_tensors[indexes], layout.chunk_sizes_bytes[indexes]
    own_files, starts = files[tensors], starts_bytes[tensors] + layout.chunk_offsets_bytes[indexes]
    is_first = np.ones(len(indexes), bool)
    is_first[1:] = (own_files[1:] != own_files[:-1]) | (starts[1:] != (starts + sizes)[:-1])
    edges = [*(sizes.cumsum() - sizes)[is_first].tolist(), int(sizes.sum())]
    parts = [slice(*pair) for pair in pairwise(edges)]
    return list(map(Run, own_files[is_first].tolist(), starts[is_first].tolist(), parts))
