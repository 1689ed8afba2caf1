"""The worker's side of vLLM.

A server is only trusted while its state is known. One whose load broke off, for whatever reason,
is killed at once: so no load finishes late, or reads a buffer that the worker has moved on from.

On a replica of several hosts the server is one pipeline, which the first host runs. The other hosts
start their stages when it says, and tell it where their parts are. A stage can't join a server that
is running, so if one fails, all are started again.
"""

import asyncio
from collections.abc import AsyncGenerator
from typing import NoReturn

import msgspec

from weightrelay.errors import BadConfig, BadWeights, Rejected, Unavailable
from weightrelay.integrations.streams import (
    broken_as_unavailable,
    complaint,
    posting,
    read_chunks,
    streamed,
)
from weightrelay.integrations.vllm.fitness import Model
from weightrelay.integrations.vllm.gate import LOAD, TOKEN_HEADER, UNFIT
from weightrelay.integrations.vllm.server import Server
from weightrelay.integrations.vllm.stage import Options, Rendezvous, Stage
from weightrelay.runtime.tasks import first_of
from weightrelay.runtime.threads import in_thread
from weightrelay.worker.engine import Json, Load, Request, Setup

_NAME = "vLLM"
_FOREIGN_STATE = ("kv_transfer_params", "ec_transfer_params")
_WATCH_EVERY_S = 1.0


class _Question(msgspec.Struct, frozen=True):
    """From the first host, about one server's stage on another."""

    rendezvous: Rendezvous
    start: bool


class _Report(msgspec.Struct, frozen=True):
    path: str  # of the host's part
    fault: str | None  # of its stage


def make_engine(setup: Setup) -> "VllmEngine | LaterStage":
    if setup.part.pattern is not None:
        raise BadConfig("vLLM splits a model by layer: give this worker a `part`, not `tensors`")
    return VllmEngine(setup) if setup.part.number == 1 else LaterStage(setup)


class VllmEngine:
    """On the first host of a replica, or the only one."""

    maps_buffer = False

    def __init__(self, setup: Setup) -> None:
        self._setup = setup
        self._options = setup.options_as(Options)
        self._server: Server | None = None
        self._loaded: Model | None = None  # the last that fitted

    async def check(self, load: Load) -> None:
        model = await in_thread(None, Model.of, load, self._options)
        if self._loaded is not None:
            await in_thread(None, model.check_can_follow, self._loaded, self._options)

    async def load(self, load: Load) -> None:
        model = await in_thread(None, Model.of, load, self._options)
        server = await self._server_for(model.files, load)
        try:
            await first_of(self._fill(server, load), self._watch_stages(server, load))
        except Unavailable as error:
            # When a stage fails, this host's vLLM may be the first to complain.
            raise Unavailable(_faults(await _ask(server, load)) or str(error)) from None
        self._loaded = model

    async def _fill(self, server: Server, load: Load) -> None:
        reports = await _ask(server, load)
        if len(reports) != self._setup.part.count - 1:
            raise BadConfig(f"give each part to one host: the others are {', '.join(reports)}")
        paths = [str(load.path.absolute()), *(report.path for report in reports.values())]
        order = {"token": load.token, "paths": paths}
        await server.started()
        try:
            with broken_as_unavailable(_NAME):
                async with server.session.post(LOAD, json=order) as reply:
                    if reply.status not in (200, UNFIT):
                        raise Unavailable(f"vLLM failed to load: {await complaint(reply)}")
                    unfit = await complaint(reply) if reply.status == UNFIT else None
        except BaseException:
            server.kill()
            raise
        if unfit:
            raise BadWeights(f"version {load.version} does not fit vLLM's model: {unfit}")
        if not server.is_warm:
            await self._warm_up(load.token)
            server.is_warm = True

    async def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        if foreign := [option for option in _FOREIGN_STATE if request.body.get(option)]:
            raise Rejected(f"leave out {foreign[0]}: it may bring in a cache of other weights")
        if self._server is None or not self._server.running:
            raise Unavailable("vLLM is not running")
        body, headers = _streamed_if_possible(request.body), {TOKEN_HEADER: request.token}
        route = f"/v1/{request.route}"
        async with posting(_NAME, self._server.session, route, body, headers) as reply:
            if not body["stream"]:
                yield msgspec.json.decode(await reply.read())
                return
            async for chunk in read_chunks(_NAME, reply):
                yield chunk

    async def holds(self, token: str) -> bool:
        server = self._server
        return server is not None and not server.fault() and await server.held() == token

    async def answer(self, token: str, question: Json) -> Json:
        raise Unavailable("this host has the first stage")

    async def close(self) -> None:
        if self._server is not None:
            await self._server.close()

    async def _warm_up(self, token: str) -> None:
        """vLLM compiles its sampler on first use, for one sequence and again for several."""
        for count in (1, 4):
            body = {"prompt": [0], "max_tokens": 8, "ignore_eos": True, "logprobs": 1, "n": count}
            async for _ in self.generate(Request(token, "completions", body)):
                pass

    async def _server_for(self, files: dict[str, bytes], load: Load) -> Server:
        """vLLM reads the configuration and the tokenizer only once: new ones need a new server."""
        server = self._server
        if (
            server is None
            or server.files != files
            or await server.has_failed()
            or _faults(await _ask(server, load))
        ):
            await self.close()
            server = self._server = Server(self._setup, self._options, files)
            await _ask(server, load, start=True)
        return server

    async def _watch_stages(self, server: Server, load: Load) -> NoReturn:
        """A start or a load would wait to its timeout for a stage that has failed."""
        while True:
            await asyncio.sleep(_WATCH_EVERY_S)
            if fault := _faults(await _ask(server, load)) or server.fault():
                raise Unavailable(fault)


