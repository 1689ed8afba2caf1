"""How the fleet stands, as the collector finds it, and which promises that puts at risk.

These records are the JSON of `weightrelay status`. Their text comes from nodes that may lie: it is
bounded and printable, and has yet to be escaped.
"""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Annotated, Literal

import msgspec
from rich.filesize import decimal

from weightrelay.protocol.keeps import MAX_KEEPS, name_keeps
from weightrelay.protocol.manifest import Natural
from weightrelay.protocol.reports import LONE_STORE, RESTARTING, printable
from weightrelay.storage.stores import COPIES

LATE_S = 20.0  # of the 30 s in which a connected worker is to serve a version
JOINING_S = 90.0  # for one that has just started, or come back
LONGEST_START_S = 1800.0  # No share of missing workers excuses a start that takes longer.
DISK_WARNING_SHARE = 0.75
_SETTLING_S = 5.0  # Two machines vouch for a version before its commit, and say so a little after.
# How a node says that the log does not follow from what it has seen: see `check_follows`.
_REFUSALS_OF_THE_LOG = ("the log has gone backwards", "the log has been begun anew")

# `stopped` has said goodbye. `unknown` has not joined yet, or has no relay to speak for it.
WORKER_STATES = ("serving", "starting", "stale", "draining", "stopped", "unreachable", "unknown")
# Guarantees 1, 5 and 6 of docs/guarantees.md, and that versions can be published at all.
Promise = Literal["safe", "fresh", "timely", "publishable"]
PROMISES: tuple[Promise, ...] = ("safe", "fresh", "timely", "publishable")


class HeadReport(msgspec.Struct):
    version: int
    hash: str | None


class NodeReport(msgspec.Struct, kw_only=True):
    name: str
    region: str | None = None
    url: str = ""
    version: int = 0  # what a worker serves, a store holds whole, or a relay has heard of
    hash: str | None = None
    state: str = "up"  # or unready or unreachable, unless it is a worker
    reason: str | None = None
    members_tag: int | None = None  # of the cluster.toml that it goes by
    keys_tag: int | None = None  # of its stage in a rotation
    has_outdated_keys: bool = False  # It can't load its files, and goes by those from before.

    @property
    def refuses_the_log(self) -> bool:
        """A worker that has restarted has no version, so only this shows that it has seen one."""
        is_refusal = any(it in (self.reason or "") for it in _REFUSALS_OF_THE_LOG)
        return is_refusal and self.state != "stopped"


class DiskReport(NodeReport, kw_only=True):
    """Of a store or a relay."""

    disk_bytes: Natural = 0  # that it keeps
    disk_free_bytes: Natural | None = None  # by its limit or its file system, whichever is less
    disk_warning: str | None = None

    @property
    def disk_share(self) -> float | None:
        if self.disk_free_bytes is None:
            return None
        return 1 - self.disk_free_bytes / max(self.disk_bytes + self.disk_free_bytes, 1)


class BranchReport(msgspec.Struct, frozen=True):
    """Versions of another branch of the log, which stay until an operator releases them."""

    name: Annotated[str, msgspec.Meta(pattern=r"\A[!-~]{1,60}\Z")]  # `status` prints it.
    first: Natural
    last: Natural


class StoreReport(DiskReport, kw_only=True):
    machine: str = ""  # Stores that count as one copy have the same.
    boot_id: str = ""
    has_old_mark: bool = False  # An older key than its own signed the bucket's newest.
    oldest: int = 0  # It holds every version from this to `version`.
    lacks_room_for_older: bool = False
    keeps: list[int] = []  # the versions that `keep` holds, as far as it has read the log
    lacking_keeps: list[int] = []  # of those, on its disk or in the bucket
    set_aside: list[BranchReport] = []
    is_rotting: bool = False  # It has found damage, and can't yet say that all the rest is whole.
    needs_a_second: bool = False  # It signs no read of the head, since no second store answers it.
    compaction_shortfall_bytes: Natural = 0
    bucket_place: str | None = None  # as of its start, if it answers
    bucket_version: int = 0  # the newest that it has found whole in the bucket, if there is one
    bucket_oldest: int = 0
    bucket_trouble: str | None = None


