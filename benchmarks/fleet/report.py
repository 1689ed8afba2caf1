"""Turns a run into its figures.

Unless they say otherwise they leave out version 1, and the versions that a scenario did something
to. Those count towards exactness, rollouts, memory and disk.
"""

import os
import platform
import re
import statistics
import subprocess
from collections import Counter
from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path
from typing import Any

from benchmarks.fleet import timeline
from benchmarks.fleet.gauges import Counters
from benchmarks.fleet.load import Rollout
from benchmarks.fleet.registry import Absence
from benchmarks.fleet.run import Round, Run
from weightrelay.protocol.retention import is_sent

Figures = dict[str, Any]

MB = 1_000_000
MOST_WORKERS_LISTED = 30


def figures(run: Run, of_scenario: Figures) -> Figures:
    owed = owed_an_answer(run)
    versions = [_version(run, each, owed) for each in run.rounds]
    healthy = [version for version in versions if not version["event"]]
    near_keyframe = {each.published.number for each in _near_a_sent_keyframe(run)}
    deltas_alone = [v for v in healthy if v["version"] not in near_keyframe]
    rollouts = _rollouts(owed)
    result = {
        "time_to_fleet_s": spread(version["time_to_fleet_s"] for version in healthy),
        "timeline_s": {
            "median": timeline.median(version["timeline_s"] for version in healthy),
            "worst": max(healthy, key=lambda version: version["time_to_fleet_s"])["timeline_s"],
        },
        "time_to_worker_s": percentiles(
            s for each in run.rounds if not each.event for s in _times_to_worker_s(each).values()
        ),
        "link_bytes_ratio": max(version["link_bytes_ratio"] for version in deltas_alone),
        "link_copies": max(version["link_copies"] for version in healthy),
        "all_exact": all(version["exact"] for version in versions) and not rollouts["wrong"],
        "publish_blocking_s": spread(version["publish_blocking_s"] for version in healthy),
        "serving_pause_s": {
            "swap": max(version["swap_pause_s"] for version in healthy),
            "slowest_short_rollout": max(v["slowest_short_rollout_s"] for v in healthy),
        },
        "version_bytes": spread(version["size_bytes"] for version in healthy),
        "model_bytes": run.source.weights.capacity_bytes,
        "link_bytes_ratio_down": max(v["link_bytes_ratio_down"] for v in deltas_alone),
        "link_bytes_ratio_with_idle": max(v["link_bytes_ratio_with_idle"] for v in deltas_alone),
        "idle_link_bytes_per_s": _idle_bytes_per_s(run),
        "link_requests": {
            "per_version": spread(version["link_requests"] for version in deltas_alone),
            "idle_per_s": _idle_requests_per_s(run),
        },
        "relay_copies": {
            count: spread(max(v["relay_copies"][count].values(), default=0) for v in deltas_alone)
            for count in ("on_nic", "served")
        },
        "keyframe": versions[0],
        "sent_keyframes": _sent_keyframes(run),
        "rollouts": rollouts,
        "roles": _roles(run),
    }
    limits = _limits(run, result) | of_scenario.get("limits", {})
    within = result["all_exact"] and all(limit["met"] for limit in limits.values())
    return result | of_scenario | {"limits": limits, "within_limits": within, "versions": versions}


def machine() -> Figures:
    cpu = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    return {
        "cpu": cpu[1] if cpu else platform.machine(),
        "cores": os.cpu_count(),
        "memory_bytes": os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"),
        "load_at_start": os.getloadavg()[0],
        "kernel": platform.release(),
        "python": platform.python_version(),
        "commit": subprocess.getoutput("git describe --always --dirty 2>/dev/null"),
    }


def spread(values: Iterable[float]) -> Figures:
    ordered = sorted(values)
    return {"median": statistics.median(ordered), "worst": ordered[-1]}


