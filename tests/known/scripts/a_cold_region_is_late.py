"""A region that starts with nothing serves its first versions long after the link has carried them.

Promise 6: a version that the link needs over 30 s for is due 30 s after the link could have carried it. 16 workers
wait for a first version of 48 MiB, which takes the link 112 s, and three usual deltas follow. Nothing fails. It needs
root, and takes about 3 minutes.
"""

import contextlib
import tempfile
import time
from pathlib import Path

from _transfer_kit import Lab, run

import weightrelay


def main():
    lab = Lab(size_mib=48, workers=16)
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as folder,
        lab._make(Path(folder)) as lab.local,
        weightrelay.Publisher(lab.local.config_path) as lab.publisher,
    ):
        lab.shape(lab.rate)
        time.sleep(3)
        versions, began_s = [lab.publish(0)], time.monotonic()
        for _ in range(3):
            time.sleep(25)
            versions.append(lab.publish(0.011))
        due_s = 1.1 * sum(it.size_bytes for it in versions) * 8 / lab.rate + 30
        with contextlib.suppress(weightrelay.Unavailable):
            lab.local.wait_for_version(versions[-1].number, timeout_s=began_s + due_s - time.monotonic())
        held = [lab.local.status(worker.name)["version"] or 0 for worker in lab.local.cluster.workers]
    late = sum(version < versions[-1].number for version in held)
    return late, f"{late} of {len(held)} workers lacked the head when it was due, after {due_s:.0f} s"


run(main)
