"""The procedures of docs/operations.md, as written, while a trainer publishes and rollouts run."""

import re
import subprocess
import sys
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

import pytest

from tests.deploy.documents import snippets
from tests.deploy.machines import OLD_RELEASE, Site, open_site
from tests.deploy.programs import program
from tests.deploy.traffic import Traffic, under_load
from tests.waiting import wait_until


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Site]:
    with open_site(tmp_path) as site:
        yield site


def lose(site: Site, host: str) -> None:
    """A member of etcd is made the leader first, which is the harder case."""
    if host in site.hosts("etcd"):
        urls = ",".join(f"https://{member}" for member in site.cluster.etcd)
        keys = "--cacert keys/trust/etcd-ca.pem --cert keys/etcd/tls.pem --key keys/etcd/tls.pem"
        etcdctl = f"etcdctl --endpoints {urls} {keys}"
        site.run(f"{etcdctl} move-leader $({etcdctl} member list | grep //{host}: | cut -d, -f1)")
    site.kill(host)


def await_the_fence(site: Site, traffic: Traffic) -> None:
    wait_until(lambda: site.trainer not in site.pids(), "the trainer's end")
    assert traffic.failures[-1].startswith("Fenced")


def test_every_section_with_commands_has_a_drill() -> None:
    drills = Path(__file__).read_text()
    headings = {snippet.heading for snippet in snippets("docs/operations.md")}
    assert {heading for heading in headings if f'"{heading}"' not in drills} == set()


def test_sizing_needs_no_cluster(tmp_path: Path) -> None:
    (script,) = (it.code for it in snippets("docs/operations.md") if it.heading == "Sizing")
    command = [sys.executable, "-m", *script.split()]
    assert "time-to-fleet" in subprocess.check_output(command, cwd=tmp_path, text=True).lower()


@pytest.mark.parametrize(
    ("heading", "role", "name"),
    [
        ("A store", "store", "store-3"),
        ("A relay", "relay", "eu-relay-2"),
        ("A member of etcd", "etcd", "etcd-3"),
    ],
    ids=["stores", "relays", "etcd"],
)
def test_two_are_replaced_at_new_addresses_with_no_restart_and_no_refusal(
    site: Site, heading: str, role: str, name: str
) -> None:
    """After two, nothing works for a node that still goes by the first file."""
    program("etcdctl")
    with under_load(site) as traffic:
        before, site.half_way = site.pids(), traffic.await_a_new_version
        for index, old in enumerate(replaced := site.hosts(role)[:2]):
            if index:  # The first is moved as planned, and the second is lost.
                lose(site, old)
            names = {"old.lab": old, "new.lab": site.new_host(), name: f"{name[:-1]}{index + 1}"}
            others = [host for host in site.hosts("etcd") if host != old]
            site.follow(heading, names | {"a.lab": others[0], "b.lab": others[1]})
        site.kill(*(gone := site.hosts(role)[2:]))
        traffic.await_a_new_version()
        assert {host for host, _ in before.items() - site.pids().items()} == {*replaced, *gone}
    assert (traffic.refusals, traffic.failures) == ({}, [])


def test_a_member_that_has_lost_its_disk_waits_until_it_is_added_again(site: Site) -> None:
    program("etcdctl")
    lost, *others = site.hosts("etcd")
    site.run("weightrelay wait --config cluster.toml")
    site.kill(lost)
    site.run(
        f"ssh {lost} 'rm -r /var/lib/etcd/*;"
        " echo ETCD_INITIAL_CLUSTER_STATE=existing >>/etc/default/etcd; systemctl start etcd'"
    )
    wait_until(lambda: "has no data" in site.log_of(lost), "the member to be held back")
    names = {"old.lab": lost, "new.lab": lost, "a.lab": others[0], "b.lab": others[1]}
    assert "settled" in site.follow("A member of etcd", names)


def test_replacing_a_member_can_be_run_again_after_an_interruption(site: Site) -> None:
    program("etcdctl")
    site.run("weightrelay wait --config cluster.toml")
    hosts = [*site.hosts("etcd"), site.new_host()]
    names = dict(zip(("old.lab", "a.lab", "b.lab", "new.lab"), hosts, strict=True))
    site.follow("A member of etcd", {"grep ^ETCD_": "exit; grep ^ETCD_"} | names)
    assert "settled" in site.follow("A member of etcd", names)


