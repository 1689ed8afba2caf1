"""One large disk for a store, striped over the small disks of other machines.

Two keyframes of 141 GB and their deltas need 250 GB, which no test machine has. So each lender
serves a file as a block device over NBD, and the borrower makes one btrfs of them all. It needs
root, nbdkit, nbdfuse and btrfs-progs, but no NBD in the kernel. journal/lent-disks.md has figures.

NBD has no authentication here, so this is only for a network that the run has to itself.
"""

import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from benchmarks.machines.large.barrier import connect_when_up
from weightrelay.config import split_address

_CONNECTIONS = 4  # to each lender


@contextmanager
def lent(file: Path, size_bytes: int, listen: str) -> Iterator[subprocess.Popen[bytes]]:
    host, port = split_address(listen)
    with ExitStack() as stack:
        with file.open("xb") as made:
            stack.callback(file.unlink)
            made.truncate(size_bytes)
        command = ["nbdkit", "--foreground", f"--ipaddr={host}", f"--port={port}", "file", file]
        server = stack.enter_context(subprocess.Popen(list(map(str, command))))
        stack.callback(server.kill)
        yield server


@contextmanager
def borrowed(folder: Path, lenders: Sequence[str]) -> Iterator[None]:
    """Mounts an empty file system on the folder. Whatever the lenders' files held is lost."""
    with ExitStack() as stack:
        devices = [
            stack.enter_context(_device(folder.with_name(f"{folder.name}.nbd{number}"), lender))
            for number, lender in enumerate(lenders)
        ]
        _run("mkfs.btrfs", "--quiet", "--force", "--nodiscard", "-draid0", "-mraid0", *devices)
        folder.mkdir()
        stack.callback(folder.rmdir)
        # Pieces have checksums of their own.
        options = ",".join(["nodatasum", "noatime", *(f"device={it}" for it in devices)])
        _run("mount", "-o", options, devices[0], str(folder))
        stack.callback(_run, "umount", str(folder))
        yield


@contextmanager
def _device(file: Path, lender: str) -> Iterator[str]:
    connect_when_up(lender).close()
    with ExitStack() as stack:
        file.touch(exist_ok=False)
        stack.callback(file.unlink)
        command = ["nbdfuse", f"--connections={_CONNECTIONS}", str(file), f"nbd://{lender}"]
        client = stack.enter_context(subprocess.Popen(command))
        stack.callback(client.terminate)
        while not file.stat().st_size:
            if client.poll() is not None:
                raise OSError(f"nbdfuse could not mount the disk of {lender}")
            time.sleep(0.05)
        device = _run("losetup", "--find", "--show", "--direct-io=on", str(file))
        stack.callback(_run, "losetup", "--detach", device)
        yield device


def _run(*command: str) -> str:
    return subprocess.check_output(command, text=True).strip()
