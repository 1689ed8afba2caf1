"""The demo: publish versions, break things on the way, and check every worker's bytes."""

import shutil
import tempfile
import threading
import time
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray
from rich.console import Console, Group
from rich.filesize import decimal
from rich.live import Live
from rich.table import Table
from rich.text import Text

import weightrelay
from weightrelay.config import Settings
from weightrelay.errors import Corrupt, Unavailable, WeightRelayError
from weightrelay.local.launcher import POLL_S, LocalCluster
from weightrelay.local.network import ShapedProxy
from weightrelay.local.synth import Synth

PAUSED_VERSIONS = 5
PATIENCE_S = 60.0
REFRESH_S = 0.2
BAR_CELLS = 30
HEADING = "version  changed  over a link  vs full weights  to fleet"


@dataclass(frozen=True)
class Delivery:
    version: int
    changed: float | None
    sent_bytes: int  # over the busiest link, as the link counted them
    took_s: float
    note: str


class Display:
    """Events scroll by above a panel of the links and the nodes, which a thread keeps fresh."""

    def __init__(self, local: LocalCluster, size_bytes: int, link_bits_per_s: float) -> None:
        self.head = 0
        self._local = local
        self._size_bytes = size_bytes
        self._link_bits_per_s = link_bits_per_s
        self._deltas: list[Delivery] = []
        self._conclusion = ""
        self._console = Console(highlight=False, markup=False, soft_wrap=False)
        self._live = Live(console=self._console, auto_refresh=False, transient=True)
        self._done = threading.Event()
        self._painter = threading.Thread(target=self._paint, name="display", daemon=True)

    def __enter__(self) -> Self:
        self._console.print(
            f"A {decimal(self._size_bytes)} model, and a {self._link_bits_per_s / 1e6:g} Mbit/s"
            f" link to each region: full weights take {self._full_s:.1f} s.\n",
            style="bold",
        )
        self._console.print(HEADING, style="bold")
        if self._console.is_interactive:
            self._live.start()
            self._painter.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._done.set()
        if self._console.is_interactive:
            self._painter.join()
            self._live.stop()
        if self._conclusion:
            self._console.print(self._panel())
            self._console.print(self._summary(), style="bold", soft_wrap=True)
            self._console.print(self._conclusion, style="bold green", soft_wrap=True)

    def say(self, event: str) -> None:
        self._console.print(f"  {event}", style="cyan")

    def add(self, delivery: Delivery) -> None:
        changed = "" if delivery.changed is None else f"{delivery.changed:.1%}"
        self._console.print(
            f"{delivery.version:>7}  {changed:>7}  {decimal(delivery.sent_bytes):>11}"
            f"  {delivery.sent_bytes / self._size_bytes:>15.1%}  {delivery.took_s:>6.1f} s"
            f"  {delivery.note}".rstrip()
        )
        if delivery.changed is not None:
            self._deltas.append(delivery)

    def conclude(self, conclusion: str) -> None:
        self._conclusion = conclusion

    @property
    def _full_s(self) -> float:
        return self._size_bytes * 8 / self._link_bits_per_s

    def _summary(self) -> str:
        sent_bytes = median(delta.sent_bytes for delta in self._deltas)
        took_s = median(delta.took_s for delta in self._deltas)
        return (
            f"\nThe median delta was {self._size_bytes / sent_bytes:.0f} times smaller than the"
            f" weights, and reached the fleet in {took_s:.1f} s."
        )

    def _paint(self) -> None:
        while not self._done.wait(REFRESH_S):
            self._live.update(self._panel(), refresh=True)

    def _panel(self) -> Group:
        return Group("", self._links(), "", self._nodes())

    def _links(self) -> Table:
        full_bytes = max(self.head, 1) * self._size_bytes
        table = Table.grid(padding=(0, 2))
        table.add_row("full weights each time", Text("█" * BAR_CELLS, "red"), decimal(full_bytes))
        for region in self._local.regions:
            sent_bytes = self._local.network.link_bytes(region).down
            bar = Text("█" * round(BAR_CELLS * min(sent_bytes / full_bytes, 1)), "green")
            table.add_row(f"sent to {region}", bar, decimal(sent_bytes))
        return table

    def _nodes(self) -> Table:
        table = Table.grid(padding=(0, 2))
        cluster = self._local.cluster
        for region in self._local.regions:
            relays = [self._relay(relay.name) for relay in cluster.relays_of(region)]
            workers = [self._worker(each.name) for each in cluster.workers if each.region == region]
            table.add_row(Text(region, "bold"), *relays, *workers)
        return table

    def _relay(self, name: str) -> Text:
        if self._local.running(name):
            return _cell(name, "up  ", "green")
        return _cell(name, "dead", "bold red")

    def _worker(self, name: str) -> Text:
        if name in self._local.paused:
            return _cell(name, f"{'paused':<12}", "bold red")
        try:
            status = self._local.status(name, timeout_s=1.0)
        except Unavailable:
            return _cell(name, f"{'silent':<12}", "bold red")
        version, state = status["version"], status["state"]
        style = (
            "bold red" if state == "stale" else "green" if version >= self.head > 0 else "yellow"
        )
        return _cell(name, f"v{version:<2} {state:<8}", style)


