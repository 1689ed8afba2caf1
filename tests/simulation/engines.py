"""The real roles with an engine behind each worker, which therefore has one buffer and a patch.

The engine trusts every patch that it is offered, so a wrong offer shows as wrong bits. Its loads
take time, and in a storm they fail now and then.
"""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from tests.simulation.replicas import Replicas
from tests.simulation.roles import RealFleet, tensors_of
from tests.simulation.schedule import Schedule, Undo
from weightrelay.config import Cluster, EngineSettings, WorkerNode
from weightrelay.errors import Stale, Unavailable
from weightrelay.net.client import Client
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime import metrics
from weightrelay.worker.copying_standin import CopyingStandin
from weightrelay.worker.engine import Load, Setup
from weightrelay.worker.engine_node import EngineWorker
from weightrelay.worker.node import Worker
from weightrelay.worker.patches import Proof


class _Engine(CopyingStandin):
    def __init__(self, setup: Setup, fleet: "Engines") -> None:
        super().__init__(setup)
        self._name, self._fleet = setup.worker_name, fleet

    async def load(self, load: Load) -> None:
        fleet, self._load = self._fleet, None
        if self._name in fleet.failing:
            self._weights[::2] = 0  # It goes on believing that it has the base.
            raise Unavailable("out of memory")
        await asyncio.sleep(fleet.shape.lease_s / 5 * fleet.rng.random() ** 4)
        rots = fleet.rots_of(self._name)
        rot_count = (buffers := fleet._workers[self._name]._buffers).rot_count
        await super().load(load)
        fleet.ledger.counts[f"loads: {self.last_load.partition(':')[0]}"] += 1
        if not (rots or fleet.rots_of(self._name) or buffers.rot_count != rot_count):
            starts = load.layout.starts_bytes
            bits = {
                it.name: self._weights[starts[it.name] :][: it.size_bytes].tobytes()
                for it in load.layout.tensors
            }
            fleet.ledger.check_bits(self._name, load.version, bits)

    async def holds(self, token: str) -> bool:
        return self._name not in self._fleet.failing and await super().holds(token)

    def _is_exact(self, load: Load) -> bool:
        return True


