"""Rebuilds a lost log from what the stores hold, without ever reusing a version's number.

It carries on from the last state of the log that the stores saw: it keeps what that state kept, and
builds on nothing that was garbage by it, which some store may be deleting. If the stores can't show
that state, or its head is not whole, published versions may be at stake, and it refuses.

A version that a signed mark shows prepared counts as that head, since the stores commit it next.

`restore_survey.py` asks the stores, `restore_plan.py` chooses the version, and this module changes
the log. The restore's link names that last state as its parent (`protocol/ancestry.py`).
"""

import asyncio
import secrets
from contextlib import AsyncExitStack
from operator import attrgetter

import msgspec

from weightrelay.codec import envelope
from weightrelay.codec.chunk import UNCHANGED
from weightrelay.codec.pack import MAX_PACK_PIECES
from weightrelay.codec.piece import Attempt, PieceName, encode_piece
from weightrelay.config import Cluster
from weightrelay.errors import Corrupt, Missing
from weightrelay.log.etcd import Log
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.operations.restore_plan import plan
from weightrelay.operations.restore_survey import Choice, Numbers, Survey
from weightrelay.operations.used_numbers import UsedNumbers, ask_the_relays
from weightrelay.protocol.ancestry import branches_of, linked, place_of
from weightrelay.protocol.committing import next_hold, unpinned
from weightrelay.protocol.freshness import DRIFT_MARGIN
from weightrelay.protocol.labels import RESTORED_FROM, ROLLED_BACK_TO
from weightrelay.protocol.log import Branch, Chain, Gap, LogState, Place
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.protocol.messages import Replicate
from weightrelay.protocol.restoring import begin_restore, finish_restore
from weightrelay.runtime import progress
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import retry
from weightrelay.runtime.tasks import map_bounded
from weightrelay.storage.chain import Supply, manifests_after
from weightrelay.storage.stores import Stores

_LONGEST_LEAP = 1 << 32
# Skipped when the stores can't tell which numbers were used: two months of the quickest commits.
_BLIND_LEAP = 1_000_000


async def restore(cluster: Cluster, *, accept_loss: bool = False) -> Manifest:
    """Commits the newest whole version again, and returns its new manifest."""
    timeout_s, token = cluster.settings.publish_timeout_s, secrets.randbits(63)
    # No store is ready while it has no log.
    client = Client(cluster, Keyring(cluster, Role.TRAINER), needs_ready=False)
    async with client, AsyncExitStack() as stack:
        log, stores = Log(cluster, client), Stores(cluster, client)
        stack.push_async_callback(stores.close)
        used = await ask_the_relays(client)  # first, as a trainer may still be publishing
        survey, choice = await plan(client, stores, [], accept_loss)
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

        survey, choice = await plan(client, stores, survey.seen, accept_loss)
        newest, keyframes = choice
        unseen = await _unseen_commits(survey.supply(client), choice, survey.last)
        gaps = _gaps_before(choice, survey.last, unseen)
        version = max(state.version, _highest(survey, newest, leap).version)
        attempt = Attempt(version + 1, state.fence, secrets.randbits(63))
        source = _source_of(newest, survey.last)
        manifest = await _upload_again(stores, newest, source, attempt, client.keys.sign)
        origin = survey.origin or attempt
        await stores.replicate(Replicate(attempt, keyframes[-1], epoch=state.epoch, origin=origin))
        entry, last = manifest.entry, survey.last
        carried = msgspec.structs.replace(
            _carried_over(choice, last),
            skipped=version - newest.version,
            earlier_gaps=gaps,
            origin=origin,
            set_aside=_set_aside(survey),
        )
        merged = _merged_places(survey, unseen)

        def finish(state: LogState) -> LogState:
            restored = finish_restore(state, token, entry, keyframes, carried)
            return state if restored is state else linked(last, restored, merged)

        await retry(lambda: log.change(finish), timeout_s)
        for branch in carried.set_aside:
            logger.warning("set aside: %s (see `weightrelay branches`)", branch.describe())
        await stores.confirm(entry, timeout_s)
        await stores.replicate(Replicate(attempt))  # One of the two may have been lost since.
        return manifest


def _check_gives_up_nothing(used: UsedNumbers, survey: Survey, newest: Manifest) -> None:
    if lost := [it for it in used.uses if it.is_lost_by(newest, survey.origin)]:
        witness, version, *_ = max(lost, key=attrgetter("version"))
        raise Missing(
            f"{witness} has seen version {version}, which the stores lack: start them with their"
            " latest disks. If those are gone, say --accept-loss, which gives up what followed"
            f" their version {newest.version}"
        )


