"""Writing files that appear whole or not at all, and that outlast a power cut."""

import errno
import os
import secrets
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from weightrelay.errors import BadConfig, NoSpace
from weightrelay.runtime import progress
from weightrelay.runtime.disk_calls import SYNCS, WRITES


@contextmanager
def output_file(path: str | os.PathLike[str]) -> Iterator[int]:
    """A descriptor to write to. Only if the block succeeds does the file become `path`, fsynced."""
    path = Path(path)
    if path.exists() and not path.is_file():
        raise BadConfig(f"{path} is not a regular file: name a file to write")
    if not path.parent.is_dir():
        raise BadConfig(f"can't write {path}: make the folder {path.parent} first")
    temporary = path.with_name(f".weightrelay-{secrets.token_hex(8)}.partial")
    try:
        with ExitStack() as cleanup:
            folder = os.open(path.parent, os.O_RDONLY)
            cleanup.callback(os.close, folder)
            cleanup.callback(temporary.unlink, missing_ok=True)
            fd = _create(temporary)
            cleanup.callback(os.close, fd)
            yield fd
            progress.begin("flushing to disk")
            os.fsync(fd)
            if not temporary.exists():
                os.link(f"/proc/self/fd/{fd}", temporary.name, dst_dir_fd=folder)
            temporary.replace(path)
            os.fsync(folder)
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
            raise
        problem = f"no room for {path} ({error.strerror})"
        raise NoSpace(f"{problem}: free some space, or write elsewhere") from None


def _create(temporary: Path) -> int:
    """Where the system allows it the file has no name yet, so even kill -9 leaves nothing."""
    if hasattr(os, "O_TMPFILE") and Path("/proc/self/fd").is_dir():
        with suppress(OSError):
            return os.open(temporary.parent, os.O_RDWR | os.O_TMPFILE, 0o666)
    return os.open(temporary, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o666)


def write_at(fd: int, data: bytes | memoryview, start_bytes: int) -> None:
    """All of `data`: pwrite alone stops short without an error when the disk fills."""
    rest = memoryview(data)
    while len(rest):
        count = os.pwrite(fd, rest, start_bytes)
        rest, start_bytes = rest[count:], start_bytes + count


def write_file(path: Path, *parts: bytes | bytearray | memoryview, durable: bool) -> None:
    with WRITES.watched(), path.open("wb", buffering=0) as file:
        # Each call gives up the GIL, so one call takes all the parts, unless it stops short.
        done_bytes, start_bytes = os.writev(file.fileno(), parts), 0
        for part in parts:
            skipped_bytes = max(done_bytes - start_bytes, 0)
            write_at(file.fileno(), memoryview(part)[skipped_bytes:], start_bytes + skipped_bytes)
            start_bytes += len(part)
        if durable:
            os.fsync(file.fileno())


def replace_file(path: Path, data: bytes, *, durable: bool) -> None:
    """For a small file in a folder that has one writer."""
    partial = path.with_suffix(".partial")
    write_file(partial, data, durable=durable)
    partial.replace(path)
    if durable:
        sync_folder(path.parent)


def make_folder(path: Path, mode: int = 0o777) -> None:
    """With its parents. A file outlasts a power cut only if each name above it does."""
    if not path.is_dir():
        make_folder(path.parent)
        path.mkdir(mode, exist_ok=True)
        sync_folder(path.parent)


def sync_folder(path: Path) -> None:
    with SYNCS.watched():
        fd = os.open(path, os.O_RDONLY)
        try:
            os.fsync(fd)
        finally:
            os.close(fd)
