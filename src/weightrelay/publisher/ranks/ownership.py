"""Which rank codes which chunks and stores which pieces, given what each one holds. No I/O.

A chunk goes to the rank that holds most of it, and the others lend that rank their *edges* of it.
Ranks that hold the same rows are replicas, and take turns. A version has the same pieces however
the trainer is sharded: of the ranks that code for a delta's range, or for a keyframe's span, the
*packer* is handed the others' codings, and stores them.

A rank's part of a range may code to 70 kB, which costs less than the request that carries it. So
in a large model, consecutive ranges form a *bundle* with one packer, to which each helper sends one
message.

If bundles were coded in the order of the layers, each host of a pipeline would get all its pieces
in one burst, and the last would only begin to decode as the link finished. So they are interleaved.
"""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import groupby, starmap
from typing import NamedTuple, TypeVar

import msgspec

from weightrelay.codec.piece import MAX_RANGE_BYTES, PIECES_PER_RANGE
from weightrelay.errors import BadWeights, Corrupt
from weightrelay.protocol.placement import Ranges, deal
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import CHUNK_BYTES, Chunk, Layout, Tensor

T = TypeVar("T")

# None of a bundle's pieces is stored until all of it is coded, and then one rank uploads them all.
# So it must be a small share of the model, and of a second's traffic.
_LEAST_BUNDLES, _MAX_BUNDLE_BYTES = 64, 1 << 30
_GOLDEN_RATIO = (1 + 5**0.5) / 2


