"""Disks that are lost, old, full, failing or rotten, and memory that is rotten."""

import errno
import os
import shutil
import subprocess
import threading
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from random import Random

from msgspec.structs import replace

from tests.faults.history import Published, Publishing, new_id, now
from tests.faults.injectors.processes import frozen, killed
from tests.faults.machines import provided, shrunk
from tests.faults.rig import FLEET, PATIENCE_S, Broken, Rig, confirm, within

# Enough that most long rollouts read one, so that an unnoticed fault shows in the answers.
FLIPS_PER_BUFFER = 300


@contextmanager
def emptied(rig: Rig, names: Sequence[str]) -> Iterator[None]:
    with killed(rig, names):
        for name in names:
            rig.local.wipe(name)
            confirm(not _files(rig.local.data_dir(name)), f"{name} still has files")
        yield


@contextmanager
def machine_lost(rig: Rig, store: str, member: str) -> Iterator[None]:
    """The version that has just been published must be exported without the machine."""
    version = rig.publishes.head
    with emptied(rig, [store, member]):
        audit = rig.start_client("audit", "--version", version)
        yield
        rig.wait_for("the audit", lambda: not rig.is_running(audit))


def back_up(rig: Rig, name: str) -> None:
    """Copies a disk while it is in use, for `aged` to put back."""
    shutil.rmtree(_backup(rig, name), ignore_errors=True)
    with suppress(shutil.Error):  # Files are deleted meanwhile.
        shutil.copytree(rig.local.data_dir(name), _backup(rig, name))


@contextmanager
def aged(rig: Rig, name: str) -> Iterator[None]:
    folder = rig.local.data_dir(name)
    with killed(rig, [name]):
        before = {path: path.stat().st_mtime_ns for path in _files(folder)}
        rig.local.wipe(name)
        shutil.copytree(_backup(rig, name), folder, dirs_exist_ok=True)
        after = {path: path.stat().st_mtime_ns for path in _files(folder)}
        confirm(after and max(after.values()) < max(before.values(), default=0), "it is no older")
        yield


@contextmanager
def log_lost(rig: Rig, rolled_back: bool) -> Iterator[None]:
    """All of etcd comes back empty or old, and an operator runs `weightrelay restore`."""
    members = FLEET.having("etcd")
    if rolled_back:
        with frozen(rig, members):
            for member in members:
                shutil.rmtree(_backup(rig, member), ignore_errors=True)
                _copy_sparse(rig.local.data_dir(member), _backup(rig, member))
        rig.wait_for_versions(2)
    with killed(rig, ["trainer"]):
        with emptied(rig, members):
            for member in members if rolled_back else ():
                _backup(rig, member).rename(rig.local.data_dir(member))
        try:
            noticed = within(30, lambda: "backwards" in str(rig.local.status("store-1")["reason"]))
            yield
        finally:
            restore(rig)
    confirm(noticed, "the stores noticed nothing")


def restore(rig: Rig) -> None:
    """Records it as a publish of the last version that returned, or of one begun since."""
    began_s = now()
    said = rig.command("restore")
    *_, version, hash = said.split()
    calls = rig.publishes.of(Publishing)
    last = [call.attempt for call in calls].index(rig.publishes.returned()[-1].attempt)
    source = next((call for call in calls[last:] if call.hash == hash), None)
    if source is None:
        raise Broken(f"version {rig.publishes.head} was lost: {said.strip()}")
    call = replace(source, at=began_s, attempt=new_id(), publisher="restore")
    rig.recorder.write(call)
    rig.recorder.write(Published(call.attempt, "returned", int(version), hash, keyframe=True))


@contextmanager
def filled(rig: Rig, names: Sequence[str]) -> Iterator[None]:
    """Whatever space a node frees is taken too."""
    ballasts = [rig.local.data_dir(name) / "ballast" for name in names]
    ended = threading.Event()

    def keep_full() -> None:
        while not ended.wait(0.02):
            for ballast in ballasts:
                _fill(ballast)

    with ExitStack() as stack:
        for ballast in ballasts:
            stack.enter_context(shrunk(ballast.parent))
            stack.callback(ballast.unlink)
            confirm(within(5, partial(_fill, ballast), 0), "the disk still has room")
        thread = threading.Thread(target=keep_full)
        thread.start()
        stack.callback(thread.join)
        stack.callback(ended.set)
        yield


def _fill(ballast: Path) -> bool:
    """Whether the disk then refused one more page."""
    with ballast.open("ab", buffering=0) as file:
        try:
            if free_bytes := shutil.disk_usage(ballast).free:
                os.posix_fallocate(file.fileno(), file.tell(), free_bytes)
            file.write(bytes(8192))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
    return shutil.disk_usage(ballast).free == 0


@contextmanager
def disk_rotted(rig: Rig, name: str, share: float, seed: int) -> Iterator[None]:
    """One bit in each of a share of the node's files. A store must then repair them by itself."""
    rng, rotten = Random(seed), {}
    files = _files(rig.local.data_dir(name))
    for path in rng.sample(files, min(len(files), max(1, int(share * len(files))))):
        with suppress(FileNotFoundError):
            rotten[path] = _flip(path, rng, 1)
    confirm(any(rotten.values()), "no file was there to damage")

    def is_repaired(path: Path) -> bool:
        try:
            return not _still_holds(path, rotten[path])
        except FileNotFoundError:
            return True

    yield
    if FLEET.hosts[name].role == "store":
        rig.wait_for(f"{name} to drop its rotten files", lambda: all(map(is_repaired, rotten)))


