import asyncio
import contextlib
import json
from enum import StrEnum
from typing import Annotated

import typer

from weightrelay.cli import etcd_keys
from weightrelay.cli.options import Config
from weightrelay.config import Cluster, addresses_of, load_cluster
from weightrelay.errors import BadConfig, WeightRelayError
from weightrelay.machine.folders import MACHINES, write_folders
from weightrelay.monitor.collector import StatusCollector, open_collector
from weightrelay.monitor.fleet import FleetStatus, key_trouble
from weightrelay.monitor.settling import with_other_keys
from weightrelay.net.authority import Authority
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role, is_signed_by
from weightrelay.protocol.log import Chain, LogState
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime.clock import now_s
from weightrelay.storage.chain import surviving_manifests
from weightrelay.storage.history import STATUS_READERS
from weightrelay.storage.stores import Stores

# A node notices its new certificate within a second, and a relay then tells the stores.
_NOTICE_S = 1.5
_REPORTED_S = 8.0  # By then a worker has noticed its new files, and its relay has heard of that.
# A piece may take this long. But a relay in the wrong hands must not keep its keys by staying.
_MOST_WAIT_S = 30.0


class Stage(StrEnum):
    TRUST = "trust"
    SWITCH = "switch"
    RETIRE = "retire"


def run(
    stage: Annotated[Stage, typer.Argument(help="In this order.")],
    config: Config,
    # A node in the wrong hands must not keep its keys by saying that it can't load the new ones.
    force: Annotated[
        bool,
        typer.Option(
            "--force", help="Go on though a node lacks its new keys, or a version is lost."
        ),
    ] = False,
) -> None:
    """Replace every key and certificate, in three stages, while the fleet keeps serving."""
    cluster = load_cluster(config)
    authority = Authority(cluster)
    match stage:
        case Stage.TRUST:
            authority.add_generation()
            changed, then = "keys/trust", "restart etcd's members in turn, then switch"
        case Stage.SWITCH:
            if authority.is_rotating and not force and _has_own_keys(cluster):
                asyncio.run(_check_loaded(cluster))
            if authority.is_rotating and not force:
                etcd_keys.check_new_keys_are_admitted(cluster, authority)
            authority.issue()
            changed, then = "its role's keys", "give clients the new API key, then retire"
        case Stage.RETIRE:
            authority.check_switched()
            endorsed = asyncio.run(_check_chain(cluster, authority, force))
            asyncio.run(_wait_for_relays(cluster))
            if not force:
                asyncio.run(_check_loaded(cluster))
                etcd_keys.check_members_have_new_keys(cluster, authority)
                if not authority.is_rotating and (lacks := etcd_keys.open_to_retired_keys(cluster)):
                    raise BadConfig(lacks[0])
            authority.retire(endorsed)
            changed, then = (
                "keys/trust",
                "restart etcd's members in turn, and retire again to check",
            )
    if (machines := config.parent / MACHINES).is_dir():
        write_folders(config)
        changed = f"its folder in {machines}"
    print(f"give every machine {changed}, {then}")


def _has_own_keys(cluster: Cluster) -> bool:
    """Without them nobody can be asked, and switching is what writes them again."""
    try:
        Keyring.any_of(cluster, *STATUS_READERS)
    except BadConfig:
        return False
    return True


async def _check_loaded(cluster: Cluster) -> None:
    """Every node that answers must have the last stage. It may only just have been copied."""
    deadline_s = now_s() + _REPORTED_S
    async with open_collector(cluster) as collector:
        while True:
            is_last_look, found = now_s() > deadline_s, await collector.collect()
            if trouble := key_trouble(found):
                raise BadConfig(f"{trouble}, and mend them, or give --force to cut that node off")
            lacks = with_other_keys(found, collector.keys_tag, await collector.monitors())
            if not (lack := next(lacks, None)):
                return
            if is_last_look:
                raise BadConfig(f"{lack}, or give --force to cut that node off")
            await asyncio.sleep(_NOTICE_S / 3)


async def _wait_for_relays(cluster: Cluster) -> None:
    async with Client(cluster, Keyring(cluster, Role.OPERATOR)) as client:
        await until_relays_have_reconnected(client)


async def until_relays_have_reconnected(client: Client) -> None:
    """Retiring resets each connection with an old certificate, and what was on its way over the
    link would cross again. A store that doesn't answer is not waited for."""

    async def is_waiting(store: str) -> bool:
        with contextlib.suppress(WeightRelayError):
            reply = await client.request(store, "GET", "/status", timeout_s=_NOTICE_S)
            return bool(json.loads(reply).get("leaving_relays"))
        return False

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_MOST_WAIT_S):
            await asyncio.sleep(_NOTICE_S)
            while any(await asyncio.gather(*map(is_waiting, addresses_of(client.cluster.stores)))):
                await asyncio.sleep(_NOTICE_S / 3)


def _check_is_the_fleet_s(state: LogState, fleet: FleetStatus) -> None:
    """Servers that run without their data have a log that names none of the fleet's versions.

    A node's version doesn't show that once it has restarted, or the other log has gone further.
    """
    for node in (*fleet.relays, *fleet.workers):
        is_other = state.head is not None and node.hash not in (None, state.head.hash)
        if node.version > state.version or (node.version == state.version and is_other):
            seen = f"a version {node.version} that the log lacks, which"
        elif node.refuses_the_log:
            seen = "another log, whose versions"
        else:
            continue
        raise BadConfig(
            f"{node.name} has seen {seen} may need the old key:"
            " bring back the servers' data or, if it is lost, give --force"
        )


async def _check_chain(cluster: Cluster, authority: Authority, force: bool = False) -> list[bytes]:
    """The recent versions must have the new key's signature, which shows that the trainer uses it.

    Returns the hash and signature of each older manifest that is kept or set aside, to be endorsed.
    """
    async with Client(cluster, Keyring(cluster, Role.OPERATOR)) as client:
        stores = Stores(cluster, client)
        fleet = FleetStatus() if force else await StatusCollector(cluster, client).collect()
        state = await stores.read_head()  # After that, so that a publish puts no node ahead of it.
        _check_is_the_fleet_s(state, fleet)

        async def manifests_of(chain: Chain) -> list[Manifest]:
            found = await surviving_manifests(stores.supply, state, chain, stores.supply.committed)
            if not (force or (found and found[-1].entry == chain.head)):
                raise BadConfig(
                    f"the stores lack version {chain.head.version}, which may need the old key:"
                    " bring back their disks or, if it is lost for good, give --force"
                )
            return found

        recent = [it for chain in state.chains for it in await manifests_of(chain)]
        lasting = [*state.lasting, *(it.chain for it in await stores.branches())]
        kept = [it for chain in lasting for it in await manifests_of(chain)]
    key = authority.newest_trainer_key()

    def is_old(manifest: Manifest) -> bool:
        return not is_signed_by([key], manifest.sealed.body_hash, manifest.sealed.signature)

    if old := list(filter(is_old, recent)):
        raise BadConfig(
            f"version {old[-1].version} is still kept, and an old key signed it:"
            " wait until it expires, or publish with --keyframe and run `weightrelay prune`"
        )
    return [it.sealed.body_hash + it.sealed.signature for it in filter(is_old, kept)]
