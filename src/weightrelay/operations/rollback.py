"""Publishes a kept version's bits again, as a delta on the head, without holding either whole."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, fresh_places
from weightrelay.codec.placement import plan_delta_pieces
from weightrelay.codec.tables import Places, encode_rows
from weightrelay.config import Cluster
from weightrelay.log.etcd import Log
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.announcements import PendingVersion
from weightrelay.protocol.catchup import Route
from weightrelay.protocol.committing import check_not_held, lift_hold
from weightrelay.protocol.labels import RESTORED_FROM, ROLLED_BACK_TO, inherited
from weightrelay.protocol.log import LogState, check_follows
from weightrelay.protocol.manifest import Manifest
from weightrelay.publisher.codings import Codings
from weightrelay.publisher.packer import Packer
from weightrelay.publisher.session import Session
from weightrelay.runtime import progress
from weightrelay.runtime.retries import retry
from weightrelay.runtime.tasks import map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.chain import find_route
from weightrelay.storage.rebuild import Held, Rebuilder
from weightrelay.storage.stores import Stores
from weightrelay.weights.layout import as_column


class RolledBack(NamedTuple):
    manifest: Manifest  # of the new version
    hold: int


async def roll_back(cluster: Cluster, version: int, threads: int) -> RolledBack:
    """Fences off the trainer, and bars its restarts."""
    timeout_s = cluster.settings.publish_timeout_s
    async with Client(cluster, Keyring(cluster, Role.TRAINER)) as client, AsyncExitStack() as stack:
        session = Session(cluster, client, rolling_back_to=version)
        stack.push_async_callback(session.close)
        stores = session.stores
        # Looked for first, so that a mistyped number fences nobody.
        await stores.find_kept(await stores.quorum_read(timeout_s), version)
        await session.open()
        state = await session.begin()
        good, to_good = await stores.find_kept(state, version)
        head, to_head = await stores.find_kept(state, state.version)
        if version >= state.floor:
            to_head = await find_route(stores.supply, good, head)
        undo = _Undo(stores, client.keys.sign, threads, timeout_s, good, to_good, head, to_head)
        async with session.attempting(state) as attempt:
            manifest = await undo.upload(attempt)
        await session.finish(state, manifest)
        return RolledBack(manifest, state.hold)


async def unhold(cluster: Cluster) -> int:
    """Lifts a rollback's hold. Returns its number, or 0 if there was none."""
    timeout_s = cluster.settings.publish_timeout_s
    async with Client(cluster, Keyring(cluster, Role.TRAINER)) as client, AsyncExitStack() as stack:
        log, stores = Log(cluster, client), Stores(cluster, client)
        stack.push_async_callback(stores.close)
        seen = await stores.quorum_read(timeout_s)

        def lift(state: LogState) -> LogState:
            check_follows(state, seen)
            check_not_held(state, seen.hold)  # A rollback that has begun since is another matter.
            return lift_hold(state)

        await retry(lambda: log.change(lift), timeout_s)
        await stores.quorum_read(timeout_s)  # Or a restore would bring the hold back.
        return seen.hold


@dataclass(frozen=True)
class _Undo:
    """The delta from `head` to `good`. Each thread makes one range's worth of both at a time."""

    stores: Stores
    sign: envelope.Sign
    threads: int
    timeout_s: float
    good: Manifest
    to_good: Route  # from a keyframe
    head: Manifest
    to_head: Route  # from `good`, or from a keyframe if `good` is of a chain that has ended

    async def upload(self, attempt: Attempt) -> Manifest:
        good, head, runs = self.good, self.head, plan_delta_pieces(self.good.layout)
        packer = Packer(self.stores, self.sign, attempt, good.layout, delta=True)
        stage = progress.begin("rolling back", good.layout.size_bytes)

        async def put(number: int) -> None:
            coded = await retry(lambda: self._code(runs[number], pool), self.timeout_s)
            await packer.put(number, [coded])
            stage.done_bytes += good.layout.span_bytes(runs[number])

        pending_base = head.attempt if head.layout == good.layout else None
        self.stores.announce(PendingVersion(attempt, pending_base, len(runs)))
        with ThreadPoolExecutor(self.threads) as pool:
            await map_bounded(range(len(runs)), put, width=self.threads)
        labels = {**good.labels, **inherited(head.labels), ROLLED_BACK_TO: str(good.version)}
        labels.pop(RESTORED_FROM, None)  # A restore would take it for a copy of its own.
        pieces = [packer.sealed[index] for index in sorted(packer.sealed)]
        manifest = Manifest.make(
            attempt, head.entry, good.layout, good.chunk_hashes, pieces, labels, self.sign
        )
        if pending_base:
            self.stores.announce(
                PendingVersion(attempt, pending_base, len(runs), seal=manifest.seal)
            )
        await self.stores.put(attempt, manifest.encoded)
        return manifest

    async def _code(self, run: range, pool: ThreadPoolExecutor) -> Codings:
        good, head, rebuilder = self.good, self.head, Rebuilder(self.stores.supply, pool)
        there = good.layout.chunks_in(head.layout)[run.start : run.stop]
        is_kept = there >= 0
        own_hashes = good.hashes[run.start : run.stop]
        is_kept[there >= 0] = (head.hashes[there[is_kept]] == own_hashes[is_kept]).all(axis=1)
        wanted, there = as_column(run)[~is_kept], there[~is_kept]
        sizes_bytes, has_base = good.layout.chunk_sizes_bytes[wanted], there >= 0
        (_, new), (_, old) = fresh_places(sizes_bytes), fresh_places(sizes_bytes)

        def with_base(bits: Places) -> Places:
            return Places(bits.buffers, np.asarray(bits.starts)[has_base], sizes_bytes[has_base])

        await rebuilder.make(self.to_good, good, wanted, new)
        held = Held(with_base(new), good.hashes[wanted[has_base]])
        await rebuilder.make(self.to_head, head, there[has_base], with_base(old), [held])
        bases, dtypes = old._replace(numbers=np.minimum(there, 0)), good.layout.chunk_dtypes[wanted]
        coded_bytes = np.zeros(len(run), np.int64)
        body, coded_bytes[~is_kept] = await in_thread(pool, encode_rows, new, bases, dtypes)
        return Codings.of(run.start, body, coded_bytes, own_hashes.tobytes())