class RelayReport(DiskReport, kw_only=True):
    workers: int = 0  # that are asking it for the head
    is_filling: bool = False  # It has started, and is copying what the other relays have.


class WorkerReport(NodeReport, kw_only=True):
    """`reason` is why it refuses, and what keeps it from the head."""

    seen_version: int = 0  # the last head that it has seen, while it has no version
    last_load: str | None = None  # whether its engine took a patch or a full load, and why
    staging: bool = False  # It is building a version that has not been committed yet.
    lag_versions: int = 0
    lag_s: float = 0.0  # since the commit of the oldest version that it lacks
    took_s: float | None = None  # from the commit of its version until it served it
    slowest: str | None = None  # what most of that time went on
    connected_s: int = 0  # since it joined, or was last cut off
    is_hearsay: bool = False  # The relays that report it have only another relay's word for it.
    replica: str | None = None  # A worker that holds the whole model is a replica of its own name.
    part: str | None = None
    waits_for: tuple[str, ...] = ()  # the hosts that keep its replica from serving or swapping
    is_first: bool = True  # of its replica, as it last said
    is_unreachable: bool = False  # No peer can connect to it, so it passes nothing on.
    is_alone: bool = False  # It reaches no peer either, so its relays send it every version.
    is_unlisted: bool = False  # It can't get on its router's list, and so gets no rollouts.
    is_excused: bool = False  # It is missing, and its region may miss that many.
    last_state: str | None = None  # what one that is unreachable last said, or `restarting`

    @property
    def is_following(self) -> bool:
        return self.state in ("serving", "stale")

    @property
    def is_late(self) -> bool:
        """One that was connected at the commit has LATE_S, and any other has JOINING_S."""
        if self.state == "serving" and self.connected_s + 1 >= self.lag_s:
            return self.lag_s > LATE_S
        has_had_long = min(self.lag_s, self.connected_s) > JOINING_S
        return has_had_long and self.state in ("serving", "starting")

    @property
    def is_missing(self) -> bool:
        """What preemption makes of a host: it is silent, and then its engine is slow to start."""
        if self.state == "starting":
            return self.is_late and self.connected_s <= LONGEST_START_S
        return self.state == "unreachable" and self.last_state != RESTARTING


class RegionReport(msgspec.Struct, kw_only=True):
    name: str
    is_known: bool = True  # False if no relay reports: then the rest may miss any worker.
    workers: int = 0  # but for those that have stopped
    serving: int = 0
    at_head: int = 0
    missing: int = 0  # silent, or slow to start
    without_inbound: int = 0  # that no peer can connect to
    fed_by_relays: int = 0  # those of them that have no peer
    just_stopped: int = 0  # so lately that they may be about to start again
    may_miss: int = 0  # by `missing_workers_share`
    expected: int | None = None  # by `expected_workers`
    present: int = 0  # that serve, or are starting and not yet late
    # Of the worker that is furthest behind, among those that are heard from and have a version.
    lag_versions: int = 0
    lag_s: float = 0.0
    link_bytes_per_s: float = 0.0  # of pieces and manifests, over the last three minutes
    head_link_bytes: int = 0  # what the head has cost the link

    @property
    def shortfall(self) -> int:
        """How many more workers it must have, if it expects a number."""
        return max((self.expected or 0) - self.may_miss - self.present, 0)


class BucketReport(msgspec.Struct):
    url: str
    place: str = ""  # with its server
    version: int = 0  # the newest that a store has found whole there, with its chain
    is_behind: bool = False  # It should have been found to hold a newer one by now.
    reason: str | None = None  # why a store can't use it


class Risk(msgspec.Struct, frozen=True):
    promise: Promise
    detail: str