def test_a_member_that_missed_a_restore_cannot_bring_the_old_log_back(site: Site) -> None:
    with under_load(site) as traffic:
        traffic.await_a_new_version()
        a, b, off = site.hosts("etcd")
        site.kill(a, b, off)
        names = {"in a.lab b.lab c.lab": f"in {a} {b}", "weightrelay wait": "#"}
        said = site.follow("Restoring the log", names | {"a.lab": a, "b.lab": b, "c.lab": off})
        restored = re.search(r"as version (\d+)", said)
        assert restored
        await_the_fence(site, traffic)
        traffic.await_version(int(restored[1]))
        site.start(site.trainer)
        site.start(off)
        wait_until(lambda: "cluster ID mismatch" in site.log_of(off), "it to be turned away")
        traffic.await_a_new_version()


def test_a_lost_log_is_restored_and_then_a_bad_policy_rolled_back(site: Site) -> None:
    with under_load(site) as traffic:
        traffic.await_a_new_version()
        site.kill(*(lost := site.hosts("etcd")[:2]))
        moves = "; ".join(f"s/{host}:/{site.new_host()}:/" for host in lost)
        site.run(f"sed -i '{moves}' cluster.toml; weightrelay rotate switch --config cluster.toml")
        site.run("distribute")
        names = dict(zip(("a.lab", "b.lab", "c.lab"), site.hosts("etcd"), strict=True))
        said = re.search(r"version (\d+) as version (\d+)", site.follow("Restoring the log", names))
        assert said
        source, restored = map(int, said.groups())
        assert restored > source >= max(traffic.published)
        traffic.await_version(restored)
        await_the_fence(site, traffic)
        refusals = traffic.refusals

        site.start(site.trainer)
        traffic.await_version(good := restored + 1)
        traffic.await_a_new_version()
        assert f"version {good}" in site.follow("When the fleet falls behind", {"1041": good})
        good = max(traffic.published)  # The trainer has gone on, and old versions are released.
        traffic.await_version(good + 1)
        traffic.await_a_new_version()
        said = re.search(
            r"as version (\d+)", site.follow("Rolling back a bad policy", {"1041": good})
        )
        assert said
        traffic.await_version(again := int(said[1]))
        await_the_fence(site, traffic)
        assert again > max(traffic.published)
        assert f"rollback {again}" in site.run("weightrelay unhold --config cluster.toml")
    steps = traffic.audit()
    assert steps[restored] == steps.get(source, steps[restored])
    assert steps[again] == steps[good] != steps[good + 1]
    assert traffic.refusals == refusals


def test_a_worker_starts_from_a_checkpoint_on_its_host(site: Site) -> None:
    host, log = site.hosts("worker")[0], site.desk / "worker.log"
    log.touch()
    names = {
        "cluster.toml": site.config_of(host),
        "eu-worker-7": site.cluster.workers[0].name,
        "/models/Llama-3.1-70B": f"model >{log.name} 2>&1 3>&- 4<&- &",
    }
    with under_load(site) as traffic:
        # The trainer rests, so that the version stays kept however slow the machine is.
        site.run(f"ssh {site.trainer} systemctl stop trainer; ssh {host} systemctl stop worker")
        site.run("weightrelay export --folder -o model --config cluster.toml")
        site.follow("Starting from a checkpoint on the host", names)
        wait_until(lambda: "model has 100% of version" in log.read_text(), "it to be matched")
        site.start(site.trainer)
        traffic.await_a_new_version()
    assert traffic.refusals.keys() <= {site.cluster.workers[0].address}


def test_an_upgrade_stops_only_one_worker_at_a_time(tmp_path: Path) -> None:
    program("curl")
    with open_site(tmp_path, OLD_RELEASE) as site, under_load(site) as traffic:
        before, names = (
            site.pids(),
            {
                f"{role[0]}{number}.lab": host
                for role in ("store", "relay", "worker")
                for number, host in enumerate(site.hosts(role), 1)
            },
        )
        site.follow("A rolling upgrade", names, 0, 1)
        traffic.await_a_new_version()
        assert traffic.refusals == {}
        site.follow("A rolling upgrade", names, 0, 2)
        traffic.await_a_new_version()
        site.run(
            f"ssh {site.trainer} 'systemctl stop trainer; ln -sfT weightrelay-new /opt/weightrelay'"
        )
        site.start(site.trainer)
        traffic.await_a_new_version()
        assert {host for host, _ in before.items() & site.pids().items()} == {*site.hosts("etcd")}
    assert traffic.failures == []
    outages = sorted((some[0].at_s, some[-1].at_s) for some in traffic.refusals.values())
    assert all(ended_s < began_s for (_, ended_s), (began_s, _) in pairwise(outages))
