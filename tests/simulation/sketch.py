"""The fast tier: the real `protocol` package, driven by a sketch of each role.

Every decision is the package's own: changes to the log, freshness, batched and signed heads,
routes, and what is garbage. The sketches only carry messages between those decisions. A chunk's
hash stands for its bits, and a version's pieces travel and are stored as one.
"""

import contextlib
import types
from collections.abc import Awaitable, Callable, Coroutine, Generator, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any, TypeVar, cast

import numpy as np

from tests.simulation.fleet import MEMBERS, OPERATOR, STORES, TRAINERS, Fleet, Shape
from tests.simulation.lies import false_head
from tests.simulation.world import Process, World
from weightrelay.codec.piece import Attempt
from weightrelay.errors import BadLog, Fenced, Missing, Unavailable, WeightRelayError, WrongBase
from weightrelay.protocol import (
    catchup,
    committing,
    compacting,
    freshness,
    log,
    restoring,
    retention,
    signed_head,
)
from weightrelay.protocol.catchup import Route, Step
from weightrelay.protocol.freshness import Read, Verdict
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry, Manifest, PieceInfo
from weightrelay.protocol.signed_head import HeadAnswer, SignedHead
from weightrelay.storage.chain import Supply, find_route, manifests_after, named_manifest
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import ChunkKey, Layout, Tensor

T = TypeVar("T")
Wake = Callable[[Any], None]
Held = tuple[Attempt, bool]  # an attempt's pieces: the trainer's, or compacted

_LAYOUTS = [Layout([Tensor(n, DTYPES["BF16"], (8,)) for n in names]) for names in ("abc", "bcd")]
_TIMEOUT_S = 4.0


@types.coroutine
def _suspend(arrange: Callable[[Wake], object]) -> Generator[Any, Any, Any]:
    return (yield arrange)


def _drive(strand: Coroutine[Any, Any, Any], value: object = None) -> None:
    """A tenth of asyncio's cost, for strands that are never cancelled."""
    try:
        arrange = strand.send(value)
    except StopIteration:
        return
    arrange(partial(_drive, strand))


@dataclass
class Disk:
    seen: LogState = field(default_factory=lambda: LogState("sim"))
    held: dict[Held, None] = field(default_factory=dict)  # a set, in a fixed order


class Node:
    def __init__(self, fleet: "SketchedFleet", process: Process) -> None:
        self.fleet, self.process, self.name = fleet, process, process.name
        self.world, self.rng, self.ledger = fleet.world, fleet.rng, fleet.ledger
        self.lease_s = fleet.shape.lease_of(self.name)
        self.disk = fleet.disks[self.name]
        self.supply = cast(Supply, self)
        self._members = list(MEMBERS)

    def loops(self) -> list[Callable[[], Awaitable[object]]]:
        return []

    async def forever(self, work: Callable[[], Awaitable[object]]) -> None:
        while True:
            try:
                await work()
            except WeightRelayError:
                await self.sleep(self.lease_s / 8)

    def sleep(self, duration_s: float) -> Awaitable[None]:
        delay_s = max(0.0, duration_s) / self.process.rate
        return _suspend(lambda wake: self.world.after(delay_s, self.process, wake, None))

    async def call(self, name: str, work: Callable[[Any], Awaitable[T]]) -> T:
        """Runs `work` on another node."""
        network, callee = self.fleet.network, self.fleet.nodes.get(name)
        waiting: list[Wake] = []

        def finish(outcome: object) -> None:
            if waiting:
                waiting.pop()(outcome)

        async def serve() -> None:
            try:
                outcome: object = await work(callee)
            except WeightRelayError as error:
                outcome = error.with_traceback(None)
            network.send(name, self.process, finish, outcome)

        def ask(wake: Wake) -> None:
            waiting.append(wake)
            is_up = callee and callee.process.alive
            self.world.after(_TIMEOUT_S if is_up else 0.05, self.process, finish, self)
            if callee:
                network.send(self.name, callee.process, lambda: _drive(serve()))

        outcome = await _suspend(ask)
        if outcome is self:
            raise Unavailable(name)
        if isinstance(outcome, WeightRelayError):
            raise outcome
        return cast(T, outcome)

    async def any_of(self, names: list[str], ask: Callable[[str], Awaitable[T]]) -> T:
        """Whoever fails goes to the back of `names`."""
        for name in names[:-1]:
            with contextlib.suppress(WeightRelayError):
                return await ask(name)
            names.sort(key=name.__eq__)
        return await ask(names[0])

    async def on_two_stores(self, work: Callable[["Store"], Awaitable[T]]) -> list[T]:
        answers = []
        for store in self.rng.sample(STORES, len(STORES)):
            with contextlib.suppress(Unavailable, Missing):
                answers.append(await self.call(store, work))
                if len(answers) == 2:
                    return answers
        raise Unavailable("too few stores")

    async def ask_log(self, work: Callable[["Member"], Awaitable[T]]) -> T:
        return await self.any_of(self._members, lambda member: self.call(member, work))

    async def change(self, change: Callable[[LogState], LogState]) -> LogState:
        while True:
            old, revision = await self.ask_log(Member.read)
            new = change(old)
            if new == old or await self.ask_log(partial(Member.swap, revision=revision, new=new)):
                return new

    def remember(self, state: LogState, before: LogState) -> LogState:
        log.check_follows(state, before)
        if state.is_after(self.disk.seen):
            self.disk.seen = state
        return state

    async def upload(self, manifest: Manifest, keyframe: Keyframe | None = None) -> None:
        self.ledger.uploaded(manifest)
        await self.on_two_stores(lambda store: store.replicate(manifest, keyframe, is_new=True))


