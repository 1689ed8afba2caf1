"""Spreads rollouts over the workers, and asks again after a failure. See journal/task-pages.md."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import AbstractAsyncContextManager, suppress
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

from weightrelay.client import segments
from weightrelay.client.latest import latest_number
from weightrelay.client.progress import Progress
from weightrelay.client.segments import Rollout
from weightrelay.config import load_cluster
from weightrelay.errors import BadConfig, Unavailable
from weightrelay.rollouts.balancer import LOST_S
from weightrelay.rollouts.finder import LOOK_EVERY_S, Finder, finding_at, finding_in, routers_in
from weightrelay.rollouts.gateway import Credentials, Misconfigured
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import first_of, map_bounded
from weightrelay.runtime.threads import run_apart

Prompt = str | list[int] | list[dict[str, Any]]  # text, token ids, or a chat's messages

_RETRY_S = 0.25
_WARN_EVERY_S = 30.0
_RUN_SHARE = 0.1
_AT_ONCE = 512  # Each is a connection, and a process may often have only 1,024 files open.


class Workers:
    """All of a cluster's workers, listed or not."""

    def __init__(
        self,
        config: str | Path | Sequence[str],
        *,
        api_key: str | None = None,
        patience_s: float = 900.0,
    ) -> None:
        """`config` is the path of cluster.toml, which needs the trainer's keys and the API key
        beside it. Or it is the URL of a router, or a list of those, which need only `api_key`.

        `patience_s` is for how long a rollout is tried again. Engines take minutes to start.
        """
        self._routers, self._api_key = routers_in(config), api_key
        self._patience_s = patience_s
        self.config = self._published_to = None
        # These workers get no more rollouts. Each address has the reason. `LogprobCheck` adds them.
        self.excluded: dict[str, str] = {}
        if isinstance(config, str | Path) and not self._routers:
            if api_key:
                raise BadConfig("api_key goes with a router's URL: cluster.toml has keys/client")
            self.config = Path(config).absolute()
            self._published_to = self.config.resolve()  # A link may lead elsewhere later.
            Credentials(load_cluster(config).keys_dir)

    def finding(self) -> AbstractAsyncContextManager[Finder]:
        """Opens the connections to the relays, the routers and the workers."""
        if self.config is None:
            return finding_at(self._routers, self._api_key, self.excluded)
        return finding_in(load_cluster(self.config), self.excluded)

    def one_by_one(self, finder: Finder) -> Callable[[Prompt, dict[str, Any]], Awaitable[Rollout]]:
        """Returns a function that makes one rollout from a prompt and a request's other fields.
        The caller keeps `finder.watch` running."""
        batch = _Batch(finder, {}, self._patience_s)
        return lambda prompt, options: batch.finish(prompt, {"model": finder.model} | options)

    def generate(
        self,
        prompts: Iterable[Prompt],
        *,
        min_version: int | None = None,
        max_tokens: int,
        **options: Any,
    ) -> list[Rollout]:
        """One finished rollout for each prompt, in order, with its token ids and logprobs.

        Every token is of `min_version` or a later one. By default that is the version that this
        process published last. `options` are the request's other fields.
        A `seed` is the first prompt's, and rises by one with each, so that equal prompts differ.
        """
        batch = self.agenerate(prompts, min_version=min_version, max_tokens=max_tokens, **options)
        return run_apart(batch)

    async def agenerate(
        self,
        prompts: Iterable[Prompt],
        *,
        min_version: int | None = None,
        max_tokens: int,
        **options: Any,
    ) -> list[Rollout]:
        """`generate`, for a caller that has an event loop."""
        if isinstance(prompts, str):
            raise BadConfig("give a list of prompts, even of one")
        extra = options.pop("extra_body", None) or {}
        minimums = min_version, *(it.get("min_weights_version") for it in (extra, options))
        min_version = max((it for it in minimums if it is not None), default=None)
        if min_version is None:
            if self._published_to is None:
                raise BadConfig(
                    "a router's URL names no cluster's newest version: give min_version"
                )
            min_version = await latest_number(self._published_to)
        async with self.finding() as finder:
            options = {"model": finder.model} | extra | options
            options |= {"min_weights_version": min_version, "max_tokens": max_tokens}
            return await _Batch(finder, options, self._patience_s).run(list(prompts))


