"""What a relay fetches: the version that is being published, the deltas, and a keyframe.

Only what is new crosses the link unasked. The region's workers may well hold the rest, and they
give it to new workers themselves. So that is compacted here or copied from another relay, or else
left until a stalled worker says that it needs it. A version that another relay held whole before
it failed is not new either, since that relay has given it to the workers. Nor is one that another
relay has brought in and doesn't pass on to this one, unless a worker is waiting for it.
"""

import contextlib
from collections.abc import Awaitable, Callable
from functools import partial

from msgspec.structs import replace

from weightrelay.codec.piece import Attempt, Item
from weightrelay.config import Settings
from weightrelay.errors import Missing, NoSpace, Unavailable, WeightRelayError
from weightrelay.protocol.announcements import (
    ALL,
    ALL_PIECES,
    PendingVersion,
    Series,
    Waiting,
    bitmap_of,
    locate,
    may_commit,
)
from weightrelay.protocol.catchup import Step, in_building_order, wanted_after
from weightrelay.protocol.crossing import STANDING_SERIES
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.retention import is_sent
from weightrelay.protocol.timing import worker_timing
from weightrelay.relay.head_watcher import HeadWatcher
from weightrelay.relay.link import Link
from weightrelay.relay.oversized import OversizedKeyframes
from weightrelay.relay.own_keyframes import OwnKeyframes
from weightrelay.runtime import metrics
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import SingleFlight, first_of, gather_or_cancel, map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.chain import manifests_after, named_manifest
from weightrelay.storage.compaction import COMPACTION_THREADS, keyframe_before
from weightrelay.transfer.assembler import Assembler
from weightrelay.transfer.ended_chain import EndedChain
from weightrelay.transfer.fetcher import LeftToRegion

# Pieces that are awaited at once. Nearly all of them wait in the scheduler, at little cost.
_WIDTH = 2048
# A keyframe that no worker is waiting for has one piece on its way to each of two relays.
_BACKGROUND_WIDTH = 2
_REPAIR_WIDTH = 32
_LOOK_AGAIN_S = 5.0
# A worker may name any series, and while the link is down the log's chain can't refute it.
_MOST_FOR_WORKERS = 1024


