"""A small real cluster under recorded load, and the short stories that are played on it."""

import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from tests.faults import holds
from tests.faults.audit import audit
from tests.faults.history import (
    LinkSample,
    Opened,
    Published,
    Publishing,
    Recorder,
    Rollout,
    Run,
    Stopped,
    now,
    read,
)
from tests.faults.rig import sent_bytes
from tests.waiting import wait_until
from weightrelay import WeightRelayError
from weightrelay.config import EngineSettings, Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.network import ShapedProxy

REGION = "us"
WORKERS = ["us-worker-1", "us-worker-2"]
TIMES: dict[str, Any] = {
    "cutoff_s": 3.0,
    "drain_s": 1.0,
    "pin_limit_s": 3.0,
    "publish_timeout_s": 8.0,
    "scrub_pause_s": 1.0,
}
# Past the 30 s that a version may take.
CONVERGE_S = 40.0

Process = subprocess.Popen[bytes]


class Stage:
    def __init__(
        self,
        folder: Path,
        stack: ExitStack,
        workers: int = len(WORKERS),
        engine: EngineSettings | None = None,
        hosts_per_replica: int = 1,
        **own_times: Any,
    ) -> None:
        times = TIMES | own_times
        self._stack = stack
        self.history = folder / "history.jsonl"
        self.network = ShapedProxy(200e6)
        local = LocalCluster(
            folder / "cluster",
            1,
            workers,
            Settings(**times),
            self.network,
            engine=engine,
            hosts_per_replica=hosts_per_replica,
        )
        self.local = stack.enter_context(local)
        self.recorder = stack.enter_context(Recorder(self.history))
        relays = {relay.name: relay.region for relay in local.cluster.relays}
        everyone = {worker.name: worker.region for worker in local.cluster.workers}
        self._parts = {host.name: host.part for host in local.cluster.workers if host.part}
        replicas = [list(self._parts)] if self._parts else []
        self.recorder.write(Run(everyone, relays, **times, replicas=replicas, parts=self._parts))
        self.watched_relays: list[str] = []
        self._load = [self._start("load", f"--rate={50 / len(everyone)}", "--long-s=8")]
        if engine is None:
            pipeline = ["--replica", *self._parts] if self._parts else []
            self._load.append(self._start("reader", "--long-s=5", "--worker", *WORKERS, *pipeline))
        ways = len(self._load)
        wait_until(lambda: len({r.via for r in read([self.history]).of(Rollout)}) == ways, "load")

    @property
    def head(self) -> int:
        return max((call.version for call in read([self.history]).of(Published)), default=0)

    @property
    def outcomes(self) -> int:
        """Of calls of `publish`, and of openings that failed."""
        history = read([self.history])
        failed = [o for o in history.of(Opened) if o.error not in ("", "not yet")]
        return len(history.of(Published)) + len(failed)

    def wait_for_outcomes(self, count: int) -> None:
        enough = self.outcomes + count
        wait_until(lambda: self.outcomes >= enough, "the trainer")

    def trainer(self, *options: str) -> Process:
        parts = (f"--part={part}" for part in self._parts.values())
        return self._start("trainer", "--size=5MB", "--pause-s=0.05", *parts, *options)

    def publish(self, count: int) -> None:
        trainer = self.trainer(f"--count={count}")
        while trainer.poll() is None:
            self.run_for(0.1)
        assert trainer.returncode == 0
        self.converge()

    def converge(self) -> None:
        with suppress(WeightRelayError):
            self.local.wait_for_version(self.head, timeout_s=CONVERGE_S)

    def run_for(self, duration_s: float) -> None:
        until = now() + duration_s
        while now() < until:
            sent = sent_bytes(self.local, self.watched_relays)
            self.recorder.write(LinkSample(REGION, *self.network.link_bytes(REGION), sent))
            time.sleep(0.1)

    @contextmanager
    def cut(self) -> Iterator[None]:
        fault = self.recorder.fault("cut", [REGION], cut_off=WORKERS)
        self.network.cut(REGION)
        self.recorder.step(fault, "struck")
        yield
        self.recorder.step(fault, "healing")
        self.network.heal(REGION)
        self.recorder.step(fault, "healed")

    @contextmanager
    def lost(self, node: str, **excuses: Any) -> Iterator[None]:
        fault = self.recorder.fault("loss", [node], **excuses)
        self.local.wipe(node)
        self.recorder.step(fault, "struck")
        yield
        self.recorder.step(fault, "healing")
        self.local.start(node)
        self.recorder.step(fault, "healed")

    def stop(self, worker: str) -> None:
        """Under long rollouts. It is started again."""
        load = self._start(
            "load", f"--worker={worker}", "--rate=20", "--long-s=4", "--long-share=1"
        )
        self.run_for(4)
        fault = self.recorder.fault("stop", [worker], unconnected=[worker])
        began_s = now()
        self.local.stop(worker)
        self.recorder.write(Stopped(began_s, worker, exit_status=0))
        _stop(load)
        self.local.start(worker)
        self.recorder.step(fault, "healed")

    def finish(self) -> None:
        audit(self.local.config_path, self.recorder)
        for process in self._load:
            _stop(process)

    def _start(self, client: str, *options: str) -> Process:
        command = [sys.executable, "-m", f"tests.faults.{client}", *options]
        command += [f"--config={self.local.config_path}", f"--history={self.history}"]
        output = subprocess.PIPE if client == "trainer" else None
        process = Process(command, cwd=Path(__file__).parents[2], stdout=output)
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        return process


