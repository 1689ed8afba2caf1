"""This module loads versions into a vLLM server and sends it requests, whoever has started it."""

import asyncio
import contextlib
from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator, Awaitable
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Generic, TypeVar

import aiohttp
import msgspec

from weightrelay.engines.patches import FULL, Observation, Patches
from weightrelay.engines.vllm.adapter import (
    lacks_a_place,
    made_up,
    write,
    write_plain,
)
from weightrelay.engines.vllm.answers import Exchange, check_options
from weightrelay.engines.vllm.connection import Connection
from weightrelay.engines.vllm.fitness import Model
from weightrelay.engines.vllm.loading import VllmRanks, order_load
from weightrelay.engines.vllm.passing import OTHER_ROUTES, pass_on
from weightrelay.engines.vllm.self_check import (
    PROBED_TOKENS,
    USUAL_PROMPT,
    aside,
    probe,
)
from weightrelay.errors import BadWeights, Rejected, Unavailable
from weightrelay.integrations.fit import Fit
from weightrelay.integrations.patch_orders import Offer, Order
from weightrelay.integrations.reference import Comparisons, Question, Reference
from weightrelay.integrations.rotary_lengths import with_long_frequencies
from weightrelay.integrations.scrub import Scrub
from weightrelay.integrations.streams import getting
from weightrelay.integrations.verdicts import Verdicts
from weightrelay.integrations.vllm.conditions import Conditions
from weightrelay.integrations.vllm.wire import (
    CHECKSUMS,
    NO_PLACE,
    PREPARE,
    SUFFICES,
    Outcome,
    public_name,
)
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.adapter import Adapter, base_hash, base_hash_of_data, has_adapter
from weightrelay.worker.engine import Json, Load, PatchFile, Request, Setup
from weightrelay.worker.passing import Call, Event

S = TypeVar("S", bound=Connection)

_NAME = "vLLM"
_PREPARE_S = 5.0  # The ranks get this much of a version's 30 s to map a buffer that is new to them.


