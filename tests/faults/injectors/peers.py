"""Workers that others depend on, and new workers."""

import time
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager

from tests.faults import liar
from tests.faults.damage import Damage, Names, excuses
from tests.faults.history import Publishing
from tests.faults.injectors.disks import memory_rotted
from tests.faults.injectors.processes import frozen, killed
from tests.faults.rig import FLEET, TRAINER_PAUSE_S, Rig, confirm, within

_UNSHAPED_BITS_PER_S = 40e9
_SLOW_JOIN_S = 5 * TRAINER_PAUSE_S
_KEYFRAME_SHARE = 0.65  # of the weights' size


def busiest(rig: Rig, workers: Sequence[str]) -> str:
    """Whichever sends most to its peers from now until a little has been sent."""
    before = rig.sent_bytes(workers)
    within(4, lambda: rig.sent_bytes(workers) != before, 0.5)
    time.sleep(0.3)  # for the rest of that version
    after = rig.sent_bytes(workers)
    return max(workers, key=lambda name: after.get(name, 0) - before.get(name, 0))


@contextmanager
def throttled(rig: Rig, worker: str, bits_per_s: float) -> Iterator[None]:
    assert rig.network
    rig.network.shape_nic(worker, bits_per_s)
    try:
        yield
    finally:
        rig.network.shape_nic(worker, _UNSHAPED_BITS_PER_S)


@contextmanager
def replaced_by_liar(rig: Rig, worker: str, lie: str) -> Iterator[None]:
    """The others must take two versions before it goes, so healing can't be what saves them."""
    name = rig.start_client("liar", "--worker", worker, "--lie", lie, host=worker, lasting=True)
    rig.wait_for("the liar to start", lambda: liar.READY in rig.said(name))
    with killed(rig, [worker]):
        try:
            yield
            others_keep_up(rig, [worker])
        finally:
            rig.kill([name])
    confirm(liar.LIED in rig.said(name), "no peer asked it for anything")


def others_keep_up(rig: Rig, but: Sequence[str]) -> None:
    rig.wait_for_versions(2)
    rig.converge([name for name in FLEET.having("worker") if name not in but])


@contextmanager
def joining_slowly(rig: Rig, new_worker: str, peer_fault: str | None) -> Iterator[None]:
    """Its NIC makes the join last several versions. It must end before anything is healed."""
    bits = 8 * _KEYFRAME_SHARE * rig.publishes.of(Publishing)[-1].weights_bytes
    with throttled(rig, new_worker, bits / _SLOW_JOIN_S):
        with killed(rig, [new_worker]):
            rig.local.wipe(new_worker)
            before = rig.sent_bytes(FLEET.having("worker"))
        head = rig.publishes.head
        with _peer_lost(rig, new_worker, peer_fault, before):
            yield
            rig.converge([new_worker])
    confirm(rig.publishes.head >= head + 2, "the join did not outlast a version")


@contextmanager
def _peer_lost(
    rig: Rig, new_worker: str, how: str | None, before: dict[str, int]
) -> Iterator[None]:
    """A fault of its own, as nobody can know beforehand who will give."""
    if how is None:
        yield
        return
    peer = _busiest_peer(rig, before)
    confirm(rig.local.status(new_worker)["version"] == 0, "it had joined already")
    damage = Damage(rotted=Names([peer])) if how == "rot" else Damage(down=Names([peer]))
    name = rig.recorder.fault(f"{how}_donor", [peer], **excuses(FLEET, damage, Damage()))
    inject = {"kill": killed, "freeze": frozen, "rot": _rotted}[how]
    with inject(rig, [peer]):
        rig.recorder.step(name, "struck")
        yield
        rig.recorder.step(name, "healing")
    rig.recorder.step(name, "healed")


def _rotted(rig: Rig, workers: Sequence[str]) -> AbstractContextManager[None]:
    return memory_rotted(rig, workers[0], seed=rig.publishes.head)


def _busiest_peer(rig: Rig, before: dict[str, int]) -> str:
    """A snapshot is many times a delta."""
    enough_bytes = rig.publishes.of(Publishing)[-1].weights_bytes / 16

    def gains() -> dict[str, int]:
        return {name: sent - before[name] for name, sent in rig.sent_bytes(before).items()}

    within(2, lambda: max(gains().values()) > enough_bytes, 0.2)
    gained = gains()
    return max(gained, key=gained.__getitem__)
