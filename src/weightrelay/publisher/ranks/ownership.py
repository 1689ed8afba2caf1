"""This module decides which rank codes which chunks and uploads which pieces. It does no I/O.

A chunk's *owner* is the rank that holds most of it, and the other ranks lend the owner their
*edges* of the chunk. Ranks that hold the same rows are replicas, and take turns (see `replicas`).

A version has the same pieces however the trainer is sharded, so several ranks may code chunks for
one range of a delta, or one span of a keyframe. One of those ranks is the *packer*. The others are
*helpers*, and send their coded chunks to the packer, which uploads the pieces.

A rank's part of a range may code to only 70 kB, which costs less than the request that carries it.
So in a large model, consecutive ranges form a *bundle* with one packer, to which each helper sends
one message.

If bundles were coded in the order of the layers, each host of a pipeline would get all its pieces
in one burst, and the last host would begin to decode only as the transfer finished. So the bundles
are interleaved.
"""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, pairwise, starmap
from operator import attrgetter
from typing import NamedTuple

import msgspec
import numpy as np

from weightrelay.codec.placement import MAX_RANGE_BYTES, all_spans, plan_delta_pieces
from weightrelay.errors import BadWeights, Corrupt
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import CHUNK_BYTES, Chunk, Column, Layout, Tensor

# No piece of a bundle is uploaded until the whole bundle is coded, and then one rank uploads them
# all. So a bundle must be a small share of the model, and of a second's traffic.
_LEAST_BUNDLES, _MAX_BUNDLE_BYTES = 64, 1 << 30
_GOLDEN_RATIO = (1 + 5**0.5) / 2
_LAST_SHARES = (1 / 2, 1 / 4)  # The last two bundles should be these shares of the largest.