class FleetStatus(msgspec.Struct, kw_only=True):
    head: HeadReport | None = None  # With `log_error`, only the last that any node has seen.
    head_age_s: float | None = None  # since its commit
    floor: int = 0  # the oldest version that is kept
    hold: int = 0  # the version that a rollback made, for as long as that bars publishers
    is_rolling_back: bool = False  # It has not made that version yet, and may have died.
    log_error: str | None = None
    copies: int = 0  # The fewest machines that hold any one version that is kept.
    bucket: BucketReport | None = None  # With one, those copies are only caches.
    risks: list[Risk] = []
    regions: list[RegionReport] = []
    etcd: list[NodeReport] = []
    stores: list[StoreReport] = []
    relays: list[RelayReport] = []
    workers: list[WorkerReport] = []


def not_serving(fleet_status: FleetStatus) -> list[WorkerReport]:
    """But for those that have stopped, and spares, whose part another host serves."""
    workers = fleet_status.workers
    served = {(it.region, it.replica, it.part) for it in workers if it.state == "serving"}
    out = (it for it in workers if it.state not in ("serving", "stopped"))
    return [it for it in out if not it.part or (it.region, it.replica, it.part) not in served]


def refusing_hosts(fleet_status: FleetStatus) -> list[WorkerReport]:
    """Of the replicas that span hosts."""
    return [it for it in not_serving(fleet_status) if it.part and it.state == "stale"]


def is_unserved(fleet_status: FleetStatus) -> bool:
    """Whether there is a version, and there are workers, but none that serves."""
    states = {it.state for it in fleet_status.workers if not it.is_excused} - {"stopped"}
    has_version = fleet_status.head is not None and fleet_status.head.version > 0
    return has_version and bool(states) and "serving" not in states


def conclude(
    fleet_status: FleetStatus, ages_s: Mapping[int, float], missing_share: float = 0.0
) -> FleetStatus:
    """Fills in what follows from the nodes' reports, given the ages of the last few versions."""
    head = fleet_status.head.version if fleet_status.head else 0
    for worker in fleet_status.workers:
        if worker.state not in ("stopped", "unknown") and worker.version < head:
            worker.lag_versions = head - worker.version
            lacked_s = (age_s for version, age_s in ages_s.items() if version > worker.version)
            worker.lag_s = round(max(lacked_s, default=0.0), 1)
    for region in fleet_status.regions:
        workers = [worker for worker in fleet_status.workers if worker.region == region.name]
        _sum_up_region(region, workers, head)
        _excuse_missing(region, workers, missing_share, is_gone=head > 0 and not region.serving)
    untimed = min(ages_s, default=head + 1) - 1  # It is from before the stores started.
    settled = max((v for v, age_s in ages_s.items() if age_s > _SETTLING_S), default=untimed)
    fleet_status.copies = _copies(
        fleet_status.stores, range(max(1, fleet_status.floor), min(settled, head) + 1)
    )
    if fleet_status.bucket:
        _sum_up_bucket(fleet_status.bucket, fleet_status.stores, min(settled, head))
    for node in [*fleet_status.stores, *fleet_status.relays]:
        node.disk_warning = _disk_warning(node)
    fleet_status.risks = risks(fleet_status)
    return fleet_status


def risks(fleet_status: FleetStatus) -> list[Risk]:
    """A promise is at risk if it is broken, or soon will be, or the spare behind it is gone.

    Empty for a healthy fleet, also while a version spreads and while workers start.
    """
    found = [*_risks_to_versions(fleet_status), *_risks_to_workers(fleet_status)]
    if trouble := key_trouble(fleet_status):
        found.append(Risk("fresh", trouble))
    return found


def key_trouble(fleet_status: FleetStatus) -> str | None:
    """Such a node works for now, but the next stage of a rotation would cut it off."""
    nodes: list[NodeReport] = [*fleet_status.stores, *fleet_status.relays, *fleet_status.workers]
    gone = ("stopped", "unreachable")  # Their last word may be old.
    if outdated := [it for it in nodes if it.has_outdated_keys and it.state not in gone]:
        return f"{_names(outdated)} can't load the keys on disk: see the log there"
    return None


