"""The real roles, with enough workers for several rows, and with peers and advice that lie."""

import asyncio
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from tests.simulation.disks import flipped
from tests.simulation.fleet import TRAINERS, Shape
from tests.simulation.roles import RealFleet
from tests.simulation.schedule import Schedule, Undo
from tests.simulation.wire import Reply, Request, Server
from tests.simulation.world import World
from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.io.pieces.paths import path_of
from weightrelay.protocol import messages
from weightrelay.protocol.drafts import Draft
from weightrelay.protocol.fanout import STRIPES, Guide, is_of_keyframe
from weightrelay.protocol.heads import HeadAnswer
from weightrelay.worker.node import Worker

# What a worker does when a peer asks it for a piece. It still reads the head, so it keeps its seat.
PEER_LIES = (
    *("withholds", "dawdles", "corrupts", "replays", "denies", "declines"),
    "boasts",  # It offers everything, and delivers nothing.
    "pesters",  # It withholds, and asks its victims for pieces that will never exist.
    "varies",
)
# What a relay adds to a true head. It withholds every piece too.
FALSE_ADVICE = ("black holes", "rings", "drafts")


class Crowd(RealFleet):
    tensors = "abcdefghijklmnop"

    def __init__(self, world: World, shape: Shape, root: Path) -> None:
        super().__init__(world, shape, root)
        self.peer_lies: dict[str, str] = {}
        self.false_advice: dict[str, str] = {}
        self.has_rollouts = True
        self.pieces_to_live: int | None = None  # A trainer dies once stores have taken this many.
        self.sent = Counter[tuple[str, Attempt]]()  # the trainer's pieces, by sender
        self.keyframe_pieces = Counter[str]()  # likewise, gifts included

    def busiest_worker(self) -> str:
        def sent_by(worker: str) -> int:
            return sum(count for (sender, _), count in self.sent.items() if sender == worker)

        return max(self.workers, key=sent_by)

    async def _roll_out(self, name: str, worker: Worker) -> None:
        if self.has_rollouts:
            await super()._roll_out(name, worker)

    def _watched(self, store: Server) -> Server:
        store = super()._watched(store)

        async def handle(request: Request) -> Reply:
            is_upload = request.method == "PUT" and request.path.startswith("/pieces")
            if is_upload and request.sender in TRAINERS and self.pieces_to_live is not None:
                self.pieces_to_live -= 1
                if self.pieces_to_live == 0:
                    self.ledger.counts["deaths in mid-stream"] += 1
                    self.kill(request.sender)
                if self.pieces_to_live <= 0 and not self.processes[request.sender].alive:
                    return Reply(503)
            return await store(request)

        return handle

    def _forwarding(self, worker: Server) -> Server:
        last = Reply(404)

        async def handle(request: Request) -> Reply:
            nonlocal last
            if lie := self.peer_lies.get(request.receiver):
                self.ledger.counts["peers' lies"] += 1
                return await self._lie_to_peer(lie, worker, request, last)
            last = self._counted(request, await worker(request))
            return last

        return handle

    async def _lie_to_peer(self, lie: str, worker: Server, request: Request, old: Reply) -> Reply:
        if lie == "varies":
            lie = self.rng.choice(PEER_LIES[:-1])
        if request.path.startswith("/offers"):
            return Reply(200) if lie == "boasts" else await worker(request)
        match lie:
            case "dawdles":
                await asyncio.sleep(self.rng.choice((0.6, 0.9, 1.4, 5)))
                return await worker(request)
            case "corrupts":
                return Reply(200, flipped(self.rng, (await worker(request)).body or b"?"))
            case "replays":
                return old
            case "denies" | "declines":
                return Reply(404 if lie == "denies" else 503)
            case "pesters" if "-ff" not in request.path.replace("0", ""):
                self._spawn(self._pester(request.sender))
        return await _never()

    async def _pester(self, victim: str) -> None:
        async def ask(index: int) -> None:
            name = PieceName(Attempt((1 << 40) + self.rng.randrange(9), 1, 0xFF), index)
            try:
                async with self._wire.request("GET", f"http://{victim}:1{path_of(name)}", None):
                    pass
            except ConnectionError:
                pass

        await asyncio.gather(*map(ask, range(STRIPES)))

    def _corruptible(self, relay: Server) -> Server:
        relay = super()._corruptible(relay)

        async def handle(request: Request) -> Reply:
            advice = self.false_advice.get(request.receiver)
            if not advice or request.sender not in self.workers:
                return self._counted(request, await relay(request))
            if request.path != "/head":
                return Reply(200) if request.path == "/readyz" else await _never()
            is_lying = request.receiver in self.liars
            reply = await relay(request)
            if reply.status != 200 or is_lying:
                return reply
            self.ledger.counts["false advice"] += 1
            answer = self._advise(advice, messages.decode(reply.body, HeadAnswer))
            return Reply(200, messages.encode(answer))

        return handle

    def _advise(self, advice: str, true: HeadAnswer) -> HeadAnswer:
        rng = self.rng

        def guide(address: Callable[[], str]) -> Guide:
            return Guide([[address() for _ in range(8)] for _ in range(STRIPES)], has_donors=True)

        if advice == "black holes":
            return replace(true, guide=guide(lambda: f"nowhere:{rng.randrange(2, 60_000)}"))
        if advice == "rings":
            return replace(true, guide=guide(lambda: f"{rng.choice(self.workers)}:1"))
        head = self.ledger.state.head
        invented = Attempt(self.ledger.head + 1, 1 << 30, rng.getrandbits(60))
        attempt = rng.choice((invented, true.draft.attempt if true.draft else invented))
        order = [rng.randrange(30) for _ in range(40)]
        return replace(
            true, guide=Guide(), draft=Draft(attempt, head.attempt if head else None, order)
        )

    def _counted(self, request: Request, reply: Reply) -> Reply:
        kind, *names = request.path.split("/")[1:]
        if kind == "pieces" and reply.status == 200 and request.sender in self.workers:
            name = PieceName.parse(*names)
            self.sent[request.receiver, name.attempt] += not name.folded
            self.keyframe_pieces[request.receiver] += is_of_keyframe(name, self.ledger.state)
        return reply


async def _never() -> Reply:
    return await asyncio.Future[Reply]()


class CrowdSchedule(Schedule):
    """A storm in which the faults of forwarding are as likely as all the others together."""

    def __init__(self, fleet: Crowd) -> None:
        super().__init__(fleet)
        self._crowd = fleet

    def _choose_kinds(self) -> list[Callable[[], Undo | None]]:
        own = [self._peer_lies, self._freeze_feeder, self._mass_restart, self._false_advice]
        own += [self._lose_relays_disks, self._trainer_dies_streaming]
        kinds = super()._choose_kinds()
        return [*kinds, *self._rng.choices(own, k=len(kinds))]

    def _peer_lies(self) -> Undo:
        some = self._rng.sample(self._crowd.workers, self._rng.choice((1, 1, 3)))
        lies = dict.fromkeys([self._crowd.busiest_worker(), *some], self._rng.choice(PEER_LIES))
        return _told(self._crowd.peer_lies, lies)

    def _false_advice(self) -> Undo:
        lies = {self._pick(self._crowd.relays): self._rng.choice(FALSE_ADVICE)}
        return _told(self._crowd.false_advice, lies)

    def _freeze_feeder(self) -> Undo:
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
