"""OpenAI's completions and chat, in front of the engine, with a tag on everything that comes back.

It is no proxy. A request's body is parsed, and handed to the engine under a name that it lists,
so no path or header of a client's can reach the engine's other routes. The reply is the engine's
own, also when a swap cuts the request: the engine is then told to abort it.
"""

import asyncio
import contextlib
import math
import re
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator
from dataclasses import replace
from functools import partial
from typing import Annotated, Any, NoReturn, TypeVar, get_args

import msgspec
from aiohttp import web

from weightrelay.config import EngineSettings
from weightrelay.errors import Missing, Rejected, Stale, Unavailable, WeightRelayError
from weightrelay.net.bodies import read_body
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.stopping import OpenRequests
from weightrelay.worker.engine import (
    Engine,
    Json,
    Load,
    MeteredEngine,
    PausingEngine,
    Request,
    Route,
    describe,
)
from weightrelay.worker.passing import Call, Kind, PassingEngine
from weightrelay.worker.serving.admission import counted
from weightrelay.worker.serving.loader import Loader
from weightrelay.worker.serving.replies import Passed, Stream, Whole, tag_of
from weightrelay.worker.serving.rollouts import min_version_in_header
from weightrelay.worker.serving.turns import LEAST_CUT_S, Demand, Turn

T = TypeVar("T")

_BODY_BYTES = 32 << 20
_ALL_BODIES_BYTES = 1 << 30
# Parsing stops the event loop, and a few bytes of JSON can make a value that takes a hundred.
_MOST_VALUES, _VALUE_BYTES = 4 << 20, 40  # enough for 1,024 prompts of 4,096 token ids
_MOST_OBJECTS, _OBJECT_BYTES = 1 << 19, 100  # lists, objects and strings
_MOST_CHOICES = 1024
_COMPLETION_TOKENS = 16  # OpenAI's default
_LAST_WRITE_S = 60.0  # for a client to take the end of its reply
# After a cut, for the engine to give its next answer to any request. It may give them one by one.
_SILENCE_S = LEAST_CUT_S
_METRICS = "/metrics"
_STATE_S = 2.0  # A scrape of the worker must succeed while its engine hangs.
_BUSY_SHARE = 0.1  # of a processor. An engine that uses less is not at work on any answer.

_Ids = Annotated[list[Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)]], msgspec.Meta(min_length=1)]


class _StreamOptions(msgspec.Struct):
    include_usage: bool | None = None


class _Asked(msgspec.Struct):
    """What the gateway itself reads of a request."""

    model: str | None = None
    stream: bool | None = None
    stream_options: _StreamOptions | None = None
    n: Annotated[int, msgspec.Meta(ge=1)] | None = None
    min_weights_version: Annotated[int, msgspec.Meta(ge=0)] | None = None
    weights_files_hash: str | None = None
    return_text: bool | None = None
    across_versions: bool | None = None


class _Decoding(msgspec.Struct):
    prompt_token_ids: _Ids
    token_ids: _Ids