class Member(Node):
    def _current(self) -> tuple[LogState, int]:
        return self.fleet.log_history[-1].get("state") or (LogState("sim"), 0)

    async def _agree(self, apply: Callable[[], T], *, is_write: bool) -> T:
        def propose(wake: Wake) -> None:
            self.fleet.through_raft(
                self.name,
                lambda: self.world.after(0, self.process, wake, apply()),
                is_write=is_write,
            )

        return cast(T, await _suspend(propose))

    def read(self) -> Awaitable[tuple[LogState, int]]:
        return self._agree(self._current, is_write=False)

    async def swap(self, revision: int, new: LogState) -> bool:
        def apply() -> bool:
            if unchanged := self._current()[1] == revision:
                self.fleet.write_log({"state": new, str(new.version): new.head}, new)
            return unchanged

        return await self._agree(apply, is_write=True)

    async def committed(self, version: int) -> object:
        await self.read()
        return self.fleet.log_history[-1].get(str(version), (None, 0))[0]


class Store(Node):
    def loops(self) -> list[Callable[[], Awaitable[object]]]:
        self._peers = [store for store in STORES if store != self.name]
        return [self._keep]

    async def read_log(self) -> LogState:
        before = self.disk.seen
        return self.remember((await self.ask_log(Member.read))[0], before)

    async def confirm(self, entry: Entry) -> None:
        if (await self.read_log()).head != entry and (
            await self.ask_log(lambda member: member.committed(entry.version)) != entry
        ):
            raise log.lost_commit(entry)

    async def mark(self) -> LogState:
        return self.disk.seen

    async def head(self, root: bytes) -> SignedHead:
        """It signs only a confirmed head, and only with a second store."""
        mark = await self.any_of(self._peers, lambda peer: self.call(peer, Store.mark))
        log.check_follows(state := await self.read_log(), mark)
        state = state.or_later(self.disk.seen)  # as `Reader.vouch` does, for a read that was slow
        if state.head != mark.head:
            second = await self.any_of(self._peers, lambda peer: self.call(peer, Store.read_log))
            if state.head != second.head:
                raise Unavailable("the log changed")
        return signed_head.sign_head(state, root, partial(self.fleet.sign, "store"))

    async def give(self, attempt: Attempt, *kinds: bool) -> Manifest:
        if not any((attempt, compacted) in self.disk.held for compacted in kinds):
            raise Missing(self.name)
        return self.ledger.manifest(attempt)

    async def manifest(self, attempt: Attempt) -> Manifest:
        try:
            return await self.give(attempt, False, True)
        except Missing:
            return await self._from_peers(attempt, False, True)

    async def inventory(self) -> Disk:
        return Disk(self.disk.seen, dict(self.disk.held))

    async def replicate(self, target: Manifest, keyframe: Keyframe | None, *, is_new: bool) -> None:
        if self.name in self.fleet.full:
            raise Unavailable("no space")
        if is_new:
            self.disk.held[target.attempt, False] = None
        if keyframe is None and (state := await self.read_log()).keyframes and target.base:
            keyframe = state.keyframes[-1]
        if keyframe:
            await self._obtain(await find_route(self.supply, keyframe, target))

    async def _from_peers(self, attempt: Attempt, *kinds: bool) -> Manifest:
        return await self.any_of(
            self._peers, lambda peer: self.call(peer, lambda it: Store.give(it, attempt, *kinds))
        )

    async def _obtain(self, route: Route) -> None:
        for step in route.steps:
            if (key := (step.manifest.attempt, step.compacted)) not in self.disk.held:
                await self._from_peers(*key)
                self.disk.held[key] = None

    async def _keep(self) -> None:
        await self.sleep(self.lease_s * self.rng.uniform(0.1, 0.8))
        state = await self.read_log()
        if state.head is None:
            return
        head = await named_manifest(self.supply, state.head)
        chain = {m.attempt for m in await manifests_after(self.supply, state.floor - 1, head)}
        for ended in state.ended:  # Its stores don't copy those, and so may lack the manifests.
            entry: Entry | None = ended.head
            while entry and entry.version >= ended.floor:
                chain.add(entry.attempt)
                entry = self.ledger.manifest(entry.attempt).base
        await self.sleep(self.rng.random() ** 4)  # The log may move on before anything is deleted.
        if any(retention.is_garbage(attempt, state, chain) for attempt, _ in self.disk.held):
            await self.on_two_stores(Store.read_log)
        for attempt, compacted in list(self.disk.held):
            if retention.is_garbage(attempt, state, chain):
                self.ledger.deleted(self.name, attempt)
                del self.disk.held[attempt, compacted]
        await self._obtain(await find_route(self.supply, state.keyframes[-1], head))
        await self._compact(state)

    async def _compact(self, state: LogState) -> None:
        begin = partial(compacting.begin_compaction, every=self.fleet.shape.keyframe_every)
        if begin(state) != state:
            await self.change(begin)
            state = await self.read_log()
        if state.compacting and state.head:
            head = await named_manifest(self.supply, state.head)
            await self._obtain(await find_route(self.supply, state.keyframes[-1], head))
            self.disk.held[state.compacting.attempt, True] = None
            keyframe = Keyframe(state.compacting, 1000, compacted=True)
            await self.on_two_stores(lambda store: store.replicate(head, keyframe, is_new=False))
            await self.change(lambda latest: compacting.record_keyframe(latest, keyframe))


