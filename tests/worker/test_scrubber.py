"""The scrub may share a core with the builder, and must find rot in time all the same."""

import asyncio
from unittest.mock import MagicMock

import pytest

from weightrelay.worker.building import scrubber

PAUSE_S, STEP_S, STEPS = 10.0, 0.004, 40


def steps_begin_at_s(monkeypatch: pytest.MonkeyPatch, building_s: float) -> list[float]:
    """Of one pass, in virtual time. A build begins together with it."""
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
    it = scrubber.Scrubber(buffers, PAUSE_S, lambda: None, lambda: clock_s < building_s)
    asyncio.run(it.work_once())
    assert len(begun_s) == STEPS
    return begun_s


def test_it_takes_a_hundredth_of_a_core_from_a_build(monkeypatch: pytest.MonkeyPatch) -> None:
    assert sum(at_s < 3 for at_s in steps_begin_at_s(monkeypatch, 3)) <= 1 + 0.01 * 3 / STEP_S


def test_a_build_that_never_ends_costs_it_half_a_pause(monkeypatch: pytest.MonkeyPatch) -> None:
    usual_s, slowed_s = (steps_begin_at_s(monkeypatch, it)[-1] for it in (0, float("inf")))
    assert slowed_s - usual_s == pytest.approx(PAUSE_S / 2)
