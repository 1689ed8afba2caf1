"""A running cluster whose versions are kept in a bucket, on a real S3 server."""

import asyncio
import json
import shutil
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any
from unittest.mock import patch

import pytest
from msgspec.structs import replace

import weightrelay
from tests.cluster.kit import Trainer, cli, metric, rollout
from tests.deploy.gate import Gate
from tests.deploy.programs import program
from tests.waiting import wait_until
from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.config import Settings
from weightrelay.errors import BadLog, Fenced, Forbidden, Missing, NoSpace, Unavailable
from weightrelay.local import s3
from weightrelay.local.launcher import LocalCluster
from weightrelay.net.client import Client
from weightrelay.operations.restore import restore
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.publisher.session import Session
from weightrelay.storage.bucket import BucketBlobStore, BucketHighWaterMarks, try_bucket
from weightrelay.storage.bucket_client import Bucket
from weightrelay.storage.stores import Stores

STORES = ("store-1", "store-2", "store-3")
MEMBERS = ("etcd-1", "etcd-2", "etcd-3")
WORKER = "us-worker-1"
SETTINGS = Settings(cutoff_s=2.0, publish_timeout_s=9.0, keyframe_every=4, scrub_pause_s=0.3)
THIRD_PREPARED, THIRD_COMMITTED = f"-{2:019}-prepared", f"-{3:019}"  # how their marks' names end


class Lab:
    def __init__(self, local: LocalCluster) -> None:
        self.local = local
        self.trainer = Trainer(local)
        self.bucket = Bucket(local.cluster)

    def versions(self) -> list[int]:
        return [attempt.version for attempt in BucketBlobStore(self.bucket).attempts()]

    def key(self, version: int, index: int) -> str:
        """Names the object that has this piece."""
        blobs = BucketBlobStore(self.bucket)
        [attempt] = (each for each in blobs.attempts() if each.version == version)
        [key] = self.keys_of(PieceName(attempt, index))
        return key

    def keys_of(self, name: PieceName) -> list[str]:
        objects = BucketBlobStore(self.bucket).objects(name.attempt)
        return [it.key for it in objects if name in it.items]

    def mark(self) -> LogState:
        mark = BucketHighWaterMarks(self.bucket).newest()
        assert mark
        return mark

    def fail_a_publish(self) -> tuple[Entry, dict[str, bytes]]:
        """It is whole in the bucket, and then fenced off. Returns a copy of its objects too."""
        entries, objects = [], {}

        async def copy_and_fail(_: Session, __: LogState, manifest: Manifest, *___: object) -> None:
            entries.append(manifest.entry)
            folder = f"attempts/{manifest.attempt}"
            for leaf in self.bucket.sizes_in(folder):
                objects[f"{folder}/{leaf}"] = self.bucket.get(f"{folder}/{leaf}")
            raise Fenced("just before the commit")

        with patch.object(Session, "finish", copy_and_fail), pytest.raises(Fenced):
            self.trainer.publish()
        self.trainer.restart()
        return entries[0], objects

    def damage_marks(self, *endings: str) -> None:
        for name in self.bucket.sizes_in("seen"):
            if name.endswith(endings):
                self.bucket.put(f"seen/{name}", b"rot")

    def lose(self, *names: str) -> None:
        for name in names:
            self.local.wipe(name)

    def back_up(self, *names: str) -> None:
        for name in names:
            self.local.pause(name)
        for name in names:
            shutil.copytree(self.local.data_dir(name), self.local.dir / name)
            self.local.resume(name)

    def put_back(self, *names: str) -> None:
        for name in names:
            (self.local.dir / name).rename(self.local.data_dir(name))

    def start(self, *names: str) -> None:
        for name in names:
            self.local.start(name, wait=False)
        wait_until(lambda: all(self.local.probe(name).listens() for name in names))

    def wait_for_stores(self, key: str, words: object) -> None:
        def agree() -> bool:
            return all(str(words) in str(self.local.status(name)[key]) for name in STORES)

        wait_until(agree, f"{key} to say {words}")

    def fleet_status(self) -> Any:
        return json.loads(cli("status", "--json", "--config", self.local.config_path).stdout)

    def assert_exported(self, version: weightrelay.Version) -> None:
        path = self.local.dir / "exported.safetensors"
        exported = cli("export", "--config", self.local.config_path, "--output", path)
        assert exported.returncode == 0, exported.stderr
        assert version.hash in cli("hash", path).stdout


@pytest.fixture
def lab(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Lab]:
    program("weed")
    for variable, value in s3.CREDENTIALS.items():
        monkeypatch.setenv(variable, value)
    with LocalCluster(tmp_path, 1, 1, SETTINGS, relays=1, bucket="local") as local:
        yield (lab := Lab(local))
        lab.trainer.publisher.close()


def test_each_item_is_uploaded_once_and_garbage_goes(lab: Lab) -> None:
    lab.trainer.publish(3)
    blobs = BucketBlobStore(lab.bucket)
    held = sum(blobs.length(item) for each in blobs.attempts() for item in blobs.items(each))
    uploaded = [metric(lab.local, name, "weightrelay_uploaded_bytes_total") for name in STORES]
    assert held <= sum(uploaded) < 1.5 * held  # A store that is short of CPU may be stood in for.
    assert all(uploaded)

    while lab.versions()[0] == 1:
        head = lab.trainer.publish()
    blobs.put(PieceName(Attempt(1, 1, 5), 0), envelope.seal([b"an upload that landed late"]))
    wait_until(lambda: lab.versions()[0] > 1, "garbage to go")
    lab.lose(*STORES)
    lab.start(*STORES)
    lab.wait_for_stores("version", head.number)
    lab.assert_exported(head)


