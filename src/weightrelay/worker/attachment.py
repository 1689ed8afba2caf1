"""Pins for other processes on the worker's host: the reader's side. See `grants`.

Mapping a buffer is slow, so a process keeps its mappings between pins. But a mapping keeps a
deleted buffer's memory, which the worker needs for the next buffer, after a restart or for other
tensors. So a thread unmaps each buffer once its file is gone, even if the program never pins again.
"""

import contextlib
import mmap
import os
import pwd
import select
import shutil
import socket
import struct
import tempfile
import threading
import time
import weakref
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from types import MappingProxyType
from typing import Any

import msgspec
import numpy.typing as npt

from weightrelay.config import Cluster, load_cluster
from weightrelay.errors import BadConfig, Corrupt, PinRevoked, Stale
from weightrelay.release import PROTOCOL, mismatch
from weightrelay.weights.adapter import CONFIG_TENSOR, Adapter
from weightrelay.weights.arrays import as_array
from weightrelay.weights.folder import files_in, write_files
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.header import Header, decode_header, header_size_bytes
from weightrelay.weights.layout import WEIGHTS_FILE
from weightrelay.weights.torch_views import TorchViews
from weightrelay.worker.grants import SOUND, Exactly, Grant, Greeting, socket_path
from weightrelay.worker.mapping import LOOK_FOR_DELETED_S, MappedFile, reading
from weightrelay.worker.unlisted import default_name

Tensors = Mapping[str, npt.NDArray[Any]]

_PEER = struct.Struct("4xI4x")  # the user in Linux's `ucred`


class Weights:
    """One version, which stays as it is until the pin is left or revoked."""

    def __init__(
        self, grant: Grant, path: Path, buffer: "_MappedBuffer", link: socket.socket
    ) -> None:
        self.version = grant.version
        self.hash = grant.hash
        self.labels = grant.labels  # as they were published, with the step as "step"
        self.path = path  # a safetensors file that any engine can map
        self.tensors = buffer.tensors  # read-only views of that file
        self._folder = path.with_suffix("")
        self._file_names = grant.file_names
        self._header, self._link = buffer.header, link
        self._private: list[MappedFile] = []

    @cached_property
    def torch_tensors(self) -> Mapping[str, Any]:
        """`tensors` for torch, with no copy. Ask while it is pinned. Afterwards they are zeros.

        Torch can't forbid a write. So these view a private mapping, in which a page that is written
        becomes a copy. Each pin has its own, or that page would turn up in another pin's version.
        """
        if self.revoked:
            raise PinRevoked(f"the pin on version {self.version} has ended: take a new pin")
        with self._opening():
            self._private.append(file := MappedFile.open_private(self.path))
        return TorchViews(self._header.layout, file.view[len(self._header.encoded) :])

    @cached_property
    def folder(self) -> Path:
        """That file again, with the small files, as Hugging Face has it. Ask while it is pinned.

        Loaders look for a LoRA adapter in files of its own. So with one, this is a temporary folder
        that has a copy of the adapter, and it lasts as long as this object.
        """
        if CONFIG_TENSOR not in self.tensors:
            return self._folder
        folder = Path(tempfile.mkdtemp(prefix="weightrelay-"))
        weakref.finalize(self, shutil.rmtree, folder, ignore_errors=True)
        (folder / WEIGHTS_FILE).symlink_to(self.path)
        write_files(folder, self.files)
        with self.path.open("rb") as file:
            whole = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        header = decode_header(bytes(whole[: header_size_bytes(whole)]))
        if adapter := Adapter.of(header.layout, whole[len(header.encoded) :]):
            adapter.write(folder)
        return folder

    @cached_property
    def files(self) -> dict[str, bytes]:
        """The small files that were published with it. Ask while it is pinned.

        Raises PinRevoked if one has gone, after a revocation or because someone deleted it.
        """
        with self._opening():
            return files_in(self._folder, self._file_names)

    @property
    def revoked(self) -> bool:
        """Lets a long rollout stop early. What it read before this was last False is sound."""
        return _has_ended(self._link)

    @contextlib.contextmanager
    def _opening(self) -> Iterator[None]:
        try:
            yield
        except FileNotFoundError as error:
            raise PinRevoked(
                f"{error.filename} of version {self.version} has been deleted: take a new pin"
            ) from None

    def _unmap(self) -> None:
        for file in self._private:
            file.release()


@dataclass
class _MappedBuffer:
    file: MappedFile
    header: Header
    tensors: Tensors
    links: set[socket.socket] = field(default_factory=set)  # of the pins on it


class _MappedBuffers:
    """Every buffer that this process maps. The thread runs while there is any."""

    def __init__(self) -> None:
        self._buffers: dict[Path, _MappedBuffer] = {}
        self._reset()
        os.register_at_fork(after_in_child=self._reset)

    def _reset(self) -> None:
        """A forked child inherits the mappings but not the thread, which may have held the lock."""
        self._lock = threading.Lock()
        if self._buffers:
            self._start_thread()

    @contextlib.contextmanager
    def held(self, path: Path, header_hash: bytes, link: socket.socket) -> Iterator[_MappedBuffer]:
        """It stays mapped while the pin on `link` holds."""
        with self._lock:
            if (buffer := self._buffers.get(path)) is None:
                buffer = _map_buffer(path, header_hash)
                if not self._buffers:
                    self._start_thread()
                self._buffers[path] = buffer
            buffer.links.add(link)
        try:
            yield buffer
        finally:
            with self._lock:
                buffer.links.remove(link)

    def _start_thread(self) -> None:
        threading.Thread(target=self._unmap_deleted, name="weightrelay-unmap", daemon=True).start()

    def _unmap_deleted(self) -> None:
        is_needed = True
        while is_needed:
            time.sleep(LOOK_FOR_DELETED_S)
            deleted = [path for path in list(self._buffers) if not os.access(path, os.F_OK)]
            with self._lock:
                # A worker revokes its pins before it deletes a file, but someone else might not.
                unused = [p for p in deleted if all(map(_has_ended, self._buffers[p].links))]
                files = [self._buffers.pop(path).file for path in unused]
                is_needed = bool(self._buffers)
            for file in files:
                file.release()


