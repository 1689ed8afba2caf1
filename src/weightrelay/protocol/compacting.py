"""This module has the changes of the log that record a compacted keyframe and release old versions.

A compaction takes two changes. The first names the version, so that every store compacts the same
version. The second records the keyframe once two machines hold it, and releases older chains, which
lets the stores delete them.
"""

from operator import attrgetter

import msgspec

from weightrelay.errors import Corrupt
from weightrelay.protocol.log import Chain, Keyframe, LogState, changed
from weightrelay.protocol.manifest import Entry


def version_to_compact(state: LogState, every: int) -> int | None:
    """Returns the version to compact next, or None if no compaction is due.

    A compaction is due once the chain has `every` deltas, or its deltas outweigh a keyframe. Stores
    that are late choose an older version than the head. The older chain stays until the last
    `every` versions can be built from the new keyframe, so compacting the head would need room for
    one more delta for each version by which the stores are late.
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
    """Names `entry`, by default the head, as the next keyframe, if a compaction is due."""
    entry = entry or state.head
    if entry is None or version_to_compact(state, every) is None:
        return state
    if entry.version <= max(state.keyframes[-1].version, state.given_up):
        return state
    return changed(state, compacting=entry)


def record_keyframe(state: LogState, keyframe: Keyframe, every: int = 1) -> LogState:
    """Records a compacted keyframe, and releases older chains. Call this only once two machines
    hold the keyframe and the deltas after it."""
    if state.compacting != keyframe.entry or state.is_older_chain_pinned:
        return state
    state = changed(state, keyframes=(*state.keyframes, keyframe), compacting=None)
    return released_before(state, _oldest_to_keep(state, every))


def expire_ended_chains(state: LogState, every: int) -> LogState:
    """Releases the chains that the last `every` versions don't need. If the trainer sends many
    keyframes, no compaction runs, so nothing else would release those chains."""
    if not state.ended:
        return state
    return release_older_chain(state, _oldest_to_keep(state, every), every)


def _oldest_to_keep(state: LogState, every: int) -> Keyframe:
    """Returns the oldest keyframe to retain while the disks have room.

    The keyframe before the newest stays, for nodes that are still fetching it. Older keyframes stay
    too, as far back as the last `every` versions need. That is because large deltas trigger an
    early compaction, and those are the versions that an operator is likely to roll back.
    """
    kept = state.kept_keyframes
    # The numbers that a restore skipped don't count as versions.
    if state.restored > state.version - every + 1:
        return kept[0]
    return min(state.oldest_needed(every), kept[-2], key=attrgetter("version"))


def release_older_chain(state: LogState, kept: Keyframe, versions: int = 1) -> LogState:
    """Releases all before `kept`, unless the last `versions` versions or a rollback need any."""
    if kept not in state.kept_keyframes[1:] or kept.version > state.oldest_needed(versions).version:
        return state
    return changed(released_before(state, kept))


def released_before(state: LogState, oldest: Keyframe) -> LogState:
    """Returns the state without the versions before `oldest`. Versions are released only from the
    old end, because readers tell from the floor alone that their keyframe has been released."""
    if state.head is None or oldest.version > state.version:
        raise Corrupt("the log names a keyframe that is later than its head")
    *ended, current = (
        Chain(tuple(it for it in chain.keyframes if it.version >= oldest.version), chain.head)
        for chain in state.chains
        if chain.head.version >= oldest.version
    )
    return msgspec.structs.replace(state, ended=tuple(ended), keyframes=current.keyframes)


def supersede_compaction(state: LogState) -> LogState:
    """Abandons the current compaction, because no second store has room for its keyframe.

    A store that has finished the keyframe may then delete it. The next compaction must be of a
    later version than the current head. If the same version could be named again, its keyframe
    might be recorded on the strength of an old answer from a store that has since deleted it.
    """
    if state.compacting is None:
        return state
    return changed(state, compacting=None, given_up=state.version)
