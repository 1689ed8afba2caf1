"""Passes on the stores' word of a commit, for readers of a version behind a lost manifest."""

import asyncio

from aiohttp import web

from weightrelay.config import addresses_of
from weightrelay.net.client import Client
from weightrelay.net.hedging import Sources
from weightrelay.storage.remote import Remote


class Commits:
    def __init__(self, client: Client) -> None:
        self._stores = Remote(Sources(client, lambda now: addresses_of(now.stores)))
        self._asking = asyncio.Lock()  # So workers can't open many connections over the link.

    async def get(self, request: web.Request) -> web.Response:
        async with self._asking:
            _, word = await self._stores.signed_commit(int(request.match_info["version"]))
        return web.Response(body=word)