def test_what_was_published_survives_every_disk_but_the_buckets(lab: Lab) -> None:
    lab.local.kill("store-3")  # The others upload its share.
    head = lab.trainer.publish(3)
    lab.lose(*STORES, "us-relay-1", WORKER)
    lab.start(*STORES, "us-relay-1", WORKER)
    lab.trainer.assert_served(head.number)
    lab.trainer.restart()
    assert not lab.trainer.publish().keyframe


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_new_stores_refuse_a_log_that_went_back_and_restore_it(
    lab: Lab, is_rolled_back: bool
) -> None:
    local, backups = lab.local, MEMBERS if is_rolled_back else ()
    lab.trainer.publish(2)
    for name in backups:
        local.pause(name)
    for name in backups:
        shutil.copytree(local.data_dir(name), local.dir / name)
        local.resume(name)
    head = lab.trainer.publish()
    marks = BucketHighWaterMarks(lab.bucket)
    wait_until(lambda: (mark := marks.newest()) and mark.version == head.number, "its mark")
    lab.lose(*STORES, *MEMBERS)
    for name in backups:
        (local.dir / name).rename(local.data_dir(name))
    lab.start(*MEMBERS, *STORES)

    lab.wait_for_stores("reason", "gone backwards")
    with pytest.raises(BadLog):
        weightrelay.Publisher(local.config_path)
    assert lab.versions() == [1, 2, 3]
    restored = cli("restore", "--config", local.config_path)
    assert restored.stdout.split()[-2:] == ["4", head.hash], restored.stderr
    lab.trainer.restart()
    lab.trainer.assert_served(lab.trainer.publish().number)


def test_a_keyframe_that_the_mark_lacks_does_not_replace_the_published_versions(lab: Lab) -> None:
    async def die(*_: object) -> None:
        raise Fenced("just before the commit")

    head = lab.trainer.publish(3)
    lab.trainer.synth.step()
    with patch.object(Session, "finish", die), pytest.raises(Fenced):
        lab.trainer.publisher.publish(lab.trainer.synth.tensors, keyframe=True)
    lab.lose(*STORES, *MEMBERS)
    lab.start(*MEMBERS, *STORES)
    restored = cli("restore", "--config", lab.local.config_path)
    assert restored.stdout.split()[-2:] == ["5", head.hash], restored.stderr


def test_a_false_mark_cannot_have_a_failed_keyframe_replace_the_published_versions(
    lab: Lab,
) -> None:
    head, config = lab.trainer.publish(2), ("--config", lab.local.config_path)
    lab.trainer.synth.step()
    with patch.object(Session, "finish", side_effect=Fenced("dead")), pytest.raises(Fenced):
        lab.trainer.publisher.publish(lab.trainer.synth.tensors, keyframe=True)
    lab.lose(*STORES, *MEMBERS)
    lab.bucket.put(f"seen/{0:019}-{900:019}{THIRD_COMMITTED}", b"rot")
    lab.start(*MEMBERS, *STORES)
    refused = cli("restore", *config)
    assert "gives up every version after 2" in " ".join(refused.stderr.split()), refused.stdout
    restored = cli("restore", "--accept-loss", *config)
    assert restored.stdout.split()[-2:] == ["4", head.hash], restored.stderr


def test_with_no_signed_mark_a_keyframe_is_restored_though_a_store_has_the_older_chain(
    lab: Lab,
) -> None:
    """As after an upgrade from a release that signed no marks."""
    lab.wait_for_stores("version", lab.trainer.publish(2).number)
    lab.local.kill("store-3")
    lab.trainer.synth.step()
    head = lab.trainer.publisher.publish(lab.trainer.synth.tensors, keyframe=True)
    lab.lose("store-1", "store-2", *MEMBERS)
    lab.damage_marks("")
    lab.start(*MEMBERS, *STORES)
    restored = cli("restore", "--config", lab.local.config_path)
    assert restored.stdout.split()[-2:] == ["4", head.hash], restored.stderr


def test_a_name_alone_does_not_give_up_the_published_versions_for_a_keyframe(lab: Lab) -> None:
    lab.trainer.publish(2)
    lab.trainer.synth.step()
    with patch.object(Session, "finish", side_effect=Fenced("dead")), pytest.raises(Fenced):
        lab.trainer.publisher.publish(lab.trainer.synth.tensors, keyframe=True)
    lab.lose(*STORES, *MEMBERS)
    lab.damage_marks("")
    lab.bucket.put(f"seen/{0:019}-{900:019}{THIRD_COMMITTED}", b"rot")
    lab.start(*MEMBERS, *STORES)
    refused = cli("restore", "--config", lab.local.config_path)
    assert "gives up versions 1 to 2" in " ".join(refused.stderr.split()), refused.stdout


@pytest.mark.parametrize("are_marks_damaged", [False, True])
def test_a_rollback_s_hold_outlasts_the_loss_of_all_but_the_bucket(
    lab: Lab, are_marks_damaged: bool
) -> None:
    good, config = lab.trainer.publish(), ("--config", lab.local.config_path)
    lab.trainer.publish()
    assert cli("rollback", good.number, *config).returncode == 0
    lab.lose(*STORES, *MEMBERS)
    lab.damage_marks(*[""] * are_marks_damaged)
    lab.start(*MEMBERS, *STORES)
    restored = cli("restore", *config)
    assert restored.stdout.split()[-1:] == [good.hash], restored.stderr
    with pytest.raises(Fenced, match="after_rollback=3"):
        lab.trainer.restart()


