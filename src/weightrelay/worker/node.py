"""Puts a worker together."""

import contextlib
import os
import shutil
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

from aiohttp import web
from prometheus_client import Gauge

from weightrelay.config import Cluster, RegionNode, addresses_of, find_node
from weightrelay.errors import BadConfig
from weightrelay.io.client import Client, Sources
from weightrelay.io.keyring import Keyring, Role
from weightrelay.io.server import API_KEY, Routes, own_folder, serving
from weightrelay.io.tasks import forever, together
from weightrelay.io.witness import Witness
from weightrelay.worker.admission import Admission
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.builder import Builder
from weightrelay.worker.heads import Heads
from weightrelay.worker.readers import serving_readers
from weightrelay.worker.rollouts import Rollouts
from weightrelay.worker.swarm import Swarm

if TYPE_CHECKING:
    from weightrelay.worker.engine import MakeEngine

ACTIVE_VERSION = Gauge("weightrelay_active_version", "The version in the active buffer.")


async def run_worker(cluster: Cluster, name: str, make_engine: "MakeEngine | None" = None) -> None:
    node, shm_dir = find_node(cluster.workers, name), cluster.shm_dir(name)
    with own_folder(cluster.data_dir(node)), _own_shared_memory(shm_dir):
        async with Client(cluster, Keyring(cluster, Role.WORKER), node) as client:
            if make_engine is None:
                worker = Worker(cluster, node, client)
            else:  # Most of a worker's start is imports, so only one with an engine pays for these.
                from weightrelay.worker.engine_node import EngineWorker

                worker = EngineWorker(cluster, node, client, make_engine)
            async with (
                serving(cluster, node, client.keys, worker),
                serving_readers(shm_dir, worker.admission),
            ):
                await worker.run()


@contextlib.contextmanager
def _own_shared_memory(folder: Path) -> Iterator[None]:
    with own_folder(folder):
        # Anyone can write to /dev/shm, and whoever made this folder could swap the buffers in it.
        if folder.is_symlink() or folder.lstat().st_uid != os.geteuid():
            raise BadConfig(f"someone else has made {folder}: remove it, or set shm_dir")
        folder.chmod(0o750)
        for leftover in folder.iterdir():
            if leftover.is_dir() and not leftover.is_symlink():
                shutil.rmtree(leftover)
            else:
                leftover.unlink()
        try:
            yield
        finally:
            shutil.rmtree(folder, ignore_errors=True)


class Worker:
    def __init__(self, cluster: Cluster, node: RegionNode, client: Client) -> None:
        settings, self._node = cluster.settings, node
        self._url = client.url(node.address)
        relays = Sources(
            client,
            lambda now: addresses_of(now.relays_of(node.region)),
            first=zlib.adler32(node.name.encode()),
        )
        witness = Witness(cluster.cluster, cluster.data_dir(node))
        self._buffers = Buffers(cluster.shm_dir(node.name), settings)
        self._heads = Heads(cluster, node.address, relays, witness, lambda: self._version)
        self._swarm = Swarm(relays, self._heads, self._buffers)
        self._builder = Builder(settings, self._swarm, self._heads, witness, self._buffers)
        self.admission = Admission(self._heads, self._buffers, self._builder)
        ACTIVE_VERSION.set_function(lambda: self._version)

    @property
    def _version(self) -> int:
        return self._buffers.version

    async def run(self) -> None:
        await together(
            forever("read the head", self._heads.read_in_turn),
            forever("confirm the head", self._heads.read_when_wanted),
            forever("build the head", self._builder.work_once),
            forever("scrub", self._builder.scrubber.work_once),
            self._swarm.run(),
        )

    def status(self, ready: bool) -> dict[str, object]:
        manifest, read = self._buffers.manifest, self._heads.read
        return {
            "region": self._node.region,
            "url": self._url,
            "version": self._version,
            "hash": manifest.hash if manifest else None,
            "state": "serving" if ready else "stale" if manifest else "starting",
            "head": read.version if read else None,
            "swap_pause_s": self._builder.swap_pause_s,
        }

    async def check_ready(self) -> None:
        await self.admission.check_ready()

    def routes(self) -> Routes:
        return {
            (API_KEY,): [web.post("/rollout", Rollouts(self._node.name, self.admission).handle)],
            (Role.WORKER,): self._swarm.routes(),
        }
