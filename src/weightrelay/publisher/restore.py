"""Rebuilds a lost log from what the stores hold, without ever reusing a version's number.

It carries on from the last state of the log that the stores saw: it keeps what that state kept, and
builds on nothing that was garbage by it, which some store may be deleting. If the stores can't show
that state, or its head is not whole, published versions may be at stake, and it refuses.

A version that a signed mark shows prepared counts as that head, since the stores commit it next.
"""

import asyncio
import contextlib
import math
import secrets
from contextlib import AsyncExitStack
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import combinations
from operator import attrgetter
from typing import NamedTuple

import msgspec

from weightrelay.codec import envelope
from weightrelay.codec.chunk import UNCHANGED
from weightrelay.codec.piece import Attempt, PieceName, encode_piece
from weightrelay.config import Cluster, StoreNode, addresses_of
from weightrelay.errors import Corrupt, Missing, Unavailable, WeightRelayError
from weightrelay.log.etcd import Log
from weightrelay.net.client import Client
from weightrelay.net.hedging import Sources
from weightrelay.net.keyring import RETIRED_TRAINER_KEYS, Keyring, Role
from weightrelay.protocol import messages
from weightrelay.protocol.freshness import DRIFT_MARGIN
from weightrelay.protocol.log import (
    Chain,
    Gap,
    Keyframe,
    LogState,
    Restore,
    begin_restore,
    best_to_restore,
    check_cluster,
    commit_prepared,
    finish_restore,
    foreign_bucket,
    last_seen,
    next_hold,
    unpinned,
)
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.protocol.messages import Inventory, Replicate
from weightrelay.protocol.retention import is_garbage, is_superseded
from weightrelay.publisher.rollback import RESTORED_FROM, ROLLED_BACK_TO
from weightrelay.publisher.used_numbers import UsedNumbers, ask_the_relays
from weightrelay.runtime import progress
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.retries import retry
from weightrelay.runtime.tasks import cancel
from weightrelay.storage.chain import Supply, manifests_after, named_manifest
from weightrelay.storage.remote import Remote
from weightrelay.storage.stores import COPIES, Stores

_LONGEST_LEAP = 1 << 32
# Skipped when the stores can't tell which numbers were used: two months of the quickest commits.
_BLIND_LEAP = 1_000_000
_SLOW_STORE_S = 20.0  # how long a store is waited for if it is down, or not needed
_ASK_AGAIN_S = 0.5


class _Numbers(NamedTuple):
    version: int
    fence: int
    epoch: int


class _Choice(NamedTuple):
    manifest: Manifest
    keyframes: tuple[Keyframe, ...]  # for the log


