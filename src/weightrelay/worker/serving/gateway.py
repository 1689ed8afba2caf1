"""OpenAI's completions and chat, in front of the engine, with a tag on everything that comes back.

It is no proxy. A request's body is parsed, and handed to the engine under one of two fixed names,
so no path or header of a client's can reach the engine's other routes.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable, Iterator
from functools import partial
from typing import Annotated, NoReturn

import msgspec
from aiohttp import web

from weightrelay.config import EngineSettings
from weightrelay.errors import Missing, Rejected, Stale, Unavailable, WeightRelayError
from weightrelay.net.bodies import read_body
from weightrelay.net.refusals import STATUS_OF, openai_error
from weightrelay.runtime.stopping import OpenRequests
from weightrelay.worker.engine import Engine, HurryingEngine, Json, Load, Request, Route
from weightrelay.worker.serving.admission import counted
from weightrelay.worker.serving.loader import Loader, Turn, describe
from weightrelay.worker.serving.replies import (
    Tally,
    as_chunk,
    as_reply,
    encode,
    join,
    only_logprobs,
)
from weightrelay.worker.serving.rollouts import min_version_in_header

_BODY_BYTES = 32 << 20
_ALL_BODIES_BYTES = 1 << 30
# Parsing stops the event loop, and a few bytes of JSON can make a value that takes a hundred.
_MOST_VALUES, _VALUE_BYTES = 4 << 20, 40  # enough for 1,024 prompts of 4,096 token ids
_MOST_OBJECTS, _OBJECT_BYTES = 1 << 19, 100  # lists, objects and strings
_MOST_CHOICES = 1024
# JSON may hold these as they are, but some clients, such as httpx, would end an event's line there.
_LINE_BREAKS = {chr(code).encode(): b"\\u%04x" % code for code in (0x85, 0x2028, 0x2029)}
_LAST_WRITE_S = 60.0  # for a client to take the end of its reply
_HURRY_S = 3.0  # for the engine to end a reply that is cut. The loader waits 5 s for its turn.


class _StreamOptions(msgspec.Struct):
    include_usage: bool | None = None


class _Asked(msgspec.Struct):
    """What the gateway itself reads of a request."""

    model: str | None = None
    stream: bool | None = None
    stream_options: _StreamOptions | None = None
    n: Annotated[int, msgspec.Meta(ge=1)] | None = None
    min_weights_version: Annotated[int, msgspec.Meta(ge=0)] | None = None


class Gateway:
    def __init__(self, engine: Engine, loader: Loader, settings: EngineSettings) -> None:
        self._engine = engine
        self._loader = loader
        self._settings = settings
        self._created = int(time.time())
        self._request_count = self._bodies_bytes = 0

    def routes(self, open_requests: OpenRequests) -> list[web.RouteDef]:
        return [
            web.post(
                "/v1/completions", open_requests.counted(partial(self._complete, "completions"))
            ),
            web.post(
                "/v1/chat/completions",
                open_requests.counted(partial(self._complete, "chat/completions")),
            ),
            web.get("/v1/models", self._list_models),
            web.get("/v1/models/{model:.+}", self._show_model),
            web.route("*", "/v1/{rest:.*}", _no_such_route),
        ]

    async def _list_models(self, _: web.Request) -> web.Response:
        return web.json_response({"object": "list", "data": [self._model()]})

    async def _show_model(self, http: web.Request) -> web.Response:
        self._check_model(http.match_info["model"])
        return web.json_response(self._model())

    def _model(self) -> Json:
        tag = _tag(self._loader.last) if self._loader.last else {}
        model = {"id": self._settings.model, "object": "model", "created": self._created}
        return model | {"owned_by": "weightrelay"} | tag

    def _check_model(self, name: str | None) -> None:
        if name and name != self._settings.model:
            raise Missing(f"there is no model {name[:80]!r}: ask for {self._settings.model!r}")

    async def _complete(self, route: Route, http: web.Request) -> web.StreamResponse:
        with self._room() as take_room:
            sent = await _read(http, take_room)
            take_room(_parsing_bytes(sent))
            body, asked = _parse(sent)
            self._check_model(asked.model)
            choice_count = _count_choices(route, body, asked)
            with counted():
                turn = await self._loader.admit(_min_version(http, asked))
            with turn:
                request = Request(turn.load.token, route, body | {"model": self._settings.model})
                tally = Tally(request, choice_count)
                reply = (_Stream if asked.stream else _Whole)(http, turn.load, asked)
                failure = await self._generate(turn, request, tally, reply)
            # The turn is over, so a client that is slow to read holds up no swap.
            if failure and not reply.response.prepared:
                raise failure
            try:
                async with asyncio.timeout(_LAST_WRITE_S):
                    if not (failure or tally.is_finished):
                        await reply.add(tally.ending())
                    await reply.end(failure)
            except OSError:
                if http.transport:
                    http.transport.abort()
            return reply.response

    @contextlib.contextmanager
    def _room(self) -> Iterator[Callable[[int], None]]:
        """A place for one request. It takes bytes as they come, whatever it says of its size."""
        taken_bytes = 0

        def take(size_bytes: int) -> None:
            nonlocal taken_bytes
            if self._bodies_bytes + size_bytes > _ALL_BODIES_BYTES:
                raise Unavailable("the requests that are here fill its memory: try another worker")
            taken_bytes += size_bytes
            self._bodies_bytes += size_bytes

        if self._request_count >= self._settings.max_requests:
            raise Unavailable(f"{self._request_count} requests are here: try another worker")
        self._request_count += 1
        try:
            yield take
        finally:
            self._request_count -= 1
            self._bodies_bytes -= taken_bytes

    async def _generate(
        self, turn: Turn, request: Request, tally: Tally, reply: "_Whole | _Stream"
    ) -> WeightRelayError | None:
        """Until the engine ends or fails, or the turn is cut. A client that hangs up cancels it."""
        is_hurried = False

        def cut(deadline: asyncio.Timeout) -> None:
            nonlocal is_hurried
            is_hurried = isinstance(engine := self._engine, HurryingEngine) and engine.hurry(
                request
            )
            deadline.reschedule(asyncio.get_running_loop().time() + _HURRY_S if is_hurried else 0)

        try:
            async with (
                contextlib.aclosing(self._engine.generate(request)) as chunks,
                _until_cut(turn, cut),
            ):
                async for chunk in chunks:
                    if turn.is_cut and (turn.unsound or not is_hurried):
                        break
                    tally.note(chunk)
                    await reply.add(chunk)
        except Rejected as error:
            if not is_hurried:  # Otherwise it may be the hurry that the engine complains of.
                return error
        except Exception as error:
            if not turn.is_cut:
                self._loader.suspect()
                if not tally.has_begun:  # Otherwise what it made is sound, and only unfinished.
                    return Unavailable(f"the engine failed: {describe(error)}")
        if turn.unsound:
            return Stale(f"version {turn.load.version} was found damaged: discard this rollout")
        return None


@contextlib.asynccontextmanager
async def _until_cut(turn: Turn, cut: Callable[[asyncio.Timeout], None]) -> AsyncIterator[None]:
    """Raises TimeoutError out of whatever the block waits for, be it the engine or the client."""
    async with asyncio.timeout(None) as deadline:
        turn.on_cut = partial(cut, deadline)
        try:
            yield
        finally:
            turn.on_cut = lambda: None


class _Whole:
    def __init__(self, http: web.Request, load: Load, _: _Asked) -> None:
        self._http = http
        self._tag = _tag(load)
        self._joined: Json = {}
        self.response = web.Response(headers=_headers(load, "application/json"))

    async def add(self, chunk: Json) -> None:
        if chunk.get("object") == "chat.completion":  # It takes the place of the chunks so far.
            self._joined = only_logprobs(self._joined)
        join(self._joined, chunk)

    async def end(self, _: WeightRelayError | None) -> None:
        self.response.body = encode(as_reply(self._joined) | self._tag)
        await self.response.prepare(self._http)
        await self.response.write_eof()


class _Stream:
    """Server-sent events. The headers wait for the first chunk, so that an error before it has a
    status of its own."""

    def __init__(self, http: web.Request, load: Load, asked: _Asked) -> None:
        self._http = http
        self._tag = _tag(load)
        self._wants_usage = asked.stream_options and asked.stream_options.include_usage
        self.response = web.StreamResponse(headers=_headers(load, "text/event-stream"))

    async def add(self, chunk: Json) -> None:
        # Other chunks than the usage may have no choice either, such as SGLang's routed experts.
        if chunk["choices"] or not chunk.get("usage") or self._wants_usage:
            if not self.response.prepared:
                await self.response.prepare(self._http)
            await self.response.write(_event(as_chunk(chunk) | self._tag))

    async def end(self, failure: WeightRelayError | None) -> None:
        if failure:
            status = STATUS_OF.get(type(failure), 503)
            await self.response.write_eof(_event(openai_error(status, failure)))
        else:
            await self.response.write_eof(b"data: [DONE]\n\n")


def _event(message: Json) -> bytes:
    data = encode(message)
    for line_break, escaped in _LINE_BREAKS.items():
        data = data.replace(line_break, escaped)
    return b"data: %b\n\n" % data


def _tag(load: Load) -> Json:
    return {"weights_version": load.version, "weights_hash": load.hash}


def _headers(load: Load, content_type: str) -> dict[str, str]:
    return {
        "Content-Type": content_type,
        "Cache-Control": "no-store",
        "X-Weights-Version": str(load.version),
        "X-Weights-Hash": load.hash,
    }


async def _read(http: web.Request, take_room: Callable[[int], None]) -> bytes:
    try:
        return await read_body(http, _BODY_BYTES, take_room=take_room)
    except web.HTTPRequestEntityTooLarge:
        raise Rejected(f"send at most {_BODY_BYTES >> 20} MiB") from None


def _parsing_bytes(sent: bytes) -> int:
    """About how much more it takes once parsed. Raises Rejected if that would cost too much."""
    unescaped = sent.replace(b"\\\\", b"").replace(b'\\"', b"")
    objects, values = unescaped.count(b'"') // 2, 0
    if objects <= _MOST_OBJECTS:
        outside_strings = b"".join(unescaped.split(b'"')[::2])
        objects += outside_strings.count(b"[") + outside_strings.count(b"{")
        values = outside_strings.count(b",")
    if objects > _MOST_OBJECTS or values > _MOST_VALUES:
        raise Rejected(
            f"send at most {_MOST_VALUES:,} values, of which {_MOST_OBJECTS:,} may be lists,"
            " objects or strings"
        )
    return values * _VALUE_BYTES + objects * _OBJECT_BYTES


def _parse(sent: bytes) -> tuple[Json, _Asked]:
    try:
        body = msgspec.json.decode(sent, type=Json)
        asked = msgspec.convert(body, _Asked)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise Rejected(f"send a JSON object, as OpenAI's API has it: {error}") from None
    body.pop("min_weights_version", None)
    return body, asked


def _min_version(http: web.Request, asked: _Asked) -> int:
    return max(min_version_in_header(http), asked.min_weights_version or 0)


def _count_choices(route: Route, body: Json, asked: _Asked) -> int:
    """vLLM answers each of `prompt_embeds` as one more prompt."""
    fields = ("prompt", "prompt_embeds") if route == "completions" else ()
    count = (asked.n or 1) * (sum(_count_prompts(body.get(it)) for it in fields) or 1)
    if count > _MOST_CHOICES:
        raise Rejected(f"ask for at most {_MOST_CHOICES} choices at once")
    return count


def _count_prompts(given: object) -> int:
    """A prompt may be a text or token ids, or a list of either."""
    if isinstance(given, list) and not (given and isinstance(given[0], int)):
        return len(given)
    return 0 if given is None else 1


async def _no_such_route(_: web.Request) -> NoReturn:
    raise Missing("use POST /v1/completions, POST /v1/chat/completions or GET /v1/models")
