"""Proves that one state of the log descends from another, fetching the links between them.

`protocol/ancestry.py` has the rule. Links come from the state itself, then from this node's own
files, and then from each other source in turn: etcd, the other stores and any bucket.
"""

from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import aclosing, suppress

from weightrelay.codec.piece import Attempt
from weightrelay.errors import Missing, Unavailable, WeightRelayError
from weightrelay.log.link_files import LinkFiles
from weightrelay.protocol.ancestry import Walk, judge, place_of, recent_links
from weightrelay.protocol.log import Link, LogState, Place
from weightrelay.protocol.manifest import Entry
from weightrelay.runtime.threads import in_thread

Source = Callable[[int], Awaitable[list[Link]]]  # Given a segment, it returns the links it has.
# Whether a commit from before the log had links is one of this state's.
OldCommits = Callable[[LogState, Entry], Awaitable[bool]]


class Ancestors:
    def __init__(
        self,
        sources: Callable[[], Sequence[Source]],
        has_old_commit: OldCommits,
        files: LinkFiles | None = None,
    ) -> None:
        self._sources, self._has_old_commit, self._files = sources, has_old_commit, files
        # The last link that was proven not to lead to a place. It spares a store that refuses a
        # growing log from walking all of that log at each read.
        self._refuted: tuple[Link, Place] | None = None

    async def descends(self, state: LogState, mark: LogState) -> bool:
        """Says whether `state` provably has all the commits and keeps of `mark`.

        Raises Unavailable if the answer needs a link that only a silent source may have.
        """
        if mark.head is None:  # If a store's mark was damaged, only its origin may be left.
            attempts = {state.origin, *(it.attempt for it in state.named)}
            return mark.origin is None or mark.origin in attempts
        if (place := place_of(mark)) == place_of(state):
            return True
        verdict = None
        with suppress(Missing):
            async with aclosing(self.links(state)) as links:
                async for link in links:
                    verdict = False if (link, place) == self._refuted else judge(link, place)
                    if verdict is not None:
                        break
        if verdict is False:
            self._refuted = recent_links(state)[-1], place
        return bool(verdict) or (not mark.links and await self._descends_from_old(state, mark))

    async def _descends_from_old(self, state: LogState, mark: LogState) -> bool:
        """A mark of the first five formats may be older than the first link. Its head is then
        looked up by its number. Within one epoch `check_follows` notices a lost keep."""
        assert mark.head is not None
        has_keeps = state.epoch == mark.epoch or set(mark.keeps) <= set(state.keeps)
        return has_keeps and (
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
