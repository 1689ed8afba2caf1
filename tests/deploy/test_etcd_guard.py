"""A member of etcd that a lab runs starts only when its disk can undo no commit."""

import os
import re
import shutil
import ssl
import subprocess
from contextlib import suppress
from functools import partial
from pathlib import Path

import pytest

from tests.deploy.box import DEPLOY
from tests.deploy.machines import Site, open_site
from tests.waiting import wait_until
from weightrelay.errors import Unavailable
from weightrelay.machine.etcd import encode
from weightrelay.machine.probe import Probe
from weightrelay.net.keyring import tls_context

_MEMBER = 'mkdir -p "$0/member/wal"; touch "$0/member/wal/0.wal"; echo started; exec cat'


def test_a_permit_is_good_for_one_empty_start(tmp_path: Path) -> None:
    data, permit, pipe = tmp_path / "log", tmp_path / "log.may-start-empty", subprocess.PIPE
    (tmp_path / "weightrelay").symlink_to("/bin/true")  # This member has no others to ask.
    env = {"PATH": f"{tmp_path}:{os.defpath}"}

    def waits() -> bool:
        command = [str(it) for it in (DEPLOY / "etcd-guard", data, "sh", "-c", _MEMBER, data)]
        with subprocess.Popen(
            command, stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT, text=True, env=env
        ) as guard:
            assert guard.stdout
            if is_waiting := f"touch {permit}" in guard.stdout.readline():
                assert not data.exists()
                permit.touch()
                assert guard.stdout.readline() == "started\n"
            wait_until(lambda: not permit.exists(), "the permit to be used up")
        return is_waiting

    assert (waits(), waits()) == (True, False)
    shutil.rmtree(data)
    assert waits()


def test_an_old_disk_and_one_that_lagged_do_not_undo_the_commit_of_the_third(
    tmp_path: Path,
) -> None:
    with open_site(tmp_path) as site:
        a, b, c = site.hosts("etcd")
        site.run("weightrelay wait --config cluster.toml")
        site.kill(b, site.trainer)
        shutil.copytree(disk := tmp_path / c / "var/lib/etcd/default", tmp_path / "old")
        wait_until(lambda: _ask(site, a, "put"), "a commit by the two")
        site.kill(a, c)
        shutil.rmtree(disk)
        (tmp_path / "old").rename(disk)

        _start_and_see_them_wait(site, b, c)
        site.start(a)
        for host in (a, b, c):
            wait_until(partial(_has_the_key, site, host), "the commit to reach it")


def test_two_members_go_on_without_the_third_once_they_are_told_to(tmp_path: Path) -> None:
    with open_site(tmp_path) as site:
        a, b, c = site.hosts("etcd")
        site.run("weightrelay wait --config cluster.toml")
        site.kill(a, b, c, site.trainer)
        _start_and_see_them_wait(site, b, c)
        permits = [Path(re.findall(r"touch (\S+loss)", site.log_of(host))[-1]) for host in (b, c)]
        for permit in permits:
            permit.touch()
        wait_until(lambda: _ask(site, b, "put"), "a commit by the two")
        assert not any(permit.exists() for permit in permits)


@pytest.mark.parametrize("harm", ["empty", "damaged"])
def test_two_sound_members_start_unaided_beside_a_bad_one(tmp_path: Path, harm: str) -> None:
    """Each also listens on loopback. With equal logs, the highest address has the first turn."""
    with open_site(tmp_path) as site:
        *sound, bad = sorted(site.hosts("etcd"))
        site.kill(site.trainer)
        site.run("weightrelay wait --config cluster.toml")
        site.kill(bad)
        site.kill(*sound)
        disk = tmp_path / bad / "var/lib/etcd/default"
        if harm == "empty":
            shutil.rmtree(disk)
        else:
            (disk / "member/snap/db").write_bytes(b"damage" * 10_000)
        for host in (*sound, bad):
            urls = f"https://{site.new_host()}:2380,https://{host}:2380"
            with (tmp_path / host / "etc/default/etcd").open("a") as file:
                print(f"ETCD_LISTEN_PEER_URLS={urls}", file=file)
            site.start(host)

        def commits_while_the_bad_one_is_restarted() -> object:
            if bad not in site.pids():
                site.start(bad)
            return _ask(site, sound[0], "put")

        wait_until(commits_while_the_bad_one_is_restarted, "a commit", timeout_s=120)


def _start_and_see_them_wait(site: Site, *hosts: str) -> None:
    for host in hosts:
        site.start(host)
    asks = [partial(_ask, site, host, "range") for host in hosts]
    wait_until(lambda: all("accept-loss" in site.log_of(it) for it in hosts) or asks[0]())
    assert not any(ask() for ask in asks)


def _has_the_key(site: Site, host: str) -> bool:
    return "kvs" in _ask(site, host, "range")


def _ask(site: Site, host: str, verb: str) -> dict[str, object]:
    keys = site.desk / "keys"
    tls = tls_context(ssl.PROTOCOL_TLS_CLIENT, keys / "etcd/tls.pem", keys / "trust/etcd-ca.pem")
    with suppress(Unavailable):
        return Probe(f"{host}:2379", tls).ask_json(f"/v3/kv/{verb}", {"key": encode("a commit")})
    return {}
