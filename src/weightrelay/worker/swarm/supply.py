"""This module supplies pieces and manifests to a worker's builder, and to its peers.

It checks every item before the item is cached, and connects the other modules of the package.
"""

import contextlib
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator, Sequence
from itertools import chain
from weakref import WeakValueDictionary

from aiohttp import web

from weightrelay.codec.piece import (
    Attempt,
    Item,
    Piece,
    PieceName,
    attempt_of,
)
from weightrelay.config import Settings, WorkerNode, addresses_of
from weightrelay.errors import Corrupt, Missing
from weightrelay.net.channel import ChannelRoute
from weightrelay.net.hedging import Sources
from weightrelay.protocol.announcements import (
    Advice,
    ItemSet,
    Lacking,
    PeerList,
    Series,
    bitmap_of,
    locate,
)
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.donors import Copy, WorkerScheduler
from weightrelay.protocol.manifest import Manifest
from weightrelay.protocol.sources import SERVER, State
from weightrelay.protocol.timing import TIMING, worker_timing
from weightrelay.runtime.recent import Recent
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.runtime.threads import in_thread, in_thread_if_large
from weightrelay.storage.checks import (
    check_piece,
    open_manifest,
    open_piece,
    open_signed_piece,
    prove_chunks,
    prove_piece,
)
from weightrelay.transfer.assembler import Assembler
from weightrelay.transfer.ended_chain import EndedChain
from weightrelay.transfer.fetcher import Fetcher
from weightrelay.transfer.uploader import in_blocks
from weightrelay.weights.parts import select
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.peers import Peers
from weightrelay.worker.swarm.cache import Cache, Cached
from weightrelay.worker.swarm.copier import Copier, Store, piece_of
from weightrelay.worker.swarm.donations import Donations
from weightrelay.worker.swarm.pending import PendingVersions
from weightrelay.worker.swarm.proofs import Proofs, Prove
from weightrelay.worker.swarm.repairs import Repairs
from weightrelay.worker.swarm.snapshots import Snapshots
from weightrelay.worker.swarm.stalls import Stalls

# This many versions stay cached if they fit, so that a paused peer catches up without a relay.
_VERSIONS_KEPT = 8


