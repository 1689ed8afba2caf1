"""A cluster's first version, from the call of `publish` until every worker serves it, with TLS.

It is held against its time on the link. Each role's loop is timed too, for each GB of the pieces.
"""

import tempfile
import time

import typer

import weightrelay
from benchmarks.fleet.profiles import NIC_LINKS
from benchmarks.link.delta import ROUND_TRIP_S, loop_s
from benchmarks.link.rig import make_synth
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.namespaces import FRAME_BYTES, Namespaces
from weightrelay.runtime.units import parse_size

PAYLOAD_BYTES = 1448  # of each frame


def main(size: str = "1GB", gbit_per_s: float = 0.5, workers: int = 2) -> None:
    """It needs root, and room for five keyframes on disk."""
    tensors, bits_per_s = make_synth(parse_size(size)).tensors, gbit_per_s * 1e9
    nics = {role: links * bits_per_s for role, links in NIC_LINKS.items()}
    network, settings = Namespaces(bits_per_s, [ROUND_TRIP_S], nics), Settings(scrub_pause_s=3600.0)
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, 1, workers, settings, network) as local,
        weightrelay.Publisher(local.config_path) as publisher,
    ):
        time.sleep(settings.min_publish_interval_s)  # Or the commit would wait for that.
        roles = {
            it.name: it.role
            for it in local.hosts.values()
            if it.role in ("store", "relay", "worker")
        }
        before_s, began_s = {name: loop_s(local.pid(name)) for name in roles}, time.monotonic()
        version = publisher.publish(tensors)
        published_s = time.monotonic() - began_s
        names = [name for name, role in roles.items() if role == "worker"]
        for name in names:
            while local.probe(name).ask_json("/status")["version"] < version.number:
                time.sleep(0.05)
        served_s = time.monotonic() - began_s
        loops = {
            it: (loop_s(local.pid(it)) - before_s[it]) * 1e9 / version.size_bytes for it in roles
        }
        for name in names:
            with weightrelay.attach(local.config_path, name).pin() as weights:
                assert all(weights.tensors[it].tobytes() == tensors[it].tobytes() for it in tensors)
    link_s = 8 * version.size_bytes * FRAME_BYTES / PAYLOAD_BYTES / bits_per_s
    print(
        f"link {link_s:.2f} s, publish {published_s:.2f} s, served {served_s:.2f} s:",
        f"{served_s / link_s:.2f} times the link; loops, s/GB:",
        *(
            f"{role} {max(s for it, s in loops.items() if roles[it] == role):.2f}"
            for role in dict.fromkeys(roles.values())
        ),
    )


if __name__ == "__main__":
    typer.run(main)
