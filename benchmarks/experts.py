"""What one changed element costs in a model of very many tensors.

    python -m benchmarks.experts

The names are those of DeepSeek-V3's 89,088 expert tensors, and each is made tiny, so that the time
is all bookkeeping. Bytes are counted by the relays as they cross the link. The time to the last
swap is from the workers' logs. Processor time is given too, since other load disturbs it less.
"""

import argparse
import os
import re
import statistics
import tempfile
import time
from itertools import product
from typing import Any

import ml_dtypes
import numpy as np

from benchmarks.replicas import last_swap_s
from weightrelay import Publisher
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.network import ShapedProxy
from weightrelay.runtime.logging import LEVEL_VARIABLE

_SETTINGS = Settings(cutoff_s=6.0)
_FIGURES = (
    "over the link, kB",
    "publish, s",
    "its processor time, s",
    "to the last swap, s",
    "from its return to the last swap, s",
)


def expert_tensors(layers: int = 58) -> dict[str, Any]:
    random, tensors = np.random.default_rng(1), {}
    for layer, expert, name in product(range(3, 3 + layers), range(256), ("gate", "up", "down")):
        prefix = f"model.layers.{layer}.mlp.experts.{expert}.{name}_proj"
        tensors[f"{prefix}.weight"] = random.normal(size=(16, 32)).astype(ml_dtypes.bfloat16)
        tensors[f"{prefix}.weight_scale_inv"] = random.random((1, 2), np.float32)
    return tensors


def _link_bytes(local: LocalCluster) -> float:
    pages = (local.probe(relay.name).ask("/metrics").decode() for relay in local.cluster.relays)
    counter = re.compile(r"^weightrelay_link_bytes_total\S* (\S+)", re.MULTILINE)
    return sum(float(count) for page in pages for count in counter.findall(page))


def _measure(local: LocalCluster, publisher: Publisher, tensors: dict[str, Any]) -> list[float]:
    time.sleep(_SETTINGS.min_publish_interval_s)  # so that no commit waits
    before_bytes, began_s, began_cpu_s = _link_bytes(local), time.time(), time.process_time()
    version = publisher.publish(tensors).number
    publish_s, cpu_s = time.time() - began_s, time.process_time() - began_cpu_s
    local.wait_for_version(version)
    fleet_s = last_swap_s(local, version) - began_s
    return [
        (_link_bytes(local) - before_bytes) / 1e3,
        publish_s,
        cpu_s,
        fleet_s,
        fleet_s - publish_s,
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--versions", type=int, default=7)
    parser.add_argument("--link", action="store_true", help="of 200 Mbit/s and 150 ms")
    options = parser.parse_args()
    network = ShapedProxy(200e6, [0.15]) if options.link else None
    os.environ[LEVEL_VARIABLE] = "debug"
    tensors, rows = expert_tensors(), []
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, 1, 2, _SETTINGS, network) as local,
        Publisher(local.config_path) as publisher,
    ):
        local.wait_for_version(publisher.publish(tensors).number)
        for number in range(options.versions):
            tensors[f"model.layers.30.mlp.experts.{number}.up_proj.weight"][0, 0] += 1
            rows.append(_measure(local, publisher, tensors))
    for name, (first, *later) in zip(_FIGURES, zip(*rows, strict=True), strict=True):
        median = statistics.median(later)
        print(f"{name}: first delta {first:.2f}, then median {median:.2f}, worst {max(later):.2f}")
    print(f"{len(tensors)} tensors, load {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    main()
