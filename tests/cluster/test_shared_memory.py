"""Restarts and new layouts, in shared memory that has room for two buffers and not a page more."""

import asyncio
import ctypes
import mmap
import multiprocessing
import os
import resource
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock

import numpy as np
import pytest

import weightrelay
from benchmarks.process import memory_status
from tests.cluster.kit import flatten, joined, send, served_by
from tests.conftest import Launch
from tests.faults.engine import FRAIL
from tests.ports import reserved_port
from tests.waiting import wait_until
from weightrelay.config import EngineSettings, Settings
from weightrelay.errors import NoSpace
from weightrelay.local.launcher import LocalCluster
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker import mapping, views
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building.bootstrap import Bootstrap
from weightrelay.worker.building.passes import Passes
from weightrelay.worker.building.pre_applier import PreApplier

WORKER = "us-worker-1"
MODEL_BYTES = 10 << 20
BUFFER_BYTES = MODEL_BYTES + 2 * mmap.PAGESIZE  # with its header and config.json


@pytest.fixture
def tmpfs(tmp_path: Path) -> Iterator[Callable[[int], Path]]:
    """Mounts one in another process's namespace, which takes no privilege. /proc leads to it."""
    with ExitStack() as stack:

        def mount(size_bytes: int) -> Path:
            (folder := tmp_path / "shm").mkdir()
            script = f'mount -t tmpfs -o size={size_bytes} none "$0" && echo mounted && exec cat'
            command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, str(folder)]
            holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            stack.enter_context(holder)
            if not (holder.stdout and holder.stdout.readline()):
                pytest.skip("this user can't make a mount namespace")
            return Path(f"/proc/{holder.pid}/root{folder}")

        yield mount


class Host:
    """One worker, and a trainer whose model can change its layout and keep its size."""

    def __init__(self, local: LocalCluster, publisher: weightrelay.Publisher) -> None:
        self.local = local
        self.reader = weightrelay.attach(local.config_path, WORKER)
        self._publisher = publisher
        self.tensors = {"w": np.ones(MODEL_BYTES, np.uint8)}
        self.files = {"config.json": b"{}"}
        self.head = 0

    def publish(self, *, add_tensor: bool = False, new_layout: bool = False) -> None:
        self.tensors["w"][self.head] += 1
        if add_tensor:
            self.tensors[f"empty{self.head}"] = np.ones(0, np.uint8)
        self.head = self._publisher.publish(
            self.tensors, files=self.files, new_layout=new_layout
        ).number

    def assert_serves_the_head(self) -> None:
        assert served_by(self.local, WORKER, self.head) == (self.head, flatten(self.tensors))

    def read(self) -> weightrelay.Weights:
        """What a `with` block leaves behind in its variable."""
        self.local.wait_for_version(self.head)
        with self.reader.pin() as weights:
            assert flatten(weights.tensors) == flatten(self.tensors)
        return weights

    def read_both_buffers(self) -> list[weightrelay.Weights]:
        kept = []
        for _ in range(2):
            self.publish()
            kept.append(self.read())
        assert kept[0]._path != kept[1]._path
        return kept


@pytest.fixture
def start(tmpfs: Callable[[int], Path], launch: Launch) -> Iterator[Callable[..., Host]]:
    with ExitStack() as stack:

        def start_host(engine: str | None = None, **more: Any) -> Host:
            settings = Settings(
                cutoff_s=3.0, drain_s=2.0, shm_dir=str(tmpfs(2 * BUFFER_BYTES)), **more
            )
            local = launch(
                settings=settings,
                engine=EngineSettings(engine, allow_attach=True) if engine else None,
            )
            return Host(local, stack.enter_context(weightrelay.Publisher(local.config_path)))

        yield start_host


Start = Callable[..., Host]


@pytest.mark.parametrize("engine", [None, "standin"])
def test_a_worker_restarts_beside_an_idle_reader(start: Start, engine: str | None) -> None:
    host, kept = start(engine), []
    for end in (host.local.stop, host.local.kill):
        kept += host.read_both_buffers()
        end(WORKER)
        host.local.start(WORKER)
        host.assert_serves_the_head()


