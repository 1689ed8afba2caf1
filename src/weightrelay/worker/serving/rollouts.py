"""This module serves the HTTP route for rollouts of the built-in engine.

The first host of a replica admits a rollout, and every host runs it on its own part, under a pin on
that very version. The reply says what each host has read, so a client can check that they agree.
"""

import asyncio
import contextlib
import re
from functools import reduce
from operator import xor
from typing import Annotated, TypeVar

import msgspec
from aiohttp import web
from msgspec.structs import replace

from weightrelay.errors import Corrupt, Stale, Unavailable
from weightrelay.protocol import messages
from weightrelay.protocol.manifest import Manifest, Natural
from weightrelay.protocol.replica import Host
from weightrelay.protocol.reports import Word
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import gather_or_cancel
from weightrelay.worker.buffers import Pin
from weightrelay.worker.serving.admission import Admission
from weightrelay.worker.serving.wanted import ANY, Naming, Wanted, wanted_by
from weightrelay.worker.standin import generate

T = TypeVar("T")

_MAX_RUNNING = 4096
_WAIT_S = 30.0  # A rollout waits this long for a minimum version, as an engine does by default.


class Rollout(Naming, frozen=True, forbid_unknown_fields=True):
    prompt: str
    max_tokens: Annotated[int, msgspec.Meta(ge=1, le=16_384)] = 16
    # This paces the tokens as a real model would, to make a rollout long.
    token_interval_s: Annotated[float, msgspec.Meta(ge=0, le=10)] = 0.0
    name_tensors: bool = False  # If true, each host of a replica lists the tensors it has read.


class Read(msgspec.Struct, frozen=True, array_like=True):
    """The first host sends this to have another host run a rollout that it has admitted."""

    first_host: Host
    version: Natural
    hash: Word
    rollout: Rollout


class Reading(msgspec.Struct, frozen=True, omit_defaults=True):
    """This is one host's result for a rollout."""

    worker: str
    part: str
    version: int
    hash: str
    tokens: list[Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)]]
    tensors: list[str] | None = None


class Reply(msgspec.Struct, frozen=True, omit_defaults=True):
    worker: str
    version: int
    hash: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]+\Z")]
    step: int | None
    run: int
    tokens: list[int]
    finished: bool
    replica: str | None = None
    parts: list[Reading] | None = None


class Rollouts:
    def __init__(self, admission: Admission) -> None:
        self._admission = admission
        self._replica = admission.replica
        self._room = asyncio.Semaphore(_MAX_RUNNING)

    async def handle(self, request: web.Request) -> web.Response:
        rollout = await _parse(request)
        wanted = wanted_by(request, rollout)
        async with self._take_room():
            # The first host is never behind another host, so the wait may as well be here.
            await self._admission.until_version(wanted, _WAIT_S)
            if self._replica.is_first:
                reply = await self._run(rollout, wanted)
            else:
                reply = await self._forward(rollout)
                wanted.check_not_passed(reply.version)
        headers = tag_headers(reply.version, reply.hash, reply.step, reply.run)
        return web.json_response(body=msgspec.json.encode(reply), headers=headers)

    async def handle_forwarded(self, request: web.Request) -> web.Response:
        rollout = messages.decode(await request.read(), Rollout)
        if not (self._replica.is_split and self._replica.is_first):
            raise Stale("it is not a replica's first host")
        async with self._take_room():
            return web.Response(body=messages.encode(await self._run(rollout)))

    async def handle_read(self, request: web.Request) -> web.Response:
        read = messages.decode(await request.read(), Read)
        self._replica.check_asker(read.first_host)
        async with self._take_room():
            with await self._replica.pin_exactly(read.version, read.hash) as pin:
                return web.Response(body=messages.encode(await self._read_here(pin, read.rollout)))

    def _take_room(self) -> asyncio.Semaphore:
        if self._room.locked():
            raise Unavailable(f"{_MAX_RUNNING} rollouts are running: try another worker")
        return self._room

    async def _forward(self, rollout: Rollout) -> Reply:
        self._admission.check(now_s())
        assert self._replica.first_host is not None
        return await self._replica.ask(self._replica.first_host, "/replica/rollout", rollout, Reply)

    async def _run(self, rollout: Rollout, wanted: Wanted = ANY) -> Reply:
        with await self._admission.admit(wanted) as pin:
            parts = await self._read_everywhere(pin, rollout)
        count = min(len(part.tokens) for part in parts)
        parts = [replace(part, tokens=part.tokens[:count]) for part in parts]
        tokens = [reduce(xor, each) for each in zip(*(part.tokens for part in parts), strict=True)]
        tag = pin.version, pin.hash, step_of(pin.manifest), pin.manifest.attempt.fence
        reply = Reply(parts[0].worker, *tag, tokens, count == rollout.max_tokens)
        is_split = self._replica.is_split
        return replace(reply, replica=self._replica.name, parts=parts) if is_split else reply

    async def _read_everywhere(self, pin: Pin, rollout: Rollout) -> list[Reading]:
        own, *others = hosts = self._replica.hosts
        if not others:
            return [await self._read_here(pin, rollout)]
        read, readings = Read(own, pin.version, pin.hash, rollout), {}

        async def read_on(host: Host) -> None:
            readings[host] = await (
                self._read_here(pin, rollout)
                if host is own
                else self._replica.ask(host, "/replica/read", read, Reading)
            )

        await gather_or_cancel(*map(read_on, hosts))
        return [readings[host] for host in hosts]

    async def _read_here(self, pin: Pin, rollout: Rollout) -> Reading:
        host, names = self._replica.host, None
        tokens = await _generate(pin, rollout)
        if pin.unsound:
            raise Stale(f"version {pin.version} was found damaged in memory during this rollout")
        if rollout.name_tensors:
            names = [tensor.name for tensor in pin.buffer.layout.weights.tensors]
        return Reading(host.name, host.part, pin.version, pin.hash, tokens, names)


async def _parse(request: web.Request) -> Rollout:
    try:
        return msgspec.json.decode(await request.read(), type=Rollout)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise Corrupt(f'send JSON such as {{"prompt": "hi", "max_tokens": 8}}: {error}') from None


def step_of(manifest: Manifest) -> int | None:
    """Returns the trainer's step, or None if the label is missing or is not a number."""
    label = manifest.labels.get("step", "")
    return int(label) if re.fullmatch(r"-?[0-9]{1,18}", label) else None


def tag_headers(version: int, hash: str, step: int | None, run: int) -> dict[str, str]:
    tag = {"Version": version, "Hash": hash, "Step": step, "Run": run}
    return {f"X-Weights-{name}": str(value) for name, value in tag.items() if value is not None}


async def _generate(pin: Pin, rollout: Rollout) -> list[int]:
    """Makes tokens until the pin is revoked. No token yields the loop, so none is made in part."""
    engine = generate(pin.buffer.data, rollout.prompt)
    tokens: list[int] = []
    while len(tokens) < rollout.max_tokens and not pin.revoked.is_set():
        tokens.append(next(engine))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(rollout.token_interval_s):
                await pin.revoked.wait()
    return tokens
