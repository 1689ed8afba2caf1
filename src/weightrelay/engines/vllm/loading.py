"""This module sends a vLLM server its orders to load, and reaches its ranks for
`engines.patches`."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import NoReturn

import aiohttp
import msgspec

from weightrelay.engines.patches import Observation
from weightrelay.engines.vllm.connection import Connection
from weightrelay.engines.vllm.self_check import examine, is_scratch
from weightrelay.errors import BadWeights, Unavailable
from weightrelay.integrations.patch_orders import Offer, Order
from weightrelay.integrations.streams import broken_as_unavailable, complaint
from weightrelay.integrations.vllm.wire import (
    EPOCH_HEADER,
    HELD,
    LOAD,
    STAGE,
    STALLED,
    UNFIT,
    VERDICT,
    Outcome,
    public_name,
)
from weightrelay.runtime.tasks import first_of
from weightrelay.worker.engine import Json, Load

_ASK_EVERY_S = 1.0


@dataclass(frozen=True, slots=True)
class VllmRanks:
    """Implements `engines.patches.Ranks`."""

    server: Connection
    load: Callable[[Load, Order], Awaitable[str]]
    scratch_tensors: Sequence[str]

    @property
    def server_id(self) -> str:
        return self.server.told.server_id

    async def verdict(self, layout: str) -> str | None:
        said: str | None = await self.server.call(VERDICT, layout)
        return said

    async def observe(self, load: Load) -> Observation:
        """Examines the server without an image, which may kill a server that is only for text."""
        found = await examine(self.server, load.token, shows_image=False)
        kept = {
            n: it for n, it in found.checksums.items() if not is_scratch(n, self.scratch_tensors)
        }
        return Observation([it for part in found.answer for it in part], kept)

    async def stage(self, offer: Offer) -> bool:
        return self.server.running and bool(await self.server.call(STAGE, offer))


async def order_load(server: Connection, load: Load, more: Json) -> Outcome:
    """Returns once the server holds the load. After BadWeights the server is still healthy."""
    order: Json = {"token": load.token, "path": str(load.path.absolute())}
    order |= {"hash": load.hash, "follows": load.follows} | more
    return await first_of(_order(server, order, load.version), _watch_for_stalls(server))


async def _watch_for_stalls(server: Connection) -> NoReturn:
    """Polls for a stall during a load, which first waits for the old weights' last step."""
    try:
        while True:
            await asyncio.sleep(_ASK_EVERY_S)
            with contextlib.suppress(aiohttp.ClientError, OSError):  # The load will fail too.
                async with server.session.get(HELD) as reply:
                    server.is_stalled = reply.status == STALLED
    finally:
        server.is_stalled = False


async def _order(server: Connection, order: Json, version: int) -> Outcome:
    with broken_as_unavailable("vLLM"):
        headers = {EPOCH_HEADER: server.epoch}
        async with server.session.post(LOAD, json=order, headers=headers) as reply:
            if reply.status in (200, UNFIT):
                server.epoch = public_name(order["token"])
            if reply.status == UNFIT:
                why = BadWeights(await complaint(reply))
                raise BadWeights(f"version {version} does not fit vLLM's model: {why}") from why
            if reply.status != 200:
                raise Unavailable(f"vLLM failed to load: {await complaint(reply)}")
            return msgspec.json.decode(await reply.read(), type=Outcome)
