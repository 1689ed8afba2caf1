"""Real workers, and libtorrent, spread the same deltas through one region with shaped NICs.

The link is fast and the model small, so that little but the fan-out is timed. Both clocks start
when a store has the delta's first piece, and stop when the last worker has checked its last. What
we spend before and after that, on encoding and on building, is reported beside it.
"""

import os
import random
import re
import statistics
import tempfile
import time
from collections.abc import Callable
from dataclasses import asdict, dataclass
from datetime import datetime
from typing import Any, NamedTuple

import weightrelay
from tests.stored import stored
from weightrelay.config import Settings
from weightrelay.errors import Corrupt, Unavailable
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.namespaces import Namespaces
from weightrelay.local.synth import Synth
from weightrelay.local.topology import plan_hosts

MODEL_BYTES, CHANGED = 28_000_000, 0.25  # a delta of about 2 MB
NIC_BITS_PER_S, LINK_BITS_PER_S, ROUND_TRIP_S = 32e6, 1e9, 0.002
WARM_UPS = 2  # the keyframe, before the NICs are shaped, and one delta after
REST_S = Settings().min_publish_interval_s * 1.05
TIMEOUT_S = 120.0

Figures = dict[str, Any]


class Spread(NamedTuple):
    delta_bytes: int
    spread_s: float  # by the clock that both designs share
    before_s: float = 0.0  # from the call of `publish` until that starts
    after_s: float = 0.0  # from when it stops until the last worker has swapped


@dataclass(frozen=True)
class Trial:
    spread: Spread
    # What the busiest host of each role sent, headers and control traffic included, in deltas.
    relay_copies: float
    worker_copies: float
    load: float


def run_workers(workers: int, versions: int, seed: int) -> tuple[Figures, list[bytes]]:
    """Returns the deltas too."""
    network, synth = Namespaces(LINK_BITS_PER_S, (ROUND_TRIP_S,)), Synth(MODEL_BYTES, CHANGED, seed)
    trials, deltas = [], list[bytes]()
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, regions=1, workers=workers, network=network) as local,
        weightrelay.Publisher(local.config_path) as publisher,
    ):

        def publish() -> Spread:
            called_s = time.time()
            number = publisher.publish(synth.tensors).number
            times_s = [_times_s(local, worker.name, number) for worker in local.cluster.workers]
            received_s, swapped_s = map(max, zip(*times_s, strict=True))
            copies = [
                stored(local.data_dir(store.name), f"attempts/{number}-*/p*")
                for store in local.cluster.stores
            ]
            began_s = min(it.file.stat().st_mtime for files in copies for it in files)
            deltas.append(b"".join(file.read_bytes() for file in max(copies, key=len)))
            return Spread(
                len(deltas[-1]), received_s - began_s, began_s - called_s, swapped_s - received_s
            )

        for index in range(WARM_UPS + versions):
            if index == 0:
                publish()
                _shape_nics(network, workers)
            else:
                trials.append(_trial(network, workers, publish))
            rested_s = time.monotonic() + REST_S
            _check_workers(local, synth)
            synth.step()
            time.sleep(max(rested_s - time.monotonic(), 0))
    return _figures(workers, trials[-versions:]), deltas[-versions:]


def run_torrent(workers: int, deltas: list[bytes], seed: int) -> Figures:
    from benchmarks.alternatives.torrent import Tuning, spread  # libtorrent is optional

    network = Namespaces(LINK_BITS_PER_S, (ROUND_TRIP_S,))
    chance, hosts = random.Random(seed), plan_hosts(1, workers)
    store = next(host.name for host in hosts if host.role == "store")
    relays = [host.name for host in hosts if host.role == "relay"]
    with network.open("torrent", hosts) as placements:
        _shape_nics(network, workers)
        ips = {
            host.name: placements[host.name].ip
            for host in hosts
            if host.region or host.name == store
        }

        def send(delta: bytes) -> Callable[[], Spread]:
            arguments = delta, network, ips, store, relays, Tuning(), chance
            return lambda: Spread(len(delta), spread(*arguments))

        trials = [_trial(network, workers, send(delta)) for delta in deltas]
    return _figures(workers, trials) | {"tuning": asdict(Tuning())}


def _shape_nics(network: Namespaces, workers: int) -> None:
    for host in plan_hosts(1, workers):
        if host.region:
            network.shape_nic(host.name, NIC_BITS_PER_S)


def _trial(network: Namespaces, workers: int, send: Callable[[], Spread]) -> Trial:
    hosts = [host for host in plan_hosts(1, workers) if host.region]
    before = {host: network.inside(host.name).sent_bytes("nic") for host in hosts}
    spread = send()
    sent = {host: network.inside(host.name).sent_bytes("nic") - before[host] for host in hosts}
    relay_copies, worker_copies = (
        max(count for host, count in sent.items() if host.role == role) / spread.delta_bytes
        for role in ("relay", "worker")
    )
    return Trial(spread, relay_copies, worker_copies, os.getloadavg()[0])


def _times_s(local: LocalCluster, worker: str, version: int) -> tuple[float, float]:
    """When it had its last piece, and when it swapped. Asking often enough would load it."""
    pattern = rf'^time=(\S+) .*"serving version {version}\b.*?([0-9.]+) s after its last piece'
    line = re.compile(pattern, re.MULTILINE)
    deadline_s = time.monotonic() + TIMEOUT_S
    while not (found := line.search(local.log_path(worker).read_text())):
        if time.monotonic() > deadline_s:
            raise Unavailable(f"{worker} lacks version {version}: {local.last_words(worker)}")
        time.sleep(0.05)
    swapped_s = datetime.fromisoformat(found[1]).timestamp()
    return swapped_s - float(found[2]), swapped_s


def _check_workers(local: LocalCluster, synth: Synth) -> None:
    truth = {name: array.tobytes() for name, array in synth.tensors.items()}
    for worker in local.cluster.workers:
        with weightrelay.attach(local.config_path, worker.name).pin() as served:
            if {name: array.tobytes() for name, array in served.tensors.items()} != truth:
                raise Corrupt(f"{worker.name} serves other bytes than the trainer's")


def _figures(workers: int, trials: list[Trial]) -> Figures:
    rows = [trial.spread._asdict() | asdict(trial) for trial in trials]
    for row in rows:
        del row["spread"]
    medians = {key: statistics.median(row[key] for row in rows) for key in rows[0]}
    return {"workers": workers, **medians, "trials": rows}
