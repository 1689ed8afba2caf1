"""This module keeps a worker on the list of its region's router for as long as the worker serves.

sglang-router and vllm-router have the same API for that list. Neither can check a worker's
certificate, which names no address, so they get a port without TLS. See journal/routers.md.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterator
from functools import partial
from pathlib import Path
from urllib.parse import quote

import aiohttp
import msgspec

from weightrelay.client.envelope import Listed, ListedWorker
from weightrelay.config import Cluster, WorkerNode, join_address, split_address
from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.net.keyring import Keyring
from weightrelay.net.server import serving
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import Trouble, forever
from weightrelay.runtime.tasks import first_of
from weightrelay.worker.node import Worker
from weightrelay.worker.tunnel import LOOPBACK, open_tunnel

_LOOK_EVERY_S = 0.5  # The worker checks its own state this often.
_CHECK_EVERY_S = 5.0  # It checks the list this often, since a router's restart loses the list.
_TIMEOUT_S = 10.0
_LEAVE_S = 2.0
# Neither router ever drops a dead worker, so the other workers do. A live one relists itself.
_DEAD_S = 60.0


@contextlib.asynccontextmanager
async def behind_router(
    cluster: Cluster, node: WorkerNode, keys: Keyring, worker: Worker, is_live: bool
) -> AsyncIterator["Listing | None"]:
    """Opens the plain port, if the region has one. A worker of one fixed version gets none."""
    region = cluster.region(node.region)
    if not (is_live and (region.router or region.plain_port)):
        yield None
        return
    host = LOOPBACK if region.tunnel else split_address(node.listen or node.address)[0]
    address = join_address(host, region.plain_port or 0)
    async with serving(cluster, node, keys, worker, plain_address=address) as port:
        yield Listing(cluster, node, worker, port) if region.router else None


class Listing:
    def __init__(self, cluster: Cluster, node: WorkerNode, worker: Worker, port: int) -> None:
        self._cluster, self._node, self._worker, self._port = cluster, node, worker, port
        self._region = cluster.region(node.region)
        self._entry: _Entry | None = None
        self._is_leaving = False
        # This is when listing began to fail, and the latest reason.
        self._failure: tuple[float, str] | None = None
        worker.why_unlisted = self._why_unlisted

    async def run(self) -> None:
        if self._region.tunnel:
            trouble = Trouble("keep a tunnel to the router")
            await forever("keep a tunnel to the router", partial(self._by_tunnel, trouble), trouble)
        own = join_address(split_address(self._node.address)[0], self._port)
        await self._stay_listed(aiohttp.TCPConnector(force_close=True), own)

    async def leave(self) -> None:
        """Takes the worker off the list before it drains, so that it has to refuse no rollout."""
        self._is_leaving = True
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(_LEAVE_S):
                if self._entry:
                    await self._entry.set_listed(False)

    async def _by_tunnel(self, trouble: Trouble) -> None:
        folders = Path(self._cluster.root_dir), self._cluster.data_dir(self._node)
        with self._noting_failure():
            async with open_tunnel(self._region, *folders, self._port) as tunnel:
                trouble.end()
                connector = aiohttp.UnixConnector(tunnel.router_socket, force_close=True)
                await first_of(self._stay_listed(connector, tunnel.far_address), tunnel.broken())

    async def _stay_listed(self, connector: aiohttp.BaseConnector, address: str) -> None:
        """Keeps the worker listed under `address`, where the router reaches it."""
        router = str(self._region.router).rstrip("/")
        async with aiohttp.ClientSession(router, connector=connector) as session:
            self._entry = entry = _Entry(session, f"http://{address}")
            try:
                await forever("stay on the router's list", partial(self._follow_state, entry))
            finally:
                self._entry = None

    async def _follow_state(self, entry: "_Entry") -> None:
        is_serving = await self._is_serving()
        with self._noting_failure():
            await entry.set_listed(is_serving)
        self._failure = None
        due_s = now_s() + _CHECK_EVERY_S
        while now_s() < due_s and await self._is_serving() == is_serving:
            await asyncio.sleep(_LOOK_EVERY_S)

    @contextlib.contextmanager
    def _noting_failure(self) -> Iterator[None]:
        try:
            yield
        except Unavailable as error:
            self._failure = self._failure[0] if self._failure else now_s(), str(error)
            raise

    def _why_unlisted(self) -> str | None:
        """Returns why the worker is unlisted, unless the failure has lasted only moments."""
        if self._failure and now_s() - self._failure[0] >= _CHECK_EVERY_S:
            return f"not on the router's list: {self._failure[1]}"
        return None

    async def _is_serving(self) -> bool:
        try:
            await self._worker.check_ready()
        except WeightRelayError:
            return False
        return self._worker.replica.is_first and not self._is_leaving


async def read_list(session: aiohttp.ClientSession) -> dict[str, ListedWorker]:
    """Returns the workers, by URL, of the router that is the session's base."""
    try:
        async with session.get("/workers", raise_for_status=True) as reply:
            listed = msgspec.json.decode(await reply.read(), type=Listed)
    except (aiohttp.ClientError, msgspec.DecodeError) as error:
        raise Unavailable(f"no sglang-router or vllm-router answers: {error}") from None
    return {worker.url: worker for worker in listed.workers}


class _Entry:
    """This is one worker's entry on a router's list."""

    def __init__(self, session: aiohttp.ClientSession, url: str) -> None:
        self._session, self._url = session, url
        self._unhealthy_since_s: dict[str, float] = {}

    async def set_listed(self, is_wanted: bool) -> None:
        try:
            async with asyncio.timeout(_TIMEOUT_S):
                listed = await read_list(self._session)
                if is_wanted and self._url not in listed:
                    await self._add()
                elif self._url in listed and not is_wanted:
                    await self._remove(listed[self._url])
                await self._remove_the_dead(listed)
        except TimeoutError:
            raise Unavailable(
                f"the router is silent, or can't reach {self._url}: behind NAT, set a `tunnel`"
            ) from None
        except aiohttp.ClientError as error:
            raise Unavailable(f"the router has not changed its list: {error}") from None

    async def _add(self) -> None:
        async with self._session.post("/workers", json={"url": self._url}, raise_for_status=True):
            pass
        while self._url not in await read_list(
            self._session
        ):  # sglang-router adds it in the background.
            await asyncio.sleep(_LOOK_EVERY_S)
        logger.info("the router lists this worker as %s", self._url)

    async def _remove(self, worker: ListedWorker) -> None:
        async with self._session.delete(f"/workers/{quote(worker.id or worker.url, safe='')}"):
            pass  # A refusal means that another worker has removed it, or shows at the next check.

    async def _remove_the_dead(self, listed: dict[str, ListedWorker]) -> None:
        before, now = self._unhealthy_since_s, now_s()
        unhealthy = (url for url, worker in listed.items() if not worker.is_healthy)
        self._unhealthy_since_s = {url: before.get(url, now) for url in unhealthy}
        for url, since_s in self._unhealthy_since_s.items():
            if now - since_s > _DEAD_S:
                await self._remove(listed[url])
