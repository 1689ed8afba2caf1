"""One real worker with one buffer and a patch, beside its bare kernel, and its peak memory.

A version is timed as in `benchmarks.worker`: from the thaw of the relays that hold it, until the
patch is proved, until the engine is given the load, and until the buffer is written. The engine
only watches, so that neither its copy nor its cores are counted. Every byte of the buffer is then
compared with the trainer's.
"""

import asyncio
import mmap
import os
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from statistics import median

import numpy as np

import weightrelay
from benchmarks.command import run
from benchmarks.process import ThreadClock, memory_status, process_cpu_s
from benchmarks.worker import WORKER, BareKernel, Model, publish, wait
from weightrelay.codec.patch import Patch
from weightrelay.config import EngineSettings, Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.protocol.timing import TIMING
from weightrelay.worker.engine import Load, PatchFile, Setup
from weightrelay.worker.standin_engine import StandinEngine

_SHARES = 0.1, 0.3, 0.5, 0.7, 0.9, 1.0  # of the chunks, at which the proof's progress is noted


class WatchingEngine(StandinEngine):
    """It writes to files when a patch was complete, its load came, and the buffer was written."""

    maps_buffer, awaits_data, last_load = False, True, "none"

    def __init__(self, setup: Setup) -> None:
        super().__init__(setup)
        self._folder = setup.data_dir if setup.number else setup.shared_dir  # The first is timed.

    async def stage(self, patch: PatchFile) -> None:
        with patch.path.open("rb") as file:
            reader = Patch(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ), patch.layout)
        times_s = [time.monotonic()]
        for share in _SHARES:
            while reader.published()[0].mean() < share:
                await asyncio.sleep(0.005)
            times_s.append(time.monotonic())
        (self._folder / "progress").write_text(" ".join(map(str, times_s)))
        (self._folder / "proved").write_text(str(times_s[-1]))

    async def load(self, load: Load) -> None:
        (self._folder / "loaded").write_text(str(time.monotonic()))
        self.last_load = "patch" if load.patch else "full"
        await load.until_written()
        (self._folder / "written").write_text(str(time.monotonic()))
        await super().load(load)


@contextmanager
def _watching_memory(local: LocalCluster) -> Iterator[list[int]]:
    """Samples the worker's own memory, its page tables and its files in shared memory."""
    samples, has_ended = [0], threading.Event()

    def sample() -> None:
        while not has_ended.wait(0.02):
            with suppress(OSError, KeyError):
                own = memory_status(local.pid(WORKER))
                files = map(Path.stat, local.cluster.shm_dir(WORKER).iterdir())
                shared_bytes = sum(512 * it.st_blocks for it in files)
                samples.append(own["RssAnon"] + own["RssFile"] + own["VmPTE"] + shared_bytes)

    with ThreadPoolExecutor(1) as pool:
        pool.submit(sample)
        try:
            yield samples
        finally:
            has_ended.set()


def _check(local: LocalCluster, model: Model, version: int) -> str:
    """Waits for the version, compares every byte, and returns how the engine got it."""

    def has_it() -> bool:
        status = local.status(WORKER)
        return all(it["version"] == version for it in status.get("servers", [status]))

    wait(has_it)
    [path] = local.cluster.shm_dir(WORKER).glob("*.safetensors")
    held = np.memmap(path, np.uint8, "r")[-model.size_bytes :].reshape(len(model.tensors), -1)
    with ThreadPoolExecutor(8) as pool:
        wanted = (it.view(np.uint8) for it in model.tensors.values())
        assert all(pool.map(np.array_equal, held, wanted))
    return str(local.status(WORKER)["last_load"])


