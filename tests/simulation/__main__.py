"""Runs seeded fault schedules on virtual time, and writes results/simulation.json."""

import argparse
import json
import os
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

from tests.simulation.mutations import MUTATIONS, hunt
from tests.simulation.runs import TIERS, run

_CAMPAIGN = [
    *("protocol:100000", "protocol:100:900", "roles:2000"),
    *("service:300", "ambush:200", "roles:2:900"),
    *("crowd:500", "peer:300", "hostile:100", "amnesia:300", "resumes:300", "keeps:300"),
    *("replicas:1000", "stages:300", "replicas:50:30", "stages:50:30"),
    *("patches:1000", "loads:300", "hosts:1000", "laggards:300"),
]


def main() -> int:
    parser = argparse.ArgumentParser("make simulate ARGS=", description=__doc__)
    parser.add_argument(
        "runs",
        nargs="*",
        default=_CAMPAIGN,
        metavar="TIER:SCHEDULES[:WORKERS]",
        help=f"the tiers are {', '.join(TIERS)}; by default: {' '.join(_CAMPAIGN)}",
    )
    parser.add_argument("--seed", type=int, default=0, help="the first of each run")
    parser.add_argument("--jobs", type=int, default=min(8, len(os.sched_getaffinity(0))))
    parser.add_argument("--stop", action="store_true", help="end a run at its first violation")
    parser.add_argument("--mutations", action="store_true", help="hunt for planted bugs instead")
    parser.add_argument("--output", type=Path)
    options = parser.parse_args()

    if options.mutations:
        results = _hunt_all(options.jobs)
    else:
        runs = [_run(spec, options.seed, options.jobs, stop=options.stop) for spec in options.runs]
        totals = {key: sum(each[key] for each in runs) for key in ("schedules", "violations")}
        results = {**totals, "jobs": options.jobs, "runs": runs}
    name = "simulation-mutations" if options.mutations else "simulation"
    output = options.output or Path(f"results/{name}.json")
    output.parent.mkdir(exist_ok=True)
    output.write_text(json.dumps(results, indent=2) + "\n")
    return 1 if results.get("violations") or results.get("missed") else 0


def _run(spec: str, first_seed: int, jobs: int, *, stop: bool) -> dict[str, Any]:
    tier, count, *size = spec.split(":")
    workers, began_s = int(size[0]) if size else None, time.monotonic()
    counts, failures, schedules = Counter[str](), [], 0
    for outcome in run(tier, range(first_seed, first_seed + int(count)), workers, jobs):
        schedules += 1
        counts += outcome.counts
        if outcome.violation:
            failures.append({"seed": outcome.seed, "violation": outcome.violation})
            again = ":".join([tier, "1", *size])
            command = f"make simulate ARGS='{again} --seed {outcome.seed}'"
            print(f"{outcome.violation}\n  {command}", flush=True)
            if stop:
                break
    wall_s = time.monotonic() - began_s
    print(
        f"{spec}: {len(failures)} violations in {schedules} schedules, {wall_s:.0f} s", flush=True
    )
    return {
        "tier": tier,
        "workers": workers or "drawn",
        "first_seed": first_seed,
        "schedules": schedules,
        "violations": len(failures),
        "wall_s": round(wall_s, 1),
        "schedules_per_minute": round(60 * schedules / wall_s, 1),
        "counts": dict(sorted(counts.items())),
        "failures": failures[:100],
    }


def _hunt_all(jobs: int) -> dict[str, Any]:
    hunts = []
    for mutation in MUTATIONS:
        caught = hunt(mutation, jobs)
        print(f"{mutation.name}: {caught or 'MISSED'}", flush=True)
        hunts.append({"mutation": mutation.name, "tier": mutation.tier, "caught": caught})
    return {"missed": sum(not each["caught"] for each in hunts), "mutations": hunts}


if __name__ == "__main__":
    sys.exit(main())
