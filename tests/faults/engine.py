"""An engine that takes a copy, as a server does, and fails when files in its folder say so."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Mapping
from dataclasses import replace

from weightrelay.errors import BadWeights, Unavailable
from weightrelay.weights.folder import write_files
from weightrelay.worker.copying_standin import CopyingStandin
from weightrelay.worker.engine import Json, Load, Request, Setup
from weightrelay.worker.passing import Call, Kind
from weightrelay.worker.standin_engine import StandinEngine

FRAIL = "tests.faults.engine:FrailEngine"
ROUTED = "tests.faults.engine:RoutedEngine"
FRAIL_MAPPING = "tests.faults.engine:FrailMappingEngine"
OPENING = "tests.faults.engine:OpeningEngine"


class FrailEngine(CopyingStandin):
    """`fail-load` and `hang-load` do so half way. `restart` makes it forget its weights, once, and
    `freeze` stops its answers. `unfit-N` makes version N one that it knows it can't load. It says
    what it does in `loading` and `running`. `hang-check-N` keeps it from telling. With
    `stall` it says that it is stalled. `die-in-patch` and `freeze-in-patch` strike once it has
    written half of a patch, and last while their file does. It trusts a patch, so that a wrong one
    shows."""

    maps_buffer = takes_adapters = False

    def __init__(self, setup: Setup) -> None:
        super().__init__(setup)
        self._folder = setup.data_dir
        self._running = self._running_across = 0
        self._is_struck = False
        self._count(0)

    async def check(self, load: Load) -> None:
        await self._while(f"hang-check-{load.version}")
        if (self._folder / f"unfit-{load.version}").exists():
            raise BadWeights("it lacks a tensor")

    async def load(self, load: Load) -> None:
        assert self._running == (self._running_across if load.follows else 0)
        self._load = None
        self._say("loading", load.version)
        await self.check(load)
        half = 0 if load.patch else len(load.data) // 2  # A patch may be ready before the data.
        first_half = bytes(load.data[:half])
        if (self._folder / "fail-load").exists():
            raise RuntimeError("out of memory")
        await self._while("hang-load")
        is_doomed = any((self._folder / f"{it}-in-patch").exists() for it in ("die", "freeze"))
        self._is_struck = is_doomed and (self._is_struck or load.patch is not None)
        if self._is_struck:
            await self._write_half_of(load)
            await self._while("freeze-in-patch")
            raise Unavailable("connection reset")
        await self._while("freeze")
        await super().load(
            replace(load, data=memoryview(first_half + load.data[half:])) if half else load
        )

    async def _write_half_of(self, load: Load) -> None:
        """It goes on believing that it has the base."""
        if load.patch:
            await self.stage(load.patch)
        if load.patch and (staged := self._staged):
            staged.changes = dict(list(staged.changes.items())[::2])
            self._patch(load)
            self._staged = None

    def _is_exact(self, load: Load) -> bool:
        return True

    async def holds(self, token: str) -> bool:
        await self._suffer()
        return await super().holds(token)

    def is_stalled(self) -> bool:
        return (self._folder / "stall").exists()

    async def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        self._count(1)
        self._running_across += request.across_versions
        try:
            await self._suffer()
            async for answer in super().generate(request):
                yield answer
        finally:
            self._running_across -= request.across_versions
            self._count(-1)

    async def _pace(self, request: Request, interval_s: float) -> bool:
        goes_on = await super()._pace(request, interval_s)
        is_held = await self.holds(request.token)
        if request.across_versions:
            is_held = self._load is not None or not self._is_running.is_set()
        if not is_held:
            raise Unavailable("connection reset")
        return goes_on

    async def _suffer(self) -> None:
        await self._while("freeze")
        if (self._folder / "restart").exists():
            (self._folder / "restart").unlink()
            self._load = self._hash = None

    async def _while(self, name: str) -> None:
        while (self._folder / name).exists():
            await asyncio.sleep(0.01)

    def _count(self, change: int) -> None:
        self._running += change
        self._say("running", self._running)

    def _say(self, name: str, number: int) -> None:
        with contextlib.suppress(OSError):  # The disk may be full.
            (self._folder / name).write_text(str(number))


class FrailMappingEngine(FrailEngine):
    """It keeps its buffer pinned, as one does that takes no copy."""

    maps_buffer = True


class OpeningEngine(FrailEngine):
    """Its check needs the buffer's files, as a real engine's does."""

    async def check(self, load: Load) -> None:
        await super().check(load)
        load.path.stat()
        if not (load.folder / "model.safetensors").exists():
            raise BadWeights("it has no weights")


class EarlyEngine(StandinEngine):
    """It notes the files that it could have started on before its first load."""

    def __init__(self, setup: Setup) -> None:
        super().__init__(setup)
        self._folder = setup.data_dir / "early"

    async def start_ahead(self, layout: object, files: dict[str, bytes]) -> None:
        write_files(self._folder, files)


class ScribblingEngine(StandinEngine):
    """It writes over the first version that it is given, as a model's own code might."""

    async def load(self, load: Load) -> None:
        if load.version == 1:
            load.data[:] = bytes(len(load.data))
        await super().load(load)


class TrailingEngine(StandinEngine):
    """It adds a field, as SGLang does for its routed experts: a stream gets a chunk for that."""

    async def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        more = {"sglext": {"routed_experts": "AAAA"}}
        async for answer in super().generate(request):
            if not answer["choices"]:
                yield answer | more | {"usage": None}
            yield answer if request.is_streamed else answer | more


class SilentEngine(StandinEngine):
    """While there is a file `lost`, it says that it holds nothing, but no request fails."""

    def __init__(self, setup: Setup) -> None:
        super().__init__(setup)
        self._lost = setup.data_dir / "lost"

    async def load(self, load: Load) -> None:
        if self._lost.exists():
            raise Unavailable("it is lost")
        await super().load(load)

    async def holds(self, token: str) -> bool:
        return not self._lost.exists() and await super().holds(token)


class RestartingEngine(FrailEngine):
    def would_restart(self) -> bool:
        return (self._folder / "new-files").exists()


class RoutedEngine(FrailEngine):
    other_routes: Mapping[str, Kind] = {
        "/metrics": "state",
        "/generate": "generating",
        "/v1/messages": "uncuttable",
    }

    async def state(self, path: str) -> tuple[str, bytes]:
        await self._while("freeze")
        return "text/plain", b"clashing 1\nengine:running %d\n" % self._running

    def pass_on(self, call: Call) -> AsyncGenerator[Json, None]:
        body = call.body | {"model": "policy", "return_token_ids": True}
        return self.generate(Request(call.token, "completions", body, cut=call.cut))
