"""The version log: one record, and every change that may be made to it.

etcd stores the record and swaps it only if nobody else has since, so each change here is one
transaction over the head and the fence together. Each is also idempotent: applied to a state that
already shows it, it returns that state. A change that timed out is settled by applying it again.
"""

from collections.abc import Iterable, Sequence
from operator import attrgetter
from typing import Annotated

import msgspec

from weightrelay.codec.piece import Attempt
from weightrelay.errors import BadLog, Corrupt, Fenced, Missing, Unavailable
from weightrelay.protocol.manifest import Entry, Natural

RESTORE_ADVICE = "run `weightrelay restore`"

_Lease = Annotated[float, msgspec.Meta(ge=0, le=86_400)]


class Keyframe(msgspec.Struct, frozen=True, array_like=True):
    entry: Entry
    size_bytes: Natural
    # Made by the stores from a chain. Otherwise the trainer published it without a base.
    compacted: bool

    @property
    def version(self) -> int:
        return self.entry.version


class Chain(msgspec.Struct, frozen=True, array_like=True):
    """The versions from its first keyframe to its head, each a delta on the one before."""

    keyframes: Annotated[tuple[Keyframe, ...], msgspec.Meta(min_length=1)]  # oldest first
    head: Entry

    @property
    def floor(self) -> int:
        return self.keyframes[0].version


class Prepared(msgspec.Struct, frozen=True, array_like=True):
    """A commit that is decided, and waits only for the bucket to have a mark of that."""

    entry: Entry
    is_keyframe: bool


class LogState(msgspec.Struct, frozen=True, array_like=True):
    cluster: str
    epoch: Natural = 0  # raised by each restore
    revision: Natural = 0  # raised by each change
    fence: Natural = 0
    fence_holder: Natural = 0  # a random token, by which a publisher knows the fence as its own
    head: Entry | None = None
    # Those of the head's chain, oldest first. There are usually two: see `record_keyframe`.
    keyframes: tuple[Keyframe, ...] = ()
    compacting: Entry | None = None  # the version that the stores are making a keyframe of
    restoring: bool = False
    # The fence holder's. A worker takes the lesser of this and its own, so they needn't agree.
    lease_s: _Lease = 0.0
    # If that has been shortened, the longer one, by which workers may still be counting.
    former_lease_s: _Lease = 0.0
    # The keyframe that a rollback reads from. It is not released before the next commit or fence.
    pinned: Natural | None = None
    # The head when a compaction was last given up. Only later versions are named for one.
    given_up: Natural = 0
    restored: Natural = 0  # the version that the last restore made. Numbers before it have gaps.
    prepared: Prepared | None = None
    # The version that a rollback makes. Until this hold is lifted, no publisher gets the fence.
    hold: Natural = 0
    # The chains that the trainer's keyframes have ended, oldest first. They are kept only for
    # rollbacks and exports, and for nodes that are still on their way to the last deltas.
    ended: tuple[Chain, ...] = ()
    skipped: Natural = 0  # at most so many of the kept numbers before `restored` are no versions
    # Each version that stays until it is let go, with only the keyframe and deltas that make it.
    # They are in order, and take no part in `chains` or `oldest_kept`. See `protocol/keeps.py`.
    keeps: tuple[Chain, ...] = ()
    keeps_revision: Natural = 0  # raised by each change of those, which no commit can make up

    def __post_init__(self) -> None:
        if (self.head or self.compacting) and not self.keyframes:
            raise Corrupt("the log names a version, and no keyframe to build it from")

    @property
    def version(self) -> int:
        return self.head.version if self.head else 0

    @property
    def decided_version(self) -> int:
        return self.prepared.entry.version if self.prepared else self.version

    @property
    def floor(self) -> int:
        """The oldest version of the head's chain."""
        return self.keyframes[0].version if self.keyframes else 0

    @property
    def chains(self) -> tuple[Chain, ...]:
        """Those of the recent versions, oldest first."""
        return (*self.ended, Chain(self.keyframes, self.head)) if self.head else ()

    @property
    def kept_keyframes(self) -> list[Keyframe]:
        return [*(it for chain in self.ended for it in chain.keyframes), *self.keyframes]

    @property
    def oldest_kept(self) -> int:
        """Every version from this one on can still be rebuilt. Before it, only `keeps` can."""
        return self.ended[0].floor if self.ended else self.floor

    @property
    def is_older_chain_pinned(self) -> bool:
        return any(keyframe.version == self.pinned for keyframe in self.kept_keyframes[:-1])

    @property
    def is_rolling_back(self) -> bool:
        """A rollback has begun and not committed. It may have died."""
        return bool(self.hold) and self.pinned is not None

    @property
    def keep_versions(self) -> list[int]:
        return [keep.head.version for keep in self.keeps]

    def is_in_a_keep(self, version: int) -> bool:
        return any(keep.floor <= version <= keep.head.version for keep in self.keeps)

    def has_released(self, version: int) -> bool:
        """Whether this version's files may be deleted. That is never taken back."""
        return version < self.oldest_kept and not self.is_in_a_keep(version)

    def chains_before(self, version: int) -> tuple[Chain, ...]:
        return tuple(chain for chain in self.chains if chain.head.version < version)

    def find(self, version: int) -> tuple[Chain, Keyframe]:
        """A kept version's chain, and the newest keyframe that it can be built from."""
        for chain in self.chains:
            for keyframe in reversed(chain.keyframes):
                if keyframe.version <= version <= chain.head.version:
                    return chain, keyframe
        for keep in self.keeps:
            if keep.head.version == version:
                return keep, keep.keyframes[0]
        older = "".join(f"{it}, " for it in self.keep_versions if it < self.oldest_kept)
        kept = f"{older}{self.oldest_kept} to {self.version}" if self.head else "none yet"
        raise Missing(f"there is no version {version}: choose one that is kept ({kept})")

    def oldest_needed(self, versions: int) -> Keyframe:
        """The keyframe from which this many of the last versions, and a rollback's, are built."""
        oldest = self.version - versions + 1
        if oldest < self.restored:
            oldest -= self.skipped
        oldest = min(oldest, self.pinned or self.version)
        kept = self.kept_keyframes
        return next((it for it in reversed(kept) if it.version <= oldest), kept[0])

    def is_after(self, other: "LogState") -> bool:
        """Two heads share a revision if the log lost another change, and a commit made it up."""
        place = self.epoch, self.revision, self.version
        return place > (other.epoch, other.revision, other.version)

    def or_later(self, other: "LogState") -> "LogState":
        return other if other.is_after(self) else self


