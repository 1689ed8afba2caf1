"""This module makes the hosts of a replica agree on the version that they serve.

A rollout reads every host, so all hosts must hold its version for as long as it runs. Each host has
room for only two versions, and hosts that swapped independently would seldom hold the same version.
So the leader, called the *first host*, names the version to build. The other hosts *stage* that
version, which means that they hold it verified in the standby buffer. The first host swaps once
they all have staged it, and the others swap when it says that it has swapped.

Each end of a connection sends its whole state whenever that state changes, so a restart loses no
history. Safety doesn't depend on that state being current: a rollout pins its version by hash on
each host, and a host that lacks the version refuses. A worker that holds the whole model is a first
host with no other hosts.
"""

import contextlib
from collections.abc import Sequence
from typing import Annotated, NamedTuple

import msgspec

from weightrelay.codec import packing
from weightrelay.errors import BadConfig, Corrupt
from weightrelay.protocol.address import Address
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry, Natural
from weightrelay.protocol.reports import MAX_TEXT, HostNames, PartName, Text, Word
from weightrelay.weights.layout import Layout
from weightrelay.weights.parts import Part, left_out

_HEADS_KEPT = 16
_MEND_HOLE = "add a host, or widen a part"


class _Record(msgspec.Struct, frozen=True, array_like=True):
    pass


class Host(_Record, frozen=True):
    name: Word
    address: Address
    part: PartName  # This is `str` of a `Part`.

    def __post_init__(self) -> None:
        try:
            Part.parse(self.part)
        except BadConfig as error:  # Bad input from another node must not stop this node.
            raise Corrupt(str(error)) from None

    def goes_with(self, other: "Host") -> bool:
        return Part.parse(self.part).goes_with(Part.parse(other.part))


class Wait(_Record, frozen=True):
    """A wait names the hosts that a replica is waiting for, and says why."""

    hosts: HostNames
    reason: Text

    @classmethod
    def on(cls, hosts: Sequence[str], why: str) -> "Wait":
        more = f" and {len(hosts) - 3} more" if hosts[3:] else ""
        return cls(tuple(hosts[:16]), f"waiting for {', '.join(hosts[:3])}{more}: {why}"[:MAX_TEXT])


