"""Reading safetensors files a chunk at a time.

Files are read with pread and never mapped: memory stays flat however large they are, and a file
that changes under us is an error, not a SIGBUS or a mixture of two checkpoints.
"""

import os
import re
import shlex
import stat
from collections.abc import Mapping
from contextlib import ExitStack, closing, suppress
from functools import cached_property, partial
from itertools import chain
from pathlib import Path
from typing import Self

import numpy as np

from weightrelay.errors import BadConfig, Corrupt
from weightrelay.files.checkpoint import JOIN_ADVICE, find_checkpoint
from weightrelay.files.finished import Arrivals, newer_stray, out_of_order
from weightrelay.files.runs import runs_of
from weightrelay.files.whole import check_is_whole
from weightrelay.runtime.garbage import without_collections
from weightrelay.runtime.host import is_open_for_writing
from weightrelay.runtime.logging import logger
from weightrelay.weights import adapter
from weightrelay.weights.difference import some_of
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.header import LENGTH_BYTES, Header, decode_header, header_size_bytes
from weightrelay.weights.layout import MAX_FILES_BYTES, Chunk, Column, Layout, Tensor

# What may be about to replace a shard, as safetensors, rsync and downloaders name it.
_TEMPORARY = re.compile(r"\.tmp\w{6}|.*\.safetensors\..+")
_LFS_POINTER = b"version https://git-lfs"


class InputFile:
    """A regular file that many threads can read at once."""

    def __init__(self, path: Path) -> None:
        self.path = path
        try:
            self._fd = os.open(path, os.O_RDONLY | os.O_NONBLOCK)  # Opening a pipe would hang.
        except OSError as error:
            raise BadConfig(f"can't read {path}: {error.strerror}; check the path") from None
        self.status = os.fstat(self._fd)
        self.size_bytes = self.status.st_size
        if not stat.S_ISREG(self.status.st_mode):
            self.close()
            raise BadConfig(f"{path} is not a regular file: check the path")

    def read_into(self, out: memoryview, start_bytes: int) -> None:
        while len(out):
            count = os.preadv(self._fd, [out], start_bytes)
            if count == 0:
                raise Corrupt(f"{self.path} shrank while it was read: wait for its writer")
            out, start_bytes = out[count:], start_bytes + count

    def read(self, start_bytes: int, size_bytes: int) -> bytes:
        """Stops at the end of the file, so a forged size costs no memory."""
        data = bytearray(max(0, min(size_bytes, self.size_bytes - start_bytes)))
        self.read_into(memoryview(data), start_bytes)
        return bytes(data)

    def check_unchanged(self) -> None:
        """A write sets the file's time before its bytes, so this vouches for all earlier reads."""
        status = os.fstat(self._fd)
        if (status.st_size, status.st_mtime_ns) != (self.size_bytes, self.status.st_mtime_ns):
            raise Corrupt(f"{self.path} changed while it was read: wait for its writer")

    def check_has_no_writer(self) -> None:
        """One that is paused changes no time."""
        if is_open_for_writing(self._fd):
            raise Corrupt(f"{self.path} is open for writing: wait for its writer to close it")

    def close(self) -> None:
        if self._fd >= 0:
            os.close(self._fd)
            self._fd = -1


