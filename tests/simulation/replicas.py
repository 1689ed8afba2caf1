"""The real roles with replicas of several hosts.

Rollouts come in two ways: through the real `/rollout` route of any host, and as an engine's stages
would run them, with a pin on the first host and then an exact pin on each of the others.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from tests.simulation.fleet import STORES, Shape
from tests.simulation.replica_ledger import ReplicaLedger
from tests.simulation.roles import RealFleet
from tests.simulation.schedule import Schedule, Undo
from tests.simulation.wire import Request
from tests.simulation.world import World
from weightrelay.config import Cluster, WorkerNode
from weightrelay.errors import Stale
from weightrelay.protocol.manifest import Manifest
from weightrelay.publisher.leader import Leader
from weightrelay.weights.layout import Layout
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.buffers import Pin
from weightrelay.worker.node import Worker
from weightrelay.worker.serving import rollouts
from weightrelay.worker.serving.wanted import ANY, Wanted

# Of a swap: a host begins to write its standby buffer, has verified it, or has swapped to it.
STEPS = ("building", "staging", "swapping")
_NOTICED_S = 5 * 1.02  # on the slowest clock
_LOOK_S = 0.05
_PATTERNS = {2: ("attn|embed", "mlp|lora|head"), 3: ("attn|embed", "mlp|head", "lora|layers.0")}


# A rarer layout lacks the first and the third, which moves the stages' borders, and has the last.
_NAMES = (
    *("model.layers.3.attn", "model.embed_tokens.weight", "model.layers.3.mlp"),
    *(f"model.layers.{n}.{kind}" for n in range(3) for kind in ("attn", "mlp")),
    *("lm_head.weight", "model.layers.1.lora"),
)


class Replicas(RealFleet):
    tensors = "abcdefghijk"  # They are published under `_NAMES`.
    ledger: ReplicaLedger

    def __init__(self, world: World, shape: Shape, root: Path) -> None:
        count, rng = shape.workers // shape.hosts, world.rng
        self.hosts = {
            f"replica-{number}": [f"worker-{i}" for i in range(number, shape.workers, count)]
            for number in range(count)
        }
        self.replica_of = {host: name for name, hosts in self.hosts.items() for host in hosts}
        self._is_by_name = {name: rng.random() < 0.3 for name in self.hosts}
        self._is_listed = {name: rng.random() < 0.6 for name in self.hosts}
        super().__init__(world, shape, root)
        self.ledger = ReplicaLedger(world, self.copies, lambda: list(map(self.seen_by, STORES)))
        self.ledger.kept_versions = shape.keyframe_every
        # Each is called once, with the host that is next at that step of a swap.
        self.traps: dict[str, Callable[[str], object]] = {}
        self.ledger.parts = {name: self._worker_node(name).model_part for name in self.workers}
        self._rotted = Counter[str]()
        self.lapses: dict[str, str] = {}  # A stage was refused, or cut, while the first was pinned.

    def _configure(self, trainer: str) -> Cluster:
        listed = (name for name in self.workers if self._is_listed[self.replica_of[name]])
        return replace(super()._configure(trainer), workers=list(map(self._worker_node, listed)))

    def _worker_node(self, name: str) -> WorkerNode:
        replica, region = self.replica_of[name], self.network.sites[name]
        node = WorkerNode(name=name, address=f"{name}:1", region=region, replica=replica)
        place, count = self.hosts[replica].index(name), self.shape.hosts
        if self._is_by_name[replica]:
            return replace(node, tensors=_PATTERNS[count][place])
        return replace(node, part=f"{place + 1}/{count}")

    async def _publish(self, leader: Leader, bits: dict[str, Any]) -> None:
        named = {_NAMES[self.tensors.index(letter)]: it for letter, it in bits.items()}
        await super()._publish(leader, named)

    def rot(self, name: str) -> None:
        self._rotted[name] += 1
        super().rot(name)

    async def _work(self, name: str, worker: Worker) -> None:
        buffers, admit = worker._buffers, worker.admission.admit
        claim, stage, swap = buffers.claim_standby, buffers.stage, buffers.swap

        async def watched_claim(layout: Layout) -> Buffer:
            self._spring_host_trap(name, "building")
            return await claim(layout)

        def watched_stage(manifest: Manifest, checked_since_s: float) -> None:
            stage(manifest, checked_since_s)
            self._spring_host_trap(name, "staging")

        def watched_swap() -> None:
            swap()
            self._spring_host_trap(name, "swapping")

        async def watched_admit(wanted: Wanted = ANY) -> Pin:
            head, pin = self.ledger.true_head, await admit(wanted)
            self.ledger.admitted(name, pin.version, head, self.shape.lease_s)
            return pin

        vars(buffers).update(claim_standby=watched_claim, stage=watched_stage, swap=watched_swap)
        vars(worker.admission).update(admit=watched_admit)
        await super()._work(name, worker)

    def _spring_host_trap(self, host: str, step: str) -> None:
        """At once, or within the few round trips that the other hosts take to hear of it."""
        if step in self.traps and self.rng.random() < 0.5:
            delay_s = self.rng.choice((0, 0.006 * self.rng.random()))
            self.world.after(delay_s, self.world.outside, self.traps.pop(step), host)

    # Rollouts.

    async def _roll_out(self, name: str, worker: Worker) -> None:
        if worker.replica.is_first and self.rng.random() < 0.5:
            await self._run_stages(name, worker)
        else:
            await self._post_rollout(name)

    async def _post_rollout(self, name: str) -> None:
        replica, prompt = self.replica_of[name], str(self.rng.random())
        interval_s = self.rng.choice((0, 0.001, 0.5, 10 * self.rng.random() ** 2))
        body = msgspec.json.encode(rollouts.Rollout(prompt, 3, interval_s, name_tensors=True))
        arrival, rotted = self.ledger.arrived(replica), self._rotted.copy()
        rotten = {host for host in self.hosts[replica] if self._has_rot(host)}
        request = Request(name, name, "POST", "/rollout", {}, body)
        vars(request).update(headers={})
        answer = await self._wire.servers[name](request)
        if answer.status != 200:
            self.world.require(answer.status == 503, f"crash: a rollout ends with {answer}")
            return self._note_refusal(name, answer.body.decode())
        reply = msgspec.json.decode(answer.body, type=rollouts.Reply)
        return self.ledger.replied(
            replica, prompt, arrival, reply, rotten | set(self._rotted - rotted)
        )

    def _has_rot(self, host: str) -> bool:
        buffers = self._workers[host]._buffers if host in self._workers else None
        return bool(buffers and self._rotten & {buffers.active, buffers._standby})

    async def _run_stages(self, name: str, first: Worker) -> None:
        try:
            pin = await first.admission.admit()
        except Stale as refusal:
            return self._note_refusal(name, str(refusal))
        with pin:
            length_s = self.shape.lease_s * self.rng.choice((0.1, 1, 2)) * self.rng.random()
            for host in self.hosts[self.replica_of[name]]:
                if host in self._workers:
                    delay_s = self.rng.choice((0, length_s * self.rng.random()))
                    process, stage = self.processes[host], (host, pin, length_s - delay_s)
                    self.world.after(delay_s, process, self._begin_stage, *stage)
            return await asyncio.sleep(length_s)

    def _begin_stage(self, host: str, first: Pin, length_s: float) -> None:
        self._spawn(self._run_stage(host, first, length_s))

    async def _run_stage(self, host: str, first: Pin, length_s: float) -> None:
        """Whatever it is given must be the version that it asked for, until it is revoked."""

        def note_lapse(what: str) -> None:
            if first in first.buffer.pins:
                self.ledger.counts["stages that lapsed"] += 1
                self.lapses[host] = f"at {self.world.now_s:.3f} s: {what}"

        try:
            pin = await self._workers[host].replica.pin_exactly(first.version, first.hash)
        except Stale as refusal:
            return note_lapse(str(refusal))
        with pin:
            self.ledger.counts["exact pins"] += 1
            self.world.require(
                pin.manifest.entry == first.manifest.entry,
                f"2: a rollout on version {first.version} read another version on {host}",
            )
            for pause_s in (length_s / 2, length_s / 2, 0):
                self._read_pinned(host, pin)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(pause_s):
                        await pin.revoked.wait()
                        return note_lapse(f"its pin on version {pin.version} was revoked")
        return None


class ReplicasSchedule(Schedule):
    """A storm in which half of the faults befall hosts, most of them in the midst of a swap."""

    def __init__(self, fleet: Replicas) -> None:
        super().__init__(fleet)
        self._replicas, self._is_healed = fleet, False

    def _choose_kinds(self) -> list[Callable[[], Undo | None]]:
        kinds = super()._choose_kinds()[:3]
        return [*kinds, self._fail_host, self._fail_host_in_swap, self._fail_host_in_swap]

    def fail_one(self) -> str:
        name, fleet = super().fail_one(), self._replicas

        def await_failure() -> None:
            if fleet.processes[name].is_running:
                return self._at(_LOOK_S, await_failure)
            return self._at(_NOTICED_S, expect_refusals)

        def expect_refusals() -> None:
            for host in fleet.hosts[fleet.replica_of[name]]:
                admits = host != name and self._admitted_version(host)
                self._world.require(not admits, f"11: {host} has not noticed the loss of {name}")

        if name in fleet.workers:
            await_failure()
        return name

    def _fail_host(self) -> Undo:
        return self._fail(self._pick(self._fleet.workers))

    def _fail_host_in_swap(self) -> Undo:
        """The host that has reached some step of it, or another of its replica."""
        fleet, step = self._replicas, self._rng.choice(STEPS)

        def spring(host: str) -> None:
            def kind() -> Undo:
                return self._fail(self._pick(fleet.hosts[fleet.replica_of[host]]))

            kind.__name__ = f"host failure in {step}"
            if not self._is_healed:
                self._inflict(kind, 2.5 * fleet.shape.lease_s * self._rng.random() ** 2)

        fleet.traps[step] = spring
        return lambda: None

    def _heal(self) -> None:
        self._is_healed = True
        super()._heal()

    def _fail(self, host: str) -> Undo:
        fleet = self._replicas
        others = frozenset(fleet.hosts[fleet.replica_of[host]]) - {host}
        how = self._rng.choice(("freezes", "is cut off", "loses its replica", "dies", "restarts"))
        if how == "freezes":
            return self._freeze_one(host)
        if how == "is cut off":
            return self._cut(frozenset([host]))
        if how == "loses its replica":
            return self._cut(frozenset([host]), others)
        fleet.kill(host)
        if self._rng.random() < 0.3:
            fleet.replace_disk(host, None)
            self._note_harm(host)
        if how == "restarts":
            fleet.start(host)
        return lambda: fleet.start(host)