def test_a_bucket_that_has_gone_is_not_taken_for_a_lost_object(lab: Lab) -> None:
    cluster = lab.local.cluster
    assert cluster.bucket
    gone = Bucket(replace(cluster, bucket=replace(cluster.bucket, url="s3://no-such-bucket")))
    with pytest.raises(Unavailable, match="does not exist"):
        gone.get("trials/key")
    with pytest.raises(Missing):
        lab.bucket.get("trials/key")


def test_a_trial_finds_a_bucket_that_won_t_say_what_is_missing(lab: Lab) -> None:
    try_bucket(lab.local.cluster)
    with (
        patch.object(Bucket, "size_bytes", side_effect=Forbidden("403")),
        pytest.raises(Forbidden, match="s3:ListBucket"),
    ):
        try_bucket(lab.local.cluster)


def test_an_empty_bucket_is_no_witness(lab: Lab) -> None:
    """One machine is lost, with a store and the bucket. Of the rest, one lagged and one is off."""
    local, config = lab.local, ("--config", lab.local.config_path)
    lab.trainer.publish()
    lab.wait_for_stores("version", 1)
    local.kill("store-3")
    head = lab.trainer.publish(2)
    local.kill("store-2")
    lab.lose("store-1", "bucket")
    lab.start("bucket", "store-1", "store-3")
    wait_until(local.bucket_takes_uploads)
    wait_until(lambda: "store-2 has not answered" in str(local.status("store-1")["reason"]))
    local.kill("store-3")
    lab.lose("store-1", *MEMBERS)
    lab.start(*MEMBERS, "store-1", "store-3")
    assert "start store-2 with its own disk" in " ".join(cli("restore", *config).stderr.split())
    lab.start("store-2")
    assert cli("restore", *config).stdout.split()[-1] == head.hash


def test_a_restore_skips_a_number_of_which_only_a_damaged_mark_tells(lab: Lab) -> None:
    older = lab.trainer.publish(2)
    lab.trainer.assert_served(lab.trainer.publish().number)
    marks, blobs = BucketHighWaterMarks(lab.bucket), BucketBlobStore(lab.bucket)
    wait_until(lambda: (mark := marks.newest()) and mark.version == 3, "its mark")
    lab.lose(*STORES, *MEMBERS)
    lab.damage_marks(THIRD_PREPARED, THIRD_COMMITTED)
    blobs.remove(max(blobs.attempts()))
    lab.start(*MEMBERS, *STORES)

    lab.wait_for_stores("reason", "gone backwards")
    refused = cli("restore", "--config", lab.local.config_path)
    assert "gives up every version after 2" in " ".join(refused.stderr.split()), refused.stdout
    restored = cli("restore", "--accept-loss", "--config", lab.local.config_path)
    assert restored.stdout.split()[-2:] == ["4", older.hash], restored.stderr
    wait_until(lambda: rollout(lab.local, WORKER).json.get("version") == 4, "the worker")


@pytest.mark.parametrize("are_unsigned", [False, True], ids=["damaged", "unsigned"])
def test_a_restore_does_not_pass_over_a_version_of_which_only_a_mark_s_name_tells(
    lab: Lab, are_unsigned: bool
) -> None:
    """A mark that is signed with a retired key counts as unsigned."""
    older = lab.trainer.publish(2)
    lab.trainer.assert_served(lab.trainer.publish().number)
    marks, config = BucketHighWaterMarks(lab.bucket), ("--config", lab.local.config_path)
    wait_until(lambda: (mark := marks.newest()) and mark.version == 3, "its mark")
    lab.lose(*STORES, *MEMBERS)
    for key in (f"seen/{name}" for name in lab.bucket.sizes_in("seen")):
        if are_unsigned:
            body = envelope.unseal(lab.bucket.get(key), key).body
            lab.bucket.put(key, envelope.seal([bytes(body)]))
        elif key.endswith((THIRD_PREPARED, THIRD_COMMITTED)):
            lab.bucket.put(key, b"rot")
    lab.bucket.delete([lab.key(3, 0)])
    lab.start(*MEMBERS, *STORES)

    lab.wait_for_stores("reason", "gone backwards")
    refused = cli("restore", *config)
    assert "gives up every version after 2" in " ".join(refused.stderr.split()), refused.stdout
    restored = cli("restore", "--accept-loss", *config)
    assert restored.stdout.split()[-2:] == ["4", older.hash], restored.stderr
    wait_until(lambda: rollout(lab.local, WORKER).json.get("version") == 4, "the worker")


def test_a_restore_does_not_take_a_failed_attempt_for_the_head_of_an_unsigned_mark(
    lab: Lab,
) -> None:
    lab.trainer.publish(2)
    _, failed = lab.fail_a_publish()
    lab.trainer.publish()
    wait_until(lambda: lab.mark().version == 3, "its mark")
    lab.lose(*STORES, *MEMBERS)
    for key in (f"seen/{name}" for name in lab.bucket.sizes_in("seen")):
        lab.bucket.put(key, envelope.seal([bytes(envelope.unseal(lab.bucket.get(key), key).body)]))
    head = max(BucketBlobStore(lab.bucket).attempts())
    lab.bucket.delete(lab.keys_of(PieceName(head, 0)))
    for key, data in failed.items():
        lab.bucket.put(key, data)
    lab.start(*MEMBERS, *STORES)

    lab.wait_for_stores("reason", "gone backwards")
    refused = cli("restore", "--config", lab.local.config_path)
    assert "3 was attempted more than once" in " ".join(refused.stderr.split()), refused.stdout