class LaterStage:
    """On a replica's other hosts. Its ranks copy their part when the first host's server loads."""

    maps_buffer = False

    def __init__(self, setup: Setup) -> None:
        self._setup = setup
        self._options = setup.options_as(Options)
        self._stage: Stage | None = None
        self._token, self._path = "", ""
        self._files: dict[str, bytes] = {}

    async def load(self, load: Load) -> None:
        self._files = await in_thread(None, load.read_files)
        self._token, self._path = load.token, str(load.path.absolute())

    async def answer(self, token: str, question: Json) -> Json:
        asked = msgspec.convert(question, _Question)
        if token != self._token:
            raise Unavailable("its stage has been given another load")
        if asked.start:
            # The new stage waits for the old one's processes to be gone.
            old, self._stage = (
                self._stage,
                Stage(self._setup, self._options, self._files, asked.rendezvous),
            )
            if old is not None:
                await old.close()
        stage = self._stage
        is_asked_for = stage is not None and stage.rendezvous == asked.rendezvous
        fault = stage.fault() if stage and is_asked_for else "it does not run this server's stage"
        return msgspec.structs.asdict(_Report(self._path, fault))

    async def holds(self, token: str) -> bool:
        if self._stage is not None and (fault := self._stage.fault()):
            raise Unavailable(fault)
        return self._stage is not None and token == self._token

    def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        raise Unavailable("only the first host of a replica takes requests")

    async def close(self) -> None:
        if self._stage is not None:
            await self._stage.close()


async def _ask(server: Server, load: Load, start: bool = False) -> dict[str, _Report]:
    answers = await load.ask_others(msgspec.to_builtins(_Question(server.rendezvous, start)))
    return msgspec.convert(answers, dict[str, _Report])


def _faults(reports: dict[str, _Report]) -> str:
    return "; ".join(f"on {host}, {it.fault}" for host, it in reports.items() if it.fault)


def _streamed_if_possible(body: Json) -> Json:
    if body.get("prompt_logprobs") is None and not body.get("use_beam_search"):
        return streamed(body)
    return body | {"stream": False, "stream_options": None}