def _time_version(
    local: LocalCluster, publisher: weightrelay.Publisher, model: Model
) -> tuple[float, ...]:
    """Returns the seconds until the proof, the load and the write, and the processor time."""
    relays, folder = [it.name for it in local.cluster.relays], local.data_dir(WORKER)
    (folder / "written").unlink()
    local.pause(WORKER)
    version = publish(local, publisher, model)
    for relay in relays:
        local.pause(relay)
    local.resume(WORKER)
    time.sleep(2 * TIMING.tick_s)  # A node that finds it was frozen asks for nothing for one tick.
    began_s, began_cpu_s = time.monotonic(), process_cpu_s(local.pid(WORKER))
    clock = ThreadClock(local.pid(WORKER))
    for relay in relays:
        local.resume(relay)
    wait((folder / "written").exists)
    used = clock.read()
    cpu_s = process_cpu_s(local.pid(WORKER)) - began_cpu_s
    assert _check(local, model, version) == "patch"
    steps_s = (float(it) - began_s for it in (folder / "progress").read_text().split())
    print("proved", *map("{:.0%} {:.2f},".format, (0, *_SHARES), steps_s), used, flush=True)
    ends_s = (float((folder / it).read_text()) for it in ("proved", "loaded", "written"))
    return *(end_s - began_s for end_s in ends_s), cpu_s


def main(
    size_gb: float = 2.0,
    tensors: int = 100,
    threads: int = 4,
    repeats: int = 3,
    dense: bool = True,
    engines: int = 1,
    folder: Path = Path("/var/tmp"),
) -> None:
    """It needs 2.5 times the size in memory and 5 GB more, and four times the size on disk, or
    eight times with --dense."""
    every_core = sorted(os.sched_getaffinity(0))
    model, cores = Model(int(size_gb * 1e9), tensors), every_core[:threads]
    bare = BareKernel(model, min(8, 1 + threads // 2))
    os.sched_setaffinity(0, every_core[threads:] or every_core)
    settings = Settings(keyframe_every=100)
    engine = EngineSettings("benchmarks.one_copy:WatchingEngine", servers=[{}] * engines)
    with (
        tempfile.TemporaryDirectory(dir=folder) as root,
        LocalCluster(root, 1, 1, settings, cpus={WORKER: cores}, engine=engine) as local,
        weightrelay.Publisher(local.config_path) as publisher,
    ):
        peaks: list[str] = []

        @contextmanager
        def measured(what: str) -> Iterator[None]:
            with _watching_memory(local) as samples:
                yield
            over_gb = (max(samples) - 1.15 * model.size_bytes) / 1e9
            peaks.append(f"{what}: {max(samples) / 1e9:.2f} GB, 1.15 models {over_gb:+.2f} GB")

        with measured("the first version"):
            _check(local, model, publish(local, publisher, model))
        wait(lambda: any(local.cluster.shm_dir(WORKER).glob("*.patch")))
        bare_s, times = [], []
        with measured("3% changed"):
            for _ in range(repeats):
                bare_s.append(bare.prove_s(cores))
                times.append(_time_version(local, publisher, model))
        with measured("three versions behind"):
            local.pause(WORKER)
            versions = [publish(local, publisher, model) for _ in range(3)]
            local.resume(WORKER)
            _check(local, model, versions[-1])
        for what, limit in [("all changed", 4), ("all low bytes replaced", 256)] * dense:
            with measured(what):
                low_bytes = model.tile[::2]
                low_bytes ^= np.random.default_rng(1).integers(1, limit, len(low_bytes), "u1")
                assert "too many" in _check(local, model, publish(local, publisher, model))
    size = f"{model.size_bytes / 1e9:.1f} GB in {tensors} tensors"
    print(f"{size}, on {threads} threads, for {engines} engines")
    print("peak memory", *peaks, sep="\n  ")
    names = "bare proof", "until proved", "until the load", "until written", "processor time"
    for name, times_s in zip(names, (bare_s, *zip(*times, strict=True)), strict=True):
        at_full_s = median(times_s) * 140e9 / model.size_bytes
        print(f"{name}: {', '.join(f'{it:.2f}' for it in times_s)} s; {at_full_s:.1f} s at 140 GB")
    print(f"the worker has {median(bare_s) / median(it[0] for it in times):.0%} of the bare speed")


if __name__ == "__main__":
    run(main)
