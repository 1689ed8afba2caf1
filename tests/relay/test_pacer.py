"""From the kernel's counts at a store and at a relay, to each connection's pace."""

import math
from collections.abc import Callable
from itertools import count
from pathlib import Path
from unittest.mock import Mock, call, patch

import pytest

from weightrelay.codec.piece import Attempt
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import (
    ALL,
    Congested,
    Intake,
    ItemSet,
    LinkNews,
    Pace,
    Series,
    WindowFull,
)
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.sources import ACROSS_LINK, SERVER
from weightrelay.protocol.timing import TIMING
from weightrelay.relay.pacer import Pacer
from weightrelay.transfer.link_uploader import LinkUploader
from weightrelay.transfer.tcp import BUFFER_BYTES, Counts
from weightrelay.transfer.uploader import Subscriber

SERIES, STORES, MB = Series(Attempt(2, 1, 1)), ["a", "b", "c"], 1_000_000


def test_the_link_is_shared_equally_by_busy_relays_and_then_by_their_stores() -> None:
    scheduler, fetcher, siblings = Scheduler(), Mock(connection_to=str), Mock()
    for store in STORES:
        scheduler.connected(store, ACROSS_LINK)
    scheduler.connected("sibling", SERVER)
    scheduler.announced("sibling", SERIES, 0, crossing=2)
    scheduler.want(SERIES, ALL, 0, is_awaited=False)
    scheduler.link.place_standing_requests(SERIES, 1000, STORES)
    with (
        patch("weightrelay.relay.pacer.now_s", return_value=0) as clock,
        patch.object(Counts, "of") as counts,
    ):
        pacer = Pacer(fetcher, scheduler.link, siblings)
        for tick in range(1, 5):
            clock.return_value, counts.return_value = tick * TIMING.tick_s, Counts(100 * MB * tick)
            pacer.tick()
            pacer.hear("sibling", Intake(200 * MB * tick, 0))
        assert not fetcher.send.called
        pacer.hear("a", Congested())
        siblings.tell_all.assert_called_with(Congested())
        pacer.tick()
        assert not fetcher.send.called  # The stores' ramps may still show a higher rate.
        clock.return_value += 1
        pacer.tick()
        pacer.tick()
        assert fetcher.send.call_args_list == [call(it, Pace(198 * MB)) for it in STORES]
        scheduler.disconnected("sibling", 1)
        pacer.tick()
        assert fetcher.send.call_args_list[3:] == [call(it, Pace(396 * MB)) for it in STORES]


def told_after(counts: Counts) -> list[object]:
    relay = Subscriber()
    relay.throttle = Mock()
    with patch.object(Counts, "of", return_value=counts):
        LinkUploader(ItemSet(), Mock())._after_reply(Mock(), relay)
    return [*relay.take_outbox()]


def test_a_store_tells_congestion_from_a_little_loss() -> None:
    assert told_after(Counts(sent_bytes=100 * MB, resent_bytes=MB)) == []
    assert told_after(Counts(sent_bytes=100 * MB, resent_bytes=10 * MB)) == [Congested()]


@pytest.mark.parametrize(
    ("most_bytes", "named"), [(4 << 20, ["tcp_wmem", "tcp_rmem"]), (BUFFER_BYTES, [])]
)
def test_a_node_says_if_its_buffers_hold_the_link_back(most_bytes: int, named: list[str]) -> None:
    with (
        patch.object(Path, "read_text", return_value=f"4096 16384 {most_bytes}"),
        patch("weightrelay.transfer.tcp.logger") as logger,
    ):
        assert told_after(Counts(busy_us=5 * MB)) == []
        assert told_after(Counts(busy_us=5 * MB, buffer_full_us=4 * MB)) == []
        assert told_after(Counts(busy_us=5 * MB, window_full_us=4 * MB)) == [WindowFull()]
        Pacer(Mock(), Scheduler().link, Mock()).hear("a", WindowFull())
    assert [it.args[1] for it in logger.warning.call_args_list] == named


def crossing_times_s(news: Callable[[int], list[LinkNews]]) -> list[float]:
    """Of three deltas of 1.6 GB, on a link of 1 GB/s, while a sibling says this at each tick."""
    scheduler, fetcher, ticks = Scheduler(), Mock(connection_to=str), count(1)
    store = Mock(owes_pieces=False)
    scheduler.link.stores, times_s, received_bytes = [store], [], 0
    with (
        patch("weightrelay.relay.pacer.now_s", return_value=0) as clock,
        patch.object(Counts, "of", lambda _: Counts(received_bytes)),
    ):
        pacer = Pacer(fetcher, scheduler.link, Mock())

        def tick() -> int:
            """Returns what the store may send in the next."""
            clock.return_value = (number := next(ticks)) * TIMING.tick_s
            for message in news(number):
                pacer.hear("sibling", message)
            pacer.tick()
            told = fetcher.send.call_args.args[1] if fetcher.send.called else Pace(1000 * MB)
            cap = messages.decode(messages.encode(told), Pace).bytes_per_s
            return round(min(cap or math.inf, 1000 * MB) * TIMING.tick_s)

        for _ in range(3):
            store.owes_pieces = False
            for _ in range(8):
                tick()
            store.owes_pieces, began_s, end_bytes = True, clock(), received_bytes + 1600 * MB
            while received_bytes < end_bytes and clock() < began_s + 30:
                received_bytes += tick()
            times_s.append(clock() - began_s)
    return times_s


@pytest.mark.parametrize(
    "news",
    [
        lambda _: [Intake(0, 1), Congested()],
        lambda tick: [Intake(tick % 2 << 40, 6 * MB), Congested()],
        lambda _: [Intake(1 << 62, 0), Intake(0, 0), Congested()],
    ],
    ids=["no rate", "a low rate, and counts that are never steady", "no end of bytes"],
)
def test_no_sibling_s_word_keeps_the_link_slow(news: Callable[[int], list[LinkNews]]) -> None:
    first_s, *later_s = crossing_times_s(news)
    assert first_s < 8 and max(later_s) < 2


def test_a_relay_that_was_frozen_does_not_blame_its_buffers() -> None:
    with (
        patch("weightrelay.relay.pacer.now_s", return_value=0) as clock,
        patch("weightrelay.relay.pacer.warn_if_small") as warn,
    ):
        pacer = Pacer(Mock(), Scheduler().link, Mock())
        clock.return_value = 12
        pacer.hear("a", WindowFull())
        pacer.tick()
        pacer.hear("a", WindowFull())
    assert not warn.called


def test_a_pause_that_a_store_tells_of_a_step_later_is_not_blamed_on_the_buffers() -> None:
    with (
        patch("weightrelay.relay.pacer.now_s", return_value=0) as clock,
        patch("weightrelay.relay.pacer.warn_if_small") as warn,
    ):
        pacer = Pacer(Mock(), Scheduler().link, Mock())
        for at_s in range(12, 100):
            clock.return_value = at_s
            pacer.tick()
        pacer.hear("a", WindowFull())
        assert not warn.called
        pacer.hear("a", WindowFull())
    assert warn.call_count == 1
