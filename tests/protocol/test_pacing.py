import math

import pytest

from weightrelay.protocol.pacing import Pacing
from weightrelay.protocol.timing import TIMING

LINK = 1e9


class Region:
    def __init__(self) -> None:
        self.pacing, self.now_s = Pacing(), 0.0

    def receive(self, *rates: float, is_congested: bool = False) -> float:
        """One version after a rest, at these rates from tick to tick. Returns the next pace."""
        self.now_s += 90
        for rate in (0, *rates):
            self.now_s += TIMING.tick_s
            self.pacing.tick(min(rate, self.pacing.bytes_per_s), self.now_s)
        if is_congested:
            self.pacing.congested(self.now_s)
        return self.pacing.bytes_per_s


def test_a_slow_trainer_is_not_taken_for_a_slow_link() -> None:
    assert Region().receive(*[LINK / 10] * 20) == math.inf


def test_congestion_caps_the_region_just_under_what_it_has_steadily_received() -> None:
    pace = Region().receive(LINK / 2, LINK, 1.1 * LINK, LINK, 3 * LINK, is_congested=True)
    assert 0.98 * LINK < pace < LINK


@pytest.mark.parametrize("rates", [[LINK / 5], [LINK / 8, LINK / 4, LINK / 2], [250e3] * 9])
def test_a_burst_a_ramp_or_a_very_slow_link_sets_no_cap(rates: list[float]) -> None:
    assert Region().receive(*rates, is_congested=True) == math.inf


def test_other_traffic_on_the_link_does_not_lower_the_cap() -> None:
    region = Region()
    before = region.receive(*[LINK] * 5, is_congested=True)
    assert region.receive(*[LINK / 3] * 15, is_congested=True) == before


def test_the_cap_rises_slowly_at_first_and_soon_finds_a_link_that_has_doubled() -> None:
    region = Region()
    region.receive(*[LINK] * 5, is_congested=True)
    paces = [region.receive(*[2 * LINK] * 5) for _ in range(9)]
    assert paces[2] < 1.01 * LINK and paces[-1] > 2 * LINK


def test_a_relay_that_saw_no_steady_rate_takes_its_sibling_s() -> None:
    region = Region()
    region.receive(LINK, is_congested=True)
    region.pacing.adopt(LINK, region.now_s)
    assert 0.98 * LINK < region.pacing.bytes_per_s < LINK


def test_only_a_long_wait_lifts_the_cap_and_then_briefly_and_seldom() -> None:
    region = Region()
    cap = region.receive(*[LINK] * 5, is_congested=True)

    def lifted_s(waiting_s: float) -> float:
        ticks = 0
        for tick in range(round(waiting_s / TIMING.tick_s)):
            region.now_s += TIMING.tick_s
            region.pacing.tick_own(LINK / 2, region.now_s, is_waiting=tick > 0)
            ticks += region.pacing.is_on_trial
        return ticks * TIMING.tick_s

    assert [lifted_s(it) for it in (2, 2, 4)] == [0, 0, 1.75]  # The first cap is tried early.
    assert [lifted_s(it) for it in (4, 4, 4, 12, 12, 112)] == [0, 0, 0, 4, 4, 8]
    assert region.pacing.bytes_per_s == cap


def test_a_cap_from_a_slow_keyframe_is_put_right_within_the_first_delta() -> None:
    region = Region()
    region.receive(*[LINK / 6] * 5, is_congested=True)
    pacing = region.pacing
    for share in [1.0, 0.7] * 7:
        region.now_s += TIMING.tick_s
        rate = share * (LINK if pacing.is_on_trial else pacing.bytes_per_s)
        pacing.tick(rate, region.now_s)
        pacing.tick_own(rate / 2, region.now_s, is_waiting=True)
    assert 0.65 * LINK < pacing.bytes_per_s < LINK


def test_a_delta_that_overflows_the_queue_sets_a_cap_though_its_rate_swings() -> None:
    pace = Region().receive(LINK, 0.7 * LINK, LINK, 0.8 * LINK, is_congested=True)
    assert 0.85 * LINK < pace < LINK


def test_the_first_cap_waits_until_the_rate_has_stopped_rising() -> None:
    region = Region()
    assert region.receive(LINK / 2, 0.7 * LINK, 0.9 * LINK, LINK, is_congested=True) < 0.8 * LINK
    while not region.pacing.is_settled(region.now_s):
        region.now_s += TIMING.tick_s
        region.pacing.tick(LINK, region.now_s)
    assert 0.98 * LINK < region.pacing.bytes_per_s < LINK


def test_slow_stores_do_not_lift_the_cap() -> None:
    region = Region()
    region.receive(*[LINK] * 5, is_congested=True)
    for _ in range(round(8 / TIMING.tick_s)):
        region.now_s += TIMING.tick_s
        region.pacing.tick(LINK / 5, region.now_s)
        region.pacing.tick_own(LINK / 10, region.now_s, is_waiting=True)
        assert not region.pacing.is_on_trial


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T43: it looks like a low one")
def test_a_long_delta_does_not_lift_a_cap_that_is_right() -> None:
    region = Region()
    cap = region.receive(*[LINK] * 5, is_congested=True)
    for _ in range(round(8 / TIMING.tick_s)):
        region.now_s += TIMING.tick_s
        region.pacing.tick(cap, region.now_s)
        region.pacing.tick_own(cap / 2, region.now_s, is_waiting=True)
        assert not region.pacing.is_on_trial
