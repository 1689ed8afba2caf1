"""A cleaner deletes a running worker's files in shared memory, or a program edits them."""

import asyncio
import contextlib
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

import pytest

import weightrelay
from tests.cluster.kit import Trainer, flatten, rollout
from tests.cluster.test_gateway import running
from tests.conftest import Launch
from tests.faults.engine import FRAIL, FRAIL_MAPPING, OPENING
from tests.waiting import wait_until
from weightrelay.config import EngineSettings, Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker import attachment
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building.scrubber import Scrubber

WORKER = "us-worker-1"

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")


def _delete(folder: Path, pattern: str) -> None:
    """As `rm -rf` does: the worker may notice the first deletion, and tidy up before the last."""
    paths = list(folder.glob(pattern)) if pattern else [folder]
    assert paths
    for path in paths:
        shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink(missing_ok=True)


def _gives_a_whole_pin(local: LocalCluster) -> bool:
    reader = weightrelay.attach(local.config_path, WORKER)
    with contextlib.suppress(weightrelay.Stale), reader.pin() as weights:
        return (weights.folder / "model.safetensors").exists()
    return False


@pytest.mark.parametrize("pattern", ["*", "", "socket", "*.pins", "*/model.safetensors"])
def test_a_worker_whose_shared_memory_is_emptied_gives_pins_again(
    launch: Launch, pattern: str
) -> None:
    local = launch()
    trainer = Trainer(local)
    with trainer.publisher:
        local.wait_for_version(version := trainer.publish().number)
        with weightrelay.attach(local.config_path, WORKER).pin() as weights:
            _delete(local.cluster.shm_dir(WORKER), pattern)
            wait_until(lambda: _gives_a_whole_pin(local), "a pin, with no new version")
            trainer.assert_served(version)
            assert flatten(weights.tensors) == trainer.history[version].tobytes()
        for _ in range(2):  # one for each buffer
            trainer.assert_served(trainer.publish().number)
            assert _gives_a_whole_pin(local)
    assert rollout(local, WORKER).status == 200


@pytest.mark.parametrize("hosts", [1, 2])
def test_nobody_is_refused_while_the_repair_waits_for_a_pin(launch: Launch, hosts: int) -> None:
    local = launch(settings=Settings(drain_s=60), hosts_per_replica=hosts)
    trainer, swept = Trainer(local), f"us-worker-{hosts}"
    reader = weightrelay.attach(local.config_path, swept)

    def read() -> bytes:
        with reader.pin() as weights:
            return flatten(weights.tensors)

    with trainer.publisher, ThreadPoolExecutor() as pool:
        local.wait_for_version(trainer.publish().number)
        with reader.pin() as older:
            local.wait_for_version(version := trainer.publish().number)
            before, bits = rollout(local, WORKER, max_tokens=4), read()
            _delete(local.cluster.shm_dir(swept), "*")
            wait_until((local.cluster.shm_dir(swept) / "socket").exists, "the worker to notice")
            waiting = pool.submit(read)
            reply = rollout(local, WORKER, max_tokens=4)
            assert reply.status == 200 and not older.revoked
            assert (reply.json["version"], reply.json["tokens"]) == (version, before.json["tokens"])
        assert waiting.result() == bits


def test_a_reader_waits_for_a_deleted_folder_to_be_made_again(
    launch: Launch, monkeypatch: pytest.MonkeyPatch
) -> None:
    local = launch(settings=Settings())
    trainer, folder = Trainer(local), local.cluster.shm_dir(WORKER)

    def let_the_worker_run(*_: object) -> None:
        monkeypatch.undo()
        local.resume(WORKER)
        wait_until(lambda: _gives_a_whole_pin(local), "the repair")

    with trainer.publisher:
        local.wait_for_version(trainer.publish().number)
    local.pause(WORKER)
    shutil.rmtree(folder)
    monkeypatch.setattr(attachment, "select", SimpleNamespace(select=let_the_worker_run))
    with weightrelay.attach(local.config_path, WORKER).pin() as weights:
        assert weights.version == 1


def test_a_worker_that_cannot_make_its_folder_again_at_once_keeps_trying(launch: Launch) -> None:
    local = launch()
    trainer, folder = Trainer(local), local.cluster.shm_dir(WORKER)
    with trainer.publisher:
        local.wait_for_version(trainer.publish().number)
        local.pause(WORKER)
        shutil.rmtree(folder)
        folder.symlink_to("nowhere")
        local.resume(WORKER)
        log = local.log_path(WORKER)
        wait_until(lambda: "can't restore deleted files" in log.read_text(), "a failed try")
        folder.unlink()
        trainer.assert_served(trainer.publish().number)
        wait_until(lambda: _gives_a_whole_pin(local), "a pin")


@pytest.mark.parametrize("engine", [FRAIL, FRAIL_MAPPING], ids=["copying", "mapping"])
def test_an_engine_follows_the_head_after_shared_memory_is_emptied(
    tmp_path_factory: pytest.TempPathFactory, engine: str
) -> None:
    with running(tmp_path_factory, EngineSettings(engine, allow_attach=True)) as lab:
        lab.advance()
        _delete(lab.local.cluster.shm_dir(WORKER), "*")
        wait_until(lambda: _gives_a_whole_pin(lab.local), "a pin, with no new version")
        for _ in range(2):
            assert lab.advance() == lab.assert_sound([lab.ask()])


