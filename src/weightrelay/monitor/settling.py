"""Whether a cluster has got over the last change, so that the next machine may be taken away."""

import time
from collections.abc import Iterator, Sequence

from weightrelay.monitor.fleet import (
    FleetStatus,
    NodeReport,
    WorkerReport,
    is_unserved,
    key_trouble,
    not_serving,
    refusing_hosts,
    unsafe_keeps,
)
from weightrelay.monitor.history import VersionRecord
from weightrelay.protocol.reports import RESTARTING, UNLISTED
from weightrelay.storage.stores import COPIES

_SILENT = ("unreachable", "unknown")
_NOTICE_S = 15.0  # A restart that came just before `wait` has shown by then.
_TRAINER_GONE_S, _TRAINER_GONE_STEPS = 300.0, 3  # whichever is longer
_LONGEST_STEP_S = 3600.0  # A longer gap between two versions was a pause.
_RECORDING_S = 3.0  # The trainer's account of a version reaches the stores after the commit.


def unsettled(fleet_status: FleetStatus, version: int) -> Iterator[str]:
    """The reasons to wait, but for the workers that are `Awaited`."""
    if fleet_status.log_error:
        yield f"the log can't be read: {fleet_status.log_error}"
    for node in [*fleet_status.etcd, *fleet_status.stores, *fleet_status.relays]:
        if node.state != "up":
            yield f"{node.name} is {node.state}" + f": {UNLISTED}" * (node.reason == UNLISTED)
    if trouble := key_trouble(fleet_status):
        yield trouble
    if len({store.machine for store in fleet_status.stores}) < COPIES:
        yield "the stores all run on one machine, and so are one copy"
    oldest = fleet_status.floor
    machines_with_older = {it.machine for it in fleet_status.stores if it.oldest <= oldest}
    if version and not machines_with_older:
        yield f"no store has version {oldest} yet: if it is lost, `weightrelay prune` gives it up"
    for store in fleet_status.stores:
        if store.is_rotting:
            yield f"{store.name} has found damage on its disk, and is checking the rest"
        elif store.version < version or (store.oldest > oldest and not store.lacks_room_for_older):
            yield f"{store.name} is still copying"
        elif store.oldest > oldest and len(machines_with_older) < COPIES:
            yield f"{store.name} has no room for the older versions, which one machine alone holds"
        if store.lacking_keeps and not store.lacks_room_for_older:
            yield f"{store.name} is still copying the kept version {store.lacking_keeps[0]}"
        if store.needs_a_second:
            yield f"{store.name} can't vouch for the head, as no second store answers it"
        if store.bucket_trouble:
            yield f"{store.name} can't use the bucket: {store.bucket_trouble}"
        elif fleet_status.bucket and (
            store.bucket_version < version or store.bucket_oldest > oldest
        ):
            yield f"{store.name} has not yet found every version in the bucket"
    yield from (f"{it.name} is still copying" for it in fleet_status.relays if it.is_filling)
    yield from unsafe_keeps(fleet_status)
    serving = [worker for worker in fleet_status.workers if worker.state == "serving"]
    yield from (f"{it.name} lacks version {version}" for it in serving if it.version < version)
    for host in refusing_hosts(fleet_status):
        yield f"replica {host.replica} refuses rollouts: {host.reason}"


class Awaited:
    """The workers that are out as `wait` begins, and are to come back. `lost_workers` needn't.

    One that died while it served holds nothing that the others need, unless none serves. Those that
    go out later are not waited for, since a large fleet always has some.
    """

    def __init__(self, lost_workers: int) -> None:
        self._lost_workers = lost_workers
        self._names: set[tuple[str | None, str]] = set()

    def reasons(self, fleet_status: FleetStatus, waited_s: float) -> list[str]:
        out, reasons = not_serving(fleet_status), []
        if waited_s < _NOTICE_S:
            self._names |= {(it.region, it.name) for it in out}
            regions = (it.name for it in fleet_status.regions if it.just_stopped)
            reasons += [
                f"a worker of {it} has just stopped, and may be restarting" for it in regions
            ]
        if not is_unserved(fleet_status):
            has_version = bool(fleet_status.head and fleet_status.head.version)
            out = [it for it in out if _is_on_its_way(it, has_version)]
            out = [it for it in out if (it.region, it.name) in self._names]
        if len(out) > self._lost_workers:
            advice = f"mend it, stop or forget it, or give --lost-workers {len(out)}"
            reasons += [f"{it.name} is {it.state} ({it.reason}): {advice}" for it in out]
        return reasons