def _sum_up_region(region: RegionReport, workers: list[WorkerReport], head: int) -> None:
    following = [worker for worker in workers if worker.is_following]
    region.workers = sum(worker.state != "stopped" for worker in workers)
    region.serving = sum(worker.state == "serving" for worker in workers)
    starting = (it for it in workers if it.state == "starting" and not it.is_late)
    region.present = region.serving + len(list(starting))
    heard = [it for it in workers if it.state not in ("stopped", "unreachable")]
    region.without_inbound = sum(worker.is_unreachable for worker in heard)
    region.fed_by_relays = sum(worker.is_alone for worker in heard)
    region.at_head = sum(worker.version >= head for worker in following)
    region.lag_versions = max((worker.lag_versions for worker in following), default=0)
    region.lag_s = max((worker.lag_s for worker in following), default=0.0)


def _excuse_missing(
    region: RegionReport, workers: list[WorkerReport], share: float, is_gone: bool
) -> None:
    """The verdict, the page and the alerts all go by this. A region that expects a number excuses
    its missing workers while it has enough others. Any other does so up to the share."""
    region.missing = sum(worker.is_missing for worker in workers)
    whole = region.workers if region.expected is None else region.expected
    region.may_miss = 0 if is_gone else int(round(share * whole, 6))  # 0.29 * 100 is under 29.
    has_enough = not (region.shortfall or (is_gone and region.expected))
    if region.expected is None:
        has_enough = region.missing <= region.may_miss
    for worker in workers:
        worker.is_excused = worker.is_missing and has_enough


def _copies(stores: list[StoreReport], versions: range) -> int:
    """The count can fall only just outside some store's range, so only those are looked at."""
    answering = [store for store in stores if store.state != "unreachable"]
    gaps = (v for store in answering for v in (store.oldest - 1, store.version + 1))
    edges = [v for v in (versions.start, *gaps) if v in versions]
    return min(
        (len({s.machine for s in answering if s.oldest <= v <= s.version}) for v in edges),
        default=len({store.machine for store in answering}),
    )


def _sum_up_bucket(bucket: BucketReport, stores: list[StoreReport], due: int) -> None:
    for store in stores:
        if store.bucket_place not in (None, bucket.place):
            store.bucket_version = store.bucket_oldest = 0
            store.bucket_trouble = f"it uses {store.bucket_place or 'no bucket'}: restart it"
    bucket.version = max((store.bucket_version for store in stores), default=0)
    bucket.is_behind = bucket.version < due
    if troubled := [store for store in stores if store.bucket_trouble]:
        bucket.reason = printable(f"{_names(troubled)}: {troubled[0].bucket_trouble}")


def _disk_warning(node: DiskReport) -> str | None:
    """A store that can't compact will fill, however empty it is now."""
    warnings = []
    if (share := node.disk_share) is not None and share > DISK_WARNING_SHARE:
        warnings.append(f"the disk is {share:.0%} full")
    if isinstance(node, StoreReport) and node.compaction_shortfall_bytes:
        warnings.append(f"compaction needs {decimal(node.compaction_shortfall_bytes)} more")
    if isinstance(node, StoreReport) and node.keeps and warnings:
        warnings.append(name_keeps(node.keeps[:MAX_KEEPS]))
    if isinstance(node, StoreReport) and node.set_aside and warnings:
        warnings.append("`weightrelay branches` lists versions that are set aside")
    return ", and ".join(warnings) or None


def unsafe_keeps(fleet_status: FleetStatus, before: float = math.inf) -> Iterator[str]:
    """Of those `before` this version. A rollback's version may come on top of the most keeps."""
    stores = [store for store in fleet_status.stores if store.state != "unreachable"]
    for version in sorted({it for store in stores for it in store.keeps[: 2 * MAX_KEEPS]}):
        holders = (it for it in stores if version in it.keeps and version not in it.lacking_keeps)
        if version < before and (count := len({it.machine for it in holders})) < COPIES:
            yield f"the kept version {version} has only {count} of its {COPIES} copies in reach"


def _bucket_lacks_older(fleet_status: FleetStatus) -> bool:
    found = [store.bucket_oldest for store in fleet_status.stores if store.bucket_version]
    return min(found, default=0) > fleet_status.floor


