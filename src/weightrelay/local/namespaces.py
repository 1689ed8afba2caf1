"""A network made and shaped by the kernel. It needs root, and iproute2.

    host ─NIC─┐                                ┌─NIC─ host
    host ─NIC─┴─ trainer's site ══ link ══ region's site ─NIC─ host       (a link for each region)

Each host and each site is a namespace; a site is a bridge and a router. One more namespace, the
observer, has an unshaped cable of its own to every host. The thread that opens the network moves
there, so its probes cost no link or NIC anything, and get through any partition.

All addresses are in 127.0.0.0/8, so one that is used outside by mistake never leaves the machine.
"""

import math
import os
import resource
import shutil
import subprocess
import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import cache
from itertools import cycle
from typing import IO

from weightrelay.errors import BadConfig
from weightrelay.local import delay_line
from weightrelay.local.netns import Namespace
from weightrelay.local.network import ROUND_TRIPS_S, Host, LinkBytes, Placement, Role
from weightrelay.net.transport import CONTROL_TOS

FRAME_BYTES = 1514  # an MTU of 1500, and the Ethernet header
BURST_S = 0.004
NIC_QUEUE_S = 0.020
MIN_QUEUE_FRAMES = 64
# Below this rate a link carries single packets, and is acknowledged as a slow wire would be.
# Above it the delay line could not keep up, so trains of packets stay whole, as in a fast NIC.
SINGLE_PACKETS_BITS_PER_S = 500e6
# One delay line carries about this much, so a faster link gets several, which share its flows.
DELAY_LINE_BITS_PER_S = 2.5e9
MOST_DELAY_LINES = 4
# What docs/configuration.md asks of stores and relays on a fast link. Slower links go without.
FAST_LINK_BITS_PER_S = 1e9
FAST_LINK_SYSCTLS = {
    "net.ipv4.tcp_wmem": "4096 16384 134217728",
    "net.ipv4.tcp_rmem": "4096 131072 134217728",
    "net.ipv4.tcp_slow_start_after_idle": "0",
}
MAX_SITE_HOSTS = 1000  # A bridge has 1023 ports.
OBSERVER_IP = "127.255.0.1"
# Both ends of a cable have one address and ask nobody for it, so no first packet waits for ARP.
CABLE = "address 02:00:00:00:00:01 arp off"


def can_make_namespaces() -> bool:
    if sys.platform != "linux" or not all(map(shutil.which, ("ip", "tc", "nsenter"))):
        return False
    try:
        with Namespace():
            return True
    except OSError:
        return False


@cache
def has_netem() -> bool:
    with Namespace() as namespace:
        try:
            namespace.tc("qdisc add dev lo root netem delay 1ms")
        except BadConfig:
            return False
    return True


@dataclass(frozen=True)
class _Site:
    number: int
    namespace: Namespace

    @property
    def subnet(self) -> str:
        return f"127.{self.number}.0.0/16"

    def ip(self, index: int) -> str:
        """Index 0 is the router."""
        return f"127.{self.number}.{index // 250}.{index % 250 + 1}"


@dataclass(frozen=True)
class _Machine:
    namespace: Namespace
    site: _Site
    index: int

    @property
    def ip(self) -> str:
        return self.site.ip(self.index)

    @property
    def port(self) -> str:
        """The far end of its NIC, in the site, and of its cable, in the observer."""
        return f"host{self.site.number}-{self.index}"


@dataclass
class _Wire:
    """One direction of a link: a device of the site that sends."""

    source: _Site
    target: _Site
    delay_controls: Sequence[IO[bytes]] = ()  # none where netem does the delaying

    @property
    def device(self) -> str:
        return f"link{self.target.number}"

    def shape(self, rate_bits_per_s: float, round_trip_s: float) -> None:
        namespace, delay_s = self.source.namespace, round_trip_s / 2
        # A router's usual queue: one round trip's worth.
        shaper = _shaper(rate_bits_per_s, max(round_trip_s, NIC_QUEUE_S))
        replace = f"qdisc replace dev {self.device}"
        if not self.delay_controls:
            delay = f"netem delay {delay_s * 1e6:.0f}us limit 1000000"
            namespace.tc(f"{replace} root handle 1: {delay}", f"{replace} parent 1:1 {shaper}")
        else:
            for control in self.delay_controls:
                control.write(f"{delay_s}\n".encode())
            namespace.tc(f"{replace} root {shaper}")
        segments = 1 if rate_bits_per_s < SINGLE_PACKETS_BITS_PER_S else 64
        namespace.ip(f"link set {self.device} gso_max_segs {segments}")

    def cut(self) -> None:
        self.source.namespace.ip(f"route replace blackhole {self.target.subnet}")

    def heal(self) -> None:
        self.source.namespace.ip(f"route replace {self.target.subnet} dev {self.device}")