@contextmanager
def unreadable(rig: Rig, names: Sequence[str]) -> Iterator[None]:
    """Every read of the pieces and manifests that they now hold fails with EIO, and then works.

    A link to a process's memory, whose first page is never mapped, stands in for each file. The
    store may rename, replace or delete it. Whatever name it has in the end gets the file back.
    """
    stash = rig.folder / "data" / f"{new_id()}.stash"
    folders = [rig.local.data_dir(name) / "attempts" for name in names]

    def files() -> list[Path]:
        return [path for folder in folders for path in _files(folder)]

    def have_noticed() -> bool:
        return all("damaged on disk" in rig.local.log_path(n).read_text()[at:] for n, at in marks)

    stash.mkdir()
    with frozen(rig, names):
        marks = [(name, len(rig.local.log_path(name).read_text())) for name in names]
        for number, path in enumerate(files()):
            shutil.move(path, stash / f"{number}.kept")
            (stash / str(number)).symlink_to("/proc/self/mem")
            path.symlink_to(stash / str(number))
    try:
        confirm(within(10, have_noticed), "no read failed")
        yield
    finally:
        with frozen(rig, names):
            for path in filter(Path.is_symlink, files()):
                kept = path.readlink().with_suffix(".kept")
                path.unlink()
                shutil.move(kept, path)
        shutil.rmtree(stash)


@contextmanager
def all_unreadable(rig: Rig, stores: Sequence[str]) -> Iterator[None]:
    """No store has a good copy meanwhile, and no trainer is there to send a keyframe afterwards."""
    with killed(rig, ["trainer"]):
        rig.converge(version=max(rig.local.status(store)["head"] for store in stores))
        with unreadable(rig, stores):
            yield
        rig.command("wait", f"--timeout={PATIENCE_S}")


@contextmanager
def read_only(rig: Rig, name: str) -> Iterator[None]:
    """As a file system becomes after an error. It can't while a file is open for writing."""

    def remount(mode: str) -> bool:
        command = ["mount", f"-oremount,{mode}", os.fspath(rig.local.data_dir(name))]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0

    confirm(within(5, partial(remount, "ro")), "a file was always open for writing")
    try:
        yield
    finally:
        if not remount("rw"):
            raise Broken(f"can't make {name}'s disk writable again")


@contextmanager
def memory_rotted(rig: Rig, worker: str, seed: int) -> Iterator[None]:
    rng = Random(seed)
    buffers = sorted(rig.local.cluster.shm_dir(worker).glob("*.safetensors"))
    confirm(len(buffers) == _buffer_count(), "the worker does not have all its buffers")
    with frozen(rig, [worker]):  # or it could overwrite the bits before they are read back
        for path in buffers:
            flip_bits(path, rng)
    yield


@contextmanager
def left_buffers_spoiled(rig: Rig, worker: str, seed: int) -> Iterator[None]:
    """A killed worker's buffers rot, and if it has two, one gets its first half from the other."""
    rng = Random(seed)
    with killed(rig, [worker]):
        buffers = sorted(rig.local.cluster.shm_dir(worker).glob("*.safetensors"))
        confirm(len(buffers) == _buffer_count(), "the worker has not left all its buffers")
        if len(buffers) == 2:
            torn, other = rng.sample(buffers, 2)
            with torn.open("r+b") as file:
                file.write(other.read_bytes()[: torn.stat().st_size // 2])
        for path in buffers:
            confirm(_still_holds(path, _flip(path, rng, 1)), "the bit did not flip")
        yield


@contextmanager
def replaced_by_host_with_checkpoint(rig: Rig, worker: str, seed: int) -> Iterator[None]:
    """The checkpoint has a wrong bit. The new worker is killed at once, and starts again on
    whatever it had read of it."""
    rng, path = Random(seed), rig.local.dir / f"{worker}.safetensors"
    path.unlink(missing_ok=True)
    rig.command("export", "-o", str(path))
    confirm(_still_holds(path, _flip(path, rng, 1)), "the bit did not flip")
    rig.kill([worker])
    try:
        rig.local.wipe(worker)
        yield
        rig.start([worker], f"--from={path}")
        within(rng.random(), lambda: any(rig.local.cluster.shm_dir(worker).glob("newest")), 0.002)
        rig.kill([worker])
    finally:
        rig.start([worker], f"--from={path}")


def _buffer_count() -> int:
    return 1 if "one buffer" in provided() else 2


def flip_bits(buffer: Path, rng: Random) -> None:
    confirm(_still_holds(buffer, _flip(buffer, rng, FLIPS_PER_BUFFER)), "the bits did not flip")


@contextmanager
def idle_memory_rotted(rig: Rig, worker: str, seed: int) -> Iterator[None]:
    """No new version comes to replace the bad bits, so only the scrub can find them."""
    with frozen(rig, ["trainer"]):
        rig.converge()
        with memory_rotted(rig, worker, seed):
            yield


def _flip(path: Path, rng: Random, bits: int) -> dict[int, bytes]:
    """Returns what it wrote, by offset."""
    written = {}
    with path.open("r+b", buffering=0) as file:
        size_bytes = file.seek(0, os.SEEK_END)
        for offset in rng.sample(range(size_bytes), min(bits, size_bytes)):
            written[offset] = bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1 << rng.randrange(8)])
            os.pwrite(file.fileno(), written[offset], offset)
    return written


def _still_holds(path: Path, written: dict[int, bytes]) -> bool:
    with path.open("rb") as file:
        fd = file.fileno()
        return bool(written) and all(os.pread(fd, 1, at) == byte for at, byte in written.items())


def _files(folder: Path) -> list[Path]:
    return sorted(Path(parent, name) for parent, _, names in os.walk(folder) for name in names)


def _backup(rig: Rig, name: str) -> Path:
    return rig.folder / "data" / f"{name}.backup"


def _copy_sparse(source: Path, target: Path) -> None:
    """Most of etcd's files are space that it has only reserved."""
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)