class Gateway:
    def __init__(self, engine: Engine, loader: Loader, settings: EngineSettings) -> None:
        self._engine = engine
        self._passing = engine if isinstance(engine, PassingEngine) else None
        self._loader = loader
        self._settings = settings
        self._created = int(time.time())
        self._request_count = self._bodies_bytes = 0
        self._answered_at_s = 0.0  # by the event loop's clock, of any request

    def routes(self, open_requests: OpenRequests) -> list[web.RouteDef]:
        return [
            *(
                web.post(
                    f"/v1/{route}{'/decode' * decodes}",
                    open_requests.counted(partial(self._complete, route, decodes)),
                )
                for route in get_args(Route)
                for decodes in (False, True)
            ),
            *(
                web.get(path, partial(self._tell_state, path))
                if kind == "state"
                else web.post(path, open_requests.counted(partial(self._call, path, kind)))
                for path, kind in (self._passing.other_routes if self._passing else {}).items()
                if path != _METRICS  # The worker's own page has those too.
            ),
            web.get("/v1/models", self._list_models),
            web.get("/v1/models/{model:.+}", self._show_model),
            web.route("*", "/v1/{rest:.*}", _no_such_route),
        ]

    async def engine_metrics(self) -> bytes:
        """Its own series, whose names have a colon. The rest would clash with the worker's."""
        with contextlib.suppress(WeightRelayError):
            if self._passing and _METRICS in self._passing.other_routes:
                _, page = await self._state(_METRICS)
                return b"".join(re.findall(rb"(?m)^(?:# \w+ )?\w+:.*\n", page))
        return b""

    async def _tell_state(self, path: str, _: web.Request) -> web.Response:
        content_type, body = await self._state(path)
        return web.Response(body=body, headers={"Content-Type": content_type})

    async def _state(self, path: str) -> tuple[str, bytes]:
        assert self._passing is not None
        try:
            async with asyncio.timeout(_STATE_S):
                return await self._passing.state(path)
        except TimeoutError:
            raise Unavailable("the engine does not answer") from None

    async def _list_models(self, _: web.Request) -> web.Response:
        return web.json_response({"object": "list", "data": [self._model()]})

    async def _show_model(self, http: web.Request) -> web.Response:
        self._check_model(http.match_info["model"])
        return web.json_response(self._model())

    def _model(self) -> Json:
        tag = tag_of(self._loader.last) if self._loader.last else {}
        model = {"id": self._settings.model, "object": "model", "created": self._created}
        return model | {"owned_by": "weightrelay"} | tag

    def _check_model(self, name: str | None) -> None:
        if name and name != self._settings.model:
            raise Missing(f"there is no model {name[:80]!r}: ask for {self._settings.model!r}")

    async def _complete(self, route: Route, decodes: bool, http: web.Request) -> web.StreamResponse:
        with self._room() as take_room:
            body, asked = await self._take_body(http, take_room)
            decoding = _take_decoding(route, body) if decodes else None
            reply, failure = await self._answer(http, route, body, asked, decoding)
            return await _end(http, reply, failure)

    async def _call(self, path: str, kind: Kind, http: web.Request) -> web.StreamResponse:
        assert self._passing is not None
        with self._room() as take_room:
            body, asked = await self._take_body(http, take_room)
            if asked.across_versions:
                raise Rejected("across_versions is for /v1/completions and /v1/chat/completions")
            _count_own_choices(body, asked)
            with contextlib.nullcontext() if kind == "reading" else counted():
                demand = Demand(max_tokens=0) if kind == "reading" else Demand()
                turn = await self._admit(http, asked, demand)
            with turn:
                _check_files(turn.load, asked)
                call = Call(turn.load.token, path, body, asyncio.Event())
                reply, can_end_early = Passed(http, turn.load, call), kind != "uncuttable"
                answers = self._passing.pass_on(call)
                failure = await self._pass_on(turn, call, answers, reply, can_end_early)
            if isinstance(failure, Unavailable) and turn.is_cut and not can_end_early:
                failure = Unavailable(f"a swap has cut this reply, and {path} has no partial ones")
            return await _end(http, reply, failure)

    async def _admit(self, http: web.Request, asked: _Asked, demand: Demand) -> Turn:
        return await self._loader.admit(_min_version(http, asked), demand)

    async def _take_body(
        self, http: web.Request, take_room: Callable[[int], None]
    ) -> tuple[Json, _Asked]:
        sent = await _read(http, take_room)
        take_room(_parsing_bytes(sent))
        body, asked = _parse(sent)
        self._check_model(asked.model)
        return body, asked

    async def _answer(
        self, http: web.Request, route: Route, body: Json, asked: _Asked, decoding: _Decoding | None
    ) -> tuple[Whole | Stream, WeightRelayError | None]:
        """A request that a drain has let in must not fare worse than if it had waited. So if the
        swap cuts it, it runs again after the load."""
        choice_count = _count_choices(route, body, asked)
        demand = Demand(max_tokens=0) if decoding else self._demand(route, body, asked)
        while True:
            with counted():
                turn = await self._admit(http, asked, demand)
            with turn:
                _check_files(turn.load, asked)
                body["model"] = self._settings.model
                request = Request(
                    *(turn.load.token, route, body, asked.return_text is not False),
                    across_versions=turn.across_versions,
                )
                reply, began_s = _reply_to(http, turn, request, asked, choice_count), now_s()
                answers = (
                    self._decode(request, decoding) if decoding else self._engine.generate(request)
                )
                failure = await self._pass_on(turn, request, answers, reply)
            if not (failure or decoding):
                self._loader.pace.note(reply.token_count / choice_count, now_s() - began_s)
            if not (turn.began_in_drain and turn.is_cut):
                return reply, failure
            demand = replace(demand, max_tokens=math.inf)  # It was not so short after all.

    def _demand(self, route: Route, body: Json, asked: _Asked) -> Demand:
        if asked.across_versions and not isinstance(self._engine, PausingEngine):
            raise Rejected(
                f"the engine {self._settings.kind!r} can't pause a request: leave out"
                " across_versions, and let weightrelay.segments continue what a swap cuts"
            )
        return Demand(_max_tokens(route, body), bool(asked.across_versions))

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

    async def _decode(self, request: Request, given: _Decoding) -> AsyncGenerator[Json, None]:
        choice = await self._engine.decode(request, given.prompt_token_ids, given.token_ids)
        yield request.new_envelope() | {"choices": [{"index": 0} | choice]}

    async def _pass_on(
        self,
        turn: Turn,
        request: Request | Call,
        answers: AsyncGenerator[Any, None],
        reply: Whole | Stream | Passed,
        can_end_early: bool = True,
    ) -> WeightRelayError | None:
        """Until the engine ends, fails or is given up. A client that hangs up cancels it."""
        failure: WeightRelayError | None = None
        if turn.across_versions:
            answers = turn.tag_spans(answers)
        try:
            async with (
                contextlib.aclosing(answers),
                self._cuttable(turn, request, reply, can_end_early),
            ):
                async for answer in answers:
                    if turn.unsound:
                        break
                    self._answered_at_s = asyncio.get_running_loop().time()
                    await reply.add(answer)
        except Rejected as error:
            failure = error
        except Exception as error:
            self._loader.suspect()
            if not reply.is_complete:
                is_late = turn.is_cut and isinstance(error, TimeoutError)
                when = " in time after a cut, so ask again" if is_late else ""
                failure = Unavailable(f"the engine failed: {describe(error)}{when}")
        if turn.unsound:
            return Stale("its weights were found damaged: discard this rollout")
        return failure

    @contextlib.asynccontextmanager
    async def _cuttable(
        self,
        turn: Turn,
        request: Request | Call,
        reply: Whole | Stream | Passed,
        can_end_early: bool,
    ) -> AsyncIterator[None]:
        """Tells the engine of a cut, and raises TimeoutError in the block if it falls silent, or
        the swap can wait no longer."""
        loop, timer = asyncio.get_running_loop(), None

        def cut() -> None:
            if can_end_early:
                request.cut.set()
                reply.stop_waiting()
            give_up_if_silent(loop.time(), loop.time(), self._worked_s())

        def give_up_if_silent(cut_at_s: float, heard_at_s: float, worked_s: float) -> None:
            nonlocal timer
            if self._worked_s() - worked_s > _BUSY_SHARE * _SILENCE_S:
                heard_at_s = loop.time()
            heard_at_s = max(heard_at_s, self._answered_at_s)
            due_s = min(heard_at_s + _SILENCE_S, cut_at_s + turn.patience_s)
            if turn.unsound or not can_end_early or loop.time() >= due_s:
                deadline.reschedule(0)
            else:
                timer = loop.call_at(
                    due_s, give_up_if_silent, cut_at_s, heard_at_s, self._worked_s()
                )

        async with asyncio.timeout(None) as deadline:
            turn.on_cut = cut
            try:
                yield
            finally:
                turn.on_cut = lambda: None
                if timer:
                    timer.cancel()

    def _worked_s(self) -> float:
        return self._engine.worked_s() if isinstance(self._engine, MeteredEngine) else 0.0


