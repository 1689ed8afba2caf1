"""Runs clusters side by side under seeded faults, and checks what their clients recorded."""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec

from tests.credentials import use_made_up_credentials
from tests.faults import replica_kinds
from tests.faults.calls import QUANTIZE_VARIABLE
from tests.faults.campaign import Order, Outcome
from tests.faults.history import now
from tests.faults.machines import (
    ATTACH_VARIABLE,
    BUCKET_VARIABLE,
    GATEWAY_VARIABLE,
    LASTING_VARIABLE,
    PRIVATE_MOUNTS,
    REPLICAS_VARIABLE,
    SERVERS_VARIABLE,
    provided,
)
from tests.faults.rig import CROWD_VARIABLE
from tests.faults.schedule import KINDS
from weightrelay.runtime.logging import LEVEL_VARIABLE

_CORES_PER_CLUSTER = 2


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m tests.faults", description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=1)
    add("--faults", type=int, help="by default, one of each kind")
    add("--kinds", nargs="+", choices=KINDS, metavar="KIND")
    add("--without", nargs="+", choices=KINDS, default=[], metavar="KIND")
    jobs = min(8, max(1, len(os.sched_getaffinity(0)) // _CORES_PER_CLUSTER))
    add("--jobs", type=int, default=jobs, help="how many clusters share the faults, side by side")
    add("--crowds", action="store_true", help="give every cluster one region of 14 workers")
    add("--gateway", action="store_true", help="give every worker an engine, and fail that too")
    add("--lasting", action="store_true", help="as --gateway, with servers that outlive workers")
    add("--attach", action="store_true", help="as --gateway, with readers and so two buffers")
    add("--servers", action="store_true", help="as --gateway, with three engines on each worker")
    add("--bucket", action="store_true", help="keep versions in an S3 server, and fail that too")
    add(
        "--replicas",
        action="store_true",
        help="serve from replicas of several hosts, and fail those",
    )
    add("--quantize", action="store_true", help="have the trainer publish FP8 from BF16")
    add("--only", type=int, metavar="N", help="run just the cluster of this number")
    add("--minutes", type=float, help="strike no more faults after this long")
    add("--size", default="50MB", help="of the model")
    add("--output", type=Path, default=Path("results/faults.json"))
    add("--keep", action="store_true", help="keep logs and histories even without a violation")
    options = parser.parse_args()
    options.gateway |= options.lasting or options.attach or options.servers
    if options.servers and (options.lasting or options.attach):
        parser.error("--servers goes with neither --lasting nor --attach")
    if options.replicas:
        if options.crowds or options.gateway:
            parser.error("--replicas goes with neither --crowds nor --gateway")
        options.kinds = options.kinds or [*replica_kinds.KINDS, *replica_kinds.USUAL_KINDS]
    elif replica_kinds.KINDS.keys() & set(options.kinds or ()):
        parser.error("the faults of a replica's hosts need --replicas")
    usual = [it for it in KINDS if it not in replica_kinds.KINDS and not KINDS[it].is_extra]
    usual += [it for it in KINDS if KINDS[it].needs == "servers" and options.servers]
    options.kinds = options.kinds or usual
    return options


def run_cluster(order: Order, keep: bool) -> Outcome:
    folder = Path(order.folder)
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    prefix = PRIVATE_MOUNTS if "root" in provided() else ()
    command = [sys.executable, "-m", "tests.faults.campaign", msgspec.json.encode(order).decode()]
    environment = {**os.environ, CROWD_VARIABLE: "yes" if order.is_crowd else ""}
    environment[LEVEL_VARIABLE] = "debug"  # Nothing is muted, and every swap is told.
    environment["OPENBLAS_NUM_THREADS"] = "1"  # Each client's pool would start by spinning.
    with (folder / "campaign.log").open("wb") as log:
        subprocess.run([*prefix, *command], stdout=log, stderr=log, env=environment, check=False)
    try:
        outcome = msgspec.json.decode((folder / "outcome.json").read_bytes(), type=Outcome)
    except FileNotFoundError:
        outcome = Outcome(violations=["the harness failed: see campaign.log"])
    print(
        f"{folder.name}: {len(outcome.struck)} faults, {_verdict(outcome, folder)}",
        flush=True,
    )
    outcome.violations = [f"{folder.name}: {text}" for text in outcome.violations]
    if not (outcome.violations or keep):
        shutil.rmtree(folder)
    return outcome


def _verdict(outcome: Outcome, folder: Path) -> str:
    if not outcome.violations:
        return "no violation"
    lines = [f"{len(outcome.violations)} VIOLATIONS, with logs and histories in {folder}"]
    return "\n    ".join([*lines, *outcome.violations[:8]])


def summarize(outcomes: list[Outcome], kinds: list[str]) -> dict[str, Any]:
    struck = Counter(kind for outcome in outcomes for kind in outcome.struck)
    counts = sum((Counter(outcome.counts) for outcome in outcomes), Counter[str]())
    violations = [text for outcome in outcomes for text in outcome.violations]
    recovery_s = {}
    for kind in kinds:
        if times_s := [t for outcome in outcomes for t in outcome.recovery_s.get(kind, [])]:
            median_s, worst_s = round(statistics.median(times_s), 2), round(max(times_s), 2)
            recovery_s[kind] = {"faults": struck[kind], "median": median_s, "worst": worst_s}
    return {
        "faults": struck.total(),
        "rollouts_checked": counts["rollouts"],
        "violations": len(violations),
        "recovery_s": recovery_s,
        "overlapping_pairs": sum(outcome.overlapping for outcome in outcomes),
        "counts": dict(counts),
        "unconfirmed": [text for outcome in outcomes for text in outcome.unconfirmed],
        "never_struck": [kind for kind in kinds if not struck[kind]],
        "never_checked": sorted(set.intersection(*(set(each.vacuous) for each in outcomes))),
        "violation_details": violations,
    }


def _orders(
    options: argparse.Namespace, kinds: list[str], faults: int, folder: Path, is_crowd: bool
) -> Iterator[Order]:
    """Crowds run after the small clusters, and half as many at once. Each round has its minutes."""
    own = [kind for kind in kinds if (KINDS[kind].in_crowd or options.crowds) == is_crowd]
    share = -(-faults * len(own) // len(kinds))
    jobs, noun = (max(1, options.jobs // 2), "crowd") if is_crowd else (options.jobs, "cluster")
    for index in range(min(jobs, share)):
        if options.only in (None, index):
            yield Order(
                *(options.seed, own, share, jobs, options.size, index),
                folder=str(folder / f"seed-{options.seed}-{noun}-{index}"),
                is_crowd=is_crowd,
                until_s=options.minutes and now() + 60 * options.minutes,
            )


def main() -> int:
    options, began_s = parse_arguments(), time.monotonic()
    use_made_up_credentials()
    if options.gateway:
        os.environ[GATEWAY_VARIABLE] = "yes"
    if options.attach:
        os.environ[ATTACH_VARIABLE] = "yes"
    if options.servers:
        os.environ[SERVERS_VARIABLE] = "yes"
    if options.lasting:
        os.environ[LASTING_VARIABLE] = "yes"
    if options.bucket:
        os.environ[BUCKET_VARIABLE] = "yes"
    if options.replicas:
        os.environ[REPLICAS_VARIABLE] = "yes"
    if options.quantize:
        os.environ[QUANTIZE_VARIABLE] = "yes"
    skipped = {
        k: need for k in options.kinds if (need := KINDS[k].needs) not in (None, *provided())
    }
    for need in dict.fromkeys(skipped.values()):
        print(f"Skipped, for lack of {need}: {', '.join(k for k in skipped if skipped[k] == need)}")
    kinds = [kind for kind in options.kinds if kind not in (*skipped, *options.without)]
    if not kinds:
        return 1
    faults, folder = options.faults or len(kinds), options.output.absolute().with_suffix("")
    rounds = [_orders(options, kinds, faults, folder, is_crowd) for is_crowd in (False, True)]
    command = (
        f"python -m tests.faults --seed {options.seed} --faults {faults} --jobs {options.jobs}"
        + " --crowds" * options.crowds
        + " --gateway" * options.gateway
        + " --attach" * options.attach
        + " --lasting" * options.lasting
        + " --servers" * options.servers
        + " --bucket" * options.bucket
        + " --replicas" * options.replicas
        + " --quantize" * options.quantize
    )
    print(f"{command}\nEach cluster takes about 10 s a fault. Follow them in {folder}", flush=True)
    outcomes: list[Outcome] = []
    with ThreadPoolExecutor(options.jobs) as pool:
        for orders in rounds:
            outcomes += pool.map(lambda order: run_cluster(order, options.keep), orders)
    results = summarize(outcomes, kinds)
    results |= {"skipped": skipped, "command": command, "took_s": round(time.monotonic() - began_s)}
    options.output.write_text(json.dumps(results, indent=2) + "\n")
    is_whole = options.only is None and faults >= len(kinds)
    failures = ["violations", "never_checked", *(["never_struck"] if is_whole else [])]
    for key in ("faults", "rollouts_checked", "unconfirmed", *failures):
        print(f"{key}: {results[key]}")
    return 1 if any(results[key] for key in failures) else 0


if __name__ == "__main__":
    sys.exit(main())
