"""One cluster under load, with its recording clients: what the injectors act on."""

import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial
from itertools import count
from pathlib import Path

from msgspec.structs import replace

from tests.faults import history, split
from tests.faults.damage import Damage, Fleet, excuses
from tests.faults.engine import FRAIL
from tests.faults.history import Opened, Published, Publishing, now
from tests.faults.lasting_server import LASTING
from tests.faults.machines import (
    ATTACH_VARIABLE,
    LASTING_VARIABLE,
    REPLICAS_VARIABLE,
    SERVERS_VARIABLE,
    OwnClocks,
    own_disks,
    provided,
)
from tests.faults.members import EditedCluster, SplitCluster
from weightrelay.config import EngineSettings, Settings
from weightrelay.errors import Unavailable
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.namespaces import Namespaces
from weightrelay.local.network import Loopback
from weightrelay.local.topology import BUCKET, plan_hosts
from weightrelay.machine.processes import Processes

# A crowd is one region, with 14 workers. Each cluster has a process of
# its own, which is told by this variable.
CROWD_VARIABLE = "FAULTS_CROWD"
IS_CROWD = bool(os.environ.get(CROWD_VARIABLE))
IS_SPLIT = bool(os.environ.get(REPLICAS_VARIABLE))
REGIONS, WORKERS_PER_REGION = (1, split.WORKERS) if IS_SPLIT else (1, 14) if IS_CROWD else (2, 2)
FLEET = split.SPLIT if IS_SPLIT else Fleet(plan_hosts(REGIONS, WORKERS_PER_REGION))
LINK_BITS_PER_S = 600e6
ROUND_TRIPS_S = (0.040, 0.090)
# The lease can't shrink much further: it must outlast an election in etcd, which takes up to 2 s.
SETTINGS = Settings(
    cutoff_s=4.0,
    pin_limit_s=4.0,
    drain_s=1.0,
    publish_timeout_s=8.0,
    keyframe_every=6,
    send_keyframe_every=30,
    scrub_pause_s=1.0,
)
# With --gateway.
ENGINE = EngineSettings(
    FRAIL,
    load_timeout_s=4.0,
    allow_attach=bool(os.environ.get(ATTACH_VARIABLE)),
    servers=[{}] * 3 if os.environ.get(SERVERS_VARIABLE) else [],
)
TRAINER_PAUSE_S = 1.5
LONG_ROLLOUT_S = 5.0
PATIENCE_S = 90.0  # the longest that the guarantees allow for anything


class Broken(Exception):
    """The cluster has failed in a way that the history need not show, and the run can't go on."""


class NoEffect(Exception):
    """An injector could not confirm its fault, which is then not counted."""


def confirm(evidence: object, lack: str) -> None:
    if not evidence:
        raise NoEffect(lack)


def within(timeout_s: float, condition: Callable[[], object], poll_s: float = 0.05) -> bool:
    deadline_s = now() + timeout_s
    while not condition():
        if now() > deadline_s:
            return False
        time.sleep(poll_s)
    return True


def sent_bytes(local: LocalCluster, names: Iterable[str]) -> dict[str, int]:
    """Of pieces and manifests, by each of these that answers."""
    found = {}
    for name in names:
        with suppress(Unavailable):
            lines = local.probe(name).ask("/metrics", timeout_s=1.0).decode().splitlines()
            counts = (line for line in lines if line.startswith("weightrelay_sent_bytes_total"))
            found[name] = sum(int(float(line.split()[-1])) for line in counts)
    return found


class Publishes:
    """What the trainers have recorded so far."""

    def __init__(self, path: Path) -> None:
        self._tail = history.Tail(path)
        self._records: list[history.AnyRecord] = []

    def of(self, kind: type[history.R], since_s: float = 0.0) -> list[history.R]:
        self._records += self._tail.new()
        return [r for r in self._records if isinstance(r, kind) and r.at > since_s]

    def returned(self, since_s: float = 0.0) -> list[Published]:
        """Those that began after `since_s`."""
        begun = {record.attempt for record in self.of(Publishing, since_s)}
        return [r for r in self.of(Published) if r.outcome == "returned" and r.attempt in begun]

    def under_way(self) -> bool:
        return self.of(Publishing)[-1].attempt not in {r.attempt for r in self.of(Published)}

    def has_opened(self, since_s: float) -> bool:
        return any(not record.error for record in self.of(Opened, since_s))

    @property
    def head(self) -> int:
        return max((record.version for record in self.of(Published)), default=0)


