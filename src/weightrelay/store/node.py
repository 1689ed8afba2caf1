"""This module assembles a store from its parts, and lists its routes and background loops.

A store vouches for a version only while its durable storage holds the version's whole chain back to
a keyframe. So a store that restarts with an old or empty disk must catch up before it counts
towards a quorum.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NoReturn

from aiohttp import web
from msgspec.structs import replace
from rich.filesize import decimal

from weightrelay.codec.piece import Item
from weightrelay.config import Cluster, StoreNode, addresses_of, find_node
from weightrelay.errors import BadLog, Missing, NoSpace, WeightRelayError
from weightrelay.log.etcd import Log
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.log.slow_members import SlowMembers
from weightrelay.log.trimming import TRIM_EVERY, trim_if_filling
from weightrelay.net.access import Routes
from weightrelay.net.client import Client
from weightrelay.net.keyring import Role
from weightrelay.net.service import run_service
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import PendingVersion, may_commit
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Manifest
from weightrelay.protocol.reports import Publication
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.signed_commit import COMMITTED_PATH
from weightrelay.protocol.sources import SERVER
from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.disk_calls import check_disk_moves
from weightrelay.runtime.retries import forever
from weightrelay.runtime.stopping import OpenRequests
from weightrelay.runtime.tasks import gather_or_cancel
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.disk import DiskBlobStore
from weightrelay.storage.history import (
    HISTORY_PATH,
    STATUS_READERS,
    VersionHistory,
    check_asker,
    packed,
)
from weightrelay.storage.items import ItemServer
from weightrelay.storage.stores import Stores
from weightrelay.store.async_bucket import AsyncBucket, fetch_from_bucket
from weightrelay.store.bucket_links import BucketLinks
from weightrelay.store.commits import Commits
from weightrelay.store.compactions import Compactions, copy_compacted
from weightrelay.store.durable import DurableBucket, DurableDisk, DurableStore, take_stock
from weightrelay.store.head_server import HeadServer
from weightrelay.store.intake import Intake
from weightrelay.store.lending import Lender
from weightrelay.store.machine import boot_id, file_servers
from weightrelay.store.reader import Reader
from weightrelay.store.registries import Registries
from weightrelay.store.replicator import Replicator
from weightrelay.store.stamps import SavedStamps
from weightrelay.store.uploads import Uploads
from weightrelay.store.votes import Votes
from weightrelay.store.witness import Witness
from weightrelay.transfer.fetcher import Fetcher
from weightrelay.transfer.fresh import Fresh
from weightrelay.transfer.link_uploader import LinkUploader
from weightrelay.transfer.uploader import Uploader

_LOOK_AGAIN_S = 5.0
_RESCRUB_S = 1.0
# Recounting takes at most this share of the time, since a disk may stay full, and a large model has
# many files.
_RECOUNT_DUTY = 0.02
# Requests to a bucket cost money, so its loops rest for this many times `scrub_pause_s`.
_BUCKET_PAUSES = 3


async def run_store(cluster: Cluster, name: str) -> None:
    await run_service(cluster, find_node(cluster.stores, name), Role.STORE, Store)


class Store:
    def __init__(self, cluster: Cluster, node: StoreNode, client: Client) -> None:
        folder, self._settings = cluster.data_dir(node), cluster.settings
        self._node, self._name, self._client, self._keys = node, node.name, client, client.keys
        self._boot_id = " ".join([boot_id(), *file_servers(folder)])
        self._slow_members = SlowMembers(cluster, client)
        log = Log(cluster, client, cluster.stores.index(node), self._slow_members.is_lagging)
        self._high_water = HighWaterMark(
            cluster.cluster, folder, of_store=True, has_bucket=bool(cluster.bucket)
        )
        self._async_bucket = bucket = (
            AsyncBucket(cluster, self._keys.sign) if cluster.bucket else None
        )
        self._history = VersionHistory(folder, Publication)
        links = BucketLinks(bucket, self._high_water.links, node.name) if bucket else None
        self._bucket_links = links
        self._reader = reader = Reader(
            node.name,
            cluster.settings,
            log,
            self._high_water,
            Stores(cluster, client),
            self._slow_members,
            has_bucket=bucket is not None,
            links_in_bucket=[links.read] if links else [],
        )
        self._bucket_place = cluster.bucket.place if cluster.bucket else ""
        self._scheduler = Scheduler()
        self._fetcher = Fetcher[object](
            client,
            self._scheduler,
            lambda _, item, data: self._cache.accept(item, data),
            sources_show_all=True,
        )
        self._cache = cache = PieceCache(
            DiskBlobStore(folder, cluster.settings.disk_limit_bytes, durable=True),
            client.keys,
            self._fetch,
            lambda: self._high_water.seen,
            # Two stores hold any keyframe that the log records, and copying it is quicker than
            # compacting it again.
            may_compact=lambda state, version: version > state.keyframes[-1].version,
            copy_compacted=partial(copy_compacted, self._fetcher, self._scheduler),
        )
        # With a bucket, a pack that this store formed would be uploaded as a second object beside
        # the trainer's pack.
        if not bucket:
            self._fetcher.accept_pack = self._accept_pack
        self._disk = DurableDisk(cache, reader)
        self._bucket: DurableBucket | None = None
        if bucket:
            self._stamps = SavedStamps(folder, bucket.blobs)
            uploads = Uploads(bucket, cache, client, node.address)
            self._bucket = DurableBucket(
                bucket, uploads, cache, reader, self._high_water, log, self._keys
            )
        durable = self._bucket or self._disk
        self._witness = witness = Witness(log, reader, self._high_water, self._bucket)
        self._votes = Votes()
        self._head_server = HeadServer(
            node.name,
            self._boot_id,
            log,
            reader,
            witness,
            self._high_water,
            client.keys.sign,
            self._settings.lease_s,
        )
        durables = [self._disk, self._bucket] if self._bucket else [self._disk]
        self._replicator = Replicator(
            cluster, node.name, client, cache, log, reader, durables, self._scheduler.is_available
        )
        self._compactions = Compactions(
            cluster, node.name, client, cache, log, reader, self._replicator
        )
        self._repaired_count = 0  # how many of the corrupt files found so far a repair has covered
        self._recount_at_s = -math.inf
        self._recounting = asyncio.Lock()
        self._open_requests = OpenRequests()
        self._for_stores = Uploader(cache.held, self._open_requests.counted_blocks(cache.blocks))
        self._for_stores.read_more = cache.read_more
        self._lender = Lender(
            cache, bucket, self._high_water, self._replicator, self._scheduler.is_available
        )
        self._fresh = Fresh(self._lender.blocks, cache.read_more)
        read = self._open_requests.counted_blocks(self._fresh.read)
        self._for_relays = LinkUploader(
            self._lender.on_offer,
            read,
            lambda: {it.address: it.region for it in client.cluster.relays},
        )
        self._for_relays.read_more = self._fresh.read_more
        self._pending_version: PendingVersion | None = None
        self._commits = Commits(log, reader, self._history, cache, durables, client.keys.sign)
        self._stores = Stores(cluster, client)
        self._registries = Registries(folder, client)
        self._histories_copied = {node.address}
        self._items = ItemServer(cache, self._open_requests, self._lender.obtain)
        self._intake = Intake(
            client.keys,
            cache,
            self._fresh,
            self._for_relays,
            self._bucket.uploads if self._bucket else None,
            check_key=self._check_key,
            collect_garbage=self._collect_for_upload,
        )
        metrics.HEAD_VERSION.set_function(lambda: self._high_water.seen.version)
        metrics.WHOLE_VERSION.set_function(lambda: durable.whole_version)
        metrics.SHORTFALL_BYTES.set_function(self._shortfall_bytes)

    async def run(self) -> None:
        disk, replicator = self._disk, self._replicator
        await gather_or_cancel(
            forever("read the log", self._reader.poll),
            forever("compare marks", self._reader.compare_marks),
            forever("have the head confirmed", self._reader.confirm_the_head),
            forever("commit what is prepared", self._witness.commit_when_prepared),
            self._fetcher.follow(lambda now: addresses_of(now.stores, but=self._node), SERVER),
            forever("check deadlines", self._fetcher.tick),
            forever("announce to stores", self._for_stores.send_announcements),
            forever("announce to relays", self._for_relays.send_announcements),
            forever("watch etcd's members", self._slow_members.watch),
            forever("replace a slow leader of etcd", self._reader.watch_the_leader),
            self._on_change("collect garbage", disk, replicator.collect),
            self._on_change("repair", disk, self._repair_disk),
            self._on_change("compact a keyframe", disk, self._compact),
            forever("keep etcd from filling", self._trim_etcd),
            forever("keep the log's links", self._reader.descent.keep_links),
            forever("scrub", self._scrub),
            forever("save the history", self._history.save_changes),
            forever("copy the history", self._copy_histories),
            *([self._keep_bucket(self._bucket)] if self._bucket else []),
        )

    async def _keep_bucket(self, bucket: DurableBucket) -> None:
        rest_s = _BUCKET_PAUSES * self._settings.scrub_pause_s
        await gather_or_cancel(
            self._on_change(
                "collect the bucket's garbage", bucket, self._replicator.collect, rest_s
            ),
            self._on_change("repair the bucket", bucket, self._replicator.repair, rest_s),
            forever("scrub the bucket", lambda: bucket.scrub(rest_s)),
            forever("sign the bucket's mark again", bucket.renew_the_mark),
            forever("save the bucket's stamps", self._stamps.save_changes),
            forever("offer what is in the bucket", self._lender.review_the_offer),
            forever("use the bucket", bucket.end_trouble),
            forever("copy the log's links to the bucket", self._upload_links),
        )

    async def _upload_links(self) -> None:
        assert self._bucket and self._bucket_links
        await asyncio.sleep(_LOOK_AGAIN_S)
        if self._bucket.is_of_this_log:
            await self._bucket_links.upload(self._reader.descent.changed_segments)

    async def drain(self) -> None:
        """Lets a publish in progress finish. Readers fail over when this store disconnects."""
        await self._open_requests.drain(self._settings.stop_timeout_s)

    async def _trim_etcd(self) -> None:
        high_water = self._high_water
        last = high_water.seen.revision // TRIM_EVERY
        await high_water.changes.until(lambda: high_water.seen.revision // TRIM_EVERY != last)
        await trim_if_filling(self._client)

    async def _scrub(self) -> None:
        await self._high_water.scrub()
        await self._history.scrub()
        rot, pause_s = self._cache.blobs.damage.rot, self._settings.scrub_pause_s
        found_count = rot.found_count
        await self._cache.scrub()
        await in_thread(None, rot.note_pass, found_count)
        await asyncio.sleep(min(pause_s, _RESCRUB_S) if rot.is_suspected else pause_s)

    async def _repair_disk(self, disk: DurableStore, state: LogState) -> None:
        if self._cache.blobs.files.write_trouble:
            await in_thread(None, self._cache.blobs.files.try_writing)
        found_count = self._cache.blobs.damage.rot.found_count
        try:
            await self._replicator.repair(disk, state)
        except NoSpace:  # The versions in the store's status already show what doesn't fit.
            self._repaired_count = found_count
            await self._recount()
            raise
        self._repaired_count = found_count

    async def _compact(self, _: DurableStore, state: LogState) -> None:
        try:
            await self._compactions.compact(state)
        except NoSpace:
            await self._recount()
            raise

    async def _recount(self) -> None:
        """Recounts the disk's usage after a lack of room, in case files have been deleted."""
        async with self._recounting:
            if (began_s := now_s()) >= self._recount_at_s:
                await in_thread(None, self._cache.blobs.files.recount)
                self._recount_at_s = now_s() + _LOOK_AGAIN_S + (now_s() - began_s) / _RECOUNT_DUTY

    def _is_rotting(self) -> bool:
        """Says whether corruption may have left the store with less than its last repair found."""
        rot = self._cache.blobs.damage.rot
        return rot.is_suspected or rot.found_count > self._repaired_count

    async def _copy_histories(self) -> None:
        """Copies the history once from each other store, because this store's own history may have
        been lost or corrupt when it started."""
        for address in addresses_of(self._client.cluster.stores):
            if address not in self._histories_copied:
                with contextlib.suppress(WeightRelayError):
                    self._history.fill_in(await self._stores.publications(address))
                    self._histories_copied.add(address)
        await asyncio.sleep(_LOOK_AGAIN_S)

    async def _on_change(
        self,
        what: str,
        durable: DurableStore,
        work: Callable[[DurableStore, LogState], Awaitable[None]],
        rest_s: float = _LOOK_AGAIN_S,
    ) -> NoReturn:
        """Runs `work` on a fresh read of the log whenever the log changes, or after `rest_s`."""

        async def once() -> None:
            state = await durable.read_log()
            await work(durable, state)
            await self._high_water.changes.until(
                lambda: self._high_water.seen.is_after(state), rest_s
            )
            # Let a new commit be confirmed before more work begins, since the fleet waits for that.
            await self._reader.is_confirmed_soon(self._high_water.seen)

        await forever(what, once)

    def status(self, ready: bool) -> dict[str, object]:
        # A store that can't write still passes /readyz, or nobody would read what it holds.
        trouble = self._high_water.write_trouble or self._cache.blobs.files.write_trouble
        return {
            "state": "up" if ready and not trouble else "unready",
            **({"reason": trouble} if ready and trouble else {}),
            "head": self._high_water.seen.version,
            "version": self._disk.whole_version,
            "oldest": self._disk.oldest_version,
            "lacks_room_for_older": self._replicator.lacks_room_for_older,
            "keeps": [it.head.version for it in self._high_water.seen.lasting],
            "lacking_keeps": self._replicator.lacking_keeps(self._high_water.seen),
            "set_aside": [
                {"name": it.name, "first": it.first, "last": it.last}
                for it in self._reader.descent.set_aside
            ],
            "is_rotting": self._is_rotting(),
            "needs_a_second": self._reader.needs_a_second,
            "disk_bytes": self._cache.blobs.files.used_bytes,
            "disk_free_bytes": self._cache.blobs.files.free_bytes(),
            "compaction_shortfall_bytes": self._shortfall_bytes(),
            "leaving_relays": self._for_relays.count_leaving(),
            "members_tag": self._client.cluster.members_tag,
            "keys_tag": self._client.keys.tag,
            "has_outdated_keys": self._client.keys.is_outdated,
            "boot_id": self._boot_id,
            "bucket_place": self._bucket_place,
            **(self._bucket.status() if self._bucket else {}),
        }

    def _shortfall_bytes(self) -> int:
        return self._compactions.shortfall_bytes(self._high_water.seen)

    async def check_ready(self) -> None:
        self._open_requests.check_staying()
        self._reader.check_ready()
        # A node that waits for a transfer polls this check, and fails over if the disk has hung.
        check_disk_moves(self._settings.publish_timeout_s)

    def routes(self) -> Routes:
        counted = self._open_requests.counted
        return {
            (Role.TRAINER, Role.STORE, Role.RELAY, Role.OPERATOR): [
                *self._cache.routes(),
                web.post("/head", self._head_server.post_head),
                web.get(
                    r"/notifications/{version:[0-9]{1,19}}", self._head_server.get_notification
                ),
            ],
            # Fetching one piece of a keyframe reserves room for all of it, which relays may not
            # cause.
            (Role.TRAINER, Role.OPERATOR): [self._items.get_route()],
            STATUS_READERS: [
                web.get("/report", self._head_server.get_report),
                web.get("/trainer", self._head_server.get_trainer),
                web.get(COMMITTED_PATH, self._commits.get_committed),
                web.get(HISTORY_PATH, self._get_history),
            ],
            (Role.TRAINER, Role.STORE, Role.OPERATOR): [
                web.get("/mark", self._head_server.get_mark)
            ],
            (Role.TRAINER, Role.STORE): [
                web.get(r"/links/{segment:[0-9]{1,16}}", self._reader.descent.get_links),
                web.post("/replicate", counted(self._replicate)),
                web.post("/confirm", counted(self._head_server.post_confirm)),
                web.get(r"/room/{size_bytes:[0-9]{1,19}}", self._get_room),
            ],
            (Role.RELAY,): [
                self._for_relays.route("/subscribe/relay"),
                web.post("/vote", self._votes.post_vote),
                *self._registries.routes(),
            ],
            (Role.STORE,): [
                self._for_stores.route("/subscribe/store"),
                *(self._bucket.uploads.routes() if self._bucket else []),
            ],
            (Role.TRAINER,): [
                web.get("/inventory", self._inventory),
                web.post("/mark", counted(self._head_server.post_mark)),
                web.get(r"/capacity/{size_bytes:[0-9]{1,19}}", self._get_capacity),
                web.post("/room", counted(self._make_room)),
                web.post("/room/compaction", counted(self._finish_compaction)),
                web.delete("/room/compaction", counted(self._give_up_compaction)),
                web.post(r"/prune/{versions:[1-9][0-9]{0,17}}", counted(self._prune)),
                web.put("/pending", self._put_pending_version),
                web.put("/history", self._put_publication),
                self._items.put_route(self._name, self._intake.check_and_keep),
            ],
        }

    async def _get_history(self, request: web.Request) -> web.Response:
        check_asker(request, self._high_water.seen)
        return packed(self._history.asked_for(request))

    async def _put_publication(self, request: web.Request) -> web.Response:
        publication = messages.decode(await request.read(), Publication)
        self._reader.note_confirmed(publication.version, publication.hash)
        self._history.put(publication)
        return web.Response(text=self._name)

    async def _fetch(self, item: Item, size_bytes: int) -> None:
        """Fetches an item. Other stores come before the bucket, as they are nearer and free."""
        if self._async_bucket is None:
            await self._fetcher.fetch(item)
            return
        if self._scheduler.is_available(item):
            with contextlib.suppress(WeightRelayError):
                await self._fetcher.fetch(item)
                return
        try:
            await fetch_from_bucket(self._async_bucket, self._cache, item, size_bytes)
        except WeightRelayError as error:
            try:  # The item may have been so new that neither source had it yet.
                await self._fetcher.fetch(item)
            except WeightRelayError:
                raise error from None

    async def _accept_pack(self, _: str, pack: dict[Item, memoryview]) -> None:
        """Stores a pack from another store. A store has no memory for a write-behind cache, so here
        `write_behind` only puts several pieces in one fsynced file."""
        await self._cache.accept_pack(pack, write_behind=len(pack) > 1)

    async def _put_pending_version(self, request: web.Request) -> web.Response:
        pending, last = messages.decode(await request.read(), PendingVersion), self._pending_version
        is_live = last is not None and may_commit(last.attempt, self._high_water.seen)
        if not (last and is_live) or _seniority(pending) > _seniority(last):
            self._pending_version = pending
            self._for_relays.pass_on(pending)
        return web.Response()

    async def _inventory(self, _: web.Request) -> web.Response:
        inventory = messages.Inventory(
            self._high_water.seen, [], [], [], self._name, caught_up=self._high_water.caught_up
        )
        await take_stock(self._disk, self._keys, inventory)
        if self._bucket:
            await take_stock(self._bucket, self._keys, inventory)
            inventory = await self._bucket.with_marks(inventory)
        return web.Response(body=messages.encode(inventory))

    async def _check_key(self, manifest: Manifest) -> None:
        await self._replicator.check_key(manifest, self._high_water.seen.head)

    async def _collect_for_upload(self) -> None:
        with contextlib.suppress(BadLog):  # A restore must be told only that this store is full.
            await self._collect_now()
        await self._recount()

    async def _collect_now(self) -> None:
        """Collects garbage, and starts again if the log releases a chain meanwhile. A trainer would
        take the resulting Missing error to mean that the head's chain is lost."""
        state = await self._reader.read()
        try:
            await self._replicator.collect(self._disk, state)
        except Missing:
            if self._high_water.seen.oldest_kept <= state.oldest_kept:
                raise
            await self._collect_now()

    async def _get_room(self, request: web.Request) -> web.Response:
        await self._collect_now()
        size_bytes, compacting = (
            int(request.match_info["size_bytes"]),
            self._high_water.seen.compacting,
        )
        attempt = compacting.attempt if compacting else None
        if self._cache.blobs.reservations.shortfall_bytes(size_bytes, attempt):
            await self._recount()
        if self._cache.blobs.reservations.shortfall_bytes(size_bytes, attempt):
            raise NoSpace(f"there is no room to spare for {size_bytes} bytes")
        return web.Response(text=self._name)

    async def _get_capacity(self, request: web.Request) -> web.Response:
        capacity_bytes = self._cache.blobs.reservations.capacity_bytes()
        if capacity_bytes < int(request.match_info["size_bytes"]):
            advice = self._cache.blobs.files.advice()
            raise NoSpace(f"{self._name} has room for {decimal(capacity_bytes)} in all: {advice}")
        return web.Response(text=self._name)

    async def _make_room(self, _: web.Request) -> web.Response:
        return await self._free(self._replicator.prune(self._settings.keyframe_every))

    async def _finish_compaction(self, request: web.Request) -> web.Response:
        """Waits for the compaction. NoSpace must mean that this store's own disk is too full, so it
        is suppressed for a release, which may fail because of another store's disk."""
        with contextlib.suppress(NoSpace):
            await self._make_room(request)  # The compaction may be waiting for this room.
        await self._compactions.finish()
        with contextlib.suppress(NoSpace):
            await self._make_room(request)
        return web.Response(text=self._name)

    async def _give_up_compaction(self, _: web.Request) -> web.Response:
        return await self._free(self._compactions.give_up())

    async def _prune(self, request: web.Request) -> web.Response:
        return await self._free(self._replicator.prune(int(request.match_info["versions"])))

    async def _free(self, release: Awaitable[None]) -> web.Response:
        await release
        await self._collect_now()
        return web.Response(text=self._name)

    async def _replicate(self, request: web.Request) -> web.Response:
        wish = messages.decode(await request.read(), messages.Replicate)
        if self._bucket and wish.epoch:
            await self._bucket.mark_epoch(wish.epoch, wish.origin)
        progress = await self._replicator.replicate(wish)
        progress = replace(
            progress, store=self._name, has_bucket=self._bucket is not None, boot_id=self._boot_id
        )
        return web.Response(body=messages.encode(progress))


def _seniority(pending: PendingVersion) -> tuple[int, int, bool]:
    return pending.attempt.fence, pending.attempt.version, bool(pending.seal)
