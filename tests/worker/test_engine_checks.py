"""What the checks of an engine remember, and what they still miss or needlessly refuse."""

import asyncio
import itertools
import subprocess
import sys
from pathlib import Path
from unittest.mock import AsyncMock, Mock, patch

import pytest

from weightrelay.engines.sglang.departures import check_computes_as_configured
from weightrelay.engines.sglang.requests import check_gives_own_logprobs
from weightrelay.engines.sglang.settings import Settings
from weightrelay.engines.vllm import self_check
from weightrelay.engines.vllm.self_check import Findings, mismatch
from weightrelay.errors import BadConfig, Rejected
from weightrelay.integrations import reference, scrub
from weightrelay.integrations.verdicts import Verdicts
from weightrelay.integrations.vllm import gate, stepping, wire


def test_a_comparison_that_timed_out_is_made_again_after_a_restart(tmp_path: Path) -> None:
    with patch.object(reference, "_TIMEOUT_S", 0):
        late = asyncio.run(
            reference.reference_in(sys.executable, {}, reference.Question({}, "", []))
        )
    for answer, is_due in (late, True), (reference.Reference([-1], [-1]), False):
        before, after = (reference.Comparisons("it", "", Verdicts(tmp_path)) for _ in range(2))
        before.judge("setup", Mock(), [-1], answer)
        assert (before.is_due("setup", Mock()), after.is_due("setup", Mock())) == (False, is_due)


def test_an_engine_that_is_wrong_only_after_the_prompt_is_refused() -> None:
    known = reference.Reference([-1.0] * 47, [-1.01] * 47)
    assert "after the prompt" in str(known.departure([-1.0] * 32 + [-1.5] * 15))
    assert not known.departure([-1.0] * 32 + [-1.08] * 15)  # Another expert may explain that.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one run measures rounding poorly")
def test_sound_experts_that_round_unluckily_are_not_refused() -> None:
    """These are the medians of a real vLLM and of transformers on such a model."""
    assert not reference.Reference([-1.0] * 47, [-1.010] * 47).departure([-1.062] * 47)


def test_a_parameter_that_the_engine_itself_writes_costs_only_one_load() -> None:
    async def finds_rot(watch: scrub.Scrub) -> bool:
        passes = itertools.count()

        async def read() -> scrub.Checksums:
            return {"restless": next(passes)}

        watch.forget()
        watch.begin(read)
        for _ in range(10):
            await asyncio.sleep(0)
        await watch.end()
        return watch.found_rot

    async def load_twice(watch: scrub.Scrub) -> list[bool]:
        return [await finds_rot(watch) for _ in range(2)]

    with patch.multiple(scrub, _LEAST_REST_S=0, _REST_PER_PASS=0):
        assert asyncio.run(load_twice(scrub.Scrub())) == [True, False]


def test_a_new_adapter_over_the_same_base_is_watched_from_its_own_load_on() -> None:
    async def finds_rot(watch: scrub.Scrub, *checksums: int) -> bool:
        passes = itertools.chain(checksums, itertools.repeat(checksums[-1]))

        async def read() -> scrub.Checksums:
            return {"base": 0, f"slot{scrub.OF_ONE_LOAD}": next(passes)}

        watch.begin(read)
        for _ in range(10):
            await asyncio.sleep(0)
        await watch.end()
        return watch.found_rot

    async def load_adapters(watch: scrub.Scrub) -> list[bool]:
        return [await finds_rot(watch, *it) for it in ([1], [2], [3, 4])]

    with patch.multiple(scrub, _LEAST_REST_S=0, _REST_PER_PASS=0):
        assert asyncio.run(load_adapters(scrub.Scrub())) == [False, False, True]


@pytest.mark.xfail(strict=True, raises=Rejected, reason="W36: its steps have no hook")
def test_every_way_to_speculate_gives_logprobs_under_a_bias() -> None:
    speculates = Settings({"speculative_algorithm": "DFLASH"})
    check_gives_own_logprobs({"logit_bias": {"1": 1}}, speculates)


