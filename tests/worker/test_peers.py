"""Whom a worker subscribes to. Each subscription lasts until the test makes it fail."""

import asyncio
from typing import Any
from unittest.mock import Mock

from weightrelay.codec.piece import Attempt
from weightrelay.errors import Unavailable
from weightrelay.protocol.announcements import Hello, ItemSet, PeerList, Series, Stalled
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.transfer.uploader import Subscriber
from weightrelay.worker.peers import Peers

RELAYS = ["liar:1", "honest:1"]


class Worker:
    def __init__(self) -> None:
        self.subscriptions: dict[str, asyncio.Future[None]] = {}
        self.send, self.sources = Mock(), RELAYS
        fetcher: Any = self
        self.peers = Peers("me:1", lambda: RELAYS, Scheduler(), fetcher, ItemSet(), Mock())

    async def subscribe(self, address: str, *_: object) -> None:
        self.subscriptions[address] = asyncio.Future()
        try:
            await self.subscriptions[address]
        finally:
            del self.subscriptions[address]

    async def hear(self, relay: str, *addresses: str) -> list[str]:
        """Returns its peers, once it has acted on this list."""
        self.peers.take_list(relay, PeerList(list(addresses)))
        await asyncio.sleep(0)
        return list(self.subscriptions)


def test_one_list_fills_only_some_places_and_never_with_a_relay_or_the_worker_itself() -> None:
    async def scenario() -> None:
        worker = Worker()
        assert await worker.hear("liar:1", "me:1", *RELAYS, "a:1", "a:1", "b:1", "c:1") == [
            "a:1",
            "b:1",
        ]
        assert await worker.hear("honest:1", "d:1", "e:1") == ["a:1", "b:1", "d:1"]
        assert await worker.hear("liar:1", "f:1") == ["a:1", "b:1", "d:1"]

    asyncio.run(scenario())


def test_a_peer_that_fails_is_replaced_and_the_others_stay() -> None:
    async def scenario() -> None:
        worker = Worker()
        await worker.hear("liar:1", "a:1", "b:1")
        await worker.hear("honest:1", "c:1")
        worker.subscriptions["b:1"].set_exception(Unavailable("the connection was lost"))
        await asyncio.wait_for(worker.peers.keep_enough(), 30)
        worker.send.assert_any_call("honest:1", Hello("me:1"))
        assert await worker.hear("honest:1", "d:1", "e:1") == ["a:1", "c:1", "d:1"]

    asyncio.run(scenario())


def test_a_worker_that_has_stalled_tells_every_relay_and_takes_one_new_peer_from_each() -> None:
    async def scenario() -> None:
        worker, stalled = Worker(), Stalled(Series(Attempt(1, 1, 1)), b"\1")
        await worker.hear("liar:1", "a:1", "b:1")
        await worker.hear("honest:1", "c:1")
        worker.peers.report_stall(stalled)
        assert [call.args for call in worker.send.call_args_list] == [(r, stalled) for r in RELAYS]
        assert await worker.hear("liar:1", "d:1", "e:1") == ["b:1", "c:1", "d:1"]
        assert await worker.hear("liar:1", "e:1") == ["b:1", "c:1", "d:1"]
        assert await worker.hear("honest:1", "f:1") == ["b:1", "d:1", "f:1"]

    asyncio.run(scenario())


def test_a_relay_that_answers_first_at_every_vacancy_still_leaves_the_other_a_place() -> None:
    async def scenario() -> None:
        worker = Worker()
        await worker.hear("liar:1", "a:1", "b:1")
        assert await worker.hear("liar:1", "c:1", "d:1") == ["a:1", "b:1"]
        assert await worker.hear("honest:1", "e:1") == ["a:1", "b:1", "e:1"]

    asyncio.run(scenario())


def test_a_fourth_caller_takes_the_place_of_a_pick() -> None:
    async def scenario() -> None:
        worker = Worker()
        await worker.hear("liar:1", "a:1", "b:1")
        await worker.hear("honest:1", "c:1")
        for caller in "wxyz":
            worker.peers._on_message(Subscriber(), Hello(f"{caller}:1"))
        assert await worker.hear("liar:1", "d:1") == [f"{name}:1" for name in "bcwxyz"]

    asyncio.run(scenario())


def test_stalls_do_not_cost_a_worker_its_last_two_peers_that_have_delivered() -> None:
    async def scenario() -> None:
        worker, stalled = Worker(), Stalled(Series(Attempt(1, 1, 1)), b"\1")
        await worker.hear("liar:1", "a:1", "b:1")
        for peer in await worker.hear("honest:1", "c:1"):
            worker.peers.note_delivery(peer)
        kept = []
        for number in range(12):
            worker.peers.report_stall(stalled)
            await worker.hear("liar:1", f"x:{number}")
            kept.append({"b:1", "c:1"} & {*await worker.hear("honest:1", f"y:{number}")})
        assert (kept[4], kept[-1]) == ({"b:1", "c:1"}, set())

    asyncio.run(scenario())
