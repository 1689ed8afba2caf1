"""A worker's part in the fan-out: it takes pieces from its feeders, and passes them on.

It fetches what a peer asks for whether or not it wants that itself. So a worker that is behind,
or whose standby buffer is pinned, keeps nobody beneath it waiting.
"""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import Iterator
from functools import partial

from aiohttp import web

from weightrelay.codec.piece import (
    Attempt,
    Item,
    Piece,
    PieceName,
    attempt_of,
    decode_piece,
    is_folded,
)
from weightrelay.errors import Corrupt, Missing, Unavailable
from weightrelay.io.net.bodies import send_bytes
from weightrelay.io.net.sources import Sources
from weightrelay.io.pieces.checks import check_piece, open_manifest, open_signed_piece, prove_piece
from weightrelay.io.pieces.paths import ITEM_PATHS, OFFER_PATHS, item_of
from weightrelay.io.pieces.remote import Remote
from weightrelay.io.process.clock import now_s
from weightrelay.io.process.retries import forever
from weightrelay.io.process.tasks import SingleFlight, together
from weightrelay.io.process.threads import in_thread
from weightrelay.protocol.catchup import Step, choose_keyframe
from weightrelay.protocol.fanout import RESTED_S, STRIPES, is_of_keyframe, stripe_of
from weightrelay.protocol.manifest import Manifest
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.fanout.cache import Cache, Held
from weightrelay.worker.fanout.donor import Donor
from weightrelay.worker.fanout.lines import Lines
from weightrelay.worker.fanout.stripe import Stripe
from weightrelay.worker.fanout.want import Want
from weightrelay.worker.heads import Heads

_KEYFRAME_KEPT_S = 5.0  # after the swap, for peers that are a little behind or have been let down
_MOST_FLIGHTS = 256
_INLINE_BYTES = 256 << 10  # Checking less than this is quicker than waking a thread.


