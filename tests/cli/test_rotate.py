from pathlib import Path
from unittest.mock import AsyncMock, MagicMock, patch

from tests.cluster.kit import cli
from weightrelay.cli import rotate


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
