"""Finds, damages and deletes single pieces on a node's disk, whether or not they are in packs."""

from dataclasses import dataclass
from fnmatch import fnmatchcase
from pathlib import Path
from types import SimpleNamespace

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.runtime.writing import sync_folder, write_file
from weightrelay.storage.blobs import indexes_in, leaves_in
from weightrelay.storage.pack_files import search


@dataclass(frozen=True, order=True)
class Stored:
    """An item, with the methods of the path that it would have if every piece were a file."""

    path: Path

    @property
    def name(self) -> str:
        return self.path.name

    @property
    def parent(self) -> Path:
        return self.path.parent

    @property
    def file(self) -> Path:
        """The file that has its bytes now."""
        if self.path.exists() or self.path.with_name(f"damaged-{self.name}").exists():
            return self.path
        return next(iter(self.packs()), self.path)

    def packs(self) -> list[Path]:
        """Returns the packs that have a copy of it, even one that is hidden."""
        return [it for it in sorted(self.parent.glob("p*_*")) if self.name in leaves_in(it.name)]

    def exists(self) -> bool:
        return self.file.exists()

    def stat(self) -> SimpleNamespace:
        return SimpleNamespace(st_size=len(self.read_bytes()))

    def read_bytes(self) -> bytes:
        data = (file := self.file).read_bytes()
        return data if file == self.path else data[places_in(file, data)[self.name]]

    def write_bytes(self, data: bytes) -> None:
        """Rots it where it lies. A packed piece must keep its length."""
        if (file := self.file) == self.path:
            file.write_bytes(data)
            return
        place = places_in(file, file.read_bytes())[self.name]
        assert len(data) == place.stop - place.start
        with file.open("r+b") as opened:
            opened.seek(place.start)
            opened.write(data)

    def unlink(self) -> None:
        """Deletes this item alone. The other pieces of its pack become files of their own."""
        if not (packs := self.packs()):
            self.path.unlink()
        for pack in packs:
            for leaf, place in places_in(pack, data := pack.read_bytes()).items():
                if leaf != self.name and Stored(own := pack.with_name(leaf)).file == pack:
                    write_file(partial := own.with_name("partial"), data[place], durable=True)
                    partial.replace(own)
            sync_folder(self.parent)
            pack.unlink()
            self.path.unlink(missing_ok=True)


def stored(folder: Path, pattern: str) -> list[Stored]:
    """Is like `folder.glob(pattern)`, sorted, but lists a pack's pieces in place of its file."""
    parents, _, leaves = pattern.rpartition("/")
    files = set(folder.glob(f"{parents}/*"))
    paths = {file.with_name(it) for file in files for it in leaves_in(file.name)}
    held = (it for it in paths if it in files or it.with_name(f"damaged-{it.name}") not in files)
    return sorted(Stored(path) for path in held if fnmatchcase(path.name, leaves))


def items_in(file: Path) -> dict[str, bytes]:
    """Returns the pieces of a pack, or the one item of any other file, by their leaves."""
    data = file.read_bytes()
    if not fnmatchcase(file.name, "p*_*"):
        return {file.name: data}
    return {leaf: data[place] for leaf, place in places_in(file, data).items()}


def places_in(pack: Path, data: bytes) -> dict[str, slice]:
    """A piece whose header has rotted is taken to reach from the last piece to the next one."""
    attempt, indexes = Attempt.parse(pack.parent.name), indexes_in(pack.name)
    found = search(data, [PieceName(attempt, index) for index in indexes]).extents
    places, start = {}, 0
    for turn, index in enumerate(indexes):
        end = next((found[it].start_bytes for it in indexes[turn + 1 :] if it in found), len(data))
        if index in found:
            start, end = found[index].start_bytes, min(found[index].end_bytes, end)
        places[f"p{index}"], start = slice(start, end), end
    return places
