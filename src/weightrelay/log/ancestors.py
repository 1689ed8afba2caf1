"""This module proves that one state of the log descends from another, by the log's hash chain.

`protocol/ancestry.py` defines the chain's links and the rule. A link is looked for in the state
itself, then in this node's own files, and then in each other source in turn: etcd, the other stores
and any bucket. A `mark` is a store's high-water mark, the latest state that it has seen.
"""

from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from typing import Literal

from weightrelay.codec.piece import Attempt
from weightrelay.errors import BadLog, Missing, OtherLog, Unavailable, WeightRelayError
from weightrelay.log.link_files import LinkFiles
from weightrelay.protocol.ancestry import Walk, judge, other_branch, place_of, recent_links
from weightrelay.protocol.log import (
    Link,
    LogState,
    Place,
    another_log,
    check_cluster,
    check_follows,
    gone_backwards,
)
from weightrelay.protocol.manifest import Entry
from weightrelay.runtime.recent import Recent
from weightrelay.runtime.threads import in_thread

# A source returns the links that it has of the segment with the given number.
Source = Callable[[int], Awaitable[list[Link]]]
# This callback says whether a commit belongs to the state's history. It is the fallback for a
# commit that the hash chain doesn't reach, because the commit is older than the chain or links are
# lost.
OldCommits = Callable[[LogState, Entry], Awaitable[bool]]
_REFUTED_PLACES = 16


class Ancestors:
    def __init__(
        self,
        sources: Callable[[], Sequence[Source]],
        has_old_commit: OldCommits,
        files: LinkFiles | None = None,
    ) -> None:
        self._sources, self._has_old_commit, self._files = sources, has_old_commit, files
        # For each place, this caches the newest link that was proven not to descend from the place.
        # Without the cache, a store that refuses a growing log would walk that whole log at each
        # read.
        self._refuted = Recent[Place, Link](_REFUTED_PLACES)

    async def check(self, state: LogState, mark: LogState) -> bool:
        """Raises an error unless a store with the high-water `mark` may follow `state`.

        The error is a plain BadLog if `state` is an ancestor of the mark, and OtherLog if the two
        are on different branches. Fences and revisions can be compared only along one branch. The
        method returns True if the caller must ignore those numbers, because an operator has merged
        the mark's branch into the log.
        """
        check_cluster(state, mark.cluster)
        try:
            check_follows(state, mark)
        except BadLog as error:
            if state.restoring or isinstance(error, OtherLog) or not mark.head:
                raise
            if not state.links or await self.descends(mark, state):
                raise
            if await self._has_merged(state, place_of(mark)):
                return True
            raise other_branch(mark, has_gone_back=True) from None
        if mark.origin and not state.origin:
            raise gone_backwards(state, mark.origin.version)
        if not await self.descends(state, mark):
            raise another_log() if state.is_another_log(mark) else other_branch(mark)
        return False

    async def _has_merged(self, state: LogState, place: Place) -> bool:
        link = await self._link_to(state, place)
        return isinstance(link, Link) and place in link.merged

    async def descends(self, state: LogState, mark: LogState) -> bool:
        """Says whether `state` provably has all the commits and keeps of `mark`.

        Raises Unavailable if the answer needs a link that only an unreachable source may have.
        """
        # If a store's mark was corrupt, only the log's origin may be left of it.
        if mark.head is None:
            attempts = {state.origin, *(it.attempt for it in state.named)}
            return mark.origin is None or mark.origin in attempts
        if (place := place_of(mark)) == place_of(state):
            return True
        if link := await self._link_to(state, place):
            return True
        return (link is None or not mark.links) and await self._descends_unlinked(state, mark)

    async def _link_to(self, state: LogState, place: Place) -> Link | Literal[False] | None:
        """Returns the newest link of `state` that has `place` or merges it. The result is False if
        there provably is no such link, and None if the links don't reach back far enough."""
        with suppress(Missing):
            async with aclosing(self.links(state)) as links:
                async for link in links:
                    verdict = False if link == self._refuted.get(place) else judge(link, place)
                    if verdict is False:
                        self._refuted[place] = recent_links(state)[-1]
                    if verdict is not None:
                        return verdict and link
        return None

    async def _descends_unlinked(self, state: LogState, mark: LogState) -> bool:
        """Checks descent without links: `state` must have the mark's head commit and its keeps.

        A mark in one of the first five formats is exempt from the comparison of keeps within its
        own epoch, because `check_follows` already detects a lost keep there.
        """
        assert mark.head is not None
        has_keeps = {*mark.keeps, *mark.set_aside} <= {*state.keeps, *state.set_aside}
        return (has_keeps or (not mark.links and state.epoch == mark.epoch)) and (
            mark.head in state.named or await self._has_old_commit(state, mark.head)
        )

    async def shared_version(self, state: LogState, mark: LogState) -> int:
        """Returns the last version that is provably the same commit in `state` and in `mark`. The
        search covers only the versions that `mark` retains, and returns 0 if none is shared."""
        own = await self._commits(mark, mark.oldest_kept)
        shared = own & await self._commits(state, mark.oldest_kept)
        return max((it.version for it in shared), default=0)

    async def _commits(self, state: LogState, oldest: int) -> set[Attempt]:
        commits = {chain.head.attempt for chain in state.chains}
        with suppress(Missing):
            async with aclosing(self.links(state)) as links:
                async for link in links:
                    if link.place.head is None or link.place.version < oldest:
                        break
                    commits.add(link.place.head)
        return commits

    async def links(self, state: LogState) -> AsyncGenerator[Link]:
        """Yields the state's links, newest first. Raises Missing if no source has the next."""
        walk = Walk(state)
        for link in walk.take(recent_links(state)):
            yield link
        while (segment := walk.segment) is not None:
            for link in await self._continue(walk, segment):
                yield link

    async def _continue(self, walk: Walk, segment: int) -> list[Link]:
        if self._files and (links := walk.take(await in_thread(None, self._files.read, segment))):
            return links
        failure = None
        for source in self._sources():
            try:
                links = walk.take(await source(segment))
            except WeightRelayError as error:
                failure = error
                continue
            if links:
                if self._files:
                    self._files.note(links)
                    await in_thread(None, self._files.save)
                return links
        if failure:
            raise Unavailable(f"some of the log's links are out of reach: {failure}")
        raise Missing("some of the log's links are lost")
