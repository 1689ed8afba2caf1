"""Which pieces share a frame, and how a subscriber takes such a pack."""

import asyncio
import random
from collections.abc import AsyncGenerator, Sequence
from typing import Any
from unittest.mock import AsyncMock, Mock, patch

import pytest

from tests.transfer.test_limits import SERIES, Flood, subscribed_to
from weightrelay.codec.pack import MAX_PACK_BYTES, MAX_PACK_PIECES
from weightrelay.codec.piece import Item
from weightrelay.codec.placement import PIECES_PER_RANGE
from weightrelay.errors import Corrupt, Missing, Unavailable
from weightrelay.protocol.announcements import (
    ALL_PIECES,
    Announcement,
    Block,
    ItemSet,
    Refusal,
    locate,
    locate_all,
    lowest_bits,
    pack,
    positions,
)
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.sources import ACROSS_LINK, SERVER, State
from weightrelay.relay.seeder import Seeder
from weightrelay.runtime.tasks import cancel
from weightrelay.transfer.fetcher import Fetcher
from weightrelay.transfer.packs import Allowance, between_servers
from weightrelay.transfer.uploader import Subscriber, Uploader

PIECE_BYTES = 440_000


def frames_for(
    sizes: dict[int, Sequence[int]], room_bytes: int = MAX_PACK_BYTES, read_s: float = 0
) -> list[list[int | str]]:
    """Returns the positions in each frame that answers these requests. Each item is read in blocks
    of the given sizes, and one with none is missing."""
    frames: list[list[int | str]] = []
    clock_s, open_reads = 0.0, set[int]()

    async def read(item: Item) -> AsyncGenerator[tuple[memoryview, bool], None]:
        nonlocal clock_s
        clock_s += read_s
        if not (blocks := sizes[position := locate(item)[1]]):
            raise Missing("it has rotted")
        open_reads.add(position)
        try:
            for count, size_bytes in enumerate(blocks, 1):
                yield memoryview(bytes(size_bytes)), count == len(blocks)
        finally:
            open_reads.remove(position)

    async def send(batch: list[Block | Refusal]) -> None:
        assert {it.position for it in batch if isinstance(it, Block)} <= open_reads
        frames.append([it.position if isinstance(it, Block) else "refusal" for it in batch])

    async def answer() -> None:
        uploader, subscriber = Uploader(ItemSet(), read), Subscriber()
        subscriber.deltas.extend(map(SERIES.item_at, sizes))
        while subscriber.deltas:
            await uploader._reply(Mock(send=send), subscriber, subscriber.deltas)

    with (
        patch.object(Uploader, "_pack_bytes", return_value=room_bytes),
        patch("weightrelay.transfer.uploader.now_s", lambda: clock_s),
    ):
        asyncio.run(answer())
    return frames


@pytest.mark.parametrize(
    ("size_bytes", "room_bytes", "read_s", "counts"),
    [
        (PIECE_BYTES, MAX_PACK_BYTES, 0, [19, 19, 2]),
        (100, MAX_PACK_BYTES, 0, [MAX_PACK_PIECES, 8]),
        (PIECE_BYTES, 2 * PIECE_BYTES - 1, 0, [1] * 40),
        (PIECE_BYTES, MAX_PACK_BYTES, 0.011, [2] * 20),
    ],
)
def test_a_pack_ends_at_its_bytes_its_count_or_its_time(
    size_bytes: int, room_bytes: int, read_s: float, counts: list[int]
) -> None:
    frames = frames_for(dict.fromkeys(range(1, 41), (size_bytes,)), room_bytes, read_s)
    assert list(map(len, frames)) == counts
    assert [position for frame in frames for position in frame] == list(range(1, 41))


