"""This module exempts a version from garbage collection, or ends such a *keep*.

It takes no fence, so the trainer goes on publishing meanwhile. A keep has five steps:

1. Check that the stores have room.
2. Have two stores hold the version's chain.
3. Change the log.
4. Have two stores save that change.
5. Check that two stores still hold the chain.

Before the change, a failure leaves nothing behind. After the change nothing is undone, since
another caller may have been told that the same version is kept.
"""

import contextlib
from collections.abc import AsyncIterator, Callable, Iterator
from functools import partial

from msgspec.structs import replace
from rich.filesize import decimal

from weightrelay.config import Cluster
from weightrelay.errors import BadLog, NoSpace, Uncertain, WeightRelayError
from weightrelay.log.etcd import Log
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.keeps import (
    add_keep,
    keeps_advice,
    keeps_bytes,
    publishing_bytes,
    remove_keep,
)
from weightrelay.protocol.log import Chain, LogState, check_follows
from weightrelay.protocol.messages import Replicate
from weightrelay.runtime.retries import retry
from weightrelay.storage.stores import Stores


class Keeper:
    def __init__(self, cluster: Cluster, client: Client) -> None:
        self._log, self._stores = Log(cluster, client), Stores(cluster, client)
        self._timeout_s = cluster.settings.publish_timeout_s
        self._every = cluster.settings.keyframe_every

    async def close(self) -> None:
        await self._stores.close()

    async def keep(self, version: int) -> Chain:
        state = first = await self._stores.quorum_read(self._timeout_s)
        while _has_same_keeps(state, first) or version not in state.keep_versions:
            state = await self._try_to_add(state, version)
        keep = _keep_of(state, version)
        with _uncertainty(version):
            await self._confirm(state)
            await self._replicate(state, keep)  # A full store may have dropped its copy meanwhile.
        return keep

    async def let_go(self, version: int) -> bool:
        """Ends a version's keep, and returns whether the version was kept."""
        state = first = await self._stores.quorum_read(self._timeout_s)
        with _uncertainty(version):
            while _has_same_keeps(state, first) or version in state.keep_versions:
                state = await self._change(state, partial(remove_keep, version=version))
            await self._confirm(state)
        return version in first.keep_versions

    async def _try_to_add(self, state: LogState, version: int) -> LogState:
        """Tries to add a keep, and returns a later state. If that lacks the keep, try again."""
        if version in state.keep_versions:
            return await self._change(state, partial(add_keep, keep=_keep_of(state, version)))
        _, keyframe = state.find(version)
        try:
            manifest, _ = await retry(
                lambda: self._stores.find_kept(state, version), self._timeout_s
            )
            keep = Chain((keyframe,), manifest.entry)
            await self._check_room(state, keep)
            await self._replicate(add_keep(state, keep), keep, is_new=True)
        except WeightRelayError:
            later = await self._stores.quorum_read(self._timeout_s)
            if keyframe in later.kept_keyframes:
                raise
            return later
        with _uncertainty(version):
            return await self._change(state, partial(add_keep, keep=keep))

    async def _check_room(self, state: LogState, keep: Chain) -> None:
        kept_bytes = keeps_bytes(*add_keep(state, keep).keeps)
        other_bytes = publishing_bytes(state, self._every)
        try:
            await self._stores.check_capacity(kept_bytes + other_bytes)
        except NoSpace as error:
            others = f"; {keeps_advice(state)}" if state.keeps else ""
            raise NoSpace(
                f"version {keep.head.version} is not kept, as the kept versions would take"
                f" {decimal(kept_bytes)} of each store, and publishing needs"
                f" {decimal(other_bytes)} ({error}){others}"
            ) from None

    async def _replicate(self, state: LogState, keep: Chain, *, is_new: bool = False) -> None:
        """Has two stores hold a keep's chain.

        A store that is too small for the keeps of `state` would be left with no room for deltas. So
        it fetches the chain only if the version is kept already, and would otherwise have one copy.
        """
        wish = Replicate(keep.head.attempt, keep.keyframes[0], frees_others=True)
        needed_bytes = keeps_bytes(*state.keeps) + publishing_bytes(state, self._every)
        try:
            await self._stores.replicate(replace(wish, capacity_bytes=needed_bytes))
        except NoSpace:
            if is_new:
                raise
            await self._stores.replicate(wish)

    async def _change(self, seen: LogState, change: Callable[[LogState], LogState]) -> LogState:
        """Changes the log, but only if its keeps are still those that two stores have seen.

        So two callers can't both take the last free space, and a log that has lost a keep can never
        get further than the stores that saw the keep.
        """

        def if_unchanged(state: LogState) -> LogState:
            check_follows(state, seen)
            return change(state) if _has_same_keeps(state, seen) else state

        await retry(lambda: self._log.change(if_unchanged), self._timeout_s)
        return await self._stores.quorum_read(self._timeout_s)

    async def _confirm(self, state: LogState) -> None:
        for saved in await self._stores.save_log(self._timeout_s):
            if saved.epoch != state.epoch:
                raise BadLog("the log has been restored meanwhile")
            check_follows(saved, state)


@contextlib.asynccontextmanager
async def open_keeper(cluster: Cluster) -> AsyncIterator[Keeper]:
    async with Client(cluster, Keyring(cluster, Role.TRAINER)) as client:
        keeper = Keeper(cluster, client)
        try:
            yield keeper
        finally:
            await keeper.close()


def _keep_of(state: LogState, version: int) -> Chain:
    return state.keeps[state.keep_versions.index(version)]


def _has_same_keeps(state: LogState, other: LogState) -> bool:
    return (state.epoch, state.keeps_revision) == (other.epoch, other.keeps_revision)


@contextlib.contextmanager
def _uncertainty(version: int) -> Iterator[None]:
    try:
        yield
    except WeightRelayError as error:
        raise Uncertain(f"version {version} may or may not be kept; ask again ({error})") from None
