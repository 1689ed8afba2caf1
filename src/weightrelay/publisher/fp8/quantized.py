"""A rank's tensors as FP8 and scales, without a copy of them.

A first pass finds every block's scale. Scales are tensors of their own, which are coded long before
or after their weights, and a block may lie across chunks and ranks. After that pass, any run of
weights can be quantised by itself, just before it is coded. See journal/fp8-quantizing.md.
"""

from collections.abc import Iterator
from concurrent.futures import Executor
from functools import lru_cache, partial

import numpy as np

from weightrelay.codec import blocks
from weightrelay.codec.blocks import BLOCK, Runs
from weightrelay.codec.tables import Buffer, Places
from weightrelay.errors import BadWeights
from weightrelay.publisher.casting import carrier_of
from weightrelay.publisher.extents import Extents
from weightrelay.publisher.fp8.borders import blocks_in, borders_of, joined
from weightrelay.publisher.fp8.scheme import FP8, SCALE_SUFFIX, Scheme, choose
from weightrelay.publisher.ranks.ownership import Holding, layout_of, runs_alike
from weightrelay.publisher.ranks.replicas import extents_of
from weightrelay.publisher.tensors import Read, Tensors
from weightrelay.runtime.tasks import map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.layout import CHUNK_BYTES, Column

# What has to be copied is used while it is still in the cache.
_COPIED_BYTES, _IN_PLACE_BYTES = 8 << 20, 32 << 20


class _Plan:
    """What follows from names and shapes. Each column has a row for each of the given tensors."""

    def __init__(self, given: tuple[Holding, ...], scheme: Scheme) -> None:
        if given:
            layout_of([given])  # It words the refusals.
        held = extents_of(given)
        self.layout = layout = held.layout
        chosen = choose(layout.tensors, scheme)
        self.holdings: list[Holding] = []
        self.chosen, self.block_count = chosen, 0
        # The bytes that are read for each byte that is published.
        self.ratios = np.ones(len(given), np.int64)
        # Of the blocks that this rank has any part of: the first one's number and its top row.
        self.first_blocks, self.top_rows, self.columns = np.zeros((3, len(given)), np.int64)
        # Of each tensor of scales: the blocks that this rank publishes, and where they start in it.
        self.scales: dict[str, tuple[slice, int]] = {}
        for holding in given:
            self.holdings += self._add(holding) if holding.name in chosen else [holding]
        self.measured = held[self.ratios[held.tensors] > 1]
        self.borders = joined(
            [self.blocks_of(it.name, row, row + 1) for it, row in borders_of(self.holdings)]
        )
        self.needs_fp32 = np.array([it.dtype.name in ("F16", "F64") for it in layout.tensors])

    def blocks_of(self, name: str, start: int, stop: int) -> range:
        """The numbers of those in some rows of blocks."""
        number = self.layout.numbers[name]
        across = blocks_in(self.columns.item(number))
        origin = self.first_blocks.item(number) - self.top_rows.item(number) // BLOCK * across
        return range(origin + start * across, origin + stop * across)

    def _add(self, matrix: Holding) -> list[Holding]:
        """A row of scales is published by the rank that holds the top row of its blocks."""
        name, number, (start, stop) = matrix.name, self.layout.numbers[matrix.name], matrix.span
        self.ratios[number] = self.layout.tensors[number].dtype.bits // FP8.bits
        self.first_blocks[number], self.top_rows[number] = self.block_count, start - start % BLOCK
        self.columns[number] = matrix.shape[1]
        shape, rows = tuple(map(blocks_in, matrix.shape)), (blocks_in(start), blocks_in(stop))
        own = self.blocks_of(name, *rows)
        self.scales[name + SCALE_SUFFIX] = slice(own.start, own.stop), 4 * rows[0] * shape[1]
        self.block_count = own.stop
        return [
            Holding(name, FP8.name, matrix.shape, matrix.rows),
            Holding(name + SCALE_SUFFIX, "F32", shape, matrix.rows and rows),
        ]


_plan = lru_cache(maxsize=2)(_Plan)  # Each step has the same tensors.


