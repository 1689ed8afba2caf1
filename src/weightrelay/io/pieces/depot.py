"""What stores and relays have in common: they hold pieces, serve them, fold them and expire them.

The two differ in where a missing piece comes from, which is the `Upstream`, and in whether a piece
must reach the disk.
"""

import asyncio
import contextlib
import math
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor
from functools import partial
from typing import TypeVar

from aiohttp import web

from weightrelay.codec.piece import Attempt, Item, Piece, PieceName
from weightrelay.errors import Corrupt, Missing, NoSpace
from weightrelay.io.keys.keyring import Keyring
from weightrelay.io.net.access import Handler
from weightrelay.io.net.bodies import send_bytes
from weightrelay.io.net.filler import Filler
from weightrelay.io.pieces.archive import Archive, DiskArchive
from weightrelay.io.pieces.chain import find_route, manifests_after, named_manifest
from weightrelay.io.pieces.checks import open_manifest, open_piece, open_signed_piece, prove_piece
from weightrelay.io.pieces.folding import Folding, keyframe_before, pieces_under
from weightrelay.io.pieces.paths import ITEM_PATHS, item_of
from weightrelay.io.pieces.upstream import Upstream
from weightrelay.io.process import metrics
from weightrelay.io.process.clock import now_s
from weightrelay.io.process.recent import Recent
from weightrelay.io.process.tasks import SingleFlight
from weightrelay.io.process.threads import in_thread
from weightrelay.protocol.catchup import Route, Step, newest_keyframe
from weightrelay.protocol.fanout import RESTED_S
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Manifest
from weightrelay.protocol.retention import compaction_bytes, is_garbage, is_superseded

T = TypeVar("T")

_SPILL_BYTES = 64 << 20
_SCRUB_DUTY = 0.05
_RECENT_ITEMS = 512


async def scrub(
    archive: Archive, pool: Executor | None, read: Callable[[Item], Awaitable[object]]
) -> None:
    """Reads everything once, slowly."""
    for attempt in await in_thread(pool, archive.attempts):
        for item in await in_thread(pool, archive.items, attempt):
            began_s = now_s()
            with contextlib.suppress(Missing):
                await read(item)
            await asyncio.sleep(min(1.0, (now_s() - began_s) / _SCRUB_DUTY))


class _Spill:
    """The last few items that found the disk full. A relay can still pass them on."""

    def __init__(self) -> None:
        self._items: dict[Item, bytes] = {}
        self._lock = threading.Lock()

    def get(self, item: Item) -> bytes | None:
        return self._items.get(item)

    def put(self, item: Item, data: bytes | bytearray) -> None:
        with self._lock:
            while self._items and sum(map(len, self._items.values())) + len(data) > _SPILL_BYTES:
                del self._items[next(iter(self._items))]
            self._items[item] = bytes(data)


