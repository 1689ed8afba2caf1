"""Far regions, on this machine. A lab has real ones, and needs nothing from this file."""

import shutil
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager

import openai

from weightrelay.config import EngineSettings, Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.network import ShapedProxy

LINK_BITS_PER_S = 100e6  # The full weights would take 22 s, which is several steps.


@contextmanager
def local_cluster(regions: int, threads: int) -> Iterator[LocalCluster]:
    """Each region has a relay and a worker, whose engine starts with no model on its disk."""
    # A container often has only 64 MB of shared memory. Then the buffers are files in the folder.
    shm_dir = "/dev/shm" if shutil.disk_usage("/dev/shm").free > regions * 600e6 else "."
    with (
        tempfile.TemporaryDirectory(prefix="weightrelay-example-") as folder,
        LocalCluster(
            folder,
            regions,
            relays=1,
            workers=1,
            network=ShapedProxy(LINK_BITS_PER_S),
            settings=Settings(cutoff_s=9, shm_dir=shm_dir),  # allows a version every 3 s
            engine=EngineSettings(kind="transformers", options={"threads": threads}),
        ) as cluster,
    ):
        yield cluster


def client_of(cluster: LocalCluster, region: str) -> tuple[str, openai.OpenAI]:
    """Give the address of the region's worker, and a client for it. The client's requests cross the
    region's link too, so an outage holds replies back."""
    worker = cluster.address(f"{region}-worker-1")
    address = cluster.network.route(region, worker)
    trust, headers = cluster.rollout_credentials()
    return worker, openai.OpenAI(
        base_url=f"https://{address}/v1",
        api_key=headers["Authorization"].removeprefix("Bearer "),
        http_client=openai.DefaultHttpxClient(verify=trust or True, trust_env=False),
    )


def play_outage(cluster: LocalCluster, step: int, outage: range) -> None:
    """Cuts the farthest region off for those steps."""
    if step == outage.start:
        time.sleep(0.3)  # so that its worker is in the middle of a rollout
        cluster.network.cut(cluster.regions[-1])
        print(f"      Cut the link to {cluster.regions[-1]}.")
    elif step == outage.stop:
        cluster.network.heal(cluster.regions[-1])
        print("      Healed the link.")
