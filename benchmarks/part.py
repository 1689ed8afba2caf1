"""What one host of Llama 70B costs: a real worker holds the first stage, and follows 12 relays.

This process plays the trainer, the stores and the relays, without the memory that they would need.
All the part's chunks have the same bits. The other parts' pieces are announced and listed in the
manifest, but don't exist.
"""

import asyncio
import contextlib
import json
import os
import random
import secrets
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import AsyncGenerator, Callable
from functools import partial
from pathlib import Path

import uvloop
from aiohttp import web
from msgspec.structs import replace

from benchmarks.command import run
from benchmarks.machines.large.llama import LAYERS, llama_shapes
from weightrelay.codec.chunk import encode_chunk
from weightrelay.codec.piece import (
    PIECES_PER_RANGE,
    Attempt,
    Item,
    PieceName,
    encode_piece,
)
from weightrelay.config import Cluster, RegionNode, Security, StoreNode, WorkerNode, load_cluster
from weightrelay.errors import Missing
from weightrelay.local.network import loopback_ip
from weightrelay.local.probe import Probe
from weightrelay.local.synth import Synth
from weightrelay.local.synth_model import Precision
from weightrelay.net.access import Routes
from weightrelay.net.authority import Authority
from weightrelay.net.keyring import Keyring, Role
from weightrelay.net.server import serving
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import ItemSet, PendingVersion
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.protocol.placement import deal
from weightrelay.protocol.signed_head import PUBLIC_NONCE, Batch, HeadQuery, sign_head
from weightrelay.relay.seeder import Seeder
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import first_of
from weightrelay.runtime.waiting import Notifier
from weightrelay.transfer.uploader import in_blocks
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import HASH_BYTES, hash_chunk
from weightrelay.weights.layout import CHUNK_BYTES, Layout, Tensor
from weightrelay.weights.parts import Selection

_RELAYS = 12
_LINK_S = 1.3  # A delta's pieces reach the relays over this time.
_BF16 = DTYPES["BF16"]


class Trainer:
    """With the stores. It remembers how to make each item again."""

    def __init__(self, cluster: Cluster) -> None:
        shapes = llama_shapes(LAYERS)
        self.layout = Layout(Tensor(name, _BF16, shape) for name, shape in shapes.items())
        self.own = Selection(cluster.workers[0].model_part, self.layout)
        self.ranges = deal(self.layout)
        self.state, self.changes = LogState(cluster.cluster), Notifier()
        self.items: dict[Item, Callable[[], bytes]] = {}
        self.sent_bytes = 0
        self._sign = Keyring(cluster, Role.TRAINER).sign
        self._synth = Synth(64 * CHUNK_BYTES, 0.03, seed=1, precision=Precision.BF16)

    def make(self) -> tuple[Manifest, int]:
        """The next version, and the size of the part's share of it."""
        base, attempt = self.state.head, Attempt(self.state.version + 1, 1, 1)
        old = self._synth.data[-CHUNK_BYTES:].copy().data
        self._synth.step()
        new = self._synth.data[-CHUNK_BYTES:].data
        sizes = {chunk.size_bytes for chunk in self.layout.chunks}
        coded = {n: encode_chunk(new[:n], old[:n] if base else None, _BF16) for n in sizes}
        hashed = {n: hash_chunk(new[:n]) for n in sizes}
        hashes = bytearray(random.randbytes(self.layout.chunk_count * HASH_BYTES))
        deltas = {n * PIECES_PER_RANGE: chunks for n, chunks in self.ranges.chunks.items()}
        pieces, own_bytes = [], 0
        for index, span in (deltas if base else self.ranges.spans).items():
            name, chunks = PieceName(attempt, index), self.layout.chunks[span.start : span.stop]
            codings = [coded[chunk.size_bytes] for chunk in chunks]
            if not (own := self.own.chunks(span)):
                pieces.append(PieceInfo(index, len(span), sum(map(len, codings)), bytes(32)))
                continue
            self.items[name] = partial(encode_piece, name, span.start, codings, self._sign)
            pieces.append(PieceInfo.of(index, span, self.items[name]()))
            for chunk in own:
                own_bytes += len(coded[chunk.size_bytes])
                at = chunk.index * HASH_BYTES
                hashes[at : at + HASH_BYTES] = hashed[chunk.size_bytes]
        manifest = Manifest.make(attempt, base, self.layout, bytes(hashes), pieces, {}, self._sign)
        self.items[attempt] = lambda: manifest.encoded
        return manifest, own_bytes

    def commit(self, manifest: Manifest) -> None:
        keyframes = self.state.keyframes or (Keyframe(manifest.entry, manifest.size_bytes, False),)
        self.state = replace(
            self.state, revision=manifest.version, head=manifest.entry, keyframes=keyframes
        )
        self.changes.announce()

    async def read(self, item: Item) -> AsyncGenerator[tuple[memoryview, bool], None]:
        if item not in self.items:
            raise Missing(f"{item} is of another part")
        data = await asyncio.to_thread(self.items[item])
        self.sent_bytes += len(data)
        async for block in in_blocks(data):
            yield block


