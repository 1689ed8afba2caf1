"""What a relay sends to a region of many replicas."""

import multiprocessing
from collections import Counter
from pathlib import Path

from tests.simulation.fleet import Shape
from tests.simulation.forger import item_in
from tests.simulation.replicas import Replicas
from tests.simulation.runs import ignore_abandoned_coroutines
from tests.simulation.schedule import Schedule
from tests.simulation.wire import Socket
from tests.simulation.world import World
from weightrelay.codec.piece import PieceName
from weightrelay.protocol.announcements import Block

_SHAPE = Shape(1, workers=30, lease_s=15, second_lease_s=15, keyframe_every=20, step_s=15, hosts=2)

Sent = list[tuple[str, str, PieceName]]  # by a relay, to a host of a part


class _Counted(Replicas):
    def __init__(self, world: World, shape: Shape, root: Path) -> None:
        super().__init__(world, shape, root)
        self.sent: Sent = []

    async def _roll_out(self, *_: object) -> None:
        """A pin would keep a host from its peers' pieces."""

    def _count(self, end: Socket, block: Block) -> None:
        super()._count(end, block)
        name, part = item_in(block), self.ledger.parts.get(end.other.name)
        if end.name in self.relays and part and isinstance(name, PieceName) and not name.compacted:
            self.sent.append((end.name, str(part), name))


def _play() -> Sent:
    with _Counted.running(World(1), _SHAPE) as fleet:
        Schedule(fleet).settle()
        fleet.world.run(8)
        fleet.sent.clear()
        fleet.world.run(25)
        head, active = fleet.ledger.head, fleet.ledger.active
        assert fleet.world.run_until(lambda: min(active[it] for it in fleet.workers) >= head, 30)
        assert fleet.world.violation is None
        return fleet.sent


def _most_copies(*, of_each_part: bool) -> float:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        sent = pool.apply(_play)
    sent = [(relay, part if of_each_part else "", name) for relay, part, name in sent]
    pieces, distinct = (
        Counter((relay, part, name.attempt) for relay, part, name in it) for it in (sent, {*sent})
    )
    return max(pieces[key] / distinct[key] for key in pieces)


def test_a_relay_sends_4_copies_of_a_part_however_many_hosts_hold_it() -> None:
    assert _most_copies(of_each_part=True) <= 4


def test_a_relay_sends_4_copies_however_the_model_is_split() -> None:
    if (copies := _most_copies(of_each_part=False)) > 4:
        raise OverflowError(f"a relay sent {copies:.1f} copies")