@dataclass
class _Survey:
    """What the stores said, when they were all asked once."""

    cluster: Cluster
    seen: list[LogState]  # also what they said before
    inventories: dict[StoreNode, Inventory] = field(default_factory=dict)
    silences: dict[StoreNode, str] = field(default_factory=dict)
    signed_marks: list[LogState] = field(default_factory=list)  # They are in `seen` too.

    def add(self, store: StoreNode, inventory: Inventory) -> None:
        check_cluster(inventory.seen, self.cluster.cluster)
        self.seen.append(inventory.seen)
        if inventory.signed_mark and inventory.signed_mark.cluster == self.cluster.cluster:
            self.seen.append(inventory.signed_mark)
            self.signed_marks.append(inventory.signed_mark)
        self.inventories[store] = inventory
        del self.silences[store]

    @property
    def decided(self) -> list[LogState]:
        """What follows from the signed marks of a version that is prepared, and above every head.

        Such a mark bars every log without that commit. A store's own state doesn't: the log may
        have gone back before there was a mark, and the number have gone to other weights.
        """
        version = last_seen(self.seen).version
        marked = [it.prepared for it in self.signed_marks if it.decided_version > version]
        # A store's state may be later than the mark, and have released a chain that the mark kept.
        return [
            commit_prepared(state, state.prepared)
            for state in self.seen
            if state.prepared and state.prepared in marked
        ]

    @property
    def last(self) -> LogState:
        return last_seen([*self.seen, *self.decided])

    def supply(self, client: Client) -> Remote:
        return Remote(Sources(client, lambda _: addresses_of(list(self.inventories))))

    def is_reached_by(self, choice: _Choice | None) -> bool:
        return (choice.manifest.version if choice else 0) >= self.last.version

    @property
    def emptied(self) -> list[StoreNode]:
        return [store for store, inventory in self.inventories.items() if not inventory.caught_up]

    @property
    def has_witness(self) -> bool:
        """Two machines of three saw each published commit, so two must remember. It is no less if
        only two are listed, as a third may have been taken off the list when it was lost."""
        lacking = {store.failure_domain for store in [*self.silences, *self.emptied]}
        return len({store.failure_domain for store in self.inventories} - lacking) >= COPIES

    @property
    def marked_version(self) -> int:
        return max((each.marked_version for each in self.inventories.values()), default=0)

    @property
    def marked_origins(self) -> list[Attempt]:
        return [it.marked_origin for it in self.inventories.values() if it.marked_origin]

    @property
    def origin(self) -> Attempt | None:
        """A store whose mark is damaged still knows it."""
        known = (it.origin for it in (self.last, *self.seen) if it.origin)
        return next(known, min(self.marked_origins, default=None))

    @property
    def live_attempts(self) -> set[Attempt]:
        """Those that are held, whole or not, and are not known to have failed or been released."""
        held = {it for each in self.inventories.values() for it in each.attempts}
        last = self.last
        return {it for it in held if not is_garbage(it, last, None)}

    @property
    def highest_told(self) -> _Numbers:
        inventories = self.inventories.values()
        known = [
            *(_Numbers(each.decided_version, each.fence, each.epoch) for each in self.seen),
            *(_Numbers(each.marked_version, 0, each.marked_epoch) for each in inventories),
            *(_Numbers(it.version, it.fence, 0) for each in inventories for it in each.attempts),
        ]
        return _Numbers(*map(max, zip(*known, strict=True)))

    @property
    def highest_committed(self) -> int:
        """Perhaps: disks may be old ones, and a mark's name may be false. It looks just like what
        is left of a lost head, so it counts, but only as a reason to refuse."""
        return max(self.last.version, self.marked_version)

    @property
    def highest_published(self) -> float:
        """No `publish` of a later version is known to have returned. A mark's name may be false,
        so it counts only if there is nothing better to go by."""
        if self.is_blind:
            return math.inf
        has_better = self.has_witness or self.signed_marks
        return self.last.version if has_better else max(self.last.version, self.marked_version)

    @property
    def is_blind(self) -> bool:
        """Whether versions may have been published that nothing here tells of."""
        # The bucket may have been lost too, and filled again by a store that lagged. So it stands
        # in only for disks that are gone, and not for one that is silent.
        return not (self.has_witness or (self.marked_version and not self.silences))

    @property
    def with_rival_logs(self) -> tuple[str, ...]:
        """Two stores, of which one would lose all its versions. Even a first commit that only one
        has seen may be published, if the others run without their disks."""
        seen = {store.name: inventory.seen for store, inventory in self.inventories.items()}
        names = sorted(name for name in seen if seen[name].head or seen[name].origin)
        pairs = combinations(names, 2)
        return next(((a, b) for a, b in pairs if seen[a].may_be_rival_of(seen[b])), ())

    def may_have_failed(self, attempt: Attempt) -> bool:
        """Whether it has a rival for a number of which only a mark's name tells."""
        has_rival = any(it.version == attempt.version for it in self.live_attempts - {attempt})
        return has_rival and self.last.version < attempt.version <= self.highest_committed

    def check_none_is_only_untrusted(self, choice: _Choice | None) -> None:
        """Versions that a retired key signed are not lost, but the stores would delete them."""
        if self.is_reached_by(choice) and choice and not self.is_blind:
            return
        untrusted = {it for each in self.inventories.values() for it in each.untrusted}
        version = choice.manifest.version if choice else 0
        if later := sorted(it for it in untrusted & self.live_attempts if it.version > version):
            raise Corrupt(
                f"the stores have versions {later[0].version} to {later[-1].version}, but don't"
                f" trust their signatures: if that key was retired, see {RETIRED_TRAINER_KEYS} in"
                " the manual. To give them up, delete their folders in each store's attempts/"
            )

    def released_unknowingly(self, choice: _Choice) -> list[int]:
        """The whole versions before its keyframe of which no state tells. To keep them takes a
        state, and if that keyframe never committed, one of them is the head."""
        whole = {it for each in self.inventories.values() for it in each.whole}
        between = range(self.last.version + 1, choice.keyframes[0].version)
        return sorted(it.version for it in whole & self.live_attempts if it.version in between)

    def refusal(self, accept_loss: bool) -> WeightRelayError | None:
        # A store with an empty disk can't tell whose bucket it has been given.
        marks = (LogState(self.cluster.cluster, origin=it) for it in self.marked_origins)
        if any(it.seen.is_another_log(mark) for mark in marks for it in self.inventories.values()):
            return foreign_bucket(self.cluster.cluster)
        if (rivals := self.with_rival_logs) and not accept_loss:
            return Unavailable(
                f"{' and '.join(rivals)} have the versions of two different logs: see that every"
                " store has its right --data-root, or empty those whose versions you give up"
            )
        if len({store.failure_domain for store in self.silences}) > 1:
            return Unavailable(
                "too few stores: start all but one, each with its disk if it has that, or else"
                f" empty ({'; '.join(self.silences.values())})"
            )
        if accept_loss and self.silences:
            return Unavailable(
                "--accept-loss needs every store, as a silent one may hold what would be lost:"
                f" start it, empty if its disk is gone ({'; '.join(self.silences.values())})"
            )
        if self.is_blind and not accept_loss:
            lacking = " and ".join(store.name for store in [*self.emptied, *self.silences])
            return Unavailable(
                f"too few stores remember the log, without {lacking}, so versions after"
                f" {self.last.version} may have been published: {self.way_on('any such version')}"
            )
        return None

    def way_on(self, at_stake: str) -> str:
        silent = " and ".join(store.name for store in self.silences) or "every store"
        return (
            f"start {silent} with its own disk. If that is gone, start it empty and say"
            f" --accept-loss, which gives up {at_stake}"
        )


