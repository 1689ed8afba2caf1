"""What a relay fetches: the version that is being published, the deltas, and a keyframe.

Only what is new crosses the link unasked. The region's workers may well hold the rest, and they
give it to new workers themselves. So that is compacted here or copied from another relay, or else
left until a stalled worker says that it needs it.
"""

import contextlib
from collections.abc import Awaitable, Callable
from functools import partial

from weightrelay.codec.piece import Attempt, Item
from weightrelay.config import Settings
from weightrelay.errors import Missing, NoSpace, Unavailable, WeightRelayError
from weightrelay.protocol.announcements import (
    ALL,
    ItemSet,
    PendingVersion,
    Series,
    locate,
    may_commit,
)
from weightrelay.protocol.catchup import Step, in_building_order, wanted_after
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.retention import is_sent
from weightrelay.protocol.scheduler import STANDING_SERIES
from weightrelay.relay.head_watcher import HeadWatcher
from weightrelay.relay.link import Link
from weightrelay.runtime import metrics
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import SingleFlight, first_of, gather_or_cancel, map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.chain import manifests_after, named_manifest

# Pieces that are awaited at once. Nearly all of them wait in the scheduler, at little cost.
_WIDTH = 2048
# A keyframe that no worker is waiting for has one piece on its way to each of two relays.
_BACKGROUND_WIDTH = 2
_LOOK_AGAIN_S = 5.0
# A worker may name any series, and while the link is down the log's chain can't refute it.
_MOST_FOR_WORKERS = 1024


