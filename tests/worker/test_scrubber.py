"""The scrub may share a core with the builder, and must find rot in time all the same."""

import asyncio
from unittest.mock import MagicMock

import pytest

from weightrelay.worker.building import scrubber

PAUSE_S, STEP_S, STEPS = 10.0, 0.004, 40


def steps_begin_at_s(
    monkeypatch: pytest.MonkeyPatch, building_s: float, idle_s: float = 0, passes: int = 1
) -> list[float]:
    """In virtual time, from the first pass. A build lasts from `idle_s` until `building_s`."""
    clock_s, begun_s = -PAUSE_S / 5, list[float]()

    async def sleep(seconds: float) -> None:
        nonlocal clock_s
        clock_s += seconds

    async def check(*_: object) -> None:
        begun_s.append(clock_s)
        await sleep(STEP_S)

    buffer = MagicMock(scrubbed_at_s=-PAUSE_S)
    buffer.contents.share_out.return_value = [slice(row, row + 1) for row in range(STEPS)]
    buffers = MagicMock(readable=lambda: [buffer])
    monkeypatch.setattr(scrubber, "now_s", lambda: clock_s)
    monkeypatch.setattr(scrubber, "asyncio", MagicMock(sleep=sleep, gather=asyncio.gather))
    monkeypatch.setattr(scrubber.Scrubber, "check", check)
    it = scrubber.Scrubber(buffers, PAUSE_S, lambda: None, lambda: idle_s <= clock_s < building_s)
    while len(begun_s) < passes * STEPS and clock_s < 10 * PAUSE_S * (passes - 1):
        asyncio.run(it.work_once())
    assert len(begun_s) == passes * STEPS
    return begun_s


def test_it_takes_a_hundredth_of_a_core_from_a_build(monkeypatch: pytest.MonkeyPatch) -> None:
    assert sum(at_s < 3 for at_s in steps_begin_at_s(monkeypatch, 3)) <= 1 + 0.01 * 3 / STEP_S


def test_a_build_that_never_ends_costs_it_half_a_pause(monkeypatch: pytest.MonkeyPatch) -> None:
    usual_s, slowed_s = (steps_begin_at_s(monkeypatch, it)[-1] for it in (0, float("inf")))
    assert slowed_s - usual_s == pytest.approx(PAUSE_S / 2)


@pytest.mark.parametrize("idle_s", [0, 0.5, 1, 5])
def test_each_chunk_is_read_again_within_a_pause_and_one_pass(
    monkeypatch: pytest.MonkeyPatch, idle_s: float
) -> None:
    """A build may slow both the end of one pass and the beginning of the next."""
    at_s = steps_begin_at_s(monkeypatch, float("inf"), idle_s, passes=2)
    slowed_pass_s = STEPS * STEP_S * (1 + 1 / scrubber._DUTY) + PAUSE_S / 2
    assert max(at_s[STEPS + n] - at_s[n] for n in range(STEPS)) <= PAUSE_S + slowed_pass_s + 1e-6


def test_a_large_buffer_s_pass_rests_for_one_pause_in_all(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(globals(), "STEPS", 2100)  # 140 GB
    monkeypatch.setattr(scrubber, "core_count", lambda: 16, raising=False)
    assert steps_begin_at_s(monkeypatch, 0)[-1] <= STEPS * STEP_S + PAUSE_S
