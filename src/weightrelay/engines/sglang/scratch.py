"""Files that the worker writes for SGLang to load."""

import contextlib
import os
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path

from weightrelay.errors import BadConfig
from weightrelay.weights.header import encode_header
from weightrelay.weights.layout import Layout


@contextlib.contextmanager
def scratch_in(parent: Path) -> Iterator[Path]:
    """A new folder that the worker's group may read."""
    with tempfile.TemporaryDirectory(dir=parent, ignore_cleanup_errors=True) as name:
        Path(name).chmod(0o750)
        yield Path(name)


def write_tensors(path: Path, layout: Layout, starts: Mapping[str, bytes | memoryview]) -> None:
    """Each tensor begins with the bytes given for it, if any, and goes on with zeros. It blocks."""
    header = encode_header(layout)
    with path.open("wb") as file:
        try:
            # A hole would be filled as SGLang reads it, and kill it if shared memory were full.
            os.posix_fallocate(file.fileno(), 0, size_bytes := len(header) + layout.size_bytes)
        except OSError as error:
            raise BadConfig(
                f"can't write {size_bytes >> 20} MiB for SGLang in {path.parents[1]}"
                f" ({error.strerror}): set scratch_dir in [engine.options] to a folder with room"
            ) from None
        file.write(header)
        for name, data in starts.items():
            file.seek(len(header) + layout.starts_bytes[name])
            file.write(data)
