"""This module lets another process on a worker's host pin versions. `grants` has the protocol.

Mapping a buffer is slow, so a process keeps its mappings between pins. But a mapping keeps a
deleted buffer's memory, which the worker needs for the next buffer, after a restart or for other
tensors. So a thread unmaps each buffer once its file is gone, even if the program never pins again.
Tensors that the program has kept are copies by then (see `views`, `handles` and `forks`).
"""

import contextlib
import mmap
import operator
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
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import cached_property, lru_cache, partial
from pathlib import Path
from typing import Any, SupportsIndex

import msgspec
import numpy.typing as npt

from weightrelay.config import Cluster, load_cluster
from weightrelay.errors import BadConfig, Corrupt, NoSpace, PinRevoked, Stale
from weightrelay.release import PROTOCOL, mismatch
from weightrelay.weights import short_blocks
from weightrelay.weights.adapter import CONFIG_TENSOR, Adapter
from weightrelay.weights.arrays import as_array
from weightrelay.weights.folder import files_in, write_files
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.header import Header, decode_header, header_size_bytes
from weightrelay.weights.layout import WEIGHTS_FILE
from weightrelay.weights.torch_views import as_torch
from weightrelay.worker.forks import OpenPin, follow_forks
from weightrelay.worker.grants import (
    EXACT_SOCKET,
    LOADER_SOCKET,
    LOAN_SOCKET,
    SOCKET,
    SOUND,
    Exactly,
    Grant,
    Greeting,
    Loan,
    read_line,
    socket_path,
)
from weightrelay.worker.handles import let_go_of
from weightrelay.worker.loader import Loader
from weightrelay.worker.mapping import LOOK_FOR_DELETED_S, MappedFile, reading
from weightrelay.worker.unlisted import default_name
from weightrelay.worker.views import Copies, Views, copy_what_is_kept

Tensors = Mapping[str, npt.NDArray[Any]]

_PEER = struct.Struct("4xI4x")  # This reads the user from Linux's `ucred`.

_decoded = lru_cache(maxsize=2)(decode_header)


class Weights:
    """This is one version, which stays unchanged until the pin is left or revoked."""

    def __init__(
        self,
        grant: Grant,
        path: Path,
        buffer: "_MappedBuffer",
        link: socket.socket,
        borrow: Callable[[], Path],
    ) -> None:
        self.version = grant.version
        self.hash = grant.hash
        self.labels = grant.labels  # These are as published, with the step as "step".
        self.tensor_count = grant.tensor_count  # On a replica's host, this exceeds `len(tensors)`.
        self._path, self._borrow = path, borrow
        self._views = [Views(buffer.file, buffer.header, as_array)]
        self.tensors: Tensors = self._views[0]  # These are read-only views of the buffer.
        self._folder = path.with_suffix("")
        self._file_names = grant.file_names
        self._header, self._link, self._owner = buffer.header, link, os.getpid()
        buffer.pins[link] = self._views

    @cached_property
    def path(self) -> Path:
        """Returns a safetensors file that any engine can map. The path ends with this pin."""
        self._check_is_pinned()
        return self._borrow() / WEIGHTS_FILE

    @cached_property
    def torch_tensors(self) -> Mapping[str, Any]:
        """Returns `tensors` for torch, with no copy. Call this while the version is pinned.

        Torch can't forbid a write. So these view a private mapping, in which a page that is written
        becomes a copy. Each pin has its own, or that page would turn up in another pin's version.
        """
        self._check_is_pinned()
        with self._opening():
            file = MappedFile.open_private(self._path)
        views = Views(file, self._header, as_torch)
        if os.getpid() != self._owner:
            views.detach()
        self._views.append(views)
        return views

    @cached_property
    def folder(self) -> Path:
        """Returns a Hugging Face folder of `path` and the small files. Call this while pinned.

        Loaders look for a LoRA adapter in files of its own. So with an adapter, this is a temporary
        folder that has a copy of it, and that lasts as long as this object. The same holds for the
        files that transformers needs for short blocks of FP8.
        """
        self._check_is_pinned()
        is_fp8 = any(name.endswith("_scale_inv") for name in self.tensors)
        needs_scales = is_fp8 and short_blocks.is_asked_for(self.files.get("config.json", b""))
        if CONFIG_TENSOR not in self.tensors and not needs_scales:
            return self.path.parent
        folder = Path(tempfile.mkdtemp(prefix="weightrelay-"))
        weakref.finalize(self, shutil.rmtree, folder, ignore_errors=True)
        (folder / WEIGHTS_FILE).symlink_to(self.path)
        write_files(folder, self.files)
        with self.path.open("rb") as file:
            whole = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        header = decode_header(bytes(whole[: header_size_bytes(whole)]))
        if adapter := Adapter.of(header.layout, whole[len(header.encoded) :]):
            adapter.write(folder)
        if needs_scales:
            extra = short_blocks.files_for_transformers(
                header.layout, lambda it: whole[header.starts_bytes[it.name] :][: it.size_bytes]
            )
            write_files(folder, extra)
        return folder

    @cached_property
    def files(self) -> dict[str, bytes]:
        """Returns the small files that were published with the version. Call this while pinned.

        Raises PinRevoked once the pin has ended, or if someone has deleted a file.
        """
        with self._opening():
            files = files_in(self._folder, self._file_names)
        self._check_is_pinned()  # Otherwise they may be a later version's.
        return files

    @property
    def revoked(self) -> bool:
        """Lets a long rollout stop early. Whatever it read before this was last False is valid."""
        return _has_ended(self._link)

    def _check_is_pinned(self) -> None:
        if self.revoked:
            raise PinRevoked(f"the pin on version {self.version} has ended: take a new pin")

    @contextlib.contextmanager
    def _opening(self) -> Iterator[None]:
        try:
            yield
        except FileNotFoundError as error:
            raise PinRevoked(
                f"{error.filename} of version {self.version} has been deleted: take a new pin"
            ) from None


