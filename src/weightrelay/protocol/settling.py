"""Whether a cluster has got over the last change, so that the next machine may be taken away."""

from collections.abc import Iterator

from weightrelay.protocol.fleet import NodeReport, Survey
from weightrelay.protocol.history import Story

_TRAINER_GONE_S = 300.0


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
    # Nobody can ask the trainer, so its last word counts, until it seems to have stopped.
    tags = [story.members_tag for story in stories if story.members_tag is not None]
    is_training = survey.head_age_s is not None and survey.head_age_s < _TRAINER_GONE_S
    if is_training and tags and tags[-1] != members_tag:
        yield "the trainer's last version, under 5 minutes ago, went by other members"
