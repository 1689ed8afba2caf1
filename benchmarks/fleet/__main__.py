import json
import os
import secrets
import shutil
import signal
import sys
import tempfile
from dataclasses import asdict, replace
from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from benchmarks.fleet import compare, report
from benchmarks.fleet.cores import Cores, plan_cores
from benchmarks.fleet.faults import FAULTS, Fault
from benchmarks.fleet.profiles import PROFILES, Profile
from benchmarks.fleet.run import Record, Run
from benchmarks.fleet.weights import Replay, Synthetic
from weightrelay.errors import BadConfig, WeightRelayError
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.namespaces import Namespaces, can_make_namespaces, has_netem
from weightrelay.local.network import Network, ShapedProxy
from weightrelay.local.units import parse_size


def main(
    name: Annotated[str, Option("--profile", help=", ".join(PROFILES))] = "standin",
    changed: Annotated[float | None, Option(help="The share of elements, as 0.03.")] = None,
    versions: Annotated[int | None, Option(min=2, help="The first is a keyframe.")] = None,
    seed: Annotated[int | None, Option(min=0, help="By default a fresh one.")] = None,
    replay: Annotated[Path | None, Option(help="A folder of safetensors files.")] = None,
    size: Annotated[str | None, Option(help="The model's. Links and NICs scale with it.")] = None,
    link_mbit: Annotated[float | None, Option(min=0.1, help="NICs scale with it.")] = None,
    rest: Annotated[float | None, Option(min=0.1, help="Seconds between versions.")] = None,
    faults: Annotated[bool, Option("--faults", help="Then a version for each fault.")] = False,
    beside: Annotated[str | None, Option("--compare", help=compare.HELP)] = None,
    results: Annotated[Path, Option(help="The nodes' disks are here too.")] = Path("results"),
) -> None:
    """Measures time-to-fleet, and writes RESULTS/fleet-PROFILE[-faults].json."""
    if name not in PROFILES:
        raise BadConfig(f"no profile is called {name!r}: use {', '.join(PROFILES)}")
    if replay and (size or changed is not None):
        raise BadConfig("replayed files have their own size and changes: drop --size and --changed")
    profile, machine = PROFILES[name], report.machine()
    planned = FAULTS if faults else []
    compare.choose(beside := beside or ("none" if faults else "all"))
    seed = secrets.randbits(32) if seed is None else seed
    cores = plan_cores(profile, sorted(os.sched_getaffinity(0)))
    source: Replay | Synthetic
    if replay:
        source = Replay(replay, versions and versions + len(planned))
        profile = replace(
            profile.resized(source.weights.capacity_bytes), versions=len(source.paths)
        )
    else:
        profile = profile.resized(parse_size(size)) if size else profile
        profile = _override(
            profile, changed=changed, versions=(versions or profile.versions) + len(planned)
        )
        source = Synthetic(profile.size_bytes, profile.changed, seed, profile.versions)
    profile = _override(profile, link_bits_per_s=link_mbit and link_mbit * 1e6, rest_s=rest)
    network, shaping = _choose_network(profile)
    if faults and not (shaping["kernel"] and profile.relays > 1):
        raise BadConfig("--faults needs root, iproute2, and a profile with two relays in a region")
    if profile.versions < len(planned) + 2:
        raise BadConfig(f"--faults needs at least {len(planned) + 2} versions to replay")
    print(f"{name}, seed {seed}, {profile.link_bits_per_s / 1e6:.4g} Mbit/s: {shaping['method']}")

    output = results / (f"fleet-{name}-faults.json" if faults else f"fleet-{name}.json")
    record = _record(profile, source, seed, network, cores, planned, output)
    result = report.figures(record, source.weights.capacity_bytes) | {
        "profile": asdict(profile) | {"changed": None if replay else profile.changed},
        "seed": seed,
        "replay": replay and str(replay),
        "shaping": shaping,
        "tls": True,
        "cores": asdict(cores),
        "machine": machine,
    }
    output.write_text(json.dumps(result, indent=2) + "\n")
    del source
    result = compare.add(output, beside)
    print(f"wrote {output}", *compare.summary(result), report.summary(result), sep="\n")
    # A slow machine may miss a limit. Wrong bytes have no excuse.
    raise typer.Exit(0 if result["all_exact"] and compare.peers_are_exact(result) else 1)


def _override(profile: Profile, **values: float | None) -> Profile:
    given: report.Figures = {key: value for key, value in values.items() if value is not None}
    return replace(profile, **given)


def _choose_network(profile: Profile) -> tuple[Network, report.Figures]:
    link = profile.link_bits_per_s, profile.round_trips_s
    congestion = Path("/proc/sys/net/ipv4/tcp_congestion_control").read_text().strip()
    if not can_make_namespaces():
        method = "a TCP proxy, for want of root or iproute2: no headers counted, no NICs shaped"
        return ShapedProxy(*link), {"kernel": False, "method": method}
    delay = "netem" if has_netem() else "a userland packet delay line (no netem in this kernel)"
    return Namespaces(*link, profile.nics_bits_per_s), {
        "kernel": True,
        "method": f"namespaces, tc tbf and {delay}",
        "nics_bits_per_s": profile.nics_bits_per_s,
        "congestion_control": congestion,
    }


def _record(
    profile: Profile,
    source: Replay | Synthetic,
    seed: int,
    network: Network,
    cores: Cores,
    faults: list[Fault],
    output: Path,
) -> Record:
    """Keeps the nodes' logs beside the output, however the run ends."""
    logs = output.with_suffix(".logs")
    output.unlink(missing_ok=True)  # An old result must not pass for a failed run's.
    shutil.rmtree(logs, ignore_errors=True)
    logs.mkdir(parents=True)
    os.sched_setaffinity(0, cores.of_harness)
    regions = len(profile.round_trips_s)
    with tempfile.TemporaryDirectory(prefix="cluster-", dir=output.parent) as folder:
        Path(folder, "logs").symlink_to(logs.absolute())
        with LocalCluster(
            folder,
            regions,
            profile.workers,
            profile.settings,
            network,
            cores.of_host,
            profile.relays,
        ) as cluster:
            return Run(cluster, profile, source, seed).record(cores.of_host["trainer"], faults)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        typer.run(main)
    except WeightRelayError as error:
        sys.exit(f"benchmark: {error}")
