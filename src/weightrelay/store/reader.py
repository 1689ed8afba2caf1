"""A store's reads of the log, and when its word for one is enough.

A store that reads without a break sees every fence and all but one commit, so it would notice a log
that went back. After a break it might not. It then catches up before it answers alone: a second
store must accept the same state, and one of any two has seen every published version. Failing that,
etcd's members must show that they have run throughout (`storage/tethers.py`).
"""

import asyncio
import math

from weightrelay.config import Settings
from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.protocol.freshness import GapDetector, read_period_s
from weightrelay.protocol.log import LogState, check_follows
from weightrelay.protocol.reports import OPEN_VERSIONS
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.recent import Recent
from weightrelay.runtime.tasks import SingleFlight, first_of
from weightrelay.storage.etcd import Log
from weightrelay.storage.high_water_mark import HighWaterMark
from weightrelay.storage.stores import Stores
from weightrelay.storage.tethers import Tethers

_READY_S = 5.0
_SECOND_TIMEOUT_S = 2.0
_SECOND_HEAD_START_S = 0.1  # A second store's word is better: it assumes nothing of etcd.


class Reader:
    def __init__(
        self,
        name: str,
        settings: Settings,
        log: Log,
        high_water: HighWaterMark,
        stores: Stores,
        tethers: Tethers,
    ) -> None:
        self._name = name
        self._log = log
        self._high_water = high_water
        self._stores = stores
        self._tethers = tethers
        self._period_s = min(1.0, read_period_s(settings.lease_s))
        self._gaps = GapDetector(settings.lease_s)
        self._repairing = SingleFlight[int, LogState]()
        self._catching_up = SingleFlight[None, None]()
        self._lack = "the other stores have not been asked yet"
        self._read_at_s = -math.inf
        self._trouble = "the log has not been read yet"
        # That is about when each was committed, as a publisher then has the stores read the log.
        self._first_read_at_s = Recent[int, float](OPEN_VERSIONS)
        self.first_version = 0

    async def read(self) -> LogState:
        """On return it is on this store's disk."""
        state = await self._read()
        await self._high_water.save()
        return state

    async def catch_up(self) -> None:
        """Raises unless this store's mark is as good as any that it may have lost."""
        if not self._high_water.caught_up:
            await self._catching_up.join(None, self._catch_up)

    async def vouch(self) -> LogState:
        """A read that workers may rely on. It doesn't wait for the disk."""
        await self.catch_up()
        state = await self._read()
        if (gaps := self._gaps.open_gaps) is not None:
            # Shared by all who ask, since a break often means that the store is short of CPU.
            state = state.or_later(await self._repairing.join(gaps, lambda: self._repair(gaps)))
        # A slow read was checked only against what had been seen when it was issued.
        return state.or_later(self._high_water.seen)

    async def poll(self) -> None:
        await self.vouch()
        await asyncio.sleep(self._period_s)

    def ages_s(self, count: int = OPEN_VERSIONS) -> dict[int, float]:
        """Since the commits of the last few versions."""
        latest = list(self._first_read_at_s.items())[-count:]
        return {version: now_s() - at_s for version, at_s in latest}

    def check_ready(self) -> None:
        if now_s() - self._read_at_s > _READY_S:
            raise Unavailable(self._trouble)
        if not self._high_water.caught_up:
            raise Unavailable(self._lack)

    async def _catch_up(self) -> None:
        try:
            # Every read is checked against the bucket's mark, if there is one.
            marks = [] if self._high_water.has_bucket else await self._marks_of_the_others()
            state = await self._read()
            for mark in marks:
                check_follows(state, mark)
        except WeightRelayError as error:
            self._lack = str(error)
            raise
        self._high_water.note_caught_up()
        await self._high_water.save()

    async def _marks_of_the_others(self) -> list[LogState]:
        try:
            return await self._stores.all_marks(but=self._name)
        except Unavailable as error:
            raise Unavailable(
                "this store is new, and counts only once it has heard from all the others: start"
                f" them, with an empty disk if one is lost for good; {error}"
            ) from None

    async def _repair(self, gaps: int) -> LogState:
        """Shows, in whichever way is quicker, that the log did not go back during the gaps."""
        state = await first_of(
            self._stores.agree_on_log(_SECOND_TIMEOUT_S), self._read_across(self._gaps.gap_began_s)
        )
        self._gaps.close(gaps)
        return state

    async def _read_across(self, gap_began_s: float) -> LogState:
        await asyncio.sleep(_SECOND_HEAD_START_S)
        accept = self._high_water.expect()
        # A failure here would end the wait for a second store too, so this gives up later.
        return accept(await self._tethers.read(gap_began_s, 2 * _SECOND_TIMEOUT_S))

    async def _read(self) -> LogState:
        try:
            await self._high_water.until_bucket_mark_is_known()
            accept, asked_at_s = self._high_water.expect(), now_s()
            state = accept(await self._log.read())
        except WeightRelayError as error:
            self._trouble = str(error)
            raise
        if self._read_at_s == -math.inf:
            self.first_version = state.version
        self._read_at_s, self._trouble = now_s(), "etcd is not answering"
        if state.head and state.version not in self._first_read_at_s:
            self._first_read_at_s[state.version] = self._read_at_s
        self._gaps.note(state, asked_at_s, self._read_at_s)
        return state
