"""A program opens or maps a pin's file by itself, and keeps that after the block."""

import contextlib
import mmap
import os
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

import weightrelay
from tests.cluster.kit import Train
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Settings
from weightrelay.worker import handles, views
from weightrelay.worker.loans import Loans
from weightrelay.worker.mapping import is_reserved

WORKER, PATIENT = "us-worker-1", Settings(cutoff_s=6.0)
ONE_THREAD = os.environ | {"OMP_NUM_THREADS": "1"}  # OpenMP's threads don't survive a fork.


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


_WRITE_AT_EVERY_COPY = """import ctypes, multiprocessing, sys, threading, time, weightrelay
from weightrelay.worker import views
parent, child = multiprocessing.Pipe()
move, own, count = ctypes.memmove, [], 0

def overtaken(*places):
    '''The child writes at the worst time: between a background copy and its taking effect.'''
    global count
    move(*places)
    if threading.current_thread() is not threading.main_thread():
        count += 1
        for tensor in own:
            tensor.add_(1)

def keep():
    own.extend([inherited, weights.torch_tensors["b"]])
    child.send("asked")
    child.recv()
    while sys.argv[3] == "room" and weights._path.stem in open("/proc/self/maps").read():
        time.sleep(0.05)
    right = [bool((it == start + count).all()) for it, start in zip(own, (6, 1))]
    child.send(f"{right} {read_only.max()}")

ctypes.memmove = overtaken
if sys.argv[3] == "no room":
    views._LARGE_BYTES, views._free_bytes = 0, lambda: 0
with weightrelay.attach(*sys.argv[1:3]).pin() as weights:
    inherited, read_only = weights.torch_tensors["a"].add_(5), weights.tensors["c"]
    multiprocessing.get_context("fork").Process(target=keep, daemon=True).start()
    parent.recv()
    del inherited, read_only
print("left", flush=True)
sys.stdin.read()
parent.send("read")
print(parent.recv())
"""


@pytest.mark.parametrize("memory", ["room", "no room"])
def test_no_write_is_lost_as_a_child_lets_go_of_a_deleted_file(launch: Launch, memory: str) -> None:
    """With no room for its copies the child keeps the file, and still loses no write."""
    pytest.importorskip("torch")
    local = launch(settings=PATIENT)
    command = [sys.executable, "-c", _WRITE_AT_EVERY_COPY, str(local.config_path), WORKER, memory]
    folder, pipe = local.cluster.shm_dir(WORKER), subprocess.PIPE

    def publish(number: int, size: int) -> None:
        model = {name: np.full(size, number, np.float32) for name in "abc"}
        local.wait_for_version(publisher.publish(model, new_layout=True).number)

    with weightrelay.Publisher(local.config_path) as publisher:
        publish(1, 30_000)
        with subprocess.Popen(
            command, stdin=pipe, stdout=pipe, text=True, env=ONE_THREAD
        ) as reader:
            assert reader.stdout and reader.stdout.readline() == "left\n"
            if memory == "room":
                wait_until(
                    lambda: not any(map(is_reserved, folder.glob("*.safetensors"))), "a copy"
                )
            for number in (2, 3):
                publish(number, 1000)
            assert reader.communicate(timeout=120)[0] == "[True, True] 1.0\n"
