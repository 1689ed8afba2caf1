"""One publisher's hold on the log, and the steps of a publish. Only rank 0 has one.

    code the pieces -> two stores fsync them -> two stores vouch for the whole chain -> commit

Until the commit nothing is visible. After any failure the fence is taken anew, which ends the
failed attempt for good, and only then is the log asked what the head is.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import AsyncIterator

from weightrelay.codec.piece import Attempt
from weightrelay.config import Cluster
from weightrelay.errors import Fenced, Missing, Unavailable, Uncertain, WeightRelayError
from weightrelay.io.log.etcd import Log
from weightrelay.io.net.client import Client
from weightrelay.io.pieces.stores import Stores
from weightrelay.io.process import progress
from weightrelay.io.process.clock import now_s
from weightrelay.io.process.logging import logger
from weightrelay.io.process.retries import retry
from weightrelay.protocol import log as changes
from weightrelay.protocol.drafts import Draft
from weightrelay.protocol.freshness import earliest_commit_s
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.messages import Secure
from weightrelay.protocol.reports import Publication
from weightrelay.protocol.retention import fold_has_stalled
from weightrelay.publisher.group import Group
from weightrelay.publisher.letters import Offer, Version
from weightrelay.publisher.share import Share
from weightrelay.publisher.surprises import surprise
from weightrelay.publisher.team import Team
from weightrelay.publisher.tensors import Tensors

_BRIEFLY_S = 2.0


class Session:
    def __init__(
        self, cluster: Cluster, client: Client, threads: int, group: Group | None = None
    ) -> None:
        self._settings = cluster.settings
        self._timeout_s = cluster.settings.publish_timeout_s
        self._log = Log(cluster, client)
        self._stores = Stores(cluster, client)
        self._sign = client.keys.sign
        group = group or Group(cluster, client)
        self._share = Share(self._stores, group, self._sign, threads, self._timeout_s)
        self._team = Team(group, self._share)
        self._seen = LogState(cluster.cluster)
        self._token: int | None = None
        self._next_token = secrets.randbits(63)
        self._fence_is_spent = True
        self._changed_at_s = 0.0
        self._called_at_s = now_s()
        self._ended_s: dict[str, float] = {}  # each stage of this publish

    async def open(self) -> None:
        await self._witness_log()
        await self._take_fence(self._timeout_s)

    async def close(self) -> None:
        await self._stores.close()
        self._share.close()

    async def publish(self, tensors: Tensors, labels: dict[str, str], keyframe: bool) -> Version:
        self._called_at_s, self._ended_s = now_s(), {}
        await self._team.muster(Offer(labels.get("step"), tensors.holdings))
        if not keyframe:
            try:
                return await self._attempt(tensors, labels, keyframe=False)
            except Missing as error:
                logger.warning("sending a keyframe, as the chain can't be had: %s", error)
        return await self._attempt(tensors, labels, keyframe=True)

    async def begin(self) -> LogState:
        """The log, under a fence that this session holds and has not spent."""
        # Asked first, because failing later spoils the base, which then has to be fetched again.
        await self._witness_log()
        if self._fence_is_spent:
            await self._take_fence(self._timeout_s)
        return await self._check_fence()

    @contextlib.asynccontextmanager
    async def attempting(self, state: LogState) -> AsyncIterator[Attempt]:
        """For the upload of the next version's pieces and manifest, which are then made safe."""
        self._fence_is_spent = True
        attempt = Attempt(state.version + 1, state.fence, secrets.randbits(63))
        try:
            yield attempt
            self._mark("code")
            await self._stores.secure(Secure(attempt))
            self._mark("secure")
        except WeightRelayError:
            with contextlib.suppress(WeightRelayError):  # Lets the stores free its space now.
                await self._take_fence(_BRIEFLY_S)
            raise

    async def finish(
        self, state: LogState, manifest: Manifest, changed: float | None = None
    ) -> None:
        progress.begin("waiting to commit")
        await asyncio.sleep(earliest_commit_s(self._changed_at_s, state) - now_s())
        self._mark("spacing")
        await self._commit(manifest)
        self._mark("commit")
        self._changed_at_s, self._fence_is_spent = now_s(), False
        await self._confirm(manifest)
        self._stores.record(Publication.of(manifest, changed, time.time(), self._ended_s))

    async def _attempt(self, tensors: Tensors, labels: dict[str, str], keyframe: bool) -> Version:
        state = await self.begin()
        head = await self._recall(state, keyframe)
        self._mark("prepare")
        async with self.attempting(state) as attempt:
            manifest, changed = await self._upload(attempt, tensors, head, labels)
        await self.finish(state, manifest, changed if head else None)
        size_bytes = manifest.size_bytes + len(manifest.encoded)
        raw_bytes = manifest.layout.size_bytes
        if head and (advice := surprise(head, manifest, changed, self._share.has_head_layout)):
            logger.warning(
                "version %d %s", manifest.version, advice, extra={"version": manifest.version}
            )
        return Version(
            manifest.version,
            manifest.hash,
            size_bytes,
            raw_bytes,
            keyframe=head is None,
            changed=changed if head else None,
        )

    def _mark(self, stage: str) -> None:
        self._ended_s[stage] = round(now_s() - self._called_at_s, 4)

    async def _witness_log(self) -> None:
        self._seen = self._seen.or_later(await self._stores.witness_log(self._timeout_s))

    async def _confirm(self, manifest: Manifest) -> None:
        """Until two stores have seen the commit, a log that went back could lose it unnoticed."""
        try:
            await self._witness_log()
        except WeightRelayError as error:
            raise Uncertain(
                f"version {manifest.version} may or may not be published; publish again ({error})"
            ) from None

    async def _take_fence(self, timeout_s: float) -> LogState:
        """`_next_token` changes only on success, so a try that timed out is known if it landed."""

        def take(state: LogState) -> LogState:
            # In a log that has gone back, a new fence would make published versions garbage.
            changes.check_follows(state, self._seen)
            return changes.take_fence(
                state, self._next_token, self._settings.cutoff_s, replacing=self._token
            )

        state = await retry(lambda: self._log.change(take), timeout_s)
        self._token, self._next_token = self._next_token, secrets.randbits(63)
        self._changed_at_s, self._fence_is_spent = now_s(), False
        return state

    async def _check_fence(self) -> LogState:
        assert self._token is not None
        state = await retry(self._log.read, self._timeout_s)
        changes.check_follows(state, self._seen)
        changes.check_fence(state, self._token)
        self._seen = state
        return state

    async def _recall(self, state: LogState, keyframe: bool) -> Entry | None:
        """Returns the base that the ranks are ready to code against, if there is to be one."""
        has_stalled = fold_has_stalled(state, self._settings.keyframe_every)
        head = None if keyframe or has_stalled else state.head
        await self._team.recall(head)
        return head

    async def _upload(
        self, attempt: Attempt, tensors: Tensors, base: Entry | None, labels: dict[str, str]
    ) -> tuple[Manifest, float]:
        plan = self._team.plan(delta=base is not None)
        alike = base.attempt if base and self._share.has_head_layout else None
        self._stores.announce(Draft(attempt, alike, plan.order))
        pieces, hashes, changed_bytes = await self._team.upload(attempt, tensors)
        manifest = Manifest.make(attempt, base, plan.layout, hashes, pieces, labels, self._sign)
        await self._stores.put(attempt, manifest.encoded)
        return manifest, changed_bytes / max(plan.layout.size_bytes, 1)

    async def _commit(self, manifest: Manifest) -> None:
        token, entry = self._token, manifest.entry
        assert token is not None

        async def commit() -> None:
            try:
                self._seen = await self._log.change(
                    lambda state: changes.commit(state, token, entry, manifest.base)
                )
            except Fenced:  # An earlier try may have landed, and been built on since.
                if await self._log.committed(entry.version) != entry:
                    raise

        try:
            await retry(commit, self._timeout_s)
        except Unavailable as error:
            raise Uncertain(
                f"version {entry.version} may or may not be published; publish again ({error})"
            ) from None
