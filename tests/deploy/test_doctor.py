"""Each of the doctor's checks, on a host that really has that fault."""

import asyncio
import re
import shutil
import subprocess
import sys
import threading
from collections.abc import Sequence
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest

from tests.cluster.kit import Trainer, cli
from tests.conftest import Launch
from tests.deploy.programs import program
from weightrelay.config import Cluster, StoreNode
from weightrelay.doctor.etcd import judge_release
from weightrelay.errors import Declined
from weightrelay.local.network import ShapedProxy
from weightrelay.machine.etcd import find_etcd
from weightrelay.net.filler import measure_bits_per_s
from weightrelay.net.keyring import Keyring, Role
from weightrelay.runtime.tasks import gather_or_cancel

NEW_WORKER = ("worker", "--region=eu")


def doctor(config: Path, *arguments: object, within: Sequence[str] = ()) -> str:
    """Checks that it fails just if a finding does, and that each of those comes with advice."""
    command = [sys.executable, "-m", "weightrelay", "doctor", "--config", config, *arguments]
    done = subprocess.run([*within, *map(str, command)], capture_output=True, text=True)
    assert not done.stderr
    assert done.returncode == bool(re.search("^fail", done.stdout, re.M)), done.stdout
    assert not re.search(r"^(fail|warn) .*\n(?! +-> \w)", done.stdout, re.M), done.stdout
    return done.stdout


def assert_says(report: str, *patterns: str) -> None:
    for pattern in patterns:
        assert re.search(pattern, report, re.M), report


def after(script: str) -> list[str]:
    """On a host of its own, as far as mounts and the network go."""
    unshare = [program("unshare"), "--map-root-user", "--mount", "--net"]
    return [*unshare, "sh", "-ec", f'ip link set lo up; {script}; exec "$@"', "-"]


def init(folder: Path) -> Path:
    """A cluster of which nothing runs."""
    nodes = ["--etcd=127.0.0.1:1", "--store=127.0.0.1:1", "--store=127.0.0.2:1"]
    assert not cli("init", "--dir", folder, "--name=lab", "--relay=eu=127.0.0.1:2", *nodes).stderr
    return folder / "cluster.toml"


def test_a_sound_host_passes_and_is_left_as_it_was(launch: Launch) -> None:
    local = launch()
    trainer = Trainer(local)
    with trainer.publisher:
        local.wait_for_version(trainer.publish(2).number)
    before = sorted(local.dir.glob("data/*"))
    report = doctor(local.config_path, "--region=us", f"--address={local.placements['trainer'].ip}")
    assert_says(report, "^fit", "version 2 is 5.0 MB", "ok +link speed", "10.0 MB needed")
    assert sorted(local.dir.glob("data/*")) == before
    report = doctor(local.config_path, "store", "--name=store-1")
    assert_says(
        report,
        "^fit",
        "already running",
        r"(\w+ +etcd .* version 3\..*\n(.*->.*\n)?ok +log .* version 2\nok +compaction .*\n){3}",
    )


def test_a_link_is_measured_and_judged_by_what_a_version_needs(launch: Launch) -> None:
    local = launch(workers=0, network=ShapedProxy(20e6))
    report = doctor(local.dir / "cluster-us.toml", "relay", "--name=us-relay-1", "--size=14GB")
    assert_says(report, "fail +link speed .* a version of 154.0 MB")
    [mbit_per_s] = re.findall(r"([0-9.]+) Mbit/s from", report)
    assert 0 < float(mbit_per_s) < 30


def test_a_node_is_measured_by_one_of_its_own_callers_at_a_time(
    launch: Launch,
) -> None:
    local = launch(workers=0)
    worker = Keyring(local.cluster, Role.WORKER)

    async def measure(*names: str) -> None:
        role = Role(local.hosts[names[0]].role)
        await gather_or_cancel(
            *(measure_bits_per_s(local.address(n), worker, role, 1e6) for n in names)
        )

    for names in (["us-relay-1", "us-relay-1"], ["store-1"]):
        with pytest.raises(Declined):
            asyncio.run(measure(*names))