def test_a_restore_asks_before_it_gives_up_a_keyframe_of_which_only_a_mark_s_name_tells(
    lab: Lab,
) -> None:
    """The disks are old. A false mark beside a keyframe that never committed looks the same."""
    older = lab.trainer.publish(2)
    lab.wait_for_stores("version", older.number)
    lab.back_up(*MEMBERS, *STORES)
    lab.trainer.synth.step()
    lab.trainer.publisher.publish(lab.trainer.synth.tensors, keyframe=True)
    lab.lose(*STORES, *MEMBERS)
    lab.damage_marks(THIRD_PREPARED, THIRD_COMMITTED)
    lab.put_back(*MEMBERS, *STORES)
    lab.start(*MEMBERS, *STORES)

    lab.wait_for_stores("reason", "gone backwards")
    refused = cli("restore", "--config", lab.local.config_path)
    assert "gives up every version after 2" in " ".join(refused.stderr.split()), refused.stdout
    restored = cli("restore", "--accept-loss", "--config", lab.local.config_path)
    assert restored.stdout.split()[-2:] == ["4", older.hash], restored.stderr


@pytest.mark.parametrize("keyframe", [False, True], ids=["delta", "keyframe"])
def test_a_restore_asks_before_it_gives_up_a_version_that_a_signed_mark_shows_prepared(
    lab: Lab, keyframe: bool
) -> None:
    older, config = lab.trainer.publish(2), ("--config", lab.local.config_path)
    lab.trainer.synth.step()
    objects: dict[str, bytes] = {}
    with patch.object(Session, "_commit", keeping_objects(lab, objects)):
        lab.trainer.publisher.publish(lab.trainer.synth.tensors, keyframe=keyframe)
    lab.lose(*STORES, *MEMBERS)
    for key, data in objects.items():  # The stores may have begun to delete what was released.
        lab.bucket.put(key, data)
    lab.damage_marks(THIRD_COMMITTED)
    blobs = BucketBlobStore(lab.bucket)
    blobs.remove(max(blobs.attempts()))
    lab.start(*MEMBERS, *STORES)

    lab.wait_for_stores("reason", "gone backwards")
    refused = cli("restore", *config)
    assert "gives up every version after 2" in " ".join(refused.stderr.split()), refused.stdout
    # What one that is cut short leaves is no consent for the next.
    with (
        patch("weightrelay.operations.restore.finish_restore", side_effect=Fenced("cut short")),
        pytest.raises(Fenced),
    ):
        asyncio.run(restore(lab.local.cluster, accept_loss=True))
    refused = cli("restore", *config)
    assert "gives up every version after 2" in " ".join(refused.stderr.split()), refused.stdout
    restored = cli("restore", "--accept-loss", *config)
    assert restored.stdout.split()[-2:] == ["5", older.hash], restored.stderr
    # Once it has been given up, nobody is asked again.
    restored = cli("restore", *config)
    assert restored.stdout.split()[-2:] == ["6", older.hash], restored.stderr


def keeping_objects(lab: Lab, objects: dict[str, bytes]) -> Any:
    """A `Session._commit` that first copies every version in the bucket."""
    commit = Session._commit

    async def copy_and_commit(*arguments: Any) -> None:
        for folder in (f"attempts/{it}" for it in BucketBlobStore(lab.bucket).attempts()):
            for leaf in lab.bucket.sizes_in(folder):
                objects[f"{folder}/{leaf}"] = lab.bucket.get(f"{folder}/{leaf}")
        await commit(*arguments)

    return copy_and_commit


def test_a_restore_takes_a_keyframe_that_a_signed_mark_shows_prepared(lab: Lab) -> None:
    """The stores' disks are witnesses, and don't know of its commit."""
    lab.wait_for_stores("version", lab.trainer.publish(2).number)
    lab.back_up(*STORES)
    lab.trainer.synth.step()
    head = lab.trainer.publisher.publish(lab.trainer.synth.tensors, keyframe=True)
    lab.lose(*STORES, *MEMBERS)
    lab.bucket.delete(
        [f"seen/{it}" for it in lab.bucket.sizes_in("seen") if it.endswith(THIRD_COMMITTED)]
    )
    lab.put_back(*STORES)
    lab.start(*MEMBERS, *STORES)

    restored = cli("restore", "--config", lab.local.config_path)
    assert restored.stdout.split()[-2:] == ["4", head.hash], restored.stderr
    lab.assert_exported(head)


def test_one_restore_overcomes_a_mark_that_no_store_made(lab: Lab) -> None:
    head = lab.trainer.publish(2)
    lab.wait_for_stores("bucket_version", head.number)
    lab.bucket.put(f"seen/{0:019}-{0:019}-{1000:019}", b"rot")
    lab.wait_for_stores("bucket_trouble", "gone backwards")
    with pytest.raises(BadLog, match="gone backwards"):
        lab.trainer.publisher.publish(lab.trainer.synth.tensors)
    lab.lose(WORKER)
    lab.start(WORKER)
    lab.trainer.assert_served(head.number)
    for name in STORES:  # Their disks may now be old ones.
        lab.local.kill(name)
    lab.start(*STORES)
    lab.wait_for_stores("reason", "gone backwards")
    assert "if a mark is true" in cli("restore", "--config", lab.local.config_path).stderr
    restored = cli("restore", "--accept-loss", "--config", lab.local.config_path)
    assert restored.stdout.split()[-2:] == ["1001", head.hash], restored.stderr
    lab.trainer.restart()
    lab.trainer.assert_served(lab.trainer.publish().number)


