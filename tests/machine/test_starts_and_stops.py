"""One machine by itself: what `run` refuses, and what it does with signals."""

import signal
import socket
import ssl
import subprocess
import sys
from contextlib import closing
from http.client import HTTPSConnection
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.cluster.kit import assert_one_clear_line, cli
from tests.machine.kit import Site
from tests.waiting import wait_until
from weightrelay.config import WorkerNode, load_cluster
from weightrelay.errors import BadConfig
from weightrelay.machine.folders import read_machine
from weightrelay.machine.roles import check_ports, servers, workers
from weightrelay.machine.supervisor import Role
from weightrelay.net.keyring import tls_context
from weightrelay.net.service import PASSED_ON, RESTART_PASSED_ON

ELSEWHERE = "192.0.2.1"  # No machine has this address, and nothing here calls it.


@pytest.fixture
def lab(site: Site) -> Site:
    a, b, relay, worker = site.hosts[:4]
    relays = [f"--relay=eu={relay}", f"--relay=us={ELSEWHERE}"]
    listed = [f"--worker=us={ELSEWHERE},{worker}"]
    site.init("--name=lab", f"--etcd={a}", f"--store={a},{b}", *relays, *listed)
    return site


def roles_of(site: Site, host: str) -> list[Role]:
    config = site.lab / "machines" / host / "cluster.toml"
    return servers(load_cluster(config, site.folder), config, host)


def test_a_wrong_folder_machine_or_port_is_named(lab: Site) -> None:
    with pytest.raises(BadConfig, match=f"give one like {lab.lab}/machines/"):
        read_machine(lab.lab)
    with pytest.raises(BadConfig, match="nothing to run"):
        read_machine(lab.lab / "machines/trainer")
    with pytest.raises(BadConfig, match=f"this folder is for {ELSEWHERE}"):
        roles_of(lab, ELSEWHERE)
    with socket.create_server((lab.hosts[0], 2380)), pytest.raises(BadConfig, match="own_etcd"):
        check_ports(roles_of(lab, lab.hosts[0]))