def _cell(name: str, state: str, style: str) -> Text:
    return Text.assemble((name.partition("-")[2], "dim"), " ", (state, style))


@dataclass(frozen=True)
class Setup:
    size_bytes: int
    changed: float
    link_bits_per_s: float
    regions: int
    workers: int
    step_s: float


def play(setup: Setup) -> None:
    synth = Synth(setup.size_bytes, setup.changed, seed=time.time_ns())
    network = ShapedProxy(setup.link_bits_per_s)
    with _scratch_folder() as folder:
        settings = Settings(cutoff_s=3 * setup.step_s, shm_dir=_shm_dir(setup, folder))
        local = LocalCluster(folder, setup.regions, setup.workers, settings, network)
        print(f"Starting {len(local.names)} processes in {folder} ...", flush=True)
        with (
            local,
            weightrelay.Publisher(local.config_path) as publisher,
            Display(local, synth.data.size, setup.link_bits_per_s) as display,
        ):
            timeout_s = PATIENCE_S + 3 * synth.data.size * 8 / setup.link_bits_per_s
            _Demo(local, publisher, synth, display, timeout_s).play()


class _Demo:
    def __init__(
        self,
        local: LocalCluster,
        publisher: weightrelay.Publisher,
        synth: Synth,
        display: Display,
        timeout_s: float,
    ) -> None:
        self._local = local
        self._publisher = publisher
        self._synth = synth
        self._display = display
        self._timeout_s = timeout_s
        self._workers = [worker.name for worker in local.cluster.workers]
        self._head = 0
        self._published_at = 0.0

    def play(self) -> None:
        regions = self._local.regions
        self._display.say("The first version is a keyframe: all the weights, compressed.")
        self._deliver("keyframe")
        self._display.say("From here on, only what changed crosses the links.")
        for _ in range(3):
            self._deliver()
        self._kill_a_relay(f"{regions[1 % len(regions)]}-relay-1")
        self._pause_a_worker(f"{regions[-1]}-worker-1")
        self._cut_a_link(regions[0])
        self._deliver()
        self._check_bytes()

    def _kill_a_relay(self, name: str) -> None:
        with self._delivery(f"{name} killed"):
            self._local.kill(name)
            self._display.say(f"Killed {name} with version {self._head} on its way.")
        self._deliver(f"{name} down")
        self._local.start(name)
        self._display.say(f"The region's other relay carried on. Restarted {name}.")

    def _pause_a_worker(self, name: str) -> None:
        self._local.pause(name)
        self._display.say(f"Paused {name}: it will miss {PAUSED_VERSIONS} versions.")
        for _ in range(PAUSED_VERSIONS):
            self._deliver(f"{name} paused", absent=[name])
        self._local.resume(name)
        self._display.say(f"Resumed {name}, which caught up in {self._wait_for([name]):.1f} s.")

    def _cut_a_link(self, region: str) -> None:
        inside = [worker.name for worker in self._local.cluster.workers if worker.region == region]
        self._local.network.cut(region)
        self._display.say(f"Cut the link to {region}.")
        self._deliver(f"{region} cut off", absent=inside)
        deadline = time.monotonic() + self._local.cluster.settings.lease_s + PATIENCE_S
        while any(self._local.status(name)["state"] != "stale" for name in inside):
            if time.monotonic() > deadline:
                raise Unavailable(f"the workers of {region} are cut off and do not say so")
            time.sleep(POLL_S)
        self._display.say("Its workers report themselves stale, and refuse new rollouts.")
        time.sleep(self._local.cluster.settings.min_publish_interval_s)  # for the viewer to see it
        self._local.network.heal(region)
        self._display.say(f"Healed the link: they were back in {self._wait_for(inside):.1f} s.")

    def _check_bytes(self) -> None:
        for name in self._workers:
            with weightrelay.attach(self._local.config_path, name).pin() as weights:
                if weights.version != self._head or not self._is_trainers(weights.tensors):
                    raise Corrupt(f"{name} does not hold the trainer's bytes: report this as a bug")
        self._display.conclude(
            f"All {len(self._workers)} workers hold version {self._head}, and every one of its"
            f" {self._synth.data.size:,} bytes equals the trainer's."
        )

    def _is_trainers(self, tensors: Mapping[str, NDArray[Any]]) -> bool:
        return tensors.keys() == self._synth.tensors.keys() and all(
            np.array_equal(tensors[name].view(np.uint16), own.view(np.uint16))
            for name, own in self._synth.tensors.items()
        )

    def _deliver(self, note: str = "", absent: Collection[str] = ()) -> None:
        with self._delivery(note, absent):
            pass

    @contextmanager
    def _delivery(self, note: str, absent: Collection[str] = ()) -> Iterator[None]:
        """Publishes the next version, runs the block, and waits for all who are not absent."""
        changed = self._synth.step() if self._head else None
        # `publish` would wait out the interval itself, but that is not time spent on delivery.
        due_at = self._published_at + 1.05 * self._local.cluster.settings.min_publish_interval_s
        time.sleep(max(0, due_at - time.monotonic()))
        before, started_at = self._link_bytes(), time.monotonic()
        self._head = self._publisher.publish(self._synth.tensors, step=self._head).number
        self._published_at = time.monotonic()
        self._display.head = self._head
        yield
        self._wait_for([name for name in self._workers if name not in absent])
        took_s = time.monotonic() - started_at
        sent_bytes = max(now - then for now, then in zip(self._link_bytes(), before, strict=True))
        self._display.add(Delivery(self._head, changed, sent_bytes, took_s, note))

    def _wait_for(self, workers: list[str]) -> float:
        started_at = time.monotonic()
        self._local.wait_for_version(self._head, workers, self._timeout_s)
        return time.monotonic() - started_at

    def _link_bytes(self) -> list[int]:
        return [self._local.network.link_bytes(region).down for region in self._local.regions]


@contextmanager
def _scratch_folder() -> Iterator[Path]:
    """After a failure the logs stay, because the error points to them."""
    folder = doomed = Path(tempfile.mkdtemp(prefix="weightrelay-demo-"))
    try:
        yield folder
    except WeightRelayError:
        doomed = folder / "data"
        raise
    finally:
        shutil.rmtree(doomed, ignore_errors=True)


def _shm_dir(setup: Setup, folder: Path) -> str:
    """A container often has only 64 MB of shared memory, and plain files will do for a demo."""
    usual = Settings().shm_dir
    need_bytes = 2.2 * setup.size_bytes * setup.regions * setup.workers
    return usual if shutil.disk_usage(usual).free > need_bytes else str(folder)
