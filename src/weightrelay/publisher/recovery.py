"""This module brings a rank's base to the head, by fetching what it lacks from the stores.

That is needed after a restart, a failed publish, a resume, or corruption in memory.
"""

from collections.abc import Awaitable, Callable
from concurrent.futures import Executor
from typing import TypeVar

import numpy as np

from weightrelay.codec.tables import ABSENT, check_rows
from weightrelay.errors import Corrupt, Missing, Unavailable
from weightrelay.protocol.catchup import Route, newest_keyframe
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.publisher.base import Base
from weightrelay.publisher.ranks.ownership import runs_alike
from weightrelay.runtime import progress
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import retry
from weightrelay.runtime.tasks import map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.chain import find_route, named_manifest
from weightrelay.storage.matching import differ, find_starts, numbers_of
from weightrelay.storage.rebuild import Held, Rebuilder
from weightrelay.storage.stores import Stores
from weightrelay.weights.layout import Column

T = TypeVar("T")


class Recovery:
    def __init__(self, stores: Stores, pool: Executor, threads: int, timeout_s: float) -> None:
        self._stores, self._pool = stores, pool
        self._threads, self._timeout_s = threads, timeout_s

    async def bring_to(self, head: Manifest, base: Base) -> None:
        """Gives each row the head's bits, or empties the row if the head has no such chunk."""
        rows, chunks = await in_thread(None, _stale_rows, head, base)
        if not len(rows):
            return
        supply = self._stores.supply.narrowed_to(head.layout, chunks)
        spans = numbers_of(head.spans, chunks)

        async def plan(state: LogState) -> tuple[dict[int, Manifest], dict[Manifest | None, Route]]:
            starts = await find_starts(supply, state, head, chunks, base.hashes[rows])
            # These are keyed by the starting manifest, or by None for the keyframe.
            routes: dict[Manifest | None, Route] = {}
            for start in dict.fromkeys(map(starts.get, np.unique(spans).tolist())):
                origin = start or newest_keyframe(state, head.version)
                routes[start] = await find_route(supply, origin, head)
            return starts, routes

        starts, routes = await self._on_the_latest_chain(plan)
        _report(head, starts, base.extents[rows[~np.isin(spans, list(starts))]].size_bytes)
        rebuilder = Rebuilder(supply, self._pool, self._threads)
        stage = progress.begin("fetching the base", base.extents[rows].size_bytes)

        async def make(route: Route, some: slice) -> None:
            places = base.places(rows[some])
            held = Held(places, base.hashes[rows[some]])
            try:
                made = await rebuilder.make(route, head, chunks[some], places, [held])
            except BaseException:
                # Some rows may have been written.
                await in_thread(self._pool, base.hash_again, rows[some])
                raise
            base.note(rows[some], head.hashes[chunks[some]], made.checks)

        async def rebuild(some: slice) -> None:
            tried = routes[start := starts.get(spans[some.start])]
            try:
                await make(tried, some)
            except Missing:  # A compaction may have released the route's first steps.
                route = routes[start] = await self._route_from_keyframe(head)
                if route.steps[0].piece(0) == tried.steps[0].piece(0):
                    raise
                await make(route, some)

        async def fill(run: range) -> None:
            some = slice(run.start, run.stop)
            await retry(lambda: rebuild(some), self._timeout_s)
            stage.done_bytes += base.extents[rows[some]].size_bytes

        await map_bounded(runs_alike(range(len(rows)), spans), fill, width=2 * self._threads + 2)

    async def repair(self, base: Base, rows: set[int], entry: Entry) -> None:
        """Fetches corrupt chunks again, while a delta with the head's layout is being coded."""

        async def fetch() -> None:
            head = await named_manifest(self._stores.supply, entry)
            for row in rows:
                base.forget(one := slice(row, row + 1))
                await self._stores.supply.chunk(head, base.extents.chunks.item(row), base.view(row))
                base.note(one, head.hashes[base.extents.chunks[one]], check_rows(base.places(one)))

        logger.warning("the publisher's copy of the weights has rotted: fetching a part again")
        try:
            await retry(fetch, self._timeout_s)
        except (Missing, Corrupt) as error:  # The next publish will find that the head is lost.
            raise Unavailable(f"can't repair the publisher's base: {error}") from None

    async def _route_from_keyframe(self, head: Manifest) -> Route:
        return await self._on_the_latest_chain(
            lambda state: find_route(
                self._stores.supply, newest_keyframe(state, head.version), head
            )
        )

    async def _on_the_latest_chain(self, plan: Callable[[LogState], Awaitable[T]]) -> T:
        """Makes a plan from the log, and retries if a compaction released its manifests."""
        state = await self._stores.quorum_read(self._timeout_s)
        while True:
            try:
                return await plan(state)
            except Missing:
                before, state = state, await self._stores.quorum_read(self._timeout_s)
                if state.keyframes == before.keyframes:
                    raise


def _stale_rows(head: Manifest, base: Base) -> tuple[Column, Column]:
    """Returns the rows that lack the head's bits, and the index of each row's chunk in the head."""
    chunks = base.extents.layout.chunks_in(head.layout)[base.extents.chunks]
    base.forget(chunks == ABSENT)  # No worker has a base for chunks that the head lacks.
    rows = np.flatnonzero(chunks != ABSENT)
    rows = rows[differ(base.hashes[rows], head.hashes[chunks[rows]])]
    return rows, chunks[rows]


def _report(head: Manifest, starts: dict[int, Manifest], unmatched_bytes: int) -> None:
    if starts:
        oldest = min(start.version for start in starts.values())
        logger.info("bringing version %d forward to %d, to code against", oldest, head.version)
    if unmatched_bytes:
        logger.info(
            "fetching version %d from the stores, to code against: %.1f MB of it are not at hand",
            head.version,
            unmatched_bytes / 1e6,
        )
