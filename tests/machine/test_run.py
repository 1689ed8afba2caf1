"""Clusters from `init`, on which only `weightrelay run` is ever typed."""

import os
import re
import shutil
import signal
from pathlib import Path

import weightrelay
from tests.cluster.kit import cli
from tests.machine.kit import Site, assert_served, publish
from tests.waiting import wait_until
from weightrelay.local.synth import Synth
from weightrelay.machine.etcd import etcd_on_path


def state_of(folder: Path) -> dict[Path, int]:
    return {path: path.stat().st_mtime_ns for path in folder.rglob("*")}


def begin(site: Site) -> tuple[str, str, str]:
    a, b, c, relay, worker = site.hosts[:5]
    hosts = [f"--{role}={a},{b},{c}" for role in ("etcd", "store")]
    site.init("--name=lab", "--trial", *hosts, f"--relay=eu={relay}")
    settings = f'[settings]\nlease_s = 6\nshm_dir = "{site.folder}/shm"\n'
    site.edit("[security]", f"{settings}[security]")
    site.start("eu-workers", "--name", "w", f"--address={worker}")
    for host in (relay, c, b):
        site.start(host)
    site.wait_for(b, f"members: {a}:2380 doesn't answer, or has other keys")
    assert not site.pids(b, "etcd") and not site.pids(c, "etcd")
    site.start(a)
    site.settle()
    return a, b, c


def assert_is_new_member(site: Site, host: str, through: str, before: dict[str, str]) -> None:
    old = before.get(host)
    wait_until(lambda: site.member_ids(through).get(host, old) != old, "a new member")
    site.settle()
    assert len(site.member_ids(through)) == 3
    assert site.member_ids(host)[through] == before[through]


def test_a_cluster_outlasts_the_death_of_roles_of_run_and_of_machines(site: Site) -> None:
    a, b, c = begin(site)
    synth, workers = Synth(1_000_000, 0.03, 1), site.home("eu-workers") / "given"
    given = state_of(workers)
    with weightrelay.Publisher(site.copy("trainer") / "cluster.toml") as publisher:

        def step() -> None:
            assert_served(workers / "cluster.toml", "w", publish(publisher, synth), synth.data)

        step()
        for machine in (a, "eu-workers"):
            site.signal_roles(machine, signal.SIGKILL)
        wait_until(lambda: len(site.pids(a)) >= 4 and len(site.pids("eu-workers")) == 2)
        site.settle()

        before = site.member_ids(a)
        site.kill(b)
        old_disk = site.home(b).rename(site.folder / "old")
        step()
        site.start(b)  # with an empty disk, and the folder as `init` wrote it
        assert_is_new_member(site, b, a, before)

        before = site.member_ids(a)
        site.kill(c)
        step()  # It rests on the machine that was wiped.
        site.start(c)  # with a disk of the same member, which may be of any age
        site.settle()
        assert site.member_ids(c) == before

        site.kill(b)
        site.edit(f'"{b}:', f'"{(new := site.hosts[5])}:')
        assert state_of(workers) == given
        for machine in (a, c, site.hosts[3], "eu-workers", "trainer"):
            site.copy(machine)
        site.start(new)
        wait_until(lambda: new in site.member_ids(a), "the member at a new address")
        step()
    assert site.member_ids(a).keys() == {a, c, new}
    assert not (site.lab / "machines" / b).exists()

    site.kill(new)  # Its silence doesn't give its seat back to the machine that it replaced.
    shutil.rmtree(site.home(b))
    site.spawn(b, "run", str(old_disk.rename(site.home(b)) / "given"))
    site.wait_for(b, f"etcd waits, as {new}:2380 is a member")
    assert not site.pids(b, "etcd")
    assert site.member_ids(a).keys() == {a, c, new}

    for machine in (b, a, "eu-workers"):
        site.runs[machine].terminate()
        assert site.runs[machine].wait(60) == 0
        assert not site.survivors(machine)
    assert not any((site.folder / "shm").iterdir())


