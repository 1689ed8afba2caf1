"""This module decides what a store or a relay may delete.

An answer that allows a deletion stays true however old `state` has become.
"""

from collections.abc import Container

from weightrelay.codec.piece import Attempt
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Manifest


def is_garbage(attempt: Attempt, state: LogState, chain: Container[Attempt] | None) -> bool:
    """Says whether an attempt's files may be deleted. `chain` holds the attempts of all the
    retained versions, or is None if they aren't known."""
    if state.is_set_aside(attempt):
        return False
    if attempt.version > state.version:
        return attempt.fence < state.fence  # A fenced attempt can no longer commit.
    return state.has_released(attempt.version) or (chain is not None and attempt not in chain)


def is_superseded(attempt: Attempt, state: LogState) -> bool:
    """Says whether this attempt's compacted keyframe is not in the log, and never can be."""
    named = [*(it.entry for it in state.kept_keyframes), *filter(None, [state.compacting])]
    is_named = any(entry.attempt == attempt for entry in named)
    if (
        is_named
        or not named
        or any(it.keyframes[0].entry.attempt == attempt for it in state.lasting)
        or any(k.entry.attempt == attempt for it in state.set_aside for k in it.chain.keyframes)
    ):
        return False
    return attempt.version < named[-1].version or attempt.version <= state.given_up


def compaction_bytes(state: LogState, manifest: Manifest) -> int:
    """Returns the recorded size of this version's keyframe, or an estimate from the newest."""
    for keyframe in state.kept_keyframes:
        if keyframe.entry == manifest.entry:
            return keyframe.size_bytes
    return min([manifest.layout.size_bytes, *(it.size_bytes for it in state.keyframes[-1:])])


def older_chain_bytes(state: LogState) -> int:
    """Returns the size of what the head doesn't need: all before the newest keyframe."""
    if not state.keyframes:
        return 0
    ends = [(chain.keyframes[0].entry, chain.head) for chain in state.ended]
    ends.append((state.keyframes[0].entry, state.keyframes[-1].entry))
    deltas_bytes = sum(last.total_bytes - first.total_bytes for first, last in ends)
    return sum(keyframe.size_bytes for keyframe in state.kept_keyframes[:-1]) + deltas_bytes


def is_sent(state: LogState, version: int, send_every: int) -> bool:
    """Says whether relays download this version's keyframe, instead of compacting their own."""
    previous = max((k.version for k in state.keyframes if k.version < version), default=version)
    return version // send_every > previous // send_every
