import asyncio
from typing import Annotated

import msgspec
import typer

from weightrelay.cli.options import AsJson, Config
from weightrelay.cli.tables import show, show_json, size, table
from weightrelay.config import Cluster, load_cluster
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.operations import branches
from weightrelay.protocol.keeps import keeps_bytes
from weightrelay.storage.stores import Stores


class _Row(msgspec.Struct):
    name: str
    first: int
    last: int
    hash: str  # of the last version
    size_bytes: int  # with the keyframe and deltas that it is built from
    stores: list[str]  # that won't delete it


def run(
    config: Config,
    rejoin: Annotated[
        str | None,
        typer.Option(
            metavar="STORE", help="Let this store follow the log. Its own versions stay set aside."
        ),
    ] = None,
    release: Annotated[
        str | None, typer.Option(metavar="NAME", help="Delete this branch's versions for good.")
    ] = None,
    as_json: AsJson = False,
) -> None:
    """List the versions that are set aside, as they are of another branch of the log."""
    cluster, done = load_cluster(config), []
    if rejoin:
        asyncio.run(branches.rejoin(cluster, rejoin))
        done.append(f"{rejoin} can follow the log")
    if release:
        done.append(f"released {asyncio.run(branches.release(cluster, release)).describe()}")
    if done and not as_json:
        print(*done, sep="\n")
        return
    rows = asyncio.run(_list(cluster))
    if as_json:
        show_json(rows)
    elif rows:
        listed = table("name", ">first", ">last", ">size", "set aside by")
        for it in rows:
            listed.add_row(
                it.name, str(it.first), str(it.last), size(it.size_bytes), ", ".join(it.stores)
            )
        show(listed)
        print("`weightrelay export --branch NAME` writes one, and --release NAME deletes it")
    else:
        print("nothing is set aside")


async def _list(cluster: Cluster) -> list[_Row]:
    keys = Keyring.any_of(cluster, Role.OPERATOR, Role.TRAINER, Role.STORE)
    async with Client(cluster, keys, needs_ready=False) as client:
        found = await Stores(cluster, client).branches()
    return [
        _Row(it.name, it.first, it.last, it.chain.head.hash, keeps_bytes(it.chain), stores)
        for it, stores in found.items()
    ]
