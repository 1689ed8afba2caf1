"""Workers with several engines each, which share one buffer and one patch and fail one by one.

A slow engine copies the buffer in two halves, so one that counts although the buffer was written
meanwhile has the bits of two versions. Every request checks the bits of the engine that it is in.
"""

import asyncio
import contextlib
from collections.abc import Callable
from dataclasses import replace as changed
from typing import Any

from msgspec.structs import replace

from tests.simulation.engines import Engines, EnginesSchedule
from tests.simulation.schedule import Schedule, Undo
from weightrelay.config import Cluster, EngineSettings, WorkerNode
from weightrelay.errors import Stale, Unavailable
from weightrelay.net.client import Client
from weightrelay.worker.copying_standin import CopyingStandin
from weightrelay.worker.engine import Load, PatchFile, Setup
from weightrelay.worker.engine_node import EngineWorker
from weightrelay.worker.node import Worker

SERVERS = 3
AILMENTS = ("dead", "frozen", "frozen in a load", "slow")
_DUE_S = 30


class _Server(CopyingStandin):
    def __init__(self, setup: Setup, fleet: "Hosts") -> None:
        super().__init__(setup)
        self._name, self._number, self._fleet = setup.worker_name, setup.number, fleet
        self.may_have_rot = False

    def _is(self, *ailments: str) -> bool:
        return any((self._name, self._number, it) in self._fleet.ailing for it in ailments)

    async def _while(self, *ailments: str) -> None:
        while self._is(*ailments):
            await asyncio.sleep(self._fleet.shape.lease_s / 10)

    async def stage(self, patch: PatchFile) -> None:
        await self._while("frozen")
        await super().stage(patch)

    async def check(self, load: Load) -> None:
        await self._while("frozen")

    async def load(self, load: Load) -> None:
        fleet, lease_s, self._load = self._fleet, self._fleet.shape.lease_s, None
        if self._is("dead"):
            self._weights[::2] = 0  # It goes on believing that it has the base.
            raise Unavailable("connection refused")
        rots = fleet.rots_of(self._name)
        rot_count = (buffers := fleet._workers[self._name]._buffers).rot_count
        buffer = buffers.active or buffers._standby
        assert buffer
        first_half = b"" if load.patch else bytes(load.data[: len(load.data) // 2])
        await self._while("frozen", "frozen in a load")
        slowness = 3 * fleet.rng.random() if self._is("slow") else fleet.rng.random() ** 4 / 5
        await asyncio.sleep(lease_s * slowness)
        data = memoryview(first_half + load.data[len(first_half) :]) if first_half else load.data
        # An engine need not ask whether the buffer is still its own.
        await super().load(changed(load, data=data, until_written=buffer.written.wait))
        self.may_have_rot = rots or fleet.rots_of(self._name) or buffers.rot_count != rot_count
        fleet.ledger.counts[f"loads: {self.last_load.partition(':')[0]}"] += 1

    async def holds(self, token: str) -> bool:
        await self._while("frozen")
        return not self._is("dead") and await super().holds(token)

    def _is_exact(self, load: Load) -> bool:
        return True

    def bits(self, load: Load) -> dict[str, bytes]:
        starts = load.layout.starts_bytes
        tensors = load.layout.tensors
        return {
            it.name: self._weights[starts[it.name] :][: it.size_bytes].tobytes() for it in tensors
        }


class Hosts(Engines):
    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        self.ailing: list[tuple[str, int | None, str]] = []
        self._answered: dict[Worker, int] = {}  # the newest version that it has admitted

    def _configure(self, trainer: str) -> Cluster:
        engine = EngineSettings("standin", servers=[{}] * SERVERS)
        return replace(super()._configure(trainer), engine=engine)

    def _make_worker(self, cluster: Cluster, node: WorkerNode, client: Client) -> Worker:
        worker = EngineWorker(cluster, node, client, lambda setup: _Server(setup, self))
        for loader in worker._loaders:
            vars(loader).update(give_way=self._counted(loader.give_way))
        return worker

    def _counted(self, give_way: Callable[[], None]) -> Callable[[], None]:
        def counted() -> None:
            self.ledger.counts["engines that gave way"] += 1
            give_way()

        return counted

    def versions_of(self, name: str) -> list[int]:
        """Returns the version of each of this worker's engines, or 0 for one that has failed."""
        worker: Any = self._workers[name]
        return [0 if it.traffic.failure else it.version for it in worker._loaders]

    async def _take_turn(self, name: str, worker: Any) -> None:
        head, floor = self.ledger.true_head, self._answered.get(worker, 0)
        try:
            turn = await worker._dispatcher.admit()
        except Stale as refusal:
            self._note_refusal(name, str(refusal))
            return
        with turn, contextlib.suppress(TimeoutError):
            version, server = turn.load.version, turn.traffic.engine
            self.ledger.admitted(name, version, head, self.shape.lease_s)
            self.world.require(version >= floor, f"4: {name} admits on {version} after {floor}")
            self._answered[worker] = max(version, self._answered.get(worker, 0))
            if not server.may_have_rot:
                self.ledger.check_bits(name, version, server.bits(turn.load))
            turn.on_cut = (cut := asyncio.Event()).set
            async with asyncio.timeout(self.shape.lease_s * self.rng.random() ** 6):
                await cut.wait()


class HostsSchedule(EnginesSchedule):
    def __init__(self, fleet: Hosts) -> None:
        super().__init__(fleet)
        self._hosts = fleet

    def _choose_kinds(self) -> list[Callable[[], Undo | None]]:
        own = self._strike_in_patch, self._rot_buffer, *[self._ail_server] * 4
        return [*Schedule._choose_kinds(self)[:3], *own]

    def _ail_server(self) -> Undo:
        return self._ail(self._pick(self._fleet.workers), self._rng.randrange(SERVERS))

    def _ail(self, worker: str, number: int) -> Undo:
        self._hosts.ailing.append(ailment := (worker, number, self._rng.choice(AILMENTS)))
        return lambda: self._hosts.ailing.remove(ailment)

    def ail_all_but_the_first(self) -> None:
        """On every host, the first engine has each version in time whatever the others do."""
        fleet, world, ledger = self._hosts, self._world, self._ledger
        self.settle()
        world.run_until(lambda: all(all(fleet.versions_of(it)) for it in fleet.workers), _DUE_S)
        fleet.refusals.clear()
        for worker in fleet.workers:
            for number in range(1, SERVERS):
                at_s = self._rng.uniform(0, _DUE_S)
                self._at(at_s, self._inflict, self._ailment_of(worker, number), 4 * _DUE_S)
        for _ in range(3 * _DUE_S):
            world.run(1)
            due = [v for v, at_s in ledger.returned_s.items() if at_s < world.now_s - _DUE_S + 1]
            for worker in fleet.workers:
                is_level = fleet.versions_of(worker)[0] >= max(due, default=0)
                world.require(is_level, f"6: {worker}'s sound engine is late with {due[-1:]}")
        self._heal()

    def _ailment_of(self, worker: str, number: int) -> Callable[[], Undo]:
        def ail_server() -> Undo:
            return self._ail(worker, number)

        return ail_server

    def expect_every_engine(self) -> None:
        """Once nothing ails them, all engines come to have the version that is now the head."""
        fleet, head = self._hosts, self._ledger.head

        def are_back() -> bool:
            return all(min(fleet.versions_of(it)) >= head for it in fleet.workers)

        self._world.require(self._world.run_until(are_back, 3 * _DUE_S), "6: an engine stays out")
