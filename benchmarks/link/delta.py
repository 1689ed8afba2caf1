"""A delta of 140 GB crosses the link into two relays: 1,143 pieces of 1.4 MB, with TLS.

No model that fits here makes such a delta, so the pieces are signed noise. They wait at the stores
until the clock starts, which is when the trainer announces them as a pending version. The time thus
includes the news, the standing requests, and each piece's check and write at both relays.
"""

import asyncio
import os
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Annotated
from unittest import mock

import typer

from benchmarks.fleet.profiles import NIC_LINKS
from benchmarks.link import lossy_line
from benchmarks.link.rig import Rig
from weightrelay.codec.piece import Attempt, PieceName, encode_piece
from weightrelay.config import Settings, load_cluster
from weightrelay.local import delay_line, namespaces
from weightrelay.local.launcher import LocalCluster
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.announcements import PendingVersion
from weightrelay.runtime.tasks import map_bounded
from weightrelay.storage.stores import Stores

ROUND_TRIP_S, INDEXES_PER_RANGE = 0.15, 16


@contextmanager
def _rig(bits_per_s: float, queue_s: float, loss: float) -> Iterator[Rig]:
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
        yield Rig(enter(LocalCluster(folder, 1, 0, settings, network)), network, mock.Mock())


async def _cross(rig: Rig, pieces: int, piece_bytes: int, rests_s: list[float]) -> None:
    cluster, noise = load_cluster(rig.local.config_path), os.urandom(piece_bytes + pieces)
    async with Client(cluster, Keyring(cluster, Role.TRAINER)) as client:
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
            sent_bytes, loops_s = _sent_bytes(rig), _loops_s(rig)
            began_at = time.time()
            stores.announce(PendingVersion(attempt, None, pieces))
            await asyncio.sleep(1.5)
            took_s = await asyncio.to_thread(rig.await_version, version) - began_at
            size_bytes = pieces * piece_bytes
            copies = (_sent_bytes(rig) - sent_bytes) / size_bytes
            used = {it: (s - loops_s[it]) * 1e9 / size_bytes for it, s in _loops_s(rig).items()}
            rig.assert_exact(version)
            print(
                f"after {rest_s:.0f} s of rest" if version > 1 else "on new connections",
                f"{took_s:.2f} s, {copies:.3f} copies; each quarter in the region:",
                *(f"{at - began_at:.2f}" for at in _quarters_crossed_at(rig, version)),
                "s; loops, s/GB:",
                *(
                    f"{role} {max(map(used.__getitem__, rig.names(role))):.2f}"
                    for role in ("relay", "store")
                ),
                flush=True,
            )
            for path in (it for name in used for it in rig.pieces(name, version)):
                path.unlink()


async def _until_on_every_store(rig: Rig, version: int) -> None:
    """Or until no more come: a trainer waits for two stores, and may give up on the third."""

    def count() -> int:
        return sum(len(rig.pieces(store, version)) for store in rig.names("store"))

    before = 0
    while before < (before := count()):
        await asyncio.sleep(0.3)


def _quarters_crossed_at(rig: Rig, version: int) -> list[float]:
    """When some relay had the first piece, a quarter of them, and so on."""
    arrivals = (it for relay in rig.relays() for it in rig.arrivals(relay, version))
    times = sorted({index: at for at, _, index in sorted(arrivals, reverse=True)}.values())
    return [times[(len(times) - 1) * quarter // 4] for quarter in range(5)]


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
    loss: float = 0.0,
) -> None:
    """One delta on new connections, and one more after each of RESTS_S: by default 3, 3 and 90.

    It needs root, and room for five copies of the delta.
    """
    with _rig(gbit_per_s * 1e9, queue_s, loss) as rig:
        asyncio.run(_cross(rig, pieces, piece_bytes, rests_s or [3, 3, 90]))


if __name__ == "__main__":
    typer.run(main)
