"""A worker's part in its region's mesh: it fetches pieces, and keeps them a while for its peers.

It fetches a new version's pieces as soon as they are announced, even if it can't build them yet, so
a worker whose standby buffer is pinned keeps nobody waiting. It also announces a snapshot of the
version that it holds, and encodes those pieces out of its buffer when they are requested.
"""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import AsyncGenerator, Iterator, Sequence
from dataclasses import dataclass
from weakref import WeakValueDictionary

from aiohttp import web

from weightrelay.codec.chunk import encode_chunk
from weightrelay.codec.piece import (
    Attempt,
    Item,
    Piece,
    PieceName,
    attempt_of,
    encode_piece,
    is_compacted,
)
from weightrelay.config import RegionNode, Settings, addresses_of
from weightrelay.errors import Corrupt, Missing
from weightrelay.net.hedging import Sources
from weightrelay.protocol.announcements import (
    ALL,
    Advice,
    ItemSet,
    Lacking,
    PeerList,
    PendingVersion,
    Series,
    Stalled,
    Waiting,
    locate,
    may_commit,
    pack,
)
from weightrelay.protocol.catchup import Step, choose_keyframe
from weightrelay.protocol.detour import Detour, Way
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.lateness import Lateness
from weightrelay.protocol.log import Keyframe
from weightrelay.protocol.manifest import Manifest
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.sources import PEER, SERVER, State
from weightrelay.protocol.timing import TIMING, worker_timing
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.recent import Recent
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import gather_or_cancel
from weightrelay.runtime.threads import background_pool, core_count, in_thread
from weightrelay.runtime.waiting import Notifier
from weightrelay.storage.checks import check_piece, open_manifest, open_signed_piece, prove_piece
from weightrelay.storage.remote import Remote
from weightrelay.transfer.fetcher import Fetcher
from weightrelay.transfer.uploader import in_blocks
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.peers import Peers

_SNAPSHOT_THREADS = min(4, core_count())
_INLINE_BYTES = 256 << 10  # Checking less than this is quicker than waking a thread.
# The cache has room for two or three usual deltas. A part of it may be filled ahead of the builder.
_CACHE_BYTES, _CACHE_SHARE_OF_MODEL, _PREFETCH_SHARE = 48 << 20, 0.025, 0.75
_VERSIONS_KEPT = 8  # while they fit, so that a peer that was paused catches up without a relay


@dataclass(slots=True)
class _Cached:
    data: bytearray  # as it is sent
    opened: Piece | Manifest


