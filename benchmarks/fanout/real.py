"""Real workers, and libtorrent, spread the same deltas through one region with shaped NICs.

The link is fast and the model small, so that little but the fan-out is timed. Our clock starts at
the call of `publish`, and libtorrent's with the delta already on both relays.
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
from typing import Any

import weightrelay
from benchmarks.alternatives.shapes import Shape, nodes_shaped
from benchmarks.fanout.calibrate import pieces_of
from weightrelay.config import Settings
from weightrelay.errors import Corrupt, Unavailable
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.namespaces import Namespaces
from weightrelay.local.synth import Synth
from weightrelay.local.topology import plan_hosts

MODEL_BYTES, CHANGED = 28_000_000, 0.25  # a delta of about 2 MB
NIC_BITS_PER_S, LINK_BITS_PER_S, ROUND_TRIP_S = 32e6, 1e9, 0.002
WARM_UPS = 2  # the keyframe, before the NICs are shaped, and one delta after
REST_S = Settings().spacing_s * 1.05
TIMEOUT_S = 120.0

Figures = dict[str, Any]


@dataclass(frozen=True)
class Trial:
    time_to_fleet_s: float
    delta_bytes: int
    # What the busiest host of each role sent, headers and control traffic included, in deltas.
    relay_copies: float
    worker_copies: float
    load: float


def run_workers(
    workers: int, shape: Shape, versions: int, seed: int
) -> tuple[Figures, list[bytes]]:
    """Returns the deltas too."""
    network, synth = Namespaces(LINK_BITS_PER_S, (ROUND_TRIP_S,)), Synth(MODEL_BYTES, CHANGED, seed)
    trials, deltas = [], list[bytes]()
    with (
        tempfile.TemporaryDirectory() as folder,
        nodes_shaped(shape),
        LocalCluster(folder, regions=1, workers=workers, network=network) as local,
        weightrelay.Publisher(local.config_path) as publisher,
    ):

        def publish() -> tuple[float, int]:
            began_s = time.time()
            number = publisher.publish(synth.tensors).number
            done_s = max(_swapped_at_s(local, w.name, number) for w in local.cluster.workers)
            deltas.append(b"".join(p.read_bytes() for p in pieces_of(local, "store-1", number)))
            return done_s - began_s, len(deltas[-1])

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
    return _figures(workers, trials[-versions:]) | {"shape": asdict(shape)}, deltas[-versions:]


def run_torrent(workers: int, deltas: list[bytes], seed: int) -> Figures:
    from benchmarks.alternatives.torrent import Tuning, spread  # libtorrent is optional

    network = Namespaces(LINK_BITS_PER_S, (ROUND_TRIP_S,))
    chance, hosts = random.Random(seed), plan_hosts(1, workers)
    relays = [host.name for host in hosts if host.role == "relay"]
    with network.open("torrent", hosts) as placements:
        _shape_nics(network, workers)
        ips = {host.name: placements[host.name].ip for host in hosts if host.region}

        def send(delta: bytes) -> Callable[[], tuple[float, int]]:
            return lambda: (spread(delta, network, ips, relays, Tuning(), chance), len(delta))

        trials = [_trial(network, workers, send(delta)) for delta in deltas]
    return _figures(workers, trials) | {"tuning": asdict(Tuning())}


def _shape_nics(network: Namespaces, workers: int) -> None:
    for host in plan_hosts(1, workers):
        if host.region:
            network.shape_nic(host.name, NIC_BITS_PER_S)


def _trial(network: Namespaces, workers: int, send: Callable[[], tuple[float, int]]) -> Trial:
    hosts = [host for host in plan_hosts(1, workers) if host.region]
    before = {host: network.inside(host.name).sent_bytes("nic") for host in hosts}
    elapsed_s, size_bytes = send()
    sent = {host: network.inside(host.name).sent_bytes("nic") - before[host] for host in hosts}
    relay_copies, worker_copies = (
        max(count for host, count in sent.items() if host.role == role) / size_bytes
        for role in ("relay", "worker")
    )
    return Trial(elapsed_s, size_bytes, relay_copies, worker_copies, os.getloadavg()[0])


def _swapped_at_s(local: LocalCluster, worker: str, version: int) -> float:
    """From its log, since asking often enough would load the workers."""
    line = re.compile(rf'^time=(\S+) .*"serving version {version}\b', re.MULTILINE)
    deadline_s = time.monotonic() + TIMEOUT_S
    while not (found := line.search(local.log_path(worker).read_text())):
        if time.monotonic() > deadline_s:
            raise Unavailable(f"{worker} lacks version {version}: {local.last_words(worker)}")
        time.sleep(0.05)
    return datetime.fromisoformat(found[1]).timestamp()


def _check_workers(local: LocalCluster, synth: Synth) -> None:
    truth = {name: array.tobytes() for name, array in synth.tensors.items()}
    for worker in local.cluster.workers:
        with weightrelay.attach(local.config_path, worker.name).pin() as served:
            if {name: array.tobytes() for name, array in served.tensors.items()} != truth:
                raise Corrupt(f"{worker.name} serves other bytes than the trainer's")


def _figures(workers: int, trials: list[Trial]) -> Figures:
    rows = [asdict(trial) for trial in trials]
    medians = {key: statistics.median(row[key] for row in rows) for key in rows[0]}
    return {"workers": workers, **medians, "trials": rows}