def _leap_past(used: UsedNumbers, highest: Numbers) -> int:
    """How many to skip. A silent region may know more, and a false relay must not use them up."""
    lead = max(used.highest - highest.version, 0)
    return min(lead, _LONGEST_LEAP // 4) + _BLIND_LEAP if lead or used.silent_regions else 0


def _highest(survey: Survey, newest: Manifest, leap: int = 0) -> Numbers:
    """That may have been used. Most are unsigned, and false ones could use up all numbers."""
    highest = survey.highest_told
    if max(highest) > max(newest.version, newest.attempt.fence) + _LONGEST_LEAP:
        raise Corrupt(
            f"the stores tell of a version, fence or epoch of {max(highest)}, which no cluster"
            " reaches: delete what bears that number, in the bucket or on a store's disk"
        )
    leap += _BLIND_LEAP if survey.is_blind else 0
    return Numbers(*(number + leap for number in highest))


def _set_aside(survey: Survey) -> tuple[Branch, ...]:
    """Returns what was set aside before, and the versions of every other branch that was seen."""
    last = survey.last
    # The keeps are put together from several states, and may lack some of the parent's own.
    parents = {it: it.version for it in survey.seen if it.links and it.links == last.links}
    marks = survey.forks | parents
    found = (it for mark, shared in marks.items() for it in branches_of(mark, shared, last))
    return tuple(dict.fromkeys([*last.set_aside, *found]))


def _merged_places(survey: Survey, unseen: list[Manifest]) -> list[Place]:
    """Returns the places from which a store may follow the restored log, besides its ancestors.

    They are those of the stores that answered, and those of the commits that the restore builds
    on, which a silent store may have been the only one to see.
    """
    own = (it for it in survey.seen if it in survey.forks or it not in survey.rivals)
    last = place_of(survey.last)
    return [*map(place_of, own), last, *(Place(it.attempt, last.kept) for it in unseen)]


async def _unseen_commits(supply: Supply, choice: Choice, last: LogState) -> list[Manifest]:
    """Returns the versions in the chosen chain that no store saw committed, oldest first."""
    newest, keyframes = choice
    return await manifests_after(supply, max(last.version, keyframes[-1].version - 1), newest)


def _gaps_before(choice: Choice, last: LogState, unseen: list[Manifest]) -> tuple[Gap, ...]:
    """Only the manifests tell of the gaps that a restore has left which no store saw finish."""
    newest, keyframes = choice
    unseen = [it for it in unseen if it.version > keyframes[-1].version]
    gaps = [*last.gaps, *(Gap(it.base.version + 1, it.version) for it in unseen if it.base)]
    return tuple(it for it in gaps if max(it.start, last.oldest_kept) < it.stop <= newest.version)


def _carried_over(choice: Choice, last: LogState) -> LogState:
    ended = last.chains_before(choice.keyframes[0].version)
    if (source := _source_of(choice.manifest, last)) > last.version:
        # No state tells of its commit. A rollback's has a hold, and a trainer had lifted any.
        target = _number_in(choice.manifest, ROLLED_BACK_TO)
        hold = max(source, next_hold(last, target)) if target else 0
        last_hold = max(last.hold, last.last_hold)
        last = msgspec.structs.replace(unpinned(last), hold=hold, last_hold=last_hold)
    keeps, spared = _keeps_after(choice, last.keeps), _keeps_after(choice, last.spared)
    return msgspec.structs.replace(last, ended=ended, keeps=keeps, spared=spared)


def _keeps_after(choice: Choice, keeps: tuple[Chain, ...]) -> tuple[Chain, ...]:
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

    async def put(span: range) -> None:
        index = old.pieces_of(span.start).start
        name = PieceName(attempt, index)
        data = encode_piece(name, span.start, [UNCHANGED] * len(span), sign)
        pieces.append(PieceInfo.of(index, span, data))
        await stores.put(name, data)
        stage.done_bytes += old.layout.span_bytes(span)

    spans = dict.fromkeys(old.piece_chunks.values())  # A chunk's slices share one span.
    await map_bounded(spans, put, width=MAX_PACK_PIECES)
    labels = {**old.labels, RESTORED_FROM: str(source)}
    manifest = Manifest.make(attempt, old.entry, old.layout, old.chunk_hashes, pieces, labels, sign)
    await stores.put(attempt, manifest.encoded)
    return manifest
