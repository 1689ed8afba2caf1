"""How a stream's items are taken apart, with no cluster."""

import asyncio
from collections.abc import Iterator
from typing import Any
from unittest.mock import Mock

import numpy as np
import pytest

from weightrelay import BadWeights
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