class Prefetcher:
    def __init__(
        self,
        settings: Settings,
        watcher: HeadWatcher,
        link: Link,
        cache: PieceCache,
        assembler: Assembler,
    ) -> None:
        self._send_every = settings.send_keyframe_every
        self._watcher = watcher
        self._link = link
        self._cache = cache
        self._assembler = assembler
        self._keyframes = OwnKeyframes(cache)
        self.add_lent: Callable[[LogState], LogState] = lambda state: state
        # Each is fetched only once, or a full disk would send it over the link for ever.
        self._fetched: set[Series] = set()
        self._pending_versions: list[Attempt] = []  # fetched as the stores announce them
        self._dropped: set[Attempt] = set()  # those of them that the region turned out to have had
        self._for_workers = SingleFlight[Series, None]()
        self._from_trainer: Series | None = None  # the keyframe that it is fetching unasked
        self._rests = SingleFlight[Series, None]()
        self.oversized = OversizedKeyframes(watcher, cache, self._is_crossing, self._fetch_chain)
        self._chain_for_workers = SingleFlight[None, None]()
        self._lost_version = 0  # the newest that another relay held whole when it failed
        # The head when it last had all the deltas that it wants.
        self._caught_up: Entry | None = None
        self._untried = {self._fetch_deltas, self._fetch_keyframe}  # to the end, since its start
        stall_s = worker_timing(settings.min_publish_interval_s).stall_s
        self._ended = EndedChain(link.fetcher, cache.held, lambda: self._caught_up, stall_s)

    async def run(self) -> None:
        await gather_or_cancel(
            forever("fetch deltas", lambda: self._on_change(self._fetch_deltas, _LOOK_AGAIN_S)),
            forever("drop old pending versions", self._drop_old_pending_versions),
            forever("keep a keyframe", self._keep_a_keyframe),
            forever(
                "watch an ended chain",
                partial(self._ended.watch, lambda: self._watcher.state, self._watcher.changes),
            ),
        )

    @property
    def is_filling(self) -> bool:
        """Whether it has yet to copy what the other relays had as it started."""
        return self._watcher.state.head is not None and bool(self._untried)

    def kept_state(self) -> LogState:
        """Without the chains that have ended, unless workers may still be on their way to one."""
        state = self._watcher.state
        oldest = max(
            state.version - MAX_BEHIND, self._watcher.first_version + 1, self._ended.given_up_before
        )
        ended = tuple(chain for chain in state.ended if chain.head.version >= oldest)
        return self._keyframes.added_to(replace(state, ended=ended, keeps=(), spared=()))

    def fetch_pending_version(self, pending: PendingVersion) -> bool:
        """Returns whether it is new. Every store tells a subscriber of its last pending version,
        and only the log can show whether that was committed long ago."""
        attempt, series = pending.attempt, Series(pending.attempt)
        is_pending = self._watcher.has_read and may_commit(attempt, self._watcher.state)
        if attempt in self._pending_versions or not is_pending:
            return False
        self._pending_versions.append(attempt)
        if not self._cache.held[series]:
            self._assembler.begin(pending)
        wanted = ALL_PIECES if attempt in self._assembler else ALL
        self._link.fetcher.prefetch(series, wanted & ~self._cache.held[series])
        if self._watcher.is_current:  # Otherwise the region may have had it for a long time.
            self._link.place_standing_requests(series, pending.ranges)
        self._end_pending_versions()
        return True

    def fetch_for_worker(self, series: Series, needed: int, needs_later: bool = False) -> None:
        self._link.note_waiting_worker(series)
        if needs_later:
            self._fetch_chain(series)
        if self.oversized.ahead_bytes(series):
            self.oversized.fetch(series, needed)
        elif len(self._for_workers) < _MOST_FOR_WORKERS:
            self._for_workers.start(series, partial(self._fetch_needed, series, needed))

    def _fetch_chain(self, series: Series) -> None:
        self._chain_for_workers.start(None, partial(self._fetch_later, series))

    def _is_crossing(self, keyframe: Series) -> bool:
        is_new = not keyframe.compacted and keyframe.version > self._watcher.first_version
        return self.is_asked_for(keyframe) or (is_new and keyframe not in self._fetched)

    def fetch_the_rest(self, series: Series, needed: int) -> None:
        """Workers have found all of a keyframe on their hosts but these pieces. So these cross
        first, or alone if the keyframe is an old one. See journal/start-from-a-checkpoint.md."""
        if any((it.entry.attempt, it.compacted) == series for it in self._watcher.state.keyframes):
            self._link.scheduler.preferred[series] |= needed
            self._rests.start(series, partial(self._fetch_preferred, series))

    def on_waiting_worker(self, waiting: Waiting) -> None:
        """A lying relay can keep a worker from stalling. So if one has waited as long for a recent
        delta, that is fetched although this relay had taken the region to have it. Once another
        relay has proved unreliable, it is fetched at once."""
        series, head = waiting.series, self._watcher.state.version
        self._link.note_waiting_worker(series)
        is_recent = not series.compacted and head - MAX_BEHIND <= series.version <= head
        is_due = waiting.is_late or bool(self._link.scheduler.link.siblings.distrusted)
        if is_due and is_recent and series not in self._fetched:
            if waiting.is_late and series.version <= self._region_version:
                self._link.distrust_parted()
            self.fetch_for_worker(series, 0)

    def is_for_workers(self, item: Item) -> bool:
        """Other old pieces come slowly, for a compaction. A worker that was given those would
        never stall, and so would never ask for the rest."""
        series, _ = locate(item)
        is_since_start = series.version > self._watcher.first_version
        is_wanted = self.is_asked_for(series) or series in self._rests or item in self.oversized
        return is_since_start or isinstance(item, Attempt) or is_wanted

    def is_asked_for(self, series: Series) -> bool:
        """Whether it is being fetched because a worker has stalled for want of it."""
        return series in self._for_workers

    def _is_new(self, version: int) -> bool:
        return version > max(self._watcher.first_version, self._region_version)

    @property
    def _region_version(self) -> int:
        """The newest that the workers have had from another relay, though this one has not."""
        return max(self._lost_version, self._link.left_version)

    async def _on_change(
        self, work: Callable[[LogState], Awaitable[None]], again_s: float | None = None
    ) -> None:
        await self._link.fetcher.changes.until(self._link.knows_siblings)
        state = self._watcher.state
        if state.head is not None:
            try:
                await work(state)
            finally:
                self._untried.discard(work)
        await self._watcher.changes.until(lambda: self._watcher.state.is_after(state), again_s)

    # Deltas.

    async def _fetch_deltas(self, state: LogState) -> None:
        while (due := self._ended.due(state)) is not state:
            if not await self._catch_up(due):
                return
        await self._catch_up(state)

    async def _catch_up(self, state: LogState) -> bool:
        """Returns False if a keyframe has overtaken the deltas."""
        assert state.head is not None
        floor = self.kept_state().oldest_kept
        self._fetched = {series for series in self._fetched if series.version >= floor}
        self._end_pending_versions()
        chain = await self._chain_after(wanted_after(state, self._caught_up), state.head)
        while True:
            steps = list(filter(self._is_unfetched, map(Step, chain)))
            new = await self._copy_old(steps)
            if await self._fetch_new(new):
                break
            if self._is_overtaken(new):  # The log has changed, so the next pass begins at once.
                return False
        self._caught_up = state.head
        self._end_pending_versions()
        self._watcher.changes.announce()
        return True

    async def _copy_old(self, steps: list[Step]) -> list[Step]:
        """Returns the others, which are new."""
        lost = [step.manifest.version for step in steps if self._loss_of(step)()]
        self._lost_version = max([self._lost_version, *lost])
        new = []
        for step in steps:
            if self._is_new(step.manifest.version):
                new.append(step)
            else:
                await first_of(
                    self._fetch([step], _WIDTH, self._from_region),
                    self._link.fetcher.changes.until(self._loss_of(step)),
                )
        return new

    async def _fetch_new(self, steps: list[Step]) -> bool:
        """Returns False if it left off, because some are no longer new, or will be skipped."""
        checks = list(map(self._loss_of, steps))
        await first_of(
            self._fetch(steps, _WIDTH),
            self._watcher.changes.until(lambda: self._is_overtaken(steps)),
            self._link.fetcher.changes.until(lambda: any(is_lost() for is_lost in checks)),
        )
        return not (self._is_overtaken(steps) or any(map(self._is_unfetched, steps)))

    def _loss_of(self, step: Step) -> Callable[[], bool]:
        """The condition that the region has had all of it, in a relay that has since failed."""
        series = Series(step.manifest.attempt)
        pieces = bitmap_of(step.piece_chunks)
        return partial(self._link.was_held_by_failed_sibling, series, pieces)

    def _is_overtaken(self, steps: list[Step]) -> bool:
        """By a keyframe that workers will skip to."""
        after = wanted_after(self._ended.due(self._watcher.state), self._caught_up)
        return any(step.manifest.version <= after for step in steps)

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

    async def _drop_old_pending_versions(self) -> None:
        """A relay that wakes hears of what was pending meanwhile, before it has their manifests."""

        def old() -> list[Attempt]:
            announced, is_lost = (
                self._link.scheduler.announced_by_any,
                self._link.was_held_by_failed_sibling,
            )
            pending = (Series(it) for it in self._pending_versions if it not in self._dropped)
            return [it.attempt for it in pending if is_lost(it, announced(it) | 1)]

        await self._link.fetcher.changes.until(old)
        for attempt in old():
            self._dropped.add(attempt)
            self._assembler.give_up(attempt)
            self._link.fetcher.prefetch(Series(attempt), 0)

    def _end_pending_versions(self) -> None:
        """Those that have arrived, that can no longer commit, or that workers will skip. And all
        but the last few, since a trainer may begin any number of attempts that fail."""
        state = self._watcher.state
        done = self._caught_up.version if self._caught_up else 0
        skipped = wanted_after(self._ended.due(state), self._caught_up) - 1 if state.head else 0
        surplus = self._pending_versions[:-STANDING_SERIES]
        for attempt in list(self._pending_versions):
            has_failed = attempt.version > state.version and not may_commit(attempt, state)
            if has_failed or attempt.version <= max(done, skipped) or attempt in surplus:
                self._pending_versions.remove(attempt)
                self._dropped.discard(attempt)
                self._assembler.give_up(attempt)
                self._link.fetcher.prefetch(Series(attempt), 0)

    # Keyframes.

    async def _keep_a_keyframe(self) -> None:
        await self._watcher.changes.until(lambda: self._watcher.state.head)
        await self._keyframes.find_last(self._watcher.state)  # before anything is deleted
        await gather_or_cancel(
            forever("get a keyframe", lambda: self._on_change(self._fetch_keyframe, _LOOK_AGAIN_S)),
            forever("collect garbage", lambda: self._on_change(self._collect)),
        )

    async def _collect(self, _: LogState) -> None:
        await self._cache.collect(self.add_lent(self.kept_state()))

    async def _fetch_keyframe(self, state: LogState) -> None:
        newest = state.keyframes[-1]
        with self._keyframes.making_newest(state):
            await self._fetch_newest_keyframe(state)
            had_older = self.kept_state().floor < self._watcher.state.floor
            if Series(newest.entry.attempt, newest.compacted) in self._fetched:
                self._keyframes.made()
        if had_older:  # The next keyframe needs its room.
            await self._collect(state)

    async def _fetch_newest_keyframe(self, state: LogState) -> None:
        keyframe = state.keyframes[-1]
        step = Step(await named_manifest(self._cache, keyframe.entry), keyframe.compacted)
        if not self._is_unfetched(step):
            return
        is_new = keyframe.version > self._watcher.first_version
        await self._after_older_keyframe(step)
        with contextlib.suppress(NoSpace):  # Then it is passed on only if a worker asks.
            await self._cache.reserve(step)
            if is_new and not keyframe.compacted:
                await self._fetch_trainers_keyframe(step)
            elif is_new and is_sent(state, keyframe.version, self._send_every):
                await self._fetch([step], _BACKGROUND_WIDTH, self._after_deltas)
            else:
                compact = partial(self._compact, self._keyframes.added_to(state))
                await self._fetch([step], _BACKGROUND_WIDTH + COMPACTION_THREADS, compact)

    async def _fetch_trainers_keyframe(self, step: Step) -> None:
        """Fetches it unless the stores have compacted a newer one since, which may be crossing."""
        if self._watcher.state.keyframes[-1].compacted:
            return
        self._from_trainer = Series(step.manifest.attempt)
        try:
            await self._fetch([step], _WIDTH, self._unless_passed_on)
        finally:
            self._from_trainer = None
            self._link.fetcher.changes.announce()

    # For stalled workers.

    async def _fetch_later(self, series: Series) -> None:
        """A worker awaits only a few versions at a time, and the link would stand idle for a stall
        after each few. Versions that are newer than these are being fetched anyway."""
        chain = await self._cache.chain(self._watcher.state) or ()
        last = self._caught_up.version if self._caught_up else self._watcher.first_version
        for attempt in sorted(chain, key=lambda it: it.version) if series.attempt in chain else ():
            if series.version < attempt.version <= last:
                self.fetch_for_worker(Series(attempt), 0)

    async def _fetch_needed(self, series: Series, needed: int) -> None:
        """The worker will need the rest of the series too. A worker may ask for anything, so only
        what the log vouches for is fetched."""
        state = self._watcher.state
        keyframes = [keyframe.entry.attempt for keyframe in state.keyframes if keyframe.compacted]
        kept = keyframes if series.compacted else await self._cache.chain(state) or ()
        if series.attempt in kept:
            step = Step(await self._cache.manifest(series.attempt), series.compacted)
            if self._is_unfetched(step):
                await self._after_older_keyframe(step)
                await self._want_deltas_under(step)
                newest = state.keyframes[-1]
                if series == (newest.entry.attempt, newest.compacted):  # It needs the chain too.
                    await self._fetch_later(series)
                await self._fetch([step], _WIDTH)
            if self._is_unfetched(step):  # It has been left to another relay.
                return
            existing = bitmap_of(step.piece_chunks) | 1  # with the manifest
            # A disk that has lost one file may have lost more, and each would cost another stall.
            has_lost = existing & ~self._cache.held[series]
            is_damaged = has_lost and not self._cache.has_overflowed(series.attempt)
            suspects = step.pieces() if is_damaged else []
            await gather_or_cancel(
                *map(self._cache.obtain, series.items(needed & existing)),
                map_bounded(suspects, self._repair, width=min(_REPAIR_WIDTH, len(suspects))),
            )

    async def _after_older_keyframe(self, step: Step) -> None:
        """Holds back a compacted keyframe while the one before it is crossing the link.

        That one gives the workers all that they need, and this one can then be compacted from it.
        """
        older = keyframe_before(self.kept_state(), step.manifest.entry) if step.compacted else None
        if older:
            series = Series(older.entry.attempt, older.compacted)
            await self._link.fetcher.changes.until(
                lambda: not (self.is_asked_for(series) or series == self._from_trainer)
            )

    async def _fetch_preferred(self, series: Series) -> None:
        """Hosts of other parts may add theirs meanwhile."""
        preferred = self._link.scheduler.preferred
        try:
            step = Step(await self._cache.manifest(series.attempt), series.compacted)
            untried = bitmap_of(step.piece_chunks)
            while bits := preferred[series] & untried:
                untried &= ~bits
                width = min(_WIDTH, bits.bit_count())
                await map_bounded(series.items(bits), self._cache.obtain, width=width)
        finally:
            preferred[series] = 0

    async def _want_deltas_under(self, keyframe: Step) -> None:
        """Those that this relay has missed, if it is to make the keyframe itself. Compaction alone
        would await a few pieces at a time, and some of the share of a relay that awaits others."""
        state, version = self.kept_state(), keyframe.manifest.version
        base = keyframe_before(state, keyframe.manifest.entry) if keyframe.compacted else None
        if base is None or is_sent(self._watcher.state, version, self._send_every):
            return
        if self._cache.held[Series(base.entry.attempt, base.compacted)] > 1:
            for manifest in await manifests_after(self._cache, base.version, keyframe.manifest):
                if self._is_unfetched(Step(manifest)):
                    self.fetch_for_worker(Series(manifest.attempt), 0)

    async def _repair(self, item: Item) -> None:
        if not await self._cache.is_intact(item):
            await self._cache.obtain(item)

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
        with contextlib.suppress(_NotInRegion, LeftToRegion):
            await map_bounded(names, obtain or self._cache.obtain, width=min(width, len(names)))
            for step in filter(self._is_unfetched, steps):
                self._fetched.add(Series(step.manifest.attempt, step.compacted))
                if obtain in (None, self._unless_passed_on) and not step.compacted:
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

    async def _unless_passed_on(self, item: Item) -> None:
        """Skips a keyframe's piece that has arrived once, and that the disk had no room for. A
        worker that has missed it gets it from `OversizedKeyframes`."""
        if item not in self._cache.memory.refused:
            await self._cache.obtain(item)

    async def _after_deltas(self, item: Item) -> None:
        """A keyframe that is sent whole leaves the link to any delta that is being published."""
        await self._watcher.changes.until(self._is_link_free, _LOOK_AGAIN_S)
        await self._cache.obtain(item)

    async def _compact(self, state: LogState, item: Item) -> None:
        """Compaction fetches the deltas that this relay has missed, and if no other relay holds
        them they cross the link. No worker needs them, so new versions go first. Those that are
        known to have crossed for another relay wait until it is back."""
        base, newest = state.keyframes[-2:][0], state.keyframes[-1]

        def may_cross() -> bool:
            fetched = {series.version for series in self._fetched if not series.compacted}
            has_base = self._cache.held[Series(base.entry.attempt, base.compacted)] > 1
            return has_base and not fetched.issuperset(range(base.version + 1, newest.version + 1))

        def check_has_not_crossed() -> None:
            versions = range(base.version + 1, newest.version + 1)
            if may_cross() and self._lacks_what_has_crossed(versions):
                raise _NotInRegion

        check_has_not_crossed()
        # A version may stay pending for ever, if its publisher has died.
        changes = self._watcher.changes
        await changes.until(lambda: not may_cross() or self._is_link_free(), _LOOK_AGAIN_S)
        await changes.until(lambda: not may_cross() or self._caught_up == self._watcher.state.head)
        check_has_not_crossed()  # It may have learnt so only as it caught up.
        await self._from_region(item)

    def _lacks_what_has_crossed(self, versions: range) -> bool:
        if self._link.compacts_for_parted_sibling():  # Or the region would lose its keyframe.
            return False
        fetched = {series.version for series in self._fetched if not series.compacted}
        crossed = range(self._watcher.first_version + 1, self._region_version + 1)
        return any(version in crossed and version not in fetched for version in versions)

    def _is_link_free(self) -> bool:
        state = self._watcher.state
        is_publishing = any(may_commit(attempt, state) for attempt in self._pending_versions)
        return self._caught_up == state.head and not is_publishing


class _NotInRegion(Missing):
    pass
