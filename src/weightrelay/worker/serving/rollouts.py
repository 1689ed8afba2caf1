"""The HTTP rollout route."""

import asyncio
import contextlib
import re
from typing import Annotated

import msgspec
from aiohttp import web

from weightrelay.errors import Corrupt, Rejected, Stale, Unavailable
from weightrelay.protocol.manifest import Manifest
from weightrelay.worker.buffers import Pin
from weightrelay.worker.serving.admission import Admission
from weightrelay.worker.standin import generate

_MAX_RUNNING = 4096
_WAIT_S = 30.0  # for a minimum version, as an engine does by default


class Rollout(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    prompt: str
    max_tokens: Annotated[int, msgspec.Meta(ge=1, le=16_384)] = 16
    # Paces the tokens as a real model would, to make a rollout long.
    token_interval_s: Annotated[float, msgspec.Meta(ge=0, le=10)] = 0.0


class Rollouts:
    def __init__(self, worker_name: str, admission: Admission) -> None:
        self._worker_name = worker_name
        self._admission = admission
        self._room = asyncio.Semaphore(_MAX_RUNNING)

    async def handle(self, request: web.Request) -> web.Response:
        try:
            rollout = msgspec.json.decode(await request.read(), type=Rollout)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise Corrupt(
                f'send JSON such as {{"prompt": "hi", "max_tokens": 8}}: {error}'
            ) from None
        if self._room.locked():
            raise Unavailable(f"{_MAX_RUNNING} rollouts are running: try another worker")
        async with self._room:
            await self._admission.until_version(min_version_in_header(request), _WAIT_S)
            with await self._admission.admit() as pin:
                tokens = await _generate(pin, rollout)
        if pin.unsound:
            raise Stale(f"version {pin.version} was found damaged in memory during this rollout")
        step, run = step_of(pin.manifest), pin.manifest.attempt.fence
        reply = {
            "worker": self._worker_name,
            "version": pin.version,
            "hash": pin.hash,
            "step": step,
            "run": run,
            "tokens": tokens,
            "finished": len(tokens) == rollout.max_tokens,
        }
        return web.json_response(reply, headers=tag_headers(pin.version, pin.hash, step, run))


def step_of(manifest: Manifest) -> int | None:
    """The trainer's step, unless it gave none, or a label of that name that is no number."""
    label = manifest.labels.get("step", "")
    return int(label) if re.fullmatch(r"-?[0-9]{1,18}", label) else None


def tag_headers(version: int, hash: str, step: int | None, run: int) -> dict[str, str]:
    tag = {"Version": version, "Hash": hash, "Step": step, "Run": run}
    return {f"X-Weights-{name}": str(value) for name, value in tag.items() if value is not None}


def min_version_in_header(request: web.Request) -> int:
    header = request.headers.get("X-Min-Weights-Version", "0")
    if not (header.isascii() and header.isdigit() and len(header) < 20):
        raise Rejected("put a version's number in X-Min-Weights-Version")
    return int(header)


async def _generate(pin: Pin, rollout: Rollout) -> list[int]:
    """A token is made without yielding the event loop, so a revocation falls between two."""
    engine = generate(pin.buffer.data, rollout.prompt)
    tokens: list[int] = []
    while len(tokens) < rollout.max_tokens and not pin.revoked.is_set():
        tokens.append(next(engine))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(rollout.token_interval_s):
                await pin.revoked.wait()
    return tokens
