"""Keeps two copies of everything that the head needs, and the chain short."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from weightrelay.codec.piece import Attempt, Item
from weightrelay.config import Cluster
from weightrelay.errors import Missing, WeightRelayError
from weightrelay.io.client import Client
from weightrelay.io.depot import FOLD_THREADS, Depot
from weightrelay.io.etcd import Log
from weightrelay.io.rebuild import find_route, named_manifest
from weightrelay.io.remote import open_manifest
from weightrelay.io.stores import Stores
from weightrelay.io.tasks import SingleFlight, each, in_thread, logger
from weightrelay.protocol.catchup import Route, Step
from weightrelay.protocol.log import Keyframe, LogState, begin_fold, record_keyframe
from weightrelay.protocol.messages import Inventory, Progress, Secure

_SECURE_HOLD_S = 1.0
_REPAIR_WIDTH = 8


class Keeper:
    def __init__(
        self,
        cluster: Cluster,
        client: Client,
        depot: Depot,
        log: Log,
        read_log: Callable[[], Awaitable[LogState]],
    ) -> None:
        self._settings = cluster.settings
        self._keys = client.keys
        self._stores = Stores(cluster, client)
        self._depot = depot
        self._archive = depot.archive
        self._log = log
        self._read_log = read_log
        self._securing = SingleFlight[Secure, None]()
        self.whole_version = 0

    async def secure(self, wish: Secure) -> Progress:
        """No missing pieces means that the version and its chain are fsynced on this machine."""
        target = await self._depot.manifest(wish.attempt)
        keyframe = wish.keyframe
        if keyframe is None:
            state = await self._read_log()  # which refuses a log that has gone backwards
            keyframe = state.keyframes[-1] if state.keyframes and target.base else None
        if keyframe is not None:
            route = await find_route(self._depot, keyframe, target)
        elif target.base is None:
            route = Route(None, (Step(target),))
        else:
            raise Missing("the log names no keyframe for this delta")
        if missing := await self._missing(route):
            fetching = self._securing.start(wish, lambda: self._obtain(missing))
            await asyncio.wait([fetching], timeout=_SECURE_HOLD_S)
            if fetching.done():
                fetching.result()
            missing = await self._missing(route)
        if not missing:
            await self._sync(route)
        return Progress(len(missing))

    async def collect(self, state: LogState) -> None:
        """A store that has lagged can't tell alone that the log went back, so a second is asked."""
        await self._stores.witness_log(self._settings.publish_timeout_s)
        await self._depot.collect(state)

    async def repair(self, state: LogState) -> None:
        """Fetches what this store lacks: first what the head needs, then the older chain."""
        if state.head is None:
            return
        head = await named_manifest(self._depot, state.head)
        route = await find_route(self._depot, state.keyframes[-1], head)
        if missing := await self._missing(route):
            self.whole_version = 0
            await self._obtain(missing)
        await self._sync(route)
        self.whole_version = head.version
        with contextlib.suppress(Missing):  # Only laggards want it, and they have another way.
            await self._obtain(
                await self._missing(await find_route(self._depot, state.keyframes[0], head))
            )

    async def fold(self, state: LogState) -> None:
        every = self._settings.keyframe_every
        if begin_fold(state, every) != state:
            await self._log.change(lambda latest: begin_fold(latest, every))
            state = await self._read_log()
        if state.folding is None:
            return
        step = Step(await named_manifest(self._depot, state.folding), folded=True)
        missing = await in_thread(None, self._archive.missing, step)
        await each(missing, self._depot.obtain, width=FOLD_THREADS)
        size_bytes = await in_thread(None, self._archive.size_bytes, step)
        keyframe = Keyframe(state.folding, size_bytes, folded=True)
        state = await self._read_log()
        if state.head is not None and state.folding == keyframe.entry:
            await self._stores.secure(Secure(state.head.attempt, keyframe))
            await self._log.change(lambda latest: record_keyframe(latest, keyframe))
            logger.info("folded a keyframe", extra={"version": keyframe.version})

    async def inventory(self, seen: LogState) -> Inventory:
        attempts = await in_thread(None, self._archive.attempts)
        inventory = Inventory(seen, attempts, [], [])
        for attempt in attempts:
            with contextlib.suppress(WeightRelayError):
                await in_thread(None, self._list, attempt, inventory)
        return inventory

    def _list(self, attempt: Attempt, inventory: Inventory) -> None:
        manifest = open_manifest(self._keys, attempt, self._archive.read(attempt))
        if not self._archive.missing(Step(manifest)):
            inventory.whole.append(attempt)
        step = Step(manifest, folded=manifest.base is not None)
        if not self._archive.missing(step):
            size_bytes = self._archive.size_bytes(step)
            inventory.keyframes.append(Keyframe(manifest.entry, size_bytes, step.folded))

    async def _missing(self, route: Route) -> list[Item]:
        def look() -> list[Item]:
            attempts = [step.manifest.attempt for step in route.steps]
            manifests = [attempt for attempt in attempts if not self._archive.holds(attempt)]
            return [*manifests, *(n for step in route.steps for n in self._archive.missing(step))]

        return await in_thread(None, look)

    async def _sync(self, route: Route) -> None:
        await in_thread(None, self._archive.sync, [step.manifest.attempt for step in route.steps])

    async def _obtain(self, items: list[Item]) -> None:
        await each(items, self._depot.obtain, width=_REPAIR_WIDTH)
