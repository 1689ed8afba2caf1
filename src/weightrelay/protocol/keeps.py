"""This module adds and removes the versions that an operator keeps, and computes their size.

A *keep* is one keyframe and the deltas that lead to the kept version. It is copied from the recent
chains while the log still has them. Adding a keep and releasing old versions change the same
record, so they can't race. Either the keep comes first, and no later state shows its files as
garbage, or the keep finds that the version is gone.
"""

from collections.abc import Iterable

from msgspec.structs import replace
from rich.filesize import decimal

from weightrelay.errors import NoSpace
from weightrelay.protocol.log import Chain, LogState

# Every worker gets the whole state with each read of the head, and a keep adds about 270 bytes.
MAX_KEEPS = 64
# A store needs room for the last two keyframes, and for the keyframe that is being compacted.
_WORKING_KEYFRAMES = 3


def add_keep(state: LogState, keep: Chain) -> LogState:
    """Adds a keep. The state is unchanged if the log has already released the keep's keyframe."""
    if keep.head.version in state.keep_versions:
        return _with_keeps(state, state.keeps)
    if keep.keyframes[0] not in state.kept_keyframes and keep not in state.spared:
        return state
    if len(state.keeps) >= MAX_KEEPS:
        raise NoSpace(f"at most {MAX_KEEPS} versions can be kept: {keeps_advice(state)}")
    return _with_keeps(state, in_order([*state.keeps, keep]))


def remove_keep(state: LogState, version: int) -> LogState:
    return _with_keeps(state, tuple(it for it in state.keeps if it.head.version != version))


def _with_keeps(state: LogState, keeps: tuple[Chain, ...]) -> LogState:
    """Sets the keeps, and makes a new revision even if they are unchanged. Otherwise an opposite
    change that had timed out could still take effect later."""
    state = with_keeps(state, keeps)
    return replace(state, revision=state.revision + 1, keeps_revision=state.keeps_revision + 1)


def with_keeps(state: LogState, keeps: tuple[Chain, ...]) -> LogState:
    """Replaces the keeps. A removed keep moves to `spared` if a rollback has pinned it."""
    pinned = (it for it in state.lasting if it.floor == state.pinned and it not in keeps)
    spared = tuple(it for it in pinned if state.rolling_back_to in (0, it.head.version))
    return replace(state, keeps=keeps, spared=spared)


def in_order(keeps: Iterable[Chain]) -> tuple[Chain, ...]:
    by_version = {keep.head.version: keep for keep in keeps}
    return tuple(by_version[version] for version in sorted(by_version))


def keeps_bytes(*keeps: Chain) -> int:
    """Returns the keeps' size on each store, counting shared keyframes and deltas once."""
    longest = {keep.floor: keep for keep in in_order(keeps)}
    return sum(it.keyframes[0].size_bytes + _deltas_bytes(it) for it in longest.values())


def publishing_bytes(state: LogState, every: int) -> int:
    """Estimates the space that a store needs apart from the keeps, if deltas keep their size."""
    return _WORKING_KEYFRAMES * state.keyframes[-1].size_bytes + 2 * every * mean_delta_bytes(state)


def mean_delta_bytes(state: LogState) -> int:
    count = sum(state.count_between(chain.floor, chain.head.version) for chain in state.chains)
    return sum(map(_deltas_bytes, state.chains)) // max(count, 1)


def _deltas_bytes(chain: Chain) -> int:
    return chain.head.total_bytes - chain.keyframes[0].entry.total_bytes


def room_advice(state: LogState) -> str:
    """Returns advice for full stores, naming only the remedies that would free some space."""
    if state.head is None:
        return ""
    needed = state.oldest_needed(1)
    if needed.version > state.oldest_kept:
        advice = f"`weightrelay prune` gives up the versions before {needed.version}"
    else:
        users = (
            "the head and the rollback need" if state.is_older_chain_pinned else "the head needs"
        )
        size = decimal(state.keyframes[-1].size_bytes)
        advice = f"{users} every recent version, and the next keyframe takes {size} more"
    frees_some = any(keep.floor < needed.version for keep in state.keeps)
    return f"{advice}; {keeps_advice(state)}" if frees_some else advice


def keeps_advice(state: LogState) -> str:
    return f"{name_keeps(state.keep_versions)}, until `weightrelay keep N --let-go`"


def name_keeps(versions: list[int]) -> str:
    plural = "s" if len(versions) > 1 else ""
    return f"`weightrelay keep` holds version{plural} {', '.join(map(str, versions))}"
