"""Where a machine's data goes, and that it is never left behind."""

import os
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

import weightrelay
from tests.cluster.kit import assert_one_clear_line, cli
from tests.machine.kit import Site, publish
from tests.protocol.test_log import log_of
from tests.store.test_other_logs import save_mark
from tests.waiting import wait_until
from weightrelay.config import Cluster, StoreNode, load_cluster
from weightrelay.doctor.host import check_disk
from weightrelay.errors import BadConfig
from weightrelay.local.synth import Synth
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.machine.data import RUNNING, take_over_data
from weightrelay.net.keyring import Role
from weightrelay.net.service import lock_folder
from weightrelay.protocol.log import LogState
from weightrelay.protocol.messages import seal
from weightrelay.storage.disk_files import DiskFiles


@pytest.fixture
def lab(site: Site) -> Site:
    a, b, relay = site.hosts[:3]
    site.init("--name=lab", "--trial", f"--etcd={relay}", f"--store={a},{b}", f"--relay=eu={relay}")
    return site


def outcome(lab: Site, host: str) -> str:
    lab.start(host)
    wait_until(lambda: lab.runs[host].poll() or "listening on" in lab.log(host), "a start or none")
    return lab.log(host)


def test_a_tilde_is_the_home_and_data_under_a_folder_of_that_name_is_not_left(lab: Site) -> None:
    host = lab.hosts[0]
    lab.edit("etcd = ", 'data_root = "~/wr"\netcd = ')
    outcome(lab, host)
    assert (lab.home(host) / "wr/store-1").is_dir()
    lab.kill(host)
    (literal := lab.copy(host) / "~/wr").mkdir(parents=True)
    assert f"move the folder {literal} there" in outcome(lab, host)


@pytest.mark.parametrize(
    ("old", "new"),
    [("etcd = ", 'data_root = "wr"\netcd = '), ('"store-1",', '"store-1", data_dir = "wr",')],
)
def test_no_data_goes_inside_the_folder_that_operators_replace(
    lab: Site, old: str, new: str
) -> None:
    lab.edit(old, new)
    assert "is inside the machine's folder" in outcome(lab, lab.hosts[0])
    assert not (lab.copy(lab.hosts[0]) / "wr").exists()


