"""What became of each version: the JSON of `weightrelay log` and `weightrelay explain`."""

import msgspec


class Stage(msgspec.Struct, frozen=True):
    """Stages overlap. Each is charged the time from the end of the one before to its own."""

    name: str
    node: str
    ended_s: float  # since `publish` was called
    took_s: float


class RegionStory(msgspec.Struct, kw_only=True):
    name: str
    workers: int  # that were connected at the commit, and have served it or a later one
    waiting: int  # that were connected, and haven't yet
    link_bytes: int
    time_s: float | None  # from the call of `publish` until the last of them did
    last_worker: str | None


class Story(msgspec.Struct, kw_only=True):
    """What nobody recorded is None."""

    version: int
    hash: str | None = None
    step: str | None = None
    published_at: float | None = None  # by the trainer's wall clock: only a label
    keyframe: bool | None = None
    changed: float | None = None  # the share of the elements, as sampled
    size_bytes: int | None = None
    raw_bytes: int | None = None
    time_to_fleet_s: float | None = None  # None also while a connected worker lacks it
    last_worker: str | None = None
    regions: list[RegionStory] = []
    stages: list[Stage] = []  # on the way to the last worker: they add up to the time-to-fleet
