"""The check of every byte. It uses the standard library, and nothing of the system's.

No machine has the whole model, and ranks and hosts cut it differently. So each rank takes the
SHA-256 of its rows of each tensor, and a host takes that of the same rows in the safetensors file
that it serves. A tensor's digest is the sum of its shards', which keeps the records small.
"""

import hashlib
import json
import os
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

Digests = dict[str, int]  # by tensor

_MODULUS = 1 << 64
_READ_BYTES = 1 << 20


def of_shards(shards: Mapping[str, memoryview], rank: int) -> Digests:
    with ThreadPoolExecutor(os.cpu_count()) as pool:
        return dict(
            zip(shards, pool.map(lambda it: _digest(rank, [it]), shards.values()), strict=True)
        )


def summed(parts: Iterable[Digests]) -> Digests:
    total: Digests = {}
    for part in parts:
        for name, digest in part.items():
            total[name] = (total.get(name, 0) + digest) % _MODULUS
    return total


def of_file(path: Path, ranks: int) -> Digests:
    """Of every tensor in it, cut as that many ranks hold it."""
    with path.open("rb") as file, ThreadPoolExecutor(os.cpu_count()) as pool:
        header_bytes = int.from_bytes(file.read(8), "little")
        header = json.loads(file.read(header_bytes))
        header.pop("__metadata__", None)

        def of_shard(name: str, rank: int) -> Digests:
            first, last = (8 + header_bytes + offset for offset in header[name]["data_offsets"])
            rows = header[name]["shape"][0]
            shard_bytes = -(-rows // ranks) * (last - first) // rows
            start = first + rank * shard_bytes
            stop = min(start + shard_bytes, last)
            blocks = (
                os.pread(file.fileno(), min(_READ_BYTES, stop - at), at)
                for at in range(start, stop, _READ_BYTES)
            )
            return {name: _digest(rank, blocks)}

        jobs = [pool.submit(of_shard, name, rank) for name in header for rank in range(ranks)]
        return summed(job.result() for job in jobs)


def of_items(files: Iterable[Path], read: Callable[[Path], Mapping[str, bytes]]) -> Digests:
    """Returns the digest of each piece or manifest that `read` finds in these files, by name."""

    def of_one(file: Path) -> Digests:
        with suppress(FileNotFoundError):  # Files come and go.
            return {f"{file.parent.name}/{n}": _digest(0, [it]) for n, it in read(file).items()}
        return {}

    with ThreadPoolExecutor(os.cpu_count()) as pool:
        return {name: it for found in pool.map(of_one, files) for name, it in found.items()}


def _digest(rank: int, blocks: Iterable[bytes | memoryview]) -> int:
    state = hashlib.sha256(b"%d:" % rank)  # or two shards could change places
    for block in blocks:
        state.update(block)
    return int.from_bytes(state.digest()[:8], "little")
