import random
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass

import pytest

from weightrelay.local.namespaces import Namespaces, can_make_namespaces
from weightrelay.local.network import Host, Placement
from weightrelay.net.transport import make_control_socket, make_socket

pytestmark = pytest.mark.skipif(not can_make_namespaces(), reason="needs root and iproute2")

DRAWS = random.Random(1)
HOSTS = [
    Host("store", "store"),
    Host("relay", "relay", "eu"),
    Host("worker", "worker", "eu"),
    Host("far", "relay", "ap"),
]
LINK_BITS_PER_S = 40e6
ROUND_TRIPS_S = (0.02, 0.1)
PORT = 9000
OBSERVER = None


@dataclass
class World:
    network: Namespaces
    places: Mapping[str, Placement]

    @contextmanager
    def on(self, host: str | None) -> Iterator[None]:
        if host is OBSERVER:
            yield
        else:
            with self.network.inside(host).entered():
                yield

    def send(self, sender: str | None, receiver: str, size_bytes: int) -> float:
        """Returns how long it took to connect and deliver."""
        address, data = (self.places[receiver].ip, PORT), DRAWS.randbytes(size_bytes)
        with self.on(receiver):
            listener = socket.create_server(address)
        start = time.monotonic()
        with self.on(sender), listener, socket.create_connection(address, 30) as client:
            server = listener.accept()[0]
            with server, server.makefile("rb") as stream, ThreadPoolExecutor() as pool:
                pool.submit(client.sendall, data)
                assert stream.read(size_bytes) == data
        return time.monotonic() - start

    def hears(self, sender: str | None, receiver: str, timeout_s: float = 10) -> bool:
        address = (self.places[receiver].ip, PORT)
        with self.on(receiver):
            server = socket.socket(type=socket.SOCK_DGRAM)
        with self.on(sender):
            client = socket.socket(type=socket.SOCK_DGRAM)
        with server, client, suppress(TimeoutError):
            server.bind(address)
            server.settimeout(timeout_s)
            client.sendto(b"?", address)
            return server.recv(1) == b"?"
        return False


@pytest.fixture
def world() -> Iterator[World]:
    network = Namespaces(LINK_BITS_PER_S, ROUND_TRIPS_S, {"worker": 100e6})
    with network.open("test", HOSTS) as places:
        yield World(network, places)


def test_a_link_counts_the_headers_of_every_packet(world: World) -> None:
    world.send("store", "relay", 2_000_000)
    down, up = world.network.link_bytes("eu")
    assert down >= 2_000_000 * 1514 / 1460
    assert 0 < up < down / 10
    assert world.network.link_bytes("ap") == (0, 0)


def test_headers_are_counted_on_a_link_fast_enough_to_carry_trains_of_packets(world: World) -> None:
    world.network.shape_link("eu", 10e9, 0.002)
    world.send("store", "relay", 20_000_000)
    assert world.network.link_bytes("eu").down >= 20_000_000 * 1514 / 1460


def test_nothing_is_faster_than_its_rate_or_its_round_trip(world: World) -> None:
    assert world.send("store", "far", 1) >= 1.5 * ROUND_TRIPS_S[1]
    assert world.send("store", "relay", 5_000_000) >= 5_000_000 * 8 / LINK_BITS_PER_S
    world.network.shape_nic("worker", 8e6)
    assert world.send("relay", "worker", 300_000) >= 0.3
    assert world.send("worker", "relay", 300_000) >= 0.3


def test_the_observer_and_neighbours_use_no_link(world: World) -> None:
    world.network.shape_nic("worker", 1e6)
    before = world.network.inside("worker").sent_bytes("nic")
    world.send(OBSERVER, "worker", 1_000_000)
    assert world.network.inside("worker").sent_bytes("nic") == before
    world.send("relay", "worker", 10_000)
    assert world.network.link_bytes("eu") == (0, 0)


def test_a_link_can_be_cut_one_way_and_healed(world: World) -> None:
    world.network.cut("eu", up=False)
    assert not world.hears("store", "relay", timeout_s=0.3)
    assert world.hears("relay", "store")
    assert world.hears("store", "far")
    assert world.hears(OBSERVER, "relay")
    world.network.heal("eu")
    assert world.hears("store", "relay")


def test_hosts_can_be_partitioned_one_way_and_joined_again(world: World) -> None:
    world.network.block(["relay"], ["worker", "store"])
    assert not world.hears("relay", "worker", timeout_s=0.3)
    assert not world.hears("relay", "store", timeout_s=0.3)
    assert world.hears("worker", "relay")
    world.network.unblock(["relay"])
    assert world.hears("relay", "worker")
    assert world.hears("relay", "store")


def test_a_command_runs_on_its_host(world: World) -> None:
    place = world.places["worker"]
    assert place.ip in subprocess.check_output([*place.prefix, "ip", "address"], text=True)


def test_closing_returns_the_caller_to_its_own_network() -> None:
    before = socket.if_nameindex()
    with Namespaces(LINK_BITS_PER_S).open("test", HOSTS):
        assert socket.if_nameindex() != before
    assert socket.if_nameindex() == before


KILLED = """
import sys
from weightrelay.local.namespaces import Namespaces
from weightrelay.local.network import Host
with Namespaces(1e6).open("test", [Host("store", "store"), Host("relay", "relay", "eu")]):
    print("open", flush=True)
    sys.stdin.read()
"""


def test_a_killed_owner_leaves_no_process_and_no_device() -> None:
    before = socket.if_nameindex()
    pipe = subprocess.PIPE
    with subprocess.Popen(
        [sys.executable, "-c", KILLED], stdin=pipe, stdout=pipe, stderr=pipe
    ) as owner:
        assert owner.stdout is not None
        assert owner.stdout.readline() == b"open\n"
        assert socket.if_nameindex() == before
        owner.send_signal(signal.SIGKILL)
        # Its children share its stderr, which ends only when the last of them has gone.
        owner.communicate(timeout=30)


@pytest.mark.parametrize("make", [make_socket, make_control_socket])
def test_only_control_traffic_can_pass_a_nic_unshaped(make: Callable[..., socket.socket]) -> None:
    network = Namespaces(LINK_BITS_PER_S, ROUND_TRIPS_S, {"relay": 100e6}, shape_control=False)
    with network.open("test", HOSTS) as places:
        address, reply = (places["relay"].ip, PORT), DRAWS.randbytes(10_000)
        with network.inside("relay").entered():
            listener = socket.create_server(address)
        with network.inside("worker").entered():
            client = make((socket.AF_INET, socket.SOCK_STREAM, 0))
        with listener, client:
            client.connect(address)
            with listener.accept()[0] as server:
                server.sendall(reply)
                assert client.recv(len(reply), socket.MSG_WAITALL) == reply
        is_shaped = network.inside("relay").sent_bytes("nic") > len(reply)
    assert is_shaped == (make is make_socket)
