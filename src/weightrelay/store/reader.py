"""This module makes a store's reads of the log, and decides when workers may rely on a read.

etcd can lose commits, and a store may have missed those commits during even the briefest pause. But
at least one of any two stores has seen each confirmed commit (`store/witness.py`). So every read
that is signed for workers is checked against the high-water *mark* of a second store on the same
branch. A lone store signs no such read, because etcd's members can be restored from a snapshot
without any sign of it in their answers.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

from weightrelay.config import Settings
from weightrelay.errors import BadLog, Unavailable, WeightRelayError
from weightrelay.log.ancestors import Source
from weightrelay.log.etcd import Log
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.log.slow_members import PROMPT_S, SlowMembers
from weightrelay.protocol.committing import commit_prepared
from weightrelay.protocol.freshness import lease_in, read_period_s
from weightrelay.protocol.log import LogState
from weightrelay.protocol.messages import Mark
from weightrelay.protocol.reports import LONE_STORE, OPEN_VERSIONS
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.recent import Recent
from weightrelay.runtime.retries import retry
from weightrelay.runtime.tasks import SingleFlight
from weightrelay.storage.stores import Stores
from weightrelay.store.descent import Descent

_READY_S = 5.0
# The log counts as slow after this long without a prompt read. A read begins every second.
_SLOW_LOG_S = 2.0
_SECOND_TIMEOUT_S = 2.0
_CONFIRM_TIMEOUT_S = 4.0
_CONFIRMING_S = 0.5  # For this long after a commit, a read waits for the commit to be confirmed.


class Reader:
    def __init__(
        self,
        name: str,
        settings: Settings,
        log: Log,
        high_water: HighWaterMark,
        stores: Stores,
        slow_members: SlowMembers,
        has_bucket: bool = False,
        links_in_bucket: Sequence[Source] = (),
    ) -> None:
        self.descent = Descent(name, log, high_water, stores, links_in_bucket)
        self._name = name
        self._log = log
        self._high_water = high_water
        self._stores = stores
        self._slow_members = slow_members
        self._has_bucket = has_bucket
        self._own_lease_s = settings.lease_s
        self._period_s = min(1.0, read_period_s(settings.lease_s))
        # This is when no second store answered. It is reset as soon as a second store answers.
        self._alone_at_s = -math.inf
        self._confirmed = Recent[int, str](OPEN_VERSIONS)  # each version's hash
        self._catching_up = SingleFlight[None, None]()
        # A saved mark may come from an old disk, so it is first compared with the other stores'. A
        # store with no mark needs no comparison, since it must hear from all the others anyway.
        self._has_compared = not high_water.caught_up
        self._comparing = SingleFlight[None, None]()
        # These are the stores whose marks this store has taken in since it started.
        self._compared = {name}
        self._has_heard_one_that_counts = False
        self._lack = "the other stores have not been asked yet"
        self._read_at_s = -math.inf
        self._prompt_at_s = now_s()  # when a read was last prompt
        self._trouble = "the log has not been read yet"
        # The first read of a version is about when it was committed, because the publisher then
        # makes the stores read the log.
        self._first_read_at_s = Recent[int, float](OPEN_VERSIONS)
        self.first_version = 0

    @property
    def seen(self) -> LogState:
        return self._high_water.seen

    async def read(self) -> LogState:
        """Reads the log, and saves the state in this store's mark on disk if it can."""
        state = await self._read()
        await self._high_water.save()
        return state

    async def catch_up(self) -> None:
        """Raises an error unless this store's mark is as recent as any that it may have lost."""
        await self._compare_first()
        if not self._high_water.caught_up:
            await _join_or_repeat(self._catching_up, self._catch_up)

    @property
    def has_caught_up(self) -> bool:
        return self._has_compared and self._high_water.caught_up

    @property
    def needs_a_second(self) -> bool:
        """Tells whether this store is refusing reads because no second store answers it."""
        return now_s() - self._alone_at_s < _READY_S

    async def compare_marks(self) -> None:
        """Compares marks once with each other store, as soon as that store is reachable."""
        await self._comparing.join(None, self._compare)
        await asyncio.sleep(self._period_s)

    async def vouch(self) -> LogState:
        """Returns a state that includes every commit that was confirmed before the call. The read
        is checked against a second store's mark, and needs no working disk."""
        await self._compare_first()
        state = await self._read()
        await self.catch_up()
        mark = await self._ask_a_second()
        if mark.is_after(state):  # The log may have changed since the first read.
            self._log.doubt()
            state = await self._read()
        await self.descent.check_other(state, mark)
        # A slow read was checked only against the mark as it was when the read was issued.
        return state.or_later(self._high_water.seen)

    async def poll(self) -> None:
        await self.vouch()
        await asyncio.sleep(self._period_s)

    async def watch_the_leader(self) -> None:
        await asyncio.sleep(PROMPT_S / 2)
        if now_s() - self._prompt_at_s > _SLOW_LOG_S:
            await self._slow_members.replace_slow_leader()

    async def confirm_the_head(self) -> None:
        """Has each new head confirmed. The publisher does the same, but it may die first, or be
        unable to reach this store."""
        high_water = self._high_water
        await high_water.changes.until(lambda: not self.is_confirmed(high_water.seen))
        if head := high_water.seen.head:
            await self._stores.confirm(head, _CONFIRM_TIMEOUT_S, in_bucket=False)
            self.note_confirmed(head.version, head.hash)

    def note_confirmed(self, version: int, weights_hash: str) -> None:
        if self._confirmed.get(version) != weights_hash:
            self._confirmed[version] = weights_hash
            self._high_water.changes.announce()

    def is_confirmed(self, state: LogState) -> bool:
        return state.head is None or self._confirmed.get(state.version) == state.head.hash

    async def is_confirmed_soon(self, state: LogState) -> bool:
        """Waits briefly for a new commit to be confirmed. The wait uses up the lease of each worker
        that has asked for this read, so a short lease shortens it."""
        left_s = self._first_read_at_s.get(state.version, -math.inf) + _CONFIRMING_S - now_s()
        left_s = min(left_s, read_period_s(lease_in(state, self._own_lease_s)))
        if left_s > 0:
            await self._high_water.changes.until(lambda: self.is_confirmed(state), left_s)
        return self.is_confirmed(state)

    def ages_s(self, count: int = OPEN_VERSIONS) -> dict[int, float]:
        """Returns the time since the commit of each of the last `count` versions."""
        latest = list(self._first_read_at_s.items())[-count:]
        return {version: now_s() - at_s for version, at_s in latest}

    def check_ready(self) -> None:
        if now_s() - self._read_at_s > _READY_S:
            raise Unavailable(self._trouble)
        if not self._high_water.caught_up:
            raise Unavailable(self._lack)
        if self._has_bucket and not self._has_compared:
            raise Unavailable("this store has just started, and is waiting for the bucket")

    async def _compare_first(self) -> None:
        if not self._has_compared:
            await _join_or_repeat(self._comparing, self._compare)

    async def _compare(self) -> None:
        for mark in await self._stores.marks_in_reach(but=self._compared):
            if self._high_water.caught_up:
                await self.descent.adopt(mark.seen)
            self._compared.add(mark.store)
            self._has_heard_one_that_counts |= mark.caught_up
        if self._has_bucket and not self._has_compared:
            has_answered = await self._high_water.look_for_bucket_mark()
            state = await self._read_past_the_mark()
            if state.prepared and not (has_answered or self._has_heard_one_that_counts):
                raise Unavailable("a version is prepared, and the bucket has not answered")
        self._has_compared = True

    async def _read_past_the_mark(self) -> LogState:
        """Reads the log, and first completes any prepared commit that the bucket has marked. That
        version may have been served before this store started."""
        state = await self._read()
        if state.prepared and self._high_water.is_marked(state.decided_version):
            await self._log.change(partial(commit_prepared, marked=state.prepared))
            state = await self._read()
        return state

    async def _catch_up(self) -> None:
        try:
            # The bucket's mark is checked too, but is not enough: the bucket may have been replaced
            # along with this disk.
            marks = await self._marks_of_the_others()
            state = await self._read_past_the_mark()
            for mark in marks:
                await self.descent.check_other(state, mark.seen)
        except WeightRelayError as error:
            self._lack = str(error)
            raise
        self._high_water.note_caught_up()
        await self._high_water.save()

    async def _marks_of_the_others(self) -> list[Mark]:
        try:
            return await self._stores.all_marks(but=self._name)
        except Unavailable as error:
            raise Unavailable(
                "this store is new, and counts only once it has heard from all the others: start"
                f" them, with an empty disk if one is lost for good; {error}"
            ) from None

    async def _ask_a_second(self) -> LogState:
        def ask() -> Awaitable[Mark]:
            return self._stores.second_mark(
                but=self._name, own=self._high_water.seen, counts=self.descent.shares_the_branch
            )

        try:
            mark = await retry(ask, _SECOND_TIMEOUT_S)
        except Unavailable as error:
            self._alone_at_s = now_s()
            raise Unavailable(f"{LONE_STORE} ({error})") from None
        self._alone_at_s = -math.inf
        if mark.is_confirmed and mark.seen.head:
            self.note_confirmed(mark.seen.version, mark.seen.head.hash)
        return mark.seen

    async def _read(self) -> LogState:
        try:
            await self._high_water.until_bucket_mark_is_known()
            accept, asked_at_s = self._high_water.expect(), now_s()
            before = self._high_water.seen
            state = await self._log.read()
            if now_s() - asked_at_s < PROMPT_S:
                self._prompt_at_s = now_s()
            try:
                accept(state, is_merged=await self.descent.check(state, before))
            except BadLog:
                if state.restoring:
                    raise
                self._log.doubt()  # The read may have relied on a single member of etcd.
                state = await self._log.read()
                accept(state, is_merged=await self.descent.check(state, before))
        except WeightRelayError as error:
            self._trouble = str(error)
            raise
        if self._read_at_s == -math.inf:
            self.first_version = state.version
        self._read_at_s, self._trouble = now_s(), "etcd is not answering"
        if state.head and state.version not in self._first_read_at_s:
            self._first_read_at_s[state.version] = self._read_at_s
        return state


async def _join_or_repeat(
    flights: SingleFlight[None, None], work: Callable[[], Coroutine[Any, Any, None]]
) -> None:
    """Joins `work` if it is already running, and runs it again if that run refuses the log.

    The earlier run may have read the log before a restore ended, so its refusal says nothing about
    the log as it is now.
    """
    if None in flights:
        with suppress(BadLog):
            await flights.join(None, work)
            return
    await flights.join(None, work)
