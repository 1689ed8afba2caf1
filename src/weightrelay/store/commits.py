"""Which attempt was committed under a number, for those who can't follow the manifests back to it.

etcd has a history of commits. But a restore may have followed its loss, or a time in which it had
gone back. So for the versions before a restore, the stores' own records have to tell.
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
        """A publisher gives its account of a version, and builds on it, only once it is confirmed.
        A restore's copy, which changes nothing, may rest on an attempt that never was."""
        account = self._history.account_of(version)
        async for manifest in self._manifests_of(version):
            if account and manifest.hash == account.hash:
                return manifest.entry
        async for manifest in self._manifests_of(version + 1):
            if (base := manifest.base) and base.version == version and base.hash != manifest.hash:
                return base
        return None

    async def _manifests_of(self, version: int) -> AsyncIterator[Manifest]:
        """Of the attempts at this number that are held here, the latest first. Those that may be
        another branch's commits are left out."""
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
