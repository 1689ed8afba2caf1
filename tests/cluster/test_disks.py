"""Disks that are too small for all that the stores and relays would like to keep."""

import asyncio
import contextlib
import json
import os
import subprocess
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from tests.cluster.kit import Train, Trainer, cli, files_of, metric, versions_on_disk
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.codec.piece import PieceName
from weightrelay.config import Settings
from weightrelay.errors import Forbidden, NoSpace
from weightrelay.local.launcher import LocalCluster
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.storage import requests

STORES = ["store-1", "store-2", "store-3"]
RELAYS = ["us-relay-1", "us-relay-2"]
KEYFRAME_BYTES = 3_350_000  # about, of the trainer's 5 MB
SETTINGS = Settings(cutoff_s=1.0, keyframe_every=3)


def publish_large(trainer: Trainer) -> int:
    """A delta of about a twentieth of a keyframe, so that a disk fills in a few seconds."""
    trainer.synth.step()
    noise = np.random.default_rng(len(trainer.history)).integers(0, 64, 120_000, np.uint8)
    trainer.synth.data[-len(noise) :] = noise
    version = trainer.publisher.publish(trainer.synth.tensors)
    trainer.history[version.number] = trainer.synth.data.copy()
    assert version.keyframe == (version.number == 1)
    return version.number


def publish_until_full(trainer: Trainer, advice: str) -> int:
    with pytest.raises(NoSpace, match=f"is full.*{advice}"):
        for _ in range(100):
            publish_large(trainer)
    return max(trainer.history)


def limited(keyframes: float, **others: int) -> Settings:
    return replace(SETTINGS, disk_limit_bytes=int(keyframes * KEYFRAME_BYTES), **others)


def restart(local: LocalCluster, names: list[str], change: Callable[[], object]) -> None:
    for name in names:
        local.kill(name)
    change()
    for name in names:
        local.start(name)


def set_limit(local: LocalCluster, names: list[str], keyframes: float) -> None:
    text = local.config_path.read_text()
    [line] = (line for line in text.splitlines() if line.startswith("disk_limit_bytes"))
    text = text.replace(line, f"disk_limit_bytes = {int(keyframes * KEYFRAME_BYTES)}")
    restart(local, names, lambda: local.config_path.write_text(text))


def chain_bytes(local: LocalCluster, store: str, head: int) -> int:
    """Of committed versions only, since the attempt that failed is being deleted."""
    files = (files_of(local, store, version, "[pm]*") for version in range(1, head + 1))
    return sum(path.stat().st_size for paths in files for path in paths)


def assert_a_new_worker_gets(trainer: Trainer, version: int) -> None:
    trainer.local.wipe("us-worker-1")
    trainer.local.start("us-worker-1")
    trainer.assert_served(version)


def assert_compacts_again(trainer: Trainer) -> None:
    while min(versions_on_disk(trainer.local, "store-1")) == 1:
        assert publish_large(trainer) < 100
    trainer.assert_served(publish_large(trainer))


def test_with_room_for_one_keyframe_publishing_goes_on_until_deltas_fill_the_limit(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=limited(1.7))
    trainer = train(local)
    publish_large(trainer)

    wait_until(lambda: all(local.status(store)["version"] == 1 for store in STORES))
    shown = cli("status", "--config", local.config_path)
    assert shown.returncode == 1
    assert "short of disk space" in shown.stdout and "compaction needs" in shown.stdout
    found = json.loads(cli("status", "--config", local.config_path, "--json").stdout)
    for node in found["stores"] + found["relays"]:
        assert node["disk_free_bytes"] > KEYFRAME_BYTES / 2
    assert metric(local, "store-1", "weightrelay_compaction_shortfall_bytes") > 0

    head = publish_until_full(trainer, "raise disk_limit_bytes")
    assert sorted(chain_bytes(local, store, head) for store in STORES)[1] > 1.6 * KEYFRAME_BYTES
    assert not any(files_of(local, name, "*", "k*") for name in STORES + RELAYS)
    assert_a_new_worker_gets(trainer, head)

    set_limit(local, STORES, 6)
    assert publish_large(trainer) == head + 1
    assert_compacts_again(trainer)


