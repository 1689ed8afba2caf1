"""This module defines the log's hash chain, and the rule by which a store follows a log.

Every change of the log adds a *link*, which contains the hash of the previous link. The parent of a
restore's link is the last state that the stores saw, whatever etcd held. A link can be fetched from
any source, because the next link's hash of it proves that it is genuine.

A store's `Place` is what the store could lose by following a log: its head, with every commit
before the head, and the kept versions. A store follows a log only if some link of that log has the
store's place. Fences and compactions that only this store saw are ignored, as they hold no weights.

A store on any other branch refuses the log and deletes nothing, until an operator *merges* that
branch with `restore` or `branches --rejoin`. The merging link names the store's place, and the same
change sets the branch's versions aside. No store deletes those versions until an operator releases
them.
"""

from collections.abc import Iterable

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from weightrelay.errors import Missing, OtherLog
from weightrelay.protocol.log import Branch, Chain, Link, LogState, Place, changed

# A state carries this many links, ending with its own. So a store that is only a few changes
# behind, as it is during a commit, proves descent without any request.
RECENT_LINKS = 8
# Links are stored and fetched in segments of this many consecutive depths.
SEGMENT_LINKS = 256
_HASH_BYTES = 16


def hash_of(link: Link) -> bytes:
    return _digest(link)


def segment_of(link: Link) -> int:
    return link.depth // SEGMENT_LINKS


def place_of(state: LogState) -> Place:
    """Returns the state's place. The place includes how often the keeps have changed. Otherwise
    keeping a version, letting it go and keeping it again would give the first keep's place again.
    """
    kept = [it.head.attempt for it in (*state.keeps, *(each.chain for each in state.set_aside))]
    digest = _digest((state.keeps_revision, kept)) if kept else b""
    return Place(state.head.attempt if state.head else None, digest)


def recent_links(state: LogState) -> tuple[Link, ...]:
    """Returns the links that the state carries, oldest first.

    A new log carries no links, and nor does a log in one of the first five formats. The chain of
    such a log begins with a parentless link, which every node derives from the state alike.
    """
    return state.links or (Link(0, b"", place_of(state), b""),)


def linked(parent: LogState, state: LogState, merged: Iterable[Place] = ()) -> LogState:
    """Returns `state` with a link that makes it the next change after `parent`."""
    earlier, state = recent_links(parent), replace(state, links=(), unused=())
    last, places = earlier[-1], tuple(dict.fromkeys(merged))
    link = Link(last.depth + 1, hash_of(last), place_of(state), _digest(state), places)
    return replace(state, links=(*earlier, link)[-RECENT_LINKS:])


class Walk:
    """Follows a state's links back to the first, through segments that the caller fetches."""

    def __init__(self, state: LogState) -> None:
        last = recent_links(state)[-1]
        self._wanted, self._depth = hash_of(last), last.depth

    @property
    def segment(self) -> int | None:
        """Returns the segment of the next link, or None once the walk has reached the first."""
        return self._depth // SEGMENT_LINKS if self._wanted and self._depth >= 0 else None

    def take(self, links: Iterable[Link]) -> list[Link]:
        """Returns those of `links` that continue the walk, newest first, and ignores the rest."""
        by_hash, taken = {hash_of(it): it for it in links}, []
        while link := by_hash.get(self._wanted):
            taken.append(link)
            self._wanted, self._depth = link.parent, link.depth - 1
        return taken


def judge(link: Link, place: Place) -> bool | None:
    """Says whether a log with this link has passed through `place`, or None if only older links can
    tell. Versions only grow along a chain, so a link below the place's version gives False."""
    if place == link.place or place in link.merged:
        return True
    return False if link.place.version < place.version else None


def branches_of(mark: LogState, shared_version: int, state: LogState) -> tuple[Branch, ...]:
    """Returns the branches to set aside before a store with this `mark` may follow `state`.

    They hold the mark's versions after the last commit that the two share, and any version that the
    mark keeps or has set aside and `state` doesn't. Each branch includes the keyframe and deltas
    that its versions are built from.
    """
    branches = []
    for chain in (it for it in mark.chains if it.head.version > shared_version):
        first = max(shared_version + 1, chain.floor)
        floor = max(it.version for it in chain.keyframes if it.version <= first)
        keyframes = tuple(it for it in chain.keyframes if it.version >= floor)
        branches.append(Branch(first, Chain(keyframes, chain.head)))
    kept = {it.head for it in state.keeps}
    branches += (Branch(it.head.version, it) for it in mark.keeps if it.head not in kept)
    return tuple(it for it in (*branches, *mark.set_aside) if it not in state.set_aside)


def merge(state: LogState, mark: LogState, shared_version: int) -> LogState:
    """Sets a store's branch aside, which lets that store follow the log again."""
    set_aside = (*state.set_aside, *branches_of(mark, shared_version, state))
    return linked(state, changed(state, set_aside=set_aside), [place_of(mark)])


def release_branch(state: LogState, name: str) -> LogState:
    """Lets the stores delete the versions that were set aside under this name."""
    rest = tuple(it for it in state.set_aside if it.name != name)
    return state if rest == state.set_aside else changed(state, set_aside=rest)


def find_branch(branches: Iterable[Branch], name: str) -> Branch:
    named = [it for it in branches if it.name == name]
    if not named:
        raise Missing(f"no branch {name} is set aside: `weightrelay branches` lists those that are")
    return min(named, key=lambda it: it.first)


def other_branch(mark: LogState, has_gone_back: bool = False) -> OtherLog:
    return OtherLog(
        f"the log {'has gone backwards and ' if has_gone_back else ''}does not descend from this"
        f" store's version {mark.version}, so the store sets its versions aside and stays out: if"
        " they are right, give every store its right --data-root and run `weightrelay restore`; if"
        " not, see `weightrelay branches`"
    )


def _digest(value: object) -> bytes:
    return blake3(msgspec.msgpack.encode(value)).digest(_HASH_BYTES)
