"""What TLS and signatures cost: the same versions through the same cluster, with and without."""

import secrets
import statistics
import tempfile
import time
from collections import defaultdict
from contextlib import closing

import typer

import weightrelay
from benchmarks.process import process_cpu_s
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.synth import Synth
from weightrelay.machine.probe import Probe
from weightrelay.runtime.units import parse_size

WORKER = "us-worker-1"
ROLES = ("store", "relay", "worker")
ROLLOUTS = 200


def main(size: str = "400MB", repeats: int = 3) -> None:
    figures: dict[str, dict[bool, list[float]]] = defaultdict(lambda: defaultdict(list))
    for seed in (secrets.randbits(32) for _ in range(repeats)):
        for tls in (False, True):
            for name, figure in measure(Synth(parse_size(size), 0.03, seed), tls).items():
                figures[name][tls].append(figure)
    print("| Median (range) | Plain | TLS |\n|---|---|---|")
    for name, by_tls in figures.items():
        cells = (f"{statistics.median(v):.2f} ({min(v):.2f}-{max(v):.2f})" for v in by_tls.values())
        print(f"| {name} | {' | '.join(cells)} |")


def measure(synth: Synth, tls: bool) -> dict[str, float]:
    figures = {}
    settings = Settings(cutoff_s=3.0, scrub_pause_s=1000.0)
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, 1, 1, settings, relays=1, tls=tls) as local,
        weightrelay.Publisher(local.config_path) as publisher,
    ):
        for kind in ("keyframe", "delta"):
            synth.step()
            time.sleep(2 * settings.min_publish_interval_s)
            before_s, began_s = cpu_s(local), time.monotonic()
            version = publisher.publish(synth.tensors)
            local.wait_for_version(version.number)
            figures[f"{kind}: time-to-fleet, s"] = time.monotonic() - began_s
            assert local.status(WORKER)["hash"] == version.hash
            for role, after_s in cpu_s(local).items():
                figures[f"{kind}: CPU of all {role}s, s"] = after_s - before_s[role]
        figures["rollout on an open connection, ms"] = rollout_ms(local, reconnect=False)
        figures["rollout on a new connection, ms"] = rollout_ms(local, reconnect=True)
    return figures


def cpu_s(local: LocalCluster) -> dict[str, float]:
    used_s = {name: process_cpu_s(local.pid(name)) for name in local.names}
    return {role: sum(used_s[name] for name in used_s if role in name) for role in ROLES}


def rollout_ms(local: LocalCluster, *, reconnect: bool) -> float:
    tls, headers = local.rollout_credentials()
    times_s = []
    with closing(Probe(local.address(WORKER), tls).connect(30)) as connection:
        for _ in range(ROLLOUTS):
            began_s = time.monotonic()
            connection.request("POST", "/rollout", b'{"prompt": "hi", "max_tokens": 1}', headers)
            reply = connection.getresponse()
            assert reply.read() and reply.status == 200
            times_s.append(time.monotonic() - began_s)
            if reconnect:
                connection.close()
    return 1000 * statistics.median(times_s)


if __name__ == "__main__":
    typer.run(main)
