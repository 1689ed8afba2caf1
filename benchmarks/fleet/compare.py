"""Adds the peers, the stages and their ratios to a result: `python -m benchmarks.fleet.compare`.

The result says what to repeat, so this can come long after the run, and one part at a time.
"""

import json
import math
import os
from collections.abc import Callable, Sequence
from operator import ge, le
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from benchmarks import command
from benchmarks.fleet import report, stages
from benchmarks.fleet.conditions import Conditions, Skipped
from benchmarks.fleet.peers import baseline, full_weights, xor_zstd
from benchmarks.fleet.profiles import PROFILES
from benchmarks.fleet.report import Figures
from weightrelay.errors import BadConfig, Unavailable

PEERS: dict[str, Callable[[Conditions], Figures]] = {
    "xor_zstd": xor_zstd.measure,
    "baseline": baseline.measure,
    "shardcast": full_weights.measure,
}
PARTS = ("stages", *PEERS)
HELP = f"Any of {', '.join(PARTS)}, with commas; or all; or none."
VERSIONS = 3
HOPED_TIME_TO_FLEET_S = 5.0
# None of the peers' workers forward. With hundreds to a relay, only its NIC would be measured.
MAX_FAN_OUT = 30
TARGETS = {
    "standin": [
        ("faster_than_full_weights_at_line_rate", ge, 25),
        ("faster_than_shardcast", ge, 25),
        ("faster_than_xor_zstd", ge, 4),
        ("median_less_two_round_trips_over_slowest_stage", le, 1.3),
    ],
    "slice": [
        ("share_of_codec_speed", ge, 0.7),
        ("encode_s_at_140_gb", le, 15),
        ("apply_s_at_140_gb", le, 15),
    ],
}
_ALIKE = ("size_bytes", "link_bits_per_s", "round_trips_s", "relays", "workers", "cores")


def main(
    path: Annotated[Path, Argument(help="A results/fleet-PROFILE.json, which is rewritten.")],
    only: Annotated[str, Option(help=HELP)] = "all",
    versions: Annotated[int, Option(min=1, help="Timed, after the first.")] = VERSIONS,
    reuse: Annotated[Path | None, Option(help="Take peers from a result of the same seed.")] = None,
) -> None:
    """Measures the peers and the stages on the links, cores and data of a finished run."""
    result = add(path, only, versions, reuse)
    print(*summary(result), sep="\n")
    raise typer.Exit(0 if peers_are_exact(result) else 1)


def choose(text: str) -> Sequence[str]:
    names = {"all": PARTS, "none": ()}.get(text, text.split(","))
    if unknown := set(names) - set(PARTS):
        raise BadConfig(f"nothing to compare with is called {unknown.pop()!r}. {HELP}")
    return names


def add(path: Path, only: str, versions: int = VERSIONS, reuse: Path | None = None) -> Figures:
    """Saves after each part, as some take many minutes."""
    result: Figures = json.loads(path.read_text())
    conditions = Conditions.of(result, versions, path.parent)
    os.sched_setaffinity(0, conditions.cores.of_harness)
    reused = _reusable(json.loads(reuse.read_text()), result) if reuse else {}
    peers = result["peers"] = result.get("peers", {}) | reused
    _save(result, path)
    for name in (name for name in choose(only) if name not in reused):
        print(f"timing {name} ...", flush=True)
        if name == "stages":
            result["stages"] = _attempt(stages.measure, conditions)
        elif only == "all" and (reason := _pointless(conditions)):
            peers[name] = {"skipped": reason}
        else:
            peers[name] = _attempt(PEERS[name], conditions)
        _save(result, path)
    return result


def peers_are_exact(result: Figures) -> bool:
    return all(peer["all_exact"] for peer in _measured(result).values())


def ratios(result: Figures) -> Figures:
    """Of medians. Each is there only if what it needs has been measured."""
    ours = result["time_to_fleet_s"]["median"]
    line_rate_s = result["model_bytes"] * 8 / result["profile"]["link_bits_per_s"]
    found = {"faster_than_full_weights_at_line_rate": line_rate_s / ours}
    for name, peer in _measured(result).items():
        found[f"faster_than_{name}"] = peer["time_to_fleet_s"]["median"] / ours
    if result.get("slowest_stage_s"):
        alone = result["stages"]
        found["median_over_slowest_stage"] = ours / result["slowest_stage_s"]
        found["median_less_two_round_trips_over_slowest_stage"] = (
            ours - 2 * max(result["profile"]["round_trips_s"])
        ) / result["slowest_stage_s"]
        found["share_of_codec_speed"] = max(alone["encode_s"], alone["apply_s"]) / ours
    return found | {"worst_over_median": result["time_to_fleet_s"]["worst"] / ours}


