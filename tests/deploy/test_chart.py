"""The chart's values, and the chart on a real API server. With no kubelet, no pod starts there."""

import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import yaml
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from tests.deploy.box import DEPLOY, needs_root
from tests.deploy.chart import render, workloads
from tests.deploy.documents import snippets
from tests.deploy.programs import program
from tests.waiting import wait_until
from weightrelay.local.netns import Namespace
from weightrelay.machine.etcd import find_etcd
from weightrelay.machine.processes import Processes
from weightrelay.worker import room

_KUBECONFIG = {
    "clusters": [
        {
            "name": "a",
            "cluster": {"server": "https://127.0.0.1:6443", "insecure-skip-tls-verify": True},
        }
    ],
    "users": [{"name": "a", "user": {"token": "secret"}}],
    "contexts": [{"name": "a", "context": {"cluster": "a", "user": "a"}}],
    "current-context": "a",
}


def as_bytes(quantity: str) -> int:
    return int(quantity[:-2]) << {"Mi": 20, "Gi": 30}[quantity[-2:]]


@pytest.mark.parametrize("size_gb", [0.27, 140, 2000])
@pytest.mark.parametrize(
    ("values", "name", "is_single"),
    [
        ("", "ap-worker", False),
        (",engine.image=mine,engine.takesCopy=true", "ap-worker", True),
        (",vllm.replicas=2", "ap-vllm", True),
    ],
)
def test_memory_and_disks_follow_from_the_models_size(
    size_gb: float, values: str, name: str, is_single: bool
) -> None:
    made, size_bytes = (
        workloads(f"modelGB={size_gb},rolloutRegion.name=ap{values}"),
        int(size_gb * 1e9),
    )
    assert set(made) == {"ap-relay", name}
    pod = made[name]["spec"]["template"]["spec"]
    [shared] = [it["emptyDir"]["sizeLimit"] for it in pod["volumes"] if it["name"] == "buffers"]
    limit = pod["containers"][0]["resources"]["limits"]["memory"]
    [claim] = made["ap-relay"]["spec"]["volumeClaimTemplates"]
    for given, need_bytes in [
        (shared, room.least_shared_bytes(size_bytes, is_single=is_single)),
        (limit, room.least_memory_bytes(Path("/dev/shm"), size_bytes, is_single=is_single)),
        (claim["spec"]["resources"]["requests"]["storage"], 5 * size_bytes),
    ]:
        assert need_bytes <= as_bytes(given) <= 1.1 * need_bytes + (20 << 30)


@pytest.mark.parametrize(
    ("values", "reason"),
    [
        ("rolloutRegion.name=eu", "set modelGB"),
        ("modelGB=140GB,rolloutRegion.name=eu", "modelGB"),
        ("modelGB=140", "set trainerRegion.enabled=true, or rolloutRegion.name"),
        ("modelGB=140,rolloutRegion.name=eu,workers.core=8", "'core' not allowed"),
    ],
)
def test_a_missing_or_mistyped_value_is_named(values: str, reason: str) -> None:
    done = render(values)
    assert done.returncode and reason in done.stderr


class ApiServer:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.environment = {"PATH": os.environ["PATH"], "HOME": str(folder)}
        self.environment["KUBECONFIG"] = str(folder / "kubeconfig")

    def shell(self, script: str, stdin: str = "") -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            ["bash", "-ec", script],
            input=stdin,
            cwd=self._folder,
            env=self.environment,
            capture_output=True,
            text=True,
            check=False,
        )

    def run(self, script: str, stdin: str = "") -> str:
        done = self.shell(script, stdin)
        assert done.returncode == 0 and "violate" not in done.stderr, done.stderr
        return done.stdout

    def pods(self) -> list[Any]:
        return list(json.loads(self.run("kubectl -n weightrelay get pods -o json"))["items"])


