"""Workers with one buffer and a patch, whose engine trusts what it is offered."""

import shutil
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import weightrelay
from tests.cluster.kit import metric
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
        assert "checking the whole buffer" not in lab.local.log_path(WORKER).read_text()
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


def test_one_buffer_keeps_its_chunks_through_new_files_layouts_and_a_restart(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    def publish(how: str, more: dict[str, Any], **files: bytes) -> None:
        synth.step()
        tensors = {**synth.tensors, **more}
        version = lab.trainer.publisher.publish(tensors, files=files, new_layout=True)
        lab.local.wait_for_version(version.number)
        assert lab.status()["last_load"].startswith(how)
        wait_until(lambda: holds(tensors), "the buffer to be written")
        folder = buffer_of(lab).with_suffix("")
        assert {name: (folder / name).read_bytes() for name in files} == files

    def relays_sent_bytes() -> float:
        relays = lab.local.cluster.relays
        return sum(metric(lab.local, it.name, "weightrelay_sent_bytes_total") for it in relays)

    def holds(tensors: dict[str, Any]) -> bool:
        data = buffer_of(lab).read_bytes()
        return all(it.tobytes() in data for it in tensors.values())

    with running(tmp_path_factory, EngineSettings(FRAIL)) as lab:
        synth, extra = lab.trainer.synth, {"a": np.arange(50_000, dtype=np.float32)}
        publish("full: the version has another layout", {}, one=b"1", two=b"2")
        publish("patch", {}, one=b"1", two=b"3")
        publish("full: the version has another layout", extra, one=b"1", two=b"longer")
        publish("patch", extra, one=b"1", two=b"longer")
        publish("full: the version has another layout", {}, one=b"1")
        assert metric(lab.local, WORKER, "weightrelay_bad_chunks_total") == 0
        sent_bytes = relays_sent_bytes()
        lab.local.kill(WORKER)
        lab.local.start(WORKER)
        lab.local.wait_for_version(6)
        assert relays_sent_bytes() - sent_bytes < len(synth.data) / 10 < sent_bytes
        publish("patch", {}, one=b"1")
