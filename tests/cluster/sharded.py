"""A sharded trainer whose ranks are threads of the test's process, so that it can watch them."""

import contextlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any, TypeVar

import weightrelay
from tests.cluster.kit import flatten, served_by
from tests.cluster.rank import model, shard_of
from tests.ports import reserved_port
from weightrelay.local.launcher import LocalCluster

T = TypeVar("T")


class Sharded:
    def __init__(self, local: LocalCluster, pool: ThreadPoolExecutor, count: int) -> None:
        leader = f"127.0.0.1:{reserved_port()}"

        def open_one(rank: int) -> weightrelay.Publisher:
            ranks = weightrelay.Ranks(rank, count, leader)
            return weightrelay.Publisher(local.config_path, ranks=ranks, threads=2)

        self._local, self._pool = local, pool
        self.publishers = list(pool.map(open_one, range(count)))

    def on_each(
        self, step: int, call: Callable[[weightrelay.Publisher, dict[str, Any]], T]
    ) -> list[T]:
        """Gives each rank its shard of that step's weights."""
        shards = [
            shard_of(step, rank, len(self.publishers)) for rank in range(len(self.publishers))
        ]
        calls = [self._pool.submit(call, *it) for it in zip(self.publishers, shards, strict=True)]
        wait(calls)
        return [it.result() for it in calls]

    def publish(self, step: int) -> weightrelay.Version:
        """Checks that the worker then serves the very bits."""
        [version] = set(self.on_each(step, lambda it, shard: it.publish(shard, step=step)))
        number = version.number
        assert served_by(self._local, "us-worker-1", number) == (number, flatten(model(step)))
        return version


@contextlib.contextmanager
def sharded(local: LocalCluster, count: int) -> Iterator[Sharded]:
    with ThreadPoolExecutor(count) as pool:
        trainer = Sharded(local, pool, count)
        try:
            yield trainer
        finally:
            list(pool.map(weightrelay.Publisher.close, trainer.publishers))
