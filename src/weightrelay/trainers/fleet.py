"""Gets a framework its rollouts from the fleet, one request at a time, and scores for its check.

A framework asks for rollouts in other processes than those that publish, and has no way to tell
them a version. So each request names the head of a read of the log that began after the request
came. The framework has waited for its last update's commit, so no older weights can answer.
"""

import asyncio
import secrets
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple, NoReturn, TypeVar

from weightrelay.client.segments import Rollout, Segment
from weightrelay.config import load_cluster
from weightrelay.errors import BadConfig, Unavailable
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.manifest import Entry
from weightrelay.rollouts.survey import plain_caches, survey
from weightrelay.rollouts.workers import Workers
from weightrelay.runtime.retries import retry
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.storage.stores import Stores

T = TypeVar("T")

_READ_GAP_S = 0.02  # All requests that come meanwhile share one read of the log.
_ASKED_ABOUT_CACHES = 32


class _Answer(NamedTuple):
    head: Entry
    roll_out: Callable[[list[int], dict[str, Any]], Awaitable[Rollout]]


class Fleet:
    """All calls of one event loop share its connections, and its count of each worker's load."""

    def __init__(self, config: str, *, patience_s: float = 900.0) -> None:
        self._config, self._patience_s = config, patience_s
        self._workers = Workers(config, patience_s=patience_s)
        engine = load_cluster(config).engine
        self._is_sglang = engine is not None and engine.kind == "sglang"
        self._keeper: asyncio.Task[NoReturn] | None = None

    async def generate(
        self, prompt_ids: list[int], *, wants_experts: bool = False, **options: Any
    ) -> Rollout:
        """Make one finished rollout. Each of its segments has the step of its weights."""
        if wants_experts and self._is_sglang:  # vLLM is told when it starts.
            options["return_routed_experts"] = True
        head, roll_out = await self._ask()
        options |= {"min_weights_version": head.version}
        rollout = await self._while_kept(roll_out(list(prompt_ids), options))
        if wants_experts and rollout.routed_experts is None:
            raise BadConfig(
                "a worker gave no routed experts: start its engine with"
                " --enable-return-routed-experts, or turn routing replay off"
            )
        if unknown := [it.version for it in rollout.segments if it.step is None]:
            raise BadConfig(f"version {unknown[0]} has no step: let only the framework publish")
        return rollout

    async def score(self, ids: list[int]) -> tuple[int | None, list[float]]:
        """Return the head's step, and one worker's logprobs of all tokens but the first."""

        def choose(serving: list[str]) -> list[str]:
            return [secrets.choice(serving)] if serving else []

        head, _ = await self._ask()
        found = await survey(self._workers, [ids], head.version, head.hash, choose)
        for [logprobs] in found.logprobs.values():
            return found.step, logprobs
        raise Unavailable(found.failure)

    async def has_plain_caches(self) -> bool:
        """Tell whether a sample of the workers all keep their caches in 16 bits or more."""
        told = await plain_caches(self._workers, lambda it: it[:_ASKED_ABOUT_CACHES])
        return bool(told) and all(told.values())

    async def _ask(self) -> _Answer:
        loop = asyncio.get_running_loop()
        if self._keeper is None or self._keeper.done() or self._keeper.get_loop() is not loop:
            self._asking = asyncio.Queue[asyncio.Future[_Answer]]()
            self._keeper = loop.create_task(self._keep(self._asking))
        self._asking.put_nowait(answer := asyncio.Future[_Answer]())
        return await self._while_kept(answer)

    async def _while_kept(self, work: Awaitable[T]) -> T:
        """The keeper ends only by an error, which every caller then raises."""
        assert self._keeper
        return await first_of(work, asyncio.shield(self._keeper))

    async def _keep(self, asking: asyncio.Queue[asyncio.Future[_Answer]]) -> NoReturn:
        async def answer_all(stores: Stores) -> None:
            while True:
                waiting = [await asking.get()]
                waiting += [asking.get_nowait() for _ in range(asking.qsize())]
                if (head := (await retry(stores.read_head, self._patience_s)).head) is None:
                    raise Unavailable("nothing is published: update the weights before a rollout")
                for answer in waiting:
                    if not answer.done():
                        answer.set_result(_Answer(head, roll_out))
                await asyncio.sleep(_READ_GAP_S)

        cluster = load_cluster(self._config)
        keys = Keyring.any_of(cluster, Role.TRAINER, Role.OPERATOR)
        async with Client(cluster, keys) as client, self._workers.finding() as finder:
            roll_out, stores = self._workers.one_by_one(finder), Stores(cluster, client)
            try:
                await gather_or_cancel(answer_all(stores), finder.watch())
            finally:
                await stores.close()
        raise AssertionError("only an error ends those")


def spans_of(rollout: Rollout) -> list[dict[str, Any]]:
    """Return the rollout's tags in the form of a reply's `weights_spans`."""

    def span(it: Segment, start: int) -> dict[str, Any]:
        tag = {"version": it.version, "hash": it.hash, "step": it.step, "run": it.run}
        return tag | {"start": start, "end": start + len(it.token_ids)}

    spans: list[dict[str, Any]] = []
    for segment in rollout.segments:
        spans.append(span(segment, spans[-1]["end"] if spans else 0))
    return spans
