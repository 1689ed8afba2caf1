"""Each way in which a worker can start, from the start of its process until it serves.

That is with nothing, from its relays or from peers; on its old buffers; and with `--from` the
first version, ten versions later. The checkpoint is in the page cache. The model and the checks of
every byte are those of `benchmarks.worker`. Run it at two sizes to tell the fixed part of a time
from the part that grows.
"""

import os
import re
import tempfile
import time
from datetime import datetime
from pathlib import Path

import weightrelay
from benchmarks.command import run
from benchmarks.worker import NEWCOMER, WORKER, Model, has_all_pages, publish, until_served, wait
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.header import encode_header
from weightrelay.weights.layout import Layout, Tensor

_SECOND_PEER = "us-worker-3"


def _save(model: Model, path: Path) -> None:
    layout = Layout(Tensor(name, DTYPES["BF16"], it.shape) for name, it in model.tensors.items())
    with path.open("wb") as file:
        file.write(encode_header(layout))
        file.writelines(model.tensors[tensor.name].view("u1").data for tensor in layout.tensors)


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
    """It needs three times the size in memory, and five times on disk."""
    model, every_core = Model(int(size_gb * 1e9), tensors), sorted(os.sched_getaffinity(0))
    cores, others = every_core[:threads], every_core[threads:] or every_core
    os.sched_setaffinity(0, others)
    settings = Settings(keyframe_every=100, cutoff_s=6)
    cpus = {WORKER: cores, NEWCOMER: list(cores), _SECOND_PEER: others}

    def report(what: str, name: str = WORKER, *options: str) -> None:
        began_s, took = time.time(), until_served(local, model, version, name, options)
        print(f"{what}: {took} {_stages(local.log_path(name), began_s)}", flush=True)

    print(f"{model.size_bytes / 1e9:.1f} GB, {threads} threads")
    with (
        tempfile.TemporaryDirectory(dir=folder) as root,
        LocalCluster(Path(root, "cluster"), 1, 3, settings, cpus=cpus) as local,
    ):
        for name in cpus:
            local.stop(name)
        with weightrelay.Publisher(local.config_path) as publisher:
            version = publish(local, publisher, model)
            _save(model, checkpoint := Path(root, "first.safetensors"))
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
        cores[:] = others
        local.kill(WORKER)
        for peer, what in ((WORKER, "from a peer"), (_SECOND_PEER, "from two")):
            until_served(local, model, version, peer)
            for _ in range(repeats):
                report(what, NEWCOMER)
                local.stop(NEWCOMER)


if __name__ == "__main__":
    run(main)