async def restore(cluster: Cluster, *, accept_loss: bool = False) -> Manifest:
    """Commits the newest whole version again, and returns its new manifest."""
    timeout_s, token = cluster.settings.publish_timeout_s, secrets.randbits(63)
    # No store is ready while it has no log.
    client = Client(cluster, Keyring(cluster, Role.TRAINER), needs_ready=False)
    async with client, AsyncExitStack() as stack:
        log, stores = Log(cluster, client), Stores(cluster, client)
        stack.push_async_callback(stores.close)
        used = await ask_the_relays(client)  # first, as a trainer may still be publishing
        survey, choice = await _plan(client, stores, [], accept_loss)
        if not accept_loss:
            _check_gives_up_nothing(used, survey, choice.manifest)
        leap = _leap_past(used, _highest(survey, choice.manifest))
        _, fence, epoch = _highest(survey, choice.manifest, leap)  # So far, nothing has changed.
        lease_s = max(
            cluster.settings.lease_s,
            *(max(each.lease_s, each.former_lease_s) for each in survey.seen),
        )
        state = await retry(
            lambda: log.change(lambda state: begin_restore(state, token, epoch, fence, lease_s)),
            timeout_s,
        )
        # Numbers are about to jump, so every read of the old log must have expired first.
        progress.begin(f"waiting {lease_s:g} s for reads of the old log to expire")
        await asyncio.sleep(lease_s * DRIFT_MARGIN)

        survey, choice = await _plan(client, stores, survey.seen, accept_loss)
        newest, keyframes = choice
        gaps = await _gaps_before(survey.supply(client), choice, survey.last)
        version = max(state.version, _highest(survey, newest, leap).version)
        attempt = Attempt(version + 1, state.fence, secrets.randbits(63))
        source = _source_of(newest, survey.last)
        manifest = await _upload_again(stores, newest, source, attempt, client.keys.sign)
        origin = survey.origin or attempt
        await stores.replicate(Replicate(attempt, keyframes[-1], epoch=state.epoch, origin=origin))
        entry, last_head = manifest.entry, survey.last.head.attempt if survey.last.head else None
        carried = msgspec.structs.replace(
            _carried_over(choice, survey.last),
            skipped=version - newest.version,
            earlier_gaps=gaps,
            origin=origin,
            restores=(
                *survey.last.restores,
                Restore(attempt, survey.highest_told.version, last_head),
            ),
        )
        finish = partial(
            finish_restore, token=token, entry=entry, keyframes=keyframes, carried=carried
        )
        await retry(lambda: log.change(finish), timeout_s)
        await stores.confirm(entry, timeout_s)
        await stores.replicate(Replicate(attempt))  # One of the two may have been lost since.
        return manifest


