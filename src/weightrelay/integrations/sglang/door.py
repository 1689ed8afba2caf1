"""Runs in SGLang's API server, and keeps its key from putting other weights under a version's tag.

The worker knows its load by the server's label, and its adapter by name. Anyone with the key can
read those. So the server takes only a hash of the name that a caller gives, which nobody else can
give again. A load first drops the old label, since it may fail half way. All other ways to change
the model are shut.
"""

import asyncio
import json
import secrets
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, Literal

import msgspec

from weightrelay.integrations.asgi import Message, Receive, Send, again, body_of, reply
from weightrelay.integrations.progress_lines import PROGRESS_HEADER
from weightrelay.integrations.sglang.progress import with_progress
from weightrelay.integrations.sglang.wire import ASK_RANKS, ASKING, Manifest, Question, public_name

_RELABEL, _UPDATE = "/update_weight_version", "/update_weights_from_disk"
_LOAD_ADAPTER, _CHECKSUMS = "/load_lora_adapter", "/weights_checker"
_HARMLESS = frozenset(
    [
        *("/health", "/health_generate", "/ready", "/ping", "/metrics", "/metrics/", "/v1/loads"),
        *("/model_info", "/get_model_info", "/server_info", "/get_server_info", "/v1/models"),
        *("/generate", "/v1/completions", "/v1/chat/completions", "/abort_request"),
        *("/tokenize", "/detokenize", "/v1/tokenize", "/v1/detokenize"),
        *("/parse_function_call", "/separate_reasoning", "/flush_cache", "/unload_lora_adapter"),
        *("/freeze_gc", "/start_profile", "/stop_profile"),
    ]
)


class _Relabel(msgspec.Struct):
    new_version: str


class _Update(msgspec.Struct):
    model_path: str
    weight_version: str
    load_format: Literal["safetensors"] = "safetensors"
    flush_cache: bool = True
    manifest: Manifest | None = None


class _LoadAdapter(msgspec.Struct):
    lora_name: str
    lora_path: str


class _Checksums(msgspec.Struct):
    action: Literal["checksum"]  # Others write to the weights.
    selector: str = "target"


_GUARDED = {
    _RELABEL: _Relabel,
    _UPDATE: _Update,
    _LOAD_ADAPTER: _LoadAdapter,
    _CHECKSUMS: _Checksums,
    ASK_RANKS: Question,
}
_NAMES = ("new_version", "weight_version", "lora_name")


class Door:
    def __init__(self, app: Callable[[Message, Receive, Send], Awaitable[None]]) -> None:
        self._app = app
        self._changing = asyncio.Lock()

    async def __call__(self, scope: Message, receive: Receive, send: Send) -> None:
        if scope.get("path") in _HARMLESS and PROGRESS_HEADER.encode() in dict(scope["headers"]):
            await with_progress(partial(self._app, scope, receive), send)
        elif scope["type"] == "lifespan" or scope["path"] in _HARMLESS:
            await self._app(scope, receive, send)
        elif scope["type"] != "http":
            await send({"type": "websocket.close"})
        elif scope["path"] in _GUARDED:
            await self._guard(scope, receive, send)
        else:
            await reply(send, 403, "weightrelay keeps this route shut")

    async def _guard(self, scope: Message, receive: Receive, send: Send) -> None:
        async def call(path: str, body: Message, send: Send) -> None:
            body = {key: public_name(it) if key in _NAMES else it for key, it in body.items()}
            await self._app(scope | {"path": path}, again(json.dumps(body).encode(), receive), send)

        try:
            asked = msgspec.json.decode(await body_of(receive), type=_GUARDED[scope["path"]])
        except msgspec.DecodeError as error:
            await reply(send, 400, f"weightrelay refuses this: {error}")
            return
        async with self._changing:
            if isinstance(asked, _Update):
                unknown = secrets.token_hex(16) + asked.weight_version
                await call(
                    _RELABEL, {"new_version": unknown, "abort_all_requests": False}, _expect_ok
                )
            if isinstance(asked, Question):
                carried = [msgspec.json.encode(asked).decode()]
                body = {"action": ASKING, "selector": "target", "skip_tensor_list": carried}
                await call(_CHECKSUMS, body, send)
            else:
                await call(scope["path"], msgspec.to_builtins(asked), send)


async def _expect_ok(message: Message) -> None:
    if message.get("status", 200) != 200:
        raise RuntimeError("SGLang did not drop its label before a load")


def _behind_the_key(add_key_check: Callable[..., None], app: Any, **keys: Any) -> None:
    app.add_middleware(Door)  # The last to be added is the outermost.
    add_key_check(app, **keys)


HOOKS: dict[str, Callable[..., Any]] = {"utils.auth.add_api_key_middleware": _behind_the_key}
