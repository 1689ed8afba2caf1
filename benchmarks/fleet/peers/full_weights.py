"""Full weights through shardcast: an origin on the trainer, and a middle node in each region.

It is set up to do its best. Its HTTP server answers one request at a time and lets only five wait,
so each node runs several, with longer queues. It polls and retries quickly. A worker is done once
its shards match the checksum, without joining them into one file.
"""

import os
import shutil
import threading
import time
from importlib.util import find_spec
from itertools import count
from pathlib import Path

from blake3 import blake3

from benchmarks.fleet.conditions import Conditions, Skipped
from benchmarks.fleet.peers.node import FIRST_VERSION, Job, play
from benchmarks.fleet.peers.testbed import Testbed
from benchmarks.fleet.report import Figures
from weightrelay.errors import Corrupt

PORT = 8000
SERVERS_PER_REGION = 4  # on the origin, and again on the middle node
QUEUE_LENGTH = 1024
SHARD_BYTES = 50_000_000  # shardcast's default
MIN_SHARDS = 50
POLL_S = 0.25  # Each poll starts a wget.
SETTINGS = {
    "SHARDCAST_FAST_RETRY_INTERVAL": "1",
    "SHARDCAST_SLOW_RETRY_INTERVAL": "1",
    "SHARDCAST_HTTP_TIMEOUT": "600",  # A request may stand in a server's queue for long.
    "no_proxy": "127.0.0.0/8",
    "http_proxy": "",
}


def measure(conditions: Conditions) -> Figures:
    if not find_spec("shardcast"):
        raise Skipped("shardcast is not installed: pip install shardcast")
    if not shutil.which("wget", path=os.defpath):
        raise Skipped("shardcast needs wget, which is not installed")
    with Testbed("shardcast", conditions) as bed:
        numbers = count(PORT)
        ports = {r: [next(numbers) for _ in range(SERVERS_PER_REGION)] for r in bed.cache_of}

        def start(host: str, upstream: list[str], ports: list[int]) -> None:
            # One at a time, because every node of a machine begins by writing /tmp/dummy.bin.
            bed.start_role(host, __name__, upstream, ports, **SETTINGS)
            bed.wait_for(host, "ready")

        def addresses(host: str, region: str) -> list[str]:
            return [f"{bed.ip(host)}:{port}" for port in ports[region]]

        def free_memory() -> None:
            for host in ("trainer", *bed.cache_of.values()):
                for shard in bed.home(host).glob("shards/v*/*"):
                    shard.unlink()
            for worker in bed.workers:
                shutil.rmtree(bed.home(worker) / "weights")

        start("trainer", [], [port for each in ports.values() for port in each])
        for region, cache in bed.cache_of.items():
            start(cache, addresses("trainer", region), ports[region])
        for worker, region in bed.workers.items():
            start(worker, addresses(bed.cache_of[region], region), [])
        return bed.measure(free_memory)


def origin(job: Job) -> None:
    import shardcast

    server = shardcast.OriginServer(_serve_on_spare_ports(job), job.ports[0])
    shard_bytes = min(SHARD_BYTES, Path(job.truth).stat().st_size // MIN_SHARDS)
    job.mark("ready")
    for _ in job.requests():
        server.broadcast(job.truth, shard_bytes)


def middle(job: Job) -> None:
    import shardcast

    shardcast.MiddleNode(_urls(job), _serve_on_spare_ports(job), job.ports[0], POLL_S)
    job.mark("ready")
    threading.Event().wait()


def worker(job: Job) -> None:
    import shardcast

    # It keeps a scratch file beside its own source, which the workers of one machine would share.
    shardcast.client.__file__ = str(job.home / "shardcast" / "client.py")
    node = shardcast.ClientNode(_urls(job), job.folder)
    job.mark("ready")
    for broadcasts in count(1):
        name = f"v{broadcasts}"
        while not (line := node.list_available_versions().get(name)):
            time.sleep(POLL_S)
        checksum, shard_count = line.split("|")
        hasher = blake3(max_threads=blake3.AUTO)
        for shard in node.downloader.download_shards(name, int(shard_count), job.weights_dir):
            hasher.update_mmap(shard)
        if hasher.hexdigest() != checksum:
            raise Corrupt(f"the shards of {name} do not match their checksum")
        job.mark(f"done-{FIRST_VERSION + broadcasts}")


def _serve_on_spare_ports(job: Job) -> str:
    """Returns the folder that is served, and leaves the first port to the node itself."""
    from shardcast import server

    (folder := job.home / "shards").mkdir()
    (folder / "data1.bin").write_bytes(bytes(100_000))  # Each client first times this file.
    server.ShardcastServer.request_queue_size = QUEUE_LENGTH
    for port in job.ports[1:]:
        server.run_server(str(folder), port)
    return str(folder)


def _urls(job: Job) -> list[str]:
    return [f"http://{address}" for address in job.upstream]


if __name__ == "__main__":
    play(trainer=origin, relay=middle, worker=worker)
