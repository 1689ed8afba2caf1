"""The image and the chart's pods. A few lines stand in for a kubelet."""

import os
import re
import ssl
import subprocess
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import pytest

import weightrelay
from tests.cluster.kit import cli, send, set_machines
from tests.deploy.box import DEPLOY, ROOT, USER, Box, needs_root, owned_folder
from tests.deploy.chart import WHOLE_CLUSTER, objects, render, workloads
from tests.deploy.documents import snippets
from tests.deploy.programs import program
from tests.waiting import wait_until
from weightrelay.config import Settings
from weightrelay.local.namespaces import Namespaces
from weightrelay.local.network import Host, Placement
from weightrelay.machine.probe import Probe

BESIDE_VLLM = f"{WHOLE_CLUSTER},vllm.replicas=1"
PAGE = "docs/kubernetes.md"
ENTRYPOINT = ["tini", "--", "weightrelay"]


def test_the_dockerfile_passes_its_linter_and_copies_what_is_there() -> None:
    subprocess.run([program("hadolint"), DEPLOY / "Dockerfile"], check=True)
    sent = (DEPLOY / "Dockerfile.dockerignore").read_text().split()
    for sources in re.findall(r"^COPY ([^-].*) \S+$", (DEPLOY / "Dockerfile").read_text(), re.M):
        for source in sources.split():
            assert (ROOT / source).exists() and f"!{source}" in sent


def test_the_manifests_fit_the_schema(tmp_path: Path) -> None:
    manifests = tmp_path / "manifests.yaml"
    manifests.write_text(render(WHOLE_CLUSTER).stdout + render(BESIDE_VLLM).stdout)
    subprocess.run([program("kubernetes-validate"), "--strict", manifests], check=True)


def test_no_name_waits_for_readiness_and_no_drain_is_cut_short() -> None:
    services = {
        it["metadata"]["name"]: it for it in objects(BESIDE_VLLM) if it["kind"] == "Service"
    }
    for workload in (workloads() | workloads(BESIDE_VLLM)).values():
        if name := workload["spec"].get("serviceName"):
            assert services[name]["spec"]["publishNotReadyAddresses"]
        if workload["metadata"]["name"] not in ("etcd", "monitor"):
            grace_s = workload["spec"]["template"]["spec"]["terminationGracePeriodSeconds"]
            assert grace_s > Settings().stop_timeout_s + 15


def test_workers_are_placed_on_tainted_gpu_nodes() -> None:
    for workload in workloads()["eu-worker"], workloads(BESIDE_VLLM)["eu-vllm"]:
        tolerations = workload["spec"]["template"]["spec"]["tolerations"]
        assert {"key": "nvidia.com/gpu", "operator": "Exists"} in tolerations


def test_a_member_of_etcd_may_wait_for_the_others_for_years() -> None:
    """A restart would delete its permit, and hide it from the others while it backs off."""
    probe = workloads()["etcd"]["spec"]["template"]["spec"]["containers"][0]["startupProbe"]
    assert probe["periodSeconds"] * probe["failureThreshold"] > 1e8


def test_vllm_has_the_workers_buffers_and_our_classes_and_outlasts_its_drain() -> None:
    spec = workloads(BESIDE_VLLM)["eu-vllm"]["spec"]["template"]["spec"]
    for container in spec["containers"]:
        assert {"name": "buffers", "mountPath": Settings().shm_dir} in container["volumeMounts"]
    worker_s, vllm_s = (it["lifecycle"]["preStop"]["sleep"]["seconds"] for it in spec["containers"])
    assert worker_s + Settings().stop_timeout_s < vllm_s < spec["terminationGracePeriodSeconds"]
    documented = next(it.code for it in snippets("docs/engines.md") if "vllm serve" in it.code)
    given = {word for it in spec["containers"][1]["args"] for word in it.split("=")}
    assert set(documented.partition("vllm serve")[2].split()) - {"\\"} <= given


class Container:
    def __init__(
        self, name: str, workload: Any, place: Placement, folder: Path, index: int = 0
    ) -> None:
        spec = workload["spec"]["template"]["spec"]
        assert spec["securityContext"]["runAsUser"] == spec["securityContext"]["fsGroup"] == USER
        self._container, self.ip = spec["containers"][index], place.ip
        fields = {
            "metadata.name": name,
            "spec.nodeName": f"host-of-{name}",
            "status.podIP": self.ip,
        }
        environment = {"WEIGHTRELAY_CONFIG": "/etc/weightrelay/cluster.toml"} | {
            each["name"]: each.get("value") or _value(each["valueFrom"], fields, folder)
            for each in self._container.get("env", [])
        }
        volumes = {volume["name"]: volume for volume in spec["volumes"]}
        mounts: list[object] = ["--ro-bind", folder / "hosts", "/etc/hosts"]
        for mount in self._container["volumeMounts"]:
            source = folder / name / mount["name"]
            how = _make_volume(volumes.get(mount["name"], {}), source, folder)
            if mount["name"] == "config":  # The kubelet makes room for the mounts inside it.
                for inner in self._container["volumeMounts"][1:3]:
                    (source / "keys" / Path(inner["mountPath"]).name).mkdir(parents=True)
                (source / "verdicts").mkdir()
            mounts += ["--dir", Path(mount["mountPath"]).parent, how, source, mount["mountPath"]]
        self.box = Box(name, mounts, environment, place.prefix)
        self.command = self._container.get("command", ENTRYPOINT) + [
            re.sub(r"\$\((\w+)\)", lambda match: environment[match[1]], argument)
            for argument in self._container["args"]
        ]

    def passes(self, kind: str) -> bool:
        probe = self._container[f"{kind}Probe"]
        if "exec" in probe:
            return self.box.run(probe["exec"]["command"]).returncode == 0
        get = probe["httpGet"]
        tls = ssl._create_unverified_context() if get.get("scheme") == "HTTPS" else None
        return Probe(f"{self.ip}:{get['port']}", tls).answers(get["path"])

    def wait_for(self, kind: str) -> None:
        wait_until(lambda: self.passes(kind), f"the {kind} probe of {self.command[:6]}")


