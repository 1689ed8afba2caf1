import asyncio
import contextlib
import json
import shutil
from pathlib import Path
from typing import Any
from unittest.mock import patch

import ml_dtypes
import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import save_file

import weightrelay
from tests.cluster.kit import (
    QUICK,
    Train,
    assert_one_clear_line,
    cli,
    files_of,
    flip_byte,
    served_by,
    versions_on_disk,
)
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.errors import BadLog, BadWeights, Corrupt, Declined, NoSpace
from weightrelay.local.launcher import LocalCluster
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol import messages
from weightrelay.protocol.reports import Publication
from weightrelay.publisher.session import Session
from weightrelay.storage import requests

STORES = ["store-1", "store-2", "store-3"]
ETCD = ["etcd-1", "etcd-2", "etcd-3"]
IMPATIENT = replace(QUICK, publish_timeout_s=4.0)


def exported(local: LocalCluster, path: Path, *options: object) -> bytes:
    result = cli("export", "--config", local.config_path, "-o", path, *options)
    assert result.returncode == 0, result.stderr
    file = path.read_bytes()
    return file[8 + int.from_bytes(file[:8], "little") :]


def test_three_regions_serve_exactly_what_was_published(launch: Launch, train: Train) -> None:
    trainer = train(launch(regions=3))
    first = trainer.publish()
    trainer.assert_served(1)
    second = trainer.publish()
    trainer.assert_served(2)
    assert first.keyframe and not second.keyframe
    assert second.size_bytes < second.raw_bytes / 10


def test_layouts_and_dtypes_may_change_between_versions(launch: Launch) -> None:
    local, rng = launch(), np.random.default_rng(0)
    every_bf16 = np.arange(1 << 16, dtype=np.uint16).view(ml_dtypes.bfloat16)
    big = rng.standard_normal((700, 900), dtype=np.float32)
    versions: list[dict[str, Any]] = [
        {"a": every_bf16, "big": big, "empty": np.zeros((0, 3), np.int8), "s": np.float64(-0.0)},
        {"a": every_bf16[::-1], "big": big.reshape(900, 700), "mask": big > 0},
        {"big": big.T, "fp8": every_bf16.view(ml_dtypes.float8_e4m3fn)},
        {"a": every_bf16, "big": big[:5].astype(np.float16)},
        {"nothing": np.zeros(0, np.float32)},
    ]
    with weightrelay.Publisher(local.config_path) as publisher:
        for tensors in versions:
            number = publisher.publish(tensors, new_layout=True).number
            local.wait_for_version(number)
            with weightrelay.attach(local.config_path, "us-worker-1").pin() as weights:
                assert weights.tensors.keys() == tensors.keys()
                for name, tensor in tensors.items():
                    served = weights.tensors[name]
                    assert (served.dtype, served.shape) == (tensor.dtype, tensor.shape)
                    assert served.tobytes() == tensor.tobytes()
        with pytest.raises(BadWeights, match="numpy array or a torch tensor"):
            publisher.publish({"a": [1, 2]})


def test_torch_tensors_are_published_as_they_are(launch: Launch) -> None:
    torch = pytest.importorskip("torch")
    local, weight = launch(), torch.nn.Parameter(torch.randn(900, 800).to(torch.bfloat16))
    with weightrelay.Publisher(local.config_path) as publisher:
        publisher.publish({"a": weight, "b": weight.T, "c": torch.tensor(True)})
    bits = weight.detach().view(torch.int16).numpy()
    assert served_by(local, "us-worker-1", 1) == (1, bits.tobytes() + bits.T.tobytes() + b"\1")