@pytest.fixture
def api_server(tmp_path: Path) -> Iterator[ApiServer]:
    """It and the controllers that make pods run in a network namespace, which reaches nothing."""
    for name in ("helm", "kubectl"):
        program(name)
    server, key = ApiServer(tmp_path), tmp_path / "key.pem"
    encoding = serialization.Encoding.PEM, serialization.PrivateFormat.TraditionalOpenSSL
    made = ec.generate_private_key(ec.SECP256R1())
    key.write_bytes(made.private_bytes(*encoding, serialization.NoEncryption()))
    (tmp_path / "tokens").write_text("secret,admin,admin,system:masters\n")
    (tmp_path / "kubeconfig").write_text(yaml.safe_dump(_KUBECONFIG))
    (tmp_path / "deploy").symlink_to(DEPLOY)
    api = [
        *(program("kube-apiserver"), "--etcd-servers=http://127.0.0.1:2379"),
        *("--bind-address=127.0.0.1", "--advertise-address=10.0.0.1", f"--cert-dir={tmp_path}"),
        *(f"--service-account-key-file={key}", f"--service-account-signing-key-file={key}"),
        *("--service-account-issuer=test", f"--token-auth-file={tmp_path}/tokens"),
        "--disable-admission-plugins=TaintNodesByCondition",  # No kubelet makes a node ready.
    ]
    controllers = [
        *(program("kube-controller-manager"), f"--kubeconfig={tmp_path}/kubeconfig"),
        *("--leader-elect=false", "--secure-port=0"),
        "--controllers=daemonset,statefulset,deployment,replicaset,serviceaccount",
    ]
    with (
        (tmp_path / "lock").open("w") as lock,
        Namespace() as namespace,
        Processes(tmp_path / "logs", [], lock.fileno()) as processes,
        namespace.entered(),
    ):
        namespace.ip("link set lo up")
        etcd = [find_etcd(), f"--data-dir={tmp_path}/etcd"]
        processes.start("etcd", etcd, None, server.environment)
        processes.start("api", api, None, server.environment)
        wait_until(lambda: not server.shell("kubectl get --raw /readyz").returncode, "the API", 180)
        processes.start("controllers", controllers, None, server.environment)
        yield server


def node(name: str, taint: str) -> str:
    spec = {"taints": [{"key": taint, "value": "present", "effect": "NoSchedule"}]}
    return json.dumps(
        {"apiVersion": "v1", "kind": "Node", "metadata": {"name": name}, "spec": spec}
    )


@needs_root
def test_the_pages_commands_make_every_pod_under_the_restricted_policy(
    api_server: ApiServer,
) -> None:
    blocks = [it.code for it in snippets("docs/kubernetes.md") if it.language == "sh"]
    install, beside_vllm = (
        next(it for it in blocks if words in it) for words in ("install lab", "vllm.replicas=1")
    )
    for name, taint in ("NODE", "nvidia.com/gpu"), ("other", "dedicated"):
        api_server.run("kubectl create -f -", node(name.lower(), taint))
    api_server.run("kubectl label node other weightrelay/worker=true")
    create = "kubectl create namespace weightrelay\n"
    levels = (f"pod-security.kubernetes.io/{it}=restricted" for it in ("enforce", "warn"))
    restrict = f"{create}kubectl label namespace weightrelay {' '.join(levels)}\n"
    assert create in install
    api_server.run(install.replace(create, restrict).replace("NODE", "node"))

    def apps() -> list[str]:
        return sorted(pod["metadata"]["labels"]["app"] for pod in api_server.pods())

    expected = [*["etcd"] * 3, *["eu-relay"] * 2, "eu-worker", "monitor", *["store"] * 3]
    wait_until(lambda: apps() == expected, "every pod, and a worker on the GPU node alone", 120)
    [worker] = [it for it in api_server.pods() if it["metadata"]["labels"]["app"] == "eu-worker"]
    assert '["node"]' in json.dumps(worker["spec"]["affinity"])
    api_server.run(beside_vllm)
    wait_until(lambda: "eu-vllm" in apps(), "the pod with vLLM", 120)
