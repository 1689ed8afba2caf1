"""The stand-in behind HTTP in a process of its own, as a real engine is, and the way to it."""

import asyncio
import contextlib
import mmap
import socket
import sys
import time
from collections.abc import AsyncGenerator
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web
from msgspec.json import encode

from weightrelay.files.tensorfile import TensorFiles
from weightrelay.worker.engine import Json, Load, Request, Setup
from weightrelay.worker.standin_engine import StandinEngine


class RemoteEngine:
    maps_buffer = True

    def __init__(self, setup: Setup) -> None:
        connector = aiohttp.TCPConnector(limit=0)
        self._session = aiohttp.ClientSession(setup.options["url"], connector=connector)

    async def load(self, load: Load) -> None:
        (await self._session.post("/load", data=str(load.path))).close()

    async def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        async with self._session.post(f"/v1/{request.route}", data=encode(request.body)) as reply:
            if not request.is_streamed:
                yield msgspec.json.decode(await reply.read())
            async for line in reply.content:
                if line.startswith(b"data: {"):
                    yield msgspec.json.decode(line[6:])

    async def holds(self, token: str) -> bool:
        return True

    async def close(self) -> None:
        await self._session.close()


class _PacedEngine(StandinEngine):
    """An accelerator makes tokens at its own pace, whatever its server does with the last."""

    async def _pace(self, request: Request, interval_s: float) -> bool:
        if pace_s := request.body.get("pace_s"):
            request.body["due_s"] = request.body.get("due_s", time.monotonic()) + pace_s
            await asyncio.sleep(request.body["due_s"] - time.monotonic())
        return await super()._pace(request, interval_s)


def serve(listener: socket.socket) -> None:
    engine = _PacedEngine(Setup("", "policy", {}, Path()))

    async def load(http: web.Request) -> web.Response:
        path = Path(await http.text())
        with path.open("rb") as file, TensorFiles(path) as opened:
            mapped = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        layout = opened.layout
        data = mapped[-layout.size_bytes :]
        await engine.load(Load("", 0, "", path, layout, data, path.parent, ()))
        return web.Response()

    async def complete(http: web.Request) -> web.StreamResponse:
        body = msgspec.json.decode(await http.read())
        chunks = engine.generate(Request("", "completions", body | {"model": "policy"}))
        if not body.get("stream"):
            return web.Response(body=encode(await anext(chunks)))
        response = web.StreamResponse()
        await response.prepare(http)
        with contextlib.suppress(ConnectionError):
            async for chunk in chunks:
                await response.write(b"data: %b\n\n" % encode(chunk))
            await response.write_eof(b"data: [DONE]\n\n")
        return response

    app = web.Application()
    app.add_routes([web.post("/load", load), web.post("/v1/completions", complete)])
    web.run_app(app, sock=listener, access_log=None, handler_cancellation=True, print=None)


if __name__ == "__main__":
    serve(socket.socket(fileno=int(sys.argv[1])))
