"""What a bucket is counted for, and whose it is, on a real S3 server."""

import asyncio
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from tests.cluster.kit import Trainer, cli
from tests.deploy.gate import Gate
from tests.deploy.programs import program
from tests.deploy.test_bucket import MEMBERS, STORES, Lab
from tests.waiting import wait_until
from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.config import BucketSettings, Settings
from weightrelay.errors import Corrupt
from weightrelay.local import s3
from weightrelay.local.folder import write_config
from weightrelay.local.launcher import LocalCluster
from weightrelay.log.etcd import Log
from weightrelay.net.authority import write_text
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role, is_signed_by
from weightrelay.protocol import messages
from weightrelay.protocol.keeps import add_keep
from weightrelay.protocol.log import Chain, LogState
from weightrelay.runtime.retries import retry
from weightrelay.storage.bucket import BucketBlobStore, BucketHighWaterMarks, Stamps
from weightrelay.storage.export import export

# No scrub comes to anyone's aid.
SETTINGS = Settings(cutoff_s=1.0, keyframe_every=4, scrub_pause_s=3600)


@pytest.fixture
def lab(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Lab]:
    program("weed")
    for variable, value in s3.CREDENTIALS.items():
        monkeypatch.setenv(variable, value)
    with LocalCluster(tmp_path, 0, settings=SETTINGS, bucket="local") as local:
        yield (lab := Lab(local))
        lab.trainer.publisher.close()


def _use(lab: Lab, bucket: BucketSettings | None) -> None:
    write_config(lab.local.config_path, replace(lab.local.cluster, bucket=bucket))


def _run(lab: Lab, *arguments: object) -> str:
    done = cli(*arguments, "--config", lab.local.config_path)
    assert done.returncode == 0, done.stderr
    return done.stdout


def test_no_version_is_published_on_an_object_that_is_damaged(lab: Lab) -> None:
    local, spoiled = lab.local, set[str]()
    assert local.cluster.bucket

    def spoil_first_upload(method: str, path: str) -> None:
        key = path.partition(f"/{local.cluster.cluster}/")[2]
        if method == "PUT" and re.search("/p0(_|$)", key) and key not in spoiled:
            spoiled.add(key)
            lab.bucket.put(key, lab.bucket.get(key)[::-1])

    with Gate(local.address("bucket")) as gate:
        gate.after = spoil_first_upload
        _use(lab, replace(local.cluster.bucket, endpoint=f"http://{gate.address}"))
        for name in STORES:
            local.kill(name)
        lab.start(*STORES[:2])  # Both must vouch, so no third is still uploading afterwards.
        lab.trainer.publish()
        key = lab.key(1, 0)
        good, first = lab.bucket.get(key), PieceName(Attempt.parse(key.split("/")[1]), 0)
        assert key in spoiled and BucketBlobStore(lab.bucket).read(first)
        lab.bucket.put(key, good[::-1])
        lab.trainer.publish()
        assert lab.bucket.get(key) == good


def test_a_cluster_moves_back_from_a_bucket_that_alone_had_its_versions(lab: Lab) -> None:
    local, kept = lab.local, lab.trainer.publish(2)
    lab.trainer.publisher.keep(kept.number)
    lab.trainer.publisher.publish(lab.trainer.synth.tensors, keyframe=True)
    _run(lab, "prune")
    recent = [lab.trainer.publish() for _ in range(5)]
    lab.lose(*STORES)
    lab.start(*STORES)

    _run(lab, "wait")
    _use(lab, None)
    for name in STORES:
        local.stop(name)
        lab.start(name)
        _run(lab, "wait", "--no-members")
    lab.lose("bucket", STORES[0])
    for version in kept, recent[0], recent[-1]:
        _run(lab, "export", "--version", version.number, "--output", local.dir / "out")
        assert version.hash in cli("hash", local.dir / "out").stdout
        (local.dir / "out").unlink()
    assert not lab.trainer.publish().keyframe


def test_a_restored_cluster_with_the_same_keys_leaves_its_namesake_s_versions(lab: Lab) -> None:
    lab.trainer.publish(2)
    lab.trainer.publisher.close()
    lab.lose(*STORES, *MEMBERS)
    theirs = lab.bucket.folders_in("attempts")
    _use(lab, None)
    lab.start(*MEMBERS, *STORES)
    lab.trainer.restart()
    lab.trainer.publish(3)
    _run(lab, "restore")
    lab.wait_for_stores("version", 4)

    _use(lab, lab.local.cluster.bucket)
    lab.lose(STORES[0], *MEMBERS)  # So that store has nothing to compare the marks with.
    lab.start(*MEMBERS, STORES[0])
    assert "another prefix" in cli("restore", "--config", lab.local.config_path).stderr
    lab.local.stop(STORES[1])
    lab.start(STORES[1])
    wait_until(lambda: "another prefix" in str(lab.local.status(STORES[1])["bucket_trouble"]))
    assert lab.bucket.folders_in("attempts") == theirs


