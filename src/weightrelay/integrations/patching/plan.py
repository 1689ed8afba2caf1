"""This module plans, once for each layout, what a rank must do with each chunk of a patch.

A *job* is one chunk and one link that reaches into it. A rank has no job for a chunk whose rows
belong to other ranks, so it never reads that chunk's record.
"""

from collections.abc import Collection, Sequence

import numpy as np

from weightrelay.codec import cells
from weightrelay.codec.tables import element_bytes
from weightrelay.integrations.patching.links import Link, Map, NeedsFullLoad, index_bytes
from weightrelay.weights.layout import CHUNK_BYTES, Column, Layout

_ABSENT_ENTRY = -(1 << 62)


class Plan:
    def __init__(self, learned: Map, layout: Layout, ignored: Collection[str]) -> None:
        """Makes a plan. `ignored` names the tensors that may change although no patch reaches
        them."""
        _check_fits(learned, layout)
        self.layout = layout
        numbers = {name: at for at, name in enumerate(learned.sizes_bytes)}
        sums_at = cells.sums_edges([*learned.sizes_bytes.values()]).tolist()
        links = [(name, link) for name, some in learned.links.items() for link in some]
        links.sort(key=lambda it: (numbers[it[1].storage], it[1].width, layout.numbers[it[0]]))
        self.entries, places = _entries_of([link for _, link in links])
        jobs, blocks, spans = [], [], []
        for name, link in links:
            number, (rows, columns) = numbers[link.storage], link.shape
            jobs.append((places[id(link.rows)], rows, places[id(link.columns)], columns, link.base))
            sizes = link.width, index_bytes(link.storage_bytes, link.width)
            blocks.append((number, link.storage_bytes, sums_at[number], *sizes))
            spans.append(_chunks_in_box(link, layout.chunks_of(name)))
        counts = [len(it) for it in spans]

        # These three have a row for each job, in the order of the storages.
        self.chunks: Column = np.fromiter((it for span in spans for it in span), np.int64)
        self.jobs = _table(cells.JOB, "rows_at", jobs).repeat(counts)
        # Each block here covers only its own job.
        self.blocks = _table(cells.BLOCK, "storage", blocks).repeat(counts)
        self.jobs["first_element"] = layout.chunk_offsets_bytes[self.chunks] // self.blocks["width"]
        self.jobs["element_count"] = layout.chunk_sizes_bytes[self.chunks] // self.blocks["width"]

        unreached = (layout.numbers.keys() - learned.tensors.keys()) | learned.unplaced
        self.must_not_change = np.isin(
            layout.chunk_tensors, [layout.numbers[it] for it in unreached.difference(ignored)]
        )

    def name_of(self, chunk: int) -> str:
        """Returns the name of the chunk's tensor."""
        return self.layout.tensors[self.layout.chunk_tensors.item(chunk)].name


def _check_fits(learned: Map, layout: Layout) -> None:
    for name, (count, width) in learned.tensors.items():
        it = layout.tensors[layout.numbers[name]] if name in layout.numbers else None
        if not it or (it.size_bytes, element_bytes(it.dtype)) != (count * width, width):
            raise NeedsFullLoad(f"the patch's {name} is not the one that the map was learned for")


def _entries_of(links: Sequence[Link]) -> tuple[Column, dict[int, int]]:
    """Returns the distinct tables end to end on the host, and each table's start by its id."""
    tables = {id(it): it for link in links for it in (link.rows, link.columns)}
    starts = np.cumsum([0, *map(len, tables.values())]).tolist()
    entries = np.concatenate([it.cpu().numpy() for it in tables.values()], dtype=np.int64)
    return np.where(entries < 0, _ABSENT_ENTRY, entries), dict(zip(tables, starts, strict=False))


def _chunks_in_box(link: Link, chunks: range) -> range:
    (rows, columns), length = link.box, link.shape[1]
    first, last = rows[0] * length + columns[0], rows[-1] * length + columns[-1]
    return chunks[first * link.width // CHUNK_BYTES : last * link.width // CHUNK_BYTES + 1]


def _table(kind: np.dtype[np.void], first: str, rows: Sequence[tuple[int, ...]]) -> cells.Table:
    """Returns a table whose fields from `first` on have these values, and the others zeros."""
    table, names = np.zeros(len(rows), kind), kind.names or ()
    for name, column in zip(names[names.index(first) :], zip(*rows, strict=True), strict=False):
        table[name] = column
    return table
