"""A program opens or maps a pin's file by itself, and keeps that after the block."""

import contextlib
import mmap
import os
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

import weightrelay
from tests.cluster.kit import Train
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Settings
from weightrelay.worker import views
from weightrelay.worker.handles import Handles
from weightrelay.worker.mapping import is_reserved

WORKER, PATIENT = "us-worker-1", Settings(cutoff_s=6.0)


def mapped(path: Path, access: int = mmap.ACCESS_READ, offset: int = 0) -> mmap.mmap:
    with path.open("rb") as file:
        return mmap.mmap(file.fileno(), 0, access=access, offset=offset)


def test_a_program_s_own_mapping_of_a_pin_s_file_keeps_its_values(
    launch: Launch, train: Train
) -> None:
    trainer = train(local := launch(settings=PATIENT))
    local.wait_for_version(trainer.publish().number)
    with weightrelay.attach(local.config_path, WORKER).pin() as weights:
        pinned = weights.path.read_bytes()
        private = mapped(weights.path, mmap.ACCESS_COPY)
        shared = mapped(weights.folder / "model.safetensors", offset=mmap.PAGESIZE)
        private[:4] = b"mine"
    with private, shared:
        for _ in range(2):
            local.wait_for_version(trainer.publish().number)
        same = private[:] == b"mine" + pinned[4:], shared[:] == pinned[mmap.PAGESIZE :]
        assert same == (True, True)
        assert weights.path.read_bytes() != pinned, "the worker has needed no third buffer"


@pytest.mark.parametrize("hindrance", ["another pin", "no room"])
def test_a_mapping_that_cannot_be_copied_is_left_alone_by_the_worker(
    launch: Launch, train: Train, monkeypatch: pytest.MonkeyPatch, hindrance: str
) -> None:
    trainer = train(local := launch(settings=PATIENT))
    local.wait_for_version(trainer.publish().number)
    reader = weightrelay.attach(local.config_path, WORKER)
    with contextlib.ExitStack() as stack:
        if hindrance == "no room":
            monkeypatch.setattr(views, "_LARGE_BYTES", 0)
            monkeypatch.setattr(views, "_free_bytes", lambda: 0)
        else:  # It ends with its worker, whose successor takes up the old buffers.
            stack.enter_context(pytest.raises(weightrelay.PinRevoked))
            assert stack.enter_context(reader.pin()).path.exists()
            stack.callback(local.start, WORKER)
            stack.callback(local.kill, WORKER)
        with reader.pin() as weights:
            pinned = (own := mapped(weights.path))[:]
    with own:
        for _ in range(2):
            local.wait_for_version(trainer.publish().number)
        is_same = own[:] == pinned
        assert is_same


def test_a_file_that_is_being_read_is_neither_replaced_nor_written(
    launch: Launch, train: Train
) -> None:
    trainer = train(local := launch(settings=PATIENT))
    local.wait_for_version(trainer.publish().number)
    with weightrelay.attach(local.config_path, WORKER).pin() as weights:
        pinned, file = weights.path.read_bytes(), weights.path.open("rb", buffering=0)
        begun, opened = file.read(4), weights.path.stat()
    with file:
        assert os.path.samestat(os.fstat(file.fileno()), opened)
        for _ in range(2):
            local.wait_for_version(trainer.publish().number)
        is_same = begun + file.read() == pinned
        assert is_same


def test_no_pin_gets_the_path_while_another_s_mappings_are_moved(
    launch: Launch, train: Train, monkeypatch: pytest.MonkeyPatch
) -> None:
    local = launch(settings=PATIENT)
    local.wait_for_version(train(local).publish().number)
    reader, got_it = weightrelay.attach(local.config_path, WORKER), list[bool]()

    def ask_meanwhile(_: object) -> None:
        got_it.append(bool(wait([pool.submit(lambda: other.path)], timeout=1).done))

    monkeypatch.setattr(Handles, "move_to_copies", ask_meanwhile)
    with reader.pin() as other, ThreadPoolExecutor() as pool:
        with reader.pin() as weights:
            own = mapped(weights.path)
        own.close()
    assert got_it == [False]


def test_an_ended_pin_keeps_no_buffer_and_gives_no_files(launch: Launch, train: Train) -> None:
    local = launch(settings=PATIENT)
    local.wait_for_version(train(local).publish().number)
    reader = weightrelay.attach(local.config_path, WORKER)
    with reader.pin() as outer, mapped(outer.path):
        with reader.pin() as inner:
            path = inner.path
        assert is_reserved(path)
    wait_until(lambda: not is_reserved(path), "the worker to get its buffer back")
    for late in ("files", "folder"):
        with pytest.raises(weightrelay.PinRevoked, match="has ended"):
            getattr(outer, late)
