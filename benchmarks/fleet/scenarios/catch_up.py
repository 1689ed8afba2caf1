"""Nodes that are far behind, or have nothing. The trainer carries on while they catch up."""

from collections.abc import Callable
from dataclasses import replace

from benchmarks.fleet import report
from benchmarks.fleet.profiles import Profile
from benchmarks.fleet.report import Figures, limit
from benchmarks.fleet.run import Run
from benchmarks.fleet.scenarios.steady import undisturbed, warm_up
from weightrelay.errors import BadConfig
from weightrelay.local.namespaces import Namespaces

MISSED_VERSIONS = 15
VERSIONS_CUT_OFF = 7
VERSIONS_AFTER_A_LOSS = 3


def paused(run: Run) -> Figures:
    return _pause(run, run.registry.workers[-1:])


def many_paused(run: Run) -> Figures:
    warm_up(run)
    return _pause(
        run, run.random.sample(run.registry.workers, max(1, len(run.registry.workers) // 6))
    )


def _pause(run: Run, sleepers: list[str]) -> Figures:
    absences = [run.registry.send_away(name, "paused") for name in sleepers]
    run.each(sleepers, run.cluster.pause)
    run.publish()
    for _ in range(MISSED_VERSIONS - 1):
        run.publish("missed", rest=False)
    run.each(sleepers, run.resume)
    meanwhile = _publish_until(run, "waking", lambda: not run.registry.returning())
    run.publish()
    figures: Figures = {"missed_versions": MISSED_VERSIONS}
    figures |= report.returns(run, absences) | meanwhile
    again_s = figures["until_serving_s"]["worst"]
    return {"paused": figures, "limits": {"serving_again_s": limit(again_s, 30)}}


def for_cut_off(profile: Profile) -> Profile:
    """A keyframe is compacted, and sent, just as the link comes back."""
    quiet = undisturbed(profile)
    last = quiet.versions + VERSIONS_CUT_OFF
    return quiet.with_settings(keyframe_every=last - 1, send_keyframe_every=last)


def cut_off(run: Run, *, rest: bool = False) -> Figures:
    """With `rest`, the trainer keeps its usual pace. Without, it hurries through the outage."""
    network, region = run.cluster.network, run.cluster.regions[-1]
    if not isinstance(network, Namespaces):
        raise BadConfig("this scenario needs network namespaces: run it as root")
    warm_up(run)
    absences = [run.registry.send_away(name, "cut off") for name in _last_region(run)]
    network.cut(region)
    for _ in range(VERSIONS_CUT_OFF):
        run.publish("missed", rest=rest)
    network.heal(region)
    for name in _last_region(run):
        run.registry.let_back(name)
    meanwhile = _publish_until(run, "healing", lambda: not run.registry.returning())
    run.publish("healed")
    figures = report.returns(run, absences) | meanwhile
    again_s = figures["until_serving_s"]["worst"]
    return {"cut_off": figures, "limits": {"serving_again_s": limit(again_s, 30)}}


def join(run: Run) -> Figures:
    warm_up(run)
    region = _last_region(run)
    return _joins(
        {
            "one_beside_others": _join(run, "one beside others", region[-1:], gone=region[-1:]),
            "one_alone": _join(run, "one alone", region[-1:], gone=region),
            "all_at_once": _join(run, "all at once", region, gone=region),
        }
    )


def for_crowd(profile: Profile) -> Profile:
    one_region = profile.round_trips_s[-1:]
    return replace(undisturbed(profile), round_trips_s=one_region, workers=2 * profile.workers)


def crowd(run: Run) -> Figures:
    warm_up(run)
    half = run.random.sample(run.registry.workers, len(run.registry.workers) // 2)
    return _joins({"all_beside_others": _join(run, "all beside others", half, gone=half)})


def relay_disks(run: Run) -> Figures:
    """The workers still hold the head, so nothing need cross again, even for a new one."""
    warm_up(run)
    cluster, last = run.cluster, run.head + VERSIONS_AFTER_A_LOSS
    relays = [relay.name for relay in cluster.cluster.relays_of(cluster.regions[-1])]
    run.each(relays, cluster.wipe)
    run.each(relays, run.start)
    afterwards = _publish_until(run, "new relays", lambda: run.head >= last)
    new_worker = _last_region(run)[-1:]
    figures = _joins({"after_the_loss": _join(run, "a new worker", new_worker, gone=new_worker)})
    figures["limits"]["time_to_fleet_with_new_relays_s"] = limit(
        afterwards["others_s"]["worst"], 30
    )
    return {"relay_disks": afterwards, **figures}


def _join(run: Run, cause: str, new: list[str], gone: list[str]) -> Figures:
    """`gone` are lost. Once the fleet has had a version without them, `new` start together."""
    for name in gone:
        run.registry.send_away(name, "lost")
    run.each(gone, run.cluster.wipe)
    run.publish("after a loss")
    absences = [run.registry.send_away(name, cause) for name in new]
    run.each(new, run.start)
    meanwhile = _publish_until(run, cause, lambda: not run.registry.returning())
    run.wait_for(new, run.head)
    run.publish("after a join")  # which checks their bytes
    return report.returns(run, absences) | meanwhile


def _joins(cases: dict[str, Figures]) -> Figures:
    limits: Figures = {}
    for name, case in cases.items():
        limits |= report.join_limits(name, case)
        limits[f"{name}_others_s"] = limit(case["others_s"]["worst"], 30)
        limits[f"{name}_link_bytes_ratio"] = limit(case["link_bytes_ratio"], 1.1)
    return {"joins": cases, "limits": limits}


def _publish_until(run: Run, event: str, condition: Callable[[], bool]) -> Figures:
    """What everyone else sees meanwhile, and what the last region's link carries."""
    before, region = run.read_counters(), run.cluster.regions[-1]
    rounds = [run.publish(event), *run.publish_until(condition, event)]
    link_bytes = report.busy_link_bytes(run, run.read_counters() - before)[region]
    version_bytes = sum(each.published.size_bytes for each in rounds)
    return {
        "versions_meanwhile": len(rounds),
        "others_s": report.spread(each.time_to_fleet_s for each in rounds),
        "link_bytes_beyond_versions": link_bytes - version_bytes,
        "link_bytes_ratio": link_bytes / version_bytes,
    }


def _last_region(run: Run) -> list[str]:
    """Its workers. It has the longest link."""
    return run.workers_of(run.cluster.regions[-1])