async def _end(
    http: web.Request, reply: Whole | Stream | Passed, failure: WeightRelayError | None
) -> web.StreamResponse:
    """After the turn, so that a client that is slow to read holds up no swap."""
    if failure and not reply.response.prepared:
        raise failure
    try:
        async with asyncio.timeout(_LAST_WRITE_S):
            await reply.end(failure)
    except OSError:
        if http.transport:
            http.transport.abort()
    return reply.response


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
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise Rejected(f"send a JSON object, as OpenAI's API has it: {error}") from None
    asked = _convert(body, _Asked)
    for ours in ("min_weights_version", "weights_files_hash", "return_text", "across_versions"):
        body.pop(ours, None)
    return body, asked


def _convert(body: Json, kind: type[T]) -> T:
    try:
        return msgspec.convert(body, kind)
    except msgspec.ValidationError as error:
        raise Rejected(f"fix the request: {error}") from None


def _take_decoding(route: Route, body: Json) -> _Decoding:
    """Leaves in the body the request that those tokens answer."""
    decoding = _convert(body, _Decoding)
    for name in ("prompt_token_ids", "token_ids", "stream", "stream_options"):
        body.pop(name, None)
    if route == "completions":
        body["prompt"] = decoding.prompt_token_ids
    return decoding


def _reply_to(
    http: web.Request, turn: Turn, request: Request, asked: _Asked, choice_count: int
) -> Whole | Stream:
    if not request.is_streamed:
        return Whole(http, turn.load, request)
    wants_usage = bool(asked.stream_options and asked.stream_options.include_usage)
    return Stream(http, turn.load, request, choice_count, wants_usage, turn.began_in_drain)


