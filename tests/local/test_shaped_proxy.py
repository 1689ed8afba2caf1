"""Times here are only ever lower bounds, which a busy machine can't break."""

import random
import socket
import socketserver
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pytest

from weightrelay.config import split_address
from weightrelay.local.network import Host, LinkBytes, ShapedProxy

DRAWS = random.Random(1)
HOSTS = [Host("us-relay-1", "relay", "us"), Host("eu-relay-1", "relay", "eu")]


class Doubler(socketserver.StreamRequestHandler):
    """Reads to the end, then answers with all of it twice."""

    def handle(self) -> None:
        with suppress(OSError):
            self.wfile.write(self.rfile.read() * 2)


@pytest.fixture
def store() -> Iterator[str]:
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Doubler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield f"127.0.0.1:{server.server_address[1]}"
        server.shutdown()


@contextmanager
def proxy(rate_bits_per_s: float = 1e9, round_trip_s: float = 0.0) -> Iterator[ShapedProxy]:
    network = ShapedProxy(rate_bits_per_s, [round_trip_s])
    with network.open("test", HOSTS):
        yield network


def send(address: str, data: bytes) -> socket.socket:
    connection = socket.create_connection(split_address(address), timeout=60)
    connection.sendall(data)
    connection.shutdown(socket.SHUT_WR)
    return connection


def exchange(address: str, data: bytes) -> bytes:
    with send(address, data) as connection, connection.makefile("rb") as reply:
        return reply.read()


def test_bytes_arrive_whole_and_are_counted_for_their_own_region_and_direction(store: str) -> None:
    data = DRAWS.randbytes(3_000_001)
    with proxy() as network:
        assert exchange(network.route("eu", store), data) == data * 2
        assert network.link_bytes("eu") == LinkBytes(down=2 * len(data), up=len(data))
        assert network.link_bytes("us") == LinkBytes(down=0, up=0)


def test_all_connections_of_a_region_share_one_rate(store: str) -> None:
    data = DRAWS.randbytes(50_000)
    with proxy(rate_bits_per_s=8e6) as network, ThreadPoolExecutor(6) as pool:
        routes = [network.route("eu", store) for _ in range(2)] * 3
        started_at = time.monotonic()
        assert list(pool.map(exchange, routes, [data] * 6)) == [data * 2] * 6
        assert time.monotonic() - started_at >= 6 * 2 * len(data) / 1e6


def test_a_handshake_and_a_request_take_a_round_trip_each(store: str) -> None:
    with proxy(round_trip_s=0.15) as network:
        route = network.route("eu", store)
        started_at = time.monotonic()
        assert exchange(route, b"x") == b"xx"
        assert time.monotonic() - started_at >= 0.3


def test_a_cut_link_is_silent_until_healed_and_spares_other_regions(store: str) -> None:
    with proxy() as network:
        network.cut("eu")
        with send(network.route("eu", store), b"x") as held:
            assert exchange(network.route("us", store), b"y") == b"yy"
            held.settimeout(0.3)
            with pytest.raises(TimeoutError):
                held.recv(2)
            network.heal("eu")
            held.settimeout(60)
            assert held.recv(2) == b"xx"


def test_a_cut_stops_a_transfer_half_way_and_healing_finishes_it(store: str) -> None:
    data = DRAWS.randbytes(100_000)
    with proxy(rate_bits_per_s=2e6) as network, send(network.route("eu", store), data) as held:
        received = held.recv(1)
        network.cut("eu")
        held.settimeout(0.3)
        with pytest.raises(TimeoutError):
            while more := held.recv(1 << 16):
                received += more
        network.heal("eu")
        held.settimeout(60)
        with held.makefile("rb") as rest:
            assert received + rest.read() == data * 2


def test_a_dead_store_drops_the_connection() -> None:
    with proxy() as network, socket.socket() as dead:
        dead.bind(("127.0.0.1", 0))
        route = network.route("eu", f"127.0.0.1:{dead.getsockname()[1]}")
        with socket.create_connection(split_address(route), timeout=60) as connection:
            assert connection.recv(1) == b""


def test_closing_the_network_ends_its_connections_and_frees_its_ports(store: str) -> None:
    with proxy() as network:
        address = split_address(network.route("eu", store))
        idle = socket.create_connection(address, timeout=60)
        assert exchange(f"{address[0]}:{address[1]}", b"x") == b"xx"
    with idle:
        assert idle.recv(1) == b""
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(address)
