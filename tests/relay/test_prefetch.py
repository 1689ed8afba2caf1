"""A relay that has fallen behind the log, on a link that each test holds up as it likes."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable
from typing import Any
from unittest.mock import AsyncMock, MagicMock, Mock, call, patch

import pytest
from msgspec.structs import replace

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.codec.placement import MAX_PIECES
from weightrelay.config import Settings
from weightrelay.protocol.announcements import ItemSet, PendingVersion, Series
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.sources import SERVER
from weightrelay.relay.prefetch import Prefetcher
from weightrelay.runtime.tasks import cancel
from weightrelay.runtime.waiting import Notifier
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import CHUNK_BYTES, Layout, Tensor

PIECES = 4
LAYOUT = Layout([Tensor("w", DTYPES["U8"], (PIECES * CHUNK_BYTES,))])
HEAVY_BYTES, LIGHT_BYTES = 1000, 1  # a keyframe's, beside a chain of a few deltas


class Region:
    """Stands in for the relay's view of the head, and for its piece cache."""

    first_version = 1
    prefetcher: Prefetcher
    held = ItemSet()
    has_read = is_current = True

    def __init__(self) -> None:
        self.state = LogState("test")
        self.changes = Notifier()
        self.blobs = self
        self.asked: list[tuple[int, int]] = []  # the version and index of each delta's piece
        self.pending: set[int] = set()  # the versions of which a piece is still awaited
        self.keyframe_asked = 0
        self.is_stuck: Callable[[PieceName], bool] = lambda _: False
        self._held: set[PieceName] = set()
        self._manifests: list[Manifest] = []
        self.commit()
        self.compact(1, HEAVY_BYTES)

    def commit(self, count: int = 1) -> None:
        hashes = bytes(HASH_BYTES * PIECES)
        pieces = [PieceInfo(index, 1, 1, b"") for index in range(PIECES)]
        for _ in range(count):
            base = self._manifests[-1].entry if self._manifests else None
            attempt = Attempt(len(self._manifests) + 1, 1, 1)
            self._manifests.append(Manifest.make(attempt, base, LAYOUT, hashes, pieces, {}))
        if self.state.keyframes:
            self._change(self.state.keyframes)

    def compact(self, version: int, size_bytes: int) -> None:
        keyframe = Keyframe(self._manifests[version - 1].entry, size_bytes, compacted=True)
        self._change((*self.state.keyframes[-1:], keyframe))

    def _change(self, keyframes: tuple[Keyframe, ...]) -> None:
        head, revision = self._manifests[-1].entry, self.state.revision + 1
        self.state = replace(self.state, revision=revision, head=head, keyframes=keyframes)
        self.changes.announce()

    def unstick(self) -> None:
        self.is_stuck = lambda _: False
        self.changes.announce()

    async def until_asked(self, version: int, index: int) -> None:
        await self.changes.until(lambda: (version, index) in self.asked)

    async def manifest(self, attempt: Attempt) -> Manifest:
        return self._manifests[attempt.version - 1]

    def missing_pieces(self, step: Step) -> list[PieceName]:
        return [name for name in step.pieces() if name not in self._held]

    async def obtain(self, item: PieceName, upstream: object = None) -> None:
        if item.compacted:
            self.keyframe_asked = item.attempt.version
        else:
            self.asked.append((item.attempt.version, item.index))
            self.pending.add(item.attempt.version)
        self.changes.announce()
        try:
            await self.changes.until(lambda: item.compacted or not self.is_stuck(item))
            self._held.add(item)
        finally:
            if not item.compacted:
                self.pending.discard(item.attempt.version)

    async def reserve(self, step: Step) -> None: ...

    async def collect(self, state: LogState) -> None: ...


@contextlib.asynccontextmanager
async def level_at_version_2() -> AsyncIterator[Region]:
    region: Any = Region()
    link = Mock(**{"fetcher.changes": Notifier(), "scheduler.announced_series.return_value": []})
    link.was_held_by_failed_sibling.return_value = False
    link.left_version = 0
    prefetcher = region.prefetcher = Prefetcher(Settings(), region, link, region, MagicMock())
    running = asyncio.create_task(prefetcher.run())
    try:
        async with asyncio.timeout(20):
            region.commit()
            await region.changes.until(lambda: prefetcher._caught_up == region.state.head)
            # The keyframe is fetched beside the deltas, and nothing announces its end.
            while Series(Attempt(1, 1, 1), compacted=True) not in prefetcher._fetched:
                await asyncio.sleep(0.001)
            region.asked.clear()
            yield region
    finally:
        await cancel([running])


def test_missed_versions_cross_in_the_order_in_which_workers_build() -> None:
    async def scenario() -> None:
        async with level_at_version_2() as region:
            region.commit(3)
            await region.until_asked(5, PIECES - 1)
            assert region.asked == [(v, index) for index in range(PIECES) for v in (3, 4, 5)]

    asyncio.run(scenario())


def test_one_slow_piece_holds_up_no_other_version() -> None:
    async def scenario() -> None:
        async with level_at_version_2() as region:
            region.is_stuck = lambda name: (name.attempt.version, name.index) == (3, 0)
            region.commit(3)
            await region.until_asked(5, PIECES - 1)

    asyncio.run(scenario())