class Holding(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A tensor, or some of its rows, that one rank was given."""

    name: str
    dtype: str
    shape: tuple[int, ...]  # of the whole tensor
    rows: tuple[int, int] | None = None  # start and stop, unless it is all of them
    is_cast_by_default: bool = False  # by a `dtype` that doesn't name it


class Edge(msgspec.Struct, frozen=True, array_like=True):
    """One shard's part of a chunk that lies across several."""

    chunk: int
    lender: int  # which may be the owner itself
    owner: int
    offset_bytes: int  # within the chunk
    size_bytes: int


class Task(msgspec.Struct, frozen=True, array_like=True):
    """What one rank does for one bundle of a delta, or one piece of a keyframe."""

    index: int  # the number of the bundle's first range, or the piece's index
    runs: list[tuple[int, int]]  # the starts and stops of the chunks that it codes
    packer: int
    helpers: list[int]  # if it is the packer, the ranks that code the rest
    packs: dict[int, tuple[int, int]]  # and each range's chunks by its number, or the piece's


class Assignment(msgspec.Struct, frozen=True, array_like=True):
    """One rank's work. Both lists are in the order of coding, which all ranks share."""

    layout: bytes
    tasks: list[Task]
    edges: list[Edge]  # those that it lends or owns
    groups: int = 1


@dataclass(frozen=True, slots=True)
class Plan:
    ranges: Ranges
    assignments: list[Assignment]  # by rank

    @property
    def layout(self) -> Layout:
        return self.ranges.layout


class _Shard(NamedTuple):
    start_bytes: int
    stop_bytes: int
    ranks: tuple[int, ...]


class _Run(NamedTuple):
    chunks: range
    owner: int


def make_plan(
    holdings: Sequence[Sequence[Holding]], ranges: Ranges | None = None, *, delta: bool = False
) -> Plan:
    """From each rank's holdings. Raises BadWeights unless they add up to whole tensors.

    A keyframe has smaller pieces than a delta, but each chunk has the same owner in both.
    """
    by_name = _by_name(holdings)
    ranges = ranges or deal(_agree_on_layout(by_name))
    layout = ranges.layout
    holders, straddlers = _find_holders(layout, by_name)
    bundles = _interleaved(_bundle(layout, _choose_owners(ranges, holders, len(holdings))))
    units = {number: runs for bundle in bundles for number, runs in bundle.items()}
    if not delta:
        bundles = [
            {index: list(_within(ranges.spans[index], runs))}
            for number, runs in units.items()
            for index in range(number * PIECES_PER_RANGE, (number + 1) * PIECES_PER_RANGE)
            if index in ranges.spans
        ]

    assignments = [Assignment(layout.encoded, [], [], ranges.groups) for _ in holdings]
    packed_bytes = Counter[int]()
    for bundle in bundles:
        shares_bytes = _shares_bytes(layout, [run for runs in bundle.values() for run in runs])
        packer = _choose_packer(shares_bytes, packed_bytes)
        packed_bytes[packer] += shares_bytes.total()
        for rank, task in _tasks(bundle, packer):
            assignments[rank].tasks.append(task)
    for edge in _edges([run for runs in units.values() for run in runs], straddlers):
        for rank in {edge.lender, edge.owner}:
            assignments[rank].edges.append(edge)
    return Plan(ranges, assignments)


def layout_of(holdings: Sequence[Sequence[Holding]]) -> Layout:
    return _agree_on_layout(_by_name(holdings))


def _by_name(holdings: Sequence[Sequence[Holding]]) -> dict[str, dict[int, Holding]]:
    by_name = defaultdict[str, dict[int, Holding]](dict)
    for rank, held in enumerate(holdings):
        for holding in held:
            by_name[holding.name][rank] = holding
    return by_name


def _agree_on_layout(by_name: dict[str, dict[int, Holding]]) -> Layout:
    if not by_name:
        raise BadWeights("publish takes at least one tensor: pass a state dict")
    tensors = []
    for name, by_rank in by_name.items():
        (first_rank, first), *others = by_rank.items()
        for rank, other in others:
            if (other.dtype, other.shape) != (first.dtype, first.shape):
                raise BadWeights(
                    f"{name!r} is {first.dtype} {first.shape} on rank {first_rank}, but"
                    f" {other.dtype} {other.shape} on rank {rank}: if these are shards, pass"
                    " each as weightrelay.Rows"
                )
        tensors.append(Tensor(name, DTYPES[first.dtype], first.shape))
    try:
        return Layout(tensors)
    except Corrupt as error:
        raise BadWeights(str(error)) from None


def _shards_of(tensor: Tensor, by_rank: dict[int, Holding]) -> list[_Shard]:
    """In order. Raises BadWeights if they overlap or leave a gap."""
    total = tensor.shape[0] if tensor.shape else 1
    replicas = defaultdict[tuple[int, int], list[int]](list)
    for rank, holding in by_rank.items():
        start, stop = holding.rows or (0, total)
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


def _find_holders(
    layout: Layout, by_name: dict[str, dict[int, Holding]]
) -> tuple[list[tuple[int, ...]], dict[int, list[_Shard]]]:
    """For each chunk, the ranks that hold most of it. And the parts of those that lie across
    shards, by chunk and in order."""
    holders: list[tuple[int, ...]] = []
    straddlers: dict[int, list[_Shard]] = {}
    for tensor in (tensor for tensor in layout.tensors if tensor.size_bytes):
        shards, first = _shards_of(tensor, by_name[tensor.name]), len(holders)
        for start, stop, ranks in shards:
            index = first + start // CHUNK_BYTES
            if start % CHUNK_BYTES and index not in straddlers:
                parts = straddlers[index] = _parts_of(layout.chunks[index], shards)
                turn = index % len(parts)  # or the first rank would win every tie
                in_turn = parts[turn:] + parts[:turn]
                holders[index] = max(in_turn, key=lambda it: it.stop_bytes - it.start_bytes).ranks
            holders += [ranks] * (first + -(-stop // CHUNK_BYTES) - len(holders))
    return holders, straddlers


def _parts_of(chunk: Chunk, shards: list[_Shard]) -> list[_Shard]:
    """The shards that the chunk lies in, cut down to it and counted from its start."""
    parts, offset = [], chunk.offset_bytes
    for start, stop, ranks in shards[bisect_right(shards, offset, key=lambda it: it.stop_bytes) :]:
        if start >= offset + chunk.size_bytes:
            break
        parts.append(_Shard(max(start - offset, 0), min(stop - offset, chunk.size_bytes), ranks))
    return parts


def _choose_owners(
    ranges: Ranges, holders: list[tuple[int, ...]], rank_count: int
) -> dict[int, list[_Run]]:
    """For each range of a delta, its runs of chunks and the rank that codes each.

    The choice is made on a keyframe's ranges, even if the delta has inherited others. A keyframe
    that replaces a failed delta is coded from the ranks' bases, which hold only their own chunks.
    """
    layout = ranges.layout
    pieces = deal(layout, ranges.groups).chunks.values()
    candidates = {run: ranks for piece in pieces for run, ranks in _alike(piece, holders)}
    owners, loads_bytes = [0] * layout.chunk_count, [0] * rank_count
    for run in sorted(candidates, key=lambda run: len(candidates[run])):  # least choice first
        owner = min(candidates[run], key=loads_bytes.__getitem__)
        owners[run.start : run.stop] = [owner] * len(run)
        loads_bytes[owner] += layout.span_bytes(run)
    return {n: list(starmap(_Run, _alike(piece, owners))) for n, piece in ranges.chunks.items()}


def _alike(chunks: range, values: Sequence[T]) -> Iterator[tuple[range, T]]:
    """The runs of these chunks that have the same value."""
    start = chunks.start
    for value, run in groupby(values[chunks.start : chunks.stop]):
        yield range(start, start := start + len(list(run))), value


def _within(span: range, runs: list[_Run]) -> Iterator[_Run]:
    for chunks, owner in runs:
        if shared := range(max(chunks.start, span.start), min(chunks.stop, span.stop)):
            yield _Run(shared, owner)


def _bundle(layout: Layout, ranges: dict[int, list[_Run]]) -> list[dict[int, list[_Run]]]:
    """Joins ranges that several ranks share. No rank codes more of a bundle than of one range."""
    limit_bytes = min(layout.size_bytes // _LEAST_BUNDLES, _MAX_BUNDLE_BYTES)
    bundles: list[dict[int, list[_Run]]] = []
    so_far = Counter[int]()
    for number, runs in ranges.items():
        own = _shares_bytes(layout, runs)
        so_far += own
        fits = so_far.total() <= limit_bytes and max(so_far.values()) <= MAX_RANGE_BYTES
        if not (bundles and fits and len(so_far) > 1):
            bundles.append({})
            so_far = own
        bundles[-1][number] = runs
    return bundles


def _interleaved(bundles: list[dict[int, list[_Run]]]) -> list[dict[int, list[_Run]]]:
    """In this order, any run of bundles is spread evenly over the model."""
    return [bundles[i] for i in sorted(range(len(bundles)), key=lambda i: i * _GOLDEN_RATIO % 1)]


def _shares_bytes(layout: Layout, runs: list[_Run]) -> Counter[int]:
    """How much each rank codes."""
    shares_bytes = Counter[int]()
    for chunks, owner in runs:
        shares_bytes[owner] += layout.span_bytes(chunks)
    return shares_bytes


def _choose_packer(shares_bytes: Counter[int], packed_bytes: Counter[int]) -> int:
    """The least busy of the ranks with a large share, since the packer's own needn't travel."""
    most_bytes = max(shares_bytes.values())
    large = (rank for rank, size_bytes in shares_bytes.items() if 2 * size_bytes >= most_bytes)
    return min(large, key=lambda rank: (packed_bytes[rank], -shares_bytes[rank]))


def _tasks(bundle: dict[int, list[_Run]], packer: int) -> Iterator[tuple[int, Task]]:
    by_rank = defaultdict[int, list[tuple[int, int]]](list)
    for chunks, owner in (run for runs in bundle.values() for run in runs):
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
