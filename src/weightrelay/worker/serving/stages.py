"""An engine that spans a replica: how the first host loads the engines of the others.

Each host's engine holds one *stage*, and they must all hold one version. So a load has three steps.
Every other host pins the version by its hash and gives its part to its engine. Then the first
host's engine loads. Then every other host confirms that its pin has held throughout, and that its
engine has that load. Only then does the load count. A host that has restarted, or has been told of
another load since, can't confirm.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import replace
from functools import partial
from typing import NoReturn

import msgspec
from aiohttp import web

from weightrelay.errors import Corrupt, Stale, Unavailable, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.protocol import messages
from weightrelay.protocol.replica import Host
from weightrelay.runtime.tasks import cancel, first_of, gather_or_cancel
from weightrelay.worker.buffers import Pin
from weightrelay.worker.engine import Engine, Json, Load, SpanningEngine, describe
from weightrelay.worker.replica import Replica
from weightrelay.worker.serving.preflight import load_of


class _Call(msgspec.Struct, frozen=True, array_like=True):
    """From the first host to another, about one load."""

    first_host: Host
    token: str
    version: int
    hash: str
    question: Json = {}


class Stages:
    """The first host's side, for one load. With no other hosts it only passes calls on."""

    def __init__(self, engine: Engine, replica: Replica, client: Client, load: Load) -> None:
        self._engine, self._replica, self._client = engine, replica, client
        own, *self._others = replica.hosts
        self._call = _Call(own, load.token, load.version, load.hash)
        self._load = replace(load, ask_others=partial(self._call_others, "answer"))

    async def load(self) -> None:
        await self._call_others("load")
        # The engine might wait for a lost host for ever.
        loading = self._engine.load(self._load)
        await (first_of(loading, self._fail_when_lost()) if self._others else loading)
        await self._call_others("confirm")

    async def hold(self) -> bool:
        """The others come first, since the failure of one shows on this host too."""
        await self._call_others("holds")
        return self._replica.is_first and await self._engine.holds(self._load.token)

    async def _fail_when_lost(self) -> None:
        await first_of(*(self._naming(host, asyncio.Future()) for host in self._others))

    async def _call_others(self, step: str, question: Json | None = None) -> dict[str, Json]:
        answers: dict[str, Json] = {}

        async def call(host: Host) -> None:
            body = messages.encode(msgspec.structs.replace(self._call, question=question or {}))
            reply = self._client.request(
                host.address, "POST", f"/engine/{step}", body, timeout_s=None
            )
            answers[host.name] = messages.decode(await self._naming(host, reply), Json)

        await gather_or_cancel(*map(call, self._others))
        return {host.name: answers[host.name] for host in self._others}

    async def _naming(self, host: Host, work: Awaitable[bytearray]) -> bytearray:
        try:
            return await self._replica.while_connected(host, work)
        except WeightRelayError as error:
            why = str(error).removeprefix(f"{host.address}: ")
            raise Unavailable(f"waiting for {host.name}: {why}") from None


class OwnStage:
    """The side of every other host."""

    def __init__(self, engine: Engine, replica: Replica, client: Client) -> None:
        self._engine, self._replica, self._client = engine, replica, client
        self._loading: asyncio.Task[None] | None = None
        self._load: Load | None = None  # the one that the engine has been given
        self._pin: Pin | None = None  # on that, until it is confirmed
        self.last: Load | None = None  # the latest that it has confirmed
        self.trouble: str | None = "starting: the engine is loading its first version"

    def routes(self) -> list[web.RouteDef]:
        steps = {
            "load": self._begin,
            "answer": self._answer,
            "confirm": self._confirm,
            "holds": self._check_holds,
        }
        return [
            web.post(f"/engine/{name}", partial(self._handle, it)) for name, it in steps.items()
        ]

    async def drain(self, timeout_s: float) -> None:
        """Before the worker stops. The rollouts that need its stage are the first host's."""
        if host := self._replica.first_host:
            idle = self._client.request(host.address, "GET", "/engine/idle", timeout_s=timeout_s)
            with contextlib.suppress(WeightRelayError):
                await self._replica.while_connected(host, idle)

    async def _handle(
        self, step: Callable[[_Call], Awaitable[Json | None]], request: web.Request
    ) -> web.Response:
        call = messages.decode(await request.read(), _Call)
        # One that has been replaced, and has woken from a freeze, may no longer load anything.
        if self._replica.is_first or call.first_host != self._replica.first_host:
            raise Stale(f"{call.first_host.name} is not this replica's first host")
        try:
            return web.Response(body=messages.encode(await step(call) or {}))
        except msgspec.ValidationError as error:
            raise Corrupt(f"malformed question: {error}") from None

    async def _begin(self, call: _Call) -> None:
        """The last call may still run, if the first host that made it has been cut off."""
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
        self._release()
        self._load = None
        self._pin = await self._replica.pin_exactly(call.version, call.hash)
        load = replace(load_of(self._pin), token=call.token)
        try:
            await self._engine.load(load)
        except Exception as error:  # An engine's bug must not end the worker, which feeds others.
            self._fail(describe(error))
        self._load = load

    async def _answer(self, call: _Call) -> Json:
        engine, load = self._engine, self._given(call)
        assert isinstance(engine, SpanningEngine)
        if not engine.maps_buffer:
            return await engine.answer(load.token, call.question)
        with await self._replica.pin_exactly(load.version, load.hash) as pin:
            answer = await engine.answer(load.token, call.question)
            _check_pin(pin, load)
        return answer

    async def _confirm(self, call: _Call) -> None:
        await self._check_holds(call)
        load = self._given(call)
        _check_pin(self._pin, load)
        self._release()
        self.last, self.trouble = load, None

    async def _check_holds(self, call: _Call) -> None:
        load = self._given(call)
        try:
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

    def _release(self) -> None:
        if self._pin is not None:
            self._pin.release()
        self._pin = None

    def _fail(self, why: str) -> NoReturn:
        self._release()
        self.trouble = f"its stage has failed: {why}"
        raise Unavailable(why) from None


def _check_pin(pin: Pin | None, load: Load) -> None:
    if pin is None or pin.revoked.is_set() or pin.buffer.path != load.path:
        raise Unavailable(f"its copy of version {load.version} was replaced or found damaged")
