"""The slow tier: the real publisher, restore, store, relay and worker, with a tiny real model.

Only what lies beneath them is replaced: the event loop, threads, the clock, chance, aiohttp,
etcd, fsync and the signing keys.
"""

import asyncio
import contextlib
import errno
import itertools
import logging
import math
import os
import secrets
import tempfile
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any, Self, cast
from unittest.mock import patch

import aiohttp
import ml_dtypes
import numpy as np
from aiohttp import web
from numpy.random import default_rng

from tests import unexpected
from tests.simulation import gateway
from tests.simulation.disks import Disks, flipped
from tests.simulation.fleet import AMPLE_BYTES, MEMBERS, OPERATOR, STORES, TRAINERS, Fleet, Shape
from tests.simulation.forger import Forger, item_in
from tests.simulation.lies import false_head
from tests.simulation.loop import Loop
from tests.simulation.wire import Pool, Reply, Request, Server, Socket, Wire, serve
from tests.simulation.world import World
from tests.stored import Stored, places_in
from weightrelay.codec import envelope
from weightrelay.codec.pack import Pack
from weightrelay.codec.piece import Attempt, Item, PieceName
from weightrelay.codec.tables import Decoded, Places, decode_rows
from weightrelay.config import (
    Cluster,
    RegionNode,
    RegionNodeT,
    Settings,
    StoreNode,
    WorkerNode,
    find_node,
)
from weightrelay.errors import Corrupt, Fenced, Stale, Uncertain, WeightRelayError
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring
from weightrelay.operations.restore import restore
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import (
    Announcement,
    Block,
    PeerList,
    PendingVersion,
    Refusal,
)
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.holder import Holder
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.messages import Progress, Replicate
from weightrelay.protocol.signed_head import HeadAnswer, HeadQuery
from weightrelay.publisher.leader import Leader
from weightrelay.publisher.previous import Options
from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.tensors import Arrays
from weightrelay.publisher.version import Version
from weightrelay.relay.node import Relay
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.writing import write_file
from weightrelay.storage.blobs import leaves_in
from weightrelay.storage.damage import Damage
from weightrelay.storage.disk import DiskBlobStore
from weightrelay.storage.disk_files import DiskFiles
from weightrelay.storage.requests import GET_PATH, PUT_PATH, Part, Put
from weightrelay.store.node import Store
from weightrelay.store.replicator import Replicator
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.buffers import Pin
from weightrelay.worker.node import Worker

_ELEMENTS = 1024  # of 16 bits, whatever a tensor's dtype
_DENSE_SHARE = _CONCENTRATED_SHARE = 0.1  # of the versions
_MISCHIEF_S = 0.3  # how often a liar may speak unasked