def _max_tokens(route: Route, body: Json) -> float:
    """The engine judges a limit that makes no sense."""
    limit = body.get("max_tokens", _COMPLETION_TOKENS)
    if route != "completions":
        limit = body.get("max_completion_tokens") or body.get("max_tokens")
    return limit if isinstance(limit, int) and 0 <= limit < 1 << 32 else math.inf


def _check_files(load: Load, asked: _Asked) -> None:
    if asked.weights_files_hash not in (None, load.files_hash):
        raise Rejected(
            f"version {load.version} has other files than weights_files_hash names, so token ids"
            " may now mean something else: start the rollout again"
        )


def _min_version(http: web.Request, asked: _Asked) -> int:
    return max(min_version_in_header(http), asked.min_weights_version or 0)


def _count_choices(route: Route, body: Json, asked: _Asked) -> int:
    count = (asked.n or 1) * Request("", route, body).prompt_count
    if count > _MOST_CHOICES:
        raise Rejected(f"ask for at most {_MOST_CHOICES} choices at once")
    return count


def _count_own_choices(body: Json, asked: _Asked) -> int:
    """An engine's own routes have other places for `n` and for a batch's prompts."""
    if isinstance(sampling := body.get("sampling_params"), dict):
        asked = _convert({"n": sampling.get("n")}, _Asked)
    chats = body.get("messages")
    chats = [it for it in chats if isinstance(it, list)] if isinstance(chats, list) else None
    prompt = chats or body.get("input_ids") or body.get("text")
    return _count_choices("completions", {"prompt": prompt}, asked)


async def _no_such_route(_: web.Request) -> NoReturn:
    raise Missing("use POST /v1/completions, POST /v1/chat/completions or GET /v1/models")
