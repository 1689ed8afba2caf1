"""This module learns a rank's map by loading probes through the engine's loader, and verifies it.

The probes only suggest links. To verify them, the rank loads noise, and then the real weights.
Under both, every link must hold exactly its elements, and the unlinked rest of a storage must be
the same. A storage that fails is *derived* from the weights, and no patch is written to it.

That can't reveal a copy of the weights that the engine's listing lacks. So the engine must also
load noise, write the weights over it through the map alone, and then compute a full load's
logprobs.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch

from weightrelay.integrations.patching.links import (
    ABSENT,
    INDEX_DTYPES,
    Link,
    Linker,
    Map,
    NeedsFullLoad,
    Table,
    cells_of,
    index_bytes,
)
from weightrelay.integrations.patching.probes import CODES, Probes
from weightrelay.integrations.weight_memory import checksum

_MOST_COPIES = 16  # A storage with more copies of one element than this counts as derived.
_SCAN_CELLS = 1 << 22

_Links = dict[str, list[Link]]
_Masks = tuple[bytes, bytes]  # These are bitmaps of the rows and of the columns that a link has.


@dataclass(frozen=True, slots=True)
class Engine:
    """An engine's rank hands these functions to this package."""

    # This lists the model's memory afresh, like `weight_memory.storages_of`, without scratch space.
    storages: Callable[[], Mapping[str, Any]]
    # This copies a whole checkpoint into the model. Each lookup makes a tensor, so it should keep
    # few.
    load: Callable[[Mapping[str, Any]], object]
    # This returns each rank's argument, like `all_gather_object`.
    gather: Callable[[Any], list[Any]] = lambda own: [own]


def learn(engine: Engine, checkpoint: Mapping[str, Any], ties: Mapping[str, str] = {}) -> Map:
    """Returns the rank's map, and leaves `checkpoint` loaded. The engine must not serve meanwhile.

    All ranks must call it together, and they load equally often. `ties` names each tensor that the
    engine requires to equal another. If this raises, the model needs a full load.
    """
    ties = {
        name: first for name, first in ties.items() if name in checkpoint and first in checkpoint
    }
    probes = Probes(checkpoint, ties)
    links = _suggest(engine, probes)
    _load(engine, probes.noise(), "noise")
    under_noise = _remainders(engine.storages(), links, probes.noise(), probes.zeros())
    _load(engine, checkpoint, "the weights")
    storages = engine.storages()
    under_weights = _remainders(storages, links, checkpoint, probes.zeros(), restores=True)
    derived = frozenset(
        name for name, it in under_weights.items() if it is None or it != under_noise.get(name)
    )
    proved = storages.keys() - derived
    links = {name: [it for it in some if it.storage in proved] for name, some in links.items()}
    tensors = {name: (it.numel(), it.itemsize) for name, it in checkpoint.items()}
    unplaced = _unplaced(engine, links, probes)
    unplaced |= {
        it for it in tensors.keys() - probes.crosses.keys() - ties.keys() if tensors[it][0]
    }
    sizes = {it.storage: len(storages[it.storage]) for some in links.values() for it in some}
    return Map(tensors, links, sizes, derived, frozenset(unplaced), ties)


def load_noise(engine: Engine, learned: Map, checkpoint: Mapping[str, Any]) -> None:
    """Loads random bits in the checkpoint's shapes through the engine's loader, on all ranks."""
    _load(engine, Probes(checkpoint, learned.ties).noise(), "noise")


def write_through_map(engine: Engine, learned: Map, checkpoint: Mapping[str, Any]) -> None:
    """Writes every mapped element of the checkpoint, and nothing else."""
    storages = mapped_storages(engine, learned)
    with torch.inference_mode():
        for link, tensor in each_link(learned.links, checkpoint):
            link.write(storages[link.storage], tensor)


def mapped_storages(engine: Engine, learned: Map) -> dict[str, Any]:
    """Returns the storages that the map has links into, wherever they are now."""
    storages = engine.storages()
    for name, size_bytes in learned.sizes_bytes.items():
        if name not in storages or len(storages[name]) != size_bytes:
            raise NeedsFullLoad(f"{name} is no longer the memory that the map was learned for")
    return {name: storages[name] for name in learned.sizes_bytes}


def each_link(
    links: Mapping[str, list[Link]], tensors: Mapping[str, Any]
) -> Iterator[tuple[Link, Any]]:
    """Yields each link with its tensor, which it looks up only once."""
    for name, some in links.items():
        tensor = tensors[name] if some else None
        yield from ((link, tensor) for link in some)


def _load(engine: Engine, tensors: Mapping[str, Any], what: str) -> None:
    """Loads on all ranks, and raises on all if one fails, so that none waits for another."""
    failure = None
    try:
        engine.load(tensors)
    except Exception as error:  # A loader may raise anything.
        failure = f"the engine's loader fails on {what}: {type(error).__name__}: {error}"
    if failure := next(filter(None, engine.gather(failure)), None):
        raise NeedsFullLoad(failure)


