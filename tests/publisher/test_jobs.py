"""Each job needs the GIL for as long, whatever its size."""

from unittest.mock import Mock

import pytest

from weightrelay.codec import envelope
from weightrelay.publisher import share
from weightrelay.publisher.ranks.ownership import Holding, make_plan

THREADS = 16


@pytest.mark.parametrize("tensors", [12, 96])
def test_jobs_are_few_and_only_the_first_and_the_last_are_small(tensors: int) -> None:
    holdings = [Holding(f"layers.{n}.w", "U8", (128 << 20,)) for n in range(tensors)]
    plan = make_plan([holdings], delta=True)
    rank = share.Share(Mock(), Mock(rank=0), envelope.unsigned, THREADS, 1.0)
    rank.take_on(plan.assignments[0], plan.layout)
    sizes_bytes = [job.size_bytes for job in rank._plan_jobs(share._MAX_JOB_BYTES)]
    assert sum(sizes_bytes) == plan.layout.size_bytes
    assert len(sizes_bytes) <= 30 * THREADS
    assert max(sizes_bytes[0], *sizes_bytes[-THREADS:]) <= 10 << 20
    assert THREADS * max(sizes_bytes) <= plan.layout.size_bytes / 10
