"""Which rank codes which chunks and stores which pieces, given what each one holds. No I/O.

A chunk goes to the rank that holds most of it, and the others lend that rank their *edges* of it.
Ranks that hold the same rows are replicas, and take turns (see `replicas`). A delta has the same
pieces however the trainer is sharded: of the ranks that code for one of its ranges, the *packer* is
handed the others' codings, and cuts them into pieces. A keyframe is too large to hand round, so its
pieces end where the owner changes.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import groupby
from typing import NamedTuple

import msgspec

from weightrelay.codec.piece import plan_delta_pieces, plan_spans
from weightrelay.errors import BadWeights, Corrupt
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import CHUNK_BYTES, Chunk, Layout, Tensor


class Holding(msgspec.Struct, frozen=True, array_like=True):
    """A tensor, or some of its rows, that one rank was given."""

    name: str
    dtype: str
    shape: tuple[int, ...]  # of the whole tensor
    rows: tuple[int, int] | None = None  # start and stop, unless it is all of them
    is_cast_by_default: bool = False  # by a `dtype` that doesn't name it
    is_statistic: bool = False  # which each rank keeps up for itself, such as a running mean

    @property
    def span(self) -> tuple[int, int]:
        """The start and stop of its rows. A scalar has one."""
        return self.rows or (0, self.shape[0] if self.shape else 1)

    def parts(self) -> Iterator[Chunk]:
        """Its bytes, in runs that can be read as chunks. It must have some rows."""
        tensor = Tensor(self.name, DTYPES[self.dtype], self.shape)
        total = self.shape[0] if self.shape else 1
        start, stop = (tensor.size_bytes * row // total for row in self.span)
        for offset in range(start, stop, CHUNK_BYTES):
            yield Chunk(0, tensor, offset, offset, min(CHUNK_BYTES, stop - offset))


class Edge(msgspec.Struct, frozen=True, array_like=True):
    """One shard's part of a chunk that lies across several."""

    chunk: int
    lender: int  # which may be the owner itself
    owner: int
    offset_bytes: int  # within the chunk
    size_bytes: int


class Task(msgspec.Struct, frozen=True, array_like=True):
    """What one rank does for one range of a delta, or one piece of a keyframe."""

    index: int  # the range's number, or the piece's index
    runs: list[tuple[int, int]]  # the starts and stops of the chunks that it codes
    packer: int
    helpers: list[int]  # if it is the packer, the ranks that code the rest


class Assignment(msgspec.Struct, frozen=True, array_like=True):
    """One rank's work. Both lists are in order."""

    layout: bytes
    tasks: list[Task]
    edges: list[Edge]  # those that it lends or owns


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


def make_plan(holdings: Sequence[Sequence[Holding]], *, delta: bool = False) -> Plan:
    """From each rank's holdings. Raises BadWeights unless they add up to whole tensors.

    A keyframe has smaller pieces than a delta, but each chunk has the same owner in both.
    """
    by_name = _by_name(holdings)
    layout = _agree_on_layout(by_name)
    shards = {t.name: _shards_of(t, by_name[t.name]) for t in layout.tensors if t.size_bytes}
    parts = [_parts_of(chunk, shards[chunk.tensor.name]) for chunk in layout.chunks]
    pieces = _choose_owners(layout, parts, len(holdings))
    if not delta:
        pieces = [
            [_Run(span, owner)]
            for piece in pieces
            for chunks, owner in piece
            for span in plan_spans(layout, slice(chunks.start, chunks.stop))
        ]

    assignments = [Assignment(layout.encoded, [], []) for _ in holdings]
    for index, piece in enumerate(pieces):
        for rank, task in _tasks(index, piece):
            assignments[rank].tasks.append(task)
        for edge in (edge for run in piece for edge in _edges(*run, parts)):
            for rank in {edge.lender, edge.owner}:
                assignments[rank].edges.append(edge)
    return Plan(layout, assignments)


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
    """The shards that the chunk lies in, cut down to it and counted from its start."""
    parts, offset = [], chunk.offset_bytes
    for start, stop, ranks in shards[bisect_right(shards, offset, key=lambda it: it.stop_bytes) :]:
        if start >= offset + chunk.size_bytes:
            break
        parts.append(_Shard(max(start - offset, 0), min(stop - offset, chunk.size_bytes), ranks))
    return parts


def _choose_owners(layout: Layout, parts: list[list[_Shard]], rank_count: int) -> list[list[_Run]]:
    """For each range of a delta, its runs of chunks and the rank that codes each."""

    def holders(index: int) -> tuple[int, ...]:
        turn = index % len(parts[index])  # or the first rank would win every tie
        in_turn = parts[index][turn:] + parts[index][:turn]
        return max(in_turn, key=lambda part: part.stop_bytes - part.start_bytes).ranks

    candidates: dict[range, tuple[int, ...]] = {}
    pieces: list[list[range]] = []
    for piece in plan_delta_pieces(layout):
        pieces.append([])
        for ranks, alike in groupby(piece, holders):
            indexes = list(alike)
            pieces[-1].append(run := range(indexes[0], indexes[-1] + 1))
            candidates[run] = ranks
    owners, loads_bytes = {}, [0] * rank_count
    for run in sorted(candidates, key=lambda run: len(candidates[run])):  # least choice first
        owner = owners[run] = min(candidates[run], key=loads_bytes.__getitem__)
        loads_bytes[owner] += layout.span_bytes(run)
    return [[_Run(run, owners[run]) for run in piece] for piece in pieces]


def _tasks(index: int, piece: list[_Run]) -> Iterator[tuple[int, Task]]:
    runs = defaultdict[int, list[tuple[int, int]]](list)
    for chunks, owner in piece:
        runs[owner].append((chunks.start, chunks.stop))
    packer = list(runs)[index % len(runs)]
    for rank, own in runs.items():
        helpers = [other for other in runs if other != rank] if rank == packer else []
        yield rank, Task(index, own, packer, helpers)


def _edges(span: range, owner: int, parts: list[list[_Shard]]) -> Iterator[Edge]:
    for index in span:
        if len(parts[index]) > 1:
            for start, stop, ranks in parts[index]:
                lender = owner if owner in ranks else ranks[owner % len(ranks)]
                yield Edge(index, lender, owner, start, stop - start)
