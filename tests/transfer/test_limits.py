"""What one connection's messages may cost a node: a short turn of its loop, and little memory."""

import asyncio
import contextlib
import sys
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from typing import Any
from unittest.mock import AsyncMock, Mock, patch

import pytest

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.codec.placement import MAX_PIECES
from weightrelay.errors import Corrupt, Unavailable
from weightrelay.net.keyring import Role
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import (
    Announcement,
    Block,
    Due,
    ItemSet,
    PendingVersion,
    Ping,
    Series,
    SourceFrame,
    Stalled,
    StandingRequest,
    pack,
    positions,
)
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.sources import PEER
from weightrelay.protocol.timing import TIMING
from weightrelay.runtime.tasks import cancel
from weightrelay.transfer.fetcher import Fetcher
from weightrelay.transfer.link_uploader import LinkUploader
from weightrelay.transfer.uploader import Subscriber, Uploader

SERIES = Series(Attempt(1, 1, 1))
FULL = b"\xff" * (MAX_PIECES // 8)


class Flood:
    """A connection on which all these frames have already arrived, and which then ends."""

    host = "one host"

    def __init__(self, *frames: Sequence[object]) -> None:
        self.frames = list(map(messages.encode, frames))

    async def receive(self, kind: Any) -> Any:
        if not self.frames:
            raise Unavailable("the flood is over")
        return messages.decode(self.frames.pop(0), kind)

    async def send(self, _batch: object) -> None:
        await asyncio.Future()

    send_ahead = send

    def use_for_link(self) -> None: ...

    def pending_bytes(self) -> int:
        return 0

    def is_outdated(self) -> bool:
        return False

    def arrived_bytes(self) -> int:
        return 0


def subscribed_to(flood: Flood, role: Role = Role.WORKER) -> Fetcher[None]:
    @contextlib.asynccontextmanager
    async def connect(*_: object, **__: object) -> AsyncIterator[Flood]:
        yield flood

    client = Mock(connect=connect, role_at=lambda _: role)
    return Fetcher(client, Scheduler(), AsyncMock(), sources_show_all=False)


def listen(uploader: Uploader, flood: Any) -> Coroutine[Any, Any, None]:
    subscriber = Subscriber()
    subscriber.throttle = Mock()  # A flood has no socket.
    return uploader._listen(flood, subscriber)


async def most_in_one_turn(work: Coroutine[Any, Any, None], count: Callable[[], int]) -> int:
    task, most = asyncio.create_task(work), 0
    while not task.done():
        before = count()
        await asyncio.sleep(0)
        most = max(most, count() - before)
    with pytest.raises(Unavailable, match="the flood is over"):
        task.result()
    return most


def test_the_largest_bitmap_is_walked_in_linear_time() -> None:
    """That takes 0.1 s, and took 30 s when it was quadratic."""
    began_s = time.thread_time()
    assert sum(1 for _ in positions((1 << MAX_PIECES) - 1)) == MAX_PIECES
    assert time.thread_time() - began_s < 2


@pytest.mark.parametrize(("frames", "each"), [(1, 1000), (1000, 1), (1000, 0)])
def test_a_subscriber_s_flood_is_handled_a_little_at_a_time(frames: int, each: int) -> None:
    uploader, flood = (
        Uploader(ItemSet(), Mock()),
        Flood(*[[Stalled(SERIES, b"\1")] * each] * frames),
    )
    with patch.object(uploader, "_on_message") as handled:
        work = most_in_one_turn(
            listen(uploader, flood), lambda: handled.call_count - len(flood.frames)
        )
        assert asyncio.run(work) < 50


@pytest.mark.parametrize(("frames", "each"), [(1, 1000), (1000, 1), (1000, 0)])
def test_a_source_s_flood_is_handled_a_little_at_a_time(frames: int, each: int) -> None:
    flood = Flood(*[[PendingVersion(SERIES.attempt, None)] * each] * frames)
    fetcher = subscribed_to(flood)
    handled = fetcher.on_message = Mock()
    work = most_in_one_turn(
        fetcher.subscribe("peer:1", PEER), lambda: handled.call_count - len(flood.frames)
    )
    assert asyncio.run(work) < 50


def test_a_frame_of_more_messages_than_any_node_sends_is_refused_both_ways() -> None:
    with pytest.raises(Corrupt):
        asyncio.run(listen(Uploader(ItemSet(), Mock()), Flood([Ping()] * 100_000)))
    with pytest.raises(Corrupt):
        asyncio.run(subscribed_to(Flood([Ping()] * 100_000)).subscribe("peer:1", PEER))


def test_a_source_that_holds_thousands_of_versions_announces_them_in_several_frames() -> None:
    subscriber, told = Subscriber(), 0
    for version in range(1, 10_001):
        subscriber.send(Announcement(Series(Attempt(version, 1, 1)), b"\1"))
    while subscriber.outbox:
        frame = messages.encode([*subscriber.take_outbox(), Ping()])
        told += len(messages.decode(frame, SourceFrame)) - 1
    assert told == 10_000


def test_a_source_cannot_pass_the_limit_on_announcements_by_enlarging_old_ones() -> None:
    made_up = [Series(Attempt(9, 9, nonce)) for nonce in range(300)]
    flood = Flood(*([Announcement(series, bits) for series in made_up] for bits in (b"\1", FULL)))
    with pytest.raises(Corrupt, match="more than any node holds"):
        asyncio.run(subscribed_to(flood).subscribe("peer:1", PEER))


def test_what_a_source_has_withdrawn_or_replaced_no_longer_counts_against_it() -> None:
    flood = Flood(*[[Announcement(SERIES, bits) for bits in (FULL, FULL, b"")]] * 300)
    with pytest.raises(Unavailable, match="the flood is over"):
        asyncio.run(subscribed_to(flood).subscribe("peer:1", PEER))


def test_a_source_that_reads_nothing_is_dropped_before_much_has_queued_for_it() -> None:
    async def scenario() -> None:
        flood = Flood()
        fetcher = subscribed_to(flood)
        with patch.object(flood, "receive", flood.send):
            subscribing = asyncio.create_task(fetcher.subscribe("peer:1", PEER))
            while not fetcher.sources:
                await asyncio.sleep(0)
            for _ in range(10_000):
                fetcher.send("peer:1", Ping())
            await asyncio.wait([subscribing], timeout=10)
            await cancel([subscribing])
            assert not subscribing.cancelled()

    asyncio.run(scenario())


@pytest.mark.parametrize(
    "frame",
    [
        [StandingRequest(SERIES, FULL[:16])] * 1000,
        [StandingRequest(SERIES, FULL), Due(SERIES, FULL)],
    ],
    ids=["the same pieces again", "pieces that do not exist"],
)
def test_standing_requests_cannot_queue_more_than_plain_ones(frame: list[object]) -> None:
    store = LinkUploader(ItemSet(PieceName(SERIES.attempt, n) for n in range(100)), Mock())
    with pytest.raises(Corrupt, match="more at once than any node does"):
        asyncio.run(listen(store, Flood(frame)))


@pytest.mark.parametrize("role", [Role.RELAY, Role.STORE, Role.ETCD])
def test_a_node_of_another_role_is_not_taken_for_a_peer(role: Role) -> None:
    with pytest.raises(Unavailable, match="is no worker"):
        asyncio.run(subscribed_to(Flood(), role).subscribe("elsewhere:1", PEER))


def test_a_source_whose_announcements_all_have_one_hash_is_dropped() -> None:
    """Python hashes an integer by its remainder."""
    made_up = [Series(Attempt(9, 9, n * sys.hash_info.modulus)) for n in range(2)]
    flood = Flood([Announcement(series, b"\1") for series in made_up])
    with pytest.raises(Corrupt, match="chosen to collide"):
        asyncio.run(subscribed_to(flood).subscribe("peer:1", PEER))


async def subscribe_many(uploader: Uploader, count: int, frame: Sequence[object]) -> None:
    """All from one host."""
    floods: list[Any] = [Flood(frame) for _ in range(count)]
    await asyncio.gather(*map(uploader.handle, floods))
    raise Unavailable("the flood is over")


def test_one_host_s_many_connections_get_no_longer_a_turn_than_one() -> None:
    uploader = Uploader(ItemSet(), Mock())
    with patch.object(uploader, "_on_message") as handled:
        flooding = subscribe_many(uploader, 200, [Stalled(SERIES, b"\1")] * 20)
        assert asyncio.run(most_in_one_turn(flooding, lambda: handled.call_count)) < 50
        assert handled.call_count == 200 * 20


def test_a_store_takes_only_so_many_subscriptions_from_one_host() -> None:
    store = LinkUploader(ItemSet(), Mock())
    with patch.object(store, "_on_message") as handled, pytest.raises(Unavailable):
        asyncio.run(subscribe_many(store, 400, [Due(SERIES, b"\1")]))
    assert 6 <= handled.call_count <= 100


def test_a_compaction_of_140_gb_keeps_to_a_relay_s_5_kb_a_second_of_control_traffic() -> None:
    """Three stores announce their pieces as they make them, though no relay may ask for one yet."""
    held = ItemSet(PieceName(SERIES.attempt, index, compacted=True) for index in range(8500))
    uploader, relay = LinkUploader(held, Mock()), Subscriber()
    uploader._subscribers[relay] = Mock()
    uploader._announce_all_to(relay)
    relay.take_outbox()
    sent_bytes, batches = 0, 60
    for number in range(batches):
        if number < 50:
            held.add(PieceName(SERIES.attempt, 8500 + number, compacted=True))
        uploader._send_batch()
        sent_bytes += len(messages.encode(relay.take_outbox()))
    assert 3 * sent_bytes / (batches * TIMING.link_announce_s) <= 5000 / 3  # beside all the rest
    [series] = held.series
    assert relay.announced[series].held == pack(held[series])


def asked_for_two(*positions: int) -> tuple[Fetcher[None], Mock]:
    """Its source sends these and hangs up. The check of the first ends only after the second's."""
    fetcher = subscribed_to(
        Flood(*([Block(SERIES, it, memoryview(b"x"), True)] for it in positions))
    )
    second = asyncio.Event()

    async def accept(_source: str, item: object, _data: object) -> None:
        if item == SERIES.item_at(2):
            second.set()
        await second.wait()

    fetcher._accept = accept
    fetcher._scheduler = scheduler = Mock(fall_due=lambda _: [], requests=lambda _: [])
    return fetcher, scheduler


def test_checks_overlap_are_reported_in_order_and_outlast_the_connection() -> None:
    fetcher, scheduler = asked_for_two(1, 2)
    with pytest.raises(Unavailable, match="the flood is over"):
        asyncio.run(fetcher.subscribe("peer:1", PEER))
    assert [it.args[1] for it in scheduler.delivered.call_args_list] == [*SERIES.items(0b110)]


def test_a_source_cannot_send_an_item_again_while_it_is_being_checked() -> None:
    with pytest.raises(Corrupt, match="not requested"):
        asyncio.run(asked_for_two(1, 1)[0].subscribe("peer:1", PEER))
