"""What clients sent and got back, and what the harness did to them: the checker's only input.

A history is files of JSON lines. Any number of processes may append to one file, and files from
several machines are read together. Times come from `now()`, which no jump of the wall clock moves.

A run, in order:

1. The harness writes one `Run`, and starts the clients. Each takes `--config cluster.toml` and
   `--history FILE`, and ends cleanly on SIGTERM:

       python -m tests.faults.trainer [--size 50MB] [--seed N] [--pause-s S] [--count N]
           SIGUSR1 rolls back, SIGUSR2 bursts. Outlives failed publishes; exits soon after it has
           been fenced off. Give every trainer of a run the same seed.
       python -m tests.faults.load [--seed N] [--rate PER_WORKER_PER_S] [--long-s S] [--worker W]...
           HTTP rollouts, on all workers by default. Asks each once more before it ends.
           If they have an engine it asks their gateways.
       python -m tests.faults.reader --worker W... [--seed N] [--long-s S] [--hold]
           Pins, on the workers' host. With --hold it prints "pinned" and keeps that pin for ever.
           With --replica H..., it also pins the first of these hosts, then that version on each.
       python -m tests.faults.audit [--version N] [--kept N] [--every-s S]
           Exports a version, by default the head, and hashes it. Exits 1 if it could not.
           With --kept, also the last N versions: all, or with --every-s one of them each time.

2. Round each fault it writes `Fault`, injects, `struck`, waits, `healing`, heals, `healed`:

       fault = recorder.fault("kill", ["eu-worker-1"], restarted=["eu-worker-1"])
       recorder.step(fault, "struck")

   It writes a `LinkSample` for each region about once a second, if it can count the bytes.
3. It heals everything, stops the trainer, waits for the fleet to converge, audits the head, and
   stops the load.
4. `checker.check(read(paths))` gives a `Report`: `.violations`, `.counts`, `.vacuous`, and
   `.recovery_s`, a list for each kind of fault. So does
   `python -m tests.faults.checker [--json] FILE...`.
"""

import os
import time
import uuid
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, Self, TypeVar

import msgspec

# Every client asks from this pool, so a trainer can record all the right answers beforehand.
PROMPTS = tuple(f"prompt {index}" for index in range(16))
MAX_TOKENS = 32

Step = Literal["struck", "healing", "healed"]


def now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def new_id() -> str:
    return uuid.uuid4().hex[:16]


class Record(msgspec.Struct, tag=True, frozen=True, kw_only=True, omit_defaults=True):
    """`at` is when it was written: after what it reports, and before what it announces."""

    at: float = msgspec.field(default_factory=now)
    clock: str = ""


class Clock(Record, frozen=True):
    """`at + offset_s` on this clock is the true time, give or take `error_s`, all through the run.

    A clock's first record counts. None counts if the whole history is on one clock.
    """

    offset_s: float
    error_s: float


class Run(Record, frozen=True):
    """The fleet, and the settings from which the bounds follow. Written once the nodes are up."""

    workers: dict[str, str]  # name to region
    relays: dict[str, str]
    cutoff_s: float = 15.0
    pin_limit_s: float = 60.0
    drain_s: float = 10.0
    publish_timeout_s: float = 30.0
    scrub_pause_s: float = 10.0
    send_keyframe_every: int = 200
    stop_timeout_s: float = 30.0
    keyframe_every: int = 2  # So many of the last versions must be kept.
    replicas: list[list[str]] = []  # the hosts of each that has several, the first host first
    parts: dict[str, str] = {}  # of each such host: "I/N", or a regular expression
    servers: int = 1  # the engines of each worker


class Part(msgspec.Struct, frozen=True):
    """The hash and the answers of some of a version's tensors, as if they were all of it."""

    hash: str
    answers: dict[str, list[int]]


class Span(msgspec.Struct, frozen=True):
    version: int
    hash: str
    start: int
    end: int


class Stage(msgspec.Struct, frozen=True, omit_defaults=True):
    """One host's share of a rollout, with the tag of that host's own pin."""

    worker: str
    version: int
    hash: str
    tokens: tuple[int, ...] = ()
    seen: tuple[str, ...] = ()


class Opened(Record, frozen=True):
    """A publisher was opened between `start` and `at`, or with an `error`, may have been."""

    publisher: str
    start: float
    error: str = ""


