"""Whether a cluster has got over the last change, so that the next machine may be taken away."""

from collections.abc import Iterator

from weightrelay.monitor.fleet import FleetStatus, NodeReport
from weightrelay.monitor.history import VersionRecord

_TRAINER_GONE_S = 300.0
_RECORDING_S = 3.0  # The trainer's account of a version reaches the stores after the commit.


def unsettled(fleet_status: FleetStatus, version: int) -> Iterator[str]:
    """The reasons to wait. A worker that is down is none: among hundreds, some always are."""
    if fleet_status.log_error:
        yield f"the log can't be read: {fleet_status.log_error}"
    for node in [*fleet_status.etcd, *fleet_status.needed_stores, *fleet_status.relays]:
        if node.state not in ("up", "unknown"):  # Older stores do not report on etcd.
            yield f"{node.name} is {node.state}"
    for group in range(fleet_status.groups_in_use or 1):  # Any others have nothing to copy.
        stores = [store for store in fleet_status.stores if store.group == group]
        if not stores:
            yield f"group {group} is in use, but missing from cluster.toml"
        oldest = max(fleet_status.floor, min((store.oldest for store in stores), default=0))
        for store in stores:
            if store.version < version or store.oldest > oldest:
                yield f"{store.name} is still copying"
    serving = [worker for worker in fleet_status.workers if worker.state == "serving"]
    yield from (f"{it.name} lacks version {version}" for it in serving if it.version < version)


def unaware(
    fleet_status: FleetStatus, records: list[VersionRecord], members_tag: int
) -> Iterator[str]:
    """Those whom an edit of `cluster.toml` has not reached."""
    following: list[NodeReport] = [worker for worker in fleet_status.workers if worker.is_following]
    for node in [*fleet_status.needed_stores, *fleet_status.relays, *following]:
        if node.members_tag not in (None, members_tag):
            yield f"{node.name} goes by a cluster.toml with other members"
    if _tag_of_trainer(fleet_status, records) not in (None, members_tag):
        yield "the trainer's last version, under 5 minutes ago, went by other members"


def _tag_of_trainer(fleet_status: FleetStatus, records: list[VersionRecord]) -> int | None:
    """A trainer has no address to ask, so its tag is the one recorded with a recent head."""
    age_s = fleet_status.head_age_s
    if fleet_status.head is None or age_s is None or age_s > _TRAINER_GONE_S:
        return None
    current = [
        it for it in records if it.version >= fleet_status.head.version or age_s < _RECORDING_S
    ]
    return next((it.members_tag for it in reversed(current) if it.members_tag is not None), None)
