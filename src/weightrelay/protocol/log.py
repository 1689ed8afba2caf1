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
from weightrelay.errors import BadLog, Corrupt, Fenced, Missing, OtherLog, Unavailable
from weightrelay.protocol.manifest import Entry, Natural

RESTORE_ADVICE = "run `weightrelay restore`"
_MOST_RESTORES = 8  # that the log remembers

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


class Gap(msgspec.Struct, frozen=True, array_like=True):
    """Numbers that a restore has skipped. They are no versions."""

    start: Natural
    stop: Natural  # the version after them


class Restore(msgspec.Struct, frozen=True, array_like=True):
    attempt: Attempt  # of its commit
    knew: Natural  # the highest number of which any store told it
    head: Attempt | None = None  # the last commit that they had seen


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
    # A rollback's number. Until this hold is lifted, no publisher gets the fence.
    hold: Natural = 0
    # The chains that the trainer's keyframes have ended, oldest first. They are kept only for
    # rollbacks and exports, and for nodes that are still on their way to the last deltas.
    ended: tuple[Chain, ...] = ()
    # So many of the numbers just before `restored` are no versions. 0.2.0 added its earlier
    # restores' to it, so such a gap may cover versions, which are then only kept for longer.
    skipped: Natural = 0
    # Each version that stays until it is let go, with only the keyframe and deltas that make it.
    # They are in order, and take no part in `chains` or `oldest_kept`. See `protocol/keeps.py`.
    keeps: tuple[Chain, ...] = ()
    keeps_revision: Natural = 0  # raised by each change of those, which no commit can make up
    earlier_gaps: tuple[Gap, ...] = ()  # those of the restores before the last, in order
    last_hold: Natural = 0  # the highest that has been lifted or replaced
    rolling_back_to: Natural = 0  # the version that `pinned` is for, if that is known
    # A keep that was let go while a rollback had it pinned. It stays for as long as the pin.
    spared: tuple[Chain, ...] = ()
    # Its first commit, whose random nonce tells this log from any other of the same name. A restore
    # keeps it. A log of the first four formats gets one with its next commit.
    origin: Attempt | None = None
    restores: tuple[Restore, ...] = ()  # the last few, oldest first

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

    @property
    def lasting(self) -> tuple[Chain, ...]:
        """The chains that stay however old they are: the keeps, and a rollback's."""
        return (*self.keeps, *self.spared)

    @property
    def named(self) -> set[Entry]:
        """The commits that it names. No other log has any of them."""
        chains = (*self.chains, *self.lasting)
        return {it.head for it in chains} | {each.entry for it in chains for each in it.keyframes}

    @property
    def gaps(self) -> tuple[Gap, ...]:
        last = [Gap(max(self.restored - self.skipped, 0), self.restored)] if self.skipped else []
        return (*self.earlier_gaps, *last)

    def count_between(self, after: int, last: int) -> int:
        """How many versions follow the one, up to and with the other."""
        overlaps = (min(gap.stop, last + 1) - max(gap.start, after + 1) for gap in self.gaps)
        return last - after - sum(max(overlap, 0) for overlap in overlaps)

    def is_skipped(self, version: int) -> bool:
        return any(gap.start <= version < gap.stop for gap in self.gaps)

    def version_before(self, version: int) -> int:
        for gap in reversed(self.gaps):
            if gap.start < version <= gap.stop:
                version = gap.start
        return version - 1

    def version_after(self, version: int, count: int) -> int:
        """The one that comes so many versions later."""
        later = version + count
        for gap in self.gaps:
            if version < gap.stop and gap.start <= later:
                later += gap.stop - max(gap.start, version + 1)
        return later

    def oldest_of_last(self, count: int) -> int:
        oldest = self.version - count + 1
        for gap in reversed(self.gaps):
            if oldest < gap.stop:
                oldest -= gap.stop - gap.start
        return oldest

    def is_in_a_keep(self, version: int) -> bool:
        return any(keep.floor <= version <= keep.head.version for keep in self.lasting)

    def must_stay(self, version: int, recent: int) -> bool:
        """Whether so many `recent` versions, a keep or a rollback need this one's files."""
        return version >= self.oldest_needed(recent).version or self.is_in_a_keep(version)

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
        for keep in self.lasting:
            if keep.head.version == version:
                return keep, keep.keyframes[0]
        older = "".join(f"{it}, " for it in self.keep_versions if it < self.oldest_kept)
        kept = f"{older}{self.oldest_kept} to {self.version}" if self.head else "none yet"
        raise Missing(f"there is no version {version}: choose one that is kept ({kept})")

    def oldest_needed(self, versions: int) -> Keyframe:
        """The keyframe from which this many of the last versions, and a rollback's, are built."""
        oldest, kept = self.oldest_of_last(versions), self.kept_keyframes
        if self.pinned and self.pinned >= self.oldest_kept:  # An older one is among `lasting`.
            oldest = min(oldest, self.pinned)
        return next((it for it in reversed(kept) if it.version <= oldest), kept[0])

    def is_after(self, other: "LogState") -> bool:
        """Two heads share a revision if the log lost another change, and a commit made it up."""
        place = self.epoch, self.revision, self.version
        return place > (other.epoch, other.revision, other.version)

    def is_another_log(self, other: "LogState") -> bool:
        """If not, it may still be one, where either state is from before its log had an origin."""
        if self.origin and other.origin:
            return self.origin != other.origin
        origin, without = (self.origin, other) if self.origin else (other.origin, self)
        return origin is not None and without.version >= origin.version

    def is_rival_of(self, other: "LogState") -> bool:
        """Whether neither goes on from the other. A restore that finds no mark makes its own commit
        the origin, which is above all earlier numbers."""
        older, newer = sorted((self, other), key=attrgetter("epoch"))
        is_above = newer.origin is not None and newer.origin.version > older.version
        return self.is_another_log(other) and not (newer.epoch > older.epoch and is_above)

    def may_be_rival_of(self, other: "LogState") -> bool:
        """Another log's restore can give it higher numbers too. So a store, which would delete
        its versions, goes on from a restore only if that kept its origin or one of its commits."""
        have_commits = all(it.head or it.origin for it in (self, other))
        are_tied = self.origin == other.origin or bool(self.named & other.named)
        is_in_doubt = have_commits and self.epoch != other.epoch and not are_tied
        older, newer = sorted((self, other), key=attrgetter("epoch"))
        return is_in_doubt or self.is_rival_of(other) or newer.was_restored_without(older)

    def was_restored_without(self, earlier: "LogState") -> bool:
        """Whether a restore went on from an old copy, and knew nothing of that state's head."""
        missed = [it for it in self.restores if it not in earlier.restores]
        if not earlier.restores:  # An older node saves none. A restore's fence is its epoch.
            missed = [it for it in missed if it.attempt.fence > earlier.epoch]
        return any(it.knew < earlier.version for it in missed)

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
    restart would take the fence back.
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
        rolling_back_to=rolling_back_to or 0,
        spared=tuple(it for it in state.spared if it.head.version == rolling_back_to),
        hold=0 if rolling_back_to is None else next_hold(state, rolling_back_to),
        last_hold=max(state.hold, state.last_hold),
    )


