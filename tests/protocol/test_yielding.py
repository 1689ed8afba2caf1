"""When a relay takes its own NIC to be too slow for a share of the link."""

import pytest

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.protocol.timing import TIMING
from weightrelay.protocol.yielding import Yielding

LINK_BYTES_PER_S = 1_000_000


class Relay:
    def __init__(self) -> None:
        self.yielding = Yielding()
        self.now_s = self.sent_bytes = 0.0

    def download(self, size_bytes: int) -> None:
        self.yielding.began_version(LINK_BYTES_PER_S)
        self.yielding.crossed(PieceName(Attempt(1, 1, 1), 0), size_bytes, self.now_s)

    def send(self, duration_s: float, bytes_per_s: float) -> None:
        for _ in range(round(duration_s / TIMING.tick_s)):
            self.now_s += TIMING.tick_s
            self.sent_bytes += bytes_per_s * TIMING.tick_s
            self.yielding.tick(self.now_s, round(self.sent_bytes), LINK_BYTES_PER_S, lambda _: 2)


@pytest.mark.parametrize(
    ("size_bytes", "bytes_per_s", "yields"),
    [
        (500_000, 50_000, True),
        (1000, 1000, False),
        (1_900_000, 800_000, False),
        (3_000_000, 50_000, False),
    ],
)
def test_it_yields_only_if_it_is_both_behind_and_slow(
    size_bytes: int, bytes_per_s: int, yields: bool
) -> None:
    relay = Relay()
    relay.download(size_bytes)
    relay.send(3, bytes_per_s)
    assert relay.yielding.is_on == yields


def test_it_yields_until_it_has_been_seen_to_send_quickly_however_long_that_is() -> None:
    relay = Relay()
    relay.download(500_000)
    relay.send(600, 50_000)
    assert relay.yielding.is_on
    relay.send(1, LINK_BYTES_PER_S)
    assert not relay.yielding.is_on


@pytest.mark.parametrize(("share", "yields"), [(0.1, False), (1, True)])
def test_or_until_its_sibling_starves_it(share: float, yields: bool) -> None:
    relay = Relay()
    relay.download(500_000)
    relay.send(3, 50_000)
    for tick in range(round(2 * TIMING.stall_s / TIMING.tick_s)):
        received_bytes = round(tick * TIMING.tick_s * share * LINK_BYTES_PER_S)
        relay.yielding.note_hunger(True, received_bytes, LINK_BYTES_PER_S)
    assert relay.yielding.is_on == yields


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T42: it takes itself to be starved")
def test_a_relay_that_still_sends_at_a_crawl_goes_on_yielding() -> None:
    """It seems hungry, since bytes that wait for only one subscriber are not a backlog."""
    relay = Relay()
    relay.download(500_000)
    relay.send(3, 50_000)
    for tick in range(round(2 * TIMING.stall_s / TIMING.tick_s)):
        relay.send(TIMING.tick_s, 50_000)
        received_bytes = round(tick * TIMING.tick_s * 0.1 * LINK_BYTES_PER_S)
        relay.yielding.note_hunger(True, received_bytes, LINK_BYTES_PER_S)
    assert relay.yielding.is_on


def test_a_relay_that_runs_only_in_bursts_yields_until_it_runs_steadily() -> None:
    relay, yielded = Relay(), []
    for pause_s in (0, 2, 2, 2, 0):
        relay.now_s += pause_s
        relay.send(TIMING.tick_s, 0)
        yielded.append(relay.yielding.is_on)
    assert yielded == [False, False, True, True, False]


@pytest.mark.parametrize("ticks_first", [False, True])
def test_what_a_relay_reads_on_waking_is_not_held_against_its_nic(ticks_first: bool) -> None:
    """Its sibling has fetched that meanwhile, so nobody asks for it."""
    relay = Relay()
    relay.send(1, 0)
    relay.now_s += 5
    relay.send(TIMING.tick_s * ticks_first, 0)
    relay.download(500_000)
    relay.send(10, 0)
    assert not relay.yielding.is_on


@pytest.mark.parametrize(("bytes_per_s", "yields"), [(50_000, True), (500_000, False)])
def test_short_pauses_do_not_hide_a_slow_nic_or_pass_for_one(
    bytes_per_s: int, yields: bool
) -> None:
    relay = Relay()
    relay.send(1, 0)
    for _ in range(3):
        relay.now_s += 2
        relay.send(1, 0)
        relay.download(500_000)
        relay.send(3, bytes_per_s)
        relay.download(500_000)  # The next pause holds this up.
    assert relay.yielding.is_on == yields


def test_a_relay_that_freezes_again_and_again_yields_until_it_has_run_for_a_while() -> None:
    relay, yielded = Relay(), []
    relay.send(1, 0)
    for pause_s, run_s in ((4, 1), (4, 1), (4, 4), (0, 2), (4, 1)):
        relay.now_s += pause_s
        relay.send(run_s, 0)
        yielded.append(relay.yielding.is_on)
    assert yielded == [False, True, True, False, False]


def test_a_burst_of_acknowledgements_is_no_recovery_while_a_backlog_remains() -> None:
    relay = Relay()
    relay.download(500_000)
    relay.send(4, 50_000)
    now_s, sent_bytes = relay.now_s + TIMING.tick_s, round(relay.sent_bytes) + LINK_BYTES_PER_S
    relay.yielding.tick(now_s, sent_bytes, LINK_BYTES_PER_S, lambda _: 2, has_backlog=True)
    assert relay.yielding.is_on