class Prefetcher:
    def __init__(
        self, settings: Settings, watcher: HeadWatcher, link: Link, cache: PieceCache
    ) -> None:
        self._send_every = settings.send_keyframe_every
        self._watcher = watcher
        self._link = link
        self._cache = cache
        # Each is fetched only once, or a full disk would send it over the link for ever.
        self._fetched: set[Series] = set()
        self._pending_versions: list[Attempt] = []  # fetched as the stores announce them
        self._for_workers = SingleFlight[Series, None]()
        # The head when it last had all the deltas that it wants.
        self._caught_up: Entry | None = None

    async def run(self) -> None:
        await gather_or_cancel(
            forever("fetch deltas", lambda: self._on_change(self._fetch_deltas)),
            forever("get a keyframe", lambda: self._on_change(self._fetch_keyframe, _LOOK_AGAIN_S)),
            forever("collect garbage", lambda: self._on_change(self._cache.collect)),
        )

    def fetch_pending_version(self, pending: PendingVersion) -> bool:
        """Returns whether it is new. Every store tells a subscriber of its last pending version,
        and only the log can show whether that was committed long ago."""
        attempt, series = pending.attempt, Series(pending.attempt)
        is_pending = self._watcher.has_read and may_commit(attempt, self._watcher.state)
        if attempt in self._pending_versions or not is_pending:
            return False
        self._pending_versions.append(attempt)
        self._link.fetcher.prefetch(series, ALL & ~self._cache.held[series])
        self._link.place_standing_requests(series, pending.ranges)
        self._end_pending_versions()
        return True

    def fetch_for_worker(self, series: Series, needed: int) -> None:
        if len(self._for_workers) < _MOST_FOR_WORKERS:
            self._for_workers.start(series, partial(self._fetch_needed, series, needed))

    def is_for_workers(self, item: Item) -> bool:
        """Other old pieces come slowly, for a compaction. A worker that was given those would
        never stall, and so would never ask for the rest."""
        series, _ = locate(item)
        is_new = series.version > self._watcher.first_version
        return is_new or isinstance(item, Attempt) or series in self._for_workers

    async def _on_change(
        self, work: Callable[[LogState], Awaitable[None]], again_s: float | None = None
    ) -> None:
        await self._link.fetcher.changes.until(self._link.knows_siblings)
        state = self._watcher.state
        if state.head is not None:
            await work(state)
        await self._watcher.changes.until(lambda: self._watcher.state.is_after(state), again_s)

    # Deltas.

    async def _fetch_deltas(self, state: LogState) -> None:
        assert state.head is not None
        self._fetched = {series for series in self._fetched if series.version >= state.floor}
        self._end_pending_versions()
        chain = await self._chain_after(wanted_after(state, self._caught_up), state.head)
        new: list[Step] = []
        for step in filter(self._is_unfetched, map(Step, chain)):
            if step.manifest.version > self._watcher.first_version:
                new.append(step)
            else:
                await self._fetch([step], _WIDTH, self._from_region)

        def is_overtaken() -> bool:
            """By a keyframe that workers will skip to. If so the next pass begins at once."""
            after = wanted_after(self._watcher.state, self._caught_up)
            return any(step.manifest.version <= after for step in new)

        await first_of(self._fetch(new, _WIDTH), self._watcher.changes.until(is_overtaken))
        if not is_overtaken():
            self._caught_up = state.head
            self._end_pending_versions()
            self._watcher.changes.announce()

    async def _chain_after(self, version: int, head: Entry) -> list[Manifest]:
        """Each manifest names the one before, which would cost a round trip for each version. So
        all that the stores announce for those versions are fetched at once."""

        async def fetch_ahead(attempt: Attempt) -> None:
            with contextlib.suppress(WeightRelayError):
                await self._cache.obtain(attempt)

        # After an outage the log is read before the stores have announced anything.
        newest = await named_manifest(self._cache, head)
        announced = self._link.scheduler.announced_series(by_stores=True)
        attempts = [s.attempt for s in announced if not s.compacted and version < s.version]
        await gather_or_cancel(*(fetch_ahead(it) for it in attempts if it.version < head.version))
        return await manifests_after(self._cache, version, newest)

    def _end_pending_versions(self) -> None:
        """Those that have arrived, that can no longer commit, or that workers will skip. And all
        but the last few, since a trainer may begin any number of attempts that fail."""
        state = self._watcher.state
        done = self._caught_up.version if self._caught_up else 0
        skipped = wanted_after(state, self._caught_up) - 1 if state.head else 0
        surplus = self._pending_versions[:-STANDING_SERIES]
        for attempt in list(self._pending_versions):
            has_failed = attempt.version > state.version and not may_commit(attempt, state)
            if has_failed or attempt.version <= max(done, skipped) or attempt in surplus:
                self._pending_versions.remove(attempt)
                self._link.fetcher.prefetch(Series(attempt), 0)

    # Keyframes.

    async def _fetch_keyframe(self, state: LogState) -> None:
        keyframe = state.keyframes[-1]
        step = Step(await named_manifest(self._cache, keyframe.entry), keyframe.compacted)
        if not self._is_unfetched(step):
            return
        is_new = keyframe.version > self._watcher.first_version
        with contextlib.suppress(NoSpace):  # Then it is passed on only if a worker asks.
            await self._cache.reserve(step)
            if is_new and not keyframe.compacted:
                await self._fetch([step], _WIDTH)
            elif is_new and is_sent(state, keyframe.version, self._send_every):
                await self._fetch([step], _BACKGROUND_WIDTH, self._after_deltas)
            else:
                await self._fetch([step], 2 * _BACKGROUND_WIDTH, self._from_region)

    async def _fetch_needed(self, series: Series, needed: int) -> None:
        """The worker will need the rest of the series too. A worker may ask for anything, so only
        what the log vouches for is fetched."""
        state = self._watcher.state
        keyframes = [keyframe.entry.attempt for keyframe in state.keyframes if keyframe.compacted]
        kept = keyframes if series.compacted else await self._cache.chain(state) or ()
        if series.attempt in kept:
            step = Step(await self._cache.manifest(series.attempt), series.compacted)
            if self._is_unfetched(step):
                await self._fetch([step], _WIDTH)
            existing = ItemSet(step.pieces())[series] | 1  # with the manifest
            await gather_or_cancel(*map(self._cache.obtain, series.items(needed & existing)))

    # Fetching.

    def _is_unfetched(self, step: Step) -> bool:
        return Series(step.manifest.attempt, step.compacted) not in self._fetched

    async def _fetch(
        self, steps: list[Step], width: int, obtain: Callable[[Item], Awaitable[None]] | None = None
    ) -> None:
        """As one queue, so that the link never runs dry between two of them."""
        blobs = self._cache.blobs
        missing = {step: await in_thread(None, blobs.missing_pieces, step) for step in steps}
        names = in_building_order(missing)
        with contextlib.suppress(_NotInRegion):
            await map_bounded(names, obtain or self._cache.obtain, width=min(width, len(names)))
            for step in steps:
                self._fetched.add(Series(step.manifest.attempt, step.compacted))
                if obtain is None and not step.compacted:
                    metrics.VERSION_BYTES.inc(step.manifest.size_bytes + len(step.manifest.encoded))

    async def _from_region(self, item: Item) -> None:
        async def from_sibling(item: Item, _size_bytes: int) -> None:
            if not self._link.scheduler.is_available(item):
                raise Missing(f"no other relay holds {item}")
            await self._link.fetcher.fetch(item)

        try:
            await self._cache.obtain(item, from_sibling)
        except (Missing, Unavailable):
            raise _NotInRegion from None

    async def _after_deltas(self, item: Item) -> None:
        """A keyframe that is sent whole leaves the link to any delta that is being published."""

        def is_link_free() -> bool:
            state = self._watcher.state
            is_publishing = any(may_commit(attempt, state) for attempt in self._pending_versions)
            return self._caught_up == state.head and not is_publishing

        await self._watcher.changes.until(is_link_free, _LOOK_AGAIN_S)
        await self._cache.obtain(item)


class _NotInRegion(Missing):
    pass
