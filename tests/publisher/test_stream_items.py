"""How a stream's items are taken apart, with no cluster."""

import asyncio
from collections.abc import Iterator
from itertools import pairwise, product
from typing import Any
from unittest.mock import Mock

import numpy as np
import pytest

from weightrelay import BadWeights
from weightrelay.codec.tables import copy_past_caches
from weightrelay.publisher.stream.comparison import Checksums
from weightrelay.publisher.stream.intake import Intake
from weightrelay.publisher.stream.pairs import items_of


def test_a_lazy_bucket_may_reuse_its_memory() -> None:
    buffer = np.zeros(1)

    def layer(*numbers: int) -> Iterator[tuple[str, Any]]:
        for number in numbers:
            buffer[0] = number
            yield str(number), buffer

    seen = {name: it[0] for name, it in items_of([layer(1, 2), layer(3)])}
    assert seen == {"1": 1, "2": 2, "3": 3}
    whole = [[("a", buffer)], {"b": buffer}, ("c", buffer)]
    assert all(a is b for a, b in zip(items_of(whole), whole, strict=True))


def test_a_stream_is_read_to_its_end_whatever_an_item_raises() -> None:
    items = iter([("a", 1), ("b", 2), ("c", 3)])

    async def feed() -> None:
        pairs = Mock(names={}, parts_of=Mock(side_effect=MemoryError))
        intake = Intake(pairs, None, Mock(threads=1), snapshots=False)
        intake.feed(items)
        await intake.await_end()

    with pytest.raises(BadWeights, match="MemoryError"):
        asyncio.run(feed())
    assert not list(items)


def test_checksums_are_the_same_on_a_device_and_however_the_elements_are_shared() -> None:
    torch = pytest.importorskip("torch")
    from weightrelay.publisher.torch.devices import Computed

    array = np.random.default_rng(0).standard_normal((700, 301)).astype(np.float32)

    def checksums(source: Any, *cuts: int) -> object:
        made = Checksums()
        for start, stop in pairwise([0, *cuts, array.size]):
            for read in made.reads("w", source, "float32", range(start, stop)):
                read()
        return made.by_name, made.columns.tobytes()

    whole, on_device = checksums(array), Computed("w", torch.from_numpy(array))
    assert on_device.has_sums
    for source in array, np.asfortranarray(array), on_device:
        assert checksums(source, 1 << 13, 1 << 16) == whole
    assert checksums(array[[1, 0, *range(2, 700)]]) != whole


def test_a_snapshot_s_copy_is_exact_at_any_alignment_and_writes_nothing_else() -> None:
    source = np.random.default_rng(0).integers(1, 256, 400, np.uint8)
    for start, size in product(range(65), (0, 1, 63, 64, 65, 300)):
        out = np.zeros(400, np.uint8)
        copy_past_caches(out[start:][:size], source[3:][:size])
        assert out.tobytes() == (bytes(start) + source[3:][:size].tobytes()).ljust(400, b"\0")
    with pytest.raises(ValueError, match="as long"):
        copy_past_caches(out[:1], source)