def test_an_etcd_that_the_doctor_fails_is_refused_and_a_lab_s_own_is_left_alone(
    lab: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PATH", str(lab.folder))
    with pytest.raises(BadConfig, match="not on PATH"):
        roles_of(lab, lab.hosts[0])
    (etcd := lab.folder / "etcd").write_text("#!/bin/sh\necho etcd Version: 3.5.1\n")
    etcd.chmod(0o755)
    with pytest.raises(BadConfig, match="can lose commits"):
        roles_of(lab, lab.hosts[0])
    lab.edit("etcd = ", "own_etcd = true\netcd = ")
    assert [role.name for role in roles_of(lab, lab.hosts[0])] == ["store-1"]


def test_the_shared_folder_finds_the_worker_that_is_listed_here(lab: Site) -> None:
    config = lab.lab / "machines/us-workers/cluster.toml"
    options = dict.fromkeys(("name", "address", "replica", "part", "tensors"))
    [role] = workers(load_cluster(config), config, "us", [], options)
    assert role.command()[-1] == "--name=us-worker-2"


def test_a_name_that_does_not_resolve_picks_no_role(
    lab: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    def fail(*_: object, **__: object) -> None:
        raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")

    config = lab.lab / "machines/eu-workers/cluster.toml"
    late = WorkerNode(name="w", address="gpu.lab:7402", region="eu", replica="r", part="1/2")
    cluster, resolve = replace(load_cluster(config), workers=[late]), socket.getaddrinfo
    monkeypatch.setattr(
        socket,
        "getaddrinfo",
        lambda host, *rest, **named: (fail if host == "gpu.lab" else resolve)(host, *rest, **named),
    )
    options = dict.fromkeys(("name", "address", "replica", "part", "tensors"))
    with pytest.raises(BadConfig, match=r"gpu\.lab doesn't resolve"):
        workers(cluster, config, "eu", [], options)
    assert workers(cluster, config, "eu", [], options | {"name": "other"})[0].name == "other"


def test_etcd_gets_no_proxy_and_the_nodes_keep_theirs(lab: Site) -> None:
    host = lab.hosts[0]
    lab.variables = dict.fromkeys(("https_proxy", "HTTPS_PROXY", "all_proxy"), f"http://{host}:1")
    lab.start(host)
    wait_until(lambda: len(lab.pids(host)) == 2, "both roles")
    for role, count in ("etcd", 0), ("store", 3):
        variables = Path(f"/proc/{lab.pids(host, role)[0]}/environ").read_text()
        assert variables.count(f"=http://{host}:1") == count


def test_a_peer_may_call_from_an_address_that_no_certificate_names(lab: Site) -> None:
    host, keys = lab.hosts[0], lab.lab / "keys"
    lab.start(host)
    wait_until(lambda: lab.member_ids(host), "etcd")
    tls = tls_context(ssl.PROTOCOL_TLS_CLIENT, keys / "etcd/tls.pem", keys / "trust/etcd-ca.pem")
    with closing(HTTPSConnection(host, 2380, source_address=(lab.hosts[7], 0), context=tls)) as it:
        it.request("GET", "/members")
        assert it.getresponse().status == 200


def test_run_ends_with_the_cause_if_nothing_can_start(lab: Site) -> None:
    folder = lab.copy(lab.hosts[2])
    (folder / "keys/relay/tls.pem").unlink()
    result = cli("run", folder, "--data-root", lab.folder / "data")
    assert result.returncode == 1
    assert "copy them from where `init` ran" in result.stderr
    assert "again in 0.5 s" in result.stderr and "again in 1 s" in result.stderr
    assert "can't run eu-relay-1" in result.stderr.splitlines()[-1]


def test_a_second_run_is_refused_and_a_restart_keeps_the_buffers(lab: Site) -> None:
    lab.edit("[security]", f'[settings]\nshm_dir = "{lab.folder}/shm"\n[security]')
    options = ["--name=w", f"--address={lab.hosts[4]}", f"--data-root={lab.folder}/data"]
    lab.start("eu-workers", *options)
    lab.wait_for("eu-workers", "listening on")
    folder = lab.lab / "machines/eu-workers"
    assert_one_clear_line(cli("run", folder, *options), "is running w already")
    assert "--form" in cli("run", folder, "--form", "model").stderr
    lab.runs["eu-workers"].send_signal(signal.SIGUSR1)
    assert lab.runs["eu-workers"].wait(60) == 0
    assert (lab.folder / "shm/weightrelay-lab-w").is_dir()


_NODE = """
import asyncio, signal
from weightrelay.net.service import run_node

async def main():
    task = asyncio.current_task()
    say = lambda: print("asked to stop", task.cancelling(), "times", flush=True)
    loop = asyncio.get_running_loop()
    signal.signal(signal.SIGRTMIN, lambda *_: loop.call_soon_threadsafe(say))
    say()
    while True:
        try:
            await asyncio.Future()
        except asyncio.CancelledError:
            say()

run_node("node", main(), on_restart=lambda: None)
"""


@pytest.mark.parametrize(
    ("direct", "passed_on"), [(signal.SIGTERM, PASSED_ON), (signal.SIGUSR1, RESTART_PASSED_ON)]
)
def test_a_signal_that_comes_both_directly_and_through_run_counts_once(
    direct: int, passed_on: int
) -> None:
    with subprocess.Popen([sys.executable, "-c", _NODE], stdout=subprocess.PIPE) as node:
        try:
            assert node.stdout and b" 0 times" in node.stdout.readline()
            node.send_signal(direct)
            assert b" 1 times" in node.stdout.readline()
            node.send_signal(passed_on)
            node.send_signal(signal.SIGRTMIN)
            assert b" 1 times" in node.stdout.readline()
            node.send_signal(passed_on)
            assert b" 2 times" in node.stdout.readline()
        finally:
            node.kill()


def test_so_do_two_that_come_at_nearly_the_same_moment() -> None:
    """uvloop's own handlers could run twice for a signal that came as it woke for another."""
    with subprocess.Popen([sys.executable, "-c", _NODE], stdout=subprocess.PIPE) as node:
        try:
            assert node.stdout and b" 0 times" in node.stdout.readline()
            for count in range(1, 5001):
                node.send_signal(signal.SIGTERM)
                sum(range(count % 100 * 30))  # up to some tens of microseconds
                node.send_signal(PASSED_ON)
                assert b" %d times" % count in node.stdout.readline()
                node.send_signal(signal.SIGRTMIN)
                assert b" %d times" % count in node.stdout.readline()
        finally:
            node.kill()
