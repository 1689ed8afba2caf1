"""`wait` and a trainer that went by other members."""

import asyncio

import numpy as np
from msgspec.structs import replace

import weightrelay
from tests.cluster.kit import QUICK, cli
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.monitor.collector import history


def test_it_is_waited_for_only_until_it_has_closed(launch: Launch) -> None:
    local = launch(regions=0, settings=QUICK)
    stale, config = local.dir / "stale.toml", f"--config={local.config_path}"
    stale.write_text(replace(local.cluster, etcd=local.cluster.etcd[:2], source=None).to_toml())
    with weightrelay.Publisher(stale) as publisher:
        publisher.publish({"w": np.zeros(4)})
        wait_until(lambda: asyncio.run(history(local.cluster, 1)), "its record")
        wait_until(lambda: "may still be running" in cli("wait", "--timeout=0", config).stderr)
    settled = cli("wait", "--timeout=30", config)
    assert settled.returncode == 0, settled.stderr
