"""What swaps cost vLLM while it is full of rollouts, most of which outlast a step.

`engine_swaps vllm --rollouts paused` runs it. Steps and drains are a fifth of 90 s and 10 s.
The times are those that vLLM's rank logs for each of its steps.
"""

import asyncio
import json
import math
import random
import statistics
import time
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import openai

from tests.engines.vllm_kit import fresh_server
from weightrelay import segments

STEP_S, DRAIN_S = 18.0, 2.0
SLOTS = 16
PROMPT_TOKENS, MEDIAN_TOKENS, MOST_TOKENS, SHORT_TOKENS = 64, 400, 800, 2
# What a swap does to a rollout. Without a pause, one with a grammar or a penalty is discarded.
WAYS: dict[str, dict[str, Any]] = {
    "paused": {},
    "cut": {"max_segments": 100},
    "discarded": {"max_segments": 1},
}


class Step(NamedTuple):
    began_s: float
    ended_s: float
    counts: list[int]  # of the tokens that it reads of each request. A load has none.

    @property
    def took_s(self) -> float:
        return self.ended_s - self.began_s


async def run(
    client: openai.AsyncOpenAI,
    publish: Callable[[], object],
    swaps: int,
    way: str,
    finishes: bool,
    log: Path,
) -> list[segments.Rollout]:
    """Returns the rollouts that have ended. With `finishes`, it waits for all."""
    rng, rollouts, waits_s = random.Random(), list[segments.Rollout](), list[float]()
    options: dict[str, Any] = {"model": "policy", "ignore_eos": True, "logprobs": 0}
    began_s = time.monotonic() + STEP_S / 2
    ended_s = began_s + swaps * STEP_S

    async def roll_out(count: int, **more: Any) -> segments.Rollout:
        prompt = [rng.randrange(5, 90) for _ in range(PROMPT_TOKENS)]
        return await segments.complete(client, prompt=prompt, max_tokens=count, **options | more)

    async def fill_slot() -> None:
        while time.monotonic() < ended_s:
            count = min(round(rng.lognormvariate(math.log(MEDIAN_TOKENS), 0.4)), MOST_TOKENS)
            rollouts.append(made := await roll_out(count, **WAYS[way]))
            assert way == "discarded" or len(made.token_ids) == len(made.logprobs) == count

    async def ask_briefly() -> None:
        while (asked_s := time.monotonic()) < ended_s:
            await roll_out(SHORT_TOKENS, max_segments=100)
            if asked_s > began_s:
                waits_s.append(time.monotonic() - asked_s)
            await asyncio.sleep(1)

    tasks = [asyncio.create_task(work()) for work in (ask_briefly, *[fill_slot] * SLOTS)]
    for swap in range(swaps):
        await asyncio.sleep(began_s + swap * STEP_S - time.monotonic())
        await asyncio.to_thread(publish)
    done, running = await asyncio.wait(
        tasks, timeout=None if finishes else ended_s - time.monotonic()
    )
    for task in running:
        task.cancel()
    for task in done:
        task.result()
    steps = [Step(*json.loads(line)) for line in log.read_text().splitlines()]
    figures = _account([it for it in steps if began_s < it.began_s < ended_s])
    figures["finished"] = sum(it.finish_reason == "length" for it in rollouts)
    discarded = sum(len(it.token_ids) for it in rollouts if it.finish_reason != "length")
    figures["tokens_discarded"] = f"{discarded / sum(len(it.token_ids) for it in rollouts):.1%}"
    figures["of_several_versions"] = sum(len(it.segments) > 1 for it in rollouts)
    figures["short_request_median_and_worst_s"] = _rounded(
        [statistics.median(waits_s), max(waits_s)]
    )
    print(json.dumps(figures))
    return rollouts


def _account(logged: list[Step]) -> dict[str, Any]:
    """A step's time is shared equally among the tokens that it reads."""
    steps, loads = [it for it in logged if it.counts], [it for it in logged if not it.counts]
    whole_s = steps[-1].ended_s - steps[0].began_s
    idles_s = [
        after.began_s - before.ended_s
        for before, after in pairwise(steps)
        if any(before.began_s < it.began_s < after.began_s for it in loads)
    ]
    again_s = sum(
        step.took_s * count / sum(step.counts)
        for step in steps
        for count in step.counts
        if count not in (1, PROMPT_TOKENS)
    )
    empty_s = sum(
        it.took_s * max(0, 1 - len(it.counts) / SLOTS) for it in steps if max(it.counts) == 1
    )
    lost_s = {"idle": sum(idles_s), "empty_slots": empty_s, "prefill_again": again_s}
    lost_s["wasted"] = sum(lost_s.values())
    return {
        "load_s": _rounded([it.took_s for it in loads]),
        "idle_s": _rounded(idles_s),
        **{name: f"{it / whole_s:.1%}" for name, it in lost_s.items()},
        "tokens_per_s": round(sum(it.counts.count(1) for it in steps) / whole_s),
    }


def _rounded(times_s: list[float]) -> list[float]:
    return [round(it, 3) for it in times_s]


def compare_with_fresh(rollouts: list[segments.Rollout], folders: list[Path], dtype: str) -> None:
    """Version N is that of `folders[N % 2]`. A stock server on each scores every token."""
    own, other = list[float](), list[float]()
    for parity, folder in enumerate(folders):
        with fresh_server(folder, ["--enforce-eager", "--dtype", dtype]) as server:
            for rollout in rollouts:
                ids = rollout.prompt_token_ids + rollout.token_ids
                body = {"prompt": ids, "max_tokens": 1, "prompt_logprobs": 0}
                [choice] = server.post("/v1/completions", json=body).json()["choices"]
                scores = iter(choice["prompt_logprobs"][PROMPT_TOKENS:])
                for segment in rollout.segments:
                    errors = [
                        abs(next(scores)[str(token)]["logprob"] - logprob)
                        for token, logprob in zip(segment.token_ids, segment.logprobs, strict=True)
                    ]
                    (own if segment.version % 2 == parity else other).extend(errors)
    print(
        f"{len(own)} tokens in {sum(len(it.segments) for it in rollouts)} spans differ from a fresh"
        f" server by at most {max(own):.2g}, and from the other version by a median of"
        f" {statistics.median(other):.2g}"
    )
    assert max(own) < statistics.median(other) / 4
