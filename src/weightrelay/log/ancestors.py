"""Proves that one state of the log descends from another, fetching the links between them.

`protocol/ancestry.py` has the rule. Links come from the state itself, then from this node's own
files, and then from each other source in turn: etcd, the other stores and any bucket.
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

Source = Callable[[int], Awaitable[list[Link]]]  # Given a segment, it returns the links it has.
# Whether a commit that no link reaches, as it is too old or links are lost, is one of this state's.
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
        # For each place, the last link that was proven not to lead to it. That spares a store that
        # refuses a growing log from walking all of that log at each read.
        self._refuted = Recent[Place, Link](_REFUTED_PLACES)

    async def check(self, state: LogState, mark: LogState) -> bool:
        """Raises unless a store with this `mark` may follow `state`.

        The error is a plain BadLog if `state` is from the mark's own past, and OtherLog if the two
        are on different branches. Fences and revisions can be compared only along one branch, so
        they decide nothing between two. It returns True if they are to be ignored for that reason,
        because an operator has merged the mark's branch.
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

        Raises Unavailable if the answer needs a link that only a silent source may have.
        """
        if mark.head is None:  # If a store's mark was damaged, only its origin may be left.
            attempts = {state.origin, *(it.attempt for it in state.named)}
            return mark.origin is None or mark.origin in attempts
        if (place := place_of(mark)) == place_of(state):
            return True
        if link := await self._link_to(state, place):
            return True
        return (link is None or not mark.links) and await self._descends_unlinked(state, mark)

    async def _link_to(self, state: LogState, place: Place) -> Link | Literal[False] | None:
        """Returns the last link that has or merges this place, False if there provably is none,
        and None if the links don't reach back that far."""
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
        """Looks for the mark's head among the state's commits, and compares their keeps.

        For a mark of the first five formats, `check_follows` notices a keep lost in its epoch.
        """
        assert mark.head is not None
        has_keeps = {*mark.keeps, *mark.set_aside} <= {*state.keeps, *state.set_aside}
        return (has_keeps or (not mark.links and state.epoch == mark.epoch)) and (
            mark.head in state.named or await self._has_old_commit(state, mark.head)
        )

    async def shared_version(self, state: LogState, mark: LogState) -> int:
        """Returns the last version that provably is the same commit in both. The search ends below
        the versions that `mark` keeps, and then returns 0."""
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
        """Yields the state's links, newest first. Raises Missing for one that no source has."""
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