def _value(source: Any, fields: dict[str, str], lab: Path) -> str:
    if secret := source.get("secretKeyRef"):
        return Path(lab, "keys", secret["name"], secret["key"]).read_text()
    return fields[source["fieldRef"]["fieldPath"]]


def _make_volume(volume: Any, path: Path, lab: Path) -> str:
    """Files belong to root, and are reached through links, as in a real pod."""
    source = volume.get("configMap") or volume.get("secret")
    if source is None:
        if not path.exists():  # A pod's containers share it.
            owned_folder(path)
        return "--bind"
    (path / "..1").mkdir(parents=True)
    (path / "..data").symlink_to("..1")
    if source.get("optional"):  # The page makes it only later.
        return "--ro-bind"
    name = source.get("name") or source["secretName"]
    for file in [lab / "cluster.toml"] if name == "cluster" else (lab / "keys" / name).iterdir():
        copy = path / "..1" / file.name
        copy.write_bytes(file.read_bytes())
        copy.chmod(source.get("defaultMode", 0o644))
        os.chown(copy, 0, USER)
        (path / file.name).symlink_to(Path("..data", file.name))
    return "--ro-bind"


def init_as_the_page_says(folder: Path) -> None:
    page = (ROOT / PAGE).read_text()
    [script] = re.findall(r"^(in=.*?^weightrelay init .*?[^\\])$", page, re.M | re.S)
    subprocess.run(["bash", "-ec", script], cwd=folder.parent, check=True)
    set_machines(folder / "cluster.toml")


def permit_as_the_page_says(member: Container, capfd: pytest.CaptureFixture[str]) -> None:
    [command] = re.findall(r"exec \$pod -- (.*)", (ROOT / PAGE).read_text())
    wait_until(lambda: command in capfd.readouterr().err, "the empty member to ask for a permit")
    assert not member.passes("startup")
    assert member.box.run(command.split()).returncode == 0


@contextmanager
def network(
    lab: Path, templates: list[Any]
) -> Iterator[tuple[ExitStack, Mapping[str, Placement], dict[str, Container]]]:
    """Each pod's place, and its first container, which is yet to be started."""
    workloads = {
        f"{each['metadata']['name']}-{number + 1}": each
        for each in templates
        for number in range(each["spec"].get("replicas", 2))
    }
    with ExitStack() as stack:
        hosts = [Host(name, "store") for name in workloads]
        places = stack.enter_context(Namespaces(1e9).open("lab", hosts))
        with (lab / "hosts").open("w") as names:
            print("127.0.0.1 localhost", file=names)
            for name, each in workloads.items():
                domain = f"{each['metadata']['name']}.weightrelay.svc.cluster.local"
                print(places[name].ip, f"{name}.{domain}", name, file=names)
        pods = {name: Container(name, each, places[name], lab) for name, each in workloads.items()}
        yield stack, places, pods


@needs_root
def test_the_pods_make_a_cluster_that_serves(
    tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    for name in ("curl", "tini"):
        program(name)
    init_as_the_page_says(lab := tmp_path / "lab")
    with network(lab, list(workloads().values())) as (stack, places, pods):
        # Last of all etcd, without which nothing is ready: each must be seen alive all the same.
        members = [pod for name, pod in pods.items() if name.startswith("etcd")]
        for group in ([pod for pod in pods.values() if pod not in members], members):
            assert not pods["store-1"].passes("readiness")
            for pod in group:
                pod.box.start(pod.command)
                stack.callback(pod.box.close)
                if pod in members:
                    permit_as_the_page_says(pod, capfd)
            for pod in group:
                pod.wait_for("startup")
                assert pod.passes("liveness")
        worker = pods["eu-worker-1"]
        assert not worker.passes("readiness")
        assert not cli("synth", lab / "weights", "--size=2MB", "--versions=1").returncode
        publish(lab, places["store-1"], lab / "weights/v000.safetensors")
        for pod in pods.values():
            pod.wait_for("readiness")

        api_key = {"Authorization": f"Bearer {(lab / 'keys/client/api-key').read_text().strip()}"}
        client = Probe(f"{worker.ip}:7402", weightrelay.worker_tls(lab / "keys/trust/ca.pem"))
        reply = send(client, "POST", "/rollout", b'{"prompt": "hi"}', api_key).json
        assert (reply["worker"], reply["version"]) == ("host-of-eu-worker-1", 1)
        doctor = worker.box.run(["weightrelay", "doctor", *worker.command[3:]])
        assert doctor.stdout.endswith("0 failed, 0 warned\n"), doctor.stdout
        for pod in pods.values():
            assert pod in members or pod.box.stop() == 0


def publish(lab: Path, place: Placement, weights: Path) -> None:
    inside = ["bwrap", "--dev-bind", "/", "/", "--ro-bind", lab / "hosts", "/etc/hosts"]
    command = ["weightrelay", "publish", str(weights), "--config=cluster.toml"]
    subprocess.run([*place.prefix, *map(str, inside), *command], cwd=lab, check=True)