def _suggest(engine: Engine, probes: Probes) -> _Links:
    _load(engine, probes.markers(), "a probe")
    storages = engine.storages()
    sizes = {name: len(it) for name, it in storages.items()}
    marked = {
        (name, width): _marked_cells(storage, width)
        for name, storage in storages.items()
        for width in probes.names
    }
    digits: dict[tuple[str, int], list[Any]] = {key: [] for key, it in marked.items() if len(it)}
    for place in range(probes.digit_count):
        del storages  # A load may replace the storages, and must then be able to free them.
        _load(engine, probes.digits(place), "a probe")
        storages = engine.storages()
        for name, width in list(digits):
            if name not in storages or len(storages[name]) != sizes[name]:
                del digits[name, width]
                continue
            index = marked[name, width].to(storages[name].device)
            digits[name, width].append(cells_of(storages[name], width)[index].cpu().numpy())
    links, linker = defaultdict(list), Linker()
    for (name, width), read in digits.items():
        cells, numbers = _decode(marked[name, width].numpy(), read, width, probes)
        for tensor, rows, columns in _fit(cells, numbers, width, probes):
            link = linker.link(name, storages[name], width, rows, columns)
            last_cell = link.base + int(link.rows.max()) + int(link.columns.max())
            if link.base >= 0 and last_cell < sizes[name] // width:
                links[tensor].append(link)
    return dict(links)


def _marked_cells(storage: Any, width: int) -> Any:
    cells, dtype = cells_of(storage, width), INDEX_DTYPES[index_bytes(len(storage), width)]
    found = [
        (part == CODES[width].marker).nonzero().view(-1).add_(at * _SCAN_CELLS).to("cpu", dtype)
        for at, part in enumerate(cells.split(_SCAN_CELLS))
    ]
    return torch.cat(found)


def _decode(cells: Table, read: list[Table], width: int, probes: Probes) -> tuple[Table, Table]:
    """Returns the cells whose digits form a valid number, and those numbers. A constant that
    happens to equal the marker forms none."""
    code, count = CODES[width], probes.starts[width][-1]
    numbers, is_valid = np.zeros(len(cells), np.int64), np.ones(len(cells), bool)
    for bits in read:
        digit = bits.astype(np.int64) - code.zero
        numbers = numbers << code.digit_bits | digit
        is_valid &= (digit >> code.digit_bits == 0) & (numbers < count)
    return cells[is_valid].astype(np.int64), numbers[is_valid]


def _fit(
    cells: Table, numbers: Table, width: int, probes: Probes
) -> Iterator[tuple[str, Table, Table]]:
    """Yields the tables of each tensor that one storage holds, once for each copy of it."""
    starts = probes.starts[width]
    owners = starts.searchsorted(numbers, "right") - 1
    present = np.flatnonzero(np.bincount(owners))
    ends = np.cumsum(starts[present + 1] - starts[present])
    # The shifts close the gaps between the present tensors.
    shifts = np.zeros(len(starts), np.int64)
    shifts[present] = ends - starts[present + 1]
    slots = numbers + shifts[owners]
    for _ in range(_MOST_COPIES):
        if not len(cells):
            return
        last_copy = np.full(ends[-1], ABSENT)
        np.maximum.at(last_copy, slots, cells)
        for owner, own in zip(present, np.split(last_copy, ends[:-1]), strict=True):
            name = probes.names[width][owner]
            if tables := probes.crosses[name].fit(own):
                yield name, *tables
        is_left = last_copy[slots] != cells
        cells, slots = cells[is_left], slots[is_left]


def _remainders(
    storages: Mapping[str, Any],
    links: _Links,
    loaded: Mapping[str, Any],
    zeros: Mapping[str, Any],
    restores: bool = False,
) -> dict[str, int | None]:
    """Returns each storage's checksum without its linked cells, or None if a link is wrong.

    It blanks those cells in place, since a copy of a storage may not fit on the device.
    """
    wrong = set()
    with torch.inference_mode():
        for link, tensor in each_link(links, loaded):
            storage = storages.get(link.storage)
            if (
                storage is None
                or len(storage) != link.storage_bytes
                or not link.holds(storage, tensor)
            ):
                wrong.add(link.storage)
        right = {
            name: [it for it in some if it.storage not in wrong] for name, some in links.items()
        }
        for link, tensor in each_link(right, zeros):
            link.write(storages[link.storage], tensor)
        found = {name: None if name in wrong else checksum(it) for name, it in storages.items()}
        for link, tensor in each_link(right if restores else {}, loaded):
            link.write(storages[link.storage], tensor)
    return found


def _unplaced(engine: Engine, links: _Links, probes: Probes) -> set[str]:
    """Returns the tensors that the links of all ranks together don't cover."""
    shared: dict[_Masks, _Masks] = {}  # Equal masks are then sent only once.
    own = defaultdict(list)
    for name, some in links.items():
        for link in some:
            rows, columns = ((it >= 0).cpu().numpy() for it in (link.rows, link.columns))
            masks = np.packbits(rows).tobytes(), np.packbits(columns).tobytes()
            own[name].append(shared.setdefault(masks, masks))
    every = engine.gather(dict(own))
    verdicts: dict[tuple[tuple[int, int], frozenset[_Masks]], bool] = {}
    unplaced = set()
    for name, cross in probes.crosses.items():
        key = cross.shape, frozenset(it for rank in every for it in rank.get(name, ()))
        if key not in verdicts:
            verdicts[key] = _cover(*key)
        if not verdicts[key]:
            unplaced.add(name)
    return unplaced


def _cover(shape: tuple[int, int], masks: frozenset[_Masks]) -> bool:
    if not masks:
        return False
    rows, columns = (
        np.array([np.unpackbits(np.frombuffer(it, np.uint8), count=length) for it in some], bool)
        for some, length in zip(zip(*masks, strict=True), shape, strict=True)
    )
    return all(columns[links].any(0).all() for links in np.unique(rows.T, axis=0))
