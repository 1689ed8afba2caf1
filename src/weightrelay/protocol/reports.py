"""This module defines the nodes' status reports. Nothing that is served depends on them.

A worker attaches a report to each request for the head, and its relay keeps the reports in a
registry. Times travel as ages, which the receiver subtracts from its own clock, so no two clocks
are ever compared.
"""

from collections.abc import Mapping
from typing import Annotated, Any

import msgspec
from msgspec.structs import replace

from weightrelay.codec.piece import Attempt
from weightrelay.protocol.address import Address
from weightrelay.protocol.manifest import Manifest, Natural
from weightrelay.protocol.tracker import MAX_WORKERS
from weightrelay.weights.parts import MAX_PATTERN_LENGTH

MAX_TEXT = 300
LONE_STORE = "a lone store signs no read of the head: start a second store, or let the two connect"
MAX_WORD = 64
MAX_REPORT_BYTES = 32 << 20
MEMBER_TIMEOUT_S = 1.2  # A store that is making its report waits this long for each member of etcd.
ALARMED = "it takes no write, and may be full: see `etcdctl alarm list`"
NO_MAJORITY = "it answers, but has no majority"
UNLISTED = "it still has a vote, though cluster.toml doesn't list it: use `etcdctl member remove`"
RESTARTING = "restarting"  # A worker that will come back gives this state in its goodbye.
HISTORY_VERSIONS = 1000  # This is a day of versions, at one every 90 s.
OPEN_VERSIONS = 64  # A store reports the ages of this many recent versions.
SILENT_S = 2.0  # A live worker always has a long poll open at its relay, or is about to open one.
# A relay reports this silence for a worker that it remembers only from before its own restart.
UNKNOWN_SILENCE_S = 10**9

Word = Annotated[str, msgspec.Meta(max_length=MAX_WORD)]
Text = Annotated[str, msgspec.Meta(max_length=MAX_TEXT)]
PartName = Annotated[str, msgspec.Meta(max_length=MAX_PATTERN_LENGTH + 1)]
HostNames = Annotated[tuple[Word, ...], msgspec.Meta(max_length=16)]
Seconds = Annotated[float, msgspec.Meta(ge=-1e10, le=1e10)]
Age = Annotated[float, msgspec.Meta(ge=0, le=1e9)]  # Sums of a few of these fit in Seconds.
Stages = Annotated[dict[Word, Seconds], msgspec.Meta(max_length=12)]  # by the names in STAGES
# Ages maps each version to the time since its commit.
Ages = Annotated[dict[Natural, Age], msgspec.Meta(max_length=OPEN_VERSIONS)]

STAGES = {
    # These are the publisher's stages.
    "prepare": "checking the fence, and recalling the base",
    "code": "coding, while the first pieces are written",
    "store": "writing the last pieces and the manifest to two stores",
    "replicate": "two stores vouching for the chain",
    "interval": "waiting out the minimum interval between commits",
    "commit": "committing to the log",
    # These are a relay's stages.
    "cross": "pieces crossing the link",
    "tell": "word of the commit reaching the relay",
    # These are a worker's stages.
    "first": "waiting for the first piece",
    "hear": "word of the commit reaching the worker",
    "receive": "waiting for pieces",
    "drain": "draining a pin on the standby buffer",
    "build": "decoding, hashing and swapping",
    "finish": "the engine's rollouts finishing",
    "load": "the engine loading",
}


class _Record(msgspec.Struct, frozen=True, array_like=True):
    pass


class Condition(_Record, frozen=True):
    """A condition is a worker's current status."""

    name: Word
    version: Natural
    hash: Word | None
    state: Word
    reason: Text | None  # why the worker refuses rollouts, or what keeps it from the head
    staging: bool
    connected_s: Natural  # the time since the worker joined, or was last cut off
    members_tag: Natural | None = None
    has_outdated_keys: bool = False
    # The next four fields are for a host that holds a part of the model.
    replica: Word | None = None
    part: PartName | None = None
    waits_for: HostNames = ()
    is_first: bool = True  # The first host takes its replica's requests, and restarts its engines.
    keys_tag: Natural | None = None
    # This is the version in the worker's high-water mark, while it has held no version since it
    # started.
    seen_version: Natural = 0
    last_load: Text | None = None  # whether its engine took a patch or a full load, and why
    is_unreachable: bool = False  # The worker's peers can't connect to it: see `reach.py`.
    is_alone: bool = False
    is_unlisted: bool = False  # The worker can't register with its region's router.

    @classmethod
    def of(cls, name: str, status: Mapping[str, Any], refusal: str | None) -> "Condition":
        """Builds a condition from a worker's answer to `/status`."""
        reasons = refusal, status["delay"], status.get("unlisted")
        reason = "; ".join(filter(None, reasons))[:MAX_TEXT] or None
        rest = (status[it] for it in ("staging", "connected_s", "members_tag", "has_outdated_keys"))
        said = cls(name, status["version"], status["hash"], status["state"], reason, *rest)
        last_load = (status.get("last_load") or "")[:MAX_TEXT] or None
        said = replace(said, keys_tag=status.get("keys_tag"), last_load=last_load)
        reach = {it: bool(status.get(it)) for it in ("is_unreachable", "is_alone")}
        said = replace(said, **reach, is_unlisted=bool(status.get("unlisted")))
        if (part := status["part"]) is None:
            return said
        said = replace(said, is_first=status["first_host"] == name)
        return replace(said, replica=status["replica"], part=part, waits_for=status["waits_for"])


