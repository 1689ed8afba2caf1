"""Builds the head in the standby buffer and swaps to it.

Most of that is done before the commit. A draft's pieces are decoded as they come, and each chunk's
hash is noted. That is only a guess at the next version: the swap waits for a manifest that the log
names, and whatever doesn't match its hashes is built again.
"""

import asyncio
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from msgspec.structs import replace

from weightrelay.codec.chunk import Decoding
from weightrelay.codec.piece import Attempt, Item, Piece, plan_spans
from weightrelay.config import Settings
from weightrelay.errors import Corrupt, WeightRelayError, WrongBase
from weightrelay.io.log.witness import Witness
from weightrelay.io.pieces.chain import find_route, named_manifest
from weightrelay.io.pieces.rebuild import Rebuilder, Slot, make_chunks
from weightrelay.io.process import metrics
from weightrelay.io.process.clock import now_s
from weightrelay.io.process.logging import logger
from weightrelay.io.process.tasks import each, first_of, together
from weightrelay.io.process.threads import core_count, in_thread
from weightrelay.protocol.catchup import Route, choose_keyframe, newest_keyframe
from weightrelay.protocol.drafts import Draft
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Manifest
from weightrelay.weights.layout import Chunk
from weightrelay.worker.buffers import Buffer, Buffers
from weightrelay.worker.building.joiner import Joiner
from weightrelay.worker.building.scrubber import Scrubber
from weightrelay.worker.fanout.swarm import Swarm
from weightrelay.worker.heads import Heads

_THREADS = min(16, core_count())  # More gain nothing: memory is the limit by then.
_WIDTH = _THREADS + 7  # pieces or spans at once: the rest are being fetched
_VERSIONS_KEPT = 8  # in the cache, while they fit, so that joiners catch up without a relay
_STAGE_AGAIN_S = 0.25
_STAGE_ON_S = 4.0  # after the commit, at most: a false draft may name pieces that never come
_ONE_THREAD_BYTES = 4 << 20  # Sharing out less costs more than it gains.
# Each gift comes from another peer at full speed. Many at once overflow this NIC, and what is sent
# again fills the peers' NICs, which other workers need for deltas.
_GATHER_WIDTH = min(_THREADS + 1, 3)
_BUILD_S_PER_BYTE = 0.2e-9  # What a large model is allowed, on top of `scrub_pause_s`.


