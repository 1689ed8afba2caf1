"""Keeps everything that the head needs safe, and the chain short."""

import asyncio
import contextlib

from weightrelay.codec.piece import attempt_of
from weightrelay.config import Cluster
from weightrelay.errors import Missing
from weightrelay.io.log.etcd import Log
from weightrelay.io.net.client import Client
from weightrelay.io.pieces.chain import find_route, named_manifest
from weightrelay.io.pieces.depot import Depot
from weightrelay.io.pieces.folding import FOLD_THREADS
from weightrelay.io.pieces.stores import Stores
from weightrelay.io.process.logging import logger
from weightrelay.io.process.tasks import SingleFlight, each
from weightrelay.io.process.threads import in_thread
from weightrelay.protocol.catchup import Route, Step
from weightrelay.protocol.log import Keyframe, LogState, begin_fold, record_keyframe
from weightrelay.protocol.messages import Progress, Secure
from weightrelay.store.reader import Reader
from weightrelay.store.vault import Vault

_SECURE_HOLD_S = 1.0


class Keeper:
    def __init__(
        self,
        cluster: Cluster,
        client: Client,
        depot: Depot,
        log: Log,
        reader: Reader,
        vault: Vault,
    ) -> None:
        """`vault` is the one that a version must be in, for this store to count."""
        self._settings = cluster.settings
        self._stores = Stores(cluster, client)
        self._depot = depot
        self._archive = depot.archive
        self._log = log
        self._reader = reader
        self._securing = SingleFlight[Secure, None]()
        self._vault = vault

    async def secure(self, wish: Secure) -> Progress:
        """No missing pieces means that the version and its chain are in the vault.

        It answers within a moment all the same, so that the asker can see whether it is gaining.
        """
        route = await self._route_to_secure(wish)
        if missing := await self._vault.missing(route.steps):
            filling = self._securing.start(wish, lambda: self._vault.fill(missing))
            await asyncio.wait([filling], timeout=_SECURE_HOLD_S)
            if filling.done():
                filling.result()
            lacking = set(map(attempt_of, missing))
            steps = [step for step in route.steps if step.manifest.attempt in lacking]
            missing = await self._vault.missing(steps)
        if not missing:
            await self._vault.sync(route.steps)
        return Progress(len(missing))

    async def _route_to_secure(self, wish: Secure) -> Route:
        target = await self._depot.manifest(wish.attempt)
        if wish.keyframe:
            return await find_route(self._depot, wish.keyframe, target)
        # Read for a keyframe too: that refuses a log that has gone back, and marks the bucket.
        state = await self._vault.read_log()
        if target.base is None:
            return Route(None, (Step(target),))
        if not state.keyframes:
            raise Missing("the log names no keyframe for this delta")
        return await find_route(self._depot, state.keyframes[-1], target)

    async def collect(self, vault: Vault, state: LogState) -> None:
        """A store that has lagged can't tell alone that the log went back, so a second is asked."""
        await self._stores.witness_log(self._settings.publish_timeout_s)
        await vault.collect(state)

    async def repair(self, vault: Vault, state: LogState) -> None:
        """Supplies what it lacks: first what the head needs, then the older chain."""
        if state.head is None:
            return
        head = await named_manifest(self._depot, state.head)
        route = await find_route(self._depot, state.keyframes[-1], head)
        if missing := await vault.missing(route.steps):
            vault.whole_version, vault.oldest_version = 0, state.keyframes[-1].version
            await vault.fill(missing)
        await vault.sync(route.steps)
        vault.whole_version = head.version
        with contextlib.suppress(Missing):  # Only laggards want it, and they have another way.
            older = await find_route(self._depot, state.keyframes[0], head)
            if missing := await vault.missing([s for s in older.steps if s not in route.steps]):
                vault.oldest_version = state.keyframes[-1].version
                await vault.fill(missing)
            vault.oldest_version = state.floor

    async def fold(self, state: LogState) -> None:
        """Names a version in the log, makes its keyframe, has two stores hold it, records it."""
        every = self._settings.keyframe_every
        if begin_fold(state, every) != state:
            await self._log.change(lambda latest: begin_fold(latest, every))
            state = await self._reader.read()
        if state.folding is None:
            return
        step = Step(await named_manifest(self._depot, state.folding), folded=True)
        missing = await in_thread(None, self._archive.missing_pieces, step)
        await each(missing, self._depot.obtain, width=FOLD_THREADS)
        size_bytes = await in_thread(None, self._archive.size_bytes, step)
        keyframe = Keyframe(state.folding, size_bytes, folded=True)
        state = await self._reader.read()
        if state.head is not None and state.folding == keyframe.entry:
            await self._stores.secure(Secure(state.head.attempt, keyframe))
            await self._log.change(lambda latest: record_keyframe(latest, keyframe))
            logger.info("folded a keyframe", extra={"version": keyframe.version})
