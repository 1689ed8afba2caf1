"""Clusters that earlier releases left, as `stored/make.py` archived them, go on under this one."""

import asyncio
import fcntl
import json
import tarfile
import tempfile
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace
from safetensors.numpy import save_file

import weightrelay
from tests.cluster.kit import QUICK, cli, files_of, served_by
from tests.cluster.stored.make import (
    FIRST_IN_FP8,
    HEAD,
    HOLD,
    KEEPS,
    KEYFRAME_EVERY,
    OLDEST_RECENT,
    matrices,
    weights,
)
from tests.conftest import Launch
from tests.publisher.fp8_reference import quantized
from tests.waiting import wait_until
from tests.weights.files import read_with_safetensors
from weightrelay.config import load_cluster
from weightrelay.errors import Missing
from weightrelay.files.deltafile import patch
from weightrelay.local.launcher import LocalCluster
from weightrelay.protocol.manifest import Manifest
from weightrelay.storage.export import export

COMPACTED = 1 + KEYFRAME_EVERY


@pytest.fixture(params=["e7a5425", "6cb05e6"])
def stored(request: pytest.FixtureRequest, tmp_path: Path) -> Path:
    with tarfile.open(Path(__file__).parent / f"stored/{request.param}.tar.xz") as archive:
        # The Python 3.11.2 of Debian 12 has no filters, and so no argument for them.
        archive.extraction_filter = getattr(tarfile, "tar_filter", None)
        archive.extractall(tmp_path)
    return tmp_path


