"""Streams of tensors, from one rank and from several."""

import random
import threading
import tracemalloc
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from typing import Any, TypeVar

import ml_dtypes
import numpy as np
import pytest

import weightrelay
from tests.cluster.kit import QUICK, files_of, flatten, served_by
from tests.conftest import Launch
from tests.ports import reserved_port
from tests.waiting import wait_until
from weightrelay import BadConfig, BadWeights, Publisher, Replicated, Version
from weightrelay.local.launcher import LocalCluster

T = TypeVar("T")
Arrays = dict[str, Any]

# One is cut among ranks, one can't be cut between chunks, and the rest are small or empty.
_SHAPES = {"big": (3100, 2048), "odd": (1601, 3001), "no": (0, 4), "scalar": ()}
_SHAPES |= {f"layers.{n}.{it}": (300 + n, 700) for n in range(6) for it in ("up", "down")}


@cache
def model(step: int) -> Arrays:
    """In the layout's order. Each step changes one weight in fifty."""
    rng, tensors = np.random.default_rng(0), {}
    for name, shape in sorted(_SHAPES.items()):
        bits = rng.integers(0x3C00, 0x3E00, shape, np.uint16)
        for each in range(step):
            bits.reshape(-1)[each::50] += 1
        tensors[name] = bits.view(ml_dtypes.bfloat16)
    return tensors


def stream(weights: Arrays, seed: int = 0) -> Iterator[tuple[str, Any]]:
    """Shuffled FP32 copies, each of which is overwritten and must be let go before the next."""
    for name in random.Random(seed).sample(list(weights), len(weights)):
        lent = weights[name].astype(np.float32, order="F" if seed % 2 else "C")
        yield name, lent
        lent[...] = 0
        watched = weakref.ref(lent)
        del lent
        assert watched() is None


def check(local: LocalCluster, version: Version, weights: Arrays, *, is_small: bool = True) -> None:
    in_order = dict(sorted(weights.items()))
    assert served_by(local, "us-worker-1", version.number) == (version.number, flatten(in_order))
    assert not is_small or version.size_bytes < version.raw_bytes / 100


def on_ranks(local: LocalCluster, count: int, train: Callable[[Publisher, int], T]) -> list[T]:
    leader = f"127.0.0.1:{reserved_port()}"

    def run(rank: int) -> T:
        ranks = weightrelay.Ranks(rank, count, leader)
        with Publisher(local.config_path, ranks=ranks, threads=2) as publisher:
            return train(publisher, rank)

    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(run, range(count)))


def test_a_stream_is_coded_and_stored_as_it_comes_and_has_the_hash_of_a_dict(
    launch: Launch,
) -> None:
    local, options = launch(settings=QUICK), dict[str, Any](dtype="bfloat16", begins_run=False)

    def waiting_for_a_piece(step: int, number: int) -> Iterator[Any]:
        *most, last = model(step).items()
        yield [(name, it.astype(np.float32)) for name, it in most]
        wait_until(lambda: files_of(local, "store-1", number), "a piece before the stream's end")
        yield {last[0]: last[1].astype(np.float32)}

    with Publisher(local.config_path, threads=2) as publisher:
        first = publisher.publish(stream(model(0)), files={"a.txt": b"a"}, **options)
        check(local, first, model(0), is_small=False)
        check(local, publisher.submit(stream(model(1), 1), **options).result(), model(1))
        check(local, publisher.publish(waiting_for_a_piece(2, 3), **options), model(2))
        wide = [(name, it.astype(np.float32)) for name, it in model(3).items()]
        tracemalloc.start()
        try:
            version = publisher.publish(wide, files={"a.txt": b"longer"}, **options)
            assert tracemalloc.get_traced_memory()[1] < version.raw_bytes / 4
        finally:
            tracemalloc.stop()
        check(local, version, model(3))
        keyframe = publisher.publish(stream(model(4)), keyframe=True, **options)
        check(local, keyframe, model(4), is_small=False)
        assert keyframe.keyframe and keyframe.hash == publisher.publish(model(4)).hash
    with Publisher(local.config_path) as publisher:
        publisher.resume(stream(model(4)), dtype="bfloat16")
        check(local, publisher.publish(waiting_for_a_piece(5, 7), **options), model(5))


def test_a_faulty_stream_publishes_nothing_and_says_why(launch: Launch) -> None:
    local, pairs = launch(settings=QUICK), list(model(1).items())

    def stopping() -> Iterator[Any]:
        yield from pairs[:3]
        raise MemoryError("on the device")

    def calling() -> Iterator[Any]:
        yield from pairs
        publisher.keep(1)

    def closing() -> Iterator[Any]:
        yield pairs[0]
        publisher.close()  # as a signal's handler may
        yield from pairs[1:]

    with Publisher(local.config_path) as publisher:
        with pytest.raises(BadWeights, match="'big' twice"):
            publisher.publish([*pairs, pairs[0]])
        publisher.publish(iter(model(0).items()))
        faults: dict[str, Any] = {
            f"stopped after '{pairs[2][0]}', with MemoryError": stopping(),
            "'big' twice": (repeating := iter([pairs[0], *pairs])),
            "drops big": pairs[1:],
            "reshapes big": [("big", np.ones(3, ml_dtypes.bfloat16)), *pairs[1:]],
            "at least one tensor": iter([]),
            "must yield": [*pairs, 5],
            "'a' is a int": [("a", 5)],
            "is reading a stream": calling(),
        }
        for reason, faulty in faults.items():
            with pytest.raises(BadWeights, match=reason):
                publisher.publish(faulty)
        assert next(repeating, None) is None  # Other ranks might have waited in its collectives.
        version = publisher.publish(pairs)
        assert version.number == 2
        check(local, version, model(1))
        grown = model(2) | {"more": np.ones(5, ml_dtypes.bfloat16)}
        check(local, publisher.submit(iter(grown.items())).result(), grown)
        with pytest.raises(BadConfig, match="closed"):
            publisher.publish(closing())


