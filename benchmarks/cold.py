"""Many workers start together with nothing, beside a running cluster. It needs root.

With `--serving 0` their region is cold: its relays start with them, on empty disks. Otherwise the
relays and that many workers are running already. Links and NICs have `fleet900`'s ratios to the
model, and the trainer goes on publishing. Each worker's first version is compared with the
trainer's, byte for byte.
"""

import os
import secrets
import shutil
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import pairwise
from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from benchmarks import command
from benchmarks.fleet.__main__ import FRUGAL_MALLOC
from benchmarks.fleet.gauges import Metrics, read_log
from benchmarks.fleet.nursery import ClusterWithNursery
from benchmarks.fleet.profiles import PROFILES, Profile
from benchmarks.fleet.trainer import Trainer
from benchmarks.fleet.weights import Synthetic
from weightrelay.config import Settings
from weightrelay.errors import Stale, Unavailable
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.namespaces import Namespaces
from weightrelay.runtime.units import parse_size
from weightrelay.weights.header import encode_header
from weightrelay.worker.attachment import Attachment

_POLL_S = 0.5
_SETUP_SPEEDUP = 50  # of links and NICs, until the workers start


class Versions:
    """Publishes them, and keeps the file that a worker must have of each."""

    def __init__(
        self, trainer: Trainer, source: Synthetic, until_served: Callable[[int], None]
    ) -> None:
        self._trainer, self._weights, self._steps = trainer, source.weights, iter(source)
        self._until_served = until_served
        self.files: dict[int, bytes] = {}
        self.sizes_bytes: dict[int, int] = {}
        self.lags_s: list[float] = []  # of the workers that were running already

    def publish(self) -> None:
        next(self._steps)
        number, weights = len(self.files) + 1, self._weights
        self.files[number] = encode_header(weights.layout) + weights.data.tobytes()
        done = self._trainer.publish()
        self.sizes_bytes[number] = done.size_bytes
        self._until_served(number)
        self.lags_s.append(time.monotonic() - done.called_at)


def main(
    workers: Annotated[int, Option(min=1, help="That start together.")] = 10,
    serving: Annotated[int, Option(min=0, help="In their region, before they start.")] = 0,
    deltas: Annotated[int, Option(min=0, help="That are published before they start.")] = 2,
    keyframe_every: Annotated[int, Option(min=1, help="Versions between compactions.")] = 20,
    step_s: Annotated[float, Option("--step", min=6, help="Seconds between later ones.")] = 90,
    size: Annotated[str, Option(help="The model's. Links and NICs scale with it.")] = "28MB",
    limit_s: Annotated[float, Option("--limit", help="Seconds after which it gives up.")] = 400,
    seed: Annotated[int | None, Option(min=0, help="By default a fresh one.")] = None,
    logs: Annotated[Path, Option(help="The nodes'.")] = Path("results/cold.logs"),
) -> None:
    seed = secrets.randbits(32) if seed is None else seed
    profile = PROFILES["fleet900"].resized(parse_size(size))
    source, settings = Synthetic(profile, seed), Settings(keyframe_every=keyframe_every)
    with (
        _cluster(profile, settings, workers + serving, logs) as (cluster, network),
        Trainer(cluster, source.weights, os.sched_getaffinity(0)) as trainer,
    ):
        region = cluster.regions[-1]
        relays = [relay.name for relay in cluster.cluster.relays_of(region)]
        fleet = [worker.name for worker in cluster.cluster.workers]
        running, new = fleet[:-workers], fleet[-workers:]
        versions = Versions(trainer, source, lambda it: cluster.wait_for_version(it, running))
        starting = new if serving else relays + new
        for name in starting:
            cluster.wipe(name)
        _shape(cluster, network, profile, _SETUP_SPEEDUP)
        for _ in range(1 + deltas):
            versions.publish()
        while deltas + 1 - (keyframe := read_log(cluster).keyframes[-1]).version >= keyframe_every:
            time.sleep(_POLL_S)
        _shape(cluster, network, profile, 1)

        def total(counter: str) -> list[float]:
            return [
                Metrics(cluster, it).total(counter) if cluster.running(it) else 0 for it in relays
            ]

        crossed_before, sent_before = total("link_bytes"), total("sent_bytes")
        wire_before, began_s = network.link_bytes(region).down, time.monotonic()
        for name in starting:
            cluster.start(name, wait=False)
        launched_s = time.monotonic() - began_s
        carried: list[tuple[float, int]] = []  # over the link, by each poll

        def look() -> None:
            carried.append((time.monotonic() - began_s, network.link_bytes(region).down))

        served_s, wrong = _watch(cluster, versions, new, began_s, step_s, limit_s, look)
        for name in new:  # Or a relay that they have swamped might not answer.
            cluster.kill(name)
        crossed_bytes = sum(total("link_bytes")) - sum(crossed_before)
        wire_bytes = network.link_bytes(region).down - wire_before
        sent_bytes = max(b - a for a, b in zip(sent_before, total("sent_bytes"), strict=True))

    later = (it for version, it in versions.sizes_bytes.items() if version > keyframe.version)
    chain_bytes, s_per_byte = keyframe.size_bytes + sum(later), 8 / profile.link_bits_per_s
    keyframe_s, times_s = keyframe.size_bytes * s_per_byte, sorted(served_s) or [limit_s]
    print(
        f"seed {seed}: {len(served_s)} of {workers} workers served beside {serving}, "
        + (f"WRONG on {wrong}" if wrong else "all exactly"),
        f"the link needs {keyframe_s:.1f} s for the keyframe of version {keyframe.version},"
        f" and {chain_bytes * s_per_byte:.1f} s with the deltas after it",
        f"first {times_s[0]:.1f} s, median {statistics.median(times_s):.1f} s,"
        f" last {times_s[-1]:.1f} s: {times_s[-1] / keyframe_s:.2f} times the keyframe's",
        f"copies of that chain: {crossed_bytes / chain_bytes:.3f} over the link,"
        f" {wire_bytes / chain_bytes:.3f} with headers,"
        f" {sent_bytes / chain_bytes:.2f} from a relay",
        _describe_link(carried, profile.link_bits_per_s / 8),
        f"launching them took {launched_s:.1f} s of that, and a new version reached the others in"
        f" {max(versions.lags_s[1 + deltas :], default=0):.1f} s at worst",
        sep="\n",
    )
    raise typer.Exit(int(bool(wrong) or len(served_s) < workers))


