"""This module defines the version log's single record, and the checks on each read of it.

The changes that may be made to the record are in `committing.py`, `compacting.py`, `keeps.py`,
`restoring.py` and `ancestry.py`. etcd applies a change by compare-and-swap, so each change is one
transaction over both the head and the fence. Each change is also idempotent: applied to a state
that already shows it, it returns that state. So a change that timed out can safely be retried.
"""

from operator import attrgetter
from typing import Annotated

import msgspec

from weightrelay.codec.piece import Attempt
from weightrelay.errors import BadLog, Corrupt, Missing, OtherLog
from weightrelay.protocol.manifest import Entry, Natural

RESTORE_ADVICE = "run `weightrelay restore`"

_Lease = Annotated[float, msgspec.Meta(ge=0, le=86_400)]


class Keyframe(msgspec.Struct, frozen=True, array_like=True):
    entry: Entry
    size_bytes: Natural
    # This is True if the stores made the keyframe from a chain, and False if the trainer sent it.
    compacted: bool

    @property
    def version(self) -> int:
        return self.entry.version


class Chain(msgspec.Struct, frozen=True, array_like=True):
    """A chain is the versions from a keyframe to `head`, each a delta on the version before."""

    keyframes: Annotated[tuple[Keyframe, ...], msgspec.Meta(min_length=1)]  # oldest first
    head: Entry

    @property
    def floor(self) -> int:
        return self.keyframes[0].version


class Prepared(msgspec.Struct, frozen=True, array_like=True):
    """A prepared commit is decided, and waits only for its high-water mark to reach the bucket."""

    entry: Entry
    is_keyframe: bool


class Gap(msgspec.Struct, frozen=True, array_like=True):
    """A gap is a run of numbers that a restore has skipped. No version has those numbers."""

    start: Natural
    stop: Natural  # the first version after the gap


class Place(msgspec.Struct, frozen=True, array_like=True):
    """A place identifies what a state of the log requires the stores to hold. See `ancestry.py`."""

    head: Attempt | None
    kept: bytes  # a hash of the versions that are kept or set aside, or empty if none are

    @property
    def version(self) -> int:
        return self.head.version if self.head else 0


class Link(msgspec.Struct, frozen=True, array_like=True):
    """A link is one change of the log. Its hash covers its fields, so none can ever be added."""

    depth: Natural  # how many links come before it
    parent: bytes  # the hash of the link before, or empty for the first
    place: Place
    state: bytes  # a hash of the whole state that the change made
    merged: tuple[Place, ...] = ()  # the places of the branches that an operator merged here


class Branch(msgspec.Struct, frozen=True, array_like=True):
    """A branch holds versions that were committed or kept on a fork of the log, and set aside."""

    first: Natural  # The chain's versions before `first` are held only as bases for the later ones.
    chain: Chain

    @property
    def name(self) -> str:
        return str(self.chain.head.attempt)

    @property
    def last(self) -> int:
        return self.chain.head.version

    def describe(self) -> str:
        many = f"versions {self.first} to {self.last}"
        return f"{many if self.first < self.last else f'version {self.last}'} of branch {self.name}"

    def may_need(self, attempt: Attempt) -> bool:
        """Says whether the branch may need this attempt's files. It compares only numbers, so it
        works even if a manifest is lost."""
        head = self.chain.head.attempt
        return self.chain.floor <= attempt.version <= head.version and attempt.fence <= head.fence


class _Unused(msgspec.Struct, frozen=True, array_like=True):
    pass