class Swarm:
    def __init__(self, relays: Sources, heads: Heads, buffers: Buffers) -> None:
        self._client = relays.client
        self._heads = heads
        self._buffers = buffers
        self._donor = Donor(buffers, lambda: self._delta_at_s)
        self._own = Counter[Item]()  # what the worker's builds are waiting for
        self._awaited = Counter[Item]()  # by them or by peers
        self._takes_gifts = False
        self._stripes: list[Stripe[Held]] = []
        self._stripes += [
            Stripe(relays, self._peers, self._own, self._stripes) for _ in range(STRIPES)
        ]
        self._lines = Lines(relays.client)
        self._flights = SingleFlight[Item, Held]()
        self._cache = Cache(lambda: buffers.size_bytes)
        self._delta_at_s = -math.inf  # when a piece of a new delta last came
        self._remote = Remote(relays)

    async def run(self) -> None:
        await together(
            forever("greet feeders", self._greet_feeders),
            *(forever("watch feeders", stripe.watch) for stripe in self._stripes),
        )

    async def _greet_feeders(self) -> None:
        """Between versions, so that none waits for a handshake."""
        await self._heads.changes.next()
        if (active := self._buffers.manifest) and not self._flights and not self._heads.draft:
            await self._lines.greet(self._heads.guide, active.attempt)

    @property
    def late_feeders(self) -> list[str]:
        return sorted({feeder for stripe in self._stripes for feeder in stripe.late_feeders})

    def routes(self) -> list[web.RouteDef]:
        return [
            *(web.get(path, self._get_item) for path in ITEM_PATHS),
            *(web.get(path, self._get_offer) for path in OFFER_PATHS),
        ]

    # What it supplies to the worker's own builds.

    async def manifest(self, attempt: Attempt) -> Manifest:
        manifest = (await self._obtain_own(attempt)).opened
        assert isinstance(manifest, Manifest)
        return manifest

    async def signed_piece(self, name: PieceName) -> Piece:
        piece = (await self._obtain_own(name)).opened
        assert isinstance(piece, Piece)
        return piece

    async def piece(self, step: Step, index: int) -> Piece:
        piece = await self.signed_piece(step.piece(index))
        try:
            check_piece(step, index, piece)
        except Corrupt:
            self._cache.drop(piece.name)
            raise
        return piece

    async def chunk(self, manifest: Manifest, index: int, out: memoryview) -> None:
        await self._remote.chunk(manifest, index, out)

    @contextlib.contextmanager
    def taking_gifts(self) -> Iterator[None]:
        """Meanwhile folded pieces come from donors, even of a version that relays have."""
        self._takes_gifts = True
        try:
            yield
        finally:
            self._takes_gifts = False

    def forget(self, *, up_to_version: int) -> None:
        """A keyframe's pieces go too, whatever their version, a little later."""
        cache = self._cache
        cache.drop(*(item for item in cache.items if attempt_of(item).version <= up_to_version))
        if large := list(filter(self._is_of_keyframe, cache.items)):
            asyncio.get_running_loop().call_later(_KEYFRAME_KEPT_S, cache.drop, *large)

    # Getting what is missing.

    async def _obtain_own(self, item: Item) -> Held:
        if attempt_of(item).version > self._heads.version:  # A relay may invent drafts without end.
            self._check_room(item)
        with _counted(item, self._own):
            return await self._obtain(item)

    def _check_room(self, item: Item) -> None:
        if len(self._flights) >= _MOST_FLIGHTS and not self._at_hand(item):
            raise Unavailable("too many pieces are being fetched")

    async def _obtain(self, item: Item) -> Held:
        if held := self._at_hand(item):
            return held
        with _counted(item, self._awaited):
            return await self._flights.join(item, lambda: self._acquire(item))

    def _at_hand(self, item: Item) -> Held | None:
        held, active = self._cache.get(item), self._buffers.manifest
        if held is None and active and active.attempt == item:
            return Held(active.encoded, active, -math.inf)
        return held

    async def _acquire(self, item: Item) -> Held:
        step = None
        if isinstance(item, PieceName) and item.folded:
            step = Step(await self.manifest(item.attempt), folded=True)
            if made := await self._make(item, step.manifest):
                return made
        want = Want(
            item,
            ask=partial(self._ask, item, step),
            is_of_keyframe=self._is_of_keyframe(item),
            is_gift=partial(self._is_gift, item),
            is_awaited=lambda: item in self._awaited,
            is_expired=partial(self._is_expired, item),
        )
        return await self._stripes[stripe_of(item)].fetch(want)

    async def _make(self, name: PieceName, manifest: Manifest) -> Held | None:
        """A keyframe's piece out of this worker's buffers, or None if it should be fetched."""
        if name.index >= len(manifest.spans):
            raise Missing(f"there is no piece {name}")
        # A current worker has that version, or is about to. A joiner has to ask its own donors.
        is_only_source = self._is_gift(name) and not self._heads.guide.has_donors
        is_patient = (lambda: True) if is_only_source else self._follows_by_deltas
        if data := await self._donor.give(manifest, name.index, is_patient):
            return Held(data, await in_thread(None, decode_piece, data), now_s())  # not cached
        if is_only_source:
            raise Missing(f"{name} can't be made from this worker's buffers")
        return None

    def _follows_by_deltas(self) -> bool:
        """If not it may need the keyframe itself, and would be waiting for its own request."""
        state, active = self._heads.state, self._buffers.manifest
        if not (state and active and self._heads.is_current) or any(map(is_folded, self._own)):
            return False
        return choose_keyframe(state, active.entry) is None

    def _peers(self, want: Want[Held]) -> list[str]:
        """Anyone can give any gift, so for those the other stripes' feeders are spares too."""
        guide = self._heads.guide
        others = [feeders[0] for feeders in guide.feeders if feeders and want.is_gift()]
        return list(dict.fromkeys([*guide.feeders_of(stripe_of(want.item)), *others]))

    async def _ask(self, item: Item, step: Step | None, feeder: str) -> Held:
        data = await self._lines.get(feeder, item)
        check = partial(self._open, item, step, data)
        opened = await in_thread(None, check) if step or len(data) > _INLINE_BYTES else check()
        if attempt_of(item).version >= self._heads.version and not self._is_of_keyframe(item):
            self._delta_at_s = now_s()
        self._heads.timeline.mark_received(attempt_of(item).version, feeder)
        self._cache.put(item, held := Held(data, opened, now_s()))
        return held

    def _open(self, item: Item, step: Step | None, data: bytearray) -> Piece | Manifest:
        if isinstance(item, Attempt):
            return open_manifest(self._client.keys, item, data)
        if step:
            return prove_piece(step, item.index, data)
        return open_signed_piece(self._client.keys, item, data)

    def _is_of_keyframe(self, item: Item) -> bool:
        return is_of_keyframe(item, self._heads.state)

    def _is_gift(self, item: Item) -> bool:
        """A folded piece that is to come from peers' buffers. Relays have few versions folded."""
        if not (isinstance(item, PieceName) and item.folded):
            return False
        keyframes = self._heads.state.keyframes if self._heads.state else ()
        folded = [keyframe.entry.attempt for keyframe in keyframes if keyframe.folded]
        # What a joiner beneath asks for is a gift too, unless donors have moved on from it.
        is_passed_on = self._heads.guide.has_donors and item.attempt.version >= self._heads.version
        is_taken = self._takes_gifts and (item in self._own or is_passed_on)
        return is_taken or item.attempt not in folded

    def _is_expired(self, item: Item) -> bool:
        """A gift is made from a buffer, and a worker has only two."""
        if (state := self._heads.state) is None:
            return False
        floor = state.version - 1 if self._is_gift(item) else state.floor
        return attempt_of(item).version < floor

    # Routes.

    async def _get_item(self, request: web.Request) -> web.StreamResponse:
        item = item_of(request)
        self._check_room(item)
        return await send_bytes(request, (await self._obtain(item)).data)

    async def _get_offer(self, request: web.Request) -> web.Response:
        item = item_of(request)
        held = self._at_hand(item)
        if (held and now_s() - held.since_s >= RESTED_S) or self._could_give(item):
            return web.Response()
        raise Missing(f"{item} is not held")

    def _could_give(self, item: Item) -> bool:
        """Out of either buffer: a joiner's question may outlast a swap."""
        held = self._at_hand(attempt_of(item))
        if not (held and isinstance(item, PieceName) and item.folded):
            return False
        manifest = held.opened
        assert isinstance(manifest, Manifest)
        spans = manifest.spans[item.index : item.index + 1]
        return any(self._buffers.holding(manifest, span) for span in spans)


@contextlib.contextmanager
def _counted(item: Item, counts: Counter[Item]) -> Iterator[None]:
    counts[item] += 1
    try:
        yield
    finally:
        counts[item] -= 1
        if not counts[item]:
            del counts[item]
