"""A bucket that spoils or loses objects, and a cluster that loses everything but its bucket."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from random import Random

from tests.faults.injectors import disks
from tests.faults.injectors.processes import killed
from tests.faults.rig import FLEET, Rig, confirm, within
from weightrelay.errors import Missing
from weightrelay.storage.bucket_client import Bucket


@contextmanager
def objects_spoiled(rig: Rig, is_lost: bool, share: float, seed: int) -> Iterator[None]:
    """A share of them are deleted, or have one bit flipped. None may stay rotten."""
    rng, bucket, spoiled = Random(seed), Bucket(rig.local.cluster), {}
    folders = ["seen", *(f"attempts/{name}" for name in bucket.folders_in("attempts"))]
    keys = [f"{folder}/{leaf}" for folder in folders for leaf in bucket.sizes_in(folder)]
    for key in rng.sample(keys, int(share * len(keys))):
        with suppress(Missing):
            data = bytearray(bucket.get(key))
            data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
            spoiled[key] = bytes(data)
            if is_lost:
                bucket.delete([key])
            else:
                bucket.put(key, spoiled[key])
    confirm(spoiled, "no object was there to damage")

    def is_repaired(key: str) -> bool:
        with suppress(Missing):
            return bucket.get(key) != spoiled[key]
        return True

    yield
    rig.wait_for("the rotten objects to go", lambda: all(map(is_repaired, spoiled)))


@contextmanager
def stores_lost(rig: Rig) -> Iterator[None]:
    """New ones must make the last version whole from the bucket, with no trainer to help."""
    stores = FLEET.having("store")
    with killed(rig, ["trainer"]):
        with disks.emptied(rig, stores):
            yield
        rig.converge(stores)


@contextmanager
def objects_then_stores_lost(rig: Rig, seed: int) -> Iterator[None]:
    """The one publish between the two must have put back all that its version rests on."""
    with objects_spoiled(rig, True, 0.5, seed):
        rig.wait_for_versions(1)
    with stores_lost(rig):
        yield


@contextmanager
def stores_and_log_lost(rig: Rig) -> Iterator[None]:
    with killed(rig, ["trainer"]):
        with disks.emptied(rig, FLEET.having("etcd", "store")):
            yield
        noticed = within(30, lambda: "backwards" in str(rig.local.status("store-1")["reason"]))
        disks.restore(rig)
    confirm(noticed, "the stores noticed nothing")
