"""This module reads the head through the relays, and records how fresh that knowledge is."""

import asyncio
import contextlib
import math
import secrets
from collections.abc import Callable
from typing import NamedTuple, NoReturn

from weightrelay.config import Cluster
from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.net.hedging import Sources
from weightrelay.protocol import messages
from weightrelay.protocol.freshness import MAX_BEHIND, Read, read_period_s
from weightrelay.protocol.log import LogState, check_follows
from weightrelay.protocol.reports import Condition
from weightrelay.protocol.signed_head import (
    NONCE_BYTES,
    PUBLIC_NONCE,
    HeadAnswer,
    HeadQuery,
    open_answer,
)
from weightrelay.protocol.timing import TIMING
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.recent import Recent
from weightrelay.runtime.retries import Trouble, forever
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.runtime.waiting import Notifier
from weightrelay.worker.timeline import Timeline

_GOODBYE_TIMEOUT_S = 0.5
_FIRST_READ_S = 2.0  # A worker that has just started waits this long for a relay's periodic read.
# A lease must cover the time from asking one read to the answer of the next. Only the part of the
# lease beyond this can be spent on waiting for a silent relay.
_TWO_READS_S = 0.6
# Overdue reads are a third of a lease apart, and an answer that takes over two thirds is too late.
_MOST_OVERDUE_READS = 2
_LATE_ANSWER_S = 0.5  # A relay's read seldom takes longer, even behind pieces on the link.


class _Question(NamedTuple):
    nonce: bytes
    before: LogState  # This is what had been seen when the question was first asked.
    accept: Callable[[LogState], LogState]
    asked_at_s: float


class _Reply(NamedTuple):
    state: LogState  # This state has been checked.
    asked_at_s: float
    is_confirmed: bool  # An unconfirmed state only shows how far behind this worker is.
    unanswered: _Question | None = None  # This is set if the reply is only a notification.


