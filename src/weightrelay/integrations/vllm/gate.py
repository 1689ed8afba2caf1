"""Runs in vLLM's API server, between the `door` and vLLM's routes.

It knows the token of the load that the server holds, and lets out no byte of a reply to a request
that names another. A new server holds none. A load is one call, so it can't be left half done by a
lost message, and vLLM's development routes stay off.

A request that goes on across versions outlasts each load that follows the one before it. vLLM keeps
such a request and drops its cache, as it does when it is short of memory.
"""

import asyncio
import contextlib
import json
import logging
import os
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

from weightrelay.integrations.asgi import Message, Receive, Send, body_of, reply
from weightrelay.integrations.progress_lines import PROGRESS_HEADER
from weightrelay.integrations.streams import stall_s
from weightrelay.integrations.vllm import stepping
from weightrelay.integrations.vllm.generations import Generations
from weightrelay.integrations.vllm.progress import sending_progress
from weightrelay.integrations.vllm.routes import ROUTES
from weightrelay.integrations.vllm.spans import has_spans, sending_spans
from weightrelay.integrations.vllm.wire import (
    ABORT,
    ACROSS_HEADER,
    END_TOKEN,
    HELD,
    IS_SPLIT,
    LOAD,
    STALLED,
    TOKEN_HEADER,
    UNFIT,
    UNSKIPPED,
    public_name,
)

_VLLM_ROUTES = frozenset(["/v1/completions", "/v1/chat/completions", *ROUTES])
_POLL_S = 0.1

log = logging.getLogger(__name__)


class Gate:
    def __init__(self, app: Callable[[Message, Receive, Send], Awaitable[None]]) -> None:
        self._app = app
        self.step_timeout_s = 60.0  # Each call of the worker's tells its own.
        self.generations: Generations | None = None  # once vLLM is up
        self._token = ""
        self._followed = ""  # the token before it, if that load's requests go on
        self._break_count = 0  # of the loads that have ended every request
        self._loading = asyncio.Lock()
        self._sending = asyncio.Lock()
        self._ping: asyncio.Task[object] | None = None
        self._pinged_at_s = 0.0
        self._is_pausing = False  # A load is waiting for the last step on the old weights.
        # From the first load on, the processes of those on this host, with their `stepping` files.
        self._ranks: dict[int, int] = {}

    async def __call__(self, scope: Message, receive: Receive, send: Send) -> None:
        if scope["path"] in _VLLM_ROUTES:
            await self._generate(scope, receive, send)
        elif scope["path"] == ABORT:
            # Each ends at once with what it has, even while the core is in a long step. That is
            # safe under any load, since no name is used twice.
            await _engine(scope).abort(json.loads(await body_of(receive))["names"])
            await reply(send, 200, "null")
        elif call := _CALLS.get(scope["path"]):
            result = await call(_engine(scope), **json.loads(await body_of(receive)))
            await reply(send, 200, json.dumps(result))
        elif scope["path"] == HELD:
            # While the ranks copy, the core owes no answer.
            is_copying = self._loading.locked() and not self._is_pausing
            status = 200 if is_copying else self.health(_engine(scope))
            await reply(send, status, public_name(self._token))
        elif scope["path"] == LOAD:
            order = json.loads(await body_of(receive))
            async with self._loading:
                _route_to(order.get("adapter"), scope["app"].state.openai_serving_models)
                status, text = await self._load_unless_it_dies(_engine(scope), order)
                await reply(send, status, text)
        else:
            await reply(send, 404, "weightrelay does not serve this route")

    def health(self, engine: Any) -> int:
        """This process goes on answering while a device hangs. The core answers between steps."""
        if self._has_died(engine):
            return 503
        if self._ping is None or self._ping.done():
            self._ping = asyncio.create_task(engine.is_paused())
            self._pinged_at_s = time.monotonic()
        silent_s = time.monotonic() - self._pinged_at_s
        if silent_s >= self.step_timeout_s:
            return 503
        still_s = min(silent_s, time.monotonic() - stepping.moved_at_s(self._ranks))
        return STALLED if still_s >= stall_s(self.step_timeout_s) else 200

    def _has_died(self, engine: Any) -> bool:
        """vLLM tells of a rank's death only once it has stopped the others, some 10 s later."""
        return engine.errored or not all(map(_lives_in_our_group, self._ranks))

    async def _generate(self, scope: Message, receive: Receive, send: Send) -> None:
        headers = dict(scope["headers"])
        token = headers.get(TOKEN_HEADER.encode(), b"").decode()
        goes_on, break_count = ACROSS_HEADER.encode() in headers, self._break_count
        if not token or not (token == self._token or (goes_on and token == self._followed)):
            await reply(send, 409, "it does not hold the weights that were asked for")
            return

        async def send_while_held(message: Message) -> None:
            # A request may still be with the tokenizer while a load comes and goes.
            if break_count == self._break_count if goes_on else token == self._token:
                await send(message)
            if message.get("more_body"):
                await self._give_way()

        if goes_on and not has_spans():
            why = "this release of vLLM can't tell which version made a token"
            await reply(send, 400, f"{why}: leave out across_versions")
            return
        with contextlib.ExitStack() as stack:
            sending: Send = send_while_held
            if PROGRESS_HEADER.encode() in headers:
                sending = stack.enter_context(sending_progress(sending))
            if goes_on:
                sending = stack.enter_context(sending_spans(sending))
            await self._app(scope, receive, sending)

    async def _give_way(self) -> None:
        """Lets one stream go on for each turn of the event loop. vLLM would make, in one turn,
        events of all that came during the last. When the core is the quicker, the turns then grow
        until the worker's question goes unanswered, and the server is taken for dead."""
        async with self._sending:
            await asyncio.sleep(0)

    async def _load_unless_it_dies(self, engine: Any, order: Message) -> tuple[int, str]:
        """vLLM never answers a call that was waiting for its core when that died."""
        loading = asyncio.create_task(self._load(engine, **order))
        try:
            while not (await asyncio.wait([loading], timeout=_POLL_S))[0]:
                if self._has_died(engine):
                    return 500, "one of its processes has died"
                if self._is_pausing and self.health(engine) == 503:
                    return 500, "its core has made no progress for step_timeout_s"
            return loading.result()
        finally:
            loading.cancel()

    async def _load(
        self, engine: Any, path: str, token: str, follows: str | None = None, **more: object
    ) -> tuple[int, str]:
        # After a load that was refused, the requests that it was to continue are still paused.
        self._followed = follows if follows and follows == (self._token or self._followed) else ""
        self._break_count += not self._followed
        had_served, self._token = bool(self._token), ""
        config = engine.vllm_config
        # vLLM takes a connector that can't drop its cache for one that has.
        if (config.kv_transfer_config and config.kv_transfer_config.kv_connector) or (
            config.ec_transfer_config and config.ec_transfer_config.ec_connector
        ):
            return UNFIT, (
                "a connector could bring in a cache of other weights: leave out"
                " --kv-transfer-config, --kv-offloading-size and --ec-transfer-config"
            )
        if config.speculative_config and config.device_config.device_type == "cpu":
            return UNFIT, (
                "on a CPU, one request with top_k kills a vLLM that speculates: leave out"
                " --speculative-config"
            )
        try:
            self._is_pausing = had_served
            # This drops the prefix cache and each request's own, which are of the old weights.
            mode = "keep" if self._followed else "abort"
            await engine.pause_generation(mode=mode, clear_cache=True)
            self._is_pausing = False
            if self.generations:
                await self.generations.forget_old_version()
            if not self._ranks:
                ranks = await engine.collective_rpc("weightrelay_begin")
                self._ranks = {pid: fd for pid, fd in ranks if _lives_in_our_group(pid)}
            faults = await engine.collective_rpc("weightrelay_load", args=(path,), kwargs=more)
            if fault := next(filter(None, faults), None):
                return UNFIT, fault
            outcome, *_ = await engine.collective_rpc("weightrelay_outcome")
            if hasattr(engine, "update_weight_version"):  # Older releases lack it.
                await engine.update_weight_version(token)
            await engine.resume_generation()
        except Exception as error:
            log.exception("the load failed")
            return 500, str(error)
        self._token = token
        return 200, outcome


