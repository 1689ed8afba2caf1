"""The worker's side of vLLM.

A server is only trusted while its state is known. One whose load broke off, for whatever reason,
is killed at once: so no load finishes late, or reads a buffer that the worker has moved on from.
"""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncGenerator
from dataclasses import replace
from pathlib import Path
from typing import NoReturn

import msgspec

from weightrelay.errors import BadConfig, BadWeights, Rejected, Unavailable, WeightRelayError
from weightrelay.integrations.fit import Fit
from weightrelay.integrations.streams import broken_as_unavailable, complaint
from weightrelay.integrations.vllm.adapter import lacks_a_place, model_for, write
from weightrelay.integrations.vllm.answers import Exchange, check_options
from weightrelay.integrations.vllm.conditions import Conditions
from weightrelay.integrations.vllm.fitness import Model, ask_vllm, start_failure
from weightrelay.integrations.vllm.gate import LOAD, UNFIT
from weightrelay.integrations.vllm.pipeline import (
    LaterStage,
    OtherStages,
    check_can_span,
)
from weightrelay.integrations.vllm.self_check import (
    USUAL_PROMPT,
    Answer,
    SelfCheck,
    decoy_for,
    probe,
)
from weightrelay.integrations.vllm.server import Options, Server
from weightrelay.integrations.vllm.share import write_share
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import first_of
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.adapter import Adapter, base_hash, base_hash_of_data
from weightrelay.worker.engine import Json, Load, Request, Setup

_NAME = "vLLM"
_LOOK_S = 1.0  # for a load's progress
_LEAST_LOAD_STEP_S = 60.0  # Whoever lowers `step_timeout_s` has short steps of generation in mind.


def make_engine(setup: Setup) -> "VllmEngine | LaterStage":
    if setup.part.pattern is not None:
        raise BadConfig("vLLM splits a model by layer: give this worker a `part`, not `tensors`")
    return VllmEngine(setup) if setup.part.number == 1 else LaterStage(setup)


