"""This module tracks the *pending* versions, which the relays report as still being uploaded.

A worker fetches their pieces as soon as they are announced, even if it can't build them yet, so a
worker whose standby buffer is pinned delays no peer. The reports are unsigned, so only a few
versions are accepted from each relay.

A pending delta is useful only if it has its base's layout. A cluster's first version has no base,
so its report carries a signed layout. A host fetches only the pieces that touch its part.
"""

import contextlib
from collections.abc import Callable, Container, Iterator
from functools import lru_cache
from itertools import islice

from weightrelay.codec.envelope import Verify
from weightrelay.codec.piece import Attempt, Piece, PieceName
from weightrelay.codec.placement import PIECES_PER_RANGE, all_spans, plan_delta_pieces
from weightrelay.errors import Corrupt
from weightrelay.protocol.announcements import (
    ALL,
    ALL_PIECES,
    ItemSet,
    PendingVersion,
    Series,
    bitmap_of,
    may_commit,
)
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.manifest import Manifest
from weightrelay.protocol.outline import open_outline
from weightrelay.transfer.assembler import Assembler, is_for_workers
from weightrelay.weights.layout import Layout
from weightrelay.weights.parts import WHOLE, Part, select
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.swarm.cache import Cache


class PendingVersions:
    def __init__(
        self,
        watcher: HeadWatcher,
        buffers: Buffers,
        cache: Cache,
        held: ItemSet,
        prefetch: Callable[[Series, int], None],
        verify_trainer: Verify,
        part: Part,
        assembler: Assembler,
    ) -> None:
        self._watcher, self._buffers, self._cache = watcher, buffers, cache
        self._held, self._prefetch = held, prefetch
        self._by_relay: dict[str, list[PendingVersion]] = {}
        self._put_off: dict[str, PendingVersion] = {}  # These wait until the head is known.
        self._verify_trainer, self._part, self._assembler = verify_trainer, part, assembler
        # `_own_items` is what to fetch of a delta. Only a layout can tell which ranges touch a
        # part.
        self._own_items, self._newest_version = ALL if part == WHOLE else 1, 0
        # This is the latest attempt at the cluster's first version.
        self._first: tuple[Attempt, Layout] | None = None
        # This is that attempt's layout, while the log shows the attempt to be pending.
        self.first_layout: Layout | None = None

    def add(self, relay: str, pending: PendingVersion) -> None:
        is_resuming = self._buffers.is_resuming
        # A relay tells a new worker of its last pending version, however old. Leftover buffers may
        # hold that version already, so committed versions are left to the builder, which can tell.
        newest = self._watcher.version if is_resuming else self._buffers.version
        if pending.base and is_resuming and self._watcher.state is None:
            self._put_off[relay] = pending
        elif pending.base and pending.attempt.version > newest:
            if not self.has(Series(pending.attempt)):
                self._begin(pending)
            self._assembler.take_seal(pending)
            told = self._by_relay.setdefault(relay, [])
            told[:] = [*(it for it in told if it.attempt != pending.attempt), pending]
            self.drop_ended()
            self._cache.arrivals.announce()
        elif pending.outline and not (self._first and pending.attempt <= self._first[0]):
            with contextlib.suppress(Corrupt):  # The trainer's key may be new to this worker.
                layout = open_outline(pending.attempt, pending.outline, self._verify_trainer)
                self._leave_first()
                self._first = pending.attempt, layout
                self.drop_ended()

    def note_manifest(self, manifest: Manifest) -> None:
        """Updates which pieces to fetch, assuming that pending deltas have the newest layout."""
        if manifest.version >= self._newest_version:
            before, self._newest_version = self._own_items, manifest.version
            self._own_items = _own_items(self._part, manifest.layout, is_delta=True)
            for pending in self.live() if self._own_items != before else ():
                self._fetch(pending.attempt)

    def _begin(self, pending: PendingVersion) -> None:
        """Starts fetching a pending delta. A part's pieces have only some of the hashes, so its
        host fetches the manifest and doesn't assemble it."""
        is_whole = self._part == WHOLE and not self._held[Series(pending.attempt)]
        if is_whole and is_for_workers(pending):
            self._assembler.begin(pending)
        self._fetch(pending.attempt)

    def _fetch(self, attempt: Attempt) -> None:
        wanted = ALL_PIECES if attempt in self._assembler else self._own_items
        self._prefetch(Series(attempt), wanted & ~self._held[Series(attempt)])

    def drop_ended(self) -> None:
        while self._put_off and self._watcher.state:
            self.add(*self._put_off.popitem())
        state, before = self._watcher.state, self.live()

        def is_live(pending: PendingVersion) -> bool:
            attempt = pending.attempt
            has_failed = (
                state and attempt.version > state.version and not may_commit(attempt, state)
            )
            return attempt.version > self._buffers.version and not has_failed

        for pending_versions in self._by_relay.values():
            pending_versions[:] = list(filter(is_live, pending_versions))[-MAX_BEHIND:]
        live = [pending.attempt for pending in self.live()]
        for pending in before:
            if pending.attempt not in live:
                self._prefetch(Series(pending.attempt), 0)
        if not (self._first and state and may_commit(self._first[0], state)):
            self._leave_first()
        elif self.first_layout is None:
            series, self.first_layout = Series(self._first[0]), self._first[1]
            own_items = _own_items(self._part, self.first_layout, is_delta=False)
            # Fetch only the manifest, to see what the checkpoint lacks.
            if self._buffers.checkpoint:
                own_items = 1
            self._prefetch(series, own_items & ~self._held[series])
            self._cache.arrivals.announce()

    def _leave_first(self) -> None:
        if self._first and self.first_layout is not None:
            self._prefetch(Series(self._first[0]), 0)
        self.first_layout = None

    def live(self) -> list[PendingVersion]:
        return [pending for told in self._by_relay.values() for pending in told]

    def has(self, series: Series) -> bool:
        return any(Series(pending.attempt) == series for pending in self.live())

    def has_delta_from(self, base: Attempt) -> bool:
        return any(pending.base == base for pending in self.live())

    async def until_first_layout(self) -> Layout:
        while self.first_layout is None:
            await self._cache.arrivals.next()
        return self.first_layout

    async def until_pieces(self, base: Attempt | None) -> None:
        await self._cache.arrivals.until(lambda: any(self._arrived(base)))

    def take_pieces(self, base: Attempt | None, most: int) -> list[list[Piece]]:
        """Takes the arrived pieces of a pending delta from `base`, or with None of the first
        version. Each element is a whole piece, or all the slices of one piece."""
        return [
            [piece for piece in map(self._cache.take, names) if isinstance(piece, Piece)]
            for names in list(islice(self._arrived(base), most))
        ]

    async def look_at_pieces(self, base: Attempt, seen: Container[object]) -> list[list[Piece]]:
        """Waits for pieces that are not in `seen`, and returns them without taking them."""
        await self._cache.arrivals.until(lambda: any(self._arrived(base, seen)))
        runs = ([self._cache.get(it) for it in names] for names in self._arrived(base, seen))
        return [[it.opened for it in run if it and isinstance(it.opened, Piece)] for run in runs]

    def _arrived(
        self, base: Attempt | None, but: Container[object] = ()
    ) -> Iterator[list[PieceName]]:
        attempts = [pending.attempt for pending in self.live() if pending.base == base]
        if base is None and self._first and self.first_layout is not None:
            attempts = [self._first[0]]
        opened = (it.opened for name, it in self._cache.untaken.items() if name not in but)
        pieces = (it for it in opened if isinstance(it, Piece))
        runs = (
            [PieceName(piece.name.attempt, index) for index in piece.slices]
            for piece in pieces
            if piece.name.attempt in attempts
            and not piece.name.compacted
            and piece.name.index == piece.slices.start
        )
        return (names for names in runs if all(map(self._cache.get, names)))


@lru_cache(maxsize=4)
def _own_items(part: Part, layout: Layout, *, is_delta: bool) -> int:
    """Returns a bitmap of every item except the pieces that hold only other parts' chunks."""
    if part == WHOLE:
        return ALL
    runs = dict(enumerate(plan_delta_pieces(layout) if is_delta else all_spans(layout)))
    others = runs.keys() - select(part, layout).touching(runs).keys()
    each = PIECES_PER_RANGE if is_delta else 1
    return ~(bitmap_of([number * each for number in others]) * ((1 << each) - 1))
