"""This module forwards the stores' signed commits. A reader needs one if a later manifest, which
would vouch for its version, has been lost."""

import asyncio

from aiohttp import web

from weightrelay.config import addresses_of
from weightrelay.net.client import Client
from weightrelay.net.hedging import Sources
from weightrelay.storage.remote import Remote


class Commits:
    def __init__(self, client: Client) -> None:
        self._stores = Remote(Sources(client, lambda now: addresses_of(now.stores)))
        # The lock keeps workers from opening many connections over the link.
        self._asking = asyncio.Lock()

    async def get(self, request: web.Request) -> web.Response:
        async with self._asking:
            _, word = await self._stores.signed_commit(int(request.match_info["version"]))
        return web.Response(body=word)
