import asyncio
from enum import StrEnum
from typing import Annotated

import typer

from weightrelay.cli.options import Config
from weightrelay.config import Cluster, load_cluster
from weightrelay.errors import BadConfig
from weightrelay.net.authority import Authority
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role, is_signed_by
from weightrelay.storage.chain import manifests_after, named_manifest
from weightrelay.storage.stores import Stores


class Stage(StrEnum):
    TRUST = "trust"
    SWITCH = "switch"
    RETIRE = "retire"


def run(stage: Annotated[Stage, typer.Argument(help="In this order.")], config: Config) -> None:
    """Replace every key and certificate, in three stages, while the fleet keeps serving."""
    cluster = load_cluster(config)
    authority = Authority(cluster)
    match stage:
        case Stage.TRUST:
            authority.add_generation()
            print("copy keys/trust to every machine, restart etcd's members in turn, then switch")
        case Stage.SWITCH:
            authority.issue()
            print("copy each role's folder to its machines and the API key to clients, then retire")
        case Stage.RETIRE:
            authority.check_switched()
            asyncio.run(_check_chain(cluster, authority))
            authority.retire()
            print("copy keys/trust to every machine, and restart etcd's members in turn")


async def _check_chain(cluster: Cluster, authority: Authority) -> None:
    """A version that is still kept must not lose the key that vouches for it."""
    async with Client(cluster, Keyring(cluster, Role.OPERATOR)) as client:
        stores = Stores(cluster, client)
        state = await stores.read_head()
        if state.head is None:
            return
        head = await named_manifest(stores.supply, state.head)
        chain = await manifests_after(stores.supply, state.floor - 1, head)
    key = authority.newest_trainer_key()
    for manifest in reversed(chain):
        if not is_signed_by([key], manifest.sealed.body_hash, manifest.sealed.signature):
            raise BadConfig(
                f"version {manifest.version} is still kept, and an old key signed it:"
                " wait until it expires, or publish with --keyframe"
            )
