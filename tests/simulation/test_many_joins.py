"""One worker in the wrong hands that joins many times, and that no address gives away."""

import asyncio
import contextlib
import multiprocessing
from unittest.mock import patch

from tests.simulation.crowd import Crowd, worst_lag_s
from tests.simulation.fleet import Shape
from tests.simulation.runs import ignore_abandoned_coroutines
from tests.simulation.schedule import Schedule
from tests.simulation.wire import Reply, Request, Socket
from tests.simulation.world import World
from weightrelay.errors import Unavailable
from weightrelay.protocol import announcements
from weightrelay.protocol.announcements import Hello, Ping, Series, Stalled

_SHAPE = Shape(regions=1, workers=7, lease_s=15, second_lease_s=15, keyframe_every=50, step_s=10)
_JOINS = 60


def _attack(fleet: Crowd, attacker: str) -> None:
    """It takes its share of the seeds, and every place that its victims have for a peer. It passes
    nothing on, and always says that it has stalled with a request waiting."""

    async def listen(end: Socket) -> None:
        while True:
            await end.read()
            end.say([Ping()])

    async def be_a_peer(request: Request) -> Reply:
        if request.socket:
            request.socket.write(b"accepted")
            await listen(request.socket)
        return Reply()

    async def join(node: str, port: int) -> None:
        while True:
            with contextlib.suppress(Unavailable):
                async with fleet._wire.connect(f"{node}:1", "/subscribe/worker", 5) as end:
                    end.say([Hello(f"{attacker}:{port}")])
                    while None not in end._frames and (head := fleet.ledger.state.head):
                        series = Series(head.attempt)
                        end._frames.clear()
                        end.say([announcements.Request(series, 9999), Stalled(series, b"\xff")])
                        await asyncio.sleep(1)
            await asyncio.sleep(1)

    fleet._wire.servers[attacker] = be_a_peer
    for end in list(fleet._wire.sockets[attacker]):
        end.close()
    fleet.peer_lies[attacker] = "hides"
    victims = [worker for worker in fleet.workers if worker != attacker]
    for port, node in enumerate([*fleet.relays * _JOINS, *victims * 4], 2):
        fleet.world.after(0, fleet.processes[attacker], fleet._spawn, join(node, port))


def _lag_s_and_whether_it_joined() -> tuple[float, bool]:
    with (
        patch.object(Request, "remote", "the only host"),
        Crowd.running(world := World(1), _SHAPE) as fleet,
    ):
        fleet.has_rollouts = False
        Schedule(fleet).settle()
        world.run(12)
        attacker, new_worker, *others = fleet.workers
        _attack(fleet, attacker)
        world.run(3)
        fleet.kill(new_worker)
        fleet.start(new_worker)
        fleet.ledger.active[new_worker] = 0
        lag_s = worst_lag_s(fleet, others, 60)
        assert world.violation is None
        return lag_s, bool(fleet.ledger.active[new_worker])


def test_workers_old_and_new_are_in_time_beside_one_that_joins_many_times() -> None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        lag_s, has_joined = pool.apply(_lag_s_and_whether_it_joined)
    assert (lag_s < 30, has_joined) == (True, True), lag_s
