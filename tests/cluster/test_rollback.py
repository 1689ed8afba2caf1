"""`weightrelay rollback`."""

from pathlib import Path

import numpy as np
import pytest

import weightrelay
from tests.cluster.kit import QUICK, Train, assert_one_clear_line, cli, flatten, served_by
from tests.conftest import Launch
from tests.storage.test_checkpoint import INDEX, A, B, copy, save
from weightrelay.errors import Fenced


def test_old_weights_and_files_come_back_across_layouts_and_the_trainer_is_fenced(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=QUICK)
    trainer = train(local)
    synth, publish = trainer.synth, trainer.publisher.publish
    trainer.publish()
    synth.step()
    files = {"config.json": b'{"a": "good"}', "vocab.txt": b"dropped later"}
    good = publish(synth.tensors, files=files)
    bits = flatten(synth.tensors)

    assert_one_clear_line(cli("rollback", 9, "--config", local.config_path), "(1 to 2)")
    synth.step()
    _, *fewer = synth.tensors.items()
    bad = {**dict(fewer), "new": np.ones(9)}
    publish(bad, files={"config.json": b"evil"}, new_layout=True)  # not fenced yet
    synth.step()
    publish(dict(fewer), files={"config.json": b"evil"}, new_layout=True)

    result = cli("rollback", good.number, "--config", local.config_path)
    assert f"version 2 again as version 5 {good.hash}" in result.stdout, result.stderr
    with pytest.raises(Fenced):
        publish(synth.tensors)
    local.wait_for_version(5)
    folder = local.dir / "exported"
    assert cli("export", "--config", local.config_path, "--folder", "-o", folder).returncode == 0
    assert {name: (folder / name).read_bytes() for name in files} == files
    assert served_by(local, "us-worker-1", 5) == (5, bits)

    config = "--config", local.config_path
    for _ in range(2):
        with pytest.raises(Fenced, match="after_rollback=5"):
            trainer.restart()
        assert_one_clear_line(cli("publish", folder, *config), "--after-rollback 5")
        assert cli("restore", *config).returncode == 0
    assert "lifted" in cli("unhold", *config).stdout
    trainer.restart()
    resumed = trainer.publish()
    assert not resumed.keyframe
    trainer.assert_served(resumed.number)


def test_a_rollback_reaches_past_a_keyframe_until_the_versions_there_are_pruned(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=QUICK)
    trainer, config = train(local), ("--config", local.config_path)
    good = trainer.publish(2)
    trainer.synth.step()
    trainer.publisher.publish(trainer.synth.tensors, keyframe=True)
    trainer.publish()
    assert good.hash in cli("rollback", 2, *config).stdout
    local.wait_for_version(5)
    assert served_by(local, "us-worker-1", 5) == (5, trainer.history[2].tobytes())

    with weightrelay.Publisher(local.config_path, after_rollback=5) as publisher:
        assert publisher.publish(trainer.synth.tensors).number == 6
    assert good.hash in cli("rollback", 2, *config).stdout
    with pytest.raises(Fenced, match="after_rollback=7"):
        weightrelay.Publisher(local.config_path, after_rollback=5)
    assert cli("export", "--version", 1, "-o", local.dir / "first", *config).returncode == 0
    assert "version 8" in cli("publish", local.dir / "first", "--after-rollback=7", *config).stdout

    assert "versions 1 to 8" in cli("prune", "--keep", 7, *config).stdout
    assert "versions 3 to 8" in cli("prune", *config).stdout
    assert_one_clear_line(cli("rollback", 2, *config), "(3 to 8)")


def test_a_half_copied_folder_is_refused_after_a_rollback_and_a_version_from_memory(
    launch: Launch, tmp_path: Path
) -> None:
    local = launch(settings=QUICK)
    config, folder = ("--config", local.config_path), tmp_path / "latest"
    for step in (1, 2):
        save(folder, A, B, index=INDEX, step=step)
        assert cli("publish", folder, *config).returncode == 0
    copy(save(tmp_path / "good", A, B, index=INDEX), [B, INDEX], folder, keeps_times=False)
    assert cli("rollback", 1, *config).returncode == 0
    with weightrelay.Publisher(local.config_path, after_rollback=3) as publisher:
        publisher.publish({A: np.full(3, 7), B: np.full(3, 7)})
    assert_one_clear_line(cli("publish", folder, *config), "half copied")