def test_with_room_for_one_keyframe_publishing_goes_on_until_deltas_fill_the_file_system(
    launch: Launch, train: Train, monkeypatch: pytest.MonkeyPatch
) -> None:
    in_own_mounts = ["unshare", "--map-root-user", "--mount", "sh", "-c"]
    mount = f'mount -t tmpfs -o size={6 * KEYFRAME_BYTES} none "$0" && exec "$@"'
    if subprocess.run([*in_own_mounts, mount, "/tmp", "true"], check=False).returncode:
        pytest.skip("this user can't make a mount namespace")
    local = launch(settings=SETTINGS)
    command, data_dir = local.node_command, local.data_dir

    def on_a_small_disk(name: str) -> list[str]:
        prefix = [*in_own_mounts, mount, str(data_dir(name))] if name in STORES else []
        return [*prefix, *command(name)]

    def as_it_sees_it(name: str) -> Path:
        return Path(f"/proc/{local.pid(name)}/root{data_dir(name)}")

    restart(local, STORES, lambda: monkeypatch.setattr(local, "node_command", on_a_small_disk))
    monkeypatch.setattr(local, "data_dir", as_it_sees_it)
    for store in STORES:
        (local.data_dir(store) / "ballast").write_bytes(bytes(int(4.2 * KEYFRAME_BYTES)))
    trainer = train(local)

    head = publish_until_full(trainer, "free some space")
    assert sorted(chain_bytes(local, store, head) for store in STORES)[1] > 1.55 * KEYFRAME_BYTES
    assert not any(files_of(local, store, "*", "k*") for store in STORES)
    assert "% full" in cli("status", "--config", local.config_path).stdout
    trainer.assert_served(head)

    for store in STORES:
        (local.data_dir(store) / "ballast").unlink()
    assert publish_large(trainer) == head + 1
    assert_compacts_again(trainer)


def test_with_room_for_two_keyframes_the_older_chain_gives_way_to_each_compaction(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=limited(2.9))
    trainer = train(local)
    floors = set[int]()
    while len(floors) < 4:
        head = publish_large(trainer)
        assert head < 100
        floors.add(min(versions_on_disk(local, "store-1"), default=1))
    assert_a_new_worker_gets(trainer, head)


def test_the_last_versions_give_way_to_a_publish_only_when_asked(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=limited(2.6))
    trainer = train(local)
    trainer.publish(4)
    wait_until(lambda: any("compacted a keyframe" in local.log_path(s).read_text() for s in STORES))
    config, out = ("--config", local.config_path), local.dir / "out"
    with pytest.raises(NoSpace, match="weightrelay prune"):
        trainer.publisher.publish(trainer.synth.tensors, keyframe=True)
    assert cli("export", "--version", 2, "-o", out, *config).returncode == 0
    assert cli("prune", *config).stdout == "versions 4 to 4 are kept\n"
    version = trainer.publisher.publish(trainer.synth.tensors, keyframe=True)
    trainer.history[version.number] = trainer.history[4]
    trainer.assert_served(5)


def test_a_keyframe_that_only_one_store_has_room_for_gives_way_to_a_publish(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=limited(1.9))
    set_limit(local, ["store-1"], 2.4)
    set_limit(local, ["store-3"], 1.1)
    trainer = train(local)
    trainer.publish(4)
    wait_until(lambda: local.status("store-1")["disk_bytes"] > 2 * KEYFRAME_BYTES)
    head = publish_until_full(trainer, "raise disk_limit_bytes")
    trainer.assert_served(head)
    assert chain_bytes(local, "store-1", head) > 1.8 * KEYFRAME_BYTES


def test_a_full_relay_evicts_its_oldest_versions_and_keeps_no_part_of_a_keyframe(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=limited(20, keyframe_every=10))
    set_limit(local, RELAYS, 0.25)
    trainer = train(local)
    for _ in range(13):
        trainer.assert_served(head := publish_large(trainer))
    for relay in RELAYS:
        wait_until(lambda relay=relay: files_of(local, relay, head, "p*"))  # type: ignore[misc]
    assert_a_new_worker_gets(trainer, head)
    assert not any(files_of(local, relay, "*", "k*") for relay in RELAYS)


def test_a_chain_that_far_outweighs_its_keyframe_is_still_followed_by_a_delta(
    launch: Launch, train: Train
) -> None:
    """As after a change to a larger model, or while the stores are too slow to compact."""
    local = launch(regions=0, settings=SETTINGS)
    publish = train(local).publisher.publish
    weights = {"small": np.zeros(9, np.uint8)}
    publish(weights)
    weights["large"] = np.random.default_rng(0).integers(0, 256, 70_000_000, np.uint8)
    publish(weights)
    weights["small"] += 1
    assert not publish(weights).keyframe


