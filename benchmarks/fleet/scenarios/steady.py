"""Version after version."""

from collections import defaultdict
from dataclasses import asdict, replace
from itertools import pairwise

from benchmarks.fleet import churn, report
from benchmarks.fleet.churn import Churn
from benchmarks.fleet.profiles import Profile
from benchmarks.fleet.report import Figures, limit, spread
from benchmarks.fleet.run import Round, Run
from weightrelay.config import Settings

CURVE = (0.005, 0.01, 0.03, 0.1, 0.2, 0.35, 0.5, 0.8)
VERSIONS_PER_POINT = 2
SOAK_SAMPLES = 100
# By how much the peak of a soak's last quarter may exceed that of its second: a share, and a sum.
GROWTH_SHARE = 0.1
GROWTH_SUMS = {"memory_bytes": 5e6, "disk_bytes": 5e6, "descriptors": 8, "threads": 4}


def undisturbed(profile: Profile) -> Profile:
    """Every version is like the last, so that whatever happens is the scenario's doing."""
    usual = Settings()
    calm = replace(profile, churn=0.0, concentrated_every=0, versions=4, worst_over_median=None)
    return calm.with_settings(
        keyframe_every=usual.keyframe_every, send_keyframe_every=usual.send_keyframe_every
    )


def warm_up(run: Run) -> None:
    """Healthy versions, to measure the rest against."""
    while run.head < run.profile.versions:
        run.publish()


def steady(run: Run) -> Figures:
    shares: list[float] = []  # of a version, that each watched victim had when it was killed
    while run.head < run.profile.versions - 1:
        losses = Churn(run, run.last_bytes if run.head > 1 else None)
        done = run.publish(during=losses if run.profile.churn else None)
        shares += [count / done.published.size_bytes for count in losses.received_bytes]
    # All must have joined by the last version, so that every worker's bytes are checked.
    run.publish_until(lambda: not run.registry.returning())
    run.publish(last=True)
    if not run.profile.churn:
        return {}
    joins = report.returns(run, run.registry.absences(churn.CAUSE))
    return {
        "churn": {"killed_in_mid_transfer": sum(share < 1 for share in shares), **joins},
        "limits": report.join_limits("join", joins),
    }


def for_compactions(profile: Profile) -> Profile:
    """Every third version is compacted while somebody is joining, and long rollouts delay
    peers."""
    busy = replace(undisturbed(profile), churn=0.03, versions=14, rest_s=0.1)
    return busy.with_settings(keyframe_every=3, drain_s=Settings().drain_s)


def curve(run: Run) -> Figures:
    rounds: dict[float, list[Round]] = {changed: [] for changed in CURVE}
    shares = [changed for changed in CURVE for _ in range(VERSIONS_PER_POINT)]
    run.source.aim(shares[0])
    run.publish()  # It was made already, with the profile's share.
    for changed, following in pairwise([*shares, shares[-1]]):
        run.source.aim(following)
        rounds[changed].append(run.publish(f"{changed:.1%}"))
    points: list[Figures] = [
        {
            "aimed_at": changed,
            "changed": [each.changed for each in point],
            "version_bytes": spread(each.published.size_bytes for each in point),
            "time_to_fleet_s": spread(each.time_to_fleet_s for each in point),
        }
        for changed, point in rounds.items()
    ]
    worst_s = max(p["time_to_fleet_s"]["worst"] for p in points if p["aimed_at"] <= 0.5)
    return {"curve": points, "limits": {"time_to_fleet_up_to_half_changed_s": limit(worst_s, 30)}}


def for_soak(profile: Profile) -> Profile:
    """Links keep their rate, or 500 versions would take an hour."""
    quick = replace(
        undisturbed(profile),
        size_bytes=50_000_000,
        link_bits_per_s=max(profile.link_bits_per_s, 200e6),
        workers=8,
        versions=501,
        rest_s=0.1,
        short_every_s=0.1,
    )
    return quick.with_settings(cutoff_s=2.0, pin_limit_s=0.5, drain_s=0.1)


def soak(run: Run) -> Figures:
    """For each role, the most that any of its processes held in each quarter of the run."""
    versions = run.profile.versions
    peaks: Figures = defaultdict(lambda: {measure: [0] * 4 for measure in GROWTH_SUMS})
    while run.head < versions:
        run.publish()
        if run.head % max(versions // SOAK_SAMPLES, 1) == 0:
            quarter = (run.head - 1) * 4 // versions
            for meter in run.usage.meters.values():
                for measure, value in asdict(meter.footprint()).items():
                    quarters = peaks[meter.role][measure]
                    quarters[quarter] = max(quarters[quarter], value)
    limits = {
        f"{role}_{measure}_at_the_end": limit(
            last, second * (1 + GROWTH_SHARE) + GROWTH_SUMS[measure]
        )
        for role, measures in peaks.items()
        for measure, (_, second, _, last) in measures.items()
    }
    return {"peaks_by_quarter": dict(peaks), "limits": limits}