class Publishing(Record, frozen=True):
    """A call of `publish` is about to start. If no `Published` follows, the trainer died in it."""

    attempt: str
    publisher: str
    hash: str  # worked out from docs/format.md
    weights_bytes: int
    answers: dict[str, list[int]]  # each prompt's tokens, worked out from docs/rollouts.md
    parts: dict[str, Part] = {}  # each that some host holds


class Published(Record, frozen=True):
    attempt: str
    outcome: Literal["returned", "failed", "uncertain"]
    version: int = 0
    hash: str = ""
    size_bytes: int = 0  # of its pieces and manifest
    keyframe: bool = False
    error: str = ""


class Rollout(Record, frozen=True):
    """From `start` to `at`. "silent" is no reply at all, and "broken" an undocumented one."""

    start: float
    worker: str
    via: Literal["http", "pin", "gateway"]
    outcome: Literal["answered", "refused", "silent", "broken"]
    admitted_by: float = 0.0  # no sooner than the admission
    version: int = 0
    hash: str = ""
    finished: bool = True
    prompt: str = ""
    max_tokens: int = 0
    tokens: tuple[int, ...] = ()
    seen: tuple[str, ...] = ()  # the hashes of what a reader saw under its pin
    reason: str = ""
    min_version: int = 0  # as asked of a gateway
    # From a real engine, which samples: a name for it, and the logprob of each token.
    sample: str = ""
    logprobs: tuple[float, ...] = ()
    stages: tuple[Stage, ...] = ()  # from a replica of several hosts
    spans: tuple[Span, ...] | None = None  # if it asked for them. `version` is then the first's.


class Scored(Record, frozen=True):
    """The logprobs that these weights give a sample's tokens after its prompt, worked out apart
    from the engine. Each sample needs one for the hash in its tag."""

    sample: str
    hash: str
    logprobs: tuple[float, ...]


class Status(Record, frozen=True):
    """What a worker's `/status` said of it between `start` and `at`."""

    start: float
    worker: str
    serving: bool
    version: int


class Stopped(Record, frozen=True):
    """A node was sent SIGTERM at `start`, and had ended by `at`."""

    start: float
    node: str
    exit_status: int


class Audit(Record, frozen=True):
    """An export from the stores, from `start` to `at`."""

    start: float
    version: int | None  # as asked for; None is the head
    hash: str = ""  # of the file that came out
    error: str = ""


class LinkSample(Record, frozen=True):
    """All that has crossed a region's link so far."""

    region: str
    down_bytes: int
    up_bytes: int
    relay_bytes: dict[str, int] = {}  # all that each of its relays says it has sent, if asked


class Fault(Record, frozen=True):
    """Written before the fault is injected. It excuses what it lists here and nothing else.

    When faults overlap, the later must list what only their sum excuses, and be healed first.
    """

    fault: str
    kind: str
    nodes: Sequence[str]
    # Workers that may refuse, be silent or lag: dead, frozen, out of disk, or without a
    # path to the log or one that can carry a version. Due back within 90 s of `healed`.
    unconnected: Sequence[str] = ()
    # Workers with certainly no path to the log from `struck` to `healing`. They count as
    # unconnected, and must refuse once the lease has expired.
    cut_off: Sequence[str] = ()
    # Workers that are dead by `struck`, and not started again before `healing`. They count as
    # unconnected, and may serve nothing older than the head was then.
    restarted: Sequence[str] = ()
    # Workers whose memory was damaged by `struck`. Until their scrub is due they may answer
    # wrongly from a version that was already there, and then refuse while they repair.
    rotted: Sequence[str] = ()
    # Hosts that are down, or can't reach their replica's first host, from `struck` to `healing`.
    lost_hosts: Sequence[str] = ()
    # The trainer is dead or frozen, or lacks two stores or a majority of etcd. Being fenced off by
    # another recorded trainer needs no excuse.
    publishing_may_fail: bool = False
    # From `struck` to `healing`, two stores, two members or the bucket are dead or frozen.
    publishing_must_fail: bool = False
    # More than one machine of the trainer's region is gone, or out of the auditor's reach.
    exports_may_fail: bool = False
    # Workers that lose one of their several engines, and have noticed that by `struck`. Requests
    # that began before then may fail in that engine, or be cut. Nothing else is excused.
    lost_a_server: Sequence[str] = ()
    # Too few stores have room, or only the head's chain is promised to outlast this. Versions that
    # are older than the head once it has healed may be gone.
    older_may_go: bool = False