def _describe_link(carried: list[tuple[float, int]], bytes_per_s: float) -> str:
    pairs = pairwise(carried)
    busy = [(a, b) for a, b in pairs if b[1] - a[1] > bytes_per_s * (b[0] - a[0]) / 3]
    if not busy:
        return "the link was never busy"
    (from_s, before), (to_s, after) = busy[0][0], busy[-1][1]
    share = (after - before) / bytes_per_s / (to_s - from_s)
    return f"the link was in use from {from_s:.1f} to {to_s:.1f} s, and {share:.1%} full"


def _watch(
    cluster: LocalCluster,
    versions: Versions,
    workers: list[str],
    began_s: float,
    step_s: float,
    limit_s: float,
    on_poll: Callable[[], None],
) -> tuple[list[float], list[str]]:
    """Returns the seconds after which each gave its first pin, and those whose bytes were wrong."""
    waiting = {name: Attachment(cluster.cluster, name) for name in workers}
    served_s, wrong, publish_at_s = [], [], began_s + step_s / 2
    with ThreadPoolExecutor(1) as pool:
        publishing = pool.submit(lambda: None)
        while waiting and time.monotonic() < began_s + limit_s:
            time.sleep(_POLL_S)
            on_poll()
            if time.monotonic() > publish_at_s:
                publishing.result()
                publishing, publish_at_s = pool.submit(versions.publish), publish_at_s + step_s
            for name, attachment in list(waiting.items()):
                with suppress(Stale, Unavailable), attachment.pin() as pinned:
                    served_s.append(time.monotonic() - began_s)
                    del waiting[name]
                    if pinned.path.read_bytes() != versions.files[pinned.version]:
                        wrong.append(name)
        publishing.result()
    return served_s, wrong


@contextmanager
def _cluster(
    profile: Profile, settings: Settings, workers: int, logs: Path
) -> Iterator[tuple[LocalCluster, Namespaces]]:
    """Two regions. The farther has these workers, and the other has one."""
    shutil.rmtree(logs, ignore_errors=True)
    logs.mkdir(parents=True)
    os.environ.update(FRUGAL_MALLOC)
    link = profile.link_bits_per_s, profile.round_trips_s[-2:]
    network = Namespaces(*link, profile.nics_bits_per_s, shape_control=profile.shape_control)
    with tempfile.TemporaryDirectory(prefix="cluster-", dir=logs.parent) as folder:
        Path(folder, "logs").symlink_to(logs.absolute())
        cluster = ClusterWithNursery(folder, 2, workers, settings, network)
        for name in [it for it in cluster.names if cluster.hosts[it].role == "worker"][1:workers]:
            del cluster.hosts[name]
            cluster.names.remove(name)
        with cluster:
            yield cluster, network


def _shape(cluster: LocalCluster, network: Namespaces, profile: Profile, speedup: float) -> None:
    for region, round_trip_s in zip(cluster.regions, profile.round_trips_s[-2:], strict=True):
        network.shape_link(region, profile.link_bits_per_s * speedup, round_trip_s)
    nics = profile.nics_bits_per_s
    rates = {name: nics[it.role] * speedup for name, it in cluster.hosts.items() if it.role in nics}
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(network.shape_nic, rates, rates.values()))


if __name__ == "__main__":
    command.run(main)
