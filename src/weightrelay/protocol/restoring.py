"""This module has the two changes of the log that make up a restore, and picks what to restore.

The first change fences off every publisher, and makes every node refuse reads of the log. The
second commits the restored version, together with the retained versions that the stores last saw in
the log. `operations/restore.py` makes both changes.
"""

from collections.abc import Iterable, Sequence

import msgspec

from weightrelay.codec.piece import Attempt
from weightrelay.errors import Fenced
from weightrelay.protocol.compacting import released_before
from weightrelay.protocol.keeps import in_order, with_keeps
from weightrelay.protocol.log import Keyframe, LogState, changed
from weightrelay.protocol.manifest import Entry


def begin_restore(
    state: LogState, token: int, seen_epoch: int, seen_fence: int, lease_s: float
) -> LogState:
    """Begins a restore with a new fence and a new epoch. The two get the same number, so the fence
    in any later version's name is an upper bound on the epochs so far."""
    if state.fence_holder == token:
        return state
    fence = max(state.epoch, seen_epoch, state.fence, seen_fence) + 1
    return changed(
        state,
        epoch=fence,
        fence=fence,
        fence_holder=token,
        restoring=True,
        lease_s=lease_s,
        prepared=None,
    )


def last_seen(seen: Sequence[LogState]) -> LogState:
    """Merges the stores' high-water marks into the state from which a restore continues.

    The mark with the highest head is the basis. Revisions decide only ties, because a log that has
    gone backwards gains revisions again with each new fence.

    Such a log may also list versions that another state has released, and that stores have deleted.
    So the result takes the highest floor of the epoch.

    Such a log may also have lost a keep, and have had another change of the keeps in its place. So
    the result has the keeps of all the states with the highest `keeps_revision`. Those states can't
    have let go of a version later than their own heads, so a keep of such a version stays too.
    """
    last = max(
        seen,
        key=lambda it: (it.head.attempt if it.head else Attempt(0, 0, 0), it.epoch, it.revision),
    )
    floor = max(it.oldest_kept for it in seen if it.epoch == last.epoch)
    revision = max(it.keeps_revision for it in seen if it.epoch == last.epoch)
    rivals = [it for it in seen if (it.epoch, it.keeps_revision) == (last.epoch, revision)]
    later = (it for it in last.keeps if it.head.version > min(each.version for each in rivals))
    keeps = in_order([*(keep for it in rivals for keep in it.keeps), *later])
    last = msgspec.structs.replace(with_keeps(last, keeps), keeps_revision=revision)
    released = [it for it in last.kept_keyframes if it.version <= floor]
    return released_before(last, released[-1]) if released else last


def best_to_restore(attempts: Iterable[Attempt], seen: Iterable[LogState]) -> list[Attempt]:
    """Returns the attempts that a restore may use, newest first.

    An attempt is left out if a store saw a different attempt committed under the same version. The
    attempt that is left out may have the higher fence, if its publisher took the fence in a log
    that had gone backwards.
    """
    heads = {state.head.attempt for state in seen if state.head}
    taken = {head.version for head in heads}
    return sorted((it for it in attempts if it in heads or it.version not in taken), reverse=True)


def finish_restore(
    state: LogState,
    token: int,
    entry: Entry,
    keyframes: tuple[Keyframe, ...],
    carried: LogState | None = None,
) -> LogState:
    """Commits the restored version. The origin, older chains, gaps, keeps, branches that are set
    aside and any rollback are taken from `carried`."""
    if state.head == entry:
        return state
    if state.fence_holder != token:
        raise Fenced("another restore has taken over: let it finish")
    carried = carried or LogState(state.cluster)
    return changed(
        state,
        restoring=False,
        restored=entry.version,
        head=entry,
        keyframes=keyframes,
        compacting=None,
        ended=carried.ended,
        skipped=carried.skipped,
        earlier_gaps=carried.earlier_gaps,
        keeps=carried.keeps,
        keeps_revision=carried.keeps_revision,
        hold=carried.hold,
        last_hold=carried.last_hold,
        pinned=carried.pinned,
        rolling_back_to=carried.rolling_back_to,
        spared=carried.spared,
        origin=carried.origin or entry.attempt,
        set_aside=carried.set_aside,
    )
