"""D4, D10: with one store dead, a rollback to the version before the head works.

Store-3 holds 6.5 times the weights, and the others are large. Large steps are published until store-3
has no room for another. Then store-1 is killed. Control (--control): store-3 is large too.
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

SIZE, SMALL, LARGE = 1_000_000, 6_500_000, 600_000_000


def main() -> int:
    logging.disable(logging.WARNING)
    settings = Settings(cutoff_s=1.5, disk_limit_bytes=LARGE, publish_timeout_s=5.0)
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder, 0, 0, settings) as local:
        if "--control" not in sys.argv:
            own = local.dir / "small.toml"
            own.write_text(local.config_path.read_text().replace(str(LARGE), str(SMALL)))
            local.kill("store-3")
            local._config_of["store-3"] = own
            local.start("store-3")
        rng, config = np.random.default_rng(0), ("--config", local.config_path)
        with weightrelay.Publisher(local.config_path) as publisher:
            for _ in range(12):
                head = publisher.publish({"w": rng.integers(0, 256, SIZE, np.uint8)}).number
                time.sleep(1.5)
                assert cli("wait", "--timeout", 25, *config).returncode == 0
                if head >= 6 and local.status("store-3")["disk_bytes"] > SMALL - SIZE:
                    break
        local.kill("store-1")
        done = cli("rollback", head - 1, *config)
        print("head", head, done.stdout, done.stderr)
    return int(done.returncode != 0)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
