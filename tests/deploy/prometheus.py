"""A real Prometheus, set up for a local cluster as the sample's own comments say."""

import json
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlencode

from tests.deploy.programs import program
from tests.ports import reserved_port
from tests.waiting import wait_until
from weightrelay.local.launcher import LocalCluster
from weightrelay.machine.probe import Probe

SAMPLES = Path(__file__).parents[2] / "deploy/prometheus"

_TRAINER_JOB = "  - {job_name: weightrelay-trainer, static_configs: [{targets: ['localhost:%d']}]}"


@dataclass
class Prometheus:
    probe: Probe

    def query(self, expression: str) -> list[dict[str, str]]:
        """The labels of each series that it gives."""
        answer = json.loads(self.probe.ask("/api/v1/query?" + urlencode({"query": expression})))
        return [series["metric"] for series in answer["data"]["result"]]


@contextmanager
def watching(local: LocalCluster, trainer_port: int, every_s: int) -> Iterator[Prometheus]:
    folder = local.dir / "prometheus"
    shutil.copytree(SAMPLES, folder)
    for keys in ("trust", "prometheus"):
        shutil.copytree(local.dir / "keys" / keys, folder / "keys" / keys)
    config = folder / "prometheus.yml"
    text = config.read_text().replace("localhost:7403", local.address("monitor"))
    config.write_text(text.replace(": 15s", f": {every_s}s") + _TRAINER_JOB % trainer_port)

    probe = Probe(f"127.0.0.1:{reserved_port()}")
    options = [f"--config.file={config}", f"--storage.tsdb.path={folder / 'data'}"]
    command = [program("prometheus"), *options, f"--web.listen-address={probe.address}"]
    with (folder / "log").open("wb") as log, subprocess.Popen(command, stderr=log) as server:
        try:
            wait_until(lambda: probe.answers("/-/ready"), "Prometheus")
            yield Prometheus(probe)
        finally:
            server.kill()
