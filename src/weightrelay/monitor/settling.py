"""Whether a cluster has got over the last change, so that the next machine may be taken away."""

from collections.abc import Iterator

from weightrelay.monitor.fleet import NodeReport, Survey
from weightrelay.monitor.history import Story

_TRAINER_GONE_S = 300.0
_RECORDING_S = 3.0  # Its account of a version follows the commit.


def unsettled(survey: Survey, version: int) -> Iterator[str]:
    """What stands in the way. Among hundreds of workers some are always down, and they don't."""
    if survey.log_error:
        yield f"the log can't be read: {survey.log_error}"
    for node in [*survey.etcd, *survey.stores, *survey.relays]:
        if node.state not in ("up", "unknown"):  # A store of an earlier release is mute on etcd.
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
    if _trainer_s_tag(survey, stories) not in (None, members_tag):
        yield "the trainer's last version, under 5 minutes ago, went by other members"


def _trainer_s_tag(survey: Survey, stories: list[Story]) -> int | None:
    """Nobody can ask it. Its last word counts, until it has stopped or a restore has fenced it."""
    age_s = survey.head_age_s
    if survey.head is None or age_s is None or age_s > _TRAINER_GONE_S:
        return None
    current = [it for it in stories if it.version >= survey.head.version or age_s < _RECORDING_S]
    return next((it.members_tag for it in reversed(current) if it.members_tag is not None), None)
