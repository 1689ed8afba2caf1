"""What lies between the hosts of a cluster on one machine."""

import hashlib
from collections.abc import Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass
from itertools import cycle
from typing import Literal, NamedTuple, Protocol

from weightrelay.errors import BadConfig
from weightrelay.local.link import Link

Role = Literal["trainer", "etcd", "store", "relay", "worker", "monitor", "bucket"]

ROUND_TRIPS_S = (0.040, 0.090, 0.150)


@dataclass(frozen=True)
class Host:
    name: str
    role: Role
    region: str | None = None  # None is the trainer's region, where every link ends.
    # Of a worker that holds a part of the model.
    replica: str | None = None
    part: str | None = None


@dataclass(frozen=True)
class Placement:
    ip: str  # Hosts may share one: the launcher gives every node its own port.
    prefix: tuple[str, ...] = ()  # Runs a command on the host. It must exec, not fork.


class LinkBytes(NamedTuple):
    down: int  # towards the region
    up: int


class Network(Protocol):
    """Every method but `open` works only while the network is open."""

    def open(
        self, cluster: str, hosts: Sequence[Host]
    ) -> AbstractContextManager[Mapping[str, Placement]]:
        """Places each host, by name, and removes every trace on leaving.

        The calling process reaches every host without crossing a link. The same arguments give
        the same addresses again, because etcd keeps its members' addresses on disk.
        """

    def route(self, region: str, address: str) -> str:
        """The host:port by which `region` reaches `address` in the trainer's region."""

    def link_bytes(self, region: str) -> LinkBytes:
        """All that has crossed the region's link since the network was opened."""

    def cut(self, region: str) -> None:
        """Silences the region's link: nothing arrives, and nothing is refused."""

    def heal(self, region: str) -> None: ...


class Loopback:
    """Every host reaches every other directly, at full speed."""

    @contextmanager
    def open(self, cluster: str, hosts: Sequence[Host]) -> Iterator[Mapping[str, Placement]]:
        yield {host.name: Placement(loopback_ip(cluster)) for host in hosts}

    def route(self, region: str, address: str) -> str:
        return address

    def link_bytes(self, region: str) -> LinkBytes:
        raise _no_links()

    def cut(self, region: str) -> None:
        raise _no_links()

    def heal(self, region: str) -> None:
        raise _no_links()


class ShapedProxy:
    """Slow links without root: each region reaches the stores through a proxy in this process.

    It counts payload only, without packet headers. Regions take the round trips in turn.
    """

    def __init__(
        self, rate_bits_per_s: float, round_trips_s: Sequence[float] = ROUND_TRIPS_S
    ) -> None:
        if not rate_bits_per_s > 0:
            raise BadConfig("give the links a rate above zero")
        self.rate_bits_per_s = rate_bits_per_s
        self.round_trips_s = round_trips_s
        self._links: dict[str, Link] = {}

    @contextmanager
    def open(self, cluster: str, hosts: Sequence[Host]) -> Iterator[Mapping[str, Placement]]:
        ip = loopback_ip(cluster)
        regions = dict.fromkeys(host.region for host in hosts if host.region)
        with ExitStack() as stack:
            self._links = {
                region: stack.enter_context(Link(ip, self.rate_bits_per_s, round_trip_s))
                for region, round_trip_s in zip(regions, cycle(self.round_trips_s))
            }
            yield {host.name: Placement(ip) for host in hosts}

    def route(self, region: str, address: str) -> str:
        return self._links[region].forward(address)

    def link_bytes(self, region: str) -> LinkBytes:
        link = self._links[region]
        return LinkBytes(link.down.carried_bytes, link.up.carried_bytes)

    def cut(self, region: str) -> None:
        self._links[region].cut()

    def heal(self, region: str) -> None:
        self._links[region].heal()


def loopback_ip(cluster: str) -> str:
    """The cluster's own among 16 million loopback addresses, so that all can use the same ports."""
    digest = hashlib.sha256(cluster.encode()).digest()
    return ".".join(["127", *(str(1 + byte % 254) for byte in digest[:3])])


def _no_links() -> BadConfig:
    return BadConfig("this cluster has no region links: start it on a shaped network")
