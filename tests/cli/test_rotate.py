from pathlib import Path
from unittest.mock import AsyncMock, MagicMock, patch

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