def _risks_to_versions(fleet_status: FleetStatus) -> Iterator[Risk]:
    if bucket := fleet_status.bucket:
        if bucket.is_behind:
            yield Risk("safe", f"no store finds the head whole in {bucket.url}")
        elif fleet_status.copies < COPIES and _bucket_lacks_older(fleet_status):
            yield Risk("safe", f"an older version is neither in {bucket.url} nor on two machines")
        if len({store.machine for store in fleet_status.stores}) < COPIES:
            yield Risk("publishable", "the stores all run on one machine, and so are one copy")
        if bucket.reason:
            yield Risk("publishable", bucket.reason)
    elif fleet_status.copies < COPIES:
        yield Risk(
            "safe", f"a version has only {fleet_status.copies} of its {COPIES} copies in reach"
        )
    # While a version is among the recent ones, their count of copies covers it.
    yield from (Risk("safe", lack) for lack in unsafe_keeps(fleet_status, fleet_status.floor))
    if fleet_status.log_error:
        yield Risk("publishable", f"the log can't be read: {fleet_status.log_error}")
    for kind, nodes in ("etcd members", fleet_status.etcd), ("stores", fleet_status.stores):
        if down := [node for node in nodes if node.state not in ("up", "unknown")]:
            yield Risk("publishable", f"{len(down)} of {len(nodes)} {kind} are out: {_names(down)}")
    if filling := [store for store in fleet_status.stores if store.disk_warning]:
        count = f"{len(filling)} of {len(fleet_status.stores)}"
        yield Risk("publishable", f"{count} stores are short of disk space: {_names(filling)}")


def _risks_to_workers(fleet_status: FleetStatus) -> Iterator[Risk]:
    if alone := [store for store in fleet_status.stores if store.needs_a_second]:
        yield Risk("fresh", f"no second store answers {_names(alone)}, and {LONE_STORE}")
    for region in fleet_status.regions:
        relays = [relay for relay in fleet_status.relays if relay.region == region.name]
        down = [relay for relay in relays if relay.state != "up"]
        if len(down) == len(relays):
            yield Risk("fresh", f"{region.name} has no relay that works, so it is being cut off")
        elif down:
            yield Risk("timely", f"{region.name} is short of a relay: {_names(down)}")
        if not region.is_known and len(down) < len(relays):
            yield Risk("timely", f"no relay of {region.name} says how its workers stand")
        if region.is_known and region.shortfall:
            count = f"{region.present} of the {region.expected} workers"
            yield Risk("timely", f"{region.name} has {count} that it expects")
    head, age_s = fleet_status.head, fleet_status.head_age_s
    is_first_spreading = head and head.version == 1 and age_s is not None and age_s <= LATE_S
    if is_unserved(fleet_status) and not is_first_spreading:
        yield Risk("timely", "no worker serves")
    counted = [worker for worker in fleet_status.workers if not worker.is_excused]
    starting = (worker for worker in counted if worker.state == "starting")
    serving = (worker for worker in counted if worker.state == "serving")
    troubles: list[tuple[Promise, str, Iterable[WorkerReport]]] = [
        ("fresh", "stale, and refusing", (w for w in counted if w.state == "stale")),
        ("fresh", "refusing the log", (w for w in starting if w.refuses_the_log)),
        ("timely", "not answering", (w for w in counted if w.state == "unreachable")),
        ("timely", "not on the router's list", (w for w in serving if w.is_unlisted)),
        ("timely", "late", (w for w in counted if w.is_late)),
    ]
    for promise, what, found in troubles:
        if workers := list(found):
            count = f"{len(workers)} workers are" if workers[1:] else "1 worker is"
            hearsay = sum(worker.is_hearsay for worker in workers)
            doubt = f" ({hearsay} by hearsay)" if hearsay else ""
            yield Risk(promise, f"{count} {what}: {_names(workers)}{doubt}")


def _names(nodes: Sequence[NodeReport]) -> str:
    return ", ".join(node.name for node in nodes[:3]) + (", ..." if nodes[3:] else "")