def take_fence(
    state: LogState,
    token: int,
    lease_s: float,
    *,
    replacing: int | None = None,
    rolling_back_to: int | None = None,
    after_rollback: int | None = None,
) -> LogState:
    """Ends every attempt made so far. With `replacing`, only if that token still holds it.

    A rollback's hold begins here and not at its commit, since this is what ends the trainer, whose
    restart would take the fence back. It has a new number each time, so that an `after_rollback`
    that is left in a trainer's script can't lift a later one.
    """
    if state.fence_holder == token:
        return state
    if state.restoring:
        raise BadLog(f"a restore of the log has not finished: wait for it, or {RESTORE_ADVICE}")
    if replacing is not None:
        check_fence(state, replacing)
    if state.prepared:  # It may have been served, and the log have gone back since.
        raise Unavailable(
            f"version {state.prepared.entry.version} is being committed, which the stores do as"
            " soon as the bucket takes their mark"
        )
    if rolling_back_to is None:
        check_not_held(state, after_rollback)
    former_s = max(state.former_lease_s, state.lease_s if state.lease_s > lease_s else 0.0)
    return _changed(
        state,
        fence=state.fence + 1,
        fence_holder=token,
        lease_s=lease_s,
        former_lease_s=former_s,
        pinned=None if rolling_back_to is None else state.find(rolling_back_to)[1].version,
        hold=0 if rolling_back_to is None else state.version + 1,
    )


def lift_hold(state: LogState) -> LogState:
    return _changed(state, hold=0) if state.hold else state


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
    """With a bucket, a commit takes two steps, and the bucket gets a mark between them.

    So a log that goes back over a version that was served either falls short of that mark, and is
    refused, or still has the version prepared. Nobody can then take the fence before it is
    committed again. Either way its number can't go to other weights, whatever disks have forgotten.
    """
    if has_decided(state, entry):
        return state
    _check_may_commit(state, token, entry, base)
    return _changed(state, prepared=Prepared(entry, is_keyframe=base is None))


def commit_prepared(state: LogState, marked: Prepared) -> LogState:
    """Any store does this, once the bucket has the mark."""
    if state.prepared != marked:
        return state
    return _committed(state, marked.entry, is_keyframe=marked.is_keyframe)


def has_decided(state: LogState, entry: Entry) -> bool:
    return state.head == entry or (state.prepared is not None and state.prepared.entry == entry)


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
    return _changed(state, head=entry, former_lease_s=0.0, pinned=None, prepared=None)


def version_to_compact(state: LogState, every: int) -> int | None:
    """One is due once the chain is long, or outweighs a keyframe.

    Stores that are late don't take the head. The older chain stays until the new keyframe gives
    the last `every` versions, so a disk would need room for that many more deltas as they are late.
    """
    if state.head is None or state.compacting is not None or state.version <= state.given_up:
        return None
    newest = state.keyframes[-1]
    chain_bytes = state.head.total_bytes - newest.entry.total_bytes
    if state.version - newest.version < every and chain_bytes < max(newest.size_bytes, 1):
        return None
    due = max(newest.version + every, state.version - every + 1, state.given_up + 1)
    return min(due, state.version)


def begin_compaction(state: LogState, every: int, entry: Entry | None = None) -> LogState:
    """Names a committed version as the next keyframe, if one is due. By default it is the head."""
    entry = entry or state.head
    if entry is None or version_to_compact(state, every) is None:
        return state
    if entry.version <= max(state.keyframes[-1].version, state.given_up):
        return state
    return _changed(state, compacting=entry)


