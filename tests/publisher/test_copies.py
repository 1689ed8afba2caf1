"""The copies that a publisher makes of a trainer's tensors: snapshots, and parts of streams."""

import asyncio
import weakref
from typing import Any

import numpy as np
import pytest
import torch

from weightrelay import BadWeights, Ranks, Rows
from weightrelay.publisher import snapshot
from weightrelay.publisher.ranks.ownership import Holding, make_plan
from weightrelay.publisher.ranks.replicas import extents_of
from weightrelay.publisher.stream.kept import Kept
from weightrelay.publisher.stream.pairs import Pairs
from weightrelay.publisher.tensors import Arrays, Lazy, Tensors
from weightrelay.weights.layout import CHUNK_BYTES


def bytes_of(tensors: Tensors) -> bytes:
    buffers, *columns = tensors.places(extents_of(tensors.holdings))
    rows = zip(*map(np.asarray, columns), strict=True)
    views: list[Any] = list(buffers)
    return b"".join(np.frombuffer(views[n], np.uint8, size, at).data for at, size, n in rows)


@pytest.mark.parametrize("available_bytes", [1 << 40, 100 << 20])
def test_a_snapshot_has_the_published_bytes_and_is_taken_only_if_there_is_room(
    monkeypatch: pytest.MonkeyPatch, available_bytes: int
) -> None:
    monkeypatch.setattr(snapshot, "spare_memory_bytes", lambda: available_bytes)
    noise = np.random.default_rng(0).random(10_000_000, np.float32)
    weights = {
        "rows": Rows(noise.reshape(-1, 1000), start=777, total=20_000),
        "no rows": Rows(noise[:0], start=0, total=5),
        "strided": noise[:600].reshape(20, 30).T,
        "count": np.array(7),
    }
    given = Arrays(weights, "bfloat16")
    expected = bytes_of(given)

    async def work(tensors: Tensors) -> bytes:
        assert not given.released.is_set()
        tensors.let_trainer_go()
        assert given.released.is_set() == (available_bytes == 1 << 40)
        if given.released.is_set():
            noise[:] = 0
        return bytes_of(tensors)

    copier = snapshot.Copier(2, local_ranks=2, snapshot=None)
    assert asyncio.run(copier.on_a_snapshot(work, given)) == expected
    copier.close()


@pytest.mark.parametrize("count", [2, 7, 64])
def test_ranks_divide_a_replicated_stream_evenly_and_between_chunks(count: int) -> None:
    def blank(shape: tuple[int, ...]) -> Lazy:
        fields = {"shape": shape, "array_name": "bfloat16"}
        fetch = {"fetch": lambda _, box, __: np.broadcast_to(np.float32(0), shape)[box]}
        return type("Blank", (Lazy,), fields | fetch)()  # type: ignore[no-any-return]

    shapes = [(8192, 28672), (28672, 8192), (1024, 8192), (8192,), (16, 1408, 2048), (1601, 3001)]
    bucket = {f"layers.{n}.{at}": blank(it) for n in range(20) for at, it in enumerate(shapes)}
    holdings = []
    for rank in range(count):
        parts, _ = Pairs(Ranks(rank, count, "host:1"), is_replicated=True).parts_of(bucket)
        own = []
        for name, source, (_, shape, rows), _ in parts:
            own.append(Holding(name, "BF16", source.shape, rows and (rows[0], rows[0] + shape[0])))
        holdings.append(own)
    plan = make_plan(holdings, delta=True)
    sizes_bytes = [sum(it.size_bytes for it in own) for own in holdings]
    assert not any(it.edges for it in plan.assignments)
    assert max(sizes_bytes) < 1.25 * plan.layout.size_bytes / count
    assert sum(sizes_bytes) == plan.layout.size_bytes


def test_torch_tensors_in_a_stream_lose_their_wrappers_and_are_checked() -> None:
    pairs, tied = (
        Pairs(Ranks(0, 1, "a:1"), is_replicated=False),
        torch.nn.Parameter(torch.ones(2, 3)),
    )
    bucket = [("_orig_mod.a", tied), ("b", tied.T), ("c._extra_state", None)]
    assert [(it.name, it.kind[1]) for it in pairs.parts_of(bucket)[0]] == [
        ("a", (2, 3)),
        ("b", (3, 2)),
    ]
    (freed := torch.ones(4)).untyped_storage().resize_(0)
    for value, reason in (freed, "freed"), (torch.ones(1, device="meta"), "meta"), (None, "None"):
        with pytest.raises(BadWeights, match=reason):
            pairs.parts_of(("d", value))


def test_a_kept_tensor_is_freed_once_it_is_coded_and_not_while_it_may_be_lent() -> None:
    arrays = [np.zeros(2 * CHUNK_BYTES, np.uint8) for _ in range(2)]
    watched = list(map(weakref.ref, arrays))
    kept = Kept({"a": arrays.pop(0), "b": Rows(arrays.pop(), start=9, total=9 << 20)}, None)
    extents = extents_of(kept.holdings)
    kept.forget(extents[:1])
    assert all(it() is not None for it in watched)
    kept.forget(type(extents).whole(extents.layout, extents.chunks[1:-1]))
    assert [it() is None for it in watched] == [True, False]
    assert kept.left_bytes == 9
