"""Shards the recording trainer. It stays rank 0, and hands each other rank its rows by a pipe."""

import contextlib
import itertools
import multiprocessing
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import weightrelay
from tests.faults import holds
from tests.faults.calls import Alternating
from tests.ports import reserved_port

STARTED = "started a rank as process"


class Sharded:
    def __init__(self, publisher: weightrelay.Publisher, pipes: list[Connection]) -> None:
        self._publisher = Alternating(publisher)
        self._pipes, self._updates = pipes, itertools.count()

    def publish(self, arrays: dict[str, Any]) -> weightrelay.Version:
        update = next(self._updates)
        return self._publisher.publish(self._deal(arrays, update), update)

    def resume(self, arrays: dict[str, Any]) -> None:
        self._publisher.resume(self._deal(arrays, None))

    def _deal(self, arrays: dict[str, Any], update: int | None) -> dict[str, Any]:
        count = 1 + len(self._pipes)
        for rank, pipe in enumerate(self._pipes, 1):
            with contextlib.suppress(OSError):  # That a rank is dead is for the publisher to find.
                pipe.send((_shard(arrays, rank, count), update))
        return _shard(arrays, 0, count)


@contextlib.contextmanager
def sharded(config: Path, count: int) -> Iterator[Sharded]:
    leader = f"127.0.0.1:{reserved_port()}"
    context, pipes = multiprocessing.get_context("spawn"), []
    for rank in range(1, count):
        ours, theirs = context.Pipe()
        ranks = weightrelay.Ranks(rank, count, leader)
        process = context.Process(target=_follow, args=(config, ranks, theirs), daemon=True)
        process.start()
        theirs.close()
        pipes.append(ours)
        print(STARTED, process.pid, flush=True)
    with weightrelay.Publisher(config, ranks=weightrelay.Ranks(0, count, leader)) as publisher:
        yield Sharded(publisher, pipes)


def _shard(arrays: dict[str, Any], rank: int, count: int) -> dict[str, Any]:
    """The first third is cut by rows. The rest is dealt out whole, so every rank codes some."""

    def rows(array: Any) -> weightrelay.Rows:
        each = -(-len(array) // count)
        start = min(rank * each, len(array))  # A router may have fewer rows than there are ranks.
        return weightrelay.Rows(array[start:][:each], start=start, total=len(array))

    names = sorted(arrays)
    cut, dealt = names[: len(names) // 3], names[len(names) // 3 :]
    whole = {name: arrays[name] for name in dealt[rank::count]}
    return whole | {name: rows(arrays[name]) for name in cut}


def _follow(config: Path, ranks: weightrelay.Ranks, pipe: Connection) -> None:
    holds.install()
    with (
        contextlib.suppress(EOFError, OSError, weightrelay.WeightRelayError),
        weightrelay.Publisher(config, ranks=ranks, threads=2) as publisher,
    ):
        alternating = Alternating(publisher)
        while True:
            shard, update = pipe.recv()
            with contextlib.suppress(weightrelay.WeightRelayError):
                if update is None:
                    alternating.resume(shard)
                else:
                    alternating.publish(shard, update)
