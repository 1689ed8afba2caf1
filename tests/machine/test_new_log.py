"""A new log under `run`, while one of its machines is off."""

import shutil

from tests.machine.kit import Site
from tests.machine.test_run import begin
from tests.waiting import wait_until
from weightrelay.machine.wal import read_disk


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