def fill_with_two_chains(local: LocalCluster, trainer: Trainer) -> float:
    """Publishes 4 versions, of which the last is compacted. Returns the keyframes' worth held."""
    trainer.publish(4)
    wait_until(lambda: any("compacted a keyframe" in local.log_path(s).read_text() for s in STORES))

    def held_bytes() -> set[int]:
        return {local.status(store)["disk_bytes"] for store in STORES}

    def are_level() -> bool:
        return len(held_bytes()) == 1 and min(held_bytes()) > 2 * KEYFRAME_BYTES

    wait_until(are_level)
    return max(held_bytes()) / KEYFRAME_BYTES


def test_a_rollback_that_has_no_room_keeps_the_version_that_it_reads(
    launch: Launch, train: Train
) -> None:
    local = launch(regions=0, settings=limited(9))
    trainer = train(local)
    set_limit(local, STORES, fill_with_two_chains(local, trainer))
    refused = cli("rollback", 2, "--config", local.config_path)
    assert refused.returncode and "raise disk_limit_bytes" in refused.stderr

    set_limit(local, STORES, 9)
    assert cli("rollback", 2, "--config", local.config_path).returncode == 0
    assert cli("export", "--config", local.config_path, "-o", local.dir / "out").returncode == 0
    assert (local.dir / "out").read_bytes().endswith(trainer.history[2].tobytes())


def test_a_keyframe_of_the_head_that_only_one_store_has_room_for_gives_way_too(
    launch: Launch, train: Train
) -> None:
    local = launch(regions=0, settings=limited(1.9))
    set_limit(local, ["store-1"], 2.3)
    set_limit(local, ["store-3"], 1.1)
    trainer = train(local)
    trainer.publish(4)
    wait_until(lambda: local.status("store-1")["version"] == 4)
    spans = len(files_of(local, "store-1", 1, "p*"))
    wait_until(lambda: len(files_of(local, "store-1", 4, "k*")) == spans)
    noise = np.random.default_rng(0).integers(0, 64, 1_500_000, np.uint8)
    trainer.synth.data[-len(noise) :] = noise
    assert trainer.publisher.publish(trainer.synth.tensors).number == 5


def hang_next_write(path: Path) -> None:
    while not path.is_fifo():
        with contextlib.suppress(FileExistsError):  # The node is writing it just now.
            os.mkfifo(path)


@pytest.mark.parametrize("call", ["read", "write"])
def test_a_store_whose_disk_hangs_says_so_and_holds_up_no_export(
    launch: Launch, train: Train, call: str
) -> None:
    """Opening a pipe that has no other end never returns."""
    local = launch(regions=0, settings=replace(SETTINGS, publish_timeout_s=31.0, scrub_pause_s=0.2))
    trainer, text = train(local), local.config_path.read_text()
    impatient = text.replace("publish_timeout_s = 31.0", "publish_timeout_s = 3.0")
    assert impatient != text
    restart(local, ["store-3"], lambda: local.config_path.write_text(impatient))
    local.config_path.write_text(text)
    trainer.publish()
    wait_until(lambda: local.status("store-3")["version"] == 1)
    folder = local.data_dir("store-3")
    for path in {it.file for it in files_of(local, "store-3", 1, "p*") if call == "read"}:
        os.mkfifo(folder / "pipe")
        (folder / "pipe").replace(path)
    if call == "write":
        hang_next_write(folder / "seen.partial")
    trainer.publish()

    wait_until(lambda: f"disk has finished no {call}" in str(local.status("store-3")["reason"]))
    assert cli("export", "--config", local.config_path, "-o", local.dir / "out").returncode == 0
    assert (local.dir / "out").read_bytes().endswith(trainer.history[2].tobytes())


def test_the_last_good_version_outlasts_the_compactions_of_a_run_that_diverges(
    launch: Launch, train: Train
) -> None:
    local = launch(regions=0, settings=replace(SETTINGS, keyframe_every=20))
    trainer = train(local, size_bytes=500_000)
    trainer.publish(2)
    rng, data = np.random.default_rng(0), trainer.synth.data
    for version in range(3, 6):
        data[:] = rng.integers(0, 256, len(data), np.uint8)
        noise = {f"noise{it}": rng.integers(0, 256, len(data), np.uint8) for it in range(version)}
        trainer.publisher.publish({**trainer.synth.tensors, **noise})
        said = f'version={version} msg="compacted a keyframe"'
        wait_until(lambda said=said: any(said in local.log_path(s).read_text() for s in STORES))  # type: ignore[misc]
    out = local.dir / "out"
    assert cli("export", "--config", local.config_path, "--version", 2, "-o", out).returncode == 0
    assert out.read_bytes().endswith(trainer.history[2].tobytes())


