import asyncio
import shutil
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock, patch

import pytest

from tests.cluster.kit import cli
from tests.machine.test_folders import HOSTS, run_init
from weightrelay.cli import rotate
from weightrelay.config import Cluster, load_cluster
from weightrelay.errors import BadConfig, Corrupt
from weightrelay.net.authority import Authority
from weightrelay.net.keyring import (
    RETIRED_TRAINER_KEYS,
    SHARED_KEYS,
    TRUSTED_SHARED_KEYS,
    Keyring,
    Role,
)
from weightrelay.protocol.log import LogState


def test_the_old_keys_are_retired_only_once_the_relays_have_reconnected() -> None:
    """tests/simulation/test_rotation.py shows what that wait is for."""
    authority = MagicMock()
    wait = AsyncMock(side_effect=lambda _: authority.retire.assert_not_called())
    with patch.multiple(
        rotate,
        load_cluster=MagicMock(),
        Keyring=MagicMock(),
        Client=MagicMock(),
        Authority=lambda _: authority,
        _check_chain=AsyncMock(),
        _check_loaded=AsyncMock(),
        until_relays_have_reconnected=wait,
    ):
        rotate.run(rotate.Stage.RETIRE, Path("cluster.toml"))
    wait.assert_awaited_once()
    authority.retire.assert_called_once()


def test_switching_writes_the_operator_s_own_keys_again(tmp_path: Path) -> None:
    hosts = [f"--{role}=127.0.0.{n}" for role in ("etcd", "store") for n in (2, 3, 4)]
    hosts += ["--relay=eu=127.0.0.5", "--worker=eu=127.0.0.6"]
    assert cli("init", "--dir", tmp_path, "--name=lab", *hosts).returncode == 0
    rotate.run(rotate.Stage.TRUST, config := tmp_path / "cluster.toml")
    (certificate := tmp_path / "keys" / "operator" / "tls.pem").write_text("rot")
    rotate.run(rotate.Stage.SWITCH, config)
    assert "CERTIFICATE" in certificate.read_text()


def test_a_rotation_keeps_the_authority_of_a_shared_etcd_and_drops_its_own(tmp_path: Path) -> None:
    for name in ("ours", "theirs"):
        run_init(tmp_path / name, *HOSTS, "--own-etcd")
    ours, theirs = (tmp_path / name / "keys/trust/etcd-ca.pem" for name in ("ours", "theirs"))
    ours.write_text((old := ours.read_text()) + theirs.read_text())
    authority = Authority(load_cluster(tmp_path / "ours/cluster.toml"))
    for stage in (authority.add_generation, authority.issue, authority.retire):
        stage()
        assert theirs.read_text() in ours.read_text()
    assert old not in ours.read_text()


def test_an_old_copy_of_the_authority_brings_no_retired_key_back(tmp_path: Path) -> None:
    run_init(tmp_path, *HOSTS)
    secrets, trusted = tmp_path / "keys/authority", tmp_path / "keys/trust/ca.pem"
    offline, retired = shutil.copytree(secrets, tmp_path / "offline"), trusted.read_text()
    authority = Authority(load_cluster(tmp_path / "cluster.toml"))
    for stage in (authority.add_generation, authority.issue, authority.retire):
        stage()
    shutil.copytree(offline, secrets, dirs_exist_ok=True)
    authority.add_generation()
    assert retired not in trusted.read_text()
    shutil.rmtree(secrets)
    shutil.copytree(offline, secrets)
    with pytest.raises(BadConfig, match="newest copy"):
        authority.issue()


def test_no_later_retire_drops_an_endorsement(tmp_path: Path) -> None:
    run_init(tmp_path, *HOSTS)
    authority = Authority(cluster := load_cluster(tmp_path / "cluster.toml"))
    signed = bytes(32), Keyring(cluster, Role.TRAINER).sign(bytes(32))
    authority.add_generation()
    authority.issue()
    authority.retire([b"".join(signed)])
    for stage in (authority.retire, authority.add_generation, authority.issue, authority.retire):
        stage()  # As beside an empty log, or with --force beside stores that lack their disks.
        Keyring(cluster, Role.STORE).verify_trainer(*signed)


