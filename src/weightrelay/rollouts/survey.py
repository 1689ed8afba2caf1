"""Asks several workers for the logprobs of the same sequences, on one version, and about their
caches."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

import msgspec

from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.rollouts.workers import Workers
from weightrelay.runtime.clock import now_s

_TIMEOUT_S = 120.0  # for one worker to load the version and to score every sequence
_CACHE_TIMEOUT_S = 10.0


@dataclass
class Survey:
    # For each worker that answered, and each sequence, the logprobs of all tokens but the first.
    logprobs: dict[str, list[list[float]]] = field(default_factory=dict)
    present: list[str] = field(default_factory=list)  # all workers, whether asked or not
    failure: str = ""  # why a worker gave no answer
    step: int | None = None  # of the weights that answered


async def survey(
    workers: Workers,
    sequences: Sequence[list[int]],
    number: int,
    version_hash: str,
    choose: Callable[[list[str]], list[str]],
) -> Survey:
    """Ask the workers that `choose` picks among those that serve. An answer counts only if it came
    from weights with that hash, which a worker waits for if it is not yet at version `number`."""
    found, body = Survey(), dict[str, Any](return_text=False)
    # SGLang scores a prompt only for a request that also asks for the likeliest token.
    body |= {"echo": True, "logprobs": 1, "max_tokens": 1, "min_weights_version": number}

    async def ask(worker: str) -> None:
        try:
            async with asyncio.timeout(_TIMEOUT_S):
                asked = body | {"model": finder.model, "prompt": sequences}
                reply: Any = await finder.gateway(worker).post("/completions", asked)
            found.logprobs[worker] = _read(reply, sequences, version_hash)
            found.step = reply.get("weights_step")
        except (WeightRelayError, TimeoutError) as error:
            found.failure = f"{worker}: {str(error) or 'it did not answer in time'}"

    async with workers.finding() as finder:
        balancer = await finder.look_once()
        found.present = balancer.present(now_s())
        if not (serving := balancer.serving(now_s())):
            found.failure = balancer.why_none(now_s())
        await asyncio.gather(*map(ask, choose(serving)))
    return found


async def plain_caches(
    workers: Workers, choose: Callable[[list[str]], list[str]]
) -> dict[str, bool]:
    """Ask the workers that `choose` picks whether their KV cache has 16 bits or more. The answer
    is False for one that doesn't say."""

    async def ask(worker: str) -> bool:
        with suppress(WeightRelayError, TimeoutError, LookupError, TypeError, ValueError):
            async with asyncio.timeout(_CACHE_TIMEOUT_S):
                return (await finder.gateway(worker).model())["has_plain_cache"] is True
        return False

    async with workers.finding() as finder:
        balancer = await finder.look_once()
        asked = choose(balancer.present(now_s()))
        return dict(zip(asked, await asyncio.gather(*map(ask, asked)), strict=True))


def _read(reply: Any, sequences: Sequence[list[int]], version_hash: str) -> list[list[float]]:
    with suppress(LookupError, TypeError, msgspec.ValidationError):
        if reply["weights_hash"] != version_hash:
            raise Unavailable(f"it had gone on to version {reply['weights_version']}")
        given = {it["index"]: it["logprobs"]["token_logprobs"] for it in reply["choices"]}
        found = [given[at][1 : len(it)] for at, it in enumerate(sequences)]
        if [len(it) + 1 for it in found] == list(map(len, sequences)):
            return msgspec.convert(found, list[list[float]])
    raise Unavailable("its engine gives no logprobs for a prompt")