@dataclass(eq=False)
class _MappedBuffer:
    path: Path
    file: MappedFile
    header: Header
    # Each pin's link maps to its views of this mapping, and then those of its private mappings.
    pins: dict[socket.socket, list[Views]] = field(default_factory=dict)
    kept: list[Views] = field(default_factory=list)  # These views have outlived their pins.
    open_pins: list[OpenPin] = field(default_factory=list)
    copied_version: int | None = None  # `kept` has this version, so no other may use the mapping.
    copying: threading.Lock = field(default_factory=threading.Lock)

    def is_spent(self, is_outdated: bool) -> bool:
        """Returns whether to unmap. It waits for pins, since a cleanup job doesn't revoke them."""
        if is_outdated:
            is_inherited = any(it.reservation for it in self.open_pins)
            return all(map(_has_ended, self.pins)) and not is_inherited
        used = [views for views in self.kept if views.is_in_use]
        self.kept = used or self.kept[:1]  # One stays, so that its copies are freed.
        return self.copied_version is not None and not (self.pins or used)


class _MappedBuffers:
    """This holds every buffer that the process maps. A thread runs while there is any."""

    def __init__(self) -> None:
        self._buffers: list[_MappedBuffer] = []  # Only each path's last buffer gets new pins.
        self._copies: list[Copies] = []
        self._reset()
        os.register_at_fork(after_in_child=self._reset)

    def _reset(self) -> None:
        """Makes new locks and a new thread, since a forked child inherits only the mappings."""
        self._lock = threading.Lock()
        for buffer in self._buffers:
            buffer.copying = threading.Lock()
        if self._needs_thread:
            self._start_thread()

    @property
    def _needs_thread(self) -> bool:
        return bool(self._buffers or self._copies)

    @contextlib.contextmanager
    def held(self, path: Path, grant: Grant, link: socket.socket) -> Iterator[_MappedBuffer]:
        """Maps a buffer, and keeps it mapped while the pin on `link` holds."""
        with self._lock:
            buffer = self._newest().get(path)
            if buffer is None or buffer.copied_version not in (None, grant.version):
                buffer = _map_buffer(path, grant.header_hash)
                if not self._needs_thread:
                    self._start_thread()
                self._buffers.append(buffer)
            buffer.pins[link] = []
        try:
            yield buffer
        finally:
            with self._lock:
                views = buffer.pins.pop(link)
            self._release_private(views)

    def _release_private(self, views: list[Views]) -> None:
        """Unmaps a pin's private mappings, and frees their copies as the program drops them."""
        for private in views[1:]:
            private.file.release()
            with self._lock:
                if not self._needs_thread:
                    self._start_thread()
                self._copies.append(Copies([private]))

    def end_views(
        self, buffer: _MappedBuffer, version: int, link: socket.socket, is_reserved: bool = False
    ) -> None:
        """Copies a pin's views that are still in use, before the pin is left. If the pin has ended,
        nothing valid is left to copy, unless the buffer is reserved for a forked child."""
        for each in (views := buffer.pins[link]):
            each.close()
        if is_reserved and any(it.exposed() for it in views[1:]):
            raise NoSpace(
                "it had no room to copy them before it could write, and now it is too late"
            )
        if views[0].is_in_use:
            with self._lock:  # This comes first, or a later version's pin might get this mapping.
                buffer.copied_version = version
                buffer.kept.append(views[0])
        if any(each.is_in_use for each in views):
            with buffer.copying:
                if is_reserved or not _has_ended(link):
                    copy_what_is_kept(views)
        if is_reserved:
            self._release_private(views)

    def _newest(self) -> dict[Path, _MappedBuffer]:
        return {buffer.path: buffer for buffer in self._buffers}

    def _start_thread(self) -> None:
        threading.Thread(target=self._unmap_deleted, name="weightrelay-unmap", daemon=True).start()

    def _unmap_deleted(self) -> None:
        is_needed = True
        while is_needed:
            time.sleep(LOOK_FOR_DELETED_S)
            deleted = [path for path in self._newest() if not os.access(path, os.F_OK)]
            with self._lock:
                self._copies = [it for it in self._copies if it.trim()]
                newest, files = self._newest(), list[MappedFile]()
                for it in list(self._buffers):
                    if it.is_spent(it.path in deleted or it is not newest[it.path]):
                        self._buffers.remove(it)
                        self._copies += [Copies(it.kept)] if it.kept else []
                        files += [each.file for views in it.pins.values() for each in views[1:]]
                        files.append(it.file)  # This is last, as the worker awaits its lock.
                is_needed = self._needs_thread
            for file in files:
                file.release()


