"""The real roles with several groups of stores, whose members change, and any number of relays.

Each machine runs a store of every group. A store's process and folder are named after its address,
since its replacement takes over its name. Every node has its own copy of `cluster.toml`.
"""

import asyncio
import contextlib
import itertools
import math
from collections.abc import AsyncIterator, Callable, Sequence
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from tests.simulation.fleet import TRAINERS, Shape
from tests.simulation.roles import RealFleet
from tests.simulation.schedule import Schedule, Undo
from tests.simulation.spread_ledger import SpreadLedger, group_of
from tests.simulation.world import World
from weightrelay.codec.piece import Attempt, Item, PieceName, attempt_of, is_compacted
from weightrelay.config import Cluster, ConfigFile, Node, StoreNode, find_node
from weightrelay.errors import WeightRelayError
from weightrelay.net.client import Client
from weightrelay.protocol.catchup import Step
from weightrelay.publisher.rollback import roll_back
from weightrelay.storage.disk import DiskBlobStore

MOMENTS = ("publish", "compaction", "repair")  # what a store may be writing a file for
_MOST_GROUPS = 4
# Layer 10 sorts after layer 1, so adding it moves the chunks of all later layers.
_LAYERS, _KINDS = (0, 1, 2, 3, 10, 11), ("attn", "lora", "mlp")
_OUTER = ("lm_head.weight", "model.embed_tokens.weight")
_NEW_LAYOUT_SHARE = 0.2  # of the versions
_LOOK_S = 0.5


