"""Passes on a call to one of vLLM's other `routes`, with the refusals of `answers`."""

import secrets
from collections.abc import AsyncGenerator

import aiohttp
import msgspec

from weightrelay.engines.vllm import limits
from weightrelay.engines.vllm.answers import Exchange, check_options
from weightrelay.errors import Rejected, Unavailable
from weightrelay.integrations.streams import aborting, posting, read_events
from weightrelay.integrations.vllm import features
from weightrelay.integrations.vllm.routes import ROUTES, TOKENS
from weightrelay.integrations.vllm.wire import ABORT, TOKEN_HEADER
from weightrelay.worker.engine import Json, Request
from weightrelay.worker.passing import Call, Event, Kind

OTHER_ROUTES: dict[str, Kind] = ROUTES | {"/generate": ROUTES[TOKENS]}

# Each would let a reply, or a part of it, outlast the call that was tagged.
_LASTING = ("background", "previous_response_id")


async def pass_on(
    session: aiohttp.ClientSession, call: Call, served_name: str, name: str, keys: list[bytes]
) -> AsyncGenerator[Json | Event, None]:
    """`name` is what clients call the model, and `keys` are the workers' shared ones."""
    path, call_id = TOKENS if call.path == "/generate" else call.path, secrets.token_hex(16)
    headers = {TOKEN_HEADER: call.token, "X-Request-Id": call_id}
    body = call.body | {"model": served_name}
    if ROUTES[path] != "reading" or path.endswith("/render"):
        await _check(session, call, path)
    if path == TOKENS and isinstance(sampling := body.get("sampling_params"), dict):
        body["sampling_params"] = limits.for_core(sampling)
    if path == TOKENS and body.get("features") is not None:
        features.check_are_as_rendered(body["features"], keys)
    if path == "/v1/responses":
        body |= {"store": False, "request_id": f"resp_{call_id}"}
    if ROUTES[path] == "reading":
        yield _for_client(await _read(session, path, body, headers, keys), name)
        return

    async def abort() -> None:
        async with posting("vLLM", session, ABORT, {"names": [f"generate-tokens-{call_id}"]}):
            pass

    async with aborting(call, abort), posting("vLLM", session, path, body, headers) as reply:
        if reply.content_type != "text/event-stream":
            yield _for_client(msgspec.json.decode(await reply.read()), name)
            return
        last = None
        async for last in read_events("vLLM", reply):
            yield Event(last.name, last.data and _for_client(last.data, name))
        if last is None:
            raise Unavailable("vLLM's reply broke off")


async def _read(
    session: aiohttp.ClientSession, path: str, body: Json, headers: Json, keys: list[bytes]
) -> Json:
    if path == "/v1/completions/render":
        limits.check_rendering(body)
    if path == "/v1/chat/completions/derender":
        body.pop("generate_responses", None)  # vLLM ignores a completion's field here.
    said = []
    for part in limits.derenderings(body) if path.endswith("/derender") else [body]:
        async with posting("vLLM", session, path, part, headers) as reply:
            said.append(await limits.read_limited(reply))
    if path.endswith("/render"):
        for rendered in said[0] if isinstance(said[0], list) else said:
            if rendered.get("features"):
                features.add_checksums(rendered["features"], keys)
    return limits.joined(said)


async def _check(session: aiohttp.ClientSession, call: Call, path: str) -> None:
    check_options(body := call.body)
    if used := next(filter(body.get, _LASTING), None):
        raise Rejected(f"with {used} a reply could not be tagged: leave it out")
    if path == TOKENS and isinstance(sampling := body.get("sampling_params"), dict):
        check_options(sampling | {"vllm_xargs": sampling.get("extra_args")})
        like = {it: sampling.get(it) for it in ("stop", "skip_special_tokens")}
        like["prompt"] = body.get("token_ids")
        request = Request(call.token, "completions", like, body.get("output_mode") == "text")
        await Exchange(session, request).check_prompts()


def _for_client(said: Json, name: str) -> Json:
    """An event may have the reply so far inside it."""
    parts = (said, said.get("response"), said.get("message")) if isinstance(said, dict) else said
    for part in parts:
        if isinstance(part, dict) and part.get("model"):
            part["model"] = name
        for choice in (part.get("choices") if isinstance(part, dict) else None) or ():
            choice.pop("weight_versions", None)  # They are loads' tokens, and no versions' names.
    return said
