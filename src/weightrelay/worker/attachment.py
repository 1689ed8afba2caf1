"""Pins for other processes on the worker's host: the reader's side. See `grants`."""

import contextlib
import mmap
import select
import socket
import threading
from collections.abc import Iterator, Mapping
from functools import cached_property
from pathlib import Path
from types import MappingProxyType
from typing import Any

import msgspec
import numpy.typing as npt

from weightrelay.config import Cluster, load_cluster
from weightrelay.errors import BadConfig, Corrupt, PinRevoked, Stale
from weightrelay.io.files.tensorfile import TensorFiles
from weightrelay.unlisted import default_name
from weightrelay.weights.arrays import as_array
from weightrelay.weights.layout import WEIGHTS_FILE
from weightrelay.worker.grants import SOUND, Grant, socket_path

Tensors = Mapping[str, npt.NDArray[Any]]


class Weights:
    """One version, which stays as it is until the pin is left or revoked."""

    def __init__(self, grant: Grant, path: Path, tensors: Tensors, link: socket.socket) -> None:
        self.version = grant.version
        self.hash = grant.hash
        self.labels = grant.labels  # as they were published, with the step as "step"
        self.path = path  # a safetensors file that any engine can map
        self.tensors = tensors  # read-only views of that file
        self.folder = path.with_suffix("")  # it again, with the small files, as Hugging Face has it
        self._link = link

    @cached_property
    def files(self) -> dict[str, bytes]:
        """The small files that were published with it. Ask while it is pinned."""
        paths = sorted(self.folder.glob("*"))
        return {path.name: path.read_bytes() for path in paths if path.name != WEIGHTS_FILE}

    @property
    def revoked(self) -> bool:
        """Lets a long rollout stop early. What it read before this was last False is sound."""
        if self._link.fileno() < 0:
            return True
        poller = select.poll()
        poller.register(self._link, select.POLLIN)
        return bool(poller.poll(0))


class Attachment:
    """Keep one for many pins, from any number of threads: it maps each buffer only once."""

    def __init__(self, cluster: Cluster, worker_name: str) -> None:
        self._name = worker_name
        self._folder = cluster.shm_dir(worker_name)
        self._timeout_s = cluster.settings.cutoff_s + 5
        self._mapped: dict[Path, Tensors] = {}
        self._lock = threading.Lock()

    @contextlib.contextmanager
    def pin(self) -> Iterator[Weights]:
        """Raises Stale on entering if the worker refuses, and PinRevoked on leaving if too late."""
        with socket.socket(socket.AF_UNIX) as link:
            link.settimeout(self._timeout_s)
            try:
                with socket_path(self._folder) as path:
                    link.connect(path)
                grant = msgspec.json.decode(_read_line(link), type=Grant)
                if grant.refusal is not None:
                    raise Stale(f"{self._name} refuses: {grant.refusal}")
                file = self._folder / grant.file
                weights = Weights(grant, file, self._map(file), link)
            except (OSError, UnicodeError, msgspec.DecodeError, BadConfig, Corrupt) as error:
                raise Stale(
                    f"{self._name} is not answering on this host: start it ({error})"
                ) from None
            yield weights
            if not _left_in_time(link):
                raise PinRevoked(
                    f"the pin on version {grant.version} was revoked: discard what was made from it"
                )

    def _map(self, path: Path) -> Tensors:
        with self._lock:
            if path not in self._mapped:
                self._mapped = {old: held for old, held in self._mapped.items() if old.exists()}
                self._mapped[path] = _map_tensors(path)
            return self._mapped[path]


def attach(config: str | Path, worker_name: str | None = None) -> Attachment:
    """Reaches a worker on this host: by default, one that joined without being given a name."""
    return Attachment(load_cluster(config), worker_name or default_name())


def _map_tensors(path: Path) -> Tensors:
    with path.open("rb") as file, TensorFiles(path) as opened:
        layout = opened.layout
        mapped = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
    data, starts = mapped[len(mapped) - layout.size_bytes :], layout.starts_bytes
    return MappingProxyType(
        {t.name: as_array(t, data[starts[t.name] :][: t.size_bytes]) for t in layout.tensors}
    )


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
