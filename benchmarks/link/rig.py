"""Stores and relays with no workers, a trainer to feed them, and what can be seen from outside."""

import secrets
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from blake3 import blake3

import weightrelay
from benchmarks.fleet.profiles import NIC_LINKS
from benchmarks.fleet.usage import Meter
from tests.stored import Stored, places_in, stored
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.namespaces import Namespaces
from weightrelay.local.synth import Synth
from weightrelay.local.synth_model import Precision
from weightrelay.storage.blobs import indexes_in

Figures = dict[str, Any]
Tensors = Mapping[str, Any]

MB = 1_000_000
PATIENCE_S = 180.0


def make_synth(size_bytes: int, changed: float = 0.03) -> Synth:
    return Synth(size_bytes, changed, secrets.randbits(32), precision=Precision.BF16)


class Rig:
    def __init__(
        self, local: LocalCluster, network: Namespaces, publisher: weightrelay.Publisher
    ) -> None:
        self.local, self.network, self.publisher = local, network, publisher

    def names(self, role: str, region: str | None = None) -> list[str]:
        hosts = self.local.hosts.values()
        return [h.name for h in hosts if h.role == role and region in (None, h.region)]

    def relays(self, region: str = "us") -> list[str]:
        awake = (name for name in self.names("relay", region) if name not in self.local.paused)
        return list(filter(self.local.running, awake))

    @contextmanager
    def frozen(self, region: str = "us") -> Iterator[None]:
        """So that a version waits whole at the stores, and only the link is timed."""
        for name in (relays := self.relays(region)):
            self.local.pause(name)
        yield
        for name in relays:
            self.local.resume(name)

    def pieces(self, name: str, version: int, kind: str = "p") -> list[Stored]:
        return stored(self.local.data_dir(name), f"attempts/{version}-*/{kind}[0-9]*")

    def await_stores(self, version: int) -> int:
        """Until all hold it. Returns how many pieces the last of them had still to copy."""

        def lacking() -> int:
            counts = [len(self.pieces(store, version)) for store in self.names("store")]
            return max(counts) - min(counts)

        lacked, deadline = lacking(), time.monotonic() + PATIENCE_S
        while lacking():
            assert time.monotonic() < deadline, "a store is not catching up"
            time.sleep(0.25)
        return lacked

    def await_version(self, version: int, region: str = "us") -> float:
        """When the last of the region's relays had all of it on its disk, by the wall clock."""
        count = max(len(self.pieces(store, version)) for store in self.names("store"))
        deadline = time.monotonic() + PATIENCE_S
        for name in self.relays(region):
            while len(self.pieces(name, version)) < count:
                assert time.monotonic() < deadline, self.local.last_words(name)
                time.sleep(0.25)
        folders = map(self.local.data_dir, self.relays(region))
        files = (file for it in folders for file in it.glob(f"attempts/{version}-*/p[0-9]*"))
        return max(file.stat().st_mtime for file in files)

    def arrivals(self, name: str, version: int) -> list[tuple[float, int, int]]:
        """When each piece reached a relay's disk, with its size and its index."""
        return sorted(
            (piece.file.stat().st_mtime, piece.stat().st_size, int(piece.name[1:]))
            for piece in self.pieces(name, version)
        )

    def assert_exact(self, version: int, region: str = "us") -> None:
        store = max(self.names("store"), key=lambda name: len(self.pieces(name, version)))
        originals = self._digests(store, version)
        for name in self.relays(region):
            assert self._digests(name, version).items() <= originals.items(), name

    def _digests(self, name: str, version: int) -> dict[str, bytes]:
        """Hashes each piece on a node's disk, and reads a pack's file only once for that."""
        digests: dict[str, bytes] = {}
        for file in self.local.data_dir(name).glob(f"attempts/{version}-*/p[0-9]*"):
            data = file.read_bytes()
            places = places_in(file, data) if indexes_in(file.name) else {file.name: slice(None)}
            digests |= {leaf: blake3(data[place]).digest() for leaf, place in places.items()}
        return digests

    def metric(self, name: str, series: str) -> float:
        lines = self.local.probe(name).ask("/metrics").decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(series))

    def tcp_count(self, role: str, counter: str) -> int:
        total = 0
        for name in filter(self.local.running, self.names(role)):
            lines = Path(f"/proc/{self.local.pid(name)}/net/snmp").read_text().splitlines()
            titles, values = (line.split() for line in lines if line.startswith("Tcp:"))
            total += int(values[titles.index(counter)])
        return total

    def cpu_s(self, role: str) -> float:
        return sum(meter.cpu_s() for meter in self._meters(role))

    def peak_memory_mb(self, role: str) -> int:
        meters = self._meters(role)
        for meter in meters:
            meter.sample()
        return max(meter.peak_memory_bytes for meter in meters) // MB

    def threads(self, role: str) -> int:
        return max(len(list(Path(f"/proc/{m.pid}/task").iterdir())) for m in self._meters(role))

    def _meters(self, role: str) -> list[Meter]:
        names = filter(self.local.running, self.names(role))
        return [Meter(self.local.hosts[name].role, self.local.pid(name)) for name in names]


@contextmanager
def open_rig(
    bits_per_s: float,
    round_trips_s: Sequence[float] = (0.15,),
    relays: int = 2,
    settings: Settings | None = None,
    cpus: Mapping[str, Sequence[int]] | None = None,
) -> Iterator[Rig]:
    nics = {role: links * bits_per_s for role, links in NIC_LINKS.items()}
    network = Namespaces(bits_per_s, round_trips_s, nics)
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, len(round_trips_s), 0, settings, network, cpus, relays) as local,
        weightrelay.Publisher(local.config_path) as publisher,
    ):
        yield Rig(local, network, publisher)
