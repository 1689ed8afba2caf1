"""Which chunks go in which piece. See journal/ranges.md.

A *range* is a run of chunks that is usually one piece of a delta, since each piece costs every node
a request. A host that holds a part of the model must fetch every piece that touches it, so ranges
end where layers and experts do. A range is made of *spans*, each of which a thread codes at one go.
A keyframe's piece holds one span, so that it is cheap to keep in memory.

Manifests record how their versions were cut, so these rules are no part of the format.
"""

import math
import re
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import accumulate, compress, islice, pairwise, starmap

import numpy as np
from numpy.typing import ArrayLike

from weightrelay.errors import Corrupt
from weightrelay.weights.layout import CHUNK_BYTES, Layout

MAX_SPAN_BYTES = 16 << 20
MAX_SPAN_CHUNKS = 4096  # in a range too
MAX_RANGE_BYTES = 8 * MAX_SPAN_BYTES  # of the weights
PIECES_PER_RANGE = 16
MAX_PIECES = 1 << 19  # Every index is below this, which is enough for 3 TB of weights.
MAX_RANGES = MAX_PIECES // PIECES_PER_RANGE

# A usual step codes to between 1.1 and 2% of the weights. A range that codes to more is cut.
_CUT_SHARE = 0.025
# Each hop stores a whole piece before it forwards it, so even a small model needs many. But a
# delta's piece must stay large beside the request that fetches it.
_LEAST_SPANS, _LEAST_SPAN_BYTES = 128, CHUNK_BYTES // 2
_LEAST_RANGES, _LEAST_RANGE_BYTES = 64, 4 * CHUNK_BYTES
# Neighbours share a range only while they are this small together. One host seldom has both of two
# experts, or layers 19 and 2, where it mostly has both of layers 2 and 3.
_STRANGERS_BYTES, _SUCCESSORS_BYTES = CHUNK_BYTES // 4, _LEAST_RANGE_BYTES
# More ranges than this must average _LEAST_RANGE_BYTES, or requests would cost more than coding.
_FREE_RANGES = 512
# With smaller chunks on average, fewer are free. Every host fetches the manifest, which is then a
# large share of a delta, so small ranges would spare it little. See journal/many-tensors.md.
_TINY_CHUNK_BYTES = 8 << 10

# A name up to its layer's number, and then up to its expert's.
_NUMBERED = re.compile(r".*?\.([0-9]{1,9})\.(.*?\.[0-9]+\.)?")


