"""A version's small files, as they lie beside its weights in a Hugging Face folder."""

from pathlib import Path

from weightrelay.weights.layout import TEMPLATES_FOLDER, WEIGHTS_FILE


def files_in(folder: Path) -> dict[str, bytes]:
    paths = sorted([*folder.iterdir(), *folder.glob(f"{TEMPLATES_FOLDER}/*")])
    named = {str(path.relative_to(folder)): path for path in paths}
    others = (WEIGHTS_FILE, TEMPLATES_FOLDER)
    return {name: path.read_bytes() for name, path in named.items() if name not in others}


def place_for(folder: Path, name: str, mode: int = 0o777) -> Path:
    """The file's path. It makes the folder that the file is in."""
    (path := folder / name).parent.mkdir(mode, exist_ok=True)
    return path


def write_files(folder: Path, files: dict[str, bytes]) -> None:
    for name, content in files.items():
        place_for(folder, name).write_bytes(content)
