"""Finds the workers that take rollouts: through their relays, or behind their region's router."""

import asyncio
import re
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Mapping, Sequence
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any, NoReturn

import aiohttp

from weightrelay.codec import packing
from weightrelay.config import Cluster
from weightrelay.errors import BadConfig, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol import messages
from weightrelay.protocol.reports import MAX_REPORT_BYTES, RegistryReport, Row
from weightrelay.rollouts.balancer import LOST_S, Balancer
from weightrelay.rollouts.gateway import Credentials, Gateway, RouterGateway, open_session
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import gather_or_cancel

LOOK_EVERY_S = 3.0

_DEFAULT_MODEL = "policy"
_URL = re.compile(r"(https?://[^\s@/?#]+)(/v1)?/?")


class Finder:
    """Keeps a `Balancer` up to date. Without a `client` it knows only of the `routers`."""

    def __init__(
        self,
        session: aiohttp.ClientSession,
        credentials: Credentials,
        client: Client | None,
        routers: Sequence[str] = (),
        excluded: Mapping[str, str] | None = None,
    ) -> None:
        self._session, self._credentials, self._client = session, credentials, client
        self._routers = routers
        self._errors: dict[str, str | None] = {}  # of the relays and routers that have been asked
        self.balancer = Balancer(excluded)

    @property
    def model(self) -> str:
        engine = self._client.cluster.engine if self._client else None
        return engine.model if engine else _DEFAULT_MODEL

    @property
    def has_asked_all(self) -> bool:
        return self._errors.keys() >= set(self._informants())

    @property
    def errors(self) -> list[str]:
        return list(filter(None, map(self._errors.get, self._informants())))

    def gateway(self, worker: str) -> Gateway:
        if self._client is None or worker in self._routers:
            return RouterGateway(self._session, self._credentials, worker)
        return Gateway(self._session, self._credentials, self._client.url(worker))

    async def look_once(self) -> Balancer:
        await asyncio.gather(*map(self._ask, self._informants()))
        return self.balancer

    async def watch(self) -> None:
        """Runs until it is cancelled."""
        await gather_or_cancel(
            _keep_asking(self._informants, self._ask),
            _keep_asking(lambda: self.balancer.unheard_of(now_s()), self._probe),
            self._credentials.follow(),
        )

    def _informants(self) -> list[str]:
        """Lists the routers, and the relays of the regions that have none."""
        if self._client is None:
            return list(self._routers)
        cluster = self._client.cluster
        relays = (it.address for it in cluster.relays if not cluster.region(it.region).router)
        return [*self._routers, *relays]

    async def _ask(self, informant: str) -> None:
        try:
            if self._client is None or informant in self._routers:
                router = RouterGateway(self._session, self._credentials, informant)
                self.balancer.hear_router(informant, await router.count_workers(), now_s())
            else:
                self.balancer.hear(await _workers_known_to(self._client, informant), now_s())
            self._errors[informant] = None
        except (WeightRelayError, TimeoutError) as error:
            self._errors[informant] = str(error) or f"{informant} did not answer in time"

    async def _probe(self, worker: str) -> None:
        if await self.gateway(worker).is_running():
            self.balancer.note_running(worker, now_s())


def routers_in(given: str | Path | Sequence[str]) -> list[str]:
    """Returns the routers' URLs, or none if `given` is a path."""
    if isinstance(given, Path) or (isinstance(given, str) and "://" not in given):
        return []
    matches = [_URL.fullmatch(url) for url in ([given] if isinstance(given, str) else given)]
    if not (matches and all(matches)):
        raise BadConfig(f"give each router's URL as http://HOST:PORT, and not {given!r}")
    return [match[1] for match in matches if match]


@asynccontextmanager
async def finding_in(cluster: Cluster, excluded: Mapping[str, str]) -> AsyncIterator[Finder]:
    routers = [it.router.rstrip("/") for it in cluster.regions.values() if it.router]
    keys = Keyring.any_of(cluster, Role.TRAINER, Role.OPERATOR)
    async with (
        Client(cluster, keys) as client,
        open_session(cluster.cluster, cluster.id) as session,
    ):
        yield Finder(session, Credentials(cluster.keys_dir), client, routers, excluded)


@asynccontextmanager
async def finding_at(
    routers: Sequence[str], api_key: str | None, excluded: Mapping[str, str]
) -> AsyncIterator[Finder]:
    async with open_session(None) as session:
        yield Finder(
            session, Credentials(None, api_key and api_key.strip()), None, routers, excluded
        )


async def _workers_known_to(client: Client, relay: str) -> Iterable[Row]:
    """Asks a relay for its region's workers. That includes those that use another relay, which may
    be out of the trainer's reach."""
    reply = await client.request(relay, "GET", "/report?all", timeout_s=LOST_S / 2)
    report = packing.unpack(memoryview(reply), MAX_REPORT_BYTES, "a relay's report")
    return messages.decode(report, RegistryReport).rows


async def _keep_asking(
    addresses: Callable[[], Iterable[str]], ask: Callable[[str], Coroutine[Any, Any, None]]
) -> NoReturn:
    """Asks each address again and again. One that is slow to answer holds up no other."""
    asks: dict[str, asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as group:
        while True:
            asks = {address: task for address, task in asks.items() if not task.done()}
            asks |= {it: group.create_task(ask(it)) for it in addresses() if it not in asks}
            await asyncio.sleep(LOOK_EVERY_S)
