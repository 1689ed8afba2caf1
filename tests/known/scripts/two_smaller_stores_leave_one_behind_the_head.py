"""D9, D21: a store with room for two keyframes and their deltas keeps up, so `wait` returns.

Store-1 is large, store-2 holds 9.5 times the weights and store-3 6.5 times. Large steps are published
one at a time, and after each every store must come to hold the head. Control (--control): store-2 is
large too.
"""

import logging
import sys
import tempfile
import time
import traceback

import numpy as np

sys.path.insert(0, ".")
import weightrelay
from tests.cluster.kit import cli
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster

SIZE, LARGE = 1_000_000, 600_000_000
STORES = ["store-1", "store-2", "store-3"]


def main() -> int:
    logging.disable(logging.WARNING)
    limits = {"store-3": 6_500_000} | ({} if "--control" in sys.argv else {"store-2": 9_500_000})
    settings = Settings(cutoff_s=1.5, disk_limit_bytes=LARGE)
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder, 0, 0, settings) as local:
        for name, limit in limits.items():
            own = local.dir / f"{name}.toml"
            own.write_text(local.config_path.read_text().replace(str(LARGE), str(limit)))
            local.kill(name)
            local._config_of[name] = own
            local.start(name)
        rng = np.random.default_rng(0)
        with weightrelay.Publisher(local.config_path) as publisher:
            for _ in range(12):
                head = publisher.publish({"w": rng.integers(0, 256, SIZE, np.uint8)}).number
                time.sleep(1)
                if all(local.status(it)["version"] == head for it in STORES):
                    continue
                waited = cli("wait", "--timeout", 25, "--config", local.config_path)
                if waited.returncode:
                    print("head", head, waited.stderr)
                    for name in STORES:
                        status = local.status(name)
                        print(name, {key: status[key] for key in ("version", "oldest", "disk_bytes")})
                    return 1
    return 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
