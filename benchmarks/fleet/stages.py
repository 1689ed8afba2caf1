"""Encode, link and apply, each timed alone. No pipeline of them can beat the slowest.

They are what the system can't do without, and nothing else: no HTTP, TLS, disk or log. Encode and
apply run the very code that a publisher's and a worker's threads do.
"""

import math
import mmap
import os
import socket
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from statistics import median
from typing import NamedTuple, TypeVar

import numpy as np

from benchmarks.fleet.conditions import Conditions, Skipped
from benchmarks.fleet.cores import borrowing
from benchmarks.fleet.report import Figures
from benchmarks.fleet.weights import SharedWeights, tensors_of
from weightrelay.codec.piece import Attempt, PieceName, decode_piece, encode_piece
from weightrelay.codec.placement import plan_spans
from weightrelay.codec.tables import Places, decode_rows
from weightrelay.errors import Corrupt, Unavailable
from weightrelay.local.namespaces import Namespaces
from weightrelay.local.network import Network
from weightrelay.net.hedging import rotated
from weightrelay.publisher.base import Base
from weightrelay.publisher.extents import Extents
from weightrelay.publisher.tensors import Arrays
from weightrelay.weights.hashing import hash_weights

T = TypeVar("T")

STAGES = ("encode", "link", "apply")
FULL_SIZE_BYTES = 140_000_000_000
PROJECTED_THREADS = 16
WINDOW_BYTES = 1 << 20  # asked of each connection: well within any kernel's usual buffers
LINK_TRIES = 3  # The first meets TCP's slow start, which is not the link's fault.
SOCKET_TIMEOUT_S = 120.0


class Team(NamedTuple):
    """The cores that encode, and those that apply."""

    encode: Collection[int]
    apply: Collection[int]
    # Each of these applies a delta meanwhile, as the workers on this machine do during a publish.
    beside: Sequence[Collection[int]] = ()


def measure(conditions: Conditions) -> Figures:
    cores = conditions.cores.of_host
    workers = [cores[host.name] for host in conditions.hosts if host.role == "worker"]
    teams = [Team(cores["trainer"], workers[0]), Team(cores["trainer"], workers[0], beside=workers)]
    if not conditions.profile.links_scale:
        many = conditions.all_cores[:PROJECTED_THREADS]
        teams.append(Team(many, many))
    with borrowing(conditions.all_cores):
        (rows, crowded, *projected), deltas = _time_codec(conditions, teams)
    with _links(conditions) as links:
        for row, delta in zip(rows, deltas, strict=True):
            row["link_s"] = min(links.cross(delta) for _ in range(LINK_TRIES))
    figures: Figures = {f"{stage}_s": median(row[f"{stage}_s"] for row in rows) for stage in STAGES}
    figures["slowest"] = max(STAGES, key=lambda stage: figures[f"{stage}_s"])
    figures["threads"] = {"encode": len(teams[0].encode), "apply": len(teams[0].apply)}
    if projected:
        figures["at_140_gb"] = _project(conditions, projected[0], len(teams[-1].encode))
    figures["encode_beside_workers_s"] = median(row["encode_s"] for row in crowded)
    return figures | {"versions": rows}


def _project(conditions: Conditions, rows: list[Figures], threads: int) -> Figures:
    """The codec's work is the same for every chunk, so its time grows with the size."""
    scale = FULL_SIZE_BYTES / conditions.profile.size_bytes
    keys = ("encode_s", "apply_s", "size_bytes")
    scaled = {key: scale * median(row[key] for row in rows) for key in keys}
    return scaled | {"threads": threads, "versions": rows}


def _time_codec(
    conditions: Conditions, teams: Sequence[Team]
) -> tuple[list[list[Figures]], list[bytes]]:
    """Returns each team's figures for each delta, and the deltas. The versions are made once."""
    tables: list[list[Figures]] = [[] for _ in teams]
    deltas = []
    with conditions.versions() as versions:
        weights = next(versions)
        layout, spans = weights.layout, plan_spans(weights.layout)
        encoders, applier = [Encoder(weights) for _ in teams], Applier(weights)
        for encoder in encoders:
            _timed(conditions.all_cores, encoder.encode, spans)
        for expected, _ in zip(conditions.hashes[1:], versions, strict=True):
            if weights.layout != layout:
                raise Skipped("the layout changes between versions")
            applier.swap()
            pieces: list[bytes] = []
            for team, encoder, rows in zip(teams, encoders, tables, strict=True):
                with ThreadPoolExecutor(len(team.beside) or 1) as pool:
                    for turn, cpus in enumerate(team.beside):  # apart, so as to share no cache
                        first = turn * len(pieces) // len(team.beside)
                        pool.submit(_timed, cpus, applier.apply, rotated(pieces, first))
                    pieces, encode_s = _timed(team.encode, encoder.encode, spans)
                hashes, apply_s = _timed(team.apply, applier.apply, pieces)
                if hash_weights(layout, b"".join(hashes)) != expected:
                    raise Corrupt("the codec, timed alone, gave wrong bits")
                times = {"encode_s": encode_s, "apply_s": apply_s, "load": os.getloadavg()[0]}
                rows.append({"size_bytes": sum(map(len, pieces))} | times)
            deltas.append(b"".join(pieces))
    return tables, deltas


