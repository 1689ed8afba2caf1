"""Checkpoints that are half saved again, where the files' times don't show it."""

from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save, save_file

from weightrelay.errors import Corrupt
from weightrelay.storage.tensorfile import TensorFiles

pytestmark = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="W9: it looks like a finished checkpoint"
)


def assert_refused(path: Path) -> None:
    with pytest.raises(Corrupt), TensorFiles(path) as files:
        files.check_one_save()
        for chunk in files.layout.chunks:
            files.read(chunk, memoryview(bytearray(chunk.size_bytes)))


def test_a_file_whose_writer_stopped_half_way_is_refused(tmp_path: Path) -> None:
    save_file({"w": np.zeros(1000)}, path := tmp_path / "model.safetensors")
    with path.open("r+b") as writer:
        writer.write(save({"w": np.ones(1000)})[:4000])
    assert_refused(path)


def test_half_of_a_save_that_has_no_index_is_refused(tmp_path: Path) -> None:
    for name in "ab":
        save_file({name: np.zeros(3)}, tmp_path / f"{name}.safetensors")
    save_file({"a": np.ones(3)}, tmp_path / "a.safetensors")
    assert_refused(tmp_path)
