"""What Helm makes of the chart."""

import subprocess
from typing import Any

import yaml

from tests.deploy.box import DEPLOY
from tests.deploy.programs import program

WHOLE_CLUSTER = "modelGB=140,trainerRegion.enabled=true,rolloutRegion.name=eu"


def render(values: str) -> subprocess.CompletedProcess[str]:
    command = [program("helm"), "template", "lab", str(DEPLOY / "helm"), "--namespace=weightrelay"]
    return subprocess.run([*command, "--set", values], capture_output=True, text=True, check=False)


def objects(values: str = WHOLE_CLUSTER) -> list[Any]:
    done = render(values)
    assert done.returncode == 0, done.stderr
    return [each for each in yaml.safe_load_all(done.stdout) if each]


def workloads(values: str = WHOLE_CLUSTER) -> dict[str, Any]:
    return {it["metadata"]["name"]: it for it in objects(values) if "template" in it["spec"]}