async def _plan(
    client: Client, stores: Stores, seen: list[LogState], accept_loss: bool
) -> tuple[_Survey, _Choice]:
    survey = await _survey(client, seen, accept_loss)
    choice = await _newest_whole(client, survey)
    if not survey.is_reached_by(choice):
        # Stores don't repair themselves without a log, and each may have what another lacks.
        for state in dict.fromkeys([last_seen(survey.seen), survey.last]):
            if state.head:
                with contextlib.suppress(WeightRelayError):
                    await stores.replicate(Replicate(state.head.attempt, state.keyframes[-1]))
        survey = await _survey(client, survey.seen, accept_loss)
        choice = await _newest_whole(client, survey)
    lacks_prepared = bool(survey.decided) and not survey.is_reached_by(choice)
    if lacks_prepared:  # Its commit may never have been made, and then it has released nothing.
        undecided = replace(survey, signed_marks=[])  # Any other attempt at its number has failed.
        choice = await _newest_whole(client, undecided, but_version=survey.last.version)
    survey.check_none_is_only_untrusted(choice)
    if choice is None:
        silent = "".join(f"start {store.name} with its disk, or else " for store in survey.silences)
        raise Missing(
            f"the stores hold no whole version: {silent}start a new cluster, under a new name"
        )
    version = choice.manifest.version
    if lacks_prepared and not accept_loss:
        safe = min(version, survey.last.version - 1)
        raise Missing(
            f"version {survey.last.version} was committed, or about to be, but the stores don't"
            f" hold it whole: {survey.way_on(f'every version after {safe}')}"
        )
    if version < survey.highest_committed and not accept_loss:
        doubt = "" if survey.highest_committed == survey.last.version else " if a mark is true"
        raise Missing(
            f"version {survey.highest_committed} was committed{doubt}, but the newest that the"
            f" stores {'can vouch for' if doubt else 'hold whole'} is {version}:"
            f" {survey.way_on(f'every version after {version}')}"
        )
    if survey.may_have_failed(choice.manifest.attempt) and not accept_loss:
        raise Missing(
            f"version {version} was attempted more than once, and no signed mark tells which was"
            f" committed: {survey.way_on('that one, unless it is the latest that is whole')}"
        )
    if (released := survey.released_unknowingly(choice)) and not accept_loss:
        raise Missing(
            f"no signed mark tells that the keyframe of version {choice.keyframes[0].version} was"
            f" committed: {survey.way_on(f'versions {released[0]} to {released[-1]} for it')}"
        )
    return survey, choice


