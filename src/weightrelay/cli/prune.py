import asyncio
from typing import Annotated

import typer

from weightrelay.cli.options import Config
from weightrelay.config import Cluster, load_cluster
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.keeps import keeps_advice
from weightrelay.protocol.log import LogState
from weightrelay.storage.stores import Stores


def run(
    config: Config,
    keep: Annotated[int, typer.Option(min=1, help="Keep at least this many versions.")] = 1,
) -> None:
    """Delete the versions before the newest keyframe for good, but for those that `keep` holds."""
    state = asyncio.run(_prune(load_cluster(config), keep))
    print(f"versions {state.oldest_kept} to {state.version} are kept")
    if state.keeps:
        print(keeps_advice(state))


async def _prune(cluster: Cluster, keep: int) -> LogState:
    async with Client(cluster, Keyring(cluster, Role.TRAINER)) as client:
        stores = Stores(cluster, client)
        try:
            await stores.prune(keep)
            return await stores.quorum_read(cluster.settings.publish_timeout_s)
        finally:
            await stores.close()