class Swarm:
    def __init__(
        self,
        node: WorkerNode,
        settings: Settings,
        relays: Sources,
        watcher: HeadWatcher,
        buffers: Buffers,
    ) -> None:
        self._node, self._part, self._keys = node, node.model_part, relays.client.keys
        self._relays, self._watcher, self._buffers = relays, watcher, buffers
        timing = worker_timing(settings.min_publish_interval_s)
        self._scheduler = WorkerScheduler(timing)
        self._fetcher = Fetcher(
            relays.client, self._scheduler, self._accept, sources_show_all=False
        )
        self._held = ItemSet()  # These items are announced: the cache's, and the snapshots.
        self._peers = Peers(
            node.address,
            lambda: relays.addresses,
            self._scheduler,
            self._fetcher,
            self._held,
            self._read,
            self._part,
        )
        self._cache: Cache = Cache(
            self._held,
            buffers,
            lambda item: self._snapshots.holds(item),
            self._fetcher.set_prefetching,
        )
        self._snapshots: Snapshots = Snapshots(buffers, self._cache, self._held, self._part)
        self._donations = Donations(buffers, self._cache, self._manifest_at_hand, self._is_busy)
        self._copier = Copier(
            relays.client, self._scheduler.donors, self._fetcher.clock_s, self._fetcher.changes
        )
        self._copier.on_copied = self._note_copy
        self._repairs = Repairs(relays, lambda: self._fetcher.sources, self._donations)
        self._assembler = Assembler(self._manifest_at_hand, self._accept_assembled)
        self.pending = PendingVersions(
            watcher,
            buffers,
            self._cache,
            self._held,
            self._fetcher.prefetch,
            self._keys.verify_trainer,
            self._part,
            self._assembler,
        )
        self.stalls = Stalls(
            relays=relays,
            watcher=watcher,
            buffers=buffers,
            scheduler=self._scheduler,
            fetcher=self._fetcher,
            peers=self._peers,
            pending=self.pending,
            manifest_of=self._manifest_at_hand,
            part=self._part,
        )
        self._fetcher.on_message, self._fetcher.on_stalled = self._on_message, self.stalls.report
        # Pieces are checked against these manifests: those of snapshots, and those that a build
        # uses.
        self._awaited_snapshots = Recent[Attempt, Manifest](16)
        self._building = WeakValueDictionary[Attempt, Manifest]()
        self._proofs = Proofs()
        self.ended_chain = EndedChain(
            self._fetcher,
            self._held,
            lambda: buffers.manifest.entry if buffers.manifest else None,
            timing.stall_s,
        )
        self.changes, self.detour = self._fetcher.changes, self.stalls.detour
        self.used_peers = False  # This is true if a peer has sent a span since the last swap.

    async def run(self) -> None:
        region, hello = self._node.region, self._peers.greeting
        try:
            await gather_or_cancel(
                self._fetcher.follow(
                    lambda now: addresses_of(now.relays_of(region)), SERVER, hello
                ),
                forever("check deadlines", self._fetcher.tick),
                forever("copy from peers", self._copier.follow_changes),
                forever("announce pieces", self._peers.send_announcements),
                forever("find peers", self._peers.keep_enough),
                forever("learn whether peers reach it", self._peers.review_reach),
                forever("say what it waits for", self.stalls.say_what_it_waits_for),
                forever("assemble manifests", self._assembler.finish_one),
                forever("follow the log", self._follow_the_log),
                forever("watch an ended chain", self._watch_ended_chain),
            )
        finally:
            await gather_or_cancel(self._peers.close(), self._copier.close())

    def routes(self) -> list[ChannelRoute | web.RouteDef]:
        subscribe = self._peers.route("/subscribe/worker")
        return [subscribe, self._donations.route(), self._repairs.route()]

    def status(self) -> dict[str, bool]:
        hello = self._peers.hello
        return {"is_unreachable": hello.is_unreachable, "is_alone": hello.is_alone}

    @property
    def busy_sources(self) -> list[str]:
        state_of = self._scheduler.state_of
        return sorted(it for it in self._fetcher.sources if state_of(it) is not State.IDLE)

    # These methods supply the builder.

    async def manifest(self, attempt: Attempt) -> Manifest:
        # Wait only briefly, since relays hear of no stall until the manifest is requested.
        if attempt in self._assembler:
            await self._assembler.wait_for(attempt, TIMING.deadline_s)
        manifest = self._snapshots.manifests.get(attempt) or await self._take(attempt)
        assert isinstance(manifest, Manifest)
        return manifest

    async def piece(self, step: Step, index: int) -> Piece:
        self._building[step.manifest.attempt] = step.manifest
        if not step.compacted:
            return await self._take_piece(step, index)
        made = list[Piece]()

        async def keep(copy: Copy) -> None:
            made.append(await self._keep_copy(copy, step, index))

        return await self._span(step, index, keep, lambda: self._take_piece(step, index)) or made[0]

    async def span(
        self,
        step: Step,
        index: int,
        store: Store,
        prove: Prove,
        *,
        or_later: Attempt | None,
        prefers_relays: bool,
    ) -> None:
        """Fetches one span of a snapshot, and has the caller write it straight into its buffer.

        `store` is given a peer's copy, which may be of the version `or_later` instead. `prove` is
        given a relay's piece. A piece that is in the cache already is given to neither.

        A keyframe's span is cached too if deltas are still to be applied to it. The deltas spread
        only through workers that have the span, so the span must be passed on in the meantime.
        """
        state = self._watcher.state
        is_keyframe = state and any(it.entry == step.manifest.entry for it in state.keyframes)

        async def store_and_keep(copy: Copy) -> None:
            await store(copy)
            if is_keyframe and or_later:
                with contextlib.suppress(Corrupt):  # The donor has sent the later version.
                    await self._keep_copy(copy, step, index)

        async def take() -> Piece:
            taking = self._take_piece(step, index)
            return await first_of(taking, self._proofs.judge(step.piece(index), prove))

        self._building[step.manifest.attempt] = step.manifest
        await self._span(step, index, store_and_keep, take, or_later, prefers_relays=prefers_relays)

    async def chunk(self, manifest: Manifest, index: int, out: memoryview) -> None:
        await self._repairs.fetch(manifest, index, out)

    @contextlib.contextmanager
    def prefetching(self, steps: Sequence[Step]) -> Iterator[None]:
        """Prefetches the steps' pieces, since a piece spreads only among workers that want it."""
        self._building.update((step.manifest.attempt, step.manifest) for step in steps)
        wanted = {
            Series(step.manifest.attempt, step.compacted): bitmap_of(
                select(self._part, step.manifest.layout).touching(step.piece_chunks)
            )
            for step in steps
        }
        for series, bits in wanted.items():
            self._fetcher.prefetch(series, bits & ~self._held[series])
        try:
            yield
        finally:
            for series in wanted:
                self._fetcher.prefetch(series, 0)

    def is_within_reach(self, item: Item) -> bool:
        is_here = self._cache.get(item) is not None or self._copier.has_arrived(item)
        return is_here or self._scheduler.is_available(item)

    def offered_pieces(self, attempt: Attempt, *, compacted: bool) -> int:
        """Returns a bitmap of the pieces that any source has announced, by their indexes."""
        return self._scheduler.available(Series(attempt, compacted)) >> 1

    # The builder reports to these methods.

    def offer_span(self, manifest: Manifest, index: int) -> None:
        self._snapshots.offer_span(manifest, index)
        self.stalls.ask_further_ahead()

    def on_swap(self, manifest: Manifest, former_version: int) -> None:
        """Announces the new version, and evicts keyframes' pieces, which the buffer replaces."""
        state = self._watcher.state
        kept = state.kept_keyframes if state else []
        keyframes = [it.entry.attempt for it in kept if not it.compacted]

        def is_spent(item: Item) -> bool:
            is_of_keyframe = isinstance(item, PieceName) and (
                item.compacted or item.attempt in keyframes
            )
            return is_of_keyframe or attempt_of(item).version <= former_version - _VERSIONS_KEPT

        for item in [
            it for it in self._cache.untaken if attempt_of(it).version <= manifest.version
        ]:
            self._cache.take(item)
        self.used_peers = False
        self.stalls.swapped()
        self._snapshots.offer_only(manifest, list(filter(is_spent, self._cache.taken)))
        self.pending.drop_ended()

    def clear_cache(self) -> None:
        self._cache.evict([*self._cache.taken, *self._cache.untaken])

    # These methods fetch and check items.

    async def _span(
        self,
        step: Step,
        index: int,
        store: Store,
        take: Callable[[], Awaitable[Piece]],
        or_later: Attempt | None = None,
        *,
        prefers_relays: bool = False,
    ) -> Piece | None:
        """Copies a span from a peer, or returns a relay's piece of it if no peer offers it."""
        name = step.piece(index)
        series, position = locate(name)
        self._awaited_snapshots[name.attempt] = step.manifest

        def has_relay() -> bool:
            return bool(self._scheduler.available_from(series, [SERVER]) >> position & 1)

        async def until_only_peers_offer_it() -> None:
            await self.changes.until(lambda: self._copier.offers(name) and not has_relay())

        while True:
            if self._cache.get(name):
                return await take()
            if self._copier.offers(name) and not (prefers_relays and has_relay()):
                if await self._copier.copy(name, store, or_later):
                    size_bytes = step.size_bytes(index)
                    self._copier.coding.stored(size_bytes, self._fetcher.clock_s())
                    return None
            elif piece := await first_of(take(), until_only_peers_offer_it()):
                return piece

    async def _keep_copy(self, copy: Copy, step: Step, index: int) -> Piece:
        data, piece = await in_thread(None, piece_of, copy, step, index, self._part)
        self._keep(piece.name, Cached(data, piece))
        if self._cache.get(piece.name):
            self._cache.take(piece.name)
        return piece

    async def _take_piece(self, step: Step, index: int) -> Piece:
        piece = await self._take(step.piece(index))
        assert isinstance(piece, Piece)
        try:
            check_piece(step, index, piece)
        except Corrupt:
            self._cache.evict([piece.name])
            raise
        return piece

    async def _take(self, item: Item) -> Piece | Manifest:
        if self._cache.get(item):
            return self._cache.take(item)
        state = self._watcher.state
        if state and attempt_of(item).version < self.ended_chain.due(state).floor:
            raise Missing(f"{item} is no longer kept")  # The log released it during this build.
        self._ask_relays_if_urgent(item)
        opened = await self._fetcher.fetch(item)
        if self._cache.get(item):
            self._cache.take(item)
        return opened

    def _ask_relays_if_urgent(self, item: Item) -> None:
        if not self.is_within_reach(item):
            self.stalls.report_if_urgent(item)

    async def _accept(self, source: str, item: Item, data: memoryview) -> Piece | Manifest:
        """Checks and caches an item. A compacted piece is unsigned, so it is decoded to check
        it."""
        opened: Piece | Manifest
        if isinstance(item, PieceName) and item.compacted:
            if (manifest := self._awaited_snapshots.get(item.attempt)) is None:
                raise Missing(f"{item} is no longer wanted")
            step = Step(manifest, compacted=True)
            opened = await in_thread(None, open_piece, step, item.index, data)
            if not await self._proofs.is_proven(opened):
                own = chain(*select(self._part, manifest.layout).clip(opened.span))
                await in_thread(None, prove_chunks, manifest, opened, own)
        else:
            opened = await self._check_signed(item, data)
        self._note_delivery(source, item)
        self._keep(item, Cached(data, opened))
        return opened

    def _note_copy(self, donor: str, name: PieceName, size_bytes: int) -> None:
        self.used_peers = True
        self._scheduler.copied(name, size_bytes, self._fetcher.clock_s())
        self._note_delivery(donor, name)

    def _note_delivery(self, source: str, item: Item) -> None:
        self._watcher.timeline.mark_received(attempt_of(item).version, source)
        self._peers.note_delivery(source)
        self.detour.delivered(item)

    async def _accept_assembled(self, attempt: Attempt, data: bytes) -> None:
        opened = await self._check_signed(attempt, data)
        self._keep(attempt, Cached(data, opened))
        self._fetcher.provide(attempt, opened)

    def _keep(self, item: Item, cached: Cached) -> None:
        self._cache.put(item, cached)
        if isinstance(cached.opened, Manifest):
            # Otherwise the builder would wait for assembly.
            self._assembler.give_up(cached.opened.attempt)
            self.pending.note_manifest(cached.opened)
        else:
            self._assembler.take_piece(cached.opened)

    async def _check_signed(self, item: Item, data: bytes | memoryview) -> Piece | Manifest:
        return await in_thread_if_large(len(data), None, self._open_signed, item, data)

    def _open_signed(self, item: Item, data: bytes | memoryview) -> Piece | Manifest:
        """Opens a signed item. A known manifest verifies its pieces, even if their key is
        retired."""
        if isinstance(item, Attempt):
            return open_manifest(self._keys, item, data)
        if (manifest := self._building.get(item.attempt)) and item.index in manifest.pieces:
            return prove_piece(Step(manifest), item.index, data)
        return open_signed_piece(self._keys, item, data)

    def _manifest_at_hand(self, attempt: Attempt) -> Manifest | None:
        cached = self._cache.get(attempt)
        manifest = cached.opened if cached else self._building.get(attempt)
        return (
            manifest if isinstance(manifest, Manifest) else self._snapshots.manifests.get(attempt)
        )

    def _on_message(self, source: str, message: Advice) -> None:
        if source not in self._relays.addresses:
            return
        if isinstance(message, PeerList):
            self._peers.take_list(source, message)
            self._review_urgency()  # This relay may have missed the last urgent report.
        elif isinstance(message, Lacking) and message.ahead_bytes:
            self.stalls.ask_ahead(message.series, message.ahead_bytes)
        elif isinstance(message, Lacking):
            relays = [it for it in self._fetcher.sources if it in self._relays.addresses]
            self.detour.lacking(source, message.series, relays)
        else:
            self.pending.add(source, message)

    async def _follow_the_log(self) -> None:
        """Abandons the fetches of versions that the log has released or a restore has dropped,
        which nobody will announce. It also rechecks urgency, which a new head can change."""
        before = self._watcher.state
        await self._watcher.changes.until(lambda: self._watcher.state is not before)
        state = self._watcher.state
        assert state is not None
        is_restored = before is not None and state.epoch != before.epoch
        if is_restored:
            self.ended_chain.give_up(state)
        floor = self.ended_chain.due(state).floor
        self._fetcher.abandon(lambda attempt: is_restored or attempt.version < floor)
        self.pending.drop_ended()
        self._review_urgency()

    async def _watch_ended_chain(self) -> None:
        watcher = self._watcher
        await self.ended_chain.watch(
            lambda: watcher.state, watcher.changes, lambda: self._buffers.standby_pins
        )

    def _review_urgency(self) -> None:
        for item in self._fetcher.awaited:
            self._ask_relays_if_urgent(item)

    # These methods serve peers.

    async def _read(self, item: Item) -> AsyncGenerator[tuple[memoryview, bool], None]:
        cached = self._cache.get(item)
        data = cached.data if cached else self._snapshots.encoded_manifest(item)
        async for block in in_blocks(data):
            yield block

    def _is_busy(self) -> bool:
        """Returns whether this worker serves a version, and is fetching a later one."""
        own = self._buffers.version
        return bool(own and (own < self._watcher.version or self.pending.live()))
