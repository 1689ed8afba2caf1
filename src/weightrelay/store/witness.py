"""A store's word that it will never forget a commit.

A commit is *confirmed* once two stores have given that word. One of any two stores then refuses a
log that has lost it, so its number can't go to other weights. `publish` returns, and workers
activate a version, only then.
"""

from weightrelay.protocol.log import LogState, check_follows, lost_commit
from weightrelay.protocol.manifest import Entry
from weightrelay.runtime.tasks import SingleFlight
from weightrelay.storage.etcd import Log
from weightrelay.storage.high_water_mark import HighWaterMark
from weightrelay.store.durable import DurableStore
from weightrelay.store.reader import Reader


class Witness:
    def __init__(
        self, log: Log, reader: Reader, high_water: HighWaterMark, durable: DurableStore
    ) -> None:
        self._log = log
        self._reader = reader
        self._high_water = high_water
        self._durable = durable
        self._saving = SingleFlight[Entry, LogState]()
        self._last: LogState | None = None

    async def remember(self, entry: Entry) -> LogState:
        """A state that includes this commit, and is on the disk and in the bucket, if any."""
        if self._last and self._last.head == entry:
            return self._last
        return await self._saving.join(entry, lambda: self._save(entry))

    async def _save(self, entry: Entry) -> LogState:
        await self._reader.catch_up()
        state = await self._durable.read_log()
        if state.head != entry and (
            state.version <= entry.version or await self._log.committed(entry.version) != entry
        ):
            raise lost_commit(entry)
        # A member that has only stored a commit gives it up, if one on an old disk elects a third.
        for applied in await self._log.read_from_most():
            check_follows(applied, state)
        check_follows(self._high_water.seen, state)
        await self._high_water.save_or_raise()
        self._last = state
        return state
