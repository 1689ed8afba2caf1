"""This module reads the head from the stores, and passes it on to the workers.

One read over the link answers every worker that asked before the read was sent. A *hurried* read is
an extra read for urgent queries. A commit notification needs no read, and goes to the waiting
workers as soon as it arrives.
"""

import asyncio
import math
import secrets
from collections import deque
from collections.abc import Callable
from functools import partial

from weightrelay.config import Cluster, RegionNode, addresses_of
from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.net.hedging import Sources
from weightrelay.protocol import messages
from weightrelay.protocol.freshness import MAX_BEHIND, lease_in, read_period_s
from weightrelay.protocol.log import LogState, check_follows
from weightrelay.protocol.reports import HISTORY_VERSIONS
from weightrelay.protocol.signed_head import (
    NONCE_BYTES,
    PUBLIC_NONCE,
    Batch,
    HeadAnswer,
    HeadQuery,
    SignedHead,
    open_head,
)
from weightrelay.protocol.timing import TIMING
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.recent import Recent
from weightrelay.runtime.retries import Trouble, forever
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.runtime.waiting import Notifier
from weightrelay.storage.stores import ask_head

_MIN_GAP_S = 0.02
# This rate-limits the reads over the link, however many workers send urgent queries.
_HURRIED_GAP_S = 0.3
# At one read in each period, this many concurrent reads cover a read that takes half of a lease.
_MOST_HURRIED_READS = 6
_NOTIFICATION_TIMEOUT_S = 25.0


