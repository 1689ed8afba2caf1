"""What the two tiers share: a fleet's shape, its processes, and the handles that faults pull."""

import contextlib
import random
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any
from unittest.mock import patch

from blake3 import blake3

from tests.simulation.ledger import Ledger
from tests.simulation.world import Network, Process, World
from weightrelay.errors import Corrupt
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import LogState

STORES = ("store-0", "store-1", "store-2")
MEMBERS = ("etcd-0", "etcd-1", "etcd-2")
TRAINERS = ("trainer-0", "trainer-1")
OPERATOR = "operator"
AMPLE_BYTES = 1 << 40


@dataclass(frozen=True)
class Shape:
    regions: int
    workers: int
    lease_s: float
    second_lease_s: float  # the second trainer's, whose configuration may differ
    keyframe_every: int
    step_s: float  # the most that a trainer takes between versions: with 0 it never rests
    hosts: int = 1  # of each replica: `workers` counts them all

    @classmethod
    def draw(cls, rng: random.Random, workers: int | None) -> "Shape":
        workers = workers or rng.choice((1, 2, 2, 3, 4))
        lease_s = rng.choice((6.0, 15.0))
        return cls(
            regions=3 if workers > 8 else min(workers, rng.choice((1, 1, 1, 2))),
            workers=workers,
            lease_s=lease_s,
            second_lease_s=lease_s * rng.choice((0.25, 1, 1, 2)),
            keyframe_every=rng.choice((2, 3, 5, 20)),
            step_s=rng.choice((0, 0, lease_s)),
        )

    def lease_of(self, name: str) -> float:
        return self.second_lease_s if name == TRAINERS[1] else self.lease_s


class Fleet(ABC):
    repairs_all = False  # whether its stores copy the older chain too

    def __init__(self, world: World, shape: Shape) -> None:
        self.world, self.rng, self.shape = world, world.rng, shape
        self.relays = [f"relay-{i}" for i in range(2 * shape.regions)]
        self.workers = [f"worker-{i}" for i in range(shape.workers)]
        sites = dict.fromkeys((*STORES, *MEMBERS, *TRAINERS, OPERATOR), "home")
        for names in (self.relays, self.workers):
            sites |= {name: f"region-{i % shape.regions}" for i, name in enumerate(names)}
        self.network = Network(world, sites)
        self.ledger = Ledger(world, self.copies, lambda: list(map(self.seen_by, STORES)))
        self.processes = {name: Process(name, self.rng) for name in sites}
        for process in self.processes.values():
            process.alive = False
        self.liars: list[str] = []
        self.starved: list[str] = []  # workers that get heads but no pieces
        self.full: list[str] = []  # nodes that have no room for another piece
        self.limits_bytes: dict[str, int] = {}  # of the stores whose disks have been small
        self.unreadable: list[str] = []  # nodes whose disks fail every read, and lose nothing
        self.publishing = True
        self.late_writes = 0.0  # the share of writes to etcd that land after their timeout
        # etcd's keys, each with its value and revision, after every write so far.
        self.log_history: list[dict[str, tuple[Any, int]]] = [{}]
        self.log_era = 0  # Requests that were under way when the log was lost never land.
        self._signed_s: dict[bytes, float] = {}

    def start(self, name: str) -> None:
        if not self.processes[name].alive:
            process = self.processes[name] = Process(name, self.rng)
            if name.startswith("worker"):
                self.ledger.started(name)
            self.world.after(0, process, self.boot, name)

    def kill(self, name: str) -> None:
        self.processes[name].alive = False

    def relays_of(self, worker: str) -> list[str]:
        sites = self.network.sites
        return [relay for relay in self.relays if sites[relay] == sites[worker]]

    # etcd, as a client sees it: one linearizable map behind whichever members have a majority.

    def through_raft(self, member: str, apply: Callable[[], None], *, is_write: bool) -> None:
        def land() -> None:
            if era == self.log_era:
                apply()

        era = self.log_era
        if any(
            self.processes[other].is_running and not self.network.is_cut(member, other)
            for other in MEMBERS
            if other != member
        ):
            late = is_write and self.rng.random() < self.late_writes
            self.ledger.counts["late writes"] += late
            delay_s = self.rng.uniform(2, 2 * self.shape.lease_s) if late else 0.002
            self.world.after(delay_s, self.world.outside, land)

    def write_log(self, values: dict[str, Any], state: LogState) -> None:
        revision, head = len(self.log_history), self.ledger.head
        self.log_history.append(
            self.log_history[-1] | {key: (value, revision) for key, value in values.items()}
        )
        self.ledger.log_changed(state)
        if state.version != head:  # Only now can a worker come to be too far behind.
            self._offer_everyone_a_rollout()

    @contextlib.contextmanager
    def before_each_commit(self, act: Callable[[], object]) -> Iterator[None]:
        def write_log(values: dict[str, Any], state: LogState) -> None:
            if state.version > self.ledger.head:
                act()
            Fleet.write_log(self, values, state)

        with patch.object(self, "write_log", write_log):
            yield

    def log_before(self, version: int) -> dict[str, tuple[Any, int]]:
        return next(it for it in self.log_history[::-1] if self.state_in(it).version < version)

    def lose_log(self, backup: dict[str, tuple[Any, int]]) -> None:
        self.log_history.append(backup)
        self.log_era += 1
        self.ledger.log_lost(self.state_in(backup))

    def _offer_everyone_a_rollout(self) -> None:
        current = self.world.current
        for worker in self.workers:
            self.world.current = self.processes[worker]
            if self.world.current.alive and (version := self.would_admit(worker)):
                self.ledger.admitted(worker, version, self.ledger.true_head, self.shape.lease_s)
        self.world.current = current

    # Signatures: a keyed hash stands in for Ed25519, and tells the ledger a head's true age.

    def sign(self, signer: str, message: bytes) -> bytes:
        signature = blake3(signer.encode() + message).digest(64)
        self._signed_s.setdefault(signature, self.world.now_s)
        return signature

    def verify(self, signer: str, message: bytes, signature: bytes) -> None:
        if signature != blake3(signer.encode() + message).digest(64):
            raise Corrupt(f"it is not signed by a {signer}")
        if signer == "store" and (name := self.world.current.name).startswith("worker"):
            self.ledger.proven(name, self._signed_s[signature])

    def used_bytes(self, store: str) -> int:
        """Where disks have a size."""
        return 0

    @abstractmethod
    def boot(self, name: str) -> None:
        """Runs as the new process."""

    @abstractmethod
    def would_admit(self, worker: str) -> int | None:
        """The version that a rollout would get now, with no round trip."""

    @abstractmethod
    def copies(self, step: Step) -> int:
        """On how many stores all of it would survive a power cut."""

    @abstractmethod
    def attempts_on(self, store: str) -> int: ...

    @abstractmethod
    def seen_by(self, store: str) -> LogState:
        """What its disk remembers of the log."""

    @abstractmethod
    def state_in(self, log: dict[str, tuple[Any, int]]) -> LogState: ...

    @abstractmethod
    def copy_disk(self, name: str) -> object: ...

    @abstractmethod
    def replace_disk(self, name: str, copy: Any) -> None:
        """With None, by an empty one."""

    @abstractmethod
    def cut_power(self, name: str) -> None:
        """Its disk loses what was not fsynced."""

    @abstractmethod
    def rot(self, name: str) -> None:
        """Damages a worker's memory, or another node's disk."""