async def _survey(client: Client, seen: list[LogState], accept_loss: bool) -> _Survey:
    stores = client.cluster.stores
    silences = {store: f"{store.address}: no answer in time" for store in stores}
    survey = _Survey(client.cluster, list(seen), silences=silences)

    deadline_s = now_s() + _SLOW_STORE_S

    async def ask(store: StoreNode) -> None:
        """One that is needed is asked again, as it may be starting."""
        await ask_once(store)
        while store in survey.silences and now_s() < deadline_s and survey.refusal(accept_loss):
            await asyncio.sleep(_ASK_AGAIN_S)
            await ask_once(store)

    async def ask_once(store: StoreNode) -> None:
        try:
            reply = await client.transfer(store.address, "GET", "/inventory")
            inventory = messages.decode(reply, Inventory)
            if inventory.store not in ("", store.name):
                raise Unavailable(f"{store.name}'s address is that of {inventory.store}")
        except WeightRelayError as error:
            survey.silences[store] = str(error)
        else:
            survey.add(store, inventory)

    asks = [asyncio.ensure_future(ask(store)) for store in stores]
    try:
        _, pending = await asyncio.wait(asks, timeout=_SLOW_STORE_S)
        while pending and survey.refusal(accept_loss):
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        for each in asks:
            if each.done():
                each.result()
    finally:
        await cancel(asks)
    if refusal := survey.refusal(accept_loss):
        raise refusal
    return survey


def _check_gives_up_nothing(used: UsedNumbers, survey: _Survey, newest: Manifest) -> None:
    if lost := [it for it in used.uses if it.is_lost_by(newest, survey.origin)]:
        witness, version, *_ = max(lost, key=attrgetter("version"))
        raise Missing(
            f"{witness} has seen version {version}, which the stores lack: start them with their"
            " latest disks. If those are gone, say --accept-loss, which gives up what followed"
            f" their version {newest.version}"
        )


