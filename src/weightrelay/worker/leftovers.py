"""This module finds the buffers that the last worker of this name has left in shared memory.

They keep their memory and their bytes, under new names. All that is read of them here is a guess,
which can only cost time, because the builder hashes every chunk before relying on it.

Every pin ended with the last worker's process, and its reader finds it revoked. So the bytes may
change, but a file must not shrink (see `mapping`), and a file of the wrong size is not adopted.
"""

import contextlib
import shutil
from collections.abc import Callable, Iterable
from functools import cache
from pathlib import Path
from typing import NamedTuple

from weightrelay.errors import Corrupt
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.header import LENGTH_BYTES, guess_tensors, header_size_bytes
from weightrelay.weights.layout import FILE_PREFIX, Layout, Tensor
from weightrelay.worker.mapping import delete_mapped, is_reserved, pins_file, spares_in
from weightrelay.worker.room import file_bytes

_NEWEST = "newest"


class Leftover(NamedTuple):
    path: Path
    layout: Layout
    files: list[bytes]  # These are the small files, in the layout's order.


def mark_newest(path: Path) -> None:
    """Marks the buffer that the next worker should start from."""
    with contextlib.suppress(OSError):
        path.with_name(_NEWEST).unlink(missing_ok=True)
        path.with_name(_NEWEST).symlink_to(pins_file(path).name)


def find_leftovers(folder: Path) -> list[Leftover]:
    """Returns at most two leftover buffers, the newest first."""

    @cache  # The two buffers nearly always have the same layout.
    def layout_of(header: bytes, files: frozenset[Tensor]) -> Layout:
        return Layout([*guess_tensors(header), *files])

    newest, found = (folder / _NEWEST).resolve().stem, []
    for path in sorted(folder.glob("*.safetensors"), key=lambda it: (it.stem != newest, it)):
        with contextlib.suppress(Corrupt, OSError):
            if _is_plain_file(path) and _is_plain_file(pins_file(path)) and not is_reserved(path):
                found.append(_read(path, layout_of))
    return found[:2]


def empty(folder: Path, but: Iterable[Path] = ()) -> None:
    """Empties the folder, except for these buffers and any that a paused reader may still read."""
    kept = {it for path in but for it in (path, pins_file(path), path.with_suffix(""))}
    buffers = [it for it in folder.glob("*.safetensors") if it not in kept]
    delete_mapped(filter(Path.is_file, [*buffers, *spares_in(folder)]))
    spares = spares_in(folder)
    for leftover in set(folder.iterdir()) - {*kept, *spares, *map(pins_file, spares)}:
        if leftover.is_dir() and not leftover.is_symlink():
            shutil.rmtree(leftover)
        else:
            leftover.unlink(missing_ok=True)


def _read(path: Path, layout_of: Callable[[bytes, frozenset[Tensor]], Layout]) -> Leftover:
    with path.open("rb") as file:
        start = file.read(LENGTH_BYTES)
        header = start + file.read(header_size_bytes(start) - LENGTH_BYTES)
    folder = path.with_suffix("")
    files = frozenset(
        Tensor(f"{FILE_PREFIX}{it.relative_to(folder)}", DTYPES["U8"], (it.stat().st_size,))
        for it in filter(_is_plain_file, folder.rglob("*"))
    )
    layout = layout_of(header, files)
    if path.stat().st_size != file_bytes(layout):
        raise Corrupt(f"{path} does not have the size that its header gives")
    return Leftover(path, layout, [(folder / name).read_bytes() for name in layout.files])


def _is_plain_file(path: Path) -> bool:
    return path.is_file() and not path.is_symlink()