class Holding(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A holding is a tensor, or some of its rows, that one rank was given."""

    name: str
    dtype: str
    shape: tuple[int, ...]  # the shape of the whole tensor
    rows: tuple[int, int] | None = None  # the start and stop, or None for all the rows
    is_cast_by_default: bool = False  # It is cast by a `dtype` rule that doesn't name it.
    is_statistic: bool = False  # Each rank updates a statistic, such as a running mean, for itself.

    @property
    def span(self) -> tuple[int, int]:
        """Returns the start and stop of the rows. A scalar counts as one row."""
        return self.rows or (0, self.shape[0] if self.shape else 1)

    @property
    def size_bytes(self) -> int:
        start, stop = self.span
        return (stop - start) * math.prod(self.shape[1:]) * DTYPES[self.dtype].bits // 8


class Sampled(msgspec.Struct, frozen=True, array_like=True):
    """Summarizes what one rank saw of a `Replicated` stream."""

    count: int  # the number of tensors
    digest: int  # a digest of their names, shapes and ends
    # These come from `Checksums`. `columns` is empty if the caller has turned the comparison off.
    columns: bytes
    by_name: dict[str, int]


class Edge(msgspec.Struct, frozen=True, array_like=True):
    """An edge is one shard's part of a chunk that spans several shards."""

    chunk: int
    lender: int  # This may be the owner itself.
    owner: int
    offset_bytes: int  # within the chunk
    size_bytes: int


class Task(msgspec.Struct, frozen=True, array_like=True):
    """A task is one rank's work on one bundle of a delta, or on one piece of a keyframe."""

    index: int  # the number of the bundle's first range, or the piece's index
    runs: list[tuple[int, int]]  # the start and stop of each run of chunks that this rank codes
    packer: int
    helpers: list[int]  # On the packer, this lists the ranks that code the rest.
    # On the packer, this has the chunks of each range by its number, or those of a keyframe's
    # piece.
    packs: dict[int, tuple[int, int]]


class Assignment(msgspec.Struct, frozen=True, array_like=True):
    """An assignment is one rank's work. Both lists are in the coding order, which all share."""

    layout: bytes
    tasks: list[Task]
    edges: list[Edge]  # the edges that the rank lends or owns


@dataclass(frozen=True, slots=True)
class Plan:
    layout: Layout
    assignments: list[Assignment]  # by rank


class _Shard(NamedTuple):
    start_bytes: int
    stop_bytes: int
    ranks: tuple[int, ...]


class _Run(NamedTuple):
    chunks: range
    owner: int


# A bundle maps the number of each range, or of a keyframe's one piece, to its runs.
_Bundle = dict[int, list[_Run]]


def make_plan(
    holdings: Sequence[Sequence[Holding]], layout: Layout | None = None, *, delta: bool = False
) -> Plan:
    """Assigns the work, given each rank's holdings, and optionally their `layout_of`.

    Raises BadWeights unless the holdings add up to whole tensors. A keyframe has smaller pieces
    than a delta, but each chunk has the same owner in both.
    """
    layout = layout or layout_of(holdings)
    holders = _Holders(layout, holdings)
    bundles = _in_coding_order(layout, _bundle(layout, _choose_owners(layout, holders)))
    runs = [run for bundle in bundles for run in _runs_of(bundle)]
    if not delta:
        bundles = [span for bundle in bundles for span in _by_span(layout, bundle)]

    assignments = [Assignment(layout.encoded, [], []) for _ in holdings]
    packed_bytes = Counter[int]()
    for bundle in bundles:
        shares_bytes = _shares_bytes(layout, bundle)
        packer = _choose_packer(shares_bytes, packed_bytes)
        packed_bytes[packer] += shares_bytes.total()
        for rank, task in _tasks(bundle, packer):
            assignments[rank].tasks.append(task)
    for edge in _edges(runs, holders.straddlers):
        for rank in {edge.lender, edge.owner}:
            assignments[rank].edges.append(edge)
    return Plan(layout, assignments)


def layout_of(holdings: Sequence[Sequence[Holding]]) -> Layout:
    firsts: dict[str, Holding] = {}
    for rank, held in enumerate(holdings):
        for other in held:
            first = firsts.setdefault(other.name, other)
            if first is not other and (other.dtype, other.shape) != (first.dtype, first.shape):
                first_rank = next(rank for rank, held in enumerate(holdings) if first in held)
                raise BadWeights(
                    f"{first.name!r} is {first.dtype} {first.shape} on rank {first_rank}, but"
                    f" {other.dtype} {other.shape} on rank {rank}: if these are shards, pass"
                    " each as weightrelay.Rows"
                )
    if not firsts:
        raise BadWeights("publish takes at least one tensor: pass a state dict")
    try:
        return Layout([Tensor(it.name, DTYPES[it.dtype], it.shape) for it in firsts.values()])
    except Corrupt as error:
        raise BadWeights(str(error)) from None


class _Holders:
    """Finds the ranks that hold most of each chunk. It loops over shards, never over chunks."""

    def __init__(self, layout: Layout, holdings: Sequence[Sequence[Holding]]) -> None:
        self._layout = layout
        # This gives each distinct set of ranks a number.
        self.sets: dict[tuple[int, ...], int] = {(rank,): rank for rank in range(len(holdings))}
        # These are the parts of each chunk that spans several shards.
        self.straddlers: dict[int, list[_Shard]] = {}
        self.numbers = np.zeros(layout.chunk_count, np.int64)  # the number of each chunk's set
        by_name = defaultdict[str, dict[int, Holding]](dict)
        elsewhere = {holding.name for held in holdings[1:] for holding in held}
        for rank, held in enumerate(holdings):
            for holding in held:
                # Any other tensor's chunks already default to rank 0.
                if holding.rows or holding.name in elsewhere:
                    by_name[holding.name][rank] = holding
        for name, by_rank in by_name.items():
            if (tensor := layout.tensors[layout.numbers[name]]).size_bytes:
                self._add(layout.chunks_of(name).start, _shards_of(tensor, by_rank))

    def _add(self, first: int, shards: list[_Shard]) -> None:
        for start, stop, ranks in shards:
            begun = slice(first - (-start // CHUNK_BYTES), first - (-stop // CHUNK_BYTES))
            self.numbers[begun] = self.sets.setdefault(ranks, len(self.sets))
        for index in {first + it // CHUNK_BYTES for it, _, _ in shards if it % CHUNK_BYTES}:
            parts = self.straddlers[index] = _parts_of(self._layout.chunks[index], shards)
            turn = index % len(parts)  # Rotate, or the first rank would win every tie.
            most = max(parts[turn:] + parts[:turn], key=lambda it: it.stop_bytes - it.start_bytes)
            self.numbers[index] = self.sets[most.ranks]


def _shards_of(tensor: Tensor, by_rank: dict[int, Holding]) -> list[_Shard]:
    """Returns a tensor's shards in order. Raises BadWeights if they overlap or leave a gap."""
    total = tensor.shape[0] if tensor.shape else 1
    replicas = defaultdict[tuple[int, int], list[int]](list)
    for rank, holding in by_rank.items():
        start, stop = holding.span
        if start < stop:
            replicas[start, stop].append(rank)
    shards: list[_Shard] = []
    reached = 0
    for (start, stop), ranks in sorted(replicas.items()):
        if start > reached:
            raise _gap(tensor, reached, start)
        if start < reached:
            raise BadWeights(
                f"ranks {shards[-1].ranks[0]} and {ranks[0]} both hold row {start} of"
                f" {tensor.name!r}: give two ranks either the very same rows, or none in common"
            )
        start_bytes, stop_bytes = (tensor.size_bytes * row // total for row in (start, stop))
        shards.append(_Shard(start_bytes, stop_bytes, tuple(ranks)))
        reached = stop
    if reached < total:
        raise _gap(tensor, reached, total)
    return shards


def _gap(tensor: Tensor, start: int, stop: int) -> BadWeights:
    return BadWeights(
        f"no rank holds rows {start} to {stop - 1} of {tensor.name!r}: open a publisher on"
        " every rank, with ranks=Ranks.from_env(), and check the start and total of any Rows"
    )


def _parts_of(chunk: Chunk, shards: list[_Shard]) -> list[_Shard]:
    """Returns the shards that overlap the chunk, clipped to it, with offsets from its start."""
    parts, offset = [], chunk.offset_bytes
    for start, stop, ranks in shards[bisect_right(shards, offset, key=lambda it: it.stop_bytes) :]:
        if start >= offset + chunk.size_bytes:
            break
        parts.append(_Shard(max(start - offset, 0), min(stop - offset, chunk.size_bytes), ranks))
    return parts


def _choose_owners(layout: Layout, holders: _Holders) -> list[list[_Run]]:
    """Returns each range of a delta as runs of chunks, each with the rank that codes it."""
    sets, pieces = (
        list(holders.sets),
        [runs_alike(it, holders.numbers) for it in plan_delta_pieces(layout)],
    )
    candidates = {run: sets[holders.numbers[run.start]] for piece in pieces for run in piece}
    owners, loads_bytes = {}, Counter[int]()
    # Runs with the fewest candidates choose first.
    for run in sorted(candidates, key=lambda run: len(candidates[run])):
        owner = owners[run] = min(candidates[run], key=loads_bytes.__getitem__)
        loads_bytes[owner] += layout.span_bytes(run)
    return [[_Run(run, owners[run]) for run in piece] for piece in pieces]


def runs_alike(chunks: range, values: Column) -> list[range]:
    """Splits these chunks into runs that have the same value."""
    changes = chunks.start + 1 + np.flatnonzero(np.diff(values[chunks.start : chunks.stop]))
    return list(starmap(range, pairwise([chunks.start, *changes.tolist(), chunks.stop])))


def _bundle(layout: Layout, ranges: list[list[_Run]]) -> list[_Bundle]:
    """Groups the ranges that several ranks share into bundles. No rank's share of a bundle is
    larger than one range."""
    limit_bytes = min(layout.size_bytes // _LEAST_BUNDLES, _MAX_BUNDLE_BYTES)
    bundles: list[_Bundle] = []
    so_far = Counter[int]()
    for number, runs in enumerate(ranges):
        own = _shares_bytes(layout, {number: runs})
        so_far += own
        fits = so_far.total() <= limit_bytes and max(so_far.values()) <= MAX_RANGE_BYTES
        if not (bundles and fits and len(so_far) > 1):
            bundles.append({})
            so_far = own
        bundles[-1][number] = runs
    return bundles


def _in_coding_order(layout: Layout, bundles: list[_Bundle]) -> list[_Bundle]:
    """Orders the bundles so that any consecutive few are spread evenly over the model.

    The last bundles are small, because no coding overlaps their transfer to the workers. But they
    are not so small that the bundle before them would arrive just as late.
    """
    order = sorted(range(len(bundles)), key=lambda i: i * _GOLDEN_RATIO % 1)
    sizes_bytes = np.array([_shares_bytes(layout, bundle).total() for bundle in bundles])
    last, start = [], len(order) * 3 // 4  # Choosing earlier bundles would spoil the spread.
    for share in _LAST_SHARES[start - len(order) :] if order else ():
        misfits = abs(np.log(sizes_bytes[order[start:]] / (share * sizes_bytes.max())))
        last.append(order.pop(start + int(misfits.argmin())))
    return [bundles[i] for i in order + last]


def _by_span(layout: Layout, bundle: _Bundle) -> list[_Bundle]:
    spans, cut = all_spans(layout), defaultdict[int, list[_Run]](list)
    for chunks, owner in _runs_of(bundle):
        index = bisect_right(spans, chunks.start, key=attrgetter("stop"))
        while chunks:
            count = spans[index].stop - chunks.start
            cut[index].append(_Run(chunks[:count], owner))
            chunks, index = chunks[count:], index + 1
    return [{index: runs} for index, runs in cut.items()]


def _runs_of(bundle: _Bundle) -> Iterator[_Run]:
    return chain.from_iterable(bundle.values())


def _shares_bytes(layout: Layout, bundle: _Bundle) -> Counter[int]:
    """Returns how many bytes of the bundle each rank codes."""
    shares_bytes = Counter[int]()
    for chunks, owner in _runs_of(bundle):
        shares_bytes[owner] += layout.span_bytes(chunks)
    return shares_bytes


def _choose_packer(shares_bytes: Counter[int], packed_bytes: Counter[int]) -> int:
    """Returns the least busy of the ranks with a large share, as the packer's share stays put."""
    most_bytes = max(shares_bytes.values())
    large = (rank for rank, size_bytes in shares_bytes.items() if 2 * size_bytes >= most_bytes)
    return min(large, key=lambda rank: (packed_bytes[rank], -shares_bytes[rank]))


def _tasks(bundle: _Bundle, packer: int) -> Iterator[tuple[int, Task]]:
    by_rank = defaultdict[int, list[tuple[int, int]]](list)
    for chunks, owner in _runs_of(bundle):
        own = by_rank[owner]
        start = own.pop()[0] if own and own[-1][1] == chunks.start else chunks.start
        own.append((start, chunks.stop))
    index, helpers = min(bundle), [rank for rank in by_rank if rank != packer]
    packs = {key: (runs[0].chunks.start, runs[-1].chunks.stop) for key, runs in bundle.items()}
    yield packer, Task(index, by_rank[packer], packer, helpers, packs)
    for rank in helpers:
        yield rank, Task(index, by_rank[rank], packer, [], {})


def _edges(runs: list[_Run], straddlers: dict[int, list[_Shard]]) -> Iterator[Edge]:
    for chunks, owner in runs:
        for index in filter(straddlers.__contains__, chunks):
            for start, stop, ranks in straddlers[index]:
                lender = owner if owner in ranks else ranks[owner % len(ranks)]
                yield Edge(index, lender, owner, start, stop - start)