class Vllm(ABC, Generic[S]):
    """This engine runs on the first host of a replica, or on a worker with the whole model."""

    maps_buffer = False
    takes_adapters = True
    awaits_data = True  # Whatever reads the buffer must first await `Load.until_written`.
    other_routes = OTHER_ROUTES

    def __init__(self, setup: Setup, scratch_tensors: list[str]) -> None:
        self._setup, self._scratch_tensors = setup, scratch_tensors
        self._server: S | None = None
        self._loaded: Model | None = None  # This is the last model that loaded.
        self._conditions = "{}"  # These are that load's conditions, in JSON.
        # This caches the last outlines, and their fits.
        self._fits: tuple[object, list[Fit]] = None, []
        # vLLM last refused an adapter for this configuration and these layers.
        self._placeless: object = None
        self._folder = setup.data_dir / "vllm"
        advice = "Give it --model-impl transformers, or use another engine"
        self._verdicts = Verdicts.of(setup, "vllm")
        self._comparisons = Comparisons(_NAME, advice, self._verdicts)
        self._scrub = Scrub()
        self._patches = Patches()
        self._sufficient: Offer | None = None  # The ranks can take this patch without the buffer.

    @property
    def last_load(self) -> str:
        return self._patches.last_load

    async def stage(self, patch: PatchFile) -> None:
        if self._server is not None:
            await self._patches.stage(self._ranks_of(self._server), patch)

    async def check(self, load: Load) -> None:
        model, _ = await self._model_of(load)
        if (loaded := self._loaded) is None:
            return
        if (outlines := [model.outline, loaded.outline])[0] != outlines[1]:
            if self._fits[0] != outlines:  # Cache the fits, as later versions repeat a bad outline.
                fits = await asyncio.gather(*(self._fit(it) for it in (model, loaded)))
                self._fits = outlines, fits
            fit, loaded_fit = self._fits[1]
            await in_thread(None, model.check_fit, fit, loaded, loaded_fit)
        if self._server and self._server.running and await self._suffices(self._server, load):
            return  # A patch that broke a condition would not have been staged.
        await load.until_written()
        if (model.config, model.dtype) == (loaded.config, loaded.dtype):
            conditions = msgspec.json.decode(self._conditions, type=Conditions)
            await in_thread(None, conditions.check, load, model.dtype, loaded.layout.starts_bytes)
        if self._server and self._server.running:
            with contextlib.suppress(Unavailable):  # The load will report the error.
                await self._prepare(self._server, load)

    async def load(self, load: Load) -> None:
        await self._scrub.end()
        model, adapter = await self._model_of(load)
        server = await self._checked_server(model, load)
        await self._compare_with_transformers(server, model, load)
        if adapter is None:
            if self._scrub.found_rot:
                self._patches.forget("the engine's weights were damaged in memory")
            await self._patches.load(self._ranks_of(server), load)
        else:
            try:
                await self._compare_with_transformers(server, model, load, adapter)
                await self._fill_with(adapter, model, server, load)
            except BadWeights as error:
                if not (model.arguments and lacks_a_place(adapter, error)):
                    raise
                logger.warning("%s. The adapter must be added to the base, in FP32", error)
                self._placeless = model.config, adapter.layers
                await self.load(load)
                return
        self._loaded = model
        self._scrub.begin(partial(server.call, CHECKSUMS))
        if not server.is_warm:
            await self._warm_up(load.token)
            server.is_warm = True

    async def observe(self, load: Load) -> Observation:
        """Returns what the server computes and holds, for `engines.rehearsal`."""
        assert self._server is not None
        return await self._ranks_of(self._server).observe(load)

    async def pause(self) -> None:
        """Does nothing. vLLM has a copy, so requests go on until its gate pauses them for a
        load."""

    async def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        async with contextlib.aclosing(self._exchange(request).generate()) as answers:
            async for answer in answers:
                self._scrub.check()
                self._scrub.note_answer()
                yield answer | {"model": self._setup.model}

    async def decode(self, request: Request, prompt_ids: list[int], ids: list[int]) -> Json:
        return await self._exchange(request).decode(prompt_ids, ids)

    async def state(self, path: str) -> tuple[str, bytes]:
        return await getting(_NAME, self._session(), path)

    async def pass_on(self, call: Call) -> AsyncGenerator[Json | Event, None]:
        names = self._served_name, self._setup.model
        answers = pass_on(self._session(), call, *names, self._setup.shared_keys())
        async with contextlib.aclosing(answers):
            async for answer in answers:
                self._scrub.check()
                yield answer

    async def holds(self, token: str) -> bool:
        self._scrub.check()
        return self._server is not None and await self._server.held() == public_name(token)

    async def answer(self, token: str, question: Json) -> Json:
        raise Unavailable("this host has the first stage")

    def has_plain_cache(self) -> bool:
        return self._server is not None and not self._server.told.has_quantized_cache

    def is_stalled(self) -> bool:
        return self._server is not None and self._server.is_stalled

    async def close(self) -> None:
        await self._scrub.end()
        if self._server is not None:
            await self._server.close()

    async def _model_of(self, load: Load) -> tuple[Model, Adapter | None]:
        model = await self._base_model(load)
        if has_adapter(load.layout):
            await load.until_written()
        if (adapter := await in_thread(None, Adapter.of, load.layout, load.data)) is None:
            return model, None
        is_placeless = self._placeless == (model.config, adapter.layers)
        why = "vLLM takes no LoRA on some of these layers" if is_placeless else None
        return await self._model_with(adapter, model, why), adapter

    async def _compare_with_transformers(
        self, server: S, model: Model, load: Load, adapter: Adapter | None = None
    ) -> None:
        """Compares the server's logprobs with transformers', if that is due. A trained adapter may
        change too little to show a fault, so a synthetic adapter stands in for it."""
        if (setup := await self._compared_setup(model)) is None:
            return
        setup = setup, adapter and adapter.layers
        if not self._comparisons.is_due(setup, load):
            return
        trial, factors = aside(load, load.path), None
        if adapter is None:
            await self._fill(server, trial)
        else:
            like = await in_thread(None, made_up, adapter, load)
            await self._fill_with(like, model, server, trial)
            factors = await in_thread(None, write_plain, like, self._adapter_folder(load))
        prompt, later = await probe(server, trial.token)
        config = (
            with_long_frequencies(model.config) if server.told.longest_refused else model.config
        )
        asked = Question(config, str(load.path.absolute()), PROBED_TOKENS, factors)
        if server.told.has_quantized_cache:
            reference = Reference(unknown="its cache is quantized")
        else:
            compute = partial(self._reference, asked, server, load)
            reference = await self._comparisons.reference(asked, load, compute)
        if adapter and model.arguments and (how := reference.departure(prompt + later)):
            raise BadWeights(f"{NO_PLACE} some of these layers: {how}")
        self._comparisons.judge(setup, load, prompt + later, reference)

    async def _suffices(self, server: S, load: Load) -> bool:
        """Lets the ranks stage the load's patch, and says whether they need nothing else."""
        self._sufficient = None
        if load.patch:
            await self._patches.finish_staging(self._ranks_of(server), load)
            with contextlib.suppress(TimeoutError, Unavailable):
                async with asyncio.timeout(_PREPARE_S):
                    if await server.call(SUFFICES, offer := Offer.of(load.patch)):
                        self._sufficient = offer
        return self._sufficient is not None

    async def _prepare(self, server: S, load: Load) -> str | None:
        """Has the ranks map the load's buffer while they generate. Says why they can't, if so."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_PREPARE_S):
                return str(await server.call(PREPARE, str(load.path.absolute())))
        return None

    async def _fill_with(self, adapter: Adapter, model: Model, server: S, load: Load) -> None:
        folder, is_apart = self._adapter_folder(load).absolute(), bool(model.arguments)
        await in_thread(None, write, adapter, model, folder)
        wanted = await in_thread(None, base_hash, load.layout, load.chunk_hashes)
        keeps_base = is_apart and server.base_hash == wanted and not self._scrub.found_rot
        await self._fill(server, load, {"folder": str(folder), "is_apart": is_apart}, keeps_base)
        self._patches.last_load = "adapter" if keeps_base else f"{FULL}it has an adapter"
        if keeps_base:
            server.base_hash = wanted
        elif is_apart:
            own_hash = await in_thread(None, base_hash_of_data, load.layout, load.data)
            await load.until_written()  # This raises if the buffer has been overwritten meanwhile.
            server.base_hash = own_hash

    async def _fill(
        self, server: S, load: Load, adapter: Json | None = None, keeps_base: bool = False
    ) -> None:
        """Makes a load that no patch can follow, for a self-check or with an adapter."""
        self._patches.forget("the engine held an adapter" if adapter else "the server is new")
        if not keeps_base:
            self._scrub.forget()
        await load.until_written()
        await self._send(server, load, {"adapter": adapter, "keeps_base": keeps_base})

    def _ranks_of(self, server: S) -> VllmRanks:
        return VllmRanks(server, partial(self._carry_out, server), self._scratch_tensors)

    async def _carry_out(self, server: S, load: Load, order: Order) -> str:
        """Sends an order. After a patch, the scrub keeps its checksums of the unpatched memory."""
        is_patched = False
        try:
            refusal = await self._send_order(server, load, order)
            is_patched = bool(order.patch) and not refusal
            return refusal
        finally:
            if not is_patched:
                self._scrub.forget()

    async def _send_order(self, server: S, load: Load, order: Order) -> str:
        """Sends an order, without waiting for the worker's buffer if the patch alone suffices."""

        async def send(**changes: object) -> str:
            sent = msgspec.to_builtins(msgspec.structs.replace(order, **changes))
            return await self._send(server, load, {"order": sent})

        if not order.patch or order.patch != self._sufficient:
            await load.until_written()
            return await send()
        try:
            return await send(reads_buffer=False)
        except BadWeights as error:
            await load.until_written()
            await send(patch=None)
            return str(error.__cause__)

    async def _send(self, server: S, load: Load, more: Json) -> str:
        """Sends a load. Returns why the ranks loaded in full, if they were asked for less."""
        server.base_hash = None
        try:
            outcome = await self._watching(server, load, order_load(server, load, more))
        except BadWeights:
            raise
        except BaseException:
            server.kill()
            raise
        server.last_held = public_name(load.token)
        self._conditions = outcome.conditions or self._conditions
        return outcome.refusal

    def _exchange(self, request: Request) -> Exchange:
        check_options(request.body)
        named = replace(request, body=request.body | {"model": self._served_name})
        return Exchange(self._session(), named)

    def _session(self) -> aiohttp.ClientSession:
        if self._server is None or not self._server.running:
            raise Unavailable("vLLM is not running")
        return self._server.session

    async def _warm_up(self, token: str) -> None:
        """Sends a few requests, since vLLM compiles its sampler on first use, for one sequence and
        again for several. A server that refuses them is still correct, and only slower at first."""
        body: Json = {"prompt": USUAL_PROMPT, "max_tokens": 8, "ignore_eos": True, "logprobs": 1}
        # The server's defaults may be greedy, and it may have no tokenizer.
        body |= {"temperature": 1, "return_tokens_as_token_ids": True}
        for count in (1, 4):
            with contextlib.suppress(Rejected):
                async for _ in self.generate(Request(token, "completions", body | {"n": count})):
                    pass

    # These methods depend on who starts the server.

    @property
    @abstractmethod
    def _served_name(self) -> str: ...

    @abstractmethod
    async def _base_model(self, load: Load) -> Model: ...

    @abstractmethod
    async def _model_with(self, adapter: Adapter, model: Model, obstacle: str | None) -> Model: ...

    @abstractmethod
    def _adapter_folder(self, load: Load) -> Path: ...

    @abstractmethod
    async def _fit(self, model: Model) -> Fit: ...

    @abstractmethod
    async def _checked_server(self, model: Model, load: Load) -> S:
        """Returns a server for that model, whose reload has passed the self-check."""

    @abstractmethod
    async def _compared_setup(self, model: Model) -> object:
        """Returns all that decides what the server computes, or None if the self-check is off."""

    @abstractmethod
    async def _reference(self, asked: Question, server: S, load: Load) -> Reference: ...

    async def _watching(self, server: S, load: Load, loading: Awaitable[Outcome]) -> Outcome:
        """Awaits a load. A subclass that can replace its server may give up before the timeout."""
        return await loading