def test_ranks_that_wait_for_each_other_between_tensors_share_a_stream(launch: Launch) -> None:
    local, collective = launch(settings=QUICK), threading.Barrier(3, timeout=120)

    def gathered(step: int, gets: Callable[[int], bool] = lambda _: True) -> Iterator[Any]:
        numbers = {name: number for number, name in enumerate(model(step))}
        for name, tensor in model(step).items() if step % 2 else reversed(model(step).items()):
            collective.wait()
            if gets(numbers[name]):
                yield name, tensor

    def train(publisher: Publisher, rank: int) -> None:
        def publish(weights: Any, step: int) -> None:
            version = publisher.submit(weights, step=step, begins_run=False).result()
            assert version.number == step
            if not rank:
                check(local, version, model(step), is_small=step > 1)
            collective.wait()

        def refuse(weights: Any, reason: str) -> None:
            with pytest.raises(BadWeights, match=reason):
                publisher.publish(weights, step=9)

        publish(Replicated(gathered(1)), 1)
        publish(Replicated(gathered(2)), 2)
        assert 0 < publisher._role.share._base.extents.size_bytes < 0.7 * len(flatten(model(2)))
        refuse(Replicated(gathered(3, lambda it: rank != 1 or it != 2)), "rank 1 has 15 tensors")
        refuse(Replicated(iter(model(3 + rank).items())), "other names, shapes or values")
        # Each tensor now comes to one rank, and none to rank 0. Then they move to other ranks.
        publish(gathered(3, lambda it: 1 + it % 2 == rank), 3)
        publish(gathered(4, lambda it: 1 + it % 2 == rank), 4)
        refuse(gathered(5, lambda it: 1 + it % 2 == rank and it != 0), "drops big")
        publish(gathered(5, lambda it: it % 3 == rank), 5)
        publish(iter(model(6).items()) if rank else model(6), 6)  # These are replicas.
        fp8: Any = {"step": 7, "quantize": "fp8_block", "new_layout": True}
        layer = {"model.layers.0.mlp.down_proj.weight": model(7)["big"], "norm": np.ones(3)}
        hashes = {publisher.publish(it, **fp8).hash for it in (Replicated([layer]), layer)}
        hashes.add(publisher.submit(layer, **fp8).result().hash)
        assert len(hashes) == 1

    on_ranks(local, 3, train)


def test_replicas_that_differ_in_one_bit_publish_nothing(launch: Launch) -> None:
    local, wide = launch(settings=QUICK), np.zeros((6144, 2048), np.uint8)  # three shares

    def train(publisher: Publisher, rank: int) -> None:
        def publish(step: int, odd_rank: int | None = None, **how: bool) -> Version:
            weights = {"wide": wide + step}
            if rank == odd_rank:  # It differs in the middle of each rank's share.
                weights["wide"][1000::2000, 7] ^= 1
            stream = Replicated(iter(weights.items()), **how)
            return publisher.publish(stream, step=step, begins_run=False)

        for step in 1, 2:  # The first stream is kept whole, and the second is expected.
            for odd_rank in range(3):
                with pytest.raises(BadWeights, match=r"other bits than rank 0's in wide"):
                    publish(step, odd_rank)
            assert publish(step).number == step
        with pytest.raises(BadWeights, match="differ in Replicated"):
            publish(3, compare=rank > 0)
        assert publish(3, compare=False).number == 3

    on_ranks(local, 3, train)


def test_a_scale_keeps_its_dtype_on_a_rank_that_has_no_quantised_tensor(launch: Launch) -> None:
    local = launch(settings=QUICK)
    weights: Arrays = {"q.weight": np.ones((4, 4), np.int8)}
    weights |= {f"q.scales{n}": np.full(4, 1.001, np.float32) for n in range(8)}

    def train(publisher: Publisher, rank: int) -> None:
        for step in 1, 2:
            stream = Replicated(iter(weights.items()))
            version = publisher.publish(stream, step=step, dtype="bfloat16", begins_run=False)
            if not rank:
                check(local, version, weights, is_small=False)

        def publish(step: int, dtype: type) -> None:
            """Rank 0 has a scale, and rank 1 the weight."""
            pair: Any = [("p.scales", weights["q.scales0"]), ("p.weight", np.ones((4, 4), dtype))][
                rank
            ]
            publisher.publish(
                [pair], step=step, dtype="bfloat16", new_layout=True, begins_run=False
            )

        publish(3, np.float32)
        with pytest.raises(BadWeights, match=r"would round 'p\.scales'"):
            publish(4, np.int8)

    on_ranks(local, 2, train)


def test_a_tensor_that_is_coded_where_it_lies_may_be_overwritten_at_once(launch: Launch) -> None:
    local, buffer = launch(settings=QUICK), np.empty(model(0)["big"].size, ml_dtypes.bfloat16)

    def through_one_buffer(step: int) -> Iterator[Any]:
        for name, tensor in model(step).items():
            (lent := buffer[: tensor.size].reshape(tensor.shape))[...] = tensor
            yield name, lent
            buffer[:] = 0

    with Publisher(local.config_path, threads=2) as publisher:
        for step in range(3):
            version = publisher.publish(through_one_buffer(step), begins_run=False)
            check(local, version, model(step), is_small=step > 0)
