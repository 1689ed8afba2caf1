"""Puts a worker together: its parts, loops, routes and planned stop.

`head_watcher.py` learns of a version, `swarm.py` fetches its pieces, `building/` makes it in one of
the `buffers.py`, and `serving/` lets rollouts read it. `engine_node.py` adds an inference engine.
"""

import asyncio
import contextlib
import os
import shutil
import zlib
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any, NoReturn

from aiohttp import web
from msgspec.structs import replace

from weightrelay.config import Cluster, RegionNode, addresses_of
from weightrelay.errors import BadConfig, Missing, Stale
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.net.access import API_KEY, Routes
from weightrelay.net.client import Client
from weightrelay.net.hedging import Sources
from weightrelay.net.keyring import Keyring, Role
from weightrelay.net.server import serving
from weightrelay.net.service import lock_folder, own_folder
from weightrelay.protocol.reports import Condition
from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import forever
from weightrelay.runtime.stopping import OpenRequests, run_and_drain
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.runtime.threads import in_thread
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building.builder import Builder
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.mapping import LOOK_FOR_DELETED_S, delete_mapped, pins_file, spares_in
from weightrelay.worker.serving.admission import Admission
from weightrelay.worker.serving.readers import serving_readers
from weightrelay.worker.serving.rollouts import Rollouts
from weightrelay.worker.swarm import Swarm

if TYPE_CHECKING:
    from weightrelay.worker.engine import MakeEngine


_LAST_REPLIES_S = 3.0  # for clients to take the rollouts that a stop has cut short


async def run_worker(
    cluster: Cluster, node: RegionNode, make_engine: "MakeEngine | None" = None
) -> None:
    shm_dir = cluster.shm_dir(node.name)
    with own_folder(cluster.data_dir(node)), _own_shared_memory(shm_dir) as restore_folder:
        async with Client(cluster, Keyring(cluster, Role.WORKER), node) as client:
            if make_engine is None:
                worker = Worker(cluster, node, client)
            else:  # Most of a worker's start is imports, so only one with an engine pays for these.
                from weightrelay.worker.engine_node import EngineWorker

                worker = EngineWorker(cluster, node, client, make_engine)
            async with serving(cluster, node, client.keys, worker):
                # Freeing a crashed worker's buffers takes long, so the server starts first.
                await in_thread(None, _empty, shm_dir)
                async with serving_readers(shm_dir, worker.admission) as restore_socket:
                    try:
                        await run_and_drain(_OnHost(worker, restore_folder, restore_socket))
                    finally:
                        await worker.close()


@dataclass
class _OnHost:
    """A worker, and the loop that makes again what a cleaner deletes of its shared memory."""

    worker: "Worker"
    restore_folder: Callable[[], None]
    restore_socket: Callable[[], Awaitable[None]]

    async def run(self) -> None:
        await gather_or_cancel(self.worker.run(), forever("restore deleted files", self._restore))

    async def drain(self) -> None:
        await self.worker.drain()

    async def _restore(self) -> None:
        await asyncio.sleep(LOOK_FOR_DELETED_S)
        self.restore_folder()
        self.worker.notice_deletion()
        await self.restore_socket()


@contextlib.contextmanager
def _own_shared_memory(folder: Path) -> Iterator[Callable[[], None]]:
    """Gives a function that makes the folder again if it has been deleted. The cleaner may still be
    at work then, so an OSError of that function is only a reason to try again."""
    with contextlib.ExitStack() as locks:

        def own(locked: contextlib.AbstractContextManager[None]) -> os.stat_result:
            with contextlib.ExitStack() as lock:
                lock.enter_context(locked)
                # Anyone can write to /dev/shm, and whoever made this folder could swap the buffers.
                if folder.is_symlink() or (status := folder.lstat()).st_uid != os.geteuid():
                    raise BadConfig(f"someone else has made {folder}: remove it, or set shm_dir")
                folder.chmod(0o750)
                locks.enter_context(lock.pop_all())
                return status

        owned = own(own_folder(folder))

        def is_owned() -> bool:
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                return os.path.samestat(owned, folder.lstat())
            return False

        def restore() -> None:
            nonlocal owned
            if not is_owned():
                owned = own(lock_folder(folder))

        try:
            yield restore
        finally:
            with contextlib.suppress(OSError):
                if is_owned():
                    try:
                        _empty(folder)
                    finally:
                        shutil.rmtree(folder, ignore_errors=True)  # with any spares


def _empty(folder: Path) -> None:
    """But for the buffers that a paused reader may go on reading."""
    delete_mapped(filter(Path.is_file, [*folder.glob("*.safetensors"), *spares_in(folder)]))
    spares = spares_in(folder)
    for leftover in set(folder.iterdir()) - {*spares, *map(pins_file, spares)}:
        if leftover.is_dir() and not leftover.is_symlink():
            shutil.rmtree(leftover)
        else:
            leftover.unlink(missing_ok=True)


