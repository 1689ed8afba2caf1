"""A version's small files, as they lie beside its weights in a Hugging Face folder."""

from collections.abc import Iterable
from pathlib import Path


def files_in(folder: Path, names: Iterable[str]) -> dict[str, bytes]:
    """By name, since a listing would silently leave out a file that has been deleted."""
    return {name: (folder / name).read_bytes() for name in sorted(names)}


def place_for(folder: Path, name: str, mode: int = 0o777) -> Path:
    """The file's path. It makes the folder that the file is in."""
    (path := folder / name).parent.mkdir(mode, exist_ok=True)
    return path


def write_files(folder: Path, files: dict[str, bytes]) -> None:
    for name, content in files.items():
        place_for(folder, name).write_bytes(content)
