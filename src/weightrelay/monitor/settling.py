"""Whether a cluster has got over the last change, so that the next machine may be taken away."""

from collections.abc import Iterator

from weightrelay.monitor.fleet import NodeReport, Survey
from weightrelay.monitor.history import Story

_TRAINER_GONE_S = 300.0
_RECORDING_S = 3.0  # The trainer's account of a version reaches the stores after the commit.


def unsettled(survey: Survey, version: int) -> Iterator[str]:
    """The reasons to wait. A worker that is down is none: among hundreds, some always are."""
    if survey.log_error:
        yield f"the log can't be read: {survey.log_error}"
    for node in [*survey.etcd, *survey.stores, *survey.relays]:
        if node.state not in ("up", "unknown"):  # Older stores do not report on etcd.
            yield f"{node.name} is {node.state}"
    oldest = max(survey.floor, min(store.oldest for store in survey.stores))
    for store in survey.stores:
        if store.version < version or store.oldest > oldest:
            yield f"{store.name} is still copying"
    serving = [worker for worker in survey.workers if worker.state == "serving"]
    yield from (f"{it.name} lacks version {version}" for it in serving if it.version < version)


def unaware(survey: Survey, stories: list[Story], members_tag: int) -> Iterator[str]:
    """Those whom an edit of `cluster.toml` has not reached."""
    following: list[NodeReport] = [worker for worker in survey.workers if worker.is_following]
    for node in [*survey.stores, *survey.relays, *following]:
        if node.members_tag not in (None, members_tag):
            yield f"{node.name} goes by a cluster.toml with other members"
    if _tag_of_trainer(survey, stories) not in (None, members_tag):
        yield "the trainer's last version, under 5 minutes ago, went by other members"


def _tag_of_trainer(survey: Survey, stories: list[Story]) -> int | None:
    """A trainer has no address to ask, so its tag is the one recorded with a recent head."""
    age_s = survey.head_age_s
    if survey.head is None or age_s is None or age_s > _TRAINER_GONE_S:
        return None
    current = [it for it in stories if it.version >= survey.head.version or age_s < _RECORDING_S]
    return next((it.members_tag for it in reversed(current) if it.members_tag is not None), None)