def test_nodes_that_are_down_or_of_another_cluster_are_named(
    launch: Launch, tmp_path: Path
) -> None:
    local = launch(workers=0)
    local.kill("us-relay-2")
    init(tmp_path / "other")
    shutil.copy(local.config_path, tmp_path / "other")
    report = doctor(tmp_path / "other/cluster.toml", "--region=us")
    assert_says(report, "fail +us-relay-1 .*certificate", "fail +us-relay-2 .*can't connect")


@pytest.mark.parametrize(
    ("script", "arguments", "finding"),
    [
        ("rm -r keys/worker", NEW_WORKER, "fail +certificate +can't load"),
        ("cp keys/relay/tls.pem keys/worker", NEW_WORKER, "fail +certificate .* a relay's"),
        ("cp keys/trust/etcd-ca.pem keys/trust/ca.pem", NEW_WORKER, "fail +certificate .* vouch"),
        ("cp keys/store/signing.key keys/trainer", ["trainer"], "fail +signing key"),
        ("chmod 644 keys/worker/tls.pem", NEW_WORKER, "fail +permissions"),
        ("set -- faketime -f +11y $@", NEW_WORKER, "fail +certificate .* expired"),
        ("set -- faketime -f +3640d $@", NEW_WORKER, "warn +certificate .* expires"),
        ("export WEIGHTRELAY_LOG=loud", NEW_WORKER, "fail +start .*\n.*WEIGHTRELAY_LOG"),
        (
            "mount -t tmpfs none /dev/shm; ln -s /tmp /dev/shm/weightrelay-lab-w",
            [*NEW_WORKER, "--name=w"],
            "fail +shared memory +someone else",
        ),
        ("true", [*NEW_WORKER, "--size=14TB"], "fail +memory .* 28.5 TB needed"),
        ("true", [*NEW_WORKER, "--size=1000TB"], "fail +memory .* 2.0 PB needed"),
        (
            "mount -t tmpfs none /sys/fs/cgroup; echo 1000000000 > /sys/fs/cgroup/memory.max",
            [*NEW_WORKER, "--size=1GB"],
            "fail +memory +1.0 GB to be had.*\n.*container",
        ),
        (
            "mount -t tmpfs -o size=64m none /dev/shm",
            [*NEW_WORKER, "--size=40MB"],
            "fail +shared memory .* 80.0 MB needed",
        ),
        (
            "mkdir data; mount -t tmpfs -o size=64m none data",
            ["store", "--name=store-1", "--size=40MB"],
            "fail +disk .* 200.0 MB needed",
        ),
        ("mkdir data; mount -t tmpfs -r none data", NEW_WORKER, "fail +disk .* can't write"),
        ("ulimit -n 1024", NEW_WORKER, "warn +open files +up to 1024.*\n.*ulimit -Hn"),
        ("true", [*NEW_WORKER, "--address=192.0.2.1"], "fail +address +can't listen"),
        (
            "echo 127.0.1.1 w.lab > hosts; mount --bind hosts /etc/hosts",
            [*NEW_WORKER, "--address=w.lab"],
            "fail +address +w.lab is 127.0.1.1",
        ),
        (
            "echo 4096 16384 4194304 > /proc/sys/net/ipv4/tcp_wmem",
            ["relay", "--name=eu-relay-1"],
            "warn +TCP .*\n.*tcp_wmem='4096 16384 134217728'",
        ),
    ],
)
def test_a_fault_of_the_host_is_found(
    tmp_path: Path, script: str, arguments: list[str], finding: str
) -> None:
    if "faketime" in script:
        program("faketime")
    assert_says(
        doctor(init(tmp_path), *arguments, within=after(f"cd {tmp_path}; {script}")), finding
    )


class OldEtcd(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b'{"etcdserver": "3.5.1", "etcdcluster": "3.5.0"}')