class Quantized(Tensors):
    """It can be read after `measure`, and after `settle` too if that returned anything."""

    def __init__(self, source: Tensors, scheme: Scheme) -> None:
        self._source, self._plan = source, _plan(tuple(source.holdings), scheme)
        self.scheme = scheme
        self._maxima = self._scales = np.zeros(self._plan.block_count, np.float32)
        super().__init__(self._plan.holdings, is_in_place=False)

    async def measure(self, pool: Executor | None, threads: int) -> bytes:
        """Returns the maxima of this rank's part of the blocks that lie across ranks."""
        extents = self._plan.measured
        batches = (extents[rows] for rows in self._batches(extents))
        await map_bounded(batches, partial(in_thread, pool, self._measure), width=2 * threads)
        if not (are_finite := np.isfinite(self._maxima)).all():
            block = are_finite.argmin()
            name = next(name for name, (own, _) in self._plan.scales.items() if block < own.stop)
            raise BadWeights(
                f"{name.removesuffix(SCALE_SUFFIX)!r} has a NaN or an infinity, which leaves its"
                " block without a scale: check whether training has diverged"
            )
        self._scales = blocks.scales_of(self._maxima)
        return self._maxima[self._plan.borders].tobytes()

    def settle(self, border_maxima: bytes) -> None:
        """Takes those of the whole blocks."""
        self._scales[self._plan.borders] = blocks.scales_of(np.frombuffer(border_maxima, "f4"))

    def locate(self, names: list[str]) -> tuple[list[Buffer | None], Column]:
        plan, found = self._plan, dict[str, tuple[Buffer | None, int]]()
        for name in filter(plan.scales.__contains__, names):
            own, start_bytes = plan.scales[name]
            found[name] = self._scales[own], start_bytes
        plain = [name for name in names if name not in found and name not in plan.chosen]
        found.update(zip(plain, zip(*self._source.locate(plain), strict=True), strict=True))
        places = [found.get(name, (None, 0)) for name in names]
        return [it for it, _ in places], np.array([it for _, it in places], np.int64)

    def reads(self, extents: Extents, out: memoryview) -> Iterator[Read]:
        sources = self._sources_of(extents)
        sizes_bytes = sources.sizes_bytes // self._plan.ratios[sources.tensors]
        starts_bytes = sizes_bytes.cumsum() - sizes_bytes
        for rows in self._batches(sources):
            yield partial(self._read, sources[rows], starts_bytes[rows], out)

    def release(self) -> None:
        self._source.release()
        super().release()

    def _batches(self, sources: Extents) -> Iterator[slice]:
        return sources.batches(_IN_PLACE_BYTES if self._source.is_in_place else _COPIED_BYTES)

    def _sources_of(self, extents: Extents) -> Extents:
        """The same elements in the given tensors, where they take more chunks."""
        layout = self._plan.layout
        tensors = np.array([layout.numbers[it] for it in extents.names_of(extents.tensors)], int)
        ratios = self._plan.ratios[tensors]
        firsts, starts = np.divmod(extents.tensor_offsets_bytes * ratios, CHUNK_BYTES)
        steps = np.arange(ratios.max(initial=1))
        ends = np.array([starts, starts + extents.sizes_bytes * ratios])
        starts, stops = (ends[..., None] - steps * CHUNK_BYTES).clip(0, CHUNK_BYTES)
        chunks, used = (
            (layout.tensor_chunk_edges[tensors] + firsts)[:, None] + steps,
            starts < stops,
        )
        return Extents(layout, chunks[used], starts[used], (stops - starts)[used])

    def _measure(self, sources: Extents) -> None:
        blocks.measure(*self._runs(sources, np.zeros_like(sources.chunks)), self._maxima)

    def _read(self, sources: Extents, starts_bytes: Column, out: memoryview) -> None:
        is_plain = self._plan.ratios[sources.tensors] == 1
        for run in runs_alike(range(len(sources)), is_plain.astype(np.int64)):
            rows = slice(run.start, run.stop)
            part = sources[rows]
            if not is_plain[run.start]:
                blocks.quantize(*self._runs(part, starts_bytes[rows]), self._scales, out)
                continue
            for read in self._source.reads(part, out[starts_bytes[run.start] :][: part.size_bytes]):
                read()

    def _runs(self, sources: Extents, out_starts: Column) -> tuple[Places, Runs]:
        plan, tensors, places = self._plan, sources.tensors, self._source.places(sources)
        word_bytes, columns = plan.ratios[tensors], plan.columns[tensors]
        firsts = sources.tensor_offsets_bytes // word_bytes - plan.top_rows[tensors] * columns
        if plan.needs_fp32[tensors].any():
            places, word_bytes = _as_fp32(sources, places), np.full_like(word_bytes, 4)
        return places, Runs(word_bytes, columns, firsts, plan.first_blocks[tensors], out_starts)


def _as_fp32(sources: Extents, places: Places) -> Places:
    """The kernel reads only the two dtypes that large models are trained in."""
    copies = []
    for tensor, start, size, number in np.column_stack([sources.tensors, *places[1:]]).tolist():
        bits = np.frombuffer(places.buffers[number], np.uint8, size, start)
        with np.errstate(all="ignore"):
            copies.append(bits.view(carrier_of(sources.layout.tensors[tensor].dtype)).astype("f4"))
    return Places.whole(copies)
