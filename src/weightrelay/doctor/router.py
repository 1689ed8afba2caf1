"""Checks that a worker's host can reach its region's router, through the tunnel if it has one."""

import tempfile
from contextlib import AsyncExitStack
from pathlib import Path

import aiohttp

from weightrelay.config import Cluster
from weightrelay.doctor.findings import Finding
from weightrelay.errors import WeightRelayError
from weightrelay.worker.listing import read_list
from weightrelay.worker.tunnel import open_tunnel

_TIMEOUT_S = 10.0
_NO_PORT = 1  # The trial's forward is never listed, so it needn't lead anywhere.


async def check_router(cluster: Cluster, region_name: str) -> Finding:
    region = cluster.region(region_name)
    async with AsyncExitStack() as stack:
        connector: aiohttp.BaseConnector | None = None
        if region.tunnel:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            try:
                opening = open_tunnel(region, Path(cluster.root_dir), folder, _NO_PORT)
                tunnel = await stack.enter_async_context(opening)
            except WeightRelayError as error:
                advice = "check `tunnel`, its key, and sshd on the router's host (docs/routers.md)"
                return Finding("router", "fail", f"no tunnel: {error}", advice)
            connector = aiohttp.UnixConnector(tunnel.router_socket)
        timeout = aiohttp.ClientTimeout(_TIMEOUT_S)
        async with aiohttp.ClientSession(region.router, connector=connector, timeout=timeout) as to:
            try:
                count = len(await read_list(to))
            except (WeightRelayError, TimeoutError) as error:
                advice = "start it" + ", and check sshd's PermitOpen" * bool(region.tunnel)
                return Finding("router", "fail", str(error) or "it does not answer", advice)
    way = " through the tunnel" * bool(region.tunnel)
    return Finding("router", "ok", f"{region.router} answers{way}, and lists {count} workers")