@pytest.mark.parametrize("engine", [None, "standin"])
def test_the_layout_changes_beside_an_idle_reader(start: Start, engine: str | None) -> None:
    host = start(engine)
    kept = host.read_both_buffers()
    for add_tensor in (True, True, False):
        host.publish(add_tensor=add_tensor)
        host.assert_serves_the_head()
    assert not any(weights._path.exists() for weights in kept)


def test_arrays_that_outlive_their_pin_keep_their_values(start: Start) -> None:
    host, kept = start(), list[tuple[Any, bytes]]()
    for step in range(6):  # Their buffers are written again, and then deleted.
        host.publish(add_tensor=step > 3)
        host.local.wait_for_version(host.head)
        for _ in range(2):
            with host.reader.pin() as weights:
                assert flatten(weights.tensors) == flatten(host.tensors)
                kept.append((weights.tensors["w"][:99], host.tensors["w"][:99].tobytes()))
    with pytest.raises(weightrelay.PinRevoked, match="inside its block"):
        weights.tensors["w"]
    host.local.stop(WORKER)
    folder = host.local.cluster.shm_dir(WORKER).parent
    wait_until(lambda: shutil.disk_usage(folder).used == 0, "the memory to be freed")
    assert [array.tobytes() for array, _ in kept] == [values for _, values in kept]