class VllmEngine:
    """On the first host of a replica, or the only one."""

    maps_buffer = False
    takes_adapters = True

    def __init__(self, setup: Setup) -> None:
        self._setup = setup
        self._options = setup.options_as(Options)
        self._server: Server | None = None
        self._loaded: Model | None = None  # the last that fitted
        self._conditions = "{}"  # of its load, in JSON
        self._others = OtherStages(setup)
        self._fits: tuple[object, list[Fit]] = None, []  # the last: of what, and theirs
        self._self_check = SelfCheck(
            self._options, setup.data_dir / "vllm" / "checked", setup.part.count
        )
        self._trial: tuple[object, str | None] = None, None  # the last: of what, and its failure
        self._obstacle: tuple[object, str | None] = None, None  # to LoRA, likewise
        self._placeless: object = None  # the last configuration and layers that it refused
        self._folder = setup.data_dir / "vllm"

    async def check(self, load: Load) -> None:
        model, _ = await self._model_of(load)
        if (loaded := self._loaded) is None:
            return
        if (outlines := [model.outline, loaded.outline])[0] != outlines[1]:
            if self._fits[0] != outlines:  # Later versions keep a bad one.
                fits = await asyncio.gather(*(it.fit(self._options) for it in (model, loaded)))
                self._fits = outlines, fits
            fit, loaded_fit = self._fits[1]
            await in_thread(None, model.check_fit, fit, loaded, loaded_fit)
        if (model.config, model.dtype) == (loaded.config, loaded.dtype):
            conditions = msgspec.json.decode(self._conditions, type=Conditions)
            await in_thread(None, conditions.check, load, model.dtype, loaded.layout.starts_bytes)
        new, old = ((it.files, it.dtype) for it in (model, loaded))
        if new != old:  # The server would be stopped for it.
            if self._trial[0] != (new, old):
                folder = self._folder / "trial"
                self._trial = (new, old), await start_failure(model, loaded, self._options, folder)
            if why := self._trial[1]:
                raise BadConfig(f"vLLM can't start on its files: {why}")

    async def load(self, load: Load) -> None:
        model, adapter = await self._model_of(load)
        if self._setup.part.count > 1:
            await in_thread(None, write_share, load, self._setup.data_dir)
        if await self._self_check.is_due(model, load):
            # It compares the base alone, so it must not go by a token that a request may name.
            await self._compare_with_fresh(
                model, replace(load, token=secrets.token_hex(16), follows=None)
            )
        server = await self._server_for(model, load)
        if adapter is None:
            await self._fill(server, load)
        else:
            try:
                await self._fill_with(adapter, model, server, load)
            except BadWeights as error:
                if not (model.arguments and lacks_a_place(adapter, error)):
                    raise
                logger.warning("%s. The adapter must be added to the base, in FP32", error)
                self._placeless = model.config, adapter.layers
                await self.load(load)
                return
        self._loaded = model
        await self._others.tell_conditions(server, load, self._conditions)
        if not server.is_warm:
            await self._warm_up(load.token)
            server.is_warm = True

    async def pause(self) -> None:
        """It has a copy, so its requests go on until the gate pauses them for the next load."""

    async def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        async with contextlib.aclosing(self._exchange(request).generate()) as answers:
            async for answer in answers:
                yield answer

    async def decode(self, request: Request, prompt_ids: list[int], ids: list[int]) -> Json:
        return await self._exchange(request).decode(prompt_ids, ids)

    async def holds(self, token: str) -> bool:
        return self._server is not None and await self._server.held() == token

    async def answer(self, token: str, question: Json) -> Json:
        raise Unavailable("this host has the first stage")

    def worked_s(self) -> float:
        return self._server.worked_s() if self._server else 0.0

    def is_stalled(self) -> bool:
        return self._server is not None and self._server.is_stalled

    async def close(self) -> None:
        if self._server is not None:
            await self._server.close()

    async def _model_of(self, load: Load) -> tuple[Model, Adapter | None]:
        if self._setup.part.count > 1:
            check_can_span(load)
        model = await in_thread(None, Model.of, load, self._options)
        if (adapter := await in_thread(None, Adapter.of, load.layout, load.data)) is None:
            return model, None
        if self._obstacle[0] != (asked := (model.config, model.dtype)):
            why = await ask_vllm("adapter_trial", model, self._options, self._folder / "trial")
            self._obstacle = asked, why
            if why:
                logger.warning("%s, so each adapter must be added to the base, in FP32", why)
        why = self._obstacle[1]
        if self._placeless == (model.config, adapter.layers):
            why = "vLLM takes no LoRA on some of these layers"
        return await in_thread(None, model_for, adapter, model, why), adapter

    async def _fill_with(self, adapter: Adapter, model: Model, server: Server, load: Load) -> None:
        folder, is_apart = (self._folder / "adapter").absolute(), bool(model.arguments)
        await in_thread(None, write, adapter, model, folder)
        wanted = await in_thread(None, base_hash, load.layout, load.chunk_hashes)
        keeps_base = is_apart and server.base_hash == wanted
        await self._fill(server, load, {"folder": str(folder), "is_apart": is_apart}, keeps_base)
        if keeps_base:
            server.base_hash = wanted
        elif is_apart:
            server.base_hash = await in_thread(None, base_hash_of_data, load.layout, load.data)

    async def _fill(
        self, server: Server, load: Load, adapter: Json | None = None, keeps_base: bool = False
    ) -> None:
        server.base_hash = None
        order: Json = {"token": load.token, "path": str(load.path.absolute())}
        order |= {"adapter": adapter, "keeps_base": keeps_base, "hash": load.hash}
        order["follows"] = load.follows
        try:
            frozen = self._fail_if_frozen(load.path.parent)
            loading = self._others.watching(server, load, _order(server, order, load.version))
            self._conditions = await first_of(loading, frozen)
        except BadWeights:
            raise
        except BaseException:
            server.kill()
            raise
        server.last_held = load.token

    async def _compare_with_fresh(self, model: Model, load: Load) -> None:
        """A device has room for one server. The fresh one goes first where that saves a start, but
        the other says better why a version doesn't fit, and its start may outlast this call."""
        fresh, server = None, self._server
        if not (server and server.running and server.is_for(*self._needs_of(model))):
            with contextlib.suppress(WeightRelayError):
                fresh = await self._ask_fresh(model, load)
        await self._fill(server := await self._server_for(model, load), decoy := decoy_for(load))
        await probe(server, decoy.token)
        await self._fill(server, load)
        try:
            reloaded = await probe(server, load.token)
            fresh = fresh or await self._ask_fresh(model, load)
            self._self_check.judge(load, reloaded, fresh)
        except BaseException:
            server.kill()
            raise

    async def _ask_fresh(self, model: Model, load: Load) -> Answer:
        logger.info("to check vLLM's reload, a server first starts on version %d", load.version)
        await self.close()
        server = Server(self._setup, *self._needs_of(model), load.path)
        try:
            await self._others.start(server, load)
            await self._others.watching(server, load, server.started())
            await self._fill(server, load)
            return await probe(server, load.token)
        finally:
            await server.close()

    async def _fail_if_frozen(self, folder: Path) -> NoReturn:
        """A rank touches the folder for each tensor that it takes. Looks are counted, and not
        seconds, since a pause of this process's is no fault of the server's."""
        limit_s = max(self._options.step_timeout_s, _LEAST_LOAD_STEP_S)
        touched_ns, still_s = 0, 0.0
        while still_s < limit_s:
            await asyncio.sleep(_LOOK_S)
            last_ns, touched_ns = touched_ns, folder.stat().st_mtime_ns
            still_s = still_s + _LOOK_S if touched_ns == last_ns else 0.0
        raise Unavailable(
            f"vLLM's load made no progress for {limit_s:g} s: if it was only slow, raise"
            " step_timeout_s"
        )

    def _exchange(self, request: Request) -> Exchange:
        check_options(request.body)
        if self._server is None or not self._server.running:
            raise Unavailable("vLLM is not running")
        return Exchange(self._server.session, request)

    async def _warm_up(self, token: str) -> None:
        """vLLM compiles its sampler on first use, for one sequence and again for several. A server
        whose settings refuse these requests is sound all the same, and only slower at first."""
        body: Json = {"prompt": USUAL_PROMPT, "max_tokens": 8, "ignore_eos": True, "logprobs": 1}
        # Its defaults may be greedy, and it may have no tokenizer.
        body |= {"temperature": 1, "return_tokens_as_token_ids": True}
        for count in (1, 4):
            with contextlib.suppress(Rejected):
                async for _ in self.generate(Request(token, "completions", body | {"n": count})):
                    pass

    async def _server_for(self, model: Model, load: Load) -> Server:
        """vLLM takes its configuration, tokenizer and dtype once: new ones need a new server."""
        server, wanted = self._server, self._needs_of(model)
        if (
            server is None
            or not server.is_for(*wanted)
            or await self._others.fault(server, load)
            or await server.has_failed()
        ):
            await self.close()
            server = self._server = Server(self._setup, *wanted)
            await self._others.start(server, load)
        await self._others.watching(server, load, server.started())
        return server

    def _needs_of(self, model: Model) -> tuple[Options, dict[str, bytes], str]:
        return model.server_options(self._options), model.files, model.dtype


async def _order(server: Server, order: Json, version: int) -> str:
    """Returns the load's conditions. BadWeights leaves the server sound."""
    with broken_as_unavailable(_NAME):
        async with server.session.post(LOAD, json=order) as reply:
            if reply.status == UNFIT:
                why = await complaint(reply)
                raise BadWeights(f"version {version} does not fit vLLM's model: {why}")
            if reply.status != 200:
                raise Unavailable(f"vLLM failed to load: {await complaint(reply)}")
            return await reply.text()
