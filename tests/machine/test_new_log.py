"""A new log under `run`: one that is meant to replace the old, and one that is a mistake."""

import asyncio
import re
import shutil
from functools import partial
from unittest.mock import patch

import pytest

import weightrelay
from tests.cluster.kit import cli
from tests.machine.kit import Site, publish
from tests.machine.test_run import begin
from tests.waiting import wait_until
from weightrelay.config import load_cluster
from weightrelay.errors import Unavailable
from weightrelay.local.synth import Synth
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.machine.wal import mentions, read_disk
from weightrelay.monitor.collector import read_fleet_status
from weightrelay.monitor.fleet import StoreReport
from weightrelay.publisher.session import Session


def test_two_begin_a_new_log_and_the_third_joins_it_but_keeps_the_old_one(site: Site) -> None:
    a, b, c = begin(site)
    folders = {host: site.data(host) / f"etcd-{host}-2379" for host in (a, b, c)}
    for host in (a, b, c):
        site.kill(host)
    old = read_disk(folders[c] / "data")
    for host in (a, b):
        shutil.rmtree(folders[host])
        site.start(host)
        site.wait_for(host, "etcd has no data here")
    (folders[a] / "accept-loss").touch()
    wait_until(lambda: site.pids(a, "etcd") and site.pids(b, "etcd"), "the two to begin")
    site.start(c)
    wait_until(lambda: site.pids(c, "etcd"), "the third to join")
    assert [read_disk(it) for it in folders[c].glob("log-*")] == [old]


def _publish(site: Site, count: int) -> int:
    with weightrelay.Publisher(site.lab / "cluster.toml") as publisher:
        synth = Synth(100_000, 0.03, count)
        return [publish(publisher, synth) for _ in range(count)][-1]


def _publish_and_stop(site: Site, count: int) -> list[str]:
    hosts, relay = site.hosts[:3], site.hosts[3]
    servers = [f"--{role}={','.join(hosts)}" for role in ("etcd", "store")]
    site.init("--name=lab", "--trial", *servers, f"--relay=eu={relay}")
    site.edit("[security]", "[settings]\nlease_s = 3\n[security]")
    for host in hosts:
        site.start(host)
    _wait_for_the_stores(site, hosts)
    _publish(site, count)
    for host in hosts:
        wait_until(partial(_has_version, site, host, count), f"{host} to have the version")
    for host in hosts:
        site.kill(host)
    return hosts


def _has_version(site: Site, host: str, number: int) -> bool:
    [store], [member] = site.data(host).glob("store-*"), site.data(host).glob("etcd-*/data")
    return HighWaterMark("lab", store).seen.version == number and mentions(member, "/lab/versions/")


def _stores(site: Site) -> list[StoreReport]:
    return asyncio.run(read_fleet_status(load_cluster(site.lab / "cluster.toml"))).stores


def _wait_for_the_stores(site: Site, hosts: list[str]) -> None:
    wait_until(lambda: len(site.member_ids(hosts[0])) == len(hosts), "every member")
    wait_until(lambda: all(it.state == "up" for it in _stores(site)), "every store")


def _restart_on_a_wrong_root(site: Site, hosts: list[str]) -> None:
    for host in hosts:
        site.start(host, f"--data-root={site.home(host) / 'wrong'}")
    _wait_for_the_stores(site, hosts)


def _put_right(site: Site, host: str) -> None:
    site.kill(host)
    site.start(host)
    wait_until(lambda: re.search("etcd (waits|joins|starts)", site.log(host)), "its decision")


@pytest.mark.parametrize("count", [1, 2])
def test_the_real_log_outlasts_one_that_went_further_on_a_wrong_data_root(
    site: Site, count: int
) -> None:
    a, b, c = hosts = _publish_and_stop(site, count)
    _restart_on_a_wrong_root(site, hosts)
    assert _publish(site, count + 1) == count + 1
    _put_right(site, a)
    site.wait_for(a, "the others have begun a new one")
    wait_until(lambda: (it := _stores(site)[0]).state == "up" or "anew" in (it.reason or ""))
    assert _has_version(site, a, count)
    refused = cli("restore", "--config", site.lab / "cluster.toml")
    assert refused.returncode and "two different logs" in refused.stderr
    for host in (b, c):
        _put_right(site, host)
    _wait_for_the_stores(site, hosts)
    assert _publish(site, 1) == count + 1


def test_a_member_that_waits_beside_a_new_log_joins_it_once_that_is_restored(site: Site) -> None:
    a, b, c = hosts = _publish_and_stop(site, 2)
    folders = {host: site.data(host) / f"etcd-{host}-2379" for host in hosts}
    for host in (a, b):
        shutil.rmtree(folders[host])
        site.start(host)
        site.wait_for(host, "etcd has no data here")
    (folders[a] / "accept-loss").touch()
    wait_until(lambda: site.pids(a, "etcd") and site.pids(b, "etcd"), "the two to begin")
    site.start(c)
    site.wait_for(c, "the others have begun a new one")
    result = cli("restore", "--config", site.lab / "cluster.toml")
    assert result.returncode == 0, result.stderr
    _wait_for_the_stores(site, hosts)


@pytest.mark.parametrize("has_committed", [True, False])
def test_one_version_outlasts_a_restore_on_a_wrong_data_root(
    site: Site, has_committed: bool
) -> None:
    hosts, config = _publish_and_stop(site, 1), f"--config={site.lab / 'cluster.toml'}"
    real = HighWaterMark("lab", next(site.data(hosts[0]).glob("store-*"))).seen.head
    _restart_on_a_wrong_root(site, hosts)
    if has_committed:
        _publish(site, 2)
    else:
        with patch.object(Session, "finish", side_effect=Unavailable), pytest.raises(Unavailable):
            _publish(site, 2)
    assert cli("restore", config).returncode == 0

    def refuses(number: int) -> bool:
        has_joined = len(site.member_ids(hosts[number])) == len(hosts)
        return has_joined and "anew" in (_stores(site)[number].reason or "")

    for number, host in enumerate(hosts):
        _put_right(site, host)
        wait_until(partial(refuses, number), "its store to refuse the wrong log")
    result = cli("restore", config)
    assert result.returncode == 0, result.stderr
    _wait_for_the_stores(site, hosts)
    assert real and real.hash in cli("export", "-o", site.folder / "head", config).stdout