def _timed(
    cpus: Collection[int], work: Callable[[T], bytes], items: Sequence[T]
) -> tuple[list[bytes], float]:
    with ThreadPoolExecutor(len(cpus), "stage", os.sched_setaffinity, (0, cpus)) as pool:
        started_at = time.monotonic()
        return list(pool.map(work, items)), time.monotonic() - started_at


class Encoder:
    """Copies, hashes and codes each chunk, and keeps the copy as the next base."""

    def __init__(self, weights: SharedWeights) -> None:
        self._arrays = Arrays(tensors_of(weights.layout, weights.data))
        self._base = Base(Extents.whole(weights.layout, range(weights.layout.chunk_count)))

    def encode(self, span: range) -> bytes:
        rows, name = slice(span.start, span.stop), PieceName(Attempt(1, 1, 1), span.start)
        made = self._base.advance(rows, self._arrays.places(self._base.extents[rows]), delta=True)
        return encode_piece(name, span.start, [made.body], sizes_bytes=made.sizes)


class Applier:
    """Decodes from the active buffer into the standby one, and hashes what it made."""

    def __init__(self, weights: SharedWeights) -> None:
        self._layout = weights.layout
        with ThreadPoolExecutor() as pool:
            self._active, self._standby = pool.map(_shared_copy, [weights] * 2)

    def apply(self, data: bytes) -> bytes:
        """Returns the hashes of the piece's chunks."""
        piece = decode_piece(data)
        layout, rows = self._layout, slice(piece.span.start, piece.span.stop)
        base, out = (
            Places([buffer], layout.chunk_edges_bytes[rows], layout.chunk_sizes_bytes[rows])
            for buffer in (self._active, self._standby)
        )
        codings = Places.end_to_end(piece.payload, piece.sizes_bytes)
        return decode_rows([codings], base, out, layout.chunk_dtypes[rows]).hashes.tobytes()

    def swap(self) -> None:
        self._active, self._standby = self._standby, self._active


def _shared_copy(weights: SharedWeights) -> memoryview:
    memory = memoryview(mmap.mmap(-1, weights.layout.size_bytes))
    np.copyto(np.asarray(memory), weights.data)
    return memory


class Links:
    """Plain TCP connections from a store to a relay of each region."""

    def __init__(self, ends: Mapping[str, list[tuple[socket.socket, socket.socket]]]) -> None:
        self._ends = ends

    def cross(self, data: bytes) -> float:
        """From the first byte sent until the last has arrived, in every region."""
        with ThreadPoolExecutor(2 * sum(map(len, self._ends.values()))) as pool:
            started_at, transfers = time.monotonic(), []
            for ends in self._ends.values():
                shares = np.array_split(np.frombuffer(data, np.uint8), len(ends))
                for (sender, receiver), share in zip(ends, shares, strict=True):
                    transfers.append(pool.submit(sender.sendall, share.data))
                    transfers.append(pool.submit(_receive, receiver, len(share)))
            for transfer in transfers:
                transfer.result()
            return time.monotonic() - started_at


def _receive(receiver: socket.socket, size_bytes: int) -> None:
    buffer = bytearray(256 << 10)
    while size_bytes:
        if not (count := receiver.recv_into(buffer)):
            raise Unavailable("a connection over the link closed early")
        size_bytes -= count


@contextmanager
def _links(conditions: Conditions) -> Iterator[Links]:
    profile, network = conditions.profile, conditions.network()
    hosts = [host for host in conditions.hosts if host.role in ("store", "relay")]
    with network.open("stages", hosts) as placements, ExitStack() as stack:
        ip = placements["store-1"].ip
        with _on(network, "store-1"):
            listener = stack.enter_context(socket.create_server((ip, 0)))
        listener.settimeout(SOCKET_TIMEOUT_S)

        def connect(region: str, address: str) -> tuple[socket.socket, socket.socket]:
            host, port = address.split(":")
            with _on(network, f"{region}-relay-1"):
                receiver = socket.create_connection((host, int(port)), SOCKET_TIMEOUT_S)
            sender, _ = listener.accept()
            sender.settimeout(SOCKET_TIMEOUT_S)
            sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return stack.enter_context(sender), stack.enter_context(receiver)

        ends = {}
        for region, round_trip_s in zip(conditions.regions, profile.round_trips_s, strict=True):
            address = network.route(region, f"{ip}:{listener.getsockname()[1]}")
            count = math.ceil(profile.link_bits_per_s / 8 * round_trip_s / WINDOW_BYTES)
            ends[region] = [connect(region, address) for _ in range(count)]
        yield Links(ends)


def _on(network: Network, host: str) -> AbstractContextManager[None]:
    return network.inside(host).entered() if isinstance(network, Namespaces) else nullcontext()