class Engines(RealFleet):
    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        self.failing: list[str] = []  # the workers whose engines lose their weights, and can't load
        self.in_patch: Callable[[str], object] | None = None  # It is called once, half way.

    def _configure(self, trainer: str) -> Cluster:
        return replace(super()._configure(trainer), engine=EngineSettings("standin"))

    def _stand_ins(self) -> dict[str, object]:
        apply = Proof.apply

        def apply_in_halves(proof: Proof, rows: slice) -> None:
            middle, name = (rows.start + rows.stop) // 2, self.world.current.name
            apply(proof, slice(rows.start, middle))
            if spring := self.in_patch:
                self.in_patch = None
                spring(name)
            if self.processes[name].alive:
                apply(proof, slice(middle, rows.stop))

        return super()._stand_ins() | {
            "weightrelay.worker.patches.Proof.apply": apply_in_halves,
            # So that a patch may leave out one of the tiny model's tensors.
            "weightrelay.worker.patches._MOST_LEFT_OUT": 0.4,
            f"{metrics.__name__}.OF_ENGINE": [],
        }

    def _keys(self, role: str) -> Any:
        vars(keys := super()._keys(role)).update(shared_keys=list)
        return keys

    def _make_worker(self, cluster: Cluster, node: WorkerNode, client: Client) -> Worker:
        return EngineWorker(cluster, node, client, lambda setup: _Engine(setup, self))

    def rots_of(self, name: str) -> bool:
        """Returns whether this worker's buffer has rotted since its last swap, or is in repair."""
        buffers = self._workers[name]._buffers
        return buffers.is_rotten or buffers.active in self._rotten

    def rot_now(self, name: str) -> None:
        """Flips a bit in a chunk that is still to be patched, and so to be read back."""
        buffers = self._workers[name]._buffers
        if buffer := buffers._standby or buffers.active:
            buffer.data[-1] ^= 1

    async def _work(self, name: str, worker: Worker) -> None:
        buffers, passes = worker._buffers, worker._builder._passes
        offer = worker._swarm.on_swap
        swap, unseal, patch = buffers.swap, buffers.unseal_standby, passes.patch

        def watched_swap() -> None:
            swap()
            assert buffers.active
            self._rotten.discard(buffers.active)

        def watched_offer(manifest: Manifest, former_version: int) -> None:
            offer(manifest, former_version)
            assert buffers.active
            bits = None if self.rots_of(name) else tensors_of(buffers.active)
            self.ledger.activated(name, manifest, bits)

        def watched_unseal() -> Any:
            is_due = buffers.damaged or buffers.version < self.ledger.true_head
            is_due |= buffers.manifest is None or self.ledger.log_is_lost
            self.world.require(is_due, f"2: {name} overwrites its buffer before a commit")
            return unseal()

        async def counted_patch(*args: Any) -> Any:
            self.ledger.counts["buffers patched"] += 1
            return await patch(*args)

        vars(buffers).update(swap=watched_swap, unseal_standby=watched_unseal)
        vars(worker._swarm).update(on_swap=watched_offer)
        vars(passes).update(patch=counted_patch)
        self._workers[name] = worker
        self._spawn(worker.run())
        while True:
            await asyncio.sleep(self.rng.expovariate(5 / self.shape.lease_s))
            if worker.replica.is_first:
                self._spawn(self._take_turn(name, worker))

    async def _take_turn(self, name: str, worker: Any) -> None:
        head = self.ledger.true_head
        try:
            turn = await worker._dispatcher.admit()
        except Stale as refusal:
            self._note_refusal(name, str(refusal))
            return
        with turn, contextlib.suppress(TimeoutError):
            self.ledger.admitted(name, turn.load.version, head, self.shape.lease_s)
            turn.on_cut = (cut := asyncio.Event()).set
            async with asyncio.timeout(self.shape.lease_s * self.rng.random() ** 6):
                await cut.wait()

    def would_admit(self, worker: str) -> int | None:
        if node := self._workers.get(worker):
            with contextlib.suppress(Stale):
                node._check_now()
                if node.admission.check(self.world.clock_s(), node._version) is None:
                    return node._version
        return None


class SplitEngines(Engines, Replicas):
    """An engine spans the hosts of each replica."""


class EnginesSchedule(Schedule):
    """A storm in which engines fail too, and workers die, freeze or rot in mid-patch."""

    def __init__(self, fleet: Engines) -> None:
        super().__init__(fleet)
        self._engines, self._is_healed = fleet, False

    def _choose_kinds(self) -> list[Callable[[], Undo | None]]:
        own = self._fail_engine, self._strike_in_patch, self._strike_in_patch, self._rot_buffer
        return [*super()._choose_kinds()[:4], *own]

    def _fail_engine(self) -> Undo:
        return self._enlist(self._engines.failing, [self._pick(self._fleet.workers)])

    def _rot_buffer(self) -> Undo:
        self._fleet.rot(self._pick(self._fleet.workers))
        return lambda: None

    def _strike_in_patch(self) -> Undo:
        fleet = self._engines

        def spring(name: str) -> None:
            def kill_in_patch() -> Undo:
                fleet.kill(name)
                return lambda: fleet.start(name)

            def freeze_in_patch() -> Undo:
                return self._freeze_one(name)

            def rot_in_patch() -> Undo:
                fleet.rot_now(name)
                return lambda: None

            if not self._is_healed:
                kind = self._rng.choice((kill_in_patch, freeze_in_patch, rot_in_patch))
                self._inflict(kind, fleet.shape.lease_s * self._rng.random() ** 2)

        fleet.in_patch = spring
        return lambda: None

    def _heal(self) -> None:
        self._is_healed = True
        super()._heal()