class RealFleet(Fleet):
    tensors = "abcde"  # their names
    repairs_all = True

    keeps_buffers = True  # for a worker that starts again

    def __init__(self, world: World, shape: Shape, root: Path) -> None:
        super().__init__(world, shape)
        self._root = root
        self.ledger.kept_versions = shape.keyframe_every
        self._wire = Wire(self, self._send)
        self._forger = Forger(self)
        self._loops: list[Loop] = []  # Those of the dead too, or the collector would unwind them.
        self._disks = Disks(self.rng)
        self._workers: dict[str, Worker] = {}
        self._rotten: set[Buffer] = set()
        self._full_s: dict[str, float] = {}  # when each running process first found no room
        self._written_in: dict[tuple[Loop, int], int] = {}  # the last event, by a chunk's address
        self._last_attempted: Entry | None = None
        self._clusters = {name: self._configure(name) for name in TRAINERS}
        self._cluster = self._clusters[TRAINERS[0]]
        self.crossings = Counter[tuple[str, str]]()  # by region and item
        self.refusals: dict[str, str] = {}
        self.ambushed: list[str] = []  # Each freezes for good when it is next asked for a piece.
        self.recrossed_s: float | None = None  # how late that piece came, if it was to cross a link
        self._swallowed: dict[tuple[str, str], float] = {}  # when, by region and item
        for name in (*STORES, *self.relays, *self.workers):
            self._folder(name).mkdir(parents=True)
        self._make_mischief()

    @classmethod
    @contextlib.contextmanager
    def running(cls, world: World, shape: Shape) -> Iterator[Self]:
        with contextlib.ExitStack() as stack:
            root = stack.enter_context(tempfile.TemporaryDirectory())
            fleet = cls(world, shape, Path(root))
            for target, stand_in in fleet._stand_ins().items():
                stack.enter_context(patch(target, stand_in))
            stack.callback(asyncio._set_running_loop, None)
            stack.enter_context(patch.object(logger, "propagate", False))
            stack.callback(logging.disable, logging.NOTSET)
            logging.disable(logging.WARNING)
            stack.enter_context(unexpected.watching(fleet._crashed))
            yield fleet

    def _crashed(self, trace: str) -> None:
        self.world.require(False, f"crash: {self.world.current.name}: {trace}")

    def _decode_alone(self, links: Any, base: Any, out: Places, dtypes: Any) -> Decoded:
        """A thread's work is one step here, so two threads can't mix their writes as real ones
        would. It is therefore a violation that both had the same chunk to write at one time."""
        rows = zip(np.broadcast_to(out.numbers, len(out.sizes)), out.starts, strict=True)
        name, now = self.world.current.name, self.world.events
        loop = self._wire.loops[name]
        for number, start in rows if name in self.workers else ():
            chunk = loop, np.asarray(out.buffers[number]).ctypes.data + int(start)
            has_rival = loop.job_began < self._written_in.get(chunk, 0) < now
            self.world.require(not has_rival, f"2: two threads of {name} write one chunk at once")
            self._written_in[chunk] = now
        return decode_rows(links, base, out, dtypes)

    def _stand_ins(self) -> dict[str, object]:
        remove, discard, serials = DiskBlobStore.remove, Damage.discard, itertools.count()
        replicate = Replicator.replicate

        def watched_remove(blobs: DiskBlobStore, attempt: Attempt) -> None:
            name = self.world.current.name
            is_small, was_full = name in self.limits_bytes, name in self._full_s
            if name in STORES:
                self.ledger.deleted(name, attempt, is_small=is_small or was_full)
            remove(blobs, attempt)
            if name in STORES and was_full and not is_small:
                self.ledger.left_to_others(attempt, self._full_s[name])

        def watched_discard(damage: Damage, item: Item) -> None:
            path = Stored(damage._files.path(item))
            if self.world.current.name in STORES and path.exists():
                try:
                    envelope.unseal(path.read_bytes(), "a file")
                except Corrupt:
                    self.ledger.rot_found_s[self.world.current.name, item] = self.world.now_s
            discard(damage, item)

        async def watched_replicate(replicator: Replicator, wish: Replicate) -> Progress:
            began_s, progress = self.world.now_s, await replicate(replicator, wish)
            if not progress.missing_pieces:
                self.ledger.vouched_s[replicator._name, wish.attempt] = began_s
            return progress

        def free_under_limit(files: DiskFiles) -> int:
            return self.limits_bytes.get(self.world.current.name, AMPLE_BYTES) - files.used_bytes

        def open_unless_unreadable(path: str, mode: str, buffering: int = -1) -> object:
            if self.world.current.name in self.unreadable and Path(path).exists():
                raise OSError(errno.EIO, "unreadable")
            return Path(path).open(mode, buffering)

        def write_unless_full(path: Path, *parts: bytes, durable: bool) -> None:
            if self.world.current.name in self.full:
                self._full_s.setdefault(self.world.current.name, self.world.now_s)
                raise OSError(errno.ENOSPC, "full")
            write_file(path, *parts, durable=durable)

        def serial(pin: Pin) -> int:
            return int(vars(pin).setdefault("serial", next(serials)))

        clock = SimpleNamespace(CLOCK_BOOTTIME=0, clock_gettime=lambda _: self.world.clock_s())
        return {
            "weightrelay.runtime.clock.time": clock,
            "weightrelay.publisher.session.this_process": lambda version=0: Holder(
                self.world.current.name, 1, version, int(self.world.now_s)
            ),
            f"{secrets.__name__}.token_bytes": self.rng.randbytes,
            f"{secrets.__name__}.randbits": self.rng.getrandbits,
            f"{aiohttp.__name__}.ClientSession": lambda connector, **_: Pool(
                self._wire, self, connector
            ),
            "weightrelay.net.rationing.connector": lambda sockets, _: sockets,
            f"{web.__name__}.StreamResponse": Reply,
            "weightrelay.net.client.Client.connect": self._wire.connect,
            "os.fsync": self._disks.fsync,
            "os.unlink": self._disks.forgetting(os.unlink),
            "os.rename": self._disks.forgetting(os.rename),
            "weightrelay.store.node.boot_id": lambda: self.boot_id(self.world.current.name),
            "weightrelay.operations.rollback.Keyring": lambda _, role: self._keys(role),
            "weightrelay.operations.branches.Keyring": lambda _, role: self._keys(role),
            "weightrelay.operations.restore.Keyring": lambda _, role: self._keys(role),
            "weightrelay.storage.disk.DiskBlobStore.remove": watched_remove,
            "weightrelay.storage.damage.Damage.discard": watched_discard,
            "weightrelay.store.replicator.Replicator.replicate": watched_replicate,
            "weightrelay.storage.disk_files.DiskFiles._free_under_limit": free_under_limit,
            "weightrelay.storage.disk_files.write_file": write_unless_full,
            "weightrelay.runtime.threads.DaemonThread.call": lambda _, *job: in_thread(None, *job),
            "weightrelay.storage.rebuild.decode_rows": self._decode_alone,
            "weightrelay.worker.building.passes.decode_rows": self._decode_alone,
            "weightrelay.worker.building.bootstrap.decode_rows": self._decode_alone,
            "weightrelay.storage.damage.open": open_unless_unreadable,
            "weightrelay.storage.pack_files.open": open_unless_unreadable,
            # So that a tiny model still has several pieces.
            "weightrelay.codec.placement.MAX_SPAN_CHUNKS": 2,
            # So that neither the machine nor addresses in memory can change a run.
            "weightrelay.storage.compaction.COMPACTION_THREADS": 2,
            "weightrelay.store.compactions.COMPACTION_THREADS": 2,
            "weightrelay.relay.prefetch.COMPACTION_THREADS": 2,
            "weightrelay.worker.building.builder.core_count": lambda: 1,
            "weightrelay.worker.buffers.Pin.__hash__": serial,
        }

    def _configure(self, trainer: str) -> Cluster:
        def in_regions(kind: type[RegionNodeT], names: list[str]) -> list[RegionNodeT]:
            sites = self.network.sites
            return [kind(name=n, address=f"{n}:1", region=sites[n]) for n in names]

        settings = Settings(
            cutoff_s=self.shape.lease_of(trainer),
            keyframe_every=self.shape.keyframe_every,
            send_keyframe_every=3 * self.shape.keyframe_every,
            pin_limit_s=self.shape.lease_s,
            drain_s=self.shape.lease_s * 2 / 3,
            shm_dir="shm",
        )
        return Cluster(
            cluster="sim",
            etcd=[f"{member}:1" for member in MEMBERS],
            settings=settings,
            stores=[StoreNode(name=store, address=f"{store}:1") for store in STORES],
            relays=in_regions(RegionNode, self.relays),
            workers=in_regions(WorkerNode, self.workers),
            root_dir=str(self._root),
        )

    def _keys(self, role: str) -> Keyring:
        keys = SimpleNamespace(
            is_outdated=False,
            tag=None,
            role=role,
            is_secure=False,
            is_rotating=False,
            client_context=lambda _: None,
            sign=partial(self.sign, role),
            verify_store=partial(self.verify, "store"),
            has_trainer_signed=lambda _: False,
            verify_trainer=partial(self.verify, "trainer"),
        )
        return cast(Keyring, keys)

    def boot_id(self, store: str) -> str:
        return store

    def _folder(self, name: str) -> Path:
        return self._root / "data" / name

    # Processes.

    def boot(self, name: str) -> None:
        self._loops.append(Loop(self.world, self.processes[name]))
        self._wire.loops[name] = self._loops[-1]
        self._spawn(self._main(name))

    def kill(self, name: str) -> None:
        super().kill(name)
        self._wire.hang_up(name)
        self._workers.pop(name, None)
        self._full_s.pop(name, None)

    def lose_log(self, backup: dict[str, tuple[Any, int]], survivors: int | None = None) -> None:
        """A majority start again from old disks, or else all run on and the record is put back."""
        super().lose_log(backup)
        survivors = self.rng.choice((0, 1, len(MEMBERS))) if survivors is None else survivors
        for member in self.rng.sample(MEMBERS, len(MEMBERS) - survivors):
            if self.processes[member].alive:
                self.kill(member)
                self.start(member)

    def _spawn(self, coroutine: Coroutine[Any, Any, None]) -> None:
        def report(task: asyncio.Task[None]) -> None:
            if error := task.exception():
                loop.crashed(error)

        loop = self._wire.loops[self.world.current.name]
        loop.create_task(coroutine).add_done_callback(report)

    async def _main(self, name: str) -> None:
        cluster, servers = self._clusters.get(name, self._cluster), self._wire.servers
        client = Client(cluster, self._keys(name.split("-")[0]))
        if name in MEMBERS:
            servers[name] = partial(gateway.answer, self)
        elif name in TRAINERS:
            await self._train(cluster, client)
        elif name == OPERATOR:
            await self._restore()
        elif name in STORES:
            store = Store(cluster, find_node(cluster.stores, name), client)
            servers[name] = self._watched(serve(store))
            await store.run()
        elif name in self.relays:
            relay = Relay(cluster, find_node(cluster.relays, name), client)
            servers[name] = self._corruptible(serve(relay))
            await relay.run()
        else:
            cluster.shm_dir(name).mkdir(parents=True, exist_ok=True)
            worker = self._make_worker(cluster, self._worker_node(name), client)
            if checkpoint := self.checkpoint_for(name):
                worker.start_from(checkpoint)
            servers[name] = self._starvable(self._forwarding(serve(worker)))
            if self.keeps_buffers:
                await worker.take_up_leftovers()
            await self._work(name, worker)

    def _make_worker(self, cluster: Cluster, node: WorkerNode, client: Client) -> Worker:
        return Worker(cluster, node, client)

    def checkpoint_for(self, worker: str) -> Path | None:
        """What its `--from` names."""
        return None

    def _worker_node(self, name: str) -> WorkerNode:
        return find_node(self._cluster.workers, name)

    def _forwarding(self, worker: Server) -> Server:
        return worker

    def _starvable(self, worker: Server) -> Server:
        async def handle(request: Request) -> Reply:
            return Reply(503) if request.sender in self.starved else await worker(request)

        return handle

    def _watched(self, store: Server) -> Server:
        async def handle(request: Request) -> Reply:
            if request.socket and request.path == PUT_PATH:
                self._watch_uploads(request.socket)
            if request.path == "/pending":
                self._forger.learn(messages.decode(request.body, PendingVersion).attempt)
            is_item = request.path.startswith((GET_PATH, "/manifests"))
            assert not (is_item and request.sender in self.relays), "a crossing that is not counted"
            return await store(request)

        return handle

    def _watch_uploads(self, end: Socket) -> None:
        receive, puts = end.receive, list[Put]()

        async def receive_and_watch(kind: Any) -> Any:
            match batch := await receive(kind):
                case [Put() as put]:
                    puts[:] = [put]
                case [Part(body)]:
                    for item, data in Pack(puts[0].index, body).split().items():
                        self._on_upload(end.other.name, item, bytes(data))
            return batch

        end.receive = receive_and_watch  # type: ignore[method-assign]

    def _on_upload(self, sender: str, item: Item, data: bytes) -> None:
        if isinstance(item, Attempt):
            self.ledger.uploaded(manifest := Manifest(data))
            self._last_attempted = manifest.entry

    def _corruptible(self, relay: Server) -> Server:
        said: dict[str, bytes] = {}  # the last true reply of each kind

        async def handle(request: Request) -> Reply:
            kind = request.path.split("/")[1]
            if request.sender in self.starved and kind not in ("head", "readyz"):
                return Reply(503)
            if request.receiver in self.liars and request.socket and self.rng.random() < 0.3:
                return Reply(404)
            if request.receiver in self.liars and said.get(kind):
                return await self._lie(relay, request, said[kind])
            reply = await relay(request)
            if reply.status == 200:
                said[kind] = reply.body
            return reply

        return handle

    async def _lie(self, relay: Server, request: Request, old: bytes) -> Reply:
        self.ledger.counts["lies"] += 1
        if request.path == "/head" and self.rng.random() < 0.7:
            nonce = messages.decode(request.body, HeadQuery).nonce
            lie = false_head(
                self.rng, nonce, messages.decode(old, HeadAnswer), self._last_attempted
            )
            return Reply(200, messages.encode(lie))
        truth = await relay(request)
        await asyncio.sleep(8 * self.rng.random() ** 3)
        damaged = Reply(200, flipped(self.rng, truth.body or old))
        return self.rng.choice((truth, truth, damaged, Reply(200, old), Reply(404), Reply(409)))

    # Subscriptions. Faults act on each message as it leaves the real code.

    def _send(self, end: Socket, message: object) -> Iterable[object]:
        self._forger.note(end, message)
        if isinstance(message, Block):
            if end.name in self.ambushed and isinstance(item_in(message), PieceName):
                self.ambushed.remove(end.name)
                self.ledger.counts["faults"] += 1
                end.process.freezes += 1
                if crossing := self._crossing(end, message):
                    self._swallowed[crossing], self.recrossed_s = self.world.now_s, math.inf
                return []
            if end.other.name in self.starved:
                return [Refusal(message.series, message.position)]
            if message.is_last:
                self._count(end, message)
        return self._tamper(end, message)

    def _count(self, end: Socket, block: Block) -> None:
        if crossing := self._crossing(end, block):
            self.crossings[crossing] += 1
            if crossing in self._swallowed:
                self.recrossed_s = self.world.now_s - self._swallowed.pop(crossing)

    def _crossing(self, end: Socket, block: Block) -> tuple[str, str] | None:
        is_link = end.name in STORES and end.other.name in self.relays
        return (self.network.sites[end.other.name], str(item_in(block))) if is_link else None

    def _tamper(self, end: Socket, message: object) -> Iterable[object]:
        if end.name not in self.liars:
            return [message]
        self.ledger.counts["lies"] += 1
        forger, rng = self._forger, self.rng
        match message:
            case Block():
                lie = rng.choice((*(forger.deliver,) * 2, *forger.false_replies))
                self.world.after(8 * rng.random() ** 3, end.process, lie, end, message)
                return []
            case Announcement() if rng.random() < 0.5:
                claim = rng.choice(("nothing", "held", "crossing"))
                return [forger.announcement(end, message.series, claim)]
            case PendingVersion() | PeerList() if rng.random() < 0.5:
                return [rng.choice((forger.pending_version, forger.black_holes))()]
        return [message]

    def _make_mischief(self) -> None:
        for name in self._lying():
            self.world.after(0, self.processes[name], self._speak_unasked, name)
        self._forger.recant(but=self._lying())
        self.world.after(_MISCHIEF_S, self.world.outside, self._make_mischief)

    def _lying(self) -> list[str]:
        return self.liars

    def _speak_unasked(self, name: str) -> None:
        pass

    # The trainer, the operator and the rollouts.

    async def _train(self, cluster: Cluster, client: Client) -> None:
        """Starts again, as a new publisher, whenever it is fenced off."""
        draws = default_rng(self.rng.getrandbits(32))
        bits = {name: draws.integers(0x3C00, 0x3E00, _ELEMENTS, np.uint16) for name in self.tensors}
        while self.publishing:
            leader = Leader(cluster, client, threads=1, group=Group(cluster, client))
            with contextlib.suppress(WeightRelayError):
                await leader.open()
                while self.publishing:
                    for name in self.rng.sample(self.tensors, self.rng.choice((0, 1, 2, 5))):
                        bits[name] ^= draws.random(_ELEMENTS) < self.rng.choice((0.03, 0.5))
                    for name in self._draw_rewritten(draws):
                        bits[name] = draws.integers(0, 1 << 16, _ELEMENTS, np.uint16)
                    usual = self.rng.random() < 0.85
                    names = self.tensors[:-1] if usual else self.tensors[1] + self.tensors[3:]
                    await self._publish(leader, {name: bits[name].copy() for name in names})
                    await asyncio.sleep(self.shape.step_s * self.rng.random())
            await leader.close()
            await asyncio.sleep(self.shape.lease_s * self.rng.random())

    def _draw_rewritten(self, draws: np.random.Generator) -> str:
        """The tensors that become noise, which no codec can shrink: all, one or none."""
        chance = draws.random()
        if chance < _DENSE_SHARE:
            return self.tensors
        one = self.tensors[draws.integers(len(self.tensors))]
        return one if chance < _DENSE_SHARE + _CONCENTRATED_SHARE else ""

    def _dtype_of(self, name: str) -> Any:
        first, *_, last_but_one, last = list(self.tensors)
        others = {first: np.float32, last_but_one: ml_dtypes.float8_e4m3fn, last: np.uint8}
        return others.get(name, ml_dtypes.bfloat16)

    async def _publish(self, leader: Leader, bits: dict[str, Any]) -> None:
        draw = self.ledger.offered({name: array.tobytes() for name, array in bits.items()})
        weights = Arrays({name: array.view(self._dtype_of(name)) for name, array in bits.items()})
        try:
            options = Options({"draw": draw}, self.rng.random() < 0.04, new_layout=True)
            version = await self._call(leader, weights, options)
        except Uncertain:
            self.ledger.counts["uncertain publishes"] += 1
        except WeightRelayError as error:
            self.ledger.refused(draw)
            if isinstance(error, Fenced):
                raise
            await asyncio.sleep(1)
        else:
            self.ledger.returned(draw, version.number, version.hash)
            if version.keyframe and version.number > 1 and not options.keyframe:
                self.ledger.counts["unasked keyframes"] += 1

    def operate(self, command: Callable[[Cluster], Awaitable[object]]) -> None:
        """Has the operator run this, in place of `restore`, until it succeeds."""
        with patch(f"{__name__}.restore", command):
            self.start(OPERATOR)
            assert self.world.run_until(lambda: not self.processes[OPERATOR].alive, 120)

    async def _call(self, leader: Leader, weights: Arrays, options: Options) -> Version:
        return await leader.publish(weights, options)

    async def _restore(self) -> None:
        while True:
            with contextlib.suppress(WeightRelayError):
                await restore(self._cluster)
                return self.kill(OPERATOR)
            await asyncio.sleep(2)

    async def _work(self, name: str, worker: Worker) -> None:
        buffers, swap = worker._buffers, worker._buffers.swap
        find_wrong_chunks, pass_began_s = worker._builder._passes.find_wrong, 0.0

        async def watched_pass(standby: Buffer, target: Manifest) -> Any:
            nonlocal pass_began_s
            pass_began_s = self.world.clock_s()
            return await find_wrong_chunks(standby, target)

        def watched_swap() -> None:
            swap()
            buffer, manifest = buffers.active, buffers.manifest
            assert buffer and manifest
            self._rotten.discard(buffer)
            self.ledger.activated(name, manifest, tensors_of(buffer))
            is_timed = buffer.scrubbed_at_s <= pass_began_s
            self.world.require(is_timed, f"2: {name} times its scrub from later than its hashing")

        worker._builder._passes.find_wrong = watched_pass  # type: ignore[method-assign]
        buffers.swap = watched_swap  # type: ignore[method-assign]
        self._workers[name] = worker
        self._spawn(worker.run())
        while True:
            await asyncio.sleep(self.rng.expovariate(5 / self.shape.lease_s))
            self._spawn(self._roll_out(name, worker))

    async def _roll_out(self, name: str, worker: Worker) -> None:
        head = self.ledger.true_head
        try:
            pin = await worker.admission.admit()
        except Stale as refusal:
            self._note_refusal(name, str(refusal))
            return
        with pin:
            self.ledger.admitted(name, pin.version, head, self.shape.lease_s)
            for _ in range(self.rng.choice((1, 1, 1, 6))):
                self._read_pinned(name, pin)
                await asyncio.sleep(self.shape.lease_s * self.rng.random() ** 2)

    def _note_refusal(self, name: str, reason: str) -> None:
        self.ledger.counts["refusals"] += 1
        self.refusals[name] = f"at {self.world.now_s:.3f} s: {reason}"

    def _read_pinned(self, name: str, pin: Pin) -> None:
        if not (pin.revoked.is_set() or pin.buffer in self._rotten):
            self.ledger.check_bits(name, pin.version, tensors_of(pin.buffer))

    # What schedules and the ledger ask.

    def would_admit(self, worker: str) -> int | None:
        if node := self._workers.get(worker):
            with contextlib.suppress(Stale):
                if node.admission.check(self.world.clock_s()) is None:
                    return node._version
        return None

    def copies(self, step: Step) -> int:
        leaves, counts = ["manifest", *(name.leaf for name in step.pieces())], Counter[str]()
        for store in STORES:
            counts.update(self._kept(self._folder(store) / f"attempts/{step.manifest.attempt}"))
        return min(counts[leaf] for leaf in leaves)

    def _kept(self, folder: Path) -> set[str]:
        """Returns the items that are durable there. A file or a packed piece that was set aside
        only because a read failed is still a copy."""
        files = {path.name: path for path in folder.glob("*") if self._disks.is_durable(path)}
        kept = set()
        for name, path in files.items():
            if name.startswith("damaged-") and _is_intact(path.read_bytes()):
                kept.add(name.removeprefix("damaged-"))
            for leaf in leaves_in(name):
                is_aside = leaf != name and (folder / f"damaged-{leaf}").exists()
                if not is_aside or _is_intact((it := path.read_bytes())[places_in(path, it)[leaf]]):
                    kept.add(leaf)
        return kept

    def used_bytes(self, store: str) -> int:
        return sum(path.stat().st_size for path in self._folder(store).glob("attempts/*/*"))

    def attempts_on(self, store: str) -> int:
        return len(list(self._folder(store).glob("attempts/*")))

    def seen_by(self, store: str) -> LogState:
        return HighWaterMark("sim", self._folder(store)).seen

    def state_in(self, log: dict[str, tuple[Any, int]]) -> LogState:
        return gateway.state_in(log)

    def copy_disk(self, name: str) -> object:
        return self._disks.copy(self._folder(name))

    def replace_disk(self, name: str, copy: Any) -> None:
        self._disks.replace(self._folder(name), copy or {})

    def cut_power(self, name: str) -> None:
        if self._folder(name).exists():
            self._disks.cut_power(self._folder(name))

    def rot(self, name: str) -> None:
        worker = self._workers.get(name)
        if name not in self.workers:
            self._disks.flip_bit(self._folder(name))
        # No worker could notice a flip between a chunk's hashing and the swap.
        elif worker and not worker.replica.is_build_due():
            for buffer in (worker._buffers.active, worker._buffers._standby):
                if buffer and self.rng.random() < 0.7:
                    buffer.data[self.rng.randrange(len(buffer.data))] ^= 1
                    self._rotten.add(buffer)


def _is_intact(data: bytes) -> bool:
    with contextlib.suppress(Corrupt):
        return bool(envelope.unseal(data, "a file"))
    return False


def tensors_of(buffer: Buffer) -> dict[str, bytes]:
    return {chunk.tensor.name: bytes(buffer.data[chunk.in_data]) for chunk in buffer.layout.chunks}
