"""weightrelay as it first worked: built from the history, and run by its own benchmark.

It stores and forwards, has no TLS or signatures, and codes by planes.
"""

import json
import math
import os
import shutil
import subprocess
import sys
from pathlib import Path

from benchmarks.fleet.conditions import Conditions, Skipped, hashes_of
from benchmarks.fleet.report import Figures
from benchmarks.fleet.trainer import REPOSITORY
from weightrelay.errors import Unavailable

COMMIT = "9cd58aa5a00bb7a9238b9365ebdbed90bfd15322"
_KEPT = ("time_to_fleet_s", "all_exact", "tls", "link_bytes_ratio", "version_bytes", "versions")


def measure(conditions: Conditions) -> Figures:
    tree, profile = _build(conditions.folder / f"baseline-{COMMIT[:7]}"), conditions.profile
    results = conditions.folder / f"fleet-{profile.name}.logs" / "baseline"
    output = results / f"fleet-{profile.name}.json"
    output.unlink(missing_ok=True)
    command = [
        *("setpriv", "--pdeathsig", "TERM"),
        *("taskset", "--cpu-list", ",".join(map(str, conditions.all_cores))),
        *(str(tree / ".venv/bin/python"), "-m", "benchmarks.fleet", f"--results={results}"),
        *_options(conditions),
    ]
    # Our environment may hold the only etcd.
    path = os.pathsep.join([*os.get_exec_path(), str(Path(sys.executable).parent)])
    env = os.environ | {"PATH": path, "PYTHONPATH": ""}
    done = subprocess.run(command, cwd=tree, env=env, capture_output=True, text=True, check=False)
    if not output.exists():
        raise Unavailable(f"its benchmark failed: {_last_line(done.stderr)}")
    result = json.loads(output.read_text())
    _check_is_alike(result, conditions)
    return {"commit": COMMIT[:7]} | {key: result[key] for key in _KEPT}


def _options(conditions: Conditions) -> list[str]:
    profile = conditions.profile
    synthetic = [f"--size={profile.size_bytes}", f"--changed={profile.changed}"]
    return [
        f"--profile={profile.name}",
        f"--seed={conditions.seed}",
        f"--versions={len(conditions.hashes)}",
        f"--link-mbit={profile.link_bits_per_s / 1e6}",
        f"--rest={profile.rest_s}",
        *([f"--replay={conditions.replay}"] if conditions.replay else synthetic),
    ]


def _check_is_alike(result: Figures, conditions: Conditions) -> None:
    """Its profiles, its synthetic weights and its shaping are those of its day."""
    theirs = Conditions.of(result, len(conditions.hashes), conditions.folder)
    alike = {
        "data": hashes_of(result) == conditions.hashes,
        "hosts": theirs.hosts == conditions.hosts,
        "round trips": theirs.profile.round_trips_s == conditions.profile.round_trips_s,
        "shaping": theirs.kernel_shaping == conditions.kernel_shaping,
        "NICs": not conditions.kernel_shaping or _nics_match(result, conditions),
        "cores": _core_counts(theirs) == _core_counts(conditions),
    }
    if different := [name for name, same in alike.items() if not same]:
        raise Skipped(f"its run differed from ours in: {', '.join(different)}")


def _nics_match(result: Figures, conditions: Conditions) -> bool:
    theirs, ours = result["shaping"].get("nics_bits_per_s", {}), conditions.profile.nics_bits_per_s
    return all(math.isclose(theirs.get(role, 0), rate) for role, rate in ours.items())


def _core_counts(conditions: Conditions) -> dict[str, int]:
    return {host: len(cores) for host, cores in conditions.cores.of_host.items()}


def _build(tree: Path) -> Path:
    if (built := tree / ".built").exists():
        return tree
    shutil.rmtree(tree, ignore_errors=True)
    tree.mkdir(parents=True)
    export = ["git", "archive", f"--output={tree}/source.tar", COMMIT]
    _run(export, REPOSITORY, f"the git history here lacks {COMMIT[:7]}")
    install = [".venv/bin/python", "-m", "pip", "install", "-q", "-c", "constraints.txt", "-e", "."]
    for step in (["tar", "-xf", "source.tar"], [sys.executable, "-m", "venv", ".venv"], install):
        _run(step, tree, "it could not be built")
    built.touch()
    return tree


def _run(command: list[str], folder: Path, meaning: str) -> None:
    try:
        subprocess.run(command, cwd=folder, capture_output=True, text=True, check=True)
    except FileNotFoundError:
        raise Skipped(f"{command[0]} is not installed") from None
    except subprocess.CalledProcessError as error:
        raise Skipped(f"{meaning}: {_last_line(error.stderr)}") from None


def _last_line(text: str) -> str:
    return text.strip().rpartition("\n")[2]
