"""The changes of the log that record a compacted keyframe, and release the versions before it.

A compaction takes two changes. The first names the version, so that every store compacts the same
one. The second records the keyframe once two machines hold it, and releases older chains.
"""

from operator import attrgetter

import msgspec

from weightrelay.errors import Corrupt
from weightrelay.protocol.log import Chain, Keyframe, LogState, changed
from weightrelay.protocol.manifest import Entry


def version_to_compact(state: LogState, every: int) -> int | None:
    """One is due once the chain is long, or outweighs a keyframe.

    Stores that are late don't take the head. The older chain stays until the new keyframe gives
    the last `every` versions, so a disk would need room for that many more deltas as they are late.
    """
    if state.head is None or state.compacting is not None or state.version <= state.given_up:
        return None
    newest = state.keyframes[-1]
    chain_bytes = state.head.total_bytes - newest.entry.total_bytes
    regular = state.version_after(newest.version, every)
    if state.version < regular and chain_bytes < max(newest.size_bytes, 1):
        return None
    due = max(regular, state.oldest_of_last(every), state.given_up + 1)
    return min(due, state.version)


def begin_compaction(state: LogState, every: int, entry: Entry | None = None) -> LogState:
    """Names a committed version as the next keyframe, if one is due. By default it is the head."""
    entry = entry or state.head
    if entry is None or version_to_compact(state, every) is None:
        return state
    if entry.version <= max(state.keyframes[-1].version, state.given_up):
        return state
    return changed(state, compacting=entry)


def record_keyframe(state: LogState, keyframe: Keyframe, every: int = 1) -> LogState:
    """Only once two machines hold it and the chain after it: this releases an older chain."""
    if state.compacting != keyframe.entry or state.is_older_chain_pinned:
        return state
    state = changed(state, keyframes=(*state.keyframes, keyframe), compacting=None)
    return released_before(state, _oldest_to_keep(state, every))


def expire_ended_chains(state: LogState, every: int) -> LogState:
    """A trainer that sends many keyframes leaves no compaction to release the old ones."""
    if not state.ended:
        return state
    return release_older_chain(state, _oldest_to_keep(state, every), every)


def _oldest_to_keep(state: LogState, every: int) -> Keyframe:
    """While disks have room. The keyframe before the newest stays for whoever is still fetching
    that. Large deltas are compacted sooner than `every` versions, and they are what a rollback is
    for. So older keyframes stay too, as far back as the last `every` versions need.
    """
    kept = state.kept_keyframes
    if state.restored > state.version - every + 1:  # Numbers that it skipped are no versions.
        return kept[0]
    return min(state.oldest_needed(every), kept[-2], key=attrgetter("version"))


def release_older_chain(state: LogState, kept: Keyframe, versions: int = 1) -> LogState:
    """Releases all before `kept`, unless this many of the last versions, or a rollback, need it."""
    if kept not in state.kept_keyframes[1:] or kept.version > state.oldest_needed(versions).version:
        return state
    return changed(released_before(state, kept))


def released_before(state: LogState, oldest: Keyframe) -> LogState:
    """Only the oldest ever go: readers learn from the floor alone that their keyframe has."""
    if state.head is None or oldest.version > state.version:
        raise Corrupt("the log names a keyframe that is later than its head")
    *ended, current = (
        Chain(tuple(it for it in chain.keyframes if it.version >= oldest.version), chain.head)
        for chain in state.chains
        if chain.head.version >= oldest.version
    )
    return msgspec.structs.replace(state, ended=tuple(ended), keyframes=current.keyframes)


def supersede_compaction(state: LogState) -> LogState:
    """Lets a store delete a keyframe that it has finished, but that no second store has room for.

    The next compaction is of a later version than the head. If the same one could be named again,
    it might be recorded on the word of a store that has since deleted it.
    """
    if state.compacting is None:
        return state
    return changed(state, compacting=None, given_up=state.version)
