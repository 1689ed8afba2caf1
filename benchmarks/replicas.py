"""What it costs the hosts of a replica to swap together.

    python -m benchmarks.replicas --hosts 12

The model is tiny, so that the time is all messages. As many workers with the whole model run beside
the replica, and the two get their versions in turn, so both see the same load on the machine. A
version's time runs from the call of `publish` to the last swap, by the workers' logs.
"""

import argparse
import os
import re
import statistics
import tempfile
import time
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path

from weightrelay import Publisher
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.synth import Synth
from weightrelay.runtime.logging import LEVEL_VARIABLE

_SETTINGS = Settings(cutoff_s=3.0, keyframe_every=1000)


def last_swap_s(local: LocalCluster, version: int) -> float:
    line = re.compile(rf"^time=(\S+) .*serving version {version},", re.MULTILINE)
    logs = (local.log_path(worker.name).read_text() for worker in local.cluster.workers)
    return max(datetime.fromisoformat(line.findall(log)[0]).timestamp() for log in logs)


def measure(hosts: int, versions: int) -> dict[str, list[float]]:
    synth, shapes = Synth(200_000, 0.03, 1), {"whole workers": (hosts, 1), "a replica": (1, hosts)}
    took_s: dict[str, list[float]] = {name: [] for name in shapes}
    with ExitStack() as stack:
        root, fleets = Path(stack.enter_context(tempfile.TemporaryDirectory())), {}
        for name, (workers, split) in shapes.items():
            local = LocalCluster(root / str(split), 1, workers, _SETTINGS, hosts_per_replica=split)
            stack.enter_context(local)
            fleets[name] = local, stack.enter_context(Publisher(local.config_path))
        for _ in range(versions + 1):
            synth.step()
            for name, (local, publisher) in fleets.items():
                time.sleep(0.6 * _SETTINGS.min_publish_interval_s)  # so that no commit waits
                began_s = time.time()
                version = publisher.publish(synth.tensors).number
                time.sleep(0.3)  # Asking the workers would slow them.
                local.wait_for_version(version)
                took_s[name].append(last_swap_s(local, version) - began_s)
    return {name: times[1:] for name, times in took_s.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=12)
    parser.add_argument("--versions", type=int, default=30)
    arguments = parser.parse_args()
    os.environ[LEVEL_VARIABLE] = "debug"
    for name, took_s in measure(arguments.hosts, arguments.versions).items():
        median_ms, worst_ms = 1e3 * statistics.median(took_s), 1e3 * max(took_s)
        print(f"{name}: median {median_ms:.0f} ms, worst {worst_ms:.0f} ms")


if __name__ == "__main__":
    main()
