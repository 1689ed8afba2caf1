"""A relay's routes and loops. It holds what a new worker needs: a keyframe and the chain after it.

Everything on its disk can be fetched again, so nothing is fsynced.
"""

from aiohttp import web
from msgspec.structs import replace

from weightrelay.config import Cluster, RegionNode, find_node
from weightrelay.errors import Declined, Missing
from weightrelay.io.keys.keyring import Role
from weightrelay.io.net.access import Routes
from weightrelay.io.net.client import Client
from weightrelay.io.node.chronicle import HISTORY_PATH, SURVEYORS
from weightrelay.io.node.running import run_service
from weightrelay.io.node.stopping import Errands
from weightrelay.io.pieces.archive import DiskArchive
from weightrelay.io.pieces.depot import Depot
from weightrelay.io.pieces.paths import OFFER_PATHS, item_of
from weightrelay.io.process import metrics
from weightrelay.io.process.retries import forever
from weightrelay.io.process.tasks import together
from weightrelay.protocol import messages
from weightrelay.protocol.heads import HeadQuery
from weightrelay.protocol.reports import Condition
from weightrelay.protocol.retention import is_sent
from weightrelay.relay.drafts import Drafts
from weightrelay.relay.heads import Heads
from weightrelay.relay.link import Link
from weightrelay.relay.prefetch import Prefetcher
from weightrelay.relay.roll import Roll
from weightrelay.relay.usher import Usher


async def run_relay(cluster: Cluster, name: str) -> None:
    await run_service(cluster, find_node(cluster.relays, name), Role.RELAY, Relay)


class Relay:
    def __init__(self, cluster: Cluster, node: RegionNode, client: Client) -> None:
        self._node, self._client = node, client
        settings = cluster.settings
        self._heads = Heads(cluster, node, client)
        self._errands, self._stop_timeout_s = Errands(), settings.stop_timeout_s
        self._drafts = Drafts(self._heads)
        self._usher = Usher(settings)
        self._link = Link(cluster, node, client, self._drafts.is_due)
        self._depot = Depot(
            DiskArchive(cluster.data_dir(node), settings.disk_limit_bytes, durable=False),
            client.keys,
            self._link,
            lambda: self._heads.state,
            may_fold=lambda state, version: (
                not is_sent(state, version, settings.send_keyframe_every)
            ),
            draft_piece_bytes=self._drafts.typical_piece_bytes,
        )
        self._roll = Roll(cluster.data_dir(node), self._heads, self._link.traffic)
        self._prefetcher = Prefetcher(cluster, node, client, self._heads, self._drafts, self._depot)
        metrics.HEAD_VERSION.set_function(lambda: self._heads.state.version)

    async def run(self) -> None:
        await together(
            forever("read the head", self._heads.read_once),
            forever("wait for news", self._heads.await_news),
            forever("follow the draft", self._drafts.follow),
            forever("watch siblings", self._link.watch_siblings),
            forever("time the versions", self._roll.follow),
            forever("save the history", self._roll.chronicle.save_changes),
            self._prefetcher.run(),
        )

    async def drain(self) -> None:
        """Sends its workers to a sibling, and passes on what has already crossed the link."""
        await self._errands.drain(self._stop_timeout_s)

    def status(self, ready: bool) -> dict[str, object]:
        return {
            "state": "up" if ready else "unready",
            "region": self._node.region,
            "version": self._heads.state.version,
            "disk_bytes": self._depot.archive.used_bytes,
            "disk_free_bytes": self._depot.archive.free_bytes(),
            "members_tag": self._client.cluster.members_tag,
        }

    async def check_ready(self) -> None:
        self._errands.check_staying()
        self._heads.check_ready()

    def routes(self) -> Routes:
        return {
            (Role.RELAY, Role.WORKER): [
                *self._depot.routes(self._get_item),
                *(web.get(path, self._get_offer) for path in OFFER_PATHS),
                web.post("/head", self._head),
            ],
            (Role.WORKER,): [web.post("/goodbye", self._goodbye)],
            SURVEYORS: [
                web.get("/report", self._roll.get_report),
                web.get(HISTORY_PATH, self._roll.get_history),
            ],
        }

    async def _get_item(self, request: web.Request) -> web.StreamResponse:
        if "wait" in request.query:
            await self._drafts.until_due(item_of(request))
        if sibling := request.query.get("held"):
            await self._link.take_back(sibling)
        response = await self._errands.counted(self._depot.get_item)(request)
        self._usher.note_sending()
        return response

    async def _get_offer(self, request: web.Request) -> web.Response:
        item = item_of(request)
        if not (self._drafts.is_due(item) and self._depot.has_rested(item)):
            raise Missing(f"{item} is not held")
        if not self._usher.lend(item, self._heads.state):
            raise Declined(f"{item} is held, but too many are being helped")
        return web.Response()

    async def _goodbye(self, request: web.Request) -> web.Response:
        if address := self._roll.take_goodbye(messages.decode(await request.read(), Condition)):
            self._usher.unseat(address)
        return web.Response()

    async def _head(self, request: web.Request) -> web.Response:
        query = messages.decode(await request.read(), HeadQuery)
        self._usher.note_question(query)
        draft = self._drafts.for_workers
        lacks_draft = draft is not None and draft.attempt != query.known_draft
        # The report is taken first: the worker counts it as told even if it is then refused.
        with self._roll.attending(query.address, query.report):
            if not query.urgent:  # One in a hurry may have no other relay.
                self._errands.check_staying()
            answer = await self._heads.answer(query, lacks_draft=lacks_draft)
        guide = self._usher.seat(query, self._heads.state.version)
        if query.address and self._roll.is_leaving(query.address, query.report):
            self._usher.unseat(query.address)  # It may have said so while this question was held.
        return web.Response(
            body=messages.encode(replace(answer, guide=guide, draft=self._drafts.for_workers))
        )
