"""Chooses the version that a restore commits again, or refuses if that could lose a published one.

The choice is the newest version whose whole chain the stores hold between them. If the stores have
seen different branches of the log, the restore goes on from the one with the highest head.
"""

import contextlib
from dataclasses import replace

import msgspec

from weightrelay.codec.piece import Attempt
from weightrelay.errors import Missing, Unavailable, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.operations.restore_survey import Choice, Survey, take_survey
from weightrelay.protocol.log import (
    Keyframe,
    LogState,
)
from weightrelay.protocol.manifest import Manifest
from weightrelay.protocol.messages import Replicate
from weightrelay.protocol.restoring import best_to_restore, last_seen
from weightrelay.protocol.retention import is_garbage, is_superseded
from weightrelay.storage.chain import Supply, named_manifest
from weightrelay.storage.descent import ancestors_at
from weightrelay.storage.stores import Stores


async def plan(
    client: Client, stores: Stores, seen: list[LogState], accept_loss: bool
) -> tuple[Survey, Choice]:
    """Changes nothing in the log, so a restore can refuse before it has stopped the fleet."""
    survey = await take_survey(client, seen, accept_loss)
    await _find_forks(client, stores, survey, accept_loss)
    choice = await _newest_whole(client, survey)
    if not survey.is_reached_by(choice):
        # Stores don't repair themselves without a log, and each may have what another lacks.
        for state in dict.fromkeys([last_seen(survey.seen), survey.last]):
            if state.head:
                with contextlib.suppress(WeightRelayError):
                    await stores.replicate(Replicate(state.head.attempt, state.keyframes[-1]))
        survey = await take_survey(client, survey.seen, accept_loss)
        await _find_forks(client, stores, survey, accept_loss)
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


async def _find_forks(client: Client, stores: Stores, survey: Survey, accept_loss: bool) -> None:
    """Notes the marks that are on other branches, whose versions the restore then sets aside.

    A log that went back can leave one commit on a branch that was never confirmed, as two other
    machines show by lacking it. Any other branch was or may have been published on, and then the
    operator has to choose.
    """
    last = msgspec.structs.replace(survey.last, origin=survey.origin)
    silent = [store.name for store in survey.silences]
    ancestors = ancestors_at(stores, survey.supply(client), silent)
    for mark in dict.fromkeys(survey.seen):
        if await ancestors.descends(last, mark):
            continue
        is_another_log = mark.head is None or last.is_another_log(mark)
        shared = 0 if is_another_log else await ancestors.shared_version(last, mark)
        if not is_another_log:
            survey.forks[mark] = shared
        count = mark.count_between(shared, mark.version)
        has_own_keep = any(it > shared for it in mark.keep_versions)
        is_fork = mark.links or mark.version >= last.oldest_kept  # An old mark may only lag.
        is_unconfirmed = (
            count == 1 and mark.epoch == last.epoch and survey.do_two_lack_head_of(mark)
        )
        is_published = has_own_keep or (count and not is_unconfirmed)
        if is_another_log or (is_fork and is_published):
            survey.rivals.append(mark)
            if not accept_loss:
                raise _two_logs(survey, mark)


def _two_logs(survey: Survey, rival: LogState) -> Unavailable:
    names = (store.name for store, it in survey.inventories.items() if it.seen == rival)
    return Unavailable(
        f"{next(names, 'the bucket')} and the other stores have the versions of two different logs:"
        " see that every store has its right --data-root, or say --accept-loss to go on from"
        f" version {survey.last.version} and not {rival.version}"
    )


async def _newest_whole(client: Client, survey: Survey, but_version: int = 0) -> Choice | None:
    inventories, last = survey.inventories.values(), survey.last_without_branches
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
                return Choice(manifest, kept)
            # A keyframe that may have failed, as one of the wrong weights does, is the last resort.
            if kept[0].version <= survey.marked_version:
                named = named or Choice(manifest, kept)
            unpublished = unpublished or Choice(manifest, kept)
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
