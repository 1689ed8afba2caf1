"""Runs in vLLM's API server, as the middleware that its command line names.

A server may outlive its worker, and others may reach its port. So this decides who gets as far as
the `gate`: one worker at a time, with the server's key. Anyone else with the key gets the routes
that read, and without it only the server's health.

The server's *epoch* is random at its start, and then the name of the last load that began. Each
load must name it. So no load reaches another server than the worker has examined, or comes late, or
follows one that the worker doesn't know of.
"""

import asyncio
import json
import math
import secrets
import sys
import time
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from weightrelay.integrations.asgi import Message, Receive, Send, again, body_of, reply
from weightrelay.integrations.reference import Question, reference_in
from weightrelay.integrations.vllm.byte_fallback import keep_invalid_bytes
from weightrelay.integrations.vllm.chat_logprobs import ChatLogprobs, take_over_logprobs
from weightrelay.integrations.vllm.description import Start, keys_of
from weightrelay.integrations.vllm.failures import Failures
from weightrelay.integrations.vllm.features import render_masks
from weightrelay.integrations.vllm.gate import Gate
from weightrelay.integrations.vllm.generations import Generations
from weightrelay.integrations.vllm.queues import Queues, use_queues
from weightrelay.integrations.vllm.routes import READS
from weightrelay.integrations.vllm.short_prompts import ShortPrompts
from weightrelay.integrations.vllm.wire import (
    CHECKED,
    CHECKSUMS,
    COMPARE_FILES,
    DESCRIBE,
    EPOCH_HEADER,
    FIT,
    LOAD,
    PREPARE,
    RANK,
    REFERENCE,
    STAGE,
    STEP_TIMEOUT_HEADER,
    SUFFICES,
    TAKEN,
    TENSORS,
    UNMOVED,
    UNTESTED,
    VERDICT,
    WORKER_HEADER,
    Description,
    public_name,
)

_CLAIM_S = 15.0  # A worker asks every second, and at least every 10 s while its loads fail.
_POLL_S = 0.02
_HEALTH = ("/health", "/ping")
_READS = frozenset([*READS, "/v1/models"])