def _is_on_its_way(worker: WorkerReport, has_version: bool) -> bool:
    if worker.state == "unreachable":
        was_starting = worker.last_state == "starting" and has_version and not worker.is_excused
        return was_starting or worker.last_state == RESTARTING
    if worker.state == "starting":
        return has_version or worker.refuses_the_log
    return worker.state in ("stale", "draining")


def understaffed(fleet_status: FleetStatus, lost_workers: int) -> Iterator[str]:
    """The regions that lack workers they expect. Once there is a version, those must serve."""
    has_version = fleet_status.head and fleet_status.head.version
    for region in fleet_status.regions:
        count = region.serving if has_version else region.present
        if count < (region.expected or 0) - region.may_miss - lost_workers:
            yield (
                f"{region.name} has {count} of the {region.expected} workers that it expects: start"
                " more, or give --lost-workers"
            )


def unaware(
    fleet_status: FleetStatus,
    records: list[VersionRecord],
    tag: int,
    lost_workers: int = 0,
) -> Iterator[str]:
    """Those whom an edit of `cluster.toml` is not known to have reached. It has this `tag`.

    A silent worker may be running, and silent for that very reason. `lost_workers` may be left out.
    `missing_workers_share` excuses none, since a preempted host comes back with the file it had.
    """
    workers = [it for it in fleet_status.workers if it.state not in ("stopped", "draining")]
    heard: list[NodeReport] = [it for it in workers if it.state not in _SILENT]
    for node in [*fleet_status.stores, *fleet_status.relays, *heard]:
        if node.members_tag not in (None, tag):
            yield f"{node.name} goes by a cluster.toml with other members"
    for region in fleet_status.regions:
        if not region.is_known:
            yield f"no relay of {region.name} says how its workers stand"
    silent = [it for it in workers if it.state in _SILENT and it.members_tag != tag]
    if len(silent) > lost_workers:
        advice = f"start it, forget it, or give --lost-workers {len(silent)}"
        for worker in silent:
            doubt = " by hearsay" if worker.is_hearsay else ""
            yield f"{worker.name} is silent{doubt}, and may lack this file: {advice}"
    if _tag_of_trainer(fleet_status, records) not in (None, tag):
        yield "the trainer's last version went by other members, and it may still be running"


def with_other_keys(
    fleet_status: FleetStatus, tag: int | None, monitors: Sequence[NodeReport] = ()
) -> Iterator[str]:
    """The nodes that answer, and lack the stage of a rotation that has this `tag`."""
    workers: list[NodeReport] = [
        it for it in fleet_status.workers if it.state not in ("stopped", "draining", *_SILENT)
    ]
    for node in [*fleet_status.stores, *fleet_status.relays, *workers, *monitors]:
        if node.keys_tag not in (None, tag):
            yield f"{node.name} has the keys of another stage of a rotation: copy the newest to all"
    for store in fleet_status.stores:
        if store.has_old_mark:
            yield f"{store.name} has yet to sign the bucket's mark with its new key: wait for that"


def _tag_of_trainer(fleet_status: FleetStatus, records: list[VersionRecord]) -> int | None:
    """A trainer has no address to ask, so its tag is the one recorded with a recent head."""
    age_s = fleet_status.head_age_s
    times = [it.published_at for it in records if it.published_at is not None]
    if age_s is None and times:  # Every store has restarted since, so only wall clocks can tell.
        age_s = max(time.time() - max(times), _RECORDING_S)
    step_s = min(max(times, default=0.0) - min(times, default=0.0), _LONGEST_STEP_S)
    gone_s = max(_TRAINER_GONE_S, _TRAINER_GONE_STEPS * step_s)
    if fleet_status.head is None or age_s is None or age_s > gone_s:
        return None
    current = [
        it for it in records if it.version >= fleet_status.head.version or age_s < _RECORDING_S
    ]
    return next((it.members_tag for it in reversed(current) if it.members_tag is not None), None)