@pytest.fixture
def alone(stored: Path) -> Iterator[None]:
    """A cluster's addresses follow from its name, so two runs on one machine must take turns."""
    name = load_cluster(stored / "cluster/cluster.toml").cluster
    with Path(tempfile.gettempdir(), f"weightrelay-{name}.lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def bits_of(version: int) -> dict[str, bytes]:
    return {name: array.tobytes() for name, array in weights(version).items()}


def assert_exports(
    local: LocalCluster,
    versions: Iterable[int],
    bits_of: Callable[[int], dict[str, bytes]] = bits_of,
) -> None:
    """The first version goes through the command, and the rest save the time of its start."""
    for count, version in enumerate(versions):
        path = local.dir / f"{version}.safetensors"
        if count:
            asyncio.run(export(local.cluster, version, path))
        else:
            done = cli("export", "--config", local.config_path, "--version", version, "-o", path)
            assert done.returncode == 0, done.stderr
        tensors = read_with_safetensors(path.read_bytes())
        assert {name: it["data"] for name, it in tensors.items()} == bits_of(version)


def assert_keeps_exactly(
    local: LocalCluster, versions: Collection[int], bits_of: Callable[[int], dict[str, bytes]]
) -> None:
    """The other numbers up to the head are refused, which shows that the list has every one."""
    assert local.status("store-1")["head"] == max(versions)
    assert_exports(local, versions, bits_of)
    for version in set(range(1, max(versions))).difference(versions):
        with pytest.raises(Missing, match="choose one that is kept"):
            asyncio.run(export(local.cluster, version, local.dir / "released"))


def kept_in(stored: Path) -> dict[int, dict[str, bytes]]:
    """Reads which versions the old release itself could export, and gives the bits of each."""
    steps = json.loads((stored / "kept.json").read_text())
    return {
        int(version): {name: array.tobytes() for name, array in matrices(step).items()}
        for version, step in steps.items()
    }


def assert_serves(local: LocalCluster, version: int) -> None:
    data = b"".join(bits_of(version).values())
    assert served_by(local, "us-worker-1", version) == (version, data)


def test_an_old_cluster_is_read_repaired_continued_and_compacted(
    alone: None, launch: Launch
) -> None:
    def manifest(version: int) -> Manifest:
        return Manifest(files_of(local, "store-1", version, "manifest")[0].read_bytes())

    def has_keyframe(store: str, of: Manifest) -> bool:
        return len(files_of(local, store, of.version, "k*")) == len(of.spans)

    local = launch(settings=replace(QUICK, keyframe_every=KEYFRAME_EVERY))
    old = manifest(COMPACTED)
    assert old.encoded.startswith(b"WRM2") and has_keyframe("store-1", old)
    assert_serves(local, HEAD)
    assert_keeps_exactly(local, range(1, HEAD + 1), bits_of)

    local.wipe("store-2")
    local.start("store-2")
    wait_until(lambda: has_keyframe("store-2", old))

    with weightrelay.Publisher(local.config_path) as publisher:
        for number in range(HEAD + 1, COMPACTED + KEYFRAME_EVERY + 2):
            version = publisher.publish(weights(number), step=number, begins_run=False)
            assert (version.number, version.keyframe) == (number, False)
            assert_serves(local, number)
    wait_until(lambda: files_of(local, "store-1", COMPACTED + KEYFRAME_EVERY, "k*"))
    new = manifest(COMPACTED + KEYFRAME_EVERY)
    assert new.layout == old.layout and new.spans != old.spans
    wait_until(lambda: all(has_keyframe(it.name, new) for it in local.cluster.stores))
    assert_exports(local, range(HEAD + 1, number + 1))
    local.wipe("us-worker-1")
    local.start("us-worker-1")
    assert_serves(local, number)


@pytest.mark.parametrize("stored", ["2edaa188"], indirect=True)
def test_an_old_cluster_has_its_keeps_its_hold_and_its_versions_in_fp8(
    alone: None, launch: Launch
) -> None:
    def published(version: int) -> dict[str, bytes]:
        version = {HOLD: KEEPS[-1], HOLD + 2: KEEPS[0]}.get(version, version)
        arrays = matrices(version)
        names = [name for name, it in arrays.items() if it.ndim == 2 and version >= FIRST_IN_FP8]
        return {name: array.tobytes() for name, array in quantized(arrays, names).items()}

    local = launch(settings=replace(QUICK, keyframe_every=KEYFRAME_EVERY))
    local.wait_for_version(HOLD)
    assert_keeps_exactly(local, [*KEEPS, *range(OLDEST_RECENT, HOLD + 1)], published)
    with pytest.raises(weightrelay.Fenced, match=f"after_rollback={HOLD}"):
        weightrelay.Publisher(local.config_path)
    with weightrelay.Publisher(local.config_path, after_rollback=HOLD) as publisher:
        version = publisher.publish(matrices(HOLD + 1), quantize="fp8_block", begins_run=False)
        assert not version.keyframe
    assert cli("rollback", KEEPS[0], "--config", local.config_path).returncode == 0
    assert_exports(local, [HOLD + 1, HOLD + 2], published)


@pytest.mark.parametrize("stored", ["cd62d906"], indirect=True)
def test_an_old_cluster_that_was_rolled_back_and_restored_has_every_kept_version(
    stored: Path, alone: None, launch: Launch
) -> None:
    """Versions 2, 11 and 17 are its keeps, 15 is its rollback, and 19 is its restore."""
    kept = kept_in(stored)
    assert list(kept) == [2, 11, *range(13, 22)]
    local = launch(settings=replace(QUICK, keyframe_every=KEYFRAME_EVERY))
    local.wait_for_version(21)
    assert_keeps_exactly(local, kept, kept.__getitem__)
    with weightrelay.Publisher(local.config_path) as publisher:
        version = publisher.publish(matrices(20), begins_run=False)
        assert (version.number, version.keyframe) == (22, False)
    assert cli("rollback", 11, "--config", local.config_path).returncode == 0
    assert served_by(local, "us-worker-1", 23) == (23, b"".join(kept[11].values()))
    assert_exports(local, [2, 11, 17], kept.__getitem__)


@pytest.mark.parametrize("stored", ["e7a5425", "6cb05e6", "2edaa188", "cd62d906"], indirect=True)
def test_an_old_delta_file_still_patches(stored: Path) -> None:
    for version in (1, 2):
        save_file(weights(version), stored / str(version))
    patch(stored / "1", stored / "2.delta", stored / "patched")
    assert (stored / "patched").read_bytes() == (stored / "2").read_bytes()