def _stop(process: Process) -> None:
    process.terminate()
    process.wait()


def calm(stage: Stage) -> None:
    stage.publish(12)


def three_versions(stage: Stage) -> None:
    stage.publish(3)


def store_lost(stage: Stage) -> None:
    stage.publish(3)
    with stage.lost("store-1"):
        audit(stage.local.config_path, stage.recorder, version=3)
        trainer = stage.trainer()
        stage.wait_for_outcomes(2)
        _stop(trainer)
    stage.converge()


def worker_replaced(stage: Stage) -> None:
    stage.publish(3)
    stage.run_for(1)
    with stage.lost(WORKERS[0], restarted=WORKERS[:1]):
        stage.run_for(1)
    stage.converge()


def worker_stopped(stage: Stage) -> None:
    stage.publish(3)
    stage.stop(WORKERS[0])
    stage.converge()


def cut_while_idle(stage: Stage) -> None:
    stage.publish(3)
    with stage.cut():
        stage.run_for(6)
    stage.converge()


def burst_while_cut(stage: Stage) -> None:
    """The workers are level with the head when they are cut off."""
    trainer = _resting_trainer(stage)
    stage.run_for(1)
    with stage.cut():
        trainer.send_signal(signal.SIGUSR2)
        stage.wait_for_outcomes(5)
        stage.run_for(1)
    _stop(trainer)
    stage.converge()


def two_trainers(stage: Stage) -> None:
    """The first sleeps through the second's turn, so nothing but the fence can stop it."""
    first = stage.trainer()
    wait_until(lambda: stage.head >= 3)
    first.send_signal(signal.SIGSTOP)
    stage.publish(2)
    enough = stage.outcomes + 3
    first.send_signal(signal.SIGCONT)
    wait_until(lambda: stage.outcomes >= enough)
    _stop(first)
    stage.converge()


def _resting_trainer(stage: Stage) -> Process:
    """It has published version 3, and goes on when it is told to burst."""
    stage.publish(2)
    trainer = stage.trainer("--pause-s=1000")
    wait_until(lambda: stage.head == 3)
    stage.converge()
    return trainer


def _pre_apply_next(stage: Stage, trainer: Process) -> None:
    """The next version reaches the standby buffers, and its commit is held back."""
    trainer.send_signal(holds.BEFORE_COMMIT)
    stage.run_for(0.3)
    trainer.send_signal(signal.SIGUSR2)
    assert trainer.stdout and any(holds.HELD.encode() in line for line in trainer.stdout)
    stage.run_for(TIMES["pin_limit_s"] + 2)


def gateway_swaps(stage: Stage) -> None:
    stage.publish(15)


def engine_fails(stage: Stage) -> None:
    trainer, folder = stage.trainer(), stage.local.data_dir(WORKERS[0])
    for how in ("fail-load", "restart", "hang-load", "freeze"):
        stage.wait_for_outcomes(4)
        fault = stage.recorder.fault(how, WORKERS[:1], unconnected=WORKERS[:1])
        (folder / how).touch()
        stage.recorder.step(fault, "struck")
        stage.wait_for_outcomes(6)
        (folder / how).unlink(missing_ok=True)
        stage.recorder.step(fault, "healed")
    _stop(trainer)
    stage.converge()


def crowd_under_one_relay(stage: Stage) -> None:
    stage.local.kill("us-relay-2")
    stage.watched_relays = ["us-relay-1"]
    stage.publish(10)  # The checker counts those at each end in the system's favour.
    stage.run_for(0.3)


def pending_version_dies(stage: Stage) -> None:
    """All of it reaches the workers, and it is never committed."""
    trainer = _resting_trainer(stage)
    fault = stage.recorder.fault("kill", ["trainer"], publishing_may_fail=True)
    _pre_apply_next(stage, trainer)
    trainer.kill()
    call = read([stage.history]).of(Publishing)[-1]
    stage.recorder.write(Published(call.attempt, "failed", error="killed before its commit"))
    stage.recorder.step(fault, "healed")
    stage.publish(2)


def base_rots(stage: Stage) -> None:
    """No scrub comes in time, so the next pending version is decoded against bad bits."""
    trainer = _resting_trainer(stage)
    _rot(stage)
    _pre_apply_next(stage, trainer)
    trainer.send_signal(holds.RELEASE)
    stage.wait_for_outcomes(3)
    _stop(trainer)
    stage.converge()


def memory_rots(stage: Stage) -> None:
    stage.publish(3)
    _rot(stage)
    stage.run_for(8)
    stage.converge()


def replica_swaps(stage: Stage) -> None:
    stage.publish(12)


def host_lost(stage: Stage) -> None:
    stage.publish(3)
    host = WORKERS[1:]
    with stage.lost(*host, unconnected=WORKERS, restarted=host, lost_hosts=host):
        stage.run_for(10)
    stage.converge()


def _rot(stage: Stage) -> None:
    fault = stage.recorder.fault("rot", WORKERS[:1], rotted=WORKERS[:1])
    for path in stage.local.cluster.shm_dir(WORKERS[0]).glob("*.safetensors"):
        with path.open("r+b") as buffer:
            buffer.seek(1_000_000)
            buffer.write(b"\xff" * 100_000)
    stage.recorder.step(fault, "struck")
    stage.recorder.step(fault, "healed")