class HeadWatcher:
    def __init__(
        self,
        cluster: Cluster,
        address: str,
        relays: Sources,
        high_water: HighWaterMark,
        condition: Callable[[], Condition],
    ) -> None:
        self._address = address
        self._condition = condition
        self._relays = relays
        self._high_water = high_water
        self._own_lease_s = cluster.settings.lease_s
        self._wanted = False  # A rollout is waiting for a newer read.
        self._unanswered: _Question | None = None
        self._asked_at_s = -math.inf  # This is when the newest question was asked.
        # Both stay None until a read issued by this process returns, whatever is on its disk.
        self.read: Read | None = None
        self.state: LogState | None = None
        # These are by version, oldest first.
        self.recent_states = Recent[int, LogState](1 + MAX_BEHIND)
        self.trouble = "no relay has answered yet"
        self.changes = Notifier()
        self.timeline = Timeline()

    @property
    def version(self) -> int:
        return self.state.version if self.state else 0

    @property
    def is_cut_off(self) -> bool:
        return self.read is not None and now_s() - self.read.asked_at_s >= self.read.lease_s

    @property
    def _lease_s(self) -> float:
        return self.read.lease_s if self.read else self._own_lease_s

    @property
    def _timeout_s(self) -> float:
        return max(4.0, 1.5 * self._lease_s / MAX_BEHIND)

    async def run(self) -> None:
        trouble = Trouble("confirm the head")
        urgent = [self.read_when_wanted, *[self.read_when_overdue] * _MOST_OVERDUE_READS]
        await gather_or_cancel(
            forever("read the head", self.read_in_turn),
            *(forever("confirm the head", read, trouble) for read in urgent),
        )

    async def read_in_turn(self) -> None:
        """Makes an ordinary read, which the relay answers with its next read or a notification.

        Even a worker that has just started waits for that read, or the requests on the link would
        grow with the fleet's churn.
        """
        age_s = now_s() - self.read.asked_at_s if self.read else math.inf
        if self._lease_s / 2 < age_s < self._lease_s and not self._unanswered:
            # A delayed answer is as old as its question, so the next read can't wait.
            await self._read(urgent=True)
        elif self.read and self._lease_s <= _TWO_READS_S:  # The lease is too short for any waiting.
            await self._read(urgent=True)
        elif self.read:
            await first_of(self._read(urgent=False), self._listen_at_a_second_relay())
        else:
            # This question accepts no notification, so it is asked again if an urgent read
            # overtakes it.
            await first_of(self._read(urgent=False), self.changes.until(lambda: self.read))

    async def read_when_overdue(self) -> None:
        """Asks an urgent question once the newest one is a third of a lease old, whether or not
        that has been answered. A lease then need not outlast two reads in a row."""
        read = self.read
        left_s = self._asked_at_s + self._lease_s / MAX_BEHIND - now_s()
        if read is None or self.is_cut_off:
            await self.changes.until(lambda: self.read is not read)
        elif left_s > 0:  # The next read may show a shorter lease.
            await self.changes.until(lambda: self.read is not read, left_s)
        else:
            await self._read(urgent=True)

    async def read_when_wanted(self) -> None:
        """Asks an urgent question for a waiting rollout, or if the first read is slow to come."""
        await self.changes.until(lambda: self._wanted, None if self.read else _FIRST_READ_S)
        if self.read and not self._wanted:
            return
        was_wanted, self._wanted = self._wanted or not self.read, False
        try:
            await self._read(urgent=True)
        except WeightRelayError:
            self._wanted |= was_wanted
            raise

    async def refresh(self, after_s: float, timeout_s: float) -> None:
        """Waits for a read that was issued after `after_s`."""
        self._wanted = True
        self.changes.announce()
        await self.changes.until(lambda: self.read and self.read.asked_at_s > after_s, timeout_s)

    async def say_goodbye(self, condition: Condition) -> None:
        """Tells the relays that this worker is stopping, or its silence would count as a
        failure."""

        async def tell(relay: str) -> None:
            ask, body = self._relays.client.ask, messages.encode(condition)
            with contextlib.suppress(WeightRelayError):
                await ask(
                    relay,
                    "POST",
                    f"/goodbye?address={self._address}",
                    body,
                    timeout_s=_GOODBYE_TIMEOUT_S,
                )

        await gather_or_cancel(*map(tell, self._relays.addresses))

    async def _listen_at_a_second_relay(self) -> NoReturn:
        """Asks a second relay too, once pieces of the next version have come and no answer has.

        A frozen relay would otherwise delay a swap until the question is hedged. Hedging must be
        late, since it costs a read over the link, but an ordinary question costs none.
        """
        await asyncio.sleep(read_period_s(self._lease_s) + _LATE_ANSWER_S)
        while True:
            if self.timeline.has_received(self.version + 1):
                for relay in self._relays.addresses[1:2]:
                    with contextlib.suppress(WeightRelayError):
                        self._take(await self._read_from(relay, urgent=False))
            await asyncio.sleep(TIMING.tick_s)

    async def _read(self, *, urgent: bool) -> None:
        first = self._relays.addresses[0]
        if urgent or not self._unanswered:
            self._asked_at_s = now_s()

        async def ask(relay: str) -> _Reply:
            if urgent or relay != first:
                return await self._read_from(relay, urgent=True)
            # A question that a notification overtook keeps its place in the read that is under way.
            question, self._unanswered = self._unanswered, None
            return await self._read_from(relay, question, urgent=False)

        period_s = read_period_s(self._lease_s)
        # A question that is not urgent waits for the relay's next read.
        patience_s = max(period_s * 1.5 + 0.3, self._lease_s / 4)
        hedge_s = max(0.3, period_s / 2) if urgent else patience_s
        hedge_s = min(hedge_s, max(self._lease_s - _TWO_READS_S, 0.0))
        try:
            reply = await self._relays.hedged(ask, hedge_s=hedge_s)
        except WeightRelayError as error:
            self.trouble = str(error)
            raise
        if not reply.is_confirmed:
            self._relays.pass_over(every_s=self._timeout_s)
        self._unanswered = reply.unanswered
        self._take(reply)

    def _take(self, reply: _Reply) -> None:
        state, asked_at_s, is_confirmed, _ = reply
        read = Read.of(state, asked_at_s, self._own_lease_s)
        if self.is_cut_off:
            self.timeline.mark_connected()
        self.read = self.read.merged(read) if self.read else read
        if is_confirmed:
            self.timeline.mark(state.version, "hear")
            if self.state is None or state.is_after(self.state):
                self.state = self.recent_states[state.version] = state
        self.trouble = "no relay is answering"
        self.changes.announce()

    def _new_question(self) -> _Question:
        nonce = secrets.token_bytes(NONCE_BYTES)
        return _Question(nonce, self._high_water.seen, self._high_water.expect(), now_s())

    async def _read_from(
        self, relay: str, question: _Question | None = None, *, urgent: bool
    ) -> _Reply:
        question = question or self._new_question()
        _, before, accept, asked_at_s = question
        with self.timeline.reporting(self._condition()) as report:
            query = HeadQuery(
                question.nonce,
                known_version=self.version,
                urgent=urgent,
                address=self._address,
                takes_notification=not urgent and self._is_fresh(),
                report=report,
            )
            answer = await self._ask(relay, query, self._timeout_s)
        is_notification = answer.is_notification and query.takes_notification
        nonce = PUBLIC_NONCE if is_notification else query.nonce
        state = open_answer(answer, nonce, self._relays.client.keys.verify_store)
        if is_notification:
            # A notification may be of any age, so an old one doesn't show that the log went back.
            state, asked_at_s = self._high_water.seen.or_later(state), -math.inf
        if answer.head.is_confirmed:
            unanswered = question if is_notification else None
            return _Reply(accept(state), asked_at_s, is_confirmed=True, unanswered=unanswered)
        check_follows(state, before)
        # The worker may have served that version before a restart, so it can't serve an older one.
        if self.state is None:
            raise Unavailable(f"version {state.version} waits for a second store to confirm it")
        return _Reply(state, asked_at_s, is_confirmed=False)

    def _is_fresh(self) -> bool:
        """Returns whether the last read is recent enough to accept a notification as an answer.

        Otherwise a relay could keep the worker busy with notifications, and never renew its lease.
        """
        return self.read is not None and now_s() - self.read.asked_at_s < self._lease_s / MAX_BEHIND

    async def _ask(self, relay: str, query: HeadQuery, timeout_s: float) -> HeadAnswer:
        reply = await self._relays.client.ask(
            relay, "POST", "/head", messages.encode(query), timeout_s=timeout_s
        )
        return messages.decode(reply, HeadAnswer)
