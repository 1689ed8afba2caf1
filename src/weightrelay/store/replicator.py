"""This module makes a store hold all that the log retains, if it fits, and deletes the rest."""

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
        """Makes a replicator. This store counts as a copy of a version only if all of `durables`
        hold that version. The first of them is the disk, and the last is the bucket, if any."""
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
        # This is the log's oldest keyframe, as of the last time that it was found complete.
        self._seen_whole: Keyframe | None = None
        # This counts how often the store has deleted its copy of versions that the log retains.
        self._drop_count = 0
        # This is True if the last repair found no room on the disk for older versions.
        self.lacks_room_for_older = False
        # The store may be about to delete its copies of the versions before each of these.
        self._leaving_before: list[int] = []

    def next_keyframe(self, state: LogState) -> int | None:
        """Returns the version to compact next, so that older versions can be released."""
        return version_to_compact(state, self._settings.keyframe_every)

    async def is_refilling(self, keyframe: Keyframe) -> bool:
        """Returns whether this disk lacks pieces of the keyframe, and others offer them all."""
        step = Step(await named_manifest(self._cache, keyframe.entry), keyframe.compacted)
        missing = await in_thread(None, self._blobs.missing_pieces, step)
        return bool(missing) and all(map(self._is_on_another, missing))

    async def replicate(self, wish: Replicate) -> Progress:
        """Fetches what this store lacks of a version and its chain, and reports the progress.

        If no pieces are missing, the version and its chain are durable. The method answers after a
        short wait even if pieces are missing, so that the caller can see whether it is progressing.
        """
        if wish.frees_others:
            self._check_can_be_relied_on(wish)
        route = await self._route_to_replicate(wish)
        return Progress(sum([await self._hold(each, wish, route) for each in self._durables]))

    def _check_can_be_relied_on(self, wish: Replicate) -> None:
        """Raises Unavailable if other copies must not be deleted on this store's answer, which
        rests only on a listing of files. Both causes are temporary, and the caller retries."""
        if self._blobs.damage.rot.is_suspected:
            raise Unavailable("this store has found damage on its disk, and is checking the rest")
        if wish.keyframe and wish.keyframe.version < max(self._leaving_before, default=0):
            raise Unavailable("this store is full, and is leaving the older versions to others")

    async def _hold(self, durable: DurableStore, wish: Replicate, route: Route) -> int:
        """Fills one durable store for a short while, and returns how many items it still lacks."""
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
        """Fetches the missing items, and compacts again any keyframe piece that no store has.

        Missing is the last resort, because the trainer answers it by publishing a keyframe, which
        is slow to cross the links.
        """
        try:
            await durable.fill(missing)
        except Missing:
            if durable.blobs is not self._blobs or not any(map(is_compacted, missing)):
                raise
            with contextlib.suppress(Corrupt):  # The older chain can't rebuild the piece either.
                await self._compact_again(route.steps[0])
            await durable.fill(missing)

    async def _route_to_replicate(self, wish: Replicate) -> Route:
        target = await self._cache.manifest(wish.attempt)
        if wish.keyframe:
            return await find_route(self._cache, wish.keyframe, target)
        # Read the log even for a keyframe: the read refuses a log that has gone backwards, and
        # updates the bucket's mark.
        state = await self._durables[-1].read_log()
        # A store that lagged may have accepted a manifest with an old key.
        await self.check_key(target, state.head)
        if target.base is None:
            return Route(None, (Step(target),))
        if not state.keyframes:
            raise Missing("the log names no keyframe for this delta")
        return await find_route(self._cache, state.keyframes[-1], target)

    async def check_key(self, new: Manifest, head: Entry | None) -> None:
        """Refuses a new version that is signed with an older key than the head, during a rotation.

        Once no retained version has an old signature, `rotate retire` may drop the old key. A later
        version that was signed with that key could then never be read again.
        """
        if not self._keys.is_rotating or (head and new.version <= head.version):
            return
        # Without a readable head, the store's own key is the minimum, since `retire` comes only
        # after the stores have the new key. A keyframe may be replacing a head that is lost.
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
        """Deletes garbage, after a quorum read of the log. A store that has lagged can't tell by
        itself that the log has gone backwards."""
        latest = await self._stores.quorum_read(self._settings.publish_timeout_s)
        # A restore may have brought back a keep that the log had lost.
        if latest.epoch == state.epoch:
            is_safe = await self._stands_alone(state)
            await durable.collect(state, spared=range(0 if is_safe else state.oldest_kept))

    async def _stands_alone(self, state: LogState) -> bool:
        """Says whether the log's oldest keyframe really is a keyframe, and has all its pieces.

        If not, the released versions before it may be the only way to build the later versions.
        """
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
        """Fetches what the storage lacks: the head's chain, then the keeps, then older chains.

        A failure of one part doesn't hold up the others, and each pass checks anew which are
        complete.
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
        # A keep that no store can supply is no error here, since the status names it.
        for keep in reversed(state.lasting):
            if await is_whole_after(
                self._repair_keep(durable, keep), Missing, Corrupt, Unavailable
            ):
                durable.whole_keeps.add(keep)
            else:
                durable.whole_keeps.discard(keep)
        has_all_later = True
        # A lost older chain is no error, since only lagging nodes and rollbacks would need it.
        for chain in reversed(state.chains):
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
        """Returns the keeps that the last repairs found incomplete, on disk or in the bucket."""
        whole = set.intersection(*(durable.whole_keeps for durable in self._durables))
        return [keep.head.version for keep in state.lasting if keep not in whole]

    async def _repair_older(self, durable: DurableStore, state: LogState, chain: Chain) -> None:
        """Repairs the part of `chain` that the head doesn't need, before the newest keyframe."""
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
        # The trainer may have sent a keyframe because every store had lost this chain's end.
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
            # Replacing a corrupt file needs no extra room, so those items come first.
            await durable.fill(list(filter(self._blobs.damage.is_set_aside, missing)))
            if missing := await durable.missing(steps):
                await in_thread(
                    None, self._check_room_for_older, steps, missing, most_bytes, due_bytes
                )
        lost: list[Missing] = []
        for _, of_one_version in groupby(missing, attempt_of):
            try:
                await durable.fill(list(of_one_version))
            except Missing as error:  # The earlier versions are complete without this version.
                lost.append(error)
        if lost:
            raise lost[0]

    async def _compact_again(self, step: Step) -> None:
        """Rebuilds a compacted keyframe's missing pieces from the older chain.

        An unreachable store may have the pieces, but it may never return, and no publish can
        succeed until the keyframe is complete.
        """
        if step.compacted:
            missing = await in_thread(None, self._blobs.missing_pieces, step)
            compact = partial(self._cache.compact_again, step)
            await map_bounded(missing, compact, width=COMPACTION_THREADS)

    # The next methods free disk space. A publisher asks for that: see `storage/stores.py`.

    async def prune(self, versions: int) -> None:
        """Releases from the log everything that the last `versions` versions don't need."""
        state = await self._reader.read()
        if kept := first_after_release(state, versions):
            await self._make_room_for(kept, versions)
            await self.release_before(kept, versions)

    def _deltas_due_bytes(self, state: LogState) -> int:
        """Estimates the size of the deltas that must come before the older chain is released."""
        count = state.count_between(state.keyframes[-1].version, state.version)
        return max(self._settings.keyframe_every - 1 - count, 0) * mean_delta_bytes(state)

    def _check_room_for_older(
        self, steps: Sequence[Step], missing: list[Item], most_bytes: int, due_bytes: int | None
    ) -> None:
        """Raises NoSpace unless the disk can spare the room for a copy of older versions.

        The head doesn't need those versions, so the copy is optional. It must leave the usual
        headroom, or else room for the deltas that are due before the versions are released.
        """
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
        """Deletes this disk's copy of the older chain and keeps, to make room for the head's chain.

        The log still retains those versions, so two other machines must first vouch for them all.
        If one of those machines is full too, the log releases what it may. The method returns
        whether anything was deleted or released.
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
        # Set this before asking, so that if two stores ask each other, at least one is refused.
        self._leaving_before.append(kept.version)
        try:
            for wish in wishes:
                await self._stores.replicate_on_others(wish, but=self._name)
            latest = await self._reader.read()
            if latest.epoch != state.epoch or latest.oldest_needed(1).version < kept.version:
                return False
            if latest.lasting != state.lasting:  # A new keep may count this copy as one of its two.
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
        """Drops this disk's older chain, if that chain leaves no room for the keyframe `kept`.

        Such a store could otherwise never become the keyframe's second copy. It drops the chain
        only once another store has the keyframe.
        """
        step = Step(await named_manifest(self._cache, kept.entry), kept.compacted)
        if await in_thread(None, self._blobs.lacking_bytes, step, kept.size_bytes):
            await self._stores.replicate_on_one(_keyframe_alone(kept))
            logger.warning("this disk is full, so it drops versions before %d", kept.version)
            # Set this before reading the log, so that a later keep does not count on this copy.
            self._leaving_before.append(kept.version)
            try:
                latest = await self._stores.quorum_read(self._settings.publish_timeout_s)
                await self._drop(lambda it: not latest.must_stay(it.version, versions), kept)
            finally:
                self._leaving_before.remove(kept.version)

    async def _drop(self, is_doomed: Callable[[Attempt], bool], kept: Keyframe) -> None:
        """Deletes this disk's copy of versions before `kept`, although the log retains them."""
        disk = self._durables[0]
        disk.oldest_version = max(disk.oldest_version, kept.version)

        def goes(attempt: Attempt) -> bool:
            is_set_aside = self._reader.seen.is_set_aside(attempt)  # This may be the only copy.
            return attempt.version < kept.version and is_doomed(attempt) and not is_set_aside

        try:
            await self._cache.remove(goes)
        finally:
            self._drop_count += 1

    async def release_before(self, kept: Keyframe, versions: int) -> None:
        """Releases the versions before `kept` from the log, once two stores hold that keyframe.

        Only the keyframe replaces those versions, so only it is replicated first. The deltas after
        it are needed either way, and a store may have no room for them until the release is done.
        """
        await self._stores.replicate(_keyframe_alone(kept))
        await self._log.change(lambda latest: release_older_chain(latest, kept, versions))
        logger.warning("releasing the versions before %d, to make room", kept.version)


def _disclaim(durable: DurableStore, state: LogState, chain: Chain) -> None:
    after = min(chain.head.version + 1, state.keyframes[-1].version)
    durable.oldest_version = max(durable.oldest_version, after)


def first_after_release(state: LogState, versions: int) -> Keyframe | None:
    """Returns the keyframe that the last `versions` versions need, if an older one can go."""
    kept = state.oldest_needed(versions) if state.head else None
    return kept if kept and kept.version > state.oldest_kept else None


def _keyframe_alone(keyframe: Keyframe) -> Replicate:
    return Replicate(keyframe.entry.attempt, keyframe, frees_others=True)