class Relay(Node):
    def loops(self) -> list[Callable[[], Awaitable[object]]]:
        self._stores = self.rng.sample(STORES, len(STORES))
        self._waiting: list[tuple[bytes, Wake]] = []
        self._honest: HeadAnswer | None = None
        return []

    async def answer(self, nonce: bytes) -> HeadAnswer:
        if self.name in self.fleet.liars and self._honest:
            return false_head(self.rng, nonce, self._honest, self.fleet.last_attempted)
        if not self._waiting:
            self.world.after(self.rng.random() ** 4 / 4, self.process, lambda: _drive(self._read()))
        self._honest = await _suspend(lambda wake: self._waiting.append((nonce, wake)))
        return cast(HeadAnswer, self._honest)

    async def _read(self) -> None:
        waiting, self._waiting = self._waiting, []
        batch = signed_head.Batch([nonce for nonce, _ in waiting])
        with contextlib.suppress(WeightRelayError):
            head = await self._from_stores(lambda store: store.head(batch.root))
            for index, (_, wake) in enumerate(waiting):
                wake(batch.answer(head, index))

    async def give(self, attempt: Attempt, *kinds: bool) -> Manifest:
        if self.name in self.fleet.liars and self.fleet.last_attempted:
            return self.ledger.manifest(self.fleet.last_attempted.attempt)
        return await self._from_stores(lambda store: store.give(attempt, *kinds))

    async def _from_stores(self, work: Callable[[Store], Awaitable[T]]) -> T:
        return await self.any_of(self._stores, lambda store: self.call(store, work))


