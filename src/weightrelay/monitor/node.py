"""Collects the fleet's status in a loop, and serves what it last found. It can only look.

A version spreads in seconds, so it asks often, but only while a page is asking.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Iterable

import msgspec
from aiohttp import web
from prometheus_client import Metric

from weightrelay.config import Cluster, Node
from weightrelay.errors import Unavailable
from weightrelay.monitor import metrics, page
from weightrelay.monitor.collector import StatusCollector
from weightrelay.monitor.fleet import FleetStatus
from weightrelay.monitor.history import VersionRecord
from weightrelay.net.access import WATCHERS, Routes
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.net.server import serving
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.metrics import REGISTRIES
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import gather_or_cancel
from weightrelay.runtime.waiting import Notifier

# Of the 5 KB/s that D17 allows a relay, its own traffic takes up to 1.7, and the history about 1.
_SURVEYS_BYTES_PER_S = 1700
_SURVEY_BYTES, _WORKER_BYTES = 1000, 15  # what one costs a relay's link, and for each worker
_HISTORY_PAUSE_S = 3.0
_UNWATCHED_PAUSE_S = 5.0
_HOLD_S = 1.0  # the longest that a page waits for a new status
_VERSIONS_SHOWN = 60


async def run_monitor(cluster: Cluster, address: str) -> None:
    async with Client(cluster, Keyring(cluster, Role.OPERATOR)) as client:
        monitor = Monitor(cluster, StatusCollector(cluster, client))
        REGISTRIES[Role.OPERATOR].register(monitor)
        async with serving(cluster, Node(name="monitor", address=address), client.keys, monitor):
            await monitor.run()


def survey_pause_s(found: FleetStatus) -> float:
    """One relay may have all the workers of the largest region."""
    workers = max(Counter(it.region for it in found.workers).values(), default=0)
    return min((_SURVEY_BYTES + _WORKER_BYTES * workers) / _SURVEYS_BYTES_PER_S, _UNWATCHED_PAUSE_S)


class Monitor:
    def __init__(self, cluster: Cluster, collector: StatusCollector) -> None:
        self._cluster, self._collector = cluster, collector
        self._changes = Notifier()
        self._watched_at_s = -math.inf
        self._collected_at_s = -math.inf  # when it began, as nothing in it is older than that
        self.found: FleetStatus | None = None
        self.history: list[VersionRecord] = []

    async def run(self) -> None:
        await gather_or_cancel(
            forever("collect the fleet's status", self._collect),
            forever("read the history", self._read_history),
        )

    def status(self, ready: bool) -> dict[str, object]:
        return {"state": "up" if ready else "unready", "keys_tag": self._collector.keys_tag}

    async def check_ready(self) -> None:
        if self.found is None:
            raise Unavailable("the fleet's status is still being collected")

    def routes(self) -> Routes:
        targets = web.get("/targets/{role:store|relay|worker}", self._get_targets)
        return {WATCHERS: [*page.routes(), web.get("/fleet", self._get_fleet), targets]}

    def collect(self) -> Iterable[Metric]:
        return metrics.gauges(self.found, self.history) if self.found else ()

    async def _collect(self) -> None:
        began_at_s = now_s()
        self.found, self._collected_at_s = await self._collector.collect(), began_at_s
        self._changes.announce()
        await self._rest(survey_pause_s(self.found))

    async def _read_history(self) -> None:
        self.history = await self._collector.history(_VERSIONS_SHOWN)
        await self._rest(_HISTORY_PAUSE_S)

    async def _rest(self, least_s: float) -> None:
        since_s = now_s()
        await asyncio.sleep(least_s)
        await self._changes.until(
            lambda: self._watched_at_s > since_s, _UNWATCHED_PAUSE_S - least_s
        )

    async def _get_fleet(self, _: web.Request) -> web.Response:
        """Holds the answer for the next status, so a page may ask again as soon as it has one."""
        self._watched_at_s, last = now_s(), self.found
        self._changes.announce()
        await self._changes.until(lambda: self.found is not last, _HOLD_S)
        await self.check_ready()
        view = {
            "cluster": self._cluster.cluster,
            "age_s": now_s() - self._collected_at_s,
            "fleet_status": self.found,
            "history": self.history,
        }
        return page.reply(msgspec.json.encode(view), "application/json")

    async def _get_targets(self, request: web.Request) -> web.Response:
        await self.check_ready()  # After an error, Prometheus keeps the list that it has.
        assert self.found is not None
        return web.json_response(metrics.targets(self.found, request.match_info["role"]))
