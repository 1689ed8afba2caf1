"""This module keeps the head's chain short, by periodically compacting it into a new keyframe.

The stores share the work. Each store begins with its own part of the model, and then goes through
the rest, copying the pieces that another store has made by then. A copied piece is verified like a
piece that was made locally. A store makes any piece that no other store offers, so no store depends
on another. See journal/packs.md.
"""

import asyncio
import contextlib
import math
from functools import partial
from typing import Any

from weightrelay.codec.piece import PieceName
from weightrelay.config import Cluster
from weightrelay.errors import Corrupt, Missing, NoSpace, Unavailable
from weightrelay.log.etcd import Log
from weightrelay.net.client import Client
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.compacting import (
    begin_compaction,
    expire_ended_chains,
    record_keyframe,
    supersede_compaction,
)
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.protocol.messages import Replicate
from weightrelay.protocol.retention import compaction_bytes, older_chain_bytes
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import SingleFlight, first_of, map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.chain import (
    manifests_after,
    named_manifest,
)
from weightrelay.storage.compaction import COMPACTION_THREADS
from weightrelay.storage.stores import Stores
from weightrelay.store.reader import Reader
from weightrelay.store.replicator import Replicator, first_after_release
from weightrelay.transfer.fetcher import Fetcher


async def copy_compacted(fetcher: Fetcher[Any], scheduler: Scheduler, name: PieceName) -> bool:
    """Fetches a piece that another store offers. Returns False as soon as no store offers it, which
    includes a store that has fallen silent or has sent a wrong piece."""

    async def fetch() -> bool:
        with contextlib.suppress(Missing, Unavailable):
            await fetcher.fetch(name)
            return True
        return False

    async def give_up() -> bool:
        await fetcher.changes.until(lambda: not scheduler.is_available(name))
        return False

    return scheduler.is_available(name) and await first_of(fetch(), give_up())


