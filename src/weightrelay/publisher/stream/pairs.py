"""This module turns the items of a stream into this rank's parts of tensors."""

import math
import sys
import zlib
from collections import OrderedDict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import KW_ONLY, dataclass
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
from blake3 import blake3

from weightrelay.errors import BadWeights
from weightrelay.publisher.casting import FP4_PAIRS, carrier_of, dtype_of, find_scales
from weightrelay.publisher.description import Kind
from weightrelay.publisher.ranks.ownership import Sampled
from weightrelay.publisher.ranks.place import LEADER, Ranks
from weightrelay.publisher.stream.comparison import Checksums
from weightrelay.publisher.tensors import Read, Source, read_elements, source_of
from weightrelay.weights.layout import CHUNK_BYTES, Tensor

Pair = tuple[str, Any]
Stream = Iterable[Pair | Iterable[Pair] | Mapping[str, Any]]

_DICT_ITEMS: tuple[type, ...] = type({}.items()), type(OrderedDict[str, Any]().items())
_LEAST_PART_BYTES = 4 * CHUNK_BYTES
_SAMPLED_ELEMENTS = 64  # This many elements are sampled at each end of a tensor.


@dataclass(frozen=True, slots=True)
class Replicated:
    """Marks a stream that brings every tensor to every rank. Each rank then publishes only its
    share. The call raises BadWeights unless those shares have the bits that rank 0 was given."""

    stream: Stream
    _: KW_ONLY
    # The comparison makes rank 0 read the whole model in place. Without it, only the ends of each
    # tensor are compared, so ranks that differ elsewhere publish a mixture. Turn it off only if the
    # tensors are equal by construction. See journal/streams.md.
    compare: bool = True


class Part(NamedTuple):
    """A part is some or all rows of a tensor. It is valid until the stream's next item."""

    name: str
    source: Source
    kind: Kind
    first: int = 0  # the part's first element in the source

    @property
    def size(self) -> int:
        """Returns the number of elements."""
        return math.prod(self.kind[1])


def is_stream(weights: Any) -> bool:
    """Tells a stream from other iterable things, such as a module or a tensor."""
    is_other = isinstance(weights, Mapping | str | bytes) or any(
        hasattr(weights, it) for it in ("state_dict", "dtype")
    )
    return isinstance(weights, Replicated) or (isinstance(weights, Iterable) and not is_other)


def unless_dict_items(weights: Any) -> Any:
    """Turns `dict.items()` back into a dict, since its tensors are all alive and its ties known."""
    return dict(weights) if type(weights) in _DICT_ITEMS else weights


def items_of(stream: Iterable[Any]) -> Iterator[Any]:
    """Yields the stream's pairs and buckets, and keeps no reference to any that it has yielded.

    Only a list, a tuple or a dict holds all of its tensors at once. Any other bucket may make each
    tensor in the previous tensor's memory, so its pairs are yielded one by one.
    """
    return chain.from_iterable(map(_one_by_one, _started_late(stream)))


def _started_late(stream: Iterable[Any]) -> Iterator[Any]:
    """Defers `iter(stream)` to the first item, because making the iterator may fail too."""
    yield from stream


def _one_by_one(item: Any) -> Iterator[Any]:
    if isinstance(item, Mapping) and not isinstance(item, dict):
        yield from item.items()
    elif is_stream(item) and not isinstance(item, (list, tuple, Replicated, *_DICT_ITEMS)):
        yield from item
    else:
        yield item


