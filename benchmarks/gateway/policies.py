"""Ways to swap, on a real worker whose engine is paced and logs where its time goes.

Times are a fifteenth of the real ones, and are printed as real. The engine has a slot for each
client, and every client always has a rollout to ask for.
"""

import asyncio
import math
import random
import secrets
import time
from collections import defaultdict
from collections.abc import AsyncGenerator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import NamedTuple

import msgspec
import openai

from benchmarks.gateway.lab import WORKER, Lab, running
from weightrelay import segments
from weightrelay.config import EngineSettings, Settings
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.worker.engine import Json, Load, Request, Setup
from weightrelay.worker.standin_engine import StandinEngine

SCALE = 15
STEP_S, LOAD_S, LONGEST_S = 90 / SCALE, 3 / SCALE, 300 / SCALE
TOKEN_S = 0.015
PREFILL_SPEEDUP = 10  # A prompt's token costs this much less than a generated one.
PROMPT_TOKENS = 20
SLOTS = 24


class Policy(NamedTuple):
    name: str
    drain_s: float
    continues: bool


POLICIES = [
    Policy("drain all", 3600, False),
    Policy("cut at once, discard", 1e-3, False),
    Policy("drain 10 s, discard", 10 / SCALE, False),
    Policy("drain 10 s, segments", 10 / SCALE, True),
    Policy("cut at once, segments", 1e-3, True),
]


class Use(msgspec.Struct):
    """Of a slot, by one request."""

    began_s: float
    prefilled_s: float = math.inf
    ended_s: float = math.inf
    is_continuation: bool = False
    is_finished: bool = False


class PacedEngine(StandinEngine):
    def __init__(self, setup: Setup) -> None:
        super().__init__(setup)
        self._log = (setup.data_dir / "uses").open("ab", buffering=0)

    async def load(self, load: Load) -> None:
        await asyncio.sleep(LOAD_S)
        await super().load(load)

    async def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        prompt_tokens = len(request.body["prompt"])
        use = Use(now_s(), is_continuation=prompt_tokens > PROMPT_TOKENS)
        try:
            await asyncio.sleep(prompt_tokens * TOKEN_S / PREFILL_SPEEDUP)
            use.prefilled_s = now_s()
            async for chunk in super().generate(request):
                yield chunk
            use.is_finished = not request.cut.is_set()
        finally:
            use.ended_s = now_s()
            use.prefilled_s = min(use.prefilled_s, use.ended_s)
            self._log.write(msgspec.json.encode(use) + b"\n")


def main(medians_s: list[float] = [5, 40], swaps: int = 10, jobs: int = 2) -> None:  # noqa: B006
    """The engine's time that each way of swapping wastes, for rollouts of these median lengths."""
    columns = ("idle", "discarded", "prefill again", "wasted", "longest done", "worst lag")
    seed = secrets.randbits(32)
    with ProcessPoolExecutor(jobs) as pool:
        tables = [pool.map(partial(_run, s / SCALE, swaps, seed), POLICIES) for s in medians_s]
        for median_s, rows in zip(medians_s, tables, strict=True):
            print(f"{f'median {median_s:g} s':22}" + "".join(f"{name:>14}" for name in columns))
            for policy, row in zip(POLICIES, rows, strict=True):
                print(f"{policy.name:22}" + "".join(f"{cell:>14}" for cell in row), flush=True)


def _run(median_s: float, swaps: int, seed: int, policy: Policy) -> list[str]:
    engine = EngineSettings("benchmarks.gateway.policies:PacedEngine", wait_s=3600)
    settings = Settings(cutoff_s=STEP_S * 2, drain_s=policy.drain_s)
    with running(engine, settings) as lab:
        began_s = now_s() + STEP_S / 2
        rollouts, lag_s = asyncio.run(_load(lab, policy, median_s, swaps, seed))
        lab.local.stop(WORKER)
        log = (lab.local.data_dir(WORKER) / "uses").read_bytes()
        for rollout in rollouts:
            prompt = bytes(rollout.prompt_token_ids).decode()
            for segment in rollout.segments:
                lab.check(segment.version, prompt, segment.token_ids)
                prompt += segment.text
    uses = msgspec.json.Decoder(Use).decode_lines(log)
    shares = _waste(uses, policy, began_s, began_s + swaps * STEP_S)
    longest = max(len(r.token_ids) for r in rollouts if r.finish_reason == "length")
    times_s = (longest * TOKEN_S * SCALE, lag_s * SCALE)
    return [f"{share:.1%}" for share in (*shares, sum(shares))] + [f"{s:.0f} s" for s in times_s]


async def _load(
    lab: Lab, policy: Policy, median_s: float, swaps: int, seed: int
) -> tuple[list[segments.Rollout], float]:
    rollouts: list[segments.Rollout] = []
    client = openai.AsyncOpenAI(
        base_url=lab.url,
        api_key=lab.headers["Authorization"].split()[-1],
        http_client=openai.DefaultAsyncHttpxClient(verify=lab.tls, trust_env=False),
        max_retries=100,
    )

    async def roll_out(rng: random.Random) -> None:
        while True:
            length_s = min(rng.lognormvariate(math.log(median_s), 1.0), LONGEST_S)
            rollout = await segments.complete(
                client,
                prompt=rng.randbytes(PROMPT_TOKENS // 2).hex(),
                max_tokens=math.ceil(length_s / TOKEN_S),
                max_segments=100 if policy.continues else 1,
                token_interval_s=TOKEN_S,
            )
            rollouts.append(rollout)

    async with client:
        slots = gather_or_cancel(*(roll_out(random.Random(seed + slot)) for slot in range(SLOTS)))
        lags_s: list[float] = []
        await first_of(slots, asyncio.to_thread(_train, lab, swaps, lags_s))
    return rollouts, max(lags_s)


def _train(lab: Lab, swaps: int, lags_s: list[float]) -> None:
    """It goes on for a step more than is counted, so that the last rollouts meet their fate."""
    began_s, published_s = now_s(), dict[int, float]()
    for step in range(1, swaps + 2):
        while now_s() < began_s + step * STEP_S:
            served = lab.local.status(WORKER)["version"] if published_s else 0
            lags_s += [now_s() - published_s.pop(v) for v in list(published_s) if v <= served]
            time.sleep(0.05)
        version = lab.publish()
        published_s[version] = now_s()
    lags_s += [now_s() - at_s for at_s in published_s.values()]


def _waste(uses: list[Use], policy: Policy, began_s: float, ended_s: float) -> list[float]:
    """The shares of all slots' time that were idle, discarded, and spent on prompts seen before."""

    def within(start_s: float, end_s: float) -> float:
        return max(0.0, min(end_s, ended_s) - max(start_s, began_s)) / (ended_s - began_s) / SLOTS

    spent: dict[str, float] = defaultdict(float)
    for use in uses:
        spent["busy"] += within(use.began_s, use.ended_s)
        if use.is_continuation:
            spent["again"] += within(use.began_s, use.prefilled_s)
        if not (use.is_finished or policy.continues or policy.drain_s > LONGEST_S):
            spent["discarded"] += within(use.began_s, use.ended_s)
    return [1 - spent["busy"], spent["discarded"], spent["again"]]
