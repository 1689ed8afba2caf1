"""Each way in which a worker can start, from the start of its process until it serves.

That is with nothing, from its relays or from peers; on its old buffers; and with `--from` the
first version, ten versions later. The checkpoint is in the page cache. The model and the checks of
every byte are those of `benchmarks.worker`. Run it at two sizes to tell the fixed part of a time
from the part that grows. The goals are multiples of the times that it prints first.
"""

import os
import re
import tempfile
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

import weightrelay
from benchmarks.command import run
from benchmarks.worker import (
    NEWCOMER,
    WORKER,
    BareKernel,
    Model,
    has_all_pages,
    publish,
    until_served,
    wait,
)
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.header import encode_header
from weightrelay.weights.layout import Layout, Tensor

_SECOND_PEER = "us-worker-3"
_READ_BYTES = 16 << 20


def _save(model: Model, path: Path) -> None:
    layout = Layout(Tensor(name, DTYPES["BF16"], it.shape) for name, it in model.tensors.items())
    with path.open("wb") as file:
        file.write(encode_header(layout))
        file.writelines(model.tensors[tensor.name].view("u1").data for tensor in layout.tensors)


def _read_s(path: Path, cores: list[int]) -> float:
    starts = range(0, path.stat().st_size, _READ_BYTES)

    def read(first: int) -> None:
        block = bytearray(_READ_BYTES)
        for start in starts[first :: len(cores)]:
            os.preadv(file.fileno(), [block], start)

    with (
        path.open("rb") as file,
        ThreadPoolExecutor(len(cores), "read", os.sched_setaffinity, (0, cores)) as pool,
    ):
        began_s = time.monotonic()
        list(pool.map(read, range(len(cores))))
        return time.monotonic() - began_s


def _print_alone(what: str, times_s: Iterable[float]) -> None:
    print(f"{what} alone: {', '.join(f'{it:.2f}' for it in times_s)} s", flush=True)


def _stages(log: Path, began_s: float) -> str:
    """When each ended, by the worker's own log."""
    lines = re.findall(r'time=(\S+) .* msg="(listening|hashed|read|serving) ', log.read_text())
    ends_s = ((word, datetime.fromisoformat(at).timestamp() - began_s) for at, word in lines)
    return ", ".join(f"{word} {end_s:.2f}" for word, end_s in ends_s if end_s > 0)


def main(
    size_gb: float = 2.0,
    tensors: int = 100,
    threads: int = 4,
    repeats: int = 3,
    deltas: int = 10,
    folder: Path = Path("/var/tmp"),
) -> None:
    """It needs six times the size in memory, and five times on disk."""
    model, every_core = Model(int(size_gb * 1e9), tensors), sorted(os.sched_getaffinity(0))
    cores, others = every_core[:threads], every_core[threads:] or every_core
    os.sched_setaffinity(0, others)
    settings = Settings(keyframe_every=100, cutoff_s=6)
    cpus = {WORKER: cores, NEWCOMER: list(cores), _SECOND_PEER: others}

    def report(what: str, name: str = WORKER, *options: str) -> None:
        began_s, took = time.time(), until_served(local, model, version, name, options)
        print(f"{what}: {took} {_stages(local.log_path(name), began_s)}", flush=True)

    print(f"{model.size_bytes / 1e9:.1f} GB, {threads} threads")
    bare = BareKernel(model, tiles=1 + threads // 2)
    _print_alone("applying a delta", (bare.apply_s(cores) for _ in range(repeats)))
    _print_alone("hashing", (bare.hash_s(cores) for _ in range(repeats)))
    del bare
    with (
        tempfile.TemporaryDirectory(dir=folder) as root,
        LocalCluster(Path(root, "cluster"), 1, 3, settings, cpus=cpus) as local,
    ):
        for name in cpus:
            local.stop(name)
        with weightrelay.Publisher(local.config_path) as publisher:
            version = publish(local, publisher, model)
            _save(model, checkpoint := Path(root, "first.safetensors"))
            _print_alone("reading the file", (_read_s(checkpoint, cores) for _ in range(repeats)))
            for _ in range(repeats):
                report("from relays")
                local.stop(WORKER)
            for _ in range(deltas):
                version = publish(local, publisher, model)
        for _ in range(repeats):
            local.stop(WORKER)
            report(f"--from, {deltas} behind", WORKER, "--from", str(checkpoint))
        wait(lambda: has_all_pages(local))
        for _ in range(repeats):
            local.kill(WORKER)
            report("a restart")
        checkpoint.unlink()  # `folder` may be in memory, which three workers now need.
        for name in ("store-3", "us-relay-2"):
            local.wipe(name)
        cores[:] = others
        local.kill(WORKER)
        for peer, what in ((WORKER, "from a peer"), (_SECOND_PEER, "from two")):
            until_served(local, model, version, peer)
            for _ in range(repeats):
                report(what, NEWCOMER)
                local.stop(NEWCOMER)


if __name__ == "__main__":
    run(main)
