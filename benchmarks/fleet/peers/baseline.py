"""weightrelay as it first worked: built from the history, and run by its own benchmark.

It stores and forwards, has no TLS or signatures, and codes by planes. It is given today's shaping
and fleet, and nothing else of today's.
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
_SHAPING = [f"src/weightrelay/local/{name}.py" for name in ("delay_line", "namespaces", "netns")]
_WITH_OUR_FLEET = """
import dataclasses, runpy
from benchmarks.fleet.profiles import PROFILES
PROFILES[{name!r}] = dataclasses.replace(PROFILES[{name!r}], **{fleet!r})
runpy.run_module("benchmarks.fleet", run_name="__main__")
"""


def measure(conditions: Conditions) -> Figures:
    tree, profile = _build(conditions.folder / f"baseline-{COMMIT[:7]}"), conditions.profile
    results = conditions.folder / f"fleet-{profile.name}.logs" / "baseline"
    output = results / f"fleet-{profile.name}.json"
    output.unlink(missing_ok=True)
    for path in _SHAPING:
        shutil.copyfile(REPOSITORY / path, tree / path)
    fleet = {key: getattr(profile, key) for key in ("round_trips_s", "relays", "workers", "cores")}
    script = _WITH_OUR_FLEET.format(name=profile.name, fleet=fleet)
    command = [
        *("setpriv", "--pdeathsig", "TERM"),
        *("taskset", "--cpu-list", ",".join(map(str, conditions.all_cores))),
        *(str(tree / ".venv/bin/python"), "-c", script, f"--results={results}"),
        *_options(conditions),
    ]
    # Our environment may hold the only etcd.
    folders = os.pathsep.join([*os.get_exec_path(), str(Path(sys.executable).parent)])
    env = os.environ | {"PATH": folders, "PYTHONPATH": ""}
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
    """Its benchmark and its synthetic weights are those of its day."""
    theirs = Conditions.of(result, len(conditions.hashes), conditions.folder)
    alike = {
        "data": hashes_of(result) == conditions.hashes,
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