def record_keyframe(state: LogState, keyframe: Keyframe, every: int = 1) -> LogState:
    """Only once two machines hold it and the chain after it: this releases an older chain."""
    if state.compacting != keyframe.entry or state.is_older_chain_pinned:
        return state
    state = _changed(state, keyframes=(*state.keyframes, keyframe), compacting=None)
    return _from(state, _oldest_to_keep(state, every))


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
    return _changed(_from(state, kept))


def _from(state: LogState, oldest: Keyframe) -> LogState:
    """Only the oldest ever go: readers learn from the floor alone that their keyframe has."""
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
    return _changed(state, compacting=None, given_up=state.version)


def begin_restore(
    state: LogState, token: int, seen_epoch: int, seen_fence: int, lease_s: float
) -> LogState:
    """The epoch is the new fence, so every later version's name tells how high epochs have been."""
    if state.fence_holder == token:
        return state
    fence = max(state.epoch, seen_epoch, state.fence, seen_fence) + 1
    return _changed(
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
    """
    last = max(
        seen,
        key=lambda it: (it.head.attempt if it.head else Attempt(0, 0, 0), it.epoch, it.revision),
    )
    floor = max(it.oldest_kept for it in seen if it.epoch == last.epoch)
    revision = max(it.keeps_revision for it in seen if it.epoch == last.epoch)
    rivals = [it for it in seen if (it.epoch, it.keeps_revision) == (last.epoch, revision)]
    keeps = in_order(keep for it in rivals for keep in it.keeps)
    last = msgspec.structs.replace(last, keeps=keeps, keeps_revision=revision)
    released = [it for it in last.kept_keyframes if it.version <= floor]
    return _from(last, released[-1]) if released else last


def in_order(keeps: Iterable[Chain]) -> tuple[Chain, ...]:
    by_version = {keep.head.version: keep for keep in keeps}
    return tuple(by_version[version] for version in sorted(by_version))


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
    ended: tuple[Chain, ...] = (),
    hold: int = 0,
    pinned: int | None = None,
    skipped: int = 0,
    keeps: tuple[Chain, ...] = (),
) -> LogState:
    if state.head == entry:
        return state
    if state.fence_holder != token:
        raise Fenced("another restore has taken over: let it finish")
    state = msgspec.structs.replace(
        state, restoring=False, restored=entry.version, pinned=pinned, skipped=skipped
    )
    state = msgspec.structs.replace(state, keeps=keeps, keeps_revision=state.keeps_revision + 1)
    return _changed(state, head=entry, keyframes=keyframes, compacting=None, ended=ended, hold=hold)


def check_cluster(state: LogState, cluster: str) -> None:
    """Refuses the log of another cluster than the one that the configuration names."""
    if state.cluster != cluster:
        raise BadLog(
            f"the log belongs to cluster {state.cluster!r}, but this configuration says"
            f" {cluster!r}: check its `cluster` and its addresses"
        )


def check_follows(state: LogState, seen: LogState) -> None:
    """Refuses a read that can't have come after `seen`, which was known when it was issued."""
    check_cluster(state, seen.cluster)
    if state.restoring:
        raise BadLog("the log is being restored: wait for `weightrelay restore` to finish")
    forked = state.version == seen.version and state.head != seen.head
    # A publisher whose fence has come back can commit, and so make up the lost revisions.
    unfenced = (state.epoch, state.fence) < (seen.epoch, seen.fence)
    if seen.is_after(state) or state.version < seen.version or forked or unfenced:
        raise gone_backwards(state, seen.version)
    if seen.epoch == state.epoch and state.oldest_kept < seen.oldest_kept:
        raise BadLog(
            f"the log has gone backwards (it keeps version {state.oldest_kept}, which has been"
            f" released): {RESTORE_ADVICE}"
        )
    has_the_keeps = (state.keeps_revision, state.keeps) == (seen.keeps_revision, seen.keeps)
    if seen.epoch == state.epoch and not (
        has_the_keeps or state.keeps_revision > seen.keeps_revision
    ):
        raise BadLog(
            f"the log has gone backwards (it has lost a `weightrelay keep`): {RESTORE_ADVICE}"
        )
    if seen.prepared and seen.epoch == state.epoch:
        entry = seen.prepared.entry
        if state.version <= entry.version and not has_decided(state, entry):
            raise lost_commit(entry)


def gone_backwards(state: LogState, seen_version: int) -> BadLog:
    return BadLog(
        f"the log has gone backwards (its head is {state.version}, and {seen_version} has"
        f" been seen): {RESTORE_ADVICE}"
    )


def lost_commit(entry: Entry) -> BadLog:
    return BadLog(
        f"the log has gone backwards (it has lost the commit of version {entry.version}):"
        f" {RESTORE_ADVICE}"
    )


def _changed(state: LogState, **fields: object) -> LogState:
    return msgspec.structs.replace(state, revision=state.revision + 1, **fields)
