"""Publishes that stop after some of their pieces have travelled, and ranks that are lost."""

import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random

import weightrelay
from tests.faults import holds, ranks
from tests.faults.history import Published, Publishing, now
from tests.faults.injectors.disks import flip_bits
from tests.faults.injectors.processes import frozen, killed, stopped
from tests.faults.machines import provided
from tests.faults.rig import FLEET, Broken, Rig, confirm, within

_PRE_APPLYING_S = 0.3


@contextmanager
def held(rig: Rig, pid: int, point: signal.Signals) -> Iterator[None]:
    """Enters once a relay has a piece of a publish that can't commit."""

    def has_streamed() -> bool:
        pattern = f"attempts/{rig.publishes.head + 1}-*/p*"
        return any(any(rig.local.data_dir(r).glob(pattern)) for r in FLEET.having("relay"))

    earlier = rig.said(rig.trainer).count(holds.HELD)
    process = os.pidfd_open(pid)  # It may be dead by the end, and its id another's.
    signal.pidfd_send_signal(process, point)
    try:
        confirm(within(20, lambda: rig.said(rig.trainer).count(holds.HELD) > earlier), "no hold")
        confirm(within(5, has_streamed), "no piece reached a relay before the commit")
        time.sleep(_PRE_APPLYING_S)
        yield
    finally:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(process, holds.RELEASE)
        os.close(process)


@contextmanager
def killed_in_mid_stream(rig: Rig, point: signal.Signals) -> Iterator[None]:
    """The call is recorded as failed, and not left in doubt. So serving it is a violation."""
    with held(rig, rig.pid("trainer"), point), killed(rig, ["trainer"]):
        call = rig.publishes.of(Publishing)[-1]
        rig.recorder.write(Published(call.attempt, "failed", error="killed before its commit"))
        yield


@contextmanager
def frozen_in_mid_stream(rig: Rig, point: signal.Signals) -> Iterator[None]:
    with held(rig, rig.pid("trainer"), point), frozen(rig, ["trainer"]):
        yield


@contextmanager
def pre_applied_memory_rotted(rig: Rig, worker: str, seed: int) -> Iterator[None]:
    """The standby buffer or the patch alone, once the next version has been decoded into it."""
    with held(rig, rig.pid("trainer"), holds.BEFORE_COMMIT):
        pattern = "*.patch" if "one buffer" in provided() else "*.safetensors"
        buffers = set(rig.local.cluster.shm_dir(worker).glob(pattern))
        with (
            suppress(weightrelay.Stale, weightrelay.PinRevoked),
            weightrelay.attach(rig.local.config_path, worker).pin() as active,
        ):
            buffers = {path for path in buffers if not path.samefile(active.path)}
        confirm(len(buffers) == 1, "the worker has no standby buffer, or won't say which")
        with frozen(rig, [worker]):
            flip_bits(buffers.pop(), Random(seed))
        yield


@contextmanager
def rank_lost(rig: Rig, for_good: bool) -> Iterator[None]:
    """One of three, half way through its pieces. A dead one is followed by two ranks."""
    try:
        pid, _ = _restart_with(rig, 3)
        with held(rig, pid, holds.HALF_WAY):
            began_s = now()
            if for_good:
                os.kill(pid, signal.SIGKILL)
                yield
                rig.wait_for("the publish to end", lambda: rig.publishes.of(Published, began_s))
                if (end := rig.publishes.of(Published, began_s)[0]).outcome != "failed":
                    raise Broken(f"a publish that lost a rank did not fail cleanly: {end}")
            else:
                with stopped([pid]):
                    yield
        if for_good:
            _restart_with(rig, 2)
        else:
            rig.wait_for_versions(1)
    finally:
        _restart_with(rig, 1)


def _restart_with(rig: Rig, count: int) -> list[int]:
    """Returns the other ranks' processes, once they have carried on with a delta."""
    followers = _followers(rig)
    rig.kill(["trainer"])
    for pid in followers:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    began_s = now()
    rig.start_trainer(ranks=count)
    rig.wait_for_versions(1)
    if rig.publishes.returned(began_s)[0].keyframe:
        raise Broken(f"a restart with {count} ranks began with a keyframe")
    return _followers(rig)


def _followers(rig: Rig) -> list[int]:
    """Only those that are still the trainer's children, so that no reused id is signalled."""
    lines = rig.said(rig.trainer).splitlines()
    pids = [int(line.split()[-1]) for line in lines if line.startswith(ranks.STARTED)]
    return [pid for pid in pids if _parent_of(pid) == rig.pid("trainer")]


def _parent_of(pid: int) -> int | None:
    with suppress(OSError):
        return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
    return None
