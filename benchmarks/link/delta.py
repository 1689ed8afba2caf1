"""A delta of 140 GB crosses the link into two relays: 1,143 pieces of 1.4 MB, with TLS.

No model that fits here makes such a delta, so the pieces are signed noise. They wait at the stores
until the clock starts, which is when the trainer announces them as a pending version. The time thus
includes the news, the standing requests, and each piece's check at both relays. The clock stops
when both have announced every piece to this program, which subscribes to them as a sibling would.
Their pieces on disk are then compared with a store's, by hash. On a machine of 32 cores, each node
has cores of its own. It writes results/link-delta.json.
"""

import asyncio
import json
import os
import signal
import tempfile
import time
from collections.abc import Iterator
from contextlib import AsyncExitStack, ExitStack, contextmanager
from pathlib import Path
from typing import Annotated, NoReturn
from unittest import mock

import typer

from benchmarks.fleet.profiles import NIC_LINKS
from benchmarks.link import lossy_line
from benchmarks.link.rig import PATIENCE_S, Figures, Rig
from benchmarks.process import deal_cores
from weightrelay.codec.piece import Attempt, PieceName, encode_piece
from weightrelay.config import Settings, load_cluster
from weightrelay.local import delay_line, namespaces
from weightrelay.local.launcher import LocalCluster
from weightrelay.net.channel import Channel
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.announcements import (
    Announcement,
    FromSource,
    PendingVersion,
    Ping,
    Series,
    SourceFrame,
    unpack,
)
from weightrelay.protocol.timing import TIMING
from weightrelay.runtime.tasks import first_of, map_bounded
from weightrelay.storage.stores import Stores

ROUND_TRIP_S, INDEXES_PER_RANGE = 0.15, 16

_CORES = {"store-1": 4, "store-2": 4, "store-3": 4, "us-relay-1": 6, "us-relay-2": 6}

_Offers = list[tuple[float, int]]  # when each announcement came, and its bitmap of pieces


@contextmanager
def _rig(
    bits_per_s: float, queue_s: float, loss: float, cpus: dict[str, list[int]]
) -> Iterator[Rig]:
    nics = {role: links * bits_per_s for role, links in NIC_LINKS.items()}
    network, shaper = namespaces.Namespaces(bits_per_s, [ROUND_TRIP_S], nics), namespaces._shaper
    with ExitStack() as stack:
        enter = stack.enter_context
        enter(mock.patch.object(namespaces, "_shaper", lambda it, s: shaper(it, min(s, queue_s))))
        if loss:
            enter(mock.patch.dict(os.environ, LOSS=str(loss), LINE=delay_line.__file__))
            enter(mock.patch.object(delay_line, "__file__", lossy_line.__file__))
            enter(mock.patch.object(namespaces, "has_netem", return_value=False))
        folder, settings = enter(tempfile.TemporaryDirectory()), Settings(scrub_pause_s=3600.0)
        yield Rig(enter(LocalCluster(folder, 1, 0, settings, network, cpus)), network, mock.Mock())


async def _cross(rig: Rig, pieces: int, piece_bytes: int, rests_s: list[float]) -> list[Figures]:
    cluster, noise = load_cluster(rig.local.config_path), os.urandom(piece_bytes + pieces)
    rows: list[Figures] = []
    async with (
        Client(cluster, Keyring(cluster, Role.TRAINER)) as client,
        Client(cluster, Keyring(cluster, Role.RELAY)) as observer,
    ):
        stores = Stores(cluster, client)

        async def put(name: PieceName) -> None:
            number = name.index // INDEXES_PER_RANGE
            coded = [memoryview(noise)[number : number + piece_bytes]]
            await stores.put(name, encode_piece(name, number, coded, client.keys.sign))

        for version, rest_s in enumerate([0, *rests_s], 1):
            attempt, rested_at = Attempt(version, 1, 1), time.time() + rest_s
            names = (PieceName(attempt, number * INDEXES_PER_RANGE) for number in range(pieces))
            await map_bounded(names, put, width=8)
            await _until_on_every_store(rig, version)
            await asyncio.sleep(max(1.0, rested_at - time.time()))
            pending = PendingVersion(attempt, None, pieces)
            row = await _time_delta(rig, observer, stores, pending, pieces * piece_bytes)
            rows.append({"rest_s": rest_s if version > 1 else None, **row})
            print(_describe(rows[-1]), flush=True)
            for name in (*rig.names("store"), *rig.names("relay")):
                for path in list(rig.local.data_dir(name).glob(f"attempts/{version}-*/p*")):
                    path.unlink()
    return rows


