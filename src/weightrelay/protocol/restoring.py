"""The two changes of the log that make up a restore, and the state from which a restore goes on.

The first change fences off every publisher and stops all reads. The second commits the restored
version, with what the stores last saw the log keep. `operations/restore.py` makes both.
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
    """The epoch is the new fence, so every later version's name tells how high epochs have been."""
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
    """By its head first: a log that has gone back makes up its revisions with new fences.

    Such a log may also keep versions again that another state has released, and stores deleted.
    And it may have lost a keep, and have had one other change of the keeps in its place.

    So the keeps are those of the states that have seen the most changes of them. Those can't have
    let go of a version that came after their own heads, so such a keep stays too.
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
    """Newest first, without the rivals for a number under which a store saw another committed.

    A rival may have the higher fence, if its publisher took that in a log that had gone back.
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
