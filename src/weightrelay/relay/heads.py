"""Passes on the head. One read over the link answers every worker that asked before it was sent."""

import asyncio
import math
import secrets

from weightrelay.config import Cluster, RegionNode
from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.io.client import Client, Sources
from weightrelay.io.stores import ask_head
from weightrelay.io.tasks import Changes, first_of, now_s
from weightrelay.protocol import messages
from weightrelay.protocol.freshness import read_period_s
from weightrelay.protocol.heads import NONCE_BYTES, Batch, HeadAnswer, HeadQuery, SignedHead
from weightrelay.protocol.log import LogState, check_follows

_MIN_GAP_S = 0.02  # Bounds the requests over the link, however many workers are in a hurry.
_NEWS_TIMEOUT_S = 25.0


class Heads:
    def __init__(self, cluster: Cluster, node: RegionNode, client: Client) -> None:
        self._client = client
        stores = [store.address for store in cluster.stores]
        self._stores = Sources(client, stores, first=cluster.relays.index(node))
        self._period_s = read_period_s(cluster.settings.cutoff_s)
        self._timeout_s = max(3.0, cluster.settings.spacing_s)
        self._waiting: dict[asyncio.Future[HeadAnswer], HeadQuery] = {}
        self._hurried = False
        self._all_due_at_s = now_s() + self._period_s
        self._read_at_s = -math.inf
        self._trouble = "the log has not been read yet"
        self.state = LogState(cluster.cluster)
        self.first_version = 0  # the head when this relay first read the log
        self.changes = Changes()

    async def answer(self, query: HeadQuery) -> HeadAnswer:
        answer: asyncio.Future[HeadAnswer] = asyncio.get_running_loop().create_future()
        self._waiting[answer] = query
        if self._cannot_wait(query) and not self._hurried:
            self._hurried = True
            self.changes.announce()
        try:
            return await answer
        finally:
            self._waiting.pop(answer, None)

    def check_ready(self) -> None:
        """Reads may queue behind pieces. A sibling that gave up then would cross the link too."""
        is_late = now_s() - self._read_at_s > self._period_s + 3.0
        if is_late and all(map(self._client.is_quiet, self._stores.addresses)):
            raise Unavailable(f"cut off from the stores: {self._trouble}")

    async def read_once(self) -> None:
        await asyncio.sleep(_MIN_GAP_S)
        await self.changes.until(lambda: self._hurried, self._all_due_at_s - now_s())
        for_all = not self._hurried or now_s() >= self._all_due_at_s
        if for_all:
            self._all_due_at_s = math.inf
        waiting, self._hurried = dict(self._waiting), False
        batch = Batch([secrets.token_bytes(NONCE_BYTES), *(q.nonce for q in waiting.values())])
        try:
            head, state = await self._stores.race(
                lambda store: self._ask(store, batch.root), hedge_s=max(0.3, self._period_s / 2)
            )
        except WeightRelayError as error:
            self._trouble = str(error)
            for answer in waiting:
                if not answer.done():
                    answer.set_exception(error)
            raise
        finally:
            self._all_due_at_s = min(self._all_due_at_s, now_s() + self._period_s)
        if state.version > self.state.version and self._waiting.keys() - waiting.keys():
            self._hurried = True  # They asked too late for this read, and the news is for them too.
        if self._read_at_s == -math.inf:
            self.first_version = state.version
        self.state, self._read_at_s = state, now_s()
        self._trouble = "no store is answering"
        self.changes.announce()
        for index, (answer, query) in enumerate(waiting.items(), 1):
            if (for_all or self._cannot_wait(query)) and not answer.done():
                answer.set_result(batch.answer(head, index))

    def _cannot_wait(self, query: HeadQuery) -> bool:
        """The rest wait for their turn. All ask again at once, so if one worker's hurry had all
        answered, a few in a hurry would keep the relay too busy to answer any in time."""
        return query.urgent or query.known_version < self.state.version

    async def await_news(self) -> None:
        """Has a store say when the head moves, so that the next read needn't wait its turn."""
        known = self.state.version
        reply = await self.listen(f"/news/{known}")
        if reply and messages.decode(reply, int) > known and self.state.version == known:
            self.hurry()
            await self.changes.until(lambda: self.state.version > known, self._period_s)

    async def listen(self, path: str) -> bytearray | None:
        """Leaves a question with the store that answers reads. None if another takes its place."""
        store = self._stores.addresses[0]
        reply = asyncio.ensure_future(
            self._client.request(store, "GET", path, timeout_s=_NEWS_TIMEOUT_S)
        )
        await first_of(reply, self.changes.until(lambda: self._stores.addresses[0] != store))
        return None if reply.cancelled() else reply.result()

    async def _ask(self, store: str, root: bytes) -> tuple[SignedHead, LogState]:
        known = messages.encode(self.state)
        head, state = await ask_head(self._client, store, root, self._timeout_s, known=known)
        check_follows(state, self.state)
        return head, state

    def hurry(self) -> None:
        """There is news for everyone."""
        self._hurried, self._all_due_at_s = True, now_s()
        self.changes.announce()
