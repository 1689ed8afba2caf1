"""Whoever has the bucket's keys plants a version that agrees with itself, and signs it."""

from msgspec.structs import replace

from tests.cluster.kit import cli
from tests.deploy.test_bucket import MEMBERS, STORES, WORKER, Lab, lab
from tests.security.test_forgery import OWN_KEY, zeroed
from tests.waiting import wait_until
from weightrelay.codec.piece import Attempt
from weightrelay.protocol.manifest import Manifest
from weightrelay.storage.blobs import key_of
from weightrelay.storage.bucket import BucketBlobStore, BucketHighWaterMarks

__all__ = ["lab"]


def first_manifest(lab: Lab) -> Manifest:
    [attempt] = BucketBlobStore(lab.bucket).attempts()
    return Manifest(lab.bucket.get(f"attempts/{key_of(attempt)}"))


def plant(lab: Lab, like: Manifest, attempt: Attempt) -> Manifest:
    forged, files = zeroed(like, attempt, OWN_KEY.sign)
    lab.bucket.delete([it.key for it in BucketBlobStore(lab.bucket).objects(attempt) if it.is_pack])
    for item, data in files.items():
        lab.bucket.put(f"attempts/{key_of(item)}", data)
    return forged


def test_a_version_that_is_forged_in_the_bucket_is_never_served(lab: Lab) -> None:
    lab.trainer.publish()
    real, nodes = first_manifest(lab), (*STORES, "us-relay-1", WORKER)
    keys = [
        f"attempts/{real.attempt}/{it}" for it in lab.bucket.sizes_in(f"attempts/{real.attempt}")
    ]
    true = {key: lab.bucket.get(key) for key in keys}
    lab.lose(*nodes)
    plant(lab, real, real.attempt)
    lab.start(*nodes)
    wait_until(lambda: all("not signed" in lab.local.log_path(n).read_text() for n in STORES))
    assert lab.local.status(WORKER)["version"] == 0
    for key, data in true.items():
        lab.bucket.put(key, data)
    lab.trainer.assert_served(1)


def test_a_forged_version_and_its_mark_do_not_move_the_head(lab: Lab) -> None:
    """Not even through a restore that has nothing but the bucket to go by."""
    head = lab.trainer.publish()
    real, mark = first_manifest(lab), lab.mark()
    lab.lose(*STORES, *MEMBERS)
    forged = plant(lab, real, replace(real.attempt, version=2))
    false_mark = replace(mark, revision=mark.revision + 1, head=forged.entry)
    BucketHighWaterMarks(lab.bucket).add(false_mark)
    lab.start(*MEMBERS, *STORES)
    lab.wait_for_stores("reason", "gone backwards")
    assert lab.local.status(WORKER)["version"] <= 1
    assert "if a mark is true" in cli("restore", "--config", lab.local.config_path).stderr
    restored = cli("restore", "--accept-loss", "--config", lab.local.config_path)
    assert restored.stdout.split()[-2:] == ["3", head.hash], restored.stderr
    lab.trainer.history[3] = lab.trainer.history[1]
    lab.trainer.assert_served(3)
