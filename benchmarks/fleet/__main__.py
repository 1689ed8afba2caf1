import json
import os
import secrets
import shutil
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import asdict, replace
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
import typer
from typer import Option

from benchmarks import command
from benchmarks.fleet import compare, report, scenarios
from benchmarks.fleet.cores import Cores, plan_cores
from benchmarks.fleet.nursery import ClusterWithNursery
from benchmarks.fleet.profiles import PROFILES, Profile
from benchmarks.fleet.run import Run
from benchmarks.fleet.scenarios import SCENARIOS
from benchmarks.fleet.summary import summary
from benchmarks.fleet.weights import Drifting, Replay, Synthetic
from weightrelay.errors import BadConfig
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.namespaces import Namespaces, can_make_namespaces, has_netem
from weightrelay.local.network import Network, ShapedProxy
from weightrelay.local.synth_model import Precision
from weightrelay.runtime.units import parse_size

T = TypeVar("T")

UNSHAPED_CONTROL = "workers' reads of the head are unshaped; links shape everything"
WORKER_OWN_BYTES = 50_000_000  # beside its two buffers
# glibc would keep what a keyframe's pieces once needed: 20 MB a worker, and so 18 GB for 900.
FRUGAL_MALLOC = {
    "MALLOC_MMAP_THRESHOLD_": "131072",
    "MALLOC_TRIM_THRESHOLD_": "262144",
}


def main(
    name: Annotated[str, Option("--profile", help=", ".join(PROFILES))] = "standin",
    changed: Annotated[float | None, Option(help="The share of elements, as 0.03.")] = None,
    precision: Annotated[Precision | None, Option(help="By default mixed.")] = None,
    concentrated_every: Annotated[
        int | None, Option(min=0, help="Each Nth step changes only a few tensors; 0 for none.")
    ] = None,
    versions: Annotated[int | None, Option(min=2, help="The first is a keyframe.")] = None,
    seed: Annotated[int | None, Option(min=0, help="By default a fresh one.")] = None,
    replay: Annotated[Path | None, Option(help="A folder of safetensors files.")] = None,
    size: Annotated[str | None, Option(help="The model's. Links and NICs scale with it.")] = None,
    link_mbit: Annotated[float | None, Option(min=0.1, help="NICs scale with it.")] = None,
    rest: Annotated[float | None, Option(min=0.1, help="Seconds between versions.")] = None,
    workers: Annotated[int | None, Option(min=1, help="In each region.")] = None,
    regions: Annotated[int | None, Option(min=1, help="At most. The farthest stay.")] = None,
    story: Annotated[str, Option("--scenario", help=scenarios.HELP)] = "steady",
    beside: Annotated[str | None, Option("--compare", help=compare.HELP)] = None,
    bucket: Annotated[bool, Option(help="Keep versions in a local SeaweedFS.")] = False,
    results: Annotated[Path, Option(help="The nodes' disks are here too.")] = Path("results"),
) -> None:
    """Measures time-to-fleet, and writes RESULTS/fleet-PROFILE[-SCENARIO].json."""
    if replay and {size, changed, precision, concentrated_every} != {None}:
        raise BadConfig(
            "replayed files have their own size and changes:"
            " drop --size, --changed, --precision and --concentrated-every"
        )
    scenario, machine = _named(SCENARIOS, story, "scenario"), report.machine()
    profile = _override(_named(PROFILES, name, "profile"), workers=workers, bucket=bucket)
    if regions:
        profile = replace(profile, round_trips_s=profile.round_trips_s[-regions:])
    profile = scenario.adapt(profile)
    compare.choose(beside := beside or ("all" if story == "steady" else "none"))
    seed = secrets.randbits(32) if seed is None else seed
    cores = plan_cores(profile, sorted(os.sched_getaffinity(0)))
    source: Replay | Synthetic | Drifting
    if replay:
        source = Replay(replay, None)
        profile = profile.resized(source.weights.capacity_bytes)
        versions = versions or (len(source.paths) if story == "steady" else None)
    else:
        profile = _override(
            profile.resized(parse_size(size)) if size else profile,
            changed=changed,
            precision=precision,
            concentrated_every=concentrated_every,
        )
        source = scenario.source(profile, seed)
    profile = _override(
        profile, link_bits_per_s=link_mbit and link_mbit * 1e6, rest_s=rest, versions=versions
    )
    _check_memory(profile)
    network, shaping = _choose_network(profile, scenario.network)
    print(f"{name}, seed {seed}, {profile.link_bits_per_s / 1e6:.4g} Mbit/s: {shaping['method']}")

    output = results / (f"fleet-{name}.json" if story == "steady" else f"fleet-{name}-{story}.json")
    with (
        _cluster(scenario.cluster, profile, network, cores, output) as cluster,
        Run(cluster, profile, source, seed, cores.of_host["trainer"]) as run,
    ):
        of_scenario = scenario.play(run)
    result = report.figures(run, of_scenario) | {
        "scenario": story,
        "profile": msgspec.to_builtins(profile) | {"changed": None if replay else profile.changed},
        "seed": seed,
        "replay": replay and str(replay),
        "shaping": shaping,
        "tls": True,
        "cores": asdict(cores),
        "machine": machine,
    }
    output.write_text(json.dumps(result, indent=2) + "\n")
    del source, run
    result = compare.add(output, beside)
    print(f"wrote {output}", *compare.summary(result), summary(result, of_scenario), sep="\n")
    # A slow machine may miss a limit. Wrong bytes have no excuse.
    raise typer.Exit(0 if result["all_exact"] and compare.peers_are_exact(result) else 1)


