"""What a relay fetches: its ranges of the version being published, the deltas, and a keyframe.

Only what is new crosses the link unasked. The region's workers may well hold the rest, and they
give it to new workers themselves. So that is compacted here or copied from another relay, or else
left until a stalled worker says that it needs it. A version that another relay held whole before
it failed is not new either, since that relay has given it to the workers.
"""

import contextlib
from collections.abc import Awaitable, Callable
from functools import partial

from weightrelay.codec.piece import Attempt, Item
from weightrelay.config import Settings
from weightrelay.errors import Missing, NoSpace, Unavailable, WeightRelayError
from weightrelay.protocol.announcements import ItemSet, PendingVersion, Series, locate, may_commit
from weightrelay.protocol.catchup import Step, in_building_order, wanted_after
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.retention import is_sent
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
# Pieces of a keyframe that no worker is waiting for, which are copied or compacted at once.
_BACKGROUND_WIDTH = 4
_LOOK_AGAIN_S = 5.0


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
        self._region_version = 0  # the newest that another relay held whole when it failed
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
        self._link.prefetch(pending, self._cache.held[series])
        self._end_pending_versions()
        return True

    def fetch_for_worker(self, series: Series, needed: int) -> None:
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
        steps = list(filter(self._is_unfetched, map(Step, chain)))
        while steps := await self._fetch_steps(steps):
            if self._is_overtaken(steps):  # The log has changed, so the next pass begins at once.
                return
        self._caught_up = state.head
        self._end_pending_versions()
        self._watcher.changes.announce()

    async def _fetch_steps(self, steps: list[Step]) -> list[Step]:
        """Returns those that it left off, because they are no longer new or will be skipped."""
        pieces = ItemSet(name for step in steps for name in step.pieces())

        def is_old(step: Step) -> bool:
            series = Series(step.manifest.attempt)
            if pieces[series] and self._link.was_held_by_failed_sibling(series, pieces[series]):
                self._region_version = max(self._region_version, series.version)
            return series.version <= max(self._watcher.first_version, self._region_version)

        old_version = max((step.manifest.version for step in steps if is_old(step)), default=0)
        new = [step for step in steps if step.manifest.version > old_version]
        for step in steps[: len(steps) - len(new)]:
            self._link.fetcher.prefetch(Series(step.manifest.attempt), 0)
            await self._fetch([step], _WIDTH, self._from_region)
        await first_of(
            self._fetch(new, _WIDTH),
            self._watcher.changes.until(lambda: self._is_overtaken(new)),
            self._link.fetcher.changes.until(lambda: any(map(is_old, new))),
        )
        return new if self._is_overtaken(new) else list(filter(self._is_unfetched, new))

    def _is_overtaken(self, steps: list[Step]) -> bool:
        """By a keyframe that workers will skip to."""
        after = wanted_after(self._watcher.state, self._caught_up)
        return any(step.manifest.version <= after for step in steps)

    async def _chain_after(self, version: int, head: Entry) -> list[Manifest]:
        """Each manifest names the one before, which would cost a round trip for each version. So
        all that the stores announce for those versions are fetched at once."""

        async def fetch_ahead(attempt: Attempt) -> None:
            with contextlib.suppress(WeightRelayError):
                await self._cache.obtain(attempt)

        # After an outage the log is read before the stores have announced anything.
        newest = await named_manifest(self._cache, head)
        announced = self._link.scheduler.announced_series()
        attempts = [s.attempt for s in announced if not s.compacted and version < s.version]
        await gather_or_cancel(*(fetch_ahead(it) for it in attempts if it.version < head.version))
        return await manifests_after(self._cache, version, newest)

    def _end_pending_versions(self) -> None:
        """Those that have arrived, that can no longer commit, or that workers will skip."""
        state = self._watcher.state
        done = self._caught_up.version if self._caught_up else 0
        skipped = wanted_after(state, self._caught_up) - 1 if state.head else 0
        for attempt in list(self._pending_versions):
            has_failed = attempt.version > state.version and not may_commit(attempt, state)
            if has_failed or attempt.version <= max(done, skipped):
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
                await self._cross_in_background(step)
                await self._fetch([step], _BACKGROUND_WIDTH, self._from_region)
            else:
                await self._fetch([step], _BACKGROUND_WIDTH, partial(self._compact, state))

    async def _fetch_needed(self, series: Series, needed: int) -> None:
        """The worker will need the rest of the series too. A worker may ask for anything, so only
        what the log vouches for is fetched."""
        state = self._watcher.state
        keyframes = [keyframe.entry.attempt for keyframe in state.keyframes if keyframe.compacted]
        kept = keyframes if series.compacted else await self._cache.chain(state) or ()
        if series.attempt in kept:
            step = Step(await self._cache.manifest(series.attempt), series.compacted)
            if self._is_unfetched(step):
                # A compaction asks for a few spans' deltas at a time. Two relays that were at
                # different spans would each wait for pieces that only the other may download.
                deltas = list(filter(self._is_unfetched, await self._cache.deltas_under(step)))
                await gather_or_cancel(self._fetch(deltas, _WIDTH), self._fetch([step], _WIDTH))
            items: list[Item] = [series.attempt, *self._cache.blobs.share(step)]
            named = set(series.items(needed))
            await gather_or_cancel(*(self._cache.obtain(item) for item in items if item in named))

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
                    metrics.VERSION_BYTES.inc(step.manifest.sent_bytes)

    async def _from_region(self, item: Item) -> None:
        async def from_sibling(item: Item, _size_bytes: int) -> None:
            if not self._link.scheduler.is_available(item):
                raise Missing(f"no other relay holds {item}")
            await self._link.fetcher.fetch(item)

        try:
            await self._cache.obtain(item, from_sibling)
        except (Missing, Unavailable):
            raise _NotInRegion from None

    async def _cross_in_background(self, step: Step) -> None:
        """A keyframe that is sent whole leaves the link to any delta that is being published. The
        other relays hold back too, so to await their pieces would look like a stall."""
        for name in await in_thread(None, self._cache.blobs.missing_pieces, step):
            series, position = locate(name)
            if self._link.share().to_cross(series) >> position & 1:
                await self._watcher.changes.until(self._is_link_free, _LOOK_AGAIN_S)
                await self._cache.obtain(name)

    async def _compact(self, state: LogState, item: Item) -> None:
        """Compaction fetches the deltas that this relay has missed, and if no other relay holds
        them they cross the link. No worker needs them, so new versions go first."""
        base, newest = state.keyframes[-2:][0].version, state.keyframes[-1].version

        def has_deltas() -> bool:
            fetched = {series.version for series in self._fetched if not series.compacted}
            return fetched.issuperset(range(base + 1, newest + 1))

        # A version may stay pending for ever, if its publisher has died.
        changes = self._watcher.changes
        await changes.until(lambda: has_deltas() or self._is_link_free(), _LOOK_AGAIN_S)
        await changes.until(lambda: has_deltas() or self._caught_up == self._watcher.state.head)
        await self._from_region(item)

    def _is_link_free(self) -> bool:
        state = self._watcher.state
        is_publishing = any(may_commit(attempt, state) for attempt in self._pending_versions)
        return self._caught_up == state.head and not is_publishing


class _NotInRegion(Missing):
    pass
