"""Measures the simulator's costs on real nodes: the CPU time of each one's event loop.

One relay and one worker run on loopback, with TLS. The model is large enough to have pieces of the
same size as those of 140 GB.
"""

import asyncio
import secrets
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import weightrelay
from benchmarks.fanout.jobs import Costs
from weightrelay.config import Settings
from weightrelay.io.client import Client
from weightrelay.io.keyring import Keyring, Role
from weightrelay.io.tasks import each
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.synth import Synth
from weightrelay.protocol import messages
from weightrelay.protocol.heads import NONCE_BYTES, HeadQuery

MODEL_BYTES = 2_000_000_000
DELTAS = 5
POLLERS, POLLS = 625, 6
RELAY, WORKER = "us-relay-1", "us-worker-1"
PACKET_BYTES = 66


def calibrate(seed: int) -> Costs:
    settings = Settings(scrub_pause_s=3600)
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, regions=1, workers=1, relays=1, settings=settings) as local,
    ):
        keyframe, *deltas = _publish(local, Synth(MODEL_BYTES, 0.03, seed))
        return asyncio.run(_measure(local, keyframe, deltas))


class Spent:
    """The mean piece of one version, and what it cost each node's loop."""

    def __init__(self, local: LocalCluster, version: int, loop_s: dict[str, float]) -> None:
        files = pieces_of(local, RELAY, version)
        self.paths = [f"/pieces/{file.parent.name}/{file.name}" for file in files]
        self.piece_bytes = statistics.mean(file.stat().st_size for file in files)
        self.piece_s = {name: spent_s / len(files) for name, spent_s in loop_s.items()}


def pieces_of(local: LocalCluster, node: str, version: int) -> list[Path]:
    return sorted(local.data_dir(node).glob(f"attempts/{version}-*/p*"))


def _loop_s(local: LocalCluster, name: str) -> float:
    return int(Path(f"/proc/{local.pid(name)}/schedstat").read_text().split()[0]) / 1e9


def _publish(local: LocalCluster, synth: Synth) -> list[Spent]:
    spent = []
    with weightrelay.Publisher(local.config_path) as publisher:
        for step in range(1 + DELTAS):
            before_s = {name: _loop_s(local, name) for name in (RELAY, WORKER)}
            number = publisher.publish(synth.tensors, step=step).number
            while f"serving version {number}" not in local.log_path(WORKER).read_text():
                time.sleep(0.05)  # Asking the worker would cost its loop something.
            loop_s = {name: _loop_s(local, name) - before_s[name] for name in before_s}
            spent.append(Spent(local, number, loop_s))
            synth.step()
    return spent


async def _measure(local: LocalCluster, keyframe: Spent, deltas: list[Spent]) -> Costs:
    async def cost_s(node: str, count: int, work: Callable[[], Awaitable[object]]) -> float:
        await work()  # opens the connections
        before_s = _loop_s(local, node)
        await work()
        return (_loop_s(local, node) - before_s) / count

    async def serve_s(node: str, paths: list[str]) -> float:
        async def get(path: str) -> None:
            await client.transfer(local.address(node), "GET", path, limit_bytes=1 << 25)

        # Few at once: a version at full size comes as a trickle, and little work is batched.
        return await cost_s(node, len(paths), lambda: each(paths, get, width=4))

    async def poll(number: int) -> None:
        head, address = 1 + DELTAS, f"127.0.0.1:{10_000 + number}"  # Nobody is sent there.
        for _ in range(POLLS):
            query = messages.encode(
                HeadQuery(secrets.token_bytes(NONCE_BYTES), head, False, address, head)
            )
            answer = await client.request(
                local.address(RELAY), "POST", "/head", query, timeout_s=60
            )
            answers_bytes.append(len(answer))

    delta, answers_bytes = deltas[-1], list[int]()
    async with Client(local.cluster, Keyring(local.cluster, Role.WORKER)) as client:
        relay_serve_s = await serve_s(RELAY, delta.paths * 10)
        large_serve_s = await serve_s(RELAY, keyframe.paths[:30])
        worker_serve_s = await serve_s(WORKER, delta.paths * 10)
        polls = POLLERS * POLLS
        poll_s = await cost_s(RELAY, polls, lambda: each(range(POLLERS), poll, width=POLLERS))

    fetch_s = {n: statistics.median(d.piece_s[n] for d in deltas) for n in (RELAY, WORKER)}
    more_bytes = keyframe.piece_bytes - delta.piece_bytes
    send_s = (large_serve_s - relay_serve_s) / more_bytes
    receive_s = (keyframe.piece_s[WORKER] - fetch_s[WORKER]) / more_bytes
    return Costs(
        worker_fetch_s=fetch_s[WORKER] - receive_s * delta.piece_bytes,
        worker_serve_s=worker_serve_s - send_s * delta.piece_bytes,
        relay_fetch_s=fetch_s[RELAY] - relay_serve_s - receive_s * delta.piece_bytes,
        relay_serve_s=relay_serve_s - send_s * delta.piece_bytes,
        receive_s_per_byte=receive_s,
        send_s_per_byte=send_s,
        poll_s=poll_s,
        poll_bytes=statistics.mean(answers_bytes) + 150 + 2 * PACKET_BYTES,  # with HTTP and TLS
    )