def test_a_smaller_store_leaves_the_older_versions_to_two_others_and_keeps_up(
    launch: Launch, train: Train
) -> None:
    local = launch(regions=0, settings=limited(20, keyframe_every=20))
    set_limit(local, ["store-3"], 1.0)
    trainer = train(local, size_bytes=500_000)
    config, out = ("--config", local.config_path), local.dir / "out"
    trainer.publish()
    rng, data = np.random.default_rng(0), trainer.synth.data
    for version in range(2, 10):
        data[:] = rng.integers(0, 256, len(data), np.uint8)
        trainer.publisher.publish(trainer.synth.tensors)
        wait_until(lambda version=version: local.status("store-3")["version"] == version)  # type: ignore[misc]
    waited = cli("wait", "--timeout", 30, *config)
    assert waited.returncode == 0, waited.stderr
    assert not files_of(local, "store-3", 1, "p*")

    local.kill("store-1")
    assert cli("export", "--version", 1, "-o", out, *config).returncode == 0
    assert out.read_bytes().endswith(trainer.history[1].tobytes())


def test_pruning_for_a_rollback_releases_only_what_is_older_than_the_chain_that_it_reads(
    launch: Launch, train: Train
) -> None:
    local = launch(regions=0, settings=limited(20, keyframe_every=20))
    trainer = train(local, size_bytes=500_000)
    trainer.publish()
    rng, data, noisy = np.random.default_rng(0), trainer.synth.data, list[str]()
    for version in range(2, 5):
        noise = {f"noise{it}": rng.integers(0, 256, len(data), np.uint8) for it in range(version)}
        noisy.append(trainer.publisher.publish({**trainer.synth.tensors, **noise}).hash)
        said = f'version={version} msg="compacted a keyframe"'
        wait_until(lambda said=said: any(said in local.log_path(s).read_text() for s in STORES))  # type: ignore[misc]
    assert cli("wait", "--timeout", 30, "--config", local.config_path).returncode == 0
    set_limit(local, STORES, max(local.status(it)["disk_bytes"] for it in STORES) / KEYFRAME_BYTES)

    assert "weightrelay prune" in cli("rollback", 3, "--config", local.config_path).stderr
    assert cli("prune", "--config", local.config_path).stdout == "versions 3 to 4 are kept\n"
    rolled_back = cli("rollback", 3, "--config", local.config_path)
    assert noisy[1] in rolled_back.stdout, rolled_back.stderr


def test_a_relay_whose_disk_hangs_leaves_its_share_to_the_other(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=Settings(cutoff_s=3.0))
    trainer, (hung, well) = train(local), RELAYS
    hang_next_write(local.data_dir(hung) / "history.partial")
    trainer.assert_served(trainer.publish().number)
    wait_until(lambda: "disk has finished no write" in str(local.status(hung)["reason"]))

    def times_turned_away() -> float:
        lines = local.probe(well).ask("/metrics").decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if '"reach a source"' in line)

    before = times_turned_away()
    wait_until(lambda: times_turned_away() > before + 2)
    trainer.assert_served(trainer.publish().number)


def test_the_command_can_replace_a_head_that_only_a_store_that_is_down_may_hold(
    launch: Launch, train: Train
) -> None:
    local = launch(regions=0, settings=replace(SETTINGS, publish_timeout_s=10.0))
    train(local).publish()
    weights, config = local.dir / "weights.safetensors", ("--config", local.config_path)
    assert cli("export", "-o", weights, *config).returncode == 0
    for store in STORES:
        local.kill(store)
    for store in STORES[:2]:
        for path in files_of(local, store, 1, "manifest"):
            path.unlink()
        local.start(store)
    replaced = cli("publish", weights, "--keyframe", "--new-layout", *config)
    assert replaced.returncode == 0, replaced.stderr


def test_a_relay_that_asks_for_keyframes_takes_none_of_a_store_s_room(
    launch: Launch, train: Train
) -> None:
    local = launch(regions=0, settings=limited(2.7, keyframe_every=20))
    train(local).publish(2)
    [manifest, *_] = [path for store in STORES for path in files_of(local, store, 2, "manifest")]
    address = local.address(manifest.path.parents[2].name)

    async def get(role: Role, path: str) -> None:
        async with Client(local.cluster, Keyring(local.cluster, role)) as client:
            await client.request(address, "GET", path, timeout_s=60)

    async def get_as_a_relay(name: PieceName) -> None:
        async with Client(local.cluster, Keyring(local.cluster, Role.RELAY)) as client:
            await requests.get(client, address, name)

    with pytest.raises(Forbidden):
        asyncio.run(get_as_a_relay(PieceName.parse(manifest.parent.name, "k0")))
    asyncio.run(get(Role.TRAINER, f"/room/{KEYFRAME_BYTES}"))
