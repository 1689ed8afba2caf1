"""Are the fleet's reports right, and what do they cost? See journal/status.md.

python -m benchmarks.reports stopwatch    # the system's time-to-fleet beside an outside one
python -m benchmarks.reports alarms       # does a healthy, busy fleet ever seem at risk?
python -m benchmarks.reports cost         # 900 made-up workers report to real relays
"""

import asyncio
import json
import random
import secrets
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial

from benchmarks.process import loop_cpu_s
from weightrelay import Publisher
from weightrelay.config import RegionNode
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.network import ShapedProxy
from weightrelay.local.synth import Synth
from weightrelay.monitor.collector import history, open_collector
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol import messages
from weightrelay.protocol.reports import Condition, Report
from weightrelay.protocol.signed_head import HeadQuery
from weightrelay.runtime.tasks import first_of, gather_or_cancel

POLL_S = 0.01
FAULT_S = 8.0
MEASURE_S = 20.0
WORKERS_PER_RELAY = 150


def stopwatch(local: LocalCluster, publisher: Publisher, synth: Synth) -> None:
    network, workers = local.network, [worker.name for worker in local.cluster.workers]
    faults: dict[str, tuple[Callable[[], None], Callable[[], None]]] = {
        "link cut": (partial(network.cut, "eu"), partial(network.heal, "eu")),
        **{
            f"{name} frozen": (partial(local.pause, name), partial(local.resume, name))
            for name in ("ap-worker-1", "ap-relay-1", "store-1")
        },
    }
    outside: dict[int, tuple[str, float]] = {}
    for version, case in enumerate([*["healthy"] * 10, *faults], 1):
        synth.step()
        if case in faults:
            time.sleep(FAULT_S)
            faults[case][0]()
            threading.Timer(FAULT_S, faults[case][1]).start()
        with ThreadPoolExecutor(len(workers)) as pool:
            served_at_s = pool.map(partial(served_at, local, version), workers)
            began_s = time.monotonic()
            publisher.publish(synth.tensors)
            outside[version] = case, max(served_at_s) - began_s
    time.sleep(FAULT_S + 2)
    for record in asyncio.run(history(local.cluster, len(outside))):
        (case, outside_s), own_s = outside[record.version], record.time_to_fleet_s or 0.0
        counted = sum(region.workers for region in record.regions)
        print(f"{case:20} {outside_s:7.3f} s outside, {own_s - outside_s:+.3f} ({counted} workers)")


def served_at(local: LocalCluster, version: int, worker: str) -> float:
    with closing(local.probe(worker).connect(timeout_s=60)) as connection:
        while True:
            connection.request("GET", "/status")
            if json.load(connection.getresponse())["version"] >= version:
                return time.monotonic()
            time.sleep(POLL_S)


async def alarms(local: LocalCluster, publisher: Publisher, synth: Synth) -> None:
    def train() -> None:
        for number in range(24):
            synth.step()
            publisher.publish(synth.tensors, keyframe=number in (0, 2))

    training, verdicts = asyncio.ensure_future(asyncio.to_thread(train)), Counter[str]()
    async with open_collector(local.cluster) as collector:
        while not training.done():
            verdicts[str((await collector.collect()).risks)] += 1
            await asyncio.sleep(0.1)
    await training
    print(verdicts)


async def cost(local: LocalCluster, head_hash: str) -> None:
    relays = [local.pid(relay.name) for relay in local.cluster.relays]

    def used() -> tuple[float, int]:
        link_bytes = sum(sum(local.network.link_bytes(region)) for region in local.regions)
        return sum(map(loop_cpu_s, relays)), link_bytes

    async def measure(what: str) -> None:
        await asyncio.sleep(8)
        before = used()
        await asyncio.sleep(MEASURE_S)
        cpu, link = ((b - a) / MEASURE_S / len(relays) for a, b in zip(before, used(), strict=True))
        print(f"{what}: each relay uses {cpu:.1%} of a core, and {link:.0f} B/s of its link")

    async with Client(local.cluster, Keyring(local.cluster, Role.WORKER)) as client:
        for reports in (False, True, False, True):
            crowd = gather_or_cancel(
                *(
                    pretend(client, relay, number, head_hash if reports else None)
                    for number, relay in enumerate(local.cluster.relays * WORKERS_PER_RELAY)
                )
            )
            await first_of(crowd, measure("with reports" if reports else "without"))
    address = local.cluster.relays[0].name
    print(f"a registry of {WORKERS_PER_RELAY} is {len(local.probe(address).ask('/report'))} bytes")
    async with open_collector(local.cluster) as collector:
        for _ in range(3):
            began_s, found = time.monotonic(), await collector.collect()
            print(f"the status of {len(found.workers)} takes {time.monotonic() - began_s:.3f} s")


async def pretend(client: Client, relay: RegionNode, number: int, head_hash: str | None) -> None:
    name, address = f"{relay.region}-worker-{number}", f"127.0.0.1:{1000 + number}"
    connected_s = random.randrange(100_000)
    ago_s = {stage: random.random() for stage in ("hear", "receive", "build")}
    condition = Condition(name, 1, head_hash, "serving", None, False, connected_s)
    report = Report(condition, ago_s, address) if head_hash else None
    while True:
        query = HeadQuery(secrets.token_bytes(32), 1, False, address, report=report)
        await client.ask(relay.address, "POST", "/head", messages.encode(query), timeout_s=30)


def main(what: str) -> None:
    workers = {"stopwatch": 3, "alarms": 8, "cost": 0}[what]
    synth = Synth(20_000_000, 0.03, secrets.randbits(16))
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, 3, workers, network=ShapedProxy(50e6)) as local,
        Publisher(local.config_path) as publisher,
    ):
        if what == "stopwatch":
            stopwatch(local, publisher, synth)
        elif what == "alarms":
            asyncio.run(alarms(local, publisher, synth))
        else:
            asyncio.run(cost(local, publisher.publish(synth.tensors).hash))


if __name__ == "__main__":
    main(sys.argv[1])
