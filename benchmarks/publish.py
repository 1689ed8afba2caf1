"""How long a publish blocks against real stores, beside the codec with hashing on the same cores.

python -m benchmarks.publish --size 7GB --threads 8 --ranks 1
"""

import argparse
import mmap
import multiprocessing
import os
import secrets
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import numpy as np

import weightrelay
from benchmarks.process import memory_status
from weightrelay.codec.chunk import encode_chunk
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.synth import Synth
from weightrelay.runtime.units import parse_size
from weightrelay.weights.hashing import hash_chunk, hash_weights
from weightrelay.weights.layout import Chunk

_LEASE_S = 3.0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=parse_size, default="2.8GB")
    parser.add_argument("--threads", type=int, default=1, help="and cores, for all ranks together")
    parser.add_argument("--ranks", type=int, default=1)
    parser.add_argument("--versions", type=int, default=3)
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))[-options.threads :]
    synth = Synth(options.size, 0.03, secrets.randbits(32))
    shared = np.frombuffer(mmap.mmap(-1, synth.data.size), np.uint8)
    shared[:] = synth.data
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, 1, 1, Settings(cutoff_s=_LEASE_S)) as local,
    ):
        for name in ("us-worker-1", "us-relay-1", "us-relay-2"):
            local.stop(name)
        ranks = [
            _start(local.config_path, rank, options.ranks, cores, synth, shared)
            for rank in range(options.ranks)
        ]
        _publish(ranks)
        rows = []
        for _ in range(options.versions):
            synth.step()
            alone_s, expected = _code_alone(synth, shared, cores)
            shared[:] = synth.data
            time.sleep(_LEASE_S / 3)
            hashes, *times_s = zip(*_publish(ranks), strict=True)
            assert set(hashes) == {expected}
            rows.append((alone_s, *map(max, times_s)))
        for rank in ranks:
            rank.send(False)
        peak_bytes = sum(rank.recv() for rank in ranks)
    alone_s, blocked_s, whole_s = map(statistics.median, zip(*rows, strict=True))
    print(
        f"codec with hashing alone {alone_s:.2f} s, tensors free after {blocked_s:.2f} s,"
        f" published after {whole_s:.2f} s: {shared.size / whole_s / 1e9:.2f} GB/s,"
        f" {alone_s / whole_s:.0%} of the codec's speed, in"
        f" {peak_bytes / shared.size:.3f} times the model's memory (load {os.getloadavg()[0]:.0f})"
    )


def _start(config: Path, rank: int, count: int, cores: list[int], synth: Synth, shared: Any) -> Any:
    def serve(pipe: Connection) -> None:
        os.sched_setaffinity(0, cores[rank::count])
        before_bytes, tensors = memory_status(os.getpid())["VmRSS"], {}
        for name, like in synth.tensors.items():
            data = shared[synth.layout.starts_bytes[name] :][: like.nbytes]
            start, stop = (len(like) * edge // count for edge in (rank, rank + 1))
            rows = data.view(like.dtype).reshape(like.shape)[start:stop]
            tensors[name] = weightrelay.Rows(rows, start=start, total=len(like))
        ranks = weightrelay.Ranks(rank, count, "127.0.0.1:29631")
        with weightrelay.Publisher(config, ranks=ranks, snapshot=False) as publisher:
            for step, _ in enumerate(iter(pipe.recv, False)):
                began_s = time.monotonic()
                future = publisher.submit(tensors, step=step)
                blocked_s = time.monotonic() - began_s
                pipe.send((future.result().hash, blocked_s, time.monotonic() - began_s))
        memory = memory_status(os.getpid())
        pipe.send(memory["VmHWM"] - memory["RssShmem"] - before_bytes)

    ours, theirs = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(target=serve, args=[theirs], daemon=True).start()
    theirs.close()
    return ours


def _publish(ranks: list[Connection]) -> list[tuple[str, float, float]]:
    for rank in ranks:
        rank.send(True)
    return [rank.recv() for rank in ranks]


def _code_alone(synth: Synth, base: Any, cores: list[int]) -> tuple[float, str]:
    def code(chunk: Chunk) -> bytes:
        new = synth.data.data[chunk.in_data]
        encode_chunk(new, base.data[chunk.in_data], chunk.tensor.dtype)
        return hash_chunk(new)

    chunks = synth.layout.chunks
    batches = [chunks[i : i + 16] for i in range(0, len(chunks), 16)]
    with ThreadPoolExecutor(len(cores), "", os.sched_setaffinity, (0, cores)) as pool:
        began_s = time.monotonic()
        hashes = b"".join(pool.map(lambda batch: b"".join(map(code, batch)), batches))
        return time.monotonic() - began_s, hash_weights(synth.layout, hashes)


if __name__ == "__main__":
    main()
