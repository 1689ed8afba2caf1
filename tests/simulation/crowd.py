"""The real roles, with enough workers for a mesh of several hops, and with nodes that lie."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path

from tests.simulation.fleet import TRAINERS, Shape
from tests.simulation.forger import item_in
from tests.simulation.roles import RealFleet
from tests.simulation.schedule import Schedule, Undo
from tests.simulation.wire import Reply, Request, Server, Socket
from tests.simulation.world import World
from weightrelay.codec.piece import Attempt, Item, PieceName
from weightrelay.errors import Unavailable
from weightrelay.protocol.announcements import (
    Announcement,
    Block,
    Hello,
    PeerList,
    PendingVersion,
    Ping,
    Refusal,
)
from weightrelay.worker.node import Worker
from weightrelay.worker.swarm.copier import COPY_PATH

# How a worker lies. It goes on reading the head and sending heartbeats, so it looks healthy.
PEER_LIES = (
    # These announce truly, and lie in their replies.
    *("withholds", "dawdles", "trickles", "corrupts", "replays", "denies"),
    "declines",  # It hangs up when it is asked for an item, and takes no new subscriber.
    # These lie in their announcements.
    "hides",  # It announces nothing.
    "boasts",  # It announces everything, and delivers nothing.
    "reneges",  # It announces everything again and again, and refuses it.
    "flaps",  # It announces everything or nothing by turns, delivers nothing, and often hangs up.
    # These withhold, and say other things as well.
    "pesters",  # It asks its victims for pieces that will never exist.
    "misleads",  # It gives false addresses, and sends its peers the messages of a relay.
    "whines",  # It tells the relays that it has stalled, for want of anything at all.
    "varies",
)
# A worker that withholds, and also joins each relay many times. Promise 9 doesn't cover that.
SYBIL = "multiplies"
# What a relay says beside a true head. It withholds every item from its workers too.
FALSE_ADVICE = (
    "black holes",  # It lists peers that don't exist.
    "cliques",  # It lists the same few peers to everyone, and nodes that are no workers.
    "pending versions",  # It invents pending versions, and announces their pieces.
    "plenty",  # It announces everything to every worker.
    "crossings",  # It tells the other relay that it is bringing everything over the link.
)

_SYBILS = 8


class Crowd(RealFleet):
    tensors = "abcdefghijklmnop"
    keeps_buffers = False  # Its scenarios restart a worker to have one with nothing.

    def __init__(self, world: World, shape: Shape, root: Path) -> None:
        self.peer_lies: dict[str, str] = {}
        self.false_advice: dict[str, str] = {}
        super().__init__(world, shape, root)
        self.has_rollouts = True
        self.pieces_to_live: int | None = None  # A trainer dies once stores have taken this many.
        self.sent = Counter[tuple[str, Attempt]]()  # the trainer's pieces, by sender
        self.keyframe_pieces = Counter[str]()  # likewise, snapshots included

    def open_requests(self, worker: str) -> int:
        """All that a liar could make a worker pile up."""
        swarm = self._workers[worker]._swarm
        scheduler, fetcher = swarm._scheduler, swarm._fetcher
        owed = sum(source.owed for source in scheduler._sources.values())
        return (
            owed + len(scheduler._wants) + len(fetcher._waiters) + len(self._wire.sockets[worker])
        )

    def peers_of(self, worker: str) -> list[str]:
        connected = {end.other.name for end in self._wire.sockets[worker]}
        return [name for name in self.workers if name in connected]

    def busiest_worker(self) -> str:
        def sent_by(worker: str) -> int:
            return sum(count for (sender, _), count in self.sent.items() if sender == worker)

        return max(self.workers, key=sent_by)

    async def _roll_out(self, name: str, worker: Worker) -> None:
        if self.has_rollouts:
            await super()._roll_out(name, worker)

    def _on_upload(self, sender: str, item: Item, data: bytes) -> None:
        if isinstance(item, PieceName) and sender in TRAINERS and self.pieces_to_live is not None:
            self.pieces_to_live -= 1
            if self.pieces_to_live == 0:
                self.ledger.counts["deaths in mid-stream"] += 1
                self.kill(sender)
            if self.pieces_to_live <= 0 and not self.processes[sender].alive:
                raise Unavailable("its sender has died")
        super()._on_upload(sender, item, data)

    def _count(self, end: Socket, block: Block) -> None:
        super()._count(end, block)
        name, is_honest = item_in(block), end.name not in self.peer_lies | self.false_advice
        if isinstance(name, PieceName) and is_honest and end.other.name in self.workers:
            keyframes = [k.entry.attempt for k in self.ledger.state.keyframes if not k.compacted]
            self.sent[end.name, name.attempt] += not name.compacted
            self.keyframe_pieces[end.name] += name.compacted or name.attempt in keyframes

    def _lying(self) -> list[str]:
        return [*dict.fromkeys([*self.liars, *self.peer_lies, *self.false_advice])]

    def _tamper(self, end: Socket, message: object) -> Iterable[object]:
        if lie := self._peer_lie(end.name):
            self.ledger.counts["peers' lies"] += 1
            return self._lie_to_peer(lie, end, message)
        advice = self.false_advice.get(end.name)
        if advice and (end.other.name in self.workers or advice == "crossings"):
            self.ledger.counts["false advice"] += 1
            return self._advise(advice, end, message)
        return super()._tamper(end, message)

    def _speak_unasked(self, name: str) -> None:
        # A copy's connection takes only replies, so anything else would just give the liar away.
        for end in [it for it in self._wire.sockets[name] if it.path != COPY_PATH]:
            if lie := self._peer_lie(name):
                end.say(self._peer_says(lie, end))
            elif (advice := self.false_advice.get(name)) and end.is_server:
                end.say(self._relay_says(advice, end))
        if self.peer_lies.get(name) == SYBIL and self.rng.random() < 0.3:
            self._spawn(self._join_again(name, self.rng.choice(self.relays)))

    # Workers that lie.

    def _peer_lie(self, name: str) -> str | None:
        lie = self.peer_lies.get(name)
        return self.rng.choice(PEER_LIES[:-1]) if lie == "varies" else lie

    def _forwarding(self, worker: Server) -> Server:
        async def handle(request: Request) -> Reply:
            is_declining = self._peer_lie(request.receiver) == "declines"
            return Reply(503) if is_declining else await worker(request)

        return handle

    def _lie_to_peer(self, lie: str, end: Socket, message: object) -> Iterable[object]:
        forger = self._forger
        match lie, message:
            case "hides", Announcement(series):
                return [forger.announcement(end, series, "nothing")]
            case "boasts" | "reneges" | "flaps", Announcement(series):
                return [forger.announcement(end, series, "held")]
            case "misleads", Hello():
                return [Hello(forger.address())]
            case "reneges", Block(series, position) if self.rng.random() < 0.9:
                return [Refusal(series, position), forger.announcement(end, series, "held")]
            case "denies" | "reneges", Block(series, position) | Refusal(series, position):
                return [Refusal(series, position)]
            case "dawdles", Block():
                delay_s = self.rng.choice((0.6, 0.9, 1.4, 5))
                self.world.after(delay_s, end.process, forger.deliver, end, message)
            case "trickles", Block():
                forger.trickle(end, message)
            case "corrupts", Block():
                forger.corrupt(end, message)
            case "replays", Block():
                forger.replay(end, message)
            case "declines", Block():
                end.close()
            case "pesters", Block():
                self._spawn(self._pester(end.other.name))
        return [] if isinstance(message, Block | Refusal) else [message]

    def _peer_says(self, lie: str, end: Socket) -> list[object]:
        forger, is_source = self._forger, end.is_server
        if lie == "flaps" and self.rng.random() < 0.1:
            end.close()
        match lie:
            case "boasts" | "reneges" if is_source:
                return [*forger.announcements(end, "held")]
            case "flaps" if is_source:
                return [*forger.announcements(end, self.rng.choice(("held", "nothing")))]
            case "misleads" if is_source:
                return [
                    forger.black_holes(),
                    forger.pending_version(),
                    *forger.announcements(end, "crossing"),
                ]
            case "misleads":
                return [Hello(forger.address())]
            case "whines" if not is_source:
                return [forger.stalled()]
        return []

    async def _pester(self, victim: str) -> None:
        with contextlib.suppress(Unavailable):
            async with self._wire.connect(f"{victim}:1", "/subscribe/worker", 5) as end:
                end.say([self._forger.request() for _ in range(self.rng.choice((8, 40)))])
                while True:
                    await end.read()

    async def _join_again(self, name: str, relay: str) -> None:
        """For long enough that there are usually `_SYBILS` of it at each relay."""
        with contextlib.suppress(Unavailable):
            async with self._wire.connect(f"{relay}:1", "/subscribe/worker", 5) as end:
                end.say([Hello(self.rng.choice((f"{name}:1", self._forger.address())))])
                for _ in range(_SYBILS):
                    await asyncio.sleep(len(self.relays))
                    if self.peer_lies.get(name) == SYBIL:
                        end.say([Ping(), self._forger.stalled()])

    # Relays that give false advice.

    def _corruptible(self, relay: Server) -> Server:
        relay = super()._corruptible(relay)

        async def handle(request: Request) -> Reply:
            if request.receiver in self.false_advice and request.sender in self.workers:
                if request.path == "/readyz":
                    return Reply(200)
                if not (request.socket or request.path == "/head"):
                    await asyncio.Event().wait()
            return await relay(request)

        return handle

    def _advise(self, advice: str, end: Socket, message: object) -> Iterable[object]:
        match advice, message:
            case _, Block() | Refusal():
                return []
            case "black holes" | "cliques", PeerList():
                return self._relay_says(advice, end)
            case "pending versions", PendingVersion():
                return [self._forger.pending_version()]
            case "plenty", Announcement(series):
                return [self._forger.announcement(end, series, "held")]
            case "crossings", Announcement(series) if end.other.name in self.relays:
                return [self._forger.announcement(end, series, "crossing")]
        return [message]

    def _relay_says(self, advice: str, end: Socket) -> list[object]:
        forger = self._forger
        if end.other.name in self.relays:
            return [*forger.announcements(end, "crossing")] if advice == "crossings" else []
        match advice:
            case "black holes":
                return [forger.black_holes()]
            case "cliques":
                names = [*self.workers[:3], end.other.name, "store-0", "etcd-0", *self.relays]
                return [PeerList([f"{name}:1" for name in self.rng.sample(names, 6)])]
            case "pending versions":
                pending_versions = [forger.pending_version() for _ in range(8)]
                return [*pending_versions, forger.pieces_of(end, pending_versions[-1].attempt)]
            case "plenty":
                return [*forger.announcements(end, "held")]
        return []


class CrowdSchedule(Schedule):
    """A storm in which the faults of forwarding are as likely as all the others together."""

    def __init__(self, fleet: Crowd) -> None:
        super().__init__(fleet)
        self._crowd = fleet

    def _choose_kinds(self) -> list[Callable[[], Undo | None]]:
        own = [self._peer_lies, self._freeze_busiest, self._mass_restart, self._false_advice]
        own += [self._lose_relays_disks, self._trainer_dies_streaming]
        kinds = super()._choose_kinds()
        return [*kinds, *self._rng.choices(own, k=len(kinds))]

    def _peer_lies(self) -> Undo:
        some = self._rng.sample(self._crowd.workers, self._rng.choice((1, 1, 3)))
        lie = self._rng.choice((*PEER_LIES, SYBIL))
        lies = dict.fromkeys([self._crowd.busiest_worker(), *some], lie)
        return _told(self._crowd.peer_lies, lies)

    def _false_advice(self) -> Undo:
        lies = {self._pick(self._crowd.relays): self._rng.choice(FALSE_ADVICE)}
        return _told(self._crowd.false_advice, lies)

    def _freeze_busiest(self) -> Undo:
        return self._freeze_one(self._crowd.busiest_worker())

    def _mass_restart(self) -> Undo:
        workers = self._crowd.workers
        return self._down(self._rng.sample(workers, self._rng.randint(2, len(workers))))

    def _lose_relays_disks(self) -> Undo:
        undo = self._down(self._crowd.relays)
        for relay in self._crowd.relays:
            self._crowd.replace_disk(relay, None)
        return undo

    def _trainer_dies_streaming(self) -> Undo:
        fleet = self._crowd
        fleet.pieces_to_live = self._rng.randrange(3, 24)

        def revive() -> None:
            fleet.pieces_to_live = None
            fleet.start(TRAINERS[0])

        return revive

    def _down(self, names: list[str]) -> Undo:
        for name in names:
            self._crowd.kill(name)
        return lambda: [self._crowd.start(name) for name in names]  # type: ignore[func-returns-value]


def _told(told: dict[str, str], lies: dict[str, str]) -> Undo:
    told |= lies
    return lambda: [told.pop(name, None) for name in lies]


def worst_lag_s(fleet: Crowd, workers: list[str], duration_s: float) -> float:
    """From a commit until the last of these workers has that version or a later one."""
    world, ledger, worst_s = fleet.world, fleet.ledger, 0.0
    committed_s: dict[int, float] = {}
    end_s = world.now_s + duration_s
    while world.now_s < end_s and not world.violation:
        world.run(0.05)
        committed_s.setdefault(ledger.head, world.now_s)
        held = min(ledger.active.get(worker, 0) for worker in workers)
        due_s = min((at_s for v, at_s in committed_s.items() if v > held), default=world.now_s)
        worst_s = max(worst_s, world.now_s - due_s)
    return worst_s
