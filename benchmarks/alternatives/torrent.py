"""libtorrent spreads a delta from a store, through a region's relays, to its workers.

It keeps a small head start: the store holds the whole file when the clock starts, every host has
the torrent's metadata already, and nothing is encrypted. As with ours, all connections are open.
Each host's session lives in that host's namespace, and finds a peer only by being told of it.
"""

import os
import random
import tempfile
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import libtorrent

from weightrelay.errors import Corrupt, Unavailable
from weightrelay.local.namespaces import Namespaces

PORT = 6881
TIMEOUT_S = 60.0
POLL_S = 0.005

SETTINGS: Any = {
    "enable_dht": False,
    "enable_lsd": False,
    "enable_upnp": False,
    "enable_natpmp": False,
    "dht_bootstrap_nodes": "",
    # Plain TCP: uTP gives way to other traffic on purpose.
    "enable_incoming_utp": False,
    "enable_outgoing_utp": False,
    "out_enc_policy": 2,
    "in_enc_policy": 2,
    # Nobody is choked, and nothing waits long for the next tick.
    "unchoke_slots_limit": -1,
    "tick_interval": 10,
    "connection_speed": 1000,
    "smooth_connects": False,
    "initial_picker_threshold": 0,  # rarest first from the start
    "close_redundant_connections": False,
    "aio_threads": 1,
    "alert_mask": 0,
}


@dataclass(frozen=True)
class Tuning:
    piece_bytes: int = 16 << 10
    neighbours: int = 2  # that each worker connects to; as many again connect to it
    seeded: int = 2  # workers that each relay connects to
    requests: int = 4  # outstanding blocks, on each connection


class Peer:
    def __init__(self, network: Namespaces, name: str, ip: str, tuning: Tuning) -> None:
        self.address = (ip, PORT)
        own = {"listen_interfaces": f"{ip}:{PORT}", "max_out_request_queue": tuning.requests}
        with network.inside(name).entered():  # Its threads start here, and stay.
            self._session = libtorrent.session(SETTINGS | own, 0)  # no plugins, so no peer exchange

    def add(self, torrent: Any, folder: Path) -> None:
        parameters = libtorrent.add_torrent_params()
        parameters.ti, parameters.save_path = libtorrent.torrent_info(torrent), str(folder)
        parameters.flags = 0  # not paused, and not queued
        self.handle = self._session.add_torrent(parameters)

    @property
    def state(self) -> str:
        return str(self.handle.status(0).state)


def spread(
    delta: bytes,
    network: Namespaces,
    ips: dict[str, str],
    store: str,
    relays: Sequence[str],
    tuning: Tuning,
    chance: random.Random,
) -> float:
    """Returns the time until the last worker has it all. The other hosts are the workers."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        files = {host: Path(name, host, "delta") for host in ips}
        for file in files.values():
            file.parent.mkdir()
        files[store].write_bytes(delta)
        torrent = _describe(files[store], tuning.piece_bytes)
        peers = {host: Peer(network, host, ip, tuning) for host, ip in ips.items()}
        for host, peer in peers.items():
            peer.add(torrent, files[host].parent)
        seed, relay_peers = peers.pop(store), [peers.pop(host) for host in relays]
        elapsed_s = _race(seed, relay_peers, list(peers.values()), tuning, chance)
        _until(lambda: all(file.read_bytes() == delta for file in files.values()), Corrupt)
    return elapsed_s


def _race(
    seed: Peer, relays: list[Peer], workers: list[Peer], tuning: Tuning, chance: random.Random
) -> float:
    _until(lambda: seed.state == "seeding")
    _until(lambda: all(peer.state == "downloading" for peer in [*relays, *workers]))
    chance.shuffle(workers)
    pairs = {frozenset((worker, workers[i - 1])) for i, worker in enumerate(workers)}  # a ring
    for worker in workers:
        others = [other for other in workers if other is not worker]
        chosen = chance.sample(others, min(tuning.neighbours - 1, len(others)))
        pairs |= {frozenset((worker, other)) for other in chosen}
    for relay in relays:
        chosen = chance.sample(workers, min(tuning.seeded, len(workers)))
        pairs |= {
            frozenset((relay, other)) for other in [seed, *relays, *chosen] if other is not relay
        }
        # New connections are made only once a second, so all are made ahead, and the relays ask
        # for nothing until the clock starts.
        relay.handle.set_flags(libtorrent.torrent_flags.upload_mode)
    for one, other in pairs:
        one.handle.connect_peer(other.address)
    everyone = [seed, *relays, *workers]
    _until(lambda: sum(peer.handle.status(0).num_peers for peer in everyone) >= 2 * len(pairs))
    time.sleep(0.2)  # for the handshakes
    assert not any(peer.handle.status(0).total_payload_download for peer in everyone)
    began_s, late = time.monotonic(), list(workers)
    for relay in relays:
        relay.handle.unset_flags(libtorrent.torrent_flags.upload_mode)

    def all_have_it() -> bool:
        while late and late[-1].state in ("finished", "seeding"):
            late.pop()
        return not late

    _until(all_have_it)
    return time.monotonic() - began_s


def _describe(file: Path, piece_bytes: int) -> Any:
    storage = libtorrent.file_storage()
    storage.add_file(file.name, file.stat().st_size)
    draft = libtorrent.create_torrent(storage, piece_bytes, libtorrent.create_torrent.v1_only)
    libtorrent.set_piece_hashes(draft, os.fspath(file.parent))
    return draft.generate()


def _until(condition: Callable[[], bool], error: type[Exception] = Unavailable) -> None:
    deadline_s = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline_s:
            raise error(f"libtorrent has not finished a step after {TIMEOUT_S:g} s")
        time.sleep(POLL_S)
