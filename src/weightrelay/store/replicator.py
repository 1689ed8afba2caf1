"""Keeps this store's share of all that the head needs safe, and the chain short."""

import asyncio
import contextlib

from msgspec.structs import replace

from weightrelay.codec.piece import Item, PieceName, attempt_of
from weightrelay.config import Cluster, StoreNode
from weightrelay.errors import BadConfig, Missing, NoSpace
from weightrelay.net.client import Client
from weightrelay.protocol.catchup import Route, Step
from weightrelay.protocol.log import (
    Keyframe,
    LogState,
    begin_compaction,
    record_keyframe,
    release_older_chain,
    supersede_compaction,
)
from weightrelay.protocol.messages import Progress, Replicate
from weightrelay.protocol.retention import older_chain_bytes
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import SingleFlight, map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.chain import find_route, named_manifest
from weightrelay.storage.compaction import COMPACTION_THREADS
from weightrelay.storage.etcd import Log
from weightrelay.storage.stores import Stores
from weightrelay.store.durable import DurableStore
from weightrelay.store.reader import Reader

_REPLICATE_HOLD_S = 1.0


class Replicator:
    def __init__(
        self,
        cluster: Cluster,
        node: StoreNode,
        client: Client,
        cache: PieceCache,
        log: Log,
        reader: Reader,
        durable: DurableStore,
    ) -> None:
        """`durable` is the one that a version must be in, for this store to count."""
        self._settings = cluster.settings
        self._group = node.group
        self._stores = Stores(cluster, client)
        self._cache = cache
        self._blobs = cache.blobs
        self._log = log
        self._reader = reader
        self._replicating = SingleFlight[Replicate, None]()
        self._durable = durable

    async def replicate(self, wish: Replicate) -> Progress:
        """No missing pieces means that the version and its chain are in the durable store.

        It answers within a moment all the same, so that the asker can see whether it is gaining.
        """
        if wish.group != self._group:
            raise BadConfig(f"it is in group {self._group}, and not {wish.group}: fix cluster.toml")
        route = await self._route_to_replicate(wish)
        if missing := await self._durable.missing(route.steps):
            filling = self._replicating.start(wish, lambda: self._durable.fill(missing))
            await asyncio.wait([filling], timeout=_REPLICATE_HOLD_S)
            if filling.done():
                filling.result()
            lacking = set(map(attempt_of, missing))
            steps = [step for step in route.steps if step.manifest.attempt in lacking]
            missing = await self._durable.missing(steps)
        if missing:
            return Progress(len(missing))
        await self._durable.sync(route.steps)
        if wish.keyframe is None:
            return Progress(0)
        pool, blobs = self._durable.pool, self._durable.blobs
        return Progress(0, keyframe_bytes=await in_thread(pool, blobs.size_bytes, route.steps[0]))

    async def _route_to_replicate(self, wish: Replicate) -> Route:
        target = await self._cache.manifest(wish.attempt)
        if wish.keyframe:
            return await find_route(self._cache, wish.keyframe, target)
        # Read for a keyframe too: that refuses a log that has gone back, and marks the bucket.
        state = await self._durable.read_log()
        if target.base is None:
            return Route(None, (Step(target),))
        if not state.keyframes:
            raise Missing("the log names no keyframe for this delta")
        return await find_route(self._cache, state.keyframes[-1], target)

    async def collect(self, durable: DurableStore, state: LogState) -> None:
        """A store that has lagged can't tell alone that the log went back, so group 0 is asked."""
        await self._stores.quorum_read(self._settings.publish_timeout_s)
        await durable.collect(state)

    async def repair(self, durable: DurableStore, state: LogState) -> None:
        """Supplies what it lacks: first what the head needs, then the older chain."""
        if state.head is None:
            return
        head = await named_manifest(self._cache, state.head)
        route = await find_route(self._cache, state.keyframes[-1], head)
        if missing := await durable.missing(route.steps):
            durable.whole_version, durable.oldest_version = 0, state.keyframes[-1].version
            await durable.fill(missing)
        await durable.sync(route.steps)
        durable.whole_version = head.version
        with contextlib.suppress(Missing):  # Only laggards want it, and they have another way.
            older = await find_route(self._cache, state.keyframes[0], head)
            if missing := await durable.missing([s for s in older.steps if s not in route.steps]):
                durable.oldest_version = state.keyframes[-1].version
                if durable.blobs is self._blobs:
                    self._check_room_for_older(state, older, missing)
                await durable.fill(missing)
            durable.oldest_version = state.floor

    async def compact(self, state: LogState) -> None:
        """Every store makes its share of the keyframe that the log names. Those of the first group
        also name it, and record it once two stores of each group hold theirs."""
        every = self._settings.keyframe_every
        if self._group == 0 and begin_compaction(state, every) != state:
            await self._log.change(lambda latest: begin_compaction(latest, every))
            state = await self._reader.read()
        if state.compacting is None:
            return
        step = Step(await named_manifest(self._cache, state.compacting), compacted=True)
        try:
            await self._cache.reserve(step)
        except NoSpace:
            await self._make_room_to_compact(state, self._cache.compaction_bytes(step))
            raise
        missing = await in_thread(None, self._blobs.missing_pieces, step)
        await map_bounded(missing, self._cache.obtain, width=COMPACTION_THREADS)
        if self._group == 0:
            await self._record(Keyframe(state.compacting, 0, True, step.manifest.groups))

    async def _record(self, unsized: Keyframe) -> None:
        state = await self._reader.read()
        if state.head is not None and state.compacting == unsized.entry:
            wish = Replicate(state.head.attempt, unsized)
            keyframe = replace(unsized, size_bytes=await self._stores.replicate(wish, state.groups))
            await self._log.change(lambda latest: record_keyframe(latest, keyframe))
            logger.info("compacted a keyframe", extra={"version": keyframe.version})

    async def make_room(self) -> None:
        """Has the log release all that the head doesn't need, since a publish has found no room."""
        await self._log.change(supersede_compaction)
        await self._release_older_chain(await self._reader.read())

    def shortfall_bytes(self, state: LogState) -> int:
        """What this disk lacks for the next compaction, even if the older chain is released."""
        if self._group >= state.groups:
            return 0
        attempt = state.compacting.attempt if state.compacting else None
        short_bytes = self._blobs.shortfall_bytes(
            state.keyframes[-1].size_bytes // state.groups, attempt
        )
        return max(short_bytes - older_chain_bytes(state) // state.groups, 0)

    async def _make_room_to_compact(self, state: LogState, size_bytes: int) -> None:
        """The compaction would release the older chain anyway, so that may as well go first."""
        if older_chain_bytes(state):
            try:
                await self._stores.check_room(size_bytes, [self._group])
            except NoSpace:
                await self._release_older_chain(state)

    def _check_room_for_older(self, state: LogState, route: Route, missing: list[Item]) -> None:
        """The head doesn't need the older chain, so copying that is optional work."""
        steps = {step.manifest.attempt: step for step in route.steps}
        names = (item for item in missing if isinstance(item, PieceName))
        size_bytes = sum(steps[name.attempt].size_bytes(name.index) for name in names)
        if self._blobs.shortfall_bytes(min(size_bytes, older_chain_bytes(state) // state.groups)):
            raise NoSpace("the disk has no room to spare for the older chain")

    async def _release_older_chain(self, state: LogState) -> None:
        if state.head and older_chain_bytes(state):
            newest = state.keyframes[-1]
            await self._stores.replicate(Replicate(state.head.attempt, newest), state.groups)
            await self._log.change(lambda latest: release_older_chain(latest, newest))
            logger.warning("the disks are short of room, so versions before %d go", newest.version)
