"""This module runs one vLLM server whose pipeline stages are on the hosts of a replica.

The first host runs the API, and tells the other hosts when to start their stages. A stage can't
join a running server, so if one stage fails, all are started again.
"""

import asyncio
from collections.abc import AsyncGenerator, Awaitable
from pathlib import Path
from typing import NoReturn, TypeVar

import msgspec
from msgspec.structs import replace

from weightrelay.engines.vllm.fitness import Model
from weightrelay.engines.vllm.server import Options, Rendezvous, Server
from weightrelay.errors import BadConfig, BadWeights, Unavailable
from weightrelay.integrations.reference import Question, Reference, reference_in
from weightrelay.integrations.vllm.conditions import Conditions
from weightrelay.integrations.vllm.share import write_offer, write_share
from weightrelay.runtime.tasks import first_of
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.adapter import has_adapter
from weightrelay.worker.engine import Json, Load, PatchFile, Request, Setup

T = TypeVar("T")

_WATCH_EVERY_S = 1.0
_PIECE_BYTES = 1 << 19  # This is half of the largest message between hosts.
_NO_REQUESTS = "only the first host of a replica takes requests"


class _Question(msgspec.Struct, frozen=True):
    """The first host asks this about another host's stage. The answer is its fault, if any."""

    rendezvous: Rendezvous
    start: bool = False
    start_on: str | None = None
    conditions: str | None = None  # These are of the load that has just ended, in JSON.
    # These fields are for the host that has this part. The states are sent first, in pieces.
    part: int = 0
    states: str = ""
    reference: Question | None = None


class OtherStages:
    """This is the first host's side."""

    def __init__(self, setup: Setup) -> None:
        self._host_count = setup.part.count
        _check_network(setup)

    async def start(self, server: Server, load: Load) -> None:
        start_on = str(server.start_on.absolute()) if server.start_on else None
        await self._ask(load, _Question(server.rendezvous, start=True, start_on=start_on))

    async def fault(self, server: Server, load: Load) -> str:
        return await self._ask(load, _Question(server.rendezvous))

    async def tell_conditions(self, server: Server, load: Load, conditions: str) -> None:
        await self._ask(load, _Question(server.rendezvous, conditions=conditions))

    async def finish_reference(
        self, server: Server, load: Load, asked: Question, begun: Reference
    ) -> Reference:
        """Has each host in turn continue the reference computation through its own layers."""
        for part in range(2, self._host_count + 1):
            if begun.unknown:
                break
            question = _Question(server.rendezvous, part=part)
            for at in range(0, len(begun.states), _PIECE_BYTES):
                await self._ask(load, replace(question, states=begun.states[at:][:_PIECE_BYTES]))
            question = replace(question, reference=replace(asked, is_last=part == self._host_count))
            answers = await load.ask_others(msgspec.to_builtins(question))
            begun = msgspec.convert(list(answers.values())[part - 2], Reference)
        return begun

    async def watching(self, server: Server, load: Load, work: Awaitable[T]) -> T:
        """Awaits `work`, but fails at once if a stage fails, and not only at the timeout."""

        async def watch() -> NoReturn:
            while True:
                await asyncio.sleep(_WATCH_EVERY_S)
                if fault := await self.fault(server, load) or server.silent_rank():
                    raise Unavailable(fault)

        try:
            return await first_of(work, watch())
        except Unavailable:  # When a stage fails, this host's vLLM may be the first to complain.
            if fault := await self.fault(server, load):
                raise Unavailable(fault) from None
            raise

    async def _ask(self, load: Load, question: _Question) -> str:
        if self._host_count == 1:
            return ""
        answers = await load.ask_others(msgspec.to_builtins(question))
        return "; ".join(
            f"on {host}, {it['fault']}" for host, it in answers.items() if it.get("fault")
        )


def _check_network(setup: Setup) -> None:
    if setup.part.count > 1 and not setup.options_as(Options).private_network:
        raise BadConfig(
            "vLLM's stages don't authenticate each other, so whoever reaches their ports can run"
            " code on these hosts: let only the replica's own hosts reach them, and then set"
            " private_network = true in [engine.options]"
        )


def check_can_span(load: Load) -> None:
    if has_adapter(load.model_layout):
        raise BadWeights(
            "it has a LoRA adapter, which vLLM can't be given on a replica of several hosts:"
            " publish with merge_lora=True"
        )


class LaterStage:
    """This is the engine of every other host. Its ranks copy their part when the server loads."""

    maps_buffer = False
    takes_adapters = True  # It refuses adapters, and so never ignores one.
    last_load = "see the replica's first host"  # Its ranks load only after its `load` has returned.

    def __init__(self, setup: Setup) -> None:
        _check_network(setup)
        self._setup = setup
        self._options = setup.options_as(Options)
        self._server: Server | None = None
        # This is the last load's token, model and file.
        self._given: tuple[str, Model, Path] | None = None
        self._states = ""  # These are the input of the reference computation.
        self._loaded: tuple[Model, Conditions] | None = None  # This is the last model that loaded.

    async def stage(self, patch: PatchFile) -> None:
        """Leaves the offer for the ranks, which stage it when the first host tells them to."""
        await in_thread(None, write_offer, patch, self._setup.data_dir)

    async def check(self, load: Load) -> None:
        """Checks only the values, since the first host has checked all the names and shapes."""
        if self._loaded is None:
            return
        (loaded, conditions), model = self._loaded, await self._model_of(load)
        if (model.config, model.dtype) == (loaded.config, loaded.dtype):
            await in_thread(None, conditions.check, load, model.dtype, loaded.layout.starts_bytes)

    async def load(self, load: Load) -> None:
        self._given, self._states, model = None, "", await self._model_of(load)
        await in_thread(None, write_share, load, self._setup.data_dir)
        self._given = load.token, model, load.path

    async def answer(self, token: str, question: Json) -> Json:
        asked = msgspec.convert(question, _Question)
        if self._given is None or token != self._given[0]:
            raise Unavailable("its stage has been given another load")
        _, model, path = self._given
        if asked.part == self._setup.part.number:
            self._states += asked.states
            if asked.reference:
                own = replace(asked.reference, path=str(path), adapter=None, states=self._states)
                found = await reference_in(self._options.python, self._options.environment, own)
                return dict(msgspec.to_builtins(found))
        if asked.conditions is not None:
            self._loaded = model, msgspec.json.decode(asked.conditions, type=Conditions)
        if asked.start:
            start_on = Path(asked.start_on) if asked.start_on else None
            needs = self._options, model.files, model.dtype, start_on, asked.rendezvous
            old, self._server = self._server, Server(self._setup, *needs)
            if old is not None:  # The new server waits for the old one's processes to be gone.
                await old.close()
        if self._server is None or self._server.rendezvous != asked.rendezvous:
            return {"fault": "it does not run this server's stage"}
        return {"fault": self._server.fault()}

    async def holds(self, token: str) -> bool:
        if self._server is not None and (fault := self._server.fault()):
            raise Unavailable(fault)
        return self._server is not None and self._given is not None and token == self._given[0]

    def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        raise Unavailable(_NO_REQUESTS)

    async def decode(self, request: Request, prompt_ids: list[int], ids: list[int]) -> Json:
        raise Unavailable(_NO_REQUESTS)

    async def close(self) -> None:
        if self._server is not None:
            await self._server.close()

    async def _model_of(self, load: Load) -> Model:
        check_can_span(load)
        return await in_thread(None, Model.of, load, self._options)
