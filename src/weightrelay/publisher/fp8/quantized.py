"""This module presents a rank's tensors as FP8 weights and scales, without a full copy.

A first pass finds every block's scale. It is needed because scales are separate tensors, which are
coded long before or after their weights, and because a block may span chunks and ranks. After that
pass, any run of weights can be quantised by itself, just before it is coded. See
journal/fp8-quantizing.md.
"""

from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from functools import lru_cache, partial
from itertools import pairwise

import numpy as np

from weightrelay.codec import blocks
from weightrelay.codec.blocks import BLOCK, Floats, Runs
from weightrelay.codec.tables import Buffer, Places
from weightrelay.errors import BadWeights
from weightrelay.publisher.casting import carrier_of
from weightrelay.publisher.extents import Extents
from weightrelay.publisher.fp8.borders import blocks_in, borders_of, joined
from weightrelay.publisher.fp8.scheme import (
    FP8,
    FP8_BLOCK_UE8M0,
    SCALE_SUFFIX,
    Scheme,
    choose,
    form_of,
)
from weightrelay.publisher.ranks.ownership import Holding, layout_of
from weightrelay.publisher.ranks.replicas import extents_of
from weightrelay.publisher.tensors import Read, Tensors
from weightrelay.runtime.tasks import map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.layout import CHUNK_BYTES, Column

# Bytes that must be copied go in smaller batches, so that they are used from the CPU's cache.
_COPIED_BYTES, _IN_PLACE_BYTES = 8 << 20, 32 << 20
# These are two of the ways to read a tensor. The way of a matrix on a device is its own number.
_UNQUANTIZED, _ON_HOST = -2, -1

_OnDevice = Callable[[range, Floats, memoryview | None], bool]


class _Plan:
    """Holds what follows from the names and shapes. Each array has a row for each given tensor."""

    def __init__(self, given: tuple[Holding, ...], scheme: Scheme) -> None:
        if given:
            layout_of([given])  # This raises a clear error if the holdings are invalid.
        held = extents_of(given)
        self.layout = layout = held.layout
        chosen = choose(layout.tensors, scheme)
        self.holdings: list[Holding] = []
        self.chosen, self.block_count = chosen, 0
        # This is the number of bytes that are read for each byte that is published.
        self.ratios = np.ones(len(given), np.int64)
        # Among a tensor's blocks that this rank has any part of, these are the first block's number
        # and its top row.
        self.first_blocks, self.top_rows, self.columns = np.zeros((3, len(given)), np.int64)
        # All of a rank's scales are in one array. For each tensor of scales, this is the byte
        # offset in the tensor that corresponds to the start of that array.
        self.scales: dict[str, int] = {}
        for holding in given:
            self.holdings += self._add(holding) if holding.name in chosen else [holding]
        self.measured = held[self.ratios[held.tensors] > 1]
        self.borders = joined(
            [self.blocks_of(it.name, row, row + 1) for it, row in borders_of(self.holdings)]
        )
        self.needs_fp32 = np.array([it.dtype.name in ("F16", "F64") for it in layout.tensors])

    def blocks_of(self, name: str, start: int, stop: int) -> range:
        """Returns the numbers of a matrix's blocks in the rows of blocks from `start` to `stop`."""
        number = self.layout.numbers[name]
        across = blocks_in(self.columns.item(number))
        origin = self.first_blocks.item(number) - self.top_rows.item(number) // BLOCK * across
        return range(origin + start * across, origin + stop * across)

    def matrix_of(self, block: int) -> str:
        matrices = (it for it in self.holdings if it.name in self.chosen)
        return next(
            it.name
            for it in matrices
            if block < self.blocks_of(it.name, 0, blocks_in(it.span[1])).stop
        )

    def _add(self, matrix: Holding) -> list[Holding]:
        """Adds a matrix, and returns the holdings of its FP8 weights and scales. A row of scales is
        published by the rank that holds the top row of its blocks."""
        name, number, (start, stop) = matrix.name, self.layout.numbers[matrix.name], matrix.span
        self.ratios[number] = self.layout.tensors[number].dtype.bits // FP8.bits
        self.first_blocks[number], self.top_rows[number] = self.block_count, start - start % BLOCK
        self.columns[number] = matrix.shape[1]
        shape, rows = tuple(map(blocks_in, matrix.shape)), (blocks_in(start), blocks_in(stop))
        own = self.blocks_of(name, *rows)
        self.scales[name + SCALE_SUFFIX] = 4 * (rows[0] * shape[1] - own.start)
        self.block_count = own.stop
        return [
            Holding(name, FP8.name, matrix.shape, matrix.rows),
            Holding(name + SCALE_SUFFIX, "F32", shape, matrix.rows and rows),
        ]


