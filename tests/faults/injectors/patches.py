"""Faults that strike a worker with one buffer while it patches that buffer in place."""

import mmap
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from random import Random
from typing import Literal

from tests.faults.history import now
from tests.faults.injectors.disks import flip_bits
from tests.faults.injectors.processes import frozen
from tests.faults.rig import NoEffect, Rig, confirm

How = Literal["kill", "freeze", "rot"]

_WINDOWS, _WINDOW_BYTES = 32, 8192  # A usual version changes something in each.
_PATIENCE_S = 20


@contextmanager
def struck_in_mid_patch(rig: Rig, worker: str, how: How, seed: int) -> Iterator[None]:
    """Rot strikes both the buffer and the patch."""
    folder = rig.local.cluster.shm_dir(worker)
    with _frozen_in_mid_patch(rig, worker) as thaw, ExitStack() as stack:
        if how == "rot":
            for path in [*folder.glob("*.safetensors"), *folder.glob("*.patch")]:
                flip_bits(path, Random(seed))
            thaw.close()
        elif how == "kill":
            rig.kill([worker])
            stack.callback(rig.start, [worker])
        yield


@contextmanager
def _frozen_in_mid_patch(rig: Rig, worker: str) -> Iterator[ExitStack]:
    """Freezes the worker once some of its buffer has changed, and the rest has yet to."""
    buffers = list(rig.local.cluster.shm_dir(worker).glob("*.safetensors"))
    confirm(len(buffers) == 1, "the worker does not have one buffer")
    with buffers[0].open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        starts = [len(data) * (number + 1) // (_WINDOWS + 1) for number in range(_WINDOWS)]

        def sample() -> list[bytes]:
            return [data[start : start + _WINDOW_BYTES] for start in starts]

        deadline_s = now() + _PATIENCE_S
        while now() < deadline_s:
            rig.converge([worker])
            before = sample()
            while sample() == before and now() < deadline_s:
                pass
            with ExitStack() as thaw:
                thaw.enter_context(frozen(rig, [worker]))
                if 0 < sum(map(bytes.__ne__, before, sample())) < _WINDOWS / 2:
                    yield thaw
                    return
    raise NoEffect("the worker was never caught in mid-patch")
