"""Times each way in which a worker can start, from the start of its process until it serves.

That is with nothing, from its relays or from peers; on its old buffers; and with `--from` the
first version, ten versions later. The checkpoint is in the page cache. The model and the checks of
every byte are those of `benchmarks.worker`. Peers answer rollouts while they give their copies.
Run it at two sizes to tell the fixed part of a time from the part that grows.

It writes results/starts.json. There `join_gb_per_s` is the model's size over the median time of a
join from two peers. `join_once_listening_gb_per_s` leaves out the start of the process, which is
the same at any size. `used_memory_gb_per_s` is of joins into memory that has just been used (see
`memory.py`), and `half_the_threads_gb_per_s` is of those too.
"""

import json
import os
import re
import statistics
import tempfile
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from typing import Any

import weightrelay
from benchmarks.command import run
from benchmarks.process import process_cpu_s
from benchmarks.starts import timeline
from benchmarks.starts.memory import used_memory_for
from benchmarks.starts.rollouts import Rollouts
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
from weightrelay.local.namespaces import Namespaces
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.header import encode_header
from weightrelay.weights.layout import Layout, Tensor

_SECOND_PEER = "us-worker-3"
_READ_BYTES = 16 << 20
_LINK_BITS_PER_S = 10e9
_QUIET_S = 1.0  # for which rollouts are timed with no join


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


class _Starts:
    def __init__(self, local: LocalCluster, model: Model, repeats: int) -> None:
        self._local, self._model, self._repeats = local, model, repeats
        self.version = 0
        self.runs: dict[str, list[dict[str, float]]] = {}
        self.rollouts = Rollouts()
        self.quiet: list[tuple[float, float]] = []
        self.joining: list[tuple[float, float]] = []

    def time(self, what: str, name: str = WORKER, *options: str) -> dict[str, float]:
        began_s = time.time()
        local, threads = self._local, list[str]()

        def look() -> None:
            threads.append(timeline.describe_threads(local.pid(name)))

        took = until_served(local, self._model, self.version, name, options, look)
        stages = timeline.stages(local.log_path(name), began_s)
        print(f"{what}: {took}", *(f"{it} {stages[it]:.2f}" for it in stages), flush=True)
        print(" ", *threads, end="; " if name == NEWCOMER else "\n")
        self.runs.setdefault(what, []).append(run := {**took._asdict(), **stages})
        return run

    def time_joins(self, what: str, peers: list[str], *, is_memory_used: bool = False) -> None:
        local, size_bytes = self._local, self._model.size_bytes
        memory = partial(used_memory_for, local.cluster.shm_dir(NEWCOMER), size_bytes)

        def peers_cpu_s() -> float:
            return sum(process_cpu_s(local.pid(name)) for name in peers)

        with self.rollouts.running(local, peers):
            for _ in range(self._repeats):
                time.sleep(_QUIET_S)
                self.quiet.append((time.monotonic() - _QUIET_S, time.monotonic()))
                with memory() if is_memory_used else nullcontext():
                    before_s, sent_bytes = peers_cpu_s(), _sent_bytes(local, peers)
                    began_s = time.monotonic()
                    run = self.time(what, NEWCOMER)
                self.joining.append((began_s + run["listening"], began_s + run["wall_s"]))
                run["peers_cpu_s"] = peers_cpu_s() - before_s
                run["sent_bytes"] = _sent_bytes(local, peers) - sent_bytes
                share = run["sent_bytes"] / size_bytes
                print(f"peers {run['peers_cpu_s']:.1f} s, sent {share:.2f} of the size")
                local.stop(NEWCOMER)

    def median_s(self, what: str, since: str = "") -> float:
        return statistics.median(it["wall_s"] - it.get(since, 0) for it in self.runs[what])


def _keyframe_bytes(local: LocalCluster) -> int:
    """Returns the size of the first version's pieces on a store, while that is the only one."""
    sizes = ((local.data_dir(it.name) / "attempts").glob("*/p*") for it in local.cluster.stores)
    return max(sum(path.stat().st_size for path in paths) for paths in sizes)


def _sent_bytes(local: LocalCluster, names: list[str]) -> float:
    metrics = "".join(local.probe(name).ask("/metrics").decode() for name in names)
    return sum(map(float, re.findall(r"^weightrelay_sent_bytes_total (\S+)", metrics, re.M)))