@pytest.mark.xfail(strict=True, raises=BadConfig, reason="W45: a batch shares its frequencies")
def test_sglang_takes_a_long_context_under_longrope() -> None:
    rope = {"short_factor": [1], "long_factor": [2], "original_max_position_embeddings": 16}
    check_computes_as_configured({"rope_parameters": rope}, 64)


def test_a_reload_that_is_only_slightly_wrong_is_refused() -> None:
    """Its logprobs are within a GPU's noise, so only its tensors tell it from a sound one."""
    fresh = Findings([[-1.0], [-1.0]], {"weight on rank 0": 1, "layer.copy on rank 1": 2})
    sound = Findings([[-1.02], [-1.02]], fresh.checksums | {"its own on rank 0": 3})
    wrong = Findings(sound.answer, sound.checksums | {"layer.copy on rank 1": 4})
    assert mismatch(sound, fresh) is None
    assert "layer.copy on rank 1" in str(mismatch(wrong, fresh, ["layer"]))
    assert mismatch(wrong, fresh, ["*.copy"]) is None


def test_what_a_request_writes_is_not_compared_and_what_it_derives_is() -> None:
    said = [{"weight": 1, "scratch": 2}, {"weight": 1, "scratch": 3, "derived": 4}]
    server = Mock(call=AsyncMock(side_effect=said))
    with patch.object(self_check, "probe", AsyncMock(return_value=[[], []])):
        found = asyncio.run(self_check.examine(server, "token", False))
    assert found.checksums == {"weight": 1, "derived": 4}


def test_memory_beside_the_parameters_is_scrubbed_once_it_has_outlasted_a_step() -> None:
    async def finds_rot(steps: range, changed_at: int) -> bool:
        passes, watch = itertools.count(), scrub.Scrub()

        async def read() -> scrub.Checksums:
            if (at := next(passes)) in steps:
                watch.note_answer()
            return {f"copy{scrub.MAY_BE_SCRATCH}": at >= changed_at}

        watch.begin(read)
        for _ in range(20):
            await asyncio.sleep(0)
        await watch.end()
        return watch.found_rot

    with patch.multiple(scrub, _LEAST_REST_S=0, _REST_PER_PASS=0):
        assert asyncio.run(finds_rot(range(20), changed_at=5))
        assert not asyncio.run(finds_rot(range(20), changed_at=1))  # Each step writes it.
        assert not asyncio.run(finds_rot(range(5, 20), changed_at=5))  # The engine was idle.


RANK = f"""
import time, {stepping.__name__} as stepping
def poll():
    while True:
        time.sleep(0.13)
        time.sleep(0.13)
def execute_model(work):
    work()
print(stepping.start(), flush=True)
"""


@pytest.mark.parametrize(
    ("does", "status"),
    [
        ("execute_model(poll)", 200),
        ("execute_model(lambda: time.sleep(99))", wire.STALLED),  # as if its device hung
        ("poll()", wire.STALLED),  # It is the core that hangs.
    ],
)
def test_a_long_step_is_not_taken_for_a_hang(does: str, status: int) -> None:
    async def health_after_a_stall(ranks: dict[int, int]) -> int:
        engine, own = Mock(errored=False, is_paused=asyncio.Event().wait), gate.Gate(Mock())
        own._ranks = ranks
        own.health(engine)
        await asyncio.sleep(2.1)
        async with asyncio.timeout(20):  # Its entry into the step was a move.
            while status == wire.STALLED and own.health(engine) == 200:
                await asyncio.sleep(0.1)
        return own.health(engine)

    with (
        subprocess.Popen([sys.executable, "-c", RANK + does], stdout=subprocess.PIPE) as rank,
        patch.object(gate, "stall_s", lambda _: 2),
    ):
        try:
            assert rank.stdout
            ranks = {rank.pid: int(rank.stdout.readline())}
            assert asyncio.run(health_after_a_stall(ranks)) == status
        finally:
            rank.kill()
