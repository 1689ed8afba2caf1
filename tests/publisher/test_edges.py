"""No message between ranks is longer than a rank accepts."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import numpy as np
import pytest

from weightrelay.codec.placement import MAX_RANGE_BYTES
from weightrelay.protocol import messages
from weightrelay.publisher.codings import Codings
from weightrelay.publisher.ranks import edges
from weightrelay.publisher.ranks.group import MAX_MESSAGE_BYTES, Group
from weightrelay.publisher.ranks.ownership import make_plan
from weightrelay.publisher.tensors import Arrays, Rows
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import CHUNK_BYTES

SCALE = 256


def test_edges_fit_however_many_threads_code_them(monkeypatch: pytest.MonkeyPatch) -> None:
    for name in ("_BATCH_BYTES", "_UNSENT_BYTES"):
        monkeypatch.setattr(edges, name, getattr(edges, name) // SCALE)
    noise = np.random.default_rng(0).integers(0, 256, (3, 4096), np.uint8)
    owner, lender = (
        Arrays({f"w{n}": Rows(noise[start:stop], start=start, total=3) for n in range(600)})
        for start, stop in [(0, 2), (2, 3)]
    )
    plan, group = make_plan([owner.holdings, lender.holdings]), Mock(Group, rank=1)
    own = edges.Edges(group, plan.layout, plan.assignments[1].edges)
    with ThreadPoolExecutor(1) as pool:
        asyncio.run(own.lend(lender, None, pool, threads=192))
    sizes_bytes = [len(call.args[1]) for call in group.send.await_args_list]
    assert sum(sizes_bytes) > 600 * 4096
    assert max(sizes_bytes) <= MAX_MESSAGE_BYTES // SCALE


def test_the_codings_of_a_whole_range_fit_though_they_do_not_shrink() -> None:
    sizes_bytes = np.full(count := MAX_RANGE_BYTES // CHUNK_BYTES, CHUNK_BYTES + 1)
    framing = messages.encode([Codings.of(0, b"", sizes_bytes, bytes(HASH_BYTES * count))])
    assert len(framing) + sizes_bytes.sum() <= MAX_MESSAGE_BYTES