@pytest.mark.parametrize("version", [2**63 - 2, 10**19 - 1])
def test_a_false_mark_cannot_make_a_restore_use_up_the_numbers(lab: Lab, version: int) -> None:
    lab.wait_for_stores("bucket_version", lab.trainer.publish(2).number)
    lab.bucket.put(key := f"seen/{0:019}-{0:019}-{version:019}", b"rot")
    lab.wait_for_stores("bucket_trouble", "gone backwards")
    for flags in [], ["--accept-loss"]:
        refused = cli("restore", *flags, "--config", lab.local.config_path)
        assert refused.returncode and str(version) in refused.stderr
    lab.bucket.delete([key])
    lab.wait_for_stores("bucket_trouble", None)
    lab.wait_for_stores("state", "up")
    assert lab.trainer.publish().number == 3


def test_a_restore_follows_an_earlier_one_whose_only_mark_is_damaged(lab: Lab) -> None:
    lab.trainer.publish(3)
    assert not cli("restore", "--config", lab.local.config_path).returncode
    marks = BucketHighWaterMarks(lab.bucket)
    wait_until(lambda: (mark := marks.newest()) and mark.version == 4, "its mark")
    wait_until(lambda: rollout(lab.local, WORKER).json.get("version") == 4, "the worker")
    lab.lose(*STORES, *MEMBERS)
    lab.bucket.put(f"seen/{max(lab.bucket.sizes_in('seen'))}", b"rot")
    lab.start(*MEMBERS, *STORES)

    lab.wait_for_stores("reason", "gone backwards")
    assert not cli("restore", "--config", lab.local.config_path).returncode
    wait_until(lambda: rollout(lab.local, WORKER).json.get("version") == 5, "the worker")


def test_a_restore_follows_an_earlier_one_whose_marks_are_gone(lab: Lab) -> None:
    lab.trainer.publish(3)
    assert not cli("restore", "--config", lab.local.config_path).returncode
    wait_until(lambda: rollout(lab.local, WORKER).json.get("version") == 4, "the worker")
    first = lab.mark()
    lab.lose(*STORES, *MEMBERS)
    keys = [f"seen/{name}" for name in lab.bucket.sizes_in("seen")]
    lab.bucket.delete([key for key in keys if not key.startswith(f"seen/{0:019}")])
    lab.start(*MEMBERS, *STORES)

    lab.wait_for_stores("reason", "gone backwards")
    assert not cli("restore", "--config", lab.local.config_path).returncode
    assert lab.mark().epoch > first.epoch
    wait_until(lambda: rollout(lab.local, WORKER).json.get("version") == 5, "the worker")


def test_a_false_epoch_that_one_restore_has_taken_does_not_block_the_next(lab: Lab) -> None:
    lab.trainer.publish(2)
    lab.bucket.put(f"seen/{2**32 + 2:019}-{0:019}-{0:019}", b"rot")
    # A restore that is cut short raises the epoch, and not the version.
    with patch.object(Stores, "put", side_effect=NoSpace("full")), pytest.raises(NoSpace):
        asyncio.run(restore(lab.local.cluster))
    for _ in range(2):
        restored = cli("restore", "--config", lab.local.config_path)
        assert restored.returncode == 0, restored.stderr


def test_a_false_mark_cannot_choose_what_is_restored(lab: Lab) -> None:
    lab.trainer.publish()
    failed, objects = lab.fail_a_publish()
    head = lab.trainer.publish()
    assert head.number == failed.version
    lab.wait_for_stores("bucket_version", head.number)
    true = lab.mark()
    BucketHighWaterMarks(lab.bucket).add(replace(true, revision=true.revision + 100, head=failed))
    lab.wait_for_stores("bucket_trouble", "gone backwards")
    for key, data in objects.items():
        lab.bucket.put(key, data)
    restored = cli("restore", "--config", lab.local.config_path)
    assert restored.stdout.split()[-2:] == ["3", head.hash], restored.stderr


def test_a_restore_builds_on_nothing_that_a_store_may_be_about_to_delete(lab: Lab) -> None:
    head = lab.trainer.publish()
    failed, objects = lab.fail_a_publish()
    wait_until(lambda: lab.mark().fence > failed.attempt.fence, "the new fence's mark")
    lab.lose(*STORES, *MEMBERS)
    for key, data in objects.items():  # as if a store had frozen just before its DELETE
        lab.bucket.put(key, data)
    lab.start(*MEMBERS, *STORES)
    restored = cli("restore", "--config", lab.local.config_path)
    assert restored.stdout.split()[-2:] == ["3", head.hash], restored.stderr


def test_a_version_is_not_published_on_the_buckets_word_alone(lab: Lab) -> None:
    """The bucket may be one machine."""
    lab.wait_for_stores("version", lab.trainer.publish().number)
    folders = [next(lab.local.data_dir(name).glob("attempts/1-*")) for name in STORES[1:]]
    for folder in folders:
        while not folder.is_symlink():  # The store may be quick to make it again.
            shutil.rmtree(folder, ignore_errors=True)
            with suppress(FileExistsError):
                folder.symlink_to("nowhere")
    with pytest.raises(weightrelay.Unavailable, match="too few stores"):
        lab.trainer.publish()
    for folder in folders:
        folder.unlink()
    assert lab.trainer.publish().number == 2