def test_an_etcd_that_can_lose_commits_is_refused(tmp_path: Path) -> None:
    with HTTPServer(("127.0.0.1", 0), OldEtcd) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        stores = [StoreNode(name=f"store-{n}", address=f"127.0.0.{n}:1") for n in (1, 2)]
        cluster = Cluster(cluster="lab", etcd=[f"127.0.0.1:{server.server_port}"], stores=stores)
        (tmp_path / "cluster.toml").write_text(cluster.to_toml())
        report = doctor(tmp_path / "cluster.toml", "trainer")
        server.shutdown()
    assert_says(report, "fail +etcd .* 3.5.1\n.*upgrade", "warn +certificate +there is none")


@pytest.mark.parametrize(
    ("verdict", "versions"),
    [
        ("fail", ["3.3.27", "3.4.22", "3.5.5", ""]),
        ("warn", ["3.4.23", "3.4.41", "3.5.6", "3.5.27", "3.6.0-rc.1", "3.6.8"]),
        ("ok", ["3.4.42", "3.5.28", "3.6.9", "3.10.0"]),
    ],
)
def test_a_release_of_etcd_is_judged_by_its_series(verdict: str, versions: list[str]) -> None:
    assert {judge_release("etcd:1", version).verdict for version in versions} == {verdict}


def test_the_manifests_pin_a_sound_etcd_and_every_way_to_run_it_compacts() -> None:
    deploy = Path(__file__).parents[2] / "deploy"
    manifest = "".join(
        (deploy / "helm" / it).read_text() for it in ("values.yaml", "templates/etcd.yaml")
    )
    [version] = set(re.findall(r"etcd:v?(3\S+)", manifest + (deploy / "Dockerfile").read_text()))
    assert judge_release("etcd:1", version).verdict == "ok"
    assert "--auto-compaction-retention=1h" in manifest
    assert "RETENTION=1h" in (deploy / "systemd/etcd.service.d/guard.conf").read_text()


@pytest.mark.parametrize("fault", ["roles", "no gateway", "no compaction"])
def test_an_etcd_that_tells_its_version_and_is_still_unfit_is_found(
    tmp_path: Path, fault: str
) -> None:
    """It runs in a network of its own, on its default ports, and ends with the doctor."""
    stores = [StoreNode(name=f"store-{n}", address=f"127.0.0.{n}:1") for n in (1, 2)]
    cluster = Cluster(cluster="lab", etcd=["127.0.0.1:2379"], stores=stores)
    (tmp_path / "cluster.toml").write_text(cluster.to_toml())
    control = program("etcdctl")
    script = f"""cd {tmp_path}
        {find_etcd()} --enable-grpc-gateway={str(fault != "no gateway").lower()} > log 2>&1 &
        trap "kill $!" EXIT
        until {control} put a b >> log 2>&1; do kill -0 $!; done"""
    if fault == "roles":
        for words in ("user add root:secret", "user grant-role root root", "auth enable"):
            script += f"; {control} {words} >> log 2>&1"
    report = doctor(tmp_path / "cluster.toml", "trainer", within=after(f'{script}; "$@"; exit'))
    assert_says(report, "warn +compaction .*\n.*--auto-compaction-retention")
    assert_says(report, "ok +log" if fault == "no compaction" else "fail +log +can't be read")


@pytest.mark.parametrize(
    ("engine", "finding"),
    [
        ('kind = "standin"', "ok +engine"),
        ('kind = "vlm"', "fail +engine .*\n.*set the engine's kind"),
        ('kind = "no_such_module:make"', "fail +engine .*\n.*can't be imported"),
        ('kind = "vllm"\noptions = { colour = "red" }', "fail +engine .*\n.*`colour`"),
        ('kind = "sglang"', "fail +engine .*\n.*missing required field"),
    ],
)
def test_an_engine_on_which_the_worker_would_exit_is_found(
    tmp_path: Path, engine: str, finding: str
) -> None:
    config = init(tmp_path)
    config.write_text(f"{config.read_text()}\n[engine]\n{engine}\n")
    assert_says(doctor(config, *NEW_WORKER, within=after("true")), finding)