def test_one_small_array_that_is_kept_does_not_keep_the_copies_of_the_rest(start: Start) -> None:
    host = start()
    host.tensors = {"small": np.ones(9, np.uint8), "w": np.ones(MODEL_BYTES // 2, np.uint8)}
    host.publish()
    host.local.wait_for_version(host.head)
    with host.reader.pin() as weights:
        state = dict(weights.tensors)
    small, address = state["small"], state["w"][MODEL_BYTES // 4 :].ctypes.data
    del state
    host.read_both_buffers()
    wait_until(lambda: ctypes.string_at(address, 1) == b"\0", "the large copy to be freed")
    assert small.all()


def test_only_what_outlives_a_pin_is_copied_and_only_if_there_is_room(
    start: Start, monkeypatch: pytest.MonkeyPatch
) -> None:
    host, copied = start(), list[int]()
    host.tensors = {name: np.ones(MODEL_BYTES // 10, np.uint8) for name in "stuvwxyz"}
    host.publish()
    monkeypatch.setattr(mapping.MappedFile, "copy_in_place", lambda _, run: copied.append(len(run)))
    host.read()
    with host.reader.pin() as weights:
        for tensor in weights.tensors.values():
            assert tensor.any()
    assert copied == [pytest.approx(tensor.nbytes, rel=0.1)]
    monkeypatch.setattr(views, "_LARGE_BYTES", 0)
    monkeypatch.setattr(views, "_free_bytes", lambda: MODEL_BYTES)
    with pytest.raises(NoSpace, match="drop them"), host.reader.pin() as weights:
        host.tensors = dict(weights.tensors)


@pytest.mark.parametrize("has_room", [True, False])
def test_a_file_that_is_left_open_costs_the_worker_no_buffer(
    start: Start, monkeypatch: pytest.MonkeyPatch, has_room: bool
) -> None:
    host = start()
    host.read_both_buffers()
    if not has_room:
        monkeypatch.setattr(views, "_LARGE_BYTES", 0)
        monkeypatch.setattr(views, "_free_bytes", lambda: 0)
    with host.reader.pin() as weights:
        pinned, file = weights.path.read_bytes(), weights.path.open("rb", buffering=0)
        begun = file.read(4)
    with file:
        assert not mapping.is_reserved(weights._path)
        host.read_both_buffers()
        with ExitStack() if has_room else pytest.raises(OSError, match="Bad file descriptor"):
            is_same = begun + file.read() == pinned
            assert is_same


READER = """
import os, signal, sys, weightrelay
try:
    with weightrelay.attach(*sys.argv[1:3]).pin() as weights:
        if sys.argv[3] == "True":
            os.kill(os.getpid(), signal.SIGSTOP)
            weights.tensors["w"].sum()
except weightrelay.PinRevoked:
    sys.exit(3)
os.kill(os.getpid(), signal.SIGSTOP)
"""


@contextmanager
def paused_reader(host: Host, *, in_a_pin: bool) -> Iterator[subprocess.Popen[bytes]]:
    host.read_both_buffers()
    command = [sys.executable, "-c", READER, str(host.local.config_path), WORKER, str(in_a_pin)]
    # The kernel hangs up on an orphaned group that has a paused member, and wakes it.
    with subprocess.Popen(command, start_new_session=True) as reader:
        try:
            state = os.waitid(os.P_PID, reader.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            assert state and state.si_code == os.CLD_STOPPED
            yield reader
        finally:
            reader.kill()


@pytest.mark.parametrize("change", ["stop", "kill", "layout"])
def test_an_idle_reader_that_is_paused_keeps_no_dead_buffer(start: Start, change: str) -> None:
    host = start()
    with paused_reader(host, in_a_pin=False):
        if change == "layout":
            for _ in range(2):
                host.publish(add_tensor=True)
                host.assert_serves_the_head()
        else:
            getattr(host.local, change)(WORKER)
            host.local.start(WORKER)
            host.assert_serves_the_head()


def assert_reads_on_and_is_told(reader: subprocess.Popen[bytes]) -> None:
    reader.send_signal(signal.SIGCONT)
    assert reader.wait() == 3


H8 = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="H8: a stop gives up the file under a paused pin"
)


@pytest.mark.parametrize("change", [pytest.param("stop", marks=H8), "kill", "layout"])
def test_a_worker_serves_beside_a_reader_that_is_paused_in_a_pin(start: Start, change: str) -> None:
    def is_decided() -> bool:
        status = host.local.status(WORKER)
        return status["version"] == host.head or "a deleted buffer" in str(status)

    host = start(stop_timeout_s=0.5)
    with paused_reader(host, in_a_pin=True) as reader:
        for _ in range(2):  # The second time, the reader's file has been a buffer again.
            if change != "layout":
                getattr(host.local, change)(WORKER)
                host.local.start(WORKER)
            for _ in range(2):
                host.publish(add_tensor=change == "layout")
                wait_until(is_decided)
                assert host.local.status(WORKER)["version"] == host.head
                host.assert_serves_the_head()
        assert_reads_on_and_is_told(reader)
    host.read_both_buffers()


def test_a_smaller_model_waits_for_a_reader_that_is_paused_in_a_pin(start: Start) -> None:
    """Shrinking its file would kill it."""
    host = start()
    with paused_reader(host, in_a_pin=True) as reader:
        host.local.kill(WORKER)
        host.tensors["w"] = host.tensors["w"][: MODEL_BYTES * 3 // 4]
        host.publish(new_layout=True)
        host.local.start(WORKER)
        wait_until(lambda: "a deleted buffer" in str(host.local.status(WORKER)["reason"]))
        assert_reads_on_and_is_told(reader)
    host.assert_serves_the_head()


@pytest.mark.parametrize("reader_ends", ["woken", "killed", "woken after a restart"])
def test_a_stopped_worker_leaves_nothing_once_a_paused_reader_has_gone(
    start: Start, reader_ends: str
) -> None:
    host = start(stop_timeout_s=0.5)
    folder = host.local.cluster.shm_dir(WORKER)
    with paused_reader(host, in_a_pin=True) as reader:
        if reader_ends == "woken after a restart":  # Its file is then a buffer of another name.
            host.local.kill(WORKER)
            host.local.start(WORKER)
            host.assert_serves_the_head()
        host.local.stop(WORKER)
        if reader_ends != "killed":
            assert_reads_on_and_is_told(reader)
    assert not folder.exists()
    wait_until(lambda: shutil.disk_usage(folder.parent).used == 0, "the memory to be freed")


def test_a_stopped_worker_serves_again_once_a_paused_reader_wakes(start: Start) -> None:
    host = start(stop_timeout_s=0.5)
    with paused_reader(host, in_a_pin=True) as reader:
        host.local.stop(WORKER)
        host.local.start(WORKER)
        wait_until(lambda: "a deleted buffer" in str(host.local.status(WORKER)["reason"]))
        assert_reads_on_and_is_told(reader)
    host.assert_serves_the_head()


def test_neither_a_revoked_pin_nor_a_forked_child_keeps_a_dead_buffer(start: Start) -> None:
    host = start()
    host.read_both_buffers()
    context = multiprocessing.get_context("fork")
    child = context.Process(target=context.Event().wait)
    child.start()
    try:
        with pytest.raises(weightrelay.PinRevoked), host.reader.pin() as weights:
            host.local.kill(WORKER)
            host.local.start(WORKER)
            host.assert_serves_the_head()
            flatten(weights.tensors)  # Reading on is no crash.
    finally:
        child.kill()
        child.join()


def test_a_pin_keeps_its_bits_if_someone_else_deletes_the_file(start: Start) -> None:
    host = start()
    older, _ = host.read_both_buffers()
    with host.reader.pin() as weights:
        weights._path.unlink()
        older._path.unlink()
        maps = Path("/proc/self/maps")
        wait_until(
            lambda: older._path.name not in maps.read_text(), "the unpinned buffer to be unmapped"
        )
        assert flatten(weights.tensors) == flatten(host.tensors)


def test_a_worker_recovers_from_layouts_that_its_engine_could_not_load(start: Start) -> None:
    host = start(FRAIL)
    host.publish()
    host.local.wait_for_version(host.head)
    (fault := host.local.data_dir(WORKER) / "fail-load").touch()
    for _ in range(3):
        host.publish(add_tensor=True)
        wait_until(lambda: host.local.status(WORKER)["buffer_version"] == host.head)
    fault.unlink()
    host.assert_serves_the_head()


def test_a_worker_waits_for_memory_that_another_program_holds_and_says_so(start: Start) -> None:
    host = start()
    path = host.read_both_buffers()[0]._path
    with path.open("rb"):
        host.local.stop(WORKER)  # After a kill the next worker would take the file up.
        host.local.start(WORKER)
        wait_until(lambda: "a deleted buffer" in str(host.local.status(WORKER)["reason"]))
    host.assert_serves_the_head()


def test_a_first_version_that_is_too_large_ends_no_worker_until_it_is_committed(
    tmpfs: Callable[[int], Path],
) -> None:
    buffers, swarm = Buffers(tmpfs(1 << 20), Settings()), AsyncMock()
    swarm.pending.until_first_layout.return_value = Layout([Tensor("w", DTYPES["U8"], (1 << 20,))])
    buffers.checkpoint = Path("policy")

    async def run() -> None:
        for work in (
            PreApplier(swarm, buffers, Passes(1)).follow_pending,
            Bootstrap(swarm, swarm, buffers, swarm, Passes(1)).read_ahead,
        ):
            with pytest.raises(TimeoutError):  # It would fail without ever being suspended.
                await asyncio.wait_for(work(), 0.01)

    asyncio.run(run())


def test_a_worker_of_one_version_makes_its_files_again_from_memory_once_there_is_room(
    tmpfs: Callable[[int], Path], launch: Launch
) -> None:
    shm = tmpfs(3 * BUFFER_BYTES)
    local = launch(workers=0, settings=Settings(drain_s=0.5, shm_dir=str(shm)))
    reader, tensors = weightrelay.attach(local.config_path, "e@1"), {"w": np.ones(1 << 20)}
    with weightrelay.Publisher(local.config_path) as publisher:
        publisher.publish(tensors)

    def serves() -> bool:
        with suppress(weightrelay.Stale, weightrelay.PinRevoked), reader.pin(version=1) as weights:
            return flatten(weights.tensors) == flatten(tensors)
        return False

    with joined(local, "--name=e", "--version=1", port=reserved_port()) as (_, probe):
        wait_until(serves, "the version")
        for relay in local.cluster.relays:
            local.kill(relay.name)
        (shm / "other").write_bytes(bytes(shutil.disk_usage(shm).free - (1 << 19)))
        for path in list(shm.glob("*/*.safetensors")):
            path.unlink(missing_ok=True)
        ask = partial(send, probe, "GET", "/status", None, local.rollout_credentials()[1])
        wait_until(lambda: b"too little shared memory" in ask().body, "the repair to fail")
        (shm / "other").unlink()
        wait_until(serves, "the repair")


def test_both_buffers_are_taken_up_with_no_page_to_spare(start: Start) -> None:
    host = start()
    host.publish()
    host.assert_serves_the_head()
    folder = host.local.cluster.shm_dir(WORKER)
    left = {path.stat().st_ino for path in folder.glob("*.safetensors")}
    wait_until(lambda: not shutil.disk_usage(folder).free, "both buffers to have their pages")
    host.local.kill(WORKER)
    host.local.start(WORKER)
    host.assert_serves_the_head()
    assert {path.stat().st_ino for path in folder.glob("*.safetensors")} == left


def test_a_change_to_the_small_files_costs_no_new_buffer(start: Start) -> None:
    host = start()
    paths = {weights._path for weights in host.read_both_buffers()}
    for files in ({"config.json": b"{ }"}, {"config.json": b"{ }"}, {"vocab.txt": b"a", "b": b""}):
        host.files = files
        host.publish()
        assert host.read()._path in paths
        with host.reader.pin() as weights:
            assert weights.files == files


@pytest.mark.skipif(not mapping._CAN_MOVE_PAGES, reason="needs Linux 5.13")
@pytest.mark.parametrize("added_bytes", [4096, 0, -8192])
def test_a_new_layout_takes_no_page_again(tmpfs: Callable[[int], Path], added_bytes: int) -> None:
    """At 140 GB that would take over a minute."""
    size_bytes = 300 << 20
    folder = tmpfs(3 * size_bytes)
    buffers, data = Buffers(folder, Settings()), np.ones(size_bytes + added_bytes, np.uint8)

    def faults() -> int:
        return resource.getrusage(resource.RUSAGE_SELF).ru_minflt

    async def change() -> None:
        await buffers.claim_standby(Layout([Tensor("a", DTYPES["U8"], (size_bytes,))]))
        await buffers.take_standbys_pages()
        for name in "bc":
            before = faults()
            new = await buffers.claim_standby(Layout([Tensor(name, DTYPES["U8"], data.shape)]))
            new.data[:] = data.data
            assert faults() - before < size_bytes / mmap.PAGESIZE / 100
            assert np.array_equal(np.fromfile(new.path, np.uint8, offset=len(new.header)), data)
            assert not mapping.spares_in(folder)

    asyncio.run(change())


@pytest.mark.skipif(not mapping._CAN_POPULATE, reason="needs Linux 5.14")
@pytest.mark.parametrize("is_over", [False, True])
def test_a_second_buffer_that_has_its_pages_early_is_not_taken_for_a_filled_one(
    tmpfs: Callable[[int], Path], monkeypatch: pytest.MonkeyPatch, is_over: bool
) -> None:
    monkeypatch.setattr("weightrelay.worker.buffers._PAGE_SHARE_BYTES", 8 << 20)
    size_bytes = 32 << 20
    folder = tmpfs(3 * size_bytes)
    buffers = Buffers(folder, Settings())

    async def join() -> None:
        await buffers.claim_standby(Layout([Tensor("w", DTYPES["U8"], (size_bytes,))]))
        await buffers.take_second_pages(lambda: is_over)

    asyncio.run(join())
    assert buffers.active
    assert (buffers.active.untaken_bytes < size_bytes / 3) != is_over
    restarted = Buffers(folder, Settings())
    assert restarted.take_up_leftovers() and restarted.active
    assert restarted.older_leftover is None


def test_a_layout_shrinks_no_file_that_an_idle_reader_still_maps(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """One that is paused can't unmap it. Arrays that it has kept must then read as zeros."""
    monkeypatch.setattr(mapping, "_UNMAP_S", 0)
    buffers = Buffers(tmp_path, Settings())

    async def shrink() -> None:
        old = await buffers.claim_standby(Layout([Tensor("w", DTYPES["U8"], (1 << 20,))]))
        old.data[-1] = 1
        kept = mapping.MappedFile.open(old.path)
        with old.path.open("rb") as file:  # The mapping itself would show it by a SIGBUS.
            await buffers.claim_standby(Layout([Tensor("w", DTYPES["U8"], (1,))]))
            assert file.read() == bytes(len(kept.view))

    asyncio.run(shrink())


def test_a_layout_shrinks_no_file_under_a_reader_that_is_paused_in_a_pin(start: Start) -> None:
    host = start()
    with paused_reader(host, in_a_pin=True) as reader:
        host.tensors["w"] = host.tensors["w"][: MODEL_BYTES * 3 // 4]
        for _ in range(2):
            host.publish(new_layout=True)
            wait_until(
                lambda: (
                    (status := host.local.status(WORKER))["version"] == host.head
                    or "a deleted buffer" in str(status)
                )
            )
        assert_reads_on_and_is_told(reader)
    host.assert_serves_the_head()


def test_a_layout_shrinks_no_file_that_a_reader_maps_by_itself_in_a_pin(tmp_path: Path) -> None:
    buffers = Buffers(tmp_path, Settings())

    async def claim(size_bytes: int) -> Path:
        return (
            await buffers.claim_standby(Layout([Tensor("w", DTYPES["U8"], (size_bytes,))]))
        ).path

    async def shrink() -> None:
        with mapping.reading(path := await claim(1 << 20)), path.open("rb") as own:
            await claim(1)
            assert len(own.read()) > 1 << 20

    asyncio.run(shrink())


def test_a_smaller_layout_beside_a_revoked_pin_waits_for_no_mapping_of_the_worker_s_own(
    tmpfs: Callable[[int], Path],
) -> None:
    buffers = Buffers(tmpfs(2 * BUFFER_BYTES), Settings(drain_s=0.1))

    async def build(version: int, size_bytes: int) -> Path:
        buffer = await buffers.claim_standby(Layout([Tensor("w", DTYPES["U8"], (size_bytes,))]))
        await buffers.take_standbys_pages()
        buffers.stage(AsyncMock(version=version), 0)
        buffers.swap()
        return buffer.path

    async def shrink() -> None:
        with mapping.reading(await build(1, MODEL_BYTES)):
            await build(2, MODEL_BYTES)
            assert (await build(3, MODEL_BYTES // 2)).exists()

    asyncio.run(shrink())


@pytest.fixture
def small_pages() -> Iterator[None]:
    """A buffer of huge pages is freed too quickly for a test to see it half mapped."""
    prctl, set_thp_disable = ctypes.CDLL(None).prctl, 41
    assert prctl(set_thp_disable, 1, 0, 0, 0) == 0
    yield
    prctl(set_thp_disable, 0, 0, 0, 0)


@pytest.mark.usefixtures("small_pages")
def test_the_event_loop_runs_while_a_buffer_is_freed_and_another_allocated(
    tmpfs: Callable[[int], Path],
) -> None:
    """It has run if it has seen a buffer half mapped, once shrinking and once growing."""
    size_bytes = 128 << 20
    buffers = Buffers(tmpfs(3 * size_bytes), Settings())

    def mapped_bytes() -> int:
        return memory_status(os.getpid())["RssShmem"]

    async def claim(size_bytes: int) -> None:
        await buffers.claim_standby(Layout([Tensor("w", DTYPES["U8"], (size_bytes,))]))
        await buffers.take_standbys_pages()

    async def watch() -> set[str]:
        seen = set[str]()
        await claim(size_bytes)
        full_bytes = mapped_bytes()
        for wanted_bytes in [1, size_bytes] * 50:  # A busy machine may not schedule this in time.
            last_bytes = mapped_bytes()
            claiming = asyncio.ensure_future(claim(wanted_bytes))
            while not claiming.done():
                await asyncio.sleep(0)
                now_bytes = mapped_bytes()
                if now_bytes != last_bytes and 0.2 < (full_bytes - now_bytes) / size_bytes < 0.8:
                    seen.add("growing" if now_bytes > last_bytes else "shrinking")
                last_bytes = now_bytes
            await claiming
            if len(seen) == 2:
                break
        return seen

    assert asyncio.run(watch()) == {"growing", "shrinking"}
