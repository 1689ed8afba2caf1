"""What a real Prometheus makes of the metrics."""

import subprocess

from tests.conftest import Launch
from tests.deploy.programs import program


def promtool(*args: object, stdin: str = "") -> None:
    command = [program("promtool"), *map(str, args)]
    done = subprocess.run(command, input=stdin, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_every_role_s_metrics_follow_the_conventions(launch: Launch) -> None:
    local = launch()
    for node in local.cluster.stores:
        promtool("check", "metrics", stdin=local.probe(node.name).ask("/metrics").decode())