def test_two_emptied_machines_found_no_log_until_it_is_restored(site: Site) -> None:
    a, b, c = begin(site)
    synth, trainer = Synth(1_000_000, 0.03, 1), site.copy("trainer") / "cluster.toml"
    with weightrelay.Publisher(trainer) as publisher:
        publish(publisher, synth)
    before = site.member_ids(a)

    for host in (a, b, c):  # a power cut
        site.kill(host)
    site.start(a)
    site.wait_for(a, "etcd waits to hear from")  # It may be cut off from a majority.
    assert not site.pids(a, "etcd")
    site.start(b)
    permits = {host: site.data(host) / f"etcd-{host}-2379/accept-loss" for host in (a, b)}
    for host, permit in permits.items():
        site.wait_for(host, f"touch {permit}")
    assert not site.pids(a, "etcd") and not site.pids(b, "etcd")
    for permit in permits.values():
        permit.touch()
    wait_until(lambda: site.member_ids(a) == before, "the same members")
    assert not any(permit.exists() for permit in permits.values())

    for host in (b, c):
        site.kill(host)
        shutil.rmtree(site.home(host))
    for host in (b, c):
        site.start(host)
    for host in (b, c):
        site.wait_for(host, f"members: {a}:2380 has a log but no majority. ")
        assert not site.pids(host, "etcd")

    site.kill(a)
    [data] = site.home(a).glob(".local/state/weightrelay/lab/etcd-*")
    shutil.rmtree(data)
    site.start(a)
    wait_until(lambda: len(site.member_ids(a)) == 3, "a new log")
    assert not {*site.member_ids(a).values()} & {*before.values()}
    for host in (a, b, c):
        site.wait_for(host, f"listening on {host}:7400")
    result = cli("restore", "--accept-loss", "--config", trainer)
    assert result.returncode == 0, result.stderr
    version = max(map(int, re.findall(r"version (\d+)", result.stdout)))
    assert_served(site.home("eu-workers") / "given/cluster.toml", "w", version, synth.data)


def copy_disk(site: Site, host: str) -> Path:
    site.signal_roles(host, signal.SIGSTOP)
    copy = Path(shutil.copytree(site.data(host), site.folder / "old"))
    site.signal_roles(host, signal.SIGCONT)
    return copy


def test_an_old_disk_and_one_that_lagged_do_not_undo_the_commit_of_the_third(site: Site) -> None:
    a, b, c = begin(site)
    synth, trainer = Synth(1_000_000, 0.03, 1), site.copy("trainer") / "cluster.toml"
    with weightrelay.Publisher(trainer) as publisher:
        publish(publisher, synth)
        site.settle()
        site.kill(b)
        old_disk = copy_disk(site, c)
        last = publish(publisher, synth)
    for host in (a, c):
        site.kill(host)
    shutil.rmtree(site.data(c))
    old_disk.rename(site.data(c))

    for host in (b, c):
        site.start(host)
    wait_until(lambda: all("touch " in site.log(it) or site.pids(it, "etcd") for it in (b, c)))
    assert not site.pids(b, "etcd") and not site.pids(c, "etcd")
    site.start(a)
    site.settle()
    with weightrelay.Publisher(trainer) as publisher:
        assert publish(publisher, synth) == last + 1


def test_a_member_gives_up_its_seat_only_if_its_disk_is_to_blame(site: Site) -> None:
    broken, program = site.folder / "broken", site.folder / "bin/etcd"
    program.parent.mkdir()
    program.write_text(
        f'#!/bin/sh\n[ -e {broken} -a "$1" != --version ] && exit 1\nexec {etcd_on_path()} "$@"\n'
    )
    program.chmod(0o755)
    site.variables["PATH"] = f"{program.parent}:{os.environ['PATH']}"
    a, b, c = begin(site)
    before, old_disk = site.member_ids(a), copy_disk(site, c)

    site.kill(c)
    broken.touch()
    site.start(c)
    wait_until(lambda: len(site.pids(c, "etcd")) >= 3, "three tries")
    broken.unlink()
    site.settle()
    assert site.member_ids(a) == before

    site.kill(b)  # `run` has had c's disk all along, so c needn't wait for b.
    os.kill(site.pids(c, "etcd")[-1], signal.SIGKILL)
    with weightrelay.Publisher(site.copy("trainer") / "cluster.toml") as publisher:
        assert publish(publisher, Synth(1_000_000, 0.03, 1)) == 1
    site.start(b)
    site.settle()

    site.kill(c)
    shutil.rmtree(site.data(c))
    old_disk.rename(site.data(c))
    site.start(c)
    site.settle()

    before = site.member_ids(a)
    site.kill(c)
    (site.data(c) / f"etcd-{c}-2379/data/member/snap/db").write_bytes(b"rot" * 10_000)
    site.start(c)
    assert_is_new_member(site, c, a, before)
