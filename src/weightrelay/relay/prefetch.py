"""What a relay fetches before anyone asks: the draft, the deltas, and a keyframe for joiners.

Only what is new crosses the link unasked. The region's workers may well hold the rest, and they
give it to joiners themselves. So that is folded or copied from a sibling, or else left until a
worker asks for it.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from functools import partial

from weightrelay.codec.piece import Attempt, Item
from weightrelay.config import Cluster, RegionNode, addresses_of
from weightrelay.errors import Missing, NoSpace, Unavailable
from weightrelay.io.net.client import Client
from weightrelay.io.net.sources import Sources
from weightrelay.io.pieces.chain import manifests_after, named_manifest
from weightrelay.io.pieces.depot import Depot
from weightrelay.io.pieces.upstream import Peers
from weightrelay.io.process import metrics
from weightrelay.io.process.retries import forever
from weightrelay.io.process.tasks import each, first_of, together
from weightrelay.io.process.threads import in_thread
from weightrelay.protocol.catchup import Step, in_building_order, wanted_after
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.protocol.retention import is_sent
from weightrelay.relay.drafts import Drafts
from weightrelay.relay.heads import Heads

# Most of the pieces that are being fetched ahead wait for a sibling, or for their turn on the link.
# A delta's are so small that a fast link holds a thousand.
_DELTA_WIDTH = 2048
_SENT_KEYFRAME_WIDTH = 128
_KEYFRAME_WIDTH = 4
_MOST_WAITING = 64  # for their moment to be asked for: every change wakes each of them
_STREAM_AGAIN_S = 0.25
_LOOK_AGAIN_S = 5.0


class Prefetcher:
    def __init__(
        self,
        cluster: Cluster,
        node: RegionNode,
        client: Client,
        heads: Heads,
        drafts: Drafts,
        depot: Depot,
    ) -> None:
        self._heads = heads
        self._drafts = drafts
        self._depot = depot
        siblings = Sources(client, lambda now: addresses_of(now.relays_of(node.region), but=node))
        self._siblings = Peers(siblings)
        self._send_every = cluster.settings.send_keyframe_every
        # Each is fetched only once, or a full disk would send it over the link for ever.
        self._fetched: set[tuple[Attempt, bool]] = set()
        self._streamed: Attempt | None = None
        # The head when it last had all the deltas that it wants.
        self._caught_up: Entry | None = None

    async def run(self) -> None:
        await together(
            forever("fetch the draft", self._fetch_draft),
            forever("fetch deltas", lambda: self._on_change(self._fetch_deltas)),
            forever("get a keyframe", lambda: self._on_change(self._fetch_keyframe, _LOOK_AGAIN_S)),
            forever("collect garbage", lambda: self._on_change(self._depot.collect)),
        )

    async def _on_change(
        self, work: Callable[[LogState], Awaitable[None]], again_s: float | None = None
    ) -> None:
        state = self._heads.state
        if state.head is not None:
            await work(state)
        await self._heads.changes.until(lambda: self._heads.state.is_after(state), again_s)

    async def _fetch_draft(self) -> None:
        """Each piece as it reaches the stores, unless the link has older deltas to carry."""
        waiting = asyncio.Semaphore(_MOST_WAITING)

        def may_stream() -> bool:
            draft, head = self._drafts.live, self._heads.state.head
            is_new = draft is not None and draft.attempt != self._streamed
            return is_new and self._caught_up == head

        async def fetch(item: Item) -> None:
            async with waiting:
                await self._drafts.until_expected(item)
            try:
                await self._depot.obtain(item)
            except Missing:  # Too early: the trainer has paused.
                await self._drafts.until_due(item)
                await self._depot.obtain(item)
            self._drafts.note_fetched(item)

        await self._heads.changes.until(may_stream)
        if draft := self._drafts.live:
            try:
                await each(draft.items, fetch, width=min(_DELTA_WIDTH, len(draft.items)))
                self._streamed = draft.attempt
            except Missing:  # It has stalled, or will never be committed.
                await asyncio.sleep(_STREAM_AGAIN_S)

    async def _fetch_deltas(self, state: LogState) -> None:
        assert state.head is not None
        self._fetched = {key for key in self._fetched if key[0].version >= state.floor}
        head = await named_manifest(self._depot, state.head)
        chain = await manifests_after(self._depot, wanted_after(state, self._caught_up), head)
        new: list[Step] = []
        for step in filter(self._is_unfetched, map(Step, chain)):
            if step.manifest.version > self._heads.first_version:
                new.append(step)
            else:
                await self._fetch([step], _DELTA_WIDTH, may_cross=False)

        def is_overtaken() -> bool:
            """By a keyframe that workers will skip to. If so the next pass begins at once."""
            after = wanted_after(self._heads.state, self._caught_up)
            return any(step.manifest.version <= after for step in new)

        fetching = self._fetch(new, _DELTA_WIDTH, may_cross=True)
        await first_of(fetching, self._heads.changes.until(is_overtaken))
        if not is_overtaken():
            self._caught_up = state.head
            self._heads.changes.announce()

    async def _fetch_keyframe(self, state: LogState) -> None:
        keyframe = state.keyframes[-1]
        step = Step(await named_manifest(self._depot, keyframe.entry), keyframe.folded)
        is_sent_whole = not keyframe.folded or is_sent(state, keyframe.version, self._send_every)
        may_cross = is_sent_whole and keyframe.version > self._heads.first_version
        folded_width = _SENT_KEYFRAME_WIDTH if may_cross else _KEYFRAME_WIDTH
        width = folded_width if keyframe.folded else _DELTA_WIDTH
        if self._is_unfetched(step):
            with contextlib.suppress(NoSpace):  # Then it is passed on only if a worker asks.
                await self._depot.reserve(step)
                await self._fetch([step], width, may_cross=may_cross)

    def _is_unfetched(self, step: Step) -> bool:
        return (step.manifest.attempt, step.folded) not in self._fetched

    async def _fetch(self, steps: list[Step], width: int, *, may_cross: bool) -> None:
        """As one queue, so that the link never runs dry between two of them."""
        archive = self._depot.archive
        missing = {step: await in_thread(None, archive.missing_pieces, step) for step in steps}
        # What has been asked for can't be called back, so that is never more than one step's worth.
        width = min(width, max(map(len, missing.values()), default=0))
        obtain = partial(self._depot.obtain, upstream=None if may_cross else self._siblings)
        with contextlib.suppress(*(() if may_cross else (Missing, Unavailable))):
            await each(in_building_order(missing), obtain, width=width)
            for step in steps:
                self._fetched.add((step.manifest.attempt, step.folded))
                if may_cross and not step.folded:
                    metrics.VERSION_BYTES.inc(step.manifest.size_bytes + len(step.manifest.encoded))
