"""Finds the workers through their relays, spreads rollouts over them, and asks again after a
failure. See journal/task-pages.md."""

import asyncio
import json
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

import aiohttp

from weightrelay.client import segments
from weightrelay.client.segments import Rollout
from weightrelay.client.trust import worker_tls
from weightrelay.codec import packing
from weightrelay.config import Cluster, load_cluster
from weightrelay.errors import BadConfig, Rejected, Unavailable, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol import messages
from weightrelay.protocol.reports import MAX_REPORT_BYTES, RegistryReport
from weightrelay.rollouts.balancer import LOST_S, Balancer
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import first_of, map_bounded
from weightrelay.runtime.threads import run_apart

Prompt = str | list[int] | list[dict[str, Any]]  # text, token ids, or a chat's messages

_LOOK_EVERY_S = 3.0
_RETRY_S = 0.25
_WARN_EVERY_S = 30.0
_AT_ONCE = 512  # Each is a connection, and a process may often have only 1,024 files open.


class Workers:
    """All of a cluster's workers, listed or not. It needs the trainer's keys and the API key."""

    def __init__(self, config: str | Path, *, patience_s: float = 900.0) -> None:
        """`patience_s` is for how long a rollout is tried again. Engines take minutes to start."""
        self._config, self._patience_s = config, patience_s
        _authorization(load_cluster(config))

    def generate(
        self, prompts: Iterable[Prompt], *, min_version: int, max_tokens: int, **options: Any
    ) -> list[Rollout]:
        """One finished rollout for each prompt, in order, with its token ids and logprobs.

        Every token is of `min_version` or a later one. `options` are the request's other fields.
        A `seed` is the first prompt's, and rises by one with each, so that equal prompts differ.
        """
        batch = self.agenerate(prompts, min_version=min_version, max_tokens=max_tokens, **options)
        return run_apart(batch)

    async def agenerate(
        self, prompts: Iterable[Prompt], *, min_version: int, max_tokens: int, **options: Any
    ) -> list[Rollout]:
        """`generate`, for a caller that has an event loop."""
        if isinstance(prompts, str):
            raise BadConfig("give a list of prompts, even of one")
        cluster = load_cluster(self._config)
        options = (options.pop("extra_body", None) or {}) | options
        options.setdefault("model", cluster.engine.model if cluster.engine else "policy")
        options |= {"min_weights_version": min_version, "max_tokens": max_tokens}
        keys, headers = (
            Keyring.any_of(cluster, Role.TRAINER, Role.OPERATOR),
            _authorization(cluster),
        )
        trust = worker_tls(cluster.keys_dir / "trust/ca.pem") if cluster.keys_dir else None
        async with (
            Client(cluster, keys) as client,
            aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=trust or True, limit=0),
                headers=headers,
                timeout=aiohttp.ClientTimeout(sock_connect=LOST_S),
            ) as session,
        ):
            return await _Batch(client, session, options, self._patience_s).run(list(prompts))


class _Batch:
    def __init__(
        self,
        client: Client,
        session: aiohttp.ClientSession,
        options: dict[str, Any],
        patience_s: float,
    ) -> None:
        self._client, self._session = client, session
        self._options, self._patience_s = options, patience_s
        self._balancer = Balancer()
        self._relay_errors: dict[str, str] = {}
        self._warn_at_s = now_s() + _WARN_EVERY_S

    async def run(self, prompts: list[Prompt]) -> list[Rollout]:
        made: dict[int, Rollout] = {}

        async def make(number: int) -> None:
            seed = self._options.get("seed")
            options = self._options | ({} if seed is None else {"seed": seed + number})
            made[number] = await self._finish(prompts[number], options)

        watches = (self._watch(relay.address) for relay in self._client.cluster.relays)
        await first_of(map_bounded(range(len(prompts)), make, width=_AT_ONCE), *watches)
        return [made[number] for number in range(len(prompts))]

    async def _watch(self, relay: str) -> NoReturn:
        while True:
            try:
                reply = await self._client.request(relay, "GET", "/report", timeout_s=LOST_S / 2)
                report = packing.unpack(memoryview(reply), MAX_REPORT_BYTES, "a relay's report")
                self._balancer.hear(messages.decode(report, RegistryReport).rows, now_s())
                self._relay_errors.pop(relay, None)
            except WeightRelayError as error:
                self._relay_errors[relay] = str(error)
            await asyncio.sleep(_LOOK_EVERY_S)

    async def _finish(self, prompt: Prompt, options: dict[str, Any]) -> Rollout:
        """Patience begins anew at the first failure, which may come late in a long rollout."""
        balancer, failure, deadline_s = self._balancer, "", now_s() + self._patience_s
        while True:
            if worker := balancer.choose(now_s()):
                balancer.running[worker] += 1
                try:
                    return await first_of(self._ask(worker, prompt, options), self._loss_of(worker))
                except Unavailable as error:
                    balancer.rest(worker, now_s())
                    deadline_s = deadline_s if failure else now_s() + self._patience_s
                    failure = f"{worker}: {error}"
                finally:
                    balancer.running[worker] -= 1
            if now_s() > deadline_s:
                raise Unavailable(
                    f"no worker gave a rollout within {self._patience_s:g} s {self._why(failure)}"
                )
            if now_s() >= self._warn_at_s:
                self._warn_at_s = now_s() + _WARN_EVERY_S
                logger.warning("a rollout is waiting for a worker %s", self._why(failure))
            await asyncio.sleep(_RETRY_S)

    def _why(self, failure: str) -> str:
        reasons = [failure or self._balancer.why_none(now_s()), *self._relay_errors.values()]
        return f"({'; '.join(reasons[:3])}): see `weightrelay status --all`"

    async def _ask(self, worker: str, prompt: Prompt, options: dict[str, Any]) -> Rollout:
        gateway: Any = _Gateway(self._session, self._client.url(worker))
        given: Any = prompt
        if given and isinstance(given[0], dict):
            roll_out = partial(segments.chat, messages=given, logprobs=True)
        else:
            roll_out = partial(segments.complete, prompt=given, logprobs=0)
        rollout = await roll_out(gateway, **options)
        if rollout.finish_reason == "abort":
            raise Unavailable("it has cut the rollout short")
        return rollout

    async def _loss_of(self, worker: str) -> NoReturn:
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            if self._balancer.is_lost(worker, now_s()):
                raise Unavailable(f"no relay has told of it for {LOST_S:g} s")


class _BadRequest(Rejected):
    status_code = 400  # by which `segments` knows a refusal


class _Gateway:
    """As much of OpenAI's client as `segments` uses, so that a trainer needn't install that."""

    def __init__(self, session: aiohttp.ClientSession, url: str) -> None:
        self._session, self._url = session, url

    async def post(self, route: str, *, body: object, cast_to: object) -> object:
        try:
            async with self._session.post(f"{self._url}/v1{route}", json=body) as reply:
                status, text = reply.status, await reply.text()
        except (aiohttp.ClientError, OSError) as error:
            raise Unavailable(str(error)) from None
        if status == 200:
            return json.loads(text)
        if status >= 500:
            raise Unavailable(text)
        if status in (401, 404):
            raise BadConfig(f"{self._url}: {text}: check the API key, and the workers' [engine]")
        raise _BadRequest(f"{self._url}: {text}")


def _authorization(cluster: Cluster) -> dict[str, str]:
    if cluster.keys_dir is None:
        return {}
    try:
        key = (cluster.keys_dir / "client/api-key").read_text().strip()
    except OSError as error:
        raise BadConfig(f"no API key ({error}): copy it from where `init` ran") from None
    return {"Authorization": f"Bearer {key}"}