class Depot:
    def __init__(
        self,
        archive: DiskArchive,
        keys: Keyring,
        upstream: Upstream,
        state: Callable[[], LogState],
        *,
        may_fold: Callable[[LogState, int], bool],
        draft_piece_bytes: Callable[[], int],
    ) -> None:
        """`may_fold` says whether a version's keyframe may be made here rather than fetched.

        `draft_piece_bytes` guesses the size of a piece that no manifest names yet.
        """
        self.archive = archive
        self._open_manifest = partial(open_manifest, keys)
        self._open_signed_piece = partial(open_signed_piece, keys)
        self._draft_piece_bytes = draft_piece_bytes
        self._upstream = upstream
        self._state = state
        self._may_fold = may_fold
        self._spill = None if archive.durable else _Spill()
        self._manifests: dict[Attempt, Manifest] = {}
        self._kept_at_s = Recent[Item, float](_RECENT_ITEMS)
        self._removing = asyncio.Lock()
        self._openings = SingleFlight[Attempt, Manifest]()  # Every piece asked for wants it.
        self._flights = SingleFlight[Item, None]()
        self._folding = Folding(self)

    def routes(self, get_item: Handler | None = None) -> list[web.RouteDef]:
        return [
            *(web.get(path, get_item or self.get_item) for path in ITEM_PATHS),
            web.get(r"/chunks/{attempt}/{index:[0-9]{1,9}}", self._get_chunk),
            web.get("/filler", Filler().get),
        ]

    # What it supplies, to other nodes and to its own folds.

    async def manifest(self, attempt: Attempt) -> Manifest:
        if attempt not in self._manifests:
            if attempt.version < self._state().floor:
                raise Missing(f"version {attempt.version} is no longer kept")
            load = partial(self._load, attempt, partial(self._open_manifest, attempt))
            self._manifests[attempt] = await self._openings.join(attempt, load)
        return self._manifests[attempt]

    async def piece(self, step: Step, index: int) -> Piece:
        return await self._load(step.piece(index), partial(open_piece, step, index))

    async def chunk(self, manifest: Manifest, index: int, out: memoryview) -> None:
        raise Corrupt(
            f"the chain does not give chunk {index} of version {manifest.version}:"
            " publish with keyframe=True"
        )

    async def obtain(self, item: Item, upstream: Upstream | None = None) -> None:
        """Sees that it is held. However many ask at once, it is fetched or folded once."""
        if not self._holds(item):
            await self._flights.join(item, lambda: self._acquire(item, upstream or self._upstream))

    def has_rested(self, item: Item) -> bool:
        """Whether it has been here for a while. If it isn't here, it is sent for."""
        if not (held := self._holds(item)):
            self._flights.start(item, lambda: self._acquire(item, self._upstream))
        return held and now_s() - self._kept_at_s.get(item, -math.inf) >= RESTED_S

    # Upkeep.

    async def reserve(self, step: Step) -> None:
        """Sets room aside for a step, if it is optional here. Raises NoSpace."""
        if step.folded and self._is_optional(step.piece(0)):
            size_bytes = compaction_bytes(self._state(), step.manifest)
            await in_thread(None, self.archive.reserve, step, size_bytes)

    async def collect(self, state: LogState) -> None:
        """Deletes what `state` shows to be garbage. Making space needs no other node."""
        await self._remove(lambda attempt: is_garbage(attempt, state, None))
        await in_thread(None, self._remove_superseded, state)
        if chain := await self.chain(state):
            await self._remove(lambda attempt: is_garbage(attempt, state, chain))

    async def chain(self, state: LogState) -> set[Attempt] | None:
        """The attempts from the floor to the head, if there is one."""
        if state.head is None:
            return None
        head = await named_manifest(self, state.head)
        return {m.attempt for m in await manifests_after(self, state.floor - 1, head)}

    async def scrub(self, pause_s: float) -> None:
        def read_through(item: Item) -> None:
            for _ in self.archive.blocks(item):  # This drops the file, if it has rotted.
                pass

        await scrub(self.archive, None, partial(in_thread, None, read_through))
        await asyncio.sleep(pause_s)

    async def _remove(self, is_doomed: Callable[[Attempt], bool]) -> None:
        async with self._removing:
            for attempt in filter(is_doomed, await in_thread(None, self.archive.attempts)):
                await in_thread(None, self.archive.remove, attempt)
        for attempt in list(filter(is_doomed, self._manifests)):
            del self._manifests[attempt]

    def _remove_superseded(self, state: LogState) -> None:
        archive = self.archive
        for attempt in archive.attempts():
            if is_superseded(attempt, state) and (
                archive.is_reserved(attempt) or archive.holds(PieceName(attempt, 0, folded=True))
            ):
                archive.remove_compacted(attempt)

    def _is_optional(self, name: PieceName) -> bool:
        """A relay needs no compacted keyframe. A store needs one once the log has recorded it."""
        keyframes = self._state().keyframes
        is_recorded = not keyframes or name.attempt.version <= keyframes[-1].version
        return name.folded and not (self.archive.durable and is_recorded)

    # Getting what is missing.

    def _holds(self, item: Item) -> bool:
        return self._spilled(item) is not None or self.archive.holds(item)

    def _keep(self, item: Item, data: bytes | bytearray) -> None:
        try:
            if isinstance(item, PieceName) and self._is_optional(item):
                self.archive.put_reserved(item, data)
            else:
                self.archive.put(item, data)
        except (NoSpace, OSError):
            if self._spill is None:
                raise
            self._spill.put(item, data)

    def _spilled(self, item: Item) -> bytes | None:
        return self._spill.get(item) if self._spill else None

    async def _load(self, item: Item, opened: Callable[[bytes], T]) -> T:
        async def read() -> T:
            await self.obtain(item)
            spilled = self._spilled(item)
            return await in_thread(None, lambda: opened(spilled or self.archive.read(item)))

        was_held = self._holds(item)
        try:
            return await read()
        except Corrupt:  # Intact in itself, but not the file that belongs under this name.
            if isinstance(item, Attempt):  # Or the keys here are wrong, and it is the last copy.
                raise
            await in_thread(None, self.archive.discard, item)
        except Missing:  # If it was held, the read has just dropped it as damaged.
            if not was_held:
                raise
        return await read()

    async def _acquire(self, item: Item, upstream: Upstream) -> None:
        check: Callable[[bytearray], object]
        if isinstance(item, Attempt):
            size_bytes, check = 0, partial(self._open_manifest, item)
        elif item.attempt.version > self._state().version and not item.folded:
            size_bytes, check = self._draft_piece_bytes(), partial(self._open_signed_piece, item)
        else:
            step = Step(await self.manifest(item.attempt), item.folded)
            if item.index not in step.piece_chunks:
                raise Missing(f"there is no piece {item}")
            if not self.archive.is_reserved(item.attempt):
                # A relay that has no room passes the piece on, and keeps none.
                with contextlib.suppress(*([NoSpace] if self._spill else [])):
                    await self.reserve(step)
            if item.folded and (route := await self._fold_route(step, item.index)):
                await self._folding.fold(route, step, item.index, self._keep)
                return
            size_bytes, check = step.size_bytes(item.index), partial(prove_piece, step, item.index)
        failures: list[Exception] = []

        def take(data: bytearray) -> None:
            check(data)
            try:
                self._keep(item, data)
            except (NoSpace, OSError) as error:  # Ours, and no reason to ask the next node.
                failures.append(error)

        await upstream.fetch(item, size_bytes, take)
        if failures:
            raise failures[0]
        self._kept_at_s[item] = now_s()

    async def _fold_route(self, step: Step, index: int) -> Route | None:
        """The way to fold this piece from an older keyframe, if that keyframe is held here."""
        state = self._state()
        older = keyframe_before(state, step.manifest.entry)
        if older is None or not self._may_fold(state, step.manifest.version):
            return None
        route = await find_route(self, older, step.manifest)
        return route if all(map(self._holds, pieces_under(route, step, index))) else None

    # Routes.

    async def get_item(self, request: web.Request) -> web.StreamResponse:
        item = item_of(request)
        if "held" not in request.query or self._upstream.fetches_alone(item):
            if isinstance(item, Attempt):
                return await send_bytes(request, (await self.manifest(item)).encoded)
            await self.obtain(item)
        return await self._send(request, item)

    async def _get_chunk(self, request: web.Request) -> web.Response:
        manifest = await self.manifest(Attempt.parse(request.match_info["attempt"]))
        index = int(request.match_info["index"])
        if index >= manifest.layout.chunk_count:
            raise Missing(f"version {manifest.version} has no chunk {index}")
        route = await find_route(self, newest_keyframe(self._state(), manifest.version), manifest)
        return web.Response(body=await self._folding.code_chunk(route, manifest, index))

    async def _send(self, request: web.Request, item: Item) -> web.StreamResponse:
        """A block at a time, so that a slow reader holds little memory and delays nobody."""
        if spilled := self._spilled(item):
            return await send_bytes(request, spilled)
        left_bytes = self.archive.length(item)
        with contextlib.closing(self.archive.blocks(item)) as blocks:
            block = await in_thread(None, next, blocks)
            if len(block) == left_bytes:
                metrics.SENT_BYTES.inc(len(block))
                return web.Response(body=block)
            response = web.StreamResponse(headers={"Content-Length": str(left_bytes)})
            await response.prepare(request)
            with contextlib.suppress(Missing, OSError):
                while block:
                    await response.write(block)
                    metrics.SENT_BYTES.inc(len(block))
                    left_bytes -= len(block)
                    block = await in_thread(None, next, blocks, b"")
        if left_bytes:  # Once begun, a reply can only be cut short.
            response.force_close()
        return response