_mapped_buffers = _MappedBuffers()


class Attachment:
    """Gives any number of pins, to any number of threads."""

    def __init__(self, cluster: Cluster, worker_name: str) -> None:
        self._name = worker_name
        self._folder = cluster.shm_dir(worker_name)
        self._timeout_s = cluster.settings.lease_s + 5
        self._trusted_users = {0, os.geteuid(), _user_id(cluster.security.worker_user)}

    @contextlib.contextmanager
    def pin(self, *, version: int | None = None, hash: str | None = None) -> Iterator[Weights]:
        """Raises Stale on entering if the worker refuses, and PinRevoked on leaving if too late.

        With a `version` it gets that one, or Stale. A later stage of a pipeline also gives the
        `hash` that the first stage has pinned on the replica's first host, and gets exactly those.
        """
        if version is None and hash is not None:
            raise BadConfig("give both the version and the hash to pin, or only the version")
        with socket.socket(socket.AF_UNIX) as link, contextlib.ExitStack() as stack:
            link.settimeout(self._timeout_s)
            try:
                self._connect(link, is_exact=version is not None)
                if version is not None:
                    link.sendall(msgspec.json.encode(Exactly(version, hash)) + b"\n")
                self._check_is_the_worker(link)
                grant = msgspec.json.decode(_read_line(link), type=Grant)
                if grant.refusal is not None:
                    raise Stale(f"{self._name} refuses: {grant.refusal}")
                file = self._folder / grant.file
                stack.enter_context(reading(file))
                buffer = stack.enter_context(_mapped_buffers.held(file, grant.header_hash, link))
                weights = Weights(grant, file, buffer, link)
                stack.callback(weights._unmap)
            except Corrupt as error:
                raise Stale(f"{self._name} has yet to repair its buffer ({error})") from None
            except (OSError, UnicodeError, msgspec.DecodeError) as error:
                raise Stale(
                    f"{self._name} is not answering on this host: start it ({error})"
                ) from None
            yield weights
            if not _left_in_time(link):
                raise PinRevoked(
                    f"the pin on version {grant.version} was revoked: discard what was made from it"
                )

    def _connect(self, link: socket.socket, *, is_exact: bool) -> None:
        """A worker soon makes its socket again if a cleaner has deleted it."""
        deadline_s = time.monotonic() + 2 * LOOK_FOR_DELETED_S
        with socket_path(self._folder, is_exact=is_exact) as path:
            while not os.access(path, os.F_OK) and time.monotonic() < deadline_s:
                select.select([], [], [], 0.02)  # Under libfaketime, `time.sleep` raises.
            link.connect(path)

    def _check_is_the_worker(self, link: socket.socket) -> None:
        """Anyone can write to /dev/shm, and whoever made the folder chooses the weights in it."""
        (peer,) = _PEER.unpack(link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER.size))
        if strangers := {peer, self._folder.lstat().st_uid} - self._trusted_users:
            raise Stale(
                f"{self._folder} is user {min(strangers)}'s: remove it, or if the worker runs as"
                " that user, set worker_user under [security]"
            )
        protocol = msgspec.json.decode(_read_line(link), type=Greeting).protocol
        if protocol != PROTOCOL:
            raise Stale(mismatch("this program", self._name, protocol))


def attach(config: str | Path, worker_name: str | None = None) -> Attachment:
    """Reaches a worker on this host: by default, one that joined without being given a name."""
    return Attachment(load_cluster(config), worker_name or default_name())


def _user_id(user: str | int) -> int | None:
    with contextlib.suppress(KeyError, ValueError):  # This host has no such user.
        return user if isinstance(user, int) else pwd.getpwnam(user).pw_uid
    return None


def _map_buffer(path: Path, header_hash: bytes) -> _MappedBuffer:
    """What is made of the header is kept for good, so no repair could undo a mistake in it."""
    file = MappedFile.open(path)
    try:
        encoded = bytes(file.view[: header_size_bytes(file.view)])
        if hash_chunk(encoded) != header_hash:
            raise Corrupt("its header does not have the hash that was granted")
        header = decode_header(encoded)
        if header.file_bytes != len(file.view):
            raise Corrupt("its size has changed")
    except Corrupt:
        file.release()
        raise
    data, layout = file.view[len(encoded) :], header.layout
    starts = layout.starts_bytes
    tensors = {t.name: as_array(t, data[starts[t.name] :][: t.size_bytes]) for t in layout.tensors}
    return _MappedBuffer(file, header, MappingProxyType(tensors))


def _has_ended(link: socket.socket) -> bool:
    """The worker says nothing between granting a pin and its end."""
    if link.fileno() < 0:
        return True
    poller = select.poll()
    poller.register(link, select.POLLIN)
    return bool(poller.poll(0))


def _read_line(link: socket.socket) -> bytes:
    """Leaves the next line in the socket, where `revoked` looks for it."""
    line = b""
    while not line.endswith(b"\n") and (peeked := link.recv(8192, socket.MSG_PEEK)):
        line += link.recv(peeked.find(b"\n") + 1 or len(peeked))
    return line


def _left_in_time(link: socket.socket) -> bool:
    try:
        link.shutdown(socket.SHUT_WR)
        return _read_line(link) == SOUND
    except OSError:
        return False
