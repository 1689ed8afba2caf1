"""This module proves a commit's ancestry from the stores' data, so that it works without etcd."""

from collections.abc import Collection
from functools import partial

from weightrelay.errors import Corrupt, Missing, Unavailable
from weightrelay.log.ancestors import Ancestors
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.storage.chain import Supply, manifests_of
from weightrelay.storage.stores import Stores


def ancestors_at(stores: Stores, supply: Supply, silent: Collection[str] = ()) -> Ancestors:
    """Takes links from the stores' disks and then their bucket, and manifests from `supply`."""
    return Ancestors(
        lambda: [*stores.link_sources(but=silent), *stores.link_sources(but=silent, bucket=True)],
        partial(is_in_a_chain, supply),
    )


async def is_in_a_chain(supply: Supply, state: LogState, entry: Entry) -> bool:
    """Says whether the manifests, which name their bases by hash, lead from `state` to `entry`."""
    for chain in state.chains:
        if chain.floor <= entry.version <= chain.head.version:
            try:
                return any(it.entry == entry for it in await manifests_of(supply, chain))
            except (Missing, Corrupt, Unavailable):
                break
    return False