def test_without_the_bucket_nothing_is_published_and_workers_serve_on(lab: Lab) -> None:
    local = lab.local
    for fail, heal in ((local.kill, local.start), (local.pause, local.resume)):
        head = lab.trainer.publish()
        fail("bucket")
        with pytest.raises(weightrelay.Unavailable, match="the bucket s3://"):
            lab.trainer.publish()
        lab.wait_for_stores("bucket_trouble", "fails")
        assert "fails" in lab.fleet_status()["bucket"]["reason"]
        lab.trainer.assert_served(head.number)
        assert rollout(local, WORKER).json["version"] == head.number
        heal("bucket")
        lab.wait_for_stores("bucket_trouble", None)
    lab.trainer.assert_served(lab.trainer.publish().number)


def test_a_bucket_that_answers_reads_but_takes_no_upload_is_not_called_well(lab: Lab) -> None:
    """SeaweedFS is so for 15 s after some restarts."""
    local, right = lab.local, lab.local.config_path.read_text()
    with Gate(local.address("bucket")) as gate:
        local.config_path.write_text(right.replace(local.address("bucket"), gate.address))
        lab.lose(*STORES)
        lab.start(*STORES)
        lab.wait_for_stores("state", "up")
        lab.trainer.restart()
        lab.wait_for_stores("bucket_version", lab.trainer.publish().number)

        gate.refused = {"GET", "HEAD", "PUT", "POST"}
        lab.wait_for_stores("bucket_trouble", "fails")
        gate.refused, gate.passed = {"PUT"}, 0

        def has_been_read_much() -> bool:
            assert all(local.status(name)["bucket_trouble"] for name in STORES)
            return gate.passed > 300

        wait_until(has_been_read_much, "reads of the bucket")
        lab.wait_for_stores("bucket_trouble", "503 Service Unavailable, on a PUT")
        gate.refused = set()
        lab.wait_for_stores("bucket_trouble", None)
        lab.trainer.assert_served(lab.trainer.publish().number)


def test_publish_does_not_return_until_the_bucket_has_its_mark(lab: Lab) -> None:
    local, right = lab.local, lab.local.config_path.read_text()
    with Gate(local.address("bucket")) as gate:
        local.config_path.write_text(right.replace(local.address("bucket"), gate.address))
        lab.lose(*STORES)
        lab.start(*STORES)
        lab.wait_for_stores("state", "up")
        lab.trainer.restart()
        lab.trainer.publish()
        gate.refuses = lambda method, path: (
            method == "PUT" and "/seen/" in path and path.endswith(f"-{2:019}")
        )
        with pytest.raises(weightrelay.Uncertain, match="the bucket s3://"):
            lab.trainer.publish()
        assert (mark := BucketHighWaterMarks(lab.bucket).newest()) and mark.version == 1
        local.stop(WORKER)  # The bucket's trouble is none of the workers'.
        local.start(WORKER)
        wait_until(lambda: rollout(local, WORKER).json.get("version") == 2, "the worker")
        gate.refuses = lambda *_: False
        lab.wait_for_stores("bucket_trouble", None)
        lab.trainer.assert_served(lab.trainer.publish().number)


@pytest.fixture
def gate(lab: Lab) -> Iterator[Gate]:
    """Stands before the bucket of a cluster that has published one version."""
    local, right = lab.local, lab.local.config_path.read_text()
    with Gate(local.address("bucket")) as gate:
        local.config_path.write_text(right.replace(local.address("bucket"), gate.address))
        lab.lose(*STORES)
        lab.start(*STORES)
        lab.wait_for_stores("state", "up")
        lab.trainer.restart()
        lab.wait_for_stores("version", lab.trainer.publish().number)
        yield gate


def refuse_marks(gate: Gate, ending: str = "") -> None:
    gate.refuses = lambda verb, path: verb == "PUT" and "/seen/" in path and path.endswith(ending)


def publish_and_give_up(lab: Lab) -> None:
    """As when no store answers, but without the wait."""
    with (
        patch.object(Stores, "commit_prepared", side_effect=weightrelay.Unavailable("no mark")),
        pytest.raises(weightrelay.Uncertain),
    ):
        lab.trainer.publish()


def served_hash(lab: Lab, version: int) -> str:
    wait_until(lambda: rollout(lab.local, WORKER).json.get("version") == version, "the worker")
    return str(rollout(lab.local, WORKER).json["hash"])


@pytest.mark.parametrize("aged", [(), STORES[1:]])
def test_a_number_that_was_served_while_the_bucket_took_no_mark_is_not_used_again(
    lab: Lab, gate: Gate, aged: tuple[str, ...]
) -> None:
    lab.back_up(*MEMBERS, *aged)
    refuse_marks(gate, f"-{2:019}")
    publish_and_give_up(lab)
    served = served_hash(lab, 2)

    lab.lose(*STORES, *MEMBERS)
    gate.refuses = lambda *_: False
    lab.put_back(*MEMBERS, *aged)
    lab.start(*MEMBERS, *(aged or STORES))
    with pytest.raises(BadLog, match="gone backwards"):
        lab.trainer.restart()
        lab.trainer.publish()
    restored = cli("restore", "--config", lab.local.config_path)
    assert restored.stdout.split()[-2:] == ["3", served], restored.stderr
    lab.trainer.restart()
    lab.trainer.assert_served(lab.trainer.publish().number)