def test_the_commands_publish_report_and_export(launch: Launch, tmp_path: Path) -> None:
    local, file = launch(), tmp_path / "w.safetensors"
    weights = np.random.default_rng(0).standard_normal(600_000, dtype=np.float32)
    history = []
    for kind in ("keyframe", "delta"):
        weights[::1000] += 1
        history.append(weights.tobytes())
        save_file({"w": weights}, file)
        assert kind in cli("publish", file, "--config", local.config_path).stdout
    local.wait_for_version(2)
    status = json.loads(cli("status", "--config", local.config_path, "--json").stdout)
    assert status["head"] == {"version": 2, "hash": cli("hash", file).stdout.split()[0]}
    assert [(w["name"], w["region"], w["hash"]) for w in status["workers"]] == [
        ("us-worker-1", "us", status["head"]["hash"])
    ]
    assert exported(local, tmp_path / "out") == history[1]
    assert exported(local, tmp_path / "out", "--version", 1) == history[0]
    missing = cli("export", "--config", local.config_path, "-o", tmp_path / "no", "--version", 9)
    assert_one_clear_line(missing, "no version 9")
    assert not (tmp_path / "no").exists()


def test_a_version_survives_the_loss_of_any_machine(
    launch: Launch, train: Train, tmp_path: Path
) -> None:
    local = launch(settings=QUICK)
    trainer = train(local)
    for store, member in zip(STORES, ETCD, strict=True):
        version = trainer.publish().number
        local.wipe(store)
        local.wipe(member)
        assert exported(local, tmp_path / "out") == trainer.history[version].tobytes()
        local.start(member)
        local.start(store)
    trainer.assert_served(trainer.publish().number)


def test_a_store_that_missed_the_chain_catches_up_before_it_counts(
    launch: Launch, train: Train, tmp_path: Path
) -> None:
    local = launch(settings=QUICK)
    trainer = train(local)
    local.kill("store-3")
    trainer.publish(3)
    local.wipe("store-1")
    local.start("store-3")
    assert not trainer.publish().keyframe
    local.wipe("store-2")
    assert exported(local, tmp_path / "out") == trainer.history[4].tobytes()


def test_the_last_store_left_gives_up_the_weights_even_after_a_restart(
    launch: Launch, train: Train, tmp_path: Path
) -> None:
    local = launch(settings=QUICK)
    trainer = train(local)
    local.wipe("store-1")
    trainer.publish(2)
    local.wipe("store-2")
    local.kill("store-3")
    local.start("store-3")
    assert exported(local, tmp_path / "out") == trainer.history[2].tobytes()


def test_stores_repair_lost_and_rotten_copies_unasked(launch: Launch, train: Train) -> None:
    local = launch(settings=replace(QUICK, scrub_pause_s=0.2))
    train(local).publish(2)

    def contents(store: str) -> list[bytes]:
        try:
            return [path.read_bytes() for path in files_of(local, store, "*")]
        except FileNotFoundError:
            return []

    wait_until(lambda: contents("store-1") == contents("store-2") == contents("store-3"))
    good = contents("store-3")
    local.wipe("store-1")
    local.start("store-1")
    flip_byte(files_of(local, "store-2", 1, "p0")[0], 500)
    wait_until(lambda: contents("store-1") == contents("store-2") == good)


def test_an_idle_store_repairs_its_memory_of_the_log(launch: Launch, train: Train) -> None:
    local = launch(settings=replace(QUICK, scrub_pause_s=0.2))
    train(local).publish()
    folder = local.data_dir("store-1")

    def remembered() -> int:
        return HighWaterMark(local.cluster.cluster, folder).seen.version

    wait_until(lambda: remembered() == 1)
    flip_byte(folder / "seen", 5)
    wait_until(lambda: remembered() == 1)


def test_an_idle_store_repairs_its_history(launch: Launch, train: Train) -> None:
    local = launch(settings=replace(QUICK, scrub_pause_s=0.2))
    train(local).publish()
    wait_until(lambda: list(local.data_dir("store-1").parent.glob("store-*/history")))
    path = next(local.data_dir("store-1").parent.glob("store-*/history"))
    intact = path.read_bytes()
    flip_byte(path, 5)
    wait_until(lambda: path.read_bytes() == intact)