class Relay:
    def __init__(self, cluster: Cluster, trainer: Trainer) -> None:
        self._trainer, self._sign = trainer, Keyring(cluster, Role.STORE).sign
        self.held = ItemSet()
        self.seeder = Seeder(self.held, trainer.read, 5.0, lambda *_: None)

    def routes(self) -> Routes:
        subscribe = web.get("/subscribe/worker", self.seeder.handle)
        return {(Role.WORKER,): [subscribe, web.post("/head", self._head)]}

    def status(self, ready: bool) -> dict[str, object]:
        return {}

    async def check_ready(self) -> None:
        pass

    async def _head(self, request: web.Request) -> web.Response:
        query, trainer = messages.decode(await request.read(), HeadQuery), self._trainer
        if not query.urgent:
            await trainer.changes.until(lambda: trainer.state.version > query.known_version, 1.0)
        batch = Batch([PUBLIC_NONCE, query.nonce])
        head = sign_head(trainer.state, batch.root, self._sign)
        return web.Response(body=messages.encode(batch.answer(head, 1)))


async def _publish(
    trainer: Trainer, relays: list[Relay], manifest: Manifest, over_s: float
) -> None:
    """The ranks work side by side, so pieces come in no order. Two relays keep each range."""
    if manifest.base:
        for relay in relays:
            relay.seeder.pass_on(PendingVersion(manifest.attempt, manifest.base.attempt))
    indexes, began_s = random.sample(list(manifest.pieces), len(manifest.pieces)), time.monotonic()
    for count, index in enumerate(indexes):
        if (early_s := began_s + over_s * count / len(indexes) - time.monotonic()) > 0:
            await asyncio.sleep(early_s)
        for relay in random.Random(index // PIECES_PER_RANGE).sample(relays, 2):
            relay.held.add(PieceName(manifest.attempt, index))
    for relay in relays:
        relay.held.add(manifest.attempt)
    trainer.commit(manifest)


class Meter:
    """Looks at the worker from outside."""

    def __init__(self, cluster: Cluster, trainer: Trainer, pid: int) -> None:
        tls = Keyring(cluster, Role.TRAINER).client_context(Role.WORKER)
        self._probe, self._trainer, self._pid = Probe(cluster.workers[0].address, tls), trainer, pid
        self._before = self._counts()

    def begin(self) -> None:
        self._before = self._counts()

    async def report(self, what: str, version: int, own_bytes: int) -> None:
        began_s = time.monotonic()
        await asyncio.to_thread(self._wait_for, version)
        took_s = time.monotonic() - began_s
        loop_s, all_s, sent = (a - b for a, b in zip(self._counts(), self._before, strict=True))
        status = Path(f"/proc/{self._pid}/status").read_text()
        heap_mb = int(status.partition("RssAnon:")[2].split()[0]) / 1e3
        print(
            f"{what:22}{took_s:10.2f}{loop_s:12.2f}{all_s:12.2f}{sent / 1e6:11.0f}"
            f"{sent / own_bytes:9.3f}{heap_mb:9.0f}",
            flush=True,
        )

    def _wait_for(self, version: int) -> None:
        """On one connection, since a handshake for each question would be much of the cost."""
        while not self._probe.listens():
            time.sleep(0.05)
        with contextlib.closing(self._probe.connect(60)) as connection:
            while True:
                connection.request("GET", "/status")
                if json.load(connection.getresponse())["version"] >= version:
                    return
                time.sleep(0.02)

    def _counts(self) -> tuple[float, float, float]:
        def cpu_s(path: str) -> float:
            fields = Path(path).read_text().rpartition(")")[2].split()
            return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

        pid, sent_bytes = self._pid, self._trainer.sent_bytes
        return cpu_s(f"/proc/{pid}/task/{pid}/stat"), cpu_s(f"/proc/{pid}/stat"), sent_bytes


def _configure(path: Path, stages: int) -> Cluster:
    name = f"part-{secrets.token_hex(4)}"
    ip = loopback_ip(name)
    worker = WorkerNode(
        name="w", region="us", address=f"{ip}:7402", replica="r", part=f"1/{stages}"
    )
    cluster = Cluster(
        cluster=name,
        etcd=["unused:1"],
        security=Security(keys_dir="keys"),
        stores=[StoreNode(name=f"store-{n}", address=f"unused-{n}:1") for n in (1, 2)],
        relays=[
            RegionNode(name=f"relay-{n}", region="us", address=f"{ip}:{7500 + n}")
            for n in range(_RELAYS)
        ],
        workers=[worker],
    )
    path.write_text(cluster.to_toml())
    Authority(cluster := load_cluster(path)).create()
    return cluster


async def _measure(config: Path, stages: int, chain: int, deltas: int, cores: int) -> None:
    trainer = Trainer(cluster := _configure(config, stages))
    relays = [Relay(cluster, trainer) for _ in cluster.relays]
    print(f"part 1/{stages}: {trainer.own.layout.size_bytes / 1e9:.1f} GB, on {cores} cores")
    print(f"{'':22}  serves s  loop CPU s   all CPU s  MB fetched  of own  heap MB")

    async def follow(meter: Meter, join_bytes: int) -> None:
        await meter.report(f"keyframe + {chain} deltas", 1 + chain, join_bytes)
        for _ in range(deltas):
            manifest, own_bytes = await asyncio.to_thread(trainer.make)
            meter.begin()
            await _publish(trainer, relays, manifest, _LINK_S)
            await meter.report("delta, from commit", manifest.version, own_bytes)

    join_bytes = 0
    for _ in range(1 + chain):
        manifest, own_bytes = trainer.make()
        await _publish(trainer, relays, manifest, 0)
        join_bytes += own_bytes
    async with contextlib.AsyncExitStack() as stack:
        keys = Keyring(cluster, Role.RELAY)
        for node, relay in zip(cluster.relays, relays, strict=True):
            await stack.enter_async_context(serving(cluster, node, keys, relay))
        stack.callback(shutil.rmtree, cluster.shm_dir("w"), ignore_errors=True)
        cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[-cores:]))
        command = [sys.executable, "-m", "weightrelay", "worker", f"--config={config}", "--name=w"]
        worker = stack.enter_context(subprocess.Popen(["taskset", "-c", cpus, *command]))
        stack.callback(worker.kill)
        announcing = (forever("announce", relay.seeder.send_announcements) for relay in relays)
        await first_of(follow(Meter(cluster, trainer, worker.pid), join_bytes), *announcing)


def main(stages: int = 12, chain: int = 10, deltas: int = 5, cores: int = 8) -> None:
    """With 12 stages the worker takes 25 GB of shared memory, and with 80 it takes 8 GB."""
    with tempfile.TemporaryDirectory() as folder:
        uvloop.run(_measure(Path(folder, "cluster.toml"), stages, chain, deltas, cores))


if __name__ == "__main__":
    run(main, OSError)
