"""This module loads an engine that spans a replica, under the control of the first host.

Each host's engine holds one *stage*, and they must all hold one version. So a load has three steps:

1. Every other host finds the version by its hash, and gives its part to its engine.
2. The first host's engine loads.
3. Every other host confirms that its copy has stayed intact, and that its engine has that load.

Only then does the load count. A host that has restarted, or has been told of another load since,
can't confirm.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import replace
from functools import partial
from typing import NoReturn

import msgspec
from aiohttp import web

from weightrelay.errors import Corrupt, Stale, Unavailable
from weightrelay.protocol import messages
from weightrelay.protocol.replica import Host
from weightrelay.runtime.tasks import cancel, first_of, gather_or_cancel
from weightrelay.worker.buffers import Buffers, Pin
from weightrelay.worker.engine import Engine, Json, Load, SpanningEngine, describe
from weightrelay.worker.replica import Replica
from weightrelay.worker.serving.loads import load_of
from weightrelay.worker.serving.patching import Patching


class _Call(msgspec.Struct, frozen=True, array_like=True):
    """This is a request from the first host to another host, about one load."""

    first_host: Host
    token: str
    version: int
    hash: str
    question: Json = {}


async def objection_of_others(replica: Replica, pin: Pin) -> str | None:
    """Returns why another host's engine won't load its part, or None. A lost host has no objection,
    since no load can count without it."""
    own, *others = replica.hosts
    with contextlib.suppress(Stale):
        answers = await _call(replica, others, "check", _Call(own, "", pin.version, pin.hash))
        for name, answer in answers.items():
            if why := answer.get("objection"):
                return f"on {name}, {why}"[:500]
    return None


async def _call(replica: Replica, hosts: list[Host], step: str, call: _Call) -> dict[str, Json]:
    answers: dict[str, Json] = {host.name: {} for host in hosts}

    async def ask(host: Host) -> None:
        answers[host.name] = await replica.ask(host, f"/engine/{step}", call, Json)

    await gather_or_cancel(*map(ask, hosts))
    return answers


class Stages:
    """This is the first host's side of one load. With no other hosts it only forwards calls."""

    def __init__(self, engine: Engine, patching: Patching, replica: Replica, load: Load) -> None:
        self._engine, self._patching, self._replica = engine, patching, replica
        own, *self._others = replica.hosts
        self._call = _Call(own, load.token, load.version, load.hash)
        self._load = replace(load, ask_others=partial(self._call_others, "answer"))

    async def load(self) -> None:
        await self._call_others("load")
        # The engine might wait for a lost host for ever.
        await first_of(self._load_own(), self._fail_when_lost())
        await self._call_others("confirm")

    async def _load_own(self) -> None:
        try:
            await self._patching.give(self._load)
        except BaseException:  # A load that hangs is cancelled, and counts too.
            self._replica.engine_failures += 1
            raise
        self._replica.engine_failures = 0

    async def hold(self) -> bool:
        """Returns whether every stage has the load. The other hosts are asked first, since their
        failure would also show as a failure of this host."""
        await self._call_others("holds")
        is_same_replica = self._replica.is_first and self._replica.hosts[1:] == self._others
        return is_same_replica and await self._engine.holds(self._load.token)

    async def _fail_when_lost(self) -> None:
        host = await self._replica.until_lost(self._others)
        raise Stale(f"waiting for {host.name}: not connected")

    async def _call_others(self, step: str, question: Json | None = None) -> dict[str, Json]:
        call = msgspec.structs.replace(self._call, question=question or {})
        return await _call(self._replica, self._others, step, call)


