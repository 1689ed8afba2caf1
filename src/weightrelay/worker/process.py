"""This module runs a worker's process, which owns the folders and the sockets."""

import asyncio
import contextlib
import os
import shutil
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING

from weightrelay.config import Cluster, WorkerNode
from weightrelay.errors import BadConfig, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.net.server import serving
from weightrelay.net.service import lock_folder, own_folder
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import forever
from weightrelay.runtime.stopping import run_and_drain
from weightrelay.runtime.tasks import gather_or_cancel
from weightrelay.worker.leftovers import empty
from weightrelay.worker.listing import Listing, behind_router
from weightrelay.worker.mapping import LOOK_FOR_DELETED_S
from weightrelay.worker.node import Worker
from weightrelay.worker.room import lack_for_engine
from weightrelay.worker.serving.readers import serving_readers

if TYPE_CHECKING:
    from weightrelay.worker.engine import MakeEngine


async def run_worker(
    cluster: Cluster,
    node: WorkerNode,
    make_engine: "MakeEngine | None" = None,
    checkpoint: Path | None = None,
    version: int | None = None,
    will_restart: Callable[[], bool] = bool,
) -> None:
    """Runs a worker. If it `will_restart` when it stops, it leaves its buffers to its successor."""
    shm_dir = cluster.shm_dir(node.name)
    with (
        own_folder(cluster.data_dir(node)),
        _own_shared_memory(shm_dir, will_restart) as restore_folder,
    ):
        if lack := lack_for_engine(cluster, node.name, shm_dir, 0):
            logger.warning(lack)
        async with Client(cluster, Keyring(cluster, Role.WORKER, node.replica), node) as client:
            if make_engine is None:
                worker = Worker(cluster, node, client, version)
            else:  # Most of a worker's start is imports, so only one with an engine pays for these.
                from weightrelay.worker.engine_node import EngineWorker

                worker = EngineWorker(cluster, node, client, make_engine, version)
            worker.will_restart = will_restart
            if checkpoint:
                worker.start_from(checkpoint)
            async with serving(cluster, node, client.keys, worker):
                # Freeing useless buffers takes long, so the server starts first.
                await worker.take_up_leftovers()
                readers = serving_readers(shm_dir, worker.admission, lambda: client.cluster)
                routed = behind_router(cluster, node, client.keys, worker, is_live=not version)
                async with readers as restore_socket, routed as listing:
                    try:
                        on_host = _OnHost(worker, restore_folder, restore_socket, listing)
                        await run_and_drain(on_host)
                    finally:
                        await worker.close()


@dataclass
class _OnHost:
    """This runs a worker, and a loop that recreates what a cleanup job deletes from its folder."""

    worker: Worker
    restore_folder: Callable[[], None]
    restore_socket: Callable[[], Awaitable[None]]
    listing: Listing | None = None  # This is the worker's entry at the region's router.

    async def run(self) -> None:
        await gather_or_cancel(
            self.worker.run(),
            forever("restore deleted files", self._restore),
            *([self.listing.run()] if self.listing else []),
        )

    async def drain(self) -> None:
        if self.listing:
            await self.listing.leave()
        await self.worker.drain()

    async def _restore(self) -> None:
        await asyncio.sleep(LOOK_FOR_DELETED_S)
        self.restore_folder()
        self.worker.notice_deletion()
        await self.restore_socket()


@contextlib.contextmanager
def _own_shared_memory(
    folder: Path, is_to_stay: Callable[[], bool]
) -> Iterator[Callable[[], None]]:
    """Locks the shared-memory folder, and yields a function that recreates it after a deletion.

    The cleanup job may still be at work then, so an OSError from that function is only a reason to
    retry.
    """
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

        leftovers, is_untouched = list(folder.glob("*.safetensors")), False
        try:
            yield restore
        except WeightRelayError:  # A busy port or a missing key must not lose the leftovers.
            is_untouched = any(map(Path.exists, leftovers))
            raise
        finally:
            with contextlib.suppress(OSError):
                if is_owned() and not (is_to_stay() or is_untouched):
                    try:
                        empty(folder)
                    finally:
                        shutil.rmtree(folder, ignore_errors=True)  # This removes any spares too.