def test_the_name_of_every_new_folder_is_synced(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    synced = set[Path]()
    monkeypatch.setattr(os, "fsync", lambda fd: synced.add(Path(f"/proc/self/fd/{fd}").readlink()))
    with lock_folder(tmp_path / "state/lab/store-1"):
        assert synced == {tmp_path, tmp_path / "state", tmp_path / "state/lab"}


def test_the_doctor_checks_the_disk_that_run_would_use(lab: Site) -> None:
    host = lab.hosts[0]
    config = lab.copy(host) / "cluster.toml"
    (lab.home(host) / ".local").touch()
    lab.spawn(host, "doctor", "store", f"--config={config}")
    lab.runs[host].wait(100)
    assert f"can't write in {lab.home(host)}/.local" in lab.log(host)


def test_stores_keep_their_versions_from_one_kind_of_unit_to_the_other(lab: Site) -> None:
    """The unit of `run` may have any instance."""
    stores, config = {"store-1": lab.hosts[0], "store-2": lab.hosts[1]}, lab.lab / "cluster.toml"

    instance = {lab.hosts[0]: lab.hosts[0], lab.hosts[1]: "maths"}

    def start(as_roles: bool) -> None:
        for name, host in stores.items():
            root = lab.home(host) / "var"
            if as_roles:
                lab.spawn(
                    host, "store", f"--config={config}", f"--name={name}", f"--data-root={root}"
                )
            else:
                lab.start(host, f"--data-root={root}/{instance[host]}")
        for host in stores.values():
            lab.wait_for(host, "listening on")

    lab.start(lab.hosts[2])
    start(as_roles=True)
    lab.settle()
    with weightrelay.Publisher(config) as publisher:
        publish(publisher, Synth(1_000_000, 0.03, 1))
    beside = f"--data-root={lab.home(lab.hosts[0])}/var/{lab.hosts[0]}"
    for as_roles in False, True:
        for host in stores.values():
            lab.kill(host)
        start(as_roles)
        for name, host in stores.items():
            assert any(
                lab.home(host).glob(f"var/{'.' if as_roles else instance[host]}/{name}/attempts/*")
            )
        lab.settle()
    assert cli("export", "--config", config, "-o", lab.folder / "w.safetensors").returncode == 0
    assert_one_clear_line(cli("store", "--config", config, "--name=store-1", beside), "is in use")


@pytest.mark.parametrize("revisions", [(1, 2), (2, 1)])
def test_a_change_of_unit_takes_no_backup_for_the_data(
    tmp_path: Path, revisions: tuple[int, int]
) -> None:
    store = StoreNode(name="store", address="store:1")
    cluster = Cluster(cluster="lab", etcd=[], stores=[store], data_root=str(tmp_path))
    for name, revision in zip("ab", revisions, strict=True):
        for folder in (RUNNING, "store"):
            (tmp_path / name / folder).mkdir(parents=True)
        (tmp_path / name / "store/seen").write_bytes(seal(LogState("lab", revision=revision)))
    take_over_data(cluster, store)
    assert HighWaterMark("lab", tmp_path / "store").seen.revision == 2


def _leave_data(root: Path, state: LogState, *, is_damaged: bool) -> None:
    for folder in (RUNNING, "store/attempts"):
        (root / folder).mkdir(parents=True)
    save_mark(root / "store", state, is_damaged=is_damaged)


def _change_unit(root: Path) -> None:
    store = StoreNode(name="store", address="store:1")
    take_over_data(Cluster(cluster="test", etcd=[], stores=[store], data_root=str(root)), store)


def test_a_change_of_unit_takes_data_whose_mark_is_damaged(tmp_path: Path) -> None:
    _leave_data(tmp_path / "a", log_of(1), is_damaged=True)
    _change_unit(tmp_path)
    assert (tmp_path / "store/attempts").exists()


def test_but_not_if_it_is_another_cluster_s(tmp_path: Path) -> None:
    _leave_data(tmp_path / "a", replace(log_of(1), cluster="other"), is_damaged=True)
    _change_unit(tmp_path)
    assert (tmp_path / "a/store/attempts").exists()


def test_nor_does_it_choose_between_that_and_what_may_be_its_backup(tmp_path: Path) -> None:
    _leave_data(tmp_path / "a", log_of(2), is_damaged=True)
    _leave_data(tmp_path / "b", log_of(1), is_damaged=False)
    with pytest.raises(BadConfig, match="move the right one"):
        _change_unit(tmp_path)


def test_a_store_leaves_room_for_the_member_of_etcd_beside_it(
    lab: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    lab.edit(f"{lab.hosts[2]}:2379", f"{lab.hosts[0]}:2379")
    for host in lab.hosts[:2]:
        outcome(lab, host)
        lab.kill(host)
    disk = SimpleNamespace(f_blocks=9_000_000, f_bavail=5_000_000, f_frsize=1000)
    monkeypatch.setattr(os, "statvfs", lambda _: disk)
    beside, alone = (
        DiskFiles(lab.data(host) / f"store-{number}", 1 << 40, durable=True).free_bytes()
        for number, host in enumerate(lab.hosts[:2], 1)
    )
    assert alone - beside == 1_000_000_000


def test_the_doctor_counts_that_room(lab: Site, monkeypatch: pytest.MonkeyPatch) -> None:
    lab.edit(f"{lab.hosts[2]}:2379", f"{lab.hosts[0]}:2379")
    cluster = load_cluster(lab.lab / "cluster.toml")
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=900_000_000))
    findings = [check_disk(cluster, Role.STORE, it, 1_000_000) for it in cluster.stores]
    assert [it.verdict for it in findings] == ["fail", "ok"]