class Builder:
    def __init__(
        self, settings: Settings, swarm: Swarm, heads: Heads, witness: Witness, buffers: Buffers
    ) -> None:
        self._scrub_pause_s = settings.scrub_pause_s
        self._swarm = swarm
        self._heads = heads
        self._witness = witness
        self._buffers = buffers
        self._pool = ThreadPoolExecutor(_THREADS)
        self._rebuilder = Rebuilder(swarm, self._pool)
        self._joiner = Joiner(swarm, heads, buffers, self._build, _WIDTH)
        self._draft: Draft | None = None
        self._unstaged: dict[int, None] = {}  # its pieces, in order
        self.scrubber = Scrubber(buffers, settings.scrub_pause_s, heads.changes.announce)
        self.trouble: str | None = None
        self.swap_pause_s = 0.0

    async def work_once(self) -> None:
        await self._heads.changes.until(lambda: self._is_needed() or self._draft_to_stage())
        if not self._is_needed() and (draft := self._draft_to_stage()):
            await first_of(self._stage(draft), self._until_over(draft))
            return
        was_pinned = bool(self._buffers.standby_pins)
        await self._buffers.drain_standby()  # First, as the head may move on meanwhile.
        if was_pinned:
            self._heads.timeline.mark(self._heads.version, "drain")
        try:
            await self._activate()
            self.trouble = None
        except WeightRelayError as error:
            self.trouble = str(error)
            if isinstance(error, Corrupt):  # What was cached is signed, and may still be the cause.
                self._swarm.forget(up_to_version=self._heads.version)
            raise

    @property
    def is_staging(self) -> bool:
        return self._draft is not None and self._draft == self._heads.draft

    def delay(self) -> str | None:
        """What keeps the buffers from the head."""
        if self._heads.version <= self._buffers.version:
            return None
        trouble = f" ({self.trouble})" if self.trouble else ""
        if pins := self._buffers.standby_pins:
            return f"draining a pin: {len(pins)} still reading version {next(iter(pins)).version}"
        if feeders := self._swarm.late_feeders:
            return f"waiting for pieces from {', '.join(feeders)}"
        return f"building version {self._heads.version}{trouble}"

    def _is_needed(self) -> bool:
        return self._heads.version > self._buffers.version or self._buffers.damaged

    # Before the commit.

    def _draft_to_stage(self) -> Draft | None:
        draft, active = self._heads.draft, self._buffers.manifest
        fits = draft and active and draft.base == active.attempt
        return draft if fits and (draft != self._draft or self._unstaged) else None

    async def _until_over(self, draft: Draft) -> None:
        """Staging goes on for a while after the commit, since the manifest comes last."""
        heads, buffers = self._heads, self._buffers

        def may_go_on() -> bool:
            head = heads.state.head if heads.state else None
            is_idle = buffers.readable() == [buffers.active] and not buffers.damaged
            return is_idle and head is not None and head.attempt == draft.attempt

        await heads.changes.until(lambda: self._is_needed() or heads.draft != draft)
        await heads.changes.until(lambda: not may_go_on(), _STAGE_ON_S)

    async def _stage(self, draft: Draft) -> None:
        """A draft may come to nothing, so it revokes no pin, and its failure is no trouble."""
        if draft != self._draft:
            self._draft, self._unstaged = draft, dict.fromkeys(draft.order)
        active, standby = self._buffers.active, await self._buffers.claim_idle_standby()
        if active is None or standby is None:
            self._unstaged.clear()
            return

        async def take(item: Item) -> None:
            if isinstance(item, Attempt):
                await self._swarm.manifest(item)
            else:
                await self._stage_piece(await self._swarm.signed_piece(item), active, standby)
                self._unstaged.pop(item.index, None)

        try:
            await each(replace(draft, order=list(self._unstaged)).items, take, width=_WIDTH)
        except WeightRelayError:
            await asyncio.sleep(_STAGE_AGAIN_S)

    async def _stage_piece(self, piece: Piece, active: Buffer, standby: Buffer) -> None:
        if not piece.span or piece.span.stop > standby.layout.chunk_count:
            raise Corrupt(f"{piece.name} does not fit the layout of its base")

        def apply(span: range) -> None:
            began_s = now_s()
            standby.begin_write(span)
            chains: Iterator[list[Decoding]] = (
                [(piece.chunk(c.index), active.view(c), standby.view(c), c.tensor.dtype)]
                for c in standby.chunks(span)
            )
            standby.end_write(span, list(make_chunks(chains)), began_s)

        is_small = standby.layout.span_bytes(piece.span) <= _ONE_THREAD_BYTES
        within = slice(piece.span.start, piece.span.stop)
        spans = [piece.span] if is_small else plan_spans(standby.layout, within)
        await together(*(in_thread(self._pool, apply, span) for span in spans))

    # After it.

    async def _activate(self) -> None:
        began_s, held, gathered = now_s(), self._buffers.manifest, None
        assert self._heads.state is not None
        if choose_keyframe(self._heads.state, held.entry if held else None):
            with self._swarm.taking_gifts():
                gathered = await self._joiner.gather(_GATHER_WIDTH)
        state = self._heads.state
        assert state.head is not None
        target = await named_manifest(self._swarm, state.head)
        if gathered and gathered.layout == target.layout:
            held = gathered
        route = await self._choose_route(state, held, target)
        standby = await self._buffers.claim_standby(target.layout)
        ahead = sum(standby.has(target, span) for span in target.spans)
        await self._stage_the_rest(route, standby)
        # Every chunk is hashed where it will be served, changed or not. These hashes are the
        # manifest's, and `named_manifest` has matched that with the log's.
        await self._build_all_but_fresh(standby, route, target)
        await self._witness.save()
        await self._build_all_but_fresh(standby, route, target)  # The disk may have taken long.
        swapped_s, held_nothing = now_s(), self._buffers.manifest is None
        self._buffers.swap(target)
        self.swap_pause_s = now_s() - swapped_s
        self._heads.timeline.mark(target.version, "build")
        if held_nothing and target.version > 1:  # A joiner counts as connected from here.
            self._heads.timeline.mark_connected()
        self._joiner.forget()
        self._swarm.forget(up_to_version=target.version - _VERSIONS_KEPT)
        _log_swap(target, route, now_s() - began_s, ahead, from_peers=gathered is not None)

    async def _build_all_but_fresh(self, standby: Buffer, route: Route, target: Manifest) -> None:
        """Nothing scrubs the standby buffer, so what was made long ago is hashed again."""
        due_s = now_s() - self._scrub_pause_s - _BUILD_S_PER_BYTE * target.layout.size_bytes
        spans = [span for span in target.spans if not standby.has_fresh(target, span, due_s)]
        build = partial(self._build, standby, route, target)
        await each(spans, build, width=min(len(spans), _WIDTH))

    async def _stage_the_rest(self, route: Route, standby: Buffer) -> None:
        """One delta is taken piece by piece, as its draft was. By spans, few pieces would be on
        their way at once, and so few stripes."""
        active, base = self._buffers.active, self._buffers.manifest
        if not (active and base and route.origin is base and len(route.steps) == 1):
            return
        [step] = route.steps
        if step.manifest.layout != base.layout:
            return

        async def take(index: int) -> None:
            if not any(b.has(step.manifest, step.piece_chunks[index]) for b in (standby, active)):
                await self._stage_piece(await self._swarm.piece(step, index), active, standby)

        await each(step.piece_chunks, take, width=_WIDTH)

    async def _build(self, standby: Buffer, route: Route, target: Manifest, span: range) -> None:
        slots = [self._slot(standby, chunk) for chunk in standby.chunks(span)]
        began_s = now_s()
        standby.begin_write(span)
        mended = await self._rebuilder.fill(route, target, slots)
        # Mending can take long, and comes after the other chunks were hashed.
        standby.end_write(span, list(map(target.chunk_hash, span)), began_s if mended else now_s())
        if mended:
            metrics.BAD_CHUNKS.labels("build").inc(len(mended))
        # Their base may have rotted, and rollouts are reading it.
        if mended and (active := self._buffers.active):
            await self.scrubber.check(active, (slot.chunk.key for slot in mended))

    async def _choose_route(
        self, state: LogState, held: Manifest | None, target: Manifest
    ) -> Route:
        start = choose_keyframe(state, held.entry if held else None) or held
        assert start is not None
        try:
            return await find_route(self._swarm, start, target)
        except WrongBase:  # A restore may go on from a version other than the one held here.
            return await find_route(self._swarm, newest_keyframe(state, target.version), target)

    def _slot(self, standby: Buffer, chunk: Chunk) -> Slot:
        slot = Slot(chunk, standby.view(chunk))
        if self._buffers.active:
            slot.held |= self._buffers.active.held(chunk.key)
        if (chunk_hash := standby.holds[chunk.index]) is not None:
            slot.held[chunk_hash] = slot.out
        return slot


def _log_swap(
    target: Manifest, route: Route, took_s: float, spans_ahead: int, *, from_peers: bool
) -> None:
    way = "a chain" if route.origin else "a keyframe and chain"
    is_routine = route.origin and not from_peers and len(route.steps) == 1
    (logger.debug if is_routine else logger.info)(
        "serving version %d, by %s of %d, after %.2f s (%d of %d spans were built ahead)",
        target.version,
        "peers and a chain" if from_peers else way,
        len(route.steps),
        took_s,
        spans_ahead,
        len(target.spans),
        extra={"version": target.version},
    )
