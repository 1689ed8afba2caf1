"""Makes the archive of a stopped cluster, with whichever weightrelay is on the path:

    PYTHONPATH=OLD_CHECKOUT/src python tests/cluster/stored/make.py tests/cluster/stored/NAME.tar.xz

It holds every node's disk, etcd's too, the keys of that cluster alone, and a delta file.
With --held, the cluster has versions in FP8, old keeps, and a rollback's hold.
With --restored, it has keeps, compactions, a rollback and a restore in its past, and `kept.json`
says which weights that release exported under each number. --bucket gives it a bucket as well.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable
from functools import partial
from hashlib import shake_256
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import numpy.typing as npt
from safetensors.numpy import save_file

import weightrelay
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster

HEAD, KEYFRAME_EVERY = 7, 4
# Of the cluster with a hold. Its head is a rollback to the last of its keeps.
KEEPS, FIRST_IN_FP8, OLDEST_RECENT, HOLD = (2, 6), 4, 9, 15


def weights(version: int) -> dict[str, npt.NDArray[Any]]:
    """Experts, several to a span of the first formats. They repeat, so that the archive is small,
    and come from no random generator, whose numbers might change."""
    tensors: dict[str, npt.NDArray[Any]] = {}
    for number in range(24):
        bits = np.full(100_000, 0x3800 + number)
        varied = bits[:: 997 if number else 1]
        varied += np.arange(len(varied)) % 1024
        for step in range(1, version + 1 if number % 4 else 0):
            bits[step + number :: 401] += 1
        name = f"model.layers.{number // 8}.experts.{number // 2 % 4}.w{number % 2}"
        tensors[name] = bits.astype(np.uint16).view(ml_dtypes.bfloat16)
    # All of it changes, and too much for one piece, so its deltas are cut into slices.
    tensors["dense"] = np.frombuffer(shake_256(bytes([version])).digest(20_000) * 6, np.uint8)
    return tensors


def matrices(version: int) -> dict[str, npt.NDArray[Any]]:
    bits = 0x3800 + np.arange(128 * 256) % 1021
    for step in range(version):
        bits[step::101] += 64
    matrix = bits.astype(np.uint16).view(ml_dtypes.bfloat16).reshape(128, 256)
    return {"model.layers.0.mlp.up_proj.weight": matrix, "model.norm.weight": matrix[0].copy()}


def _run(local: LocalCluster, *words: object, check: bool = True) -> bool:
    command = [sys.executable, "-m", "weightrelay", *map(str, words)]
    return not subprocess.run([*command, f"--config={local.config_path}"], check=check).returncode


def _run_a_cluster_through_a_restore(folder: Path, has_bucket: bool) -> None:
    steps: dict[int, int] = {}  # by version: the argument of `matrices`

    def publish(first: int, last: int, keep: int, after_rollback: int | None = None) -> None:
        with weightrelay.Publisher(local.config_path, after_rollback=after_rollback) as publisher:
            for step in range(first, last + 1):
                number = publisher.publish(matrices(step), step=step, begins_run=step == 1).number
                steps[number] = step
                if step == keep:
                    publisher.keep(number)
        _run(local, "wait")

    def note_head(step: int) -> int:
        _run(local, "wait")
        steps[head := local.status("store-1")["head"]] = step
        return int(head)

    settings = Settings(cutoff_s=3.0, keyframe_every=KEYFRAME_EVERY)
    with LocalCluster(folder, 1, 1, settings, bucket="local" if has_bucket else None) as local:
        publish(1, 7, keep=2)
        publish(8, 14, keep=11)
        _run(local, "rollback", 2)
        publish(15, 17, keep=16, after_rollback=note_head(2))
        members = [name for name in local.names if name.startswith("etcd")]
        for member in members:
            local.wipe(member)
        for member in members:
            local.start(member)
        _run(local, "restore")
        note_head(17)
        publish(18, 19, keep=0)
        export = partial(_run, local, "export", "-o", folder.parent / "out", check=False)
        kept = {number: step for number, step in steps.items() if export("--version", number)}
    print("published:", steps, "kept:", kept)
    (folder.parent / "kept.json").write_text(json.dumps(kept))


def _run_a_cluster_until_it_is_held(folder: Path) -> None:
    settings = Settings(cutoff_s=3.0, keyframe_every=KEYFRAME_EVERY)
    with LocalCluster(folder, 1, 1, settings) as local:
        with weightrelay.Publisher(local.config_path) as publisher:
            for version in range(1, HOLD):
                quantize = "fp8_block" if version >= FIRST_IN_FP8 else None
                publisher.publish(
                    matrices(version), step=version, quantize=quantize, new_layout=True
                )
                if version in KEEPS:
                    publisher.keep(version)
        _run(local, "rollback", KEEPS[-1])
        local.wait_for_version(HOLD)
        _run(local, "wait")
        assert local.status("store-1")["oldest"] == OLDEST_RECENT, local.status("store-1")


def _run_a_cluster(folder: Path) -> None:
    settings = Settings(cutoff_s=3.0, keyframe_every=KEYFRAME_EVERY)
    with LocalCluster(folder, 1, 1, settings) as local:
        with weightrelay.Publisher(local.config_path) as publisher:
            for version in range(1, HEAD + 1):
                print(publisher.publish(weights(version), step=version).hash)
        local.wait_for_version(HEAD)
        time.sleep(5)  # for the third store, and the relays
        assert len({path.parent for path in folder.glob("data/*/attempts/*/k*")}) == 5


def main(archive: Path, run_cluster: Callable[[Path], None]) -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        run_cluster(folder / "cluster")
        for version in (1, 2):
            save_file(weights(version), folder / str(version))
        diff = [sys.executable, "-m", "weightrelay", "diff", "1", "2", "-o", "2.delta"]
        subprocess.run(diff, cwd=folder, check=True)
        for path in folder.glob("cluster/data/etcd-*/member/wal/*"):  # 64 MB each, most unused
            path.write_bytes(path.read_bytes().rstrip(b"\0") + bytes(4096))
        with tarfile.open(archive, "w:xz", preset=9) as tar:
            for part in ("cluster/cluster.toml", "cluster/keys", "cluster/data", "2.delta"):
                tar.add(folder / part, part)
            for path in folder.glob("kept.json"):
                tar.add(path, path.name)


if __name__ == "__main__":
    histories: dict[str, Callable[[Path], None]] = {
        "": _run_a_cluster,
        "--held": _run_a_cluster_until_it_is_held,
        "--restored": partial(_run_a_cluster_through_a_restore, has_bucket=False),
        "--bucket": partial(_run_a_cluster_through_a_restore, has_bucket=True),
    }
    main(Path(sys.argv[1]), histories["".join(sys.argv[2:])])
