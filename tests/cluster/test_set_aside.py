"""All servers run on an old copy of their data, and one store then gets its real disk back."""

import json
import shutil
from pathlib import Path

from tests.cluster.kit import QUICK, Train, cli
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.local.launcher import LocalCluster
from weightrelay.log.high_water_mark import HighWaterMark


def _copy_data(local: LocalCluster, names: list[str], folder: Path, *, is_put_back: bool) -> None:
    for name in names:
        local.kill(name)
    for name in names:
        source, target = local.data_dir(name), folder / name
        if is_put_back:
            shutil.rmtree(source)
            source, target = target, source
        shutil.copytree(source, target)
    for name in names:
        local.start(name, wait=False)


def test_its_versions_stay_and_can_be_exported_until_they_are_released(
    launch: Launch, train: Train, tmp_path: Path
) -> None:
    def run(*arguments: object) -> str:
        done = cli(*arguments, "--config", local.config_path)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def wait_for_stores(version: int) -> None:
        def are_up() -> bool:
            found = [local.status(it.name) for it in local.cluster.stores]
            return all((it["state"], it["version"]) == ("up", version) for it in found)

        wait_until(lambda: all(local.probe(it).listens() for it in local.names) and are_up())

    def assert_exported(version: int) -> None:
        run("export", "--branch", name, "--version", version, "-o", tmp_path / "w")
        assert (tmp_path / "w").read_bytes().endswith(real[version].tobytes())

    local = launch(regions=0, settings=QUICK)
    trainer = train(local)
    wait_for_stores(trainer.publish(2).number)
    _copy_data(local, local.names, tmp_path / "old", is_put_back=False)
    wait_for_stores(2)
    wait_for_stores(trainer.publish(2).number)
    real = dict(trainer.history)
    wait_until(
        lambda: HighWaterMark(local.cluster.cluster, local.data_dir("store-1")).seen.version == 4
    )
    _copy_data(local, ["store-1"], tmp_path / "real", is_put_back=False)
    _copy_data(local, local.names, tmp_path / "old", is_put_back=True)
    wait_for_stores(2)
    trainer.restart()
    trainer.publish(3)
    _copy_data(local, ["store-1"], tmp_path / "real", is_put_back=True)
    wait_until(lambda: local.probe("store-1").listens() and local.status("store-1")["set_aside"])

    status = json.loads(cli("status", "--json", "--config", local.config_path).stdout)
    [branch], name = status["stores"][0]["set_aside"], status["stores"][0]["set_aside"][0]["name"]
    assert (branch["first"], branch["last"], status["stores"][0]["state"]) == (3, 4, "unready")
    assert_exported(3)
    assert (
        "--rejoin store-1"
        in cli("branches", "--release", name, "--config", local.config_path).stderr
    )
    run("branches", "--rejoin", "store-1")
    head = trainer.publisher.publish(trainer.synth.tensors, keyframe=True).number
    wait_for_stores(head)
    run("prune")
    attempts = local.data_dir("store-1") / "attempts"
    wait_until(lambda: not any(attempts.glob("5-*")), "the other branch's garbage to be deleted")
    assert name in run("branches") and name in cli("status", "--config", local.config_path).stdout
    assert_exported(4)
    run("branches", "--release", name)
    wait_until(lambda: len(list(attempts.iterdir())) == 1, "the released versions to be deleted")
