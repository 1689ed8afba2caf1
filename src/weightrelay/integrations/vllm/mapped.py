"""A rank's lasting mappings of the worker's buffers.

Page faults make a read through a new mapping take three times as long. A mapping that is kept must
be shared and read-only: in a private one, a page that a loader had written would hide every later
version's bits.
"""

import contextlib
import json
import os
import threading
import time
import warnings
from collections.abc import Iterator
from functools import cached_property
from pathlib import Path
from typing import Any

import torch
from safetensors import safe_open

from weightrelay.weights.adapter import is_adapter
from weightrelay.weights.header import LENGTH_BYTES, decode_header
from weightrelay.weights.layout import Layout
from weightrelay.worker.mapping import LOOK_FOR_DELETED_S, MappedFile, reading


def tensors_in(path: str) -> dict[str, Any]:
    """The base's. They are views of a new private mapping, which goes with the last of them."""
    with safe_open(path, "pt") as file:
        return {it: file.get_tensor(it) for it in file.keys() if not is_adapter(it)}  # noqa: SIM118


class Mapped:
    def __init__(self, path: Path) -> None:
        self._path, self._status = path, path.stat()
        self._file = MappedFile.open(path)
        size_bytes = LENGTH_BYTES + int.from_bytes(self._file.view[:LENGTH_BYTES], "little")
        self._header = bytes(self._file.view[:size_bytes])
        self._in_use = threading.Lock()
        self._is_released = False
        self.is_ready = False  # A load would meet no page fault.
        threading.Thread(target=self._keep, name="weightrelay-mapping", daemon=True).start()

    @cached_property
    def tensors(self) -> dict[str, Any]:
        """A write to one would kill the process."""
        places = json.loads(self._header[LENGTH_BYTES:])
        data = self._file.view[len(self._header) :]

        def view_like(name: str, it: Any) -> Any:
            if not it.numel():
                return it.clone()
            own = data[slice(*places[name]["data_offsets"])]
            return torch.frombuffer(own, dtype=it.dtype).view(it.shape)

        warnings.filterwarnings("ignore", "The given buffer is not writable", module=__name__)
        return {name: view_like(name, it) for name, it in tensors_in(str(self._path)).items()}

    @cached_property
    def layout(self) -> Layout:
        return decode_header(self._header).layout

    def is_current(self) -> bool:
        """Whether its name still leads to the same file, with the same tensors."""
        return self._is_named() and bytes(self._file.view[: len(self._header)]) == self._header

    @contextlib.contextmanager
    def read(self) -> Iterator[None]:
        """A worker that stops or starts meanwhile takes no memory from under the reader."""
        with self._in_use, contextlib.ExitStack() as stack:
            with contextlib.suppress(FileNotFoundError):  # No worker would free it, then.
                stack.enter_context(reading(self._path))
            if not self._is_named():
                raise FileNotFoundError(f"{self._path} has been deleted")
            yield

    def _is_named(self) -> bool:
        with contextlib.suppress(OSError):
            now, then = self._path.stat(), self._status  # A read beyond its end would be fatal.
            is_same = os.path.samestat(now, then) and now.st_size == then.st_size
            return is_same and not self._is_released
        return False

    def _keep(self) -> None:
        """A deleted file keeps its memory while it is mapped, and the worker needs that room."""
        self._file.map_pages(self._is_named)
        with contextlib.suppress(Exception):  # The load says what is wrong with it.
            _ = self.tensors
        self.is_ready = True
        while self._is_named():
            time.sleep(LOOK_FOR_DELETED_S)
        with self._in_use:
            self._is_released = True
            self._file.release()


_by_path: dict[str, Mapped] = {}


def mapped(path: str) -> Mapped:
    for other in [name for name, it in _by_path.items() if not it.is_current()]:
        del _by_path[other]
    if path not in _by_path:
        _by_path[path] = Mapped(Path(path))
    return _by_path[path]