class LogState(msgspec.Struct, frozen=True, array_like=True):
    cluster: str
    epoch: Natural = 0  # raised by each restore
    revision: Natural = 0  # raised by each change
    fence: Natural = 0
    fence_holder: Natural = 0  # This random token lets a publisher recognize the fence as its own.
    head: Entry | None = None
    # These are the keyframes of the head's chain, oldest first. There are usually two.
    keyframes: tuple[Keyframe, ...] = ()
    compacting: Entry | None = None  # the version that the stores are making a keyframe of
    restoring: bool = False
    # This is the fence holder's lease. A worker uses the shorter of this and its own lease, so the
    # two settings needn't agree.
    lease_s: _Lease = 0.0
    # If the lease has been shortened, this is the longer lease, which workers may still be using.
    former_lease_s: _Lease = 0.0
    # A rollback reads from this keyframe, which is not released before the next commit or fence.
    pinned: Natural | None = None
    # This was the head when a compaction was last abandoned. Only later versions may be compacted.
    given_up: Natural = 0
    restored: Natural = 0  # The last restore made this version. There may be gaps before it.
    prepared: Prepared | None = None
    # This is the number of a rollback's hold. No publisher gets the fence until it is lifted.
    hold: Natural = 0
    # These chains were ended by keyframes from the trainer, and are listed oldest first. They are
    # retained only for rollbacks and exports, and for nodes that are still fetching their deltas.
    ended: tuple[Chain, ...] = ()
    # The last restore skipped this many numbers just before `restored`. Release 0.2.0 added the
    # counts of earlier restores, so its gap may cover real versions, which are then retained
    # longer.
    skipped: Natural = 0
    # Each keep is a version that stays until an operator lets it go, with only the keyframe and
    # deltas that build it. Keeps are sorted, and don't affect `chains` or `oldest_kept`.
    keeps: tuple[Chain, ...] = ()
    # Only a change of the keeps raises this, so later commits can't hide the loss of such a change.
    keeps_revision: Natural = 0
    earlier_gaps: tuple[Gap, ...] = ()  # the gaps of the restores before the last, in order
    last_hold: Natural = 0  # the highest hold that has been lifted or replaced
    rolling_back_to: Natural = 0  # the rollback's target version, if that is known
    # These keeps were let go while a rollback had them pinned. They stay for as long as the pin.
    spared: tuple[Chain, ...] = ()
    # This is the log's first commit, whose random nonce distinguishes the log from any other of the
    # same name. A restore preserves it. A log in the first four formats gets it at its next commit.
    origin: Attempt | None = None
    unused: tuple[_Unused, ...] = ()  # The fifth format listed its restores here.
    links: tuple[Link, ...] = ()  # the last few links, oldest first: see `ancestry.py`
    set_aside: tuple[Branch, ...] = ()  # These stay until an operator releases them.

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
        """Returns the oldest version of the head's chain."""
        return self.keyframes[0].version if self.keyframes else 0

    @property
    def chains(self) -> tuple[Chain, ...]:
        """Returns the chains of the recent versions, oldest first."""
        return (*self.ended, Chain(self.keyframes, self.head)) if self.head else ()

    @property
    def kept_keyframes(self) -> list[Keyframe]:
        return [*(it for chain in self.ended for it in chain.keyframes), *self.keyframes]

    @property
    def oldest_kept(self) -> int:
        """Returns the oldest version that can still be rebuilt, apart from those in `keeps`."""
        return self.ended[0].floor if self.ended else self.floor

    @property
    def is_older_chain_pinned(self) -> bool:
        return any(keyframe.version == self.pinned for keyframe in self.kept_keyframes[:-1])

    @property
    def is_rolling_back(self) -> bool:
        """Says whether a rollback has begun and not committed. Its process may have died."""
        return bool(self.hold) and self.pinned is not None

    @property
    def keep_versions(self) -> list[int]:
        return [keep.head.version for keep in self.keeps]

    @property
    def lasting(self) -> tuple[Chain, ...]:
        """Returns the chains that stay however old they are: the keeps, and the spared keeps."""
        return (*self.keeps, *self.spared)

    @property
    def named(self) -> set[Entry]:
        """Returns the commits that this state mentions. No unrelated log has any of them."""
        chains = (*self.chains, *self.lasting)
        return {it.head for it in chains} | {each.entry for it in chains for each in it.keyframes}

    @property
    def gaps(self) -> tuple[Gap, ...]:
        last = [Gap(max(self.restored - self.skipped, 0), self.restored)] if self.skipped else []
        return (*self.earlier_gaps, *last)

    def count_between(self, after: int, last: int) -> int:
        """Counts the versions above `after`, up to and including `last`, without the gaps."""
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
        """Returns the version that comes `count` versions after `version`, skipping the gaps."""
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
        """Says whether the last `recent` versions, a keep or a rollback need this version."""
        return version >= self.oldest_needed(recent).version or self.is_in_a_keep(version)

    def has_released(self, version: int) -> bool:
        """Says whether this version's files may be deleted. Once true, that stays true."""
        return version < self.oldest_kept and not self.is_in_a_keep(version)

    def is_set_aside(self, attempt: Attempt) -> bool:
        return any(it.may_need(attempt) for it in self.set_aside)

    def chains_before(self, version: int) -> tuple[Chain, ...]:
        return tuple(chain for chain in self.chains if chain.head.version < version)

    def find(self, version: int) -> tuple[Chain, Keyframe]:
        """Returns a retained version's chain, and the newest keyframe that it can be built from."""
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
        """Returns the keyframe that the last `versions` versions, and any rollback, start from."""
        oldest, kept = self.oldest_of_last(versions), self.kept_keyframes
        # An older pinned keyframe is in `lasting`.
        if self.pinned and self.pinned >= self.oldest_kept:
            oldest = min(oldest, self.pinned)
        return next((it for it in reversed(kept) if it.version <= oldest), kept[0])

    def is_after(self, other: "LogState") -> bool:
        """Says whether this state is later than `other`. The version breaks ties, because two heads
        share a revision if the log lost some other change and then gained a commit."""
        place = self.epoch, self.revision, self.version
        return place > (other.epoch, other.revision, other.version)

    def is_another_log(self, other: "LogState") -> bool:
        """Says whether the origins prove that the two states belong to different logs. False is not
        proof of the same log, if either state dates from before its log had an origin."""
        if self.origin and other.origin:
            return self.origin != other.origin
        origin, without = (self.origin, other) if self.origin else (other.origin, self)
        return origin is not None and without.version >= origin.version

    def or_later(self, other: "LogState") -> "LogState":
        return other if other.is_after(self) else self


