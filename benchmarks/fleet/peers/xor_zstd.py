"""XOR + zstd-1 files, stored and then forwarded through an nginx cache in each region.

The trainer writes a version's files where a store serves them, and then an index that announces
them, as slime does. A worker polls for the index, downloads many files at once, and applies each
in place as it arrives. Each block is visited once, in cache, and checked by XXH3.
"""

import http.client
import os
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from importlib.util import find_spec
from itertools import count

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from benchmarks.fleet.conditions import Conditions, Skipped
from benchmarks.fleet.peers import nginx
from benchmarks.fleet.peers.node import FIRST_VERSION, Job, mapped, play, write_whole
from benchmarks.fleet.peers.testbed import Testbed
from benchmarks.fleet.report import Figures
from weightrelay.errors import Corrupt

BLOCK_BYTES = 256 << 10
FILE_BYTES = 16 << 20  # of the weights
DOWNLOADS_PER_CORE = 16

Bytes = NDArray[np.uint8]


def measure(conditions: Conditions) -> Figures:
    if not find_spec("xxhash"):
        raise Skipped("xxhash is not installed: pip install xxhash")
    program = nginx.find()
    with Testbed("xor_zstd", conditions) as bed:
        nginx.start_origin(bed, program, "store-1", bed.home("trainer") / "files")
        for cache in bed.cache_of.values():
            nginx.start_cache(bed, program, cache, "store-1")
        bed.start_role("trainer", __name__)
        for name, region in bed.workers.items():
            bed.start_role(name, __name__, [f"{bed.ip(bed.cache_of[region])}:{nginx.PORT}"])
        return bed.measure()


class Coder(threading.local):
    """A file is a list of blocks, each a zstd frame and the checksum of the new bits."""

    def __init__(self) -> None:
        from xxhash import xxh3_64_intdigest

        self._checksum = xxh3_64_intdigest
        self._compressor = zstandard.ZstdCompressor(level=1)
        self._decompressor = zstandard.ZstdDecompressor()
        self._scratch = np.empty(BLOCK_BYTES, np.uint8)

    def encode(self, new: Bytes, base: Bytes) -> bytes:
        """Leaves the new bits in `base`."""
        blocks = []
        for block, kept in zip(_cut(new, BLOCK_BYTES), _cut(base, BLOCK_BYTES), strict=True):
            difference = np.bitwise_xor(block, kept, out=self._scratch[: len(block)])
            np.copyto(kept, block)
            checksum = self._checksum(kept.data)
            blocks.append((self._compressor.compress(difference.data), checksum))
        return msgspec.msgpack.encode(blocks)

    def apply(self, file: bytes, weights: Bytes) -> None:
        blocks = msgspec.msgpack.decode(file, type=list[tuple[memoryview, int]])
        for (frame, checksum), block in zip(blocks, _cut(weights, BLOCK_BYTES), strict=True):
            difference = self._scratch[: len(block)]
            self._decompressor.stream_reader(frame).readinto(difference.data)
            np.bitwise_xor(block, difference, out=block)
            if self._checksum(block.data) != checksum:
                raise Corrupt("a block does not match its checksum")


def trainer(job: Job) -> None:
    coder, pool, truth = Coder(), ThreadPoolExecutor(_cores()), mapped(job.truth)
    news, bases = _cut(truth, FILE_BYTES), _cut(truth.copy(), FILE_BYTES)
    job.mark("ready")
    for version in job.requests():
        (folder := job.home / "files" / str(version)).mkdir(parents=True)
        for index, file in enumerate(pool.map(coder.encode, news, bases)):
            (folder / str(index)).write_bytes(file)
        write_whole(folder / "index", str(len(news)).encode())


def worker(job: Job) -> None:
    job.weights_dir.mkdir()
    (path := job.weights_dir / "all").write_bytes(mapped(job.truth).data)
    parts = _cut(mapped(path, writable=True), FILE_BYTES)
    coder, cache = Coder(), _Cache(job.upstream[0])
    downloads = ThreadPoolExecutor(DOWNLOADS_PER_CORE * _cores())
    appliers = ThreadPoolExecutor(_cores())

    def fetch(version: int, index: int) -> Future[None]:
        if (file := cache.get(f"/{version}/{index}")) is None:
            raise Corrupt(f"version {version} lacks file {index}")
        return appliers.submit(coder.apply, file, parts[index])

    job.mark("ready")
    for version in count(FIRST_VERSION + 1):
        while (file_count := cache.get(f"/{version}/index")) is None:
            time.sleep(job.poll_s)
        for applying in downloads.map(partial(fetch, version), range(int(file_count))):
            applying.result()
        job.mark(f"done-{version}")


class _Cache(threading.local):
    """Each thread keeps a connection open."""

    def __init__(self, address: str) -> None:
        self._connection = http.client.HTTPConnection(address)

    def get(self, path: str) -> bytes | None:
        self._connection.request("GET", path)
        reply = self._connection.getresponse()
        body = reply.read()
        return body if reply.status == 200 else None


def _cut(data: Bytes, size_bytes: int) -> list[Bytes]:
    return [data[start : start + size_bytes] for start in range(0, len(data), size_bytes)]


def _cores() -> int:
    return len(os.sched_getaffinity(0))


if __name__ == "__main__":
    play(trainer=trainer, worker=worker)