@pytest.mark.parametrize("pattern", ["*", "*/config.json"])
def test_a_pin_gives_all_of_its_files_or_raises(launch: Launch, pattern: str) -> None:
    local, files = launch(), {"config.json": b"{}", "tokenizer.json": b"[]"}
    trainer, reader = Trainer(local), weightrelay.attach(local.config_path, WORKER)
    with trainer.publisher:
        local.wait_for_version(trainer.publisher.publish(trainer.synth.tensors, files=files).number)
    with reader.pin() as weights:
        _delete(local.cluster.shm_dir(WORKER), pattern)
        with pytest.raises(weightrelay.PinRevoked, match=r"config\.json"):
            _ = weights.files

    def has_files() -> bool:
        with contextlib.suppress(weightrelay.Stale, weightrelay.PinRevoked), reader.pin() as again:
            assert again.files == files
            return True
        return False

    wait_until(has_files, "the repair")


def _replace(path: Path) -> None:
    """As `sed -i` does."""
    (edited := path.with_name("edited")).write_bytes(path.read_bytes()[:-1] + b"!")
    edited.rename(path)


def _extend(path: Path) -> None:
    os.truncate(path, path.stat().st_size + 1)


def test_a_file_that_is_replaced_or_resized_counts_as_rot(launch: Launch) -> None:
    local, files = launch(), {"config.json": b"{}"}
    trainer, reader = Trainer(local), weightrelay.attach(local.config_path, WORKER)
    with trainer.publisher:
        local.wait_for_version(trainer.publisher.publish(trainer.synth.tensors, files=files).number)
    for name in ("config.json", "model.safetensors"):
        for edit in (_replace, _extend):
            with pytest.raises(weightrelay.PinRevoked), reader.pin() as weights:
                published = (weights.folder / name).read_bytes()
                edit(weights.folder / name)
                wait_until(lambda: weights.revoked, "the worker to notice")
            wait_until(lambda: _gives_a_whole_pin(local), "the repair")
            with reader.pin() as again:
                assert (again.folder / name).read_bytes() == published


def test_a_pin_whose_file_was_edited_is_not_left_as_sound(launch: Launch) -> None:
    """However soon it ends, and on a replaced version too."""
    local = launch(settings=Settings(cutoff_s=6.0, scrub_pause_s=600.0))
    trainer, reader = Trainer(local), weightrelay.attach(local.config_path, WORKER)

    def publish() -> None:
        version = trainer.publisher.publish(trainer.synth.tensors, files={"config.json": b"{}"})
        local.wait_for_version(version.number)

    with trainer.publisher:
        publish()
        for meanwhile in (publish, lambda: None):
            with pytest.raises(weightrelay.PinRevoked), reader.pin() as weights:
                meanwhile()
                _replace(weights.folder / "config.json")


def test_a_file_that_was_cut_short_does_not_kill_the_scrubber(tmp_path: Path) -> None:
    buffers = Buffers(tmp_path, Settings())

    async def run() -> None:
        buffer = await buffers.claim_standby(Layout([Tensor("w", DTYPES["U8"], (1 << 16,))]))
        buffer.contents.find_out(buffer.contents.all_rows)
        buffers.stage(cast(Any, SimpleNamespace(version=1, hash="")), 0)
        buffers.swap()
        os.truncate(buffer.path, len(buffer.header))
        await Scrubber(buffers, 0.001, lambda: None, lambda: False).work_once()

    asyncio.run(run())
    assert buffers.damaged


@pytest.mark.parametrize(("version", "is_revoked"), [(1, False), (2, True)])
def test_only_a_newer_version_starts_the_limit_on_a_pin(
    tmp_path: Path, version: int, is_revoked: bool
) -> None:
    buffers = Buffers(tmp_path, Settings(pin_limit_s=0.01))

    async def build(number: int) -> None:
        await buffers.claim_standby(Layout([Tensor("w", DTYPES["U8"], (8,))]))
        buffers.stage(cast(Any, SimpleNamespace(version=number, hash="")), 0)
        buffers.swap()

    async def run() -> None:
        await build(1)
        with buffers.pin() as pin:
            await build(version)
            await asyncio.sleep(0.02)  # The loop runs its timers in order.
            assert pin.revoked.is_set() == is_revoked

    asyncio.run(run())


@pytest.mark.parametrize(
    ("pattern", "allow_attach"),
    [("*.safetensors", True), ("*/model.safetensors", True), ("*.safetensors", False)],
)
def test_a_version_whose_files_are_deleted_during_its_check_is_not_skipped(
    tmp_path_factory: pytest.TempPathFactory, pattern: str, allow_attach: bool
) -> None:
    with running(tmp_path_factory, EngineSettings(OPENING, allow_attach=allow_attach)) as lab:
        with lab.fault("hang-check-2"):
            assert lab.build() == 2
            _delete(lab.local.cluster.shm_dir(WORKER), pattern)
        wait_until(lambda: lab.status()["version"] == 2, "the engine to have version 2")
        assert lab.assert_sound([lab.ask()]) == 2
        if allow_attach:
            wait_until(lambda: _gives_a_whole_pin(lab.local), "a pin, with no new version")
        assert "skipping" not in lab.local.log_path(WORKER).read_text()
