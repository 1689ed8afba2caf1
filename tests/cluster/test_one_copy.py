"""Workers with one buffer and a patch, whose engine trusts what it is offered."""

import shutil
from pathlib import Path

import numpy as np
import pytest

import weightrelay
from tests.cluster.test_gateway import WORKER, Lab, running
from tests.faults.engine import FRAIL
from tests.waiting import wait_until
from weightrelay.config import EngineSettings

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")


def buffer_of(lab: Lab) -> Path:
    [path] = lab.local.cluster.shm_dir(WORKER).glob("*.safetensors")
    return path


def assert_serves(lab: Lab, version: int, how: str) -> None:
    lab.local.wait_for_version(version)
    assert lab.assert_sound([lab.ask(max_tokens=200)]) == version
    bits = lab.trainer.history[version].tobytes()
    wait_until(lambda: buffer_of(lab).read_bytes().endswith(bits), "the buffer to be written")
    assert how in lab.status()["last_load"]


def test_an_engine_is_patched_from_one_buffer(tmp_path_factory: pytest.TempPathFactory) -> None:
    with running(tmp_path_factory, EngineSettings(FRAIL)) as lab:
        assert_serves(lab, 1, "full: it is the engine's first")
        path, data = buffer_of(lab), lab.trainer.synth.data
        for _ in range(2):
            assert_serves(lab, lab.publish(), "patch")
            assert lab.status()["last_load"] == "patch"
        files = [it for it in path.parent.iterdir() if it.is_file()]
        assert sum(it.stat().st_size for it in files) < 1.13 * len(data)
        with pytest.raises(weightrelay.Stale, match="allow_attach = true"):
            lab.pinned_version()

        data[::4] ^= np.uint8(1)
        assert_serves(lab, lab.publish(), "full: too many weights changed")
        assert buffer_of(lab) == path

        shutil.rmtree(path.parent)
        wait_until(lambda: any(path.parent.glob("*.safetensors")), "a new buffer")
        lab.advance()
        assert_serves(lab, lab.publish(), "patch")
        assert lab.status()["last_load"] == "patch"