def hardware(result: Figures) -> Figures | None:
    """What 140 GB in 5 s needs, if threads add up and the path keeps its share of their speed."""
    if not (projected := result.get("stages", {}).get("at_140_gb")):
        return None
    stage_s = HOPED_TIME_TO_FLEET_S * min(result["ratios"]["share_of_codec_speed"], 1.0)
    return {
        "trainer_threads": math.ceil(projected["threads"] * projected["encode_s"] / stage_s),
        "worker_threads": math.ceil(projected["threads"] * projected["apply_s"] / stage_s),
        "weights_gb_per_s": stages.FULL_SIZE_BYTES / 1e9 / stage_s,
        "link_gbit_per_s": projected["size_bytes"] * 8e-9 / stage_s,
    }


def limits(result: Figures) -> Figures:
    """They are promised only for a profile's own size, links and share of changes."""
    profile, usual = result["profile"], PROFILES[result["profile"]["name"]]
    if any(profile[k] != getattr(usual, k) for k in ("size_bytes", "link_bits_per_s", "changed")):
        return {}
    projected = result.get("stages", {}).get("at_140_gb", {})
    values = result["ratios"] | {f"{key}_at_140_gb": value for key, value in projected.items()}
    return {
        name: {"value": values[name], "limit": target, "met": meets(values[name], target)}
        for name, meets, target in TARGETS.get(usual.name, [])
        if name in values
    }


def summary(result: Figures) -> list[str]:
    lines = []
    for name, peer in result.get("peers", {}).items():
        if "skipped" in peer:
            lines.append(f"{name} skipped: {peer['skipped']}")
        else:
            times = "median {median:.2f} worst {worst:.2f}".format(**peer["time_to_fleet_s"])
            lines.append(f"{name} {times}, {'exact' if peer['all_exact'] else 'WRONG'}")
    if "skipped" in (alone := result.get("stages", {})):
        lines.append(f"stages skipped: {alone['skipped']}")
    elif alone:
        times = ", ".join(f"{stage} {alone[f'{stage}_s']:.2f}" for stage in stages.STAGES)
        lines.append(f"slowest_stage_s {result['slowest_stage_s']:.2f} ({times})")
    if projected := alone.get("at_140_gb"):
        line = "projected to 140 GB, {threads} threads: encode {encode_s:.1f} apply {apply_s:.1f}"
        lines.append(line.format(**projected))
    if crowded_s := alone.get("encode_beside_workers_s"):
        lines.append(f"encode takes {crowded_s:.2f} s while this machine's workers apply")
    if needs := result.get("hardware_for_5_s"):
        lines.append(
            "140 GB in 5 s needs {trainer_threads} threads to encode and {worker_threads} on each "
            "worker, through {weights_gb_per_s:.0f} GB/s of weights, and a link of "
            "{link_gbit_per_s:.1f} Gbit/s".format(**needs)
        )
    return lines + [f"{name} {value:.2f}" for name, value in result.get("ratios", {}).items()]


def _attempt(measure: Callable[[Conditions], Figures], conditions: Conditions) -> Figures:
    machine = report.machine()
    try:
        return measure(conditions) | {"machine": machine}
    except Skipped as reason:
        return {"skipped": str(reason)}
    except Unavailable as error:
        return {"skipped": f"it failed: {error}"}


def _pointless(conditions: Conditions) -> str | None:
    profile = conditions.profile
    fan_out = profile.workers / profile.relays
    if fan_out <= MAX_FAN_OUT:
        return None
    sent_s = fan_out * profile.size_bytes * 8 / profile.nics_bits_per_s["relay"]
    return (
        f"each relay's NIC would send {fan_out:.0f} copies, which takes {sent_s:.0f} s for full "
        f"weights, and {sent_s / 100:.0f} s for each 1% of them; name this peer to run it anyway"
    )


def _reusable(other: Figures, result: Figures) -> Figures:
    def setting(each: Figures) -> list[object]:
        profile, hashes = each["profile"], [version["hash"] for version in each["versions"][:2]]
        return [*(profile[key] for key in _ALIKE), each["shaping"]["kernel"], hashes]

    if setting(other) != setting(result):
        raise BadConfig("the result to reuse had other links, cores or data: use the same seed")
    return _measured(other)


def _measured(result: Figures) -> Figures:
    return {name: peer for name, peer in result.get("peers", {}).items() if "skipped" not in peer}


def _save(result: Figures, path: Path) -> None:
    alone = result.get("stages", {})
    result["slowest_stage_s"] = alone[f"{alone['slowest']}_s"] if "slowest" in alone else None
    result["ratios"] = ratios(result)
    result["hardware_for_5_s"] = hardware(result)
    result["limits"] |= limits(result)
    met = all(limit["met"] for limit in result["limits"].values())
    result["within_limits"] = result["all_exact"] and met
    path.write_text(json.dumps(result, indent=2) + "\n")


if __name__ == "__main__":
    command.run(main)
