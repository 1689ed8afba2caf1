"""Tells whether a folder's shards are all of one checkpoint, as far as the file system shows.

A save or a copy over an older checkpoint replaces the shards one by one, and all the while the
folder looks whole. A finished checkpoint has replaced every file of the one before, so each version
notes when its folder's last file came, and the next publish requires that no file is that old
unless all are. A folder whose own time is no longer noted is held to the times of other old
folders.

Where the older checkpoint was never published, only the order of the files is left: a save writes
the shards in order and then the index, while an interrupted `cp -r` or `tar` may have brought the
index and only some shards. A copy can set a file's mtime, but no tool can set its ctime. See
journal/folders.md.
"""

import os
import re
from base64 import urlsafe_b64encode
from collections.abc import Iterable, Mapping
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

from weightrelay.protocol.labels import FOLDERS_LABEL
from weightrelay.weights.hashing import hash_chunk

Statuses = Mapping[Path, os.stat_result]

_SHARD = re.compile(r"model-[0-9]+-of-[0-9]+\.safetensors")
# The label FOLDERS_LABEL has a `FOLDER:TIME:DIGESTS` for each recent folder, the latest last.
# FOLDER is a digest of the path, and TIME the ctime in nanoseconds of the last file that came.
# DIGESTS are those of the inode and mtime of the first shard, and then of all the files. Unlike
# a path or a ctime, those outlast a renaming of the folder, a `chmod` and a new hard link.
# It also has a `NUMBER@TIME` for some of the earlier folders, which it numbers as they drop out.
_RECENT = re.compile(r"([0-9a-f]{8}):([0-9]{1,20})(?::([\w-]{6})([\w-]{4}))?")
_EARLIER = re.compile(r"([0-9]{1,20})@([0-9]{1,20})")
# This many checkpoints may be written at once. It does not limit how many folders are reused.
_MOST_RECENT = 16
_MOST_EARLIER = 16


class Arrivals:
    """When each shard and the index came into a folder, as seen when they were opened.

    The times are all the file system's own and travel in a version's labels. So no host's clock
    matters, and the next publish may come from another host.
    """

    def __init__(self, folder: Path, files: Statuses) -> None:
        self._key = hash_chunk(os.fsencode(folder.resolve())).hex()[:8]
        self._files = files
        self._came_ns = {path: _came_ns(path, status) for path, status in files.items()}
        writes = [folder.stat().st_ino, *(_last_write(*it) for it in files.items())]
        self._first_shard, self._all_files = _digest(writes[:2])[:6], _digest(writes)[:4]

    def half_replaced(self, last_labels: Mapping[str, str]) -> str | None:
        """Return a reason if a published checkpoint ended between two of these files.

        For a recent folder, under whatever name, only its own last checkpoint counts. Any other
        may have dropped out of the label, so the times of the earlier folders stand in for its own.
        Those are too old to fall within a sound save, even one that overlapped the last few.
        """
        recent, earlier_ns = _entries_in(last_labels)
        since = "it was last published"
        times_ns = [
            time_ns
            for key, (time_ns, first_shard, _) in recent.items()
            if key == self._key or first_shard == self._first_shard
        ]
        if not times_ns:
            times_ns, since = [*earlier_ns.values()], "a checkpoint that was published long ago"
        for time_ns in times_ns:
            old = [path for path, came_ns in self._came_ns.items() if came_ns <= time_ns]
            if 0 < len(old) < len(self._files) and not _is_one_download(self._files):
                new = next(path for path in self._files if path not in old)
                return f"{new.name} is new since {since}, and {old[0].name} is not"
        # A change of the old shards' ctimes hides them above. `out_of_order` still sees every such
        # mixture but one that keeps the first shard.
        same_start = [
            it for _, first_shard, it in recent.values() if first_shard == self._first_shard
        ]
        if same_start and self._all_files not in same_start and not _is_one_download(self._files):
            return f"some files are new since {since}, and {next(iter(self._files)).name} is not"
        return None

    def labels_after(self, last_labels: Mapping[str, str]) -> dict[str, str]:
        """Return the label for a version of these files, which also keeps other folders' times."""
        recent, earlier_ns = _entries_in(last_labels)
        if self._came_ns:
            recent.pop(self._key, None)
            recent[self._key] = max(self._came_ns.values()), self._first_shard, self._all_files
        for key in list(recent)[:-_MOST_RECENT]:
            earlier_ns[max(earlier_ns, default=0) + 1] = recent.pop(key)[0]
        entries = [f"{number}@{earlier_ns[number]}" for number in _thinned(earlier_ns)]
        entries += [
            f"{key}:{time_ns}:{first}{every}" for key, (time_ns, first, every) in recent.items()
        ]
        return {FOLDERS_LABEL: " ".join(entries)} if entries else {}