class Worker(Node):
    def loops(self) -> list[Callable[[], Awaitable[object]]]:
        self._relays = self.rng.sample(self.fleet.relays_of(self.name), 2)
        self._state: LogState | None = None
        self._read: Read | None = None
        self._active: Manifest | None = None
        self._manifests: dict[Attempt, Manifest] = {}
        self._head_when_asked = 0  # the truth, at the latest question that has been answered
        self._building = False
        self.bits: dict[ChunkKey, bytes] = {}
        return [self._take_rollout]

    def would_admit(self, arrived_at_s: float) -> int | None:
        if self._read is None or self._active is None:
            return None
        version = self._active.version
        verdict = freshness.judge(self._read, version, arrived_at_s, self.world.clock_s())
        return version if verdict is Verdict.ADMIT else None

    async def _take_rollout(self) -> None:
        """Reads overlap, so that their answers can overtake each other."""
        _drive(self._admit(self.world.clock_s() - 1e-6, self.ledger.true_head))
        await self.sleep(freshness.read_period_s(self.lease_s) * self.rng.uniform(0.2, 5))

    async def _admit(self, arrived_at_s: float, head: int) -> None:
        version = self.would_admit(arrived_at_s)
        if version:
            self.ledger.admitted(self.name, version, head, self.lease_s)
        with contextlib.suppress(WeightRelayError):
            await self.any_of(self._relays, self._ask)
            if not version and (version := self.would_admit(arrived_at_s)):
                self.ledger.admitted(self.name, version, head, self.lease_s)
            if not self._building and self.name not in self.fleet.starved:
                await self._build()

    async def _ask(self, relay: str) -> None:
        nonce, before, asked_at_s = self.rng.randbytes(32), self.disk.seen, self.world.clock_s()
        head = self.ledger.true_head
        answer = await self.call(relay, lambda it: Relay.answer(it, nonce))
        state = signed_head.open_answer(answer, nonce, partial(self.fleet.verify, "store"))
        read = Read.of(self.remember(state, before), asked_at_s, self.lease_s)
        self._read = self._read.merged(read) if self._read else read
        self._head_when_asked = max(self._head_when_asked, min(head, self.ledger.true_head))
        self.ledger.believes(self.name, self._read.version, self._head_when_asked)
        if self._state is None or state.is_after(self._state):
            self._state = state

    async def manifest(self, attempt: Attempt) -> Manifest:
        manifest = self._manifests.get(attempt) or await self._fetch(attempt, False, True)
        return self._manifests.setdefault(manifest.attempt, manifest)

    async def _fetch(self, attempt: Attempt, *kinds: bool) -> Manifest:
        return await self.any_of(
            self._relays, lambda at: self.call(at, lambda it: Relay.give(it, attempt, *kinds))
        )

    async def _build(self) -> None:
        state, active = self._state, self._active
        if not (state and state.head) or (active and active.version >= state.version):
            return
        self._building = True
        try:
            target = await named_manifest(self.supply, state.head)
            start = catchup.choose_keyframe(state, active.entry if active else None) or active
            assert start is not None
            try:
                route = await find_route(self.supply, start, target)
                bits = await self._follow(route, target)
            except WrongBase:
                keyframe = catchup.newest_keyframe(state, target.version)
                self.bits = {}
                bits = await self._follow(await find_route(self.supply, keyframe, target), target)
        finally:
            self._building = False
        self._active, self.bits = target, bits
        self.ledger.activated(self.name, target, b"".join(bits.values()))

    async def _follow(self, route: Route, target: Manifest) -> dict[ChunkKey, bytes]:
        """Nothing is hashed at the end, so a plan that meets the wrong base can't be hidden."""
        if route.origin is None:
            await self._fetch(route.steps[0].manifest.attempt, route.steps[0].compacted)
        made = {}
        owns = b"".join(self.bits.get(it.key, b"").ljust(32, b"\0") for it in target.layout.chunks)
        held = np.frombuffer(owns, np.uint8).reshape(-1, 32)
        starts, moves = catchup.trace(route, target.layout, np.arange(len(held)), [held])
        for chunk in target.layout.chunks:
            bits = self.bits.get(chunk.key) if starts[chunk.index] == 0 else None
            for step, indexes in moves:
                if (index := int(indexes[chunk.index])) < 0:
                    continue
                base = None if step.compacted else step.manifest.base
                due = base and self.ledger.manifest(base.attempt).hash_at(chunk.key)
                bits = step.manifest.chunk_hash(index) if due in (None, bits) else b"garbage"
            if bits is None:
                raise WrongBase(f"the base of {chunk.tensor.name} is not held")
            made[chunk.key] = bits
        return made


