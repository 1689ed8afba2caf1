"""How the hosts of a replica agree on the version that they serve.

A rollout reads every host, so all must hold its version for as long as it runs. Each has room for
only two versions, and hosts that swapped by themselves would seldom hold the same. So the first
host names the version to build, the others *stage* it, which is to hold it verified in the standby
buffer, and the first host swaps once they all have. The others swap when it says that it has.

Each end of a connection sends its whole state whenever that changes, so there is no history that a
restart could lose. The state may be out of date, and safety doesn't rest on it: a rollout pins its
version by hash on each host, and a host that lacks it refuses. A worker that holds the whole model
is a first host with no others.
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
    part: PartName  # as `str` gives it

    def __post_init__(self) -> None:
        try:
            Part.parse(self.part)
        except BadConfig as error:  # It has come from another node, and must not end this one.
            raise Corrupt(str(error)) from None

    def goes_with(self, other: "Host") -> bool:
        return Part.parse(self.part).goes_with(Part.parse(other.part))


class Wait(_Record, frozen=True):
    """What a replica waits for."""

    hosts: HostNames
    reason: Text

    @classmethod
    def on(cls, hosts: Sequence[str], why: str) -> "Wait":
        more = f" and {len(hosts) - 3} more" if hosts[3:] else ""
        return cls(tuple(hosts[:16]), f"waiting for {', '.join(hosts[:3])}{more}: {why}"[:MAX_TEXT])


class Holding(_Record, frozen=True):
    """What another host tells the first."""

    replica: Word
    host: Host
    holds: Annotated[tuple[Entry, ...], msgspec.Meta(max_length=2)]  # active or staged, and sound
    declined: Natural  # a target that it will never build, so that a later one must be named
    refusal: Text | None  # why it would refuse a rollout, whatever the other hosts hold
    rot_count: Natural = 0  # how often it has found damage in a buffer that had been served
    bitmaps: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=2)] = ()  # packed, as `holds`
    is_draining: bool = False
    is_cut_off: bool = False  # from the head. As the first host, it would hold all the others back.
    is_stuck: bool = False  # A build has failed, and none has succeeded since.
    engine_failures: Natural = 0  # in a row, of its own engine
    only_copy: Entry | None = None  # in its single buffer, until it is ready to overwrite that

    def bitmap(self, entry: Entry, layout: Layout) -> bytes | None:
        """The tensors that it has of that version, as in `Selection.bitmap`."""
        packed = dict(zip(self.holds, self.bitmaps, strict=False)).get(entry, b"")
        with contextlib.suppress(Corrupt):
            if packed:
                return packing.unpack(packed, len(layout.tensors) // 8 + 1, "a host's bitmap")
        return b"" if entry in self.holds else None


class Order(_Record, frozen=True):
    """What the first host tells the others."""

    serving: Entry | None  # its active version
    target: Entry | None  # the version to stage
    kept: Entry | None  # the replaced version, while the first host has pins on it
    lack: Wait | None  # why the replica refuses
    delay: Wait | None  # why it has not swapped to the target
    first_host: Host | None = None
    is_link_outdated: bool = False  # It has new keys, and will soon end this connection.
    engine_trouble: Text | None = None  # why its engine takes no request, though pins are granted
    only_copy: Entry | None = None  # in its single buffer, until it begins to overwrite that


class PinQuestion(_Record, frozen=True):
    """Another host asks the first to admit a reader's pin."""

    host: Host
    exactly: tuple[int, str] | None  # the version and the hash, if the reader has named them


class PinAnswer(_Record, frozen=True):
    version: Natural
    hash: Word
    is_new: bool  # If not, it is a later stage of a rollout that is running.


class Held(NamedTuple):
    """What this host's buffers hold."""

    active: Entry | None
    staged: Entry | None = None
    is_damaged: bool = False  # the active buffer

    @property
    def sound(self) -> tuple[Entry, ...]:
        return tuple(filter(None, (None if self.is_damaged else self.active, self.staged)))

    @property
    def newest(self) -> int:
        entry = self.staged or self.active
        return entry.version if entry else 0


