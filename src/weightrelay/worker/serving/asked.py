"""This module parses what the gateway needs of a request's body, within limits that keep it
cheap."""

import math
from collections.abc import Callable
from typing import Annotated, TypeVar

import msgspec
import numpy as np
from aiohttp import web

from weightrelay.errors import Rejected
from weightrelay.net.bodies import read_body
from weightrelay.worker.engine import (
    Json,
    Load,
    Request,
    Route,
)
from weightrelay.worker.serving.wanted import OUR_FIELDS, Naming, Wanted, check_spelling, wanted_by

T = TypeVar("T")

_BODY_BYTES = 32 << 20
# Parsing blocks the event loop, and a few bytes of JSON can make a value that takes a hundred.
_MOST_VALUES, _VALUE_BYTES = 4 << 20, 40  # This is enough for 1,024 prompts of 4,096 token ids.
_MOST_OBJECTS, _OBJECT_BYTES = 1 << 19, 100  # These count lists, objects and strings.
_MOST_DEPTH = 128  # An engine copies and pickles options by recursion, and deeper ones may kill it.
_STEPS = bytes.maketrans(b"[{]}", b"\x01\x01\xff\xff")
_NO_BRACKETS = bytes(set(range(256)) - set(b"[{]}"))
_MOST_CHOICES = 1024
_MOST_FIELDS = 512
_COMPLETION_TOKENS = 16  # This is OpenAI's default.

_Ids = Annotated[list[Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)]], msgspec.Meta(min_length=1)]


class _StreamOptions(msgspec.Struct):
    include_usage: bool | None = None


class Asked(Naming, frozen=True):
    """The gateway itself reads these fields of a request."""

    model: str | None = None
    stream: bool | None = None
    stream_options: _StreamOptions | None = None
    n: Annotated[int, msgspec.Meta(ge=1)] | None = None
    weights_files_hash: str | None = None
    return_text: bool | None = None
    across_versions: bool | None = None


class Decoding(msgspec.Struct):
    prompt_token_ids: _Ids
    token_ids: _Ids


class _Resuming(msgspec.Struct):
    token_ids: _Ids


async def read(http: web.Request, take_room: Callable[[int], None]) -> bytes:
    try:
        return await read_body(http, _BODY_BYTES, take_room=take_room)
    except web.HTTPRequestEntityTooLarge:
        raise Rejected(f"send at most {_BODY_BYTES >> 20} MiB") from None


def parsing_bytes(sent: bytes) -> int:
    """Estimates the extra memory that parsing takes. Raises Rejected if that is too much."""
    unescaped = sent.replace(b"\\\\", b"").replace(b'\\"', b"")
    objects, values = unescaped.count(b'"') // 2, 0
    if objects <= _MOST_OBJECTS:
        outside_strings = b"".join(unescaped.split(b'"')[::2])
        objects += outside_strings.count(b"[") + outside_strings.count(b"{")
        values = outside_strings.count(b",")
        _check_depth(outside_strings)
    if objects > _MOST_OBJECTS or values > _MOST_VALUES:
        raise Rejected(
            f"send at most {_MOST_VALUES:,} values, of which {_MOST_OBJECTS:,} may be lists,"
            " objects or strings"
        )
    return values * _VALUE_BYTES + objects * _OBJECT_BYTES


def _check_depth(outside_strings: bytes) -> None:
    steps = outside_strings.translate(_STEPS, _NO_BRACKETS)[: 2 * _MOST_OBJECTS]
    if np.frombuffer(steps, np.int8).cumsum().max(initial=0) > _MOST_DEPTH:
        raise Rejected(f"send a JSON object whose lists and objects are at most {_MOST_DEPTH} deep")


def parse(sent: bytes) -> tuple[Json, Asked]:
    try:
        body = msgspec.json.decode(sent, type=Json)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise Rejected(f"send a JSON object, as OpenAI's API has it: {error}") from None
    asked = _convert(body, Asked)
    for ours in OUR_FIELDS:
        body.pop(ours, None)
    for fields in (body, body.get("extra_body"), body.get("sampling_params")):
        if isinstance(fields, dict):
            if len(fields) > _MOST_FIELDS:
                raise Rejected(f"send at most {_MOST_FIELDS} options")
            check_spelling(fields)
    return body, asked


def _convert(body: Json, kind: type[T]) -> T:
    try:
        return msgspec.convert(body, kind)
    except msgspec.ValidationError as error:
        raise Rejected(f"fix the request: {error}") from None


def take_decoding(route: Route, body: Json) -> Decoding:
    """Removes the tokens to decode, and leaves in the body the request that they answer."""
    decoding = _convert(body, Decoding)
    for name in ("prompt_token_ids", "token_ids", "stream", "stream_options"):
        body.pop(name, None)
    if route == "completions":
        body["prompt"] = decoding.prompt_token_ids
    return decoding


def take_resumed(route: Route, body: Json, asked: Asked) -> tuple[int, ...]:
    """Removes the tokens to resume from, and leaves in the body the request that they began."""
    ids = _convert(body, _Resuming).token_ids
    others = map(body.get, ("stream", "echo", "use_beam_search"))
    if any(others) or count_choices(route, body, asked) != 1:
        raise Rejected("resume one choice, with no stream, echo or beam search")
    if len(ids) >= max_tokens_of(route, body):
        raise Rejected("max_tokens counts token_ids too: raise it")
    del body["token_ids"]
    body["return_token_ids"] = True
    return tuple(ids)


def max_tokens_of(route: Route, body: Json) -> float:
    if route == "completions":
        return _as_limit(body.get("max_tokens", _COMPLETION_TOKENS))
    return _as_limit(body.get("max_completion_tokens") or body.get("max_tokens"))


def own_max_tokens_of(body: Json) -> float:
    """Returns the token limit on an engine's own route, which has other names and places for it."""
    given = it if isinstance(it := body.get("sampling_params"), dict) else body
    names = ("max_completion_tokens", "max_output_tokens", "max_new_tokens", "max_tokens")
    return _as_limit(next(filter(None, map(given.get, names)), None))


def _as_limit(limit: object) -> float:
    """Returns infinity for a limit that makes no sense, and leaves the engine to reject it."""
    return limit if isinstance(limit, int) and 0 <= limit < 1 << 32 else math.inf


def check_files(load: Load, asked: Asked) -> None:
    if asked.weights_files_hash not in (None, load.files_hash):
        raise Rejected(
            f"version {load.version} has other files than weights_files_hash names, so token ids"
            " may now mean something else: start the rollout again"
        )


def versions_of(http: web.Request, asked: Asked) -> Wanted:
    wanted = wanted_by(http, asked)
    if asked.across_versions and wanted.most < math.inf:
        raise Rejected(
            "across_versions contradicts weights_version and max_weights_version: leave one out"
        )
    return wanted


def count_choices(route: Route, body: Json, asked: Asked) -> int:
    count = (asked.n or 1) * Request("", route, body).prompt_count
    if count > _MOST_CHOICES:
        raise Rejected(f"ask for at most {_MOST_CHOICES} choices at once")
    return count


def count_own_choices(body: Json, asked: Asked) -> int:
    """Counts the choices on an engine's own route, which has other places for `n` and prompts."""
    if isinstance(sampling := body.get("sampling_params"), dict):
        asked = _convert({"n": sampling.get("n")}, Asked)
    chats = body.get("messages")
    chats = [it for it in chats if isinstance(it, list)] if isinstance(chats, list) else None
    prompt = chats or body.get("input_ids") or body.get("text")
    return count_choices("completions", {"prompt": prompt}, asked)