class Trainer(Node):
    def loops(self) -> list[Callable[[], Awaitable[object]]]:
        self._token: int | None = None
        self._next_token = self.rng.getrandbits(63)
        self._fence_is_spent = True
        self._changed_at_s = 0.0
        self._seen = LogState("sim")
        self._layout = _LAYOUTS[0]
        self._values = dict.fromkeys("abcd", 0)
        return [self._train]

    async def _train(self) -> None:
        await self.sleep(self.fleet.shape.step_s * self.rng.random())
        if not self.fleet.publishing:
            return await self.sleep(1000)
        self._values[self.rng.choice("abcd")] = self.rng.randrange(3)  # Old bits do come back.
        if self.rng.random() < 0.1:
            self._layout = self.rng.choice(_LAYOUTS)
        names = [chunk.tensor.name for chunk in self._layout.chunks]
        hashes = b"".join(f"{name}{self._values[name]:31}".encode() for name in names)
        try:
            await self._publish(hashes, self.ledger.offered(hashes))
        except Fenced:  # Its supervisor starts it again, as a new publisher.
            self._token, self._fence_is_spent = None, True
            await self.sleep(self.lease_s * self.rng.random())

    async def _publish(self, hashes: bytes, draw: str) -> None:
        for remembered in await self.on_two_stores(Store.read_log):
            self._seen = self._seen.or_later(remembered)
        if self._fence_is_spent:
            await self._take_fence()
        token, (state, _) = cast(int, self._token), await self.ask_log(Member.read)
        log.check_follows(state, self._seen)
        committing.check_fence(state, token)
        self._seen = state
        base = None if self.rng.random() < 0.04 else state.head
        attempt = Attempt(state.version + 1, state.fence, self.rng.getrandbits(63))
        size_bytes = self.rng.choice((30, 30, 600)) if base else 1000
        manifest = _manifest(attempt, base, self._layout, hashes, size_bytes, {"draw": draw})
        self._fence_is_spent, self.fleet.last_attempted = True, manifest.entry
        await self.upload(manifest)
        ready_s = freshness.earliest_commit_s(self._changed_at_s, state)
        await self.sleep(ready_s - self.world.clock_s())
        await self._commit(token, manifest, draw)
        self._changed_at_s, self._fence_is_spent = self.world.clock_s(), False
        await self.on_two_stores(lambda store: store.confirm(manifest.entry))
        self.ledger.returned(draw, manifest.version, manifest.hash)

    async def _take_fence(self) -> None:
        token, held = self._next_token, self._token

        def take(state: LogState) -> LogState:
            log.check_follows(state, self._seen)
            return committing.take_fence(state, token, self.lease_s, replacing=held)

        await self.change(take)
        self._token, self._next_token = token, self.rng.getrandbits(63)
        self._changed_at_s, self._fence_is_spent = self.world.clock_s(), False

    async def _commit(self, token: int, manifest: Manifest, draw: str) -> None:
        entry, epoch = manifest.entry, self._seen.epoch
        try:
            self._seen = await self.change(
                lambda state: committing.commit(state, token, entry, manifest.base)
            )
        except (Fenced, BadLog):
            if await self.ask_log(lambda member: member.committed(entry.version)) != entry:
                if all(it.epoch == epoch for it in await self.on_two_stores(Store.read_log)):
                    self.ledger.refused(draw)
                raise


