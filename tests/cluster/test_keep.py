"""`weightrelay keep`, and the publisher's."""

import asyncio
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

from tests.cluster.kit import QUICK, Train, assert_one_clear_line, cli, versions_on_disk
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.storage.keeping import Keeper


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


def test_a_slow_keep_holds_up_close_but_no_publish(launch: Launch, train: Train) -> None:
    local = launch(regions=0, settings=QUICK)
    trainer, keep = train(local, size_bytes=1_000_000), Keeper.keep
    trainer.publish()
    has_begun, may_end = threading.Event(), threading.Event()

    async def keep_slowly(keeper: Keeper, version: int) -> None:
        has_begun.set()
        while not may_end.is_set():
            await asyncio.sleep(0.01)
        await keep(keeper, version)

    with patch.object(Keeper, "keep", keep_slowly), ThreadPoolExecutor(2) as threads:
        keeping = threads.submit(trainer.publisher.keep, 1)
        try:
            assert has_begun.wait(60)
            assert threads.submit(trainer.publish).result(60).number == 2
            closing = threads.submit(trainer.publisher.close)
        finally:
            may_end.set()
        closing.result()
        keeping.result()
    assert len(json.loads(cli("keep", "--json", "--config", local.config_path).stdout)) == 1
