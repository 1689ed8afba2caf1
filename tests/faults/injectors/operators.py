"""What docs/operations.md has a person do: stop a node, move one, add a worker, roll back."""

import os
import re
import signal
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from msgspec.structs import replace

import weightrelay
from tests.faults.history import Opened, Published, Publishing, Stopped, new_id, now
from tests.faults.injectors.disks import emptied
from tests.faults.rig import FLEET, LONG_ROLLOUT_S, PATIENCE_S, Broken, Rig, within


@contextmanager
def spare_stopped(rig: Rig, name: str) -> Iterator[None]:
    with _stopped(rig, name):
        if not rig.is_at_risk():
            raise Broken(f"`weightrelay status` found no risk without {name}")
        yield


@contextmanager
def worker_stopped(rig: Rig, worker: str) -> Iterator[None]:
    """With long rollouts under way. It has said goodbye, so `status` doesn't miss it."""
    options = ("--worker", worker, "--long-s", LONG_ROLLOUT_S, "--long-share", 1)
    load = rig.start_client("load", *options, lasting=True)
    rig.wait_for_versions(2)
    with _stopped(rig, worker):
        rig.stop_clients(load)
        if rig.local.cluster.shm_dir(worker).exists():
            raise Broken(f"{worker} stopped, and left its shared memory")
        rig.wait_for(f"`status` to do without {worker}", lambda: not rig.is_at_risk())
        yield


@contextmanager
def _stopped(rig: Rig, name: str) -> Iterator[None]:
    pid = rig.pid(name)

    def ending() -> os.waitid_result | None:
        return os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT | os.WNOHANG)

    rig.must_live.discard(name)
    began_s = now()
    os.kill(pid, signal.SIGTERM)
    within(PATIENCE_S, ending)
    if (ended := ending()) is None:
        raise Broken(f"{name} has outlived SIGTERM by {PATIENCE_S:g} s")
    rig.recorder.write(Stopped(began_s, name, ended.si_status))
    try:
        yield
    finally:
        rig.start([name])


@contextmanager
def moved(rig: Rig, name: str) -> Iterator[None]:
    """It is lost, and replaced at another address. Nobody else is started again."""
    with emptied(rig, [name]):
        yield
        rig.local.move(name)
    rig.command("wait", f"--timeout={PATIENCE_S}")


@contextmanager
def joined_unlisted(rig: Rig, worker: str) -> Iterator[None]:
    with emptied(rig, [worker]):
        rig.local.list_workers(but=[worker])
        yield
    rig.settle()
    rig.local.list_workers()


@contextmanager
def rolled_back(rig: Rig) -> Iterator[None]:
    """Recorded as a publisher of its own, which sends old bits and fences the other."""
    rig.wait_for_versions(2)
    good, trainer = rig.publishes.returned()[-2], rig.trainer
    source = next(call for call in rig.publishes.of(Publishing) if call.attempt == good.attempt)
    call = replace(source, at=now(), attempt=new_id(), publisher=new_id())
    rig.must_live.discard(trainer)
    said = rig.command("rollback", str(good.version))
    found = re.search(r"as version (\d+) (\w+): a delta of ([\d,]+) bytes", said)
    assert found, said
    version, size_bytes = int(found[1]), int(found[3].replace(",", ""))
    rig.recorder.write(call)
    rig.recorder.write(Opened(call.publisher, call.at))
    rig.recorder.write(Published(call.attempt, "returned", version, found[2], size_bytes))
    rig.wait_for("the trainer to be fenced off", lambda: not rig.is_running(trainer))
    rig.converge(FLEET.having("worker"), version)
    yield
    with suppress(weightrelay.Fenced), weightrelay.Publisher(rig.local.config_path):
        raise Broken("a restarted trainer could undo the rollback")
    rig.command("unhold")
    rig.start_trainer()
