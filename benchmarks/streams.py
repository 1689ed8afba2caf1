"""How long each way to publish holds a trainer up, and how much memory it takes.

    python -m benchmarks.streams --layers 7 --ranks 8 --threads 3    # 12 GB

The ranks share one copy of Llama 70B's layers. Each is a process on `--threads` cores of its own,
and the stores have the cores that are left. Every way publishes the same steps, and must get the
same hashes. It needs three times the model's size in memory, or five times with `--fleet`, and
twice its size on disk.
"""

import argparse
import math
import mmap
import multiprocessing
import os
import re
import socket
import statistics
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple

import ml_dtypes
import numpy as np

import weightrelay
from benchmarks.ranks import Words, layer_shapes
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.publisher.stream.pairs import Pairs

_LEASE_S = 1.5
_SPAN_WORDS = 8 << 20
_CHANGED = (0.01, 0.02, 0.01, 0.08)  # Tensors take turns at these shares.
_WORKER = "us-worker-1"
_BARE = "a bare copy"


class Way(NamedTuple):
    form: str  # "dict", "replicated", "trusted" or "own"
    snapshot: bool


WAYS = {
    "dict": Way("dict", False),
    "dict, snapshot": Way("dict", True),
    "stream to all ranks": Way("replicated", False),
    "stream to all ranks, snapshot": Way("replicated", True),
    "the same, not compared": Way("trusted", True),
    "not compared, no snapshot": Way("trusted", False),
    "stream to each rank": Way("own", False),
}


@cache
def _span_at(step: int, changed: float) -> Words:
    rng = np.random.default_rng([step, int(1000 * changed)])
    if not step:
        return (rng.standard_normal(_SPAN_WORDS) / 50).astype(ml_dtypes.bfloat16).view(np.uint16)
    words = _span_at(step - 1, changed).copy()
    words[rng.integers(len(words), size=int(changed * len(words)))] ^= 1
    return words


def _shared_model(layers: int, hidden: int) -> dict[str, Any]:
    return {
        f"model.layers.{layer}.{name}.weight": np.frombuffer(
            mmap.mmap(-1, 2 * math.prod(shape)), ml_dtypes.bfloat16
        ).reshape(shape)
        for layer in range(layers)
        for name, shape in layer_shapes(hidden).items()
    }


class Rank:
    """It has the same rows in every way, so that none has to fetch a base."""

    def __init__(self, model: dict[str, Any], place: weightrelay.Ranks, threads: int) -> None:
        self._model, self._pool = model, ThreadPoolExecutor(threads)
        self.shard: dict[str, Any] = {}
        self._spans: list[tuple[Words, float]] = []
        for number, part in enumerate(Pairs(place, is_replicated=True).parts_of(model)[0]):
            own = model[part.name].reshape(-1)[part.first :][: part.size].reshape(part.kind[1])
            start, total = part.kind[2] or (0, len(own))
            self.shard[part.name] = weightrelay.Rows(own, start=start, total=total)
            words, changed = own.reshape(-1).view(np.uint16), _CHANGED[number % len(_CHANGED)]
            starts = range(0, len(words), _SPAN_WORDS)
            self._spans += [(words[it : it + _SPAN_WORDS], changed) for it in starts]

    def go_to(self, step: int) -> None:
        for span, changed in self._spans:
            span[:] = _span_at(step, changed)[: len(span)]

    def weights(self, form: str, meet: Callable[[], object]) -> Any:
        def gathered() -> Iterator[Any]:
            for pair in self._model.items():
                meet()  # as a collective would
                yield pair

        if form in ("replicated", "trusted"):
            return weightrelay.Replicated(gathered(), compare=form == "replicated")
        return self.shard if form == "dict" else iter(self.shard.items())

    def bare_copier(self) -> Callable[[], object]:
        """It copies on the publisher's number of threads, into memory that has been touched."""
        sources = [span for span, _ in self._spans]
        copies = [it.copy() for it in sources]
        return lambda: list(self._pool.map(np.copyto, copies, sources))


class Peak:
    """Samples this process's private memory."""

    def __init__(self) -> None:
        self.bytes = 0
        threading.Thread(target=self._watch, daemon=True).start()

    @staticmethod
    def now_bytes() -> int:
        return int(re.findall(r"RssAnon:\s+(\d+)", Path("/proc/self/status").read_text())[0]) << 10

    def _watch(self) -> None:
        while True:
            self.bytes = max(self.bytes, self.now_bytes())
            time.sleep(0.02)


