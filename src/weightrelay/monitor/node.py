"""Surveys the fleet in a loop, and serves what it last found. It can only look."""

import msgspec
from aiohttp import web

from weightrelay.config import Cluster, Node
from weightrelay.errors import Unavailable
from weightrelay.io.client import Client
from weightrelay.io.keyring import Keyring, Role
from weightrelay.io.server import WATCHERS, Routes, serving
from weightrelay.io.survey import survey
from weightrelay.io.tasks import Changes, forever
from weightrelay.protocol.fleet import Survey

IDLE_PAUSE_S = 5.0


async def run_monitor(cluster: Cluster, address: str) -> None:
    async with Client(cluster, Keyring(cluster, Role.OPERATOR)) as client:
        monitor = Monitor(cluster, client)
        async with serving(cluster, Node(name="monitor", address=address), client.keys, monitor):
            await monitor.run()


class Monitor:
    def __init__(self, cluster: Cluster, client: Client) -> None:
        self._cluster, self._client = cluster, client
        self._changes = Changes()
        self.found: Survey | None = None

    async def run(self) -> None:
        await forever("survey the fleet", self._survey_once)

    def status(self, ready: bool) -> dict[str, object]:
        return {"state": "up" if ready else "unready"}

    async def check_ready(self) -> None:
        if self.found is None:
            raise Unavailable("the first survey is under way")

    def routes(self) -> Routes:
        return {WATCHERS: [web.get("/fleet", self._get_fleet)]}

    async def _survey_once(self) -> None:
        self.found = await survey(self._cluster)
        await self._changes.until(lambda: False, IDLE_PAUSE_S)

    async def _get_fleet(self, _: web.Request) -> web.Response:
        await self.check_ready()
        return web.json_response(body=msgspec.json.encode(self.found))