class OwnStage:
    """This is the side of every host but the first.

    It needs no lasting pin. A host keeps a version for as long as the first host pins it, and each
    later step checks that the buffer has not been written.
    """

    def __init__(
        self,
        engine: Engine,
        patching: Patching,
        replica: Replica,
        buffers: Buffers,
        timeout_s: float,
    ) -> None:
        self._engine, self._replica, self._buffers = engine, replica, buffers
        self._patching, self._timeout_s = patching, timeout_s
        self._loading: asyncio.Task[None] | None = None
        self._load: Load | None = None  # The engine has been given this load.
        self._rot_count = 0  # This was the buffers' count when that load began.
        self.last: Load | None = None  # This is the latest confirmed load.
        self.trouble: str | None = "starting: the engine is loading its first version"

    def routes(self) -> list[web.RouteDef]:
        steps = {
            "check": self._check,
            "load": self._begin,
            "answer": self._answer,
            "confirm": self._confirm,
            "holds": self._check_holds,
        }
        return [
            web.post(f"/engine/{name}", partial(self._handle, it)) for name, it in steps.items()
        ]

    async def _handle(
        self, step: Callable[[_Call], Awaitable[Json | None]], request: web.Request
    ) -> web.Response:
        call = messages.decode(await request.read(), _Call)
        self._replica.check_asker(call.first_host)
        try:
            return web.Response(body=messages.encode(await step(call) or {}))
        except msgspec.ValidationError as error:
            raise Corrupt(f"malformed question: {error}") from None

    async def _check(self, call: _Call) -> Json:
        with await self._replica.pin_exactly(call.version, call.hash) as pin:
            pin.is_firm = True
            why = await self._patching.objection(pin, self._timeout_s)
            is_sound = not pin.unsound and pin.buffer.look_for_files()
        return {"objection": why if is_sound else None}

    async def _begin(self, call: _Call) -> None:
        """Loads this host's part, after cancelling any load from a first host that was cut off."""
        self._loading = loading = asyncio.create_task(self._load_after(self._loading, call))
        try:
            await asyncio.wait([loading])
        finally:
            await cancel([loading])
        if loading.cancelled():
            raise Unavailable("it has been given another load")
        loading.result()

    async def _load_after(self, earlier: asyncio.Task[None] | None, call: _Call) -> None:
        await cancel([earlier] if earlier else [])
        self._load = None
        with await self._replica.pin_exactly(call.version, call.hash) as pin:
            pin.is_firm, self._rot_count = True, self._buffers.rot_count
            try:
                async with asyncio.timeout(self._timeout_s):
                    await self._patching.give(load := replace(load_of(pin), token=call.token))
            except Exception as error:  # An engine's bug must not end the worker.
                self._fail(describe(error))
            except asyncio.CancelledError:  # If the load hangs, the first host times out first.
                self._replica.engine_failures += 1
                raise
        self._load = load

    async def _answer(self, call: _Call) -> Json:
        engine, load = self._engine, self._given(call)
        assert isinstance(engine, SpanningEngine)
        async with self._intact(load) if engine.maps_buffer else contextlib.nullcontext():
            return await engine.answer(load.token, call.question)

    async def _confirm(self, call: _Call) -> None:
        async with self._intact(self._given(call)):
            await self._check_holds(call)
        self.last, self.trouble = self._given(call), None
        self._replica.engine_failures = 0

    @contextlib.asynccontextmanager
    async def _intact(self, load: Load) -> AsyncIterator[None]:
        """Pins the load's buffer, and raises unless it stays unchanged from the load to the end."""
        why = f"its copy of version {load.version} was replaced or found damaged"
        with await self._replica.pin_exactly(load.version, load.hash) as pin:
            if pin.buffer.path != load.path or self._buffers.rot_count != self._rot_count:
                raise Unavailable(why)
            yield
            if pin.revoked.is_set():
                raise Unavailable(why)

    async def _check_holds(self, call: _Call) -> None:
        load = self._given(call)
        try:
            async with self._intact(load) if self._engine.maps_buffer else contextlib.nullcontext():
                is_held = await self._engine.holds(load.token)
        except Exception as error:
            self._fail(describe(error))
        if not is_held:
            self._fail("its engine has stopped or restarted")

    def _given(self, call: _Call) -> Load:
        load = self._load
        if not load or (load.token, load.version, load.hash) != (
            call.token,
            call.version,
            call.hash,
        ):
            raise Unavailable(f"it does not have this load of version {call.version}")
        return load

    def _fail(self, why: str) -> NoReturn:
        self._patching.doubt()
        self.trouble = f"its stage has failed: {why}"
        self._replica.engine_failures += 1
        raise Unavailable(why) from None