def _named(choices: Mapping[str, T], name: str, kind: str) -> T:
    if name not in choices:
        raise BadConfig(f"no {kind} is called {name!r}: use {', '.join(choices)}")
    return choices[name]


def _override(profile: Profile, **values: object) -> Profile:
    given: report.Figures = {key: value for key, value in values.items() if value is not None}
    return replace(profile, **given)


def _check_memory(profile: Profile) -> None:
    """Otherwise the kernel would choose what to kill, and not only among our processes."""
    workers = profile.workers * len(profile.round_trips_s)
    needed_bytes = workers * (2 * profile.size_bytes + WORKER_OWN_BYTES)
    free_kib = Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0]
    if needed_bytes > int(free_kib) * 1024:
        raise BadConfig(
            f"{workers} workers need {needed_bytes / 1e9:.0f} GB of free memory:"
            " ask for fewer --workers, or a smaller --size"
        )


def _choose_network(profile: Profile, kind: type[Namespaces]) -> tuple[Network, report.Figures]:
    link = profile.link_bits_per_s, profile.round_trips_s
    congestion = Path("/proc/sys/net/ipv4/tcp_congestion_control").read_text().strip()
    if not can_make_namespaces():
        method = "a TCP proxy, for want of root or iproute2: no headers counted, no NICs shaped"
        return ShapedProxy(*link), {"kernel": False, "method": method}
    delay = "netem" if has_netem() and kind is Namespaces else "a userland packet delay line"
    return kind(*link, profile.nics_bits_per_s, shape_control=profile.shape_control), {
        "kernel": True,
        "method": f"namespaces, tc tbf and {delay}",
        "nics_bits_per_s": profile.nics_bits_per_s,
        "control_traffic": "shaped" if profile.shape_control else UNSHAPED_CONTROL,
        "rollouts": "unshaped, on a cable of their own",
        "first_version_speedup": profile.first_speedup,
        "congestion_control": congestion,
    }


@contextmanager
def _cluster(
    kind: type[LocalCluster], profile: Profile, network: Network, cores: Cores, output: Path
) -> Iterator[LocalCluster]:
    """Keeps the nodes' logs beside the output, however the run ends."""
    logs = output.with_suffix(".logs")
    output.unlink(missing_ok=True)  # An old result must not pass for a failed run's.
    shutil.rmtree(logs, ignore_errors=True)
    logs.mkdir(parents=True)
    os.sched_setaffinity(0, cores.of_harness)
    regions = len(profile.round_trips_s)
    if profile.frugal:
        os.environ.update(FRUGAL_MALLOC)
        kind = ClusterWithNursery if kind is LocalCluster else kind
    with tempfile.TemporaryDirectory(prefix="cluster-", dir=output.parent) as folder:
        Path(folder, "logs").symlink_to(logs.absolute())
        with kind(
            folder,
            regions,
            profile.workers,
            profile.settings,
            network,
            cores.of_host,
            profile.relays,
            bucket="local" if profile.bucket else None,
        ) as cluster:
            yield cluster


if __name__ == "__main__":
    command.run(main)