def test_a_store_that_starts_with_a_rotten_history_copies_the_others(
    launch: Launch, train: Train
) -> None:
    local = launch(regions=0, settings=QUICK)
    local.kill("store-3")
    train(local).publish(2)
    path = local.data_dir("store-1") / "history"

    def remembered() -> set[int]:
        with contextlib.suppress(Corrupt, FileNotFoundError):
            return set(messages.unseal(path.read_bytes(), dict[int, Publication], "it"))
        return set()

    wait_until(lambda: remembered() == {1, 2})
    local.kill("store-1")
    flip_byte(path, 5)
    local.start("store-1")
    wait_until(lambda: remembered() == {1, 2})


def test_too_few_stores_fail_the_publish_and_lose_nothing(launch: Launch, train: Train) -> None:
    local = launch(settings=IMPATIENT)
    trainer = train(local)
    trainer.publish()
    local.kill("store-1")
    local.pause("store-2")
    with pytest.raises(weightrelay.Unavailable, match="too few stores"):
        trainer.publish()
    local.resume("store-2")
    version = trainer.publish()
    assert (version.number, version.keyframe) == (2, False)
    trainer.assert_served(2)


def test_a_publish_that_fills_the_disks_leaves_the_next_one_a_delta(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=replace(QUICK, disk_limit_bytes=12_000_000))
    trainer = train(local)
    trainer.publish()
    trainer.synth.step()
    noise = np.random.default_rng(0).integers(0, 256, 20_000_000, np.uint8)
    with pytest.raises(NoSpace, match="disk_limit_bytes"):
        trainer.publisher.publish({**trainer.synth.tensors, "noise": noise})
    wait_until(lambda: all(versions_on_disk(local, store) == [1] for store in STORES))
    version = trainer.publish()
    assert version.number == 2 and version.size_bytes < version.raw_bytes / 10
    trainer.assert_served(2)


def test_a_second_trainer_fences_the_first(launch: Launch, train: Train) -> None:
    local = launch(settings=QUICK)
    first = train(local)
    first.publish()
    second = train(local, seed=2)
    for _ in range(2):
        with pytest.raises(weightrelay.Fenced):
            first.publish()
    second.assert_served(second.publish().number)
    assert second.history.keys() == {2}


def test_a_restarted_trainer_carries_on_with_a_delta(launch: Launch, train: Train) -> None:
    trainer = train(launch(settings=QUICK))
    before = trainer.publish(3)
    trainer.restart()
    after = trainer.publish()
    assert after.size_bytes < 1.5 * before.size_bytes
    trainer.assert_served(4)


def test_a_chain_lost_everywhere_is_replaced_by_a_keyframe(launch: Launch, train: Train) -> None:
    local = launch(settings=QUICK)
    trainer = train(local)
    trainer.publish(2)
    for store in STORES:
        local.wipe(store)
    for store in STORES:
        local.start(store)
    assert trainer.publish().keyframe
    trainer.assert_served(3)


def test_compaction_bounds_the_disks_and_keeps_what_the_head_needs(
    launch: Launch, train: Train, tmp_path: Path
) -> None:
    local = launch(settings=replace(QUICK, keyframe_every=3))
    trainer = train(local)
    trainer.publish()
    holders = [*STORES, "us-relay-1", "us-relay-2"]
    while not all(min(versions_on_disk(local, name), default=0) > 6 for name in holders):
        version = trainer.publish()
        assert not version.keyframe and version.number < 60
    assert exported(local, tmp_path / "out") == trainer.history[version.number].tobytes()
    local.wipe("us-worker-1")
    local.start("us-worker-1")
    trainer.assert_served(version.number)


