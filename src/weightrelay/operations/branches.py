"""The operator's commands for versions that are set aside. See `protocol/ancestry.py`.

None of them takes the fence, so the trainer publishes on meanwhile.
"""

from collections.abc import Callable
from contextlib import AsyncExitStack
from functools import partial

from weightrelay.config import Cluster, find_node
from weightrelay.errors import BadLog, Missing, OtherLog
from weightrelay.log.ancestors import Ancestors
from weightrelay.log.etcd import Log
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.ancestry import find_branch, merge, release_branch
from weightrelay.protocol.log import Branch, LogState, check_follows
from weightrelay.runtime.retries import retry
from weightrelay.storage.descent import ancestors_at
from weightrelay.storage.stores import Stores


async def rejoin(cluster: Cluster, store: str) -> list[Branch]:
    """Lets a store that is on another branch follow the log. Returns what that has set aside."""
    address = find_node(cluster.stores, store).address
    async with _client(cluster) as client, AsyncExitStack() as stack:
        log, stores = Log(cluster, client), Stores(cluster, client)
        stack.push_async_callback(stores.close)
        mark = (await stores.ask_mark(address)).seen
        seen = await stores.quorum_read(cluster.settings.publish_timeout_s)
        ancestors = ancestors_at(stores, stores.supply)
        if not await _needs_merging(ancestors, seen, mark):
            return []
        shared = await ancestors.shared_version(seen, mark)
        change = partial(merge, mark=mark, shared_version=shared)
        state = await _change(cluster, log, stores, seen, change)
        return [it for it in state.set_aside if it not in seen.set_aside]


async def release(cluster: Cluster, name: str) -> Branch:
    """Lets the stores delete a branch that is set aside."""
    async with _client(cluster) as client, AsyncExitStack() as stack:
        log, stores = Log(cluster, client), Stores(cluster, client)
        stack.push_async_callback(stores.close)
        seen = await stores.quorum_read(cluster.settings.publish_timeout_s)
        if all(it.name != name for it in seen.set_aside):
            for branch, (store, *_) in (await stores.branches()).items():
                if branch.name == name:
                    raise Missing(f"{store} still refuses the log: say --rejoin {store} first")
        branch = find_branch(seen.set_aside, name)
        await _change(cluster, log, stores, seen, partial(release_branch, name=name))
        return branch


async def _needs_merging(ancestors: Ancestors, state: LogState, mark: LogState) -> bool:
    """Says whether the store refuses the log as another branch. Raises if a merge can't help."""
    try:
        await ancestors.check(state, mark)
    except OtherLog:
        # Of a damaged mark only the origin may be left, and then nothing says what to set aside.
        if mark.head is None or state.is_another_log(mark):
            raise
        if state.version < mark.version:
            raise BadLog(
                f"that store has seen version {mark.version}, and the log's head is only"
                f" {state.version}: let it rejoin once the log has reached that number, or run"
                " `weightrelay restore`"
            ) from None
        return True
    return False


def _client(cluster: Cluster) -> Client:
    """A store that refuses the log is not ready, but must be asked all the same."""
    return Client(cluster, Keyring(cluster, Role.TRAINER), needs_ready=False)


async def _change(
    cluster: Cluster,
    log: Log,
    stores: Stores,
    seen: LogState,
    change: Callable[[LogState], LogState],
) -> LogState:
    """Returns once two stores have saved the change, so that a restore would carry it over."""

    def checked(state: LogState) -> LogState:
        check_follows(state, seen)
        return change(state)

    timeout_s = cluster.settings.publish_timeout_s
    state = await retry(lambda: log.change(checked), timeout_s)
    for saved in await stores.save_log(timeout_s):
        check_follows(saved, state)
    return state
