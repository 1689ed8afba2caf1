"""A relay's routes and loops. It holds what a new worker needs: a keyframe and the chain after it.

Everything on its disk can be fetched again, so nothing is fsynced.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from aiohttp import web
from msgspec.structs import replace

from weightrelay.codec.piece import Attempt, Item
from weightrelay.config import Cluster, RegionNode, find_node
from weightrelay.errors import Missing
from weightrelay.io.archive import Archive
from weightrelay.io.client import Client
from weightrelay.io.depot import Depot
from weightrelay.io.keyring import Keyring, Role
from weightrelay.io.rebuild import manifests_after, named_manifest
from weightrelay.io.remote import OFFER_PATHS, item_of
from weightrelay.io.server import Routes, own_folder, serving
from weightrelay.io.tasks import each, forever, in_thread, together
from weightrelay.protocol import messages
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.heads import HeadQuery
from weightrelay.protocol.log import LogState
from weightrelay.protocol.retention import is_sent
from weightrelay.relay.drafts import Drafts
from weightrelay.relay.heads import Heads
from weightrelay.relay.link import Link
from weightrelay.relay.usher import Usher

# Most of the pieces that are being fetched ahead wait for a sibling, or for their turn on the link.
_AHEAD_PER_CROSSING = 4
_KEYFRAME_WIDTH = 4
_STREAM_AGAIN_S = 0.25


async def run_relay(cluster: Cluster, name: str) -> None:
    node = find_node(cluster.relays, name)
    with own_folder(cluster.data_dir(node)):
        async with Client(cluster, Keyring(cluster, Role.RELAY)) as client:
            relay = Relay(cluster, node, client)
            async with serving(cluster, node, client.keys, relay):
                await relay.run()


class Relay:
    def __init__(self, cluster: Cluster, node: RegionNode, client: Client) -> None:
        self._node = node
        self._settings = settings = cluster.settings
        self._width = _AHEAD_PER_CROSSING * settings.link_width
        self._heads = Heads(cluster, node, client)
        self._drafts = Drafts(self._heads)
        self._usher = Usher(settings)
        self._link = Link(cluster, node, client)
        self._depot = Depot(
            Archive(cluster.data_dir(node), settings.disk_limit_bytes, durable=False),
            client.keys,
            self._link,
            lambda: self._heads.state,
            may_fold=lambda state, version: (
                not is_sent(state, version, settings.send_keyframe_every)
            ),
            draft_piece_bytes=self._drafts.typical_piece_bytes,
        )
        # Each is fetched ahead only once, or a full disk would send it over the link for ever.
        self._prefetched: set[tuple[Attempt, bool]] = set()
        self._streamed: Attempt | None = None
        self._level_version = 0  # up to which the deltas have been fetched

    async def run(self) -> None:
        await together(
            forever("read the head", self._heads.read_once),
            forever("wait for news", self._heads.await_news),
            forever("follow the draft", self._drafts.follow),
            forever("fetch the draft", self._stream_draft),
            forever("watch siblings", self._link.watch_siblings),
            forever("fetch deltas", lambda: self._on_change(self._prefetch_deltas)),
            forever("get a keyframe", lambda: self._on_change(self._prefetch_keyframe)),
            forever("collect garbage", lambda: self._on_change(self._depot.collect)),
        )

    async def _on_change(self, work: Callable[[LogState], Awaitable[None]]) -> None:
        state = self._heads.state
        if state.head is not None:
            await work(state)
        await self._heads.changes.until(lambda: self._heads.state.is_after(state))

    async def _stream_draft(self) -> None:
        """Fetches pieces as they reach the stores, unless the link has older deltas to carry."""
        changes, drafts = self._heads.changes, self._drafts

        def is_due() -> bool:
            draft, state = drafts.live, self._heads.state
            level = self._level_version == state.version
            return draft is not None and level and draft.attempt != self._streamed

        async def fetch(item: Item) -> None:
            await drafts.until_due(item)
            await self._depot.obtain(item)

        await changes.until(is_due)
        if draft := drafts.live:
            with contextlib.suppress(Missing):  # It has stalled, or will never be committed.
                await each(draft.items, fetch, width=self._width)
                self._streamed = draft.attempt
            await asyncio.sleep(_STREAM_AGAIN_S)

    async def _prefetch_deltas(self, state: LogState) -> None:
        """Only those after the newest keyframe, so a region that falls behind skips ahead."""
        assert state.head is not None
        self._prefetched = {key for key in self._prefetched if key[0].version >= state.floor}
        head = await named_manifest(self._depot, state.head)
        for manifest in await manifests_after(self._depot, state.keyframes[-1].version, head):
            if manifest.version > self._heads.state.keyframes[-1].version:
                await self._prefetch(Step(manifest), self._width)
        self._level_version = state.version
        self._heads.changes.announce()

    async def _prefetch_keyframe(self, state: LogState) -> None:
        keyframe = state.keyframes[-1]
        step = Step(await named_manifest(self._depot, keyframe.entry), keyframe.folded)
        await self._prefetch(step, _KEYFRAME_WIDTH if keyframe.folded else self._width)

    async def _prefetch(self, step: Step, width: int) -> None:
        key = (step.manifest.attempt, step.folded)
        if key not in self._prefetched:
            missing = await in_thread(None, self._depot.archive.missing, step)
            await each(missing, self._depot.obtain, width=width)
            self._prefetched.add(key)

    def status(self, ready: bool) -> dict[str, object]:
        return {
            "state": "up" if ready else "unready",
            "region": self._node.region,
            "version": self._heads.state.version,
            "disk_bytes": self._depot.archive.used_bytes,
        }

    async def check_ready(self) -> None:
        self._heads.check_ready()

    def routes(self) -> Routes:
        return {
            (Role.RELAY, Role.WORKER): [
                *self._depot.routes(self._get_item),
                *(web.get(path, self._get_offer) for path in OFFER_PATHS),
                web.post("/head", self._head),
            ]
        }

    async def _get_item(self, request: web.Request) -> web.StreamResponse:
        if "wait" in request.query:
            await self._drafts.until_due(item_of(request))
        response = await self._depot.get_item(request)
        self._usher.note_sending()
        return response

    async def _get_offer(self, request: web.Request) -> web.Response:
        item = item_of(request)
        if self._drafts.is_due(item) and self._depot.is_at_hand(item) and self._usher.take_offer():
            return web.Response()
        raise Missing(f"{item} is not on offer")

    async def _head(self, request: web.Request) -> web.Response:
        query = messages.decode(await request.read(), HeadQuery)
        if (draft := self._drafts.live) and draft.attempt != query.known_draft:
            self._heads.hurry()
        answer = await self._heads.answer(query)
        guide = self._usher.seat(query, self._heads.state.version)
        return web.Response(
            body=messages.encode(replace(answer, guide=guide, draft=self._drafts.live))
        )
