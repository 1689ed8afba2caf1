"""This module serves OpenAI's completions and chat in front of the engine, and tags every reply.

It is not a proxy. A request's body is parsed, and handed to the engine under a route that the
engine lists, so no client's path or header can reach the engine's other routes. The reply is the
engine's own, even when a swap cuts the request short, for which the engine is told to abort it. No
request is ever retried, since only long samples meet a cut, and sampling again would favour short
replies.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator, Sequence
from functools import partial
from typing import Any, NoReturn, cast, get_args

from aiohttp import web
from msgspec.structs import replace

from weightrelay.config import EngineSettings
from weightrelay.errors import Cut, Missing, Rejected, Stale, Unavailable, WeightRelayError
from weightrelay.runtime import limits
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.stopping import OpenRequests
from weightrelay.worker.engine import (
    CachingEngine,
    Engine,
    Json,
    MeteredEngine,
    PausingEngine,
    Request,
    Route,
    describe,
)
from weightrelay.worker.passing import Call, Kind, PassingEngine
from weightrelay.worker.serving.admission import counted
from weightrelay.worker.serving.asked import (
    Asked,
    Decoding,
    check_files,
    count_choices,
    count_own_choices,
    max_tokens_of,
    own_max_tokens_of,
    parse,
    parsing_bytes,
    read,
    take_decoding,
    take_resumed,
    versions_of,
)
from weightrelay.worker.serving.dispatcher import Dispatcher
from weightrelay.worker.serving.engine_metrics import merged
from weightrelay.worker.serving.heartbeats import BEATING, with_heartbeats
from weightrelay.worker.serving.replies import Passed, Progressing, Reply, Stream, Whole, tag_of
from weightrelay.worker.serving.resuming import without_resumed
from weightrelay.worker.serving.routers import (
    accepts_progress,
    may_have_lost_fields,
    unwrap,
    with_fields_in_name,
    without_added_defaults,
)
from weightrelay.worker.serving.turns import LEAST_CUT_S, UNBOUNDED, Demand, Turn
from weightrelay.worker.serving.wanted import names_a_version

_ALL_BODIES_BYTES = 1 << 30
_LAST_WRITE_S = 60.0  # A client gets this long to read the end of its reply.
# After a cut, the engine may go this long without answering any request. It may answer in turn.
_SILENCE_S = LEAST_CUT_S
_METRICS = "/metrics"
_STATE_S = 2.0  # A scrape of the worker must succeed while its engine hangs.
# An engine that uses less than this share of a core is not working on any answer.
_BUSY_SHARE = 0.1

_Outcome = tuple[Reply, WeightRelayError | None]


class Gateway:
    def __init__(
        self, engines: Sequence[Engine], dispatcher: Dispatcher, settings: EngineSettings
    ) -> None:
        """Makes a gateway. The engines are all of one kind, so the first shows what they can do."""
        self._engines, first = engines, engines[0]
        self._other_routes = first.other_routes if isinstance(first, PassingEngine) else {}
        self._can_pause = isinstance(first, PausingEngine)
        self._dispatcher = dispatcher
        self._settings = settings
        self._created = int(time.time())
        self._request_count = self._bodies_bytes = 0

    def routes(self, open_requests: OpenRequests) -> list[web.RouteDef]:
        return [
            *(
                web.post(
                    f"/v1/{route}{suffix}",
                    open_requests.counted(partial(self._complete, route, suffix)),
                )
                for route in get_args(Route)
                for suffix in ("", "/decode", "/resume")
            ),
            *(
                web.get(path, partial(self._tell_state, path))
                if kind == "state"
                else web.post(path, open_requests.counted(partial(self._call, path, kind)))
                for path, kind in self._other_routes.items()
                if path != _METRICS  # The worker's own page has those too.
            ),
            web.get("/v1/models", self._list_models),
            web.get("/v1/models/{model:.+}", self._show_model),
            web.route("*", "/v1/{rest:.*}", _no_such_route),
        ]

    async def engine_metrics(self) -> bytes:
        async def page_of(engine: Engine) -> bytes:
            with contextlib.suppress(WeightRelayError):
                return (await _state(engine, _METRICS))[1]
            return b""

        engines = self._engines if _METRICS in self._other_routes else ()
        return merged(await asyncio.gather(*map(page_of, engines)))

    async def _tell_state(self, path: str, _: web.Request) -> web.Response:
        content_type, body = await _state(self._dispatcher.foremost.engine, path)
        return web.Response(body=body, headers={"Content-Type": content_type})

    async def _list_models(self, _: web.Request) -> web.Response:
        return web.json_response({"object": "list", "data": [self._model()]})

    async def _show_model(self, http: web.Request) -> web.Response:
        with_fields_in_name(Asked(model=http.match_info["model"]), self._settings.model)
        return web.json_response(self._model())

    def _model(self) -> Json:
        tag = tag_of(last) if (last := self._dispatcher.last) else {}
        model = {"id": self._settings.model, "object": "model", "created": self._created}
        if caching := [it for it in self._engines if isinstance(it, CachingEngine)]:
            tag["has_plain_cache"] = all(it.has_plain_cache() for it in caching)
        return model | {"owned_by": "weightrelay"} | tag

    async def _complete(self, route: Route, suffix: str, http: web.Request) -> web.StreamResponse:
        with self._room() as take_room:
            route, suffix, sent = unwrap(http, route, suffix, await read(http, take_room))

            async def answer() -> web.StreamResponse:
                body, asked = await self._take_body(http, sent, take_room, suffix != "/decode")
                decoding = take_decoding(route, body) if suffix == "/decode" else None
                resumed = take_resumed(route, body, asked) if suffix == "/resume" else ()
                reply, failure = await self._answer(http, route, body, asked, decoding, resumed)
                return await _end(http, reply, failure)

            return await with_heartbeats(http, answer())

    async def _call(self, path: str, kind: Kind, http: web.Request) -> web.StreamResponse:
        with self._room() as take_room:
            is_rollout, can_end_early = kind != "reading", kind != "uncuttable"
            sent = await read(http, take_room)
            body, asked = await self._take_body(http, sent, take_room, is_rollout)
            if asked.across_versions:
                raise Rejected("across_versions is for /v1/completions and /v1/chat/completions")
            count_own_choices(body, asked)

            demand = Demand(own_max_tokens_of(body) if is_rollout else 0)
            # A request that has no partial reply is never short, since a cut would lose its tokens.
            demand = demand if can_end_early else UNBOUNDED
            with await self._admit(http, asked, demand, is_rollout) as turn:
                check_files(turn.load, asked)
                call = Call(turn.load.token, path, body, asyncio.Event())
                reply = Passed(http, turn.load, call)
                answers = cast(PassingEngine, turn.traffic.engine).pass_on(call)
                failure = await self._pass_on(turn, call, answers, reply, can_end_early)
            if isinstance(failure, Unavailable) and turn.is_cut and not can_end_early:
                failure = Unavailable(f"a swap has cut this reply, and {path} has no partial ones")
            return await _end(http, reply, _final_if_cut(turn, failure) if is_rollout else failure)

    async def _admit(
        self, http: web.Request, asked: Asked, demand: Demand, is_rollout: bool = True
    ) -> Turn:
        with counted() if is_rollout else contextlib.nullcontext():
            return await self._dispatcher.admit(versions_of(http, asked), demand)

    async def _take_body(
        self, http: web.Request, sent: bytes, take_room: Callable[[int], None], is_rollout: bool
    ) -> tuple[Json, Asked]:
        take_room(parsing_bytes(sent))
        body, asked = parse(sent)
        asked = with_fields_in_name(asked, self._settings.model)
        if asked.model:
            body["model"] = self._settings.model
        if is_rollout and not names_a_version(http, asked):
            if self._settings.require_version:
                raise Rejected(
                    "this request names no version, or a router has dropped it: ask for the model"
                    f" '{self._settings.model}@min=N', where 0 allows any version"
                )
            if may_have_lost_fields(http.headers, body):
                # The head satisfies any minimum version that was published before the request was
                # sent.
                asked = replace(asked, min_weights_version=await self._dispatcher.read_head())
        return without_added_defaults(body), asked

    async def _answer(
        self,
        http: web.Request,
        route: Route,
        body: Json,
        asked: Asked,
        decoding: Decoding | None,
        resumed: tuple[int, ...] = (),
    ) -> _Outcome:
        choice_count = count_choices(route, body, asked)
        body["model"] = self._settings.model
        is_one_whole = choice_count == 1 and not (asked.stream or decoding)
        wants_progress = accepts_progress(http, is_one_whole, bool(asked.stream))

        demand = Demand(max_tokens=0) if decoding else self._demand(route, body, asked)
        with await self._admit(http, asked, demand) as turn:
            check_files(turn.load, asked)
            request = Request(
                *(turn.load.token, route, body, asked.return_text is not False),
                across_versions=turn.across_versions,
                wants_progress=wants_progress,
                resumed_ids=resumed,
            )
            reply, began_s = _reply_to(http, turn, request, asked, choice_count), now_s()
            engine = turn.traffic.engine
            answers = _decode(engine, request, decoding) if decoding else engine.generate(request)
            answers = without_resumed(answers, resumed) if resumed else answers
            failure = await self._pass_on(turn, request, answers, reply)
        if not (failure or decoding or resumed):
            turn.traffic.pace.note(reply.token_count / choice_count, now_s() - began_s)
        draws_tokens = not (decoding or body.get("use_beam_search"))
        return reply, _final_if_cut(turn, failure) if draws_tokens else failure

    def _demand(self, route: Route, body: Json, asked: Asked) -> Demand:
        if asked.across_versions and not self._can_pause:
            raise Rejected(
                f"the engine {self._settings.kind!r} can't pause a request: leave out"
                " across_versions, and let weightrelay.segments continue what a swap cuts"
            )
        # A beam search has no tokens before its end, so it is never short.
        max_tokens = math.inf if body.get("use_beam_search") else max_tokens_of(route, body)
        return Demand(max_tokens, bool(asked.across_versions))

    @contextlib.contextmanager
    def _room(self) -> Iterator[Callable[[int], None]]:
        """Reserves a place for a request, and yields a function that counts its actual bytes."""
        taken_bytes = 0

        def take(size_bytes: int) -> None:
            nonlocal taken_bytes
            if self._bodies_bytes + size_bytes > _ALL_BODIES_BYTES:
                raise Unavailable("the requests that are here fill its memory: try another worker")
            taken_bytes += size_bytes
            self._bodies_bytes += size_bytes

        if self._request_count >= self._settings.max_requests:
            raise Unavailable(f"{self._request_count} requests are here: try another worker")
        if self._request_count >= limits.most_requests():
            raise Unavailable(
                f"its limit on open files allows only {self._request_count} requests: try another"
                f" worker, or {limits.ADVICE}"
            )
        self._request_count += 1
        try:
            yield take
        finally:
            self._request_count -= 1
            self._bodies_bytes -= taken_bytes

    async def _pass_on(
        self,
        turn: Turn,
        request: Request | Call,
        answers: AsyncGenerator[Any, None],
        reply: Reply,
        can_end_early: bool = True,
    ) -> WeightRelayError | None:
        """Forwards answers until the engine ends, fails or times out, or the client hangs up."""
        failure: WeightRelayError | None = None
        if turn.across_versions or isinstance(reply, Progressing):
            answers = turn.tag_spans(answers)
        try:
            async with (
                contextlib.aclosing(answers),
                self._cuttable(turn, request, reply, can_end_early),
            ):
                async for answer in answers:
                    if turn.unsound:
                        break
                    turn.traffic.answered_at_s = asyncio.get_running_loop().time()
                    await reply.add(answer)
        except Rejected as error:
            failure = error
        except Exception as error:
            turn.traffic.suspect()
            if not reply.is_complete:
                is_late = turn.is_cut and isinstance(error, TimeoutError)
                when = " in time after a cut" if is_late else ""
                failure = Unavailable(f"the engine failed: {describe(error)}{when}")
        if turn.unsound:
            return Stale("its weights were found damaged: discard this rollout")
        return failure

    @contextlib.asynccontextmanager
    async def _cuttable(
        self,
        turn: Turn,
        request: Request | Call,
        reply: Reply,
        can_end_early: bool,
    ) -> AsyncIterator[None]:
        """Tells the engine of a cut, and raises TimeoutError in the block if it falls silent, or
        the swap can wait no longer."""
        loop, timer = asyncio.get_running_loop(), None

        def cut() -> None:
            if can_end_early:
                request.cut.set()
                reply.stop_waiting()
            give_up_if_silent(loop.time(), loop.time(), _worked_s(turn))

        def give_up_if_silent(cut_at_s: float, heard_at_s: float, worked_s: float) -> None:
            nonlocal timer
            if _worked_s(turn) - worked_s > _BUSY_SHARE * _SILENCE_S:
                heard_at_s = loop.time()
            heard_at_s = max(heard_at_s, turn.traffic.answered_at_s)
            due_s = min(heard_at_s + _SILENCE_S, cut_at_s + turn.patience_s)
            if turn.unsound or not can_end_early or loop.time() >= due_s:
                deadline.reschedule(0)
            else:
                timer = loop.call_at(
                    due_s, give_up_if_silent, cut_at_s, heard_at_s, _worked_s(turn)
                )

        async with asyncio.timeout(None) as deadline:
            turn.on_cut = cut
            try:
                yield
            finally:
                turn.on_cut = lambda: None
                if timer:
                    timer.cancel()


def _worked_s(turn: Turn) -> float:
    engine = turn.traffic.engine
    return engine.worked_s() if isinstance(engine, MeteredEngine) else 0.0


async def _state(engine: Engine, path: str) -> tuple[str, bytes]:
    try:
        async with asyncio.timeout(_STATE_S):
            return await cast(PassingEngine, engine).state(path)
    except TimeoutError:
        raise Unavailable("the engine does not answer") from None


async def _decode(engine: Engine, request: Request, given: Decoding) -> AsyncGenerator[Json, None]:
    choice = await engine.decode(request, given.prompt_token_ids, given.token_ids)
    yield request.new_envelope() | {"choices": [{"index": 0} | choice]}


def _final_if_cut(turn: Turn, failure: WeightRelayError | None) -> WeightRelayError | None:
    """Marks the failure of a request whose tokens were lost at a swap, so that clients don't retry.
    Only long samples meet a cut, so sampling again would favour short replies."""
    if isinstance(failure, Unavailable) and turn.is_cut and not turn.is_cut_by_fault:
        return Cut(f"{failure}. Drawing it again would favour short replies")
    return failure


async def _end(
    http: web.Request, reply: Reply, failure: WeightRelayError | None
) -> web.StreamResponse:
    """Ends the reply. This comes after the turn, so that a slow client delays no swap."""
    if failure and not reply.response.prepared:
        raise failure
    try:
        async with asyncio.timeout(_LAST_WRITE_S):
            await reply.end(failure)
    except OSError:
        if http.transport:
            http.transport.abort()
    return reply.response


def _reply_to(
    http: web.Request, turn: Turn, request: Request, asked: Asked, choice_count: int
) -> Whole | Progressing | Stream:
    if request.wants_progress or BEATING in http:
        return Progressing(http, turn.load, request)
    if not request.is_streamed:
        return Whole(http, turn.load, request)
    wants_usage = bool(asked.stream_options and asked.stream_options.include_usage)
    return Stream(http, turn.load, request, choice_count, wants_usage)


async def _no_such_route(_: web.Request) -> NoReturn:
    raise Missing("use POST /v1/completions, POST /v1/chat/completions or GET /v1/models")