class Namespaces:
    """Regions take the round trips in turn. A role without a NIC rate is left unshaped.

    Only the thread that opens it, and the threads and processes which that one then starts, can
    reach the hosts. The same thread must close it.
    """

    def __init__(
        self,
        rate_bits_per_s: float,
        round_trips_s: Sequence[float] = ROUND_TRIPS_S,
        nics_bits_per_s: Mapping[Role, float] | None = None,
        *,
        shape_control: bool = True,
    ) -> None:
        """Without `shape_control`, marked connections pass NICs freely. Links shape them still."""
        self.shape_control = shape_control
        self.rate_bits_per_s = rate_bits_per_s
        self.round_trips_s = round_trips_s
        self.nics_bits_per_s = nics_bits_per_s or {}
        self._machines: dict[str, _Machine] = {}
        self._links: dict[str, tuple[_Wire, _Wire]] = {}  # down, up

    @contextmanager
    def open(self, cluster: str, hosts: Sequence[Host]) -> Iterator[Mapping[str, Placement]]:
        if not can_make_namespaces():
            raise BadConfig("kernel shaping needs Linux, root, iproute2 and nsenter")
        _allow_descriptors()
        with ExitStack() as stack:
            observer = _new_namespace(stack)
            observer.ip(f"address add {OBSERVER_IP}/32 dev lo")
            regions = list(dict.fromkeys(host.region for host in hosts if host.region))
            sites = {region: _new_site(stack, n) for n, region in enumerate([None, *regions], 1)}
            lines = min(MOST_DELAY_LINES, math.ceil(self.rate_bits_per_s / DELAY_LINE_BITS_PER_S))
            self._links = {r: _new_link(stack, sites[None], sites[r], lines) for r in regions}
            for region, round_trip_s in zip(regions, cycle(self.round_trips_s)):
                self.shape_link(region, self.rate_bits_per_s, round_trip_s)
                self.heal(region)
            self._machines = {}
            for place, site in sites.items():
                self._add_hosts(stack, site, observer, [h for h in hosts if h.region == place])
            stack.enter_context(observer.entered())
            yield {
                name: Placement(machine.ip, ("nsenter", f"--net={machine.namespace.path}"))
                for name, machine in self._machines.items()
            }

    def route(self, region: str, address: str) -> str:
        return address

    def link_bytes(self, region: str) -> LinkBytes:
        return LinkBytes(*(w.source.namespace.sent_bytes(w.device) for w in self._links[region]))

    def cut(self, region: str, *, down: bool = True, up: bool = True) -> None:
        for wire, chosen in zip(self._links[region], (down, up), strict=True):
            if chosen:
                wire.cut()

    def heal(self, region: str) -> None:
        for wire in self._links[region]:
            wire.heal()

    def shape_link(self, region: str, rate_bits_per_s: float, round_trip_s: float) -> None:
        for wire in self._links[region]:
            wire.shape(rate_bits_per_s, round_trip_s)

    def shape_nic(self, host: str, rate_bits_per_s: float) -> None:
        machine, shaper = self._machines[host], _shaper(rate_bits_per_s, NIC_QUEUE_S)
        parent = "root" if self.shape_control else "parent 1:1"
        machine.namespace.tc(f"qdisc replace dev nic {parent} {shaper}")
        machine.site.namespace.tc(f"qdisc replace dev {machine.port} {parent} {shaper}")

    def block(self, senders: Iterable[str], receivers: Iterable[str]) -> None:
        """Loses, without a word, all that these hosts send to those. The way back stays open."""
        # The observer is no router: it drops what is not meant for it.
        ips = [self._machines[name].ip for name in receivers]
        for machine in (self._machines[name] for name in senders):
            machine.namespace.ip(
                *(f"route replace {ip} dev observer src {machine.ip} proto static" for ip in ips)
            )

    def unblock(self, senders: Iterable[str]) -> None:
        for name in senders:
            self._machines[name].namespace.ip("route flush proto static")

    def inside(self, host: str) -> Namespace:
        """`with network.inside(host).entered():` makes sockets that belong to the host."""
        return self._machines[host].namespace

    def _add_hosts(
        self, stack: ExitStack, site: _Site, observer: Namespace, hosts: Sequence[Host]
    ) -> None:
        if len(hosts) > MAX_SITE_HOSTS:
            raise BadConfig(f"a region holds at most {MAX_SITE_HOSTS} hosts: use more regions")
        machines = [_Machine(_new_namespace(stack), site, n + 1) for n in range(len(hosts))]
        self._machines |= {host.name: m for host, m in zip(hosts, machines, strict=True)}
        site.namespace.ip(*(line for machine in machines for line in _nic_commands(machine)))
        observer.ip(*(line for machine in machines for line in _cable_commands(machine)))
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(self._configure, hosts))

    def _configure(self, host: Host) -> None:
        machine = self._machines[host.name]
        ip = machine.ip
        machine.namespace.ip(
            f"address add {ip}/16 dev nic",
            "link set nic up",
            "link set observer up",
            f"route add default via {machine.site.ip(0)} src {ip}",
            f"route add {OBSERVER_IP} dev observer src {ip}",
        )
        if host.role in ("store", "relay") and self.rate_bits_per_s >= FAST_LINK_BITS_PER_S:
            for name, value in FAST_LINK_SYSCTLS.items():
                machine.namespace.sysctl(name, value)
        if not self.shape_control:
            machine.namespace.sysctl("net.ipv4.tcp_reflect_tos", 1)
            machine.namespace.tc(*_bypass_commands("nic"))
            machine.site.namespace.tc(*_bypass_commands(machine.port))
        if host.role in self.nics_bits_per_s:
            self.shape_nic(host.name, self.nics_bits_per_s[host.role])


