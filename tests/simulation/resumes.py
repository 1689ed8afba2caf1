"""Trainers that keep abandoning their runs, of which no later rollout may come."""

import asyncio
import contextlib
from collections import deque
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from safetensors.numpy import save_file

from tests.simulation.fleet import Shape
from tests.simulation.roles import RealFleet
from tests.simulation.world import World
from weightrelay.errors import Unavailable
from weightrelay.publisher.leader import Leader
from weightrelay.publisher.previous import Options
from weightrelay.publisher.tensors import Arrays
from weightrelay.publisher.version import Version
from weightrelay.worker.buffers import Pin
from weightrelay.worker.leftovers import empty
from weightrelay.worker.node import Worker

_RESUMING_SHARE = 0.25  # of the calls, besides each publisher's first


@dataclass
class _Run:
    first_draw: int
    step: int
    says_so: bool  # with `begins_run`, as its steps don't show that it has left the last run
    is_under_way: bool = False


class Resumes(RealFleet):
    def __init__(self, world: World, shape: Shape, root: Path) -> None:
        super().__init__(world, shape, root)
        self._runs: dict[Leader, _Run] = {}
        self._checkpoints = deque[dict[str, Any]](maxlen=5)
        self._first_draw = 0  # of the newest run in which a call has returned
        self._asked_in: dict[object, int] = {}  # that, as each rollout arrived

    async def _publish(self, leader: Leader, bits: dict[str, Any]) -> None:
        if self._checkpoints and self.rng.random() < (0.1 if leader in self._runs else 0.5):
            await self._hand_over_a_checkpoint(leader)
        draw, run = len(self.ledger.bits), self._runs.get(leader)
        if run is None or (run.is_under_way and self.rng.random() < _RESUMING_SHARE):
            says_so = self.rng.random() < 0.5
            self._runs[leader] = _Run(draw, draw + 1 if says_so else -draw, says_so)
        for array in bits.values():  # No two draws are alike, so an abandoned one can be told.
            array[0] = draw
        self._checkpoints.append(bits)
        await super()._publish(leader, bits)

    def checkpoint_for(self, worker: str) -> Path | None:
        if not self._checkpoints:
            return None
        path = self._cluster.shm_dir(worker).with_name(f"{worker}.safetensors")
        save_file(self._draw_checkpoint(), path)
        if self.rng.random() < 0.5:  # Its host has been rebooted.
            empty(self._cluster.shm_dir(worker))
        self.ledger.counts["workers started from a checkpoint"] += 1
        return path

    def _draw_checkpoint(self) -> dict[str, Any]:
        """It may be of a version or of a call that failed, or a mixture of two."""
        one, other = (self.rng.choice(self._checkpoints) for _ in range(2))
        mixed = one | {name: other[name] for name in list(other)[: self.rng.choice((0, 0, 1))]}
        return {name: it.view(self._dtype_of(name)) for name, it in mixed.items()}

    async def _hand_over_a_checkpoint(self, leader: Leader) -> None:
        with contextlib.suppress(Unavailable):
            await leader.resume(Arrays(self._draw_checkpoint()))
            self.ledger.counts["checkpoints handed over"] += 1

    async def _call(self, leader: Leader, weights: Arrays, options: Options) -> Version:
        run = self._runs[leader]
        labels = options.labels | {"step": str(run.step)}
        begins_run = run.says_so and not run.is_under_way
        options = replace(options, labels=labels, begins_run=begins_run)
        version = await leader.publish(weights, options)
        self.ledger.counts["resumes"] += not run.is_under_way
        run.step, run.is_under_way = run.step + 1, True
        self._first_draw = max(self._first_draw, run.first_draw)
        return version

    async def _roll_out(self, name: str, worker: Worker) -> None:
        self._asked_in[asyncio.current_task()] = self._first_draw
        await super()._roll_out(name, worker)

    def _read_pinned(self, name: str, pin: Pin) -> None:
        self.world.require(
            int(self.ledger.draw_of(pin.version)) >= self._asked_in[asyncio.current_task()],
            f"5: {name} admits on version {pin.version}, of a run that was abandoned",
        )
        super()._read_pinned(name, pin)