def _entries_in(
    labels: Mapping[str, str],
) -> tuple[dict[str, tuple[int, str, str]], dict[int, int]]:
    """Return each recent folder's time and digests by its key, and earlier times by number."""
    label = labels.get(FOLDERS_LABEL, "")
    recent = {key: (int(ns), first, every) for key, ns, first, every in _RECENT.findall(label)}
    return recent, {int(number): int(it) for number, it in _EARLIER.findall(label)}


def _thinned(numbers: Iterable[int]) -> list[int]:
    """Keep the latest number for each count of trailing zero bits, as backups are rotated.

    The very latest always stays, and it alone exposes a half copy at its turn in a ring. The others
    are ever further apart, and expose one that has been lying while other folders were published.
    """
    latest = {min((it & -it).bit_length(), _MOST_EARLIER): it for it in sorted(numbers)}
    return sorted(latest.values())


def out_of_order(index: Path, indexed: os.stat_result, shards: Statuses) -> str | None:
    """Says why some shard may be of another checkpoint than the rest."""
    if len(shards) < 2 or _is_one_download({index: indexed, **shards}):
        return None
    came_ns = {path: _came_ns(path, status) for path, status in shards.items()}
    for path, status in shards.items():
        if came_ns[path] > _came_ns(index, indexed) or status.st_mtime_ns > indexed.st_mtime_ns:
            return f"{path.name} came after its index"
    # A copy that keeps times brings every shard after the index was first written.
    copied = [path for path, status in shards.items() if status.st_ctime_ns > indexed.st_mtime_ns]
    if 0 < len(copied) < len(shards):
        return f"{copied[0].name} came after its index"
    # A save counts 9 before 10, while rsync and a shell's * go by the alphabet.
    inversions = [
        [f"{a.name} came after {b.name}" for a, b in pairwise(order) if came_ns[a] > came_ns[b]]
        for order in (sorted(shards, key=_numbers), sorted(shards))
    ]
    return inversions[0][0] if all(inversions) else None


def newer_stray(last: Path, status: os.stat_result, left_out: Iterable[Path]) -> str | None:
    """A checkpoint with another number of shards replaces nothing until its index comes. `last` is
    the index or the only file of the one that is read."""
    for path in left_out:
        with suppress(OSError):  # It may have gone.
            stray = path.stat()
            is_newer = _SHARD.fullmatch(path.name) and stray.st_ctime_ns > status.st_ctime_ns
            if is_newer and not _is_one_download({last: status, path: stray}):
                return f"{path.name}, which is of another checkpoint, came after {last.name}"
    return None


def _came_ns(path: Path, status: os.stat_result) -> int:
    """A link may have been pointed at an older file."""
    with suppress(OSError):
        if path.is_symlink():
            return max(status.st_ctime_ns, path.lstat().st_ctime_ns)
    return status.st_ctime_ns


def _digest(writes: object) -> str:
    return urlsafe_b64encode(hash_chunk(repr(writes).encode())).decode()


def _last_write(path: Path, status: os.stat_result) -> tuple[int, int, int]:
    """Return what changes when a file is written again, or when its link is made again."""
    linked_ns = 0
    with suppress(OSError):
        linked_ns = path.lstat().st_mtime_ns if path.is_symlink() else 0
    return status.st_ino, status.st_mtime_ns, linked_ns


def _numbers(path: Path) -> list[int]:
    return [int(digits) for digits in re.findall("[0-9]+", path.name)]


def _is_one_download(files: Statuses) -> bool:
    """Hugging Face's client brings files in any order, but records the commit of each."""
    commits = {_commit_of(path, status) for path, status in files.items()}
    return len(commits) == 1 and None not in commits


def _commit_of(path: Path, status: os.stat_result) -> str | None:
    """From the cache's link to a blob, or from the note that `--local-dir` leaves. Either is made
    once the file is whole, so it doesn't vouch for a file that has been written since."""
    folder = path.parent.resolve()
    note = folder / ".cache/huggingface/download" / f"{path.name}.metadata"
    try:
        if folder.parent.name == "snapshots" and path.readlink().parent == Path("../../blobs"):
            return folder.name if status.st_mtime_ns <= path.lstat().st_mtime_ns else None
        if status.st_ctime_ns <= note.stat().st_mtime_ns:
            return note.read_text(errors="replace").partition("\n")[0]
    except OSError:
        pass
    return None