def _train(
    local: LocalCluster,
    model: dict[str, Any],
    place: weightrelay.Ranks,
    options: argparse.Namespace,
    meet: Callable[[], object],
    pipe: Connection,
) -> None:
    rank, peak, count = Rank(model, place, options.threads), Peak(), 0
    figures, hashes = defaultdict[tuple[str, str], list[float]](list), dict[int, str]()
    for step in reversed(range(options.versions + 1)):
        rank.go_to(step)
    share_bytes, idle_bytes = sum(it.array.nbytes for it in rank.shard.values()), Peak.now_bytes()
    for name, way in [("keyframe", WAYS["dict"]), *list(WAYS.items()) * options.rounds]:
        given: dict[str, Any] = {"threads": options.threads, "snapshot": way.snapshot}
        with weightrelay.Publisher(local.config_path, ranks=place, **given) as publisher:
            publisher.resume(rank.shard)
            for step in range(options.versions + 1 if name in WAYS else 1):
                rank.go_to(step)
                time.sleep(_LEASE_S / 2)  # so that no commit waits
                meet()
                peak.bytes, began_s, began_cpu_s = 0, time.monotonic(), time.process_time()
                weights, count = rank.weights(way.form, meet), count + 1
                outcome = publisher.submit(weights, step=count, begins_run=False)
                row = {"blocked s": time.monotonic() - began_s}
                version = outcome.result()
                row["commit s"] = time.monotonic() - began_s
                row["core s"] = time.process_time() - began_cpu_s
                if options.fleet and not place.rank:
                    # `wait_for_version` works only in the process that started the worker.
                    while (local.status(_WORKER).get("version") or 0) < version.number:
                        time.sleep(0.01)
                    row["fleet s"] = time.monotonic() - began_s
                meet()
                assert hashes.setdefault(step, version.hash) == version.hash, name
                shares = (max(peak.bytes, Peak.now_bytes()) - idle_bytes) / share_bytes
                for key, figure in (
                    row | {"shares": shares} if step else {"first": shares}
                ).items():
                    figures[name, key].append(figure)
    copy = rank.bare_copier()
    for _ in range(options.versions * options.rounds):
        meet()
        began_s = time.monotonic()
        copy()
        figures[_BARE, "blocked s"].append(time.monotonic() - began_s)
    pipe.send(dict(figures))


def _report(by_rank: list[dict[tuple[str, str], list[float]]]) -> None:
    """Each call counts as its slowest rank."""
    calls = {
        key: list(map(max, zip(*(it[key] for it in by_rank if key in it), strict=True)))
        for key in by_rank[0]
    }
    columns = "blocked s", "commit s", "fleet s", "core s", "shares", "first"
    print("median (worst). Memory is in shares of a rank, and `first` is that of a first call.")
    print(f"{'':30}" + "".join(f"{it:>15}" for it in columns))
    for name in *WAYS, _BARE:
        cells = (calls.get((name, column)) for column in columns)
        texts = (f"{statistics.median(it):.3f} ({max(it):.2f})" if it else "" for it in cells)
        print(f"{name:30}" + "".join(f"{it:>15}" for it in texts))

    def ratio(name: str, other: str, column: str) -> str:
        one, two = (statistics.median(calls[it, column]) for it in (name, other))
        return f"{name} / {other}, {column}: {one / two:.2f}"

    print(ratio("stream to all ranks", "dict", "commit s"))
    print(ratio("not compared, no snapshot", "dict", "commit s"))
    print(ratio("stream to each rank", "dict", "commit s"))
    print(ratio("dict, snapshot", _BARE, "blocked s"))
    print(ratio("stream to all ranks, snapshot", _BARE, "blocked s"))
    print(ratio("the same, not compared", _BARE, "blocked s"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layers", type=int, default=1)
    parser.add_argument("--hidden", type=int, default=8192)
    parser.add_argument("--ranks", type=int, default=1)
    parser.add_argument("--threads", type=int, default=1, help="for each rank")
    parser.add_argument("--versions", type=int, default=3, help="that are timed in each round")
    parser.add_argument("--rounds", type=int, default=1, help="through all the ways")
    parser.add_argument("--fleet", action="store_true", help="also wait for a worker")
    options = parser.parse_args()
    cores, taken = sorted(os.sched_getaffinity(0)), options.ranks * options.threads
    if taken >= len(cores):
        parser.error(f"the ranks and the stores need over {taken} cores")
    os.sched_setaffinity(0, cores[taken:])
    context, pipes = multiprocessing.get_context("fork"), []
    meet = context.Barrier(options.ranks, timeout=600).wait
    model, fleet = _shared_model(options.layers, options.hidden), int(options.fleet)
    with (
        socket.socket() as holder,
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, fleet, fleet, Settings(cutoff_s=_LEASE_S)) as local,
    ):
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        holder.bind(("127.0.0.1", 0))
        for rank in range(options.ranks):
            place = weightrelay.Ranks(rank, options.ranks, f"127.0.0.1:{holder.getsockname()[1]}")
            ours, theirs = context.Pipe()
            os.sched_setaffinity(0, cores[rank * options.threads :][: options.threads])
            arguments = local, model, place, options, meet, theirs
            context.Process(target=_train, args=arguments, daemon=True).start()
            theirs.close()
            pipes.append(ours)
        _report([pipe.recv() for pipe in pipes])


if __name__ == "__main__":
    main()