_mapped_buffers = _MappedBuffers()
follow_forks()  # This comes second, so that a child has new locks before its threads start.


class Attachment:
    """This class gives any number of pins, to any number of threads."""

    def __init__(self, cluster: Cluster, worker_name: str) -> None:
        self._cluster, self._name = cluster, worker_name
        self._folder = cluster.shm_dir(worker_name)
        self._timeout_s = cluster.settings.lease_s + 5
        self._trusted_users = {0, os.geteuid(), _user_id(cluster.security.worker_user)}

    @contextlib.contextmanager
    def pin(self, *, version: int | None = None, hash: str | None = None) -> Iterator[Weights]:
        """Pins a version. Raises Stale if the worker refuses, and PinRevoked on leaving too late.

        With a `version` it pins that one, or raises Stale. A later stage of a pipeline also gives
        the `hash` that the first stage has pinned on the first host, and gets exactly those bits.
        """
        if version is None and hash is not None:
            raise BadConfig("give both the version and the hash to pin, or only the version")
        if isinstance(version, SupportsIndex):  # This accepts NumPy's integers.
            version = operator.index(version)
        lent, owner = set[Path](), os.getpid()

        def end_uses() -> None:
            try:
                _mapped_buffers.end_views(buffer, grant.version, link)
            finally:
                open_pin.close()
                buffer.open_pins.remove(open_pin)
                if lent and not _has_ended(link):
                    let_go_of(*lent)

        def leave() -> bool:
            """Ends the pin and returns whether it held. A forked child doesn't end it."""
            return _left_in_time(link) if os.getpid() == owner else not _has_ended(link)

        with socket.socket(socket.AF_UNIX) as link, contextlib.ExitStack() as stack:
            link.settimeout(self._timeout_s)
            try:
                self._connect(link, SOCKET if version is None else EXACT_SOCKET)
                if version is not None:
                    link.sendall(msgspec.json.encode(Exactly(version, hash)) + b"\n")
                self._check_is_the_worker(link)
                grant = msgspec.json.decode(read_line(link), type=Grant)
                if grant.refusal is not None:
                    raise Stale(f"{self._name} refuses: {grant.refusal}")
                file = self._folder / grant.file
                stack.enter_context(reading(file))
                buffer = stack.enter_context(_mapped_buffers.held(file, grant, link))
                weights = Weights(grant, file, buffer, link, partial(self._borrow, grant, lent))
            except Corrupt as error:
                raise Stale(f"{self._name} has yet to repair its buffer ({error})") from None
            except (OSError, UnicodeError, msgspec.DecodeError) as error:
                raise Stale(
                    f"{self._name} is not answering on this host: start it ({error})"
                ) from None
            open_pin = OpenPin(
                path=lambda: weights.path,
                has_ended=partial(_has_ended, link),
                revoke=partial(link.shutdown, socket.SHUT_RD),
                writable=lambda: weights._views[1:],
                copy_tensors=partial(
                    _mapped_buffers.end_views, buffer, grant.version, link, is_reserved=True
                ),
            )
            buffer.open_pins.append(open_pin)
            try:
                yield weights
            except BaseException as error:
                try:
                    end_uses()
                except NoSpace as lack:  # The traceback alone may be what keeps the tensors.
                    error.add_note(str(lack))
                if (
                    isinstance(error, OSError)
                    and _has_ended(link)
                    and not all(map(Path.exists, lent))
                ):
                    raise PinRevoked(
                        f"the pin on version {grant.version} has lost its files: take a new pin"
                    ) from error
                if open_pin.has_forked:  # Closing the link would not end the pin.
                    leave()
                raise
            end_uses()
            if not leave():
                raise PinRevoked(
                    f"the pin on version {grant.version} was revoked: discard what was made from it"
                )

    def loader(self) -> Loader[Weights]:
        """Returns a loader, for a program that copies each version into its own engine."""

        def connect() -> socket.socket:
            with contextlib.ExitStack() as on_failure:
                link = on_failure.enter_context(socket.socket(socket.AF_UNIX))
                link.settimeout(self._timeout_s)
                self._connect(link, LOADER_SOCKET)
                self._check_is_the_worker(link)
                on_failure.pop_all()
            return link

        return Loader(connect, lambda version: self.pin(version=version), self._timeout_s)

    def _borrow(self, grant: Grant, lent: set[Path]) -> Path:
        """Returns the pin's folder (see `loans`), and records it in `lent`."""
        with socket.socket(socket.AF_UNIX) as link:
            link.settimeout(self._timeout_s)
            try:
                self._connect(link, LOAN_SOCKET)
                link.sendall(grant.token.encode() + b"\n")
                self._check_is_the_worker(link)
                loan = msgspec.json.decode(read_line(link), type=Loan)
            except (OSError, UnicodeError, msgspec.DecodeError, Stale) as error:
                loan = Loan(refusal=f"{self._name} is not answering: {error}")
        if not loan.folder:
            raise PinRevoked(
                f"the pin on version {grant.version} has no files ({loan.refusal}): take a new pin"
            )
        lent.add(folder := self._folder / loan.folder)
        return folder

    def _connect(self, link: socket.socket, name: str) -> None:
        """Connects, with brief retries, since a worker soon recreates a deleted socket."""
        deadline_s = time.monotonic() + 2 * LOOK_FOR_DELETED_S
        while True:
            try:
                with socket_path(self._folder, name) as path:
                    return link.connect(path)
            except FileNotFoundError:
                if time.monotonic() >= deadline_s:
                    raise
            select.select([], [], [], 0.02)  # Under libfaketime, `time.sleep` raises.

    def _check_is_the_worker(self, link: socket.socket) -> None:
        """Authenticates the worker, since anyone could make its folder in /dev/shm."""
        (peer,) = _PEER.unpack(link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER.size))
        if strangers := {peer, self._folder.lstat().st_uid} - self._trusted_users:
            raise Stale(
                f"{self._folder} is user {min(strangers)}'s: remove it, or if the worker runs as"
                " that user, set worker_user under [security]"
            )
        greeting = msgspec.json.decode(read_line(link), type=Greeting)
        if greeting.protocol != PROTOCOL:
            raise Stale(mismatch("this program", self._name, greeting.protocol))
        if not greeting.is_of(self._cluster):
            self._follow_members()
        if not greeting.is_of(self._cluster):
            raise Stale(
                f"the worker in {self._folder} belongs to another cluster, which is called"
                f" {greeting.cluster!r}: give each cluster its own name, or its own shm_dir"
            )

    def _follow_members(self) -> None:
        """Reads the configuration again, since every server may have moved while a program ran."""
        with contextlib.suppress(BadConfig):
            edited = load_cluster(source.path) if (source := self._cluster.source) else None
            if edited and self._cluster.may_be(edited.cluster, edited.id):
                self._cluster = edited