def next_hold(state: LogState, rolling_back_to: int) -> int:
    """The number of the version that the rollback makes, unless another rollback has had that.

    So an `after_rollback` that is left in a trainer's script can't lift a later hold. A rollback
    that is only run again keeps its number.
    """
    is_repeated = state.is_rolling_back and state.rolling_back_to == rolling_back_to
    unused = state.hold if is_repeated else max(state.hold, state.last_hold) + 1
    return max(state.version + 1, unused)


def lift_hold(state: LogState) -> LogState:
    return _changed(state, hold=0, last_hold=state.hold) if state.hold else state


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
    origin = state.origin or entry.attempt
    return _changed(unpinned(state), head=entry, former_lease_s=0.0, prepared=None, origin=origin)


def unpinned(state: LogState) -> LogState:
    return msgspec.structs.replace(state, pinned=None, rolling_back_to=0, spared=())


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
    last = msgspec.structs.replace(with_keeps(last, keeps), keeps_revision=revision)
    released = [it for it in last.kept_keyframes if it.version <= floor]
    return _from(last, released[-1]) if released else last


def with_keeps(state: LogState, keeps: tuple[Chain, ...]) -> LogState:
    """Any other keep goes, unless a rollback has pinned it."""
    pinned = (it for it in state.lasting if it.floor == state.pinned and it not in keeps)
    spared = tuple(it for it in pinned if state.rolling_back_to in (0, it.head.version))
    return msgspec.structs.replace(state, keeps=keeps, spared=spared)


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
    carried: LogState | None = None,
) -> LogState:
    """The origin, restores, older chains, gaps, keeps and any rollback are `carried`'s."""
    if state.head == entry:
        return state
    if state.fence_holder != token:
        raise Fenced("another restore has taken over: let it finish")
    carried = carried or LogState(state.cluster)
    return _changed(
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
        keeps_revision=state.keeps_revision + 1,
        hold=carried.hold,
        last_hold=carried.last_hold,
        pinned=carried.pinned,
        rolling_back_to=carried.rolling_back_to,
        spared=carried.spared,
        origin=carried.origin or entry.attempt,
        restores=carried.restores[-_MOST_RESTORES:],
    )


