"""What `init` writes, and the unsafe ways of starting a node that are refused."""

import os
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.cluster.kit import assert_one_clear_line, cli
from tests.waiting import wait_until
from weightrelay.config import (
    Cluster,
    RegionNode,
    Security,
    Settings,
    StoreNode,
    WorkerNode,
    load_cluster,
)
from weightrelay.local.network import loopback_ip
from weightrelay.machine.probe import Probe
from weightrelay.net.authority import Authority
from weightrelay.net.keyring import Keyring, Role

HOSTS = ["--etcd=a.lab", "--store=a.lab,b.lab", "--failure-domain=x,y", "--relay=eu=r.lab"]


def keyless(folder: Path, listen: str | None = None, *, allow_plaintext: bool = False) -> Cluster:
    ip = loopback_ip(str(folder))
    cluster = Cluster(
        cluster="test",
        etcd=[f"{ip}:21000"],
        settings=Settings(shm_dir="shm"),
        security=Security(allow_plaintext=allow_plaintext),
        stores=[
            StoreNode(name="store", address=f"{ip}:21001", listen=listen, machine="a"),
            StoreNode(name="other", address=f"{ip}:21002", machine="b"),
        ],
        relays=[RegionNode(name="relay", region="eu", address=f"{ip}:21003", listen=listen)],
        workers=[WorkerNode(name="worker", region="eu", address=f"{ip}:21004", listen=listen)],
    )
    (folder / "cluster.toml").write_text(cluster.to_toml())
    return load_cluster(folder / "cluster.toml")


def start(role: str, folder: Path) -> subprocess.CompletedProcess[str]:
    return cli(role, "--config", folder / "cluster.toml", "--name", role)


def test_only_the_trust_folder_is_readable_by_others_and_it_holds_no_secret(tmp_path: Path) -> None:
    assert cli("init", "--dir", tmp_path, "--name=lab", *HOSTS).returncode == 0
    keys = tmp_path / "keys"
    public = [keys / "trust", *(keys / "trust").iterdir()]
    private = [path for path in keys.rglob("*") if path not in public]
    assert [path for path in private if path.stat().st_mode & 0o077] == []
    assert [path for path in public if path.stat().st_mode & 0o022] == []
    published = "".join(path.read_text() for path in public[1:])
    assert "PRIVATE" not in published
    for secret in (
        "trainer/signing.key",
        "store/signing.key",
        "client/api-key",
        "worker/shared.key",
    ):
        assert (keys / secret).read_text().strip() not in published
    for role in ("relay", "operator"):
        assert [path.name for path in (keys / role).iterdir()] == ["tls.pem"]
    assert {path.name for path in (keys / "worker").iterdir()} == {"tls.pem", "shared.key"}

    (tmp_path / "cluster.toml").unlink()
    assert_one_clear_line(cli("init", "--dir", tmp_path, "--name=lab", *HOSTS), "keys exists")


def test_keys_that_could_not_be_read_at_first_are_read_later(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    """Or a node that was out of descriptors for a moment would trust retired keys for good."""
    cluster = replace(keyless(tmp_path), security=Security(keys_dir="keys"))
    authority = Authority(cluster)
    authority.create()
    keys, old = (
        Keyring(cluster, Role.WORKER),
        (tmp_path / "keys/client/api-key").read_text().strip(),
    )
    authority.add_generation()
    authority.issue()
    authority.retire()
    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_text", Mock(side_effect=OSError("Too many open files")))
        keys.renew()
        assert keys.knows_api_key(old) and "keeping the keys" in caplog.text
    keys.renew()
    assert not keys.knows_api_key(old)


@pytest.mark.parametrize("host", ["bücher.lab", "user@c.lab", "::1"])
def test_init_refuses_a_bad_host_before_it_writes_anything(tmp_path: Path, host: str) -> None:
    result = cli("init", "--dir", tmp_path, "--name=lab", *HOSTS, f"--store={host}")
    assert_one_clear_line(result, "address")
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("role", "host"), [("store", "0.0.0.0"), ("relay", "[::]"), ("worker", "w.lab")]
)
def test_plaintext_beyond_loopback_is_refused(tmp_path: Path, role: str, host: str) -> None:
    keyless(tmp_path, f"{host}:21005")
    assert_one_clear_line(start(role, tmp_path), "without TLS")


def test_plaintext_beyond_loopback_is_tried_if_asked_for_outright(tmp_path: Path) -> None:
    keyless(tmp_path, "192.0.2.1:21005", allow_plaintext=True)  # No machine has this address.
    assert_one_clear_line(start("relay", tmp_path), "can't listen on")


def test_a_node_whose_keys_are_missing_does_not_fall_back_on_plaintext(tmp_path: Path) -> None:
    keyless(tmp_path)
    config = tmp_path / "cluster.toml"
    config.write_text(
        config.read_text().replace("[security]", "") + '[security]\nkeys_dir = "keys"'
    )
    assert_one_clear_line(start("worker", tmp_path), "copy them from where `init` ran")


def test_a_worker_does_not_follow_a_link_planted_in_shared_memory(tmp_path: Path) -> None:
    """Anyone can write to /dev/shm, and the folder's name is easy to guess."""
    folder, victim = keyless(tmp_path).shm_dir("worker"), tmp_path / "home/thesis.tex"
    for path in (folder, victim):
        path.parent.mkdir()
    victim.touch()
    folder.symlink_to(victim.parent)
    assert_one_clear_line(start("worker", tmp_path), "someone else")
    assert victim.exists()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder away")
def test_a_worker_does_not_use_another_user_s_folder_in_shared_memory(tmp_path: Path) -> None:
    folder = keyless(tmp_path).shm_dir("worker")
    folder.mkdir(parents=True)
    os.chown(folder, 12345, 12345)
    assert_one_clear_line(start("worker", tmp_path), "someone else")


def test_a_worker_closes_its_own_folder_in_shared_memory_to_others(tmp_path: Path) -> None:
    cluster = keyless(tmp_path)
    folder = cluster.shm_dir("worker")
    folder.mkdir(parents=True)
    folder.chmod(0o777)
    command = ["worker", f"--config={tmp_path}/cluster.toml", "--name=worker"]
    with subprocess.Popen([sys.executable, "-m", "weightrelay", *command]) as worker:
        try:
            wait_until(Probe(cluster.workers[0].address).listens)
            assert folder.stat().st_mode & 0o777 == 0o750
        finally:
            worker.terminate()
