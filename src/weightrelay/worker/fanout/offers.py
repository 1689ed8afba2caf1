"""Asks spares whether they would send an item at once. One that says so has made an offer."""

import asyncio
from typing import NamedTuple

from weightrelay.codec.piece import Item
from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.io.net.client import Client
from weightrelay.io.pieces.paths import offer_path
from weightrelay.io.process.tasks import cancel
from weightrelay.protocol.fanout import OFFER_TIMEOUT_S


class Poll(NamedTuple):
    offerer: str | None  # the first
    # Missing from a spare that lacks it, Declined from one that has no help to give, and
    # Unavailable for silence.
    errors: list[WeightRelayError]

    @property
    def is_silent(self) -> bool:
        """Somebody was asked, and nobody answered."""
        return not self.offerer and set(map(type, self.errors)) == {Unavailable}

    def heard(self, kind: type[WeightRelayError]) -> bool:
        return any(isinstance(error, kind) for error in self.errors)


async def poll(client: Client, spares: list[str], item: Item) -> Poll:
    """All are asked at once, since any of them may be silent."""

    async def ask(spare: str) -> str:
        await client.ask(spare, "GET", offer_path(item), timeout_s=OFFER_TIMEOUT_S)
        return spare

    asked, errors = [asyncio.create_task(ask(spare)) for spare in spares], list[WeightRelayError]()
    try:
        for answer in asyncio.as_completed(asked):
            try:
                return Poll(await answer, errors)
            except WeightRelayError as error:
                errors.append(error)
    finally:
        await cancel(asked)
    return Poll(None, errors)
