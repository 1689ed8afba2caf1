"""Measures the simulator's costs on real nodes: the CPU time of each one's event loop.

One relay and one worker run on loopback, with TLS. Deltas come in pieces of one span, and then in
pieces as large as those of 140 GB, which tells the cost of a request from that of its bytes.
"""

import asyncio
import secrets
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from unittest.mock import patch

import weightrelay
from benchmarks.fanout.jobs import Cost, Costs
from benchmarks.process import loop_cpu_s
from weightrelay.codec import piece
from weightrelay.config import Settings
from weightrelay.io.keys.keyring import Keyring, Role
from weightrelay.io.net.client import Client
from weightrelay.io.process.tasks import each
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.synth import Synth
from weightrelay.protocol import messages
from weightrelay.protocol.heads import NONCE_BYTES, HeadQuery

MODEL_BYTES = 2_000_000_000
DELTAS = 3  # of each kind
POLLERS, POLLS = 625, 6
RELAY, WORKER = "us-relay-1", "us-worker-1"


def calibrate(seed: int) -> Costs:
    settings = Settings(cutoff_s=9, scrub_pause_s=3600)
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, regions=1, workers=1, relays=1, settings=settings) as local,
    ):
        synth = Synth(MODEL_BYTES, 0.03, seed)
        small = _publish(local, synth, least_pieces=MODEL_BYTES // piece.MAX_SPAN_BYTES)
        large = _publish(local, synth, least_pieces=1)
        return asyncio.run(_measure(local, small, large))


class Spent:
    """The mean piece of one version, and what it cost each node's loop."""

    def __init__(self, local: LocalCluster, version: int, loop_s: dict[str, float]) -> None:
        files = pieces_of(local, RELAY, version)
        self.paths = [f"/pieces/{file.parent.name}/{file.name}" for file in files]
        self.piece_bytes = statistics.mean(file.stat().st_size for file in files)
        self.piece_s = {name: spent_s / len(files) for name, spent_s in loop_s.items()}


def pieces_of(local: LocalCluster, node: str, version: int) -> list[Path]:
    return sorted(local.data_dir(node).glob(f"attempts/{version}-*/p*"))


def _publish(local: LocalCluster, synth: Synth, least_pieces: int) -> list[Spent]:
    """Leaves out a publisher's first version, which is a keyframe or waits for its fence."""
    spent = []
    with (
        patch.object(piece, "_LEAST_DELTA_PIECES", least_pieces),
        weightrelay.Publisher(local.config_path) as publisher,
    ):
        for _ in range(1 + DELTAS):
            before_s = {name: loop_cpu_s(local.pid(name)) for name in (RELAY, WORKER)}
            number = publisher.publish(synth.tensors).number
            while f"serving version {number}," not in local.log_path(WORKER).read_text():
                time.sleep(0.05)  # Asking the worker would cost its loop something.
            loop_s = {name: loop_cpu_s(local.pid(name)) - before_s[name] for name in before_s}
            spent.append(Spent(local, number, loop_s))
            synth.step()
            time.sleep(local.cluster.settings.spacing_s)  # or `publish` would, and be counted
    return spent[1:]


async def _measure(local: LocalCluster, small: list[Spent], large: list[Spent]) -> Costs:
    async def cost_s(node: str, count: int, work: Callable[[], Awaitable[object]]) -> float:
        await work()  # opens the connections
        before_s = loop_cpu_s(local.pid(node))
        await work()
        return (loop_cpu_s(local.pid(node)) - before_s) / count

    async def serve_s(node: str, delta: Spent) -> float:
        async def get(path: str) -> None:
            await client.transfer(local.address(node), "GET", path, limit_bytes=1 << 25)

        # Few at once: a version at full size comes as a trickle, and little work is batched.
        paths = delta.paths * 10
        return await cost_s(node, len(paths), lambda: each(paths, get, width=4))

    async def poll(number: int) -> None:
        head, address = 2 * (1 + DELTAS), f"127.0.0.1:{10_000 + number}"  # Nobody is sent there.
        for _ in range(POLLS):
            query = HeadQuery(secrets.token_bytes(NONCE_BYTES), head, False, address, head)
            body = messages.encode(query)
            await client.request(local.address(RELAY), "POST", "/head", body, timeout_s=60)

    def line(small_s: float, large_s: float) -> Cost:
        byte_s = (large_s - small_s) / (large[-1].piece_bytes - small[-1].piece_bytes)
        return Cost(small_s - byte_s * small[-1].piece_bytes, byte_s)

    def spent(node: str) -> Cost:
        return line(*(statistics.median(d.piece_s[node] for d in kind) for kind in (small, large)))

    async with Client(local.cluster, Keyring(local.cluster, Role.WORKER)) as client:
        relay_serve, worker_serve = [
            line(await serve_s(node, small[-1]), await serve_s(node, large[-1]))
            for node in (RELAY, WORKER)
        ]
        polls = POLLERS * POLLS
        poll_s = await cost_s(RELAY, polls, lambda: each(range(POLLERS), poll, width=POLLERS))
    relay_fetch = Cost(
        *(both - serve for both, serve in zip(spent(RELAY), relay_serve, strict=True))
    )
    return Costs(
        spent(WORKER), worker_serve, relay_fetch, relay_serve, Cost(poll_s, worker_serve.byte_s)
    )
