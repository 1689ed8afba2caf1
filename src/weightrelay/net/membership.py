"""This module tracks the current stores, relays and members of etcd, by rereading `cluster.toml`.

Nodes needn't agree, so the file may be distributed slowly. Each publish needs two machines of one
list, and if one store is replaced, any such two include a machine that is on the other list as
well.
"""

import asyncio
from collections.abc import AsyncIterator
from pathlib import Path

from msgspec.structs import replace

from weightrelay.config import Cluster, ConfigFile, Node, RegionNode, parse_cluster, read_config
from weightrelay.errors import BadConfig
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import DaemonThread

_LOOK_EVERY_S = 1.0


async def follow(cluster: Cluster, node: Node | None) -> AsyncIterator[Cluster]:
    """Yields `cluster` with other members, whenever its file names some that `node` can use."""
    if cluster.source is None:
        return
    path = Path(cluster.source.path)
    async for text in _edits(cluster.source):
        try:
            changed = with_members(cluster, parse_cluster(text, path), node)
        except BadConfig as error:
            logger.warning("keeping the members that were listed before: %s", error)
            continue
        if (before := set(cluster.members)) != (after := set(changed.members)):
            came, went = (
                ", ".join(sorted(it)) or "none" for it in (after - before, before - after)
            )
            logger.info("%s lists other members: %s added, %s removed", path.name, came, went)
        yield (cluster := changed)


def with_members(cluster: Cluster, edited: Cluster, node: Node | None) -> Cluster:
    """Returns `cluster` with the edited members.

    Everything else in the file waits for a restart. So does a node's bucket, but not the monitor's,
    which is only compared with the stores'.
    """
    if not cluster.may_be(edited.cluster, edited.id):
        other = f"{'another ' * (edited.cluster == cluster.cluster)}cluster {edited.cluster!r}"
        raise BadConfig(f"the file is that of {other}: put this one's back")
    if node and _is_member(node, cluster) and not _is_member(node, edited):
        raise BadConfig(f"the file no longer has {node.name} at {node.address}: stop this node")
    if isinstance(node, RegionNode) and not edited.relays_of(node.region):
        raise BadConfig(f"the file has no relay in {node.region!r}: add one, or stop this node")
    return replace(
        cluster,
        etcd=edited.etcd,
        stores=edited.stores,
        relays=edited.relays,
        workers=edited.workers,
        bucket=cluster.bucket if node else edited.bucket,
    )


def _is_member(node: Node, cluster: Cluster) -> bool:
    peers = cluster.relays_of(node.region) if isinstance(node, RegionNode) else cluster.stores
    return any((peer.name, peer.address) == (node.name, node.address) for peer in peers)


async def _edits(source: ConfigFile) -> AsyncIterator[str]:
    """Yields each new text that two reads in a row have found, since half a file may be valid."""
    path, taken, seen = Path(source.path), source, source
    with DaemonThread() as thread:
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            try:
                text = await thread.call(read_config, path)
            except BadConfig:  # The file is being replaced, or descriptors have run out.
                continue
            before, seen = seen, ConfigFile.of(path, text)
            if seen == before != taken:
                taken = seen
                yield text
