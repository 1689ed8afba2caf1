"""Measures what the shaped network really gives: `python -m benchmarks.shaping`, as root."""

import os
import socket
import statistics
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import typer

from benchmarks.fleet.profiles import NIC_LINKS
from weightrelay.local.namespaces import Namespaces, has_netem
from weightrelay.local.network import Host, Placement

REGIONS = ("near", "middle", "far")
BLOCK = bytes(1 << 20)
WARM_UP_S = 4.0


def connect(
    network: Namespaces, places: Mapping[str, Placement], client: str, server: str
) -> tuple[socket.socket, socket.socket]:
    with network.inside(server).entered():
        listener = socket.create_server((places[server].ip, 0))
    with listener, network.inside(client).entered():
        return socket.create_connection(listener.getsockname(), 10), listener.accept()[0]


def round_trip_s(client: socket.socket, server: socket.socket) -> float:
    start = time.perf_counter()
    client.sendall(b"?")
    server.sendall(server.recv(1))
    client.recv(1)
    return time.perf_counter() - start


def flood(sender: socket.socket, duration_s: float) -> None:
    end = time.monotonic() + duration_s
    with sender:
        while time.monotonic() < end:
            sender.sendall(BLOCK)


def drain(receiver: socket.socket, duration_s: float) -> tuple[int, int]:
    """Returns the bytes received in all, and those between the warm-up and the flood's end."""
    start, total, steady, buffer = time.monotonic(), 0, 0, bytearray(len(BLOCK))
    with receiver:
        while size := receiver.recv_into(buffer):
            total += size
            steady += size * (WARM_UP_S < time.monotonic() - start < duration_s)
    return total, steady


def measure(
    network: Namespaces, places: Mapping[str, Placement], region: str, streams: int, time_s: float
) -> str:
    client, server = connect(network, places, region, "store")
    with client, server, ThreadPoolExecutor(2 * streams) as pool:
        idle_s = statistics.median(round_trip_s(client, server) for _ in range(9))
        pairs = [connect(network, places, region, "store") for _ in range(streams)]
        drains = [pool.submit(drain, receiver, time_s) for receiver, _ in pairs]
        for _, sender in pairs:
            pool.submit(flood, sender, time_s)
        busy_s = []
        with suppress(TimeoutError):
            while not drains[0].done():
                busy_s.append(round_trip_s(client, server))
        total, steady = map(sum, zip(*(done.result() for done in drains), strict=True))
    down, up = network.link_bytes(region)
    return (
        f"{region}: round trip {idle_s * 1e3:.1f} ms idle, {statistics.median(busy_s) * 1e3:.1f} "
        f"busy; payload {steady * 8 / (time_s - WARM_UP_S) / 1e6:.1f} Mbit/s; "
        f"link bytes for each byte {down / total:.4f} down, {up / total:.4f} up"
    )


def main(
    mbit: float = 200, streams: int = 4, seconds: float = 10, workers: int = 0, only: str = ""
) -> None:
    """Floods three links at once, or ONLY one. WORKERS more hosts in each region show the cost of
    setting up."""
    flooded = [only] if only else REGIONS
    hosts = [Host("store", "store"), *(Host(region, "relay", region) for region in REGIONS)]
    hosts += [Host(f"{r}{n}", "worker", r) for r in REGIONS for n in range(workers)]
    rate = mbit * 1e6
    nics = {role: links * rate for role, links in NIC_LINKS.items()}
    network = Namespaces(rate, nics_bits_per_s=nics)
    start = time.monotonic()
    with network.open("shaping", hosts) as places, ThreadPoolExecutor() as pool:
        print(f"{len(hosts)} hosts in {time.monotonic() - start:.1f} s; netem: {has_netem()}")
        for line in pool.map(lambda r: measure(network, places, r, streams, seconds), flooded):
            print(line)
        before = os.times()
    after = os.times()
    cpu_s = after.children_user + after.children_system
    print(f"delay lines: {cpu_s - before.children_user - before.children_system:.1f} s of CPU")


if __name__ == "__main__":
    typer.run(main)
