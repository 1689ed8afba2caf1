"""How fast real stores take in pieces, beside bare writes of as many bytes to the same disk.

python -m benchmarks.intake --size 1.6GB --piece 1.4MB
"""

import argparse
import os
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import uvloop

from benchmarks.process import loop_cpu_s, process_cpu_s
from weightrelay.codec.piece import Attempt, PieceName, encode_piece
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.runtime.tasks import map_bounded
from weightrelay.runtime.units import parse_size
from weightrelay.runtime.writing import write_file
from weightrelay.storage.disk import DiskBlobStore
from weightrelay.storage.stores import Stores

_STORES = ("store-1", "store-2")  # With the third stopped, each of these must take every piece.
_CODING_BYTES = 20_000
_BARE_THREADS = 32


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=parse_size, default="1.6GB")
    parser.add_argument("--piece", type=parse_size, default="1.4MB")
    parser.add_argument("--width", type=int, default=128, help="pieces at once, as at 1 TB")
    parser.add_argument("--folder", type=Path, default=Path(), help="on the disk to measure")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.folder) as folder,
        LocalCluster(folder, 0, 0, Settings()) as local,
    ):
        local.kill("store-3")
        keys = Keyring(local.cluster, Role.TRAINER)
        coded = [os.urandom(_CODING_BYTES) for _ in range(options.piece // _CODING_BYTES)]
        names = (PieceName(Attempt(1, 1, 1), n) for n in range(options.size // options.piece))
        pieces = {name: encode_piece(name, 0, coded, keys.sign) for name in names}
        size_gb = sum(map(len, pieces.values())) / 1e9
        bare_s = _write_bare(Path(folder, "bare"), list(pieces.values()))
        pid = local.pid(_STORES[0])
        loop_s, all_s = -loop_cpu_s(pid), -process_cpu_s(pid)
        took_s = uvloop.run(_put(local, keys, pieces, options.width))
        loop_s, all_s = loop_s + loop_cpu_s(pid), all_s + process_cpu_s(pid)
        for store in _STORES:
            local.kill(store)
            held = DiskBlobStore(local.data_dir(store), 0, durable=True)
            assert all(held.read(name) == data for name, data in pieces.items())
    print(
        f"two stores took {size_gb:.2f} GB each in {took_s:.2f} s, and bare writes {bare_s:.2f} s;"
        f" a store spent {all_s / size_gb:.2f} s/GB, and its loop {loop_s / size_gb:.2f} s/GB"
        f" (load {os.getloadavg()[0]:.0f})"
    )


async def _put(
    local: LocalCluster, keys: Keyring, pieces: dict[PieceName, bytes], width: int
) -> float:
    async with Client(local.cluster, keys) as client:
        stores, began_s = Stores(local.cluster, client), time.monotonic()
        await map_bounded(pieces, lambda name: stores.put(name, pieces[name]), width=width)
        took_s = time.monotonic() - began_s
        await stores.close()
    return took_s


def _write_bare(folder: Path, pieces: list[bytes]) -> float:
    def write(number: int) -> None:
        write_file(folder / str(number), pieces[number % len(pieces)], durable=True)

    folder.mkdir()
    with ThreadPoolExecutor(_BARE_THREADS) as pool:
        began_s = time.monotonic()
        list(pool.map(write, range(len(pieces) * len(_STORES))))
        took_s = time.monotonic() - began_s
    shutil.rmtree(folder)
    return took_s


if __name__ == "__main__":
    main()
