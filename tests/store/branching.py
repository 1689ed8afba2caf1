"""Builds linked states of the log, as etcd would hold them, with no etcd."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from weightrelay.codec.piece import Attempt
from weightrelay.protocol.ancestry import linked, segment_of
from weightrelay.protocol.committing import commit, take_fence
from weightrelay.protocol.keeps import add_keep
from weightrelay.protocol.log import Chain, Link, LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.protocol.restoring import begin_restore, finish_restore


class Branches:
    """Remembers every link that it has made, on any branch."""

    def __init__(self) -> None:
        self.all_links: dict[Link, None] = {}
        self._count = 0

    def change(self, state: LogState, change: Callable[[LogState], LogState]) -> LogState:
        return self._noted(linked(state, change(state)))

    def fence(self, state: LogState) -> LogState:
        return self.change(state, partial(take_fence, token=self._next(), lease_s=15.0))

    def publish(self, state: LogState, up_to: int) -> LogState:
        """A new publisher commits deltas, with weights that no other branch has."""
        state = self.fence(state)
        while state.version < up_to:
            entry = self._entry(state.version + 1, state.fence)
            state = self.change(
                state, partial(commit, token=state.fence_holder, entry=entry, base=state.head)
            )
        return state

    def keep_the_head(self, state: LogState) -> LogState:
        assert state.head
        return self.change(state, partial(add_keep, keep=Chain(state.keyframes[-1:], state.head)))

    def restore(self, parent: LogState, version: int) -> LogState:
        """It runs on an empty etcd, and hears of no other state than `parent`."""
        begun = begin_restore(LogState("test"), token := self._next(), 50, 50, 15.0)
        entry = self._entry(version, begun.fence)
        carried = replace(parent, skipped=version - 1 - parent.version)
        finished = finish_restore(begun, token, entry, parent.keyframes, carried)
        return self._noted(linked(parent, finished))

    async def links(self, segment: int) -> list[Link]:
        return [it for it in self.all_links if segment_of(it) == segment]

    def _noted(self, state: LogState) -> LogState:
        self.all_links |= dict.fromkeys(state.links)
        return state

    def _entry(self, version: int, fence: int) -> Entry:
        return Entry(Attempt(version, fence, nonce := self._next()), f"hash {nonce}", b"", version)

    def _next(self) -> int:
        self._count += 1
        return self._count
