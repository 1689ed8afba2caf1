"""A program opens or maps a pin's file by itself, and keeps that after the block."""

import contextlib
import ctypes
import mmap
import os
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest

import weightrelay
from tests.cluster.kit import Train
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Settings
from weightrelay.worker import handles, views
from weightrelay.worker.loans import Loans
from weightrelay.worker.mapping import MappedFile, is_reserved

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
        assert weights._path.read_bytes() != pinned, "the worker has needed no third buffer"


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
    launch: Launch, train: Train, monkeypatch: pytest.MonkeyPatch
) -> None:
    trainer = train(local := launch(settings=PATIENT))
    local.wait_for_version(trainer.publish().number)
    with weightrelay.attach(local.config_path, WORKER).pin() as weights:
        pinned, file = weights.path.read_bytes(), weights.path.open("rb", buffering=0)
        begun, opened = bytearray(file.read(4)), weights.path.stat()
        reads_on = SimpleNamespace(select=lambda *_: begun.extend(file.read(4)))
        monkeypatch.setattr(handles, "select", reads_on)
    with file:
        assert os.path.samestat(os.fstat(file.fileno()), opened)
        for _ in range(2):
            local.wait_for_version(trainer.publish().number)
        is_same = begun + file.read() == pinned
        assert is_same


def test_a_pin_s_names_go_with_it_and_no_other_pin_s_mapping_is_moved(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=PATIENT)
    local.wait_for_version(train(local).publish().number)
    reader = weightrelay.attach(local.config_path, WORKER)
    with reader.pin() as unasked, reader.pin() as outer, mapped(outer.path):
        with reader.pin() as inner:
            names, own = (inner.path.resolve(), inner.folder), mapped(inner.path)
        own.close()
        assert not any(map(Path.exists, names))
        assert str(outer.path.resolve()) in Path("/proc/self/maps").read_text()
    assert not is_reserved(outer._path)
    for late in ("files", "folder", "path"):
        with pytest.raises(weightrelay.PinRevoked, match="has ended"):
            getattr(unasked, late)


_KEEP_MAPPED = """import mmap, sys
with open(sys.argv[1], "rb") as file:
    pinned = (own := mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))[:]
print(flush=True)
input()
print(own[:] == pinned)
"""


@pytest.mark.parametrize("then", ["it stays", "the worker is killed", "it ends"])
def test_another_process_s_mapping_of_a_pin_s_file_keeps_its_values(
    launch: Launch, train: Train, then: str
) -> None:
    trainer = train(local := launch(settings=PATIENT))
    local.wait_for_version(trainer.publish().number)
    with weightrelay.attach(local.config_path, WORKER).pin() as weights:
        command, pipe = [sys.executable, "-c", _KEEP_MAPPED, str(weights.path)], subprocess.PIPE
        other = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        assert other.stdout and other.stdout.readline()
    with other:
        if then == "the worker is killed":
            local.kill(WORKER)
            local.start(WORKER)
        for _ in range(0 if then == "it ends" else 2):
            local.wait_for_version(trainer.publish().number)
        assert other.communicate("\n")[0] == "True\n"
    wait_until(lambda: not is_reserved(weights._path), "the worker to get its buffer back")


def test_a_revoked_pin_s_file_can_still_be_opened_and_keeps_no_buffer(
    launch: Launch, train: Train
) -> None:
    trainer = train(local := launch(settings=Settings(cutoff_s=6.0, pin_limit_s=0.1)))
    local.wait_for_version(trainer.publish().number)
    reader = weightrelay.attach(local.config_path, WORKER)
    with pytest.raises(weightrelay.PinRevoked, match="discard"), reader.pin() as weights:
        path = weights.path
        trainer.publish()
        wait_until(lambda: weights.revoked)
        own = mapped(path)
    with own:
        wait_until(lambda: not path.parent.exists(), "its folder to go")
        local.wait_for_version(trainer.publish().number)
        assert weights._path.exists()


def test_a_load_that_outlasts_its_worker_is_told_that_its_pin_was_revoked(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=Settings(stop_timeout_s=0.1))
    local.wait_for_version(train(local).publish().number)
    reader = weightrelay.attach(local.config_path, WORKER)
    with pytest.raises(weightrelay.PinRevoked, match="lost its files"), reader.pin() as weights:
        path = weights.path
        local.stop(WORKER)
        path.read_bytes()


@pytest.mark.parametrize("name", ["model.safetensors", ".", "config.json"])
def test_only_a_use_of_the_weights_reserves_them(tmp_path: Path, name: str) -> None:
    (tmp_path / "a").mkdir()
    for file in ("a.safetensors", "a.pins", "a/config.json"):
        (tmp_path / file).touch()
    loans = Loans(path := tmp_path / "a.safetensors")
    kept = os.open((folder := loans.begin(["config.json"])) / name, os.O_RDONLY)
    loans.end(folder, is_sound=True)
    os.close(kept)
    assert is_reserved(path) == (name == "model.safetensors")


