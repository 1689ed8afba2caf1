"""This module is common to stores and relays: it holds, serves, compacts and deletes pieces.

They differ in where a missing piece comes from (the `Upstream`), and in whether it must be durable.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Awaitable, Callable, Container, Mapping, Sequence
from functools import partial
from itertools import filterfalse
from typing import TypeVar

from aiohttp import web

from weightrelay.codec.piece import Attempt, Item, Piece, PieceName, attempt_of
from weightrelay.errors import Corrupt, Missing, NoSpace, Unavailable
from weightrelay.net.filler import Filler
from weightrelay.net.keyring import Keyring
from weightrelay.protocol.announcements import ItemSet, Series, locate_all
from weightrelay.protocol.catchup import Route, Step, trace
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.retention import compaction_bytes, is_garbage, is_superseded
from weightrelay.runtime.tasks import SingleFlight, gather_or_cancel
from weightrelay.runtime.threads import in_thread, in_thread_if_large
from weightrelay.storage.chain import find_route, manifests_of
from weightrelay.storage.checks import open_manifest, open_piece, open_signed_pack, prove_pack
from weightrelay.storage.compaction import Compactor, keyframe_before, pieces_under
from weightrelay.storage.damage import Unreadable
from weightrelay.storage.disk import DiskBlobStore
from weightrelay.storage.memory import Data, MemoryCache
from weightrelay.storage.paths import CHUNK_ROUTE
from weightrelay.storage.reads import DiskReads
from weightrelay.storage.scrubbing import scrub
from weightrelay.weights.layout import as_column

T = TypeVar("T")

# An `Upstream` gets an item and its rough size, and has it fetched and passed to `accept`.
Upstream = Callable[[Item, int], Awaitable[None]]

_SIGNATURE_COST_BYTES = 384 << 10  # A signature check costs about as much as hashing this much.


class PieceCache:
    def __init__(
        self,
        blobs: DiskBlobStore,
        keys: Keyring,
        upstream: Upstream,
        state: Callable[[], LogState],
        *,
        may_compact: Callable[[LogState, int], bool],
        repair_upstream: Upstream | None = None,
        memory_bytes: int = 0,
        copy_compacted: Callable[[PieceName], Awaitable[bool]] | None = None,
    ) -> None:
        """Makes a cache. `may_compact` says whether a keyframe may be computed here, not fetched.

        `copy_compacted`, if given, is tried before a piece is compacted here. It returns whether it
        has fetched the piece from a node that has made it already. `repair_upstream`, if given,
        fetches the pieces from which a requested chunk is made. `memory_bytes` limits the pieces
        that a relay holds in memory. A durable cache holds none.
        """
        self.blobs = blobs
        self._open_manifest = partial(open_manifest, keys)
        self._open_signed_pack = partial(open_signed_pack, keys)
        self._upstream, self._repair_upstream = upstream, repair_upstream
        self._state = state
        self._may_compact, self._copy_compacted = may_compact, copy_compacted
        self._manifests: dict[Attempt, Manifest] = {}
        self._reads = DiskReads(blobs)
        self._removing = asyncio.Lock()
        self._openings = SingleFlight[Attempt, Manifest]()  # Concurrent loads share one read.
        self._flights = SingleFlight[Item, bool]()
        self._compactor = Compactor(self)
        # These items are announced. Files may vanish without notice, which `_prune` corrects.
        self.held = ItemSet(item for attempt in blobs.attempts() for item in blobs.items(attempt))
        self.memory = MemoryCache(
            0 if blobs.durable else memory_bytes, self._write_pack, self.held.discard
        )

    def routes(self) -> list[web.RouteDef]:
        return [
            web.get("/manifests/{attempt}", self._get_manifest),
            web.get(CHUNK_ROUTE, self._get_chunk),
            web.get("/filler", Filler().get),
        ]

    # These methods supply items, to other nodes and to this node's compactions.

    async def manifest(self, attempt: Attempt) -> Manifest:
        if attempt not in self._manifests:
            state = self._state()
            if state.has_released(attempt.version) and not state.is_set_aside(attempt):
                raise Missing(f"version {attempt.version} is no longer kept")
            load = partial(self._load, attempt, partial(self._open_manifest, attempt))
            try:
                self._manifests[attempt] = await self._openings.join(attempt, load)
            except NoSpace:
                if attempt not in self._manifests:
                    raise
        return self._manifests[attempt]

    def manifest_at_hand(self, attempt: Attempt) -> Manifest | None:
        return self._manifests.get(attempt)

    async def manifest_on_disk(self, entry: Entry) -> Manifest | None:
        """Reads a manifest from the disk, even if the log has released it. Nothing is fetched."""
        attempt = entry.attempt
        try:
            manifest = await in_thread(
                None, lambda: self._open_manifest(attempt, self.blobs.read(attempt))
            )
        except (Corrupt, Missing, Unreadable):
            return None
        return manifest if manifest.entry == entry else None

    async def piece(self, step: Step, index: int) -> Piece:
        return await self._load(step.piece(index), partial(open_piece, step, index))

    async def chunk(self, manifest: Manifest, index: int, out: memoryview) -> None:
        raise Corrupt(
            f"the chain does not give chunk {index} of version {manifest.version}:"
            " publish with keyframe=True"
        )

    async def obtain(self, item: Item, upstream: Upstream | None = None) -> None:
        """Ensures that an item is held. Concurrent calls share one fetch or compaction."""
        if self._holds(item):
            self.held.add(item)
            return
        self.held.discard(item)
        size_bytes = 0
        if isinstance(item, PieceName):
            step = Step(await self.manifest(item.attempt), item.compacted)
            if item.index not in step.piece_chunks:
                raise Missing(f"there is no piece {item}")
            if item.compacted and await self._flights.join(
                item, partial(self._compact, step, item)
            ):
                return
            size_bytes = step.size_bytes(item.index)
        await self._recover_or_fetch(item, size_bytes, upstream or self._upstream)

    async def accept_pack(
        self, pack: Mapping[Item, Data], readers: int = 0, *, write_behind: bool = False
    ) -> list[Piece]:
        """Does what `accept` does for items of one series, and returns the pieces opened.

        With `write_behind`, the trainer's pieces are checked in one job. If they all pass, those
        for which the memory has room are announced before they are written.
        """
        names = [it for it in pack if isinstance(it, PieceName) and not it.compacted]
        if not (write_behind and names):
            return await self._accept_each(pack, readers)
        manifest = self._manifests.get(names[0].attempt)
        cost_bytes = sum(map(len, pack.values())) + _SIGNATURE_COST_BYTES * len(names)
        pieces = await in_thread_if_large(
            cost_bytes, None, self._open, manifest, {it: pack[it] for it in names}
        )
        queued = [it for it in names if self.memory.write_behind(it, pack[it], readers)]
        if queued:
            series, bits = locate_all(queued)
            self.held[series] |= bits
        if len(queued) < len(names):
            await self._write_first({it: pack[it] for it in names if it not in queued}, readers)
        return pieces

    async def _accept_each(self, pack: Mapping[Item, Data], readers: int) -> list[Piece]:
        opened: dict[Item, Piece | None] = dict.fromkeys(pack)

        async def accept(item: Item) -> None:
            opened[item] = await self.accept(item, pack[item], readers)

        # With no task in between, a lone item's caller resumes in the turn that announces it.
        await (gather_or_cancel(*map(accept, pack)) if len(pack) > 1 else accept(*pack))
        return [piece for piece in opened.values() if piece]

    async def _write_first(self, pack: Mapping[Item, Data], readers: int) -> None:
        """Writes checked pieces that the memory can't queue, and announces them afterwards."""
        taken: Container[Item] = ()
        try:
            taken = await in_thread(None, self._write_pack, pack)
            for item, data in pack.items():
                if item in taken:
                    self.memory.hold_written(item, data, readers)
                else:
                    self.memory.hold_unwritable(item, data)
        finally:  # A thread finishes its write even if the call is cancelled.
            if held := [item for item in pack if item in taken or self._holds(item)]:
                series, bits = locate_all(held)
                self.held[series] |= bits

    async def accept(self, item: Item, data: Data, readers: int = 0) -> Piece | None:
        """Checks, writes and announces an item from another node, and returns it if it is a piece.

        The item stays in memory for `readers`, the number of nodes that are about to request it.
        """
        manifest, is_written = self._manifests.get(attempt_of(item)), False
        piece: Piece | None = None

        def check_and_write() -> None:
            nonlocal manifest, piece, is_written
            if isinstance(item, Attempt):
                manifest = self._open_manifest(item, data)
            else:
                [piece] = self._open(manifest, {item: data})
            is_written = self._write(item, data)

        try:
            await self._on_file(item, check_and_write)
        except NoSpace:
            # Keep a manifest in memory, since garbage collection needs it in order to make room.
            if isinstance(item, Attempt) and manifest:
                self._manifests[item] = manifest
            raise
        if is_written:
            self.memory.hold_written(item, data, readers)
        else:
            self.memory.hold_unwritable(item, data)
            self.held.add(item)
        if isinstance(item, Attempt) and manifest:
            self._manifests.setdefault(item, manifest)
        return piece

    async def put(self, item: Item, data: bytes | memoryview) -> None:
        """Makes a required write of an item that the caller has checked."""
        await self._on_file(item, partial(self.blobs.put, item, data))

    async def blocks(self, item: Item) -> AsyncGenerator[tuple[memoryview, bool], None]:
        """Yields an item's blocks, as an `uploader.Read`."""
        if (data := self.memory.serve(item)) is not None:
            yield data, True
            return
        try:
            async with contextlib.aclosing(self._reads.blocks(item)) as blocks:
                async for block in blocks:
                    yield block
        except (Missing, Unreadable):
            self.held.discard(item)
            self._prune()
            raise

    async def read_more(self, items: Sequence[Item], room_bytes: int) -> list[memoryview]:
        """Acts as an `uploader.ReadMore`. The items that are on the disk are read in one job."""
        if items[0] in self.memory:
            return self.memory.serve_more(items, room_bytes)
        return await self._reads.read_more(items, room_bytes)

    # These methods compact, collect garbage and scrub.

    async def reserve(self, step: Step) -> None:
        """Reserves disk space for an optional compacted keyframe, or raises NoSpace."""
        if step.compacted and self._is_optional(step.piece(0)):
            size_bytes = compaction_bytes(self._state(), step.manifest)
            await in_thread(None, self.blobs.reservations.reserve, step, size_bytes)

    async def compact_again(self, step: Step, name: PieceName) -> None:
        """Recomputes a piece that no other node supplies, if the previous keyframe is held here.

        `obtain` must not do this, because compactions call `obtain`, and could then deadlock.
        """
        if not self._holds(name):  # It may have been copied since the caller looked.
            await self._compact(step, name, is_lost=True)

    def end_compaction(self) -> None:
        """Frees the deltas' pieces that a compaction has kept in memory for its next span."""
        self._compactor.forget()

    async def collect(self, state: LogState, spared: Container[int] = ()) -> None:
        """Deletes garbage, except the `spared` versions. The first passes need no other node."""
        await self.remove(lambda it: is_garbage(it, state, None) and it.version not in spared)
        await in_thread(None, self._remove_superseded, state, spared)
        self._prune()
        if state.head:
            await self.remove(await self.find_garbage(state, spared))

    async def chain(self, state: LogState) -> set[Attempt] | None:
        """Returns the attempts from the floor to the head, or None if there is no head."""
        if state.head is None:
            return None
        return {manifest.attempt for manifest in await manifests_of(self, state.chains[-1])}

    async def find_garbage(
        self, state: LogState, spared: Container[int] = ()
    ) -> Callable[[Attempt], bool]:
        """Returns a test for garbage. An ended chain may be broken, so if its manifests can't be
        read, every attempt in its range of versions is kept."""
        kept, unknown = await self.chain(state) or set(), [spared]
        for chain in (*state.ended, *state.lasting):
            try:
                kept.update(manifest.attempt for manifest in await manifests_of(self, chain))
            except (Missing, Corrupt, Unavailable):
                unknown.append(range(chain.floor, chain.head.version + 1))
        return lambda it: (
            is_garbage(it, state, kept) and not any(it.version in span for span in unknown)
        )

    async def scrub(self) -> None:
        blobs = self.blobs
        await scrub(
            blobs, None, lambda it: [*blobs.set_aside(it), *blobs.items(it)], self.is_intact
        )

    async def is_intact(self, item: Item) -> bool:
        def read_through() -> None:
            if self.blobs.holds(item) or self.blobs.recover(item):
                for _ in self.blobs.damage.blocks(item):  # This drops the file if it is corrupt.
                    pass

        self.memory.discard_if_written(item)  # A copy that is about to expire must not count.
        with contextlib.suppress(Missing, Unreadable):
            await self._on_file(item, read_through)
        return item in self.held

    def has_overflowed(self, attempt: Attempt) -> bool:
        """Returns whether the disk had no room for some of the attempt's items."""
        return any(series.attempt == attempt for series in self.memory.refused.series)

    async def remove(self, is_doomed: Callable[[Attempt], bool]) -> None:
        async with self._removing:
            await self.memory.remove(is_doomed)
            for attempt in filter(is_doomed, await in_thread(None, self.blobs.attempts)):
                await in_thread(None, self.blobs.remove, attempt)
        for attempt in list(filter(is_doomed, self._manifests)):
            del self._manifests[attempt]
        self._prune()

    def _prune(self) -> None:
        """Stops announcing deleted items. Deletion takes whole series, so one item is probed."""
        for series in self.held.series:
            if not self._holds(next(series.items(self.held[series]))):
                for item in filterfalse(self._holds, series.items(self.held[series])):
                    self.held.discard(item)

    def _remove_superseded(self, state: LogState, spared: Container[int]) -> None:
        blobs = self.blobs
        for attempt in (it for it in blobs.attempts() if it.version not in spared):
            if is_superseded(attempt, state) and (
                attempt in blobs.reservations or self.held[Series(attempt, compacted=True)]
            ):
                blobs.reservations.give_up(attempt)

    def _is_optional(self, name: PieceName) -> bool:
        """Returns True for compacted pieces on a relay, and on a store until the log has them."""
        keyframes = self._state().keyframes
        is_recorded = not keyframes or name.attempt.version <= keyframes[-1].version
        return name.compacted and not (self.blobs.durable and is_recorded)

    # These methods get missing items.

    def _open(self, manifest: Manifest | None, pack: Mapping[PieceName, Data]) -> list[Piece]:
        """Checks pieces of one series by their manifest if it is at hand, or by signature."""
        if manifest is None and (first := next(iter(pack))).compacted:
            raise Missing(f"{first} is no longer wanted")
        return prove_pack(manifest, pack) if manifest else self._open_signed_pack(pack)

    def _holds(self, item: Item) -> bool:
        return item in self.memory or self.blobs.holds(item)

    async def _on_file(self, item: Item, work: Callable[[], object]) -> None:
        """Runs `work` in a thread, and then updates `held` for the item.

        The update happens however the call ends, since a cancelled thread still finishes its write.
        """
        try:
            await in_thread(None, work)
        finally:
            (self.held.add if self._holds(item) else self.held.discard)(item)

    async def _recover_or_fetch(self, item: Item, size_bytes: int, upstream: Upstream) -> None:
        """Recovers or fetches an item. If a copy may exist, it raises Unreadable, not Missing."""
        unreadable = None
        if self.blobs.damage.is_set_aside(item):
            try:
                await self._on_file(item, partial(self.blobs.recover, item))
            except Unreadable as error:
                unreadable = error
        if item not in self.held:
            try:
                await upstream(item, size_bytes)
            except Missing as error:
                raise unreadable or error from None

    def _write(self, item: Item, data: Data) -> bool:
        """Writes the item to the disk. If that fails, a store raises and a relay returns False."""
        try:
            if isinstance(item, PieceName) and self._is_optional(item):
                self._keep_optional(item, data)
            else:
                self.blobs.put(item, data)
        except (NoSpace, OSError):
            if self.blobs.durable:
                raise
            return False
        return True

    def _write_pack(self, pack: Mapping[Item, Data]) -> Container[Item]:
        """Writes the trainer's pieces as one file, and returns those that the disk has taken. If
        that is not all of them, a store raises."""
        try:
            self.blobs.put_all(pack)
        except (NoSpace, OSError):
            if self.blobs.durable:
                raise
            return [item for item in pack if self.blobs.holds(item)]
        return pack

    def _keep_optional(self, name: PieceName, data: Data) -> None:
        """Makes an optional write, or a required write if the log has just recorded the keyframe.

        That ends the reservation, and NoSpace would wrongly tell a repair that the disk is full.
        """
        try:
            self.blobs.reservations.put(name, data)
        except NoSpace:
            if self._is_optional(name):
                raise
            self.blobs.put(name, data)

    async def _load(self, item: Item, opened: Callable[[Data], T]) -> T:
        async def read() -> T:
            await self.obtain(item)
            data = self.memory.get(item)
            return await in_thread(None, lambda: opened(data or self.blobs.read(item)))

        was_held = self._holds(item)
        try:
            return await read()
        except Corrupt:  # The file passes its checksum, but doesn't belong under this name.
            if isinstance(item, Attempt):  # Our keys may be wrong, and this may be the last copy.
                raise
            self.memory.discard(item)
            await self._on_file(item, partial(self.blobs.discard, item))
            if self.blobs.damage.is_set_aside(item):  # A reread would only recover the same file.
                await self._upstream(item, 0)
        except (Missing, Unreadable):  # If it was held, the read has just dropped it as damaged.
            if not was_held:
                raise
        return await read()

    async def _compact(self, step: Step, name: PieceName, is_lost: bool = False) -> bool:
        """Computes a piece here if it can, and returns whether it did. It reserves space first."""
        if name.attempt not in self.blobs.reservations:
            # A relay that has no room passes the piece on, and keeps none.
            with contextlib.suppress(*([] if self.blobs.durable else [NoSpace])):
                await self.reserve(step)
        unwritable: list[bytes] = []

        def keep(_: PieceName, data: bytes) -> None:
            if not self._write(name, data):
                unwritable.append(data)

        if route := await self._compaction_route(step, name.index, is_lost):
            if self._copy_compacted and await self._copy_compacted(name):
                return True
            await self._compactor.compact(route, step, name.index, keep)
            if unwritable:
                self.memory.hold_unwritable(name, unwritable[0])
            self.held.add(name)
        return route is not None

    async def _compaction_route(self, step: Step, index: int, is_lost: bool) -> Route | None:
        """Returns the route to this piece from an older keyframe, if that is held here."""
        state = self._state()
        older = keyframe_before(state, step.manifest.entry)
        if older is None or not (is_lost or self._may_compact(state, step.manifest.version)):
            return None
        route = await find_route(self, older, step.manifest)
        return route if all(map(self._holds, pieces_under(route, step, index))) else None

    # These methods are HTTP handlers.

    async def _get_manifest(self, request: web.Request) -> web.Response:
        """Serves a manifest to the trainer or the command line, which keep no subscription."""
        manifest = await self.manifest(Attempt.parse(request.match_info["attempt"]))
        return web.Response(body=manifest.encoded)

    async def _get_chunk(self, request: web.Request) -> web.Response:
        manifest = await self.manifest(Attempt.parse(request.match_info["attempt"]))
        index = int(request.match_info["index"])
        if index >= manifest.layout.chunk_count:
            raise Missing(f"version {manifest.version} has no chunk {index}")
        route = await find_route(self, self._state().find(manifest.version)[1], manifest)
        _, moves = trace(route, manifest.layout, as_column(range(index, index + 1)))
        names = [step.piece(number) for step, [own] in moves for number in step.pieces_of(own)]
        await gather_or_cancel(*(self.obtain(name, self._repair_upstream) for name in names))
        return web.Response(body=await self._compactor.code_chunk(route, manifest, index))
