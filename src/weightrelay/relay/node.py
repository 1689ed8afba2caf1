"""This module sets up a relay's routes and loops. A relay caches a keyframe and its later deltas.

Everything on its disk can be fetched again, so nothing is fsynced but the cluster's name, and a new
piece is served from memory before it has been written (`storage/memory.py`).
"""

import asyncio
import contextlib
import math
from collections.abc import Mapping
from functools import partial
from pathlib import Path

from aiohttp import web

from weightrelay.codec.piece import Attempt, Item, is_compacted
from weightrelay.config import Cluster, RegionNode, addresses_of, find_node
from weightrelay.errors import BadConfig, Corrupt
from weightrelay.net.access import Routes, check_hosts, may_speak_for, names_in
from weightrelay.net.client import Client
from weightrelay.net.keyring import Role
from weightrelay.net.service import run_service
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import Advice, PendingVersion, Series, Waiting, locate
from weightrelay.protocol.election import Candidacy
from weightrelay.protocol.log import Keyframe
from weightrelay.protocol.reports import Condition
from weightrelay.protocol.retention import is_sent
from weightrelay.protocol.signed_commit import COMMITTED_PATH
from weightrelay.protocol.signed_head import HeadQuery
from weightrelay.protocol.timing import TIMING, worker_timing
from weightrelay.protocol.tracker import OWNER_SEEDS, spreading_s
from weightrelay.relay.commits import Commits
from weightrelay.relay.head_watcher import HeadWatcher
from weightrelay.relay.lending import Lender
from weightrelay.relay.link import Link
from weightrelay.relay.prefetch import Prefetcher
from weightrelay.relay.registry import WorkerRegistry
from weightrelay.relay.registry_backup import RegistryBackup
from weightrelay.relay.seeder import Seeder
from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.disk_calls import check_disk_moves
from weightrelay.runtime.retries import forever
from weightrelay.runtime.stopping import OpenRequests
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.runtime.writing import replace_file
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.disk import DiskBlobStore
from weightrelay.storage.history import HISTORY_PATH, STATUS_READERS
from weightrelay.storage.items import ItemServer
from weightrelay.storage.memory import memory_budget_bytes
from weightrelay.transfer.assembler import Assembler, is_for_workers
from weightrelay.transfer.uploader import Uploader

# Only a keyframe that takes over 30 s on the link gets another 30 s to spread among the workers.
# The threshold is doubled because it is measured at one relay, which may have half of the link.
_LONG_KEYFRAME_S = 60.0
_LAST_SAVE_S = 1.0
# A piece of an old keyframe gets this many stall timeouts to spread among the workers. The workers
# that need it have 90 s to catch up.
_OLD_KEYFRAME_STALLS = 3


async def run_relay(cluster: Cluster, name: str) -> None:
    # The next delta reuses the last delta's memory pages, since new pages are slow on a VM.
    node, kept_bytes = find_node(cluster.relays, name), memory_budget_bytes()
    await run_service(cluster, node, Role.RELAY, Relay, kept_bytes)