def has_decided(state: LogState, entry: Entry) -> bool:
    return state.head == entry or (state.prepared is not None and state.prepared.entry == entry)


def check_cluster(state: LogState, cluster: str) -> None:
    """Refuses a log that belongs to a different cluster than the configuration names."""
    if state.cluster != cluster:
        raise OtherLog(
            f"the log belongs to cluster {state.cluster!r}, but this configuration says"
            f" {cluster!r}: check its `cluster` and its addresses"
        )


def check_follows(state: LogState, seen: LogState) -> None:
    """Raises BadLog if `state` can't have come after `seen`, which was known when the read began.

    The check compares only numbers and the origin, which is all that a node without the log's links
    can do. A store also demands the proof in `ancestry.py`, because its data can't be replaced.
    """
    check_cluster(state, seen.cluster)
    if state.restoring:
        raise BadLog("the log is being restored: wait for `weightrelay restore` to finish")
    # A restore that finds no mark makes its own commit the origin, above all earlier versions.
    older, newer = sorted((state, seen), key=attrgetter("epoch"))
    is_renewed = newer.epoch > older.epoch and newer.origin and newer.origin.version > older.version
    if seen.head and state.is_another_log(seen) and not is_renewed:
        raise another_log()
    forked = state.version == seen.version and state.head != seen.head
    # If the fence has gone back, a fenced publisher can commit again and hide the lost revisions.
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


def another_log() -> OtherLog:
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


def changed(state: LogState, **fields: object) -> LogState:
    """Returns the next revision of the state, with these fields replaced."""
    return msgspec.structs.replace(state, revision=state.revision + 1, **fields)