class Pairs:
    """Checks the items of one stream, and remembers which tensors came."""

    def __init__(self, ranks: Ranks, *, is_replicated: bool, compares: bool = False) -> None:
        self._ranks, self._is_shared = ranks, is_replicated and ranks.count > 1
        self._checksums = Checksums() if compares else None
        self._wholes: dict[str, Kind] = {}  # the whole tensors of a replicated stream
        self.names: dict[str, None] = {}  # in the order in which they came
        self.elsewhere: set[str] = set()  # the DTensors of which this rank has no part
        # This is the XOR of a digest of each tensor, so it doesn't depend on their order.
        self._samples = 0

    @property
    def sampled(self) -> Sampled | None:
        if not self._is_shared:
            return None
        sums = self._checksums
        compared = (sums.columns.tobytes(), sums.by_name) if sums else (b"", {})
        return Sampled(len(self.names), self._samples, *compared)

    def scales(self) -> frozenset[str]:
        """Returns the names of a replicated stream's scales, which one share may not reveal."""
        wholes = self._wholes.items()
        return frozenset(find_scales([Tensor(n, dtype_of(n, it[0]), it[1]) for n, it in wholes]))

    def parts_of(self, item: Any) -> tuple[list[Part], list[Read]]:
        """Returns this rank's parts of a pair or a bucket, and the calls that checksum them."""
        pairs, has_torch = _pairs_in(item), False
        if "torch" in sys.modules:  # If torch is not imported, these can't be torch's tensors.
            from weightrelay.publisher.torch.state import readable_pair

            readable = (readable_pair(*pair, self._ranks.count) for pair in pairs)
            pairs, has_torch = list(filter(None, readable)), True
        parts, reads = list[Part](), list[Read]()
        for name, value in pairs:
            if name in self.names:
                raise BadWeights(
                    f"nothing was published: the stream has {name!r} twice. Give each tensor once"
                )
            self.names[name] = None
            if has_torch and value is None:
                self.elsewhere.add(name)
                continue
            part = Part(name, *source_of(name, value))
            # `Rows` are already this rank's own share.
            if self._is_shared and part.kind[2] is None:
                self._samples ^= _sample(part)
                self._wholes[name] = part.kind
                parts += (own := share_of(part, self._ranks))
                for elements in self._compared(part, own):
                    assert self._checksums
                    reads += self._checksums.reads(name, part.source, part.kind[0], elements)
            else:
                parts.append(part)
        return parts, reads

    def _compared(self, whole: Part, own: list[Part]) -> list[range]:
        """Returns the elements to checksum: a rank's own share, or on rank 0 all the rest."""
        start, stop = (own[0].first, own[0].first + own[0].size) if own else (0, 0)
        if not self._checksums:
            return []
        is_first = self._ranks.rank == LEADER
        return [range(start), range(stop, whole.size)] if is_first else [range(start, stop)]


def share_of(whole: Part, ranks: Ranks) -> list[Part]:
    """Returns this rank's rows, if any, of a tensor that every rank has.

    Many ranks share each large tensor, because they all receive it together and wait for the
    slowest rank. The cuts lie between chunks, so no rank needs another rank's bytes. The cuts
    depend only on the tensor, so a rank keeps its share when the stream's order changes.
    """
    array_name, shape, _ = whole.kind
    turn = (ranks.rank - zlib.crc32(whole.name.encode(errors="replace"))) % ranks.count
    itemsize = carrier_of(dtype_of(whole.name, array_name)).itemsize
    if whole.size * itemsize < 2 * _LEAST_PART_BYTES or array_name == FP4_PAIRS:
        return [] if turn else [whole]
    row_elements = whole.size // shape[0]
    # No dtype that a tensor may be cast to has fewer than two bytes.
    unit_rows = CHUNK_BYTES // math.gcd(CHUNK_BYTES, row_elements * min(itemsize, 2))
    units = -(-shape[0] // unit_rows)
    count = min(ranks.count, units, whole.size * itemsize // _LEAST_PART_BYTES)
    if turn >= count:
        return []
    start, stop = (min(it * units // count * unit_rows, shape[0]) for it in (turn, turn + 1))
    kind = array_name, (stop - start, *shape[1:]), (start, shape[0])
    return [Part(whole.name, whole.source, kind, start * row_elements)]


def _pairs_in(item: Any) -> list[Pair]:
    if isinstance(item, Mapping):
        item = item.items()
    found = list(item) if is_stream(item) and not isinstance(item, Replicated) else [item]
    pairs = [found] if found and isinstance(found[0], str) else found
    for pair in pairs:
        if not (isinstance(pair, tuple | list) and len(pair) == 2 and isinstance(pair[0], str)):
            raise BadWeights(
                "publish takes tensors by name: a stream must yield (name, tensor), or a list or a"
                f" dict of those, and this one gave a {type(item).__name__} of another form"
            )
    return [(name, value) for name, value in pairs]


def _sample(whole: Part) -> int:
    """Hashes a tensor's name, shape and ends, which detects a shard passed as a whole tensor."""
    dtype = dtype_of(whole.name, whole.kind[0])
    ends = np.empty((2, min(whole.size, _SAMPLED_ELEMENTS)), carrier_of(dtype))
    if ends.size:
        for first, into in zip((0, whole.size - ends.shape[1]), ends, strict=True):
            read_elements(whole.name, whole.source, dtype, first, into)
    digest = blake3(repr((whole.name, whole.kind)).encode() + ends.tobytes())
    return int.from_bytes(digest.digest(7))
