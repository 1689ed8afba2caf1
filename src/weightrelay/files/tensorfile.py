"""Reading safetensors files a chunk at a time.

Files are read with pread and never mapped: memory stays flat however large they are, and a file
that changes under us is an error, not a SIGBUS or a mixture of two checkpoints.
"""

import os
import re
import stat
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Self

import msgspec

from weightrelay.errors import BadConfig, Corrupt
from weightrelay.runtime.host import is_open_for_writing
from weightrelay.weights.header import LENGTH_BYTES, Header, decode_header, header_size_bytes
from weightrelay.weights.layout import Chunk, Layout

# What may be about to replace a shard, as safetensors, rsync and downloaders name it.
_TEMPORARY = re.compile(r"\.tmp\w{6}|.*\.safetensors\..+")


class InputFile:
    """A regular file that many threads can read at once."""

    def __init__(self, path: Path) -> None:
        self.path = path
        try:
            self._fd = os.open(path, os.O_RDONLY | os.O_NONBLOCK)  # Opening a pipe would hang.
        except OSError as error:
            raise BadConfig(f"can't read {path}: {error.strerror}; check the path") from None
        status = os.fstat(self._fd)
        self.size_bytes, self.written_at_ns = status.st_size, status.st_mtime_ns
        if not stat.S_ISREG(status.st_mode):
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
        if (status.st_size, status.st_mtime_ns) != (self.size_bytes, self.written_at_ns):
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
    """The weights in a safetensors file, or in a Hugging Face folder of them."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path)
        self._places: dict[str, tuple[InputFile, int]] = {}
        self.index = _find_index(self.path)
        self._indexed_at_ns = self.index.stat().st_mtime_ns if self.index else None
        self.shards = _find_shards(self.path, self.index)
        with ExitStack() as files:
            headers = [self._add(shard, files) for shard in self.shards]
            self._files = files.pop_all()
        self.layout = Layout(tensor for header in headers for tensor in header.layout.tensors)
        # With the data, this is enough to write the same file again.
        self.header = headers[0] if len(headers) == 1 else None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._files.close()

    def read(self, chunk: Chunk, out: memoryview) -> None:
        """Fills the first `chunk.size_bytes` of `out`. Many threads may call it at once."""
        file, start_bytes = self._places[chunk.tensor.name]
        file.read_into(out[: chunk.size_bytes], start_bytes + chunk.offset_bytes)
        file.check_unchanged()

    def check_have_no_writer(self) -> None:
        """Not every reader can demand this: a worker has its buffers mapped for writing."""
        for file in dict.fromkeys(file for file, _ in self._places.values()):
            file.check_has_no_writer()
        for path in self.path.glob("*") if len(self.shards) > 1 else ():
            if _TEMPORARY.fullmatch(path.name):
                with suppress(BadConfig), closing(InputFile(path)) as file:  # It may have gone.
                    file.check_has_no_writer()

    def check_one_save(self) -> None:
        """A save over an older one replaces the shards one by one, and the index last.

        A copy or a download can leave the same times, so not every reader can demand this.
        """
        if self._indexed_at_ns is None:
            return
        files = dict.fromkeys(file for file, _ in self._places.values())
        newer = [file for file in files if file.written_at_ns > self._indexed_at_ns]
        if 0 < len(newer) < len(files):
            raise Corrupt(
                f"{self.path} seems to be half saved again, as only some shards are newer than its"
                f" index ({newer[0].path.name}): wait for its writer, or if it is a finished copy"
                " or download, say --copied"
            )

    def _add(self, shard: Path, files: ExitStack) -> Header:
        file = InputFile(shard)
        files.callback(file.close)
        header = _read_header(file)
        for name, start_bytes in header.starts_bytes.items():
            if name in self._places:
                other = self._places[name][0].path
                raise Corrupt(f"tensor {name!r} is in both {other} and {shard}: name one file")
            self._places[name] = file, start_bytes
        return header


class _Index(msgspec.Struct):
    weight_map: dict[str, str]


def _find_index(path: Path) -> Path | None:
    indexes = list(path.glob("*.safetensors.index.json")) if path.is_dir() else []
    if len(indexes) > 1:
        raise BadConfig(f"{path} holds {len(indexes)} models' indexes: keep one model in a folder")
    return indexes[0] if indexes else None


def _find_shards(path: Path, index: Path | None) -> list[Path]:
    if not path.is_dir():
        return [path]
    # A folder may hold the model twice, or what is left of an older save. The index knows.
    shards = _read_index(index) if index else sorted(path.glob("*.safetensors"))
    if not shards:
        raise BadConfig(f"{path} holds no .safetensors file: check the path")
    # But transformers prefers the single file to its index, and either may be the older.
    single = path / index.name.removesuffix(".index.json") if index else None
    if single and single not in shards and single.exists():
        raise BadConfig(
            f"{path} holds both {single.name} and an index of other shards: delete the older"
        )
    # transformers writes the index last, so a first save in progress has none.
    numbered = re.search(r"-of-([0-9]+)$", shards[0].stem)
    if not index and numbered and len(shards) < int(numbered[1]):
        found = f"{path} holds {len(shards)} of {int(numbered[1])} shards"
        raise Corrupt(f"{found}: wait for its writer, or save it again")
    return shards


def _read_index(index: Path) -> list[Path]:
    try:
        names = set(msgspec.json.decode(index.read_bytes(), type=_Index).weight_map.values())
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise Corrupt(f"{index} is malformed ({error}): save the model again") from None
    if not all(name.isprintable() and Path(name).name == name for name in names):
        raise Corrupt(f"{index} names a file outside its folder: save the model again")
    return [index.parent / name for name in sorted(names)]


def _read_header(file: InputFile) -> Header:
    try:
        header = decode_header(file.read(0, header_size_bytes(file.read(0, LENGTH_BYTES))))
        if header.file_bytes != file.size_bytes:
            raise Corrupt(f"it has {file.size_bytes} bytes and should have {header.file_bytes}")
    except Corrupt as error:
        problem = f"{file.path} is not a valid safetensors file: {error}"
        raise Corrupt(f"{problem}; save or copy it again") from None
    return header