@pytest.mark.parametrize(("waiting", "counts"), [(64, [1]), (145, [11]), (3000, [19] * 4)])
def test_a_long_queue_at_a_server_fills_packs_though_reads_are_slow_and_nothing_has_been_carried(
    waiting: int, counts: list[int]
) -> None:
    clock_s, piece = 0.0, memoryview(bytes(PIECE_BYTES))

    async def read(_: Item) -> AsyncGenerator[tuple[memoryview, bool], None]:
        nonlocal clock_s
        clock_s += 0.04
        yield piece, True

    async def read_more(items: Sequence[Item], room_bytes: int) -> list[memoryview]:
        return [piece] * min(len(items), room_bytes // PIECE_BYTES)

    uploader, subscriber, send = Uploader(ItemSet(), read), Subscriber(), AsyncMock()
    uploader.read_more = read_more
    subscriber.deltas.extend(map(SERIES.item_at, range(1, waiting + 1)))
    connection = Mock(send=send, delivered_bytes=int)
    with patch("weightrelay.transfer.uploader.now_s", lambda: clock_s):
        asyncio.run(uploader._reply(connection, subscriber, subscriber.deltas))
    frames = [call.args[0] for call in send.await_args_list]
    assert list(map(len, frames)) == counts
    assert [it.position for frame in frames for it in frame] == list(range(1, sum(counts) + 1))
    assert len(subscriber.deltas) == waiting - sum(counts)


def test_manifests_long_pieces_and_refusals_keep_their_place_between_packs() -> None:
    sizes = {
        1: [9],
        2: [9],
        0: [9],
        3: [9],
        4: [16 << 20],
        5: [9],
        6: [],
        7: [9],
        8: [9, 9],
        9: [9],
    }
    assert frames_for(dict(sizes)) == [[1, 2], [0], [3], [4], [5], ["refusal"], [7], [8], [8, 9]]


def test_a_pack_has_what_its_connection_has_just_carried_in_20_ms() -> None:
    allowance = Allowance()
    assert allowance.size_bytes(lambda: 10**9, 0) == 0
    assert allowance.size_bytes(lambda: 10**9 + 10**8, 1) == 2 * 10**6
    assert allowance.size_bytes(lambda: 10**10, 2) == MAX_PACK_BYTES
    assert allowance.size_bytes(lambda: 10**10 + 1000, 3) == 20  # The link has slowed down.


def test_only_a_fast_connection_between_servers_gets_larger_packs() -> None:
    sizes_bytes = [*map(between_servers, [0, 200_000, 400_000, 4_000_000])]
    assert sizes_bytes == [0, 200_000, 2_000_000, MAX_PACK_BYTES]


@pytest.mark.parametrize(
    ("ranges", "subscribers", "pause_s"), [(24_612, 1, 0.02), (64, 300, 0.02), (24_612, 300, 0.37)]
)
def test_long_bitmaps_are_announced_to_many_subscribers_less_often(
    ranges: int, subscribers: int, pause_s: float
) -> None:
    uploader = Uploader(held := ItemSet(), Mock())
    uploader._subscribers = {Subscriber(): Mock() for _ in range(subscribers)}
    held[SERIES] = 1 << ranges * PIECES_PER_RANGE
    with patch("asyncio.sleep") as sleep:
        asyncio.run(uploader.send_announcements())
    sleep.assert_awaited_once_with(pytest.approx(pause_s, abs=0.005))
    assert all(subscriber.outbox for subscriber in uploader._subscribers)


def test_pieces_that_come_to_be_awaited_together_are_all_wanted_after_two_updates() -> None:
    async def scenario() -> None:
        fetcher: Fetcher[None] = subscribed_to(Flood())
        scheduler, everything = fetcher._scheduler, (1 << 1001) - 2
        with patch.object(scheduler, "want", wraps=scheduler.want) as want:
            waits = [asyncio.create_task(fetcher.fetch(it)) for it in SERIES.items(everything)]
            for _ in range(3):
                await asyncio.sleep(0)
        assert (scheduler.wanted(), want.call_count) == ({SERIES: everything}, 2)
        await cancel(waits)
        assert scheduler.wanted() == {}

    asyncio.run(scenario())


@pytest.mark.parametrize(("busy", "size_bytes"), [(0, 2_000_000), (3, 500_000)])
def test_a_host_that_has_been_idle_gets_a_share_of_its_relay_s_rate(
    busy: int, size_bytes: int
) -> None:
    seeder = Seeder(ItemSet(), Mock(), 5, Mock(), Mock())
    host, *others = subscribers = [Subscriber() for _ in range(5)]
    for subscriber in subscribers:
        seeder._subscribers[subscriber] = Mock(delivered_bytes=int)
    for subscriber in others[:busy]:
        subscriber.is_sending = True
    with patch("weightrelay.relay.seeder.now_s", side_effect=[0, 1]):
        assert seeder._pack_bytes(seeder._subscribers[host], host) == 0
        seeder._subscribers[others[0]] = Mock(delivered_bytes=lambda: 10**8)
        assert seeder._pack_bytes(seeder._subscribers[host], host) == size_bytes


def receive(places: list[int], bad: int = 0, *, together: bool) -> tuple[set[int], Exception, Mock]:
    """Awaits pieces 1 to 3 from a source that sends these as one frame, and then hangs up.

    Returns the positions that were handed over, why the subscription ended, and the check.
    """
    blocks = [Block(SERIES, it, memoryview(b"bad" if it == bad else b"ok"), True) for it in places]

    async def check(_source: str, *arguments: Any) -> None:
        if b"bad" in (arguments[0].values() if together else arguments):
            raise Corrupt("these are not its bytes")

    class Source(Flood):
        async def receive(self, kind: Any) -> Any:
            for _ in range(5):  # The requests are made meanwhile.
                await asyncio.sleep(0)
            return await super().receive(kind)

    async def scenario() -> tuple[set[int], Exception, Mock]:
        fetcher: Fetcher[None] = subscribed_to(Source([Announcement(SERIES, pack(14))], blocks))
        fetcher._accept = accept = AsyncMock(side_effect=check)
        fetcher.accept_pack = accept if together else None
        waits = {it: asyncio.create_task(fetcher.fetch(SERIES.item_at(it))) for it in (1, 2, 3)}
        with pytest.raises((Corrupt, Unavailable)) as ending:
            await fetcher.subscribe("source:1", SERVER)
        await asyncio.sleep(0)
        return {it for it, wait in waits.items() if wait.done()}, ending.value, accept

    with patch.object(Fetcher, "_was_paused", return_value=False):
        return asyncio.run(scenario())


@pytest.mark.parametrize(("together", "checks"), [(True, 1), (False, 3)])
def test_every_piece_of_a_pack_is_checked_and_handed_over(together: bool, checks: int) -> None:
    handed, ending, check = receive([1, 2, 3], together=together)
    assert (handed, type(ending), check.await_count) == ({1, 2, 3}, Unavailable, checks)


@pytest.mark.parametrize(("together", "kept"), [(True, set()), (False, {1, 3})])
def test_a_bad_piece_ends_the_subscription_and_only_what_was_kept_is_handed_over(
    together: bool, kept: set[int]
) -> None:
    handed, ending, _ = receive([1, 2, 3], bad=2, together=together)
    assert (handed, type(ending)) == (kept, Corrupt)


@pytest.mark.parametrize("places", [[1, 2, 4], [1, 2, 2]])
def test_a_pack_with_a_piece_that_is_not_owed_is_refused_whole(places: list[int]) -> None:
    handed, ending, check = receive(places, together=True)
    assert (handed, type(ending), check.called) == (set(), Corrupt, False)


def test_a_fast_store_is_asked_for_every_piece_once_and_in_order_and_a_pack_pays_for_all() -> None:
    scheduler, everything, asked = Scheduler(), (1 << 2001) - 2, list[Item]()
    scheduler.connected("store", ACROSS_LINK)
    scheduler.announced("store", SERIES, everything)
    scheduler.want(SERIES, everything, 0, is_awaited=True)
    while items := [item for _, item in scheduler.requests(0)]:
        asked += items
        for start in range(0, len(items), 19):
            first, *more = items[start : start + 19]
            assert scheduler.is_reply("store", first, 0, more)
            scheduler.delivered("store", first, PIECE_BYTES * (1 + len(more)), 0, more=more)
            assert not scheduler.is_reply("store", first, 0, more)
    assert asked == list(SERIES.items(everything))
    assert (scheduler.state_of("store"), scheduler.wanted()) == (State.IDLE, {})
    assert not scheduler.link.claimed[SERIES]


@pytest.mark.parametrize(("size_bytes", "count"), [(PIECE_BYTES, 200), (4 << 20, 32), (1000, 6)])
def test_a_sibling_may_owe_what_the_link_has_just_brought(size_bytes: int, count: int) -> None:
    scheduler, own, others = Scheduler(), (1 << 201) - 2, (1 << 1001) - (1 << 201)
    for name, kind, bits in [("store", ACROSS_LINK, own), ("sibling", SERVER, 0)]:
        scheduler.connected(name, kind)
        scheduler.announced(name, SERIES, bits)
    scheduler.want(SERIES, own | others, 0, is_awaited=True)
    while requests := scheduler.requests(0):
        for name, item in requests:
            scheduler.delivered(name, item, size_bytes, 0)
    scheduler.announced("sibling", SERIES, others)
    scheduler.tick(0.25)
    assert len(scheduler.requests(0.25)) == count


@pytest.mark.parametrize(("ranges", "run"), [(150, 1), (3000, 16)])
def test_standing_requests_deal_every_range_once_and_a_large_delta_in_runs(
    ranges: int, run: int
) -> None:
    scheduler, stores = Scheduler(), ["a", "b", "c"]
    for store in stores:
        scheduler.connected(store, ACROSS_LINK)
    scheduler.want(SERIES, ALL_PIECES, 0, is_awaited=False)
    dealt = [
        [position // PIECES_PER_RANGE for position in positions(bits)]
        for _, bits in scheduler.link.place_standing_requests(SERIES, ranges, stores)
    ]
    assert sorted(number for own in dealt for number in own) == list(range(ranges))
    assert dealt[0][: run + 1] == [*range(run), 3 * run]


@pytest.mark.parametrize("seed", range(20))
def test_bitmaps_agree_with_sorted_lists(seed: int) -> None:
    rng = random.Random(seed)
    places = sorted(rng.sample(range(2 ** rng.randrange(6, 19)), rng.randrange(1, 60)))
    series, bits = locate_all([SERIES.item_at(it) for it in reversed(places)])
    assert (series, list(positions(bits))) == (SERIES, places)
    for count in range(len(places) + 2):
        assert list(positions(lowest_bits(bits, count))) == places[:count]
