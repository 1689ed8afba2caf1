"""An old version in a region: how long `export` and `worker --version` take, and the link's bytes.

The version is a keyframe and some deltas, of a chain that has ended. Cold relays have none of it.
Each export is hashed, and each worker's memory is compared with the trainer's.
"""

import contextlib
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

import weightrelay
from benchmarks.command import run
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.synth import Synth

_RELAYS = "us-relay-1", "us-relay-2"
_COMMAND = sys.executable, "-m", "weightrelay"


@contextlib.contextmanager
def _timed(local: LocalCluster, what: str) -> Iterator[None]:
    def link_bytes() -> float:
        lines = b"".join(local.probe(it).ask("/metrics") for it in _RELAYS).splitlines()
        return sum(
            float(it.split()[-1]) for it in lines if it.startswith(b"weightrelay_link_bytes_total")
        )

    before_bytes, began_s = link_bytes(), time.monotonic()
    yield
    took_s, crossed_mb = time.monotonic() - began_s, (link_bytes() - before_bytes) / 1e6
    print(f"{what}: {took_s:.2f} s, and the relays fetched {crossed_mb:.2f} MB", flush=True)


def main(
    size_gb: float = 0.5, deltas: int = 3, repeats: int = 3, folder: Path = Path("/var/tmp")
) -> None:
    """It needs four times the size in memory, and eight times on disk."""
    synth = Synth(int(size_gb * 1e9), 0.03, 1)

    def export(what: str, *options: str) -> None:
        with _timed(local, f"export {what}"):
            subprocess.run(
                [*_COMMAND, "export", *which, f"-o{path}", *options],
                check=True,
                capture_output=True,
            )
        assert old.hash in subprocess.check_output([*_COMMAND, "hash", path], text=True)
        path.unlink()

    def serve(what: str) -> None:
        with socket.create_server(("127.0.0.1", 0)) as spare:
            own = "--region=us", "--name=e", f"--address=:{spare.getsockname()[1]}"
        with contextlib.ExitStack() as stack:
            with _timed(local, f"worker {what}"):
                worker = subprocess.Popen(
                    [*_COMMAND, "worker", *which, *own], stderr=subprocess.DEVNULL
                )
                stack.enter_context(worker)
                stack.callback(worker.terminate)
                attached, weights = weightrelay.attach(local.config_path, f"e@{old.number}"), None
                while weights is None:
                    assert worker.poll() is None
                    time.sleep(0.02)
                    with contextlib.suppress(weightrelay.Stale):
                        weights = stack.enter_context(attached.pin(version=old.number))
            for name, tensor in synth.tensors.items():
                assert np.array_equal(weights.tensors[name].view("u1"), tensor.view("u1"))

    with (
        tempfile.TemporaryDirectory(dir=folder) as root,
        LocalCluster(Path(root, "cluster"), 1, 1) as local,
    ):
        with weightrelay.Publisher(local.config_path) as publisher:
            chain_bytes = 0
            for _ in range(1 + deltas):
                synth.step()
                chain_bytes += (old := publisher.publish(synth.tensors)).size_bytes
            publisher.publish({"w": np.ones(8, "f4")}, keyframe=True, new_layout=True)
        print(f"its keyframe and deltas are {chain_bytes / 1e6:.2f} MB")
        which, path = (
            (f"--config={local.config_path}", f"--version={old.number}"),
            Path(root, "out"),
        )
        for _ in range(repeats):
            export("from the stores")
            for read in (lambda what: export(what, "--region=us"), serve):
                for step in (local.wipe, local.start):
                    for relay in _RELAYS:
                        step(relay)
                read("from cold relays")
                read("from warm relays")


if __name__ == "__main__":
    run(main)