class Agreement:
    """One host's decisions. `others` is used while it is the first host, and `order` otherwise."""

    def __init__(self, *, is_first: bool) -> None:
        self.is_first = is_first
        self.others: dict[Host, Holding] = {}  # those that are connected
        self.order: Order | None = None  # while it is connected to the first host
        self._target: Entry | None = None  # the last that it has named
        self._state: LogState | None = None
        # Another host's word doesn't show that a version was committed, nor that it is new enough
        # for a host that has just started. So only heads that this host has read are built.
        self._heads: list[Entry] = []
        self._declined = 0  # the latest version that another host has declined
        self._failed: Entry | None = None  # the last target that it could not build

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
        """A bootstrap follows the head, and no delta leads back from there to an older target."""
        self._heads = self._heads[-1:]

    def note_failure(self) -> None:
        """The cause may be that version's alone, so it is declined once there is a later one."""
        self._failed = self.order.target if self.order else None

    def to_build(self, held: Held) -> Entry | None:
        """The first host keeps to a staged version until a host declines it. Otherwise hosts that
        are slower than the trainer would never hold the same one."""
        head = self._state.head if self._state else None
        if not self.is_first:
            target = self.order.target if self.order else None
            if self._can_build(target, held):
                return None if target in held.sound else target
            # An empty host has nothing to overwrite, and its bootstrap may be long.
            return None if held.newest else head
        if head is None or head.version <= held.newest:
            return head if not held.sound else None
        is_declined = any(it.declined == held.newest for it in self._behind(held))
        return head if held.staged is None or is_declined else None

    def choose(self, held: Held, preferred: Entry) -> Entry | None:
        """The version to build now. The first host takes the one that it prefers, and names it."""
        if not self.is_first:
            # The replica refuses until it has this one, and the target may still be crossing.
            is_awaited = self.is_served(preferred) and preferred.version > held.newest
            return preferred if is_awaited else self.to_build(held)
        state, named = self._state, self._target.version if self._target else 0
        is_declined = any(it.declined == preferred.version for it in self.others.values())
        # The head of a chain that has ended never moves on, so it must not be named again.
        if state and state.head and preferred.version < state.floor:
            preferred = state.head if is_declined or named > preferred.version else preferred
        self._target = preferred
        return preferred

    def is_served(self, entry: Entry | None) -> bool:
        """By the first host that this one follows."""
        return entry is not None and self.order is not None and self.order.serving == entry

    def was_declined(self, version: int) -> bool:
        """Then the first host must not go back to it from the head."""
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
        """Returns whether a host with a single buffer, which is ready, may give its version up.

        The first host begins once all the others are ready, and they begin once it has. So while
        one host can't get the next version, all keep this one for an engine that restarts. A host
        that has declined the target will never be ready for it, and is not waited for.
        """
        if not self.is_first:
            return self.order is not None and self.order.only_copy != held.active
        return not self._unready(held)

    def has_given_up(self, entry: Entry, held: Held) -> bool:
        """Returns whether a later version than this target is to be built in its place."""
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
        if not target or target.version < held.newest:  # It has only just become the first host.
            target = held.staged or held.active
        return Order(held.active, target, kept, lack, self.delay(held))

    def declined(self, held: Held) -> int:
        target = self.order.target if self.order else None
        if not target or not self._state or self._state.version < target.version:
            return 0
        return 0 if target in held.sound or self._can_build(target, held) else target.version

    def delay(self, held: Held) -> Wait | None:
        """What keeps a staged version from being served."""
        if not self.is_first:
            return self.order.delay if self.order and held.staged else None
        if held.staged and (behind := self._behind(held)):
            return Wait.on([it.host.name for it in behind], f"building version {held.newest}")
        if self._target and (unready := self._unready(held)):
            names = [it.host.name for it in unready]
            return Wait.on(names, f"building version {self._target.version}")
        return None

    def lack(self, held: Held) -> Wait | None:
        """Why the hosts that are connected can't serve a rollout."""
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
        oldest = held.active.version if held.active else held.newest  # that deltas can start from
        return target is not None and target in self._heads and target.version >= oldest

    def _behind(self, held: Held) -> list[Holding]:
        """A host that is absent or empty is not waited for. The replica refuses anyway, and by
        following the head the others are ready when it returns."""
        return [it for it in self.others.values() if it.holds and held.staged not in it.holds]


def objection(host: Host, present: Sequence[Host]) -> str | None:
    """Why a host is not even a spare for those that are present. The first host comes first."""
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
    """What the connected hosts lack of a whole replica. The first host comes first in `present`,
    which has the bitmap of each that holds the version. `former` are hosts that have been
    connected, and they only lend their names."""
    parts = {host.part for host in present}
    gone = {it.part: it.name for it in former if it.part not in parts}
    stages = map(str, Part.parse(next(iter(present)).part).pipeline)
    hole = left_out(filter(None, present.values()), layout)
    missing = (
        [host.name for host in listed if host.part not in parts and not _is_among(host, present)]
        or [gone.get(stage, f"part {stage}") for stage in stages if stage not in parts]
        or list(gone.values() if hole else ())
    )
    if None in present.values():  # That host may be about to fill it: see `Agreement.lack`.
        hole = None
    if missing:
        return Wait.on(missing, f"not connected, so {hole}" if hole else "not connected")
    return Wait((), f"{hole}: {_MEND_HOLE}"[:MAX_TEXT]) if hole else None


def _is_among(listed: Host, present: dict[Host, bytes | None]) -> bool:
    """Its flags may give it another part than the file does."""
    return any(host.name == listed.name for host in present)
