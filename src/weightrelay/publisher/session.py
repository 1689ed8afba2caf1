"""A session holds one publisher's fence in the log, and commits each version under that fence.

Each version takes three calls:

1. `begin` checks the fence, and reads the head.
2. `attempting` surrounds the upload, and then waits until two stores hold the version's whole
   chain.
3. `finish` commits the version, and waits until two stores have saved the commit.

Nothing is served before the commit. After any failure the session takes a new fence, which aborts
the failed attempt for good, and only then reads the head from the log.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Iterator
from typing import TypeVar

from msgspec.structs import replace

from weightrelay.codec.piece import Attempt
from weightrelay.config import Cluster
from weightrelay.errors import BadLog, Fenced, Unavailable, Uncertain, WeightRelayError
from weightrelay.log.etcd import Log
from weightrelay.net.client import Client
from weightrelay.protocol import committing
from weightrelay.protocol.freshness import earliest_commit_s
from weightrelay.protocol.log import LogState, check_follows
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.messages import Replicate
from weightrelay.protocol.reports import Publication
from weightrelay.publisher.identity import this_process
from weightrelay.publisher.version import step_in
from weightrelay.runtime import progress
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.retries import retry
from weightrelay.storage.stores import Stores

T = TypeVar("T")

_BRIEFLY_S = 2.0


class Session:
    def __init__(
        self, cluster: Cluster, client: Client, rolling_back_to: int | None = None
    ) -> None:
        """Makes a session. With `rolling_back_to`, the log retains that version until this session
        commits or another takes the fence."""
        self._rolling_back_to = rolling_back_to
        self.stores = Stores(cluster, client)
        self._lease_s = cluster.settings.lease_s
        self._timeout_s = cluster.settings.publish_timeout_s
        self._log = Log(cluster, client)
        # This is the latest state seen. A log that doesn't follow from it has gone backwards.
        self._seen = LogState(cluster.cluster)
        self._token: int | None = None  # The log identifies the fence's holder by this token.
        self._next_token = secrets.randbits(63)
        self._fence = 0  # the last fence that this session is known to have taken
        self._holder = this_process()
        # A fence is spent once it was used for an attempt that is not known to have committed.
        self._fence_is_spent = True
        self._has_bucket = False  # as the stores reported for the current attempt
        self._changed_at_s = 0.0  # when the last commit or taking of the fence was acknowledged
        self._called_at_s = now_s()
        self._ended_s: dict[str, float] = {}  # when each stage of this publish ended
        self.ranks_tags: set[int] = set()  # the `members_tag` of each rank of the trainer

    async def open(self, after_rollback: int | None = None) -> None:
        """Takes the fence. Raises Fenced if a rollback holds it, unless `after_rollback` is that
        hold's number."""
        await self._quorum_read()
        await self._take_fence(self._timeout_s, after_rollback)

    async def displaced(self) -> str | None:
        """Describes the publisher that `open` has just fenced off, unless it had closed."""
        other = await _briefly(self._log.holder_of(self._fence - 1)) if self._fence > 1 else None
        return other.describe(self._holder.active_at_s) if other and not other.has_closed else None

    async def step_of(self, entry: Entry) -> int | None:
        """Returns a version's step from the log, which has it only for each run's last version."""
        holder = await _briefly(self._log.holder_of(entry.attempt.fence))
        step = holder.step if holder and holder.version == entry.version else None
        return step if isinstance(step, int) else None

    @contextlib.asynccontextmanager
    async def naming_successor(self) -> AsyncIterator[None]:
        """Adds the name of the publisher that has taken over to any Fenced error."""
        try:
            yield
        except Fenced as error:
            other = await _briefly(self._log.holder_of(self._fence + 1))
            # The next fence may be this process's own: a try that timed out took effect after all,
            # or the process has opened another publisher.
            if other == self._holder:
                other = await _briefly(self._log.holder_of(self._fence + 2)) or other
            if other is None:
                raise
            named = other.describe(this_process().active_at_s)
            raise type(error)(f"{error} (this one was fenced off by {named})") from None

    async def close(self) -> None:
        if self._fence:
            closed = replace(self._holder, has_closed=True)
            await _briefly(self._log.note_holder(self._fence, closed))
        await self.stores.close()

    def restart_clock(self) -> None:
        self._called_at_s, self._ended_s = now_s(), {}

    def mark(self, stage: str) -> None:
        """Records that a stage has ended, for the version's history."""
        self._ended_s[stage] = round(now_s() - self._called_at_s, 4)

    async def begin(self) -> LogState:
        """Returns the log's state, under a fence that this session holds and has not spent."""
        # Check the stores first. A later failure spoils the base, which must then be fetched again.
        await self._quorum_read()
        if self._fence_is_spent:
            await self._take_fence(self._timeout_s)
        return await self._check_fence()

    @contextlib.asynccontextmanager
    async def attempting(self, state: LogState) -> AsyncIterator[Attempt]:
        """Yields a new attempt, under which the caller uploads the pieces and the manifest. On exit
        it waits until two stores hold the version and its chain."""
        self._fence_is_spent = True
        attempt = Attempt(state.version + 1, state.fence, secrets.randbits(63))
        try:
            yield attempt
            self.mark("store")
            self._has_bucket = await self.stores.replicate(Replicate(attempt, is_provisional=True))
            self.mark("replicate")
        except WeightRelayError:
            # A new fence lets the stores delete the failed attempt at once.
            with contextlib.suppress(WeightRelayError):
                await self._take_fence(_BRIEFLY_S)
            raise

    async def finish(
        self, state: LogState, manifest: Manifest, changed: float | None = None
    ) -> None:
        """Commits the version, once the minimum interval since the last commit has passed."""
        progress.begin("waiting to commit")
        await asyncio.sleep(earliest_commit_s(self._changed_at_s, state) - now_s())
        self.mark("interval")
        await self._commit(manifest, state.epoch)
        # The commit is only prepared until a store has written its mark to the bucket.
        if self._has_bucket:
            with _uncertainty(manifest):
                await self.stores.commit_prepared(manifest.entry)
        self.mark("commit")
        self._changed_at_s, self._fence_is_spent = now_s(), False
        await self._confirm(manifest, state.epoch)
        # Check again, as one of the two stores, or an object in the bucket, may since have been
        # lost.
        with _uncertainty(manifest):
            await self.stores.replicate(Replicate(manifest.attempt))
        self.stores.record(
            Publication.of(manifest, changed, time.time(), self._ended_s), self.ranks_tags
        )

    async def _quorum_read(self) -> None:
        before, state = self._seen, await self.stores.quorum_read(self._timeout_s)
        # Keeps and releases raise the revision, so they can hide a commit that the log has lost.
        check_follows(state, before)
        self._seen = self._seen.or_later(state)

    async def _take_fence(self, timeout_s: float, after_rollback: int | None = None) -> None:
        """Takes a new fence. `_next_token` changes only on success, so a retry recognizes an
        earlier try that timed out but took effect."""

        def take(state: LogState) -> LogState:
            # In a log that has gone backwards, a new fence would turn published versions into
            # garbage.
            check_follows(state, self._seen)
            return committing.take_fence(
                state,
                self._next_token,
                self._lease_s,
                replacing=self._token,
                rolling_back_to=self._rolling_back_to,
                after_rollback=after_rollback,
            )

        self._fence = (await retry(lambda: self._log.change(take, self._holder), timeout_s)).fence
        self._token, self._next_token = self._next_token, secrets.randbits(63)
        self._changed_at_s, self._fence_is_spent = now_s(), False

    async def _check_fence(self) -> LogState:
        assert self._token is not None
        state = await retry(self._log.read, self._timeout_s)
        check_follows(state, self._seen)
        committing.check_fence(state, self._token)
        self._seen = state
        return state

    async def _commit(self, manifest: Manifest, epoch: int) -> None:
        token, entry = self._token, manifest.entry
        assert token is not None
        decide = committing.prepare if self._has_bucket else committing.commit
        holder = this_process(entry.version)
        if (step := step_in(manifest.labels)) is not None:
            holder = replace(holder, step=step)

        async def commit() -> None:
            try:
                self._seen = await self._log.change(
                    lambda state: decide(state, token, entry, manifest.base), holder
                )
            except (Fenced, BadLog):
                # An earlier try may have committed, and another publisher may have built on it
                # since. Only a log that has not gone backwards can show that the try did not
                # commit.
                landed = await self._log.committed(entry.version) == entry
                with _uncertainty(manifest):
                    await self._quorum_read()
                    _check_epoch(self._seen, epoch)
                if not landed:
                    raise

        try:
            await retry(commit, self._timeout_s)
        except Unavailable as error:
            raise _uncertain(manifest, error) from None
        self._holder = holder

    async def _confirm(self, manifest: Manifest, epoch: int) -> None:
        """Waits until two stores have saved the commit in their high-water marks. Until then, a log
        that went backwards could lose the commit unnoticed."""
        with _uncertainty(manifest):
            for state in await self.stores.confirm(manifest.entry, self._timeout_s):
                _check_epoch(state, epoch)  # The state is not signed, so only its epoch is used.


async def _briefly(work: Awaitable[T]) -> T | None:
    """Awaits work that only a message needs, and returns None if it fails or is slow."""
    with contextlib.suppress(WeightRelayError, TimeoutError):
        async with asyncio.timeout(_BRIEFLY_S):
            return await work
    return None


def _check_epoch(state: LogState, epoch: int) -> None:
    if state.epoch != epoch:
        raise BadLog("the log has been restored meanwhile")


@contextlib.contextmanager
def _uncertainty(manifest: Manifest) -> Iterator[None]:
    try:
        yield
    except WeightRelayError as error:
        raise _uncertain(manifest, error) from None


def _uncertain(manifest: Manifest, error: WeightRelayError) -> Uncertain:
    return Uncertain(
        f"version {manifest.version} may or may not be published; publish again ({error})"
    )
