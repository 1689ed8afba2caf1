"""What a delta costs each rank of a trainer, with Llama 70B's layers cut as FSDP2 cuts them.

    python -m benchmarks.ranks --layers 16 --ranks 16     # beside --layers 1: does it scale?
    python -m benchmarks.ranks --layers 7 --threads 8 --kernel --resume

Each rank is a process on `--threads` cores of its own, and the stores have the cores that are left.
It needs twice the model's size in memory, at 1.7 GB for each layer, or three times with `--kernel`,
and twice its size on disk. With TMPDIR=/dev/shm, the stores' one disk is left out of the figures.
"""

import argparse
import multiprocessing
import os
import secrets
import socket
import statistics
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import numpy.typing as npt

import weightrelay
from weightrelay.codec.tables import Places, capture_rows
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.publisher.ranks.group import Group
from weightrelay.runtime.writing import write_file
from weightrelay.weights.dtypes import DTYPES

_LEASE_S = 1.5
_CHANGED = 0.03
_SPAN_WORDS = 8 << 20
_PIECE_BYTES = 2 << 20

Words = npt.NDArray[np.uint16]


def layer_shapes(hidden: int = 8192) -> dict[str, tuple[int, ...]]:
    mlp, kv = hidden * 7 // 2, hidden // 8
    return {
        "input_layernorm": (hidden,),
        "mlp.down_proj": (hidden, mlp),
        "mlp.gate_proj": (mlp, hidden),
        "mlp.up_proj": (mlp, hidden),
        "post_attention_layernorm": (hidden,),
        "self_attn.k_proj": (kv, hidden),
        "self_attn.o_proj": (hidden, hidden),
        "self_attn.q_proj": (hidden, hidden),
        "self_attn.v_proj": (kv, hidden),
    }


class Shard:
    """One rank's rows. A step repeats one span's changes throughout, and can be made again."""

    def __init__(self, place: weightrelay.Ranks, layers: int, hidden: int) -> None:
        cuts = {}
        for name, (total, *rest) in layer_shapes(hidden).items():
            each = -(-total // place.count)
            for layer in range(layers):
                rows = range(total)[each * place.rank :][:each]
                cuts[f"model.layers.{layer}.{name}.weight"] = rows, total, (len(rows), *rest)
        sizes = [int(np.prod(shape)) for *_, shape in cuts.values()]
        self.words, self._seed = np.empty(sum(sizes), np.uint16), place.rank
        runs = np.split(self.words.view(ml_dtypes.bfloat16), np.cumsum(sizes[:-1]))
        self.tensors = {
            name: weightrelay.Rows(run.reshape(shape), start=rows.start, total=total)
            for run, (name, (rows, total, shape)) in zip(runs, cuts.items(), strict=True)
        }

    def go_to(self, step: int) -> None:
        rng = np.random.default_rng(self._seed)
        floats = (rng.standard_normal(_SPAN_WORDS, np.float32) / 50).astype(ml_dtypes.bfloat16)
        words = floats.view(np.uint16)
        for _ in range(step):
            words[rng.integers(len(words), size=int(_CHANGED * len(words)))] ^= 1
        for span in _spans_of(self.words):
            span[:] = words[: len(span)]


class BareKernel:
    """The publisher's pass over the same bytes, with nothing round it."""

    def __init__(self, words: Words, threads: int) -> None:
        self._new, self._kept = (
            [Places.whole(_spans_of(span, 1 << 19)) for span in _spans_of(it)]
            for it in (words, np.zeros_like(words))
        )
        self._checks: list[Any] = [None] * len(self._new)
        self._pool = ThreadPoolExecutor(threads)

    def run(self) -> None:
        self._checks = list(self._pool.map(self._capture, self._new, self._kept, self._checks))

    def _capture(self, new: Places, kept: Places, checks: Any) -> Any:
        return capture_rows(new, kept, [list(DTYPES).index("BF16")] * len(new.sizes), checks).checks


def _write_bare(folder: Path, size_bytes: int) -> float:
    """The stores share this disk, as real ones don't."""
    data = os.urandom(_PIECE_BYTES)
    paths = [folder / secrets.token_hex(8) for _ in range(0, size_bytes, _PIECE_BYTES)]
    began_s = time.monotonic()
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda path: write_file(path, data, durable=True), paths))
    return time.monotonic() - began_s


def _spans_of(words: Words, size: int = _SPAN_WORDS) -> list[Words]:
    return [words[start : start + size] for start in range(0, len(words), size)]