def test_the_name_of_a_damaged_mark_tells_that_a_version_was_prepared(lab: Lab, gate: Gate) -> None:
    lab.back_up(*MEMBERS)
    refuse_marks(gate, f"-{2:019}")
    publish_and_give_up(lab)
    served_hash(lab, 2)

    lab.lose(*STORES, *MEMBERS)
    gate.refuses = lambda *_: False
    newest, marks = f"seen/{max(lab.bucket.sizes_in('seen'))}", BucketHighWaterMarks(lab.bucket)
    lab.bucket.put(newest, b"rot")
    fenced = replace(lab.mark(), revision=99, fence=99)
    with (
        patch.object(lab.bucket, "get", side_effect=weightrelay.Unavailable("no answer")),
        pytest.raises(weightrelay.Unavailable),
    ):
        marks.newest(fenced)  # New fences don't entitle a store to replace it.
    lab.put_back(*MEMBERS)
    lab.start(*MEMBERS, *STORES)
    lab.wait_for_stores("reason", "gone backwards")


def test_a_store_that_cannot_read_a_prepared_version_does_not_fail_the_publish(lab: Lab) -> None:
    """One of the release before can't."""
    request, older = Client.request, lab.local.address(STORES[0])

    async def refuse(client: Client, at: str, verb: str, path: str, *body: Any, **more: Any) -> Any:
        if path == "/confirm?disk" and at == older:
            raise BadLog("the log is in a newer format")
        return await request(client, at, verb, path, *body, **more)

    with patch.object(Client, "request", refuse):
        assert lab.trainer.publish().number == 1


def test_accepting_the_loss_of_a_marked_version_does_not_restore_its_failed_rival(
    lab: Lab, gate: Gate
) -> None:
    older = lab.trainer.publish()
    lab.wait_for_stores("version", older.number)
    lab.back_up(*MEMBERS, *STORES)
    lab.trainer.publish()
    lab.lose(*STORES, *MEMBERS)
    head = max(BucketBlobStore(lab.bucket).attempts())
    lab.bucket.delete(lab.keys_of(PieceName(head, 0)))
    lab.damage_marks(f"-{head.version:019}")
    gate.refuses = lambda _, path: "seen" in path
    lab.put_back(*MEMBERS, *STORES)
    lab.start(*MEMBERS, *STORES)
    lab.trainer.restart()
    with (
        patch.object(Stores, "replicate", return_value=True),
        patch.object(Session, "finish", side_effect=Fenced("dead")),
        pytest.raises(Fenced),
    ):
        lab.trainer.publish()
    gate.refuses = lambda *_: False
    lab.wait_for_stores("reason", "gone backwards")
    restored = cli("restore", "--accept-loss", "--config", lab.local.config_path)
    assert restored.stdout.split()[-1] == older.hash, restored.stdout + restored.stderr


def test_new_fences_do_not_hide_a_commit_that_was_lost_while_the_bucket_was_down(
    lab: Lab, gate: Gate
) -> None:
    lab.back_up(*MEMBERS, *STORES)
    refuse_marks(gate, f"-{2:019}")
    publish_and_give_up(lab)
    served = served_hash(lab, 2)

    lab.lose(*STORES, *MEMBERS)
    gate.refuses = lambda *_: True
    lab.put_back(*MEMBERS, *STORES)
    lab.start(*MEMBERS, *STORES)
    for _ in range(3):
        lab.trainer.restart()
    gate.refuses = lambda *_: False
    with pytest.raises(BadLog, match="lost the commit of version 2"):
        lab.trainer.publish()
    assert cli("restore", "--config", lab.local.config_path).stdout.split()[-2:] == ["3", served]


@pytest.mark.parametrize(("aged", "delay_s"), [((), 0), (STORES, 0), (STORES, 2)])
def test_a_log_that_goes_back_to_just_before_a_commit_makes_it_again(
    lab: Lab, gate: Gate, aged: tuple[str, ...], delay_s: float
) -> None:
    refuse_marks(gate)
    publish_and_give_up(lab)
    lab.lose(WORKER)  # What is only prepared keeps no worker from starting.
    lab.start(WORKER)
    served_hash(lab, 1)
    lab.back_up(*MEMBERS, *aged)
    refuse_marks(gate, f"-{2:019}")
    served = served_hash(lab, 2)

    lab.lose(*STORES, *MEMBERS, "us-relay-1", WORKER)
    lab.put_back(*MEMBERS, *aged)
    refuses, first = gate.refuses, dict[str, Any]()

    def refuses_slowly(verb: str, path: str) -> bool:
        time.sleep(delay_s)
        return refuses(verb, path)

    def serves() -> bool:
        first.update((reply := rollout(lab.local, WORKER)).json)
        return reply.status == 200

    gate.refuses = refuses_slowly
    lab.start(*MEMBERS, *STORES, "us-relay-1", WORKER)
    wait_until(serves, "the worker")
    assert (first["version"], first["hash"]) == (2, served)
    gate.refuses = lambda *_: False
    lab.trainer.restart()
    assert lab.trainer.publish().number == 3


def test_stores_restarted_with_a_version_prepared_and_no_bucket_serve_on_or_say_why_not(
    lab: Lab, gate: Gate
) -> None:
    refuse_marks(gate)
    publish_and_give_up(lab)
    gate.refuses = lambda *_: True
    for name in STORES:
        lab.local.stop(name)
        lab.local.start(name)
    lab.lose(WORKER)
    lab.start(WORKER)
    served_hash(lab, 1)

    for name in STORES:
        lab.local.kill(name)
    lab.start(*STORES)
    lab.wait_for_stores("reason", "waiting for the bucket")
    gate.refuses = lambda *_: False
    served_hash(lab, 2)