@pytest.mark.parametrize("loss", ["emptied", "rolled back"])
def test_a_lost_log_is_refused_until_restored_above_every_number(
    launch: Launch, train: Train, tmp_path: Path, loss: str
) -> None:
    local = launch(settings=QUICK)
    trainer = train(local)
    trainer.publish()
    for member in ETCD:
        local.kill(member)
        shutil.copytree(local.data_dir(member), tmp_path / member)
    for member in ETCD:
        local.start(member)
    trainer.assert_served(trainer.publish(2).number)
    for member in ETCD:
        local.wipe(member)
        if loss == "rolled back":
            shutil.copytree(tmp_path / member, local.data_dir(member))
    for member in ETCD:
        local.start(member)

    with pytest.raises(BadLog, match="weightrelay restore"):
        trainer.publish()
    wait_until(lambda: local.status("us-worker-1")["state"] == "stale")
    assert "restored version 3 as version 4" in cli("restore", "--config", local.config_path).stdout
    assert served_by(local, "us-worker-1", 4) == (4, trainer.history[3].tobytes())
    with pytest.raises(weightrelay.Fenced):
        trainer.publish()
    trainer.restart()
    assert not trainer.publish().keyframe
    trainer.assert_served(5)


def test_after_the_loss_of_two_machines_a_restore_goes_on_when_told_to(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=QUICK)
    trainer, command = train(local), ("restore", "--config", local.config_path)
    trainer.assert_served(trainer.publish(2).number)
    wait_until(lambda: local.status("store-3")["version"] == 2)
    for name in (lost := [*ETCD, "store-1", "store-2"]):
        local.wipe(name)
    for name in lost:
        local.start(name, wait=False)
    wait_until(lambda: all(local.probe(name).listens() for name in lost))

    assert_one_clear_line(cli(*command), "say --accept-loss")
    assert "restored version 2 as version 1000003" in cli(*command, "--accept-loss").stdout
    assert served_by(local, "us-worker-1", 1_000_003) == (1_000_003, trainer.history[2].tobytes())
    trainer.restart()
    trainer.assert_served(trainer.publish().number)
    assert cli("wait", "--config", local.config_path, "--timeout", 100).returncode == 0


def test_a_trainer_frozen_in_mid_upload_does_not_keep_the_next_one_out(
    launch: Launch, train: Train
) -> None:
    local = launch(workers=0)
    put = requests.Put.of([(PieceName(Attempt(1, 1, 0), 0), 16 << 20)])

    async def freeze_and_publish() -> None:
        async with contextlib.AsyncExitStack() as stack:
            keys = Keyring(local.cluster, Role.TRAINER)
            client, frozen = await stack.enter_async_context(Client(local.cluster, keys)), []
            for store in [*STORES] * 6:  # Six such pieces take all of a store's room for writing.
                opening = client.connect(local.address(store), requests.PUT_PATH, 60)
                frozen.append(channel := await stack.enter_async_context(opening))
                await channel.send([put])
                assert await requests.receive(channel) == requests.Room()
            assert (await asyncio.to_thread(lambda: train(local).publish())).number == 1
            for channel in frozen:
                with pytest.raises(Declined, match="stopped coming"):
                    requests.expect(await requests.receive(channel), requests.Stored, "a store")

    asyncio.run(freeze_and_publish())


def test_publish_does_not_return_if_one_of_its_two_copies_is_lost_before_the_commit(
    launch: Launch, train: Train
) -> None:
    """The third store can save the commit, though it can't hold the version."""
    trainer = train(local := launch(regions=0, settings=IMPATIENT))
    trainer.publish()
    partial, finish = local.data_dir("store-3") / "partial", Session.finish
    while not partial.is_symlink():  # The store makes it whenever it finds it missing.
        shutil.rmtree(partial, ignore_errors=True)
        with contextlib.suppress(FileExistsError):
            partial.symlink_to("nowhere")

    async def lose_a_store_and_finish(*arguments: Any) -> None:
        local.wipe("store-2")
        await finish(*arguments)

    with (
        patch.object(Session, "finish", lose_a_store_and_finish),
        pytest.raises(weightrelay.Uncertain, match="too few stores"),
    ):
        trainer.publish()
    partial.unlink()
    assert trainer.publish().number == 3