class TensorFiles:
    """The weights in a safetensors file, or in the files that `find_checkpoint` chooses."""

    def __init__(
        self, path: str | os.PathLike[str], *, whole: bool = False, may_lack_shards: bool = False
    ) -> None:
        """Open the files, and refuse them if something shows that they are only a part of a model.

        `whole` gives the caller's word that they are all of it. `may_lack_shards` is for a reader
        to whom any part of the model is of use.
        """
        self.path = Path(path)
        self._places: dict[str, tuple[InputFile, int]] = {}
        checkpoint = find_checkpoint(self.path)
        self.index, self.shards = checkpoint.index_path, checkpoint.shards
        self.paths = [*self.shards, *filter(None, [self.index, checkpoint.adapter])]
        self._left_out = [self.path / name for name in checkpoint.left_out]
        self._adapter_config = b""
        # Before the shards are opened, so that one that is replaced meanwhile is the newer.
        self._index_status = self.index.stat() if self.index else None
        self.has_known_hash = False  # Set by whoever has checked it. Times then prove nothing more.
        with ExitStack() as files:
            opened = self._open_shards(files, may_lack_shards)
            self._shards, self._opened, headers = [*opened], [*opened], [*opened.values()]
            tensors = [tensor for header in headers for tensor in header.layout.tensors]
            self.layout = base = Layout(tensors)
            if checkpoint.adapter:
                self.layout = Layout(tensors + self._add_adapter(checkpoint.adapter, base, files))
            by_path = {file.path: header for file, header in opened.items()}
            self._check_is_whole = partial(check_is_whole, checkpoint, by_path, base)
            self._is_known_whole = whole
            if not (whole or may_lack_shards):
                self._check_is_whole(needs_proof=False)
            self._files = files.pop_all()
        statuses = {file.path: file.status for file in self._shards}
        if self.index and self._index_status and len(statuses) > 1:
            self.arrivals = Arrivals(checkpoint.folder, statuses | {self.index: self._index_status})
        else:  # A single file is replaced as a whole.
            self.arrivals = Arrivals(checkpoint.folder, {})
        # With the data, this is enough to write the same file again.
        self.header = headers[0] if len(self._opened) == 1 else None
        if checkpoint.left_out:
            taken = (self.index or self.shards[0]).name
            logger.warning(
                "%s is read as %s, which leaves out %s", path, taken, some_of(checkpoint.left_out)
            )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._files.close()

    def read(self, chunk: Chunk, out: memoryview) -> None:
        """Fills the first `chunk.size_bytes` of `out`. Many threads may call it at once."""
        if self._adapter_config and chunk.tensor.name == adapter.CONFIG_TENSOR:
            out[: chunk.size_bytes] = self._adapter_config[chunk.in_tensor]
            return
        file, start_bytes = self._places[chunk.tensor.name]
        file.read_into(out[: chunk.size_bytes], start_bytes + chunk.offset_bytes)
        file.check_unchanged()

    def read_chunks(self, chunks: range | Column, out: memoryview) -> None:
        """Fills `out` with them, end to end. Many threads may call it at once."""
        for number, start_bytes, part in runs_of(self.layout, chunks, *self._columns):
            if number < 0:
                out[part] = self._adapter_config[start_bytes:][: part.stop - part.start]
            else:
                self._opened[number].read_into(out[part], start_bytes)
                self._opened[number].check_unchanged()

    @cached_property
    def _columns(self) -> tuple[Column, Column]:
        """Which of the opened files has each tensor, and where. An adapter's config has -1."""
        numbers = {file: number for number, file in enumerate(self._opened)}
        places = (self._places.get(tensor.name) for tensor in self.layout.tensors)
        rows = ((numbers[place[0]], place[1]) if place else (-1, 0) for place in places)
        files, starts_bytes = np.fromiter(chain.from_iterable(rows), np.int64).reshape(-1, 2).T
        return files, starts_bytes

    def prove_whole(self) -> None:
        """Raise unless these tensors fill the model of their config.json, if they have one."""
        if not self._is_known_whole:
            self._check_is_whole(needs_proof=True)
            self._is_known_whole = True

    def check_finished(self) -> None:
        """Raises Corrupt if these may be half of one checkpoint and half of another.

        Not every reader can demand this: a worker has its buffers mapped for writing.
        """
        for file in self._opened:
            file.check_has_no_writer()
            if (record := Path(f"{file.path}.aria2")).exists():  # aria2 writes in place.
                raise Corrupt(f"{record} shows an unfinished download: wait for its writer")
        for path in self.shards[0].parent.glob("*") if len(self._opened) > 1 else ():
            if _TEMPORARY.fullmatch(path.name):
                with suppress(BadConfig), closing(InputFile(path)) as file:  # It may have gone.
                    file.check_has_no_writer()
        if not self.has_known_hash:
            self._check_times()

    def check_all_replaced(self, last_labels: Mapping[str, str]) -> None:
        """Raise Corrupt if only some of the files are new since this folder was last published."""
        if not self.has_known_hash and (doubt := self.arrivals.half_replaced(last_labels)):
            raise self._unfinished(doubt)

    def _check_times(self) -> None:
        statuses = {file.path: file.status for file in self._shards}
        last = self.index or self.shards[0]
        status = self._index_status or statuses[last]
        doubt = out_of_order(last, status, statuses) or newer_stray(last, status, self._left_out)
        if doubt:
            raise self._unfinished(doubt)

    def _unfinished(self, doubt: str) -> Corrupt:
        folders = sorted({shlex.quote(str(it.parent)) for it in self.shards})
        shards = " ".join(f"{folder}/*.safetensors" for folder in folders)
        last = shlex.quote(str(self.index or self.shards[0]))
        return Corrupt(
            f"{self.path} may be half saved again or half copied, as {doubt}: wait for its"
            f" writer. If it is finished, say so by `touch {shards} {last}`,"
            " or prove it by --hash, with what `weightrelay hash` prints for the original"
        )

    def _open_shards(self, files: ExitStack, may_lack_some: bool) -> dict[InputFile, Header]:
        opened, errors = {}, []
        for path in self.shards:
            try:
                file = files.enter_context(closing(InputFile(path)))
                opened[file] = without_collections(self._add, file)
            except (BadConfig, Corrupt) as error:
                if not may_lack_some:
                    raise
                errors.append(error)
        if not opened:
            raise errors[0]
        if errors:
            logger.warning(
                "%s is read without %d of its shards: %s", self.path, len(errors), errors[0]
            )
        return opened

    def _add_adapter(self, path: Path, base: Layout, files: ExitStack) -> list[Tensor]:
        """As `weights/adapter.py` lays it out, so a folder has the hash of the trainer's model."""
        self.paths.append(config_path := path.with_name(adapter.CONFIG_FILE))
        factors, config = (
            files.enter_context(closing(InputFile(it))) for it in (path, config_path)
        )
        self._opened += [factors, config]
        self._adapter_config = adapter.padded(config.read(0, MAX_FILES_BYTES))
        adapter.parse_config(self._adapter_config)
        tensors = self._add(factors).layout.tensors
        if not tensors or not all(adapter.is_adapter(it.name) for it in tensors):
            raise BadConfig(f"{path} is not as PEFT saves an adapter: save it again, or merge it")
        names = {it.name: adapter.name_in_version(base, it.name) for it in tensors}
        self._places |= {new: self._places.pop(old) for old, new in names.items()}
        renamed = [Tensor(names[it.name], it.dtype, it.shape) for it in tensors]
        return [*renamed, Tensor(adapter.CONFIG_TENSOR, DTYPES["U8"], (len(self._adapter_config),))]

    def _add(self, file: InputFile) -> Header:
        header = _read_header(file)
        for name, start_bytes in header.starts_bytes.items():
            if name in self._places:
                other = self._places[name][0].path
                raise Corrupt(
                    f"tensor {name!r} is in both {other} and {file.path}: save the model again,"
                    f" or if each holds a part of it, {JOIN_ADVICE}"
                )
            self._places[name] = file, start_bytes
        return header


def _read_header(file: InputFile) -> Header:
    if file.read(0, len(_LFS_POINTER)) == _LFS_POINTER:
        raise Corrupt(f"{file.path} is only a pointer to the weights: run `git lfs pull`")
    try:
        header = decode_header(file.read(0, header_size_bytes(file.read(0, LENGTH_BYTES))))
        if header.file_bytes != file.size_bytes:
            raise Corrupt(f"it has {file.size_bytes} bytes and should have {header.file_bytes}")
    except Corrupt as error:
        problem = f"{file.path} is not a valid safetensors file: {error}"
        raise Corrupt(f"{problem}; save or copy it again") from None
    return header