class Report(_Record, frozen=True):
    """A worker attaches this report to each request for the head."""

    condition: Condition
    # This says how long ago each stage of the worker's version ended.
    ago_s: Annotated[dict[Word, Age], msgspec.Meta(max_length=12)] = {}
    sender: Address | None = None  # the source of that version's last piece
    told_version: Natural = 0  # the last version that the worker has reported to a relay


class Row(_Record, frozen=True):
    """A row describes one worker in a relay's registry."""

    condition: Condition
    address: Address
    silent_s: Natural
    took_s: Seconds | None  # the time from its version's commit until the worker served it
    slowest: Text | None  # the stage that took the most of that time
    is_hearsay: bool = False  # This relay knows of the worker only from another relay.
    has_namesake: bool = False  # Another worker of its name has run at the same time.
    failure: Text | None = None  # why the worker's last process ended, until a new process serves


class RegistryReport(_Record, frozen=True):
    """A relay reports its workers and its traffic on the link."""

    rows: Annotated[list[Row], msgspec.Meta(max_length=MAX_WORKERS)]
    running_s: Natural
    link_bytes_per_s: Natural
    head_link_bytes: Natural


class LogReport(_Record, frozen=True):
    """A store reports on the log and on etcd's members."""

    head: Natural
    hash: Word | None
    floor: Natural
    ages_s: Ages
    # This was the head when the store started, so its age in `ages_s` is too low.
    first_version: Natural
    # This lists each member of etcd, with what is wrong with it, if anything.
    members: Annotated[list[tuple[Address, Text | None]], msgspec.Meta(max_length=16)]


class TrainerReport(_Record, frozen=True):
    """A store reports on the publisher that holds the fence."""

    has_closed: bool


# A trainer reports this `members_tag` if its ranks' configurations differ. No real file has it.
MIXED_MEMBERS = 1 << 32


class Publication(_Record, frozen=True):
    """A publication is the publisher's statistics for one version, which the stores keep."""

    version: Natural
    hash: Word
    step: Word | None
    published_at: Annotated[float, msgspec.Meta(ge=0, le=1e11)]
    keyframe: bool
    changed: Annotated[float, msgspec.Meta(ge=0, le=2)] | None
    size_bytes: Natural
    raw_bytes: Natural
    ended_s: Stages  # when each stage ended, counted from the call of `publish`
    members_tag: Natural | None = None

    @classmethod
    def of(
        cls, manifest: Manifest, changed: float | None, wall_clock_s: float, ended_s: Stages
    ) -> "Publication":
        return cls(
            manifest.version,
            manifest.hash,
            manifest.labels.get("step", "")[:MAX_WORD] or None,
            wall_clock_s,
            manifest.base is None,
            changed,
            manifest.size_bytes + len(manifest.encoded),
            manifest.layout.size_bytes,
            ended_s,
        )


class Spread(msgspec.Struct, array_like=True):
    """A spread is a relay's statistics for one version. Its times count from the commit."""

    version: Natural
    link_bytes: Natural = 0
    relay_s: Stages = {}
    # This counts the workers that were connected at the commit, and have since served this version
    # or a later version.
    workers: Natural = 0
    last_worker: Word | None = None
    sender: Address | None = None  # the source of the last worker's last piece
    worker_s: Stages = {}  # when each of the last worker's stages ended
    # This identifies the version's log, because a relay's history can outlast an abandoned log.
    origin: Attempt | None = None

    @property
    def served_s(self) -> float:
        return max(self.worker_s.values(), default=0.0)


class Spreads(_Record, frozen=True):
    """A relay reports its history of versions."""

    spreads: Annotated[list[Spread], msgspec.Meta(max_length=HISTORY_VERSIONS)]
    # This counts the connected workers that lack each version, where any do.
    waiting: Annotated[dict[Natural, Natural], msgspec.Meta(max_length=HISTORY_VERSIONS)]
    head: Natural
    # This counts all the connected workers, which all lack any version after the relay's head.
    connected: Natural
    origin: Attempt | None = None  # the origin of that head's log


def charged(ended_s: Mapping[str, float]) -> dict[str, float]:
    """Turns the stages' end times into durations. Stages overlap, so each stage is charged only the
    time since the previous stage ended."""
    took_s, reached_s = {}, 0.0
    for stage in sorted(ended_s, key=ended_s.__getitem__):
        took_s[stage] = max(0.0, ended_s[stage] - reached_s)
        reached_s += took_s[stage]
    return took_s


def describe(stage: str, sender: str | None) -> str:
    source = f" from {sender}" if sender and stage == "receive" else ""
    return STAGES.get(stage, stage) + source


def printable(text: str) -> str:
    """Removes control characters, so that a node can't send commands to the operator's terminal."""
    return "".join(each if each.isprintable() else " " for each in text[:MAX_TEXT])