def percentiles(values: Iterable[float]) -> Figures:
    ordered = sorted(values)
    ranks = {"p50": len(ordered) // 2, "p99": len(ordered) * 99 // 100, "worst": -1}
    return {name: ordered[rank] for name, rank in ranks.items()}


def limit(value: float, most: float) -> Figures:
    return {"value": value, "limit": most, "met": value <= most}


def returns(run: Run, absences: list[Absence]) -> Figures:
    """How long these workers took to serve, and from then to reach what was then the head."""

    def to_head_s(absence: Absence) -> float:
        head = sum(each.published.called_at < absence.serving_at for each in run.rounds)
        return max(run.registry.serving_since(absence.worker, head) - absence.serving_at, 0)

    return {
        "workers": len(absences),
        "until_serving_s": percentiles(absence.return_s for absence in absences),
        "from_then_to_the_head_s": percentiles(map(to_head_s, absences)),
    }


def join_limits(name: str, joins: Figures) -> Figures:
    return {
        f"{name}_until_serving_s": limit(joins["until_serving_s"]["worst"], 90),
        f"{name}_from_then_to_the_head_s": limit(joins["from_then_to_the_head_s"]["worst"], 30),
    }


def busy_link_bytes(run: Run, spent: Counters) -> dict[str, float]:
    """By region: both directions, less what the link would have carried anyway."""
    idle = _idle_bytes_per_s(run)
    return {region: spent.link_bytes(region) - idle[region] * spent.time_s for region in idle}


def owed_an_answer(run: Run) -> list[Rollout]:
    """A worker that is away need not answer, but may never answer wrongly."""
    return [
        r
        for r in run.load.rollouts.copy()
        if r.outcome not in ("refused", "failed")
        or not run.registry.excuses(r.worker, r.sent_at, r.answered_at)
    ]


def _version(run: Run, each: Round, owed: list[Rollout]) -> Figures:
    published, spent, times_s = each.published, each.spent, _times_to_worker_s(each)
    start, end = published.called_at, published.called_at + each.time_to_fleet_s
    shorts = [
        r.answered_at - r.sent_at
        for r in owed
        if start < r.answered_at and r.sent_at < end and not r.long and r.worker in times_s
    ]
    regions, size_bytes = run.cluster.regions, published.size_bytes
    requests = sum(spent.link_requests.values()) / len(regions)
    return {
        "version": published.number,
        "hash": published.hash,
        "event": each.event,
        "during_keyframe": _carries_a_keyframe(each),
        "changed": each.changed,
        "size_bytes": size_bytes,
        "raw_bytes": published.raw_bytes,
        "workers": len(times_s),
        "time_to_fleet_s": each.time_to_fleet_s,
        "publish_blocking_s": published.returned_at - start,
        "timeline_s": timeline.of_round(each, run.records.get(published.number)),
        "exact": not each.inexact,
        "inexact": each.inexact,
        "swap_pause_s": each.swap_pause_s,
        "slowest_short_rollout_s": max(shorts, default=0),
        **link_ratios(run, spent, size_bytes),
        "link_bytes": {"down": spent.down_bytes, "up": spent.up_bytes},
        "link_requests": requests - _idle_requests_per_s(run) * spent.time_s,  # for each region
        "relay_copies": _relay_copies(run, each),
        "round_s": spent.time_s,
        "time_to_worker_s": times_s
        if len(times_s) <= MOST_WORKERS_LISTED
        else percentiles(times_s.values()),
        "cpu_s": {
            role: max(spent.cpu_s[n] for n in names) for role, names in _by_role(run).items()
        },
        "load": each.load,
    }


def link_ratios(run: Run, spent: Counters, size_bytes: int) -> dict[str, float]:
    """Up to the next publish, in the worst region."""
    regions = run.cluster.regions
    counts = {
        "link_bytes_ratio": busy_link_bytes(run, spent).values(),
        "link_bytes_ratio_down": [_busy_down_bytes(run, spent, region) for region in regions],
        "link_bytes_ratio_with_idle": [spent.link_bytes(region) for region in regions],
        # The relays' own count, which no keyframe blurs.
        "link_copies": [_of_region(run, spent.delta_bytes, region) for region in regions],
    }
    return {name: max(by_region) / size_bytes for name, by_region in counts.items()}


def _busy_down_bytes(run: Run, spent: Counters, region: str) -> float:
    idle = min(spell.down_bytes[region] / spell.time_s for spell in run.idle)
    return spent.down_bytes[region] - idle * spent.time_s


def _times_to_worker_s(each: Round) -> dict[str, float]:
    return {name: at - each.published.called_at for name, at in each.serving_since.items()}


def _relay_copies(run: Run, each: Round) -> Figures:
    """To workers and siblings alike. The NIC's count has headers, and is less its idle rate."""
    spent, size_bytes = each.spent, each.published.size_bytes

    def on_nic(relay: str) -> float:
        idle = min(spell.nic_sent_bytes[relay] / spell.time_s for spell in run.idle)
        return (spent.nic_sent_bytes[relay] - idle * spent.time_s) / size_bytes

    return {
        "on_nic": {relay: on_nic(relay) for relay in spent.nic_sent_bytes},
        "served": {relay: count / size_bytes for relay, count in spent.served_bytes.items()},
    }


def _carries_a_keyframe(each: Round) -> bool:
    return any(each.spent.keyframe_bytes.values())


def _near_a_sent_keyframe(run: Run) -> list[Round]:
    """Relays count a piece once it is whole, so it may have set out a round before."""
    return [
        each
        for each, following in pairwise([*run.rounds, run.rounds[-1]])
        if _carries_a_keyframe(each) or (_carries_a_keyframe(following) and _is_sending(run, each))
    ]


def _is_sending(run: Run, each: Round) -> bool:
    every = run.profile.settings.send_keyframe_every
    return is_sent(each.log, each.log.keyframes[-1].version, every)


def _sent_keyframes(run: Run) -> Figures | None:
    """Sizes are the log's and link bytes the kernel's, so a crossing rests on no relay's word."""
    sizes = {
        each.log.keyframes[-1].version: each.log.keyframes[-1].size_bytes
        for each in run.rounds
        if _is_sending(run, each)
    }
    rounds = _near_a_sent_keyframe(run)
    if not (sizes and rounds):
        return None
    keyframe_bytes = sum(sizes.values())
    delta_bytes = sum(each.published.size_bytes for each in rounds)
    busy = [busy_link_bytes(run, _spent_until_next(run, each)) for each in rounds]
    link_bytes = {region: sum(spent[region] for spent in busy) for region in run.cluster.regions}
    fetched_bytes = [_of_region(run, run.totals.keyframe_bytes, region) for region in link_bytes]
    during = [each for each in rounds if _carries_a_keyframe(each)]
    return {
        "of_versions": list(sizes),
        "size_bytes": keyframe_bytes,
        "during_versions": [each.published.number for each in during],
        "time_to_fleet_s": spread(each.time_to_fleet_s for each in during),
        "link_bytes_beyond_deltas": {region: n - delta_bytes for region, n in link_bytes.items()},
        "link_bytes_ratio": max(link_bytes.values()) / (keyframe_bytes + delta_bytes),
        "crossed": min(link_bytes.values()) >= keyframe_bytes + delta_bytes
        and min(fetched_bytes) >= keyframe_bytes,
    }


def _spent_until_next(run: Run, each: Round) -> Counters:
    """Reading the counters leaves a gap between rounds, in which a keyframe goes on crossing."""
    following = run.rounds[each.published.number :]
    return following[0].before - each.before if following else each.spent


def _of_region(run: Run, by_relay: dict[str, float], region: str) -> float:
    return sum(by_relay[relay.name] for relay in run.cluster.cluster.relays_of(region))


def _idle_bytes_per_s(run: Run) -> dict[str, float]:
    """Takes the quieter spell, so that a late transfer is never excused as idle traffic."""
    return {
        region: min(spell.link_bytes(region) / spell.time_s for spell in run.idle)
        for region in run.cluster.regions
    }


def _idle_requests_per_s(run: Run) -> float:
    """For each region."""
    least = min(sum(spell.link_requests.values()) / spell.time_s for spell in run.idle)
    return least / len(run.cluster.regions)


def _rollouts(rollouts: list[Rollout]) -> Figures:
    counts = Counter(rollout.outcome for rollout in rollouts)
    return {
        "total": len(rollouts),
        "long": sum(rollout.long for rollout in rollouts),
        **{name: counts[name] for name in ("finished", "unfinished", "refused", "failed", "wrong")},
        "refused_share": counts["refused"] / len(rollouts),
    }


def _by_role(run: Run) -> dict[str, list[str]]:
    roles: dict[str, list[str]] = {}
    for name, meter in run.usage.meters.items():
        roles.setdefault(meter.role, []).append(name)
    return roles


def _roles(run: Run) -> Figures:
    """The worst process of each role. Memory and disk are peaks of the whole run, version 1 too."""
    meters, idle = run.usage.meters, run.idle[-1]
    healthy = [each.spent for each in run.rounds if not each.event]
    return {
        role: {
            "peak_memory_bytes": max(meters[name].peak_memory_bytes for name in names),
            "peak_disk_bytes": max(meters[name].peak_disk_bytes for name in names),
            "cpu_s_per_version": max(
                statistics.fmean(spent.cpu_s[name] for spent in healthy) for name in names
            ),
            "idle_cpu_share": max(idle.cpu_s[name] / idle.time_s for name in names),
        }
        for role, names in _by_role(run).items()
    }


def _limits(run: Run, result: Figures) -> Figures:
    """They are promised at 3% changed."""
    model_bytes, time_s = result["model_bytes"], result["time_to_fleet_s"]
    memory = {role: used["peak_memory_bytes"] for role, used in result["roles"].items()}
    rows = {
        "time_to_fleet_s": (time_s["worst"], 30),
        "link_bytes_ratio": (result["link_bytes_ratio"], 1.1),
        "link_copies": (result["link_copies"], 1.1),
        "relay_copies": (result["relay_copies"]["served"]["worst"], 4),
        "worker_memory_bytes": (memory["worker"], round(2.1 * model_bytes) + 200 * MB),
        "publisher_extra_memory_bytes": (memory["trainer"], round(1.1 * model_bytes) + 200 * MB),
        "store_memory_bytes": (memory["store"], 500 * MB),
        "relay_memory_bytes": (memory["relay"], 500 * MB),
    }
    if run.head >= 2 * run.profile.settings.send_keyframe_every:
        sent = result["sent_keyframes"]
        rows["keyframes_that_did_not_cross"] = (int(not (sent and sent["crossed"])), 0)
    if most := run.profile.worst_over_median:
        rows["worst_time_over_median"] = (time_s["worst"] / time_s["median"], most)
    return {name: limit(*pair) for name, pair in rows.items()}