@lru_cache(maxsize=4)
def plan_delta_pieces(layout: Layout) -> list[range]:
    """The chunks of each range. `cut_range` makes a range's pieces."""
    blocks, limit_bytes = _Blocks(layout), _range_bytes(layout)
    are_tiny = layout.size_bytes < layout.chunk_count * _TINY_CHUNK_BYTES
    free = _LEAST_RANGES if are_tiny else _FREE_RANGES
    most = min(max(layout.size_bytes // _LEAST_RANGE_BYTES, free), MAX_RANGES)
    for doublings in range((limit_bytes // _STRANGERS_BYTES).bit_length()):
        runs = blocks.joined(_STRANGERS_BYTES << doublings)
        shares = (it for run in runs for it in _in_equal_shares(layout, run, limit_bytes))
        if len(ranges := list(islice(shares, most + 1))) <= most:
            return ranges
    return _fill(layout, range(layout.chunk_count), limit_bytes)


@lru_cache(maxsize=4)
def all_spans(layout: Layout) -> list[range]:
    """Those of a new version. A version that exists has its own: `Manifest.spans`."""
    limit_bytes = _span_bytes(layout)
    return [span for run in plan_delta_pieces(layout) for span in _fill(layout, run, limit_bytes)]


def plan_spans(layout: Layout, within: slice = slice(None)) -> list[range]:
    """Cuts the chunks `within` into spans, with no regard to layers.

    A WRM2 manifest records no spans, and means these. So this rule alone must never change.
    """
    return _fill(layout, range(layout.chunk_count)[within], _span_bytes(layout))


def spans_of_counts(layout: Layout, chunk_counts: ArrayLike) -> list[range]:
    """Spans as they are recorded. Raises Corrupt unless they cover the layout within the limits."""
    counts = np.asarray(chunk_counts, np.int64)
    edges = np.concatenate(([0], counts.cumsum()))
    if (
        edges[-1] != layout.chunk_count
        or len(counts) > MAX_PIECES
        or ((counts < 1) | (counts > MAX_SPAN_CHUNKS)).any()
        or (np.diff(layout.chunk_edges_bytes[edges]) > MAX_SPAN_BYTES).any()
    ):
        raise Corrupt("the spans do not match the layout")
    return list(starmap(range, pairwise(edges.tolist())))


def cut_range(
    layout: Layout, number: int, first_chunk: int, coded_bytes: ArrayLike
) -> dict[range, range]:
    """Cuts a delta's range, given each chunk's coded size. Maps the indexes of one piece, or of
    several slices, to the chunks that they hold.

    Changes may sit in a few tensors, and every hop would then wait for one piece that is most of
    the delta. So a range is cut into the fewest pieces that are each of a usual size, but no more
    than PIECES_PER_RANGE, and the largest is made as small as it can be.
    Each range has indexes of its own, so the ranks that pack them need not agree on anything.
    """
    sizes_bytes: list[int] = np.asarray(coded_bytes).tolist()
    first_index, limit_bytes = number * PIECES_PER_RANGE, int(_CUT_SHARE * _range_bytes(layout))
    if sum(sizes_bytes) <= limit_bytes:
        whole = range(first_chunk, first_chunk + len(sizes_bytes))
        return {range(first_index, first_index + 1): whole}

    def count_at(limit_bytes: int) -> int:
        return sum(_runs(sizes_bytes, limit_bytes).values())

    if (count := min(count_at(limit_bytes), PIECES_PER_RANGE)) > 1:
        limits = range(sum(sizes_bytes) + 1)
        limit_bytes = bisect_left(limits, True, lo=1, key=lambda limit: count_at(limit) <= count)
    runs = _runs(sizes_bytes, limit_bytes)
    indexes = pairwise(accumulate(runs.values(), initial=first_index))
    chunks = pairwise(first_chunk + start for start in [*runs, len(sizes_bytes)])
    return dict(zip(starmap(range, indexes), starmap(range, chunks), strict=True))


def _runs(sizes_bytes: Sequence[int], limit_bytes: int) -> dict[int, int]:
    """Fills each piece to the limit. Gives where each run of chunks starts, and how many pieces it
    takes: one, unless a single chunk is over the limit. Unchanged chunks never need their own."""
    start, filled_bytes, runs = 0, 0, {0: 1}
    for position, size_bytes in enumerate(sizes_bytes):
        if size_bytes and filled_bytes and filled_bytes + size_bytes > limit_bytes:
            start, filled_bytes = position, 0
        if size_bytes and not filled_bytes:
            runs[start] = math.ceil(size_bytes / limit_bytes)
        filled_bytes += size_bytes
    return runs


def _span_bytes(layout: Layout) -> int:
    return min(max(layout.size_bytes // _LEAST_SPANS, _LEAST_SPAN_BYTES), MAX_SPAN_BYTES)


def _range_bytes(layout: Layout) -> int:
    return min(max(layout.size_bytes // _LEAST_RANGES, _LEAST_RANGE_BYTES), MAX_RANGE_BYTES)


class _Blocks:
    """A block is some tensors that a host is likely to hold all of, or none."""

    def __init__(self, layout: Layout) -> None:
        found = dict(_find_blocks(layout))
        self._edges_bytes = layout.chunk_edges_bytes.data
        self._firsts, self._count = list(found), layout.chunk_count
        self._ends_bytes = layout.chunk_edges_bytes[[*found, self._count][1:]].tolist()
        self._strangers = list(compress(found, found.values()))

    def joined(self, strangers_bytes: int) -> Iterator[range]:
        """The chunks of each block, or of several small ones."""
        start, successors_bytes = 0, max(strangers_bytes, _SUCCESSORS_BYTES)
        while start < self._count:
            stop = min(
                self._first_beyond(start, strangers_bytes, self._strangers),
                self._first_beyond(start, successors_bytes, self._firsts),
            )
            yield range(start, stop)
            start = stop

    def _first_beyond(self, start: int, size_bytes: int, among: list[int]) -> int:
        """Where the first later block begins that ends over `size_bytes` after `start`."""
        number = bisect_right(self._ends_bytes, self._edges_bytes[start] + size_bytes)
        if number == len(self._firsts):
            return self._count
        position = bisect_left(among, max(self._firsts[number], start + 1))
        return among[position] if position < len(among) else self._count


def _find_blocks(layout: Layout) -> Iterator[tuple[int, bool]]:
    """Each block's first chunk, and whether it is a stranger to the block before it.

    Each expert is a block, and so is each run of a layer's other tensors. A large tensor begins one
    too if it is of another module than the last, which parts attention from MLP.
    """
    firsts = layout.tensor_chunk_edges.tolist()
    large_bytes = min(max(_range_bytes(layout) // 8, CHUNK_BYTES), MAX_SPAN_BYTES // 2)
    are_large = (np.diff(layout.tensor_edges_bytes) >= large_bytes).tolist()
    prefix: str | None = None
    module: str | None = None
    layer: int | None = None
    is_expert = False
    for tensor, first, is_large in zip(layout.tensors, firsts, are_large, strict=False):
        if is_expert and prefix and tensor.name.startswith(prefix):
            continue
        match = _NUMBERED.match(tensor.name)
        if (found := match[0] if match else "") != prefix:
            number, was_expert = int(match[1]) if match else None, is_expert
            skips = layer is not None and number is not None and number != layer + 1
            prefix, module, layer, is_expert = found, None, number, bool(match and match[2])
            yield first, skips or is_expert or was_expert
        if is_large and not is_expert:
            own = tensor.name[len(found) :].partition(".")[0]
            if module not in (None, own):
                yield first, False
            module = own


def _in_equal_shares(layout: Layout, run: range, limit_bytes: int) -> list[range]:
    if len(full := _fill(layout, run, limit_bytes)) == 1:
        return full
    share_bytes = math.ceil(layout.span_bytes(run) / len(full)) + CHUNK_BYTES - 1
    return _fill(layout, run, min(share_bytes, limit_bytes))


def _fill(layout: Layout, run: range, limit_bytes: int) -> list[range]:
    """Cuts a run wherever one more chunk would pass the limits."""
    edges, start, cut = layout.chunk_edges_bytes.data, run.start, []
    while start < run.stop:
        latest = min(start + MAX_SPAN_CHUNKS, run.stop)
        stop = bisect_right(edges, edges[start] + limit_bytes, start + 2, latest + 1) - 1
        cut.append(range(start, stop))
        start = stop
    return cut