class Groups(RealFleet):
    stores = tuple(f"store-{number}" for number in range(40))
    tensors = (*_OUTER, *(f"model.layers.{n}.{kind}" for n in _LAYERS for kind in _KINDS))
    ledger: SpreadLedger

    def __init__(self, world: World, shape: Shape, root: Path) -> None:
        self._unused = list(self.stores)
        self._machines = [f"machine-{number}" for number in range(world.rng.choice((3, 3, 4)))]
        self.nodes: dict[str, StoreNode] = {}  # by process: those that are listed now
        for group in range(shape.groups):
            self._list_group(group, is_crowded=world.rng.random() < 0.3)
        super().__init__(world, shape, root)
        self.ledger = SpreadLedger(world, self._holders)
        self._edition = 0
        # Each node's copy of the list of stores, and which edition that is.
        self._files = dict.fromkeys(self.processes, (0, list(self.nodes.values())))
        self._clients: dict[str, Client] = {}
        self._layers, self._adapted = {0, 1, 2}, set[int]()
        self.wants_keyframe = False
        self._rollback = 0  # the version that the operator is about to ask for
        # Each is called once, with the node that is next at that moment of its work.
        self.traps: dict[str, Callable[[str], object]] = {}

    def _stand_ins(self) -> dict[str, object]:
        write, unlink = DiskBlobStore._write, DiskBlobStore._unlink

        def watched_write(blobs: DiskBlobStore, item: Item, data: bytes) -> None:
            write(blobs, item, data)
            if (name := self.world.current.name) in self.nodes:
                self._spring_trap(name, item)

        def watched_unlink(blobs: DiskBlobStore, item: Item) -> None:
            unlink(blobs, item)
            if self.world.current.name in self.nodes:
                self.ledger.audit(attempt_of(item))

        return super()._stand_ins() | {
            "weightrelay.storage.disk.DiskBlobStore._write": watched_write,
            "weightrelay.storage.disk.DiskBlobStore._unlink": watched_unlink,
            "weightrelay.net.membership._edits": self._edits,
            "weightrelay.publisher.rollback.Keyring": lambda _, role: self._keys(role),
            # A range is three tensors, a span two, and a tensor of noise is cut into slices.
            "weightrelay.codec.piece.MAX_SPAN_CHUNKS": 4096,
            "weightrelay.codec.piece._LEAST_RANGE_BYTES": 3 * 2048,
            "weightrelay.codec.piece._LEAST_SPAN_BYTES": 2 * 2048,
            "weightrelay.codec.piece._CUT_SHARE": 0.3,
        }

    def _spring_trap(self, store: str, item: Item) -> None:
        state, version = self.ledger.state, attempt_of(item).version
        if is_compacted(item) and version > state.keyframes[-1].version:
            moment = "compaction"
        else:
            moment = "publish" if version > state.version else "repair"
        if moment in self.traps and self.rng.random() < 0.3:
            delay_s = 0.3 * self.rng.random() ** 4
            self.world.after(delay_s, self.world.outside, self.traps.pop(moment), store)

    # The configuration.

    @property
    def listed_stores(self) -> Sequence[str]:
        return list(self.nodes)

    @property
    def group_count(self) -> int:
        return 1 + max(node.group for node in self.nodes.values())

    def on_machine(self, machine: str) -> list[str]:
        return [name for name, node in self.nodes.items() if node.machine == machine]

    def start(self, name: str) -> None:
        if name in self.nodes or name not in self.stores:
            super().start(name)

    def add_group(self) -> bool:
        if self.group_count == _MOST_GROUPS or len(self._unused) < 3:
            return False
        self._distribute(self._list_group(self.group_count, is_crowded=False))
        return True

    def retire_groups(self, first: int) -> None:
        self.nodes = {n: replace(it, retiring=it.group >= first) for n, it in self.nodes.items()}
        self._distribute([])

    def remove_retired(self) -> None:
        for name in [name for name, node in self.nodes.items() if node.retiring]:
            self.kill(name)
            del self.nodes[name]
        self._distribute([])
        self.ledger.audit()

    def replace_stores(self, names: list[str]) -> list[str]:
        """By empty ones on a new machine, or in place if the addresses have run out."""
        if len(self._unused) < len(names):
            return names
        successors = {name: self._unused.pop(0) for name in names}
        machine = f"machine-of-{successors[names[0]]}"
        for old, new in successors.items():
            self.kill(old)
            self.nodes[old] = _store(self.nodes[old], new, machine)
        self.nodes = {successors.get(name, name): node for name, node in self.nodes.items()}
        self._distribute(list(successors.values()))
        return list(successors.values())

    def is_distributed(self) -> bool:
        """Whether every node has the newest file, and those that are running have read it."""
        stores = list(self.nodes.values())
        running = (client for name, client in self._clients.items() if self.processes[name].alive)
        return all(edition == self._edition for edition, _ in self._files.values()) and all(
            client.cluster.stores == stores for client in running
        )

    def _list_group(self, group: int, *, is_crowded: bool) -> list[str]:
        """A crowded group has a fourth store, which shares a machine and so adds no copy."""
        names = [self._unused.pop(0) for _ in range(4 if group and is_crowded else 3)]
        for place, name in enumerate(names):
            machine = self._machines[(group + place % 3) % len(self._machines)]
            self.nodes[name] = _store(StoreNode(name=name, address="", group=group), name, machine)
        return names

    def _distribute(self, new_stores: list[str]) -> None:
        def deliver(name: str, file: tuple[int, list[StoreNode]]) -> None:
            self._files[name] = max(self._files[name], file, key=lambda it: it[0])

        self._edition += 1
        file, slowest_s = (self._edition, list(self.nodes.values())), self.rng.choice((0.1, 3, 12))
        for name in self.processes:
            self.world.after(slowest_s * self.rng.random(), self.world.outside, deliver, name, file)
        for name in new_stores:
            deliver(name, file)
            self.start(name)

    def _file_of(self, name: str) -> Cluster:
        cluster = super()._file_of(name)
        return replace(cluster, stores=self._files[name][1], source=ConfigFile("cluster.toml", 0))

    async def _edits(self, _: ConfigFile) -> AsyncIterator[str]:
        name = self.world.current.name
        taken = 0
        while True:
            await asyncio.sleep(1)
            if taken != (taken := self._files[name][0]):
                yield self._file_of(name).to_toml()

    async def _client_of(self, name: str) -> Client:
        cluster = self._file_of(name)
        node: Node | None = self._store_node(name) if name in self.nodes else None
        node = find_node(cluster.relays, name) if name in self.relays else node
        client = self._clients[name] = Client(cluster, self._keys(name.split("-")[0]), node)
        return await client.__aenter__()

    def _store_node(self, name: str) -> StoreNode:
        return next(node for node in self._files[name][1] if node.address == f"{name}:1")

    # The trainer and the operator.

    def _draw_layout(self) -> Sequence[str]:
        """Layers and adapters come and go, several at a time."""
        while self.rng.random() < _NEW_LAYOUT_SHARE:
            self._layers ^= set(self.rng.sample(_LAYERS[2:], self.rng.choice((0, 1, 2))))
            self._adapted ^= set(self.rng.sample(_LAYERS, self.rng.choice((0, 1, 3))))
        kinds = itertools.product(sorted(self._layers), _KINDS)
        layers = (f"model.layers.{n}.{k}" for n, k in kinds if k != "lora" or n in self._adapted)
        return [*_OUTER, *layers]

    def _draw_keyframe(self) -> bool:
        return self.wants_keyframe or super()._draw_keyframe()

    def roll_back(self) -> None:
        """In the second trainer's place, to a kept version or to one that has just gone."""
        state = self.ledger.state
        self._rollback = self.rng.randint(max(state.floor - 1, 1), state.version)
        self.start(TRAINERS[1])

    async def _train(self, cluster: Cluster, client: Client) -> None:
        if self.world.current.name == TRAINERS[0] or not self._rollback:
            return await super()._train(cluster, client)
        version, self._rollback = self._rollback, 0
        with contextlib.suppress(WeightRelayError):
            self.ledger.rolled_back(version, await roll_back(cluster, version, threads=2))
        return self.kill(TRAINERS[1])

    # Disks.

    def _holders(self, name: PieceName, group: int) -> set[str]:
        members = (store for store, node in self.nodes.items() if node.group == group)
        return {self.nodes[it].failure_domain for it in members if self._holds(it, name)}

    def _holds(self, store: str, name: PieceName) -> bool:
        folder = self._folder(store) / "attempts" / str(name.attempt)
        return all(self._disks.is_durable(folder / leaf) for leaf in (name.leaf, "manifest"))

    def _pieces_on(self, store: str) -> list[PieceName]:
        paths = self._folder(store).glob("attempts/*/[pk][0-9]*")
        return [PieceName.parse(path.parent.name, path.name) for path in paths]

    def is_everywhere(self, step: Step) -> bool:
        return all(
            self._holds(store, name)
            for name in step.pieces()
            for store, node in self.nodes.items()
            if node.group == group_of(name.index, step.manifest)
        )

    def strays(self) -> list[str]:
        """The pieces that a store keeps for another group."""
        kept: dict[Attempt, Step] = {it.manifest.attempt: it for it in self.ledger.chain(0)}
        return [
            f"{store} keeps {name}"
            for store, node in self.nodes.items()
            for name in self._pieces_on(store)
            if name.attempt in kept
            and group_of(name.index, kept[name.attempt].manifest) != node.group
        ]

    def cut_power(self, name: str) -> None:
        super().cut_power(name)
        if name in self.nodes:
            self.ledger.audit()

    def replace_disk(self, name: str, copy: Any) -> None:
        if name in self.nodes:
            self.ledger.lost(self.nodes[name].failure_domain, self._pieces_on(name))
        super().replace_disk(name, copy)
        self.ledger.audit()

    def rot(self, name: str) -> None:
        before = self._disks.copy(self._folder(name)) if name in self.nodes else {}
        super().rot(name)
        for path, data in before.items():
            if path.match("attempts/*/*") and path.read_bytes() != data:
                self.ledger.lost(self.nodes[name].failure_domain, [_item_at(path)], is_silent=True)