class Operator(Node):
    def loops(self) -> list[Callable[[], Awaitable[object]]]:
        return [self._restore]

    async def _restore(self) -> None:
        token, disks = self.rng.getrandbits(63), await self._inventories()
        epoch = max(disk.seen.epoch for disk in disks)
        fence = max(max([disk.seen.fence, *(a.fence for a, _ in disk.held)]) for disk in disks)
        lease_s = max(self.lease_s, *(disk.seen.lease_s for disk in disks))
        state = await self.change(
            lambda s: restoring.begin_restore(s, token, epoch, fence, lease_s)
        )
        await self.sleep(lease_s * freshness.DRIFT_MARGIN)
        disks = await self._inventories()
        held = {key for disk in disks for key in disk.held}
        old, keyframe = self._newest_whole(held, [disk.seen for disk in disks])
        version = max(state.version, *(d.seen.version for d in disks), max(held)[0].version)
        attempt = Attempt(version + 1, state.fence, self.rng.getrandbits(63))
        labels = {**old.labels, "restored_from": str(old.version)}
        manifest = _manifest(attempt, old.entry, old.layout, bytes(old.chunk_hashes), 10, labels)
        await self.upload(manifest, keyframe)
        last = restoring.last_seen([disk.seen for disk in disks])
        oldest = last.keyframes[:1]
        kept = (
            *(k for k in oldest if keyframe.compacted and k.version < keyframe.version),
            keyframe,
        )
        older = LogState(last.cluster, ended=last.chains_before(kept[0].version))
        await self.change(lambda s: restoring.finish_restore(s, token, manifest.entry, kept, older))
        self.fleet.kill(self.name)
        await self.sleep(0)

    async def _inventories(self) -> Sequence[Disk]:
        disks = []
        for store in STORES:
            with contextlib.suppress(Unavailable):
                disks.append(await self.call(store, Store.inventory))
        if len(disks) < 2 or not any(disk.held for disk in disks):
            raise Unavailable("too few stores")
        return disks

    def _newest_whole(self, held: set[Held], seen: list[LogState]) -> tuple[Manifest, Keyframe]:
        for attempt in restoring.best_to_restore({attempt for attempt, _ in held}, seen):
            newest = manifest = self.ledger.manifest(attempt)
            while (manifest.attempt, False) in held and manifest.base:
                if (manifest.attempt, True) in held:
                    break
                manifest = self.ledger.manifest(manifest.base.attempt)
            if (manifest.attempt, compacted := manifest.base is not None) in held:
                return newest, Keyframe(manifest.entry, 1000, compacted)
        raise Missing("no whole version")


def _manifest(
    attempt: Attempt,
    base: Entry | None,
    layout: Layout,
    hashes: bytes,
    size_bytes: int,
    labels: dict[str, str],
) -> Manifest:
    pieces = [PieceInfo(0, layout.chunk_count, size_bytes, b"")]
    return Manifest.make(attempt, base, layout, hashes, pieces, labels)


class SketchedFleet(Fleet):
    def __init__(self, world: World, shape: Shape) -> None:
        super().__init__(world, shape)
        self.nodes: dict[str, Node] = {}
        self.disks = {name: Disk() for name in self.processes}
        self.last_attempted: Entry | None = None
        self._kinds: dict[str, type[Node]] = {
            **dict.fromkeys(MEMBERS, Member),
            **dict.fromkeys(STORES, Store),
            **dict.fromkeys(TRAINERS, Trainer),
            **dict.fromkeys(self.relays, Relay),
            **dict.fromkeys(self.workers, Worker),
            OPERATOR: Operator,
        }

    def boot(self, name: str) -> None:
        node = self.nodes[name] = self._kinds[name](self, self.processes[name])
        for work in node.loops():
            self.world.after(0.01, node.process, lambda work=work: _drive(node.forever(work)))

    def would_admit(self, worker: str) -> int | None:
        node = self.nodes.get(worker)
        if not (isinstance(node, Worker) and node.process.alive):
            return None
        return node.would_admit(self.world.clock_s())

    def copies(self, step: Step) -> int:
        key = step.manifest.attempt, step.compacted
        return sum(key in self.disks[store].held for store in STORES)

    def attempts_on(self, store: str) -> int:
        return len({attempt for attempt, _ in self.disks[store].held})

    def seen_by(self, store: str) -> LogState:
        return self.disks[store].seen

    def state_in(self, log: dict[str, tuple[Any, int]]) -> LogState:
        return cast(LogState, log["state"][0]) if log else LogState("sim")

    def copy_disk(self, name: str) -> object:
        return Disk(self.disks[name].seen, dict(self.disks[name].held))

    def replace_disk(self, name: str, copy: Any) -> None:
        self.disks[name] = copy or Disk()

    def cut_power(self, name: str) -> None:
        """Here every write is durable."""

    def rot(self, name: str) -> None:
        node, held = self.nodes.get(name), self.disks[name].held
        if isinstance(node, Worker) and node.bits:
            node.bits[self.rng.choice(list(node.bits))] = b"rotten"
        elif held:
            del held[self.rng.choice(list(held))]