class Door:
    def __init__(self, app: Callable[[Message, Receive, Send], Awaitable[None]]) -> None:
        self._app, self._gate = app, Gate(Failures(ShortPrompts(Queues(ChatLogprobs(app)))))
        self._epoch = secrets.token_hex(16)
        self._start: Start | None = None
        self._worker, self._heard_at_s = "", -math.inf
        self._is_loading = self._is_checked = False
        self._abandoned_at_s = math.inf  # since when a worker has waited for an earlier load to end
        # What the ranks hold. They are asked again only after a load that may have changed it.
        self._weights: str | None = None

    async def __call__(self, scope: Message, receive: Receive, send: Send) -> None:
        if scope["type"] == "lifespan":
            self._start = await asyncio.to_thread(Start, scope["app"].state)
            await self._start.add_ranks_variables(_engine(scope))
            self._gate.generations = Generations(scope["app"].state)
            _correct(scope["app"].state)
            await self._app(scope, receive, send)
        elif scope["type"] != "http":
            await send({"type": "websocket.close"})
        elif scope["path"] in _HEALTH and self._needs_restart(_engine(scope)):
            await reply(send, 503, "it hangs, or a load has broken its model: restart it")
        elif scope["path"] in _HEALTH or (scope["path"] in _READS and not _lacks_key(scope)):
            await self._app(scope, receive, send)
        elif refusal := self._refusal(scope):
            await reply(send, *refusal)
        elif scope["path"] == LOAD:
            await self._load(scope, receive, send)
        elif call := _CALLS.get(scope["path"]):
            result = await call(self, _engine(scope), await body_of(receive))
            await reply(send, 200, msgspec.json.encode(result).decode())
        else:
            await self._gate(scope, receive, send)

    def _needs_restart(self, engine: Any) -> bool:
        """Whoever started the server watches its /health."""
        if self._is_loading:
            return time.monotonic() - self._abandoned_at_s > self._gate.step_timeout_s
        return self._weights == "broken" or self._gate.health(engine) == 503

    def _refusal(self, scope: Message) -> tuple[int, str] | None:
        arguments = scope["app"].state.args
        if not (worker := _header(scope, WORKER_HEADER)):
            return 403, "this server's weights change, so ask its weightrelay worker instead"
        if not (keys_of(arguments) or arguments.uds):
            return 401, "anyone could change its weights: start it with VLLM_API_KEY, or --uds"
        if _lacks_key(scope):
            return 401, "it has another API key: check api_key_file in [engine.options]"
        if worker != self._worker and time.monotonic() - self._heard_at_s < _CLAIM_S:
            return TAKEN, f"it is in use by {self._worker}: give each worker a server of its own"
        self._worker, self._heard_at_s = worker, max(self._heard_at_s, time.monotonic())
        self._gate.step_timeout_s = float(_header(scope, STEP_TIMEOUT_HEADER))
        return None

    async def _load(self, scope: Message, receive: Receive, send: Send) -> None:
        """It runs to its end even if the worker has gone, so the model is whole for the next."""
        body = await body_of(receive)
        token = json.loads(body)["token"]
        if self._is_loading or _header(scope, EPOCH_HEADER) != self._epoch:
            await reply(send, 409, "it has been restarted, or has been given another load")
            return

        async def send_and_note(message: Message) -> None:
            if message.get("status", 200) != 200 or self._weights != "loaded":
                self._weights = None
            await send(message)

        self._epoch, self._is_loading, self._heard_at_s = public_name(token), True, math.inf
        try:
            await self._gate(scope, again(body, receive), send_and_note)
        finally:
            self._is_loading, self._abandoned_at_s = False, math.inf
            self._heard_at_s = time.monotonic()

    async def _describe(self, engine: Any, _: bytes) -> Description:
        assert self._start is not None
        told = self._start.description
        if self._is_loading:
            self._abandoned_at_s = min(self._abandoned_at_s, time.monotonic())
        elif self._weights is None and not told.fault:
            try:
                held = await engine.collective_rpc("weightrelay_weights")
            except Exception as error:  # vLLM passes on only the text of a rank's error.
                why = f"its ranks don't answer as {RANK} or a subclass of it would: {error}"
                return msgspec.structs.replace(told, fault=why)
            self._weights = "broken" if "broken" in held else held[0]
        weights = "loading" if self._is_loading else self._weights or ""
        return msgspec.structs.replace(
            told, epoch=self._epoch, weights=weights, is_checked=self._is_checked
        )

    async def _prepare(self, engine: Any, body: bytes) -> str:
        """Says why a rank can't read the buffer, if so. Each maps it on a thread, and steps on."""
        given = (json.loads(body),)
        while None in (said := await engine.collective_rpc("weightrelay_prepare", args=given)):
            await asyncio.sleep(_POLL_S)
        return str(max(said))

    async def _verdict(self, engine: Any, body: bytes) -> str | None:
        """Says whether the ranks take patches of a layout, as `engines.patches.Ranks` asks."""
        said = await _ask_every_rank(engine, "weightrelay_verdict", json.loads(body))
        return next(filter(None, said), None if None in said else "")

    async def _stage(self, engine: Any, body: bytes) -> bool:
        """Says whether any rank is still staging the patch. Each does so on a thread."""
        return any(await _ask_every_rank(engine, "weightrelay_stage", json.loads(body)))

    async def _suffices(self, engine: Any, body: bytes) -> bool:
        """Says whether all ranks have staged the patch, and need nothing from the buffer."""
        return all(await _ask_every_rank(engine, "weightrelay_suffices", json.loads(body)))

    async def _compare_files(self, _: Any, body: bytes) -> str | None:
        assert self._start is not None
        return await self._start.differing_file(msgspec.json.decode(body, type=dict[str, bytes]))

    async def _fit(self, _: Any, body: bytes) -> object:
        return await Start.fit(**json.loads(body))

    async def _reference(self, _: Any, body: bytes) -> object:
        return await reference_in(sys.executable, {}, msgspec.json.decode(body, type=Question))

    async def _checksums(self, engine: Any, _: bytes) -> dict[str, int]:
        return _by_rank(await _ask_every_rank(engine, "weightrelay_checksums"))

    async def _tensors(self, engine: Any, _: bytes) -> dict[str, int]:
        return _by_rank(await _ask_every_rank(engine, "weightrelay_tensors"))

    async def _unmoved(self, engine: Any, _: bytes) -> list[str]:
        return sorted(set().union(*await engine.collective_rpc("weightrelay_unmoved")))

    async def _untested(self, engine: Any, _: bytes) -> str:
        return str(max(await engine.collective_rpc("weightrelay_untested")))

    async def _note_checked(self, _: Any, body: bytes) -> None:
        """Only a start gives the self-check its reference, so a later worker couldn't repeat it."""
        assert self._start is not None
        self._is_checked |= json.loads(body) == self._start.description.server_id


_CALLS: dict[str, Callable[[Door, Any, bytes], Awaitable[object]]] = {
    DESCRIBE: Door._describe,
    PREPARE: Door._prepare,
    VERDICT: Door._verdict,
    STAGE: Door._stage,
    SUFFICES: Door._suffices,
    COMPARE_FILES: Door._compare_files,
    FIT: Door._fit,
    REFERENCE: Door._reference,
    CHECKSUMS: Door._checksums,
    TENSORS: Door._tensors,
    UNMOVED: Door._unmoved,
    UNTESTED: Door._untested,
    CHECKED: Door._note_checked,
}


async def _ask_every_rank(engine: Any, method: str, *given: object) -> list[Any]:
    """With data parallelism, vLLM's usual call drops the answers of all but its first engine."""
    client = getattr(engine, "engine_core", None)
    if (ask_all := getattr(client, "call_utility_all_async", None)) is None:  # in older releases
        return list(await engine.collective_rpc(method, args=given))
    return [it for own in await ask_all("collective_rpc", method, None, given, None) for it in own]


def _by_rank(answers: list[dict[str, int]]) -> dict[str, int]:
    ranks = enumerate(answers)
    return {f"{name} on rank {rank}": it for rank, own in ranks for name, it in own.items()}


def _correct(state: Any) -> None:
    """vLLM has no hooks for these."""
    keep_invalid_bytes()
    render_masks()
    use_queues(state.engine_client.renderer)
    if chats := getattr(state, "openai_serving_chat", None):
        take_over_logprobs(chats)


def _engine(scope: Message) -> Any:
    return scope["app"].state.engine_client


def _lacks_key(scope: Message) -> bool:
    given = _header(scope, "authorization").encode()
    keys = [f"Bearer {key}".encode() for key in keys_of(scope["app"].state.args)]
    return bool(keys) and not any(secrets.compare_digest(given, key) for key in keys)


def _header(scope: Message, name: str) -> str:
    return str(dict(scope["headers"]).get(name.encode(), b"").decode(errors="replace"))