class _Requests:
    """Those of one rollout, as much of OpenAI's client as `segments` uses.

    Each that fails is sent to another worker, so a rollout that was cut, or whose worker died,
    keeps its tokens. Starting it again would favour short replies, as they are cut less often.
    """

    def __init__(
        self, send: Callable[["_Requests", str, object], Awaitable[object]], patience_s: float
    ) -> None:
        self._send, self._patience_s = send, patience_s
        self.worker: str | None = None  # the last one, which has the tokens in its cache
        self.failure, self.deadline_s = "", now_s() + patience_s
        self.placed_at_s = 0.0  # when it got that worker
        self.token_count = 0  # since it last started again
        self._most_tokens = 0  # that it has had at a failure

    def with_options(self, **_: object) -> None:
        raise BadConfig("Workers takes no timeout, extra_query or extra_headers: leave them out")

    async def post(self, route: str, *, body: object, cast_to: object) -> object:
        return await self._send(self, route, body)

    def count_tokens_in(self, reply: Any) -> None:
        with suppress(LookupError, TypeError):  # `segments` judges such a reply.
            self.token_count += len(reply["choices"][0]["token_ids"])

    def note_failure(self, failure: str) -> None:
        """Patience begins anew at the first, which may come late in a long rollout, and whenever
        the rollout has got further than before. Any other long run between two failures uses up
        only a share of it, so that endless ones still end."""
        if self.failure and self.token_count <= self._most_tokens:
            self.deadline_s += max(0, now_s() - self.placed_at_s - _RUN_SHARE * self._patience_s)
        else:
            self.deadline_s, self._most_tokens = now_s() + self._patience_s, self.token_count
        self.failure, self.worker = failure, None


class _Batch:
    def __init__(self, finder: Finder, options: dict[str, Any], patience_s: float) -> None:
        self._finder, self._balancer = finder, finder.balancer
        self._options, self._patience_s = options, patience_s
        self._warn_at_s = now_s() + _WARN_EVERY_S

    async def run(self, prompts: list[Prompt]) -> list[Rollout]:
        made: dict[int, Rollout] = {}

        async def make(number: int) -> None:
            seed = self._options.get("seed")
            options = self._options | ({} if seed is None else {"seed": seed + number})
            made[number] = await self.finish(prompts[number], options)

        await first_of(map_bounded(range(len(prompts)), make, width=_AT_ONCE), self._finder.watch())
        return [made[number] for number in range(len(prompts))]

    async def finish(self, prompt: Prompt, options: dict[str, Any]) -> Rollout:
        given: Any = prompt
        if given and isinstance(given[0], dict):
            roll_out = partial(segments.chat, messages=given, logprobs=True)
        else:
            roll_out = partial(segments.complete, prompt=given, logprobs=0)
        requests: Any = _Requests(self._send, self._patience_s)
        await self._worker_for(requests)
        while (rollout := await roll_out(requests, **options)).finish_reason == "abort":
            if requests.worker:  # Otherwise it has failed, which has been noted.
                self._balancer.rest(requests.worker, now_s(), is_misconfigured=False)
                requests.note_failure(f"{requests.worker}: it has cut the rollout short")
            requests.token_count = 0
            await self._pause(requests)
        return rollout

    async def _send(self, requests: _Requests, route: str, body: Any) -> object:
        balancer, can_go_on = self._balancer, segments.can_use_progress(route, body)
        while True:
            worker, progress = await self._worker_for(requests), Progress()
            balancer.running[worker] += 1
            try:
                reply = self._finder.gateway(worker).post(
                    route, body, progress if can_go_on else None
                )
                made = await first_of(reply, self._loss_of(worker))
                balancer.note_accepted(worker)
                if not route.endswith("/decode"):
                    requests.count_tokens_in(made)
                return _made_by(worker, made)
            except Unavailable as error:
                is_misconfigured = isinstance(error, Misconfigured)
                balancer.rest(worker, now_s(), is_misconfigured=is_misconfigured)
                if segments.is_optional(route, body):
                    raise
                if is_misconfigured and self._is_hopeless():
                    raise BadConfig(f"{worker}: {error}") from None
                requests.count_tokens_in(progress.as_cut_reply())
                requests.note_failure(f"{worker}: {error}")
                if progress.length:
                    return _made_by(worker, progress.as_cut_reply())
            finally:
                balancer.running[worker] -= 1
            await self._pause(requests)

    async def _worker_for(self, requests: _Requests) -> str:
        if requests.worker:
            return requests.worker
        while not (worker := self._balancer.choose(now_s())):
            await self._pause(requests)
        requests.worker, requests.placed_at_s = worker, now_s()
        return worker

    async def _pause(self, requests: _Requests) -> None:
        """Before another try, if there is patience for one."""
        if now_s() > requests.deadline_s:
            why = self._why(requests.failure)
            raise Unavailable(f"no worker gave a rollout within {self._patience_s:g} s {why}")
        if now_s() >= self._warn_at_s:
            self._warn_at_s = now_s() + _WARN_EVERY_S
            logger.warning("a rollout is waiting for a worker %s", self._why(requests.failure))
        await asyncio.sleep(_RETRY_S)

    def _is_hopeless(self) -> bool:
        """If no worker of any region knows the key or the model, the fault is the trainer's."""
        return self._finder.has_asked_all and self._balancer.all_are_misconfigured(now_s())

    def _why(self, failure: str) -> str:
        reasons = [failure or self._balancer.why_none(now_s()), *self._finder.errors]
        return f"({'; '.join(reasons[:3])}): see `weightrelay status --all`"

    async def _loss_of(self, worker: str) -> NoReturn:
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            if self._balancer.is_lost(worker, now_s()):
                raise Unavailable(f"neither it nor a relay has told of it for {LOST_S:g} s")


def _made_by(worker: str, reply: object) -> object:
    return reply | {segments.MADE_BY: [worker]} if isinstance(reply, dict) else reply
