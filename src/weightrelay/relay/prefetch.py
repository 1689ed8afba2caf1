"""This module decides what a relay fetches: the pending version, the deltas, and a keyframe.

Only a *new* version crosses the link without a worker's request. The region's workers probably hold
the older versions, and supply new workers themselves. So the relay gets an old version by
compacting, or by copying from another relay, or else waits until a stalled worker asks for it.

A version doesn't count as new if another relay held all of it before failing, since that relay has
given it to the workers. Nor does a version that another relay has downloaded and doesn't pass on to
this relay, unless a worker is waiting for it.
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

# This many pieces are awaited at once. Nearly all of them wait in the scheduler, at little cost.
_WIDTH = 2048
# A keyframe that no worker is waiting for has only one piece in flight to each of two relays.
_BACKGROUND_WIDTH = 2
_REPAIR_WIDTH = 32
_LOOK_AGAIN_S = 5.0
# This bounds the fetches for workers. A worker may name any series, and while the link is down the
# relay can't check the name against the log's chain.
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
        # Each series is fetched only once, or a relay with a full disk would download it for ever.
        self._fetched: set[Series] = set()
        # These attempts are fetched as the stores announce their pieces.
        self._pending_versions: list[Attempt] = []
        # The region turned out to have had these pending versions already.
        self._dropped: set[Attempt] = set()
        self._for_workers = SingleFlight[Series, None]()
        # The relay is fetching this keyframe of the trainer's without a worker's request.
        self._from_trainer: Series | None = None
        self._rests = SingleFlight[Series, None]()
        self.oversized = OversizedKeyframes(watcher, cache, self._is_crossing, self._fetch_chain)
        self._chain_for_workers = SingleFlight[None, None]()
        # This is the newest version that another relay held in full when it failed.
        self._lost_version = 0
        # This was the head when the relay last had all the deltas that it wants.
        self._caught_up: Entry | None = None
        # These jobs have not yet finished their first pass.
        self._untried = {self._fetch_deltas, self._fetch_keyframe}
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
        """Returns whether the relay is still copying what its siblings held when it started."""
        return self._watcher.state.head is not None and bool(self._untried)

    def kept_state(self) -> LogState:
        """Returns the log state that describes what this relay keeps. It leaves out the chains that
        have ended, unless workers may still be catching up to one."""
        state = self._watcher.state
        oldest = max(
            state.version - MAX_BEHIND, self._watcher.first_version + 1, self._ended.given_up_before
        )
        ended = tuple(chain for chain in state.ended if chain.head.version >= oldest)
        return self._keyframes.added_to(replace(state, ended=ended, keeps=(), spared=()))

    def fetch_pending_version(self, pending: PendingVersion) -> bool:
        """Starts fetching a pending version, and returns whether the version is new.

        Every store tells a new subscriber of its last pending version, and only the log can show
        whether that version was committed long ago.
        """
        attempt, series = pending.attempt, Series(pending.attempt)
        is_pending = self._watcher.has_read and may_commit(attempt, self._watcher.state)
        if attempt in self._pending_versions or not is_pending:
            return False
        self._pending_versions.append(attempt)
        if not self._cache.held[series]:
            self._assembler.begin(pending)
        wanted = ALL_PIECES if attempt in self._assembler else ALL
        self._link.fetcher.prefetch(series, wanted & ~self._cache.held[series])
        # If the relay's log state is outdated, the region may have had this version for a long
        # time.
        if self._watcher.is_current:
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
        """Fetches the only pieces of a keyframe that workers did not find on their own hosts.

        These pieces cross the link first. Of an old keyframe, no other pieces cross. See
        journal/start-from-a-checkpoint.md.
        """
        if any((it.entry.attempt, it.compacted) == series for it in self._watcher.state.keyframes):
            self._link.scheduler.preferred[series] |= needed
            self._rests.start(series, partial(self._fetch_preferred, series))

    def on_waiting_worker(self, waiting: Waiting) -> None:
        """Fetches a recent delta that a worker has long awaited, even if the region should have it.

        The reason is that a lying relay can keep a worker from reporting a stall. Once another
        relay has proved unreliable, the delta is fetched as soon as a worker waits for it.
        """
        series, head = waiting.series, self._watcher.state.version
        self._link.note_waiting_worker(series)
        is_recent = not series.compacted and head - MAX_BEHIND <= series.version <= head
        is_due = waiting.is_late or bool(self._link.scheduler.link.siblings.distrusted)
        if is_due and is_recent and series not in self._fetched:
            if waiting.is_late and series.version <= self._region_version:
                self._link.distrust_parted()
            self.fetch_for_worker(series, 0)

    def is_for_workers(self, item: Item) -> bool:
        """Returns whether an item that has arrived should be seeded to the workers.

        Old pieces that arrive for a compaction are not seeded. They come slowly, and a worker that
        was given them would never stall, and so would never ask for the rest.
        """
        series, _ = locate(item)
        is_since_start = series.version > self._watcher.first_version
        is_wanted = self.is_asked_for(series) or series in self._rests or item in self.oversized
        return is_since_start or isinstance(item, Attempt) or is_wanted

    def is_asked_for(self, series: Series) -> bool:
        """Returns whether a series is being fetched because a worker has stalled without it."""
        return series in self._for_workers

    def _is_new(self, version: int) -> bool:
        return version > max(self._watcher.first_version, self._region_version)

    @property
    def _region_version(self) -> int:
        """Returns the newest version that the workers got from a sibling, and this relay lacks."""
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

    # These methods fetch deltas.

    async def _fetch_deltas(self, state: LogState) -> None:
        while (due := self._ended.due(state)) is not state:
            if not await self._catch_up(due):
                return
        await self._catch_up(state)

    async def _catch_up(self, state: LogState) -> bool:
        """Fetches the deltas up to the head. Returns False if a keyframe has superseded them."""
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
        """Copies the old steps from sibling relays, and returns the new steps."""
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
        """Fetches new deltas. Returns False if some stop being new, or workers will skip them."""
        checks = list(map(self._loss_of, steps))
        await first_of(
            self._fetch(steps, _WIDTH),
            self._watcher.changes.until(lambda: self._is_overtaken(steps)),
            self._link.fetcher.changes.until(lambda: any(is_lost() for is_lost in checks)),
        )
        return not (self._is_overtaken(steps) or any(map(self._is_unfetched, steps)))

    def _loss_of(self, step: Step) -> Callable[[], bool]:
        """Returns a test of whether a sibling has failed after the region got this whole step."""
        series = Series(step.manifest.attempt)
        pieces = bitmap_of(step.piece_chunks)
        return partial(self._link.was_held_by_failed_sibling, series, pieces)

    def _is_overtaken(self, steps: list[Step]) -> bool:
        """Returns whether workers will skip any of these steps and go to a later keyframe."""
        after = wanted_after(self._ended.due(self._watcher.state), self._caught_up)
        return any(step.manifest.version <= after for step in steps)

    async def _chain_after(self, version: int, head: Entry) -> list[Manifest]:
        """Returns the manifests of the versions after `version`, up to the head.

        Each manifest names its base, and following those names would cost a round trip for each
        version. So every manifest that the stores announce for those versions is fetched at once.
        """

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
        """Stops fetching pending versions that a sibling relay delivered before it failed.

        A relay that wakes from a pause hears of the versions that were pending meanwhile, before it
        has their manifests.
        """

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
        """Forgets the pending versions that have arrived, can't commit, or will be skipped.

        At most the last few are kept, since a trainer may begin any number of attempts that fail.
        """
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

    # These methods keep a keyframe.

    async def _keep_a_keyframe(self) -> None:
        await self._watcher.changes.until(lambda: self._watcher.state.head)
        # This must come before anything is deleted.
        await self._keyframes.find_last(self._watcher.state)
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
        if had_older:  # The next keyframe needs the old one's disk space.
            await self._collect(state)

    async def _fetch_newest_keyframe(self, state: LogState) -> None:
        keyframe = state.keyframes[-1]
        step = Step(await named_manifest(self._cache, keyframe.entry), keyframe.compacted)
        if not self._is_unfetched(step):
            return
        is_new = keyframe.version > self._watcher.first_version
        await self._after_older_keyframe(step)
        # With no space, the keyframe is passed on only if a worker asks.
        with contextlib.suppress(NoSpace):
            await self._cache.reserve(step)
            if is_new and not keyframe.compacted:
                await self._fetch_trainers_keyframe(step)
            elif is_new and is_sent(state, keyframe.version, self._send_every):
                await self._fetch([step], _BACKGROUND_WIDTH, self._after_deltas)
            else:
                compact = partial(self._compact, self._keyframes.added_to(state))
                await self._fetch([step], _BACKGROUND_WIDTH + COMPACTION_THREADS, compact)

    async def _fetch_trainers_keyframe(self, step: Step) -> None:
        """Fetches a trainer's keyframe, unless the stores have compacted a newer keyframe since,
        which may be crossing the link."""
        if self._watcher.state.keyframes[-1].compacted:
            return
        self._from_trainer = Series(step.manifest.attempt)
        try:
            await self._fetch([step], _WIDTH, self._unless_passed_on)
        finally:
            self._from_trainer = None
            self._link.fetcher.changes.announce()

    # These methods fetch for stalled workers.

    async def _fetch_later(self, series: Series) -> None:
        """Starts fetching the deltas after a series, for a worker that will need them all.

        A worker awaits only a few versions at a time, so the link would otherwise be idle for a
        stall timeout after each few. Versions newer than these are being fetched anyway.
        """
        chain = await self._cache.chain(self._watcher.state) or ()
        last = self._caught_up.version if self._caught_up else self._watcher.first_version
        for attempt in sorted(chain, key=lambda it: it.version) if series.attempt in chain else ():
            if series.version < attempt.version <= last:
                self.fetch_for_worker(Series(attempt), 0)

    async def _fetch_needed(self, series: Series, needed: int) -> None:
        """Fetches the items that a stalled worker needs, and the rest of their series.

        A worker may ask for anything, so only a series that the log vouches for is fetched.
        """
        state = self._watcher.state
        keyframes = [keyframe.entry.attempt for keyframe in state.keyframes if keyframe.compacted]
        kept = keyframes if series.compacted else await self._cache.chain(state) or ()
        if series.attempt in kept:
            step = Step(await self._cache.manifest(series.attempt), series.compacted)
            if self._is_unfetched(step):
                await self._after_older_keyframe(step)
                await self._want_deltas_under(step)
                newest = state.keyframes[-1]
                # The worker needs the chain too.
                if series == (newest.entry.attempt, newest.compacted):
                    await self._fetch_later(series)
                await self._fetch([step], _WIDTH)
            if self._is_unfetched(step):  # The series has been left to another relay.
                return
            existing = bitmap_of(step.piece_chunks) | 1  # Bit 0 is the manifest.
            # A disk that has lost one file may have lost more, and each would cost another stall.
            has_lost = existing & ~self._cache.held[series]
            is_damaged = has_lost and not self._cache.has_overflowed(series.attempt)
            suspects = step.pieces() if is_damaged else []
            await gather_or_cancel(
                *map(self._cache.obtain, series.items(needed & existing)),
                map_bounded(suspects, self._repair, width=min(_REPAIR_WIDTH, len(suspects))),
            )

    async def _after_older_keyframe(self, step: Step) -> None:
        """Delays a compacted keyframe while the previous keyframe is crossing the link.

        The previous keyframe gives the workers all that they need, and the relay can then compute
        the newer keyframe from it.
        """
        older = keyframe_before(self.kept_state(), step.manifest.entry) if step.compacted else None
        if older:
            series = Series(older.entry.attempt, older.compacted)
            await self._link.fetcher.changes.until(
                lambda: not (self.is_asked_for(series) or series == self._from_trainer)
            )

    async def _fetch_preferred(self, series: Series) -> None:
        """Fetches a series' preferred pieces, to which hosts of other parts may add meanwhile."""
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
        """Starts fetching the missed deltas that this relay needs to compact a keyframe itself.

        Compaction alone would await only a few pieces at a time, and some of those would be in the
        share of a sibling that is awaiting different pieces.
        """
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

    # These methods carry out the fetches.

    def _is_unfetched(self, step: Step) -> bool:
        return Series(step.manifest.attempt, step.compacted) not in self._fetched

    async def _fetch(
        self, steps: list[Step], width: int, obtain: Callable[[Item], Awaitable[None]] | None = None
    ) -> None:
        """Fetches the steps' missing pieces as one queue, so the link isn't idle between steps."""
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
        """Fetches a keyframe's piece, unless it arrived before and the disk had no room for it.

        A worker that has missed such a piece gets it through `OversizedKeyframes`.
        """
        if item not in self._cache.memory.refused:
            await self._cache.obtain(item)

    async def _after_deltas(self, item: Item) -> None:
        """Fetches a keyframe's piece, after giving way to any delta that is being published."""
        await self._watcher.changes.until(self._is_link_free, _LOOK_AGAIN_S)
        await self._cache.obtain(item)

    async def _compact(self, state: LogState, item: Item) -> None:
        """Obtains a piece of a compacted keyframe within the region, usually by compacting.

        Compaction fetches the deltas that this relay has missed, and they cross the link if no
        sibling holds them. No worker needs those deltas, so new versions go first. If they are
        known to have crossed for another relay, compaction waits until that relay is back.
        """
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
        check_has_not_crossed()  # The relay may have learned this only while catching up.
        await self._from_region(item)

    def _lacks_what_has_crossed(self, versions: range) -> bool:
        # Otherwise the region would lose its keyframe.
        if self._link.compacts_for_parted_sibling():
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
