"""`weightrelay keep`, and the publisher's."""

import json

from tests.cluster.kit import QUICK, Train, assert_one_clear_line, cli, versions_on_disk
from tests.conftest import Launch
from tests.waiting import wait_until


def test_a_version_that_the_trainer_keeps_stays_until_it_is_let_go(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=QUICK)
    trainer, config = train(local), ("--config", local.config_path)
    good = trainer.publish(2)
    trainer.publisher.keep(good.number)
    trainer.publish()
    trainer.publisher.publish(dict(list(trainer.synth.tensors.items())[1:]), new_layout=True)
    trainer.publisher.publish(trainer.synth.tensors, keyframe=True, new_layout=True)
    assert "holds version 2" in cli("prune", *config).stdout
    local.wipe("store-1")
    local.start("store-1")
    wait_until(lambda: versions_on_disk(local, "store-1") == [1, 2, 5], "the store to refill")
    assert [it["hash"] for it in json.loads(cli("keep", "--json", *config).stdout)] == [good.hash]
    lines = cli("log", *config).stdout.splitlines()
    assert [line.split()[0] for line in lines if line.endswith("kept")] == ["2"]
    assert good.hash in cli("export", "--version", 2, "-o", local.dir / "kept", *config).stdout

    assert "let version 2 go" in cli("keep", 2, "--let-go", *config).stdout
    wait_until(lambda: versions_on_disk(local, "store-1") == [5], "its room to be freed")
    assert_one_clear_line(cli("keep", 2, *config), "(5 to 5)")
