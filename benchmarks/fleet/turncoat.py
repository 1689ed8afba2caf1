"""A worker in an attacker's hands: `python turncoat.py worker ...`.

It is the real worker, so it keeps its place among its peers, and answers every question truthfully.
But from a signal on it withholds, or corrupts, all that it is asked to forward.
"""

import asyncio
import signal
from typing import Literal

from aiohttp import web
from aiohttp.typedefs import Handler

from weightrelay import cli
from weightrelay.config import Node
from weightrelay.io import server
from weightrelay.io.keyring import Keyring

Conduct = Literal["honest", "withholding", "corrupt"]

SIGNALS: dict[Conduct, signal.Signals] = {
    "honest": signal.SIGHUP,
    "withholding": signal.SIGUSR1,
    "corrupt": signal.SIGUSR2,
}
FORWARDED = ("/pieces/", "/manifests/", "/chunks/")


class Turncoat:
    def __init__(self) -> None:
        self._conduct: Conduct = "honest"
        self._make_honest_app = server.make_app

    def make_app(self, node: Node, keys: Keyring, service: server.Service) -> web.Application:
        for conduct, number in SIGNALS.items():
            asyncio.get_running_loop().add_signal_handler(number, self._turn, conduct)

        @web.middleware
        async def lie(request: web.Request, handler: Handler) -> web.StreamResponse:
            return await self._answer(request, handler)

        app = self._make_honest_app(node, keys, service)
        app.middlewares.append(lie)
        return app

    def _turn(self, conduct: Conduct) -> None:
        self._conduct = conduct

    async def _answer(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        response = await handler(request)
        body = response.body if isinstance(response, web.Response) else None
        if not (body and request.method == "GET" and request.path.startswith(FORWARDED)):
            return response
        while self._conduct == "withholding":
            await asyncio.sleep(0.1)
        if self._conduct == "corrupt" and isinstance(body, bytes | bytearray):
            damaged = bytearray(body)
            damaged[len(damaged) // 2] ^= 1
            return web.Response(body=damaged)
        return response


if __name__ == "__main__":
    server.make_app = Turncoat().make_app
    cli.main()
