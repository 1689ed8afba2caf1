"""How fast one node receives, checks and forwards pieces, with TLS, under the real Fetcher,
Scheduler and Uploader. A source feeds it and a sink drains it, over four channels each.

The node has the first half of this process's cores, and the other two a quarter each. Nothing
touches a disk. `--against` takes another checkout, built in place, and alternates with it.
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import AsyncGenerator
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import uvloop
from aiohttp import web

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.config import Cluster, Node, Security
from weightrelay.net.authority import Authority
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.net.server import serving
from weightrelay.net.service import _keep_freed_memory, _share_one_heap
from weightrelay.protocol.announcements import ItemSet, Series
from weightrelay.protocol.scheduler import SERVER, Scheduler  # type: ignore[attr-defined]
from weightrelay.runtime.retries import forever
from weightrelay.runtime.threads import in_thread
from weightrelay.transfer.fetcher import Fetcher
from weightrelay.transfer.uploader import Uploader, in_blocks

SERIES, EVERY_PIECE = Series(Attempt(1, 1, 1)), (1 << 30_000) - 1 << 1
CHANNELS, UNLIKE_BYTES, HELD_BYTES = 4, 100e6, 250e6
WARM_S, TIMED_S = 1.0, 2.0


def cluster_in(folder: str) -> Cluster:
    security = Security(keys_dir=f"{folder}/keys")
    return Cluster(cluster="bench", etcd=["127.0.0.1:1"], security=security, stores=[])


class Stage:
    def __init__(self, role: str, folder: str, piece_bytes: int) -> None:
        self.role, self.cluster = role, cluster_in(folder)
        self.keys, self.held = Keyring(self.cluster, Role.STORE), ItemSet()
        self.kept: dict[PieceName, Any] = {}
        self.room = asyncio.Semaphore(int(HELD_BYTES / piece_bytes))
        self.sent_bytes = 0
        rng, sign = random.Random(0), Keyring(self.cluster, Role.TRAINER).sign
        count = 0 if role == "node" else int(UNLIKE_BYTES / piece_bytes)
        sizes = [int(piece_bytes * rng.uniform(0.8, 1.2)) for _ in range(count)]
        self.pieces = [envelope.seal([rng.randbytes(size)], sign) for size in sizes]

    async def read(self, item: Any) -> AsyncGenerator[tuple[memoryview, bool], None]:
        data = self.pieces[item.index % len(self.pieces)] if self.pieces else self.kept.pop(item)
        async for block in in_blocks(data):
            self.sent_bytes += len(block[0])
            if block[1]:
                self.room.release()
            yield block

    def check(self, data: bytes) -> None:
        opened = envelope.unseal(data, "a piece")
        self.keys.verify_trainer(opened.body_hash, opened.signature)

    async def accept(self, _source: str, item: Any, data: Any) -> None:
        if self.role == "node":
            await in_thread(None, self.check, data)
            self.kept[item] = data
            self.held.add(item)
            return
        true = self.pieces[item.index % len(self.pieces)]
        if len(data) != len(true) or not true.startswith(data):
            sys.exit(f"{item} has arrived changed")

    async def want(self, fetcher: Fetcher[None]) -> None:
        async with asyncio.TaskGroup() as group:
            for index in itertools.count():
                await self.room.acquire()
                group.create_task(fetcher.fetch(PieceName(SERIES.attempt, index)))

    async def measure(self) -> None:
        def gauges() -> tuple[float, ...]:
            return self.sent_bytes / 1e9, time.monotonic(), time.process_time(), time.thread_time()

        while not self.sent_bytes:
            await asyncio.sleep(0.05)
        await asyncio.sleep(WARM_S)
        before = gauges()
        await asyncio.sleep(TIMED_S)
        gb, wall_s, cpu_s, loop_s = (now - then for now, then in zip(gauges(), before, strict=True))
        print(f"{8 * gb / wall_s:5.1f} Gbit/s, {cpu_s / gb:.2f} CPU s/GB, loop {loop_s / gb:.2f}")

    async def run(self, sources: list[str]) -> None:
        uploader, path = Uploader(self.held, self.read), "/subscribe/store"
        handle: Any = uploader.handle  # A checkout from before the pump serves a WebSocket.
        route = uploader.route(path) if hasattr(uploader, "route") else web.get(path, handle)
        service: Any = SimpleNamespace(routes=lambda: {(Role.STORE,): [route]}, status=dict)
        serve = partial(serving, self.cluster, Node(name="n", address="127.0.0.1:0"), self.keys)
        async with Client(self.cluster, self.keys) as client, contextlib.AsyncExitStack() as stack:
            ports = [await stack.enter_async_context(serve(service)) for _ in range(CHANNELS)]
            print(*(f"127.0.0.1:{port}" for port in ports))
            fetcher = Fetcher(client, Scheduler(), self.accept, sources_show_all=False)
            work: list[Any] = [forever("tick", fetcher.tick)]
            work.append(forever("announce", uploader.send_announcements))
            for address in sources:
                client.introduce(address, Role.STORE)
                work.append(fetcher.subscribe(address, SERVER))
            if self.role == "source":
                self.held[SERIES] = EVERY_PIECE
            elif self.role == "sink":
                fetcher.prefetch(SERIES, EVERY_PIECE)
            else:
                work += [self.want(fetcher), self.measure()]
            await asyncio.gather(*work)


def run_once(checkout: Path, folder: str, piece_bytes: int) -> str:
    cores = sorted(os.sched_getaffinity(0))
    half, quarter = len(cores) // 2, len(cores) // 4
    shares = {"source": cores[half:-quarter], "node": cores[:half], "sink": cores[-quarter:]}
    stages: list[Any] = []
    sources: list[str] = []
    try:
        for role, share in shares.items():
            command = [sys.executable, "-uP", __file__, "--stage", role, folder, str(piece_bytes)]
            command += [",".join(map(str, share or cores)), *sources]
            env = os.environ | {"PYTHONPATH": str(checkout / "src")}
            stages.append(subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True))
            sources = stages[-1].stdout.readline().split()
        result: str = stages[1].stdout.readline().rstrip()
        assert result and all(stage.poll() is None for stage in stages), "a stage has failed"
        return result
    finally:
        for stage in reversed(stages):
            stage.kill()
            stage.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--against", type=Path, action="append", default=[])
    parser.add_argument("--megabytes", type=float, nargs="+", default=[1.4, 11])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--stage", nargs="+", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.stage:
        role, folder, piece_bytes, cores, *sources = options.stage
        os.sched_setaffinity(0, map(int, cores.split(",")))
        _share_one_heap()
        _keep_freed_memory()
        uvloop.run(Stage(role, folder, int(piece_bytes)).run(sources))
    with tempfile.TemporaryDirectory() as folder:
        Authority(cluster_in(folder)).create()
        checkouts = [*options.against, Path(__file__).parents[1]]
        for size, _, checkout in itertools.product(
            options.megabytes, range(options.runs), checkouts
        ):
            result = run_once(checkout, folder, int(size * 1e6))
            print(f"{size:4} MB  {checkout.name:14} {result}", flush=True)


if __name__ == "__main__":
    main()