def test_stores_on_old_disks_sign_nothing_before_a_slow_bucket_has_answered(
    lab: Lab, gate: Gate
) -> None:
    served_hash(lab, 1)
    lab.back_up(*MEMBERS, *STORES)
    served_hash(lab, lab.trainer.publish().number)
    lab.lose(*STORES, *MEMBERS, "us-relay-1", WORKER)
    lab.put_back(*MEMBERS, *STORES)

    def takes_its_time(*_: str) -> bool:
        time.sleep(1.2)
        return False

    def has_noticed() -> bool:
        assert rollout(lab.local, WORKER).status == 503
        return all("gone backwards" in str(lab.local.status(it)["reason"]) for it in STORES)

    lab.start(*MEMBERS, "us-relay-1", WORKER)
    gate.refuses = takes_its_time
    lab.start(*STORES)
    wait_until(has_noticed, "the stores to refuse the log")


def test_a_restore_s_number_is_not_used_again_though_the_bucket_took_no_mark_of_it(
    lab: Lab, gate: Gate
) -> None:
    lab.back_up(*MEMBERS, *STORES)
    refuse_marks(gate, f"-{2:019}")
    with (
        patch.object(Stores, "confirm", side_effect=weightrelay.Unavailable("no mark")),
        pytest.raises(weightrelay.Unavailable, match="no mark"),
    ):
        asyncio.run(restore(lab.local.cluster))
    served_hash(lab, 2)

    lab.lose(*STORES, *MEMBERS)
    gate.refuses = lambda *_: False
    lab.put_back(*MEMBERS, *STORES)
    lab.start(*MEMBERS, *STORES)
    with pytest.raises(BadLog, match="gone backwards"):
        lab.trainer.restart()
        lab.trainer.publish()
    assert cli("restore", "--config", lab.local.config_path).stdout.split()[-2] == "3"


def test_a_trainer_that_dies_before_its_commit_costs_no_restore(lab: Lab) -> None:
    lab.trainer.publish()
    with patch.object(Session, "finish", side_effect=Fenced("dead")), pytest.raises(Fenced):
        lab.trainer.publish()
    lab.lose(*STORES)
    lab.start(*STORES)
    lab.trainer.restart()
    assert lab.trainer.publish().number == 2


def test_new_stores_are_not_held_up_by_an_attempt_that_is_known_to_have_failed(lab: Lab) -> None:
    head = lab.trainer.publish()
    failed, objects = lab.fail_a_publish()
    wait_until(lambda: lab.mark().fence > failed.attempt.fence, "the new fence's mark")
    lab.lose(*STORES)
    for key, data in objects.items():
        lab.bucket.put(key, data)
    lab.start(*STORES)
    lab.wait_for_stores("state", "up")
    assert lab.trainer.publish().number == head.number + 1


def test_a_mark_that_rots_on_the_servers_own_disk_does_not_stop_publishing(lab: Lab) -> None:
    local, head, marks = lab.local, lab.trainer.publish(2), BucketHighWaterMarks(lab.bucket)
    wait_until(lambda: (mark := marks.newest()) and mark.version == head.number, "its mark")
    good = lab.bucket.get(f"seen/{max(lab.bucket.sizes_in('seen'))}")
    local.kill("bucket")
    volumes = [path for path in local.data_dir("bucket").glob("*.dat") if good in path.read_bytes()]
    assert volumes
    for path in volumes:
        path.write_bytes(path.read_bytes().replace(good, good[::-1]))
    lab.wait_for_stores("bucket_trouble", "fails")
    local.start("bucket")
    lab.wait_for_stores("bucket_trouble", None)
    lab.trainer.assert_served(lab.trainer.publish().number)


def test_one_store_that_uploads_to_the_wrong_place_stops_nothing(lab: Lab) -> None:
    local, right = lab.local, lab.local.config_path.read_text()
    bucket = local.cluster.bucket
    assert bucket
    local.kill("store-3")
    local.config_path.write_text(right.replace(bucket.url, f"{bucket.url}/mistyped"))
    local.start("store-3")
    local.config_path.write_text(right)

    head = lab.trainer.publish(3)
    lab.lose(*STORES)
    lab.start(*STORES)
    lab.wait_for_stores("version", head.number)
    lab.assert_exported(head)


def test_what_the_bucket_spoils_is_repaired_from_a_cache_or_by_a_keyframe(lab: Lab) -> None:
    lab.trainer.publish(2)
    lost, rotten = lab.key(1, 1), lab.key(2, 0)
    good = {key: lab.bucket.get(key) for key in (lost, rotten)}
    lab.bucket.delete([lost])
    lab.bucket.put(rotten, good[rotten][::-1])
    head = lab.trainer.publish()
    assert not head.keyframe
    assert lab.bucket.get(lost) == good[lost]  # or `publish` would not have returned
    wait_until(lambda: lab.bucket.get(rotten) == good[rotten], "the scrub")

    lab.lose(*STORES)
    lab.bucket.put(rotten, good[rotten][::-1])
    lab.start(*STORES)
    wait_until(lambda: all("damaged" in lab.local.log_path(n).read_text() for n in STORES))
    wait_until(
        lambda: [risk["promise"] for risk in lab.fleet_status()["risks"]] == ["safe"], "the risk"
    )
    while not (head := lab.trainer.publish()).keyframe:
        assert head.number < 10
    lab.trainer.assert_served(head.number)
    lab.assert_exported(head)

    def only_the_loss_is_reported() -> bool:
        """The log still keeps version 2, which nothing can repair."""
        return ["an older version" in it["detail"] for it in lab.fleet_status()["risks"]] == [True]

    wait_until(only_the_loss_is_reported, "the head's risk to end")
    assert cli("prune", "--config", lab.local.config_path).returncode == 0
    wait_until(lambda: not lab.fleet_status()["risks"], "the risk to end")
