"""Sums results of the scenario `tail`, and explains each version that took over twice the median.

python -m benchmarks.fleet.slowest RESULT... [--page N]
"""

import json
import statistics
from collections import Counter, defaultdict
from pathlib import Path
from string import ascii_lowercase
from typing import Annotated

from typer import Option

from benchmarks import command
from benchmarks.fleet.report import MB, Figures, percentiles
from weightrelay.protocol.reports import charged

MAY_ADD_S = {"kill": 3.0, "freeze": 7.0}
PAGE_CHARACTERS = 1800


def main(
    paths: list[Path],
    page: Annotated[int, Option(min=0, help="0 is the summary. The rest list versions.")] = 0,
) -> None:
    results = [json.loads(path.read_text()) for path in paths]
    print(pages(results)[page - 1] if page else summary(results))


def summary(results: list[Figures]) -> str:
    versions, profile = _versions(results), results[0]["profile"]
    times_s = percentiles(it["time_to_fleet_s"] for it in versions)
    slow = [it for it in versions if it["time_to_fleet_s"] > 2 * times_s["p50"]]
    rollouts = {
        name: sum(result["rollouts"][name] for result in results)
        for name in ("total", "wrong", "failed", "refused")
    }
    joins_s = [join_s for result in results for join_s in result["tail_joins_s"]]
    lines = [
        f"{len(results)} runs of {results[0]['model_bytes'] / 1e9:.2g} GB,"
        f" {profile['workers']} workers x {len(profile['round_trips_s'])} regions,"
        f" {profile['link_bits_per_s'] / 1e6:.0f} Mbit/s, {max(profile['round_trips_s']):g} s,"
        f" lease {profile['settings']['lease_s']:g} s, a version each"
        f" {statistics.median(it['round_s'] for it in versions):.1f} s, of"
        f" {statistics.median(it['size_bytes'] for it in versions) / MB:.1f} MB",
        "all_exact {}; rollouts {total}: {wrong} wrong, {failed} failed, {refused} refused".format(
            all(result["all_exact"] for result in results), **rollouts
        ),
        "peak MB: " + ", ".join(_peak_memory(results, role) for role in results[0]["roles"]),
        f"{len(joins_s)} joins, the longest {max(joins_s, default=0):.0f} s",
        "count median/worst by condition: " + "; ".join(_by_condition(versions)),
        "faults add: " + "; ".join(_by_fault(versions)),
        f"{len(slow)} over twice the median, {len(pages(results))} pages: "
        + ", ".join(f"{n} {cause}" for cause, n in Counter(map(_cause, slow)).most_common(8)),
        "{} versions: median {p50:.2f} p99 {p99:.2f} worst {worst:.2f}".format(
            len(versions), **times_s
        ),
    ]
    return "\n".join(lines)


def pages(results: list[Figures]) -> list[str]:
    """Lists the versions that took over twice the median, the slowest first. Each has the stages
    that took longest, as `weightrelay explain` charges them."""
    versions = sorted(_versions(results), key=lambda it: -it["time_to_fleet_s"])
    median_s = percentiles(it["time_to_fleet_s"] for it in versions)["p50"]
    texts = [""]
    for it in (it for it in versions if it["time_to_fleet_s"] > 2 * median_s):
        took_s = charged(it["timeline_s"])
        longest = sorted(took_s, key=took_s.__getitem__)[-3:]
        stages = " ".join(f"{name} {s:.1f}" for name, s in took_s.items() if name in longest)
        line = (
            f"{it['name']} {it['time_to_fleet_s']:.1f}s {it['size_bytes'] / MB:.0f}MB"
            f" x{it['link_copies']:.2f} [{','.join(it['beside'])}] {stages}\n"
        )
        if len(texts[-1] + line) > PAGE_CHARACTERS:
            texts.append("")
        texts[-1] += line
    return texts


def _versions(results: list[Figures]) -> list[Figures]:
    return [
        result["versions"][row["version"] - 1] | row | {"name": f"{letter}{row['version']}"}
        for letter, result in zip(ascii_lowercase, results, strict=False)
        for row in result["tail"]
    ]


def _peak_memory(results: list[Figures], role: str) -> str:
    return f"{role} {max(it['roles'][role]['peak_memory_bytes'] for it in results) / MB:.0f}"


def _cause(version: Figures) -> str:
    return str(next(iter(version["beside"]), "nothing"))


def _by_condition(versions: list[Figures]) -> list[str]:
    """A version with no fault counts under each of its conditions."""
    times_s = defaultdict[str, list[float]](list)
    for it in versions:
        if not it["victim"]:
            for name in it["beside"] or ["calm"]:
                times_s[name].append(it["time_to_fleet_s"])
    return [
        f"{name} {len(each)} {statistics.median(each):.1f}/{max(each):.1f}"
        for name, each in sorted(times_s.items())
    ]


def _by_fault(versions: list[Figures]) -> list[str]:
    """Each fault is compared with the median of the usual steps on a quiet link."""
    usual_s = statistics.median(it["time_to_fleet_s"] for it in versions if not it["event"])
    added_s = defaultdict[str, list[float]](list)
    for it in versions:
        if it["victim"]:
            added_s[it["event"]].append(it["time_to_fleet_s"] - usual_s)
    return [
        f"{name} {' '.join(f'{s:.1f}' for s in each)}"
        + (" MISSED" if max(each) > MAY_ADD_S[name.split()[0]] else "")
        for name, each in sorted(added_s.items())
    ]


if __name__ == "__main__":
    command.run(main)