class Compactions:
    def __init__(
        self,
        cluster: Cluster,
        name: str,
        client: Client,
        cache: PieceCache,
        log: Log,
        reader: Reader,
        replicator: Replicator,
    ) -> None:
        self._settings = cluster.settings
        turn, count = [it.name for it in cluster.stores].index(name), len(cluster.stores)
        self._own_part = turn / count, (turn + 1) / count
        self._stores = Stores(cluster, client)
        self._cache = cache
        self._blobs = cache.blobs
        self._log = log
        self._reader = reader
        self._replicator = replicator
        self._compacting = SingleFlight[Entry, None]()

    async def compact(self, state: LogState) -> None:
        """Runs a compaction if one is due. It names a version in the log, makes the keyframe, waits
        until two stores hold the keyframe, and then records it in the log."""
        every = self._settings.keyframe_every
        if expire_ended_chains(state, every) != state:
            await self._log.change(partial(expire_ended_chains, every=every))
        version = self._replicator.next_keyframe(state)
        if state.head and version and not await self._would_crowd_out_deltas(state, version):
            head, epoch = await named_manifest(self._cache, state.head), state.epoch
            entry = (await manifests_after(self._cache, version - 1, head))[0].entry
            # The epoch must be unchanged, since a restore may drop that version from the chain.
            await self._log.change(
                lambda now: begin_compaction(now, every, entry) if now.epoch == epoch else now
            )
            state = await self._reader.read()
        if state.compacting and not state.is_older_chain_pinned:
            try:
                await self._compacting.join(state.compacting, partial(self._make_keyframe, state))
            except Missing:  # A store that is refilling has not failed. It tries again soon.
                if not await self._replicator.is_refilling(state.keyframes[-1]):
                    raise

    async def _would_crowd_out_deltas(self, state: LogState, version: int) -> bool:
        """Says whether compacting `version` early could leave the stores no room for deltas.

        An early keyframe releases nothing for `keyframe_every` versions. So it may become a third
        keyframe only if the disks then still have room for that many deltas, however large.
        """
        assert state.head is not None
        newest, every = state.keyframes[-1], self._settings.keyframe_every
        is_regular = version >= state.version_after(newest.version, every)
        if is_regular or state.oldest_needed(every) == newest:
            return False
        chain_bytes = state.head.total_bytes - newest.entry.total_bytes
        count = state.count_between(newest.version, state.version)
        delta_bytes = max(chain_bytes // count, newest.size_bytes)
        with contextlib.suppress(NoSpace):
            await self._stores.check_room(newest.size_bytes + every * delta_bytes)
            return False
        return True

    async def _make_keyframe(self, state: LogState) -> None:
        assert state.compacting is not None
        step = Step(await named_manifest(self._cache, state.compacting), compacted=True)
        try:
            await self._cache.reserve(step)
        except NoSpace:
            await self._make_room_to_compact(state, compaction_bytes(state, step.manifest))
            raise
        missing = await in_thread(None, self._blobs.missing_pieces, step)
        first, stop = (int(share * len(step.piece_chunks)) for share in self._own_part)
        missing.sort(key=lambda name: name.index < first)
        own_count = sum(first <= name.index < stop for name in missing)
        try:
            # Finish this store's own part first. Threads that ran ahead would make the very pieces
            # that the next store is working on.
            for names in missing[:own_count], missing[own_count:]:
                await map_bounded(names, self._cache.obtain, width=COMPACTION_THREADS)
        finally:
            self._cache.end_compaction()
        size_bytes = await in_thread(None, self._blobs.size_bytes, step)
        keyframe = Keyframe(state.compacting, size_bytes, compacted=True)
        state, every = await self._reader.read(), self._settings.keyframe_every
        if state.head is not None and state.compacting == keyframe.entry:
            wish = Replicate(state.head.attempt, keyframe, frees_others=True)
            try:
                await self._stores.replicate(wish)
            except NoSpace as error:
                # NoSpace would tell the caller that this store lacks the room.
                raise Unavailable(f"the new keyframe has no second copy: {error}") from None
            await self._log.change(lambda latest: record_keyframe(latest, keyframe, every))
            logger.info("compacted a keyframe", extra={"version": keyframe.version})

    async def finish(self) -> None:
        """Waits for the current compaction, for as long as it makes progress.

        Raises Unavailable if the compaction stalls, and NoSpace if it can't be finished at all.
        """
        state = await self._reader.read()
        if (entry := state.compacting) is None:
            return
        if state.is_older_chain_pinned:
            raise NoSpace("a rollback needs the room")
        making = self._compacting.start(entry, partial(self._make_keyframe, state))
        try:
            step = Step(await named_manifest(self._cache, entry), compacted=True)
            fewest = math.inf
            while not making.done():
                missing = len(await in_thread(None, self._blobs.missing_pieces, step))
                # With no piece missing, the task is waiting for the second store, and checks that
                # store's progress itself.
                if missing >= fewest and missing:
                    raise Unavailable(f"the compaction of version {entry.version} stands still")
                fewest = missing
                await asyncio.wait([making], timeout=self._settings.publish_timeout_s)
            making.result()
        except (NoSpace, Missing, Corrupt) as error:
            if (await self._reader.read()).compacting == entry:
                raise NoSpace(f"version {entry.version} can't be compacted: {error}") from None

    async def give_up(self) -> None:
        """Abandons the compaction if that frees room on this disk, or if a rollback needs room.

        Otherwise the compaction keeps its priority. The next delta would take any room that was
        freed, and the chain only grows.
        """
        state = await self._reader.read()
        has_room = state.compacting and state.compacting.attempt in self._blobs.reservations
        if has_room or state.is_rolling_back or state.is_older_chain_pinned:
            await self._log.change(supersede_compaction)

    def shortfall_bytes(self, state: LogState) -> int:
        """Returns the space that the next compaction would lack even without the older chain."""
        if not state.keyframes:
            return 0
        attempt = state.compacting.attempt if state.compacting else None
        short_bytes = self._blobs.reservations.shortfall_bytes(
            state.keyframes[-1].size_bytes, attempt, headroom=0.0
        )
        return max(short_bytes - older_chain_bytes(state), 0)

    async def _make_room_to_compact(self, state: LogState, size_bytes: int) -> None:
        """Releases the older chain if the stores have no room for the new keyframe. The compaction
        would release that chain anyway when it finished."""
        every = self._settings.keyframe_every
        if kept := first_after_release(state, every):
            try:
                await self._stores.check_room(size_bytes)
            except NoSpace:
                await self._replicator.release_before(kept, every)
