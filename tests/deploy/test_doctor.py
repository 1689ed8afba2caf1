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
from weightrelay.doctor.network import is_sound_etcd
from weightrelay.errors import Declined
from weightrelay.local.network import ShapedProxy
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
    assert_says(report, "^fit", "already running", r"(ok +etcd .* version 3\..*\n){3}")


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
        threading.Thread(target=server.handle_request, daemon=True).start()
        stores = [StoreNode(name=f"store-{n}", address=f"127.0.0.{n}:1") for n in (1, 2)]
        cluster = Cluster(cluster="lab", etcd=[f"127.0.0.1:{server.server_port}"], stores=stores)
        (tmp_path / "cluster.toml").write_text(cluster.to_toml())
        report = doctor(tmp_path / "cluster.toml", "trainer")
    assert_says(report, "fail +etcd .* 3.5.1\n.*upgrade", "warn +certificate +there is none")
    versions = ["3.3.27", "3.4.22", "3.4.23", "3.5.5", "3.5.6", "3.6.0-rc.1", "3.10.0", ""]
    assert [*filter(is_sound_etcd, versions)] == ["3.4.23", "3.5.6", "3.6.0-rc.1", "3.10.0"]
