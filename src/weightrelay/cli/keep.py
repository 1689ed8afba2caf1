import asyncio
from typing import Annotated

import msgspec
import typer

from weightrelay.cli.options import AsJson, Config
from weightrelay.cli.tables import UNKNOWN, show, show_json, size, table
from weightrelay.config import Cluster, load_cluster
from weightrelay.errors import BadConfig, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.keeps import keeps_bytes
from weightrelay.protocol.log import Chain
from weightrelay.publisher.version import step_in
from weightrelay.storage.chain import named_manifest
from weightrelay.storage.keeping import open_keeper
from weightrelay.storage.stores import Stores


class _Row(msgspec.Struct):
    version: int
    hash: str
    step: int | None
    size_bytes: int  # of its keyframe and deltas, which others may share


def run(
    config: Config,
    version: Annotated[
        int | None, typer.Argument(min=1, help="Without it, the kept versions are listed.")
    ] = None,
    let_go: Annotated[
        bool, typer.Option("--let-go", help="Stop keeping it. An old one is deleted for good.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Keep a version until it is let go, or list those that are kept so."""
    cluster = load_cluster(config)
    if version is not None:
        said = asyncio.run(_let_go(cluster, version) if let_go else _keep(cluster, version))
        if not as_json:
            print(said)
            return
    elif let_go:
        raise BadConfig("say which version to let go: `weightrelay keep` lists them")
    rows, total_bytes = asyncio.run(_list(cluster))
    if as_json:
        show_json(rows)
    elif rows:
        listed = table(">version", ">step", ">size", "hash")
        for row in rows:
            step = UNKNOWN if row.step is None else str(row.step)
            listed.add_row(str(row.version), step, size(row.size_bytes), row.hash)
        show(listed)
        print(f"together they take {size(total_bytes)} of each store")
    else:
        print("only the recent versions are kept")


async def _keep(cluster: Cluster, version: int) -> str:
    async with open_keeper(cluster) as keeper:
        keep = await keeper.keep(version)
    return f"keeping version {version} {keep.head.hash} until `weightrelay keep {version} --let-go`"


async def _let_go(cluster: Cluster, version: int) -> str:
    async with open_keeper(cluster) as keeper:
        was_kept = await keeper.let_go(version)
    return f"let version {version} go" if was_kept else f"`keep` does not hold version {version}"


async def _list(cluster: Cluster) -> tuple[list[_Row], int]:
    async def describe(keep: Chain) -> _Row:
        try:
            step = step_in((await named_manifest(stores.supply, keep.head)).labels)
        except WeightRelayError:  # One that is lost must be listed too, so that it can be let go.
            step = None
        return _Row(keep.head.version, keep.head.hash, step, keeps_bytes(keep))

    keys = Keyring.any_of(cluster, Role.OPERATOR, Role.TRAINER, Role.STORE)
    async with Client(cluster, keys) as client:
        stores = Stores(cluster, client)
        keeps = (await stores.read_head()).keeps
        return [await describe(keep) for keep in keeps], keeps_bytes(*keeps)