def check_cluster(state: LogState, cluster: str) -> None:
    """Refuses the log of another cluster than the one that the configuration names."""
    if state.cluster != cluster:
        raise OtherLog(
            f"the log belongs to cluster {state.cluster!r}, but this configuration says"
            f" {cluster!r}: check its `cluster` and its addresses"
        )


def check_follows(state: LogState, seen: LogState) -> None:
    """Refuses a read that can't have come after `seen`, which was known when it was issued."""
    check_cluster(state, seen.cluster)
    if state.restoring:
        raise BadLog("the log is being restored: wait for `weightrelay restore` to finish")
    if seen.head and state.is_rival_of(seen):
        raise _another_log()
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
    if seen.epoch == state.epoch and state.is_another_log(seen):
        raise OtherLog(
            "the log has been begun anew since this node's data was written: see that every"
            f" server has its right --data-root or, if the old log is lost, {RESTORE_ADVICE}"
        )


def check_store_may_follow(state: LogState, seen: LogState) -> None:
    """Stricter than for other nodes, whose data can be fetched again. Of a mark that was damaged,
    `seen` has only the origin."""
    check_follows(state, seen)
    if seen.origin and not state.origin:
        raise gone_backwards(state, seen.origin.version)
    if state.was_restored_without(seen):
        raise OtherLog(
            f"the log has been restored without this store's version {seen.version}: start every"
            f" store with its latest disk and {RESTORE_ADVICE} or, to give it up, empty this one"
        )
    if state.may_be_rival_of(seen):
        raise _another_log()


def _another_log() -> OtherLog:
    return OtherLog(
        "the log has been begun anew since this node's data was written: see that every"
        " server has its right --data-root or, to give that data up, empty this node's folder"
    )


def gone_backwards(state: LogState, seen_version: int) -> BadLog:
    return BadLog(
        f"the log has gone backwards (its head is {state.version}, and {seen_version} has"
        f" been seen): {RESTORE_ADVICE}"
    )


def foreign_bucket(cluster: str) -> BadLog:
    return BadLog(
        f"the bucket has the versions of another cluster named {cluster!r}:"
        " give this one another prefix"
    )


def lost_commit(entry: Entry) -> BadLog:
    return BadLog(
        f"the log has gone backwards (it has lost the commit of version {entry.version}):"
        f" {RESTORE_ADVICE}"
    )


def _changed(state: LogState, **fields: object) -> LogState:
    return msgspec.structs.replace(state, revision=state.revision + 1, **fields)