async def _time_delta(
    rig: Rig, observer: Client, stores: Stores, pending: PendingVersion, size_bytes: int
) -> Figures:
    async with AsyncExitStack() as stack:
        channels = [
            await stack.enter_async_context(
                observer.connect(rig.local.address(relay), "/subscribe/relay", PATIENCE_S)
            )
            for relay in rig.relays()
        ]
        sent_bytes, loops_s, cpu_s = _sent_bytes(rig), _loops_s(rig), rig.cpu_s("relay")
        padding_bytes = rig.network.link_bytes("us")[0] if pending.attempt.version == 1 else 0
        began_at = time.time()
        stores.announce(pending)
        async with asyncio.timeout(PATIENCE_S):
            offers = await asyncio.gather(*(_offers_of(it, pending) for it in channels))
    version = pending.attempt.version
    written_at = await asyncio.to_thread(rig.await_version, version)
    copies = (_sent_bytes(rig) - sent_bytes) / size_bytes
    cpu_s = (rig.cpu_s("relay") - cpu_s) / len(channels)
    used = {it: (s - loops_s[it]) * 1e9 / size_bytes for it, s in _loops_s(rig).items()}
    rig.assert_exact(version)
    return {
        "both_relays_s": max(it[-1][0] for it in offers) - began_at,
        "either_relay_s": _in_region_at(offers, pending.ranges) - began_at,
        "written_s": written_at - began_at,
        "copies": copies,
        "warm_up_copies": padding_bytes / size_bytes,
        "relay_tenths_s": [_tenths_s(it, pending.ranges, began_at) for it in offers],
        "relay_cpu_s_per_gb": cpu_s * 1e9 / size_bytes,
        "relay_loop_s_per_gb": max(used[it] for it in rig.names("relay")),
        "store_loop_s_per_gb": max(used[it] for it in rig.names("store")),
        "relay_peak_memory_mb": rig.peak_memory_mb("relay"),
    }


async def _offers_of(channel: Channel, pending: PendingVersion) -> _Offers:
    """Records a relay's announcements of this version until it offers all of the pieces."""

    async def listen() -> _Offers:
        offers: _Offers = []
        while not offers or offers[-1][1].bit_count() < pending.ranges:
            batch: list[FromSource] = await channel.receive(SourceFrame)
            for it in batch:
                if isinstance(it, Announcement) and it.series == Series(pending.attempt):
                    offers.append((time.time(), unpack(it.held)))
        return offers

    async def send_heartbeats() -> NoReturn:
        while True:
            await asyncio.sleep(2 * TIMING.heartbeat_s)  # Until the first, it is no sibling.
            await channel.send([Ping()])

    return await first_of(listen(), send_heartbeats())


def _in_region_at(offers: list[_Offers], pieces: int) -> float:
    """Returns the time from which one relay or the other offered each piece."""
    offered = 0
    for at, held in sorted(offer for it in offers for offer in it):
        if (offered := offered | held).bit_count() >= pieces:
            return at
    raise AssertionError("no relay has offered every piece")


def _tenths_s(offers: _Offers, pieces: int, began_at: float) -> list[float]:
    """Returns how long a relay took to offer each further tenth of the pieces."""
    return [
        round(next(at for at, held in offers if 10 * held.bit_count() >= it * pieces) - began_at, 2)
        for it in range(1, 11)
    ]


def _describe(row: Figures) -> str:
    when = "after {rest_s:.0f} s of rest"
    if row["rest_s"] is None:
        when = "on new connections, whose warm-up cost {warm_up_copies:.3f} copies"
    return (
        when + ": both relays {both_relays_s:.2f} s, either {either_relay_s:.2f} s,"
        " written {written_s:.2f} s, {copies:.3f} copies; s/GB: a relay {relay_cpu_s_per_gb:.2f},"
        " its loop {relay_loop_s_per_gb:.2f}, a store's loop {store_loop_s_per_gb:.2f};"
        " a relay's peak {relay_peak_memory_mb} MB; by tenths {relay_tenths_s}"
    ).format(**row)


async def _until_on_every_store(rig: Rig, version: int) -> None:
    """Or until no more come: a trainer waits for two stores, and may give up on the third."""

    def count() -> int:
        return sum(len(rig.pieces(store, version)) for store in rig.names("store"))

    before = 0
    while before < (before := count()):
        await asyncio.sleep(0.3)


def _sent_bytes(rig: Rig) -> int:
    """With headers, and with what the link then dropped. The way back counts too."""
    sent_bytes = sum(rig.network.inside(it).sent_bytes("nic") for it in rig.names("store"))
    return sent_bytes + rig.network.link_bytes("us")[1]


def _loops_s(rig: Rig) -> dict[str, float]:
    """The processor time of each node's main thread."""
    pids = {name: rig.local.pid(name) for name in (*rig.names("store"), *rig.names("relay"))}
    return {name: loop_s(pid) for name, pid in pids.items()}


def loop_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/task/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def main(
    rests_s: Annotated[list[float] | None, typer.Argument()] = None,
    gbit_per_s: float = 10.0,
    pieces: int = 1143,
    piece_bytes: int = 1_400_000,
    queue_s: float = 0.025,
    loss: Annotated[float, typer.Option(help="The share of packets lost: 0.001 is 0.1%.")] = 0.0,
    unpinned: Annotated[bool, typer.Option(help="Give no node cores of its own.")] = False,
    output: Path = Path("results/link-delta.json"),
) -> None:
    """One delta on new connections, and one more after each of RESTS_S: by default 3, 3 and 90.

    It needs root, and room for five copies of the delta.
    """
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The disks must be deleted.
    cpus = {} if unpinned else deal_cores(_CORES)
    with _rig(gbit_per_s * 1e9, queue_s, loss, cpus) as rig:
        rows = asyncio.run(_cross(rig, pieces, piece_bytes, rests_s or [3, 3, 90]))
    output.parent.mkdir(parents=True, exist_ok=True)
    output.write_text(json.dumps([{**row, "loss": loss} for row in rows], indent=2) + "\n")


if __name__ == "__main__":
    typer.run(main)
