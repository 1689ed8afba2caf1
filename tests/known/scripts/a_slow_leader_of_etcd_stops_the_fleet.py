"""D14, D4. etcd's leader sends at 120 kbit/s for 40 s, and all else is healthy. Needs root."""

import sys
import tempfile
import time
import traceback

import numpy as np

import weightrelay
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.namespaces import Namespaces


def refusal() -> str | None:
    network = Namespaces(100e6, (0.04,))
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder, 1, 1, network=network) as local:
        with weightrelay.Publisher(local.config_path) as publisher:
            local.wait_for_version(publisher.publish({"w": np.zeros(9, np.uint8)}).number)
        said = {name: local.status(name) for name in local.names if name.startswith("etcd")}
        leader = next(name for name, it in said.items() if it["leader"] == it["header"]["member_id"])
        network.inside(leader).tc("qdisc replace dev nic root tbf rate 120kbit burst 3028 limit 40000")
        end_s = time.monotonic() + 40
        while time.monotonic() < end_s:
            if (status := local.status(local.cluster.workers[0].name))["state"] != "serving":
                return str(status["reason"])
            time.sleep(0.5)
    return None


try:
    reason = refusal() or refusal()  # etcd may happen to elect another.
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(reason or "the worker served throughout")
sys.exit(bool(reason))