_FORK_IN_A_PIN = """import contextlib, multiprocessing, sys, weightrelay
parent, child = multiprocessing.Pipe()

def read_later():
    own = weights.tensors["b"]
    child.send("asked")
    child.recv()
    try:
        late = weights.tensors["c"][0]
    except weightrelay.PinRevoked:
        late = "refused"
    child.send(f"{inherited.max()} {own.max()} {late} {config.read()}")

with contextlib.suppress(KeyError), weightrelay.attach(*sys.argv[1:3]).pin() as weights:
    inherited, config = weights.tensors["a"], open(weights.folder / "config.json")
    multiprocessing.get_context("fork").Process(target=read_later).start()
    parent.recv()
    if sys.argv[3] == "raises":
        raise KeyError
print("left", flush=True)
sys.stdin.read()
parent.send("read")
print(parent.recv())
"""


@pytest.mark.parametrize("block", ["ends", "raises"])
def test_a_child_that_was_forked_in_a_pin_keeps_its_values_and_no_buffer(
    launch: Launch, block: str
) -> None:
    local = launch(settings=PATIENT)
    command = [sys.executable, "-c", _FORK_IN_A_PIN, str(local.config_path), WORKER, block]

    def publish(number: int) -> None:
        model = {name: np.full(100_000, number) for name in "abc"}
        files = {"config.json": b'{"n":%d}' % number}
        local.wait_for_version(publisher.publish(model, files=files).number)

    def buffers() -> set[Path]:
        return set(local.cluster.shm_dir(WORKER).glob("*.safetensors"))

    with weightrelay.Publisher(local.config_path) as publisher:
        publish(1)
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
            assert reader.stdout and reader.stdout.readline() == b"left\n"
            wait_until(lambda: not any(map(is_reserved, buffers())), "the child's copy")
            before = buffers()
            publish(2)
            publish(3)
            assert reader.communicate()[0] == b'1 1 refused {"n":1}\n'
    assert before <= buffers()


_WRITE_IN_A_CHILD = """import multiprocessing, sys, torch, weightrelay
torch.set_num_threads(1)
parent, child = multiprocessing.Pipe()

def count_up():
    count = 0
    child.send("begun")
    while not child.poll():
        kept.add_(1)
        count += 1
    child.recv()
    child.send("idle")
    child.recv()
    child.send(int((kept != count).sum()))

with weightrelay.attach(*sys.argv[1:3]).pin() as weights:
    kept = weights.torch_tensors["a"]
    multiprocessing.get_context("fork").Process(target=count_up, daemon=True).start()
    parent.recv()
    del kept
for _ in range(2):
    print("waiting", flush=True)
    sys.stdin.readline()
    parent.send("go on")
    said = parent.recv()
print(said)
"""


def test_a_forked_child_loses_no_write_to_its_copy_or_to_a_smaller_model(launch: Launch) -> None:
    pytest.importorskip("torch")
    local = launch(settings=PATIENT)
    command = [sys.executable, "-c", _WRITE_IN_A_CHILD, str(local.config_path), WORKER]
    folder, pipe = local.cluster.shm_dir(WORKER), subprocess.PIPE

    def publish(values: object) -> None:
        local.wait_for_version(publisher.publish({"a": values}, new_layout=True).number)

    with weightrelay.Publisher(local.config_path) as publisher:
        publish(np.zeros(1 << 23, np.float32))
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, bufsize=0) as reader:
            assert reader.stdin and reader.stdout and reader.stdout.readline() == b"waiting\n"
            wait_until(lambda: not any(map(is_reserved, folder.glob("*.safetensors"))), "the copy")
            reader.stdin.write(b"\n")
            assert reader.stdout.readline() == b"waiting\n"
            for number in range(3):
                publish(np.full(1000 + number, number))
            assert reader.communicate(b"\n")[0] == b"0\n"


def test_a_pin_s_torch_tensors_keep_its_file_from_shrinking(launch: Launch) -> None:
    """A child's copies of them would go with the pages, whatever became of its other tensors."""
    pytest.importorskip("torch")
    local = launch(settings=PATIENT)
    with weightrelay.Publisher(local.config_path) as publisher:
        local.wait_for_version(publisher.publish({"a": np.ones(1000, np.float32)}).number)

    def locks() -> int:
        lines = Path("/proc/locks").read_text().splitlines()
        inode = weights._path.stat().st_ino
        return sum(
            "FLOCK" in it and f" {os.getpid()} " in it and f":{inode} " in it for it in lines
        )

    with weightrelay.attach(local.config_path, WORKER).pin() as weights:
        assert weights.tensors["a"].all()
        before = locks()
        assert weights.torch_tensors["a"].all() and locks() == before + 1


def copied_under_writes(path: Path) -> MappedFile:
    path.write_bytes(b"a" * 200_000)
    file = MappedFile.open_private(path)
    file.copy_under_writes(*file.uncopied([range(400)]))
    return file


def test_a_child_s_copy_lets_go_of_a_deleted_file(tmp_path: Path) -> None:
    file = copied_under_writes(path := tmp_path / "buffer")
    file.release()
    assert str(path) not in Path("/proc/self/maps").read_text()
    assert bytes(file.view[:400]) == b"a" * 400


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pages are copied, then swapped")
def test_no_write_is_lost_as_a_child_lets_go_of_a_deleted_file(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    file, move = copied_under_writes(tmp_path / "buffer"), ctypes.memmove

    def overtaken(*places: Any) -> None:
        move(*places)
        file.view[:1] = b"b"

    monkeypatch.setattr(ctypes, "memmove", overtaken)
    file.release()
    assert bytes(file.view[:1]) == b"b"
