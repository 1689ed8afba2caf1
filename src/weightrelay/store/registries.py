"""This module keeps a backup of each region's registry of workers, which only relays read."""

import asyncio
import contextlib
from functools import partial
from pathlib import Path

from aiohttp import web

from weightrelay.errors import Corrupt, Missing, Unavailable
from weightrelay.net.client import Client
from weightrelay.protocol import messages
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.writing import replace_file


class Registries:
    def __init__(self, folder: Path, client: Client) -> None:
        self._path, self._client = folder / "registries", client
        self._by_region: dict[str, bytes] = {}
        self._writing = asyncio.Lock()
        with contextlib.suppress(Corrupt, OSError):
            data = self._path.read_bytes()
            self._by_region = messages.unseal(data, dict[str, bytes], str(self._path))

    def routes(self) -> list[web.RouteDef]:
        return [web.get("/registry", self._get), web.put("/registry", self._put)]

    async def _get(self, request: web.Request) -> web.Response:
        return web.Response(body=self._by_region.get(self._region_of(request), b""))

    async def _put(self, request: web.Request) -> web.Response:
        self._by_region[self._region_of(request)] = await request.read()
        async with self._writing:
            data = messages.seal(self._by_region)
            try:
                await in_thread(None, partial(replace_file, self._path, data, durable=False))
            except OSError as error:
                raise Unavailable(f"can't write {self._path}: {error.strerror}") from None
        return web.Response()

    def _region_of(self, request: web.Request) -> str:
        region = request.query.get("region", "")
        if all(relay.region != region for relay in self._client.cluster.relays):
            raise Missing("this store knows of no such region")
        return region
