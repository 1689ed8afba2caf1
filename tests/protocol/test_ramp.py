"""Six ramps share a model of a link, whose router has a short queue."""

from collections import deque
from typing import NamedTuple

import pytest

from weightrelay.protocol.ramp import FIRST_WINDOW_BYTES, SAMPLE_S, Ramp, Sample

STEP_S, ROUND_TRIP_S, CONNECTIONS = 0.001, 0.15, 6
LINK = 1.2e9


class Crossing(NamedTuple):
    took_s: float
    copies: float


def first_ramp() -> Ramp:
    return Ramp(FIRST_WINDOW_BYTES / ROUND_TRIP_S)


def cross(
    ramp: Ramp,
    size_bytes: float,
    link: float = LINK,
    queue_s: float = 0.025,
    loss: float = 0.0,
) -> Crossing:
    """Sends at the ramp's rate until all has passed the router. The connections are alike, so one
    stands for all, and it learns what became of its bytes one round trip later."""
    share, steps_per_sample = link / CONNECTIONS, round(SAMPLE_S / STEP_S)
    news = deque([Sample(0, 0, 0, ROUND_TRIP_S)] * round(ROUND_TRIP_S / STEP_S))
    sent = queued = passed = lost = 0.0
    step = 0
    while passed < size_bytes / CONNECTIONS:
        step += 1
        sent += (new := ramp.bytes_per_s * STEP_S)
        queued += new * (1 - loss)
        passed += (served := min(queued, share * STEP_S))
        queued = min(queued - served, share * queue_s)
        lost = sent - passed - queued
        news.append(Sample(0, round(passed), round(lost), ROUND_TRIP_S + queued / share))
        known = news.popleft()._replace(at_s=step * STEP_S)
        if step % steps_per_sample == 0:
            ramp.add(known)
    ramp.rest()
    return Crossing(step * STEP_S, 1 + lost / passed)


@pytest.mark.parametrize("link", [LINK / 3, LINK, 3 * LINK])
@pytest.mark.parametrize("queue_s", [0.025, 0.15])
def test_a_first_delta_fills_the_link_and_loses_little(link: float, queue_s: float) -> None:
    took_s, copies = cross(first_ramp(), 3 * link, link, queue_s)
    assert took_s < 3 + 1.5
    assert copies < 1.07


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its first window is too large")
def test_a_first_delta_loses_little_on_a_slower_link_too() -> None:
    assert cross(first_ramp(), 0.13 * LINK, LINK / 10).copies < 1.05


def test_a_router_with_almost_no_queue_drops_little_too() -> None:
    assert cross(first_ramp(), 3 * LINK, queue_s=0.001).copies < 1.06


def test_random_loss_does_not_hold_the_rate() -> None:
    assert cross(first_ramp(), LINK, loss=0.005).took_s < 1.02 * cross(first_ramp(), LINK).took_s


def test_the_next_delta_begins_at_the_rate_that_the_last_one_found() -> None:
    cross(ramp := first_ramp(), 2 * LINK)
    assert cross(ramp, LINK).took_s < 1.05


def test_the_end_of_a_delta_does_not_lower_the_rate_for_the_next() -> None:
    ramp = Ramp(LINK)
    for step in range(10):
        ramp.add(Sample(step * SAMPLE_S, step << 20, step << 18, ROUND_TRIP_S, has_backlog=False))
    assert ramp.bytes_per_s == LINK


def test_a_link_that_is_too_slow_to_be_timed_is_left_to_tcp() -> None:
    cross(ramp := first_ramp(), 1e6, link=250e3)
    assert ramp.bytes_per_s == first_ramp().bytes_per_s
