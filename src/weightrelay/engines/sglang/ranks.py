"""This module lets `engines.patches` give its orders to SGLang's ranks."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from msgspec.structs import replace

from weightrelay.engines.patches import Observation
from weightrelay.engines.sglang.server import Server
from weightrelay.errors import Rejected
from weightrelay.integrations.patch_orders import Offer, Order
from weightrelay.integrations.sglang.wire import Manifest, Question, public_name, refusal_in
from weightrelay.worker.engine import Load


@dataclass(slots=True)
class Base:
    """The ranks know the version that they hold by its load's label, and not by its hash."""

    label: str = ""

    def in_offer(self, offer: Offer) -> Offer:
        return replace(offer, base_hash=self.label)


@dataclass(frozen=True, slots=True)
class SglangRanks:
    """Implements `engines.patches.Ranks`, for versions like one that has been checked."""

    server: Server
    server_id: str
    base: Base
    labelled: Callable[[str], str]  # This makes the server's label for a token.
    observe_under: Callable[[str], Awaitable[Observation]]  # This takes the server's public label.
    manifest: Manifest  # This has no order.

    async def verdict(self, layout: str) -> str | None:
        verdicts = [it.verdict for it in await self.server.ask_ranks(Question(layout=layout))]
        return None if None in verdicts else next(filter(None, verdicts), "")

    async def load(self, load: Load, order: Order) -> str:
        """Sends an order, without waiting for the worker's buffer if the patch alone suffices."""
        if not (order.patch and await self.suffices(order.patch)):
            await load.until_written()
            return await self._send(load, order)
        try:
            return await self._send(load, replace(order, reads_buffer=False))
        except Rejected as error:
            await load.until_written()
            await self._send(load, replace(order, patch=None))
            return refusal_in(str(error)) or str(error)

    async def suffices(self, offer: Offer) -> bool:
        """Says whether all ranks have staged the patch, and need nothing else to take it."""
        answers = await self.server.ask_ranks(Question(offer=self.base.in_offer(offer)))
        return all(it.suffices for it in answers)

    async def observe(self, load: Load) -> Observation:
        return await self.observe_under(public_name(self.labelled(load.token)))

    async def stage(self, offer: Offer) -> bool:
        answers = await self.server.ask_ranks(Question(offer=self.base.in_offer(offer)))
        return any(it.is_staging for it in answers)

    async def _send(self, load: Load, order: Order) -> str:
        if order.patch:
            order = replace(order, patch=self.base.in_offer(order.patch))
        label, manifest = self.labelled(load.token), replace(self.manifest, order=order)
        refusal = await self.server.update(load.folder, label, manifest=manifest)
        self.base.label = public_name(label)
        return refusal
