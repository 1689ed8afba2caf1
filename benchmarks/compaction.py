"""What a compaction of 20 deltas costs each of three real stores, for each GB of the weights.

The time runs from the return of the last `publish` until all three hold the keyframe. Afterwards,
one store loses its disk, and its refill from the other two is timed. Every piece of the keyframe on
every store is decoded and compared with the manifest's hashes, before the loss and after it.
"""

import argparse
import os
import re
import tempfile
import time
from pathlib import Path

import weightrelay
from benchmarks.process import loop_cpu_s, process_cpu_s
from benchmarks.worker import Model
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.manifest import Manifest
from weightrelay.storage.checks import prove_piece

_STORES = ("store-1", "store-2", "store-3")
_SETTINGS = Settings(cutoff_s=1.5, scrub_pause_s=3600)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-gb", type=float, default=2.0, help="of the weights")
    parser.add_argument("--folder", type=Path, default=Path(), help="on the disk to measure")
    options = parser.parse_args()
    model = Model(int(options.size_gb * 1e9), 10)
    with (
        tempfile.TemporaryDirectory(dir=options.folder) as folder,
        LocalCluster(folder, 0, 0, _SETTINGS) as local,
        weightrelay.Publisher(local.config_path) as publisher,
    ):
        version = publisher.publish(model.tensors).number
        for _ in range(_SETTINGS.keyframe_every):
            model.step()
            version = publisher.publish(model.tensors).number
        sent_bytes = _sent_bytes(local)
        before_s, began_s = [process_cpu_s(local.pid(it)) for it in _STORES], time.monotonic()

        def files(store: str, pattern: str) -> list[Path]:
            return list(local.data_dir(store).glob(f"attempts/{version}-*/{pattern}"))

        [path, *_] = (path for store in _STORES for path in files(store, "manifest"))
        step = Step(Manifest(path.read_bytes()), compacted=True)
        count = len(step.piece_chunks)
        while not all(len(files(store, "k*")) == count for store in _STORES):
            assert time.monotonic() - began_s < 600, "the stores have not compacted"
            time.sleep(0.05)
        took_s = time.monotonic() - began_s
        used_s = [process_cpu_s(local.pid(it)) - s for it, s in zip(_STORES, before_s, strict=True)]
        keyframe_bytes = sum(path.stat().st_size for path in files(_STORES[0], "k*"))
        copied = (_sent_bytes(local) - sent_bytes) / keyframe_bytes

        def prove(store: str) -> None:
            paths = files(store, "k*")
            assert len(paths) == count
            for path in paths:
                prove_piece(step, int(path.name[1:]), path.read_bytes())

        for store in _STORES:
            prove(store)
        refill = _refill(local)
        prove(_STORES[-1])
    costs = [s * 1e9 / model.size_bytes for s in used_s]
    print(
        f"three stores compacted {model.size_bytes / 1e9:.1f} GB in {took_s:.2f} s"
        f" (load {os.getloadavg()[0]:.0f}), and spent {', '.join(f'{it:.2f}' for it in costs)}:"
        f" a mean of {sum(costs) / len(costs):.2f} s/GB. They made the keyframe"
        f" {len(_STORES) - copied:.2f} times.\n{refill}"
    )


def _sent_bytes(local: LocalCluster) -> float:
    pages = (local.probe(store).ask("/metrics").decode() for store in _STORES)
    return sum(float(re.findall(r"(?m)^weightrelay_sent_bytes_total (.*)", it)[0]) for it in pages)


def _refill(local: LocalCluster) -> str:
    """The clock starts when the empty store has written its first file."""
    store, size_bytes = _STORES[-1], local.status(_STORES[0])["disk_bytes"]
    local.wipe(store)
    local.start(store)
    began_s, pid = time.monotonic(), local.pid(store)
    loop_s, all_s = loop_cpu_s(pid), process_cpu_s(pid)
    while (held_bytes := local.status(store, 60)["disk_bytes"]) < size_bytes:
        assert time.monotonic() - began_s < 600, "the store has not refilled"
        began_s = began_s if held_bytes else time.monotonic()
        time.sleep(0.05)
    took_s = time.monotonic() - began_s
    return (
        f"an empty store took {size_bytes / 1e9:.2f} GB in {took_s:.2f} s, or"
        f" {size_bytes / took_s / 1e9:.2f} GB/s, and spent {process_cpu_s(pid) - all_s:.1f} s, of"
        f" which {loop_cpu_s(pid) - loop_s:.1f} s on its loop"
    )


if __name__ == "__main__":
    main()