class Worker:
    def __init__(self, cluster: Cluster, node: RegionNode, client: Client) -> None:
        settings, self._node, self._client = cluster.settings, node, client
        self._url = client.url(node.address)
        relays = Sources(
            client,
            lambda now: addresses_of(now.relays_of(node.region)),
            first=zlib.adler32(node.name.encode()),
        )
        high_water = HighWaterMark(cluster.cluster, cluster.data_dir(node))
        self._buffers = Buffers(cluster.shm_dir(node.name), settings)
        self._buffers.on_deleted = self._wake_builder_for_repair
        self._watcher = HeadWatcher(cluster, node.address, relays, high_water, self._condition)
        self._swarm = Swarm(node, settings, relays, self._watcher, self._buffers)
        self._builder = Builder(settings, self._swarm, self._watcher, high_water, self._buffers)
        self.admission = Admission(self._watcher, self._buffers, self._builder)
        self._open_requests, self._stop_timeout_s = OpenRequests(), settings.stop_timeout_s
        metrics.HEAD_VERSION.set_function(lambda: self._watcher.version)
        metrics.ACTIVE_VERSION.set_function(lambda: self._version)

    @property
    def _version(self) -> int:
        return self._buffers.version

    async def run(self) -> None:
        await gather_or_cancel(
            forever("read the head", self._watcher.read_in_turn),
            forever("confirm the head", self._watcher.read_when_wanted),
            self._build_until_closed(),
            forever("scrub", self._builder.scrubber.work_once),
            self._swarm.run(),
        )

    def notice_deletion(self) -> None:
        self._buffers.notice_deletion()

    def _wake_builder_for_repair(self) -> None:
        logger.warning("a buffer's files have been deleted: keep cleaners out of shm_dir")
        self._watcher.changes.announce()

    async def _build_until_closed(self) -> None:
        """A new version would only cut short the rollouts that are being drained."""
        is_closed = self._buffers.changes.until(lambda: self.admission.is_closed)
        await first_of(forever("build the head", self._builder.work_once), is_closed)

    async def drain(self) -> None:
        """It feeds its peers to the end. Then it hangs up, and they pick others."""
        self.admission.close()
        await self._drain_rollouts(self._stop_timeout_s)
        await self._open_requests.drain(_LAST_REPLIES_S)

    async def _drain_rollouts(self, timeout_s: float) -> None:
        await self._buffers.drain(timeout_s)

    def _state(self, ready: bool, *, has_served: bool) -> str:
        if self.admission.is_closed:
            return "draining"
        if ready:
            return "serving"
        return "stale" if has_served or self._watcher.is_cut_off else "starting"

    def status(self, ready: bool) -> dict[str, Any]:
        watcher, manifest, read = self._watcher, self._buffers.manifest, self._watcher.read
        return {
            "region": self._node.region,
            "url": self._url,
            "version": self._version,
            "hash": manifest.hash if manifest else None,
            "state": self._state(ready, has_served=manifest is not None),
            "head": read.version if read else None,
            "swap_pause_s": self._builder.swap_pause_s,
            "delay": self._builder.delay(),
            "staging": self._builder.is_pre_applying,
            "connected_s": 0 if watcher.is_cut_off else watcher.timeline.connected_s,
            "members_tag": self._client.cluster.members_tag,
            "has_outdated_keys": self._client.keys.is_outdated,
        }

    async def check_ready(self) -> None:
        await self.admission.check_ready()

    def routes(self) -> Routes:
        rollouts = Rollouts(self._node.name, self.admission)
        return {
            (API_KEY,): [
                web.post("/rollout", self._open_requests.counted(rollouts.handle)),
                web.route("*", "/v1/{rest:.*}", _lacks_engine),
            ],
            (Role.WORKER,): self._swarm.routes(),
        }

    async def close(self) -> None:
        if self.admission.is_closed:  # Otherwise it has failed, and ought to be missed.
            last = replace(self._condition(), state="stopped", reason=None)
            await self._watcher.say_goodbye(last)

    def _check_now(self) -> None:
        """Raises Stale if a rollout is sure to be refused."""
        self.admission.check(now_s())

    def _condition(self) -> Condition:
        refusal = None
        try:
            self._check_now()
        except Stale as error:
            refusal = str(error)
        return Condition.of(self._node.name, self.status(ready=refusal is None), refusal)


async def _lacks_engine(_: web.Request) -> NoReturn:
    raise Missing("this worker has no engine: set [engine] in cluster.toml, or use `up --engine`")
