"""`weightrelay rollback`."""

import numpy as np
import pytest

from tests.cluster.kit import QUICK, Train, assert_one_clear_line, cli, flatten, served_by
from tests.conftest import Launch
from weightrelay.errors import Fenced


def test_old_weights_and_files_come_back_across_layouts_and_the_trainer_is_fenced(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=QUICK)
    trainer = train(local)
    synth, publish = trainer.synth, trainer.publisher.publish
    trainer.publish()
    synth.step()
    files = {"config.json": b"good", "vocab.txt": b"dropped later"}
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

    trainer.restart()
    resumed = trainer.publish()
    assert not resumed.keyframe
    trainer.assert_served(resumed.number)