def test_a_chain_is_dropped_at_once_for_a_keyframe_that_workers_will_skip_to() -> None:
    async def scenario() -> None:
        async with level_at_version_2() as region:
            region.is_stuck = lambda _: True
            region.commit(4)
            await region.until_asked(6, PIECES - 1)
            region.asked.clear()
            region.compact(5, LIGHT_BYTES)
            await region.until_asked(6, PIECES - 1)
            assert region.pending == {6}
            assert region.asked == [(6, index) for index in range(PIECES)]

    asyncio.run(scenario())


def test_a_pass_that_was_dropped_does_not_count_as_catching_up() -> None:
    """Or it would go back for the chain, as if its workers stood just short of the keyframe."""

    async def scenario() -> None:
        async with level_at_version_2() as region:
            region.is_stuck = lambda _: True
            region.commit(4)
            await region.until_asked(6, PIECES - 1)
            region.commit(2)
            region.compact(7, 3 * PIECES)  # Less than the chain from 2, and more than that from 6.
            await region.until_asked(8, 0)
            assert (7, 0) not in region.asked

    asyncio.run(scenario())


def test_a_chain_that_workers_still_want_goes_on_ahead_of_newer_versions() -> None:
    async def scenario() -> None:
        async with level_at_version_2() as region:
            region.is_stuck = lambda _: True
            region.commit(4)
            await region.until_asked(6, PIECES - 1)
            region.commit()
            region.compact(6, HEAVY_BYTES)
            await region.changes.until(lambda: region.keyframe_asked == 6)
            region.unstick()
            await region.until_asked(7, PIECES - 1)
            chain = [(v, index) for index in range(PIECES) for v in (3, 4, 5, 6)]
            assert region.asked == [*chain, *((7, index) for index in range(PIECES))]

    asyncio.run(scenario())


def test_a_keyframe_that_is_sent_waits_for_a_pending_version_but_not_for_ever(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("weightrelay.relay.prefetch.is_sent", lambda *_: True)

    async def scenario() -> None:
        async with level_at_version_2() as region:
            region.prefetcher.fetch_pending_version(
                PendingVersion(Attempt(3, 1, 1), Attempt(2, 1, 1))
            )
            began_s = time.monotonic()
            region.compact(2, HEAVY_BYTES)
            await region.changes.until(lambda: region.keyframe_asked == 2)
            assert time.monotonic() - began_s > 1  # A slow machine can only help this to pass.

    asyncio.run(scenario())


def test_a_relay_that_has_not_read_the_log_fetches_no_pending_version() -> None:
    """It may be the head, which the region's workers have had for a long time."""
    watcher, link = Mock(state=LogState("test"), has_read=False), Mock()
    prefetcher = Prefetcher(Settings(), watcher, link, Mock(held=ItemSet()), MagicMock())
    pending = PendingVersion(Attempt(7, 1, 1), None)
    assert not prefetcher.fetch_pending_version(pending)
    watcher.has_read = True
    assert prefetcher.fetch_pending_version(pending)
    link.fetcher.prefetch.assert_called_once()


def test_only_the_last_few_of_many_pending_versions_are_fetched() -> None:
    link = Mock()
    prefetcher = Prefetcher(
        Settings(), Mock(state=LogState("test")), link, Mock(held=ItemSet()), MagicMock()
    )
    for nonce in range(100):
        prefetcher.fetch_pending_version(PendingVersion(Attempt(7, 1, nonce), None))
    wanted = dict(each.args for each in link.fetcher.prefetch.call_args_list)
    assert [series.attempt.nonce for series in wanted if wanted[series]] == [*range(84, 100)]


def test_a_stalled_worker_is_fetched_only_the_pieces_that_exist() -> None:
    async def scenario() -> None:
        async with level_at_version_2() as region:
            series, cache = Series(Attempt(2, 1, 1)), AsyncMock(manifest=region.manifest)
            cache.held, cache.has_overflowed = ItemSet(), lambda _: True
            cache.chain.return_value = {series.attempt}
            with patch.object(region.prefetcher, "_cache", cache):
                began_s = time.thread_time()
                await region.prefetcher._fetch_needed(series, (1 << MAX_PIECES) - 1)
                assert time.thread_time() - began_s < 2
            assert cache.obtain.await_count == 1 + PIECES

    asyncio.run(scenario())


def test_versions_that_only_a_sibling_announces_are_not_fetched_ahead() -> None:
    async def scenario() -> None:
        async with level_at_version_2() as region:
            scheduler = region.prefetcher._link.scheduler = Scheduler()
            scheduler.connected("sibling:1", SERVER)
            scheduler.announced("sibling:1", Series(Attempt(3, 9, 9)), 1)
            region.commit(2)
            with patch.object(region, "obtain", wraps=region.obtain) as obtain:
                await region.until_asked(4, PIECES - 1)
            assert call(Attempt(3, 9, 9)) not in obtain.call_args_list

    asyncio.run(scenario())
