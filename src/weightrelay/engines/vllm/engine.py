"""A vLLM that the worker starts and replaces. `attached` uses one that the user has started."""

import asyncio
import contextlib
from collections.abc import Awaitable
from dataclasses import replace
from pathlib import Path
from typing import NoReturn

import msgspec

from weightrelay.engines.vllm.adapter import (
    model_for,
)
from weightrelay.engines.vllm.base import Vllm
from weightrelay.engines.vllm.fitness import Model, ask_vllm, start_failure
from weightrelay.engines.vllm.pipeline import (
    OtherStages,
    check_can_span,
)
from weightrelay.engines.vllm.self_check import (
    Findings,
    SelfCheck,
    aside,
    decoy_for,
    examine,
    may_see,
    probe,
)
from weightrelay.engines.vllm.server import Options, Server
from weightrelay.errors import BadConfig, Unavailable, WeightRelayError
from weightrelay.integrations.fit import Fit
from weightrelay.integrations.reference import Question, Reference, reference_in
from weightrelay.integrations.small_files import Comparer
from weightrelay.integrations.vllm.share import write_share
from weightrelay.integrations.vllm.wire import (
    Outcome,
)
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import first_of
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.adapter import Adapter, has_adapter
from weightrelay.weights.layout import Layout
from weightrelay.worker.engine import Load, Setup

_LOOK_S = 1.0  # for a load's progress
_LEAST_LOAD_STEP_S = 60.0  # Whoever lowers `step_timeout_s` has short steps of generation in mind.


class VllmEngine(Vllm[Server]):
    """It starts its own server, which is only trusted while its state is known. One whose load
    broke off, for whatever reason, is killed at once."""

    def __init__(self, setup: Setup) -> None:
        self._options = setup.options_as(Options)
        super().__init__(setup, self._options.scratch_tensors)
        self._comparer = Comparer(self._options.python, self._options.environment)
        self._others = OtherStages(setup)
        self._would_restart = False
        self._self_check = SelfCheck(self._options, self._verdicts, setup.part.count)
        self._trial: tuple[object, str | None] = None, None  # the last: of what, and its failure
        self._obstacle: tuple[object, str | None] = None, None  # to LoRA, likewise

    async def check(self, load: Load) -> None:
        self._would_restart = False
        await super().check(load)
        if (loaded := self._loaded) is None:
            return
        model, _ = await self._model_of(load)
        new, old = ((it.files, it.dtype) for it in (model, loaded))
        if new != old:  # The server would be stopped for it.
            if self._trial[0] != (new, old):
                folder = self._folder / "trial"
                self._trial = (new, old), await start_failure(model, loaded, self._options, folder)
            if why := self._trial[1]:
                raise BadConfig(f"vLLM can't start on its files: {why}")
        self._would_restart = self._needs_of(model) != self._needs_of(loaded)

    async def load(self, load: Load) -> None:
        await super().load(load)
        assert self._server is not None
        await self._others.tell_conditions(self._server, load, self._conditions)

    async def start_ahead(self, layout: Layout, files: dict[str, bytes]) -> None:
        """An adapter's bits decide the server's arguments, other stages must start with this one,
        and a self-check begins with a server on the weights. So those wait for the load."""
        if self._setup.part.count > 1 or has_adapter(layout):
            return
        model = await in_thread(None, Model.without_weights, layout, files, self._options)
        if await self._self_check.is_needless(model):
            logger.info("starting vLLM while the weights arrive")
            self._server = Server(self._setup, *self._needs_of(model))

    def would_restart(self) -> bool:
        return self._would_restart

    def worked_s(self) -> float:
        return self._server.worked_s() if self._server else 0.0

    @property
    def _served_name(self) -> str:
        return self._setup.model

    async def _base_model(self, load: Load) -> Model:
        if self._setup.part.count > 1:
            check_can_span(load)
        model, loaded = await in_thread(None, Model.of, load, self._options), self._loaded
        if loaded is None or model.files == loaded.files:
            return model
        if name := await self._comparer.differing_file(loaded.files, model.files):
            logger.info("version %d has another %s, so it needs a new vLLM", load.version, name)
            return model
        return replace(model, files=loaded.files, config=loaded.config)

    async def _model_with(self, adapter: Adapter, model: Model, obstacle: str | None) -> Model:
        if self._obstacle[0] != (asked := (model.config, model.dtype)):
            why = await ask_vllm("adapter_trial", model, self._options, self._folder / "trial")
            self._obstacle = asked, why
            if why:
                logger.warning("%s, so each adapter must be added to the base, in FP32", why)
        return await in_thread(None, model_for, adapter, model, obstacle or self._obstacle[1])

    def _adapter_folder(self, load: Load) -> Path:
        return self._folder / "adapter"

    async def _fit(self, model: Model) -> Fit:
        return await model.fit(self._options)

    async def _checked_server(self, model: Model, load: Load) -> Server:
        if self._setup.part.count > 1:
            await in_thread(None, write_share, load, self._setup.data_dir)
        if await self._self_check.is_due(model, load):
            await self._compare_with_fresh(model, aside(load, load.path))  # without any adapter
        return await self._server_for(model, load)

    async def _compared_setup(self, model: Model) -> object:
        return await self._self_check.mark_of(model) if self._options.self_check else None

    async def _reference(self, asked: Question, server: Server, load: Load) -> Reference:
        asked = msgspec.structs.replace(asked, is_last=self._setup.part.count == 1)
        own = await reference_in(self._options.python, self._options.environment, asked)
        return await self._others.finish_reference(server, load, asked, own)

    async def _compare_with_fresh(self, model: Model, load: Load) -> None:
        """A device has room for one server. The fresh one goes first where that saves a start, but
        the other says better why a version doesn't fit, and its start may outlast this call."""
        await load.until_written()
        fresh, server = None, self._server
        if not (server and server.running and server.is_for(*self._needs_of(model))):
            with contextlib.suppress(WeightRelayError):
                fresh = await self._ask_fresh(model, load)
        await self._fill(server := await self._server_for(model, load), decoy := decoy_for(load))
        await probe(server, decoy.token, may_see(fresh))
        await self._fill(server, load)
        try:
            reloaded = await examine(server, load.token, may_see(fresh))
            fresh = fresh or await self._ask_fresh(model, load)
            await load.until_written()  # It raises if the buffer has been written meanwhile.
            self._self_check.judge(load, reloaded, fresh)
        except BaseException:
            server.kill()
            raise

    async def _ask_fresh(self, model: Model, load: Load) -> Findings:
        logger.info("to check vLLM's reload, a server first starts on version %d", load.version)
        await self.close()
        server = Server(self._setup, *self._needs_of(model), load.path)
        try:
            await self._others.start(server, load)
            await self._others.watching(server, load, server.started())
            await server.describe()
            await self._fill(server, load)
            return await examine(server, load.token, shows_image=True)
        finally:
            await server.close()

    async def _watching(self, server: Server, load: Load, loading: Awaitable[Outcome]) -> Outcome:
        frozen = self._fail_if_frozen(load.path.parent)
        return await first_of(self._others.watching(server, load, loading), frozen)

    async def _fail_if_frozen(self, folder: Path) -> NoReturn:
        """A rank touches the folder for as long as it takes tensors. Looks are counted, and not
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
        await server.describe()
        return server

    def _needs_of(self, model: Model) -> tuple[Options, dict[str, bytes], str]:
        return model.server_options(self._options), model.files, model.dtype