class Swarm:
    def __init__(
        self,
        node: RegionNode,
        settings: Settings,
        relays: Sources,
        watcher: HeadWatcher,
        buffers: Buffers,
    ) -> None:
        self._node, self._keys = node, relays.client.keys
        self._relays, self._watcher, self._buffers = relays, watcher, buffers
        self._remote = Remote(relays)
        self._pool = background_pool(_SNAPSHOT_THREADS)
        self._scheduler = Scheduler(timing=worker_timing(settings.min_publish_interval_s))
        self._fetcher = Fetcher(
            relays.client, self._scheduler, self._accept, sources_show_all=False
        )
        self._fetcher.on_message, self._fetcher.on_stalled = self._on_message, self._on_stalled
        self._held = ItemSet()  # what it announces: the cache, and `_snapshots`
        self._peers = Peers(
            node.address,
            lambda: relays.addresses,
            self._scheduler,
            self._fetcher,
            self._held,
            self._read,
        )
        # Both are oldest first. What the builder has taken is the first to be evicted.
        self._taken: dict[Item, _Cached] = {}
        self._untaken: dict[Item, _Cached] = {}
        self._taken_bytes = self._untaken_bytes = 0
        self._arrivals = Notifier()
        self._snapshots: dict[Attempt, Manifest] = {}  # of which a buffer holds some or all
        self._awaited_snapshots = Recent[Attempt, Manifest](16)  # to check their pieces by
        self._building = WeakValueDictionary[
            Attempt, Manifest
        ]()  # likewise, while a build has them
        self._hurried = Recent[tuple[Series, bool], None](16)  # see `_ask_relays_if_urgent`
        self._waited_s: dict[Series, float] = {}  # see `_say_what_it_waits_for`
        self.late_at_s = -math.inf  # when it last said that it had waited long
        self._was_receiving = deque[bool](maxlen=5)  # at each of the last few seconds
        self._lateness = Lateness()
        self._pending_versions: dict[str, list[PendingVersion]] = {}  # by relay: one may lie
        self.changes = self._fetcher.changes
        self.detour = Detour()
        self.used_peers = False  # whether one has sent a snapshot piece since the last swap

    async def run(self) -> None:
        region, hello = self._node.region, [self._peers.hello]
        try:
            await gather_or_cancel(
                self._fetcher.follow(
                    lambda now: addresses_of(now.relays_of(region)), SERVER, hello
                ),
                forever("check deadlines", self._fetcher.tick),
                forever("announce pieces", self._peers.send_announcements),
                forever("find peers", self._peers.keep_enough),
                forever("say what it waits for", self._say_what_it_waits_for),
                forever("follow the log", self._follow_the_log),
            )
        finally:
            await self._peers.close()

    def routes(self) -> list[web.RouteDef]:
        return [web.get("/subscribe/worker", self._peers.handle)]

    @property
    def busy_sources(self) -> list[str]:
        state_of = self._scheduler.state_of
        return sorted(it for it in self._fetcher.sources if state_of(it) is not State.IDLE)

    # What it supplies to the builder.

    async def manifest(self, attempt: Attempt) -> Manifest:
        manifest = self._snapshots.get(attempt) or await self._take(attempt)
        assert isinstance(manifest, Manifest)
        return manifest

    async def piece(self, step: Step, index: int) -> Piece:
        if step.compacted:
            self._awaited_snapshots[step.manifest.attempt] = step.manifest
        self._building[step.manifest.attempt] = step.manifest
        piece = await self._take(step.piece(index))
        assert isinstance(piece, Piece)
        try:
            check_piece(step, index, piece)
        except Corrupt:
            self._evict([piece.name])
            raise
        return piece

    async def chunk(self, manifest: Manifest, index: int, out: memoryview) -> None:
        await self._remote.chunk(manifest, index, out)

    async def until_pending_pieces(self, base: Attempt) -> None:
        await self._arrivals.until(lambda: self._pending_pieces(base))

    def take_pending_pieces(self, base: Attempt, most: int) -> list[list[Piece]]:
        """Those that have arrived of a delta from `base`, which may not have been committed yet.
        Each is a whole piece, or all the slices of one."""
        return [
            [piece for piece in map(self._mark_taken, names) if isinstance(piece, Piece)]
            for names in self._pending_pieces(base)[:most]
        ]

    def _pending_pieces(self, base: Attempt) -> list[list[PieceName]]:
        attempts = [
            pending.attempt for pending in self._live_pending_versions() if pending.base == base
        ]
        pieces = (it.opened for it in self._untaken.values() if isinstance(it.opened, Piece))
        runs = (
            [PieceName(piece.name.attempt, index) for index in piece.slices]
            for piece in pieces
            if piece.name.attempt in attempts
            and not piece.name.compacted
            and piece.name.index == piece.slices.start
        )
        return [names for names in runs if all(map(self._cached, names))]

    def is_receiving_delta_from(self, base: Attempt) -> bool:
        return any(pending.base == base for pending in self._live_pending_versions())

    @contextlib.contextmanager
    def prefetching(self, steps: Sequence[Step]) -> Iterator[None]:
        """A piece spreads only through the workers that want it, so they should want it early."""
        self._building.update((step.manifest.attempt, step.manifest) for step in steps)
        wanted = ItemSet(name for step in steps for name in step.pieces())
        for series in wanted.series:
            self._fetcher.prefetch(series, wanted[series] & ~self._held[series])
        try:
            yield
        finally:
            for series in wanted.series:
                self._fetcher.prefetch(series, 0)

    def is_within_reach(self, item: Item) -> bool:
        return self._cached(item) is not None or self._scheduler.is_available(item)

    def offered_pieces(self, attempt: Attempt, *, compacted: bool) -> int:
        """A bitmap of those that a source has announced, by their indexes."""
        return self._scheduler.available(Series(attempt, compacted)) >> 1

    # What the builder tells it.

    def offer_span(self, manifest: Manifest, index: int) -> None:
        """The standby buffer now holds this span of this version, and no longer of any other.

        The snapshot piece that it was made from goes, or these would soon push every delta out of
        the cache, and the other bootstrapping workers need those to follow the head.
        """
        self._evict([it for it in self._taken if is_compacted(it) and locate(it)[1] == index + 1])
        for attempt in self._snapshots:
            if not self._cached(name := PieceName(attempt, index, compacted=True)):
                self._held.discard(name)
        self._snapshots[manifest.attempt] = manifest
        self._held.add(manifest.attempt)
        self._held.add(PieceName(manifest.attempt, index, compacted=True))

    def on_swap(self, manifest: Manifest, former_version: int) -> None:
        """A keyframe's pieces go now, as the buffer can supply the same bits."""
        state = self._watcher.state
        keyframes = [k.entry.attempt for k in state.keyframes if not k.compacted] if state else []

        def is_spent(item: Item) -> bool:
            is_of_keyframe = isinstance(item, PieceName) and (
                item.compacted or item.attempt in keyframes
            )
            return is_of_keyframe or attempt_of(item).version <= former_version - _VERSIONS_KEPT

        for item in [it for it in self._untaken if attempt_of(it).version <= manifest.version]:
            self._mark_taken(item)
        self.used_peers = False
        self.detour.swapped()
        former, self._snapshots = self._snapshots, {manifest.attempt: manifest}
        self._evict(list(filter(is_spent, self._taken)))
        for attempt in former:
            self._held[Series(attempt, compacted=True)] = 0
            if not self._cached(attempt):
                self._held.discard(attempt)
        self._held.add(manifest.attempt)
        self._held[Series(manifest.attempt, compacted=True)] = (1 << len(manifest.spans)) - 1 << 1
        self._end_pending_versions()

    def ask_relays_for(self, keyframe: Keyframe) -> None:
        """As a second source, beside peers that are too slow."""
        series, first_piece = Series(keyframe.entry.attempt, keyframe.compacted), pack(1 << 1)
        stalled = Stalled(series, first_piece, is_bootstrapping=True, only_if_held=True)
        self._peers.report_stall(stalled)

    def clear_cache(self) -> None:
        self._evict([*self._taken, *self._untaken])

    # Fetching.

    def _ask_relays_if_urgent(self, item: Item) -> None:
        """Reports a stall at once, if waiting for one would make this worker refuse rollouts.

        That is for items that may not spread by themselves. A compacted keyframe has no seeds, and
        the seeds of a version that was never announced as pending may be too busy to fetch it.
        A worker that is too far behind to serve has nothing to lose, and so waits like any other.
        """
        if self.is_within_reach(item) or self.detour.way is Way.SNAPSHOTS:
            return
        (series, position), version = locate(item), self._buffers.version
        has_pending_version = any(
            Series(pending.attempt) == series for pending in self._live_pending_versions()
        )
        is_urgent = series.compacted or 1 < self._watcher.version - version <= MAX_BEHIND
        occasion = series, isinstance(item, Attempt)  # once for its manifest, once for its pieces
        if version and is_urgent and not has_pending_version and occasion not in self._hurried:
            self._hurried[occasion] = None
            self._peers.report_stall(Stalled(series, pack(1 << position)))

    async def _take(self, item: Item) -> Piece | Manifest:
        if self._cached(item):
            return self._mark_taken(item)
        if self._watcher.state and attempt_of(item).version < self._watcher.state.floor:
            raise Missing(f"{item} is no longer kept")  # It went while this build was under way.
        self._ask_relays_if_urgent(item)
        opened = await self._fetcher.fetch(item)
        if self._cached(item):
            self._mark_taken(item)
        return opened

    async def _accept(self, source: str, item: Item, data: bytearray) -> Piece | Manifest:
        """A snapshot piece has no signature. Only what it decodes to can vouch for it."""
        opened: Piece | Manifest
        if isinstance(item, PieceName) and item.compacted:
            if (manifest := self._awaited_snapshots.get(item.attempt)) is None:
                raise Missing(f"{item} is no longer wanted")
            step = Step(manifest, compacted=True)
            opened = await in_thread(None, prove_piece, step, item.index, data)
            self.used_peers |= source not in self._relays.addresses
        elif len(data) > _INLINE_BYTES:
            opened = await in_thread(None, self._open_signed, item, data)
        else:
            opened = self._open_signed(item, data)
        self._watcher.timeline.mark_received(attempt_of(item).version, source)
        self._peers.note_delivery(source)
        self.detour.delivered(item)
        self._put(item, _Cached(data, opened))
        return opened

    def _open_signed(self, item: Item, data: bytearray) -> Piece | Manifest:
        """A manifest vouches for its pieces, even if the key that signed those has been retired."""
        if isinstance(item, Attempt):
            return open_manifest(self._keys, item, data)
        if (manifest := self._building.get(item.attempt)) and item.index in manifest.pieces:
            return prove_piece(Step(manifest), item.index, data)
        return open_signed_piece(self._keys, item, data)

    def _on_stalled(self, series: Series, needed: int) -> None:
        """If a peer is serving, the region may hold the later versions. And a whole chain on the
        link would hold up that peer's next version."""
        needs_later = not (series.compacted or self._has_fresh_peer())
        is_bootstrapping = not self._buffers.version
        only_if_held = self.detour.stalled(series, has_snapshots=self._can_skip(series))
        stalled = Stalled(series, pack(needed), needs_later, is_bootstrapping, only_if_held)
        self._peers.report_stall(stalled)

    def _can_skip(self, series: Series) -> bool:
        """Whether this worker is too far behind to serve, and is on its way by deltas, though a
        snapshot that it could start from would take it past this one."""
        state, held = self._watcher.state, self._buffers.manifest
        if not (state and held) or choose_keyframe(state, held.entry):
            return False
        oldest = max(series.version, state.version - 1)
        return state.version - held.version > MAX_BEHIND and any(
            self._scheduler.available(offered)
            for offered in self._scheduler.announced_series()
            if offered.compacted and oldest <= offered.version <= state.version
        )

    async def _say_what_it_waits_for(self) -> None:
        """Only for this does a relay bring over the link what another says that it has."""
        await asyncio.sleep(TIMING.deadline_s)
        self._waited_s = {
            series: self._waited_s.get(series, 0) + TIMING.deadline_s
            for series, bits in self._fetcher.awaited_of().items()
            if bits & ~self._scheduler.available(series, [PEER])
        }
        for series, waited_s in self._waited_s.items():
            if is_late := waited_s > TIMING.stall_s:
                self.late_at_s = now_s()
                self.changes.announce()
            self._tell_relays(Waiting(series, is_late))
        states = map(self._scheduler.state_of, self._fetcher.sources)
        self._was_receiving.append(State.SENDING in states)
        if any(map(self._is_keyframe, self._fetcher.awaited_of())):
            self._lateness.start_again()  # `Bootstrap` watches its own pace.
            self._report_dripping()
        else:
            self._report_late_deltas()

    def _is_keyframe(self, series: Series) -> bool:
        keyframes = self._watcher.state.keyframes if self._watcher.state else ()
        whole = (keyframe.entry.attempt for keyframe in keyframes if not keyframe.compacted)
        return series.compacted or series.attempt in whole

    def _report_late_deltas(self) -> None:
        """On the fetcher's clock, since no relay can help a worker that is short of CPU."""
        own, head = self._buffers.version, self._watcher.version
        allowed = self._lateness.allowed_share(own, head, self._fetcher.clock_s())
        for series, bits in self._scheduler.wanted().items():
            if allowed < 1 and series.version <= head and not series.compacted:
                needed, share = self._lacking(series, bits)
                if needed and share > allowed:
                    self._scheduler.hurry(series)
                    self._tell_relays(Stalled(series, pack(needed), is_dripping=True, is_late=True))

    def _lacking(self, series: Series, wanted: int) -> tuple[int, float]:
        """Those of the wanted items that exist, and their share of the delta's bytes."""
        cached = self._cached(series.attempt)
        manifest = cached.opened if cached else self._building.get(series.attempt)
        if not isinstance(manifest, Manifest):
            return wanted & 1, 1.0
        pieces = [piece for piece in manifest.pieces.values() if wanted >> piece.index + 1 & 1]
        share = sum(piece.size_bytes for piece in pieces) / max(manifest.size_bytes, 1)
        return sum(2 << piece.index for piece in pieces), share

    def _report_dripping(self) -> None:
        """Any delivery puts off a stall, so a peer could prevent one with a piece now and then.
        In a mesh that is merely slow, a worker is busy receiving most of the time."""
        for series, bits in self._fetcher.awaited_of().items():
            waited_s = self._waited_s.get(series)
            if waited_s and waited_s % TIMING.stall_s == 0 and sum(self._was_receiving) <= 2:
                needed = pack(bits & ~self._scheduler.available(series))
                is_new = not self._buffers.version
                self._tell_relays(
                    Stalled(series, needed, is_bootstrapping=is_new, is_dripping=True)
                )

    def _tell_relays(self, message: Stalled | Waiting) -> None:
        for relay in self._relays.addresses:
            self._fetcher.send(relay, message)

    def _has_fresh_peer(self) -> bool:
        peers = [source for source in self._fetcher.sources if source not in self._relays.addresses]
        return any(
            self._scheduler.announced_by(peer, series)
            for series in self._scheduler.announced_series()
            if series.compacted and series.version >= self._watcher.version - MAX_BEHIND
            for peer in peers
        )

    def _on_message(self, source: str, message: Advice) -> None:
        if source not in self._relays.addresses:
            return
        if isinstance(message, PeerList):
            self._peers.take_list(source, message.addresses)
        elif isinstance(message, Lacking):
            relays = [it for it in self._fetcher.sources if it in self._relays.addresses]
            self.detour.lacking(source, message.series, relays)
        elif message.base and message.attempt.version > self._buffers.version:
            if not any(
                message.attempt == pending.attempt for pending in self._live_pending_versions()
            ):
                series = Series(message.attempt)
                self._fetcher.prefetch(series, ALL & ~self._held[series])
            self._pending_versions.setdefault(source, []).append(message)
            self._end_pending_versions()
            self._arrivals.announce()

    def _live_pending_versions(self) -> list[PendingVersion]:
        return [
            pending
            for pending_versions in self._pending_versions.values()
            for pending in pending_versions
        ]

    def _end_pending_versions(self) -> None:
        state, before = self._watcher.state, self._live_pending_versions()

        def is_live(pending: PendingVersion) -> bool:
            attempt = pending.attempt
            has_failed = (
                state and attempt.version > state.version and not may_commit(attempt, state)
            )
            return attempt.version > self._buffers.version and not has_failed

        for pending_versions in self._pending_versions.values():
            pending_versions[:] = list(filter(is_live, pending_versions))[-MAX_BEHIND:]
        live = [pending.attempt for pending in self._live_pending_versions()]
        for pending in before:
            if pending.attempt not in live:
                self._fetcher.prefetch(Series(pending.attempt), 0)

    async def _follow_the_log(self) -> None:
        """Nobody will announce what is older than the oldest keyframe, or a restore has dropped.
        And a new head can make urgent what is already awaited."""
        before = self._watcher.state
        await self._watcher.changes.until(lambda: self._watcher.state is not before)
        state = self._watcher.state
        assert state is not None
        is_restored = before is not None and state.epoch != before.epoch
        self._fetcher.abandon(lambda attempt: is_restored or attempt.version < state.floor)
        self._end_pending_versions()
        for item in self._fetcher.awaited:
            self._ask_relays_if_urgent(item)

    # The cache.

    def _cached(self, item: Item) -> _Cached | None:
        return self._taken.get(item) or self._untaken.get(item)

    def _put(self, item: Item, cached: _Cached) -> None:
        if self._cached(item) is None:
            self._untaken[item] = cached
            self._untaken_bytes += len(cached.data)
            self._held.add(item)
            self._arrivals.announce()
        while self._taken_bytes + self._untaken_bytes > self._limit_bytes():
            self._evict([next(iter(self._taken or self._untaken))])
        self._pace_prefetching()

    def _mark_taken(self, item: Item) -> Piece | Manifest:
        if cached := self._untaken.pop(item, None):
            self._taken[item] = cached
            self._untaken_bytes -= len(cached.data)
            self._taken_bytes += len(cached.data)
            self._pace_prefetching()
        return self._taken[item].opened

    def _evict(self, items: list[Item]) -> None:
        for item in items:
            if cached := self._taken.pop(item, None):
                self._taken_bytes -= len(cached.data)
            elif cached := self._untaken.pop(item, None):
                self._untaken_bytes -= len(cached.data)
            if not self._is_in_buffer(item):
                self._held.discard(item)
        self._pace_prefetching()

    def _pace_prefetching(self) -> None:
        self._fetcher.set_prefetching(self._untaken_bytes < _PREFETCH_SHARE * self._limit_bytes())

    def _limit_bytes(self) -> float:
        return _CACHE_BYTES + _CACHE_SHARE_OF_MODEL * self._buffers.size_bytes

    # Serving peers.

    def _is_in_buffer(self, item: Item) -> bool:
        manifest = self._snapshots.get(attempt_of(item))
        if manifest is None or isinstance(item, Attempt):
            return manifest is not None
        spans = manifest.spans[item.index : item.index + 1] if is_compacted(item) else []
        return any(self._buffers.holding(manifest, span) for span in spans)

    async def _read(self, item: Item) -> AsyncGenerator[tuple[memoryview, bool], None]:
        data: bytes | bytearray
        if cached := self._cached(item):
            data = cached.data
        elif not self._is_in_buffer(item):
            self._held.discard(item)
            raise Missing(f"{item} is no longer held")
        elif isinstance(item, Attempt):
            data = self._snapshots[item].encoded
        else:
            data = await self._encode_snapshot(self._snapshots[item.attempt], item)
        async for block in in_blocks(data):
            yield block

    async def _encode_snapshot(self, manifest: Manifest, name: PieceName) -> bytes:
        span = manifest.spans[name.index]
        buffer = self._buffers.holding(manifest, span)
        assert buffer is not None

        def encode() -> bytes:
            chunks = manifest.layout.chunks[span.start : span.stop]
            coded = [encode_chunk(buffer.view(c), None, c.tensor.dtype) for c in chunks]
            return encode_piece(name, span.start, coded)

        data = await in_thread(self._pool, encode)
        # Nothing is pinned, since a peer must never hold up a build. One may have begun meanwhile.
        if not buffer.has(manifest, span):
            raise Missing(f"{name} has just been overwritten")
        return data