def test_the_local_bucket_s_writes_are_synchronous_wherever_chattr_can_make_them_so(
    tmp_path: Path,
) -> None:
    def flags_of_a_new_file(folder: Path) -> list[bytes]:
        (folder / "new").touch()
        shown = subprocess.run([program("lsattr"), folder / "new"], capture_output=True)
        return shown.stdout.split()[:1]

    (tmp_path / "control").mkdir()
    subprocess.run([program("chattr"), "+S", tmp_path / "control"], check=False)
    program("weed")
    s3.Server("127.0.0.1", 10_000).command(tmp_path / "bucket")
    assert flags_of_a_new_file(tmp_path / "bucket") == flags_of_a_new_file(tmp_path / "control")


def test_the_newest_mark_is_signed_again_once_the_stores_have_a_new_key(lab: Lab) -> None:
    lab.trainer.publisher.keep(lab.trainer.publish().number)
    keys, new = lab.local.dir / "keys", Ed25519PrivateKey.generate()
    with (keys / "trust/store.pub").open("a") as trusted:
        print(new.public_key().public_bytes_raw().hex(), file=trusted)
    write_text(keys / "store/signing.key", new.private_bytes_raw().hex())

    def verify(message: bytes, signature: bytes) -> None:
        if not is_signed_by([new.public_key()], message, signature):
            raise Corrupt("its key is to be retired")

    marks = BucketHighWaterMarks(lab.bucket)
    wait_until(lambda: (mark := marks.newest_signed(verify)) and mark.keep_versions == [1])
    lab.wait_for_stores("has_old_mark", False)


def test_a_keep_holds_no_later_keyframe_of_its_chain_in_the_bucket(lab: Lab) -> None:
    async def keep_from_the_first_keyframe() -> None:
        """As a `keep` does that comes while version 5 is being compacted."""
        cluster = lab.local.cluster

        def keep(state: LogState) -> LogState:
            assert state.head
            return add_keep(state, Chain(state.keyframes[:1], state.head))

        async with Client(cluster, Keyring(cluster, Role.TRAINER)) as client:
            await retry(lambda: Log(cluster, client).change(keep), 60)

    lab.trainer.publish(5)
    wait_until(lambda: len(lab.mark().keyframes) == 2, "the compaction")
    asyncio.run(keep_from_the_first_keyframe())
    lab.trainer.publisher.publish(lab.trainer.synth.tensors, keyframe=True)
    _run(lab, "prune")
    folder = lab.key(5, 0).rpartition("/")[0]
    wait_until(lambda: {it[0] for it in lab.bucket.sizes_in(folder)} == {"m", "p"}, "it to go")


def test_a_delta_does_not_wait_for_restarted_stores_to_read_the_keyframe_again(lab: Lab) -> None:
    local = lab.local
    assert local.cluster.bucket
    lab.trainer.publish()
    [attempt] = lab.bucket.folders_in("attempts")
    listed = {attempt: lab.bucket.stamps_in(f"attempts/{attempt}")}

    def has_saved(name: str) -> bool:
        path = local.data_dir(name) / "stamps"
        return path.exists() and messages.unseal(path.read_bytes(), Stamps, name) == listed

    wait_until(lambda: all(map(has_saved, STORES)), "the stores to save what they have read")
    with Gate(local.address("bucket")) as gate:
        gate.refuses = lambda method, path: method == "GET" and f"/{attempt}/p" in path
        _use(lab, replace(local.cluster.bucket, endpoint=f"http://{gate.address}"))
        for name in STORES:
            local.kill(name)
        lab.start(*STORES)
        assert not lab.trainer.publish().keyframe


def test_a_region_exports_a_version_that_only_the_bucket_has(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    program("weed")
    for variable, value in s3.CREDENTIALS.items():
        monkeypatch.setenv(variable, value)
    with LocalCluster(tmp_path, 1, 0, relays=1, bucket="local") as local:
        cluster, stores = local.cluster, [it.name for it in local.cluster.stores]
        local.kill("us-relay-1")
        trainer = Trainer(local, 10_000_000)
        with trainer.publisher:
            first = trainer.publish()
            trainer.publisher.publish(trainer.synth.tensors, keyframe=True)
        small = replace(cluster.settings, disk_limit_bytes=11_000_000)
        write_config(local.config_path, replace(cluster, settings=small))
        for name in stores:
            local.wipe(name)
        for name in (*stores, "us-relay-1"):
            local.start(name)
        wait_until(lambda: all(local.status(it)["lacks_room_for_older"] for it in stores))
        wait_until(lambda: all(local.status(it)["bucket_oldest"] == 1 for it in stores))
        wait_until(lambda: local.status("us-relay-1")["version"] == 2)
        assert asyncio.run(export(cluster, 1, tmp_path / "at-stores")).hash == first.hash
        exported = asyncio.run(export(cluster, 1, tmp_path / "in-region", region="us"))
        assert exported.hash == first.hash
