"""What nodes say of themselves. It is advice: nothing that is served depends on it.

A worker adds a report to each question for the head, and its relay keeps them in a registry. Times
travel as ages, which the receiver subtracts from its own clock, so no two clocks are ever compared.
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
MEMBER_TIMEOUT_S = 1.2  # for which a store that is asked for its report waits for a member of etcd
ALARMED = "it takes no write, and may be full: see `etcdctl alarm list`"
NO_MAJORITY = "it answers, but has no majority"
UNLISTED = "it still has a vote, though cluster.toml doesn't list it: use `etcdctl member remove`"
RESTARTING = "restarting"  # the state in the goodbye of a worker that is to come back
HISTORY_VERSIONS = 1000  # a day, at one every 90 s
OPEN_VERSIONS = 64  # whose ages a store tells
SILENT_S = 2.0  # A worker always has a question waiting at its relay, or is about to.
UNKNOWN_SILENCE_S = 10**9  # of a worker that a relay remembers only from before its own restart

Word = Annotated[str, msgspec.Meta(max_length=MAX_WORD)]
Text = Annotated[str, msgspec.Meta(max_length=MAX_TEXT)]
PartName = Annotated[str, msgspec.Meta(max_length=MAX_PATTERN_LENGTH + 1)]
HostNames = Annotated[tuple[Word, ...], msgspec.Meta(max_length=16)]
Seconds = Annotated[float, msgspec.Meta(ge=-1e10, le=1e10)]
Age = Annotated[float, msgspec.Meta(ge=0, le=1e9)]  # Sums of a few of these fit in Seconds.
Stages = Annotated[dict[Word, Seconds], msgspec.Meta(max_length=12)]  # by the names in STAGES
Ages = Annotated[dict[Natural, Age], msgspec.Meta(max_length=OPEN_VERSIONS)]  # since each commit

STAGES = {
    # the publisher's
    "prepare": "checking the fence, and recalling the base",
    "code": "coding, while the first pieces are written",
    "store": "writing the last pieces and the manifest to two stores",
    "replicate": "two stores vouching for the chain",
    "interval": "waiting out the minimum interval between commits",
    "commit": "committing to the log",
    # a relay's
    "cross": "pieces crossing the link",
    "tell": "word of the commit reaching the relay",
    # a worker's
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
    """How a worker stands."""

    name: Word
    version: Natural
    hash: Word | None
    state: Word
    reason: Text | None  # why it refuses, or what keeps it from the head
    staging: bool
    connected_s: Natural  # since it joined, or was last cut off
    members_tag: Natural | None = None
    has_outdated_keys: bool = False
    # Of a host that holds a part of the model.
    replica: Word | None = None
    part: PartName | None = None
    waits_for: HostNames = ()
    is_first: bool = True  # It takes its replica's requests, and restarts its engines.
    keys_tag: Natural | None = None
    seen_version: Natural = 0  # by its disk, while it has no version since its start
    last_load: Text | None = None  # whether its engine took a patch or a full load, and why
    is_unreachable: bool = False  # by its peers: see `reach.py`
    is_alone: bool = False
    is_unlisted: bool = False  # It can't get on the list of its region's router.

    @classmethod
    def of(cls, name: str, status: Mapping[str, Any], refusal: str | None) -> "Condition":
        """From what its `/status` says."""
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
    """What a worker adds to a question for the head."""

    condition: Condition
    # When each stage of its version ended.
    ago_s: Annotated[dict[Word, Age], msgspec.Meta(max_length=12)] = {}
    sender: Address | None = None  # of that version's last piece
    told_version: Natural = 0  # the last that it has told a relay of


class Row(_Record, frozen=True):
    """A worker in a relay's registry."""

    condition: Condition
    address: Address
    silent_s: Natural
    took_s: Seconds | None  # from its version's commit until it served it
    slowest: Text | None  # the stage that most of that went on
    is_hearsay: bool = False  # This relay has only another's word that there is such a worker.
    has_namesake: bool = False  # Another worker of its name has run at the same time.
    failure: Text | None = None  # why its last process ended, until another one serves


class RegistryReport(_Record, frozen=True):
    """A relay's report."""

    rows: Annotated[list[Row], msgspec.Meta(max_length=MAX_WORKERS)]
    running_s: Natural
    link_bytes_per_s: Natural
    head_link_bytes: Natural


class LogReport(_Record, frozen=True):
    """A store's report."""

    head: Natural
    hash: Word | None
    floor: Natural
    ages_s: Ages
    first_version: Natural  # the head when the store started, which is older than its age says
    # Each of etcd's, and what is wrong with it.
    members: Annotated[list[tuple[Address, Text | None]], msgspec.Meta(max_length=16)]


class TrainerReport(_Record, frozen=True):
    """A store's word on the publisher that holds the fence."""

    has_closed: bool


MIXED_MEMBERS = 1 << 32  # The tag of a trainer whose ranks' files differ. No file has it.


class Publication(_Record, frozen=True):
    """The publisher's account of a version, which the stores keep."""

    version: Natural
    hash: Word
    step: Word | None
    published_at: Annotated[float, msgspec.Meta(ge=0, le=1e11)]
    keyframe: bool
    changed: Annotated[float, msgspec.Meta(ge=0, le=2)] | None
    size_bytes: Natural
    raw_bytes: Natural
    ended_s: Stages  # since the call of `publish`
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
    """A relay's account of a version. Its times count from the commit."""

    version: Natural
    link_bytes: Natural = 0
    relay_s: Stages = {}
    workers: Natural = 0  # that were connected at the commit, and have served it or a later one
    last_worker: Word | None = None
    sender: Address | None = None  # the last worker's,
    worker_s: Stages = {}  # and its stages
    origin: Attempt | None = None  # of its log. A relay's history outlasts a log that is given up.

    @property
    def served_s(self) -> float:
        return max(self.worker_s.values(), default=0.0)


class Spreads(_Record, frozen=True):
    """A relay's history."""

    spreads: Annotated[list[Spread], msgspec.Meta(max_length=HISTORY_VERSIONS)]
    # The connected workers that lack each version, if any do,
    waiting: Annotated[dict[Natural, Natural], msgspec.Meta(max_length=HISTORY_VERSIONS)]
    head: Natural
    connected: Natural  # and all of them, who lack whatever comes after the relay's head
    origin: Attempt | None = None  # of that head's log


def charged(ended_s: Mapping[str, float]) -> dict[str, float]:
    """Stages overlap. In the order of their ends, each is charged the time since the one before."""
    took_s, reached_s = {}, 0.0
    for stage in sorted(ended_s, key=ended_s.__getitem__):
        took_s[stage] = max(0.0, ended_s[stage] - reached_s)
        reached_s += took_s[stage]
    return took_s


def describe(stage: str, sender: str | None) -> str:
    source = f" from {sender}" if sender and stage == "receive" else ""
    return STAGES.get(stage, stage) + source


def printable(text: str) -> str:
    """So that a node can't send commands to the operator's terminal."""
    return "".join(each if each.isprintable() else " " for each in text[:MAX_TEXT])
