"""This module keeps a store on its own branch of the log, and keeps the log's links for ever.

`protocol/ancestry.py` defines the links and the rule, and a *mark* is a store's high-water mark. A
store fetches the links that it missed from etcd, which has the last 10,000, or else from another
store or the bucket. In the background it also copies every older link that it lacks, so that the
links survive even if the stores are replaced one after another.
"""

import asyncio
import math
from collections.abc import Sequence
from contextlib import aclosing, suppress

from aiohttp import web

from weightrelay.errors import BadLog, Missing, OtherLog, Unavailable
from weightrelay.log.ancestors import Ancestors, Source
from weightrelay.log.etcd import Log
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.protocol import messages
from weightrelay.protocol.ancestry import branches_of, segment_of
from weightrelay.protocol.log import Branch, Link, LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.descent import is_in_a_chain
from weightrelay.storage.stores import Stores

_KEEP_EVERY_S = 5.0
_CHECK_ALL_EVERY_S = 3600.0  # A full check finds the files of links that have become corrupt.


class Descent:
    def __init__(
        self,
        name: str,
        log: Log,
        high_water: HighWaterMark,
        stores: Stores,
        in_bucket: Sequence[Source] = (),
    ) -> None:
        self._log, self._high_water, self._files = log, high_water, high_water.links
        self._stores, self._in_bucket = stores, in_bucket
        self._ancestors = Ancestors(
            lambda: [log.links, *stores.link_sources(but=[name]), *in_bucket],
            self._has_old_commit,
            self._files,
        )
        # While this store refuses the log as a fork, this holds the store's mark and the versions
        # of its own branch.
        self._refused_for: tuple[LogState, tuple[Branch, ...]] | None = None
        self._complete_from: Link | None = None  # The store has this link, and all before it.
        self._checked_all_at_s = -math.inf
        self.changed_segments: set[int] = set()  # The bucket's copy of these may be out of date.

    @property
    def set_aside(self) -> list[Branch]:
        """Returns the log's branches, and this store's own branch while it refuses the log."""
        seen, refused = self._high_water.seen, self._refused_for
        own = refused[1] if refused and refused[0] is seen else ()
        return list(dict.fromkeys([*seen.set_aside, *own]))

    async def check(self, state: LogState, before: LogState) -> bool:
        """Raises an error unless `state`, a read of the log, descends from this store's mark.

        The read must descend both from the mark as it was `before` the read, and from the mark as
        it is now. So the caller must advance the mark before it awaits anything else. The method
        returns True if the read descends from `before` only through an operator's merge.
        """
        mark = before
        try:
            is_merged = await self._ancestors.check(state, mark)
            while state.is_after(seen := self._high_water.seen) and seen is not mark:
                await self._ancestors.check(state, mark := seen)
        except OtherLog:
            if self._refused_for is None or self._refused_for[0] is not mark:
                shared = await self._ancestors.shared_version(state, mark)
                self._refused_for = mark, branches_of(mark, shared, state)
            raise
        self._refused_for = None
        return is_merged

    async def check_other(self, state: LogState, mark: LogState) -> None:
        """Raises unless the store that has this `mark` could follow `state` too."""
        try:
            await self._ancestors.check(state, mark)
        except OtherLog:
            if state.is_another_log(mark):
                raise
            raise OtherLog(
                f"the log has gone backwards from another store's version {mark.version}, or is on"
                " another branch: see `weightrelay branches`, or run `weightrelay restore`"
            ) from None

    async def shares_the_branch(self, mark: LogState) -> bool:
        """Says whether another store's mark is an ancestor or a descendant of this store's."""
        try:
            return not await self._ancestors.check(self._high_water.seen, mark)
        except BadLog as error:
            return not isinstance(error, OtherLog)

    async def adopt(self, other: LogState) -> None:
        """Advances this store's mark to another store's, if that is later on the same branch."""
        while other.is_after(mark := self._high_water.seen):
            if not await self._ancestors.descends(other, mark):
                return
            if self._high_water.seen is mark:
                self._high_water.adopt(other)
                return

    async def descends(self, state: LogState, mark: LogState) -> bool:
        return await self._ancestors.descends(state, mark)

    async def _has_old_commit(self, state: LogState, entry: Entry) -> bool:
        """Says whether `entry` is a commit of `state`, by etcd's history or else by the manifests.

        The history is evidence about a state only if it contains that state's head too. A restore
        doesn't rewrite the history, so the entries before the last restore may be another branch's.
        """
        return (
            state.restored <= entry.version <= state.version
            and await self._log.committed(entry.version) == entry
            and await self._log.committed(state.version) == state.head
        ) or await is_in_a_chain(self._stores.supply, state, entry)

    async def keep_links(self) -> None:
        """Fetches and saves whichever links of the mark's ancestry this store still lacks."""
        await asyncio.sleep(_KEEP_EVERY_S)
        if now_s() - self._checked_all_at_s > _CHECK_ALL_EVERY_S:
            self._complete_from, self._checked_all_at_s = None, now_s()
        seen, segments = self._high_water.seen, set[int]()
        if not seen.links or seen.links[-1] == self._complete_from:
            return
        with suppress(Unavailable):  # The next pass tries again.
            try:
                async with aclosing(self._ancestors.links(seen)) as links:
                    async for link in links:
                        if link == self._complete_from:
                            break
                        segments.add(segment_of(link))
            except Missing as error:
                logger.warning("%s, so a store from before them would stay out", error)
            self._complete_from = seen.links[-1]
            self.changed_segments |= segments
        await in_thread(None, self._files.save)

    async def get_links(self, request: web.Request) -> web.Response:
        segment = int(request.match_info["segment"])
        if "bucket" in request.query:
            links = [it for read in self._in_bucket for it in await read(segment)]
        else:
            links = await in_thread(None, self._files.read, segment)
        return web.Response(body=messages.encode(links))
