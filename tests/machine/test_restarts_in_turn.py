"""The procedures that have `weightrelay wait` after each step stop where something is amiss."""

import shutil
import signal
import ssl
import subprocess
from pathlib import Path

import pytest

import weightrelay
from tests.cluster.kit import cli
from tests.machine.kit import Site, publish
from tests.waiting import wait_until
from weightrelay.config import load_cluster
from weightrelay.local.synth import Synth
from weightrelay.machine.probe import Probe
from weightrelay.net.authority import Authority
from weightrelay.net.keyring import tls_context


def ask(site: Site, *words: str) -> subprocess.CompletedProcess[str]:
    return cli(*words, "--config", site.lab / "cluster.toml")


def test_a_worker_that_does_not_come_back_is_reported_however_it_was_stopped(site: Site) -> None:
    a, b, first, second = site.hosts[:4]
    site.init("--name=lab", "--trial", f"--etcd={a}", f"--store={a},{b}", f"--relay=eu={b}")
    site.edit("[security]", f'[settings]\nshm_dir = "{site.folder}/shm"\n[security]')
    folder = site.copy("eu-workers")
    sound = (folder / "cluster.toml").read_text()

    def start(worker: str, text: str = sound) -> None:
        (folder / "cluster.toml").write_text(text)
        site.spawn(worker, "run", str(folder), f"--name=w{worker}", f"--address={worker}")

    def assert_is_missed() -> None:
        wait_until(lambda: f"not answering: w{second}" in ask(site, "status").stdout, "a risk")
        assert f"w{second} is " in ask(site, "wait", "--timeout=0").stderr

    for host in (a, b):
        site.start(host)
    for worker in (first, second):
        start(worker)
        site.wait_for(worker, "listening on")
    site.settle()
    with weightrelay.Publisher(site.lab / "cluster.toml") as publisher:
        publish(publisher, Synth(1_000_000, 0.03, 1))
    site.settle()

    site.runs[second].send_signal(signal.SIGUSR1)
    site.runs[second].wait(60)
    assert_is_missed()
    start(second)
    site.settle()
    site.runs[second].terminate()
    site.runs[second].wait(60)
    start(second, f'{sound}\n[engine]\nkind = "vLLM"\n')
    assert_is_missed()


def test_a_new_worker_that_cannot_start_is_missed_until_it_is_stopped_for_good(site: Site) -> None:
    a, b, worker = site.hosts[:3]
    site.init("--name=lab", "--trial", f"--etcd={a}", f"--store={a},{b}", f"--relay=eu={b}")
    for host in (a, b):
        site.start(host)
    site.settle()
    (site.folder / "sitecustomize.py").write_text(
        "import sys, time\nif 'worker' in sys.orig_argv: time.sleep(600)"
    )
    site.variables["PYTHONPATH"] = str(site.folder)
    site.spawn(worker, "run", str(site.copy("eu-workers")), "--name=new", f"--address={worker}")
    wait_until(lambda: "not answering: new" in ask(site, "status").stdout, "a risk")
    site.runs[worker].terminate()
    wait_until(lambda: ask(site, "status").returncode == 0, "its goodbye")


def test_a_member_of_etcd_that_is_off_the_list_but_still_votes_is_reported(site: Site) -> None:
    a, b, c, d = site.hosts[:4]
    hosts = [f"--etcd={a},{b},{c},{d}", f"--store={a},{b}", f"--relay=eu={c}"]
    site.init("--name=lab", "--trial", *hosts)
    for host in (a, b, c, d):
        site.start(host)
    site.settle()
    site.kill(d)
    site.edit(f'"{d}:2379",', "")
    for host in (a, b, c):
        site.copy(host)
    wait_until(lambda: f"are out: {d}:2380" in ask(site, "status").stdout, "a risk")
    assert "etcdctl member remove" in ask(site, "wait", "--timeout=0").stderr
    assert "etcdctl member remove" in ask(site, "doctor", "trainer").stdout


def test_a_rotation_stops_at_a_node_whose_keys_were_never_copied(site: Site) -> None:
    a, b = site.hosts[:2]
    site.init("--name=lab", "--trial", f"--etcd={a}", f"--store={a},{b}", f"--relay=eu={a}")
    for host in (a, b):
        site.start(host)
    site.settle()
    assert ask(site, "rotate", "trust").returncode == 0
    site.copy(a)
    lack = "store-2 has the keys of another stage"
    wait_until(lambda: f"step: {lack}" in ask(site, "wait", "--timeout=0").stderr, "only that")
    assert lack in ask(site, "rotate", "switch").stderr
    site.copy(b)
    site.settle()
    assert "doesn't admit the new keys" in ask(site, "rotate", "switch").stderr
    site.kill(a)
    site.start(a)
    site.settle()
    assert ask(site, "rotate", "switch").returncode == 0


class StillOpen(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=StillOpen, reason="S25: etcd reads its authority only once")
def test_a_retired_key_no_longer_opens_a_member_of_etcd_that_has_its_new_folder(site: Site) -> None:
    a, b, c = site.hosts[:3]
    site.init("--name=lab", f"--etcd={a}", f"--store={b},{c}", f"--relay=eu={b}")
    site.start(a)
    wait_until(lambda: site.member_ids(a), "etcd")
    leaked = shutil.copy(site.lab / "keys/etcd/tls.pem", site.folder / "leaked.pem")
    authority = Authority(load_cluster(site.lab / "cluster.toml"))
    for stage in (authority.add_generation, authority.issue, authority.retire):
        stage()
    site.init("--update")
    site.copy(a)
    tls = tls_context(ssl.PROTOCOL_TLS_CLIENT, Path(leaked), site.lab / "keys/trust/etcd-ca.pem")
    if Probe(f"{a}:2379", tls).answers("/version"):
        raise StillOpen