def main(
    size_gb: float = 2.0,
    tensors: int = 100,
    threads: int = 4,
    repeats: int = 3,
    deltas: int = 10,
    folder: Path = Path("/var/tmp"),
    only_joins: bool = False,
    nic_gbit: float = 0.0,
    output: Path = Path("results/starts.json"),
) -> None:
    """It needs six times the size in memory, and five times on disk.

    ONLY_JOINS leaves out every start but those from peers. NIC_GBIT shapes each worker's NIC, and
    needs root.
    """
    model, every_core = Model(int(size_gb * 1e9), tensors), sorted(os.sched_getaffinity(0))
    cores, others = every_core[:threads], every_core[threads:] or every_core
    os.sched_setaffinity(0, others)
    settings = Settings(keyframe_every=100, cutoff_s=6)
    cpus = {WORKER: cores, NEWCOMER: list(cores), _SECOND_PEER: others}
    two = [WORKER, _SECOND_PEER]
    network = Namespaces(_LINK_BITS_PER_S, [0.001], {"worker": nic_gbit * 1e9})

    print(f"{model.size_bytes / 1e9:.1f} GB, {threads} threads")
    if not only_joins:
        bare = BareKernel(model, tiles=1 + threads // 2)
        _print_alone("applying a delta", (bare.apply_s(cores) for _ in range(repeats)))
        _print_alone("hashing", (bare.hash_s(cores) for _ in range(repeats)))
        del bare
    with (
        tempfile.TemporaryDirectory(dir=folder) as root,
        LocalCluster(
            Path(root, "cluster"), 1, 3, settings, network if nic_gbit else None, cpus
        ) as local,
    ):
        starts = _Starts(local, model, repeats)
        for name in cpus:
            local.stop(name)
        with weightrelay.Publisher(local.config_path) as publisher:
            starts.version = publish(local, publisher, model)
            coded_bytes = _keyframe_bytes(local)
            if not only_joins:
                _save(model, checkpoint := Path(root, "first.safetensors"))
                reads_s = (_read_s(checkpoint, cores) for _ in range(repeats))
                _print_alone("reading the file", reads_s)
                for _ in range(repeats):
                    starts.time("from relays")
                    local.stop(WORKER)
                for _ in range(deltas):
                    starts.version = publish(local, publisher, model)
        if not only_joins:
            for _ in range(repeats):
                local.stop(WORKER)
                starts.time(f"--from, {deltas} behind", WORKER, "--from", str(checkpoint))
            wait(lambda: has_all_pages(local))
            for _ in range(repeats):
                local.kill(WORKER)
                starts.time("a restart")
            checkpoint.unlink()  # `folder` may be in memory, which three workers now need.
        for name in ("store-3", "us-relay-2"):
            local.wipe(name)
        cores[:] = others
        local.kill(WORKER)
        for peers, what in (([WORKER], "from a peer"), (two, "from two")):
            until_served(local, model, starts.version, peers[-1])
            wait(partial(has_all_pages, local, peers[-1]))
            starts.time_joins(what, peers)
        if not nic_gbit:
            starts.time_joins("used memory", two, is_memory_used=True)
            del cpus[NEWCOMER][max(1, threads // 2) :]
            starts.time_joins("half the threads", two, is_memory_used=True)

    size_gb, listening_s = model.size_bytes / 1e9, starts.median_s("from two", "listening")
    summary: dict[str, Any] = {
        "join_gb_per_s": round(size_gb / starts.median_s("from two"), 2),
        "join_once_listening_gb_per_s": round(size_gb / listening_s, 2),
        # A start whose bytes differ has ended the run already.
        "all_exact": starts.rollouts.do_agree,
        "rollouts_with_no_join": starts.rollouts.summary(starts.quiet),
        "rollouts_during_joins": starts.rollouts.summary(starts.joining),
    }
    if nic_gbit:
        summary["times_the_coded_bytes"] = round(listening_s * nic_gbit * 1e9 / 8 / coded_bytes, 3)
    else:
        for what in ("used memory", "half the threads"):
            summary[f"{what.replace(' ', '_')}_gb_per_s"] = round(
                size_gb / starts.median_s(what), 2
            )
    setting = {"model_bytes": model.size_bytes, "threads": threads, "nic_gbit": nic_gbit}
    output.parent.mkdir(parents=True, exist_ok=True)
    output.write_text(json.dumps({**summary, **setting, "runs": starts.runs}, indent=2) + "\n")
    print(json.dumps(summary))


if __name__ == "__main__":
    run(main)