def _leap_past(used: UsedNumbers, highest: _Numbers) -> int:
    """How many to skip. A silent region may know more, and a false relay must not use them up."""
    lead = max(used.highest - highest.version, 0)
    return min(lead, _LONGEST_LEAP // 4) + _BLIND_LEAP if lead or used.silent_regions else 0


def _highest(survey: _Survey, newest: Manifest, leap: int = 0) -> _Numbers:
    """That may have been used. Most are unsigned, and false ones could use up all numbers."""
    highest = survey.highest_told
    if max(highest) > max(newest.version, newest.attempt.fence) + _LONGEST_LEAP:
        raise Corrupt(
            f"the stores tell of a version, fence or epoch of {max(highest)}, which no cluster"
            " reaches: delete what bears that number, in the bucket or on a store's disk"
        )
    leap += _BLIND_LEAP if survey.is_blind else 0
    return _Numbers(*(number + leap for number in highest))


async def _newest_whole(client: Client, survey: _Survey, but_version: int = 0) -> _Choice | None:
    inventories, last = survey.inventories.values(), survey.last
    supply = survey.supply(client)
    whole = {it for each in inventories for it in each.whole if not is_garbage(it, last, None)}
    keyframes = {
        attempt: keyframe
        for each in inventories
        for keyframe in each.keyframes
        if not is_garbage(attempt := keyframe.entry.attempt, last, None)
        and not is_superseded(attempt, last)
    }
    candidates = {it for it in whole | keyframes.keys() if it.version != but_version}
    named = unpublished = None
    for candidate in best_to_restore(candidates, [*survey.seen, *survey.decided]):
        manifest = await supply.manifest(candidate)
        if kept := await _keyframes_to_keep(supply, manifest, whole, keyframes, last):
            if kept[0].version <= survey.highest_published:
                return _Choice(manifest, kept)
            # A keyframe that may have failed, as one of the wrong weights does, is the last resort.
            if kept[0].version <= survey.marked_version:
                named = named or _Choice(manifest, kept)
            unpublished = unpublished or _Choice(manifest, kept)
    return named or unpublished


async def _keyframes_to_keep(
    supply: Supply,
    manifest: Manifest,
    whole: set[Attempt],
    keyframes: dict[Attempt, Keyframe],
    last: LogState,
) -> tuple[Keyframe, ...]:
    """Those that the log had, if they still lead to this version, or else the oldest that does.

    A newer one may be on one store alone, since no other has room for it.
    """
    oldest: tuple[Keyframe, ...] = ()
    while True:
        if keyframe := keyframes.get(manifest.attempt):
            if last.keyframes and keyframe.entry == last.keyframes[-1].entry:
                return last.keyframes
            oldest = (keyframe,)
        base = manifest.base if manifest.attempt in whole else None
        if base is None or not (base.attempt in whole or base.attempt in keyframes):
            return oldest
        if base.version <= last.version < manifest.version and base != last.head:
            return oldest  # It goes round the head, as an unfinished `--accept-loss` does.
        manifest = await named_manifest(supply, base)


async def _gaps_before(supply: Supply, choice: _Choice, last: LogState) -> tuple[Gap, ...]:
    """Only the manifests tell of those that a restore has left which no store saw finish."""
    newest, keyframes = choice
    unseen = await manifests_after(supply, max(last.version, keyframes[-1].version), newest)
    gaps = [*last.gaps, *(Gap(it.base.version + 1, it.version) for it in unseen if it.base)]
    return tuple(it for it in gaps if max(it.start, last.oldest_kept) < it.stop <= newest.version)


def _carried_over(choice: _Choice, last: LogState) -> LogState:
    ended = last.chains_before(choice.keyframes[0].version)
    if (source := _source_of(choice.manifest, last)) > last.version:
        # No state tells of its commit. A rollback's has a hold, and a trainer had lifted any.
        target = _number_in(choice.manifest, ROLLED_BACK_TO)
        hold = max(source, next_hold(last, target)) if target else 0
        last_hold = max(last.hold, last.last_hold)
        last = msgspec.structs.replace(unpinned(last), hold=hold, last_hold=last_hold)
    keeps, spared = _keeps_after(choice, last.keeps), _keeps_after(choice, last.spared)
    return msgspec.structs.replace(last, ended=ended, keeps=keeps, spared=spared)


def _keeps_after(choice: _Choice, keeps: tuple[Chain, ...]) -> tuple[Chain, ...]:
    """A later version than the restored one is not whole, and is given up with the rest. A keep
    whose compacted keyframe was passed over, as that is lost, goes on from the one before."""
    oldest = choice.keyframes[0]

    def is_passed_over(keep: Chain) -> bool:
        return keep.floor > oldest.version and keep.keyframes[0] not in choice.keyframes

    return tuple(
        Chain((oldest,), keep.head) if is_passed_over(keep) else keep
        for keep in keeps
        if keep.head.version <= choice.manifest.version
    )


def _source_of(manifest: Manifest, last: LogState) -> int:
    """The version that is restored. An unfinished restore's copy stands for its own source: it is
    no new version, and its number would hide from the operator what is lost."""
    is_copy = manifest.base is not None and manifest.base.hash == manifest.hash
    if is_copy and manifest.version > last.version:
        return _number_in(manifest, RESTORED_FROM) or manifest.version
    return manifest.version


def _number_in(manifest: Manifest, label: str) -> int | None:
    """A trainer may have given a label of the same name."""
    text = manifest.labels.get(label, "")
    return int(text) if text.isdecimal() and int(text) < manifest.version else None


async def _upload_again(
    stores: Stores, old: Manifest, source: int, attempt: Attempt, sign: envelope.Sign
) -> Manifest:
    """A delta on `old` in which nothing changes."""
    stage, pieces = progress.begin("restoring", old.layout.size_bytes), []
    for span in dict.fromkeys(old.piece_chunks.values()):  # A chunk's slices share one span.
        index = old.pieces_of(span.start).start
        name = PieceName(attempt, index)
        data = encode_piece(name, span.start, [UNCHANGED] * len(span), sign)
        pieces.append(PieceInfo.of(index, span, data))
        await stores.put(name, data)
        stage.done_bytes += old.layout.span_bytes(span)
    labels = {**old.labels, RESTORED_FROM: str(source)}
    manifest = Manifest.make(attempt, old.entry, old.layout, old.chunk_hashes, pieces, labels, sign)
    await stores.put(attempt, manifest.encoded)
    return manifest
