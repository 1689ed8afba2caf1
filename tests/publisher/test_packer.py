"""A delta has the same pieces however the trainer is sharded."""

import asyncio
from collections import defaultdict
from unittest.mock import Mock

import numpy as np
import pytest

from tests.publisher.test_ownership import llama_70b
from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt
from weightrelay.protocol.manifest import PieceInfo
from weightrelay.publisher.codings import Codings
from weightrelay.publisher.packer import Packer
from weightrelay.publisher.ranks.ownership import Holding, make_plan
from weightrelay.storage.stores import Stores


async def pieces_of(holdings: list[list[Holding]]) -> dict[int, PieceInfo]:
    """Each chunk's coding and hash are made of its number."""
    plan, codings = make_plan(holdings, delta=True), defaultdict[int, list[Codings]](list)
    packer = Packer(Mock(Stores), envelope.unsigned, Attempt(2, 1, 1), plan.layout, delta=True)
    tasks = [task for each in plan.assignments for task in each.tasks]
    for task in tasks:
        for start, stop in task.runs:
            numbers, sizes_bytes = np.arange(start, stop), np.full(stop - start, 8)
            body, hashes = numbers.tobytes(), numbers.repeat(4).tobytes()
            codings[task.index].append(Codings.of(start, body, sizes_bytes, hashes))
    for task in tasks:
        if packs := {number: range(*run) for number, run in task.packs.items()}:
            await packer.put_all(packs, codings[task.index])
    return packer.sealed


@pytest.mark.parametrize("rank_count", [8, 64])
def test_a_shard_that_lies_across_ranges_is_dealt_to_each(rank_count: int) -> None:
    assert asyncio.run(pieces_of(llama_70b(rank_count))) == asyncio.run(pieces_of(llama_70b(1)))


def test_so_are_the_neighbouring_experts_of_one_rank() -> None:
    experts = [Holding(f"layers.0.experts.{n}.w", "U8", (5 << 20,)) for n in range(100, 612)]
    by_rank = [[it for n, it in enumerate(experts) if n // 3 % 2 == rank] for rank in (0, 1)]
    assert asyncio.run(pieces_of(by_rank)) == asyncio.run(pieces_of([experts]))
