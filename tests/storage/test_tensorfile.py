"""Checkpoints that are half saved again, where the files' times don't show it."""

import errno
import fcntl
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from safetensors.numpy import save, save_file

from tests.publisher.reading import tensors_of
from weightrelay.errors import BadWeights, Corrupt
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.publisher.extents import Extents
from weightrelay.publisher.files import contents_of
from weightrelay.runtime import host
from weightrelay.worker.mapping import MappedFile

NO_TRACE = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="W9: it is a finished checkpoint's very image"
)


def read_to_publish(path: Path) -> None:
    with TensorFiles(path) as files:
        tensors = tensors_of(files, None)
        tensors.places(Extents.whole(files.layout, range(files.layout.chunk_count)))


def assert_refused(path: Path) -> None:
    with pytest.raises(Corrupt, match="wait for its writer"):
        read_to_publish(path)


@pytest.fixture
def path(tmp_path: Path) -> Path:
    save_file({"w": np.zeros(1000)}, path := tmp_path / "model.safetensors")
    return path


@pytest.fixture
def sharded(tmp_path: Path) -> Path:
    for name in "ab":
        save_file({name: np.zeros(3)}, tmp_path / f"{name}.safetensors")
    shards = {name: f"{name}.safetensors" for name in "ab"}
    (tmp_path / "model.safetensors.index.json").write_text(json.dumps({"weight_map": shards}))
    return tmp_path


@pytest.mark.parametrize("leases", ["given", "only the owner's", "refused by NFS"])
def test_a_file_is_refused_for_as_long_as_its_writer_is_paused(
    path: Path, leases: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    control = fcntl.fcntl

    def without_leases(fd: int, command: int, argument: Any = 0) -> Any:
        if command == fcntl.F_SETLEASE:
            raise OSError(errno.EAGAIN if "NFS" in leases else errno.EACCES, leases)
        return control(fd, command, argument)

    if leases != "given":
        monkeypatch.setattr(fcntl, "fcntl", without_leases)
    if "NFS" in leases:
        monkeypatch.setattr(host, "_file_system", lambda _: 0x6969)
    new = save({"w": np.ones(1000)})
    with path.open("r+b", buffering=0) as file:
        file.write(new[:4000])
        writer = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
    with writer:
        assert_refused(path)
        writer.communicate(new[4000:])
    with path.open("rb"):
        read_to_publish(path)


def test_a_writer_that_has_only_a_mapping_left_is_noticed(path: Path) -> None:
    with path.open("r+b") as file:
        mapped = MappedFile(file.fileno(), writable=True)
    assert_refused(path)
    mapped.release()
    read_to_publish(path)


@pytest.mark.parametrize("name", [".tmpAb3dEf", ".b.safetensors.Ab3dEf", "b.safetensors.part"])
def test_a_folder_is_refused_while_its_next_shard_is_being_written(
    sharded: Path, name: str
) -> None:
    with (sharded / name).open("wb"):
        assert_refused(sharded)
    (sharded / name).replace(sharded / "train.log")
    with (sharded / "train.log").open("wb"):
        read_to_publish(sharded)


def test_a_small_file_that_is_being_written_is_refused(tmp_path: Path) -> None:
    with (tmp_path / "config.json").open("wb") as file:
        file.write(b"{}")
        with pytest.raises(BadWeights, match="wait for its writer"):
            contents_of(tmp_path)
    assert contents_of(tmp_path) == {"config.json": b"{}"}


def test_a_writer_that_comes_during_the_check_sends_the_trainer_no_signal(path: Path) -> None:
    """SIGIO would end it."""
    script = """
import fcntl, os, sys
from weightrelay.files.tensorfile import TensorFiles
control = fcntl.fcntl

def and_a_writer_comes(fd, command, argument):
    control(fd, command, argument)
    if (command, argument) == (fcntl.F_SETLEASE, fcntl.F_RDLCK):
        try:
            os.open(sys.argv[1], os.O_WRONLY | os.O_NONBLOCK)
        except BlockingIOError:
            print("the lease was broken")

fcntl.fcntl = and_a_writer_comes
with TensorFiles(sys.argv[1]) as files:
    files.check_finished()
    os.open(sys.argv[1], os.O_WRONLY | os.O_NONBLOCK)
"""
    said = subprocess.check_output([sys.executable, "-c", script, os.fspath(path)])
    assert said == b"the lease was broken\n"


@NO_TRACE
def test_a_file_whose_writer_died_half_way_is_refused(path: Path) -> None:
    with path.open("r+b") as writer:
        writer.write(save({"w": np.ones(1000)})[:4000])
    assert_refused(path)


def test_a_file_that_aria2_has_not_finished_is_refused(path: Path) -> None:
    Path(f"{path}.aria2").touch()
    assert_refused(path)
