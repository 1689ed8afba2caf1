"""This module fills the standby buffer of a worker that is empty, or too far behind for deltas.

Each span is copied from a peer that holds the current head (`swarm/copier.py`), so nothing is sent
twice however long the copy takes, and no relay or link is used. A span that no peer announces is
built from the newest keyframe and its chain. Finished spans are announced at once, and follow the
head by deltas. Each worker takes spans in its own order, so workers that start together supply each
other. The head here is that of `goal.py`, which ignores versions still crossing the link.

The buffer may hold the last process's weights, or pieces that came before their commit. Spans whose
hashes match a kept version need only deltas. Others are first sought on the host (`checkpoints`).

Peers may send just enough to avoid a stall. So a worker that would be late at its current rate asks
its relays for help, and makes a *trial* of one span of the keyframe. If that is quick, it prefers
the keyframe. If not, its own NIC may be slow, and a keyframe and chain would cost that NIC more.

Versions cross the link in order, so a trainer's keyframe delays every later version. Until the head
is within reach, spans are built at that keyframe's version as its pieces arrive.

If the head gets a new layout, the spans in flight are finished, and the buffer's chunks move to
that layout. Their hashes then show which of the new spans need only deltas.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Awaitable, Callable, Iterator
from functools import partial, reduce
from itertools import compress
from operator import or_
from pathlib import Path

import numpy as np

from weightrelay.codec.piece import Attempt, Piece, PieceName
from weightrelay.codec.tables import decode_rows
from weightrelay.errors import BadConfig, Corrupt, NoSpace, WrongBase
from weightrelay.protocol.catchup import Route, Step, Unclaimed, join_spans, newest_keyframe
from weightrelay.protocol.detour import Way
from weightrelay.protocol.donors import Copy
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.timing import TIMING
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import first_of, gather_or_cancel, map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.waiting import Turns
from weightrelay.storage.chain import find_route, manifests_after, named_manifest
from weightrelay.storage.compaction import pieces_under
from weightrelay.storage.matching import find_starts, numbers_of, starts_among
from weightrelay.weights.layout import Layout
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building.checkpoints import read_checkpoint
from weightrelay.worker.building.goal import Goal
from weightrelay.worker.building.passes import Passes
from weightrelay.worker.building.relayout import claim_with_chunks
from weightrelay.worker.swarm.copier import inputs_of
from weightrelay.worker.swarm.supply import Swarm

Build = Callable[[Buffer, Route, Manifest, range], Awaitable[None]]

_FILL_S = 65.0  # A new worker is due within 90 s, so the fill should take at most this long.
_MOST_TRIALS = 2
# The rate is measured over this long, just short enough for a relay to see one unbroken wait.
_PACE_S = 3 * TIMING.stall_s - 1


class Bootstrap:
    def __init__(
        self, swarm: Swarm, goal: Goal, buffers: Buffers, build: Build, passes: Passes
    ) -> None:
        self._swarm = swarm
        self._goal = goal
        self._buffers = buffers
        self._build = build
        self._passes, self._width = passes, passes.width
        self._spans: list[int] = []  # These are the numbers of the spans that touch the part.
        self._built: dict[int, Manifest] = {}  # This maps a span's number to its version.
        self._versions: dict[Attempt, Manifest] = {}  # A chunk may hold any of these versions.
        # The worker starts at this fraction of the spans. The start stays fixed, since a new layout
        # may cost a span at each end of each run of spans.
        self._start: float | None = None
        self._is_outdated = False  # This is true if the head has another layout than the buffer.
        # This version's base numbers its spans differently, so the base's snapshot is no start.
        self._has_new_layout: Entry | None = None
        self._target: Manifest | None = None  # Spans were last taken at this version.
        self._built_at_s = 0.0  # This is when a span was last finished.
        self._trials = 0  # This counts the trials of the keyframe.
        self._is_trial_due = self._prefers_keyframe = False
        self._seen_keyframes: set[Keyframe] = set()  # Some pieces of these have been on offer.
        swarm.stalls.upcoming = self._upcoming

    async def fill(self) -> Manifest:
        """Fills the buffer, or resumes doing so. Returns the oldest version that a span holds."""

        async def gather(standby: Buffer) -> None:
            await self._take_all(standby)
            while len(self._built) < len(self._spans):
                await self._take_all(await self._prepare())

        standby = await self._prepare()
        assert self._target is not None
        if lacking := len(self._spans) - len(self._built):
            logger.info("gathering %d spans of version %d", lacking, self._target.version)
        await first_of(gather(standby), self._watch_pace())
        if lacking:
            logger.info("gathered the weights, and checking them")
        return min(self._built.values(), key=lambda held: held.version, default=self._target)

    async def read_ahead(self) -> None:
        """Reads the checkpoint during the first version's upload, and waits to be cancelled."""
        path = self._buffers.checkpoint
        assert path is not None
        with contextlib.suppress(NoSpace, BadConfig):  # The build after a commit reports these.
            layout = await self._swarm.pending.until_first_layout()
            standby = await self._buffers.claim_standby(layout)
            unknown = standby.contents.unknown(np.arange(standby.layout.chunk_count))
            await read_checkpoint(path, self._passes, standby, unknown)
        await asyncio.Event().wait()

    def forget(self) -> None:
        self._built, self._versions, self._target, self._start = {}, {}, None, None
        self._trials, self._is_trial_due, self._prefers_keyframe = 0, False, False
        self._seen_keyframes.clear()

    async def _prepare(self) -> Buffer:
        """Gives the standby buffer the target's layout, and finds the spans it already holds."""
        target = await first_of(self._head(), self._keyframe_before_head())
        standby = await claim_with_chunks(self._buffers, self._passes, target.layout)
        oldest = min((held.version for held in self._built.values()), default=0)
        kept = [v for v in self._versions.values() if v.version >= max(oldest, self._state.floor)]
        if self._swarm.detour.way is Way.SNAPSHOTS:  # The region has lost the older deltas.
            kept = [target, *(it for it in kept if it.version >= target.version - 1)]
        self._versions = {it.attempt: it for it in kept}
        self._spans = list(standby.selection.touching(target.compacted_chunks))
        if kept:
            at_hand = target, standby.contents.chunks, standby.contents.hashes
            self._built = await in_thread(None, starts_among, kept, *at_hand)
        elif self._buffers.manifest:  # The worker's own version is known to be no start.
            self._built = {}
        else:
            self._built = await self._find_on_host(standby, target)
            self._versions = {it.attempt: it for it in self._built.values()}
            self._buffers.is_resuming &= bool(self._built)
        self._target, self._is_outdated = target, False
        if not kept and len(self._built) < len(self._spans):  # Otherwise the swap soon offers all.
            await self._offer_found(target)
            self._hand_over_files(standby, target)
        return standby

    async def _find_on_host(self, standby: Buffer, target: Manifest) -> dict[int, Manifest]:
        """Finds spans in the buffer, the older leftover and the checkpoint, in that order."""
        buffers, contents = self._buffers, standby.contents

        async def match() -> dict[int, Manifest]:
            at_hand = target, contents.chunks, contents.hashes
            return await find_starts(self._swarm, self._state, *at_hand)

        found, spans = await match(), numbers_of(target.spans, contents.chunks)
        for path in filter(None, (buffers.older_leftover, buffers.checkpoint)):
            lacking = np.flatnonzero(~np.isin(spans, list(found)))
            if len(lacking) and await read_checkpoint(path, self._passes, standby, lacking):
                found = await match()
                if path == buffers.checkpoint:
                    _log_match(path, found, len(self._spans))
        if buffers.checkpoint and 2 * len(found) > len(self._spans):
            await self._ask_for_the_rest(target, found)
        buffers.older_leftover = buffers.checkpoint = None
        return found

    async def _ask_for_the_rest(self, target: Manifest, found: dict[int, Manifest]) -> None:
        """Asks the relays at once for what the checkpoint lacks, since peers may lack it too."""
        swarm = self._swarm
        if rest := [number for number in self._spans if number not in found]:
            route = await find_route(swarm, newest_keyframe(self._state, target.version), target)
            under = partial(pieces_under, route, Step(target, compacted=True))
            names = await in_thread(None, lambda: set[PieceName]().union(*map(under, rest)))
            swarm.stalls.ask_at_once(route.steps[0], [name.index for name in names])
        oldest = min(held.version for held in found.values())
        for step in map(Step, await manifests_after(swarm, oldest, target)):
            swarm.stalls.ask_at_once(step, step.piece_chunks)

    async def _offer_found(self, target: Manifest) -> None:
        turns = Turns()
        for number in [number for number, held in self._built.items() if held is target]:
            self._swarm.offer_span(target, number)
            await turns.step()

    async def _take_all(self, standby: Buffer) -> None:
        """Takes the missing spans, but stops early if the head gets another layout.

        A few spans are always begun, or a layout that changes with every version would starve the
        worker.
        """
        if self._start is None:
            self._start = secrets.randbits(32) / (1 << 32)
        lacking = [number for number in self._spans if number not in self._built]
        first = self._spans[int(self._start * len(self._spans))] if lacking else 0
        unclaimed, is_over = Unclaimed(lacking, first), False

        async def take_one(turn: int) -> None:
            is_due = turn < self._width
            while True:
                target = await self._next_target()
                if self._is_outdated and not is_due:
                    return
                if await self._try_to_take(standby, target, unclaimed):
                    return
                is_due = False

        async def take() -> None:
            nonlocal is_over
            await map_bounded(range(len(lacking)), take_one, width=self._width)
            is_over = True
            self._goal.changes.announce()

        async def follow() -> None:
            while await self._goal.changes.until(lambda: is_over or self._behind()) and not is_over:
                await self._advance(standby)
                if self._is_outdated:
                    return

        # A whole training step follows version 1, which leaves time for these pages.
        pages = self._buffers.take_second_pages(lambda: is_over or self._state.version == 1)
        await gather_or_cancel(take(), follow(), pages)

    async def _watch_pace(self) -> None:
        detour = self._swarm.detour
        left_s, self._built_at_s = detour.fill_s, now_s()
        while True:
            before, since_s = len(self._built), self._built_at_s
            await asyncio.sleep(_PACE_S)
            built, lacking = len(self._built) - before, len(self._spans) - len(self._built)
            left_s -= _PACE_S
            if detour.way is Way.SNAPSHOTS:
                # Time whole spans, since rounding their count down could cost a sixth.
                least_s = _PACE_S * built / (built + 1) if built > 0 else _PACE_S
                took_s = max(self._built_at_s - since_s, least_s)
                if lacking * took_s > built * max(left_s, _PACE_S):
                    detour.snapshots_are_slow()
            elif not lacking or built * _FILL_S >= _PACE_S * len(self._spans):
                continue
            elif self._prefers_keyframe or self._trials < _MOST_TRIALS:
                self._is_trial_due = not self._prefers_keyframe
                self._swarm.stalls.ask_relays_for(self._keyframe())

    @property
    def _state(self) -> LogState:
        return self._goal.state

    def _keyframe(self) -> Keyframe:
        """Returns the keyframe to build from where no peer offers a span.

        That is the newest, unless the region was already getting the one before it. A cold region
        that turned to a keyframe that was compacted meanwhile would bring both over its link.
        """
        keyframes, spans = self._state.keyframes[-2:], len(self._spans)
        counts = [
            self._swarm.offered_pieces(it.entry.attempt, compacted=it.compacted).bit_count()
            for it in keyframes
        ]
        if not self._buffers.version:  # Otherwise an old keyframe's pieces may just be left over.
            self._seen_keyframes.update(compress(keyframes, (0 < it < spans for it in counts)))
        is_partial = keyframes[-1].compacted and counts[-1] < spans
        return keyframes[0 if is_partial and keyframes[0] in self._seen_keyframes else -1]

    async def _head(self) -> Manifest:
        assert self._state.head is not None
        return await named_manifest(self._swarm, self._state.head)

    async def _newest_that_fits(self) -> Manifest:
        """Returns the head, or the last target if the head has another layout than the buffer."""
        assert self._target is not None
        if not self._is_outdated:
            head = await self._head()
            if _are_cut_alike(head, self._target):
                return head
            self._is_outdated = True
        return self._target

    async def _keyframe_before_head(self) -> Manifest:
        await asyncio.sleep(TIMING.stall_s)
        await self._goal.changes.until(self._lacks_trainers_keyframe)
        return await named_manifest(self._swarm, self._state.keyframes[-1].entry)

    def _lacks_trainers_keyframe(self) -> bool:
        keyframe = self._state.keyframes[-1]
        return not keyframe.compacted and self._buffers.version < keyframe.version

    async def _next_target(self) -> Manifest:
        head, keyframe, target = self._state.head, self._state.keyframes[-1], self._target
        assert head and target
        is_keyframe = target.entry == keyframe.entry and self._lacks_trainers_keyframe()
        if not is_keyframe or self._swarm.is_within_reach(head.attempt):
            target = self._target = await self._newest_that_fits()
        return target

    async def _try_to_take(self, standby: Buffer, target: Manifest, unclaimed: Unclaimed) -> bool:
        """Claims and builds one span. Returns False if its pieces are out of reach, while another
        starting version or another span is available."""
        recent = [target.entry]
        if target.base and target.entry != self._has_new_layout:
            recent.append(target.base)
        offers = self._offered(target, recent)
        if unclaimed.has_any(files := or_(*offers) & self._awaited_files(target)):
            offers = files, 0
        number = unclaimed.claim(*offers)
        is_trial = self._is_trial_due and self._is_keyframe_offered(target, number)
        if is_trial:
            self._is_trial_due, self._trials = False, self._trials + 1

        def best_start(versions: list[Entry]) -> Keyframe | None:
            if (is_trial or self._prefers_keyframe) and self._is_keyframe_offered(target, number):
                return None
            return self._best_start(versions, number)

        start = best_start(recent)
        start = start or newest_keyframe(self._state, min(target.version, self._keyframe().version))
        pieces: list[PieceName] = []

        async def build() -> bool:
            route = await find_route(self._swarm, start, target)
            is_snapshot = start not in self._state.keyframes and start.entry in recent[1:]
            if is_snapshot and not _are_cut_alike(route.steps[0].manifest, target):
                self._has_new_layout = target.entry
                return False
            pieces.extend(pieces_under(route, Step(target, compacted=True), number))
            began_s = now_s()
            prefers_relays = is_trial or self._prefers_keyframe
            await self._store_on_arrival(
                standby, route.steps[0], target, number, prefers_relays=prefers_relays
            )
            await self._build_spans(standby, route, target, target.spans[number])
            self._prefers_keyframe |= is_trial and now_s() - began_s < _FILL_S / len(self._spans)
            return True

        def has_better_start() -> bool:
            if pieces and all(map(self._swarm.is_within_reach, pieces)):
                return False
            assert self._state.head is not None
            versions = [self._state.head, *recent]
            offered = or_(*self._offered(target, versions))
            if not offered >> number & 1 and unclaimed.has_any(offered):
                return True
            best = best_start(versions)
            return (best or self._keyframe()) != start

        async def give_up() -> bool:
            await self._swarm.changes.next()  # This keeps a retry from spinning.
            await self._swarm.changes.until(has_better_start)
            return False

        if not (is_taken := await first_of(build(), give_up())):
            unclaimed.give_back(number)
        return is_taken

    async def _store_on_arrival(
        self, standby: Buffer, start: Step, target: Manifest, number: int, *, prefers_relays: bool
    ) -> None:
        """Writes a span of a snapshot straight into the buffer, where the build then finds it.

        Nobody signs such a span, so only the hashes of what was written can vouch for it.
        """
        if not (start.compacted and _are_cut_alike(start.manifest, target)):
            return
        span, contents = target.spans[number], standby.contents
        rows = contents.rows(span)

        def check() -> None:
            unlike = contents.unlike(start.manifest, rows)
            if len(unlike) and np.isin(unlike, contents.unlike(target, rows)).any():
                raise Corrupt(f"a chunk of {start.piece(number)} does not match its hash")

        def decode(copy: Copy) -> None:
            standby.take_pages(rows)
            out = contents.places(rows)
            inputs = inputs_of(copy, span, contents.chunks[rows], np.asarray(out.sizes))
            made = decode_rows(*inputs, out, standby.layout.chunk_dtypes[rows])
            contents.note(rows, made.hashes, made.checks)

        async def store(copy: Copy) -> None:
            async with standby.writing(rows, takes_pages=False):
                await in_thread(self._passes.pool, decode, copy)
            if not standby.has(start.manifest, span):
                check()

        async def prove(piece: Piece) -> None:
            await self._passes.apply(piece, None, standby)
            if not standby.has(start.manifest, span):
                raise Corrupt(f"a chunk of {piece.name} does not match its hash")

        if not any(self._buffers.holding(it, span) for it in (target, start.manifest)):
            or_later = target.attempt if target is not start.manifest else None
            await self._swarm.span(
                start, number, store, prove, or_later=or_later, prefers_relays=prefers_relays
            )

    def _offered(self, target: Manifest, versions: list[Entry]) -> tuple[int, int]:
        """Returns bitmaps of the spans on offer as snapshots of these versions, and as a keyframe.

        Only a complete keyframe counts. A trainer may have cut it differently, and while it is
        being seeded, a span's deltas reach only the workers that keep to the same order.
        """
        offered, keyframe = self._swarm.offered_pieces, self._keyframe()
        kept = (entry.attempt for entry in versions if entry.version >= self._state.floor)
        pieces = offered(keyframe.entry.attempt, compacted=keyframe.compacted)
        counts = pieces.bit_count() >= len(self._spans)
        return reduce(or_, (offered(it, compacted=True) for it in kept), 0), pieces if counts else 0

    def _upcoming(self, layout: Layout) -> Iterator[range]:
        if (target := self._target) and target.layout == layout:
            offered, _ = self._offered(target, list(filter(None, (target.entry, target.base))))
            lacking = (it for it in self._spans if it not in self._built)
            yield from (target.spans[it] for it in lacking if not offered >> it & 1)

    def _is_keyframe_offered(self, target: Manifest, number: int) -> bool:
        return bool(self._offered(target, [])[1] >> number & 1)

    def _best_start(self, versions: list[Entry], number: int) -> Keyframe | None:
        """Returns the first of these whose snapshot of the span is on offer, as a `Keyframe`."""
        for entry in versions:
            name = PieceName(entry.attempt, number, compacted=True)
            if entry.version >= self._state.floor and self._swarm.is_within_reach(name):
                return Keyframe(entry, 0, compacted=True)
        return None

    def _behind(self) -> list[int]:
        head_version = self._goal.version
        return [number for number, held in self._built.items() if held.version < head_version]

    async def _advance(self, standby: Buffer) -> None:
        """Updates the finished spans now, while peers still have the deltas, to spare a relay."""
        behind, target = self._behind(), await self._newest_that_fits()
        if not (numbers := [it for it in behind if self._built[it].version < target.version]):
            return
        oldest = min((self._built[number] for number in numbers), key=lambda held: held.version)
        try:
            route = await find_route(self._swarm, oldest, target)
        except WrongBase:  # A restore has gone on from another version.
            self._built, self._versions = {}, {}
            raise
        runs = join_spans(route, target, (target.spans[number] for number in sorted(numbers)))
        build = partial(self._build_spans, standby, route, target)
        await map_bounded(runs, build, width=self._width)

    async def _build_spans(
        self, standby: Buffer, route: Route, target: Manifest, chunks: range
    ) -> None:
        if not standby.has(target, chunks):
            await self._build(standby, route, target, chunks)
        span_of = Step(target, compacted=True).pieces_of
        for number in range(span_of(chunks[0]).start, span_of(chunks[-1]).stop):
            self._built[number] = self._versions[target.attempt] = target
            self._swarm.offer_span(target, number)
        self._built_at_s = now_s()
        self._hand_over_files(standby, target)

    # An engine starts on the small files while the weights arrive, so those spans are taken first.

    def _awaited_files(self, target: Manifest) -> int:
        """Returns a bitmap of the awaited small files' spans, which are the last spans."""
        awaited, chunks = self._buffers.first_files, _chunks_of_files(target)
        if not awaited or awaited.done() or not chunks:
            return 0
        return -1 << Step(target, compacted=True).pieces_of(chunks.start).start

    def _hand_over_files(self, standby: Buffer, target: Manifest) -> None:
        awaited = self._buffers.first_files
        if not awaited or awaited.done():
            return
        if standby.has(target, _chunks_of_files(target)):
            awaited.set_result((target.layout.weights, standby.read_small_files()))


def _chunks_of_files(manifest: Manifest) -> range:
    return range(manifest.layout.weights.chunk_count, manifest.layout.chunk_count)


def _log_match(path: Path, found: dict[int, Manifest], span_count: int) -> None:
    if found:
        oldest, share = min(it.version for it in found.values()), 100 * len(found) // span_count
        logger.info("%s has %d%% of version %d or later ones", path, share, oldest)
    else:
        logger.warning(
            "%s matches no version that is kept, so the weights are fetched as usual:"
            " give --from a recent checkpoint, in the dtype that is published",
            path,
        )


def _are_cut_alike(one: Manifest, other: Manifest) -> bool:
    """Returns whether a span's number means the same chunks in both versions."""
    return one.layout == other.layout and (one.spans is other.spans or one.spans == other.spans)