def _item_at(path: Path) -> Item:
    attempt = path.parent.name
    return (
        Attempt.parse(attempt) if path.name == "manifest" else PieceName.parse(attempt, path.name)
    )


def _store(node: StoreNode, process: str, machine: str) -> StoreNode:
    return replace(node, address=f"{process}:1", machine=machine, data_dir=f"data/{process}")


class GroupsSchedule(Schedule):
    """A storm in which what befalls the groups is as likely as all the other faults together.

    Data is destroyed on one machine, and on another only once that has been repaired.
    """

    _length = 2

    def __init__(self, fleet: Groups) -> None:
        super().__init__(fleet)
        self._groups = fleet
        self._doomed = self._draw_machine()
        self._harmed_s = -math.inf  # for ever, once there is rot that may not have been found
        self._is_regrouping = self._is_healed = False

    def _choose_kinds(self) -> list[Callable[[], Undo | None]]:
        kinds = super()._choose_kinds()
        return [*kinds, *self._rng.choices(self._own_kinds(), k=len(kinds))]

    def _own_kinds(self) -> list[Callable[[], Undo | None]]:
        return [
            *(self._lose_machine, self._replace_store, self._replace_store, self._cut_machine),
            *(self._crash_writer, self._regroup, self._regroup, self._roll_back, self._lose_log),
            self._rot_before_commit,
        ]

    def storm(self) -> None:
        super().storm()
        self.check_stores()

    def check_stores(self) -> None:
        self._groups.ledger.audit()
        strays = self._groups.strays()
        self._world.require(not strays, f"8: {strays[:3]}, of another group")

    def cause_one_trouble(self) -> str:
        """Returns the server that will soon fail, or what else will happen, if anything."""
        kinds = (self._lose_machine, self._replace_store, self._regroup)
        kind = self._rng.choice((None, self.fail_one, self.fail_one, *kinds))
        if kind is None or kind == self.fail_one:
            return self.fail_one() if kind else ""
        self._doomed_store = self._doomed[0]
        self._at(self._rng.uniform(0, 15), self._inflict, kind, self._rng.uniform(0, 90))
        return kind.__name__.strip("_").replace("_", " ")

    def _heal(self) -> None:
        self._is_healed = True
        super()._heal()

    # Machines.

    def _draw_machine(self) -> list[str]:
        return self._groups.on_machine(
            self._rng.choice(list(self._groups.nodes.values())).failure_domain
        )

    def _may_harm(self) -> list[str]:
        """The stores whose data may be destroyed now."""
        fleet, state = self._groups, self._ledger.state
        if not self._doomed_store:
            return []
        is_repaired = self._harmed_s == -math.inf or (
            self._ledger.made_s(state.head) > self._harmed_s
            and state.compacting is None
            and fleet.is_distributed()
            and all(map(fleet.is_everywhere, self._ledger.chain()))
        )
        if is_repaired:
            self._doomed, self._harmed_s = self._draw_machine(), -math.inf
        return [name for name in self._doomed if name in fleet.nodes]

    def _destroy(self, names: list[str], *, moves: bool) -> list[str]:
        """Returns the stores that take their place."""
        for name in names:
            self._groups.kill(name)
            self._groups.replace_disk(name, None)
            self._note_harm(name)
        successors = self._groups.replace_stores(names) if moves and names else names
        self._doomed += [name for name in successors if name not in self._doomed]
        return successors

    def _note_harm(self, name: str) -> None:
        if name in self._groups.stores:
            self._harmed_s = max(self._harmed_s, self._world.now_s)

    def _pick_disk(self) -> str:
        return self._pick(self._fleet.relays, self._fleet.workers)

    def _rot(self) -> Undo:
        if (names := self._may_harm()) and self._rng.random() < 0.5:
            self._groups.rot(self._rng.choice(names))
            self._harmed_s = math.inf
            return lambda: None
        return super()._rot()

    def _rot_before_commit(self) -> Undo:
        """The trainer freezes, most likely with a version pre-applied, and the buffers rot."""
        for worker in self._fleet.workers:
            self._at(1, self._fleet.rot, worker)
        return self._freeze_one(TRAINERS[0])

    def _replace_disk(self) -> Undo:
        """A store runs on for a while, and then comes back with today's disk."""
        if not ((names := self._may_harm()) and self._rng.random() < 0.5):
            return super()._replace_disk()
        name, fleet = self._rng.choice(names), self._groups
        copy = fleet.copy_disk(name)

        def put_back() -> None:
            if name in self._doomed and name in fleet.nodes:
                fleet.kill(name)
                fleet.replace_disk(name, copy)
                self._note_harm(name)
                fleet.start(name)

        return put_back

    def _lose_machine(self) -> Undo | None:
        """With its stores of every group. They come back empty, there or on a new machine."""
        if not (names := self._destroy(self._may_harm(), moves=False)):
            return None

        def bring_back() -> None:
            lost = [name for name in names if name in self._doomed and name in self._groups.nodes]
            for name in self._destroy(lost, moves=self._rng.random() < 0.5):
                self._groups.start(name)

        return bring_back

    def _replace_store(self) -> Undo | None:
        """In the midst of a publish, a compaction, or the repair after an earlier replacement."""
        moment, fleet = self._rng.choice(MOMENTS), self._groups

        def replacement(writer: str) -> Undo | None:
            if not (names := self._may_harm()):
                return None
            group = fleet.nodes[writer].group if writer in fleet.nodes else None
            near = [name for name in names if fleet.nodes[name].group == group]
            victim = writer if writer in names else self._rng.choice(near or names)
            fleet.start(*self._destroy([victim], moves=self._rng.random() < 0.7))
            return lambda: None

        if not self._doomed_store:
            return None
        if moment == "repair":
            replacement("")
        return self._set_trap(moment, replacement)

    def _cut_machine(self) -> Undo:
        """Its power or its network."""
        fleet, names = self._groups, self._draw_machine()
        if self._rng.random() < 0.3:
            return self._cut(frozenset(names))
        if self._rng.random() < 0.3:
            names = list(fleet.nodes)  # The whole room.
        for name in names:
            fleet.kill(name)
            fleet.cut_power(name)
        return lambda: [fleet.start(name) for name in names]  # type: ignore[func-returns-value]

    def _crash_writer(self) -> Undo:
        """The power fails under a store that is writing, or under another of its group."""
        fleet = self._groups

        def power_cut(writer: str) -> Undo | None:
            if writer not in fleet.nodes:
                return None
            group = fleet.nodes[writer].group
            name = self._pick([name for name, it in fleet.nodes.items() if it.group == group])
            fleet.kill(name)
            fleet.cut_power(name)
            return lambda: fleet.start(name)

        return self._set_trap(self._rng.choice(MOMENTS), power_cut)

    def _set_trap(self, moment: str, fault: Callable[[str], Undo | None]) -> Undo:
        """The fault begins at the next such moment, unless the storm is over by then."""

        def spring(node: str) -> None:
            def kind() -> Undo | None:
                return fault(node)

            kind.__name__ = f"{fault.__name__} in {moment}"
            if not self._is_healed:
                self._inflict(kind, 2.5 * self._fleet.shape.lease_s * self._rng.random() ** 2)

        self._groups.traps[moment] = spring
        return lambda: None

    # The operator.

    def _regroup(self) -> Undo | None:
        """Adds or retires groups as docs/operations.md says, however long each step takes."""
        fleet, ledger = self._groups, self._ledger
        if self._is_regrouping or not fleet.is_distributed():
            return None
        count = fleet.group_count
        if count > 1 and self._rng.random() < 0.5:
            fleet.retire_groups(count := self._rng.randrange(1, count))
        elif fleet.add_group():
            count += 1
        else:
            return None

        def await_file() -> None:
            if not fleet.is_distributed():
                return self._at(_LOOK_S, await_file)
            return await_keyframe()

        def await_keyframe() -> None:
            fleet.wants_keyframe = ledger.state.groups != count
            is_published = ledger.state.floor <= max(ledger.returned_s, default=0)
            if fleet.wants_keyframe or ledger.log_is_lost or not is_published:
                return self._at(_LOOK_S, await_keyframe)
            self._is_regrouping = False
            return fleet.remove_retired()

        self._is_regrouping = True
        await_file()
        return lambda: None

    def _converge(self) -> None:
        is_done = self._world.run_until(lambda: not self._is_regrouping, 300)
        self._world.require(is_done, "1: the number of groups never changed")
        super()._converge()

    def _roll_back(self) -> Undo | None:
        fleet = self._groups
        if not self._ledger.state.head or fleet.processes[TRAINERS[1]].alive:
            return None
        if self._rng.random() < 0.7:  # Otherwise the trainer soon takes the fence back.
            fleet.kill(TRAINERS[0])
        fleet.roll_back()

        def resume_trainer() -> None:
            if fleet.processes[TRAINERS[1]].alive and not self._is_healed:
                return self._at(_LOOK_S, resume_trainer)
            fleet.kill(TRAINERS[1])
            return fleet.start(TRAINERS[0])

        return resume_trainer
