"""This module makes a store a *witness* of a commit: the store saves it in its high-water mark.

A commit is *confirmed* once two stores are its witnesses. At least one of any two stores then
refuses a log that has lost the commit, so the version's number can't be reused for other weights.
Only then does `publish` return, or a worker activate the version.

`publish` also waits for the bucket's mark. Workers don't, or an outage of the bucket would stop
them too. The bucket still has a mark from just before the commit: see `prepare` in
`protocol/committing.py`.
"""

from functools import partial

from weightrelay.log.etcd import Log
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.protocol.committing import commit_prepared
from weightrelay.protocol.log import LogState, check_follows, lost_commit
from weightrelay.protocol.manifest import Entry
from weightrelay.runtime.tasks import SingleFlight
from weightrelay.store.durable import DurableStore
from weightrelay.store.reader import Reader


class Witness:
    def __init__(
        self, log: Log, reader: Reader, high_water: HighWaterMark, bucket: DurableStore | None
    ) -> None:
        self._log = log
        self._reader = reader
        self._high_water = high_water
        self._bucket = bucket
        self._saving = SingleFlight[Entry, LogState]()
        self._committing = SingleFlight[Entry, None]()
        self._last: LogState | None = None

    async def remember(self, entry: Entry, *, in_bucket: bool) -> LogState:
        """Saves and returns a state that includes this commit. With `in_bucket`, the state is saved
        in any bucket's mark as well as on the disk."""
        state = self._last
        if state is None or state.head != entry:
            state = await self._saving.join(entry, lambda: self._save(entry))
        if in_bucket and self._bucket:
            check_follows(await self._bucket.read_log(), state)
        return state

    async def remember_log(self) -> LogState:
        """Saves a fresh state on the disk and in any bucket, after a change that is no commit."""
        await self._reader.catch_up()
        self._log.doubt()
        state = await (self._bucket.read_log() if self._bucket else self._reader.read())
        await self._make_lasting(state)
        return state

    async def commit_when_prepared(self) -> None:
        """Completes any prepared commit, in case its publisher has died or given up."""
        await self._high_water.changes.until(lambda: self._high_water.seen.prepared)
        if prepared := self._high_water.seen.prepared:
            await self._committing.join(prepared.entry, self._commit_prepared)

    async def _commit_prepared(self) -> None:
        await self._reader.catch_up()
        state = await (self._bucket.read_log() if self._bucket else self._reader.read())
        if state.prepared:
            await self._log.change(partial(commit_prepared, marked=state.prepared))
            await self._reader.read()

    async def _save(self, entry: Entry) -> LogState:
        await self._reader.catch_up()
        state = await self._reader.read()
        if state.decided_version < entry.version:
            self._log.doubt()
            state = await self._reader.read()
        if state.prepared and state.prepared.entry == entry:
            await self._committing.join(entry, self._commit_prepared)
            state = await self._reader.read()
        if state.head != entry and (
            state.version <= entry.version or await self._log.committed(entry.version) != entry
        ):
            raise lost_commit(entry)
        await self._make_lasting(state)
        self._last = state
        return state

    async def _make_lasting(self, state: LogState) -> None:
        # A majority of etcd must have applied the commit. A member that has only stored it discards
        # it, if a second member restarts on an old disk and elects the third.
        await self._log.read_from_most(state)
        check_follows(self._high_water.seen, state)
        await self._high_water.save_or_raise()