def _new_namespace(stack: ExitStack) -> Namespace:
    namespace = stack.enter_context(Namespace())
    # A new namespace copies these from the machine, whose values may not suit.
    for scope in ("all", "default"):
        namespace.sysctl(f"net.ipv4.conf.{scope}.route_localnet", 1)
        namespace.sysctl(f"net.ipv4.conf.{scope}.forwarding", 0)
        namespace.sysctl(f"net.ipv4.conf.{scope}.rp_filter", 0)
        namespace.sysctl(f"net.ipv6.conf.{scope}.disable_ipv6", 1)
    namespace.ip(
        "link set lo up", "address del 127.0.0.1/8 dev lo", "address add 127.0.0.1/32 dev lo"
    )
    return namespace


def _new_site(stack: ExitStack, number: int) -> _Site:
    site = _Site(number, _new_namespace(stack))
    site.namespace.sysctl("net.ipv4.ip_forward", 1)
    site.namespace.ip(
        # Left alone, a bridge changes its address as ports join.
        "link add switch address 02:00:00:00:00:02 up type bridge mcast_snooping 0",
        f"address add {site.ip(0)}/16 dev switch",
    )
    return site


def _new_link(stack: ExitStack, trainer: _Site, region: _Site, lines: int) -> tuple[_Wire, _Wire]:
    down, up = _Wire(trainer, region), _Wire(region, trainer)
    if has_netem():
        peer = f"peer name {up.device} netns {region.namespace.path}"
        trainer.namespace.ip(f"link add {down.device} type veth {peer}")
    else:
        taps = [(_open_tap(stack, down), _open_tap(stack, up)) for _ in range(lines)]
        down.delay_controls = [_start_delay_line(stack, near, far) for near, far in taps]
        up.delay_controls = [_start_delay_line(stack, far, near) for near, far in taps]
    for wire in (down, up):
        wire.source.namespace.ip(f"link set {wire.device} {CABLE} txqueuelen 10000 up")
    return down, up


def _open_tap(stack: ExitStack, wire: _Wire) -> int:
    tap = wire.source.namespace.open_tap(wire.device)
    stack.callback(os.close, tap)
    return tap


def _start_delay_line(stack: ExitStack, source: int, sink: int) -> IO[bytes]:
    process = subprocess.Popen(
        # It goes before other work, so that a busy machine does not lengthen the link.
        ["nice", "-n-10", sys.executable, "-IS", delay_line.__file__, str(source), str(sink)],
        stdin=subprocess.PIPE,
        bufsize=0,
        pass_fds=(source, sink),
        start_new_session=True,  # Ctrl-C must not cut the links while nodes are stopping.
    )
    stack.enter_context(process)
    stack.callback(process.kill)
    assert process.stdin is not None
    return process.stdin


def _nic_commands(machine: _Machine) -> list[str]:
    peer = f"peer name nic netns {machine.namespace.path}"
    return [f"link add {machine.port} master switch up type veth {peer}"]


def _cable_commands(machine: _Machine) -> list[str]:
    peer = f"peer name observer {CABLE} netns {machine.namespace.path}"
    return [
        f"link add {machine.port} {CABLE} up type veth {peer}",
        f"route add {machine.ip} dev {machine.port} src {OBSERVER_IP}",
    ]


def _bypass_commands(device: str) -> list[str]:
    """Control traffic leaves at once. The rest goes to class 1:1, where a shaper may be put."""
    is_control = f"protocol ip u32 match ip dsfield {CONTROL_TOS:#x} 0xfc"
    return [
        f"qdisc add dev {device} root handle 1: htb default 1",
        f"class add dev {device} parent 1: classid 1:1 htb rate 100gbit burst 10mb quantum 65536",
        f"filter add dev {device} parent 1: {is_control} flowid 1:",
    ]


def _shaper(rate_bits_per_s: float, queue_s: float) -> str:
    bytes_per_s = rate_bits_per_s / 8
    burst = max(bytes_per_s * BURST_S, 2 * FRAME_BYTES)
    limit = max(bytes_per_s * queue_s, MIN_QUEUE_FRAMES * FRAME_BYTES)
    return f"handle 2: tbf rate {rate_bits_per_s:.0f}bit burst {burst:.0f} limit {limit:.0f}"


def _allow_descriptors() -> None:
    """Each host costs one, and the usual soft limit is 1024."""
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