_plan = lru_cache(maxsize=2)(_Plan)  # Each step has the same tensors.


class Quantized(Tensors):
    """Quantises tensors as they are read. Call `measure` first, and then `settle` if `measure`
    returned any maxima."""

    def __init__(self, source: Tensors, scheme: Scheme) -> None:
        self._source, self._plan = source, _plan(tuple(source.holdings), scheme)
        self._maxima = self._scales = np.zeros(self._plan.block_count, np.float32)
        is_ue8m0 = form_of(scheme) == FP8_BLOCK_UE8M0
        self._scales_of = blocks.power_of_two_scales_of if is_ue8m0 else blocks.scales_of
        self._devices = _on_devices(source, self._plan)
        self._device_maxima: list[tuple[Column, Floats]] = []
        self._ways = np.where(self._plan.ratios > 1, _ON_HOST, _UNQUANTIZED)
        self._ways[list(self._devices)] = list(self._devices)
        super().__init__(self._plan.holdings, is_in_place=False)

    async def measure(self, pool: Executor | None, threads: int) -> bytes:
        """Computes the scales, and returns this rank's maxima for blocks that span ranks."""
        extents = self._plan.measured
        batches = (extents[rows] for rows in self._batches(extents))
        await map_bounded(batches, partial(in_thread, pool, self._measure), width=2 * threads)
        while self._device_maxima:
            numbers, found = self._device_maxima.pop()
            self._maxima[numbers] = np.maximum(self._maxima[numbers], found)
        if not (are_finite := np.isfinite(self._maxima)).all():
            name = self._plan.matrix_of(int(are_finite.argmin()))
            raise BadWeights(
                f"{name!r} has a NaN or an infinity, which leaves its block without a scale:"
                " check whether training has diverged"
            )
        self._scales = self._scales_of(self._maxima)
        return self._maxima[self._plan.borders].tobytes()

    def settle(self, border_maxima: bytes) -> None:
        """Sets the scales of the blocks that span ranks, from the whole blocks' maxima."""
        self._scales[self._plan.borders] = self._scales_of(np.frombuffer(border_maxima, "f4"))

    def locate(self, names: list[str]) -> tuple[list[Buffer | None], Column]:
        scales, chosen = self._plan.scales, self._plan.chosen
        buffers: list[Buffer | None] = [self._scales if it in scales else None for it in names]
        starts_bytes = np.array([scales.get(it, 0) for it in names], np.int64)
        rows = [row for row, it in enumerate(names) if buffers[row] is None and it not in chosen]
        plain, starts_bytes[rows] = self._source.locate([names[row] for row in rows])
        for row, buffer in zip(rows, plain, strict=True):
            buffers[row] = buffer
        return buffers, starts_bytes

    def reads(self, extents: Extents, out: memoryview) -> Iterator[Read]:
        sources = self._sources_of(extents)
        for rows in self._batches(sources):
            yield partial(self._read, part := sources[rows], out)
            out = out[self._published_bytes(part).sum() :]

    def release(self) -> None:
        self._devices = {}
        self._source.release()
        super().release()

    def _batches(self, sources: Extents) -> Iterator[slice]:
        return sources.batches(_IN_PLACE_BYTES if self._source.is_in_place else _COPIED_BYTES)

    def _sources_of(self, extents: Extents) -> Extents:
        """Returns the same elements' extents in the given tensors, where they take more chunks."""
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
        for rows, way in self._by_way(sources):
            if way == _ON_HOST or not self._on_device(sources[rows], None):
                blocks.measure(*self._runs(sources[rows]), self._maxima)

    def _read(self, sources: Extents, out: memoryview) -> None:
        for rows, way in self._by_way(sources):
            size_bytes = self._published_bytes(part := sources[rows]).sum()
            into, out = out[:size_bytes], out[size_bytes:]
            if way == _UNQUANTIZED:
                for read in self._source.reads(part, into):
                    read()
            elif way == _ON_HOST or not self._on_device(part, into):
                blocks.quantize(*self._runs(part), self._scales, into)

    def _by_way(self, sources: Extents) -> Iterator[tuple[slice, int]]:
        """Yields runs of rows that one call can handle. On a device, such a run is consecutive
        bytes of one matrix."""
        ways, starts = self._ways[sources.tensors], sources.tensor_offsets_bytes
        skips = (np.diff(starts) != sources.sizes_bytes[:-1]) & (ways[1:] >= 0)
        cuts = 1 + np.flatnonzero(skips | (np.diff(ways) != 0))
        for start, stop in pairwise([0, *cuts.tolist(), len(sources)]):
            yield slice(start, stop), ways.item(start)

    def _on_device(self, sources: Extents, out: memoryview | None) -> bool:
        """Measures or quantises on the device. Returns False if the device has too little memory,
        and the host must do the work."""
        plan, number = self._plan, sources.tensors.item(0)
        ratio, strip = plan.ratios.item(number), BLOCK * plan.columns.item(number)
        first = sources.tensor_offsets_bytes.item(0) // ratio
        elements = range(first, first + sources.size_bytes // ratio)
        name = plan.layout.tensors[number].name
        touched = joined([plan.blocks_of(name, first // strip, elements[-1] // strip + 1)])
        own = self._scales[touched]
        if not self._source.watched(partial(self._devices[number], elements, own, out)):
            return False
        if out is None:
            self._device_maxima.append((touched, own))
        return True

    def _published_bytes(self, sources: Extents) -> Column:
        return sources.sizes_bytes // self._plan.ratios[sources.tensors]

    def _runs(self, sources: Extents) -> tuple[Places, Runs]:
        out_starts = (sizes_bytes := self._published_bytes(sources)).cumsum() - sizes_bytes
        plan, tensors, places = self._plan, sources.tensors, self._source.places(sources)
        word_bytes, columns = plan.ratios[tensors], plan.columns[tensors]
        firsts = sources.tensor_offsets_bytes // word_bytes - plan.top_rows[tensors] * columns
        if plan.needs_fp32[tensors].any():
            places, word_bytes = _as_fp32(sources, places), np.full_like(word_bytes, 4)
        return places, Runs(word_bytes, columns, firsts, plan.first_blocks[tensors], out_starts)


def _on_devices(source: Tensors, plan: _Plan) -> dict[int, _OnDevice]:
    if not (lazy := source.lazy()):
        return {}
    from weightrelay.publisher.torch.devices import Computed
    from weightrelay.publisher.torch.fp8 import DeviceMatrix

    return {
        plan.layout.numbers[it.name]: DeviceMatrix(tensor, it).run
        for it in source.holdings
        if it.name in plan.chosen and isinstance(tensor := lazy.get(it.name), Computed)
    }


def _as_fp32(sources: Extents, places: Places) -> Places:
    """Converts the sources to FP32, because the kernel reads only BF16 and FP32."""
    copies = []
    for tensor, start, size, number in np.column_stack([sources.tensors, *places[1:]]).tolist():
        bits = np.frombuffer(places.buffers[number], np.uint8, size, start)
        with np.errstate(all="ignore"):
            copies.append(bits.view(carrier_of(sources.layout.tensors[tensor].dtype)).astype("f4"))
    return Places.whole(copies)
