"""An export while the trainer goes on."""

import asyncio
from pathlib import Path

import pytest

from tests.cluster.kit import QUICK, Train, cli, files_of
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.protocol.catchup import Route
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Manifest
from weightrelay.storage import export
from weightrelay.storage.chain import Committed, Supply, find_kept


def test_an_export_of_the_head_starts_again_if_a_keyframe_releases_its_chain(
    launch: Launch, train: Train, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    local = launch(regions=0, settings=QUICK)
    trainer = train(local)
    trainer.publish(2)

    def release() -> None:
        trainer.synth.step()
        trainer.publisher.publish(trainer.synth.tensors, keyframe=True)
        assert cli("prune", "--config", local.config_path).returncode == 0
        stores = local.cluster.stores
        wait_until(lambda: not any(files_of(local, store.name, 1, "p*") for store in stores))

    async def overtaken(
        supply: Supply, state: LogState, version: int, committed: Committed
    ) -> tuple[Manifest, Route]:
        found = await find_kept(supply, state, version, committed)
        if version == 2:
            await asyncio.to_thread(release)
        return found

    monkeypatch.setattr(export, "find_kept", overtaken)
    assert asyncio.run(export.export(local.cluster, None, path := tmp_path / "head")).version == 3
    assert path.read_bytes().endswith(trainer.synth.data.tobytes())