class Relay:
    def __init__(self, cluster: Cluster, node: RegionNode, client: Client) -> None:
        self._node, self._client = node, client
        settings = cluster.settings
        _claim_folder(cluster.data_dir(node), cluster.cluster)
        self._watcher = HeadWatcher(cluster, node, client)
        self._commits = Commits(client)
        self._open_requests, self._stop_timeout_s = OpenRequests(), settings.stop_timeout_s
        self._cache = PieceCache(
            DiskBlobStore(cluster.data_dir(node), settings.disk_limit_bytes, durable=False),
            client.keys,
            self._fetch,
            lambda: self._lender.on_offer(self._prefetcher.kept_state()),
            may_compact=lambda _, version: (
                not is_sent(self._watcher.state, version, settings.send_keyframe_every)
            ),
            repair_upstream=lambda item, _: self._link.fetch_unshared(item),
            memory_bytes=memory_budget_bytes(),
        )
        held, read = self._cache.held, self._open_requests.counted_blocks(self._cache.blocks)
        self._for_siblings = Uploader(held, read)
        self._for_siblings.read_more = self._cache.read_more
        self._for_siblings.check_is_of_use = _check_disk
        self._stall_s = stall_s = worker_timing(settings.min_publish_interval_s).stall_s
        self._seeder = Seeder(
            held,
            read,
            stall_s,
            self._on_lacking,
            self._on_waiting,
            self._is_keyframe,
            self._listed_workers,
        )
        self._link: Link = Link(
            cluster,
            node,
            client,
            self._keep,
            self._on_message,
            held,
            self._seeder,
            self._for_siblings,
        )
        self._link.scheduler.is_keyframe = self._is_keyframe
        self._registry = WorkerRegistry(
            cluster.data_dir(node),
            self._watcher,
            self._link.traffic,
            cluster.region(node.region).silence_limit_s,
        )
        self._backup = RegistryBackup(
            self._registry, node.region, client, self._link.fetcher.connection_to
        )
        self._assembler = Assembler(self._cache.manifest_at_hand, self._keep_assembled)
        # Stop waiting for an assembled manifest before the workers would stall. If the pieces take
        # longer, downloading the manifest adds little.
        self._assembly_s = stall_s / 2
        self._prefetcher: Prefetcher = Prefetcher(
            settings, self._watcher, self._link, self._cache, self._assembler
        )
        self._lender = Lender(self._watcher, self._link, self._cache)
        self._prefetcher.add_lent = self._lender.added_to
        self._items = ItemServer(self._cache, self._open_requests, self._lender.obtain)
        self._seeder.ahead_bytes = self._prefetcher.oversized.ahead_bytes
        self._seeder.on_needed_ahead = self._prefetcher.oversized.fetch
        self._seeder.on_lacking_the_rest = self._prefetcher.fetch_the_rest
        self._watcher.on_link_restored = self._link.redial_stores
        metrics.HEAD_VERSION.set_function(lambda: self._watcher.state.version)

    async def run(self) -> None:
        await gather_or_cancel(
            self._watcher.run(),
            self._link.run(),
            forever("announce to relays", self._for_siblings.send_announcements),
            forever("announce to workers", self._seeder.send_announcements),
            forever("time the versions", self._registry.times.follow),
            forever("copy the other relays' registries", self._copy_registries),
            forever(
                "get the casting vote", partial(self._registry.vote.renew, self._client, self._node)
            ),
            forever("save the history", self._registry.times.history.save_changes),
            forever("keep the registry on the stores", self._backup.keep_up),
            forever("assemble manifests", self._assembler.finish_one),
            self._prefetcher.run(),
        )

    async def drain(self) -> None:
        """Redirects the workers to a sibling, and passes on what has already crossed the link."""
        await self._open_requests.drain(self._stop_timeout_s)
        with contextlib.suppress(TimeoutError):  # The disk may hang.
            await asyncio.wait_for(asyncio.shield(self._registry.save()), _LAST_SAVE_S)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._cache.memory.flush(), _LAST_SAVE_S)

    def status(self, ready: bool) -> dict[str, object]:
        return {
            "state": "up" if ready else "unready",
            "region": self._node.region,
            "version": self._watcher.state.version,
            "is_filling": self._prefetcher.is_filling,
            "disk_bytes": self._cache.blobs.files.used_bytes,
            "disk_free_bytes": self._cache.blobs.files.free_bytes(),
            "members_tag": self._client.cluster.members_tag,
            "keys_tag": self._client.keys.tag,
            "has_outdated_keys": self._client.keys.is_outdated,
        }

    async def check_ready(self) -> None:
        self._open_requests.check_staying()
        _check_disk()
        # Reads of the head may queue behind pieces, so check them only while the link is idle.
        if self._link.scheduler.link.oldest_version() == math.inf:
            self._watcher.check_ready()

    def routes(self) -> Routes:
        return {
            (Role.RELAY, Role.WORKER): [
                *self._cache.routes(),
                self._items.get_route(),
                web.post("/head", self._head),
                web.get(COMMITTED_PATH, self._commits.get),
            ],
            (Role.RELAY,): [self._for_siblings.route("/subscribe/relay")],
            (Role.WORKER,): [
                self._seeder.route("/subscribe/worker"),
                web.post("/goodbye", self._goodbye),
                web.post("/replica", self._replica),
                web.post("/restart", self._registry.get_restart),
            ],
            (Role.OPERATOR,): [web.post("/forget", self._registry.post_forget)],
            STATUS_READERS: [
                web.get("/report", self._backup.get_report),
                web.get(HISTORY_PATH, self._registry.get_history),
            ],
        }

    async def _copy_registries(self) -> None:
        relays = self._client.cluster.relays_of(self._node.region)
        await self._registry.copy_from(self._client, addresses_of(relays, but=self._node))

    async def _fetch(self, item: Item, size_bytes: int) -> None:
        if isinstance(item, Attempt) and item in self._assembler:
            is_behind = partial(self._link.is_far_behind_siblings, Series(item))
            await first_of(
                self._assembler.wait_for(item, self._assembly_s),
                self._link.fetcher.changes.until(is_behind),
            )
            if item in self._cache.held:
                return
            if is_behind():  # Workers have the pieces from the sibling, and lack only the manifest.
                await self._link.fetch_unshared(item)
                return
        if isinstance(item, Attempt) and item.version < self._prefetcher.kept_state().oldest_kept:
            self._lender.note_asked(item.version)
            await self._link.fetch_unshared(item)  # Only a reader at this relay wants it.
        else:
            await self._link.fetcher.fetch(item, size_bytes)

    async def _keep_assembled(self, attempt: Attempt, data: bytes) -> None:
        await self._keep({attempt: data}, has_crossed=True)
        self._link.fetcher.provide(attempt, None)

    async def _keep(self, pack: Mapping[Item, bytes | memoryview], has_crossed: bool) -> None:
        """Checks, caches and seeds one item, or the pieces of one pack."""
        series, position = locate(next(iter(pack)))
        if not self._prefetcher.is_asked_for(series):
            pack = {it: data for it, data in pack.items() if not await self._lender.take(it, data)}
        if not pack:
            return
        first, *more = pack
        keyframe = self._keyframe_of(series) if position else None
        is_new = not series.compacted and series.version > self._watcher.first_version
        is_for_joiners = keyframe and not is_new and self._prefetcher.is_asked_for(series)
        # Mark the pieces before they are cached, or a stalled worker would be shown them at once.
        for item, data in pack.items():
            if is_for_joiners:
                self._seeder.leave_to_spread(item, _OLD_KEYFRAME_STALLS * self._stall_s)
            elif keyframe and is_new:
                self._seeder.leave_to_spread(item, self._spreading_s(keyframe, len(data)))
        # Old versions are written first, so they are on the disk once `is_filling` is false.
        readers = self._count_readers(first, has_crossed)
        for piece in await self._cache.accept_pack(pack, readers, write_behind=is_new):
            self._assembler.take_piece(piece)
        if is_for_joiners:
            for item in pack:
                self._seeder.seed_among_waiting(item, has_crossed=has_crossed)
        elif self._prefetcher.is_for_workers(first):
            has_sibling = self._link.has_fit_sibling
            self._seeder.seed(first, *more, has_crossed=has_crossed, has_sibling=has_sibling)

    def _count_readers(self, item: Item, has_crossed: bool) -> int:
        """Returns how many siblings and seeds are about to request an item that has arrived."""
        readers = self._for_siblings.count_settled() if has_crossed else 0
        is_seeded = self._prefetcher.is_for_workers(item) and not is_compacted(item)
        if is_seeded and self._seeder.hears_anyone():
            readers += OWNER_SEEDS if has_crossed else 1
        return readers

    def _listed_workers(self) -> list[str]:
        return [it.address for it in self._client.cluster.workers if it.region == self._node.region]

    def _keyframe_of(self, series: Series) -> Keyframe | None:
        keyframes = self._watcher.state.kept_keyframes
        return next((it for it in keyframes if (it.entry.attempt, it.compacted) == series), None)

    def _is_keyframe(self, series: Series) -> bool:
        return self._keyframe_of(series) is not None

    def _spreading_s(self, keyframe: Keyframe, piece_bytes: int) -> float:
        # The first piece comes before the link has been timed.
        since_s = self._watcher.committed_at_s.get(keyframe.version, now_s())
        crossing_s = min(self._link.scheduler.link.time_s(piece_bytes), now_s() - since_s)
        is_long = crossing_s * keyframe.size_bytes > _LONG_KEYFRAME_S * piece_bytes
        return spreading_s(crossing_s, self._stall_s) if is_long else 0.0

    def _on_lacking(self, series: Series, needed: int, needs_later: bool) -> None:
        """Fetches what a stalled worker lacks. The later versions are left out if any worker is
        serving, since a whole chain on the link would delay that worker's next version."""
        needs_later = needs_later and not self._registry.has_fresh_worker()
        self._prefetcher.fetch_for_worker(series, needed, needs_later)

    def _on_waiting(self, waiting: Waiting) -> None:
        self._prefetcher.on_waiting_worker(waiting)

    def _on_message(self, source: str, message: Advice) -> None:
        """Starts fetching a pending version that a store reports, and tells the workers of it.

        Only stores hear from the trainer, so other sources are ignored. Workers are told only if
        the layout is known, since they can't otherwise apply the pieces.
        """
        stores = addresses_of(self._client.cluster.stores)
        if not isinstance(message, PendingVersion) or source not in stores:
            return
        is_new = self._prefetcher.fetch_pending_version(message)
        is_sealed = self._assembler.take_seal(message) and is_for_workers(message)
        if is_sealed or (is_new and (message.base or message.outline)):
            self._seeder.pass_on(message)

    async def _goodbye(self, request: web.Request) -> web.Response:
        condition = messages.decode(await request.read(), Condition)
        self._check_speaks_for(condition.replica, request)
        keys, address = self._client.keys, request.query.get("address")
        names = names_in(request) if keys.is_secure else []
        speaks_for = partial(may_speak_for, keys, names=names)
        self._registry.take_goodbye(
            condition, address, speaks_for, may_run="may_run" in request.query
        )
        return web.Response()

    async def _replica(self, request: web.Request) -> web.Response:
        self._check_speaks_for(messages.decode(await request.read(), Candidacy).replica, request)
        return await self._registry.get_replica(request)

    def _check_speaks_for(self, replica: str | None, request: web.Request) -> None:
        if replica and self._client.keys.is_secure:
            check_hosts(self._client.keys, replica, names_in(request))

    async def _head(self, request: web.Request) -> web.Response:
        query = messages.decode(await request.read(), HeadQuery)
        keys = self._client.keys
        role = keys.role_of(request.get_extra_info("peercert")) if keys.is_secure else Role.WORKER
        if query.report and role == Role.WORKER:
            self._check_speaks_for(query.report.condition.replica, request)
        # Record the report first, since the worker counts it as sent even if the query is refused.
        with self._registry.attending(query.address, query.report if role == Role.WORKER else None):
            if not query.urgent:  # A worker with an urgent query may have no other relay.
                self._open_requests.check_staying()
            answer = await self._watcher.answer(query)
        return web.Response(body=messages.encode(answer))


def _check_disk() -> None:
    """Raises if the disk hangs. The relay then downloads nothing, so siblings must take over."""
    check_disk_moves(TIMING.stall_s)


def _claim_folder(folder: Path, cluster_name: str) -> None:
    """Marks the folder as this cluster's, and refuses a folder of another cluster.

    The other cluster's versions would never be collected, and its history would be taken for ours.
    """
    path, owner = folder / "cluster", None
    with contextlib.suppress(Corrupt, OSError):
        owner = messages.unseal(path.read_bytes(), str, str(path))
    if owner is None:
        with contextlib.suppress(OSError):  # A relay passes pieces on even with a bad disk.
            replace_file(path, messages.seal(cluster_name), durable=True)
    elif owner != cluster_name:
        raise BadConfig(f"{folder} belongs to cluster {owner!r}: empty it, or choose another")
