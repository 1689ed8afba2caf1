"""This module has the changes by which a publisher or a rollback takes the fence and commits.

The fence is a fencing token: only its holder can commit, and taking it aborts every earlier
attempt. A rollback also leaves a *hold*, which keeps the trainer from taking the fence back until
an operator lifts the hold.
"""

import msgspec

from weightrelay.errors import BadLog, Fenced, Unavailable
from weightrelay.protocol.log import (
    RESTORE_ADVICE,
    Keyframe,
    LogState,
    Prepared,
    changed,
    has_decided,
)
from weightrelay.protocol.manifest import Entry


def take_fence(
    state: LogState,
    token: int,
    lease_s: float,
    *,
    replacing: int | None = None,
    rolling_back_to: int | None = None,
    after_rollback: int | None = None,
) -> LogState:
    """Gives the fence to `token`, which aborts every earlier attempt.

    With `replacing`, the change succeeds only if that token still holds the fence. A rollback's
    hold begins here and not at its commit, because losing the fence stops the trainer, and a
    restarted trainer would take the fence back.
    """
    if state.fence_holder == token:
        return state
    if state.restoring:
        raise BadLog(f"a restore of the log has not finished: wait for it, or {RESTORE_ADVICE}")
    if replacing is not None:
        check_fence(state, replacing)
    if state.prepared:  # The prepared version may have been served before the log went backwards.
        raise Unavailable(
            f"version {state.prepared.entry.version} is being committed, which the stores do as"
            " soon as the bucket takes their mark"
        )
    if rolling_back_to is None:
        check_not_held(state, after_rollback)
    former_s = max(state.former_lease_s, state.lease_s if state.lease_s > lease_s else 0.0)
    return changed(
        state,
        fence=state.fence + 1,
        fence_holder=token,
        lease_s=lease_s,
        former_lease_s=former_s,
        pinned=None if rolling_back_to is None else state.find(rolling_back_to)[1].version,
        rolling_back_to=rolling_back_to or 0,
        spared=tuple(it for it in state.spared if it.head.version == rolling_back_to),
        hold=0 if rolling_back_to is None else next_hold(state, rolling_back_to),
        last_hold=max(state.hold, state.last_hold),
    )


def next_hold(state: LogState, rolling_back_to: int) -> int:
    """Returns the number of a rollback's hold, which no earlier rollback has used.

    It is normally the number of the version that the rollback makes. Numbers are unique so that an
    `after_rollback` left in a trainer's script can't lift a later hold. A retry of the same
    rollback keeps its number.
    """
    is_repeated = state.is_rolling_back and state.rolling_back_to == rolling_back_to
    unused = state.hold if is_repeated else max(state.hold, state.last_hold) + 1
    return max(state.version + 1, unused)


def lift_hold(state: LogState) -> LogState:
    return changed(state, hold=0, last_hold=state.hold) if state.hold else state


def check_not_held(state: LogState, after_rollback: int | None = None) -> None:
    if state.hold not in (0, after_rollback):
        advice = hold_advice(state.hold, is_rolling_back=state.is_rolling_back)
        raise Fenced(f"a rollback has stopped publishing, so that no restart undoes it: {advice}")


def hold_advice(hold: int, *, is_rolling_back: bool = False) -> str:
    first = "it has not finished, so wait for it, or run it again if it has failed. After that, "
    return (first if is_rolling_back else "") + (
        f"load a good checkpoint, and then say after_rollback={hold} (--after-rollback {hold}), or"
        " run `weightrelay unhold`"
    )


def check_fence(state: LogState, token: int) -> None:
    if state.fence_holder != token:
        check_not_held(state)
        raise Fenced("another publisher has taken over this cluster: stop one of the two")


def commit(state: LogState, token: int, entry: Entry, base: Entry | None) -> LogState:
    if has_decided(state, entry):
        return state
    _check_may_commit(state, token, entry, base)
    return _committed(state, entry, is_keyframe=base is None)


def prepare(state: LogState, token: int, entry: Entry, base: Entry | None) -> LogState:
    """Prepares a commit. A cluster with a bucket commits in two phases, and this is the first.

    Between the phases the bucket gets a high-water mark. If the log later loses a version that was
    served, the log is either behind that mark, and is refused, or still has the version prepared.
    In the second case nobody can take the fence until the version is committed again. Either way
    the version's number can't be reused for other weights, whatever the disks have lost.
    """
    if has_decided(state, entry):
        return state
    _check_may_commit(state, token, entry, base)
    return changed(state, prepared=Prepared(entry, is_keyframe=base is None))


def commit_prepared(state: LogState, marked: Prepared) -> LogState:
    """Completes a prepared commit. Any store may do this once the bucket has the mark."""
    if state.prepared != marked:
        return state
    return _committed(state, marked.entry, is_keyframe=marked.is_keyframe)


def _check_may_commit(state: LogState, token: int, entry: Entry, base: Entry | None) -> None:
    check_fence(state, token)
    if state.prepared or entry.version != state.version + 1 or base not in (None, state.head):
        raise BadLog(f"the head moved under this publisher's fence: {RESTORE_ADVICE}")


def _committed(state: LogState, entry: Entry, *, is_keyframe: bool) -> LogState:
    if is_keyframe:
        keyframe = Keyframe(entry, entry.total_bytes, compacted=False)
        state = msgspec.structs.replace(
            state, ended=state.chains, keyframes=(keyframe,), compacting=None
        )
    origin = state.origin or entry.attempt
    return changed(unpinned(state), head=entry, former_lease_s=0.0, prepared=None, origin=origin)


def unpinned(state: LogState) -> LogState:
    return msgspec.structs.replace(state, pinned=None, rolling_back_to=0, spared=())