class Holding(_Record, frozen=True):
    """Each other host reports its state to the first host in this message."""

    replica: Word
    host: Host
    holds: Annotated[tuple[Entry, ...], msgspec.Meta(max_length=2)]  # active or staged, and intact
    # The host will never build this target, so the first host must name a later one.
    declined: Natural
    refusal: Text | None  # why the host would refuse a rollout, whatever the other hosts hold
    # how often the host has found corruption in a buffer that had been served
    rot_count: Natural = 0
    # This has one packed bitmap of tensors for each entry of `holds`.
    bitmaps: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=2)] = ()
    is_draining: bool = False
    # The host can't read the head. As the first host, it would hold all the others back.
    is_cut_off: bool = False
    is_stuck: bool = False  # A build has failed, and none has succeeded since.
    engine_failures: Natural = 0  # consecutive failures of the host's own engine
    # A host with a single buffer names the version in it, until it is ready to overwrite it.
    only_copy: Entry | None = None
    # This says why a program that loads the host's part can't serve. Unlike `refusal`, it must stop
    # no pin, since that program needs one to recover.
    program_trouble: Text | None = None

    def bitmap(self, entry: Entry, layout: Layout) -> bytes | None:
        """Returns the bitmap of the host's tensors in that version, as in `Selection.bitmap`."""
        packed = dict(zip(self.holds, self.bitmaps, strict=False)).get(entry, b"")
        with contextlib.suppress(Corrupt):
            if packed:
                return packing.unpack(packed, len(layout.tensors) // 8 + 1, "a host's bitmap")
        return b"" if entry in self.holds else None


class Order(_Record, frozen=True):
    """The first host sends its state to each other host in this message."""

    serving: Entry | None  # the first host's active version
    target: Entry | None  # the version to stage
    kept: Entry | None  # the replaced version, while the first host has pins on it
    lack: Wait | None  # why the replica refuses rollouts
    delay: Wait | None  # why the replica has not swapped to the target
    first_host: Host | None = None
    # The first host has new keys, and will soon end this connection.
    is_link_outdated: bool = False
    engine_trouble: Text | None = None  # why its engine takes no request, though pins are granted
    # A first host with a single buffer names the version in it, until it begins to overwrite it.
    only_copy: Entry | None = None
    unloaded: Wait | None = None  # a host that has `program_trouble`, which may be the first


class PinQuestion(_Record, frozen=True):
    """Another host asks the first to admit a reader's pin."""

    host: Host
    exactly: tuple[int, str] | None  # the version and the hash, if the reader has named them


class PinAnswer(_Record, frozen=True):
    version: Natural
    hash: Word
    is_new: bool  # If False, the pin is for a later stage of a rollout that is already running.


class Held(NamedTuple):
    """This tuple names the versions in this host's buffers."""

    active: Entry | None
    staged: Entry | None = None
    is_damaged: bool = False  # The active buffer is corrupt.

    @property
    def sound(self) -> tuple[Entry, ...]:
        return tuple(filter(None, (None if self.is_damaged else self.active, self.staged)))

    @property
    def newest(self) -> int:
        entry = self.staged or self.active
        return entry.version if entry else 0


class Agreement:
    """Makes one host's decisions. The first host uses `others`, and any other host uses `order`."""

    def __init__(self, *, is_first: bool) -> None:
        self.is_first = is_first
        self.others: dict[Host, Holding] = {}  # the other hosts that are connected
        # This is set while this host is connected to the first host.
        self.order: Order | None = None
        self._target: Entry | None = None  # the last target that this host named as the first host
        self._state: LogState | None = None
        # A message from another host doesn't prove that a version was committed, nor that it is new
        # enough for a host that has just started. So a host builds only heads that it has read
        # itself.
        self._heads: list[Entry] = []
        self._declined = 0  # the latest version that another host has declined
        self._failed: Entry | None = None  # the last target that this host could not build

    def note_log(self, state: LogState | None) -> None:
        if state is None or state is self._state:
            return
        if self._state and state.epoch != self._state.epoch:
            self._heads = []
        if state.head and state.head not in self._heads:
            self._heads.append(state.head)
        self._heads = [it for it in self._heads[-_HEADS_KEPT:] if it.version >= state.oldest_kept]
        self._state = state

    def note_bootstrap(self) -> None:
        """Forgets all heads but the latest. A bootstrap follows the head, and no delta leads back
        from the head to an older target."""
        self._heads = self._heads[-1:]

    def note_failure(self) -> None:
        """Records that the target's build failed. The cause may be specific to that version, so the
        host declines the target once there is a later head."""
        self._failed = self.order.target if self.order else None

    def to_build(self, held: Held) -> Entry | None:
        """Returns the version that this host should build next, if any.

        The first host keeps to a staged version until some host declines it. Otherwise hosts that
        are slower than the trainer would never hold the same version.
        """
        head = self._state.head if self._state else None
        if not self.is_first:
            target = self.order.target if self.order else None
            if self._can_build(target, held):
                return None if target in held.sound else target
            # An empty host starts on the head: it overwrites nothing, and its bootstrap is long.
            return None if held.newest else head
        if head is None or head.version <= held.newest:
            return head if not held.sound else None
        is_declined = any(it.declined == held.newest for it in self._behind(held))
        return head if held.staged is None or is_declined else None

    def choose(self, held: Held, preferred: Entry) -> Entry | None:
        """Returns the version to build now. The first host makes `preferred` the target."""
        if not self.is_first:
            # The replica refuses rollouts until this host has the served version, so that comes
            # before the target, which may still be crossing the link.
            is_awaited = self.is_served(preferred) and preferred.version > held.newest
            return preferred if is_awaited else self.to_build(held)
        state, named = self._state, self._target.version if self._target else 0
        is_declined = any(it.declined == preferred.version for it in self.others.values())
        # The last version of an ended chain never advances, so it must not be named again.
        if state and state.head and preferred.version < state.floor:
            preferred = state.head if is_declined or named > preferred.version else preferred
        self._target = preferred
        return preferred

    def is_served(self, entry: Entry | None) -> bool:
        """Says whether the first host that this host follows is serving `entry`."""
        return entry is not None and self.order is not None and self.order.serving == entry

    def was_declined(self, version: int) -> bool:
        """Says whether any host has declined this version or a later version. If so, the first host
        must not go back to this version from the head."""
        self._declined = max([self._declined, *(it.declined for it in self.others.values())])
        return version <= self._declined

    def may_swap(self, held: Held) -> bool:
        if held.staged is None:
            return False
        if self.is_first:
            return not self._behind(held)
        serving = self.order.serving if self.order else None
        return serving is not None and held.staged.version <= serving.version

    def may_overwrite(self, held: Held) -> bool:
        """Says whether a host with a single buffer, which is ready, may overwrite its version.

        The first host begins once all the others are ready, and the others begin once it has begun.
        So while one host can't get the next version, all hosts keep the current version, in case an
        engine restarts. The first host doesn't wait for a host that has declined the target, which
        will never be ready.
        """
        if not self.is_first:
            return self.order is not None and self.order.only_copy != held.active
        return not self._unready(held)

    def has_given_up(self, entry: Entry, held: Held) -> bool:
        """Says whether the target `entry` has been abandoned for a later version."""
        if self.is_first:
            is_overtaken = self._state is not None and self._state.version > entry.version
            return is_overtaken and self.was_declined(entry.version)
        due = self.to_build(held)
        return due is not None and due.version > entry.version and not self.is_served(entry)

    def _unready(self, held: Held) -> list[Holding]:
        if not (held.active and self._target and self._target.version > held.newest):
            return []
        keeping = (it for it in self.others.values() if it.only_copy == held.active)
        return [it for it in keeping if it.declined != self._target.version]

    def make_order(self, held: Held, kept: Entry | None, lack: Wait | None) -> Order:
        target = self._target
        if not target or target.version < held.newest:  # This host has only just become the first.
            target = held.staged or held.active
        return Order(held.active, target, kept, lack, self.delay(held))

    def declined(self, held: Held) -> int:
        target = self.order.target if self.order else None
        if not target or not self._state or self._state.version < target.version:
            return 0
        return 0 if target in held.sound or self._can_build(target, held) else target.version

    def delay(self, held: Held) -> Wait | None:
        """Returns what keeps the replica from serving the next version, if anything does."""
        if not self.is_first:
            return self.order.delay if self.order and held.staged else None
        if held.staged and (behind := self._behind(held)):
            return Wait.on([it.host.name for it in behind], f"building version {held.newest}")
        if self._target and (unready := self._unready(held)):
            names = [it.host.name for it in unready]
            return Wait.on(names, f"building version {self._target.version}")
        return None

    def lack(self, held: Held) -> Wait | None:
        """Returns why the connected hosts can't serve a rollout, or None if they can."""
        if not self.is_first:
            return self.order.lack if self.order else None
        for holding in self.others.values():
            if holding.refusal:
                return Wait.on([holding.host.name], holding.refusal)
        lacking = [it.host.name for it in self.others.values() if held.active not in it.holds]
        if held.active and lacking:
            return Wait.on(lacking, f"version {held.active.version} is not there yet")
        return None

    def _can_build(self, target: Entry | None, held: Held) -> bool:
        if target == self._failed and target not in self._heads[-1:]:
            return False
        # Deltas can lead only forwards from this version.
        oldest = held.active.version if held.active else held.newest
        return target is not None and target in self._heads and target.version >= oldest

    def _behind(self, held: Held) -> list[Holding]:
        """Returns the hosts that have not yet staged the first host's staged version.

        An absent or empty host is not waited for. The replica refuses rollouts anyway, and if the
        other hosts keep following the head, they are ready when that host returns.
        """
        return [it for it in self.others.values() if it.holds and held.staged not in it.holds]


def objection(host: Host, present: Sequence[Host]) -> str | None:
    """Returns why `host` can't join the replica even as a spare. `present[0]` is the first host."""
    first = present[0]
    if host.name == first.name:
        return f"the first host is also called {host.name}: rename one"
    if twin := next((it for it in present if it.name == host.name and it != host), None):
        return f"the host at {twin.address} is also called {host.name}: rename one"[:MAX_TEXT]
    if not host.goes_with(first):
        return f"its part does not go with that of {first.name}, which is {first.part}"[:MAX_TEXT]
    return None


def absent(
    present: dict[Host, bytes | None],
    listed: Sequence[Host],
    former: Sequence[Host],
    layout: Layout,
) -> Wait | None:
    """Returns what the connected hosts lack to form a whole replica, or None if nothing.

    `present` begins with the first host, and maps each host to its bitmap of tensors, or to None if
    it lacks the version. `former` lists hosts that were once connected, and supplies only names for
    the message.
    """
    parts = {host.part for host in present}
    gone = {it.part: it.name for it in former if it.part not in parts}
    stages = map(str, Part.parse(next(iter(present)).part).pipeline)
    hole = left_out(filter(None, present.values()), layout)
    missing = (
        [host.name for host in listed if host.part not in parts and not _is_among(host, present)]
        or [gone.get(stage, f"part {stage}") for stage in stages if stage not in parts]
        or list(gone.values() if hole else ())
    )
    # A host that lacks the version may soon fill the hole: see `Agreement.lack`.
    if None in present.values():
        hole = None
    if missing:
        return Wait.on(missing, f"not connected, so {hole}" if hole else "not connected")
    return Wait((), f"{hole}: {_MEND_HOLE}"[:MAX_TEXT]) if hole else None


def _is_among(listed: Host, present: dict[Host, bytes | None]) -> bool:
    """Matches a listed host by name, since its flags may override its configured part."""
    return any(host.name == listed.name for host in present)
