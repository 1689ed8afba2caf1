"""Runs the scenarios, each in a process of its own, and judges their records. See README.md."""

import argparse
import asyncio
import json
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import zlib
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from tests.audit import (  # noqa: F401 (they add scenarios)
    ailments,
    check,
    doctored,
    incidents,
    machines,
    patches,
    replicas,
    starts,
    swaps,
    tangles,
    uses,
)
from tests.audit.rig import Rig
from tests.audit.scenarios import SCENARIOS
from tests.credentials import use_made_up_credentials

LONGEST_S = 720


def play(name, options):
    """In the scenario's own process."""
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job ignores it.
    function, _, settings = SCENARIOS[name]
    seed = zlib.crc32(f"{options.seed} {name}".encode())
    asyncio.run(
        Rig(name, seed, options.play, options.out / name, options.scale, **settings).run(function)
    )


def run(name, options):
    (out := options.out / name).mkdir(parents=True)
    began = time.monotonic()
    with (
        tempfile.TemporaryDirectory(prefix="audit-") as tmp,
        (out / "scenario.log").open("w") as log,
    ):
        # In a mount namespace of its own, so that no disk image stays mounted however it ends.
        command = [
            "unshare",
            "--mount",
            sys.executable,
            "-m",
            "tests.audit",
            name,
            "--play",
            tmp,
            "--seed",
            options.seed,
            "--out",
            options.out,
            "--scale",
            options.scale,
        ]
        with subprocess.Popen([*map(str, command)], stdout=log, stderr=log) as process:
            try:
                process.wait(LONGEST_S)
            except subprocess.TimeoutExpired:
                process.send_signal(signal.SIGINT)
                time.sleep(10)
                process.kill()
    print(f"ran {name} in {time.monotonic() - began:.0f} s", flush=True)


def judge(path):
    try:
        return check.judge(check.load(path))
    except Exception:
        return check.Verdict(
            path.parent.name,
            errors=[f"see scenario.log, as the record can't be judged: {traceback.format_exc(-1)}"],
        )


def report(options, jobs):
    paths = [
        options.out / name / "record.jsonl"
        for name in options.scenarios or sorted(p.name for p in options.out.glob("*/"))
    ]
    with ProcessPoolExecutor(jobs) as pool:
        verdicts = list(pool.map(judge, paths))
        tried, blind = doctored.try_all(pool, dict(zip(paths, verdicts, strict=False)))
    lines, outcomes = [], set()
    for verdict in verdicts:
        lines.append(f"{verdict.name}: {json.dumps(verdict.facts)}")
        lines += [f"    THE AUDIT FAILED: {error}" for error in verdict.errors]
    lines.append("")
    for promise, name in check.PROMISES.items():
        count = sum(v.exercised.get(promise, 0) for v in verdicts)
        found = [(v.name, b) for v in verdicts for b in v.broken.get(promise, ())]
        sure = [each for each in found if not each[1].starved]
        outcome = (
            "BROKEN"
            if sure
            else "UNSURE (the machine was starved)"
            if found
            else "held"
            if count
            else "not exercised"
        )
        outcomes.add(outcome.split()[0])
        lines.append(
            f"{promise:4}{name or '-':15}{outcome}"
            + (
                f": {len(found)} of {max(count, len(found))} cases"
                if found
                else f": {count} cases" * bool(count)
            )
        )
        for scenario in dict.fromkeys(name for name, _ in sure + found):
            mine = sorted(
                (b for name, b in found if name == scenario), key=lambda b: (b.starved, -b.by)
            )
            lines += [f"      {scenario} {b}" for b in mine[:3]] + [
                f"      {scenario}: {len(mine) - 3} more"
            ] * (len(mine) > 3)
    totals = {
        key: sum(v.facts.get(key, 0) for v in verdicts)
        for key in ("faults", "publishes", "rollouts", "pins", "statuses", "commands")
    }
    lines += [
        "",
        f"doctored records: the check failed for {len(tried) - len(blind)} of {len(tried)} promises"
        + f", and NOT for {blind}" * bool(blind),
        f"{len(verdicts)} scenarios: "
        + ", ".join(f"{count} {key}" for key, count in totals.items()),
    ]
    print("\n".join(lines))
    if not options.judge:
        (options.out / "report.txt").write_text("\n".join(lines) + "\n")
    return (
        1
        if "BROKEN" in outcomes
        else 2
        if (blind and len(paths) == len(SCENARIOS))
        or "UNSURE" in outcomes
        or any(v.errors for v in verdicts)
        else 0
    )


def main():
    use_made_up_credentials()
    parser = argparse.ArgumentParser(prog="python -m tests.audit", description=__doc__)
    parser.add_argument(
        "scenarios", nargs="*", metavar="SCENARIO", help=f"by default all: {', '.join(SCENARIOS)}"
    )
    parser.add_argument(
        "--seed", type=int, default=secrets.randbelow(10**6), help="by default a fresh one"
    )
    parser.add_argument(
        "--out",
        type=lambda path: Path(path).absolute(),
        help="a new folder for the records and logs",
    )
    parser.add_argument("--jobs", type=int, help="scenarios at once; each wants 2 GB and two cores")
    parser.add_argument(
        "--scale", type=float, default=1, help="multiplies the models' sizes and the links' rates"
    )
    parser.add_argument(
        "--judge", action="store_true", help="run nothing, and judge the records in --out again"
    )
    parser.add_argument("--play", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if unknown := set(options.scenarios) - set(SCENARIOS):
        parser.error(f"no such scenario: {', '.join(unknown)}")
    if options.play:
        return play(options.scenarios[0], options)
    jobs = options.jobs or max(1, len(os.sched_getaffinity(0)) // 3)
    if not options.judge:
        if os.geteuid():
            parser.error("network namespaces need root")
        options.out = options.out or Path(tempfile.mkdtemp(prefix="audit-out-"))
        options.scenarios = options.scenarios or list(SCENARIOS)
        print(f"seed {options.seed}, {jobs} at once, records in {options.out}", flush=True)
        with ThreadPoolExecutor(jobs) as pool:
            runs = []
            for name in sorted(options.scenarios, key=lambda name: -SCENARIOS[name][1]):
                runs.append(pool.submit(run, name, options))
                time.sleep(
                    5 * (len(runs) < min(jobs, len(options.scenarios)))
                )  # Starting a cluster is the dear part.
            try:
                for each in runs:
                    each.result()
            finally:  # after Ctrl-C
                pool.shutdown(cancel_futures=True)
    return report(options, jobs)


if __name__ == "__main__":
    sys.exit(main())
