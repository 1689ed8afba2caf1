"""Keeps on a store all that the log keeps, as far as there is room, and deletes the rest."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from itertools import groupby

from weightrelay.codec.piece import Attempt, Item, PieceName, attempt_of, is_compacted
from weightrelay.config import Cluster
from weightrelay.errors import Corrupt, Forbidden, Missing, NoSpace, Unavailable
from weightrelay.log.etcd import Log
from weightrelay.net.client import Client
from weightrelay.protocol.catchup import Route, Step
from weightrelay.protocol.compacting import release_older_chain, version_to_compact
from weightrelay.protocol.keeps import keeps_bytes, mean_delta_bytes
from weightrelay.protocol.log import Chain, Keyframe, LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.messages import Progress, Replicate
from weightrelay.protocol.retention import older_chain_bytes
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import SingleFlight, map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.chain import (
    find_route,
    named_manifest,
    surviving_manifests,
)
from weightrelay.storage.compaction import COMPACTION_THREADS
from weightrelay.storage.stores import Stores
from weightrelay.store.durable import DurableStore
from weightrelay.store.reader import Reader

_REPLICATE_HOLD_S = 1.0


class Replicator:
    def __init__(
        self,
        cluster: Cluster,
        name: str,
        client: Client,
        cache: PieceCache,
        log: Log,
        reader: Reader,
        durables: Sequence[DurableStore],
        is_on_another: Callable[[Item], bool],
    ) -> None:
        """A version must be in all of `durables` for this store to count. The last is the bucket,
        if there is one."""
        self._name = name
        self._settings = cluster.settings
        self._stores = Stores(cluster, client)
        self._keys = client.keys
        self._cache = cache
        self._blobs = cache.blobs
        self._capacity_bytes = cache.blobs.reservations.capacity_bytes
        self._log = log
        self._reader = reader
        self._replicating = SingleFlight[tuple[DurableStore, Replicate], None]()
        self._durables = durables
        self._is_on_another = is_on_another
        self._seen_whole: Keyframe | None = None  # the oldest that the log kept, at the last look
        self._drop_count = 0  # of the times that it has deleted its copy of what the log keeps
        self.lacks_room_for_older = False  # on its disk, as far as the last repair could tell
        self._leaving_before: list[int] = []  # It may be about to delete the versions before these.

    def next_keyframe(self, state: LogState) -> int | None:
        """The version of which a keyframe is due, so that older ones can go."""
        return version_to_compact(state, self._settings.keyframe_every)

    async def replicate(self, wish: Replicate) -> Progress:
        """No missing pieces means that the version and its chain are in the durable stores.

        It answers within a moment all the same, so that the asker can see whether it is gaining.
        """
        if wish.frees_others:
            self._check_can_be_relied_on(wish)
        route = await self._route_to_replicate(wish)
        return Progress(sum([await self._hold(each, wish, route) for each in self._durables]))

    def _check_can_be_relied_on(self, wish: Replicate) -> None:
        """Its word rests on a listing. Both doubts pass by themselves, and the asker retries."""
        if self._blobs.damage.rot.is_suspected:
            raise Unavailable("this store has found damage on its disk, and is checking the rest")
        if wish.keyframe and wish.keyframe.version < max(self._leaving_before, default=0):
            raise Unavailable("this store is full, and is leaving the older versions to others")

    async def _hold(self, durable: DurableStore, wish: Replicate, route: Route) -> int:
        """Returns how many items are still missing."""
        *earlier, last = route.steps
        unsure = [it for it in earlier if not (wish.is_provisional and durable.was_whole(it))]
        if missing := await durable.missing([*unsure, last]):
            if wish.capacity_bytes and wish.capacity_bytes > self._capacity_bytes():
                raise NoSpace(f"{self._name} is too small to hold that beside the recent versions")
            fill = partial(self._fill, durable, route, missing)
            filling = self._replicating.start((durable, wish), fill)
            await asyncio.wait([filling], timeout=_REPLICATE_HOLD_S)
            if filling.done():
                filling.result()
            lacking = set(map(attempt_of, missing))
            steps = [step for step in route.steps if step.manifest.attempt in lacking]
            missing = await durable.missing(steps)
        if not missing:
            await durable.sync(route.steps)
        return len(missing)

    async def _fill(self, durable: DurableStore, route: Route, missing: list[Item]) -> None:
        """A trainer answers Missing with a keyframe, which is slow to cross the links. So that is
        not said of a piece that can be made again."""
        try:
            await durable.fill(missing)
        except Missing:
            if durable.blobs is not self._blobs or not any(map(is_compacted, missing)):
                raise
            with contextlib.suppress(Corrupt):  # The older chain doesn't give it either.
                await self._compact_again(route.steps[0])
            await durable.fill(missing)

    async def _route_to_replicate(self, wish: Replicate) -> Route:
        target = await self._cache.manifest(wish.attempt)
        if wish.keyframe:
            return await find_route(self._cache, wish.keyframe, target)
        # Read for a keyframe too: that refuses a log that has gone back, and marks the bucket.
        state = await self._durables[-1].read_log()
        await self.check_key(target, state.head)  # A store that lagged may have let it in.
        if target.base is None:
            return Route(None, (Step(target),))
        if not state.keyframes:
            raise Missing("the log names no keyframe for this delta")
        return await find_route(self._cache, state.keyframes[-1], target)

    async def check_key(self, new: Manifest, head: Entry | None) -> None:
        """Once no kept version has an old signature, `rotate retire` may drop that key. A version
        that it signed after all could then never be read again."""
        if not self._keys.is_rotating or (head and new.version <= head.version):
            return
        # With no head to compare it with, this store's own key must do: `retire` comes only after
        # the stores have the new one. A keyframe may be replacing a head that is lost.
        least, other = self._keys.generation, "the stores have"
        out_of_reach = [Unavailable] if new.base is None else []
        if head:
            with contextlib.suppress(Missing, Corrupt, *out_of_reach):
                last = (await named_manifest(self._cache, head)).sealed
                least = self._keys.generation_of(last.body_hash, last.signature)
                other = f"version {head.version}"
        if self._keys.generation_of(new.sealed.body_hash, new.sealed.signature) < least:
            raise Forbidden(
                f"version {new.version} is signed with an older key than {other}:"
                " copy keys/trainer to the machine that publishes"
            )

    async def collect(self, durable: DurableStore, state: LogState) -> None:
        """A store that has lagged can't tell alone that the log went back, so a second is asked."""
        latest = await self._stores.quorum_read(self._settings.publish_timeout_s)
        if latest.epoch == state.epoch:  # A restore may have brought back a keep that it had lost.
            is_safe = await self._stands_alone(state)
            await durable.collect(state, spared=range(0 if is_safe else state.oldest_kept))

    async def _stands_alone(self, state: LogState) -> bool:
        """Whether the oldest keyframe that the log keeps is seen to be one, and to be whole. If
        not, the versions before it may be all that the later ones can be made from."""
        if state.head is None or (oldest := state.kept_keyframes[0]) == self._seen_whole:
            return True
        try:
            step = Step(await named_manifest(self._cache, oldest.entry), oldest.compacted)
        except (Missing, Corrupt, Unavailable):
            return False
        missing = await in_thread(None, self._blobs.missing_pieces, step)
        if (step.compacted or not step.manifest.base) and all(map(self._is_on_another, missing)):
            self._seen_whole = oldest
        return oldest == self._seen_whole

    async def repair(self, durable: DurableStore, state: LogState) -> None:
        """Supplies what it lacks: what the head needs, then the keeps, then the older chains.

        One that fails doesn't hold up the others, and each pass finds out anew which are whole.
        """
        if state.head is None:
            return
        errors: list[Exception] = []

        async def is_whole_after(work: Awaitable[None], *excused: type[Exception]) -> bool:
            drop_count = self._drop_count
            try:
                await work
            except (Missing, Corrupt, Unavailable, NoSpace, OSError) as error:
                errors.extend([] if isinstance(error, excused) else [error])
                return False
            has_dropped = drop_count != self._drop_count or bool(self._leaving_before)
            return durable.blobs is not self._blobs or not has_dropped

        await is_whole_after(self._repair_head(durable, state))
        head_errors = len(errors)
        durable.whole_keeps &= set(state.lasting)
        for keep in reversed(state.lasting):  # The status names one that no store can supply.
            if await is_whole_after(
                self._repair_keep(durable, keep), Missing, Corrupt, Unavailable
            ):
                durable.whole_keeps.add(keep)
            else:
                durable.whole_keeps.discard(keep)
        has_all_later = True
        for chain in reversed(state.chains):  # Only laggards and rollbacks want a lost one.
            if not await is_whole_after(self._repair_older(durable, state, chain), Missing):
                has_all_later = False
                _disclaim(durable, state, chain)
            elif has_all_later:
                oldest = min(durable.oldest_version or chain.floor, chain.floor)
                durable.oldest_version = max(oldest, state.oldest_kept)
        if durable.blobs is self._blobs:
            self.lacks_room_for_older = any(isinstance(it, NoSpace) for it in errors[head_errors:])
        if errors:
            raise errors[0]

    async def _repair_head(self, durable: DurableStore, state: LogState) -> None:
        assert state.head is not None
        head = await named_manifest(self._cache, state.head)
        route = await find_route(self._cache, state.keyframes[-1], head)
        if missing := await durable.missing(route.steps):
            durable.whole_version, durable.oldest_version = 0, state.keyframes[-1].version
            try:
                await durable.fill(missing)
            except NoSpace:
                if durable.blobs is not self._blobs or not await self._leave_older_to_others(state):
                    raise
                await durable.fill(await durable.missing(route.steps))
            except (Missing, Unavailable):
                if durable.blobs is self._blobs:
                    await self._compact_again(route.steps[0])
                raise
        await durable.sync(route.steps)
        durable.whole_version = head.version
        durable.oldest_version = durable.oldest_version or state.keyframes[-1].version

    async def _repair_keep(self, durable: DurableStore, keep: Chain) -> None:
        head = await named_manifest(self._cache, keep.head)
        route = await find_route(self._cache, keep.keyframes[0], head)
        if missing := await durable.missing(route.steps):
            durable.whole_keeps.discard(keep)
            await self._fill_older(durable, route.steps, missing, keeps_bytes(keep))
        if keep not in durable.whole_keeps:
            await durable.sync(route.steps)

    def lacking_keeps(self, state: LogState) -> list[int]:
        """Those that the last repairs have not found whole, on the disk and in any bucket."""
        whole = set.intersection(*(durable.whole_keeps for durable in self._durables))
        return [keep.head.version for keep in state.lasting if keep not in whole]

    async def _repair_older(self, durable: DurableStore, state: LogState, chain: Chain) -> None:
        """What is in this chain, and not on the way from the newest keyframe to the head."""
        newest = state.keyframes[-1]
        if chain.keyframes[0] == newest:
            return
        older = Chain(chain.keyframes, newest.entry) if newest in chain.keyframes else chain
        found = await surviving_manifests(self._cache, state, older, self._stores.supply.committed)
        by_entry = {it.entry: it for it in found}
        keyframes = (it for it in chain.keyframes if it != newest and it.entry in by_entry)
        steps = [Step(by_entry[it.entry], it.compacted) for it in keyframes]
        steps[1:1] = [Step(it) for it in found if it.version > chain.floor]
        if missing := await durable.missing(steps):
            _disclaim(durable, state, chain)
            await self._fill_older(
                durable, steps, missing, older_chain_bytes(state), self._deltas_due_bytes(state)
            )
        await durable.sync(steps)
        # A keyframe may have ended the chain because every store had lost its last versions.
        if not found or any(it.base not in by_entry for it in found if it.version > chain.floor):
            raise Missing(f"a version before {older.head.version} is lost")

    async def _fill_older(
        self,
        durable: DurableStore,
        steps: Sequence[Step],
        missing: list[Item],
        most_bytes: int,
        due_bytes: int | None = None,
    ) -> None:
        if durable.blobs is self._blobs:
            # Each takes the room of the damaged file that it replaces.
            await durable.fill(list(filter(self._blobs.damage.is_set_aside, missing)))
            if missing := await durable.missing(steps):
                await in_thread(
                    None, self._check_room_for_older, steps, missing, most_bytes, due_bytes
                )
        lost: list[Missing] = []
        for _, of_one_version in groupby(missing, attempt_of):
            try:
                await durable.fill(list(of_one_version))
            except Missing as error:  # Those before it are whole without it.
                lost.append(error)
        if lost:
            raise lost[0]

    async def _compact_again(self, step: Step) -> None:
        """A keyframe that no other store supplies can still be made from the older chain.

        A silent store may have it, but may never come back, and no publish succeeds meanwhile.
        """
        if step.compacted:
            missing = await in_thread(None, self._blobs.missing_pieces, step)
            compact = partial(self._cache.compact_again, step)
            await map_bounded(missing, compact, width=COMPACTION_THREADS)

    # Making room. For a publish, the writer asks for that: see `storage/stores.py`.

    async def prune(self, versions: int) -> None:
        """Has the log release all that this many of the last versions don't need."""
        state = await self._reader.read()
        if kept := first_after_release(state, versions):
            await self._make_room_for(kept, versions)
            await self.release_before(kept, versions)

    def _deltas_due_bytes(self, state: LogState) -> int:
        """Of those that must yet come before the older chain may be released."""
        count = state.count_between(state.keyframes[-1].version, state.version)
        return max(self._settings.keyframe_every - 1 - count, 0) * mean_delta_bytes(state)

    def _check_room_for_older(
        self, steps: Sequence[Step], missing: list[Item], most_bytes: int, due_bytes: int | None
    ) -> None:
        """The head doesn't need the older chain, so copying that is optional work. It must leave
        the usual headroom, or else room for the deltas that are due while it stays."""
        manifests, lacking = {step.manifest.attempt: step.manifest for step in steps}, set(missing)
        names = (item for item in missing if isinstance(item, PieceName))
        size_bytes = sum(
            Step(manifests[it.attempt], it.compacted).size_bytes(it.index) for it in names
        )
        held = (it for step in steps for it in step.pieces() if it not in lacking)
        size_bytes = min(size_bytes, most_bytes - sum(map(self._blobs.length, held)))
        shortfall_bytes = self._blobs.reservations.shortfall_bytes
        if shortfall_bytes(size_bytes) and (
            due_bytes is None or shortfall_bytes(size_bytes + due_bytes, headroom=0.0)
        ):
            raise NoSpace("the disk has no room to spare for the older chain")

    async def _leave_older_to_others(self, state: LogState) -> bool:
        """Deletes this disk's copy of the older chain and keeps, to make room for the head's.

        The log still keeps those versions, so two other machines must first vouch for them all. If
        one of them is full too, the log releases what it may. Returns whether anything went.
        """
        kept = state.oldest_needed(1)
        keeps = [keep for keep in state.lasting if keep.floor < kept.version]
        if kept.version <= state.oldest_kept and not keeps:
            return False

        def is_older(attempt: Attempt) -> bool:
            return attempt.version < kept.version and not state.is_set_aside(attempt)

        def holds_older_pieces() -> bool:
            attempts = filter(is_older, self._blobs.attempts())
            return any(isinstance(it, PieceName) for at in attempts for it in self._blobs.items(at))

        if not await in_thread(None, holds_older_pieces):
            return False
        wishes = [
            Replicate(chain.head.attempt, it, frees_others=True)
            if it in (chain.keyframes[0], state.keyframes[-1])
            else _keyframe_alone(it)
            for chain in reversed((*keeps, *state.chains))
            for it in reversed(chain.keyframes)
        ]
        # Set before it asks, so that of two stores that ask each other, one at least is refused.
        self._leaving_before.append(kept.version)
        try:
            for wish in wishes:
                await self._stores.replicate_on_others(wish, but=self._name)
            latest = await self._reader.read()
            if latest.epoch != state.epoch or latest.oldest_needed(1).version < kept.version:
                return False
            if latest.lasting != state.lasting:  # This copy may be one of a new keep's two.
                return False
            logger.warning("this disk is full, so it leaves versions before %d", kept.version)
            self._durables[0].whole_keeps -= set(keeps)
            await self._drop(is_older, kept)
        except (Missing, Unavailable):
            return False
        except NoSpace:
            every = self._settings.keyframe_every
            if (first := first_after_release(state, every)) is None:
                return False
            await self.release_before(first, every)
            await self.collect(self._durables[0], await self._reader.read())
        finally:
            self._leaving_before.remove(kept.version)
        return True

    async def _make_room_for(self, kept: Keyframe, versions: int) -> None:
        """A store whose older chain leaves it no room for the keyframe that stays could never be
        the second to hold that. So it deletes its own copy of that chain, once another store has
        the keyframe."""
        step = Step(await named_manifest(self._cache, kept.entry), kept.compacted)
        if await in_thread(None, self._blobs.lacking_bytes, step, kept.size_bytes):
            await self._stores.replicate_on_one(_keyframe_alone(kept))
            logger.warning("this disk is full, so it drops versions before %d", kept.version)
            # Set before it reads the log, so that a later keep does not count on this copy.
            self._leaving_before.append(kept.version)
            try:
                latest = await self._stores.quorum_read(self._settings.publish_timeout_s)
                await self._drop(lambda it: not latest.must_stay(it.version, versions), kept)
            finally:
                self._leaving_before.remove(kept.version)

    async def _drop(self, is_doomed: Callable[[Attempt], bool], kept: Keyframe) -> None:
        """Deletes this disk's copy of versions before `kept`, which the log still keeps."""
        disk = self._durables[0]
        disk.oldest_version = max(disk.oldest_version, kept.version)

        def goes(attempt: Attempt) -> bool:
            is_set_aside = self._reader.seen.is_set_aside(attempt)  # No other store may have it.
            return attempt.version < kept.version and is_doomed(attempt) and not is_set_aside

        try:
            await self._cache.remove(goes)
        finally:
            self._drop_count += 1

    async def release_before(self, kept: Keyframe, versions: int) -> None:
        """Only the keyframe that stays takes its place. The deltas after that are needed either
        way, and a store may have no room for them until this is done."""
        await self._stores.replicate(_keyframe_alone(kept))
        await self._log.change(lambda latest: release_older_chain(latest, kept, versions))
        logger.warning("releasing the versions before %d, to make room", kept.version)


def _disclaim(durable: DurableStore, state: LogState, chain: Chain) -> None:
    after = min(chain.head.version + 1, state.keyframes[-1].version)
    durable.oldest_version = max(durable.oldest_version, after)


def first_after_release(state: LogState, versions: int) -> Keyframe | None:
    """The oldest keyframe that this many of the last versions need, if any is older."""
    kept = state.oldest_needed(versions) if state.head else None
    return kept if kept and kept.version > state.oldest_kept else None


def _keyframe_alone(keyframe: Keyframe) -> Replicate:
    return Replicate(keyframe.entry.attempt, keyframe, frees_others=True)