def attach(config: str | Path, worker_name: str | None = None) -> Attachment:
    """Attaches to a worker on this host: by default, one that joined without a name."""
    return Attachment(load_cluster(config), worker_name or default_name())


def _user_id(user: str | int) -> int | None:
    with contextlib.suppress(KeyError, ValueError):  # This host has no such user.
        return user if isinstance(user, int) else pwd.getpwnam(user).pw_uid
    return None


def _map_buffer(path: Path, header_hash: bytes) -> _MappedBuffer:
    """Maps a buffer, and verifies its header first, since the parsed header is kept for ever."""
    file = MappedFile.open(path)
    try:
        encoded = bytes(file.view[: header_size_bytes(file.view)])
        if hash_chunk(encoded) != header_hash:
            raise Corrupt("its header does not have the hash that was granted")
        header = _decoded(encoded)
        if header.file_bytes != len(file.view):
            raise Corrupt("its size has changed")
    except Corrupt:
        file.release()
        raise
    return _MappedBuffer(path, file, header)


def _has_ended(link: socket.socket) -> bool:
    """Returns whether a pin has ended. The worker sends nothing between a grant and its end."""
    if link.fileno() < 0:
        return True
    poller = select.poll()
    poller.register(link, select.POLLIN)
    return bool(poller.poll(0))


def _left_in_time(link: socket.socket) -> bool:
    try:
        link.shutdown(socket.SHUT_WR)
        return read_line(link) == SOUND
    except OSError:
        return False