def _trust_again(folder: Path) -> tuple[Cluster, tuple[bytes, bytes]]:
    """As the manual says. Returns a message too, with the signature of the retired key."""
    run_init(folder, *HOSTS)
    authority = Authority(cluster := load_cluster(folder / "cluster.toml"))
    signed = bytes(32), Keyring(cluster, Role.TRAINER).sign(bytes(32))
    for stage in (authority.add_generation, authority.issue, authority.retire) * 2:
        stage()
    with pytest.raises(Corrupt, match=RETIRED_TRAINER_KEYS):
        Keyring(cluster, Role.STORE).verify_trainer(*signed)
    trusted = folder / "keys/trust/trainer.pub"
    retired = folder / "keys/authority" / RETIRED_TRAINER_KEYS
    trusted.write_text(retired.read_text() + trusted.read_text())
    return cluster, signed


def test_a_key_that_was_retired_too_soon_can_be_trusted_again(tmp_path: Path) -> None:
    cluster, signed = _trust_again(tmp_path)
    Keyring(cluster, Role.STORE).verify_trainer(*signed)
    Authority(cluster).retire()
    with pytest.raises(Corrupt):
        Keyring(cluster, Role.STORE).verify_trainer(*signed)


def test_only_retire_drops_a_key_that_was_trusted_again(tmp_path: Path) -> None:
    cluster, signed = _trust_again(tmp_path)
    authority = Authority(cluster)
    for stage in (authority.add_generation, authority.issue):
        stage()
        Keyring(cluster, Role.STORE).verify_trainer(*signed)
    authority.retire()
    with pytest.raises(Corrupt):
        Keyring(cluster, Role.STORE).verify_trainer(*signed)


def test_a_key_that_is_trusted_again_leaves_all_roles_at_one_stage(tmp_path: Path) -> None:
    """Or `wait`, with the trainer's keys, would say that every node lacks them."""
    cluster, _ = _trust_again(tmp_path)
    assert len({Keyring(cluster, role).tag for role in Role if role is not Role.ETCD}) == 1


def test_an_update_brings_a_key_that_is_trusted_again_to_the_machines(tmp_path: Path) -> None:
    _trust_again(tmp_path)
    trusted = (tmp_path / "keys/trust/trainer.pub").read_text()
    run_init(tmp_path, "--update")
    copies = tmp_path.glob("machines/*/keys/trust/trainer.pub")
    assert {it.read_text() for it in copies} == {trusted}


def test_the_workers_shared_key_is_retired_too(tmp_path: Path) -> None:
    run_init(tmp_path, *HOSTS)
    authority = Authority(cluster := load_cluster(tmp_path / "cluster.toml"))
    authority.add_generation()
    authority.issue()
    _, new = Keyring(cluster, Role.WORKER).shared_keys()
    uncopied = (path := tmp_path / "keys/worker" / SHARED_KEYS).read_text()
    authority.retire()
    assert path.read_text().split() == [new.hex()]
    path.write_text(uncopied)
    assert Keyring(cluster, Role.WORKER).shared_keys() == [new]
    authority.add_generation()  # Of this stage too, only `trust/` is copied.
    assert Keyring(cluster, Role.WORKER).shared_keys() == [new]


def test_keys_from_before_the_list_of_shared_keys_keep_theirs(tmp_path: Path) -> None:
    run_init(tmp_path, *HOSTS)
    (tmp_path / "keys" / TRUSTED_SHARED_KEYS).unlink()
    assert len(Keyring(load_cluster(tmp_path / "cluster.toml"), Role.WORKER).shared_keys()) == 1


def test_a_branch_that_is_set_aside_is_endorsed_like_a_kept_version() -> None:
    branch, manifest = MagicMock(), MagicMock()
    manifest.entry = branch.chain.head
    manifest.sealed.body_hash, manifest.sealed.signature = b"hash", b"signature"
    stores = AsyncMock()
    stores.read_head.return_value = LogState("lab")
    stores.branches.return_value = {branch: ["store-1"]}
    with patch.multiple(
        rotate,
        Keyring=MagicMock(),
        Client=MagicMock(),
        Stores=lambda *_: stores,
        surviving_manifests=AsyncMock(return_value=[manifest]),
        is_signed_by=lambda *_: False,
    ):
        endorsed = asyncio.run(rotate._check_chain(MagicMock(), MagicMock(), force=True))
    assert endorsed == [b"hashsignature"]