class FaultStep(Record, frozen=True):
    """A fault that is never `healed` lasts for ever."""

    fault: str
    step: Step


class SplitVote(Record, frozen=True):
    """etcd's members split their votes at `at`. Workers may refuse for one lease from then."""


AnyRecord = (
    Clock
    | Run
    | Opened
    | Publishing
    | Published
    | Rollout
    | Scored
    | Status
    | Stopped
    | Audit
    | LinkSample
    | Fault
    | FaultStep
    | SplitVote
)
R = TypeVar("R", bound=Record)
_DECODER: msgspec.json.Decoder[AnyRecord] = msgspec.json.Decoder(AnyRecord)


class Recorder:
    """Appends each record with one write, so threads and processes may share a file.

    Across machines the wall clocks, as they stand on opening, are taken to be right within
    $HISTORY_CLOCK_ERROR_S (0.05) once $HISTORY_CLOCK_OFFSET_S (0) is added. `durable` is for a
    machine that will lose power.
    """

    def __init__(self, path: str | Path, durable: bool = False) -> None:
        flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT | (os.O_DSYNC if durable else 0)
        self._fd = os.open(path, flags, 0o644)
        self._clock = Path("/proc/sys/kernel/random/boot_id").read_text()[:8]
        offset_s = time.time() - now() + float(os.environ.get("HISTORY_CLOCK_OFFSET_S", 0))
        error_s = float(os.environ.get("HISTORY_CLOCK_ERROR_S", 0.05))
        # A writer that was killed may have left half a line.
        os.write(self._fd, b"\n")
        self.write(Clock(offset_s, error_s))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        os.close(self._fd)

    def write(self, record: Record) -> None:
        line = msgspec.json.encode(msgspec.structs.replace(record, clock=self._clock)) + b"\n"
        if os.write(self._fd, line) != len(line):
            raise OSError("the history's disk is full")

    def fault(self, kind: str, nodes: Iterable[str], **excuses: Any) -> str:
        """Writes a `Fault`, and returns its name for `step`."""
        record = Fault(new_id(), kind, list(nodes), **excuses)
        self.write(record)
        return record.fault

    def step(self, fault: str, step: Step) -> None:
        self.write(FaultStep(fault, step))


class Tail:
    """Follows a file as it grows: to strike in mid-publish, say, or just after one returns."""

    def __init__(self, path: str | Path) -> None:
        self._path = Path(path)
        self._offset = 0
        self.torn_lines = 0

    def new(self) -> list[AnyRecord]:
        with self._path.open("rb") as file:
            file.seek(self._offset)
            whole, newline, _ = file.read().rpartition(b"\n")
        self._offset += len(whole) + len(newline)
        records = []
        for line in filter(None, whole.split(b"\n")):
            try:
                records.append(_DECODER.decode(line))
            except msgspec.ValidationError:
                raise
            except msgspec.DecodeError:
                self.torn_lines += 1
        return records


@dataclass(frozen=True)
class History:
    """Records on one time line, oldest first. Two closer than `slack_s` may be in either order."""

    records: Sequence[Record]
    slack_s: float = 0.0
    torn_lines: int = 0

    def of(self, kind: type[R]) -> list[R]:
        return [record for record in self.records if isinstance(record, kind)]


def read(paths: Iterable[str | Path]) -> History:
    tails = [Tail(path) for path in paths]
    records: list[Record] = [record for tail in tails for record in tail.new()]
    records.sort(key=lambda record: record.at)
    clocks = {r.clock: r for r in reversed(records) if isinstance(r, Clock)}
    slack_s = 0.0
    if len(clocks) > 1:
        records = [_shifted(record, clocks[record.clock].offset_s) for record in records]
        records.sort(key=lambda record: record.at)
        slack_s = sum(sorted(clock.error_s for clock in clocks.values())[-2:])
    return History(records, slack_s, sum(tail.torn_lines for tail in tails))


def _shifted(record: Record, offset_s: float) -> Record:
    times = {name: getattr(record, name, 0.0) for name in ("at", "start", "admitted_by")}
    return msgspec.structs.replace(record, **{k: t + offset_s for k, t in times.items() if t})
