"""This module finds the attempt that was committed as a version, without a chain of manifests.

etcd has a history of commits. But a restore may have followed the loss of that history, or a period
in which the log had gone backwards. So for versions before the last restore, the answer comes from
the stores' own records.
"""

import contextlib
from collections.abc import AsyncIterator, Sequence

from aiohttp import web

from weightrelay.codec.envelope import Sign
from weightrelay.errors import Corrupt, Missing
from weightrelay.log.etcd import Log
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.reports import Publication
from weightrelay.protocol.signed_commit import sign_commit
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.history import VersionHistory
from weightrelay.store.durable import DurableStore
from weightrelay.store.reader import Reader


class Commits:
    def __init__(
        self,
        log: Log,
        reader: Reader,
        history: VersionHistory[Publication],
        cache: PieceCache,
        durables: Sequence[DurableStore],
        sign: Sign,
    ) -> None:
        self._log, self._reader, self._history = log, reader, history
        self._cache, self._durables, self._sign = cache, durables, sign

    async def get_committed(self, request: web.Request) -> web.Response:
        version, state = int(request.match_info["version"]), await self._reader.vouch()
        if version < state.version and not state.is_skipped(version):
            entry = await self._log.committed(version) if version >= state.restored else None
            if entry := entry or await self._by_own_records(version):
                return web.Response(body=sign_commit(entry, self._sign))
        raise Missing(f"the commit of version {version} is not on record")

    async def _by_own_records(self, version: int) -> Entry | None:
        """Finds a version's commit from this store's records, or returns None.

        A publisher sends a version's `Publication`, and codes a delta against the version, only
        once the version is confirmed. So either is proof of the commit. A delta that changes
        nothing is no proof, because it may be a restore's copy of an attempt that was never
        confirmed.
        """
        account = self._history.account_of(version)
        async for manifest in self._manifests_of(version):
            if account and manifest.hash == account.hash:
                return manifest.entry
        async for manifest in self._manifests_of(version + 1):
            if (base := manifest.base) and base.version == version and base.hash != manifest.hash:
                return base
        return None

    async def _manifests_of(self, version: int) -> AsyncIterator[Manifest]:
        """Yields this store's manifests for a version, the latest attempt first. It leaves out any
        attempt that may be a commit of another branch."""
        rivals = [it for it in self._reader.seen.set_aside if it.first <= version]
        for durable in self._durables:
            blobs = durable.blobs
            for attempt in reversed(await in_thread(durable.pool, blobs.attempts)):
                if any(it.may_need(attempt) for it in rivals):
                    continue
                if attempt.version == version and await in_thread(
                    durable.pool, blobs.holds, attempt
                ):
                    with contextlib.suppress(Missing, Corrupt):
                        yield await self._cache.manifest(attempt)