class Rig:
    """Nodes and clients are handled alike, by name. "trainer" is the one that was started last."""

    def __init__(self, folder: Path, seed: int, size: str) -> None:
        self.folder = folder
        self._seed = seed
        self._size = size
        self.network = Namespaces(LINK_BITS_PER_S, ROUND_TRIPS_S) if "root" in provided() else None
        self.clocks = OwnClocks(self.network or Loopback(), folder / "clocks")
        engine = ENGINE if "gateway" in provided() else None
        if os.environ.get(LASTING_VARIABLE):
            engine = replace(ENGINE, kind=LASTING)
        self.local = (SplitCluster if IS_SPLIT else EditedCluster)(
            folder,
            REGIONS,
            WORKERS_PER_REGION,
            SETTINGS,
            self.clocks,
            engine=engine,
            bucket="local" if "bucket" in provided() else None,
        )
        self.trainer = ""
        self.is_calm = True  # until the first fault
        self.must_live = set(self.local.names)
        self._serials = count(1)

    @contextmanager
    def running(self) -> Iterator[None]:
        with ExitStack() as stack:
            if self.network:
                names = FLEET.having("store", "relay", "worker")
                stack.enter_context(own_disks(self.folder / "data", names))
            stack.enter_context(self.local)
            folder_fd = os.open(self.folder, os.O_RDONLY)
            stack.callback(os.close, folder_fd)
            self.clients = stack.enter_context(Processes(self.folder / "logs", [], folder_fd))
            self.recorder = stack.enter_context(history.Recorder(self.folder / "harness.jsonl"))
            self.recorder.write(_describe_run())
            (self.folder / "trainer.jsonl").touch()
            self.publishes = Publishes(self.folder / "trainer.jsonl")
            if self.network:
                stack.enter_context(self._sampling_links())
            yield

    @contextmanager
    def within_a_fault(
        self, kind: str, damage: Damage, injection: AbstractContextManager[None]
    ) -> Iterator[None]:
        """A second fault, for which the first has found the victim or the moment."""
        name = self.recorder.fault(kind, sorted(damage.down), **excuses(FLEET, damage, Damage()))
        try:
            with injection:
                self.recorder.step(name, "struck")
                yield
                self.recorder.step(name, "healing")
        finally:
            self.recorder.step(name, "healed")

    # Processes.

    def start_client(
        self, module: str, *arguments: object, lasting: bool = False, host: str | None = None
    ) -> str:
        name = f"{module}-{next(self._serials)}"
        prefix = self.local.placements[host].prefix if host else ()
        command = [*prefix, sys.executable, "-m", f"tests.faults.{module}", *map(str, arguments)]
        command += ["--config", str(self.local.config_path)]
        command += ["--history", str(self.folder / f"{module}.jsonl")]
        self.clients.start(name, command, None, os.environ)
        if lasting:
            self.must_live.add(name)
        return name

    def start_trainer(self, ranks: int = 1) -> None:
        options = ("--size", self._size, "--seed", self._seed, "--pause-s", TRAINER_PAUSE_S)
        parts = (f"--part={part}" for part in sorted(set(FLEET.parts.values())))
        self.trainer = self.start_client(
            "trainer", *options, *parts, "--ranks", ranks, lasting=True, host="trainer"
        )

    def start(self, names: Iterable[str], *options: str) -> None:
        """Returns once they listen, or for the trainer, once its process exists."""
        names = list(names)
        for name in names:
            if name == "trainer":
                self.start_trainer()
            else:
                self.local.start(name, wait=False, options=options)
                self.must_live.add(name)
        for name in set(names) - {"trainer"}:
            self.wait_for(f"{name} to listen", self.local.probe(name).listens)
        if (
            BUCKET in names
        ):  # Its server may hold every upload for 15 s after it has begun to listen.
            self.wait_for("the bucket to take an upload", self.local.bucket_takes_uploads)

    def command(self, verb: str, *arguments: str) -> str:
        """Runs `weightrelay` as an operator would, and returns what it printed."""
        done = self._run(verb, *arguments)
        if done.returncode:
            raise Broken(f"`weightrelay {verb}` failed: {done.stderr.strip()}")
        return done.stdout

    def is_at_risk(self, of: str = "") -> bool:
        """With `of`, only a risk that `status` tells in those words counts."""
        done = self._run("status")
        print(done.stdout, flush=True)
        if done.returncode != ("AT RISK" in done.stdout):
            raise Broken(f"`weightrelay status` exited with {done.returncode}: {done.stderr}")
        return bool(done.returncode) and of in done.stdout

    def _run(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [sys.executable, "-m", "weightrelay", *arguments]
        command.append(f"--config={self.local.config_path}")
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def said(self, client: str) -> str:
        return self.clients.log_path(client).read_text(errors="replace")

    def sent_bytes(self, names: Iterable[str]) -> dict[str, int]:
        return sent_bytes(self.local, names)

    def process(self, name: str) -> str:
        return self.trainer if name == "trainer" else name

    def pid(self, name: str) -> int:
        return self._keeper(name).pid(self.process(name))

    def is_running(self, name: str) -> bool:
        return self._keeper(name).running(self.process(name))

    def kill(self, names: Iterable[str]) -> None:
        """All at the same moment."""
        self.check_alive()
        pids = {self.process(name): self.pid(name) for name in names}
        self.must_live -= pids.keys()
        for pid in pids.values():
            os.kill(pid, signal.SIGKILL)
        for name, pid in pids.items():
            os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
            confirm(not self.is_running(name), f"{name} has outlived SIGKILL")
            self.clocks.forget(pid)

    def stop_clients(self, *names: str) -> None:
        self.check_alive()
        self.must_live -= set(names)
        for name in names:
            self.clients.signal(name, signal.SIGTERM)
        self.wait_for(f"{names} to stop", lambda: not any(map(self.clients.running, names)))

    def check_alive(self) -> None:
        for name in sorted(self.must_live):
            if not self.is_running(name):
                raise Broken(f"{name} died by itself: {self._keeper(name).last_words(name)}")

    def _keeper(self, name: str) -> LocalCluster | Processes:
        return self.local if name in self.local.names else self.clients

    # Waiting.

    def wait_for(self, what: str, condition: Callable[[], object]) -> None:
        def holds() -> object:
            self.check_alive()
            return condition()

        if not within(PATIENCE_S, holds):
            raise Broken(f"waited {PATIENCE_S:g} s for {what}")

    def wait_for_versions(self, versions: int) -> None:
        began_s = now()
        self.wait_for("publishes", lambda: len(self.publishes.returned(began_s)) >= versions)

    def settle(self) -> None:
        """Waits until a new version is published, and every node is well and has it."""
        self.wait_for_versions(1)
        self.converge()

    def converge(self, names: Iterable[str] | None = None, version: int = 0) -> None:
        head = version or self.publishes.head
        for name in names or self.local.names:
            self.wait_for(f"{name} to be well at version {head}", partial(self._has, name, head))

    def _has(self, name: str, version: int) -> bool:
        if name == BUCKET:
            return self.local.probe(name).answers("/healthz")
        if FLEET.hosts[name].role == "etcd":
            return self.local.probe(name).answers("/health")
        try:
            status = self.local.status(name)
        except Unavailable:
            return False
        held = min(status["version"], status.get("bucket_version", version))
        return status["state"] in ("up", "serving") and held >= version

    @contextmanager
    def _sampling_links(self) -> Iterator[None]:
        ended = threading.Event()

        def sample() -> None:
            while not ended.wait(1.0):
                for region in FLEET.regions:
                    sent = self.sent_bytes(FLEET.within(region, "relay") if self.is_calm else ())
                    carried = self.clocks.link_bytes(region)
                    self.recorder.write(history.LinkSample(region, *carried, sent))

        thread = threading.Thread(target=sample)
        thread.start()
        try:
            yield
        finally:
            ended.set()
            thread.join()


def _describe_run() -> history.Run:
    return history.Run(
        workers={name: str(FLEET.hosts[name].region) for name in FLEET.having("worker")},
        relays={name: str(FLEET.hosts[name].region) for name in FLEET.having("relay")},
        cutoff_s=SETTINGS.lease_s,
        pin_limit_s=SETTINGS.pin_limit_s,
        drain_s=SETTINGS.drain_s,
        publish_timeout_s=SETTINGS.publish_timeout_s,
        scrub_pause_s=SETTINGS.scrub_pause_s,
        stop_timeout_s=SETTINGS.stop_timeout_s,
        send_keyframe_every=SETTINGS.send_keyframe_every,
        keyframe_every=SETTINGS.keyframe_every,
        replicas=FLEET.replicas,
        parts=FLEET.parts,
        servers=len(ENGINE.servers) or 1,
    )