def _engine(scope: Message) -> Any:
    return scope["app"].state.engine_client


def _route_to(adapter: Message | None, models: Any) -> None:
    """vLLM picks a request's adapter by its `model`, and would take these for the bare base."""
    models.lora_requests.clear()
    if adapter and adapter["is_apart"]:
        from weightrelay.integrations.vllm.adapter_rank import request_for  # It imports vLLM.

        request = request_for(name := models.model_name(), adapter["folder"])
        models.lora_requests.update(dict.fromkeys([name, "", None], request))


def _lives_in_our_group(pid: int) -> bool:
    try:
        stat = Path(f"/proc/{pid}/stat").read_bytes()
    except (FileNotFoundError, ProcessLookupError):
        return False
    state, _, group, *_ = stat.rpartition(b")")[2].split()
    return state != b"Z" and int(group) == os.getpgrp()


async def _end_token(engine: Any) -> object:
    return engine.renderer.get_eos_token_id()


async def _is_split(engine: Any, prompts: list[list[int]], skips: bool) -> bool:
    """Whether the text of any ends with U+FFFD, as it does inside a character."""

    def look(tokenizer: Any) -> bool:
        texts = (tokenizer.decode(ids, skip_special_tokens=skips) for ids in prompts)
        with contextlib.suppress(OverflowError, TypeError, KeyError):  # vLLM refuses such ids.
            return any(text.endswith("\ufffd") for text in texts)
        return False

    tokenizer = engine.renderer.tokenizer
    return tokenizer is not None and await asyncio.to_thread(look, tokenizer)


async def _unskipped(engine: Any, lists: list[list[int]]) -> list[list[int]]:
    """Each list without the tokens that `skip_special_tokens` leaves out of a text."""

    def is_skipped(token: int) -> bool:
        texts = (tokenizer.decode([token], skip_special_tokens=it) for it in (True, False))
        with contextlib.suppress(OverflowError, TypeError, KeyError):  # vLLM refuses such ids.
            return not next(texts) and bool(next(texts))
        return False

    def look() -> list[list[int]]:
        skipped = set(filter(is_skipped, set().union(*lists)))
        return [[token for token in ids if token not in skipped] for ids in lists]

    tokenizer = engine.renderer.tokenizer
    return lists if tokenizer is None else await asyncio.to_thread(look)


_CALLS: dict[str, Callable[..., Awaitable[object]]] = {
    END_TOKEN: _end_token,
    IS_SPLIT: _is_split,
    UNSKIPPED: _unskipped,
}
