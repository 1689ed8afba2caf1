"""What became of each version: the JSON of `weightrelay log` and `weightrelay explain`."""

from collections.abc import Mapping, Sequence

import msgspec

from weightrelay.protocol.reports import Publication, Spread, Spreads, charged, describe, printable


class Stage(msgspec.Struct, frozen=True):
    """Stages overlap. Each is charged the time from the end of the one before to its own."""

    name: str
    node: str
    ended_s: float  # since `publish` was called
    took_s: float
    detail: str = ""


class RegionRecord(msgspec.Struct, kw_only=True):
    name: str
    workers: int  # that were connected at the commit, and have served it or a later one
    waiting: int  # that were connected, and haven't yet
    link_bytes: int
    time_s: float | None  # from the call of `publish` until the last of them did
    last_worker: str | None


class VersionRecord(msgspec.Struct, kw_only=True):
    """What nobody recorded is None."""

    version: int
    hash: str | None = None
    step: str | None = None
    published_at: float | None = None  # by the trainer's wall clock: only a label
    keyframe: bool | None = None
    is_kept: bool | None = None  # by `keep`, until it is let go
    changed: float | None = None  # the share of the elements, as sampled
    size_bytes: int | None = None
    raw_bytes: int | None = None
    members_tag: int | None = None  # of the cluster.toml that the trainer went by
    time_to_fleet_s: float | None = None  # None also while a connected worker lacks it
    last_worker: str | None = None
    regions: list[RegionRecord] = []
    # Relays of which there is no account. With any, the times and counts are lower bounds.
    unheard: list[str] = []
    stages: list[Stage] = []  # on the way to the last worker: they add up to the time-to-fleet


class Account:
    """What is remembered of one relay's workers."""

    def __init__(self, relay: str, region: str, told: Spreads) -> None:
        self.relay, self.region, self.told = relay, region, told
        self._spreads = {it.version: it for it in told.spreads}

    def spread(self, version: int) -> Spread:
        return self._spreads.get(version) or Spread(version)

    def covers(self, version: int) -> bool:
        """If not, the relay was down at the time, or has lost its disk since."""
        return version in self._spreads or version > self.told.head

    def waiting(self, version: int) -> int:
        told = self.told
        return told.connected if version > told.head else told.waiting.get(version, 0)


def tell(
    version: int,
    publication: Publication | None,
    accounts: Sequence[Account],
    names: Mapping[str, str],
) -> VersionRecord:
    """Joins the publisher's times to the relays' at the commit. `names` are by address."""
    record = _begin(publication) if publication else VersionRecord(version=version)
    commit_s = publication.ended_s.get("commit") if publication else None
    spreads = [(account, account.spread(version)) for account in accounts]
    for name in dict.fromkeys(account.region for account in accounts):
        record.regions.append(_region(name, [p for p in spreads if p[0].region == name], commit_s))
    if publication:
        record.stages = _stages(publication, spreads, names)
    timed = [region for region in record.regions if region.time_s is not None]
    if timed and not any(region.waiting for region in record.regions):
        last = max(timed, key=lambda region: region.time_s or 0.0)
        record.time_to_fleet_s, record.last_worker = last.time_s, last.last_worker
    return record


def _begin(publication: Publication) -> VersionRecord:
    return VersionRecord(
        version=publication.version,
        hash=printable(publication.hash),
        step=publication.step and printable(publication.step),
        published_at=publication.published_at,
        keyframe=publication.keyframe,
        changed=publication.changed,
        size_bytes=publication.size_bytes,
        raw_bytes=publication.raw_bytes,
        members_tag=publication.members_tag,
    )


def _region(name: str, pairs: list[tuple[Account, Spread]], commit_s: float | None) -> RegionRecord:
    last = _last(pairs)
    return RegionRecord(
        name=name,
        workers=sum(spread.workers for _, spread in pairs),
        waiting=sum(account.waiting(spread.version) for account, spread in pairs),
        link_bytes=sum(spread.link_bytes for _, spread in pairs),
        time_s=round(commit_s + last[1].served_s, 4) if last and commit_s is not None else None,
        last_worker=printable(str(last[1].last_worker)) if last else None,
    )


def _last(pairs: list[tuple[Account, Spread]]) -> tuple[Account, Spread] | None:
    served = (pair for pair in pairs if pair[1].last_worker)
    return max(served, key=lambda pair: pair[1].served_s, default=None)


def _stages(
    publication: Publication, pairs: list[tuple[Account, Spread]], names: Mapping[str, str]
) -> list[Stage]:
    ended_s, sender = dict(publication.ended_s), None
    nodes, commit_s = dict.fromkeys(ended_s, "publisher"), ended_s.get("commit", 0.0)
    if last := _last(pairs):
        account, spread = last
        sender = spread.sender and names.get(spread.sender, spread.sender)
        # Each of the region's relays takes some of the pieces across.
        crossings = [
            (other.relay, {"cross": its.relay_s["cross"]})
            for other, its in pairs
            if other.region == account.region and "cross" in its.relay_s
        ]
        for node, times_s in [
            (account.relay, spread.relay_s),
            *sorted(crossings, key=lambda crossing: crossing[1]["cross"]),
            (str(spread.last_worker), spread.worker_s),
        ]:
            for stage, after_s in times_s.items():
                if stage not in publication.ended_s:
                    ended_s[stage], nodes[stage] = commit_s + min(after_s, spread.served_s), node
    return [
        Stage(
            printable(stage),
            printable(nodes[stage]),
            round(ended_s[stage], 4),
            round(took_s, 4),
            printable(describe(stage, sender)),
        )
        for stage, took_s in charged(ended_s).items()
    ]