class HeadWatcher:
    def __init__(self, cluster: Cluster, node: RegionNode, client: Client) -> None:
        self._client = client
        self._stores = Sources(
            client, lambda now: addresses_of(now.stores), first=cluster.relays.index(node)
        )
        self._own_lease_s = cluster.settings.lease_s
        self.state = LogState(cluster.cluster)
        self._waiting: dict[asyncio.Future[HeadAnswer], HeadQuery] = {}
        # A worker that gets a notification repeats its query, so the query stays in the next batch.
        self._notified: list[HeadQuery] = []
        # These are the last read's answers that no worker has collected, by nonce.
        self._untaken: dict[bytes, HeadAnswer] = {}
        self._hurried = False
        self._hurried_reads = 0  # This counts the hurried reads in flight.
        self._turn_to_hurry = asyncio.Lock()
        self._read_at_s = self._turn_ended_at_s = self._hurried_at_s = -math.inf
        self._trouble = "the log has not been read yet"
        self._notification: HeadAnswer | None = None  # This notification proves `state`.
        self._round_trips_s = deque([self._timeout_s], maxlen=8)
        self.first_version = 0  # This was the head when this relay first read the log.
        # These times are on this relay's clock.
        self.committed_at_s = Recent[int, float](HISTORY_VERSIONS)
        self.changes = Notifier()
        self.on_link_restored: Callable[[], None] = lambda: None

    @property
    def has_read(self) -> bool:
        return self._read_at_s > -math.inf

    @property
    def is_current(self) -> bool:
        return now_s() - self._read_at_s <= self._period_s + 3.0

    @property
    def round_trip_s(self) -> float:
        return min(self._round_trips_s)

    @property
    def _period_s(self) -> float:
        return read_period_s(lease_in(self.state, self._own_lease_s))

    @property
    def _timeout_s(self) -> float:
        return max(3.0, lease_in(self.state, self._own_lease_s) / MAX_BEHIND)

    async def run(self) -> None:
        hurry = partial(
            forever, "confirm the head", self.read_in_a_hurry, Trouble("confirm the head")
        )
        await gather_or_cancel(
            forever("read the head", self.read_in_turn),
            *(hurry() for _ in range(_MOST_HURRIED_READS)),
            forever("wait for a commit notification", self.await_notification),
        )

    async def answer(self, query: HeadQuery) -> HeadAnswer:
        if (
            query.known_version < self.state.version
            and query.takes_notification
            and self._notification
        ):
            return self._notification
        if query.nonce in self._untaken:
            return self._untaken.pop(query.nonce)
        answer: asyncio.Future[HeadAnswer] = asyncio.get_running_loop().create_future()
        self._waiting[answer] = query
        if query.urgent:
            self._hurry()
        try:
            return await answer
        finally:
            self._waiting.pop(answer, None)

    def check_ready(self) -> None:
        if not self.is_current:
            raise Unavailable(f"cut off from the stores: {self._trouble}")

    async def read_in_turn(self) -> None:
        """Makes the periodic read, which answers every query, one period after the last ended."""
        period_s = self._period_s
        wait_s = max(_MIN_GAP_S, self._turn_ended_at_s + period_s - now_s())
        if self.has_read:  # The relay is of no use until it has read the log.
            await self.changes.until(lambda: self._period_s < period_s, wait_s)
        try:
            await self._read(for_all=True)
        finally:
            self._turn_ended_at_s = now_s()

    async def read_in_a_hurry(self) -> None:
        """Reads the head for urgent queries.

        A read in flight can't answer a query that came after the read was sent. So this waits for
        another hurried read for one period at most, and never for the periodic read.
        """
        async with self._turn_to_hurry:
            may_overlap_at_s = self._hurried_at_s + self._period_s
            may_hurry_at_s = self._hurried_at_s + min(_HURRIED_GAP_S, self._period_s / 4)
            await asyncio.sleep(max(_MIN_GAP_S, may_hurry_at_s - now_s()))
            await self.changes.until(lambda: not self._hurried_reads, may_overlap_at_s - now_s())
            await self.changes.until(lambda: self._hurried and self.has_read)
            self._hurried_at_s = now_s()
        self._hurried_reads += 1
        try:
            await self._read(for_all=False)
        finally:
            self._hurried_reads -= 1
            self.changes.announce()

    async def _read(self, *, for_all: bool) -> None:
        waiting, self._hurried = dict(self._waiting), False
        # The relay's own nonce keeps a store from replaying an old read.
        own = secrets.token_bytes(NONCE_BYTES)
        queries = {query.nonce: query for query in (*self._notified, *waiting.values())}
        batch, self._notified = Batch([PUBLIC_NONCE, own, *queries]), []
        try:
            head, state = await self._stores.hedged(
                lambda store: self._ask(store, batch.root), hedge_s=max(0.3, self._period_s / 2)
            )
        except WeightRelayError as error:
            self._trouble = str(error)
            for answer in waiting:
                if not answer.done():
                    answer.set_exception(error)
            raise
        if not self.has_read:
            self.first_version = state.version
        elif now_s() - self._read_at_s > self._period_s + TIMING.link_deadline_s:
            self.on_link_restored()
        self._read_at_s, self._trouble = now_s(), "no store is answering"
        # A worker that is answered asks again at once. If a hurried read answered everyone, a few
        # urgent workers would keep the relay too busy to answer any query in time.
        self._give(
            {
                query.nonce: batch.answer(head, index)
                for index, query in enumerate(queries.values(), 2)
                if for_all or query.urgent or query.known_version < state.version
            }
        )
        self._learn(state, batch.notification(head))

    async def await_notification(self) -> None:
        await self.changes.until(lambda: self._notification)
        before, batch = self.state, Batch([PUBLIC_NONCE])
        if reply := await self._listen(f"/notifications/{before.version}"):
            head = messages.decode(reply, SignedHead)
            state = open_head(head, batch.root, self._client.keys.verify_store)
            check_follows(state, before)
            self._learn(state, batch.notification(head))

    def _give(self, answers: dict[bytes, HeadAnswer]) -> None:
        self._untaken = dict(answers)
        for answer, query in self._waiting.items():
            if query.nonce in answers and not answer.done():
                answer.set_result(answers[query.nonce])
                self._untaken.pop(query.nonce, None)

    def _spread_notification(self) -> None:
        self._notified = list(self._waiting.values())
        for answer, query in self._waiting.items():
            if query.takes_notification and self._notification and not answer.done():
                answer.set_result(self._notification)

    async def _listen(self, path: str) -> bytearray | None:
        """Long-polls the store that answers reads. Returns None if another store takes over."""
        store = self._stores.addresses[0]
        reply = asyncio.ensure_future(
            self._client.request(store, "GET", path, timeout_s=_NOTIFICATION_TIMEOUT_S)
        )
        try:
            await first_of(reply, self.changes.until(lambda: self._stores.addresses[0] != store))
        except Unavailable:
            # Only a read fails over to another store, and the next may be a second away.
            self._hurry()
            raise
        return None if reply.cancelled() else reply.result()

    def _hurry(self) -> None:
        if not self._hurried:
            self._hurried = True
            self.changes.announce()

    async def _ask(self, store: str, root: bytes) -> tuple[SignedHead, LogState]:
        before, asked_at_s = self.state, now_s()
        known = messages.encode(before)
        # A relay should keep few connections over the link, so a hedged request closes its own.
        # So does every read until a head is confirmed, since the first store often changes by then.
        is_settled = self._notification is not None and store == self._stores.addresses[0]
        send = partial(self._client.request, keep_alive=is_settled)
        head, state = await ask_head(
            self._client, store, root, self._timeout_s, known=known, send=send
        )
        check_follows(state, before)
        self._round_trips_s.append(now_s() - asked_at_s)
        return head, state

    def _learn(self, state: LogState, notification: HeadAnswer) -> None:
        for version, age_s in notification.head.ages_s.items():
            # A slow reply makes the commit seem later, so the earliest estimate is kept.
            at_s = now_s() - age_s - self.round_trip_s / 2
            self.committed_at_s[version] = min(at_s, self.committed_at_s.get(version, at_s))
        if not notification.head.is_confirmed:
            self._stores.pass_over(every_s=self._timeout_s)
            # The relay has just started, and has no confirmed state.
            if self._notification is None:
                self.state = self.state.or_later(state)
        elif not self.state.is_after(state):  # A notification may have overtaken this read.
            has_moved = state.version > self.state.version
            self.state, self._notification = state, notification
            if has_moved:
                self._spread_notification()
        self.changes.announce()