def _train(
    config: Path, place: weightrelay.Ranks, options: argparse.Namespace, meet: Any, pipe: Connection
) -> None:
    shard, counts = Shard(place, options.layers, options.hidden), _count_messages()
    kernel = BareKernel(shard.words, options.threads) if options.kernel else None
    opened = partial(
        weightrelay.Publisher, config, ranks=place, threads=options.threads, snapshot=False
    )
    rows: list[dict[str, float]] = []

    def timed(name: str, work: Callable[[], object]) -> None:
        time.sleep(_LEASE_S / 2)  # so that no commit waits
        counts.clear()
        meet()
        began_s, began_cpu_s = time.monotonic(), time.process_time()
        work()
        taken_s, cpu_s = time.monotonic() - began_s, time.process_time() - began_cpu_s
        meet()
        figures = {"s": taken_s, "processor s": cpu_s, **counts}
        rows.append({f"{name}, {key}": figure for key, figure in figures.items()})

    def publish(name: str, publisher: weightrelay.Publisher, step: int) -> None:
        def work() -> None:
            began_s = time.monotonic()
            outcome = publisher.submit(shard.tensors, step=step)
            coded_s = time.monotonic() - began_s
            rows.append(
                {f"{name}, s until coded": coded_s, f"{name}, bytes": outcome.result().size_bytes}
            )

        shard.go_to(step)
        timed(name, work)

    with opened() as publisher:
        for step in range(last := options.versions + 2):
            publish({0: "keyframe", 1: "first delta"}.get(step, "delta"), publisher, step)
            if kernel:
                timed("bare kernel", kernel.run) if step else kernel.run()
    if options.resume:
        shard.go_to(last - 3)
        with opened() as publisher:
            timed("resume, 2 versions back", partial(publisher.resume, shard.tensors))
            publish("delta after a resume", publisher, last)
    if options.restart:
        with opened() as publisher:
            publish("delta after a restart", publisher, last + 1)
    pipe.send(rows)


def _count_messages() -> Counter[str]:
    counts, send = Counter[str](), Group.send

    async def counted(group: Group, rank: int, message: bytes, topic: str | None = None) -> None:
        kind = {"edges": "edges", "piece": "codings"}.get((topic or "")[:5], "orders")
        counts.update({f"{kind}: messages": 1, f"{kind}: bytes": len(message)})
        await send(group, rank, message, topic)

    Group.send = counted  # type: ignore[method-assign, assignment]
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layers", type=int, default=1)
    parser.add_argument("--hidden", type=int, default=8192)
    parser.add_argument("--ranks", type=int, default=1)
    parser.add_argument("--threads", type=int, default=1, help="for each rank")
    parser.add_argument("--versions", type=int, default=5)
    parser.add_argument("--kernel", action="store_true", help="time the bare kernel after each")
    parser.add_argument("--resume", action="store_true", help="then restart, with a checkpoint")
    parser.add_argument("--restart", action="store_true", help="then restart, without one")
    options = parser.parse_args()
    cores, taken = sorted(os.sched_getaffinity(0)), options.ranks * options.threads
    if taken >= len(cores):
        parser.error(f"the ranks and the stores need over {taken} cores")
    os.sched_setaffinity(0, cores[taken:])
    context, pipes = multiprocessing.get_context("fork"), []
    meet = context.Barrier(options.ranks, timeout=600).wait
    with (
        socket.socket() as holder,
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, 0, 0, Settings(cutoff_s=_LEASE_S)) as local,
    ):
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        holder.bind(("127.0.0.1", 0))
        for rank in range(options.ranks):
            place = weightrelay.Ranks(rank, options.ranks, f"127.0.0.1:{holder.getsockname()[1]}")
            ours, theirs = context.Pipe()
            os.sched_setaffinity(0, cores[rank * options.threads :][: options.threads])
            arguments = local.config_path, place, options, meet, theirs
            context.Process(target=_train, args=arguments, daemon=True).start()
            theirs.close()
            pipes.append(ours)
        calls = list(zip(*(pipe.recv() for pipe in pipes), strict=True))
        size_bytes = max(row.get("delta, bytes", 0) for row, *_ in calls)
        for _ in range(options.versions):
            bare_s = _write_bare(Path(folder), len(local.cluster.stores) * size_bytes)
            calls.append(({"bare writes of a delta's copies, s": bare_s},))
    print(f"{'the most of any rank':48}{'median':>12}{'least':>12}{'most':>12}")
    for key in dict.fromkeys(key for call in calls for row in call for key in row):
        each = [most for call in calls if (most := max(row.get(key, 0) for row in call))]
        print(f"{key:48}{statistics.median(each):12.4g}{min(each):12.4g}{max(each):12.4g}")


if __name__ == "__main__":
    main()
